"""Grants on whole simulated sites, while stations and robots fail."""

from random import Random
from types import SimpleNamespace

import pytest
from msgspec import msgpack
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.grants.frames import NO_DIGEST
from skerry.grants.messages import Ask, Call, Done, Grant, Report, ThisPlan
from skerry.grants.roll import LISTED_S
from skerry.model.node_names import Kind
from skerry.site_plan import successor
from skerry.site_plan.succession import draft_of
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.sim import Simulation
from skerry_testbed.world.scenario_site import ScenarioSite
from tests.grants.site_of_crossings import SiteOfCrossings
from tests.world.floors import fleet_setup_of

CALLER = int(Kind.INDUCT)
full = pytest.mark.full


@pytest.mark.parametrize(
    ("strategy", "eject_radios"),
    [("auction", True), ("auction", False), ("central", True), pytest.param("cbba", True, marks=full)],
)
def test_vehicles_are_granted_under_every_strategy(strategy, eject_radios):
    site = SiteOfCrossings(strategy=strategy, radio=f"eject_radios = {str(eject_radios).lower()}")
    assert site.grants_again(15)
    assert any(owner >= Kind.EJECT for owner in site.terms.cells_of) == eject_radios


def test_an_owner_whose_radio_is_mute_grants_through_the_second_nearest_station():
    site = SiteOfCrossings()
    owners, mute = site.terms.crossings.owners, site.setup.inducts
    site.suffer("mute", mute)
    assert site.run(40, lambda: sum(owners[ask.cell] in mute for ask in site.ordered) >= 5)


def test_a_vehicle_that_stands_behind_a_dead_one_answers_a_roll_call():
    site = SiteOfCrossings()
    assert site.run(20, site.all_grant)
    site.simulation.physics.stopping_share = 0.0  # so that the dead ones stand on middles
    site.suffer("crash", range(4))
    pilots = [site.node(robot)._vehicle._chassis.pilot for robot in range(4, 8)]

    def held_up():
        return [pilot for pilot in pilots if pilot._standstills.is_held_up and pilot._base.holder._passages]

    assert site.run(60, held_up)
    pilot = held_up()[0]
    pilot.follow = lambda route: None  # its navigator knows no other way
    pilot._base.holder.on_call(Call(site.terms.plan, CALLER, 1))
    assert pilot._base.holder.delays_a_call and site.run(2.5, lambda: not pilot._base.holder.delays_a_call)


def test_a_station_repeats_its_confirmation_of_a_robots_plan_and_no_other_answer(monkeypatch):
    site, sent = SiteOfCrossings(), []
    relay = site.node(CALLER).traffic._relay
    monkeypatch.setattr(relay, "_radio", SimpleNamespace(mtu=1200, send=sent.append))
    for answer, frames in (ThisPlan(1, b"plan"), 3), (Grant(0, 1, 2), 4):
        relay.tell([(0, answer)], 0.0)
        relay.speak(0.0)
        assert len(sent) == frames


def test_an_eject_stations_radio_joins_no_groups():
    rows = ["." * 29, "..E...........S...........E..", *["." * 29] * 3]
    toml = "fleet.robots = 1\nradio = { fade_share = 0, eject_radios = true }\n[traffic]\n[scanner]"
    setup = fleet_setup_of(rows, toml)
    setup.start_cells = [0]
    simulation = Simulation(setup, STRATEGY, MemoryWriter)
    simulation.start()
    assert len(set(simulation._links.at(0.0).groups().tolist())) == 1, "it hears both induct stations"
    nodes, groups = simulation.writer.history().of(events.Groups)[0].arrays()
    assert nodes.tolist() == list(setup.grouped) and groups[0] == groups[1] != groups[2]


def test_a_new_site_names_a_robot_that_is_off_from_the_start_and_grants_once_that_is_marked():
    """Its stations can't tell it from one that holds a grant from before they all lost their disks."""
    site = SiteOfCrossings()
    site.suffer("crash", [2])
    assert site.run(45, lambda: site.node(CALLER).traffic.awaited_robots()) and not site.ordered
    site.run(2)
    assert site.node(CALLER).traffic.awaited_robots() == {2: sorted(site.terms.cells_of)}
    first = site.simulation.fleet.site.plan
    publish(site, first, with_settings(first, switched_off=("robot-2",)))
    assert site.grants_again(15)


@full
def test_robots_that_are_mute_from_the_start_answer_the_fleets_call_at_docks():
    site = SiteOfCrossings()
    site.suffer("mute", [0, 1])
    assert site.grants_again(240)


