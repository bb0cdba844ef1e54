"""The dispatcher, with its thin bidders and auctioneers, in one corridor with a station at each end."""

from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from skerry.floors.floor import Floor, parse_floor
from skerry.model.capabilities import Capabilities
from skerry.model.equipment import BatteryModel, Equipment
from skerry.model.errors import BadInput
from skerry.model.node_names import NOBODY, Kind, NodeId
from skerry.model.ports import Docking, NodeContext
from skerry.model.strategy import Availability, Participant
from skerry_testbed.baselines.central import STRATEGY, Dispatcher, any_strategy
from skerry_testbed.baselines.central.demand import Demand
from tests.contexts import context_of

FLOOR = parse_floor("type octile\nheight 1\nwidth 61\nmap\nE" + "." * 29 + "S" + "." * 29 + "E")
WEST, EAST = Kind.INDUCT + 0, Kind.INDUCT + 1
CAPABLE, OVERSIZE = 1, 1
CAPABILITIES = Capabilities(["oversize"], {CAPABLE: ["oversize"]})


class Corridor:
    """Robots stay where they are put: only their goals are looked at."""

    def __init__(
        self, cells: list[int], floor: Floor = FLOOR, equipment: Equipment | None = None, charge: float = 1.0
    ) -> None:
        self.floor, self.equipment, self.charge = floor, equipment or Equipment(), charge
        self.now = 0.0
        self.up: list[bytes] = []
        self.down: dict[NodeId, list[bytes]] = {}
        self.recorder = Mock()
        self.dispatcher = Dispatcher(floor, 3.0, self, equipment)
        radio = Mock(send=self.up.append)
        self.robots = [STRATEGY.bidder(self.context(robot), radio) for robot in range(len(cells))]
        self.auctioneers = {
            induct: STRATEGY.auctioneer(self.context(induct), radio) for induct in (WEST, EAST)
        }
        self.running: dict[NodeId, Participant] = {**dict(enumerate(self.robots)), **self.auctioneers}
        for robot, cell in enumerate(cells):
            self.put(robot, cell)
        for auctioneer in self.auctioneers.values():
            auctioneer.open(1, self.now)
        self.goals_after(120)  # until it has learnt that the hall is quiet, it expects many parcels

    def context(self, me: NodeId) -> NodeContext:
        context = context_of(
            me, self.floor, 3.0, b"", Random(me), lambda: 0.0, self.recorder, equipment=self.equipment
        )
        context.capabilities = CAPABILITIES
        return context

    def send(self, to: NodeId, message: bytes) -> None:
        self.down.setdefault(to, []).append(message)

    def put(self, robot: NodeId, cell: int, free_in_s: float = 0.0) -> None:
        self.robots[robot].on_availability(
            Availability(cell, 1.0, cell, free_in_s, False, True, self.charge), self.now
        )

    def offer(
        self, task: str, induct: NodeId, waited_s: float = 0.0, fresh: bool = False, requires: int = 0
    ) -> None:
        if requires:
            self.auctioneers[induct].require(task, requires)
        self.auctioneers[induct].offer(task, Kind.EJECT, self.now - waited_s, self.now, fresh=fresh)

    def goals_after(self, seconds: float) -> list[NodeId | None]:
        for _ in range(round(seconds * 10)):
            self.now += 0.1
            for node, participant in self.running.items():
                participant.step(self.now, self.down.pop(node, []))
            self.dispatcher.step(self.now, self.up)
            self.up.clear()
        return [robot.goal for robot in self.robots]


def test_the_matching_is_optimal_where_nearest_first_is_not() -> None:
    hall = Corridor([5, 20])
    hall.offer("a", WEST)
    hall.offer("b", EAST)
    assert hall.goals_after(2) == [WEST, EAST]  # both robots are nearer to WEST


def test_robots_are_staged_where_parcels_have_been_arriving() -> None:
    hall = Corridor([30] * 24)
    for number in range(30):
        hall.offer(f"p{number}", EAST, fresh=True)
        hall.auctioneers[EAST].close(f"p{number}", hall.now)
        goals = hall.goals_after(5)
    assert goals.count(EAST) >= 18
    assert WEST in goals  # but a quiet station is not given up


def test_a_loaded_robot_that_will_be_free_nearby_is_counted_on() -> None:
    hall = Corridor([25, 2])
    hall.put(1, 2, free_in_s=8)
    hall.offer("b", EAST)
    hall.offer("a", WEST)
    assert hall.goals_after(2) == [EAST, WEST]


