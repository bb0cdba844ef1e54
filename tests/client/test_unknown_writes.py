"""What the client reports while a try of a write may still be on its way. The stations are scripted."""

import json

import httpx
import pytest
from click.testing import CliRunner

from skerry.cli import skerry
from skerry.client import Client, Refused, Unknown
from skerry.client.outcome_stream import ledger_outcomes
from skerry.model.errors import BadInput
from skerry.model.tasks import NOT_SAVED_SO_FAR

LOST, DOWN = httpx.ReadTimeout("timed out"), httpx.ConnectError("refused")


@pytest.fixture
def answers(monkeypatch):
    """By station: a status, an error, or a function of the request. The others are down."""
    script = {}

    def send(_, request, **__):
        answer = script.get(request.url.host, DOWN)
        answer = answer(request) if callable(answer) else answer
        if isinstance(answer, Exception):
            raise answer
        return answer if isinstance(answer, httpx.Response) else httpx.Response(answer, json={"detail": "no"})

    monkeypatch.setattr(httpx.Client, "send", send)
    return script


def list_stations(folder, *numbers):
    inducts = {f"induct-{number}": f"http://induct-{number}" for number in numbers}
    (folder / "endpoints.json").write_text(json.dumps({"inducts": inducts, "token": "t"}))


def station(name, *ledgers):
    held = [{"induct": induct, "replicas": replicas} for induct, replicas in ledgers]
    return httpx.Response(200, json={"name": name, "phase": "serving", "ledgers": held})


@pytest.fixture
def hub(tmp_path):
    list_stations(tmp_path, 0, 1, 2, 3)
    return Client(tmp_path, patience_s=0)


@pytest.mark.parametrize("unknown", [LOST, 503])
def test_one_station_s_refusal_does_not_speak_for_a_try_at_another(hub, answers, unknown):
    answers |= {"induct-0": unknown, "induct-1": 409}
    with pytest.raises(Unknown, match="induct-0"):
        hub.retire("induct-3")
    answers["induct-0"] = 409
    with pytest.raises(Refused):
        hub.retire("induct-3")


def test_a_try_that_was_never_sent_leaves_no_doubt(hub, answers):
    answers["induct-1"] = 409
    with pytest.raises(Refused):
        hub.retire("induct-3")


def test_a_repeated_call_remembers_the_tries_of_the_first(hub, answers):
    for now in ({"induct-1": LOST}, {"induct-0": 409, "induct-1": DOWN}, {"induct-3": station("induct-3")}):
        answers |= now
        with pytest.raises(Unknown):
            hub.retire("induct-3")
    answers |= {"induct-1": 409, "induct-3": DOWN}
    with pytest.raises(Refused):
        hub.retire("induct-3")


def test_a_refused_token_says_nothing_of_an_earlier_try(hub, answers):
    for answers["induct-0"] in (LOST, 401):
        with pytest.raises(Unknown):
            hub.submit("P", "induct-0", "eject-0")
    with pytest.raises(Refused, match="401"):
        hub.submit("Q", "induct-0", "eject-0")


@pytest.mark.parametrize("settled_by", ["its own 404", "its retirement"])
def test_a_mirror_s_404_does_not_speak_for_a_submission_that_may_yet_arrive(hub, answers, settled_by):
    replicas = ["induct-0", "induct-1"]

    def mirror(request):
        return station("induct-1", ("induct-0", replicas)) if request.url.path == "/v1/station" else 404

    answers |= {"induct-0": LOST, "induct-1": mirror}
    with pytest.raises(Unknown):
        hub.submit("P", "induct-0", "eject-0")
    with pytest.raises(Unknown):
        hub.task("P", "induct-0")
    assert hub.find("P", ["induct-0"]).unanswered == ["induct-0"]
    with pytest.raises(Refused, match="404"):
        hub.task("Q", "induct-0")

    if settled_by == "its own 404":
        answers["induct-0"] = 404
    else:
        replicas.remove("induct-0")
    with pytest.raises(Refused, match="404"):
        hub.task("P", "induct-0")


def test_a_search_goes_on_without_a_dead_station_but_does_not_say_that_there_is_no_task(hub, answers):
    task = {"id": "P", "induct": "induct-2", "eject": "eject-0", "state": "waiting", "attempt": 1, "uid": "P"}
    so_far = httpx.Response(503, json={"detail": NOT_SAVED_SO_FAR})
    answers |= {"induct-1": so_far, "induct-2": 404}
    hub.transport.patience_s = 3600
    assert hub.find("P", ["induct-0", "induct-2"]) == ([], ["induct-0"])
    answers["induct-2"] = httpx.Response(200, json=task)
    found = hub.find("P", ["induct-0", "induct-2"])
    assert (len(found.tasks), found.unanswered) == (1, [])


def test_a_station_that_is_removed_while_a_stream_waits_at_another_does_not_end_it(hub, answers, tmp_path):
    def slow(_):
        list_stations(tmp_path, 0, 2, 3)
        hub.reload()
        return LOST

    answers |= {"induct-0": slow, "induct-2": httpx.Response(200, text="")}
    assert list(ledger_outcomes(hub.transport, "induct-0", 0, follow=False)) == []
    with pytest.raises(BadInput, match="no such induct station"):
        hub.submit("P", "induct-1", "eject-0")


@pytest.mark.parametrize(
    "answer", [500, 502, 504, 408, 307, 202, httpx.Response(429, json={"message": "a gateway's limit"})]
)
def test_only_a_station_s_own_refusal_says_that_nothing_changed(hub, answers, answer, tmp_path):
    answers["induct-0"] = answer
    with pytest.raises(Unknown):
        hub.submit("P", "induct-0", "eject-0")
    words = ["submit", "P", "--induct", "induct-0", "--eject", "eject-0", "--patience", "0"]
    assert CliRunner().invoke(skerry, [*words, "--site", str(tmp_path)]).exit_code == 3
