"""A second copy of a station, impossible times and replayed greetings; and the ends of the counters."""

from collections.abc import Iterable

import pytest

from skerry.auction.consensus.claim import LAST_COUNT, Claim
from skerry.auction.gossip.dock_sync import write_dock_sync
from skerry.model.ports import LEASE_S
from skerry.net.radio.frame_auth import SERIAL_BITS, mac_for
from skerry.net.radio.logical_clock import FIRST_TIME_S, LAST_TIME_S
from tests.auction.rig import EJECT, INDUCT, Member, Rig
from tests.auction.test_stories import hall
from tests.frames import Opened, open_frame

MAC = mac_for(b"key")
INTRUDER, TWIN = 2000, -1


def broadcast(rig: Rig, frames: Iterable[bytes]) -> None:
    rig.in_flight += [(member, frame) for frame in frames for member in rig.members.values()]


def is_only_a_greeting(opened: Opened) -> bool:
    return opened.greeting and len(opened.payload) == 8 * opened.payload[-1] + 1


def tape(rig: Rig, seconds: float) -> set[bytes]:
    frames: set[bytes] = set()
    for _ in range(round(seconds / 0.01)):
        rig.run(0.01)
        frames.update(frame for _, frame in rig.in_flight)
    return frames


def logical_times(rig: Rig) -> list[float]:
    return [member.participant._gossip.clock.at(member.now) for member in rig.members.values()]


def epoch(rig: Rig) -> int:
    return rig.members[0].participant._table.epochs[INDUCT]


def set_epoch(rig: Rig, number: int) -> None:
    """As a robot would that had heard it from an earlier incarnation of the station."""
    gossip = rig.members[0].participant._gossip
    gossip.publish(Claim(INDUCT, 0, number, 0), gossip.clock.at(rig.members[0].now))


def redirect(rig: Rig, task: str) -> None:
    station = rig.members[INDUCT]
    station.participant.close(task, station.now)
    station.participant.offer(task, EJECT, station.now, station.now, fresh=False)
    station.wake = 0.0


def test_a_second_copy_of_a_station_does_not_run_the_epoch_away(monkeypatch: pytest.MonkeyPatch) -> None:
    events: list[str] = []
    monkeypatch.setattr(Member, "event", lambda self, ev, **fields: events.append(ev))
    rig = hall(10, 50)
    rig.members[TWIN] = rig.members[INDUCT]
    rig.station(epoch=2)
    rig.offer("a")
    rig.run(120)
    assert rig.counts["auction_epoch_overtaken"] > 10 and epoch(rig) < 200
    assert "second_copy_on_radio" in events
    del rig.members[TWIN]
    rig.run(32)
    assert rig.agreed() == {"a": 0}


@pytest.mark.parametrize("restarted", [False, True])
def test_a_station_that_hears_of_the_last_epoch_serves_its_dock_and_soon_lists_again(restarted: bool) -> None:
    rig = hall(10, 50)
    set_epoch(rig, LAST_COUNT)
    if restarted:
        rig.station(epoch=2)
    rig.run(1)
    rig.offer("a", "b")
    rig.run(0.5)
    station = rig.members[INDUCT]
    assert station.participant.award([1], station.now) == ("a", 1) and rig.view(INDUCT) == {"a": 1}
    station.participant.close("a", station.now)
    rig.run(2 * LEASE_S)
    assert rig.agreed() == {"b": 0}


def test_a_station_never_runs_out_of_epochs() -> None:
    """Each redirection takes eight. After the last, robots used to claim parcels that had left, for ever."""
    rig = hall(10, 50)
    set_epoch(rig, LAST_COUNT - 50)
    rig.offer("a")
    for _ in range(10):
        rig.run(3)
        redirect(rig, "a")
    rig.members[INDUCT].participant.close("a", rig.members[INDUCT].now)
    rig.offer("b")
    rig.run(3)
    assert rig.agreed() == {"b": 0}


