"""A request acts on the task that the user named, in the order given. The stations are scripted."""

import json

import httpx
import pytest
from click.testing import CliRunner
from msgspec import convert

from skerry.cli import skerry
from skerry.client import Client, Redirection, Submission, Task, Unknown
from skerry.model.tasks import BATCH_TASKS, STAMP_HEADER
from tests.client.test_unknown_writes import LOST, answers, list_stations, station, task

__all__ = ["answers"]


@pytest.fixture
def hub(tmp_path):
    list_stations(tmp_path, 0, 1)
    return Client(tmp_path, patience_s=0)


def holding(name, status, body, changed):
    def answer(request):
        if request.url.path == "/v1/station":
            return station(name)
        if request.method == "POST":
            changed.append(request.url.params["uid"])
            return 409
        return httpx.Response(status, json=body, headers={STAMP_HEADER: "a stamp"})

    return answer


def run(folder, *words):
    return CliRunner().invoke(skerry, [*words, "--patience", "0", "--site", str(folder)])


@pytest.mark.parametrize("words", [["cancel", "P"], ["redirect", "P", "eject-1"]])
@pytest.mark.parametrize("newest", ["waiting", "picked_up", "delivered", "pruned"])
def test_a_command_means_the_newest_attempt_though_an_older_one_waits(hub, answers, tmp_path, words, newest):
    """Bug 1103."""
    changed, status, body = [], 200, task("induct-0", newest, 2) | {"earlier": [task("induct-0", "waiting")]}
    if newest == "pruned":
        status, body = 410, body | {"state": "delivered", "reason": None, "next_attempt": 3, "detail": "gone"}
    answers["induct-0"] = holding("induct-0", status, body, changed)
    assert run(tmp_path, *words, "--induct", "induct-0").exit_code == 1
    assert changed == ([] if newest == "pruned" else ["P#2@induct-0"])


@pytest.mark.parametrize("later", ["picked_up", "cancelled"])
def test_a_command_does_not_prefer_an_older_task_at_another_station(hub, answers, tmp_path, later):
    """Bug 1103."""
    changed = []
    for name, state in (("induct-0", "waiting"), ("induct-1", later)):
        answers[name] = holding(name, 200, task(name, state), changed)
    done = run(tmp_path, "cancel", "P")
    assert (done.exit_code, "Name one" in done.output, changed) == (2, True, [])


def batches_answered(status_of, sent):
    def answer(request):
        sent.append(tasks := json.loads(request.content)["tasks"])
        shown = {"detail": "no", "gone": None}
        each = [
            {**shown, "status": status, "task": task("induct-0", "waiting") if status < 300 else None}
            for status in map(status_of, tasks)
        ]
        return httpx.Response(200, json={"answers": each}, headers={STAMP_HEADER: "a stamp"})

    return answer


def test_no_batch_of_submissions_overtakes_a_task_that_ended_unknown(hub, answers):
    """Bug 1102."""
    last = str(BATCH_TASKS - 1)
    answers["induct-0"] = batches_answered(lambda one: 503 if one["id"] == last else 201, sent := [])
    results = hub.submit_many(Submission(str(one), "induct-0", "eject-0") for one in range(BATCH_TASKS + 1))
    assert (len(sent), list(map(type, results[-3:]))) == (1, [Task, Unknown, Unknown])


def test_no_redirect_overtakes_one_of_the_same_task_that_ended_unknown(hub, answers):
    p, q, r = (convert(task("induct-0", "waiting") | {"id": one, "uid": one}, Task) for one in "PQR")
    answers["induct-0"] = batches_answered(lambda one: 503 if one["eject"] == "eject-1" else 200, [])
    results = hub.redirect_many(
        [Redirection(p, "eject-1"), *(Redirection(one, "eject-2") for one in (q, p, r))]
    )
    assert list(map(type, results)) == [Unknown, Task, Unknown, Task]


def test_another_route_s_answer_settles_nothing_about_a_redirect(hub, answers):
    parcel = convert(task("induct-0", "waiting"), Task)
    for answers["induct-0"], eject, result in (
        (LOST, "eject-1", Unknown),
        (batches_answered(lambda _: 200, []), "eject-2", Task),
        (batches_answered(lambda _: 409, []), "eject-1", Unknown),
    ):
        assert isinstance(*hub.redirect_many([Redirection(parcel, eject)]), result)
