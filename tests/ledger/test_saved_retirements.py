"""A retirement is saved too: it outlasts any one disk, and disks that are replaced one after another."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import pytest

from skerry.model.node_names import NodeId
from skerry.model.requests import Protection
from skerry.model.tasks import StatusCode
from skerry.net.authenticated_channel import Channel
from skerry.net.wire.messages import ServiceStates
from tests.induct.fake_site import HOME, FakeSite
from tests.ledger.test_changed_sites import retire
from tests.ledger.test_generations import protections


@contextmanager
def losing_service_states() -> Iterator[None]:
    send = Channel.send

    def send_or_lose(wire: Any, to: NodeId, message: object) -> None:
        if not isinstance(message, ServiceStates):
            send(wire, to, message)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(Channel, "send", send_or_lose)
        yield


def test_a_station_that_lacks_a_retirement_is_not_in_step() -> None:
    site = FakeSite(3, robots=0)
    site.run(1)
    site.crash(HOME + 2)
    assert retire(site, HOME + 2, accept_loss=True).code is StatusCode.OK
    site.run(3)
    with losing_service_states():
        site.restart(HOME + 1, "empty")
        site.run(3)
        health = site.get(HOME, "health")
        assert (health.protection, health.mirrors_in_step) == (Protection.DEGRADED, 0)
    site.run(2)
    assert Protection.DEGRADED not in protections(site)


@pytest.mark.parametrize("accept_loss", [False, True])
def test_a_retirement_is_not_acknowledged_while_only_one_disk_has_it(accept_loss: bool) -> None:
    site = FakeSite(6, robots=0)
    site.run(1)
    site.crash(dead := HOME + 5)
    with losing_service_states():
        for _ in range(2):
            assert retire(site, dead, accept_loss=accept_loss).code is StatusCode.UNAVAILABLE
    assert retire(site, dead, accept_loss=accept_loss).code is StatusCode.OK
    site.restart(HOME, "empty")
    site.run(3)
    assert protections(site) == {Protection.FULL}
