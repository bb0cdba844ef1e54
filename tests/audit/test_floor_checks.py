"""The fleet audit's checks of promises 7 and 8 pass a true story, and each finds its lie."""

import json

import pytest
from msgspec.structs import replace

from audit.answers import check_answers
from audit.chutes import check_chutes
from audit.findings import FLOOR_CHECKS, Verdict
from audit.ground_truth import read_truth
from audit.hall import Hall
from audit.record import Drain, Parcel, Record
from audit.traffic import check_holds, check_traffic
from tests.audit.test_checks import EJECT, HOME, R0, R1, adding, answer, line, views

FAR = "eject-1"
ROW = "E" + "." * 19 + "S" + "." * 39 + "S"
LINE, ROAD, PARKING = 19, 10, 12


def encoded(lines):
    return [json.dumps(one).encode() for one in sorted(lines, key=lambda one: one["t"])]


def full(from_s, to_s, eject=EJECT):
    return [line(from_s, "chute", eject=eject, full=True), line(to_s, "chute", eject=eject, full=False)]


def pause(node, from_s, to_s):
    return [line(from_s, "down", node=node, kind="pause"), line(to_s, "up", node=node)]


class Story:
    """In one aisle, an oversize parcel is driven to and fro until its chute has been emptied."""

    def __init__(self):
        self.parcel = Parcel("a", HOME, EJECT, others=(FAR,), requires=("oversize",))
        self.cell_at, self.other_cell = lambda t: 8 + t % 10, 50
        self.drains = [Drain(EJECT, 20, 21, 30, 31)]
        self.answers = [answer(300, "list", "a", 200, "delivered")]
        self.holds = [
            line(t, ev, robot=robot, cell=[1, 0])
            for t, ev, robot in [(1, "hold", R0), (2, "free", R0), (3, "hold", R1)]
        ]
        self.lines = [
            line(0, "start", capabilities={R0: ["oversize"]}),
            line(0, "setup", rows=[ROW]),
            line(0, "layout", bays={EJECT: {"berths": [20], "line": [LINE]}}, parking=[PARKING]),
            line(100, "handover", task="a", robot=R0),
            *full(110, 120),
            line(197, "agreed", task="a", robot=R0, at=EJECT),
            line(200, "drop", task="a", robot=R0, at=EJECT),
            line(301, "end"),
        ]

    def verdict(self):
        positions = [line(t, "positions", cells=[self.cell_at(t), self.other_cell]) for t in range(300)]
        self.truth, verdict = read_truth(encoded(self.lines + positions)), Verdict()
        self.record = Record({HOME: []}, {"a": self.parcel}, self.answers, self.drains)
        check_chutes(self.record, self.truth, verdict)
        check_traffic(self.record, self.truth, verdict)
        check_holds(encoded(self.holds), verdict)
        return verdict


def setting(**fields):
    return lambda story: vars(story).update(fields)


def standing(cell, from_s=125, to_s=190):
    return setting(cell_at=lambda t: cell if from_s <= t < to_s else 8 + t % 10)


LIES = {
    "7 no long stand": standing(ROAD),
    "7 no two hold one cell": lambda story: story.holds.pop(1),
    "7 not given up for traffic": adding(
        answer(300, "list", "a", 200, "undeliverable", reason="carrier_lost")
    ),
    "8 a closed chute keeps no carrier": adding(*full(125, 190)),
    "8 a drain is pending until stored": adding(*pause(EJECT, 19, 25)),
    "8 no unloading at a drained chute": setting(drains=[Drain(EJECT, 195, 196)]),
    "8 no unloading at a full chute": adding(*full(196, 198)),
    "8 requirements are met": lambda story: story.lines[0].update(capabilities={R1: ["oversize"]}),
    "8 the outcome names its one chute": adding(line(250, "drop", task="a", robot=R0, at=FAR)),
}


def broken_by(*changes):
    story = Story()
    for change in changes:
        change(story)
    return {finding.check for finding in story.verdict().findings}


def test_a_true_story_is_judged_by_every_check_and_passes():
    verdict = Story().verdict()
    assert verdict.findings == []
    assert set(verdict.judged) == set(FLOOR_CHECKS) == LIES.keys()


@pytest.mark.parametrize("check", LIES)
def test_a_lie_is_found(check):
    assert broken_by(LIES[check]) == {check}


@pytest.mark.parametrize(
    ("changes", "is_found"),
    [
        ([standing(ROAD, to_s=175)], False),
        ([standing(PARKING)], False),
        ([standing(LINE)], True),
        ([standing(LINE), adding(line(150, "agreed", task="b", robot=R1, at=EJECT))], False),
        ([standing(ROAD), adding(*pause(R0, 150, 160))], False),
        ([standing(ROAD), adding(*pause(R1, 150, 160))], True),
        ([standing(ROAD), adding(*pause(R1, 150, 160)), setting(other_cell=ROAD + 1)], False),
        ([standing(ROAD), adding(*full(150, 160))], True),
        ([standing(ROAD), adding(*full(150, 160), *full(150, 160, FAR))], False),
        ([standing(ROAD, 20, 90)], False),
        ([standing(ROAD, 20, 90), adding(*views(20, "a", R0, [R0]))], True),
        ([setting(cell_at=lambda t: t % 5)], True),
    ],
)
def test_a_stand_needs_somewhere_to_go_and_no_excuse(changes, is_found):
    assert broken_by(*changes) == ({"7 no long stand"} if is_found else set())


def test_an_unloading_that_a_fault_interrupted_may_end_at_a_full_chute():
    agreed = line(180, "agreed", task="a", robot=R0, at=EJECT)
    assert broken_by(adding(agreed, *full(185, 210))) == {"8 no unloading at a full chute"}
    assert broken_by(adding(agreed, *full(185, 210), *pause(R0, 181, 195))) == set()


@pytest.mark.parametrize(("others", "is_found"), [((EJECT,), False), ((), True)])
def test_any_chute_of_the_list_is_the_right_one(others, is_found):
    story = Story()
    story.parcel = replace(story.parcel, eject=FAR, others=others)
    verdict = story.verdict()
    check_answers(story.record, story.truth, verdict)
    assert any(one.check == "1 at the right eject" for one in verdict.findings) == is_found


def test_a_destination_s_chutes_are_those_of_the_scenario_format():
    assert Hall(600, 300, 3, 0.0).others("eject-107") == ("eject-7", "eject-207")
