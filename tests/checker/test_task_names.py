"""The history and the checker tell apart the tasks that share a barcode, and follow a redirection."""

import json

import pytest

from skerry_testbed.history.events import (
    Ack,
    Admit,
    Drop,
    Handover,
    OutcomeRead,
    Redirect,
    Redirected,
    Submit,
)
from skerry_testbed.history.json_lines import lines
from tests.checker.story import EJECT, INDUCT, Story


def test_tasks_that_share_a_barcode_are_judged_and_printed_apart() -> None:
    story = Story().delivered("X#1@0/aa").delivered("X#2@0/bb", t=20).delivered("X#1@0/cc", t=40)
    assert not story.broken()
    printed = [json.loads(line) for line in lines(story.history(), "X")]
    handovers = [(line["task"], line.get("barcode")) for line in printed if line["ev"] == "handover"]
    assert handovers == [("X", None), ("X#2@0", "X"), ("X#1@0/cc", "X")]


def test_one_request_that_became_two_tasks_is_a_second_pickup() -> None:
    story = Story().delivered("X#1@0").add(Handover("X#1@0/bb", 1, "another", t=30))
    assert (2, "twice") in story.broken()


@pytest.mark.parametrize(
    ("status", "dropped_at", "kept"),
    [(200, 1, True), (200, 0, False), (409, 0, True), (409, 1, False), (503, 0, True), (0, 1, True)],
)
def test_a_parcel_goes_where_its_client_was_last_told(status: int, dropped_at: int, kept: bool) -> None:
    story = Story().picked_up().add(Redirect("a", EJECT + 1, t=2), Redirected("a", EJECT + 1, status, t=3))
    story.add(Drop("a", 0, EJECT + dropped_at, t=20), OutcomeRead("a", "delivered", t=21))
    assert ((8, "wrong chute") not in story.broken()) == kept


def test_delivered_is_untrue_if_it_names_another_chute() -> None:
    story = Story().picked_up().add(Redirect("a", EJECT + 1, t=2), Drop("a", 0, EJECT, t=20))
    assert story.add(OutcomeRead("a", "delivered", eject=EJECT + 1, t=21)).broken() == {
        (1, "untrue"),
        (8, "misnamed"),
    }


def test_an_outside_client_may_cancel_and_redirect_unseen() -> None:
    story = Story().picked_up().without(Submit).add(Submit("a", INDUCT, EJECT, outside=True, t=1))
    story.add(
        Admit("a", INDUCT, EJECT + 1, t=2), Drop("a", 0, EJECT + 1, t=20), OutcomeRead("a", "delivered", t=21)
    )
    story.add(
        Submit("b", INDUCT, EJECT, outside=True, t=1), Ack("b", t=1), OutcomeRead("b", "cancelled", t=5)
    )
    assert not story.broken()


@pytest.mark.parametrize(("later_s", "broken"), [(2.5, False), (3.5, True)])
def test_a_redirect_that_was_given_up_counts_only_until_a_later_one_is_acknowledged(
    later_s: float, broken: bool
) -> None:
    story = Story().picked_up().add(Redirect("a", EJECT + 1, t=2), Redirected("a", EJECT + 1, 0, t=3))
    story.add(Redirect("a", EJECT, t=later_s), Redirected("a", EJECT, 200, t=4))
    assert ((8, "wrong chute") in story.add(Drop("a", 0, EJECT + 1, t=20)).broken()) == broken
