"""Shows that the checks can fail: it tells one lie at a time in a true record, for the judge to find."""

import copy
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, TypeVar

from audit.site.checks.evidence import (
    IDS,
    Judge,
    Task,
    acknowledged,
)
from audit.site.record import Event, load
from audit.site.verdict import judged_record

T = TypeVar("T")
Lie = Callable[[Judge], None]


LIES: list[tuple[tuple[str, ...], Lie]] = []


def lie(*promises: str) -> Callable[[Lie], Lie]:
    """The function changes the judge's events, or raises LookupError if it finds nothing to lie about."""

    def register(function: Lie) -> Lie:
        LIES.append((promises, function))
        return function

    return register


def last(things: Iterable[T]) -> T:
    return list(things)[-1]


def tasks(judge: Judge, **fields: Any) -> list[Task]:
    return [
        task
        for task in judge.tasks.values()
        if task.saved
        and task.requests
        and all(getattr(task, name) == value for name, value in fields.items())
    ]


def requests(judge: Judge, **fields: Any) -> list[Event]:
    return [one for one in judge.http if all(one.get(name) == value for name, value in fields.items())]


def last_read(task: Task) -> Event:
    return last(one for one in task.made("read") if one["status"] == 200 and not one["newest"])


def lose(task: Task) -> None:
    last_read(task).update(status=404, answer={}, type="application/problem+json")


def rewrite(task: Task, **fields: Any) -> None:
    for one in task.ends:
        one.task.update(fields)


def erase(judge: Judge, events: list[Event]) -> None:
    judge.events[:] = [one for one in judge.events if not any(one is other for other in events)]


@lie("B1", "B10", "B12")
def a_saved_task_reads_404_after_a_restart(j: Judge) -> None:
    lose(
        last(
            t
            for t in tasks(j)
            if any(k["node"] == t.induct and t.ended_by < k["t"] < j.end for k in j.of["kill"])
        )
    )


@lie("O4", "O5", "O11", "O12", "O26")
def a_task_of_such_a_story_is_lost(j: Judge) -> None:
    lose(last(t for t in tasks(j) if j.story["about"] and all(f.subject != t.name for f in j.failures)))


@lie("O7")
def a_task_that_was_open_in_a_change_is_lost(j: Judge) -> None:
    changes = [
        c for c in j.of["command"] if c.get("change") not in (None, "setup", "retire") and c["exit"] == 0
    ]
    lose(last(t for t in tasks(j) if any(t.saved_by < c["t"] and c["t0"] < t.ended_by for c in changes)))


@lie("C23")
def a_task_with_an_odd_barcode_is_lost(j: Judge) -> None:
    lose(last(t for t in tasks(j) if "/" in t.barcode))


@lie("B11", "O14", "C16")
def all_mirrors_forget_on_bad_disks(j: Judge) -> None:
    for read in requests(j, op="read", status=200):
        read.update(status=404, answer={}, type="application/problem+json")


@lie("O6", "R2")
def every_503_and_later_read_is_a_404(j: Judge) -> None:
    for read in requests(j, op="read"):
        if read["status"] == 503 or read["t0"] > j.tasks[read["task"]].ended_by:
            read.update(status=404, answer={}, type="application/problem+json")


@lie("B2")
def a_task_never_ends(j: Judge) -> None:
    rewrite(last(tasks(j, state="delivered")), state="picked_up")


@lie("B3")
def a_second_robot_picks_a_parcel_up(j: Judge) -> None:
    j.events.append(last(j.of["lift"][:1]) | {"robot": "robot-9"})


@lie("B5", "B6", "B7")
def one_node_names_a_robot_for_ever(j: Judge) -> None:
    for event in j.of["started"]:
        if event["node"] == "induct-0":
            j.events += [
                {"t": event["t"] + 0.01, "ev": "view", "node": "induct-0", "key": n, "claimant": n}
                for n in range(6)
            ]


