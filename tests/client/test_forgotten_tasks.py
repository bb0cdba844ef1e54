"""What clients, commands and the console are told once a live station has pruned a task."""

import json

import pytest
from click.testing import CliRunner

from skerry.cli import skerry as command_line
from skerry.client import Client, Gap, Gone, GoneTask
from tests.console.test_site_server import start_console
from tests.runtime.bench import bench, eventually

HOME, MIRROR = "induct-0", "induct-1"
MISSED = GoneTask(
    id="missed", induct=HOME, attempt=1, state="cancelled", reason=None, eject="eject-0", next_attempt=2
)


@pytest.fixture(scope="module")
def story(tmp_path_factory):
    """A follower has read "seen", at the mirror's own belt, and nothing of the other station."""
    with bench(tmp_path_factory.mktemp("pruned"), inducts=2, ejects=2) as site:
        site.start(HOME, MIRROR, "eject-0", "eject-1")
        site.await_ready()
        with Client(site.folder, patience_s=90) as hub:
            hub.cancel(hub.submit("seen", MIRROR, "eject-0").id, MIRROR)
            [(_, cursor)] = hub.outcomes(follow=False)
            hub.cancel(hub.submit("missed", HOME, "eject-0").id, HOME)
            site.kill(*(names := list(site.running)))
            with site.editing("site") as config:
                config["induct"]["retention_s"] = 1.0
            site.start(*names)
            eventually(lambda: site.insist("GET", "/v1/tasks/missed").status_code == 410)
            eventually(lambda: site.insist("GET", "/v1/tasks/seen", MIRROR).status_code == 410)
            yield site, hub, cursor


def test_every_route_tells_the_outcome_and_the_next_attempt(story):
    site, _, _ = story
    answers = [
        site.submit("missed"),
        site.insist("GET", "/v1/tasks/missed"),
        site.insist("GET", f"/v1/tasks/missed?induct={HOME}", MIRROR),
        site.insist("POST", "/v1/tasks/missed/cancel"),
        site.insist("POST", "/v1/tasks/missed/redirect", json={"eject": "eject-1"}),
        site.insist("PATCH", "/v1/tasks/missed", json={"priority": 1}),
    ]
    for answer in answers:
        assert (answer.status_code, answer.headers["content-type"]) == (410, "application/problem+json")
        assert answer.json().items() >= (vars(MISSED) | {"earlier": []}).items()
        assert "attempt 2" in answer.json()["detail"]


def test_the_client_raises_gone(story):
    _, hub, _ = story
    for call, more in ((hub.submit, ["eject-0"]), (hub.task, []), (hub.cancel, []), (hub.prioritise, [1])):
        with pytest.raises(Gone) as gone:
            call("missed", HOME, *more)
        assert (gone.value.status, gone.value.task) == (410, MISSED)
    found = hub.find("missed")
    assert (found, found.gone) == (([], []), (MISSED,))


def test_a_stream_raises_at_a_gap_and_goes_on_from_the_error_s_cursor(story):
    site, hub, cursor = story
    with pytest.raises(Gap) as gap:
        list(hub.outcomes(cursor, follow=False))
    assert gap.value.induct == HOME
    assert list(hub.outcomes(gap.value.cursor, follow=False)) == list(hub.outcomes(follow=False)) == []

    refusal = site.insist("GET", "/v1/outcomes?follow=false", headers={"Last-Event-ID": "1"})
    again = site.insist(
        "GET", "/v1/outcomes?follow=false", headers={"Last-Event-ID": refusal.json()["resume_after"]}
    )
    assert (refusal.status_code, again.status_code) == (410, 200)


@pytest.mark.parametrize(
    "words",
    [["status"], ["cancel"], ["redirect", "eject-1"], ["submit", "--induct", HOME, "--eject", "eject-0"]],
)
def test_a_command_says_how_it_ended(story, words):
    arguments = [words[0], "missed", *words[1:], "--site", str(story[0].folder), "--patience", "90"]
    done = CliRunner().invoke(command_line, arguments)
    assert done.exit_code == 1 and all(part in done.output for part in ("410", "cancelled", "attempt 2"))
    as_json = json.loads(CliRunner().invoke(command_line, [*arguments, "--json"]).output)
    assert (as_json["state"], as_json["next_attempt"]) == ("cancelled", 2)


def test_so_does_the_console(story):
    site, _, _ = story
    console, token = start_console(site), {"Authorization": f"Bearer {site.token}"}
    command = {"command": "cancel", "barcode": "missed", "induct": HOME, "attempt": 1}
    eventually(lambda: console.post("commands", json=command, headers=token).status_code == 410)
    assert "cancelled" in console.post("commands", json=command, headers=token).json()["detail"]
