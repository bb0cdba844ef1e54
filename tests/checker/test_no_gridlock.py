"""Promise 7, on histories that are written out step by step."""

import json
import math
from random import Random

import numpy as np
import pytest
from scipy.spatial.distance import cdist

from skerry_testbed.checker import Evidence, judge
from skerry_testbed.checker.metrics.traffic_delay import TrafficDelay, traffic_delay
from skerry_testbed.cli.check import history as print_history
from skerry_testbed.history.events import (
    BayCells,
    Chute,
    Divert,
    Down,
    Drop,
    Flat,
    Freeze,
    Handover,
    Layout,
    OutcomeRead,
    Setup,
    Submit,
    Up,
)
from skerry_testbed.history.hold_rows import Change, HoldLog
from skerry_testbed.report import conclude
from tests.checker.story import EJECT, INDUCT, Story

ROWS = [
    "E...................",  # the induct station's line runs east from it
    "....................",
    "....................",
    ".........C..........",
    "....................",
    "....................",
    "....................",
    "....................",
    "@@@@@@@@@@@@@@@.@@@@",
    "....................",
    "S..................S",  # and so does the eject station's
]
WIDTH = len(ROWS[0])
PARKING, CHARGER, DOOR, CHUTE, FAR = (19, 0), (9, 3), (15, 8), (0, 10), (19, 7)
LONG_STAND, OVERLAP, GIVEN_UP = (7, "long stand"), (7, "overlap"), (7, "given up")


def cell(xy):
    return xy[1] * WIDTH + xy[0]


class SolidStory(Story):
    """Each robot starts on a given cell, and a step takes a second."""

    def __init__(self, *starts, end=200, second_berth=False, **settings):
        super().__init__(end=end, drained=False, **settings)
        berths = [cell((0, 0)), *([cell((1, 1))] if second_berth else [])]
        bays = {
            INDUCT: BayCells(berths, [cell((x, 0)) for x in range(1, 6)]),
            EJECT: BayCells([cell(CHUTE)], [cell((x, 10)) for x in range(1, 4)]),
        }
        scenario = {"fleet": {"speed_m_s": [5.0, 5.0]}}
        self.add(Setup("solid", 1, "auction", "sim", len(starts), ROWS, scenario=scenario, t=0))
        self.add(Layout(bays, [cell(PARKING)], t=0))
        self._end, self._at = end, list(starts)
        self._rows = [(0.0, Change.HOLD, robot, cell(xy)) for robot, xy in enumerate(starts)]

    def bound(self, robot, t, goal):
        self._rows.append((t, Change.BOUND, robot, cell(goal)))
        return self

    def rests(self, robot, t):
        self._rows.append((t, Change.UNBOUND, robot, cell(self._at[robot])))
        return self

    def drives(self, robot, t, *corners, step_s=1.0):
        for corner in corners:
            while (here := self._at[robot]) != corner:
                there = self._at[robot] = tuple(
                    a + (b > a) - (b < a) for a, b in zip(here, corner, strict=True)
                )
                self._rows += [
                    (t, Change.HOLD, robot, cell(there)),
                    (t + step_s, Change.FREE, robot, cell(here)),
                ]
                t += step_s
        return self

    def towed(self, robot, t):
        self._rows += [(t, change, robot, cell(self._at[robot])) for change in (Change.FREE, Change.TOW)]
        return self

    def carries(self, robot, task="a", t=1):
        return self.saved(task, t - 0.5).add(Handover(task, robot, f"token-{task}", t=t))

    def _tell(self, writer):
        super()._tell(writer)
        log, rows = HoldLog(), sorted(self._rows, key=lambda row: row[0])
        for second in range(0, self._end, 50):
            until = min(second + 50, self._end)
            for row in rows:
                if second <= row[0] < until:
                    log.add(*row)
            writer.write(log.take(until))

    def found(self):
        return {breach for breach in self.broken() if breach[0] == 7}

    def standing(self):
        """Who stood too long, and from when."""
        stands = [v for v in judge(self.history()).violations if (v.promise, v.clause) == LONG_STAND]
        return sorted((int(v.story.split()[0].removeprefix("robot-")), round(v.t)) for v in stands)


