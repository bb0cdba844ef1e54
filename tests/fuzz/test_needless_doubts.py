"""Tasks that end `unconfirmed` after faults in a transfer. A step of it sets off each fault."""

from functools import partial

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind, kind_of
from skerry.model.tasks import Redirect
from skerry_testbed.fuzz.controllers import Controller
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Failpoints, Simulation
from skerry_testbed.sim.failpoints import PowerCut
from skerry_testbed.world.hardware import Sensors
from skerry_testbed.world.scenario import FaultSpec
from tests.known_issues import expect, known_issue
from tests.world.floors import fleet_setup_of

ONE_TASK = "duration_s = 2\nburst = [{at_s = 1, tasks = 1}]"
ROWS = "E.....S", "...C..."
TWO_ROBOTS = (0, 0), (3, 0)
NO_SENSOR = Sensors(load=False, load_name=False, label=False, scanner=False, gate=False)
TRACKS = NO_SENSOR._replace(tracks=True)
GATE = NO_SENSOR._replace(gate=True)


class Site(Failpoints):
    """Its belt has a controller. No signal passes to or from a robot that is in `deaf`."""

    def __init__(self, toml, *, belt, chute, vehicle=NO_SENSOR, rows=ROWS, robots=((3, 0),), config=HASTY):
        self._sensors = {Kind.ROBOT: vehicle, Kind.INDUCT: belt, Kind.EJECT: chute}
        self._traps, self.deaf = {}, set()
        setup = fleet_setup_of(rows, f"drain_s = 600\n{toml}", robots)
        self.simulation = Simulation(setup, STRATEGY, MemoryWriter, config, self)
        self.controller = Controller(self.simulation, Kind.INDUCT, 0.0, 0.0)
        self.after = self.simulation.timeline.after

    def sensors(self, node):
        return self._sensors[kind_of(node)]

    def driver(self, station, hardware, context):
        return self.controller.connect(hardware) if station == Kind.INDUCT else hardware

    def signal_delays_ms(self, robot):
        return () if robot in self.deaf else (1,)

    def at_the_first(self, kind, step, strike):
        """`strike` gets the node that is about to take this step."""
        self._traps[kind, step] = strike

    def touch(self, node, port):
        if strike := self._traps.pop((kind_of(node), port), None):
            strike(node)

    def crash(self, node, for_s):
        self.simulation.inject(FaultSpec(kind="crash", for_s=for_s), [node])

    def run(self):
        """The outcomes, in the order in which the tasks were submitted."""
        self.simulation.run()
        self.history = self.simulation.writer.history()
        outcomes = {read.task: read.words for read in self.history.of(events.OutcomeRead)}
        return [outcomes[submit.task] for submit in self.history.of(events.Submit)]


@pytest.mark.parametrize("down_s", [1, pytest.param(500, marks=known_issue(1847, "it may still lift"))])
def test_a_parcel_that_is_picked_beside_a_robot_that_died_in_a_pick_is_delivered(down_s):
    toml = "duration_s = 61\nstations.berths = 2\nburst = [{at_s = 1, tasks = 1}, {at_s = 60, tasks = 1}]"
    site = Site(toml, belt=TRACKS._replace(gate=True), chute=NO_SENSOR, robots=TWO_ROBOTS)

    def pick_unheard_and_crash(robot):
        site.deaf.add(robot)
        site.after(5000, partial(site.crash, robot, down_s))
        site.after(5001, site.deaf.clear)

    site.at_the_first(Kind.ROBOT, "Begun", pick_unheard_and_crash)
    _, later = site.run()
    first_pick, later_pick = site.history.of(events.Handover)
    assert (later_pick.task, Kind.EJECT) in {(drop.task, drop.at) for drop in site.history.of(events.Drop)}
    assert later == "delivered" or later_pick.robot != first_pick.robot
    expect(later == "delivered", later)


