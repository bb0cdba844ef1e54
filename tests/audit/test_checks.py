"""Each of the audit's checks can fail: a true story passes them all, and for each there is a lie it finds."""

import json

import pytest
from msgspec.structs import replace

from audit.answers import check_answers
from audit.findings import CHECKS, Verdict
from audit.ground_truth import read_truth
from audit.record import Exchange, Parcel, Record, Status
from audit.views import check_views

HOME, MIRROR, EJECT, R0, R1 = "induct-0", "induct-1", "eject-0", "robot-0", "robot-1"
RADIOS = [HOME, R0, R1]


def line(t, ev, **fields):
    return {"t": t, "ev": ev, **fields}


def views(t, task, claimant, nodes=RADIOS):
    return [line(t, "view", node=node, task=task, claimant=claimant) for node in nodes]


def answer(t, purpose, task, code, state=None, station=HOME, **shown):
    status = Status(task, EJECT, state, **shown) if state else None
    return Exchange(purpose, task, station, t, t + 0.01, code, status, code == 429, code >= 400)


def ending(task, state, **shown):
    return [answer(400, purpose, task, 200, state, **shown) for purpose in ("read", "stream", "list")]


class Story:
    """A queue of one. Parcel a is delivered, b refused, c cancelled, and d lost with its carrier."""

    def __init__(self):
        self.lines = [
            line(0, "start", lease_s=10, queue=1),
            line(0, "groups", groups=[RADIOS]),
            line(10, "admit", task="a", induct=HOME),
            *views(10.1, "a", R1, [HOME]),
            *views(10.4, "a", R1, [R0, R1]),
            line(11, "freeze", on=True),
            line(29, "freeze", on=False),
            line(30, "down", node=R1, kind="crash"),
            line(30, "groups", groups=[[HOME, R0]]),
            *views(40, "a", R0, [HOME, R0]),
            line(50, "handover", task="a", robot=R0, token="1"),
            *views(50.1, "a", None, [HOME, R0]),
            line(60, "down", node=HOME, kind="pause"),
            line(70, "up", node=HOME),
            line(80, "drop", task="a", robot=R0, at=EJECT),
            line(90, "admit", task="c", induct=HOME),
            line(91, "divert", task="c", induct=HOME),
            line(100, "admit", task="d", induct=HOME),
            *views(100.1, "d", R0, [HOME]),
            line(100.2, "handover", task="d", robot=R0, token="2"),
            *views(100.3, "d", None, [HOME]),
            line(401, "end"),
        ]
        self.answers = [
            answer(10, "submit", "a", 201, "waiting"),
            answer(12, "submit", "b", 429),
            answer(13, "submit", "a", 200, "claimed", robot=R1),
            answer(14, "conflict", "a", 409),
            answer(51, "cancel", "a", 409),
            answer(65, "read", "a", 200, "picked_up", MIRROR, robot=R0),
            answer(90, "submit", "c", 201, "waiting"),
            answer(91, "cancel", "c", 200, "cancelled"),
            answer(100, "submit", "d", 201, "waiting"),
            answer(200, "read", "d", 200, "picked_up", robot=R0, overdue=True, last_seen={"x": 0, "y": 0}),
            *ending("a", "delivered"),
            *ending("c", "cancelled"),
            *ending("d", "undeliverable", reason="carrier_lost"),
        ]

    def verdict(self):
        truth = read_truth(json.dumps(one).encode() for one in sorted(self.lines, key=lambda one: one["t"]))
        parcels = {task: Parcel(task, HOME, EJECT, redirect_to="eject-1") for task in "abcd"}
        verdict = Verdict()
        check_answers(Record({HOME: [MIRROR]}, parcels, self.answers), truth, verdict)
        check_views(truth, verdict)
        return verdict


def adding(*items):
    def lie(story):
        for item in items:
            (story.answers if isinstance(item, Exchange) else story.lines).append(item)

    return lie


def without(purpose, t):
    def lie(story):
        story.answers = [one for one in story.answers if (one.purpose, one.sent_s) != (purpose, t)]

    return lie


def dissent(from_s, to_s, node=R0):
    return [*views(from_s, "a", None, [node]), *views(to_s, "a", R1, [node])]


def outliving_its_crash(story):
    """The robot is back after 3 s, and is named for 15."""
    story.lines = [{**one, "t": 45} if one["t"] == 40 else one for one in story.lines]
    story.lines.append(line(33, "up", node=R1))


FLAPPING = [line(t, "groups", groups=[[HOME, R0], [R1]] if t % 2 else [RADIOS]) for t in range(11, 23)]

