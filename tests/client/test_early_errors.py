"""After an early error, a copy of a robot's drain may still be on its way to the station."""

import json
from threading import current_thread
from types import SimpleNamespace

import httpx
import pytest

from skerry.client import Client
from skerry.model.errors import BadInput
from skerry.model.tasks import STAMP_HEADER, WRITE_LIFE_S


@pytest.mark.parametrize(("first", "waits"), [("reset", True), ("gateway", True), ("station", False)])
def test_the_next_station_is_asked_only_once_an_unanswered_drain_has_expired(
    tmp_path, monkeypatch, first, waits
):
    inducts = {"induct-0": "http://first", "induct-1": "http://second"}
    (tmp_path / "endpoints.json").write_text(json.dumps({"inducts": inducts, "token": "t"}))
    slept, asked_after, this_test = [], [], current_thread()

    def sleep(for_s):
        if current_thread() is this_test:
            slept.append(for_s)

    def answer(self, request, **more):
        if current_thread() is not this_test:  # it follows a stream that an earlier test has left open
            raise httpx.ConnectError("gone")
        asked_after.append(sum(slept))
        if request.url.host == "second":
            return httpx.Response(200, json={"detail": "done"}, headers={STAMP_HEADER: "s"})
        if first == "reset":
            raise httpx.ReadError("reset")
        return httpx.Response(
            503, json={"detail": ""}, headers={STAMP_HEADER: "s"} if first == "station" else {}
        )

    monkeypatch.setattr(httpx.Client, "send", answer)
    clock = SimpleNamespace(sleep=sleep, monotonic=lambda: 100.0 + sum(slept))
    monkeypatch.setattr("skerry.client.transport.time", clock)
    monkeypatch.setattr("skerry.client.connections.time", clock)
    with Client(tmp_path) as hub:
        hub.drain("robot-0")
    assert asked_after == [0, WRITE_LIFE_S * waits]


def test_an_endpoints_file_in_utf_16_is_refused_with_that_cause(tmp_path):
    """Bug 1325."""
    (tmp_path / "endpoints.json").write_text("{}", "utf-16")
    with pytest.raises(BadInput, match="not UTF-16"):
        Client(tmp_path)
