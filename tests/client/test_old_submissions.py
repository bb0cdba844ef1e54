"""A submission whose answer was lost, repeated as time passes. The station keeps ended tasks for 100 s."""

import json
import time

import httpx
import pytest

from skerry.client import Client, Unknown
from skerry.model.tasks import RETENTION_HEADER

TASK = {"id": "a", "induct": "induct-0", "eject": "eject-0", "state": "waiting", "attempt": 1, "uid": "a/1"}


class Station:
    def __init__(self):
        self.now, self.posts, self.status = 0.0, 0, 503

    def send(self, request, **more):
        self.posts += request.method == "POST"
        body = TASK if self.status == 200 else {"detail": "no"}
        return httpx.Response(self.status, json=body, headers={RETENTION_HEADER: "100"})


@pytest.mark.parametrize(("at_s", "posts"), [(80, 3), (95, 2)])
def test_a_repeat_is_sent_only_while_the_station_must_remember_its_task(tmp_path, monkeypatch, at_s, posts):
    endpoints = {"inducts": {"induct-0": "http://127.0.0.1:1"}, "token": "t"}
    (tmp_path / "endpoints.json").write_text(json.dumps(endpoints))
    station = Station()
    with Client(tmp_path, patience_s=0) as hub, monkeypatch.context() as patch:
        patch.setattr(httpx.Client, "send", station.send)
        patch.setattr(time, "monotonic", lambda: station.now)
        for station.now in (0, 50):
            with pytest.raises(Unknown):
                hub.submit("a", "induct-0", "eject-0")
        station.now, station.status = at_s, 200
        assert (hub.submit("a", "induct-0", "eject-0").uid, station.posts) == ("a/1", posts)
        hub.submit("a", "induct-0", "eject-0", attempt=2)
        assert station.posts == posts + 1
