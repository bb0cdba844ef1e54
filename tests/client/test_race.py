"""Reads go to further stations while the first are silent, and writes never do."""

import json
import threading

import httpx
import pytest

from skerry.client import Client
from skerry.client.hub_cursor import HubCursor
from skerry.client.race import Race
from skerry.model.tasks import NOT_SAVED_SO_FAR, STAMP_HEADER

STATIONS = [f"induct-{number}" for number in range(8)]
TASK = {
    "id": "P",
    "induct": "induct-0",
    "eject": "eject-0",
    "state": "waiting",
    "attempt": 1,
    "uid": "P#1@0/ab",
}


@pytest.fixture
def end_of_test():
    yield (event := threading.Event())
    event.set()


@pytest.fixture
def hub(tmp_path, monkeypatch, end_of_test):
    """Its first three stations answer no request about tasks or nodes until the test is over."""
    endpoints = {"inducts": {name: f"http://{name}.invalid" for name in STATIONS}, "token": "t"}
    (tmp_path / "endpoints.json").write_text(json.dumps(endpoints))
    hub = Client(tmp_path)
    hub.writes = []

    def request(_, method, url, **more):
        url = httpx.URL(url)
        station, status, body = url.host.removesuffix(".invalid"), 200, {"detail": "done"}
        hub.writes += [station] * (method != "GET")
        if station in STATIONS[:3]:
            assert url.path == "/v1/station" or end_of_test.wait(60)
            raise httpx.ConnectTimeout("dark")
        if url.path == "/v1/station":
            body = {
                "name": station,
                "phase": "serving",
                "ledgers": [{"induct": station, "replicas": STATIONS[:6]}],
            }
        elif (whose := url.params.get("induct")) == "induct-0":
            body = TASK
        elif whose:
            status, body = (503, {"detail": NOT_SAVED_SO_FAR}) if whose in STATIONS[:3] else (404, body)
        return httpx.Response(status, json=body, headers={STAMP_HEADER: "1"})

    monkeypatch.setattr(httpx.Client, "request", request)
    return hub


def test_a_search_waits_for_no_dark_station_and_names_those_that_it_did_without(hub):
    found = hub.find("P")
    assert ([task.uid for task in found.tasks], found.unanswered) == ([TASK["uid"]], [])
    assert found.away == ("induct-1", "induct-2")


def test_a_write_goes_to_one_station_that_has_shown_that_it_answers(hub):
    hub.drain("robot-0")
    assert len(hub.writes) == 1 and hub.writes[0] in STATIONS[3:]


def test_a_result_that_has_lost_is_discarded_when_it_comes(end_of_test):
    discarded = threading.Event()
    race = Race(lambda station: station == "slow" and end_of_test.wait(60), ["slow", "quick"], ())
    assert next(iter(race)) == ("quick", False)
    race.discard_rest(lambda _: discarded.set())
    end_of_test.set()
    assert discarded.wait(60)


def test_a_cursor_tells_the_repeat_of_an_early_outcome_from_its_correction():
    text = "0:5"
    for position, reason, is_early, is_new in (
        (5, "unconfirmed", True, True),
        (5, "unconfirmed", True, False),
        (5, None, True, True),
        (5, None, True, False),
        (9, None, False, False),
    ):
        cursor = HubCursor(text)
        assert cursor.advance("induct-0", position, "P#1@0/ab", reason, is_early=is_early) is is_new
        text = str(cursor)
    assert text == "0:9"


def test_a_patient_race_asks_only_the_first_station():
    race = Race(lambda _: threading.Event().wait(0.4), ["busy", "mirror"], (), is_patient=lambda: True)
    assert next(iter(race)) == ("busy", False) and list(race.unasked) == ["mirror"]
