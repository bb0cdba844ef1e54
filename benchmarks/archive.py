"""The archive's commands on a file that holds 120 days of Hallbrook's peak.

    python -m benchmarks.archive [PARCELS [INTAKE_S]]

It fills a file in the temporary folder by SQL, with 35 million parcels by default, and deletes it afterwards.
It times `skerry trace` and `skerry report` as whole processes, each with the file out of the page cache, and
checks their answers. Then `skerry archive` follows 40 scripted stations into that file: first at 100 times
Hallbrook's peak, and then through a backlog, as fast as it can.
"""

import csv
import os
import random
import shutil
import sqlite3
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

from skerry.archive.file import now_ms, time_of
from skerry.archive.retention import DAY_MS
from skerry.archive.writer import Batch, writing
from tests.archive.records import query
from tests.archive.scripted_hub import ScriptedHub, scripted_hub
from tests.runtime.bench import ENV, SKERRY, eventually, skerry

STATIONS = 40
PEAK_AN_HOUR = 12_000
BACKLOG = 200_000
_ROOM_BYTES = 350  # for each parcel, with the sort that builds an index
_SPREAD, _BARCODES = 61_803_398_877, 10**11  # neighbours in time are far apart in the index

_FILL = f"""
WITH RECURSIVE numbers(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n + 1 < :parcels)
INSERT INTO tasks (barcode, uid_tail, attempt, induct, eject, destination, priority, state, reason, robot,
                   cutoff_ms, saved_ms, picked_up_ms, ended_ms, archived_ms, at_ms)
SELECT printf('%018d', n * {_SPREAD} % {_BARCODES}), printf('#1@%d/%012x', n % {STATIONS}, n), 1,
       'induct-' || (n % {STATIONS}), 'eject-' || chute, 'DEPOT-' || chute, 0,
       iif(n % 997, 'delivered', 'undeliverable'), iif(n % 997, NULL, 'chute_full'), 'robot-' || (n % 600),
       at + iif(n % 211, 3600000, -60000), at - 60000 - 900000 / (10 + n * 31 % 991), at - 60000, at, at, at
FROM (SELECT n, :start + n * :span / :parcels AS at,
             (n * 7919 % 1009) * (n * 7919 % 1009) / 3394 AS chute  -- a few chutes are far busier
      FROM numbers)
"""


def fill(path: Path, parcels: int) -> None:
    span_ms = 120 * DAY_MS
    start_ms = now_ms() - span_ms
    with writing(path) as writer:
        for at_ms in (start_ms, start_ms + span_ms):
            writer.store(Batch(at_ms, "0:1", caught_up=["induct-0"]), at_ms)
    with closing(sqlite3.connect(path, isolation_level=None)) as db:
        db.executescript("PRAGMA journal_mode=OFF; PRAGMA cache_size=-500000")
        indexes = db.execute("SELECT name, sql FROM sqlite_master WHERE name LIKE 'tasks_by_%'").fetchall()
        db.executescript(";".join(f"DROP INDEX {name}" for name, _ in indexes))
        db.execute(_FILL, {"parcels": parcels, "start": start_ms, "span": span_ms})
        db.executescript(";".join([*(sql for _, sql in indexes), "PRAGMA journal_mode=WAL"]))


def cold(path: Path, site: Path, *words: object, status: int = 0) -> tuple[str, str]:
    """What a command prints, and how long it takes."""
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    began, used_s = time.perf_counter(), sum(os.times()[2:4])
    done = skerry(*words, "--site", site, "--timezone", "UTC")
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout, f"{time.perf_counter() - began:.2f} s ({sum(os.times()[2:4]) - used_s:.2f} s of CPU)"


def time_reads(path: Path, parcels: int) -> None:
    for n in random.sample(range(parcels), 5):
        for more in ([], ["--live"]):
            story, took = cold(path, path.parent, "trace", f"{n * _SPREAD % _BARCODES:018}", *more)
            assert f"robot-{n % 600}," in story, story
            print(f"{' '.join(['trace', *more])}: {took}")
    for form in ("table", "csv", "html") * 2:
        from_ms = (now_ms() // DAY_MS - random.randint(2, 118)) * DAY_MS + 22 * 3_600_000
        shift = "--from", "22:00", "--to", "06:00", "--date", time_of(from_ms).date()
        text, took = cold(path, path.parent, "report", *shift, "--by", "chute", "--format", form)
        within = f"at_ms BETWEEN {from_ms} AND {from_ms + 8 * 3_600_000 - 1}"
        [(count,)] = query(path, f"SELECT count(*) FROM tasks WHERE {within} AND state = 'delivered'")
        assert (
            list(csv.reader(text.splitlines()))[-1][1] == str(count)
            if form == "csv"
            else f"{count:,}" in text
        )
        print(f"report of {count:,} deliveries, as {form}: {took}")


def time_intake(path: Path, hub: ScriptedHub, parcels: int, intake_s: int) -> None:
    def stored() -> int:
        return int(query(path, "SELECT max(rowid) FROM tasks")[0][0]) - parcels

    def ended() -> int:
        return sum(ledger.count for ledger in hub.ledgers.values())

    def show(what: str) -> None:
        memory_mb, cpu_s = archive.memory_info().rss / 1e6, sum(archive.cpu_times()[:2])
        behind = ended() - stored()
        print(
            f"{what}: {ended():,} ended, {behind:,} behind, {memory_mb:.0f} MB, {cpu_s:.0f} s of CPU so far"
        )

    archive = psutil.Popen([*SKERRY, "archive", "--site", path.parent], env=ENV, stdin=subprocess.DEVNULL)
    try:
        began = time.monotonic()
        for second in range(1, intake_s + 1):
            time.sleep(max(0.0, began + second - time.monotonic()))
            hub.end_tasks((second * 100 * PEAK_AN_HOUR // 3600 - ended()) // STATIONS)
            if second % 30 == 0:
                show(f"{second} s at 100 times the peak")
        for _ in range(5):
            began = time.monotonic()
            hub.end_tasks(BACKLOG // STATIONS)
            eventually(lambda: stored() == ended(), within_s=3600)
            show(f"a backlog at {BACKLOG / (time.monotonic() - began):,.0f} outcomes a second")
    finally:
        archive.terminate()
        archive.wait()
    assert query(path, f"SELECT count(*) FROM tasks WHERE rowid > {parcels}") == [(ended(),)]
    print(f"deleted meanwhile: {query(path, 'SELECT min(rowid) FROM tasks')[0][0] - 1:,}")


def main(parcels: int = 35_000_000, intake_s: int = 180) -> None:
    with TemporaryDirectory() as name, scripted_hub(Path(name), STATIONS) as hub:
        if shutil.disk_usage(name).free < parcels * _ROOM_BYTES:
            sys.exit(f"{name} needs {parcels * _ROOM_BYTES / 1e9:.0f} GB of free space")
        path, began = Path(name) / "archive.db", time.monotonic()
        fill(path, parcels)
        print(f"{parcels:,} parcels: {path.stat().st_size / 1e9:.2f} GB, in {time.monotonic() - began:.0f} s")
        time_reads(path, parcels)
        time_intake(path, hub, parcels, intake_s)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
