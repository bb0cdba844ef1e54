"""The undoing of a drain that one station could not pass on in time never acts. Bug 1342."""

import pytest

from skerry.induct.service.robot_drains import RobotDrains
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import HOME
from tests.known_issues import expect, known_issue
from tests.ledger.test_slow_replica import SlowDiskSite


def stall_its_disk(site):
    site.sync_s = 10.0
    site.nodes[HOME]._disk.commit({"other": b""})


@pytest.mark.parametrize("inducts", [2, 6])
@pytest.mark.parametrize("fault", [stall_its_disk, lambda site: site.cut.add(HOME)])
def test_a_robot_stays_drained_when_that_station_recovers(monkeypatch, inducts, fault):
    site, write = SlowDiskSite(slow=[HOME], inducts=inducts), RobotDrains.write
    site.vehicles[0] = None  # the plan has it, and it is switched off
    assert site.ask(HOME, "drain_robot", 0, True).code is StatusCode.OK
    with monkeypatch.context() as patch:
        patch.setattr(RobotDrains, "write", lambda *given: fault(site) or write(*given))
        assert site.ask(HOME, "drain_robot", 0, False).code is StatusCode.UNAVAILABLE
    site.run(5)
    site.sync_s = 0.0
    site.cut.clear()
    site.run(60)
    assert all(list(site.nodes[station].drained_robots()) == [0] for station in site.inducts)
    assert site.ask(HOME, "drain_robot", 0, False).code is StatusCode.OK


@known_issue(1342, "the only station that took it in time is cut off before it has told anybody")
def test_so_does_it_when_the_other_of_two_stations_recovers():
    site = SlowDiskSite(slow=[], inducts=2)
    site.vehicles[0] = None
    assert site.ask(HOME, "drain_robot", 0, True).code is StatusCode.OK
    answers = site.send(HOME, "drain_robot", 0, False)
    site.run(1, until=lambda: not site.nodes[HOME + 1].drained_robots())
    site.cut.add(HOME + 1)
    site.run(10)
    assert [answer.code for answer in answers] == [StatusCode.UNAVAILABLE]
    drained = [list(site.nodes[station].drained_robots()) for station in site.inducts]
    site.cut.clear()
    site.run(60)
    expect([list(site.nodes[one].drained_robots()) for one in site.inducts] == drained, "it has acted late")
