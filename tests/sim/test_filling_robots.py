"""How stations fill robots that carry several parcels, plan their tours, and wait for them."""

from functools import partial

import pytest

from skerry.model.node_names import Kind
from skerry.model.tasks import State, StatusCode, TaskRequest
from skerry_testbed.checker import judge
from skerry_testbed.history import events
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import HOME, SimSite
from tests.sim.test_fleet_control import order
from tests.world.floors import fleet_setup_of

FAR_WEST, WEST, EAST, FAR_EAST = range(Kind.EJECT, Kind.EJECT + 4)
MIRROR = HOME + 1
AISLE = "S" + "." * 69 + "S" + "." * 19 + "EEE" + "." * 7 + "S" + "." * 79 + "S"


class Site(SimSite):
    """Its robots wait at `HOME`, and drive a cell a second."""

    def __init__(self, positions=2, robots=1, toml="", fleet="", aisle=AISLE, **settings):
        fleet = f"fleet = {{{fleet} robots = {robots}, load_positions = {positions}, speed_m_s = [1, 1]}}"
        fleet_setup = fleet_setup_of([aisle], f"{fleet}\n{toml}")
        fleet_setup.start_cells = [AISLE.index("E")] * robots
        super().__init__(fleet_setup, ConfigOverrides(induct=settings))
        self.run(3)

    def submit(self, barcode, *ejects, slack_s=None, **more):
        cutoff = slack_s and self.simulation.hosts[HOME].node._context.wall() + slack_s
        request = TaskRequest(barcode, ejects[0], cutoff, ejects=ejects, **more)
        assert self.ask(HOME, "submit", request).code is StatusCode.SAVED

    def load(self, **chutes):
        for barcode, ejects in chutes.items():
            self.submit(barcode, *ejects)
        assert self.run(60, lambda: len(self.of(events.Handover)) == len(chutes))
        self.run(1)

    def status(self, barcode, at=HOME):
        return self.ask(at, "read", HOME, barcode).status

    def of(self, kind):
        return self.simulation.writer.history().of(kind)

    def drops(self):
        return [(drop.task.partition("#")[0], drop.at) for drop in self.of(events.Drop)]

    def set_off_at(self):
        assert self.run(90, lambda: self.of(events.Drop))
        drop = self.of(events.Drop)[0]
        return drop.t - 3 - abs(AISLE.index("E") - self.simulation.fleet_setup.floor.cell_of(drop.at))

    def overdue(self):
        return [note.fields["task"] for note in self.of(events.Note) if note.what == "overdue"]


def dwell_s(site):
    return site.set_off_at() - site.of(events.Handover)[-1].t


@pytest.mark.parametrize(("settings", "waits_s"), [({}, 10), ({"dwell_s": 0.0}, 0), ({"dwell_s": 25.0}, 25)])
def test_a_robot_with_room_waits_for_the_dwell(settings, waits_s):
    site = Site(**settings)
    site.load(a=[EAST])
    assert waits_s <= dwell_s(site) + 0.1 < waits_s + 1.5


@pytest.mark.parametrize("hurry", [{"priority": 1}, {"slack_s": 200}])
def test_it_does_not_wait_with_a_parcel_that_has_a_priority_or_is_urgent(hurry):
    site = Site()
    site.submit("a", EAST, **hurry)
    assert dwell_s(site) < 0.5


@pytest.mark.parametrize(("slack_s", "aboard"), [(200, 2), (60, 1)])
def test_a_parcel_that_is_nearly_out_of_time_gets_no_companion(slack_s, aboard):
    site = Site()
    site.submit("a", EAST, slack_s=slack_s)
    site.submit("b", WEST)
    site.set_off_at()
    assert len(site.of(events.Handover)) == aboard and site.drops() == [("a", EAST)]


def test_the_fullest_robot_gets_the_next_parcel_and_leaves_once_it_is_full():
    site = Site(positions=3, robots=2, toml="stations.berths = 2")
    for barcode in "abc":
        site.submit(barcode, EAST)
        site.run(6)
    assert dwell_s(site) < 0.5 and len({handover.robot for handover in site.of(events.Handover)}) == 1
    site.run(10)
    assert [drop.t for drop in site.of(events.Drop)] == pytest.approx(
        [site.of(events.Drop)[0].t + 3 * n for n in range(3)], abs=0.3
    )


@pytest.mark.parametrize(("toml", "second"), [("", "c"), ('stations.belt = "fifo"', "b")])
def test_a_part_loaded_robot_gets_the_waiting_parcel_that_suits_its_tour(toml, second):
    site = Site(toml=toml)
    for barcode, chute in {"a": FAR_WEST, "b": FAR_EAST, "c": WEST}.items():
        site.submit(barcode, chute)
    site.run(10)
    assert [handover.task.partition("#")[0] for handover in site.of(events.Handover)] == ["a", second]


