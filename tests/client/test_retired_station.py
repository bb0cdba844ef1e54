"""The client and the commands change the tasks of a retired station, on real processes. Bug 1188."""

import json

import pytest

from skerry.client import Client, Refused
from tests.runtime.bench import FOUR_INDUCTS, bench, eventually, skerry


def test_changes_find_the_heir_and_get_final_answers(tmp_path):
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS) as site, Client(site.folder, patience_s=60) as hub:
        site.start(*site.urls, "eject-0")
        site.await_ready()
        tasks = [hub.submit(barcode, "induct-0", "eject-0") for barcode in ("cancelled", "left")]
        hub.cancel("cancelled", "induct-0")
        site.kill("induct-0")
        hub.retire("induct-0")
        eventually(lambda: hub.task("left", "induct-0").ended)
        with Client(site.folder, patience_s=60) as other:
            cancelled, refused = other.cancel_many(tasks)
        assert (cancelled.state, refused.status) == ("cancelled", 409)
        with pytest.raises(Refused, match="409: induct-0 is retired"):
            hub.cancel("left", "induct-0")

        endpoints = json.loads((site.folder / "endpoints.json").read_text())
        del endpoints["inducts"]["induct-0"]  # as its removal does
        (tmp_path / "endpoints.json").write_text(json.dumps(endpoints))
        assert skerry("cancel", "cancelled", "--site", tmp_path, "--patience", 60).returncode == 0
