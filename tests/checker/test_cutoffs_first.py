"""Promise 10. In each story `idle` is loaded at 50 s, while `due` has lain on the same belt since 20 s."""

import pytest

from skerry_testbed.checker import judge
from skerry_testbed.history.events import (
    Ack,
    Admit,
    Agreed,
    Cancel,
    Fault,
    Handover,
    Prioritise,
    PriorityAsked,
    Setup,
    Submit,
)
from tests.checker.story import EJECT, INDUCT, Story

ROW = "E" + "." * 29 + "S"  # a trip takes 26 s
HOURS_S = 6 * 3600


def saved(task, t, cutoff_s, **terms):
    submit = Submit(task, INDUCT, EJECT, cutoff_s, **terms, t=t)
    return submit, Ack(task, t=t), Admit(task, INDUCT, EJECT, t=t)


def loaded(task, t):
    return Agreed(task, 0, INDUCT, t=t), Handover(task, 0, task, 3.0, t=t + 3.1)


def finding(*more, idle_s=HOURS_S, due_s=100, due_at=20, **terms):
    setup = Setup(
        "one belt", 1, "auction", "sim", 3, [ROW], scenario={"fleet": {"speed_m_s": [1.5, 1.5]}}, t=0
    )
    events = *saved("idle", 1, idle_s), *saved("due", due_at, due_s, **terms), *loaded("idle", 50), *more
    story = Story(queue=100, drained=False).add(setup, *sorted(events, key=lambda event: event.t))
    return next((one for one in judge(story.history()).findings if one.promise == 10), None)


@pytest.mark.parametrize("idle_s", [HOURS_S, None, 330, 60], ids=["hours", "none", "minutes", "too late"])
def test_an_urgent_parcel_may_not_stay_behind_one_that_can_wait(idle_s):
    (violation,) = finding(idle_s=idle_s).violations
    assert (violation.clause, violation.task, violation.t) == ("passed over", "due", 50)


def test_it_may_stay_behind_another_urgent_one():
    assert finding(idle_s=100).status == "kept"


def test_a_higher_priority_of_its_own_is_no_excuse():
    assert finding(Prioritise("due", 1, t=25)).broken


def test_a_priority_that_the_other_has_lost_is_no_excuse():
    changes = [
        kind("idle", level, t=t) for t, level in ((10, 1), (30, 0)) for kind in (PriorityAsked, Prioritise)
    ]
    assert finding(*changes).broken


@pytest.mark.parametrize(("overtakers", "status"), [(63, "BROKEN"), (64, "kept")])
def test_it_may_stay_behind_one_that_has_often_been_overtaken(overtakers, status):
    others = [one for n in range(overtakers) for one in (*saved(f"o{n}", 2, None), *loaded(f"o{n}", 3))]
    assert finding(*others).status == status


@pytest.mark.parametrize(
    ("more", "terms"),
    [
        ((), {"due_s": 300}),
        ((), {"due_s": 55}),
        ((), {"due_at": 49}),
        ((), {"requires": ("oversize",)}),
        ((Prioritise("idle", 1, t=25),), {}),
        ((PriorityAsked("idle", 1, t=25),), {}),
        ((Cancel("due", t=45),), {}),
        ((Fault(1, "clock_jump", [INDUCT], t=30),), {}),
    ],
    ids=[
        "not yet urgent",
        "too late",
        "just come",
        "another robot's",
        "priority",
        "unanswered priority",
        "cancelled",
        "wrong clock",
    ],
)
def test_a_parcel_that_had_no_right_to_the_robot_is_not_judged(more, terms):
    assert finding(*more, **terms) is None