@lie("B8")
def a_429_has_no_retry_after(j: Judge) -> None:
    last(requests(j, status=429, command=None))["retry_after"] = None


@lie("B8")
def the_queue_is_smaller_than_the_belt(j: Judge) -> None:
    j.rules["queue"] = 1


@lie("C5")
def the_queue_is_larger_than_the_belt(j: Judge) -> None:
    j.rules["queue"] = 99


@lie("B9")
def a_request_gets_no_answer(j: Judge) -> None:
    last(requests(j, op="read")).update(status=0, answer={})


@lie("B13", "C25")
def every_submission_gets_503(j: Judge) -> None:
    for one in requests(j, op="submit"):
        one.update(status=503, answer={}, type="application/problem+json")


@lie("C1")
def a_repeat_gets_201(j: Judge) -> None:
    last(
        one
        for one in requests(j, op="submit", status=200, command=None)
        if any(other["status"] == 201 for other in j.tasks[one["task"]].requests)
    )["status"] = 201


@lie("C2")
def other_contents_get_200(j: Judge) -> None:
    last(one for one in requests(j, op="conflict", status=409))["status"] = 200


@lie("C3")
def a_read_gives_an_earlier_attempt(j: Judge) -> None:
    for read in requests(j, op="read", status=200, newest=True):
        read["answer"]["attempt"] = 1


@lie("C4")
def a_refused_task_is_picked_up(j: Judge) -> None:
    task = last(
        t
        for t in j.tasks.values()
        if not t.sightings and [r["status"] for r in t.made("submit")][-1:] == [429]
    )
    j.events.append(last(j.of["lift"][:1]) | {"uid": task.name + "/0"})


@lie("C6")
def a_parcel_goes_down_another_chute(j: Judge) -> None:
    last(tasks(j, state="delivered")).chutes[0]["at"] = "eject-9"


@lie("C7", "C13", "C26")
def a_delivered_parcel_is_called_lost(j: Judge) -> None:
    for task in tasks(j, state="delivered"):
        rewrite(task, state="undeliverable", reason="carrier_lost")


@lie("C14")
def a_delivered_parcel_is_called_unconfirmed(j: Judge) -> None:
    for task in tasks(j, state="delivered"):
        rewrite(task, state="undeliverable", reason="unconfirmed")


@lie("C15", "C28", "O10")
def a_parcel_is_given_up_for_a_living_chute(j: Judge) -> None:
    for task in tasks(j, state="delivered"):
        rewrite(task, state="undeliverable", reason="eject_down")


@lie("O10")
def a_closed_chute_takes_a_task(j: Judge) -> None:
    for one in requests(j, op="submit", status=422):
        one["status"] = 201


@lie("C8")
def an_ended_task_is_open_again(j: Judge) -> None:
    last_read(last(tasks(j, state="delivered")))["answer"]["state"] = "picked_up"


@lie("C9")
def a_cancelled_parcel_is_picked_up(j: Judge) -> None:
    j.events.append(last(j.of["lift"][:1]) | {"uid": last(tasks(j, state="cancelled")).name + "/0"})


@lie("C10")
def a_redirect_is_forgotten(j: Judge) -> None:
    last_read(last(t for t in tasks(j) if any(map(acknowledged, t.made("redirect")))))["answer"]["eject"] = (
        "eject-9"
    )


@lie("C11")
def a_priority_is_forgotten(j: Judge) -> None:
    last_read(last(t for t in tasks(j) if any(map(acknowledged, t.made("priority")))))["answer"][
        "priority"
    ] = -1


@lie("C12")
def another_carrier_is_named(j: Judge) -> None:
    for read in requests(j, op="read", status=200):
        if read["answer"]["state"] == "picked_up":
            read["answer"]["robot"] = "robot-9"


@lie("C17", "C18")
def a_late_copy_acts(j: Judge) -> None:
    for late in j.http:
        if "given_up" in late and late["op"] == "submit":
            late["status"] = 201
            j.events.append(late | {"stamp": None})


