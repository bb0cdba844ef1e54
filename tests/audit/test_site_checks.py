"""The site audit's checks pass a small true record, and find lies in it."""

import json

import pytest

from audit.site import falsify
from audit.site.verdict import judged_record, report

TASK, UID = "P#1@0", "P#1@0/0"
RULES = {"queue": 4, "retention_s": 3600, "give_up_s": 50}
NODES = ["induct-0", "eject-0", "robot-0"]


def line(t, ev, **fields):
    return {"t": t, "ev": ev, **fields}


def shown(state, reason=None):
    return {
        "uid": UID,
        "state": state,
        "reason": reason,
        "eject": "eject-0",
        "priority": 0,
        "cutoff": None,
        "robot": None,
    }


def request(t, op, status, answer, **fields):
    how = {
        "at": "induct-0",
        "method": "GET",
        "path": "/v1/tasks",
        "type": None,
        "task": TASK,
        "newest": False,
    }
    return line(t + 0.01, "http", t0=t, op=op, status=status, answer=answer, **how | fields)


def lift(t, action, at):
    return line(t, "lift", robot="robot-0", action=action, uid=UID, at=at)


def record(middle, *outcome):
    """One task is saved, `middle` happens, and the task ends with that outcome."""
    events = [
        line(0, "story", name="by hand", seed=0, about=[]),
        line(0, "site", nodes=NODES, rules=dict(RULES), hosts=1),
        line(1, "settled", t0=0, whole=True, judged=False),
        request(2, "submit", 201, shown("waiting"), body={"eject": "eject-0", "priority": 0}),
        *middle,
        line(80, "outcome", at="induct-0", answer=shown(*outcome)),
        line(90, "last_look"),
        request(91, "read", 200, shown(*outcome)),
        line(92, "listing", induct="induct-0", uids=[UID]),
        line(93, "end", disk_bytes={}, log_lines=[]),
    ]
    return sorted(events, key=lambda event: event["t"])


def delivery():
    return record([lift(3, "pick", "induct-0"), lift(9, "drop", "eject-0")], "delivered")


def broken(events):
    return {failure.promise for failure in judged_record(sorted(events, key=lambda e: e["t"])).failures}


def test_a_true_record_breaks_no_promise():
    assert broken(delivery()) == set()


@pytest.mark.parametrize(
    ("promise", "lie"),
    [
        ("B1", falsify.all_mirrors_forget_on_bad_disks),
        ("B2", falsify.a_task_never_ends),
        ("B3", falsify.a_second_robot_picks_a_parcel_up),
        ("C6", falsify.a_parcel_goes_down_another_chute),
        ("C7", falsify.a_delivered_parcel_is_called_lost),
        ("C8", falsify.an_ended_task_is_open_again),
        ("C8", falsify.an_outcome_gets_another_time),
        ("C14", falsify.a_delivered_parcel_is_called_unconfirmed),
        ("C20", falsify.the_stream_misses_an_outcome),
        ("C21", falsify.a_page_misses_a_task),
    ],
)
def test_a_lie_is_found(promise, lie):
    judge = judged_record(delivery())
    lie(judge)
    assert promise in broken(judge.events)


def stop(t, node="robot-0"):
    return line(t, "pause", node=node)


def go_on(t, node="robot-0"):
    return line(t, "resume", node=node)


PICK = lift(3, "pick", "induct-0")
AGREED = line(3, "transfer", task=TASK, robot="robot-0", station="induct-0")
NO_DECK = line(6, "disk", node="robot-0", kind="empty", whole_state=True)
NO_DISK = line(6, "disk", node="robot-0", kind="empty")