def test_a_robot_leaves_at_once_for_a_parcel_that_only_another_can_take():
    site = Site(robots=2, fleet="oversize_share = 0.5,", toml="stations.swap_s = 1")
    (capable,) = site.simulation.fleet_setup.capabilities
    site.crash(capable, for_s=20)
    site.run(14)
    site.load(a=[EAST])
    site.submit("big", EAST, requires=("oversize",))
    assert dwell_s(site) < 4


def test_the_chutes_and_their_order_are_planned_together():
    site = Site()
    site.load(a=[FAR_WEST], b=[EAST, WEST])
    assert [(stop.barcode, stop.eject) for stop in site.status("a").tour] == [("b", WEST), ("a", FAR_WEST)]
    assert site.status("b").task_request.eject == WEST
    assert site.run(200, lambda: len(site.drops()) == 2) and site.drops() == [("b", WEST), ("a", FAR_WEST)]
    site.run(2)
    assert site.status("a").trip == site.status("b").trip is not None and not site.status("a").tour


@pytest.mark.parametrize("at", [HOME, MIRROR])
def test_the_expected_time_follows_the_tour(at):
    site = Site()
    site.load(a=[FAR_WEST], b=[EAST])
    expected = [site.status("a", at).expected_at]
    assert site.run(60, lambda: site.drops() == [("b", EAST)])
    site.run(20)
    status = site.status("a", at)
    assert [stop.state for stop in status.tour] == [State.DELIVERED, State.PICKED_UP]
    assert site.run(200, lambda: site.has_ended("a"))
    assert [*expected, status.expected_at] == pytest.approx([site.status("a").ended_at] * 2, abs=2.5)


@pytest.mark.parametrize("disk", [None, "kept", "empty"])
def test_a_parcel_is_not_overdue_for_being_second_on_a_long_tour(disk):
    site = Site()
    site.load(a=[EAST])
    site.submit("b", FAR_WEST, priority=1)
    site.run(5)
    if disk:
        site.simulation.inject(FaultSpec(kind="crash", for_s=2, disk=disk), [HOME])
    assert site.run(400, lambda: len(site.drops()) == 2, step_s=10)
    assert site.drops() == [("b", FAR_WEST), ("a", EAST)] and not site.overdue()


@pytest.mark.parametrize("kind", ["full", "crash"])
def test_a_parcel_is_not_overdue_because_its_companions_chute_is_blocked(kind):
    site = Site()
    site.load(a=[FAR_WEST], b=[EAST])
    site.simulation.inject(FaultSpec(kind=kind, for_s=240), [EAST])
    assert site.run(500, lambda: len(site.drops()) == 2)
    assert site.drops() == [("a", FAR_WEST), ("b", EAST)]
    assert not any(task.startswith("a") for task in site.overdue())


def test_a_robot_that_waits_at_a_chute_speaks_for_all_its_parcels():
    site = Site()
    site.load(a=[EAST], b=[EAST])
    site.simulation.inject(FaultSpec(kind="full", for_s=500), [EAST])
    assert site.run(600, lambda: len(site.drops()) == 2, step_s=10)
    assert sorted(site.drops()) == [("a", EAST), ("b", EAST)] and not site.overdue()


def test_a_parcel_is_waited_for_while_its_robot_charges_between_two_stops():
    battery = "battery = {run_s = 3000, charge_s = 9000}"
    site = Site(toml=battery, aisle=AISLE.replace("EEE..", "EEE.C"))
    site.load(a=[FAR_WEST], b=[EAST])
    site.simulation.inject(FaultSpec(kind="mute"), [0])
    site.physics._batteries._terms[0].charge = 0.05
    assert site.run(3000, lambda: len(site.drops()) == 2, step_s=10)
    assert site.drops() == [("b", EAST), ("a", FAR_WEST)] and site.now > 700


def test_no_parcel_of_a_dead_carrier_is_given_up_before_the_last_lease_has_ended():
    site = Site(positions=3)
    site.load(a=[FAR_WEST], b=[EAST], c=[EAST])
    site.crash(0)
    site.run(900)
    assert [site.status(barcode).reason for barcode in "abc"] == ["carrier_lost"] * 3
    ended_at = [site.status(barcode).ended_at for barcode in "abc"]
    assert max(ended_at) - min(ended_at) < 5


def test_a_station_that_restarts_in_a_dwell_sends_the_robot_off():
    site = Site(dwell_s=30.0)
    site.load(a=[EAST])
    site.crash(HOME, for_s=0.5)
    assert dwell_s(site) < 6


