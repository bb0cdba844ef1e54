"""The site audit's checks of real parcels, keepers and restores tell small true records from false ones."""

import pytest

from tests.audit.test_site_checks import PICK, TASK, broken, go_on, lift, line, record, request, shown, stop
from tests.audit.test_station_checks import PROBLEM

DROP = lift(9, "drop", "eject-0")
FALL = line(5, "mishap", kind="fell off on its way", task=TASK, fell=True)
MISPLACED = line(2.5, "misplaced", tasks=[TASK])
MISSING = line(20, "missing", task=TASK, text="")
CANCEL = request(21, "cancel", 200, shown("cancelled"))
DELIVERED, UNCONFIRMED = ("delivered",), ("undeliverable", "unconfirmed")


def stopped(began, word_at):
    return line(word_at, "stand_stopped", t0=began, station="induct-0")


@pytest.mark.parametrize(
    ("middle", "outcome", "promises"),
    [
        ([PICK, DROP], DELIVERED, set()),
        ([PICK, lift(9, "drop", "eject-1")], DELIVERED, {"C6", "P1", "G1", "G5", "G6"}),
        ([PICK, FALL], DELIVERED, {"C6", "G1", "G5", "G6"}),
        ([PICK, lift(9, "drop", "reject"), CANCEL], ("cancelled",), {"C9", "G1", "G5", "G6"}),
        ([PICK, DROP, stopped(4, 20)], DELIVERED, set()),
        ([PICK, DROP, stopped(1, 20)], DELIVERED, {"G2"}),
        ([PICK, DROP, MISSING], DELIVERED, {"G3"}),
        ([PICK, FALL], UNCONFIRMED, set()),
        ([PICK, FALL], ("undeliverable", "carrier_lost"), set()),
        ([PICK], ("undeliverable", "carrier_lost"), {"C26"}),
        ([PICK, stop(4), go_on(6)], UNCONFIRMED, set()),
        ([PICK, stop(4, "robot-1"), go_on(6, "robot-1")], UNCONFIRMED, {"G7"}),
        ([PICK, FALL | {"task": "Q#1@0"}], UNCONFIRMED, {"G7"}),
        ([MISPLACED, PICK, lift(9, "drop", "reject"), MISSING], UNCONFIRMED, set()),
        ([MISPLACED, PICK, lift(9, "drop", "reject"), CANCEL], ("cancelled",), set()),
        ([MISPLACED, PICK, DROP, CANCEL], ("cancelled",), {"C9", "G1", "G5", "G6"}),
        ([MISPLACED, PICK, lift(9, "drop", "reject")], DELIVERED, {"C6", "G1", "G5", "G6"}),
    ],
)
def test_an_outcome_is_judged_by_where_its_parcel_is(middle, outcome, promises):
    events = record(middle, *outcome)
    events[0]["about"], events[1]["has_parcels"] = ["G1", "G5", "G6"], True
    assert broken(events) - {"B10", "C10"} == promises


@pytest.mark.parametrize("promise", ["G3", "G8", "G9", "G10", "G11", "G12"])
@pytest.mark.parametrize(("status", "is_true"), [(503, True), (404, False)])
def test_an_answer_is_held_against_what_the_manual_says(promise, status, is_true):
    probe = request(20, "probe", status, {}, task=None, promise=promise, expect=[503], **PROBLEM)
    assert broken(record([PICK, DROP, probe], "delivered")) == (set() if is_true else {promise})


@pytest.mark.parametrize("promise", ["G4", "G8", "G10", "G11", "G13", "G14"])
@pytest.mark.parametrize(("exit", "text", "is_true"), [(1, "it", True), (0, "it", False), (1, "", False)])
def test_a_command_has_to_end_and_speak_as_the_manual_says(promise, exit, text, is_true):
    command = line(
        20, "command", arguments=[], exit=exit, text=text, promise=promise, expect=[1], undone="it"
    )
    assert broken(record([PICK, DROP, command], "delivered")) == (set() if is_true else {promise})


@pytest.mark.parametrize(("word_at", "is_true"), [(15, True), (25, False)])
def test_a_lost_task_reads_404_only_after_an_operator_s_word(word_at, is_true):
    word = line(word_at + 1, "word_given", t0=word_at, word="accept-loss", node="induct-0")
    events = record([PICK, DROP, word, request(20, "read", 404, {}, **PROBLEM)], "delivered")
    events[0]["about"] = ["O6"]
    assert broken(events) == (set() if is_true else {"O6"})


@pytest.mark.parametrize(
    ("word_at", "disk", "is_true"),
    [(15, "old", True), (25, "old", False), (0.5, "old", False), (15, "empty", False)],
)
def test_a_lost_delivery_reads_unconfirmed_only_after_an_operator_s_word(word_at, disk, is_true):
    """The word excuses only a task that was on a restored disk."""
    loss = line(0.2, "disk", node="induct-1", kind=disk, plan_file="newest")
    word = line(word_at + 1, "word_given", t0=word_at, word="accept-loss", node="induct-0")
    reads = request(10, "read", 200, shown("delivered")), request(20, "read", 200, shown(*UNCONFIRMED))
    events = record([PICK, DROP, loss, word, *reads], *UNCONFIRMED)
    events[0]["about"] = ["O6"]
    assert broken(events) == (set() if is_true else {"C8"})
