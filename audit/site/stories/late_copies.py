"""Late copies of requests, and drains."""

import threading
import time
from itertools import product

from audit.site.clients import UNKNOWN, Parcel, Request, Writer, drain, retire, send
from audit.site.stories.stage import Stage, inducts, need, story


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
def late_drain_at_heal(stage: Stage) -> None:
    """As `late_drain`, but the split is brief, and ends while the late copy waits for a quorum."""
    site, _, writer = stage.open(6)
    for robot in ("robot-0", "robot-1"):
        with stage.episode("a brief split"):
            site.cut(inducts(0), inducts(1, 2, 3, 4, 5))
            late = Writer(stage.warehouse).lose(drain("induct-0", robot, True))
            for on in (True, False):
                writer.insist(drain("induct-1", robot, on))
            threading.Timer(0.2, site.heal).start()
            late()
        stage.settle()


@story("B11")
def late_bare_on_lost_disks(stage: Stage) -> None:
    """A bare submission is held back, and its repeat gets 429. It arrives once the disk has been replaced."""
    site, warehouse, careful = stage.open(max(stage.size, 3), queue=1, robots=1, without=["robot"])
    writer, station = Writer(warehouse, stamped=False), "induct-0"
    for kind in ("empty", "old", "empty", "old"):
        with stage.episode("backup"):
            site.kill(station)
            old = site.backup(station)
        stage.settle()
        filler, refused = stage.save(careful, station), warehouse.parcel(station)
        with stage.episode("a late copy meets another disk"):
            late = writer.lose(refused.submit())
            need(writer.submit(refused) == 429, "the station was not full")
            site.kill(station)
            site.replace_disk(station, kind, old if kind == "old" else None)
            site.start(station)
            need(careful.insist(filler.cancel(), 40) == 200, "no cancel")
            late()
            careful.insist(refused.cancel())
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


@story()
def rival_clients(stage: Stage) -> None:
    """Several clients submit, change and cancel one parcel at the same moment, while stations stop."""
    site, warehouse, _ = stage.open(stage.size, robots=4)
    warehouse.start_load(writers=0, readers=3, extras=False)
    writers = [Writer(warehouse, stamped=number % 2 > 0) for number in range(6)]

    def act(writer: Writer, parcel: Parcel, change: Request, wait_s: float) -> None:
        if writer.submit(parcel, 20) in (200, 201):
            time.sleep(wait_s)
            writer.insist(change, 20)

    for _ in range(30):
        parcel, wait_s = warehouse.parcel("induct-0"), stage.dice.choice([0, 0, 0.02, 0.3])
        changes = [*map(parcel.redirect, site.nodes("eject")), *map(parcel.prioritise, (1, 5, 9))]
        if stage.dice.random() < 0.5:
            changes[-1] = parcel.cancel()
        warehouse.note(parcel)
        threads = [
            threading.Thread(target=act, args=[writer, parcel, change, wait_s])
            for writer, change in zip(writers, changes, strict=True)
        ]
        with stage.episode("rival clients"):
            for thread in threads:
                thread.start()
            if stage.dice.random() < 0.4:
                time.sleep(stage.dice.uniform(0, wait_s + 0.05))
                node = stage.dice.choice(["induct-0", stage.dice.choice(site.in_service())])
                site.kill(node)
                site.start(node)
            for thread in threads:
                thread.join()
        time.sleep(stage.dice.uniform(0, 2))
    stage.settle()


@story()
def late_after_a_mirrors_404(stage: Stage) -> None:
    """A stamped submission is held back. Its station is out of reach, so a mirror is asked about it."""
    site, warehouse, _ = stage.open(6, robots=3)
    warehouse.start_load(writers=2, readers=0, extras=False)
    for how, asker in product(("cut", "pause"), ("bare", "stamped", "command")):
        parcel, writer = warehouse.parcel("induct-0"), Writer(warehouse)
        with stage.episode("a mirror is asked about a late copy", how=how, asker=asker):
            late = writer.lose(parcel.submit())
            if how == "cut":
                site.cut(inducts(0), site.nodes())
                site.cut_operator(inducts(0))
            else:
                site.pause("induct-0")
            if asker == "command":
                warehouse.command(parcel.look_up("induct-0"), "status", parcel.barcode)
            else:
                Writer(warehouse, stamped=asker == "stamped").insist(parcel.look_up("induct-1"), 3)
            site.heal()
            site.resume("induct-0")
            stage.ready(inducts(0), 20)
            warehouse.note(parcel)
            late()
    stage.settle()


@story()
def retirement_refused_late(stage: Stage) -> None:
    """A station is cut off and dies as it decides a retirement. The retiree returns, and another is asked."""
    site, warehouse, writer = stage.open(6, robots=3)
    warehouse.start_load(writers=2, readers=1, extras=False)
    with stage.episode("a retirement gets no answer"):
        site.kill("induct-5")
        time.sleep(3)
        threading.Timer(stage.dice.uniform(0.8, 1.2), site.cut, [inducts(0), site.nodes()]).start()
        need(writer.insist(retire("induct-0", "induct-5"), 1) in UNKNOWN, "the retirement was answered")
        site.kill("induct-0")
        site.heal()
        site.start("induct-5", may_refuse=True)
        stage.ready(inducts(5), 20)
        time.sleep(5)  # as docs/integration.md asks, before another station is asked
        writer.insist(retire("induct-1", "induct-5"))  # 200 if it knows of the grant, and otherwise 503
        site.start("induct-0")
        time.sleep(15)
        writer.insist(retire("induct-1", "induct-5") | {"promise": "O3", "expect": [200, 409, 412]})
        time.sleep(5)
        if send(site, "induct-5", "GET", "/v1/station", op="station")[1].get("phase") == "retired":
            site.kill("induct-5")
            need(site.retire("induct-5") == 0, "the retirement could not be repeated")
    stage.settle()
