"""Late copies of requests, and drains."""

import time

from audit.site.clients import Parcel, Writer, drain
from audit.site.stories.stage import Stage, inducts, story


def _late_copies(stage: Stage, stamped: bool) -> None:
    """Each request is held back and given up. Its client repeats it and goes on. Then it arrives."""
    site, warehouse, careful = stage.open(stage.size, queue=4, without=["robot"])
    writer, station = Writer(warehouse, stamped), "induct-0"
    for restart in (False, True):
        cancelled, redirected, hurried, filler = (stage.save(careful, station) for _ in range(4))
        refused = warehouse.parcel(station)
        late = [writer.lose(refused.submit())]
        writer.submit(refused)
        late.append(writer.lose(cancelled.cancel(name_attempt=False)))
        writer.insist(cancelled.cancel(name_attempt=False))
        writer.submit(Parcel(cancelled.barcode, station, attempt=2))
        for first, second in (
            (redirected.redirect("eject-1"), redirected.redirect("eject-2")),
            (hurried.prioritise(1), hurried.prioritise(7)),
            (drain(station, "robot-0", True), drain(station, "robot-0", False)),
        ):
            late.append(writer.lose(first))
            writer.insist(first)
            writer.insist(second)
        careful.insist(filler.cancel())
        with stage.episode("late copies"):
            if restart:
                site.kill(station)
                site.start(station)
                stage.ready([station], 40)
            for deliver in late:
                deliver()
        stage.settle()
        with stage.episode("the robots work"):
            site.start(*site.nodes("robot"))
            for parcel in list(warehouse.parcels):
                if warehouse.read(parcel)[0] == 200:
                    warehouse.wait_for(parcel)
            site.kill(*site.nodes("robot"))


@story()
def late_stamped(stage: Stage) -> None:
    _late_copies(stage, stamped=True)


@story()
def late_bare(stage: Stage) -> None:
    _late_copies(stage, stamped=False)


@story()
def late_drain(stage: Stage) -> None:
    """A drain is given up at one station, and made and undone at another. It arrives during a split."""
    site, _, writer = stage.open(6)
    with stage.episode("split"):
        site.cut(inducts(0), inducts(1, 2, 3, 4, 5))
        late = [
            writer.lose(drain("induct-0", "robot-0", True)),
            writer.lose(drain("induct-0", "robot-1", True)),
        ]
        writer.insist(drain("induct-1", "robot-0", False))
        writer.insist(drain("induct-1", "robot-1", True))
        writer.insist(drain("induct-1", "robot-1", False))
        for deliver in late:
            deliver()
    stage.settle()


@story()
def drains(stage: Stage) -> None:
    """No copy is late. Each drain is acknowledged before the next is sent, at a station behind a cut."""
    site, warehouse, writer = stage.open(6, robots=2)
    with stage.episode("split"):
        site.cut(inducts(0), inducts(1, 2, 3, 4, 5))
        for station, on in (("induct-1", True), ("induct-1", False), ("induct-0", True)):
            writer.insist(drain(station, "robot-0", on))
    stage.settle()
    with stage.episode("split, and an empty disk"):
        site.cut(inducts(2), inducts(0, 1, 3, 4, 5))
        writer.insist(drain("induct-2", "robot-1", True))
        site.kill("induct-2")
        site.replace_disk("induct-2", "empty", newest_plan=True)
    stage.settle()
    parcels = [stage.save(writer, station) for station in inducts(0, 2, 4, 5)]
    warehouse.wait_for(parcels[-1], seconds=12)
    with stage.episode("a drained station loses its disk"):
        writer.insist(drain("induct-3", "induct-3", True))
        time.sleep(2)
        site.kill("induct-3")
        site.replace_disk("induct-3", "empty", newest_plan=True)
        site.start("induct-3")
        writer.submit(warehouse.parcel("induct-3"), 10)
    stage.settle()
    writer.insist(drain("induct-3", "induct-3", False))