@pytest.mark.parametrize("disk", ["empty", pytest.param("kept", marks=full), pytest.param("old", marks=full)])
def test_a_restarted_owner_waits_for_a_paused_holder_and_the_keepers_name_it(disk):
    site = SiteOfCrossings()
    site.run(35 if disk == "old" else 0)
    robot, owner = site.await_a_holder()
    site.suffer("pause", [robot], 50)
    site.suffer("crash", [owner], 1, disk=disk)
    site.run(48)
    assert site.owner(owner).roll_call.missing == {robot}
    assert owner in site.node(CALLER).traffic.awaited_robots()[robot]
    assert site.grants_again() and site.contacts() == 0


@full
def test_after_a_power_cut_owners_grant_although_a_robot_has_long_been_off():
    site = SiteOfCrossings()
    assert site.run(30, lambda: site.leaves(0))
    site.suffer("mute", [0])
    assert site.run(120, lambda: not any(grant.robot == 0 for grant in site.open_grants()))
    site.run(2 * LISTED_S + 5)
    site.suffer("crash", [node for node in site.setup.nodes if node], 2)
    site.suffer("crash", [0])
    site.run(3)
    assert site.grants_again() and site.contacts() == 0


@pytest.mark.parametrize("level", [2, pytest.param(1, marks=full)])
def test_no_owner_grants_while_a_holder_is_silent_though_every_station_has_lost_its_disk(level, monkeypatch):
    sign = ScenarioSite.sign
    monkeypatch.setattr(
        ScenarioSite, "sign", lambda site, plan: sign(site, replace(plan, protocol_level=level))
    )
    site = SiteOfCrossings()
    robot, owner = site.await_a_holder()
    assert site.simulation.fleet.site.plan.plan.protocol_level == level
    site.suffer("pause", [robot], 20)
    site.suffer("crash", site.setup.stations, 0.2, disk="empty")
    site.run(1)
    assert not site.run(18, lambda: site.owner(owner))
    assert site.grants_again() and site.contacts() == 0


def test_an_owner_calls_the_holders_that_it_hears_if_every_station_comes_back_on_a_snapshot():
    site = SiteOfCrossings()
    assert site.run(20, site.all_grant)
    robot, owner = site.await_a_holder()
    site.suffer("crash", site.setup.stations, 0.2)
    site.run(0.1)
    for station in site.terms.keepers:  # as it was before the first grant
        disk = site.simulation.fleet.deployment._processes[station].assembly.disk
        disk.commit({key: msgpack.encode(()) for key in disk.load() if key.startswith("traffic/")})
    assert site.run(1, lambda: not site.owner(owner)) and site.run(5, lambda: site.owner(owner))
    assert robot in site.owner(owner).roll_call.missing and site.run(30, site.all_grant)


def test_a_request_that_comes_by_dock_is_not_granted_even_beside_a_done():
    site = SiteOfCrossings()
    assert site.run(20, site.all_grant)
    site.suffer("pause", site.setup.robots)
    site.run(2)
    taken = {grant.cell for grant in site.open_grants()}
    cell, port = min(site.terms.cells_of[CALLER] - taken), site.node(0).beacons
    port.send(
        b"",
        Report(0, site.terms.plan, (Ask(1, cell, 0),), (Done(0, cell),)),
        now := site.simulation.hosts[0].clock(),
    )
    frame, station = port._frame(NO_DIGEST, now), site.simulation.hosts[CALLER]

    def is_granted():
        return Grant(0, 1, cell) in site.open_grants()

    station.call(lambda node, now: node.on_dock(frame, now))
    assert not site.run(1, is_granted)
    station.call(lambda node, now: node.step(now, [frame]))
    assert site.run(1, is_granted)


def test_a_holder_that_falls_mute_gives_its_grant_back_at_a_dock():
    site = SiteOfCrossings()
    robot, _ = site.await_a_holder()
    site.suffer("mute", [robot])

    def holds():
        return any(grant.robot == robot for grant in site.open_grants())

    assert not site.run(3, lambda: not holds()) and site.run(120, lambda: not holds())


@full
def test_owners_grant_while_two_keepers_are_cut_off_and_again_once_a_third_is_back():
    site = SiteOfCrossings()
    assert site.grants_again()
    first, second, third, *_ = site.terms.keepers
    owner = max(site.terms.cells_of)
    site.suffer("wire_cut", [first, second])
    site.suffer("crash", [owner], 1, disk="empty")
    assert site.run(1, lambda: not site.owner(owner)) and site.run(5, lambda: site.owner(owner))
    site.suffer("wire_cut", [third], 10)
    site.suffer("crash", [owner], 1, disk="empty")
    assert not site.run(9, lambda: site.owner(owner)) and site.run(5, lambda: site.owner(owner))


