"""Pauses and dispatches, on whole sites on virtual time."""

from random import Random

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind
from skerry.model.scanner import Scanner
from skerry.model.tasks import State, StatusCode
from skerry.model.telemetry import Activity
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.checker.intervals import covered_s
from skerry_testbed.history import MemoryWriter
from skerry_testbed.report import record_of
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import SCENARIOS, FaultSpec, read_scenario
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.world.floors import fleet_setup_of

ROWS = [
    "..............................",
    "E............................S",
    *[".............................."] * 5,
    "E............................S",
    "..............................",
    "..............................",
]
OTHER = HOME + 1
PLACES = {
    "middle": (13, 0, 16, 9),
    "corner": (13, 0, 16, 3),
    "workshop": (10, 9, 11, 9),
    "belts": (0, 0, 0, 9),
}
STARTS = [(4, 3), (8, 4), (12, 5), (20, 4)]
KINDS = {"ghosts": "", "holds": "[traffic]", "scanners": "radio.eject_radios = true\n[traffic]\n[scanner]"}
IMPATIENT = {"overdue_s": 5, "grace_s": 5, "give_up_s": 15, "standstill_max_s": 5, "no_robot_s": 120}
each_kind = pytest.mark.parametrize("toml", KINDS.values(), ids=KINDS)


def site_of(toml="", starts=STARTS, **induct):
    site = SimSite(fleet_setup_of(ROWS, toml, starts), ConfigOverrides(places=PLACES, induct=induct))
    site.run(2)
    return site


def order(site, *request, at=HOME):
    assert site.ask(at, *request).code is StatusCode.OK


def cells(site):
    return [site.physics.state(robot, site.now).cell for robot in site.simulation.fleet_setup.robots]


def stands_still(site, for_s):
    before = cells(site)
    return not site.run(for_s, lambda: cells(site) != before)


def orders_of(site, node):
    return site.simulation.hosts[node].node._context.orders


def states(site, barcodes):
    return {site.ask(HOME, "read", HOME, barcode).status.state for barcode in barcodes}


def all_arrive(site, barcodes, within_s=200):
    site.run(within_s, lambda: all(map(site.has_ended, barcodes)), step_s=5)
    return states(site, barcodes) == {State.DELIVERED}


def load(site, count):
    barcodes = [f"p{number}" for number in range(count)]
    for number, barcode in enumerate(barcodes):
        site.save(barcode, EJECT + number % 2)
    return barcodes


@each_kind
def test_a_pause_that_outlasts_every_limit_and_all_restarts_gives_no_parcel_up(toml):
    site = site_of(toml, **IMPATIENT)
    barcodes = load(site, 5)
    assert site.run(60, lambda: len(site.physics.carriers()) == 2, step_s=0.1)
    order(site, "pause", "", True, at=OTHER)
    site.run(6)
    assert stands_still(site, 100)
    for node in site.simulation.fleet_setup.nodes:
        site.crash(node, for_s=3)
    assert stands_still(site, 200) and State.UNDELIVERABLE not in states(site, barcodes)
    seen = site.simulation.hosts[HOME].node.telemetry.robots.values()
    assert {one.report.shown_activity for one in seen} == {Activity.PAUSED}
    order(site, "pause", "", False)
    assert all_arrive(site, barcodes)


@each_kind
def test_a_lift_that_is_under_way_ends_and_no_other_begins(toml):
    site = site_of(f"radio.range_m = 60\n{toml}", starts=STARTS[:1])
    barcodes = load(site, 2)
    robot = site.simulation.hosts[0].node
    for state in (State.PICKED_UP, State.DELIVERED):
        assert site.run(90, lambda: robot._state.handling, step_s=0.05)
        order(site, "pause", "", True)
        assert stands_still(site, 30) and not robot._state.handling
        assert states(site, barcodes) - {State.WAITING, State.CLAIMED} == {state}
        order(site, "pause", "", False)
    assert all_arrive(site, barcodes)


