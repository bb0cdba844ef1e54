from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from skerry.eject.chute_state import ChuteCondition
from skerry.model.node_names import Kind


@pytest.mark.parametrize(("chutes", "last_asks_s"), [(300, 17), (900, 47), (4800, 47)])
def test_the_last_chute_of_a_site_of_any_size_asks_for_its_drain_within_a_minute(chutes, last_asks_s):
    eject_ids = range(Kind.EJECT, Kind.EJECT + chutes)
    context = SimpleNamespace(me=eject_ids[-1], floor=SimpleNamespace(eject_ids=eject_ids))
    chute = Mock(**{"is_full.return_value": False, "fault.return_value": ""})
    condition = ChuteCondition(context, chute, wire=Mock(), disk=SimpleNamespace(load=dict))
    assert condition.step(0.0) == pytest.approx(last_asks_s, abs=0.1)
