import json
import time

import httpx
import pytest

from skerry.client import Client, Unknown
from skerry.model.tasks import STAMP_HEADER


@pytest.mark.parametrize("call", [("task", "P-1", "induct-0"), ("drain", "robot-0")], ids=["read", "drain"])
def test_a_call_ends_soon_after_its_patience_though_forty_stations_are_silent(tmp_path, monkeypatch, call):
    urls = {f"induct-{number}": f"http://127.0.0.1:{number + 1}" for number in range(40)}
    (tmp_path / "endpoints.json").write_text(json.dumps({"inducts": urls, "token": "t"}))
    waits_s = []

    def time_out(self, request, **more):
        waits_s.append(request.extensions["timeout"]["connect"])
        raise httpx.ConnectTimeout("packets vanish")

    with Client(tmp_path, patience_s=10) as hub, monkeypatch.context() as patch, pytest.raises(Unknown):
        patch.setattr(httpx.Client, "send", time_out)
        patch.setattr(time, "sleep", waits_s.append)
        patch.setattr(time, "monotonic", lambda: sum(waits_s))
        getattr(hub, call[0])(*call[1:])
    assert sum(waits_s) <= 40, f"it took {sum(waits_s):.0f} s"


def test_a_repeated_call_goes_on_to_the_stations_for_which_there_was_no_time(tmp_path, monkeypatch):
    urls = {f"induct-{number}": f"http://127.0.0.1:{number + 1}" for number in range(16)}
    (tmp_path / "endpoints.json").write_text(json.dumps({"inducts": urls, "token": "t"}))
    waits_s = []

    def only_the_last_answers(self, request, **more):
        if request.url.port == len(urls):
            return httpx.Response(200, json={"detail": "drained"}, headers={STAMP_HEADER: "a stamp"})
        waits_s.append(request.extensions["timeout"]["connect"])
        raise httpx.ConnectTimeout("packets vanish")

    with Client(tmp_path, patience_s=10) as hub, monkeypatch.context() as patch:
        patch.setattr(httpx.Client, "send", only_the_last_answers)
        patch.setattr(time, "monotonic", lambda: sum(waits_s))
        with pytest.raises(Unknown):
            hub.drain("robot-0")
        hub.drain("robot-0")
