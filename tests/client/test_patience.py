import json
import time

import httpx
import pytest

from skerry.client import Client, Unknown
from tests.known_issues import expect, known_issue


@known_issue(59, "the client looks at its patience only after it has tried every station")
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
    expect(sum(waits_s) <= 40, f"it took {sum(waits_s):.0f} s")
