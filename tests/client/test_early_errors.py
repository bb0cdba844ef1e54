"""After an early error, a copy of a robot's drain may still be on its way to the station."""

import json
import time

import httpx
import pytest

from skerry.client import Client
from skerry.model.tasks import STAMP_HEADER, WRITE_LIFE_S


@pytest.mark.parametrize(("first", "waits"), [("reset", True), ("gateway", True), ("station", False)])
def test_the_next_station_is_asked_only_once_an_unanswered_drain_has_expired(
    tmp_path, monkeypatch, first, waits
):
    inducts = {"induct-0": "http://first", "induct-1": "http://second"}
    (tmp_path / "endpoints.json").write_text(json.dumps({"inducts": inducts, "token": "t"}))
    slept, asked_after = [], []

    def answer(self, request, **more):
        asked_after.append(sum(slept))
        if request.url.host == "second":
            return httpx.Response(200, json={"detail": "done"}, headers={STAMP_HEADER: "s"})
        if first == "reset":
            raise httpx.ReadError("reset")
        return httpx.Response(
            503, json={"detail": ""}, headers={STAMP_HEADER: "s"} if first == "station" else {}
        )

    monkeypatch.setattr(httpx.Client, "send", answer)
    monkeypatch.setattr(time, "sleep", slept.append)
    monkeypatch.setattr(time, "monotonic", lambda: 100.0 + sum(slept))
    with Client(tmp_path) as hub:
        hub.drain("robot-0")
    assert asked_after == [0, WRITE_LIFE_S * waits]