@pytest.mark.parametrize("time_s", [LAST_TIME_S, 4.4e8, 2e9])
def test_a_frame_with_an_impossible_time_moves_no_clock_even_if_it_meets_the_challenge(time_s: float) -> None:
    rig, stamp = hall(10, 50, halted=False), int(time_s * 1000) << SERIAL_BITS
    rig.offer("a")
    rig.robot(2, 70, halted=False)  # it has just started, so it sends a challenge
    broadcast(rig, [MAC.close(INTRUDER, stamp, bytes(30))])
    nonces = {opened.payload[:8] for opened in map(open_frame, tape(rig, 0.2)) if is_only_a_greeting(opened)}
    assert nonces - {bytes(8)}
    broadcast(
        rig,
        [
            MAC.close(
                INTRUDER, stamp + 1, bytes(8) + b"".join(nonces) + bytes([1 + len(nonces)]), greeting=True
            )
        ],
    )
    rig.run(1)
    changes = rig.view_changes
    rig.run(3)
    assert (rig.agreed(), rig.view_changes, rig.counts["radio_impossible_time"]) == ({"a": 0}, changes, 8)
    assert max(logical_times(rig)) == pytest.approx(FIRST_TIME_S + rig.now, abs=0.1)


@pytest.mark.parametrize("time_s", [LAST_TIME_S, 4.4e8, 1e16])
@pytest.mark.parametrize("reader", [0, INDUCT])
def test_nor_does_a_dock_note(reader: int, time_s: float) -> None:
    rig = hall(10, 50, halted=False)
    rig.offer("a")
    rig.run(1)
    changes, member = rig.view_changes, rig.members[reader]
    member.participant.on_dock_sync(write_dock_sync(1, [], None, time_s), member.now)
    rig.run(3)
    assert (rig.agreed(), rig.view_changes) == ({"a": 0}, changes)


@pytest.mark.parametrize("halted", [False, True])
@pytest.mark.parametrize("left_s", [0.001, 0.5, 6.0])
def test_a_fleet_whose_clock_reaches_its_end_starts_afresh_and_carries_on(
    left_s: float, halted: bool
) -> None:
    rig = hall(10, 50, 70, halted=halted, loss=0.1)
    rig.offer("a")
    rig.run(1)
    station = rig.members[INDUCT]
    station.participant.on_dock_sync(write_dock_sync(1, [], None, LAST_TIME_S - left_s), station.now)
    rig.run(LEASE_S)
    assert max(logical_times(rig)) < FIRST_TIME_S + 20
    assert rig.agreed() == {"a": 0}
    rig.offer("b")
    rig.run(3)
    assert rig.agreed().keys() == {"a", "b"}


def test_a_replayed_greeting_does_not_multiply_the_fleets_traffic() -> None:
    rig = Rig()
    rig.station()
    for robot in range(3):
        rig.robot(robot, 10 + robot)
    greetings = [
        frame
        for frame in tape(rig, 2)
        if is_only_a_greeting(opened := open_frame(frame)) and any(opened.payload[:8])
    ]
    rig.offer("a")
    rig.run(2)
    quiet, replayed = tape(rig, 30), set()
    for _ in range(30 * 50):
        broadcast(rig, [min(greetings)])
        replayed |= tape(rig, 0.02)
    answers = sum(is_only_a_greeting(open_frame(frame)) for frame in replayed)
    assert 0 < answers <= len(rig.members) * (16 + 2 * 30)  # a burst, and then two a second
    assert len(replayed) < 2 * len(quiet)
    assert rig.agreed() == {"a": 0}


@pytest.mark.parametrize("paused", [False, True])
def test_a_halted_robot_survives_a_clock_that_jumps_ten_minutes(paused: bool) -> None:
    """It weighed the new claims at the time of its last review, and the exponent overflowed."""
    rig = hall(10)
    station, robot = rig.members[INDUCT], rig.members[0]
    rig.offer("a")
    rig.run(1)
    robot.running = False
    station.origin += 600
    robot.origin += 600 * paused
    rig.offer("b")
    rig.run(1)
    robot.running = True
    robot.participant.on_dock_sync(station.participant.dock_sync(station.now), robot.now)
    rig.run(3)
    assert rig.agreed() == {"a": 0, "b": 0}
