from random import Random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.model.node_names import Kind
from skerry.model.ports import Label
from skerry_testbed.world.physical_events import Fact, FaultChange, Loaded, Unloaded
from skerry_testbed.world.physics import Physics
from tests.world.floors import fleet_setup_of, open_rows
from tests.world.lifting import drop, pick, reject

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0
A, B = Label("A", INDUCT, EJECT), Label("B", INDUCT, EJECT)
ROWS = ["E.....S", ".@@@@@.", "......."]
CHUTE = 6


def world(*robots, rows=ROWS):
    facts = []
    physics = Physics(fleet_setup_of(rows, "", robots), facts.append)
    physics.admit(A, 0.0)
    physics.admit(B, 0.0)
    return physics, facts


def reports_until(physics, until_s, now=0.0):
    told = []
    while (now := max(now, physics.next_s)) <= until_s:
        told += [(round(now, 3), state) for _, state in physics.reports(now)]
    return told


def test_a_vehicle_reports_at_the_start_once_a_second_and_on_arrival():
    physics, _ = world((0, 0))
    physics.drive(0, 2, 0.0)
    told = [(at_s, state.cell, state.goal, state.to_go_m) for at_s, state in reports_until(physics, 60)]
    assert told == [(0, 0, 2, 2), (1, 2, 2, 0.5), (1.333, 2, None, 0)]
    assert (physics.empty_m, physics.loaded_m) == (2, 0)


@settings(deadline=None)
@given(st.integers(0, 10_000))
def test_ways_are_shortest_and_keep_off_the_shelving(seed):
    rng = Random(seed)
    rows = ["E.......S", *("".join(rng.choice("...@") for _ in range(9)) for _ in range(8))]
    fleet_setup = fleet_setup_of(rows, f"seed = {seed}\nfleet.robots = 2")
    physics, (origin, goal) = Physics(fleet_setup, lambda fact: None), fleet_setup.start_cells
    physics.drive(0, goal, 0.0)
    way = physics.motion.ways[0]
    assert (way[0], way[-1], len(way) - 1) == (origin, goal, fleet_setup.floor.steps_to(goal)[origin])
    assert fleet_setup.floor.free.flat[way].all()


def test_on_an_open_floor_the_way_is_the_straight_line():
    physics, _ = world((0, 0), rows=open_rows(41, 21))
    physics.drive(0, 41 * 21 - 1, 0.0)
    assert all(abs(x / 2 - y) <= 1 for x, y in map(physics.fleet_setup.floor.xy, physics.motion.ways[0]))


def test_a_new_goal_between_two_cells_neither_jumps_nor_wastes_a_step():
    physics, _ = world((2, 0))
    physics.drive(0, CHUTE, 0.0)
    physics.drive(0, 0, 0.5)
    assert physics.motion.positions(0.5)[0][:, 0] == pytest.approx([2.75, 0])
    assert physics.motion.ends_s[0] == pytest.approx(0.5 + 2.75 / 1.5)


def test_a_dock_serves_one_standing_robot_at_a_time():
    physics, _ = world((0, 0), (0, 0), (1, 0))
    assert [physics.docked(robot, INDUCT, 0.0) for robot in range(3)] == [True, True, False]
    assert not pick(physics, INDUCT, "A", 2, 0.0)
    assert pick(physics, INDUCT, "A", 0, 0.0)
    assert not physics.is_clear(INDUCT, 2.9) and not pick(physics, INDUCT, "B", 1, 2.9)
    assert physics.is_clear(INDUCT, 3.0) and pick(physics, INDUCT, "B", 1, 3.0)
    assert physics.scan(INDUCT) == [B]


def test_a_parcel_changes_hands_as_a_lift_ends_and_only_then_does_the_robot_drive_on():
    physics, facts = world((0, 0))
    pick(physics, INDUCT, "A", 0, 0.0)
    physics.drive(0, CHUTE, 0.0)
    told = [(at_s, state.cell, state.handling, state.deck) for at_s, state in reports_until(physics, 60)]
    assert (told[0], told[-1]) == ((0, 0, True, None), (7, CHUTE, False, A))
    assert next(one for one in told if one[-1]) == (3, 0, False, A)
    assert Loaded(3.0, A, 0, "token", lift_s=3.0) in facts
    assert drop(physics, EJECT, 0, 7.0)
    assert (physics.state(0, 7.0).deck, physics.state(0, 7.0).handling) == (A, True)
    reports_until(physics, 60, now=7.0)
    assert facts[-1] == Unloaded(10.0, A, 0, EJECT, rejected=False)
    assert (physics.empty_m, physics.loaded_m) == (0, 6)


def test_a_lift_that_fails_moves_nothing():
    physics, _ = world((0, 0))
    physics.lift_fails = lambda robot: True
    pick(physics, INDUCT, "A", 0, 0.0)
    assert reports_until(physics, 60)[-1][1].deck is None and physics.scan(INDUCT) == [A, B]


def test_a_vehicle_whose_lift_keeps_failing_takes_turns_with_one_that_waits():
    physics, _ = world((0, 0), (0, 0))
    physics.lift_fails = lambda robot: robot == 0
    pick(physics, INDUCT, "A", 0, 0.0)
    assert [pick(physics, INDUCT, "AB"[robot], robot, 3.0) for robot in (0, 1)] == [False, True]


