import json
import logging
from types import SimpleNamespace

from skerry.runtime import logs


def test_a_flood_of_warnings_is_cut_short_and_hides_no_error(monkeypatch, capsys):
    clock = SimpleNamespace(monotonic=lambda: 0.0)
    monkeypatch.setattr(logs, "time", clock)
    monkeypatch.setattr(logging.root, "handlers", [])
    monkeypatch.setattr(logging.root, "level", logging.root.level)
    logs.log_as("induct-0")
    for _ in range(logs.LINES_A_MINUTE + 50):
        logs.log.warning("bad_request")
    logs.log.error("disk_corrupt")
    clock.monotonic = lambda: 60.0
    logs.log.warning("bad_request")

    lines = [json.loads(line) for line in capsys.readouterr().err.splitlines()]
    last = [(line["ev"], line.get("lines_dropped")) for line in lines[logs.LINES_A_MINUTE :]]
    assert last == [("disk_corrupt", 50), ("bad_request", None)]
