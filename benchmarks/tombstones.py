"""What full tombstones cost a live site of six induct stations, each of which holds six ledgers.

    python -m benchmarks.tombstones FOLDER [TOMBSTONES]

It makes a site on loopback, writes that many tombstones into every ledger, and prints a station's memory and
disk, the time of some requests, and how long a station takes to come back with its disk and without.
"""

import sys
import time
from collections.abc import Callable
from contextlib import closing
from itertools import count
from pathlib import Path
from statistics import median

import httpx
from msgspec import msgpack

from skerry.ledger.tombstones import TOMBSTONES_KEPT, Tombstone, Tombstones
from skerry.model.ledger_rows import OutcomeKind, page_row
from skerry.model.node_names import id_of
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from skerry_testbed.process.resource_usage import memory_of
from tests.runtime.bench import Bench, bench

MAP = "type octile\nheight 3\nwidth 13\nmap\nE.E.E.E.E.E.S\n.............\n.............\n"
INDUCTS = [f"induct-{number}" for number in range(6)]
_barcodes = count()


def fill(site: Bench, tombstones: int) -> None:
    written = (Tombstone(f"old-{n}", 1, OutcomeKind.DELIVERED, id_of("eject-0")) for n in range(tombstones))
    pages = Tombstones().appended(written, time.time())
    rows = {key: msgpack.encode(page_row(key, n, page)) for n, (key, page) in enumerate(pages.items(), 1)}
    for path in site.folder.rglob("induct-*.db"):
        with closing(SqliteDisk(path)) as disk:
            disk.commit({f"{id_of(owner)}/{key}": row for owner in INDUCTS for key, row in rows.items()})


def save(site: Bench, at: str) -> None:
    barcode = f"new-{next(_barcodes)}"
    assert site.submit(barcode, at=at).is_success
    assert site.insist_stamped("POST", f"/v1/tasks/{barcode}/cancel", at).is_success


def seconds(work: Callable[[], object]) -> float:
    began = time.monotonic()
    work()
    return time.monotonic() - began


def come_back(site: Bench) -> str:
    """Meanwhile another station takes tasks, and its longest wait shows what the others suffer."""
    began, waits = time.monotonic(), []
    site.start("induct-0")
    while not is_whole(site):
        waits.append(seconds(lambda: save(site, "induct-1")))
        assert time.monotonic() < began + 60, "it has not caught up"
    return f"{time.monotonic() - began:.2f} s; another's longest save and cancel {max(waits):.2f} s"


def is_whole(site: Bench) -> bool:
    try:
        states = [site.ask("GET", "/v1/station", station).json() for station in INDUCTS]
    except httpx.TransportError:
        return False
    return all(state.get("ready") and state["mirrors_in_step"] == len(INDUCTS) - 1 for state in states)


def main(folder: Path, tombstones: int) -> None:
    folder.mkdir(parents=True)
    (folder / "six.map").write_text(MAP)
    with bench(folder, inducts=6, ejects=1, floor=folder / "six.map") as site:
        site.start(*INDUCTS, "eject-0")
        site.await_ready()
        site.kill(*INDUCTS)
        fill(site, tombstones)
        site.start(*INDUCTS)
        print(f"all six start: {seconds(site.await_ready):.2f} s")
        times: dict[str, list[float]] = {
            "save and cancel": [],
            "list after a write": [],
            "read at a mirror": [],
        }
        for _ in range(40):
            times["save and cancel"].append(seconds(lambda: save(site, "induct-0")))
            times["list after a write"].append(seconds(lambda: site.insist("GET", "/v1/tasks?open=true")))
            read = "/v1/tasks/old-7?induct=induct-0"
            times["read at a mirror"].append(seconds(lambda: site.insist("GET", read, "induct-1")))  # noqa: B023
        for what, taken in times.items():
            print(f"{what}: median {1000 * median(taken):.1f} ms, most {1000 * max(taken):.1f} ms")
        files = list(site.folder.rglob("induct-0.db*"))
        print(f"private memory: {memory_of(site.running['induct-0'].pid).private_mb:.0f} MB")
        print(f"disk: {sum(path.stat().st_size for path in files) / 1e6:.1f} MB")
        site.kill("induct-0")
        print(f"restart: {come_back(site)}")
        site.kill("induct-0")
        for path in files:
            path.unlink(missing_ok=True)
        print(f"restart with an empty disk: {come_back(site)}")
        print(f"then a repeat of an old task gets {site.submit('old-7').status_code}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), int(sys.argv[2]) if len(sys.argv) > 2 else TOMBSTONES_KEPT)
