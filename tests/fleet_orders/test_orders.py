"""One robot and one station, joined by a radio that loses nothing."""

from random import Random
from unittest.mock import Mock

import pytest
from msgspec import msgpack

from skerry.fleet_orders.places import MOST_PLACES, check_places
from skerry.fleet_orders.robot import RobotOrders
from skerry.fleet_orders.station import StationOrders
from skerry.fleet_orders.subjects import FLEET, subject_of
from skerry.model.errors import BadInput
from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.node_names import Kind
from skerry.net.authenticated_channel import BODY_BYTES
from skerry.net.wire.messages import SERVICE_STATES_A_MESSAGE, ServiceStates
from tests.contexts import context_of
from tests.world.floors import fleet_setup_of

FLOOR = fleet_setup_of(["E...S", "..@.."], "", [(1, 0)]).floor
LONGEST = 2**40, ServiceMode.DRAINED


class Disk(dict):
    commit = dict.update

    def load(self):
        return self


def context(me, key=b"key", **more):
    return context_of(me, FLOOR, 1.0, key, Random(me), float, Mock(), **more)


def station_with(*states, **more):
    saved, own = {state.node: state for state in states}, context(Kind.INDUCT, **more)
    own.orders.places = {f"p{number}": (0, 0, 1, 1) for number in range(MOST_PLACES)}
    station = StationOrders(own, lambda subject: saved.get(subject, ServiceState(subject)))
    station.follow(states, 0.0)
    return station


def talk(robot, station, from_s=0.0):
    """For 20 s. Gives the frames."""
    frames, relays = [], (robot.relay, station.relay)
    for relay in relays:
        relay.radio = Mock(mtu=256, send=frames.append)
    for tick in range(400):
        now, heard = from_s + tick / 20, len(frames)
        robot.step(now)
        station.relay.step(now)
        for frame in frames[heard:]:
            for relay in relays:
                relay.hear(frame, now)
    return frames


@pytest.mark.parametrize("restarts", [False, True])
def test_a_forged_pause_convinces_no_station_and_ends_with_the_revocation_of_the_key(restarts):
    own, disk, honest = context(0), Disk(), station_with()
    robot = RobotOrders(own, disk)
    talk(robot, station_with(ServiceState(FLEET, *LONGEST)))
    talk(robot, honest, 20)
    assert own.orders.fleet_is_paused and not honest.pauses()
    own.site_key, own.site_key_revoked_in = b"new", 2
    robot = RobotOrders(own, disk) if restarts else robot
    robot.relay.on_plan(40)
    robot.step(40)
    assert own.orders.fleet_is_paused, "a true pause has to outlast the revocation"
    talk(robot, station_with(key=b"new", site_key_revoked_in=2), 40)
    assert not own.orders.fleet_is_paused


def test_a_frame_under_another_key_is_no_order():
    own = context(0)
    talk(RobotOrders(own, Disk()), station_with(ServiceState(FLEET, *LONGEST), key=b"other"))
    assert not own.orders.has_a_pause


def test_any_number_of_orders_fit_the_frames_and_the_messages():
    pauses = [ServiceState(subject_of(f"p{number}"), *LONGEST) for number in range(MOST_PLACES)]
    sent = [ServiceState(robot, *LONGEST, spot=2**27) for robot in range(1000, 1300)]
    station = station_with(*pauses, *sent)
    robot = RobotOrders(context(1299), Disk())
    assert max(map(len, talk(robot, station))) <= 256
    assert len(msgpack.encode(station.for_the_dock(1299, is_halted=True))) <= BODY_BYTES
    for states in (pauses, [ServiceState(Kind.INDUCT - 1, 2**32 - 1, ServiceMode.DRAINED, 2**27)] * 99):
        assert len(msgpack.encode(ServiceStates(True, states[:SERVICE_STATES_A_MESSAGE]))) <= BODY_BYTES


@pytest.mark.parametrize(
    "places",
    [{"a b": (0, 0, 1, 1)}, {"": (0, 0, 1, 1)}, {"a": (2, 1, 2, 1)}, {"a": (9, 9, 20, 20)},
     {"a": (0, 0, float("nan"), 1)}, {"a": (0, 0, float("inf"), 1)},
     {f"p{number}": (0, 0, 1, 1) for number in range(MOST_PLACES + 1)}],
)  # fmt: skip
def test_a_senseless_place_is_refused(places):
    with pytest.raises(BadInput, match="expected"):
        check_places(places, FLOOR)
