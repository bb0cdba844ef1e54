"""Ledgers that are pruned all the time, while totes come again and again."""

import random
import threading
import time

from audit.site.clients import Parcel, Writer
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, story


def _start_totes(stage: Stage, stations: list[str]) -> None:
    """Each tote is submitted twice at a time, and its higher attempt ends first."""
    warehouse = stage.warehouse

    def circle(tote: Parcel, dice: random.Random) -> None:
        writer, attempt = Writer(warehouse), 0
        while not warehouse.quiet.wait(1):
            pair = [Parcel(tote.barcode, tote.induct, attempt=attempt + n) for n in (1, 2)]
            attempt += 2
            saved = [parcel for parcel in pair if writer.submit(parcel, 15) in (200, 201)]
            for parcel in reversed(saved):
                writer.insist(parcel.cancel(), 15)
                warehouse.read(parcel, dice.choice(stage.site.in_service()), newest=True)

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
def pruning_under_faults(stage: Stage) -> None:
    """Old disks and belts hold rows that the others have pruned."""
    site, _, _ = stage.open(stage.size, robots=4, retention_s=45)
    _start_totes(stage, site.in_service()[:2])
    Nemesis(stage).run()
