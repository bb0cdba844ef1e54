"""Ledgers that are pruned all the time, while totes come again and again."""

import json
import random
import subprocess
import sys
import threading
import time

from audit.site.clients import Parcel, Writer, scan_time
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, need, read_everywhere, story

# A user's program, as docs/client.md has it. It runs as a process of its own.
_FOLLOWER = """
import json, sys
from skerry.client import Client, Gap

hub, cursor, uids, gaps = Client(sys.argv[1]), sys.argv[2], [], []
while True:
    try:
        for task, cursor in hub.outcomes(cursor, follow=False):
            uids.append(task.uid)
        break
    except Gap as gap:
        cursor = gap.cursor
        gaps.append(gap.induct)
print(json.dumps({"cursor": cursor, "uids": uids, "gaps": gaps}))
"""


def _follow(stage: Stage, cursor: str, since: float) -> str:
    """Reads the stream with the Python client, from a cursor that it gave before `since`."""
    began, command = stage.site.now(), [sys.executable, "-B", "-c", _FOLLOWER, str(stage.site.folder), cursor]
    done = subprocess.run(command, capture_output=True, text=True, timeout=90)
    got = json.loads(done.stdout or '{"cursor": "", "uids": [], "gaps": []}')
    stage.record.add("followed", t0=began, since=since, exit=done.returncode, error=done.stderr[-300:], **got)
    return str(got["cursor"])


def _start_totes(stage: Stage, stations: list[str]) -> None:
    """Each tote is submitted twice at a time, and its higher attempt ends first. Old ones are repeated."""
    warehouse = stage.warehouse

    def circle(tote: Parcel, dice: random.Random) -> None:
        writer, attempt = Writer(warehouse), 0
        used: list[Parcel] = []
        while not warehouse.quiet.wait(1):
            pair = [
                Parcel(tote.barcode, tote.induct, attempt=attempt + n, scanned_at=scan_time(dice))
                for n in (1, 2)
            ]
            attempt += 2
            saved = [parcel for parcel in pair if writer.submit(parcel, 15) in (200, 201)]
            for parcel in reversed(saved):
                writer.insist(parcel.cancel(), 15)
                warehouse.read(parcel, dice.choice(stage.site.in_service()), newest=True)
            used += saved
            if used:  # most have been pruned
                old = dice.choice(used)
                writer.insist(dice.choice([old.submit(), old.conflict(), old.cancel(), old.prioritise(5)]))

    for station in stations:
        arguments = warehouse.parcel(station), random.Random(stage.dice.random())
        threading.Thread(target=circle, args=arguments, daemon=True).start()
    warehouse.start_load(writers=0, extras=False)


@story()
def totes_out_of_order(stage: Stage) -> None:
    """With no fault, pruning has to keep a small ledger from filling up."""
    stage.open(min(stage.size, 3), robots=2, retention_s=15, rows_max=200)
    _start_totes(stage, ["induct-0"])
    time.sleep(max(stage.seconds, 150))


@story()
def reader_away_too_long(stage: Stage) -> None:
    """Tasks end and are pruned while nobody reads the stream. Then their station loses its disk."""
    site, warehouse, writer = stage.open(6, robots=1, without=["robot"], retention_s=10)
    time.sleep(3)
    warehouse.readers_away = True
    time.sleep(3)
    parcels = [stage.save(writer, "induct-0") for _ in range(3)]
    for parcel in parcels:
        need(writer.insist(parcel.cancel()) == 200, "no cancel")
    time.sleep(30)
    need(warehouse.read(parcels[-1])[0] != 200, "nothing was pruned")
    with stage.episode("one station is dead", nodes=["induct-0"]):
        site.kill("induct-0")
        for mirror in site.in_service()[1:]:
            warehouse.read(parcels[0], mirror)
        site.replace_disk("induct-0", "empty")
        site.start("induct-0")
    stage.settle()
    warehouse.readers_away = False
    for parcel in parcels:
        Writer(warehouse, stamped=False).insist(parcel.submit())
    need(writer.insist(stage.save(writer, "induct-0").cancel()) == 200, "no cancel")


@story("C29")
def client_away_too_long(stage: Stage) -> None:
    """The Python client is away while tasks are pruned, and through a power cut. Totes come again."""
    site, warehouse, writer = stage.open(stage.size, robots=2, retention_s=10)
    writer.insist(stage.save(writer, "induct-0").cancel())
    cursor, since = _follow(stage, "", 0), site.now()
    parcels = [stage.save(writer, station, scanned_at=scan_time(stage.dice)) for station in site.in_service()]
    writer.insist(parcels[0].cancel())
    need(all(warehouse.wait_for(parcel) for parcel in parcels), "no delivery")
    time.sleep(30)
    stage.power_cut()
    for parcel in parcels:
        read_everywhere(stage, parcel)
        for request in (parcel.submit(), parcel.cancel(), parcel.redirect("eject-1"), parcel.prioritise(4)):
            writer.insist(request | {"promise": "C29", "expect": [410, 412]})
        attempt = warehouse.read(parcel)[1].get("next_attempt", 2)
        warehouse.note(again := Parcel(parcel.barcode, parcel.induct, attempt=attempt))
        again.saved = writer.insist(again.submit() | {"promise": "C29", "expect": [201, 412]}) == 201
        writer.insist(again.cancel())
    _follow(stage, cursor, since)


@story()
def pruning_under_faults(stage: Stage) -> None:
    """Old disks and belts hold rows that the others have pruned."""
    site, _, _ = stage.open(stage.size, robots=4, retention_s=45)
    _start_totes(stage, site.in_service()[:2])
    Nemesis(stage).run()


@story()
def random_faults_and_pruning(stage: Stage) -> None:
    """As `random-faults`, with all its kinds of clients, on a site that prunes meanwhile."""
    _, warehouse, _ = stage.open(stage.size, robots=6, queue=4, retention_s=30)
    warehouse.start_load()
    time.sleep(4)
    Nemesis(stage).run()