@pytest.mark.parametrize(
    ("middle", "excused"),
    [
        pytest.param([PICK, stop(3.5)], True, id="it stops in the lift for good"),
        pytest.param([AGREED, stop(3)], True, id="it agrees, and stops for good"),
        pytest.param([PICK, stop(3.5), NO_DECK, go_on(7)], True, id="it is back with no record"),
        pytest.param([PICK, stop(3.5), NO_DISK, go_on(7)], False, id="it is back with its deck's file"),
        pytest.param([PICK, stop(3.5), go_on(70)], False, id="it is back before the outcome"),
        pytest.param([PICK, stop(5)], False, id="it stops after the lift"),
        pytest.param([PICK, stop(5), NO_DECK, go_on(7)], False, id="it loses its record after the lift"),
        pytest.param([PICK, stop(3.5, "induct-0"), go_on(79.5, "induct-0")], False, id="the station stops"),
        pytest.param([stop(3)], False, id="it stops in no transfer"),
    ],
)
def test_unconfirmed_is_excused_only_where_nobody_can_know(middle, excused):
    assert ("C14" not in broken(record(middle, "undeliverable", "unconfirmed"))) == excused


PROBLEM = {"type": "application/problem+json"}
WAITING = "waiting for eject-0 to confirm the plan"


@pytest.mark.parametrize(
    ("t", "detail", "repeat", "found"),
    [
        (21, WAITING, 413, set()),
        (21, WAITING, 0, {"R1"}),
        (21, WAITING, 404, {"R1"}),
        (21, "something else", 413, {"R1"}),
        (31, WAITING, 413, {"R1"}),
    ],
)
def test_a_refusal_may_be_put_off_only_while_a_new_start_waits_for_witnesses(t, detail, repeat, found):
    probe = {"task": None, "promise": "R1", "expect": [413], "forbidden": "Q", **PROBLEM}
    events = [
        line(20, "start", node="induct-0"),
        request(t, "probe", 503, {"detail": detail}, **probe),
        line(30, "settled", t0=25, whole=True, judged=True, trouble=None),
        request(35, "probe", repeat, {}, **probe),
    ]
    assert broken(delivery() + events) == found


@pytest.mark.parametrize(
    ("t", "stamp", "found"), [(1.5, None, {"C18", "B10"}), (2.5, "1", {"C18", "B10"}), (2.5, None, set())]
)
def test_only_a_bare_write_that_follows_another_request_may_get_428(t, stamp, found):
    fields = {"body": {"eject": "eject-0", "priority": 0}, "type": "application/problem+json"}
    assert broken([*delivery(), request(t, "submit", 428, {}, stamp=stamp, **fields)]) == found


@pytest.mark.parametrize(
    ("read", "sent_anew", "late", "found"),
    [(404, False, 201, True), (404, False, 412, False), (503, False, 201, False), (404, True, 201, False)],
)
def test_a_late_copy_may_not_save_a_task_that_a_mirror_has_denied(read, sent_anew, late, found):
    write = {"task": "Q#1@0", "stamp": "1", "body": {}, **PROBLEM}
    events = [
        request(11, "read", read, {}, task="Q#1@0", at="induct-1", **PROBLEM),
        *[request(12, "submit", 0, {}, **write)] * sent_anew,
        request(13, "submit", late, {}, given_up=10, **write),
    ]
    assert ("C17" in broken(delivery() + events)) == found


@pytest.mark.parametrize(
    ("statuses", "phase", "found"),
    [
        ([503, 409], "retired", {"O3"}),
        ([503, 409], "serving", set()),
        ([503, 503], "retired", set()),
        ([409, 503], "retired", set()),
    ],
)
def test_a_station_is_not_retired_after_a_refusal(statuses, phase, found):
    events = [
        request(10 + n, "retire", status, {}, task=None, node="induct-5", **PROBLEM)
        for n, status in enumerate(statuses)
    ]
    events.append(request(20, "station", 200, {"phase": phase}, task=None, at="induct-5"))
    assert broken(delivery() + events) == found


OLD_DECK = line(20, "disk", node="robot-0", kind="old", deck=True)


@pytest.mark.parametrize(
    ("first", "between", "found"),
    [("eject-0", [OLD_DECK], False), ("eject-0", [], True), ("reject", [OLD_DECK], True)],
)
def test_nothing_falls_from_a_deck_that_only_an_old_file_shows_as_loaded(first, between, found):
    middle = [PICK, lift(9, "drop", first), *between, lift(30, "drop", "eject-0")]
    assert ("C6" in broken(record(middle, "delivered"))) == found


