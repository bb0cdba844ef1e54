"""Full, drained and dead chutes, late redirects and the heads of belts, one hard case at a time."""

import threading
import time
from itertools import product

from audit.site.clients import Parcel, drain_chute
from audit.site.deployment import SetupFailed
from audit.site.sorting_load import SortingLoad, await_stored, set_drain
from audit.site.stories.stage import Stage, need, story
from audit.site.stories.transfers import MOMENTS, overhear, stop_at, tapped


def _due(
    stage: Stage, promise: str, parcels: list[Parcel], seconds: float, why: str, ends: str = "delivered"
) -> None:
    """They must all end within that time, with that state or reason."""
    began = stage.site.now()
    for parcel in parcels:
        stage.warehouse.wait_for(parcel, seconds=began + seconds - stage.site.now())
        stage.record.add("due", t0=began, promise=promise, task=parcel.name, why=why, ends=ends)


def _watch_chutes(stage: Stage) -> None:
    stage.warehouse.spawn(SortingLoad(stage.warehouse).watch, stage.warehouse.fork())


@story()
def full_chutes(stage: Stage) -> None:
    """One chute is full and one drained, until both are out of service. Other parcels must flow."""
    site, warehouse, writer = stage.open(3, robots=2, ejects=4, queue=5, chute_full_s=45)
    _watch_chutes(stage)
    (plan := site.work / "wave.csv").write_text(
        "\ufeffDestination;Chute;Overflow\r\nLEEDS;eject-0 eject-1;eject-3 \r\n"
    )
    time.sleep(8)
    site.fill_chute("eject-0", True)
    set_drain(writer, "induct-2", "eject-1", True, 10)
    time.sleep(3)
    stuck = [
        stage.save(writer, "induct-0", chutes) for chutes in ("eject-0", "eject-1", ["eject-0", "eject-1"])
    ]
    flowing = [stage.save(writer, "induct-0", ["eject-0", "eject-1", "eject-2"], overflow="eject-3")]
    planned = warehouse.parcel("induct-0", ["eject-0", "eject-1"], overflow="eject-3", destination="LEEDS")
    warehouse.note(planned)
    by_plan = "--destination", "leeds", "--sort-plan", plan
    planned.saved = warehouse.command(planned.submit(), "submit", planned.barcode, *by_plan)
    _due(stage, "P7", flowing, 25, "only its other chutes were blocked")
    _due(stage, "P16", [planned], 25, "its sort plan gave it an overflow")
    stuck += [stage.save(writer, "induct-0") for _ in range(2)]
    writer.insist(warehouse.parcel("induct-0", "eject-2").submit() | {"promise": "P8", "expect": [429, 412]})
    for said in ("full: eject-0", "drained: eject-1"):
        site.command("status", promise="P15", expect=[0, 1], undone=said)
    _due(stage, "P10", stuck, 60, "its chutes were out of service", "chute_full")
    site.fill_chute("eject-0", False)
    set_drain(writer, "induct-1", "eject-1", False, 10)
    again = [stage.save(writer, "induct-0", eject) for eject in ("eject-0", "eject-1")]
    _due(stage, "P10", again, 30, "its chute was back in service")


@story()
def carriers_at_full_chutes(stage: Stage) -> None:
    """Chutes fill or die under parcels that are on their way, and stay so for longer than `give_up_s`."""
    wait_s = stage.timers["give_up_s"] + 25
    site, warehouse, writer = stage.open(3, robots=3, ejects=4, chute_full_s=wait_s + 20)

    def fill_under(parcel: Parcel, eject: str) -> Parcel:
        need(warehouse.wait_for(parcel, ["picked_up"]), "no pickup")
        site.fill_chute(eject, True)
        return parcel

    given_up = fill_under(stage.save(writer, "induct-0", "eject-3"), "eject-3")
    patient = fill_under(stage.save(writer, "induct-0", "eject-2"), "eject-2")
    emptied_at = site.now() + wait_s
    turned = fill_under(stage.save(writer, "induct-0", "eject-1", overflow="eject-0"), "eject-1")
    _due(stage, "P7", [turned], 25, "its overflow was free")
    site.fill_chute("eject-1", False)
    time.sleep(1)
    with stage.episode("a chute dies"):
        warehouse.wait_for(
            passing := stage.save(writer, "induct-0", "eject-1", overflow="eject-0"), ["picked_up"]
        )
        site.kill("eject-1")
        _due(stage, "P7", [passing], 40, "only one of its chutes was dead")
        site.start("eject-1")
    time.sleep(max(0, emptied_at - site.now()))
    site.fill_chute("eject-2", False)
    _due(stage, "P8", [patient], 30, "its carrier had only waited for a full chute")
    _due(stage, "P10", [given_up], 60, "its chute was out of service", "chute_full")
    site.fill_chute("eject-3", False)
    time.sleep(8)  # its carrier must not unload it now