def test_a_robot_keeps_its_pause_through_a_restart_in_which_it_hears_nobody():
    site = site_of(starts=STARTS[:1])
    barcodes = load(site, 1)
    assert site.run(60, lambda: cells(site)[0] % 30 == 5 and site.physics.carriers(), step_s=0.1)
    order(site, "pause", "", True)
    site.run(2)
    site.simulation.inject(FaultSpec(kind="mute", for_s=40), [0])
    site.crash(0, for_s=2)
    order(site, "pause", "", False)
    assert stands_still(site, 35), "silence ends no pause"
    assert all_arrive(site, barcodes), "it hears of the end long after the others have stopped saying so"


def test_a_robot_with_no_radio_hears_both_orders_at_a_dock():
    site = site_of(starts=[(0, 1)])
    site.simulation.inject(FaultSpec(kind="mute"), [0])
    for on in (True, False):
        order(site, "pause", "", on)
        assert site.run(3, lambda on=on: orders_of(site, 0).fleet_is_paused == on)


def test_a_late_frame_of_an_earlier_order_changes_nothing_and_the_air_falls_silent():
    site, frames = site_of(), []
    relay = site.simulation.hosts[HOME].node.requests.orders.relay
    send = relay.radio.send
    relay.radio = type(
        "Tap", (), {"mtu": 256, "send": lambda _, frame: (frames.append(frame), send(frame))}
    )()
    for on in (True, False, True, False):
        order(site, "pause", "", on)
        site.run(3)
        for frame in (*frames, frames[-1][:-1] + b"?", frames[-1][:20]):
            send(frame)
        assert not site.run(
            3, lambda on=on: any(orders_of(site, one).has_a_pause != on for one in range(4)), 0.02
        )
    site.run(20)
    assert (
        not any(site.simulation.hosts[one].node.orders.relay._talks for one in range(4)) and not relay._talks
    )


@pytest.mark.parametrize("apart_s", [0, 0.001, 0.002, 0.004])
def test_all_nodes_agree_when_a_pause_and_a_resume_cross(apart_s):
    site, answers = site_of(), {}
    for station, on in ((HOME, True), (OTHER, False)):
        site.simulation.hosts[station].call(
            lambda node, now, on=on: node.requests.pause(
                "", on, now, lambda one: answers.update({on: one.code})
            )
        )
        site.run(apart_s, step_s=0.001)
    site.run(5)
    (is_paused,) = {orders_of(site, node).fleet_is_paused for node in (HOME, OTHER, *range(4))}
    assert answers[is_paused] is StatusCode.OK or StatusCode.OK not in answers.values()


@each_kind
def test_a_place_that_is_paused_before_parcels_come_is_not_crossed_and_costs_none(toml):
    site = site_of(toml, starts=STARTS[:3], **IMPATIENT | {"no_robot_s": 300})
    order(site, "pause", "middle", True)
    barcodes = load(site, 2)
    assert not site.run(150, lambda: max(cell % 30 for cell in cells(site)) > 12, step_s=0.2)
    assert states(site, barcodes) == {State.WAITING}
    order(site, "pause", "middle", False)
    assert all_arrive(site, barcodes)


@each_kind
def test_no_robot_crosses_a_paused_place_and_no_carrier_is_given_up_there(toml):
    site = site_of(toml, starts=STARTS[:3], **IMPATIENT | {"no_robot_s": 300})
    site.save("p0", EJECT)
    site.save("p1", EJECT + 1, at=OTHER)

    def both():
        return {site.ask(at, "read", at, name).status.state for at, name in ((HOME, "p0"), (OTHER, "p1"))}

    def columns():
        return [cells(site)[robot] % 30 for robot in site.physics.carriers()]

    assert site.run(60, lambda: len(columns()) == 2 and min(columns()) >= 2, step_s=0.1)
    for place in ("belts", "middle"):  # with no belt to wait at, they drive up to the place
        order(site, "pause", place, True)
    farthest = 15 if not toml else 12
    assert not site.run(150, lambda: max(cell % 30 for cell in cells(site)) > farthest, step_s=0.2)
    assert both() == {State.PICKED_UP} and max(columns()) >= 12
    for place in ("belts", "middle"):
        order(site, "pause", place, False)
    assert site.run(200, lambda: both() == {State.DELIVERED}, step_s=5)