@pytest.mark.parametrize(
    ("status", "problems", "found"), [(1, ["old", "new"], set()), (1, ["old"], {"B2"}), (0, ["new"], {"B2"})]
)
def test_a_belt_that_no_robot_visits_is_a_new_problem(status, problems, found):
    belt = line(
        70, "unserved", t0=2, station="induct-0", exit=status, problems=problems, problems_before=["old"]
    )
    assert broken([*delivery(), belt]) == found


@pytest.mark.parametrize(("t", "found"), [(79, {"O4"}), (81, set())])
def test_an_outcome_that_is_due_has_come(t, found):
    assert broken([*delivery(), line(t, "due", t0=2, promise="O4", task=TASK, why="")]) == found


@pytest.mark.parametrize(("since", "station", "found"), [(5, 0, False), (30, 0, True), (5, 1, True)])
def test_no_robot_is_true_only_of_a_belt_that_robots_were_kept_from(since, station, found):
    away = line(85, "episode", t0=since, kind="no robot comes", nodes=[f"induct-{station}"])
    events = record([away], "undeliverable", "no_robot")
    events[1]["rules"]["no_robot_s"] = 70
    assert ("C15" in broken(events)) == found


@pytest.mark.parametrize(("lost_at", "found"), [(3.5, False), (6, True)])
def test_a_parcel_stays_on_its_belt_if_the_decks_file_is_lost_in_its_lift(lost_at, found):
    refusal = request(10, "submit", 429, {}, task="Q#1@0", retry_after="1", **PROBLEM)
    events = record([PICK, OLD_DECK | {"t": lost_at}, refusal], "undeliverable", "unconfirmed")
    events[1]["rules"]["queue"] = 1
    assert ("C5" in broken(events)) == found


@pytest.mark.parametrize(("was_open", "found"), [(False, set()), (True, {"B9"})])
def test_a_node_with_no_descriptors_must_answer_on_the_connections_that_it_has(was_open, found):
    events = [
        line(20, "descriptors", node="induct-0", taken=True),
        request(25, "read", 0, {}, was_open=was_open),
        line(30, "descriptors", node="induct-0", taken=False),
    ]
    assert broken(delivery() + events) == found


@pytest.mark.parametrize(("until", "found"), [(24, set()), (26, {"C25"})])
def test_a_station_that_can_save_may_not_put_an_answer_off(until, found):
    events = [
        line(19, "unsettled"),
        request(25, "read", 503, {}, task="Q#1@0", **PROBLEM),
        line(27, "could_save", t0=20, until=until, station="induct-0"),
    ]
    assert broken(delivery() + events) == found


@pytest.mark.parametrize(
    ("interrupted", "refused_at", "found"), [(True, 6.2, False), (True, 6.6, True), (False, 6.2, True)]
)
def test_a_lift_begins_anew_if_its_robot_is_killed_in_it(interrupted, refused_at, found):
    middle = [
        PICK,
        line(3.9, "kill", node="robot-0", dead_by=3.9),
        *[line(3.9, "pick_interrupted", robot="robot-0", uid=UID)] * interrupted,
        line(5, "started", node="robot-0"),
        request(refused_at, "submit", 429, {}, task="Q#1@0", retry_after="1", **PROBLEM),
        lift(9, "drop", "eject-0"),
    ]
    events = record(middle, "delivered")
    events[1]["rules"]["queue"] = 1
    assert ("C5" in broken(events)) == found


def test_a_kill_does_not_undo_a_lift_that_has_had_the_time_to_end():
    middle = [
        PICK,
        line(5, "kill", node="robot-0", dead_by=5),
        line(5, "pick_interrupted", robot="robot-0", uid=UID),
        request(6, "submit", 429, {}, task="Q#1@0", retry_after="1", **PROBLEM),
        line(7, "started", node="robot-0"),
        lift(9, "drop", "eject-0"),
    ]
    events = record(middle, "delivered")
    events[1]["rules"]["queue"] = 1
    assert "C5" in broken(events)