def test_an_old_parcel_goes_before_a_nearer_new_one() -> None:
    hall = Corridor([20])
    hall.offer("new", WEST)
    hall.offer("old", EAST, waited_s=120)
    assert hall.goals_after(2) == [EAST]


def test_a_robot_between_two_old_parcels_is_not_turned_back_for_a_report_that_is_a_cell_behind() -> None:
    hall = Corridor([30])
    hall.put(0, 31)
    hall.offer("a", WEST, waited_s=100)
    hall.offer("b", EAST, waited_s=100)
    assert hall.goals_after(2) == [EAST]
    hall.offer("a", WEST, waited_s=102.5)
    hall.put(0, 30)
    assert hall.goals_after(2) == [EAST]


def test_a_silent_robot_is_replaced_within_two_seconds() -> None:
    hall = Corridor([5, 35])
    hall.offer("a", WEST, waited_s=10)
    assert hall.goals_after(2) == [WEST, EAST]
    del hall.running[0]
    assert hall.goals_after(2)[1] == WEST


def test_a_robot_sent_for_a_waiting_parcel_is_a_claimant_that_faults_can_aim_at() -> None:
    hall = Corridor([5])
    hall.offer("a", WEST)
    hall.goals_after(2)
    hall.auctioneers[WEST].close("a", hall.now)
    hall.goals_after(2)
    task_key = hall.recorder.task_key.call_args.args[0]
    assert [call.args for call in hall.recorder.view.call_args_list] == [(task_key, 0), (task_key, NOBODY)]


def test_robots_leave_a_station_that_stays_silent() -> None:
    hall = Corridor([0])
    assert hall.goals_after(2) == [WEST]
    del hall.running[WEST]
    assert hall.goals_after(10) == [WEST]
    assert hall.goals_after(15) == [EAST]


def test_an_auctioneer_names_the_robot_at_the_dock_for_its_most_urgent_parcel() -> None:
    hall = Corridor([0])
    auctioneer = hall.auctioneers[WEST]
    hall.offer("later", WEST)
    hall.offer("urgent", WEST, waited_s=5)
    assert auctioneer.award([7, 8], hall.now) == ("urgent", 7)
    assert (auctioneer.claimant("urgent"), auctioneer.claimant("later")) == (7, None)
    task_key = hall.recorder.task_key.call_args.args[0]
    auctioneer.close("urgent", hall.now)
    assert [call.args for call in hall.recorder.view.call_args_list] == [(task_key, 7), (task_key, NOBODY)]


def test_only_a_capable_robot_is_sent_for_a_parcel_with_requirements() -> None:
    hall = Corridor([5, 55])
    hall.offer("big", WEST, requires=OVERSIZE)
    hall.offer("small", EAST)
    assert hall.goals_after(2) == [EAST, WEST]


@pytest.mark.parametrize(("equipment", "goal"), [(Equipment(), WEST), (Equipment(belt="fifo"), EAST)])
def test_a_parcel_that_holds_up_a_fifo_belt_gets_the_capable_robot_first(
    equipment: Equipment, goal: NodeId
) -> None:
    hall = Corridor([60, 25, 60, 60, 60], equipment=equipment)
    hall.offer("alone", WEST, waited_s=5, requires=OVERSIZE)
    hall.offer("head", EAST, waited_s=5, requires=OVERSIZE)
    for task in "abcd":
        hall.offer(task, EAST)
    assert hall.goals_after(2)[CAPABLE] == goal


def test_a_capable_robot_stands_by_where_parcels_with_requirements_come() -> None:
    hall = Corridor([0, 20, *[0, 60] * 10])
    for number in range(10):
        hall.offer(f"p{number}", WEST, fresh=True, requires=OVERSIZE * (number % 2))
        hall.auctioneers[WEST].close(f"p{number}", hall.now)
        hall.goals_after(10)
    assert hall.goals_after(2)[CAPABLE] == WEST
    hall.put(CAPABLE, 4)
    assert hall.goals_after(2)[CAPABLE] is None
    hall.offer("big", WEST, requires=OVERSIZE)
    assert hall.goals_after(2)[CAPABLE] == WEST


def test_a_capable_robot_in_a_berth_is_kept_for_the_parcel_that_needs_it() -> None:
    hall = Corridor([0, 0])
    hall.offer("small", WEST, waited_s=5)
    hall.offer("big", WEST, requires=OVERSIZE)
    allowed = {"small": [CAPABLE, 0], "big": [CAPABLE]}
    awards = [hall.auctioneers[WEST].award_among(allowed, hall.now) for _ in range(2)]
    assert awards == [("big", CAPABLE), ("small", 0)]


