"""The site audit's checks of chutes, belts and syncs tell small true records from false ones."""

import pytest

from tests.audit.test_site_checks import PICK, broken, go_on, lift, line, record, request, shown, stop

DROP = lift(9, "drop", "eject-0")


def button(t, full=True):
    return line(t, "chute", t0=t, node="eject-0", full=full)


def drain(t, on=True, pending=False):
    answer = {"drained": on, "pending": pending}
    return request(t, "chute_drain", 202 if pending else 200, answer, node="eject-0", on=on, task=None)


def redirect(t, status):
    return request(t, "redirect", status, {}, body={"eject": ["eject-1"]}, type="application/problem+json")


CARRIED = request(4, "read", 200, shown("picked_up") | {"robot": "robot-0"})


@pytest.mark.parametrize(
    ("middle", "promises"),
    [
        ([button(5), button(8, full=False)], set()),
        ([button(8.5)], set()),
        ([button(8)], {"P2", "B10"}),
        ([stop(5), button(6), go_on(8.9)], set()),
        ([button(5), stop(7), go_on(8.9)], {"P2", "B10"}),
        ([drain(5, pending=True)], set()),
        ([drain(5), drain(8, on=False, pending=True)], set()),
        ([drain(5)], {"P3", "B10"}),
        ([stop(20, "eject-0"), drain(21, pending=True), go_on(25, "eject-0")], set()),
        ([stop(20, "eject-0"), drain(21), go_on(25, "eject-0")], {"P4"}),
        ([CARRIED, redirect(5, 503)], set()),
        ([CARRIED, redirect(8.9, 409)], set()),
        ([CARRIED, redirect(5, 409)], {"P11", "B10"}),
        ([CARRIED, redirect(8.9, 200)], {"P1", "P11", "C10", "B10"}),
        ([line(10, "slow_disks", t0=1, nodes=["induct-0"], sync_s=0.005)], set()),
        ([line(10, "slow_disks", t0=1, nodes=["induct-0"], sync_s=0.1)], {"D2"}),
    ],
)
def test_a_delivery_is_judged_by_what_came_before_it(middle, promises):
    assert broken(record([PICK, *middle, DROP], "delivered")) == promises


@pytest.mark.parametrize(
    ("presses", "is_true"),
    [
        ([button(55)], True),
        ([button(55), button(70, full=False), button(70.1)], True),
        ([button(55), button(70, full=False), button(72)], False),
        ([button(10), button(60, full=False)], False),
        ([], False),
    ],
)
def test_chute_full_needs_a_chute_that_has_been_full_for_long_enough_until_lately(presses, is_true):
    events = record(presses, "undeliverable", "chute_full")
    events[1]["rules"]["chute_full_s"] = 20
    assert broken(events) == (set() if is_true else {"P10", "B10"})
