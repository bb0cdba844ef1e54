"""When the head of a first-in, first-out belt is given up, and what becomes of the parcels behind it."""

import pytest

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import ConfigOverrides, Simulation
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0


def site(rows, toml, **settings):
    fleet_setup = fleet_setup_of(rows, f'duration_s = 40\nstations.belt = "fifo"\n{toml}')
    return Simulation(fleet_setup, STRATEGY, MemoryWriter, ConfigOverrides(induct=settings))


def test_an_ordinary_parcel_behind_an_oversize_one_that_no_robot_fetches_is_delivered():
    fleet = "fleet = {robots = 2, oversize_share = 0.5}"
    simulation = site(["E....S", "......"], fleet, no_robot_s=60.0, standstill_max_s=30.0)
    capable = list(simulation.fleet_setup.capabilities)
    simulation.timeline.after(500, lambda: simulation.inject(FaultSpec(kind="crash"), capable))
    simulation.client.add(Arrival(3.0, "big", INDUCT, EJECT, 1800.0, requires=("oversize",)))
    simulation.client.add(Arrival(3.1, "small", INDUCT, EJECT, 1800.0))
    simulation.run()
    outcomes = {read.task: read.words for read in simulation.writer.history().of(events.OutcomeRead)}
    assert outcomes["big"] == "undeliverable (no_robot)"
    assert outcomes["small"] == "delivered", outcomes


def test_a_heads_wait_begins_anew_when_its_chute_has_had_room():
    faults = """fault = [
        {at_s = 0, kind = "pause", for_s = 100},
        {at_s = 1, kind = "full", for_s = 17},
        {at_s = 11, kind = "pause", nodes = ["induct-1", "induct-2"], for_s = 22},
        {at_s = 32, kind = "full"},
    ]"""
    simulation = site(["E.E.E....S", ".........."], f"fleet.robots = 1\n{faults}", blocked_head_s=20.0)
    simulation.client.add(Arrival(3.0, "head", INDUCT, EJECT, 1800.0))
    simulation.run()
    (divert,) = simulation.writer.history().of(events.Divert)
    assert divert.t >= 32 + 20 - 2, divert


@pytest.mark.parametrize("belt", ["fifo", "any"])
def test_only_a_fifo_belt_keeps_the_order_of_parcels_that_are_tied_in_the_auction(belt):
    """Bug 585, with the real auction and station."""
    rows = ["E" + "." * 14 + "S", *["." * 16] * 8, "....S" + "." * 11]
    stations = f'stations = {{belt = "{belt}", queue = 24, berths = 2, swap_s = 1.4}}'
    fleet_setup = fleet_setup_of(rows, f"duration_s = 160\nfleet.robots = 12\n{stations}")
    simulation, tasks = Simulation(fleet_setup, STRATEGY, MemoryWriter), [f"p{n}" for n in range(24)]
    for n, task in enumerate(tasks):
        simulation.client.add(Arrival(3 + n // 4 * 8 + n % 4 * 0.2, task, INDUCT, EJECT + n % 2, 1800.0))
    simulation.run()
    left = [handover.task for handover in simulation.writer.history().of(events.Handover)]
    assert sorted(left) == sorted(tasks) and (left == tasks) == (belt == "fifo")


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_robot_that_makes_way_in_a_dead_end_lets_the_capable_one_in(seed):
    rows = [
        ".v@@>>>>>>>>>>>>^>>>>>>.@..@",
        "S>@@>>>>>>>>>>>>^>>>>>>>@>@@",
        "..@@............^..S....@v.@",
        "..@@......S.....^.......@v@@",
        ".S.............S^.......@v.@",
        "..@@.....S......^.......@v.@",
        "................^.......@v.@",
        "@@..@@@@@@.@....@@@@@@@@@@@@",
        "@@@..@@@@@@@@.@@@@@@SE.@@@@@",
        "................^.......@.@.",
    ]
    fleet = "fleet = {robots = 2, oversize_share = 0.5, speed_m_s = [2, 2]}"
    simulation = site(rows, f"seed = {seed}\ndrain_s = 400\n{fleet}\n[traffic]")
    for number in range(6):
        requires = () if number % 3 == 2 else ("oversize",)
        simulation.client.add(Arrival(30.0 + number, f"p{number}", INDUCT, EJECT, 1800.0, requires=requires))
    assert simulation.run()
    assert len(simulation.writer.history().of(events.Drop)) == 6
