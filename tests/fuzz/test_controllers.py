"""What the seeds with controllers have found, each cut down to a story."""

import re
from functools import partial

import pytest

from skerry.auction import STRATEGY
from skerry.model.node_names import Kind
from skerry.model.tasks import StatusCode
from skerry_testbed.fuzz.controllers import Controller
from skerry_testbed.fuzz.random_scenario import HASTY
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Failpoints, Simulation
from skerry_testbed.world.hardware import Sensors
from skerry_testbed.world.scenario import FaultSpec
from tests.known_issues import expect, known_issue
from tests.world.floors import fleet_setup_of


class Site(Failpoints):
    """Its one belt tracks its parcels, and its chute has no sensor. `in_the_first_pick` gets the robot."""

    rows = ("E.....S", ".......")

    def __init__(self, toml, in_the_first_pick, *, load_sensors):
        self._strike, self._load_sensors = in_the_first_pick, load_sensors
        setup = fleet_setup_of(self.rows, f"drain_s = 200\n{toml}", [(0, 0), (3, 0)])
        self.simulation = Simulation(setup, STRATEGY, MemoryWriter, HASTY, self)
        self.controller = Controller(self.simulation, Kind.INDUCT, 0.0, 0.0)

    def sensors(self, node):
        return Sensors(self._load_sensors, gate=node == Kind.INDUCT, tracks=node == Kind.INDUCT)

    def driver(self, station, hardware, context):
        return self.controller.connect(hardware) if station == Kind.INDUCT else hardware

    def touch(self, node, port):
        if port == "Begun" and (strike := self._strike):
            self._strike = None
            self.simulation.timeline.after(1, lambda: strike(node))

    def outcomes(self, drain_s=None):
        self.simulation.run(drain_s=drain_s)
        return {read.task: read.words for read in self.simulation.writer.history().of(events.OutcomeRead)}


class SiteWithoutAScanner(Site):
    def sensors(self, node):
        return super().sensors(node)._replace(scanner=False)


@pytest.mark.parametrize(
    ("kind", "silent_s"),
    [
        (Site, 0.1),
        (Site, 5),
        (Site, 120),
    ],
)
def test_a_loading_waits_for_a_controller_that_falls_silent_in_its_pick(kind, silent_s):
    """Bug 2012: a parcel that the pick has missed is loaded again, if a scanner shows it."""
    toml = "duration_s = 2\nburst = [{at_s = 1, tasks = 1}]"
    site = kind(toml, lambda robot: site.controller.restart(silent_s), load_sensors=True)
    (outcome,) = site.outcomes().values()
    expect(outcome == "delivered", outcome)


@pytest.mark.parametrize("silent_s", [5, 120])
@pytest.mark.parametrize("word", ["true", "of another loading", "none"])
def test_without_a_scanner_a_person_says_that_the_parcel_is_on_the_belt(word, silent_s):
    """Bug 1494."""
    toml, answers = "duration_s = 2\nburst = [{at_s = 1, tasks = 1}]", []

    def look(node, now):
        stop, barcode = re.search(
            r"stand induct-0 --stop (\d+) --head=(\w+)", node._handover.fault()
        ).groups()
        say = partial(node.requests.name_head, int(stop) + (word != "true"), barcode, now, answers.append)
        if word != "none":
            say()

    def strike(robot):
        site.controller.restart(silent_s)
        call = site.simulation.hosts[Kind.INDUCT].call
        site.simulation.timeline.after(1000 * (silent_s + 10), partial(call, look))

    site = SiteWithoutAScanner(toml, strike, load_sensors=True)
    (outcome,) = site.outcomes().values()
    assert outcome == ("delivered" if word == "true" else "undeliverable (unconfirmed)")
    codes = {"true": [StatusCode.OK], "of another loading": [StatusCode.CONFLICT], "none": []}
    assert [answer.code for answer in answers] == codes[word]