@lie("C19", "C22", "C32", "O3", "O16", "O21", "S1", "S2", "S3", "S4", "R1")
def requests_that_must_be_refused_get_200(j: Judge) -> None:
    for probe in requests(j, op="probe"):
        probe["status"] = 200


@lie("C22")
def an_error_is_a_500(j: Judge) -> None:
    last(requests(j, status=404))["status"] = 500


@lie("S6")
def the_metrics_show_a_barcode(j: Judge) -> None:
    last(requests(j, promise="S6", status=200))["answer"]["barcodes"] = 1


@lie("C20")
def the_stream_misses_an_outcome(j: Judge) -> None:
    erase(j, [one.event for one in last(tasks(j, state="delivered")).ends if one.event["ev"] == "outcome"])


@lie("C21")
def a_page_misses_a_task(j: Judge) -> None:
    last(one for one in j.of["listing"] if one["uids"])["uids"].pop()


@lie("C24")
def a_command_refuses_what_it_did(j: Judge) -> None:
    last(requests(j, op="submit", exit=0)).update(exit=1, status=409)


@lie("C27")
def parcels_leave_out_of_order(j: Judge) -> None:
    last(j.of["belt_filled"])["tasks"].reverse()


@lie("O1", "O2")
def every_drain_was_the_opposite(j: Judge) -> None:
    for one in requests(j, op="drain"):
        one["on"] = not one["on"]


@lie("O8")
def a_change_that_was_made_exits_with_1(j: Judge) -> None:
    for one in j.of["command"]:
        if one.get("change") == "keys":
            one["exit"] = 1


@lie("O9")
def a_station_stays_on_an_old_plan(j: Judge) -> None:
    survey = last(one for one in j.of["command"] if "survey" in one)
    survey["text"] = survey["text"].replace("induct-0: version ", "induct-0: version 1, not ")


@lie("O13", "O25")
def a_node_runs_on_another_disk(j: Judge) -> None:
    last(j.of["wrong_disk"])["status"] = None


@lie("O15", "S4")
def a_node_crashes(j: Judge) -> None:
    j.events.append(
        {"t": last(j.of["junk"])["t"], "ev": "exit", "node": "induct-0", "status": 3, "text": "crashed"}
    )


@lie("R3", "R4")
def a_disk_and_a_log_overflow(j: Judge) -> None:
    end = last(j.of["end"])
    end["disk_bytes"]["induct-0.db"], end["log_lines"][0][-1] = 10**8, 5000


@lie("C21")
def a_mirror_lists_nothing(j: Judge) -> None:
    last(one for one in j.of["whole_list"] if one["uids"])["uids"].clear()


@lie("C20")
def a_stream_ends_before_it_has_caught_up(j: Judge) -> None:
    last(one for one in j.of["whole_stream"] if one["uids"])["uids"].clear()


@lie("C8")
def a_list_shows_an_ended_task_as_open(j: Judge) -> None:
    task = last(tasks(j, state="delivered"))
    last(one for one in task.ends if one.event.get("op") == "list").task["state"] = "waiting"


@lie("C12")
def a_robot_puts_down_another_parcel_than_it_took(j: Judge) -> None:
    last(last(tasks(j, state="delivered")).chutes)["uid"] = "OTHER#1@0/0"


@lie("B13")
def a_parcel_waits_for_a_robot_that_is_out(j: Judge) -> None:
    wait = last(j.of["awaited"])
    wait["t"] = j.tasks[wait["task"]].saved_by


@lie("R3")
def a_flood_takes_a_gigabyte(j: Judge) -> None:
    sample = last(j.of["memory"])
    j.events.append(sample | {"bytes": sample["bytes"] + 10**9})


@lie("S4")
def false_pieces_keep_a_plan_from_a_station(j: Judge) -> None:
    j.events.append({"t": 0, "ev": "false_pieces"})
    a_station_stays_on_an_old_plan(j)


