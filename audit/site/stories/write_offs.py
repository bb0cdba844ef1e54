"""What comes after stations have been written off: new disks behind the cut, new plans and moves."""

import time

from audit.site.clients import Parcel, Writer, accept_loss_at, send
from audit.site.stories.stage import Stage, carried, inducts, need, story

FAR, NEAR, LEFT = inducts(0, 1, 2), inducts(3, 4), "induct-5"


def _cancelled(stage: Stage, writer: Writer, station: str) -> Parcel:
    parcel = stage.save(writer, station)
    need(writer.insist(parcel.cancel()) == 200, "a task could not be cancelled")
    parcel.ended = True  # the other side may deny a task that is newer than the write-off
    return parcel


def _fork(stage: Stage, new_plan: bool) -> tuple[Writer, Parcel]:
    """Three of six are written off behind a cut. Another gets a new disk there, and works on with them.

    That takes an operator who, against the runbook, stands in for keepers while the written-off still run.
    """
    site, _, writer = stage.open(6, robots=2, without=["robot"])
    site.record.add("unsettled")
    for station in (NEAR[1], FAR[0]):
        stage.save(writer, station)  # these are open when their ledgers are sealed
    time.sleep(4)
    site.cut([*FAR, "eject-1", "eject-2"], [*NEAR, LEFT])  # or their checkpoints would stop the new disk
    site.cut_operator(FAR)
    time.sleep(4)
    for station in FAR:
        need(site.retire(station, "--accept-loss") == 0, f"{station} could not be written off")
    for _ in range(4):  # a word ends only the wait that is under way
        if not stage.ready(site.in_service(), 10):
            for station in site.in_service():
                path = "/v1/station/confirm-plan?version=2&write_offs=3"
                writer.insist({"station": station, "method": "POST", "path": path}, 2)
    need(stage.ready(site.in_service(), 0), "the others did not go on")
    if new_plan:
        site.command("plan", "close", "--aisle", 3, 1, 3, 1, quiet=True)
        site.apply(*(f"--accept=off:{station}" for station in FAR), change="setting")
    for station in site.in_service():
        _cancelled(stage, writer, station)
    stage.save(writer, NEAR[0])
    site.kill(LEFT)
    site.replace_disk(LEFT, "empty", newest_plan=True)
    site.pause(*NEAR)  # or news of the write-offs would cross as the cut is moved
    site.heal()
    site.cut([*FAR, LEFT], NEAR)
    site.resume(*NEAR)
    writer.stamps.clear()  # or its stamp would expose the new disk
    site.start(LEFT)
    need(stage.ready([LEFT], 40), "the new disk did not work with the written-off")
    return writer, _cancelled(stage, writer, LEFT)


def _heal(stage: Stage, writer: Writer, parcel: Parcel) -> None:
    """The station that went on in the old volume says `lost`, and so do the written-off stations' ledgers."""
    stage.site.heal()
    time.sleep(30)
    stage.warehouse.read_anywhere(parcel)
    for station in stage.site.in_service():
        if station.startswith("induct"):
            writer.insist(accept_loss_at(station), 10)
    stage.settle()


@story("O5")
def fork_under_a_later_plan(stage: Stage) -> None:
    writer, parcel = _fork(stage, new_plan=True)
    stage.site.kill(*NEAR, LEFT)
    stage.site.start(*NEAR, LEFT)
    _heal(stage, writer, parcel)


@story("O5")
def fork_written_off_too(stage: Stage) -> None:
    writer, parcel = _fork(stage, new_plan=stage.seed % 2 == 0)
    stage.site.cut_operator([*FAR, LEFT])
    need(stage.site.retire(LEFT, "--accept-loss") == 0, f"{LEFT} could not be written off")
    stage.ready(NEAR, 30)
    _heal(stage, writer, parcel)