def blocked(xy=(5, 5), *others, **settings):
    """Robot 0 has a route from 10 s on, and never moves."""
    return SolidStory(xy, *others, **settings).bound(0, 10, FAR)


def test_ghosts_are_not_judged_by_it():
    assert [finding.promise for finding in judge(Story().delivered().history()).findings] == [
        1,
        2,
        3,
        4,
        5,
        6,
        8,
    ]


def test_robots_that_follow_each_other_and_then_have_nowhere_to_go_keep_it():
    story = SolidStory((3, 5), (2, 5)).bound(0, 1, (12, 5)).bound(1, 1, (11, 5))
    story.drives(0, 1, (12, 5)).drives(1, 2, (11, 5)).rests(0, 10).rests(1, 11)
    finding = judge(story.history()).findings[6]
    assert (finding.promise, finding.status, finding.judged) == (7, "kept", {"cells held": 20})


def test_a_cell_that_is_taken_before_it_is_freed_is_an_overlap_even_within_a_millisecond():
    story = SolidStory((3, 5), (2, 5)).drives(0, 1.0005, (4, 5)).drives(1, 2.0001, (3, 5))
    (violation,) = judge(story.history()).violations
    assert (violation.promise, violation.clause) == OVERLAP
    assert violation.story == "robot-1 took [3, 5], which robot-0 held"


def test_each_robot_that_drives_through_one_that_stands_is_an_overlap():
    story = SolidStory((5, 5), (4, 5), (3, 5)).drives(1, 1, (8, 5)).drives(2, 9, (7, 5))
    assert [v.story[:7] + v.story[-13:] for v in judge(story.history()).violations] == [
        "robot-1 robot-0 held",
        "robot-2 robot-0 held",
    ]


def test_two_that_meet_head_on_are_a_gridlock():
    assert blocked((5, 5), (6, 5)).bound(1, 20, (0, 5)).standing() == [(0, 10), (1, 20)]


@pytest.mark.parametrize(("leaves_at", "stands"), [(62, []), (64, [(0, 10)])])
def test_the_minute_ends_when_no_spot_is_within_3_m_of_everywhere_it_has_been(leaves_at, stands):
    assert blocked().drives(0, leaves_at, (19, 5)).rests(0, leaves_at + 14).standing() == stands


def test_an_endless_small_circle_is_a_long_stand():
    laps = [(9, 4), (9, 7), (5, 7), (5, 4)] * 14
    assert blocked((5, 4)).drives(0, 10, *laps).standing() == [(0, 10)]


def test_a_stand_that_follows_an_excused_one_nearby_is_found():
    story = SolidStory((1, 1), end=400).bound(0, 1, (0, 0)).drives(0, 1, (0, 1), (0, 0)).rests(0, 3)
    story.view(1, [0], 0).bound(0, 200, FAR).drives(0, 200, (0, 2), (8, 2))
    assert story.standing() == [(0, 204)]


@pytest.mark.parametrize("fault", [False, True])
def test_an_endless_wide_circle_costs_its_parcel(fault):
    laps = [(19, 1), (19, 7), (1, 7), (1, 1)] * 5
    story = SolidStory((1, 1)).carries(0).bound(0, 5, CHUTE).drives(0, 5, *laps)
    story.add(OutcomeRead("a", "undeliverable", "carrier_lost", t=100))
    if fault:
        story.add(Down(EJECT, "crash", t=2))
    assert story.found() == (set() if fault else {GIVEN_UP})