@lie("C14")
def a_robot_that_was_soon_back_with_its_deck_leaves_doubt(j: Judge) -> None:
    transfer = last(one for one in j.of["transfer"] if j.tasks[one["task"]].state == "delivered")
    rewrite(j.tasks[transfer["task"]], state="undeliverable", reason="unconfirmed")


@lie("C12")
def no_carrier_is_named(j: Judge) -> None:
    last(one for one in requests(j, op="read", status=200) if one["answer"]["state"] == "picked_up")[
        "answer"
    ]["robot"] = None


@lie("O15")
def a_node_exits_by_itself(j: Judge) -> None:
    start = last(j.of["start"])
    j.events.append(start | {"t": start["t"] + 1, "ev": "exit", "status": 3, "text": "crashed"})


@lie("C8")
def an_outcome_gets_another_time(j: Judge) -> None:
    last_read(last(tasks(j, state="delivered")))["answer"]["ended_at"] = "2040-01-31T17:00:00Z"


@lie("C17")
def a_mirror_denied_a_task_that_a_late_copy_saved(j: Judge) -> None:
    late = last(
        one
        for one in requests(j, op="submit")
        if "given_up" in one and one["stamp"] and len(j.tasks[one["task"]].made("submit")) == 1
    )
    late["status"] = 201
    for read in j.tasks[late["task"]].made("read"):
        if read["t"] < late["t0"]:
            read.update(status=404, answer={}, type="application/problem+json")


@lie("S1", "S2", "C19", "C22", "R1")
def a_station_waits_for_witnesses_whenever_it_is_asked(j: Judge) -> None:
    for probe in requests(j, op="probe"):
        if probe["t"] < j.end and "forbidden" in probe:
            j.events.append({"t": probe["t0"] - 0.001, "ev": "start", "node": probe["at"]})
            probe.update(status=503, answer={"detail": "confirm the plan"}, type="application/problem+json")


@lie("O3")
def a_station_is_retired_after_a_refusal(j: Judge) -> None:
    last(requests(j, op="retire")).update(status=409)
    for look in requests(j, op="station"):
        look["answer"]["phase"] = "retired"


@lie("O4")
def a_retired_stations_task_waits_for_its_first_mirror(j: Judge) -> None:
    due = last(j.of["due"])
    due["t"] = j.tasks[due["task"]].saved_by


@lie("B2")
def nothing_is_wrong_with_a_belt_that_no_robot_visits(j: Judge) -> None:
    last(j.of["unserved"]).update(exit=0, problems=[])


@lie("C15")
def a_parcel_that_robots_could_fetch_is_given_up(j: Judge) -> None:
    rewrite(last(tasks(j, state="delivered")), state="undeliverable", reason="no_robot")


@lie("B4")
def a_rival_gets_a_token(j: Judge) -> None:
    j.events.append(last(j.of["grant"]) | {"robot": "robot-99"})


@lie("B15")
def a_fleet_that_stands_still_changes_its_mind(j: Judge) -> None:
    still = last(j.of["standstill"])
    j.events.append(last(one for one in j.of["view"] if one["t"] < still["t0"]) | {"t": still["t"] - 1})


@lie("S5")
def a_captured_robot_has_a_delivered_parcel_called_lost(j: Judge) -> None:
    task = last(t for t in tasks(j, state="delivered") if j.of["captured"])
    rewrite(task, state="undeliverable", reason="carrier_lost")


@lie("C29")
def a_tombstone_has_another_outcome(j: Judge) -> None:
    last(one for task in tasks(j) for one in task.tombstones)["answer"]["reason"] = "no_robot"


@lie("C30")
def a_fresh_scan_is_too_old(j: Judge) -> None:
    submit = last(one for one in requests(j, op="submit", command=None) if "scanned_at" in one["body"])
    submit.update(status=410, answer={"reason": "scanned_too_long_ago"})