@story()
def drains_of_absent_chutes(stage: Stage) -> None:
    """A chute is drained while it can't store that, with a carrier at its dock. It then loses its disk."""
    site, warehouse, writer = stage.open(max(stage.size, 3), robots=2, ejects=2)
    _watch_chutes(stage)
    dice, stations = stage.dice, site.in_service()
    with stage.episode("backup"):
        site.kill("eject-1")
        old = site.backup("eject-1")
        site.start("eject-1")
    for fault in dice.sample(["kill", "pause", "cut", "full disk"], 4):
        stage.settle()
        station, parcel = dice.choice(stations), stage.save(writer, "induct-0", "eject-1")
        need(warehouse.wait_for(parcel, ["picked_up"]), "no pickup")
        with stage.episode("a chute is drained in its absence", fault=fault):
            late_undoing = writer.lose(drain_chute(station, "eject-1", False))
            if fault == "cut":
                site.cut(["eject-1"], stations)
            elif fault == "full disk":
                site.fill_disk("eject-1", True)
            else:
                getattr(site, fault)("eject-1")
            set_drain(writer, station, "eject-1", True, 3, promise="P4", expect=[202, 412])
            late_undoing()
            site.heal()
            site.fill_disk("eject-1", False)
            site.resume("eject-1")
            site.start("eject-1")
            await_stored(writer, station, "eject-1", 20)
            nodes = ["eject-1", *dice.choice([[station], stations])]
            site.kill(*nodes)
            site.replace_disk("eject-1", *dice.choice([("old", old), ("empty", None)]))
            site.replace_disk(station, "empty")
            site.start(*nodes)
        stage.settle()
        time.sleep(10)
        need(set_drain(writer, dice.choice(stations), "eject-1", False, 10) in (200, 202), "no undoing")
        _due(stage, "P5", [parcel], 30, "its chute was back in service")


@story()
def redirects_in_unloading(stage: Stage) -> None:
    """A redirect comes at each moment of an unloading, while the robot, the chute or both have stopped."""
    site, warehouse, writer = stage.open(max(min(stage.size, 4), 3), robots=1, ejects=2)
    dice, cases = stage.dice, list(product(MOMENTS, (["robot-0"], ["eject-0"], ["robot-0", "eject-0"])))
    for moment, nodes in dice.sample(cases, len(cases)):
        with stage.episode("a redirect in an unloading", nodes, moment=moment):
            if not (parcel := stop_at(stage, writer, "eject-0", moment, nodes)):
                raise SetupFailed("no unloading began")
            if dice.random() < 0.5:
                site.kill(*nodes)
                if "eject-0" in nodes and dice.random() < 0.4:
                    site.replace_disk("eject-0", "empty")
            status = writer.insist(redirect := parcel.redirect("eject-1"), dice.choice([0, 3]))
            site.resume(*nodes)
            site.start(*nodes)
            if status == 503 and dice.random() < 0.7:
                writer.insist(redirect)
            warehouse.wait_for(parcel, seconds=2 * site.rules["give_up_s"])
    stage.settle()


@story()
def chute_blocks_in_unloading(stage: Stage) -> None:
    """A chute fills or is drained at each moment of an unloading that a fault has interrupted."""
    site, warehouse, writer = stage.open(3, robots=1, ejects=2)
    dice, cases = stage.dice, list(product(MOMENTS[:3], (["robot-0"], ["eject-0"]), (True, False)))

    def listen(ordered: threading.Event) -> None:
        with tapped("eject-0") as tap:
            if overhear(site, tap, "eject-0", "Go"):
                ordered.set()

    for moment, nodes, by_button in dice.sample(cases, len(cases)):
        with stage.episode("a chute is blocked in an unloading", nodes, moment=moment):
            listener = threading.Thread(target=listen, args=[ordered := threading.Event()])
            listener.start()
            if not (parcel := stop_at(stage, writer, "eject-0", moment, nodes, overflow="eject-1")):
                raise SetupFailed("no unloading began")
            if dice.random() < 0.4:
                site.kill(*nodes)
            site.fill_chute("eject-0", True) if by_button else set_drain(writer, "induct-1", "eject-0", True)
            time.sleep(dice.choice([0.5, 4]))
            if listener.is_alive() and not ordered.is_set():
                site.record.add("not_ordered", task=parcel.name)
            site.resume(*nodes)
            site.start(*nodes)
            await_stored(writer, "induct-1", "eject-0", 20)
            warehouse.wait_for(parcel, seconds=12)
            site.fill_chute("eject-0", False)
            set_drain(writer, "induct-1", "eject-0", False, 10)
            warehouse.wait_for(parcel, seconds=2 * site.rules["give_up_s"])
            time.sleep(1.5)  # or the next parcel would be bound for its overflow
    stage.settle()


@story()
def heads_of_a_fifo_belt(stage: Stage) -> None:
    """Heads are blocked, cancelled or oversize, with urgent parcels behind. The station loses its disk."""
    capabilities = {"oversize": range(1, 2), "chilled": range(1)}
    site, warehouse, writer = stage.open(
        3, ["robot"], robots=2, belt="fifo", capabilities=capabilities, blocked_head_s=5
    )
    for requires in (["fragile"], ["oversize", "chilled"]):
        hopeless = warehouse.parcel("induct-0", requires=requires)
        writer.insist(
            hopeless.submit() | {"promise": "P12", "expect": [422, 412], "forbidden": hopeless.barcode}
        )
    site.fill_chute("eject-2", True)
    carried, blocked = [], []
    for level in (0, 4, 9):
        carried.append(stage.save(writer, "induct-0", requires=["oversize"]))
        blocked.append(stage.save(writer, "induct-0", "eject-2", priority=level))
        cancelled = stage.save(writer, "induct-0")
        carried.append(stage.save(writer, "induct-0", "eject-2", overflow="eject-1", priority=level))
        writer.insist(cancelled.cancel())
    with stage.episode("an empty disk, while only the wrong robot runs"):
        site.start("robot-0")
        site.kill("induct-0")
        site.replace_disk("induct-0", "empty")
        site.start("induct-0")
    stage.settle()
    time.sleep(5)
    site.start("robot-1")
    _due(stage, "P14", carried, 90, "the heads before it could all leave")
    _due(stage, "P14", blocked, 1, "it had stood at the head with nowhere to go", "chute_full")