@pytest.mark.parametrize("heading_there", [False, True])
def test_a_parcel_is_not_diverted_because_the_robot_that_comes_for_it_never_arrives(heading_there):
    laps = [(19, 1), (19, 7), (1, 7), (1, 1)] * 5
    story = SolidStory((1, 1)).saved().bound(0, 5, (0, 0) if heading_there else FAR).drives(0, 5, *laps)
    story.add(Divert("a", INDUCT, t=150), OutcomeRead("a", "undeliverable", "no_robot", t=151))
    assert story.found() == ({GIVEN_UP} if heading_there else set())


def test_a_carrier_or_a_claimant_has_somewhere_to_go_even_with_no_route():
    story = SolidStory((5, 5), (7, 5), (9, 5)).carries(0).saved("b").view(30, [1, 2], 1, "b")
    assert story.standing() == [(0, 1), (1, 30)]


def test_dropping_its_route_for_a_moment_does_not_start_the_minute_anew():
    story = SolidStory((5, 5))
    for t in range(10, 190, 20):
        story.bound(0, t, FAR).rests(0, t + 12)
    assert story.standing() == [(0, 10)]


@pytest.mark.parametrize(
    "events",
    [
        [Down(0, "crash", t=50), Up(0, t=150)],
        [Down(0, "pause", t=50), Up(0, t=150)],
        [Flat(0, t=50)],
        [Freeze(True, t=50), Freeze(False, t=150)],
    ],
)
def test_a_robot_that_cannot_drive_is_excused_but_only_for_that_long(events):
    assert blocked().add(*events).standing() == []
    assert blocked(end=220).add(*events).standing() == ([(0, 150)] if len(events) == 2 else [])


@pytest.mark.parametrize("place", [PARKING, CHARGER])
def test_a_robot_is_parked_only_while_it_does_not_try_to_leave(place):
    assert SolidStory(place).carries(0).standing() == []
    assert blocked(place).standing() == [(0, 10)]


def test_stopping_briefly_on_a_parking_cell_is_not_parking():
    story = SolidStory((18, 0)).carries(0)
    for t in range(10, 190, 20):
        story.drives(0, t, PARKING).drives(0, t + 3, (18, 0))
    assert story.standing() == [(0, 1)]


def line_of_three(**settings):
    """Robot 0 is in the induct station's berth, and two wait behind it."""
    return SolidStory((0, 0), (1, 0), (2, 0), **settings).bound(1, 1, (0, 0)).bound(2, 1, (0, 0))


def test_a_line_may_stand_while_its_head_waits_for_a_parcel():
    assert line_of_three().standing() == []


def test_but_not_once_its_head_has_been_loaded_or_wants_to_leave():
    assert line_of_three().carries(0, t=100).standing() == [(0, 100), (1, 100), (2, 100)]
    assert line_of_three().bound(0, 100, FAR).standing() == [(0, 100), (1, 100), (2, 100)]


def test_nor_before_an_empty_berth():
    assert SolidStory((1, 0)).bound(0, 1, (0, 0)).standing() == [(0, 1)]


def test_only_those_on_the_lines_cells_and_bound_for_its_station_wait_in_it():
    story = SolidStory((0, 0), (1, 0), (0, 1)).bound(1, 1, FAR).bound(2, 1, (0, 0))
    assert story.standing() == [(1, 1), (2, 1)]


@pytest.mark.parametrize(("every_s", "stands"), [(50, []), (70, [0, 1])])
def test_a_line_must_move_up_within_a_minute(every_s, stands):
    story = SolidStory((4, 0), (5, 0)).bound(0, 1, (0, 0)).bound(1, 1, (0, 0))
    for turn in range(1, 4):
        story.drives(0, turn * every_s, (4 - turn, 0))
    assert sorted({robot for robot, _ in story.standing()}) == stands


def test_shuffling_to_and_fro_or_closing_up_behind_is_not_moving_up():
    story = SolidStory((1, 0), (3, 0), (5, 0)).bound(0, 1, (0, 0)).bound(2, 1, (0, 0))
    for t in range(10, 190, 20):
        story.drives(1, t, (2, 0), (3, 0))
    assert story.standing() == [(0, 1), (2, 11)]


