"""The site audit's checks of cutoffs, bystanders and refused batches tell true records from false ones."""

from datetime import UTC, datetime

import pytest

from audit.site.verdict import judged_record
from tests.audit.test_site_checks import NODES, RULES, line, request, shown


def at(t):
    return t and datetime.fromtimestamp(t, UTC).isoformat()


def parcel(name, saved, picked, cutoff=None, eject="eject-0", induct=0, **said):
    task = f"{name}#1@{induct}"
    terms = {"eject": eject, "priority": 0, "cutoff": at(cutoff)}
    answer = shown("waiting") | terms | {"uid": f"{task}/0"} | said
    lift = {"robot": "robot-0", "uid": answer["uid"]}
    return [
        request(saved, "submit", 201, answer, body=terms, task=task),
        line(picked, "lift", action="pick", at=f"induct-{induct}", **lift),
        line(picked + 5, "lift", action="drop", at=eject, **lift),
    ]


def broken(*parts):
    events = [
        line(0, "story", name="by hand", seed=0, about=[], began=0),
        line(0, "site", nodes=NODES, rules=RULES, hosts=1),
        line(1, "settled", t0=0, whole=True, judged=False),
        *(event for part in parts for event in part),
    ]
    judge = judged_record(sorted(events, key=lambda event: event["t"]))
    return {failure.promise for failure in judge.failures if failure.promise.startswith("N")}


BY_CUTOFFS = [line(900, "episode", t0=0, kind="parcels leave by their cutoffs", nodes=[])]


@pytest.mark.parametrize(
    ("cutoff", "later_cutoff", "promises"),
    [
        (None, 200, {"N2"}),
        (7200, 200, {"N2"}),
        (1, 200, {"N2"}),
        (200, 100, {"N2"}),
        (100, 200, set()),
        (None, 7200, set()),
        (None, 1, set()),
    ],
)
def test_no_parcel_leaves_before_a_more_urgent_one(cutoff, later_cutoff, promises):
    assert broken(BY_CUTOFFS, parcel("A", 2, 10, cutoff), parcel("B", 3, 20, later_cutoff)) == promises


@pytest.mark.parametrize(("turn", "promises"), [(63, {"N2"}), (64, set()), (65, {"N3"})])
def test_a_parcel_is_overtaken_64_times(turn, promises):
    urgent = [parcel(f"U{n}", 3, 10 + n, 200) for n in range(70)]
    assert broken(BY_CUTOFFS, parcel("A", 2, 9.5 + turn), *urgent) == promises


@pytest.mark.parametrize(
    ("cutoff", "expected", "at_risk"),
    [(100, 80, True), (100, 60, False), (100, None, True), (400, None, False), (None, 60, False)],
)
def test_a_warning_fits_the_expected_time(cutoff, expected, at_risk):
    assert broken(parcel("A", 2, 10, cutoff, expected_at=at(expected), at_risk=at_risk)) == set()
    assert broken(parcel("A", 2, 10, cutoff, expected_at=at(expected), at_risk=not at_risk)) == {"N4"}


@pytest.mark.parametrize(
    ("node", "during", "promises"),
    [
        ("eject-2", parcel("B", 100, 110), set()),
        ("eject-2", parcel("B", 100, 130), {"N6"}),
        ("eject-2", parcel("B", 35, 39, eject="eject-2"), set()),
        ("eject-2", parcel("B", 35, 45, eject="eject-2"), {"N6"}),
        ("induct-1", parcel("B", 100, 130), {"N7"}),
        ("induct-1", parcel("B", 100, 300, induct=1), set()),
    ],
)
def test_a_fault_delays_only_its_own_parcels(node, during, promises):
    fault = line(200, "episode", t0=30, kind="a fault stays where it is", nodes=[node])
    assert broken([fault], parcel("A", 2, 5), during) == promises


@pytest.mark.parametrize(("status", "promises"), [(201, set()), (200, {"N8"})])
def test_a_batch_that_was_turned_away_saved_nothing(status, promises):
    repeat, *lifts = parcel("A", 3, 10)
    detail = "the station is overloaded with batches, so it did nothing about this one: repeat it"
    refused = repeat | {"t0": 2, "t": 2.5, "status": 503, "answer": {"detail": detail}}
    assert broken([refused, repeat | {"status": status}], lifts) == promises
