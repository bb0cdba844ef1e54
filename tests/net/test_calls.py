"""Calls to robots: who believes one, and how far it goes."""

from types import SimpleNamespace

from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.node_names import Kind
from skerry.net.radio.calls import RELAY_GAP_S, ROBOTS_A_CALL, Calls

HOME = Kind.INDUCT + 0
ONE, TWO = (ServiceState(robot, 5, ServiceMode.DRAINED, space=robot) for robot in (1, 2))


def node(me, air, site_key=b"site", keys_of=None):
    def key_for(link, peer):
        return repr(sorted((keys_of or me, peer))).encode()

    floor = SimpleNamespace(has=lambda station: station >= HOME)
    recorder = SimpleNamespace(count=lambda name: None)
    context = SimpleNamespace(me=me, site_key=site_key, key_for=key_for, floor=floor, recorder=recorder)
    return Calls(context, SimpleNamespace(send=air.append, mtu=256))


def test_a_damaged_call_or_another_site_s_is_neither_believed_nor_passed_on():
    node(HOME, air := []).send([ONE, TWO])
    frame = air.pop()
    damaged = [frame[:at] + bytes([frame[at] ^ 1]) + frame[at + 1 :] for at in range(len(frame))]
    assert {node(1, air).hear(one, 0) for one in (*damaged, frame[:-1], b"")} == {None}
    assert node(1, air, b"other").hear(frame, 0) is None and not air
    assert node(1, air).hear(frame, 0) == ONE and node(2, air).hear(air.pop(), 0) == TWO and not air


def test_neither_another_robot_nor_a_chute_can_drain_a_robot():
    node(HOME, air := [], keys_of=2).send([ONE])
    node(2, air).send([ONE])
    node(Kind.EJECT + 0, air).send([ONE])
    assert [node(1, []).hear(frame, 0) for frame in air] == [None] * 3


def test_a_call_dies_out_and_no_robot_passes_on_more_than_one_a_second():
    node(HOME, air := []).send([ONE])
    first, relay = air[0], node(2, air)
    for hop in range(100):
        relay.hear(air.pop() if air else b"", hop * RELAY_GAP_S)
    assert not air
    for _ in range(100):
        relay.hear(first, 200)
    assert len(air) == 1


def test_the_largest_call_fits_the_smallest_frame():
    robots = range(30_000, 30_000 + ROBOTS_A_CALL)
    node(HOME, air := []).send(
        ServiceState(one, 2**63, ServiceMode.DRAINED, "x" * 120, 2**26) for one in robots
    )
    assert all(node(robot, []).hear(air[0], 0) for robot in robots)
