"""A paused place puts off only the outcomes that it can have a part in (bug 3201)."""

import pytest

from skerry.model.tasks import State, StatusCode, TaskRequest
from skerry_testbed.sim.fleet import ConfigOverrides
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.sim.test_fleet_control import IMPATIENT, all_arrive, cells, order, states
from tests.world.floors import fleet_setup_of

ROWS = ["E" + "." * 9 + "S" + "." * 69, "." * 80]
PLACES = {"on-the-way": (6, 0, 7, 1), "beside": (15, 0, 16, 1), "workshop": (70, 0, 79, 1)}


def site_of():
    overrides = ConfigOverrides(places=PLACES, induct=IMPATIENT)
    site = SimSite(fleet_setup_of(ROWS, "", [(1, 1)]), overrides)
    site.run(2)
    return site


def with_a_carrier():
    site = site_of()
    site.save("a", EJECT)
    assert site.run(60, lambda: states(site, "a") == {State.PICKED_UP}, step_s=0.1)
    return site


@pytest.mark.parametrize(
    ("place", "state"),
    [("workshop", State.UNDELIVERABLE), ("beside", State.PICKED_UP), ("on-the-way", State.PICKED_UP)],
)
def test_a_silent_carrier_is_waited_for_only_if_it_may_stand_in_the_paused_place(place, state):
    site = with_a_carrier()
    site.crash(0)
    order(site, "pause", place, True)
    site.run(200, step_s=5)
    assert states(site, "a") == {state}


def test_a_carrier_that_is_heard_to_stand_is_waited_for_wherever_the_paused_place_is(monkeypatch):
    monkeypatch.setattr("skerry.fleet_orders.pause_reach.PauseReach.may_stop", lambda *_: False)
    site = with_a_carrier()
    order(site, "pause", "on-the-way", True)
    site.run(200, step_s=5)
    assert states(site, "a") == {State.PICKED_UP}
    order(site, "pause", "on-the-way", False)
    assert all_arrive(site, "a")


@pytest.mark.parametrize("down_s", [18, 100], ids=["back-before-the-pause", "back-during-it"])
def test_a_carrier_that_a_pause_stops_on_its_way_to_ask_at_another_chute_is_waited_for(down_s):
    """Bug 3480. It hears of the pause from a second robot, and no station hears it afterwards."""
    rows = ["E" + "." * 7 + "S" + "." * 60 + "S", "." * 70]
    site = SimSite(
        fleet_setup_of(rows, "", [(1, 1), (2, 1)]),
        ConfigOverrides(places={"far": (23, 0, 60, 1)}, induct={"standstill_max_s": 300}),
    )
    site.run(2)
    request = TaskRequest("a", EJECT, ejects=(EJECT, EJECT + 1))
    assert site.ask(HOME, "submit", request).code is StatusCode.SAVED
    assert site.run(30, site.physics.carriers, step_s=0.1)
    (carrier,) = site.physics.carriers()
    site.run(3)
    site.crash(EJECT, for_s=down_s)
    site.run(12)
    site.save("b", EJECT + 1)
    assert site.run(60, lambda: cells(site)[carrier] % 70 >= 23, step_s=0.1)
    order(site, "pause", "far", True)
    site.run(500, step_s=5)
    assert cells(site)[carrier] % 70 >= 23 and states(site, "a") == {State.PICKED_UP}
    order(site, "pause", "far", False)
    assert all_arrive(site, "ab")