def test_a_line_may_stand_while_its_head_waits_for_the_chute():
    story = SolidStory(CHUTE, (1, 10)).carries(0).carries(1, "b").bound(1, 1, CHUTE)
    assert story.standing() == []
    assert story.add(Drop("a", 0, EJECT, t=100)).standing() == [(1, 100)]


def test_a_line_may_stand_while_its_station_is_down():
    story = SolidStory((1, 10)).carries(0).bound(0, 1, CHUTE)
    assert story.add(Down(EJECT, "crash", t=30), Up(EJECT, t=120)).standing() == [(0, 120)]


def test_a_carrier_may_choose_to_wait_anywhere_for_its_eject_station_but_not_be_stuck():
    story = SolidStory((5, 5)).carries(0).add(Down(EJECT, "crash", t=30))
    assert story.standing() == []
    assert story.bound(0, 100, CHUTE).standing() == [(0, 100)]


def test_it_may_wait_for_a_full_chute_only_while_it_has_no_other():
    story = SolidStory((5, 5)).add(Submit("a", INDUCT, EJECT, ejects=(EJECT, EJECT + 1), t=0)).carries(0)
    assert story.add(Chute(EJECT, True, t=10)).standing() == [(0, 1)]
    assert story.add(Chute(EJECT + 1, True, t=30)).standing() == []
    assert story.add(Chute(EJECT + 1, False, t=100)).standing() == [(0, 100)]


def test_time_is_lost_in_traffic_where_a_running_robot_stands_with_a_route():
    story = (
        SolidStory((5, 5), (2, 0), (9, 9)).bound(0, 10, (8, 5)).drives(0, 14, (6, 5)).drives(0, 22, (8, 5))
    )
    story.rests(0, 24).bound(1, 50, (0, 0)).add(Down(1, "pause", t=70))
    lost_s = {cell((2, 0)): 20, cell((5, 5)): 4, cell((6, 5)): 7}
    assert traffic_delay(Evidence(story.history()), 0, 200) == TrafficDelay(lost_s, 20, 0, 11)


@pytest.mark.parametrize("dead", [0, 1])
def test_a_line_may_stand_behind_a_dead_robot_until_that_is_towed(dead):
    story = SolidStory((0, 0) if dead == 0 else (1, 0), (2, 0)).bound(1, 1, (0, 0))
    assert story.add(Down(0, "crash", t=2)).towed(0, 122).standing() == [(1, 122)]


def test_a_dead_robot_in_one_of_two_berths_excuses_nobody():
    story = SolidStory((0, 0), (1, 0), second_berth=True).bound(1, 1, (0, 0))
    assert story.add(Down(0, "crash", t=2)).standing() == [(1, 2)]


def test_a_line_may_stand_while_a_dead_robot_shuts_its_head_in():
    story = SolidStory((0, 0), (1, 0), (0, 1)).carries(0).bound(0, 4, CHUTE).bound(1, 1, (0, 0))
    assert story.add(Down(2, "pause", t=2)).standing() == []


def test_the_line_at_a_charger_may_stand_while_its_head_charges():
    story = SolidStory(CHARGER, (10, 3), (11, 3), (10, 4))
    story.bound(1, 1, CHARGER).bound(2, 1, CHARGER).bound(3, 1, FAR)
    assert story.standing() == [(3, 1)]
    assert story.bound(0, 100, FAR).standing() == [(0, 100), (1, 100), (2, 100), (3, 1)]


@pytest.mark.parametrize(("dead_on", "stands"), [(DOOR, [(0, 122)]), ((15, 6), [(0, 1)])])
def test_a_dead_robot_excuses_only_if_there_is_no_way_round_it(dead_on, stands):
    story = SolidStory((15, 5), dead_on).carries(0).bound(0, 2, CHUTE)
    assert story.add(Down(1, "crash", t=2)).towed(1, 122).standing() == stands


