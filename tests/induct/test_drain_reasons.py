"""A drain's reason and its space are saved and spread with it, and fit every message."""

from msgspec import msgpack

from skerry.model.drain_reasons import REASON_BYTES
from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.tasks import StatusCode
from skerry.net.authenticated_channel import BODY_BYTES
from skerry.net.wire.messages import ServiceStates, service_states_in_batches
from tests.induct.fake_site import EJECT, FIRST, HOME, FakeSite

LONGEST = "ü" * (REASON_BYTES // 2)


def drain(site, verb, node, **more):
    answers = []
    site.call(
        HOME, lambda station, now: getattr(station.requests, verb)(node, True, now, answers.append, **more)
    )
    site.run(5, until=lambda: answers)
    return answers[0].code


def test_the_reasons_and_spaces_of_many_robots_outlast_a_power_cut_and_two_disks():
    site = FakeSite(6, robots=30)
    for robot in range(30):
        assert drain(site, "drain_robot", robot, reason=LONGEST, spaces=range(100, 130)) is StatusCode.OK
    for station in site.inducts:
        site.crash(station, "empty" if station in (HOME, FIRST) else "kept", for_s=1)
    site.run(30)
    for station in site.inducts:
        drains = [(one.node, one.reason, one.space) for one in site.nodes[station].robot_drains()]
        assert drains == [(robot, LONGEST, 100 + robot) for robot in range(30)]


def test_a_chute_confirms_a_drain_though_it_is_not_told_the_reason():
    site = FakeSite(4)
    assert drain(site, "drain_chute", EJECT, reason="jam") is StatusCode.OK
    site.restart(EJECT, "empty")
    site.restart(FIRST, "empty")
    site.run(20)
    chutes = [site.nodes[station].requests.chute(EJECT, site.now) for station in site.inducts]
    assert {(one.drained, one.pending, one.reason) for one in chutes} == {(True, False, "jam")}


def test_states_with_reasons_are_sent_in_batches_that_fit():
    states = [
        ServiceState(node, 2**50, ServiceMode.DRAINED, LONGEST * (node % 3 > 0), 2**26) for node in range(200)
    ]
    batches = list(service_states_in_batches(states))
    assert [state for batch in batches for state in batch] == states
    assert max(len(msgpack.encode(ServiceStates(True, batch))) for batch in batches) <= BODY_BYTES


def test_a_state_that_an_earlier_release_stored_has_neither():
    state, stored = ServiceState(7, 3, ServiceMode.DRAINED), msgpack.encode((7, 3, 1))
    assert msgpack.decode(stored, type=ServiceState) == state
