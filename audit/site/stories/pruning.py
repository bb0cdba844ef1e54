"""Ledgers that are pruned all the time, while totes come again and again."""

import random
import threading
import time

from audit.site.clients import Parcel, Writer
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, need, story


def _start_totes(stage: Stage, stations: list[str]) -> None:
    """Each tote is submitted twice at a time, and its higher attempt ends first. Old ones are repeated."""
    warehouse = stage.warehouse

    def circle(tote: Parcel, dice: random.Random) -> None:
        writer, attempt = Writer(warehouse), 0
        used: list[Parcel] = []
        while not warehouse.quiet.wait(1):
            pair = [Parcel(tote.barcode, tote.induct, attempt=attempt + n) for n in (1, 2)]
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


@story()
def pruning_under_faults(stage: Stage) -> None:
    """Old disks and belts hold rows that the others have pruned."""
    site, _, _ = stage.open(stage.size, robots=4, retention_s=45)
    _start_totes(stage, site.in_service()[:2])
    Nemesis(stage).run()