@pytest.mark.parametrize(
    ("lost", "t", "stamp", "found"),
    [
        ("induct-0", 30, None, False),
        ("induct-0", 30, "1", True),
        ("induct-0", 10, None, True),
        ("induct-0", 621, None, True),
        ("induct-1", 30, None, True),
    ],
)
def test_any_bare_write_may_get_428_for_ten_minutes_after_its_station_has_said_lost(lost, t, stamp, found):
    events = [
        line(20, "said_lost", node=lost),
        request(t, "submit", 428, {}, task="Q#1@0", stamp=stamp, body={}, **PROBLEM),
    ]
    assert ("C18" in broken(delivery() + events)) == found


def test_no_station_may_deny_a_retained_task():
    events = [
        *delivery(),
        line(0.5, "start", node="induct-6"),
        request(100, "read", 404, {}, at="induct-6", **PROBLEM),
    ]
    events[1]["rules"]["retention_s"] = 200
    assert "R2" in broken(events)


GRANT = line(4, "grant", robot="robot-0", uid=UID, token="a")


@pytest.mark.parametrize(
    ("events", "found"),
    [
        ([GRANT, GRANT], False),
        ([GRANT, GRANT | {"token": "b"}], True),
        ([GRANT, GRANT | {"robot": "robot-1"}], True),
        ([GRANT | {"robot": "robot-1"}], True),
        ([GRANT, GRANT | {"uid": "Q#1@0/0"}], True),
        ([line(5, "asked_again", robot="robot-0", uid=UID, answered=False)], True),
    ],
)
def test_a_task_has_one_token_which_only_its_carrier_gets(events, found):
    assert ("B4" in broken(delivery() + events)) == found


@pytest.mark.parametrize(("t", "claimant", "found"), [(11, 0, False), (11, 1, True), (25, 0, True)])
def test_the_views_of_a_fleet_that_stands_still_are_the_same_and_stay(t, claimant, found):
    events = [
        line(10, "view", node="robot-0", key=1, claimant=0),
        line(t, "view", node="induct-0", key=1, claimant=claimant),
        line(30, "standstill", t0=20, nodes=["induct-0", "robot-0"]),
    ]
    assert ("B15" in broken(delivery() + events)) == found


@pytest.mark.parametrize("captured", [False, True])
def test_a_false_outcome_beside_a_captured_robot_breaks_that_promise_too(captured):
    middle = [PICK, lift(9, "drop", "eject-0"), *[line(1, "captured", node="robot-0")] * captured]
    assert ("S5" in broken(record(middle, "undeliverable", "carrier_lost"))) == captured


GONE = {"id": "P", "induct": "induct-0", "attempt": 1, "next_attempt": 2} | shown("delivered")
del GONE["uid"]


@pytest.mark.parametrize(
    ("t", "status", "answer", "found"),
    [
        (300, 410, GONE, set()),
        (100, 410, GONE, {"B1", "R2"}),
        (300, 404, {}, {"B1"}),
        (300, 410, GONE | {"state": None, "reason": "written_off"}, {"B1"}),
        (300, 410, GONE | {"state": "cancelled"}, {"C29"}),
        (300, 410, GONE | {"eject": "eject-1"}, {"C29"}),
        (300, 410, GONE | {"next_attempt": 1}, {"C29"}),
    ],
)
def test_a_pruned_task_has_to_get_a_true_410_and_not_too_soon(t, status, answer, found):
    events = [*delivery(), request(t, "read", status, answer, **PROBLEM)]
    events[1]["rules"]["retention_s"] = 200
    assert broken(events) - {"B10"} == found


@pytest.mark.parametrize(
    ("is_streamed", "gap_at", "found"),
    [(False, 300, set()), (False, 100, {"C20", "C31"}), (True, 300, {"C31"})],
)
def test_only_a_gap_excuses_the_stream_and_only_a_missed_outcome_a_gap(is_streamed, gap_at, found):
    events = [event for event in delivery() if is_streamed or event["ev"] != "outcome"]
    events[1]["rules"]["retention_s"] = 200
    assert broken([*events, line(gap_at, "gap", at="induct-0", induct="induct-0")]) - {"B10"} == found


