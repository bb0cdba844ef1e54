"""A chute releases each permit that it will not use, or its parcel could go down no other chute."""

from unittest.mock import MagicMock, Mock

from skerry.eject.unloading import Unloading
from skerry.eject.visit import Visit
from skerry.model.ports import Label
from skerry.net.wire.messages import UnloadPermit
from tests.induct.fake_site import EJECT, HOME


def test_a_permit_for_a_request_that_was_withdrawn_before_it_was_sent_is_released() -> None:
    label, receipts, tell_replicas = Label("p", HOME, EJECT), MagicMock(), Mock()
    unloading = Unloading(Mock(), Mock(), Mock(is_blocked=False), Mock(), receipts, Mock(), tell_replicas)
    unloading.requests = 1
    visit = unloading.visits[0] = Visit(label, "token", 1, 0.0, is_blocked=False, echoed=True)
    unloading.step(0.0)
    unloading.give_up_permits(label, 0.1)
    unloading.step(0.1)  # after a recall, it waits a moment before it asks again
    visit.heard_at = 3.0  # another robot is unloaded until then
    unloading.step(3.0)
    assert [call.args[1].number for call in tell_replicas.call_args_list] == [1, 2]
    unloading.on_answer(UnloadPermit(0, 2, granted=True), 3.0)
    unloading.end_visit(0, 3.0)
    released = {call.args[1] for call in receipts.leave_unused.call_args_list}
    assert released == {1, 2}
