"""Sites under load are restarted in the rounds that `skerry upgrade` names. These are on virtual time."""

import asyncio
from functools import partial
from itertools import pairwise
from types import SimpleNamespace

import pytest

from skerry.admin.restarts import PAUSE, Restarts
from skerry.auction import STRATEGY
from skerry.client import HubStatus, Robot, Station
from skerry.induct import InductConfig
from skerry.model.formats import PROTOCOL_LEVEL
from skerry.model.node_names import Kind, id_of, kind_of, name_of
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.model.telemetry import unpack_report
from skerry.runtime.api.station_routes import read_station
from skerry.site_plan import successor
from skerry.site_plan.succession import with_new_radio_key
from skerry_testbed.fuzz.side_requests import ask
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.deployment import Machine
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import FaultSpec
from tests.world.floors import fleet_setup_of

RESTART_S = 5
TICKS_A_SECOND = 5
TICKS_A_PARCEL = 50


class Site:
    """Each belt gets a parcel every 10 s, and a task that is cancelled at once in every tick between."""

    def __init__(self, belts, mirrors=0, hosts=99, zones=0, chutes=2):
        drawn = fleet_setup_of(["E." * belts + ".".join("S" * chutes)], "fleet.robots = 8")
        stations = FleetSetup(drawn.scenario, drawn.floor, mirrors).ledger_stations
        zone_of = {node: str(rank * zones // len(stations)) for rank, node in enumerate(stations) if zones}
        self.setup = setup = FleetSetup(drawn.scenario, drawn.floor, mirrors, zone_of)
        self.simulation = Simulation(setup, STRATEGY, MemoryWriter)
        self.deployment, self.hosts = self.simulation.fleet.deployment, self.simulation.hosts
        addresses = {node: f"host-{node}:1" for node in setup.nodes}
        addresses |= {node: f"shared-{rank % hosts}:{rank + 1}" for rank, node in enumerate(stations)}
        site = self.deployment.site
        nodes = {node: site.member(node, addresses[node]) for node in setup.nodes}
        self.signed = site.sign(successor(site.draft._replace(nodes=nodes), []))
        self.deployment.machines = {node: Machine(self.signed, addresses[node]) for node in setup.nodes}
        self.saved_at = {belt: [] for belt in setup.inducts}
        self.restarted_at = {node: [] for node in setup.nodes}
        self.parcels, self.ticks = [], 0
        self.simulation.start()
        self.simulation.run_until(5)
        self.run(3)

    @property
    def now(self):
        return self.simulation.timeline.now

    def run(self, seconds):
        for _ in range(round(seconds * TICKS_A_SECOND)):
            for belt in self.setup.inducts:
                self._submit(belt, f"{belt}.{self.ticks}", (self.ticks + 7 * belt) % TICKS_A_PARCEL == 0)
            self.ticks += 1
            self.simulation.run_until(self.now + 1 / TICKS_A_SECOND)

    def _submit(self, belt, barcode, is_parcel):
        def on_answer(answer):
            if answer and answer.code is StatusCode.SAVED:
                self.saved_at[belt].append(self.now)
                if is_parcel:
                    self.parcels.append((belt, barcode))
                else:
                    ask(self.simulation, belt, lambda one, *rest: one.requests.cancel(barcode, *rest), id)

        request = TaskRequest(barcode, self.setup.ejects[belt % 2])
        ask(self.simulation, belt, lambda one, *rest: one.requests.submit(request, *rest), on_answer)

    def status(self):
        """As the API gives it, but with each robot's report of this moment."""
        stations, robots = [], []
        for node in self.setup.ledger_stations:
            if station := self.hosts[node].node:
                backend = SimpleNamespace(
                    station=station,
                    now=self.hosts[node].clock,
                    context=station._context,
                    config=InductConfig(hosts={}),
                )
                stations.append(asyncio.run(read_station(backend)))
            else:
                stations.append(Station(name=name_of(node), phase="down"))
        for node in self.setup.robots:
            robot = self.hosts[node].node
            if report := robot and unpack_report(robot._status(self.hosts[node].clock())):
                seen = partial(Robot, name=name_of(node), silent=False, drained=False)
                robots.append(seen(activity=report.activity, loaded=report.loaded))
        return HubStatus(stations, robots, [], [])

    def next_round(self, wanted, *accepted):
        on_the_wire = {node for node in self.setup.stations if self.hosts[node].node}
        return Restarts(self.signed.plan, on_the_wire, self.status(), accepted).next_round(wanted)

    def switch_off(self, *nodes, for_s=None):
        self.simulation.inject(FaultSpec(kind="crash", for_s=for_s), list(nodes))
        for node in nodes:
            self.restarted_at[node].append(self.now)

    def restart_all(self, *accepted):
        """An operator who asks every second, and never waits for a node to come back. Gives the rounds."""
        wanted, rounds = {node for node in self.setup.nodes if self.hosts[node].node}, []
        while wanted:
            now, later = self.next_round(wanted, *accepted)
            assert self.now < 300, later
            if now:
                rounds.append(now)
                self.switch_off(*now, for_s=RESTART_S)
                wanted -= set(now)
            self.run(1)
        self.run(RESTART_S + 3)
        return rounds

    def raise_level(self):
        draft = with_new_radio_key(self.signed.plan, ())._replace(protocol_level=PROTOCOL_LEVEL + 1)
        self.signed = self.deployment.site.sign(successor(draft, [self.signed.plan]))
        self.deployment.push(self.setup.inducts[0], self.signed)
        self.run(15)

    def longest_refusal_s(self):
        """Between two saved tasks of one belt, less the time for which that station was itself off."""
        gaps = []
        for belt, times in self.saved_at.items():
            for start, end in pairwise([*times, self.now]) if self.hosts[belt].node else ():
                gaps.append(
                    end - start - RESTART_S * sum(start <= at < end for at in self.restarted_at[belt])
                )
        return max(gaps)

    def states(self):
        def read(belt, barcode, station, *rest):
            station.requests.read(belt, barcode, *rest)

        answers = []
        for belt, barcode in self.parcels:
            ask(self.simulation, belt, partial(read, belt, barcode), answers.append)
        self.simulation.run_until(self.now + 10)
        return [answer.status.state for answer in answers]

    def check_deliveries(self):
        give_up_at = self.now + 300
        while set(states := self.states()) != {"delivered"}:
            assert self.now < give_up_at, states
        picked = [one.task for one in self.simulation.writer.history().of(events.Handover)]
        assert len(picked) == len(set(picked))


@pytest.mark.parametrize(
    "shape",
    [
        {"belts": 1},
        {"belts": 2, "mirrors": 3},
        pytest.param({"belts": 4, "hosts": 1}, marks=pytest.mark.full),
        pytest.param({"belts": 4, "mirrors": 14, "zones": 3, "chutes": 12}, marks=pytest.mark.full),
    ],
    ids=str,
)
def test_no_station_refuses_work_for_two_seconds_through_all_restarts_and_the_raise(shape, monkeypatch):
    site = Site(**shape)
    rounds = site.restart_all()
    monkeypatch.setattr("skerry.model.formats.PROTOCOL_LEVEL", PROTOCOL_LEVEL + 1)
    site.raise_level()
    print(f"{len(rounds)} rounds, {len(site.parcels)} parcels, longest gap {site.longest_refusal_s():.2f} s")
    assert {site.hosts[node].node._context.plan_port.protocol_level for node in site.setup.nodes} == {
        PROTOCOL_LEVEL + 1
    }
    assert site.longest_refusal_s() < 2
    site.check_deliveries()


def test_the_stations_of_one_computer_go_together_unless_they_share_a_ledger():
    site = Site(2, 10, hosts=6)
    assert site.next_round(site.setup.ledger_stations).now == [id_of("induct-0"), id_of("mirror-4")]
    site = Site(2, 4, hosts=2)
    assert site.next_round(site.setup.ledger_stations).now == [id_of("induct-0")]


def test_a_site_of_three_has_no_restart_that_stops_nobody():
    site = Site(3)
    now, later = site.next_round(site.setup.inducts)
    assert not now and all("no replica to spare" in why for why in later.values())
    rounds = site.restart_all(PAUSE)
    assert all(sum(kind_of(node) is Kind.INDUCT for node in nodes) <= 1 for nodes in rounds)
    assert site.longest_refusal_s() >= RESTART_S
    site.check_deliveries()


@pytest.mark.parametrize(("mirrors", "dead", "can_go_on"), [(4, 1, True), (4, 2, False), (3, 1, False)])
def test_a_dead_station_is_awaited_and_can_be_left_behind_only_with_a_replica_to_spare(
    mirrors, dead, can_go_on
):
    site = Site(2, mirrors)
    site.switch_off(*site.setup.mirrors[:dead])
    site.run(3)
    now, later = site.next_round(site.setup.ledger_stations, PAUSE)
    assert not now and all("mirror-0" in why for why in later.values())
    accepted = [f"left-behind:mirror-{number}" for number in range(dead)]
    assert bool(site.next_round(site.setup.ledger_stations, PAUSE, *accepted).now) == can_go_on
    if can_go_on:
        site.restart_all(*accepted)
        assert site.longest_refusal_s() < 2


def test_a_retired_station_holds_up_no_restart():
    site = Site(3, 3)
    site.switch_off(dead := site.setup.inducts[2])
    site.run(3)
    ask(site.simulation, site.setup.inducts[0], lambda one, *rest: one.requests.retire(dead, *rest), id)
    site.run(5)
    site.restart_all()
    assert site.longest_refusal_s() < 2


def test_a_station_that_runs_and_is_cut_from_the_others_is_awaited_too():
    site = Site(2, 3)
    site.simulation.split_wire([site.setup.mirrors[0]], 60)
    site.run(3)
    assert not site.next_round(site.setup.inducts, "left-behind:mirror-0").now


def test_stations_whose_api_cannot_be_reached_are_not_taken_to_be_in_step():
    site = Site(2, 4)
    restarts = Restarts(site.signed.plan, set(site.setup.stations), HubStatus([], [], [], []))
    assert not restarts.next_round(site.setup.ledger_stations).now


def test_a_station_on_one_host_is_not_restarted_without_the_eject_stations_that_it_needs_to_start():
    site = Site(4, hosts=1)
    site.switch_off(site.setup.ejects[0])
    site.run(1)
    now, later = site.next_round(site.setup.inducts)
    assert not now and all("confirm the plan" in why for why in later.values())


def test_a_station_is_not_restarted_without_half_of_its_keepers():
    site = Site(1, 5, chutes=12)
    (owner,), status = site.setup.inducts, site.status()
    keepers = list(map(id_of, status.stations[0].ledgers[0].keepers))
    assert len(keepers) == 3 and site.next_round(keepers).now == keepers
    site.switch_off(*keepers[:2])
    site.run(1)
    now, later = site.next_round([owner])
    assert not now and "could not start without its keepers" in later[owner]


def test_no_round_takes_away_the_keepers_of_a_station_that_is_in_it_or_has_yet_to_come_back():
    site = Site(1, 5, chutes=12)
    (owner,), status = site.setup.inducts, site.status()
    keepers = list(map(id_of, status.stations[0].ledgers[0].keepers))
    assert len(site.next_round([owner, *keepers]).now) == 2
    site.switch_off(owner)
    site.run(1)
    assert not site.next_round(keepers).now


def test_robots_that_do_not_come_back_hold_up_the_rest_of_the_fleet():
    site = Site(1)
    first = site.next_round(site.setup.robots).now
    assert len(first) == 2
    site.switch_off(*first)
    site.run(1)
    assert not site.next_round(site.setup.robots).now
    assert site.next_round(site.setup.robots, "left-behind:robots").now


def test_a_robot_with_a_parcel_has_to_wait():
    site = Site(1)
    while not (loaded := [id_of(robot.name) for robot in site.status().robots if robot.loaded]):
        site.run(1)
    assert site.next_round(loaded) == ([], dict.fromkeys(loaded, "it has a parcel: wait, or drain it"))
