"""A submission whose answer was lost, repeated as time passes. The station is scripted."""

import json
import time

import httpx
import pytest

from skerry.client import Client, Unknown
from skerry.model.tasks import NO_STAMP, POSITION_HEADER, STAMP_HEADER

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