@lie("C31")
def the_client_skips_outcomes_with_no_gap(j: Judge) -> None:
    last(one for one in j.of["followed"] if one["gaps"])["gaps"].clear()


@lie("C33")
def a_change_in_a_lift_is_put_off(j: Judge) -> None:
    last(requests(j, promise="C33"))["status"] = 503


@lie("C34")
def a_chute_that_crashed_with_a_permit_believes_the_robot(j: Judge) -> None:
    rewrite(
        j.tasks[last(j.of["crashed_with_a_permit"])["task"]], state="undeliverable", reason="carrier_lost"
    )


@lie("O16")
def a_sealed_task_stays_open(j: Judge) -> None:
    last(j.of["sealed"])
    for task in tasks(j):
        rewrite(task, state="waiting")


@lie("O17")
def the_preview_leaves_a_ledger_out(j: Judge) -> None:
    preview = last(one for one in j.of["command"] if one.get("seals"))
    preview["text"] = preview["text"].replace("of induct-0, ", "of ")


@lie("O18")
def an_outcome_does_not_come_back(j: Judge) -> None:
    returned = last(j.of["returned"])
    for read in requests(j, op="read", status=200):
        if read["t0"] > returned["t"]:
            read["answer"].update(state="undeliverable", reason="unconfirmed")


@lie("O19")
def an_export_has_another_outcome(j: Judge) -> None:
    last(row for row in last(j.of["export"])["rows"] if row["certain"]).update(state="cancelled", reason="no")


@lie("O20", "O22", "O27")
def a_command_that_must_not_succeed_does(j: Judge) -> None:
    for command in j.of["command"]:
        command["exit"] = 0 if "expect" in command else command["exit"]


@lie("O23")
def nothing_is_wrong_with_a_robot_that_never_ran(j: Judge) -> None:
    last(j.of["status"]).update(exit=0, problems=[])


@lie("O24")
def a_drained_robot_is_loaded(j: Judge) -> None:
    bar = last(j.of["barred"])
    j.events.append(last(j.of["lift"][:1]) | {"t": bar["t"] - 1, "robot": bar["robot"]})


@lie("O28")
def two_lost_disks_need_an_operator(j: Judge) -> None:
    episode = last(one for one in j.of["episode"] if one["kind"] == "disks are lost together")
    j.events.append({"t": episode["t"] - 0.001, "ev": "said_lost", "node": "induct-0"})


def report(paths: Sequence[Path]) -> int:
    """Exit status 1 if a promise is judged in these records, and no lie about it was found."""
    records = sorted((load(path) for path in paths), key=len)
    truths = [judged_record(events) for events in records]
    judged: Counter[str] = sum((truth.judged for truth in truths), Counter())
    caught: dict[str, str] = {}
    missed = []
    for promises, tell in LIES:
        left = {promise for promise in promises if judged[promise]}
        likely_first = sorted(
            zip(records, truths, strict=True), key=lambda pair: not any(pair[1].judged[p] for p in left)
        )
        for events, truth in likely_first:
            if not (left and truth.complete):
                continue
            liar = judged_record(copy.deepcopy(events))
            try:
                tell(liar)
            except LookupError:
                continue
            before = Counter(failure.promise for failure in truth.failures)
            after = Counter(
                one.promise for one in judged_record(sorted(liar.events, key=lambda e: e["t"])).failures
            )
            for promise in left & set(after - before):
                caught.setdefault(promise, tell.__name__.replace("_", " "))
                left.remove(promise)
        missed += [(promise, tell.__name__) for promise in left]
    for promise in IDS:
        print(
            f"{promise:5}"
            + (
                f"found: {caught[promise]}"
                if promise in caught
                else "MISSED"
                if judged[promise]
                else "not judged"
            )
        )
    for promise, name in missed:
        print(f"no failure of {promise} came of: {name.replace('_', ' ')}")
    print(f"{len(caught)} of {len(+judged)} checks found a lie")
    return int(len(caught) < len(+judged))
