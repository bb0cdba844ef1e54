"""Solid robots call a charger unusable only if they see a silent robot on it (bug 2025)."""

import pytest

from skerry.auction.rebalancing.adverts import Unusable
from skerry.model.ports import Docking
from tests.sim.sim_site import SimSite
from tests.world.floors import fleet_setup_of

IN_DEAD_ENDS = [
    "..............@@@@",
    "....E.........@@@@",
    ".................C",
    *["..............@@@@"] * 5,
    ".................C",
    "....S.........@@@@",
    "..............@@@@",
]
ON_OPEN_FLOOR = [row.replace("@", ".") for row in IN_DEAD_ENDS]
SITE = "fleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\n[battery]\nrun_s = 2000\ncharge_s = 200\n[traffic]"
FLOORS = pytest.mark.parametrize("rows", [IN_DEAD_ENDS, ON_OPEN_FLOOR], ids=["dead ends", "open floor"])


@pytest.fixture
def called_unusable(monkeypatch):
    chargers = []

    def advert(charger, stamp_s, withdrawn=False):
        chargers.extend([] if withdrawn else [charger])
        return Unusable(charger, stamp_s, withdrawn)

    monkeypatch.setattr("skerry.auction.rebalancing.charging.Unusable", advert)
    return chargers


@FLOORS
def test_robots_that_take_turns_on_sound_chargers_call_none_unusable(rows, called_unusable):
    site = SimSite(fleet_setup_of(rows, SITE, [(10, y) for y in (1, 3, 5, 7, 9)]), charges=[0.08] * 5)
    charged = set()
    site.run(
        200, lambda: charged.update(r for r in range(5) if site.physics.docking(r) is Docking.ON_CHARGER)
    )
    assert (len(charged), called_unusable) == (5, [])


@FLOORS
def test_a_robot_that_finds_a_dead_one_on_a_charger_says_so_and_takes_another(rows, called_unusable):
    site = SimSite(fleet_setup_of(rows, SITE, [(12, 2), (2, 2)]), charges=[0.05, 0.08])
    site.crash(1, for_s=15)
    assert site.run(14, lambda: site.physics.docking(0) is Docking.ON_CHARGER)
    site.crash(0)
    assert site.run(90, lambda: site.physics.docking(1) is Docking.ON_CHARGER)
    assert len(set(called_unusable)) == 1