def test_a_robot_that_runs_is_no_excuse_even_in_the_only_door():
    assert SolidStory((15, 7), DOOR).carries(0).bound(0, 2, CHUTE).standing() == [(0, 1)]


def test_a_carrier_cannot_excuse_itself_by_heading_for_a_dead_robot():
    story = SolidStory((5, 5), (6, 5)).bound(0, 2, (6, 5)).add(Flat(1, t=1))
    assert story.standing() == []
    assert story.carries(0).standing() == [(0, 1)]


def test_a_parcel_may_be_given_up_behind_a_dead_robot_in_the_only_door():
    story = SolidStory((15, 7), DOOR).carries(0).bound(0, 2, CHUTE)
    story.add(OutcomeRead("a", "undeliverable", "carrier_lost", t=50)).view(0.6, [INDUCT], 0)
    assert {(1, "hasty"), GIVEN_UP} <= story.broken()
    assert not {(1, "hasty"), GIVEN_UP, LONG_STAND} & story.add(Down(1, "crash", t=2)).broken()


def test_the_report_counts_them_and_the_command_prints_only_holds_and_tows(tmp_path, capfd):
    def printed(*options):
        capfd.readouterr()
        print_history.main([str(tmp_path), *options], standalone_mode=False)
        return list(map(json.loads, capfd.readouterr().out.splitlines()))

    story = blocked((5, 5), (6, 5), (7, 5)).drives(2, 3.25, (6, 5)).towed(1, 9)
    assert conclude(story.save(tmp_path)) == 1
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["overlaps"], report["long_stands"], report["promises"][6]["status"]) == (1, 1, "BROKEN")
    assert printed("--holds")[3:] == [
        {"t": 3.25, "ev": "hold", "robot": "robot-2", "cell": [6, 5]},
        {"t": 4.25, "ev": "free", "robot": "robot-2", "cell": [7, 5]},
        {"t": 9.0, "ev": "free", "robot": "robot-1", "cell": [6, 5]},
        {"t": 9.0, "ev": "tow", "robot": "robot-1", "cell": [6, 5]},
    ]
    kinds = {line["ev"] for line in printed()}
    assert "layout" in kinds and not kinds & {"holds", "hold", "free"}


def test_ghosts_have_a_mean_loaded_trip_too(tmp_path):
    conclude(Story().delivered().save(tmp_path))
    report = json.loads((tmp_path / "report.json").read_text())
    assert math.isclose(report["mean_loaded_trip_s"], 10 - 3) and report["overlaps"] is None


@pytest.mark.parametrize("seed", range(40))
def test_a_random_walk_is_judged_as_by_trying_every_minute_and_every_spot(seed):
    rng, story = Random(seed), SolidStory((10, 4)).bound(0, 0, FAR)
    t, walk, drift = 0, [(0, (10, 4))], rng.choice((0.7, 0.95))
    step = (1, 0)
    while (t := t + rng.randint(1, 4)) < 190:
        x, y = walk[-1][1]
        while rng.random() > drift or not (0 <= x + step[0] < 19 and 4 <= y + step[1] < 8):
            step = rng.choice(((1, 0), (-1, 0), (0, 1), (0, -1)))
        story.drives(0, t - 0.5, (x + step[0], y + step[1]), step_s=0.5)
        walk.append((t, (x + step[0], y + step[1])))
    spots = np.mgrid[0:19:0.25, 0:11:0.25].reshape(2, -1).T

    def stays_from(start):
        cells = [xy for t, xy in walk if start <= t < start + 60]
        return cdist(spots, cells).max(axis=1).min() <= 3 + 1e-9

    first = next((t for t, _ in walk if t + 60 <= 200 and stays_from(t)), None)
    assert story.standing()[:1] == ([] if first is None else [(0, first)])
