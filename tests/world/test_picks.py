"""A pick gets the parcel that is there, and a drop lets go of what is aboard, whatever the order names."""

import pytest

from skerry.model.node_names import Kind
from skerry.model.ports import Label
from skerry.transfer.hardware import Lift
from skerry_testbed.world.physical_events import Loaded, Missed, Unloaded
from skerry_testbed.world.physics import Physics
from tests.world.floors import fleet_setup_of
from tests.world.lifting import pick

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0
A, B = Label("A", INDUCT, EJECT), Label("B", INDUCT, EJECT)


def world(belt="fifo", stand=False):
    facts = []
    physics = Physics(fleet_setup_of(["ES"], f"stations.belt = '{belt}'", [(0, 0)]), facts.append)
    physics.picks.stands = [INDUCT] * stand
    physics.admit(A, 0.0)
    physics.admit(B, 0.0)
    return physics, facts


@pytest.mark.parametrize(("belt", "stand"), [("fifo", False), ("fifo", True), ("any", True)])
def test_a_pick_for_a_parcel_behind_the_head_gets_the_head(belt, stand):
    physics, facts = world(belt, stand)
    pick(physics, INDUCT, "B", 0, 0.0)
    physics.reports(3.0)
    assert facts[-2:] == [Missed(3.0, "B", 0, got_another=True), Loaded(3.0, A, 0, "token", 3.0)]
    assert physics.scan(INDUCT) == [B]


def test_a_belt_gives_a_robot_the_parcel_that_it_presents_to_it():
    physics, _ = world("any")
    pick(physics, INDUCT, "A", 0, 0.0)
    physics.close_gate("A", 1.0)
    physics.open_gate(INDUCT, "B", 0, "another token", 1.0)
    physics.reports(3.0)
    assert physics.parcels.deck(0) == B


def test_a_station_moves_nothing_on_a_stand_and_nobody_puts_a_parcel_back():
    physics, _ = world(stand=True)
    physics.divert(INDUCT, "A", 0.0)
    assert physics.scan(INDUCT) == [A, B]
    physics.take_off(INDUCT, "A", 1.0)
    physics.admit(A, 2.0)
    assert physics.scan(INDUCT) == [B]


@pytest.mark.parametrize(
    ("mishap", "senses_load", "left", "is_failed"),
    [
        ("fails", False, [A, B], True),
        ("misses", True, [A, B], True),
        ("misses", False, [A, B], False),
        ("knocks_off", True, [B], True),
        ("knocks_off", False, [B], False),
    ],
)
def test_only_a_load_sensor_shows_that_a_finished_pick_has_got_nothing(mishap, senses_load, left, is_failed):
    physics, facts = world(stand=True)
    physics.picks.mishap, physics.picks.senses_load = lambda: mishap, lambda robot: senses_load
    pick(physics, INDUCT, "A", 0, 0.0)
    physics.reports(3.0)
    assert (physics.parcels.deck(0), physics.scan(INDUCT)) == (None, left)
    assert Missed(3.0, "A", 0, got_another=False) in facts
    assert (0 in physics.lifts.fumbled, not physics.lifts.finished_picks(0)) == (is_failed, is_failed)


def test_a_chutes_sensor_takes_whatever_is_dropped_for_the_parcel_that_it_awaits():
    physics, facts = world(stand=True)
    pick(physics, INDUCT, "B", 0, 0.0)
    physics.reports(3.0)
    physics.drive(0, 1, 3.0)
    physics.reports(5.0)
    physics.begin_lift(0, Lift("drop", "drop", 1, "eject-0", "B"), 5.0)
    physics.reports(8.0)
    assert facts[-1] == Unloaded(8.0, A, 0, EJECT, rejected=False, meant="B")
    assert (EJECT, "B") in physics.parcels.passed
