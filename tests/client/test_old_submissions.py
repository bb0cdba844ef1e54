"""A submission whose answer was lost, repeated as time passes. The station is scripted."""

import json
import time

import httpx
import pytest

from skerry.client import Client, Refused, Unknown
from skerry.model.tasks import MAY_BE_FORGOTTEN, NO_STAMP, POSITION_HEADER, STAMP_HEADER

TASK = {"id": "a", "induct": "induct-0", "eject": "eject-0", "state": "waiting", "attempt": 1, "uid": "a/1"}


class Station:
    """Its position is the time."""

    def __init__(self):
        self.now, self.status, self.positions = 0, 503, []

    def send(self, request, **more):
        status = 412 if request.headers[STAMP_HEADER] == NO_STAMP else self.status
        if status != 412:
            self.positions.append(int(request.headers[POSITION_HEADER]))
        headers = {STAMP_HEADER: "stamp", POSITION_HEADER: str(self.now)}
        return httpx.Response(status, json=TASK if status == 200 else {"detail": "no"}, headers=headers)


def test_every_try_has_a_position_from_shortly_before_the_first(tmp_path, monkeypatch):
    endpoints = {"inducts": {"induct-0": "http://127.0.0.1:1"}, "token": "t"}
    (tmp_path / "endpoints.json").write_text(json.dumps(endpoints))
    station = Station()
    with Client(tmp_path, patience_s=0) as hub, monkeypatch.context() as patch:
        patch.setattr(httpx.Client, "send", station.send)
        patch.setattr(time, "monotonic", lambda: station.now)
        for station.now in (1, 50):
            with pytest.raises(Unknown):
                hub.submit("a", "induct-0", "eject-0")
        station.now, station.status = 95, 200
        assert hub.submit("a", "induct-0", "eject-0").uid == "a/1"
        for station.now, attempt in ((100, 2), (5000, 3)):
            hub.submit("a", "induct-0", "eject-0", attempt=attempt)
    assert station.positions == [1, 1, 1, 95, 5000]


class ForgetfulStation(Station):
    """It has forgotten every task from before `horizon`."""

    horizon, is_down, saved = 0, False, 0

    def send(self, request, **more):
        if self.is_down:
            raise httpx.ConnectError("refused")
        headers = {STAMP_HEADER: "stamp", POSITION_HEADER: str(self.now)}
        if request.method == "GET":
            return httpx.Response(404, json={"detail": "no such task"}, headers=headers)
        if int(request.headers.get(POSITION_HEADER, self.now)) < self.horizon:
            return httpx.Response(503, json={"detail": MAY_BE_FORGOTTEN}, headers=headers)
        status = 412 if request.headers[STAMP_HEADER] == NO_STAMP else self.status
        self.saved += status == 200
        return httpx.Response(status, json=TASK if status == 200 else {"detail": "no"}, headers=headers)


@pytest.fixture
def station(monkeypatch):
    station = ForgetfulStation()
    monkeypatch.setattr(httpx.Client, "send", station.send)
    monkeypatch.setattr(time, "monotonic", lambda: station.now)
    return station


@pytest.fixture
def hub(tmp_path):
    endpoints = {"inducts": {"induct-0": "http://127.0.0.1:1"}, "token": "t"}
    (tmp_path / "endpoints.json").write_text(json.dumps(endpoints))
    with Client(tmp_path, patience_s=0) as hub:
        yield hub


def test_a_first_try_is_never_too_old(hub, station):
    station.status = 200
    hub.submit("a", "induct-0", "eject-0")
    station.now = station.horizon = 20
    hub.submit("b", "induct-0", "eject-0")


def test_a_repeat_stays_old_after_a_404_and_a_try_that_was_never_sent(hub, station):
    with pytest.raises(Unknown):
        hub.submit("a", "induct-0", "eject-0")
    station.now, station.horizon, station.status = 5000, 1000, 200
    with pytest.raises(Refused):
        hub.task("a", "induct-0")
    for station.is_down in (True, False):
        with pytest.raises(Unknown):
            hub.submit("a", "induct-0", "eject-0")
    assert not station.saved