@pytest.mark.parametrize("down_s", [1, 60])
def test_a_robot_that_is_back_from_a_pick_that_was_given_up_leaves_no_later_parcel_in_doubt(down_s):
    toml = "duration_s = 121\nstations.berths = 2\nburst = [{at_s = 1, tasks = 1}, {at_s = 120, tasks = 1}]"

    def crash_and_then_drain(robot):
        simulation = site.simulation
        simulation.physics.lift_fails = lambda lifter: simulation.timeline.now < 10
        simulation.inject(FaultSpec(kind="crash", for_s=down_s), [robot])
        drain = partial(simulation.hosts[robot].call, lambda node, now: node.drain(True, now))
        simulation.timeline.after(100_000, drain)

    site = Site(toml, crash_and_then_drain, load_sensors=False)
    _, later = site.outcomes().values()
    assert later == "delivered"


class LateSite(Site):
    """Its one parcel takes `travel_ms` to come onto a belt with these sensors. None: it never comes."""

    def __init__(self, belt, travel_ms):
        self._belt, self._travel_ms = belt, travel_ms
        super().__init__("duration_s = 2\nburst = [{at_s = 1, tasks = 1}]", None, load_sensors=True)

    def sensors(self, node):
        return self._belt if node == Kind.INDUCT else Sensors()

    def travel_ms(self, label):
        return self._travel_ms


@pytest.mark.parametrize("silent_s", [5, 60])
def test_a_parcel_that_comes_while_its_controller_is_silent_is_carried(silent_s):
    """Bug 1845."""
    site = LateSite(Sensors(tracks=True), travel_ms=5000)
    site.simulation.timeline.after(4000, lambda: site.controller.restart(silent_s))
    (outcome,) = site.outcomes().values()
    assert outcome == "delivered"


@pytest.mark.parametrize("silent_s", [60, pytest.param(10_000, marks=pytest.mark.full)])
def test_the_task_of_one_that_never_comes_ends_all_the_same(silent_s):
    site = LateSite(Sensors(tracks=True), travel_ms=None)
    site.simulation.timeline.after(4000, lambda: site.controller.restart(silent_s))
    assert list(site.outcomes(drain_s=6000).values()) == ["undeliverable (no_robot)"]


@pytest.mark.parametrize("gate", [True, pytest.param(False, marks=known_issue(1846, "it may have left"))])
def test_a_parcel_that_never_comes_to_a_station_with_no_mirror_ends_no_robot(gate):
    (outcome,) = LateSite(Sensors(scanner=False, gate=gate, tracks=True), travel_ms=None).outcomes().values()
    assert outcome.startswith("undeliverable")
    expect(outcome == "undeliverable (no_robot)", outcome)


class FifoSite(SiteWithoutAScanner):
    """Its first belt has mirrors, and gets two parcels. Its chute has a sensor, and no vehicle has one."""

    rows = ("E.....S", ".......", "..E.E..")
    loses_belt_files = True

    def __init__(self, in_the_first_pick):
        bursts = ", ".join(f"{{at_s = {at_s}, tasks = 1, induct_zipf = 9}}" for at_s in (1, 1.1))
        toml = f"seed = 3\nduration_s = 2\nstations.belt = 'fifo'\nburst = [{bursts}]"
        super().__init__(toml, in_the_first_pick, load_sensors=False)

    def sensors(self, node):
        return super().sensors(node)._replace(gate=True)


@pytest.mark.parametrize(
    ("can_tell", "disk", "down_s"),
    [(True, "empty", 30), (True, "empty", 100), (False, None, 0)],
)
def test_a_head_that_an_unseen_pick_has_missed_is_not_given_to_the_next(monkeypatch, can_tell, disk, down_s):
    """Bug 2700. A controller that restarts gives the first pick nothing."""

    def strike(robot):
        site.controller.restart(5)
        if disk:
            site.simulation.inject(FaultSpec(kind="crash", for_s=down_s, disk=disk), [Kind.INDUCT])

    for question in () if can_tell else ("has_passed", "is_waiting"):
        monkeypatch.setattr(Controller, question, lambda *_: None)
    site = FifoSite(strike)
    outcomes, history = site.outcomes(), site.simulation.writer.history()
    assert not history.of(events.Mispick)
    assert [one.task for one in history.of(events.Divert)] == ["P000000"]
    assert outcomes == {"P000000": "undeliverable (unconfirmed)", "P000001": "delivered"}
