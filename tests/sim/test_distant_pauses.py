"""A paused place that is farther from the belts than the radio reaches (bug 3000)."""

import pytest

from skerry.model.tasks import State
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.scenario import FaultSpec
from tests.known_issues import expect, known_issue
from tests.sim.sim_site import EJECT, SimSite
from tests.sim.test_fleet_control import (
    IMPATIENT,
    KINDS,
    ROWS,
    STARTS,
    all_arrive,
    cells,
    each_kind,
    load,
    order,
    stands_still,
    states,
)
from tests.world.floors import fleet_setup_of

WIDTH = 60
LONG_ROWS = [row[0] + "." * 30 + row[1:] for row in ROWS]
PLACES = {"far": (50, 0, 52, 9), "chute": (56, 0, 59, 2)}


def site_of(toml, robots=2, **induct):
    overrides = ConfigOverrides(places=PLACES, induct=induct)
    site = SimSite(fleet_setup_of(LONG_ROWS, toml, STARTS[:robots]), overrides)
    site.run(2)
    return site


def farthest(site):
    return max(cell % WIDTH for cell in cells(site))


@each_kind
def test_parcels_for_a_paused_place_stay_on_the_belt_and_the_others_go(toml):
    site = site_of(toml)
    order(site, "pause", "chute", True)
    kept = [f"kept{number}" for number in range(3)]
    for barcode in kept:
        site.save(barcode, EJECT)
    site.save("other", EJECT + 1)
    assert all_arrive(site, ["other"]) and states(site, kept) == {State.WAITING}
    order(site, "pause", "chute", False)
    assert all_arrive(site, kept, within_s=400)


@each_kind
@pytest.mark.parametrize("paused_s", [40, 300])
def test_carriers_that_a_place_keeps_from_their_chutes_hear_of_its_resume(toml, paused_s):
    site = site_of(toml, **IMPATIENT)
    barcodes = load(site, 2)
    assert site.run(60, lambda: len(site.physics.carriers()) == 2, step_s=0.1)
    order(site, "pause", "far", True)
    assert not site.run(paused_s, lambda: farthest(site) >= 50)
    order(site, "pause", "far", False)
    assert all_arrive(site, barcodes)


@pytest.mark.parametrize("place", ["", "far"])
def test_a_carrier_that_has_missed_the_resume_is_not_given_up_as_soon_as_a_dead_one(place):
    site = site_of(KINDS["ghosts"], robots=1, **IMPATIENT | {"standstill_max_s": 600})
    barcodes = load(site, 1)
    assert site.run(60, lambda: site.physics.carriers() and farthest(site) == 5, step_s=0.1)
    order(site, "pause", place, True)
    site.run(30)
    site.simulation.inject(FaultSpec(kind="mute", for_s=500), [0])
    order(site, "pause", place, False)
    assert not site.run(490, lambda: farthest(site) > 10), "silence ends no pause"
    assert all_arrive(site, barcodes)


def test_a_carrier_that_dies_in_a_pause_is_given_up_in_the_end():
    site = site_of(KINDS["ghosts"], robots=1, **IMPATIENT | {"standstill_max_s": 200})
    barcodes = load(site, 1)
    assert site.run(60, lambda: site.physics.carriers() and farthest(site) == 5, step_s=0.1)
    order(site, "pause", "", True)
    site.crash(0)
    site.run(10)
    order(site, "pause", "", False)
    site.run(500, step_s=5)
    assert states(site, barcodes) == {State.UNDELIVERABLE}


@known_issue(3020, "a robot inside a paused place can't move, and hears the resume only from a passer-by")
def test_the_only_robot_goes_on_after_the_resume_of_a_distant_place_in_which_it_stands():
    site = site_of(KINDS["ghosts"], robots=1)
    barcodes = load(site, 1)
    assert site.run(90, lambda: farthest(site) == 50, step_s=0.1)
    robot = site.simulation.hosts[0]
    order(site, "pause", "far", True)
    pauses = site.simulation.hosts[
        site.simulation.fleet_setup.floor.induct_ids[0]
    ].node.requests.orders.pauses()
    robot.call(lambda node, now: node.orders.learn(pauses.values(), now))  # as from a robot that then fails
    site.run(5)
    assert stands_still(site, 30)
    order(site, "pause", "far", False)
    expect(all_arrive(site, barcodes), "it still stands in the place")