@pytest.mark.parametrize(("streamed_at", "found"), [(301, False), (299, True)])
def test_but_not_for_an_outcome_that_the_stream_had_already_passed(streamed_at, found):
    events = [event for event in delivery() if event["ev"] != "outcome"]
    events[1]["rules"]["retention_s"] = 200
    later, body = {"uid": UID.replace("P", "Q", 1)}, {"eject": "eject-0", "priority": 0}
    events += [
        request(250, "submit", 201, shown("waiting") | later, body=body, task=TASK.replace("P", "Q", 1)),
        line(streamed_at, "outcome", at="induct-0", answer=shown("cancelled") | later),
        line(300, "gap", at="induct-0", induct="induct-0"),
    ]
    assert ("C20" in broken(events)) == found


def write_off(t, seals="induct-0"):
    """induct-1 dies, and is written off."""
    words = {"arguments": ["retire", "induct-1", "--accept-loss"], "text": f"seals the ledgers of {seals}:"}
    return [
        line(t, "kill", node="induct-1"),
        line(t + 2, "command", t0=t + 1, change="retire", node="induct-1", exit=0, **words),
        line(t + 4, "settled", t0=t + 3, whole=True, judged=False),
    ]


@pytest.mark.parametrize(
    ("middle", "excused"),
    [
        pytest.param(write_off(20), True, id="it was open at the seal"),
        pytest.param(write_off(20, "induct-2"), False, id="another ledger was sealed"),
        pytest.param(write_off(-10), False, id="it was saved in the next volume"),
        pytest.param(write_off(85), False, id="it had ended before"),
    ],
)
def test_a_seal_excuses_only_the_tasks_that_it_found_open(middle, excused):
    assert ("C14" not in broken(record(middle, "undeliverable", "unconfirmed"))) == excused


DOUBT, SURE = shown("undeliverable", "unconfirmed"), shown("undeliverable", "induct_retired")


@pytest.mark.parametrize(
    ("reads", "found"),
    [
        pytest.param([(30, DOUBT), (40, SURE)], False, id="it comes back"),
        pytest.param([(30, DOUBT), (40, SURE), (50, DOUBT)], True, id="it goes again"),
        pytest.param([(10, SURE), (30, DOUBT)], True, id="all had noted it"),
    ],
)
def test_a_seal_takes_back_no_outcome_that_its_survivors_knew(reads, found):
    middle = [*write_off(20), *(request(t, "read", 200, answer) for t, answer in reads)]
    assert ("C8" in broken(record(middle, "undeliverable", "induct_retired"))) == found


@pytest.mark.parametrize(
    ("status", "ended_at", "excused"), [(200, 70, True), (412, 70, False), (200, 20, False)]
)
def test_only_a_lasting_drain_excuses_an_interrupted_loading(status, ended_at, excused):
    middle = [
        AGREED,
        stop(3),
        request(5, "drain", status, {}, task=None, node="robot-0", on=True, **PROBLEM),
        go_on(10),
        request(ended_at, "read", 200, DOUBT),
    ]
    assert ("C14" not in broken(record(middle, "undeliverable", "unconfirmed"))) == excused


@pytest.mark.parametrize(
    ("status", "starved_at", "exit"), [(200, 20, 0), (503, 20, 3), (503, 5, 1), (404, 20, 1)]
)
def test_starvation_is_no_pass_and_hides_no_wrong_answer(tmp_path, status, starved_at, exit):
    read = request(21, "read", status, shown("delivered") if status == 200 else {}, **PROBLEM)
    events = [*delivery(), read, line(starved_at, "starved", t0=starved_at - 1)]
    (path := tmp_path / "record.jsonl").write_text("\n".join(map(json.dumps, events)))
    assert report([path]) == exit