LIES = {
    "1 an outcome stays": adding(answer(95, "read", "c", 200, "waiting", MIRROR)),
    "1 at the right eject": adding(line(300, "drop", task="d", robot=R0, at="eject-1")),
    "1 cancelled is true": without("cancel", 91),
    "1 delivered is true": adding(answer(79, "read", "a", 200, "delivered")),
    "1 ends in an outcome": adding(answer(300, "submit", "b", 201, "waiting")),
    "1 mirrors answer reads": adding(answer(66, "read", "a", 503, station=MIRROR)),
    "1 never lost": adding(answer(20, "read", "a", 404)),
    "1 not given up while fetchable": adding(*ending("b", "undeliverable", reason="eject_down")),
    "1 one outcome": adding(answer(399, "stream", "c", 200, "delivered")),
    "1 overdue before given up": without("read", 200),
    "1 unconfirmed only without evidence": adding(
        line(150, "down", node=EJECT, kind="crash"),
        line(175, "up", node=EJECT),
        answer(390, "read", "d", 200, "undeliverable", reason="unconfirmed"),
    ),
    "1 undeliverable is true": adding(line(400.5, "drop", task="d", robot=R0, at=EJECT)),
    "2 a token is used once": adding(line(300, "handover", task="b", robot=R0, token="1")),
    "2 one pickup": adding(line(50.05, "handover", task="a", robot=R0, token="3")),
    "2 to the robot named": adding(*views(49.9, "a", R1, [HOME])),
    "3 agreement in 2 s": adding(*dissent(12, 14.2)),
    "3 frozen views are identical": adding(*dissent(25, 25.001)),
    "4 merge in 5 s": adding(*FLAPPING, *dissent(12, 17.2)),
    "5 a restart renews no forgotten claim": outliving_its_crash,
    "5 lease": adding(*views(42.1, "a", R1, [R0]), *views(42.2, "a", R0, [R0])),
    "5 no client is shown a dead claimant": adding(answer(43, "read", "a", 200, "claimed", robot=R1)),
    "6 429 has Retry-After": adding(replace(answer(15, "submit", "b", 429), retry_after=False)),
    "6 429 is never picked up": adding(line(300, "handover", task="b", robot=R0, token="3")),
    "6 429 only when full": adding(answer(55, "submit", "b", 429)),
    "6 a dead station stops no other": adding(
        line(15, "down", node=MIRROR, kind="crash"), answer(20, "submit", "a", 503)
    ),
    "6 no belt is over its queue": adding(line(20, "admit", task="b", induct=HOME)),
    "6 no needless 503": adding(answer(20, "submit", "a", 503)),
    "6 no request is dropped": adding(answer(20, "read", "a", 0)),
    "api 201 only once": adding(answer(20, "submit", "a", 201, "waiting")),
    "api 409 to a cancel is too late": adding(answer(90.5, "cancel", "c", 409)),
    "api 409, 401 and 422": adding(answer(20, "no_token", "a", 200, "waiting")),
    "api a redirect holds": adding(answer(20, "redirect", "a", 200, "waiting")),
    "api a repeat is saved": adding(answer(20, "submit", "a", 429)),
    "api contents stay": adding(
        replace(answer(20, "read", "a", 200), status=Status("a", "eject-1", "waiting"))
    ),
    "api errors are problems, none a 500": adding(answer(20, "read", "b", 500)),
    "api picked_up is true": adding(answer(75, "read", "a", 200, "picked_up", robot=R1)),
    "api picked_up stays": adding(answer(75, "read", "a", 200, "waiting")),
    "api the list misses none": without("list", 400),
    "api the stream misses none": without("stream", 400),
}


def broken_by(lie):
    lie(story := Story())
    return {finding.check for finding in story.verdict().findings}


def test_a_true_story_passes_and_every_check_has_its_lie():
    verdict = Story().verdict()
    assert verdict.findings == []
    assert set(CHECKS) == LIES.keys()


@pytest.mark.parametrize("check", LIES)
def test_a_lie_is_found(check):
    assert check in broken_by(LIES[check])


def test_an_instant_of_agreement_between_two_ticks_is_enough():
    assert broken_by(adding(*dissent(12, 13.53), *dissent(13.54, 15.4))) == set()


def test_only_the_merge_promise_binds_a_group_that_keeps_changing():
    assert broken_by(adding(*FLAPPING, *dissent(12, 16.8))) == set()
    assert broken_by(adding(*FLAPPING, *dissent(12, 20, R1))) == set()


def test_a_restarted_robot_may_take_its_claim_up_again_or_let_it_lapse():
    def taken_up(story):
        outliving_its_crash(story)
        story.lines += [*views(34, "a", R1, [R1]), *views(45, "a", None, [R1])]

    assert broken_by(taken_up) == broken_by(adding(line(33, "up", node=R1))) == set()


def test_a_freeze_that_left_nothing_to_judge_is_shown_as_such():
    story = Story()
    story.lines.append(line(20, "freeze", on=False))
    story.lines.remove(line(29, "freeze", on=False))
    assert "3 frozen views are identical" in story.verdict().idle


@pytest.mark.parametrize(("since", "found"), [(None, False), (R1, True)])
def test_the_robot_is_named_when_it_agrees_and_no_other_until_the_lift(since, found):
    story = Story()
    adding(line(49, "agreed", task="a", robot=R0, at=HOME), *views(49.5, "a", since, [HOME]))(story)
    assert any(one.check == "2 to the robot named" for one in story.verdict().findings) == found


@pytest.mark.parametrize(("t", "found"), [(52, False), (54, True)])
def test_a_parcel_fills_its_belt_until_its_lift_has_ended(t, found):
    story = Story()
    next(one for one in story.lines if one["ev"] == "handover")["lift_s"] = 3
    adding(answer(t, "submit", "b", 429))(story)
    assert any(one.check == "6 429 only when full" for one in story.verdict().findings) == found