WITH_CHARGERS = parse_floor("type octile\nheight 1\nwidth 61\nmap\nE.C" + "." * 27 + "S" + "." * 27 + "C.E")


def corridor_with_chargers(*charges: float) -> Corridor:
    """The chargers are on the cells 2 and 58, and the robots on cell 5."""
    hall = Corridor([5] * len(charges), WITH_CHARGERS, Equipment(battery=BatteryModel()))
    for robot, charge in zip(hall.robots, charges, strict=True):
        robot.on_availability(Availability(5, 1.0, 5, 0.0, False, True, charge), hall.now)
    return hall


def test_robots_that_are_too_low_get_no_parcel_and_queue_unless_driving_on_is_better() -> None:
    hall = corridor_with_chargers(*[0.02] * 5)
    hall.offer("a", WEST, waited_s=100)
    assert hall.goals_after(2) == [None] * 5
    assert sorted(robot.charger or 0 for robot in hall.robots) == [2, 2, 2, 2, 58]


def test_a_low_robot_is_sent_only_to_a_dock_whose_errands_it_can_finish() -> None:
    hall = Corridor([5], WITH_CHARGERS, Equipment(battery=BatteryModel()), charge=0.035)
    hall.offer("far", EAST, waited_s=100)
    hall.offer("near", WEST)
    assert hall.goals_after(2) == [WEST]


def test_a_robot_that_was_too_low_makes_way_for_the_next_after_a_short_turn() -> None:
    hall = corridor_with_chargers(0.02, 0.02)
    first, second = hall.robots
    for charge, stays in ((0.055, True), (0.06, False)):
        first.on_availability(Availability(2, 1.0, 2, 0.0, False, True, charge, Docking.ON_CHARGER), hall.now)
        second.on_availability(
            Availability(2, 1.0, 2, 0.0, False, True, 0.02, Docking.WAITING_FOR_CHARGER), hall.now
        )
        hall.goals_after(2)
        assert (first.charger == 2, second.charger) == (stays, 2)


def test_a_charger_that_a_silent_robot_holds_is_given_to_nobody() -> None:
    hall = corridor_with_chargers(0.03, 0.03)
    hall.robots[0].on_availability(
        Availability(2, 1.0, 2, 0.0, False, True, 0.03, Docking.ON_CHARGER), hall.now
    )
    hall.goals_after(2)
    del hall.running[0]
    hall.goals_after(2)
    assert hall.robots[1].charger == 58


def test_the_emptiest_spare_robot_tops_up_and_leaves_its_charger_when_parcels_need_it() -> None:
    hall = corridor_with_chargers(0.6, *[0.9] * 7)
    hall.goals_after(120)
    assert hall.robots[0].charger == 2
    for task in "abcdefgh":
        hall.offer(task, WEST)
    assert (hall.goals_after(2)[0], hall.robots[0].charger) == (WEST, None)


def test_two_berths_have_a_use_for_two_robots_at_once() -> None:
    def goals(berths: int) -> list[NodeId | None]:
        hall = Corridor([0, 0], equipment=Equipment(berths=berths, swap_s=80))
        for task, induct in (("a", WEST), ("b", WEST), ("c", EAST)):
            hall.offer(task, induct)
        return sorted(hall.goals_after(2), key=str)

    assert (goals(1), goals(2)) == ([WEST, EAST], [WEST, WEST])


def test_a_rate_is_learnt_and_learnt_again_when_it_changes() -> None:
    demand, rng = Demand(20, top_rate=0.5), np.random.default_rng(1)
    rates = np.array([0.25] + [0.07] * 19)
    for seconds in (600, 150):
        for _ in range(seconds):
            demand.observe(rng.poisson(rates).astype(float), 1.0)
        assert demand.beliefs() @ demand.rates == pytest.approx(rates, rel=0.6)
        rates = rates[::-1]


def test_an_unknown_strategy_is_bad_input_that_lists_the_known_ones() -> None:
    assert any_strategy("central") is STRATEGY
    with pytest.raises(BadInput, match=r"cbba, central"):
        any_strategy("oracle")


def test_parcels_that_one_robot_can_take_together_call_for_only_one() -> None:
    hall = Corridor([5, 6, 7])
    context = hall.context(WEST)
    context.robots, context.load_positions = range(3), dict.fromkeys(range(3), 2)
    hall.running[WEST] = hall.auctioneers[WEST] = STRATEGY.auctioneer(context, Mock(send=hall.up.append))
    hall.auctioneers[WEST].open(2, hall.now)
    for task in "abc":
        hall.offer(task, WEST)
    hall.goals_after(2)
    assert sum(robot.is_awaited for robot in hall.robots) == 2
