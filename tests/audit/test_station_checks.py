"""The site audit's checks of evacuations, followers, batches and zones tell true records from false ones."""

import pytest

from tests.audit.test_site_checks import PICK, broken, lift, line, record, request, shown

DROP = lift(9, "drop", "eject-0")
PROBLEM = {"type": "application/problem+json"}


def evacuation(t, cancelled=(), in_doubt=(), exit=0, **notes):
    answer = {"cancelled": list(cancelled), "in_doubt": list(in_doubt)}
    status = {0: 200, 1: 409, 3: 0}[exit]
    return request(
        t, "evacuate", status, answer, node="induct-0", task=None, command=True, exit=exit, **notes
    )


def cancels(t, **notes):
    return evacuation(t, [shown("cancelled")], **notes)


def strangers(count):
    return [shown("waiting") | {"uid": f"Q{n}#1@0/0"} for n in range(count)]


@pytest.mark.parametrize(
    ("middle", "state", "promises"),
    [
        ([cancels(2.5, due=0), cancels(20, repeat=True)], "cancelled", set()),
        ([cancels(2.5), PICK], "cancelled", {"T1", "C9", "B10"}),
        ([cancels(2.5), request(5, "read", 200, shown("waiting"))], "cancelled", {"T1", "C8", "B10"}),
        ([evacuation(2.5, exit=3)], "cancelled", set()),
        ([evacuation(2.5, exit=3), PICK, DROP], "delivered", set()),
        ([evacuation(2.5, exit=1)], "cancelled", {"C9", "B10"}),
        ([evacuation(2.5, in_doubt=[shown("waiting")]), PICK, DROP], "delivered", set()),
        ([evacuation(2.5, in_doubt=[shown("waiting")])], "cancelled", {"C9", "B10"}),
        ([evacuation(2.5), PICK, DROP], "delivered", {"T2"}),
        ([cancels(2.5, due=1)], "cancelled", {"T3"}),
        ([cancels(2.5), evacuation(20, repeat=True)], "cancelled", {"T3"}),
    ],
)
def test_an_evacuation_is_judged_by_what_follows_it(middle, state, promises):
    assert broken(record(middle, state)) == promises


@pytest.mark.parametrize("count", [1, 2])
def test_no_more_parcels_on_a_belt_are_in_doubt_than_there_are_robots(count):
    events = record([PICK, DROP, evacuation(85, in_doubt=strangers(count))], "delivered")
    assert ("T2" in broken(events)) == (count > 1)


def printed(t):
    return line(t, "printed", at="skerry outcomes", answer=shown("delivered"))


def mirrored(t, early=False, **fields):
    answer = shown("delivered") | {"induct": "induct-0"} | fields
    return line(t, "mirrored", at="induct-1", id="1", early=early, answer=answer)


def outage(promise="T10"):
    return line(40, "episode", t0=4, kind="hosts are silent", nodes=["induct-0"], promise=promise)


def followed(middle):
    events = record([PICK, DROP, *middle], "delivered")
    for one in events:
        if one["ev"] == "outcome":
            one["id"], one["answer"]["induct"] = "1", "induct-0"
    return broken(events)


@pytest.mark.parametrize(
    ("middle", "promises"),
    [
        ([printed(19), mirrored(11), outage()], set()),
        ([printed(21), mirrored(11), outage()], {"T4"}),
        ([printed(11), printed(50), mirrored(11)], {"T5"}),
        ([mirrored(11)], {"T5"}),
        ([printed(11), mirrored(11), line(12, "follower_ended", exit=3)], {"T5"}),
        ([printed(11)], {"T6"}),
    ],
)
def test_followers_get_each_outcome_once_and_in_time(middle, promises):
    assert followed(middle) == promises


@pytest.mark.parametrize("early", [False, True])
def test_only_an_early_outcome_may_have_the_id_of_another(early):
    assert ("T6" in followed([printed(11), mirrored(11), mirrored(12, early, uid="Q#1@0/0")])) != early


SAVED, REFUSED = {"status": 201, "task": {"id": "P"}}, {"status": 422}


@pytest.mark.parametrize(
    "answers", [[SAVED, REFUSED], [REFUSED, SAVED], [SAVED], [REFUSED, REFUSED], [SAVED, SAVED]]
)
def test_a_batch_has_each_task_s_own_answer_in_order(answers):
    body = {"tasks": [{"id": "P"}, {"id": "BAD"}]}
    batch = request(2, "batch", 200, {"answers": answers}, body=body, bad="BAD", task=None)
    assert followed([batch]) == (set() if answers == [SAVED, REFUSED] else {"T7"})


def test_a_cancel_in_a_batch_holds_like_any_other():
    assert followed([request(2.5, "cancel", 200, {}, in_batch=True)]) == {"T8", "C9", "B10"}


@pytest.mark.parametrize(
    ("status", "took_s", "promises"), [(200, 1, set()), (200, 3, {"T9"}), (0, 1, {"T9"})]
)
def test_the_client_s_read_does_not_wait_for_a_silent_station(status, took_s, promises):
    read = request(20, "read", status, {}, command=True, exit=0) | {"t": 20 + took_s}
    assert followed([printed(11), mirrored(11), read, outage()]) == promises


@pytest.mark.parametrize(
    ("t", "at", "promises"), [(20, "induct-1", {"T10"}), (6, "induct-1", set()), (20, "induct-0", set())]
)
def test_a_zone_s_loss_stops_no_other_station(t, at, promises):
    middle = [line(4, "unsettled"), printed(11), mirrored(11), request(t, "read", 503, {}, at=at, **PROBLEM)]
    assert followed([*middle, outage()]) == promises


@pytest.mark.parametrize("promise", ["T11", "D5"])
def test_a_lost_task_breaks_what_its_story_is_about(promise):
    events = record([PICK, DROP, request(20, "read", 404, {}, **PROBLEM)], "delivered")
    events[0]["about"] = [promise]
    assert broken(events) == {"B1", "B10", promise}


@pytest.mark.parametrize(("times", "promises"), [([21, 25], set()), ([21, 27], {"T12"}), ([21, 19], {"T12"})])
def test_each_station_gets_a_plan_soon_after_the_first(times, promises):
    adopted = [line(t, "adopted", node=node) for t, node in zip(times, ("induct-0", "eject-0"), strict=True)]
    assert followed([*adopted, line(30, "episode", t0=20, kind="a plan is passed on", nodes=[])]) == promises
