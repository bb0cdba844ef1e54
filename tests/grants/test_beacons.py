"""A robot's port for traffic, and the frames that it sends."""

from collections import Counter
from random import Random
from types import SimpleNamespace

from skerry.grants.beacons import MOST_VEHICLE_BYTES, RIDE_WITHIN_S, Beacons, packed_answer, report_in
from skerry.grants.frames import BODY_END, TrafficFrames, parts_of
from skerry.grants.messages import Ask, Done, Grant, Present, Report, Wait
from skerry.model.node_names import Kind
from skerry.model.ports import DIGEST_AT, DIGEST_END, Datagram

KEY, PLAN, STATION = b"key", b"8 bytes.", int(Kind.INDUCT)


class Robot:
    mtu, kbit_s = 256, 6000.0

    def __init__(self, me, key=KEY):
        self.me, self.sent, self.docked, self.counts = me, [], [], Counter()
        context = SimpleNamespace(me=me, recorder=self)
        self.port = Beacons(context, SimpleNamespace(plan=PLAN), key, self)
        self.dock = self.port.watch(SimpleNamespace(send=lambda *sent: self.docked.append(sent)))

    def send(self, frame):
        self.sent.append(frame)

    def sleep_through(self, digest):
        self.digest = digest

    def nap(self, seconds):
        raise AssertionError("traffic takes no naps")

    def count(self, counter):
        self.counts[counter] += 1

    def step(self, now, vehicle=None, **report):
        self.port.sift((), now)
        if vehicle is not None:
            self.port.send(vehicle, Report(self.me, PLAN, **report), now)
        return self.port.flush(now)

    def strategys_frame(self, size=40):
        return (self.me.to_bytes(2) + b"stamp.same").ljust(size, b"x")


def station():
    return TrafficFrames(STATION, KEY, Robot(9))


def reports(frames):
    hearer = station()
    ends = [
        (frame, hearer.sift([frame], 0.0), hearer.heard.ints[hearer.heard.after(0) + BODY_END])
        for frame in frames
    ]
    return [report_in(frame, end) for frame, _, end in ends]


def test_a_beacon_rides_on_the_next_frame_which_the_hearers_strategy_gets_unchanged():
    one, other = Robot(1), Robot(2)
    assert one.step(5.0, b"here") == 5.0 + RIDE_WITHIN_S and not one.sent
    one.step(5.2)
    one.port.radio.send(inner := one.strategys_frame())
    one.port.radio.send(inner)
    assert one.sent[0][DIGEST_AT:DIGEST_END] == b"same" and one.sent[1] == inner == parts_of(one.sent[0])[1]
    assert one.step(5.4) == float("inf") and len(one.sent) == 2
    assert other.port.sift(one.sent, 70.0) == [inner, inner]
    [(sender, said_at, vehicle)] = other.port.heard(70.0)
    assert (sender, vehicle) == (1, b"here") and abs(said_at - 69.8) < 0.01
    assert not other.port.heard(73.0)


def test_a_beacon_goes_alone_if_no_frame_has_room_and_then_wakes_no_neighbour_that_agrees():
    one = Robot(1)
    one.port.radio.sleep_through(b"mine")
    one.step(0.0, b"here")
    one.port.radio.send(full := one.strategys_frame(one.mtu))
    one.port.radio.send(for_a_dispatcher := b"\x94" + bytes(30))
    one.step(RIDE_WITHIN_S)
    assert (
        one.sent[:2] == [full, for_a_dispatcher]
        and one.sent[2][DIGEST_AT:DIGEST_END] == one.digest == b"mine"
    )
    assert Robot(2).port.sift(one.sent[2:], 0.0) == []


def test_news_goes_at_once_and_a_done_is_repeated_for_a_second():
    one, done = Robot(1), Done(6, 29)
    one.step(0.0, b"", dones=(done,))
    assert len(one.sent) == 1
    for now in 0.5, 1.0:
        one.step(one.step(now, b""))
    assert reports(one.sent) == [Report(1, PLAN, dones=(done,))] * 2 + [None]


def test_a_request_is_repeated_twice_unless_it_is_answered():
    unheard, heard = Robot(1), Robot(2)
    for robot in unheard, heard:
        wake = robot.step(0.0, b"", asks=(Ask(7, 30, 1),))
        robot.port.sift([station().close(packed_answer(2, Wait(7)), b"same", 0.0)], 0.05)
        while wake < 1:
            wake = robot.step(wake)
    assert (len(unheard.sent), len(heard.sent)) == (3, 1)


def test_the_longest_beacon_fits_the_smallest_frame():
    one, big, far = Robot(0x7FFF), 2**64 - 9, 2**31
    for first in 0, 4:
        asks, dones = (
            [kind(big + first + n, far, *way) for n in range(4)] for kind, *way in ((Ask, 99), (Done,))
        )
        presents = (Present(0xEFFF, big),) * 2
        one.step(
            0.0,
            bytes(MOST_VEHICLE_BYTES),
            asks=tuple(asks),
            dones=tuple(dones),
            presents=presents,
            holds=True,
        )
    assert len(one.sent) == 2 and max(map(len, one.sent)) <= one.mtu


def test_a_robot_takes_only_its_own_answers_and_only_under_its_key():
    one, stranger, woken = Robot(1), Robot(1, b"another key"), []
    one.port.on_answer = lambda: woken.append(True)
    answers = (2, Wait(5)), (1, Grant(1, 7, 30)), (1, Wait(8))
    frame = station().close(b"".join(packed_answer(*answer) for answer in answers), b"same", 0.0)
    assert one.port.sift([frame], 0.0) == stranger.port.sift([frame], 0.0) == []
    assert woken and one.port.take_answers() == [Grant(1, 7, 30), Wait(8)] and not one.port.take_answers()
    assert not stranger.port.take_answers() and stranger.counts == {"traffic_forged": 1}


def test_a_replay_does_not_replace_a_newer_beacon_and_garbage_does_no_harm():
    one, other, random = Robot(1), Robot(2), Random(1)
    for now, vehicle in (0.0, b"old"), (1.0, b"new"):
        one.step(now, vehicle, dones=(Done(1, 1),))
    other.port.sift(one.sent[::-1], 0.0)
    authentic = [
        hearer.close(random.randbytes(size), b"same", 0.0) for size in range(40) for hearer in [station()]
    ]
    other.port.sift([*authentic, *(one.sent[0][:size] + random.randbytes(9) for size in range(60))], 0.0)
    assert [vehicle for *_, vehicle in other.port.heard(0.0)] == [b"new"]


def test_a_robot_at_a_dock_also_speaks_there_and_takes_the_stations_time():
    one, ahead = Robot(1), station()
    one.step(0.0)
    one.dock.send(STATION, b"ready")
    for now in 1.0, 3.0:
        one.step(now, b"here", which_plan=5)
    assert [to for to, _ in one.docked] == [STATION] * 2
    assert reports([one.docked[1][1]]) == [Report(1, PLAN, which_plan=5)]
    ahead.clock.at(0.0)
    assert one.port.on_dock(Datagram(ahead.close(b"", b"same", 500.0)), 3.0) and not one.port.on_dock(
        b"welcome", 3.0
    )
    assert one.port.clock.at(3.0) == ahead.clock.at(500.0)