def publish(site, earlier, draft=None, **changes):
    scenario_site = site.simulation.fleet.site
    plan = replace(successor(draft or draft_of(earlier.plan), [earlier.plan]), **changes)
    signed = scenario_site.sign(plan)
    for station in site.setup.stations:
        site.simulation.fleet.deployment.push(station, signed)
    return signed


def with_settings(signed, **changes):
    draft = draft_of(signed.plan)
    return draft._replace(settings=replace(draft.settings, **changes))


def test_owners_change_by_way_of_a_crawl_that_waits_for_a_robot_on_the_old_plan():
    site = SiteOfCrossings()
    first, old_owners = site.simulation.fleet.site.plan, site.terms.crossings.owners
    robot, _ = site.await_a_holder()
    site.suffer("pause", [robot], 25)
    crawling = publish(
        site, first, with_settings(first, radio=replace(first.plan.settings.radio, reach_m=4.0))
    )
    assert crawling.plan.crawls
    site.run(24)
    assert site.node(CALLER).traffic.plan_waits_for() == {robot}
    assert site.run(30, lambda: not site.node(CALLER).traffic.plan_waits_for())
    publish(site, crawling, crawls=False)
    assert site.run(10, lambda: not site.terms.crawls) and site.terms.crossings.owners != old_owners
    assert site.grants_again(60) and site.contacts() == 0


@full
def test_a_plans_roll_call_begins_only_once_every_induct_station_has_the_plan():
    site = SiteOfCrossings()
    first, last = site.simulation.fleet.site.plan, site.setup.inducts[-1]
    site.suffer("crash", [last], 15)
    publish(site, first, crawls=True)
    site.run(14)
    assert site.node(CALLER).traffic.plan_waits_for() == {last}
    assert site.run(60, lambda: not site.node(CALLER).traffic.plan_waits_for())


def test_a_crawl_waits_for_no_retired_station_even_if_that_is_the_first():
    site = SiteOfCrossings()
    first, (retired, caller, *others) = site.simulation.fleet.site.plan, site.setup.inducts
    site.run(3)
    site.suffer("crash", [retired])
    publish(site, first, crawls=True)
    site.run(5)
    assert site.node(caller).traffic.plan_waits_for() is None
    for station in caller, *others:
        site.node(station)._registry.retired.add(retired)
    assert site.run(30, lambda: site.node(caller).traffic.plan_waits_for() == set())


@full
def test_a_persons_word_frees_the_crossings_of_a_dead_holder():
    site = SiteOfCrossings()
    robot, owner = site.await_a_holder()
    site.suffer("crash", [robot])
    site.suffer("crash", [owner], 1)
    assert not site.run(20, site.all_grant)
    first = site.simulation.fleet.site.plan
    assert not publish(site, first, with_settings(first, switched_off=(f"robot-{robot}",))).plan.crawls
    assert site.grants_again() and not any(grant.robot == robot for grant in site.open_grants())


def storm(seed):
    """Every second something fails, but no more than two keepers lose their disks."""
    random = Random(seed)
    radio = random.choice(("loss = 0.05", "loss = 0.3, edge_loss = 0.55, jitter_ms = 300"))
    site = SiteOfCrossings(14, radio=f"eject_radios = true, {radio}", seed=seed)
    losers = {*random.sample(site.terms.keepers, 2), *set(site.setup.stations) - set(site.terms.keepers)}
    for _ in range(90):
        node = random.choice(site.setup.nodes)
        kind = random.choice(
            ("crash", "pause", "mute", "deaf", "wire_cut" if node >= Kind.INDUCT else "mute")
        )
        disk = random.choice(("kept", "old", "empty")) if node in losers and kind == "crash" else "kept"
        if site.simulation.physics.active_faults.running(node):
            site.suffer(kind, [node], random.choice((0.3, 2, 8)), disk=disk)
        site.run(1)
    site.run(10)
    return site


@full
@pytest.mark.parametrize("seed", range(3))
def test_no_storm_of_faults_gives_rival_grants_and_all_owners_grant_after_it(seed):
    site = storm(seed)
    assert len(site.ordered) > 20 and site.grants_again(90) and site.contacts() == 0
