"""A 404 and a 429 are answers too. They are asked for while stations are down or disks are full."""

import time

from audit.site.clients import send
from audit.site.stories.stage import Stage, inducts, read_everywhere, story


@story()
def refusals_in_outages(stage: Stage) -> None:
    """A station that can save, as a change of priority before and after shows, must not put them off."""
    site, warehouse, writer = stage.open(stage.size, queue=1, robots=1, without=["robot"])
    filler, levels = stage.save(writer, "induct-0"), iter(list(range(1, 10)) * 9)

    def can_save() -> bool:
        return writer.insist(filler.prioritise(next(levels)), 3) == 200

    def ask() -> None:
        time.sleep(6)
        could, began = can_save(), site.now()
        refused = warehouse.parcel("induct-0")
        writer.submit(refused, 0)
        warehouse.read(refused)
        warehouse.read(warehouse.parcel("induct-0"))
        ended = site.now()
        if can_save() and could:
            site.record.add("could_save", t0=began, until=ended, station="induct-0")
        read_everywhere(stage, filler)

    stations = site.in_service()
    for dead in (stations[1:2], stations[1:3]) if stage.size > 1 else ():
        with stage.episode("mirrors are dead"):
            site.kill(*dead)
            ask()
        stage.settle()
    for station in stations[:2]:
        with stage.episode("a full disk"):
            site.fill_disk(station, True)
            ask()
            site.fill_disk(station, False)
        stage.settle()
        ask()


@story()
def no_such_task_at_mirrors(stage: Stage) -> None:
    """A station is dead, and its mirrors are asked about a task that it had refused."""
    site, warehouse, writer = stage.open(6, queue=1, robots=1, without=["robot"])
    stage.save(writer, "induct-0")
    writer.submit(refused := warehouse.parcel("induct-0"))
    read_everywhere(stage, refused)
    with stage.episode("one station is dead", inducts(0)):
        site.kill("induct-0")
        time.sleep(6)
        read_everywhere(stage, refused)
        for station in site.running("induct"):
            send(site, token=site.tokens["read"], **refused.look_up(station))
    stage.settle()