@pytest.mark.parametrize("run_s", [2000, pytest.param(200, marks=known_issue(1848, "it may have dropped"))])
def test_a_carrier_that_misses_the_order_to_drop_leaves_no_doubt_once_it_is_heard_again(run_s):
    """With the smaller battery, it has used the reject lane by then."""
    battery = f"battery = {{run_s = {run_s}, idle_share = 1, start = [0.5, 0.5]}}"
    patient = replace(HASTY, induct={**HASTY.induct, "give_up_s": 200.0})
    site = Site(f"{ONE_TASK}\n{battery}", belt=GATE, chute=NO_SENSOR, config=patient)

    def lose_the_order(chute):
        site.deaf.add(0)
        site.after(90_000, site.deaf.clear)

    site.at_the_first(Kind.EJECT, "Go", lose_the_order)
    (outcome,) = site.run()
    (drop,), (_, order) = site.history.of(events.Drop), site.history.of(events.Agreed)
    is_rejected = drop.at is None
    assert is_rejected == (run_s == 200) == (drop.t < order.t + 90)
    assert site.history.of(events.OutcomeRead)[0].t > order.t + 90
    expect(outcome == ("undeliverable (carrier_lost)" if is_rejected else "delivered"), outcome)


@pytest.mark.parametrize(
    ("belt", "load", "robots"),
    [
        (Sensors(tracks=True), True, 2),
        (Sensors(tracks=True), True, 1),
        (Sensors(tracks=True), False, 2),
        pytest.param(TRACKS, False, 2, marks=known_issue(1962, "its vehicle drops nothing")),
    ],
)
def test_a_parcel_is_fetched_again_after_its_controller_and_its_robot_restart_in_the_pick(belt, load, robots):
    vehicle = NO_SENSOR._replace(load=load)
    site = Site(ONE_TASK, belt=belt, chute=GATE, vehicle=vehicle, robots=TWO_ROBOTS[:robots])

    def restart_both(robot):
        site.after(500, partial(site.controller.restart, 20))
        site.after(1100, partial(site.crash, robot, 1))

    site.at_the_first(Kind.ROBOT, "Begun", restart_both)
    (outcome,) = site.run()
    assert outcome == "delivered" or site.simulation.physics.parcels.belts[Kind.INDUCT]
    expect(outcome == "delivered", outcome)


@pytest.mark.parametrize(
    ("redirects", "crashes"),
    [(True, False), (False, True), pytest.param(True, True, marks=known_issue(1961, "it is turned away"))],
)
def test_a_parcel_is_delivered_if_a_redirect_crosses_the_permit_of_a_chute_that_restarts(redirects, crashes):
    """The owner takes the redirect behind a split, while its mirrors grant a permit to the chute it names."""
    toml, rows = f"{ONE_TASK}\nchutes.per_destination = 2", ["E.....S"] * 2 + ["E......"] * 2
    site = Site(toml, belt=Sensors(), chute=Sensors(), vehicle=Sensors(), rows=rows)
    simulation = site.simulation
    (task,), nearer = simulation.load.arrivals, Kind.EJECT + 1

    def split():
        simulation.split_wire([task.induct], 12)
        if redirects:
            simulation.client.redirect(task, Redirect((nearer,)), simulation.timeline.now)

    def crash(chute):
        assert chute == nearer
        assert simulation.wire_is_split
        if crashes:
            raise PowerCut(FaultSpec(kind="crash", for_s=12))

    site.at_the_first(Kind.ROBOT, "Ended", lambda robot: site.after(1000, split))
    site.at_the_first(Kind.EJECT, "Ask", crash)
    (outcome,) = site.run()
    assert outcome == "delivered" or site.history.counters["clearance_for_no_chute"]
    expect(outcome == "delivered", outcome)


@pytest.mark.parametrize("crashes", [2, 5])
def test_a_parcel_is_delivered_by_a_chute_that_restarts_after_another_has_released_its_permit(crashes):
    """Bug 3030. The first chute fills with its permit in hand, and the second crashes with its own."""
    toml, rows = f"{ONE_TASK}\nchutes.per_destination = 2", ["E.....S"] * 2 + ["E......"] * 2
    site = Site(toml, belt=Sensors(), chute=Sensors(), vehicle=Sensors(), rows=rows)
    crashed = []

    def fill(chute):
        site.deaf.add(Kind.ROBOT)
        site.simulation.inject(FaultSpec(kind="full", for_s=100), [chute])
        site.after(3000, site.deaf.clear)
        site.at_the_first(Kind.EJECT, "Ask", crash)

    def crash(chute):
        if len(crashed) < crashes:
            site.at_the_first(Kind.EJECT, "Ask", crash)
            if chute == Kind.EJECT:
                crashed.append(chute)
                raise PowerCut(FaultSpec(kind="crash", for_s=1))

    site.at_the_first(Kind.EJECT, "Ask", fill)
    assert site.run() == ["delivered"]
    assert len(crashed) == crashes
    assert site.history.counters["permit_released"]