@story("O5")
def fork_heals_on_a_lossy_wire(stage: Stage) -> None:
    """The station with the new disk restarts as the cut heals, and may hear of the write-offs late."""
    writer, parcel = _fork(stage, new_plan=stage.seed % 2 == 0)
    site = stage.site
    site.heal()
    site.lose_datagrams(50)
    for _ in range(3):
        site.kill(LEFT)
        site.start(LEFT)
        time.sleep(5)
    _heal(stage, writer, parcel)


@story("O5")
def fork_at_rest(stage: Stage) -> None:
    """As those above, but the written-off have had the time to hear that the last change is committed."""
    writer, parcel = _fork(stage, new_plan=True)
    site = stage.site
    time.sleep(8)
    site.kill(*NEAR, LEFT)
    site.heal()
    site.lose_datagrams(50)
    site.start(*NEAR)
    for _ in range(3):
        site.kill(LEFT)
        site.start(LEFT)
        time.sleep(5)
    _heal(stage, writer, parcel)


@story("O5")
def fork_with_a_parcel_on_its_way(stage: Stage) -> None:
    """The station with the new disk has handed a parcel over, and restarts as the cut heals."""
    writer, _ = _fork(stage, new_plan=False)
    site, parcel = stage.site, stage.save(writer, LEFT)
    site.cut(["robot-0"], NEAR)
    site.split_radio(NEAR)
    site.start("robot-0")
    need(stage.warehouse.wait_for(parcel, ["picked_up"]), "no pickup")
    site.pause("robot-0")
    parcel.ended = True  # as in `_cancelled`
    time.sleep(8)
    site.kill(LEFT)
    site.heal()
    site.start(LEFT)
    site.resume("robot-0")
    _heal(stage, writer, parcel)


@story("O5", "G8")
def restored_among_the_written_off(stage: Stage) -> None:
    """A station forgets a write-off, and reaches only the written-off. Later it reaches its keepers too."""
    site, warehouse, writer = stage.open(6, robots=2)
    with stage.episode("backup"):
        site.kill(LEFT)
        backup = site.backup(LEFT)
    stage.settle()
    with stage.episode("split"):
        site.cut(FAR, [*NEAR, LEFT])
        site.cut_operator(FAR)
        _write_off(stage, writer, FAR, seals=inducts(*range(6)))
        parcel = carried(stage, writer, LEFT)
        site.kill(LEFT)
        site.replace_disk(LEFT, "old", backup)
        for silent in (site.nodes("eject"), []):
            site.pause(*NEAR)  # or news of the write-offs would cross as the cut is moved
            site.heal()
            site.cut([*FAR, LEFT], [*NEAR, *silent])
            site.resume(*NEAR)
            site.start(LEFT)
            writer.submit(parcel, 20)
            warehouse.read(parcel)
    _heal(stage, writer, parcel)


@story()
def moved_after_a_write_off(stage: Stage) -> None:
    """A computer with two stations is written off. The site is then stopped, and a station moves."""
    site, _, writer = stage.open(5, robots=2, hosts=[0, 1, 2, 3, 3])
    stage.save(writer, "induct-0")
    with stage.episode("a computer is written off"):
        site.kill(*inducts(3, 4))
        time.sleep(3)
        for station in inducts(3, 4):
            need(site.retire(station, "--accept-loss") == 0, f"{station} could not be written off")
    stage.settle()
    stage.warehouse.wait_for(stage.save(writer, "induct-1"))
    with stage.episode("a station moves"):
        nodes = site.running()
        site.kill(*nodes)
        site.move("induct-1", "induct-20")
        need(site.apply("--accept", "site-stopped", change="setup")[0] in (0, 3), "the move was refused")
        for node in nodes:
            site.install(node)
        site.start(*nodes)
    stage.settle()
    writer.submit(stage.warehouse.parcel("induct-0"))