def test_the_checker_notices_a_drop_from_the_wrong_position_and_no_client_is_told_of_a_delivery():
    site = Site()
    for at_s, barcode in enumerate("ab", 4):
        site.simulation.client.add(Arrival(at_s, barcode, HOME, EAST, 1800.0))
    site.physics.wrong_position = lambda robot, lift: 1 if lift.delivers else None
    site.run(60)
    assert site.drops()[0] == ("b", EAST) and site.status("a").state is not State.DELIVERED
    violations = judge(site.simulation.writer.history()).violations
    assert (8, "wrong position", "b") in {(one.promise, one.clause, one.task) for one in violations}


def test_a_parcel_that_a_robot_comes_back_for_has_a_trip_of_its_own():
    trips = []
    for delay_ms in range(0, 12, 2):  # the station stops around the commit of the second loading
        site = Site()
        site.submit("a", EAST)
        site.submit("b", EAST)
        assert site.run(60, partial(site.of, events.Handover), step_s=0.001)
        site.run(delay_ms / 1000)
        site.crash(HOME, for_s=20)
        assert site.run(120, lambda site=site: len(site.drops()) == 2)
        if site.of(events.Handover)[1].t > site.of(events.Drop)[0].t:
            trips.append((site.status("a").trip, site.status("b").trip))
    assert trips
    assert all(first != second for first, second in trips)


def test_so_has_one_whose_station_restarts_in_that_pick():
    """Bugs 2980 and 3452. The station then has no sign of its own that the robot has been away."""
    trips = []
    for delay_ms in range(0, 12, 2):
        site = Site()
        site.submit("a", EAST)
        site.submit("b", EAST)
        assert site.run(60, partial(site.of, events.Handover), step_s=0.001)
        site.run(delay_ms / 1000)
        site.crash(HOME, for_s=20)
        assert site.run(60, site.drops)
        if len(site.of(events.Handover)) == 1:
            robot = site.simulation.hosts[0].node
            assert site.run(
                60, lambda robot=robot: robot._state.handling and robot._state.cell in robot._floor.inducts
            )
            site.crash(HOME, for_s=4)
            assert site.run(60, lambda site=site: len(site.drops()) == 2)
            trips.append((site.status("a").trip, site.status("b").trip))
    assert trips and all(first != second for first, second in trips)


@pytest.mark.parametrize("has_dropped", [False, True])
def test_a_lost_robots_parcels_are_unconfirmed_if_a_drop_may_have_taken_the_wrong_one(has_dropped):
    """Bug 2981."""
    site = Site(overdue_s=5.0, grace_s=10.0, give_up_s=40.0, withhold_s=12.0)
    site.load(a=[EAST], b=[WEST])
    site.physics.wrong_position = lambda robot, lift: 1 - lift.position if lift.delivers else None
    assert not has_dropped or site.run(60, site.drops, step_s=0.01)
    site.crash(0, for_s=10_000)
    assert site.run(900, lambda: all(site.status(one).reason for one in "ab"), step_s=20)
    assert {site.status(one).reason for one in "ab"} == {"unconfirmed" if has_dropped else "carrier_lost"}


@pytest.mark.full
def test_a_parcel_that_was_dropped_from_the_wrong_position_never_waits_again():
    site = Site()
    site.load(a=[EAST], b=[WEST])
    site.physics.wrong_position = lambda robot, lift: 1 - lift.position if lift.delivers else None
    assert site.run(60, site.drops)
    ((barcode, _),) = site.drops()
    answers = []

    def has_ended():
        site.simulation.hosts[HOME].call(
            lambda node, now: node.requests.read(HOME, barcode, now, answers.append)
        )
        return answers and answers[-1].status.state is State.UNDELIVERABLE

    assert site.run(90, has_ended, step_s=0.004)
    states = {answer.status.state for answer in answers}
    assert states == {State.PICKED_UP, State.UNDELIVERABLE}


@pytest.mark.full
@pytest.mark.parametrize("is_paused", [False, True])
def test_a_parcel_that_its_robot_has_rejected_ends_as_soon_after_a_pause(is_paused):
    site = Site()
    site.load(a=[EAST], b=[WEST])
    site.physics.wrong_position = lambda robot, lift: 1 - lift.position if lift.delivers else None
    assert site.run(260, lambda: not site.physics.carriers())
    assert site.status("a").state is State.PICKED_UP
    order(site, "pause", "", is_paused)
    site.run(5)
    order(site, "pause", "", False)
    site.run(900, step_s=5)
    assert site.status("a").state is State.UNDELIVERABLE
