"""The archive's commands against real induct stations, each a process on this machine.

    python -m benchmarks.archive_live [STATIONS [INTAKE_S]]

No fleet delivers 100 times Hallbrook's peak, so a client submits tasks at that rate and cancels them. In the
end the archive must hold exactly those. `skerry trace` is timed too, for a parcel that waits on a belt and
for one that never was. Set SKERRY_ARCHIVE to begin with a file that is full already.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil

from benchmarks.archive import PEAK_AN_HOUR, cold
from skerry.archive import archive_of
from skerry.client import Client, Submission, Task
from tests.archive.records import query
from tests.runtime.bench import ROOT, SKERRY, Bench, eventually

_AT_ONCE = 10


def time_traces(site: Bench, path: Path, *, all_answer: bool, times: int = 5) -> None:
    cases = [("on-the-belt", 0, "still waiting"), ("never-was", 1 if all_answer else 3, "no record")]
    for barcode, status, words in cases * times:
        story, took = cold(path, site.folder, "trace", barcode, status=status)
        assert words in story and ("no answer" in story) == (status == 3), story
        print(f"trace {barcode}{'' if all_answer else ', while a station hangs'}: {took}")


def time_intake(site: Bench, hub: Client, path: Path, intake_s: int) -> None:
    def end_some(number: int) -> None:
        time.sleep(max(0.0, began + number * gap_s - time.monotonic()))
        induct = hub.inducts[number % len(hub.inducts)]
        saved = hub.submit_many(Submission(f"L{n}-{number}", induct, "eject-0") for n in range(_AT_ONCE))
        for result in hub.cancel_many(one for one in saved if isinstance(one, Task)):
            assert isinstance(result, Task), result
            ended.append(result.uid)

    def stored(column: str) -> list[object]:
        return [one for (one,) in query(path, f"SELECT {column} FROM tasks WHERE rowid > {before}")]

    [(before,)] = query(path, "SELECT coalesce(max(rowid), 0) FROM tasks")
    archive, ended = psutil.Process(site.running["archive"].pid), list[str]()
    began, gap_s = time.monotonic(), _AT_ONCE * 3600 / (100 * PEAK_AN_HOUR)
    with ThreadPoolExecutor(16) as threads:
        for number, _ in enumerate(threads.map(end_some, range(round(intake_s / gap_s))), 1):
            if number % round(30 / gap_s) == 0:
                memory_mb, cpu_s = archive.memory_info().rss / 1e6, sum(archive.cpu_times()[:2])
                counts = f"{len(ended):,} ended, {stored('count(*)')[0]:,} stored"
                print(f"{time.monotonic() - began:.0f} s: {counts}, {memory_mb:.0f} MB, {cpu_s:.0f} s of CPU")
                time_traces(site, path, all_answer=True, times=1)
    eventually(lambda: stored("count(*)") == [len(ended)])
    assert set(stored("barcode || uid_tail")) == set(ended)
    print(f"the archive has each of the {len(ended):,} once")


def main(stations: int = 40, intake_s: int = 180) -> None:
    with TemporaryDirectory() as name:
        site = Bench(Path(name) / "site", stations, 1, 1, ROOT / "scenarios" / "hallbrook.map")
        try:
            site.start(*site.urls, "eject-0")
            site.await_ready()
            site.spawn("archive", [*SKERRY, "archive", "--site", str(site.folder)])
            eventually(lambda: "Up to date" in site.log("archive"))
            with Client(site.folder, patience_s=60) as hub:
                hub.submit("on-the-belt", "induct-0", "eject-0")
                time_traces(site, path := archive_of(site.folder), all_answer=True)
                time_intake(site, hub, path, intake_s)
            psutil.Process(site.running["induct-1"].pid).suspend()
            time_traces(site, path, all_answer=False)
        finally:
            site.kill(*site.running)


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
