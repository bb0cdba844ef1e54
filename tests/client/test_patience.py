import json
import threading
import time
from contextlib import contextmanager

import httpx
import pytest

from skerry.client import Client, Unknown
from skerry.model.tasks import STAMP_HEADER


@contextmanager
def hub_of(folder, stations, answering=None):
    """Gives a client and its waits, whose sum is its clock. So it asks one station at a time, as at worst."""
    urls = {f"induct-{number}": f"http://127.0.0.1:{number + 1}" for number in range(stations)}
    (folder / "endpoints.json").write_text(json.dumps({"inducts": urls, "token": "t"}))
    waits_s, of_other_tests = [], set(threading.enumerate()) - {threading.current_thread()}

    def send(self, request, **more):
        if request.url.port == answering:
            return httpx.Response(200, json={"detail": "drained"}, headers={STAMP_HEADER: "a stamp"})
        waits_s.append(request.extensions["timeout"]["connect"])
        raise httpx.ConnectTimeout("packets vanish")

    def replace(owner, name, fake):
        real = getattr(owner, name)

        def call(*arguments, **more):
            return (real if threading.current_thread() in of_other_tests else fake)(*arguments, **more)

        patch.setattr(owner, name, call)

    with Client(folder, patience_s=10) as hub, pytest.MonkeyPatch.context() as patch:
        patch.setattr("skerry.client.race._SLOW_S", 600.0)
        replace(httpx.Client, "send", send)
        replace(time, "monotonic", lambda: sum(waits_s))
        if answering is None:
            replace(time, "sleep", waits_s.append)
        yield hub, waits_s


@pytest.mark.parametrize("call", [("task", "P-1", "induct-0"), ("drain", "robot-0")], ids=["read", "drain"])
def test_a_call_ends_soon_after_its_patience_though_forty_stations_are_silent(tmp_path, call):
    with hub_of(tmp_path, 40) as (hub, waits_s), pytest.raises(Unknown):
        getattr(hub, call[0])(*call[1:])
    assert sum(waits_s) <= 40, f"it took {sum(waits_s):.0f} s"


def test_a_repeated_call_goes_on_to_the_stations_for_which_there_was_no_time(tmp_path):
    with hub_of(tmp_path, 16, answering=16) as (hub, _):
        with pytest.raises(Unknown):
            hub.drain("robot-0")
        hub.drain("robot-0")