def test_physics_hides_no_second_handover_but_admits_no_parcel_twice():
    physics, facts = world((0, 0), (0, 0))
    pick(physics, INDUCT, "A", 0, 0.0)
    reports_until(physics, 3.0)
    physics.admit(A, 3.0)
    assert physics.scan(INDUCT) == [B]
    assert pick(physics, INDUCT, "A", 1, 3.0)
    reports_until(physics, 6.0)
    assert [fact.robot for fact in facts if isinstance(fact, Loaded)] == [0, 1]


def test_a_parcel_that_is_relabelled_and_back_again_in_one_instant_has_its_last_label():
    physics, _ = world((0, 0))
    for label in (Label("A", INDUCT, EJECT + 1), A):
        physics.admit(label, 0.0)
    assert physics.scan(INDUCT) == [A, B]


def test_the_reject_lane_needs_no_consent_but_is_only_at_eject_stations():
    physics, facts = world((0, 0))
    physics.apply(FaultChange(0.0, 0, "crash", (EJECT,)))
    pick(physics, INDUCT, "A", 0, 0.0)
    assert not reject(physics, INDUCT, 0, 4.0)
    assert physics.carriers() == [0]
    physics.drive(0, CHUTE, 4.0)
    assert reject(physics, EJECT, 0, 9.0)
    reports_until(physics, 60, now=9.0)
    assert facts[-1] == Unloaded(12.0, A, 0, EJECT, rejected=True)


def test_a_robot_that_goes_down_in_the_dock_blocks_it_until_pushed_clear_with_its_parcel():
    physics, _ = world((0, 0), (0, 0))
    pick(physics, INDUCT, "A", 1, 0.0)
    physics.apply(FaultChange(1.0, 0, "crash", (1,)))
    assert not physics.is_clear(INDUCT, 10.9)
    assert not pick(physics, INDUCT, "B", 0, 10.9)
    reports_until(physics, 11.0, now=1.0)
    assert pick(physics, INDUCT, "B", 0, 11.0)
    assert not physics.docked(1, INDUCT, 11.0)
    assert physics.state(1, 11.0).deck == A


@pytest.mark.parametrize(("victim", "blocked"), [(0, True), (1, False)])
def test_only_the_first_in_line_blocks_an_idle_dock(victim, blocked):
    physics, _ = world((0, 0), (1, 0), (2, 0))
    physics.drive(1, 0, 0.0)
    physics.drive(2, 0, 0.0)
    physics.apply(FaultChange(5.0, 0, "pause", (victim,)))
    assert pick(physics, INDUCT, "A", 2, 6.0) != blocked
    physics.apply(FaultChange(9.0, 0, "pause", (victim,), on=False))
    assert pick(physics, INDUCT, "B", victim, 9.0)


def test_a_pause_stops_a_robot_and_clears_its_goal():
    physics, _ = world((0, 0))
    physics.drive(0, CHUTE, 0.0)
    physics.apply(FaultChange(2.0, 0, "pause", (0,)))
    assert not reports_until(physics, 29, now=2.0)
    physics.apply(FaultChange(30.0, 0, "pause", (0,), on=False))
    assert [(state.cell, state.goal) for _, state in reports_until(physics, 60, now=30.0)] == [(3, None)]


def test_a_freeze_halts_every_vehicle_and_keeps_its_goal():
    physics, _ = world((0, 0), (0, 2))
    physics.drive(0, CHUTE, 0.0)
    physics.apply(FaultChange(1.0, 0, "freeze", ()))
    physics.drive(1, 0, 1.0)
    assert [state.halted for _, state in reports_until(physics, 20, now=1.0)] == [True, True]
    assert physics.motion.positions(20.0)[0].T.tolist() == [[1.5, 0], [0, 2]]
    physics.apply(FaultChange(21.0, 0, "freeze", (), on=False))
    assert physics.motion.ends_s == pytest.approx([24.0, 21 + 2 / 1.5])


def test_machines_agree_when_facts_come_late_twice_and_out_of_order_between_authors():
    fleet_setup = fleet_setup_of(ROWS, "", [(0, 0)])
    told = {node: [] for node in fleet_setup.nodes}
    machines = {node: Physics(fleet_setup, told[node].append, {node}) for node in fleet_setup.nodes}

    def pass_on(author, to):
        for fact in told[author] * 2:
            machines[to].apply(msgspec.msgpack.decode(msgspec.msgpack.encode(fact), type=Fact))

    machines[INDUCT].admit(A, 0.0)
    pass_on(INDUCT, 0)
    assert pick(machines[0], INDUCT, "A", 0, 1.0)
    machines[0].drive(0, CHUTE, 1.0)
    reports_until(machines[0], 9.0, now=1.0)
    assert drop(machines[0], EJECT, 0, 9.0)
    reports_until(machines[0], 12.0, now=9.0)
    pass_on(0, EJECT)
    pass_on(INDUCT, EJECT)

    for author in (EJECT, 0, INDUCT):
        machines["onlooker"] = machines.get("onlooker") or Physics(fleet_setup, pytest.fail, ())
        pass_on(author, "onlooker")
    rejoined = Physics(fleet_setup, pytest.fail, ())
    for fact in (*told[INDUCT], *told[0], *told[EJECT]):  # as it reads them from the event log
        rejoined.apply(fact)
    for physics in (machines["onlooker"], rejoined):
        assert physics.state(0, 13.0) == machines[EJECT].state(0, 13.0) == machines[0].state(0, 13.0)
        assert not physics.scan(INDUCT) and not physics.carriers()