@pytest.mark.parametrize("toml", [KINDS["holds"], KINDS["scanners"]])
def test_solid_robots_go_round_a_paused_place(toml):
    site = site_of(toml, starts=STARTS[:2])
    order(site, "pause", "corner", True)
    assert all_arrive(site, load(site, 4))


@each_kind
def test_robots_that_are_sent_to_a_place_deliver_first_and_stay_there_until_released(toml):
    site = site_of(toml, starts=STARTS[:3])
    barcodes = load(site, 1)
    assert site.run(60, site.physics.carriers)
    carrier = site.physics.carriers()[0]
    sent, spare = [carrier, (carrier + 1) % 3], (carrier + 2) % 3
    for robot in (*sent, carrier):
        order(site, "send", robot, "workshop")
    assert site.ask(HOME, "send", spare, "workshop").code is StatusCode.CONFLICT
    order(site, "drain_robot", spare, True)

    def are_there():
        return {cells(site)[robot] for robot in sent} == {9 * 30 + 10, 9 * 30 + 11}

    assert site.run(200, are_there) and states(site, barcodes) == {State.DELIVERED}
    site.save("later")
    site.crash(carrier, for_s=2)
    assert not site.run(120, lambda: not are_there() or site.physics.carriers())
    order(site, "drain_robot", carrier, False, at=OTHER)
    assert all_arrive(site, ["later"])


@pytest.mark.full
@pytest.mark.parametrize(("seed", "positions"), [(1, 1), (2, 1), (3, 2)])
@pytest.mark.parametrize("scanner", [None, Scanner()], ids=["holds", "scanners"])
def test_pauses_at_any_moment_of_a_busy_floor_cause_no_contact_and_no_jam(scanner, seed, positions):
    demo = read_scenario(SCENARIOS / "demo.toml")
    scenario = replace(demo, seed=seed, scanner=scanner, duration_s=120, drain_s=400)
    scenario = replace(scenario, fleet=replace(demo.fleet, load_positions=positions))
    places = {"west": (0, 0, 20, 15), "aisle": (25, 0, 27, 40)}
    fleet_setup, random = FleetSetup(scenario, scenario.read_floor()), Random(seed)
    simulation = Simulation(fleet_setup, STRATEGY, MemoryWriter, ConfigOverrides(places=places))

    paused, pauses = set(), []

    def operate(second):
        if paused:
            pauses.append((second - 1, second))
        if second < 100 and random.random() < 0.3:
            wish = random.choice(["", *places]), random.random() < 0.5
        elif 100 <= second < 103:
            wish = ["", *places][second - 100], False
        else:
            return
        (paused.add if wish[1] else paused.discard)(wish[0])
        station = simulation.hosts[random.choice(fleet_setup.floor.induct_ids)]
        station.call(lambda node, now: node.requests.pause(*wish, now, bool))

    assert simulation.run(each_second=operate)
    record = record_of(history := simulation.writer.history())
    assert record.figures.flow.delivered == record.figures.flow.saved > 30
    assert not record.figures.flow.contacts
    # The checker knows nothing of pauses. So long stands are its only findings, and pauses must explain them.
    stands = traffic_of(Evidence(history)).long_stands
    assert sum(one.broken for one in record.judgement.findings) == len(stands)
    assert [one for one in stands if one.end - one.start - covered_s(pauses, one.start, one.end) >= 60] == []


def test_an_unknown_place_or_robot_is_refused():
    site = site_of()
    for request in (("pause", "attic", True), ("send", 0, "attic"), ("send", Kind.INDUCT - 1, "workshop")):
        assert site.ask(HOME, *request).code is StatusCode.INVALID
