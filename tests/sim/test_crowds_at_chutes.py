"""Twenty solid carriers for one chute, whose task has one other."""

from collections import Counter
from functools import partial

import pytest

from skerry.model.strategy import ChuteNews
from skerry.model.tasks import State, TaskRequest
from skerry_testbed.world.scenario import FaultSpec
from tests.sim.sim_site import EJECT, HOME, SimSite
from tests.sim.test_solid_robots import BODY, ROWS
from tests.world.floors import fleet_setup_of

AISLE, SHELF = "." * 24, "...." + "@" * 16 + "...."
FLOOR = [
    *ROWS[:9],
    *[AISLE] * 30,
    ROWS[9],
    *[AISLE] * 4,
    "..S.....S.....S......S..",
    *[AISLE] * 15,
    SHELF,
    *[AISLE] * 3,
    "...........S............",
    SHELF,
    AISLE,
]
CROWDED, OTHER = EJECT + 6, EJECT


class Rush(SimSite):
    """All its parcels are loaded for `CROWDED`, since `OTHER` is full from second 40."""

    def __init__(self, other_full_s, parcels=22, config=None):
        toml = f"fleet.robots = {parcels}\n{BODY}[stations]\nberths = 2\n[traffic]\n"
        super().__init__(fleet_setup_of(FLOOR, toml), config)
        self.tasks = {f"p{number}": HOME + number % 2 for number in range(parcels)}
        self.run(40)
        self.fill(OTHER, other_full_s)
        for barcode, induct in self.tasks.items():
            self.ask(induct, "submit", TaskRequest(barcode, CROWDED, ejects=(CROWDED, OTHER)))
        assert self.run(60, lambda: len(self.physics.carriers()) >= min(parcels, 18))

    def fill(self, chute, for_s=None):
        self.simulation.inject(FaultSpec(kind="full", target="eject", for_s=for_s), [chute])

    def crowd(self):
        """As promise 8 is judged."""
        floor, hosts = self.simulation.fleet_setup.floor, self.simulation.hosts
        return [
            robot
            for robot in self.physics.carriers()
            if floor.apart_m(hosts[robot].node._exact_cell, floor.cell_of(CROWDED)) <= 15
        ]

    def states(self):
        return {self.ask(at, "read", at, barcode).status.state for barcode, at in self.tasks.items()}

    def delivers_within(self, for_s):
        self.run(for_s, lambda: not self.physics.carriers())
        return self.run(5, lambda: self.states() == {State.DELIVERED})


def test_no_crowd_waits_at_a_full_chute_and_all_soon_hear_that_another_has_been_emptied():
    site = Rush(other_full_s=140)
    site.fill(CROWDED)
    site.run(180 - site.now)
    assert len(site.physics.carriers()) >= 18 and len(site.crowd()) <= 5
    stays, sizes = Counter(), []
    for _ in range(90):
        site.run(1)
        stays = Counter({robot: stays[robot] + 1 for robot in site.crowd()})
        sizes.append(len(stays))
        assert max(stays.values(), default=0) < 45
    assert 0 in sizes[:60] and site.delivers_within(300)


def test_carriers_keep_away_from_a_chute_whose_line_is_full():
    site, sizes = Rush(other_full_s=None), []
    assert site.run(400, lambda: sizes.append(len(site.crowd())) or not site.physics.carriers())
    assert sum(size > 12 for size in sizes) < 40 and site.delivers_within(0)


@pytest.mark.parametrize("news", ChuteNews)
def test_false_news_that_never_ends_only_delays_a_parcel(news):
    site = Rush(other_full_s=None, parcels=1)
    bidder = site.simulation.hosts[0].node._bidder
    for _ in range(30):
        site.simulation.hosts[0].call(lambda _, now: bidder.report_chute(CROWDED, news, now))
        site.run(8)
    assert site.simulation.writer.counters["robot_asked_next_door"] and site.delivers_within(0)


def test_a_carrier_does_not_wait_for_ever_for_a_chute_that_dies_while_it_is_full():
    site = Rush(other_full_s=None, parcels=1)
    site.fill(CROWDED)
    site.run(120)
    assert site.physics.carriers() and not site.crowd()
    site.crash(CROWDED)
    site.crash(OTHER)
    assert site.run(900, lambda: not site.physics.carriers(), step_s=10)


def test_no_chute_beside_another_of_the_tasks_is_a_place_to_wait():
    site = Rush(other_full_s=None, parcels=1)
    site.run(5)
    crowds = site.simulation.hosts[0].node._course._crowds
    assert not any(map(crowds.is_clear, range(OTHER + 1, CROWDED)))


def test_a_slow_carrier_that_is_alone_finds_no_crowd():
    """Bug 3521."""
    toml = "fleet = {robots = 1, accel_m_s2 = 0.5, turn_s = 1}\n[traffic]\nsense_s = 0.05\n"
    site = SimSite(fleet_setup_of(ROWS, toml))
    site.run(2)
    for chute, other in (EJECT, EJECT + 1), (EJECT + 1, EJECT):
        site.ask(HOME, "submit", TaskRequest(f"p{chute}", chute, ejects=(chute, other)))
        assert site.run(300, partial(site.has_ended, f"p{chute}"))
    assert "robot_asked_next_door" not in site.simulation.writer.history().counters