@story("O5")
def fork_with_repeats_at_the_heal(stage: Stage) -> None:
    """The station with the new disk restarts as the cut heals, and is at once asked about all that it did."""
    writer, cancelled = _fork(stage, new_plan=stage.seed % 2 == 0)
    site, delivered = stage.site, stage.save(writer, LEFT)
    site.cut(["robot-0"], NEAR)
    site.split_radio(NEAR)
    site.start("robot-0")
    need(stage.warehouse.wait_for(delivered), "no delivery")
    parcels = [cancelled, delivered, *(_cancelled(stage, writer, LEFT) for _ in range(30))]
    site.kill(LEFT)
    site.heal()
    site.start(LEFT)
    for parcel in stage.dice.sample(parcels, len(parcels)):
        writer.submit(parcel, 30)
    _heal(stage, writer, cancelled)


def _write_off(stage: Stage, writer: Writer, stations: list[str], seals: list[str]) -> None:
    """The steps of the runbook, with a dry run first."""
    site = stage.site
    time.sleep(4)
    site.command("retire", stations[0], "--accept-loss", "--dry-run", seals=seals)
    for station in sorted(set(site.in_service()) - set(stations)):
        send(site, station, "GET", "/v1/station", op="station")
    for station in stations:
        notes = {"seals": seals} if station == stations[0] else {}
        need(site.retire(station, "--accept-loss", **notes) == 0, f"{station} could not be written off")
    need(stage.ready(site.in_service(), 40), "the others did not go on")
    time.sleep(5)
    for station in site.in_service():
        writer.insist(accept_loss_at(station), 5)
    if seals:
        site.record.add("sealed")


@story("O5")
def dead_majority_comes_back(stage: Stage) -> None:
    """Under load, three stations of six die and are written off. Later they start again."""
    site, warehouse, writer = stage.open(6, robots=4, queue=4)
    warehouse.start_load(pause_s=4, extras=False)
    time.sleep(20)
    with stage.episode("too few are left"):
        site.kill(*FAR)
        for station in FAR:
            site.export(station)
        _write_off(stage, writer, FAR, seals=inducts(*range(6)))
    stage.settle()
    time.sleep(10)
    with stage.episode("the written-off start"):
        site.start(*FAR, may_refuse=True)
        time.sleep(25)
        site.record.add("returned")
    stage.power_cut()


@story("O5")
def dead_minority_is_written_off(stage: Stage) -> None:
    """Under load, one station of three or two of five die. The others continue every ledger."""
    size, dead = (5, inducts(1, 2)) if stage.size > 4 else (3, inducts(1))
    site, warehouse, writer = stage.open(size, robots=4, queue=4)
    warehouse.start_load(pause_s=4, extras=False)
    time.sleep(15)
    with stage.episode("too few are left"):
        site.kill(*dead)
        site.export(dead[0])
        _write_off(stage, writer, dead, seals=[])
    stage.settle()
    time.sleep(10)


@story("O5")
def outcomes_come_back(stage: Stage) -> None:
    """Four stations are written off behind a cut, and there end one old task and one that is newer."""
    site, warehouse, writer = stage.open(6, robots=2, without=["robot"])
    far, near = inducts(0, 1, 2, 3), inducts(4, 5)
    ended, old, *others = _cancelled(stage, writer, far[0]), *(stage.save(writer, one) for one in far + near)
    time.sleep(8)
    with stage.episode("split"):
        site.cut(far, near)
        site.cut_operator(far)
        newer = _cancelled(stage, writer, far[0])
        need(writer.insist(old.cancel()) == 200, "a task could not be cancelled")
        for parcel in (old, *others):
            parcel.ended = True  # so that only this story chooses which side is asked
        _write_off(stage, writer, far, seals=far + near)
        for station in near:
            for parcel in (ended, old, *others):
                warehouse.read(parcel, station)
            path = newer.look_up(station)["path"]
            send(site, station, "GET", path, op="probe", promise="O16", expect=[410])
        site.heal()
        time.sleep(20)
        site.record.add("returned")
        for station in near:
            for parcel in (old, newer):
                warehouse.read(parcel, station)
    stage.power_cut()
