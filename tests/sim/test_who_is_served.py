"""Robots go to the parcels that are urgent, and to those that can be fetched and delivered."""

import pytest

from skerry.model.tasks import StatusCode, TaskRequest
from skerry_testbed.history import events
from skerry_testbed.sim.http import START_UNIX_S
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.world.floors import fleet_setup_of, open_rows


def room(width, height, inducts, ejects):
    letters = dict.fromkeys(inducts, "E") | dict.fromkeys(ejects, "S")
    return ["".join(letters.get((x, y), ".") for x in range(width)) for y in range(height)]


def delivered(site, prefix):
    drops = site.simulation.writer.history().of(events.Drop)
    return sum(drop.task.startswith(prefix) and drop.at is not None for drop in drops)


@pytest.mark.parametrize("priority", [1, 0])
def test_a_parcel_that_is_due_soon_passes_those_that_have_hours(priority):
    site = SimSite(fleet_setup_of(open_rows(12, 3), robots=[(3, 1)]))
    site.run(1)

    def save(barcode, due_in_s, priority=0):
        cutoff = START_UNIX_S + site.now + due_in_s
        assert (
            site.ask(HOME, "submit", TaskRequest(barcode, EJECT, cutoff, priority)).code is StatusCode.SAVED
        )

    for number in range(12):
        save(f"idle-{number}", 6 * 3600)
    site.run(70)
    save("urgent", 100, priority)
    site.run(100)
    assert delivered(site, "") >= 6
    assert delivered(site, "urgent")


@pytest.mark.parametrize("is_cut", [False, True])
def test_chutes_that_are_off_the_wire_do_not_stop_another(is_cut):
    rows = room(12, 4, [(0, 0)], [(11, 0), (11, 1), (11, 3)])
    site = SimSite(fleet_setup_of(rows, robots=[(3, 1), (4, 2)]))
    site.run(5)
    if is_cut:
        site.simulation.inject(FaultSpec(kind="wire_cut"), [EJECT, EJECT + 1])
    site.run(30)
    for number in range(4):
        site.save(f"first-{number}", EJECT)
        site.save(f"second-{number}", EJECT + 1)
        site.save(f"sound-{number}", EJECT + 2)
    site.run(180)
    assert delivered(site, "sound") == 4


@pytest.mark.parametrize("is_blocked", [False, True])
def test_a_blocked_berth_does_not_starve_another_belt(is_blocked):
    rows = room(20, 10, [(4, 0), (15, 0)], [(10, 9)])
    site = SimSite(fleet_setup_of(rows, "[traffic]", [(x, 5) for x in (4, 8, 12, 16)]))
    site.run(5)
    if is_blocked:
        site.simulation.inject(FaultSpec(kind="blocked", target="induct"), [HOME])
    for number in range(10):
        site.save(f"blocked-{number}")
        site.save(f"open-{number}", at=HOME + 1)
        site.run(20)
    site.run(60)
    assert delivered(site, "open") == 10
