"""An operator's work: retirements, keys, tokens and changes of the plan."""

import shutil
import socket
import threading
import time
from contextlib import suppress
from typing import Any

from audit.site.clients import ENDED, accept_loss_at, drain, send
from audit.site.deployment import OPERATOR, Backup, Site, rows_of
from audit.site.stories.stage import Stage, inducts, need, story
from audit.site.stories.transfers import tapped


@story("O5")
def accept_loss(stage: Stage) -> None:
    """Four stations run on behind a failed switch. The operator takes them for dead."""
    site, warehouse, writer = stage.open(6, robots=2, without=["robot"])
    far, near = inducts(0, 1, 2, 3), inducts(4, 5)
    for station in far + near:
        stage.save(writer, station)
    with stage.episode("split", beyond_bound=True):
        site.cut(far, near)
        site.cut_operator(far)
        site.retire("induct-0", promise="O27", expect=[3], undone="--accept-loss")
        for station in far:
            site.retire(station, "--accept-loss")
        stage.ready(near, 15)
        for station in far + near:
            parcel = warehouse.parcel(station)
            if writer.submit(parcel, 3) == 201 and station == "induct-1":
                writer.insist(parcel.cancel())
        site.heal()
        time.sleep(15)
        for station in near:
            writer.insist(accept_loss_at(station), 2)
    stage.settle()


@story("O4")
def retire(stage: Stage) -> None:
    """Under load, a station dies with parcels on its belt and under way. It is retired, and later starts."""
    site, warehouse, writer = stage.open(6, robots=3)
    warehouse.start_load(writers=3, extras=False)
    site.retire("induct-1", expect=[1])
    stamp = {"Skerry-Stamp": send(site, "induct-2", "GET", "/healthz")[2] or "none"}
    path = "/v1/nodes/induct-1/retire"
    send(site, "induct-2", "POST", path, headers=stamp, op="probe", promise="O3", expect=[409])
    parcels = [stage.save(writer, "induct-1", "eject-2") for _ in range(6)]
    need(warehouse.wait_for(parcels[0], ["picked_up", *ENDED]), "no pickup")
    with stage.episode("too few are left"):
        site.kill(*inducts(1, 2, 3))
        site.retire("induct-1", promise="O27", expect=[3], undone="--accept-loss")
        site.start(*inducts(2, 3))
        stage.ready(inducts(0, 2, 3, 4, 5), 30)
        for station in inducts(0, 2, 3, 4, 5):
            send(site, station, "GET", "/v1/station", op="station")
        need(site.retire("induct-1") == 0, "a dead station could not be retired")
    stage.settle()
    with stage.episode("the retired station starts"):
        site.start("induct-1", may_refuse=True)
        writer.submit(warehouse.parcel("induct-1"), 8)
        site.kill("induct-1")
    stage.power_cut()


@story("O11")
def keys(stage: Stage) -> None:
    """Every kind of key changes under load, while three nodes are away. Then a station loses its disk."""
    site, warehouse, _ = stage.open(6, robots=5)
    with stage.episode("a new token"):
        token = site.new_token("former", "operate")
        site.apply(change="token")
        for node in site.nodes():
            site.install(node)
    warehouse.start_load(writers=4, pause_s=5, extras=False)
    time.sleep(4)
    away = ["robot-0", "eject-1", "induct-5"]
    with stage.episode("keys change while nodes are away", away):
        site.kill(*away)
        site.command("keys", "rotate", change="keys")
        site.command(
            "keys",
            "revoke",
            "robot-4",
            "--yes",
            "--accept",
            "stranded:robot-4",
            change="keys",
            revoked="robot-4",
        )
        for node in ("induct-2", "eject-0", "robot-1"):
            site.command("keys", "new", node, quiet=True)
            site.install(node, plan=False)
        site.edit(r"\[tokens\.former\][^\[]*", "")
        status, text = site.apply(change="keys")
        need(status == 3 and "may work until induct-5 can be given" in text, "the keys were not changed")
        site.start(*away)
    stage.settle()
    warehouse.keep_trying(token)
    need(site.apply(change="keys")[0] == 0, "the revocation was not finished")
    for flags in ([], ["--now"]) * 3:
        with stage.episode("the radio's key changes"):
            site.command("keys", "rotate", *flags, change="keys")
            for station in site.in_service():
                began = site.now()
                ready = stage.ready([station], 5)
                site.record.add("serves_after_keys", t0=began, node=station, ready=ready)
        time.sleep(3)
    with stage.episode("an empty disk"):
        site.kill("induct-4")
        site.replace_disk("induct-4", "empty", newest_plan=True)
        site.start("induct-4")
    stage.settle()


@story()
def revoked_token(stage: Stage) -> None:
    """A token is revoked at every station. One then gets a new disk, and keeps its old plan file."""
    site, warehouse, writer = stage.open(6, robots=1, without=["robot"])
    with stage.episode("a token is added, and revoked"):
        token = site.new_token("former", "operate")
        need(site.apply(change="token")[0] == 0, "no token was added")
        site.install("induct-3")
        site.edit(r"\[tokens\.former\][^\[]*", "")
        need(site.apply(change="token")[0] == 0, "the token was not revoked")
    stage.settle()
    stage.save(writer, "induct-0")

    def intrude(method: str, path: str, body: Any = None, **notes: Any) -> int:
        return send(
            site,
            "induct-3",
            method,
            path,
            body,
            token=token,
            op="probe",
            promise="S3",
            expect=[401, 503],
            **notes,
        )[0]

    intrude("GET", "/v1/floor")
    for cut_off in (False, False, False, False, True):
        with stage.episode("an empty disk"):
            site.kill("induct-3")
            site.replace_disk("induct-3", "empty")
            if cut_off:
                site.cut(["induct-3"], site.nodes())
                site.split_radio(["induct-3"])
            site.start("induct-3")
            end, parcel = site.now() + 30, warehouse.parcel("induct-3")
            while (
                not intrude("POST", "/v1/tasks", parcel.terms, forbidden=parcel.barcode) and site.now() < end
            ):
                time.sleep(0.01)
            if cut_off:
                intrude("GET", "/v1/floor")
        stage.settle()


@story("O7")
def shrink(stage: Stage) -> None:
    """Under load, a chute, a robot and an induct station are taken out as the runbook says."""
    site, warehouse, writer = stage.open(6, robots=5)
    warehouse.start_load(writers=3, pause_s=5, extras=False)

    def remove(node: str) -> None:
        site.command("plan", "remove", node, quiet=True)
        for _ in range(12):
            if site.apply(change="remove", closed="eject-2", removed=node)[0] == 0:
                return
            time.sleep(3)
        need(False, f"{node} could not be removed")

    with stage.episode("a chute is closed"):
        for station in inducts(1, 1, 2):
            writer.submit(warehouse.parcel(station, "eject-2"))
        site.command("plan", "close", "eject-2", quiet=True)
        site.apply(change="chute", closed="eject-2")
    stage.settle()
    for station in site.in_service():
        writer.submit(warehouse.parcel(station, "eject-2"))
    with stage.episode("nodes are removed"):
        writer.insist(drain("induct-0", "robot-4", True))
        writer.insist(drain("induct-5", "induct-5", True))
        remove("eject-2")
        remove("robot-4")
        end = site.now() + 60
        while send(site, "induct-5", "GET", "/v1/station")[1].get("waiting") != 0 and site.now() < end:
            time.sleep(0.5)
        site.kill("induct-5", "eject-2", "robot-4")
        remove("induct-5")
        site.retired.add("induct-5")
    stage.settle()
    stage.power_cut()


@story()
def housekeeping(stage: Stage) -> None:
    """The order of a belt, retention, a wrong disk, two operators at once, and a flood of bad requests."""
    site, warehouse, writer = stage.open(3, robots=1, without=["robot"], retention_s=30)
    parcels = []
    for _ in range(6):
        parcels.append(stage.save(writer, "induct-0", priority=stage.dice.choice([0, 0, 2, 5])))
        time.sleep(1.3)
    site.record.add("belt_filled", tasks=[parcel.name for parcel in parcels])
    site.start("robot-0")
    address = site.address("induct-1"), int(site.urls["induct-1"].split(":")[2])
    for _ in range(1500):
        with suppress(OSError), socket.create_connection(address, 2) as stranger:
            stranger.sendall(b"nonsense\r\n\r\n")
            stranger.recv(100)
    warehouse.wait_for(parcels[0])
    time.sleep(22)
    warehouse.read(parcels[0])
    with stage.episode("another node's disk"):
        site.kill("eject-1", "eject-2")
        own, state = site.backup("eject-1"), site.home("eject-1") / "state"
        other = {
            state / path.name.replace("eject-2", "eject-1"): contents
            for path, contents in site.backup("eject-2").items()
            if ".db" in path.name
        }
        site.replace_disk("eject-1", "another's", other)
        before = rows_of(state / "eject-1.db")
        site.start("eject-1", may_refuse=True)
        status = None
        with suppress(Exception):
            status = site.processes["eject-1"].wait(15)
        site.kill("eject-1")
        site.record.add(
            "wrong_disk", node="eject-1", status=status, unchanged=rows_of(state / "eject-1.db") == before
        )
        site.replace_disk("eject-1", "old", own)
        site.start("eject-1", "eject-2")
    stage.settle()
    with stage.episode("two operators"):
        folders = {
            "eject-1": site.folder,
            "eject-2": shutil.copytree(site.folder, site.work / "second operator"),
        }
        results = {}

        def close(eject: str) -> None:
            results[eject] = site.apply(change="rival", folder=folders[eject])[0]

        for eject, folder in folders.items():
            site.command("plan", "close", eject, folder=folder, quiet=True)
        threads = [threading.Thread(target=close, args=[eject]) for eject in folders]
        for step in ("start", "join"):
            for thread in threads:
                getattr(thread, step)()
        time.sleep(3)
        closed = {
            station: send(site, station, "GET", "/v1/floor")[1].get("closed") for station in site.in_service()
        }
        site.record.add("two_operators", exits=results, closed=closed)
        site.command("plan", "pull", quiet=True)


@story("O7")
def moves(stage: Stage) -> None:
    """Under load, nodes move to other machines. Each time, some others are away and miss the new plan."""
    site, warehouse, _ = stage.open(max(stage.size, 5), robots=4)
    warehouse.start_load(writers=3, pause_s=5, extras=False)
    time.sleep(4)
    for node, machine, away in (
        ("induct-0", "induct-20", ["induct-2", "eject-1", "robot-0"]),
        ("eject-0", "eject-20", ["induct-0", "robot-1", "robot-2"]),
        ("induct-1", "induct-0", ["eject-0", "robot-3"]),  # the machine that induct-0 has left
        ("robot-0", "robot-20", ["induct-1", "eject-2"]),
    ):
        with stage.episode("a node moves", [node]):
            site.kill(node)
            (site.kill if stage.dice.random() < 0.5 else site.pause)(*away)
            site.move(node, machine)
            need(site.apply(change="move")[0] == 0, f"{node} could not be moved")
            if node == "induct-1":
                site.replace_disk(node, "empty")
            site.install(node)
            site.start(node)
            time.sleep(3)
            site.resume(*away)
            site.start(*away)
        stage.settle()
        time.sleep(5)


@story("O4")
def retired_with_its_mirror(stage: Stage) -> None:
    """A station and its first mirror die. The station is retired, and the mirror stays away for long."""
    site, warehouse, writer = stage.open(6, robots=3)
    warehouse.start_load(writers=3, extras=False)
    parcels = [stage.save(writer, "induct-1", "eject-2") for _ in range(6)]
    need(warehouse.wait_for(parcels[0]), "no delivery")
    with stage.episode("a station and its first mirror are dead"):
        site.kill(*inducts(1, 2))
        time.sleep(3)
        need(site.retire("induct-1") == 0, "a dead station could not be retired")
        began, end = site.now(), site.now() + site.rules["give_up_s"] + 60
        for parcel in parcels:
            warehouse.wait_for(parcel, seconds=end - site.now(), station="induct-3")
            site.record.add("due", t0=began, promise="O4", task=parcel.name, why="its first mirror was dead")
        for station in site.running("induct"):
            warehouse.survey("induct-1", station)
    stage.settle()
    stage.power_cut()


@story("O7", "O11")
def kills_in_changes(stage: Stage) -> None:
    """Under load, stations die at random moments of a change of plan. One may return on an old disk."""
    site, warehouse, _ = stage.open(max(stage.size, 3), robots=4)
    warehouse.start_load(writers=3, pause_s=5)
    backups: dict[str, Backup] = {}

    def bounce(nodes: list[str], loses_disk: bool) -> None:
        site.kill(*nodes)
        old = backups.setdefault(nodes[0], site.backup(nodes[0]))
        if loses_disk:
            site.replace_disk(nodes[0], "old", old)
        site.start(*nodes)

    for number in range(8):
        site.edit(r"kbit_s = [0-9.]+", f"kbit_s = {5000 + number}")
        nodes = stage.dice.sample(site.in_service(), stage.dice.randint(1, len(site.in_service())))
        with stage.episode("stations die in a change", nodes):
            with tapped(nodes[0]) as tap:
                change = threading.Thread(target=site.apply, kwargs={"change": "setting"})
                change.start()
                _await_operator(site, tap, datagrams=stage.dice.randint(1, 12))
            bounce(nodes, stage.dice.random() < 0.5)
            change.join()
        stage.settle()
        with stage.episode("the operator repeats it"):
            site.apply(change="repeat")
        stage.settle()


def _await_operator(site: Site, tap: socket.socket, datagrams: int) -> None:
    end = site.now() + 10
    while datagrams and site.now() < end:
        with suppress(TimeoutError):
            packet = tap.recv(2048)
            datagrams -= packet[9] == socket.IPPROTO_UDP and packet[12:16] == socket.inet_aton(OPERATOR)


@story("O7")
def cell_closed_under_robots(stage: Stage) -> None:
    """A station dies as robots come for its parcels. One plan removes it, and closes its cell."""
    site, warehouse, writer = stage.open(6, robots=8)
    with stage.episode("a station is removed, and its cell closed"):
        site.command("plan", "remove", "induct-5", quiet=True)
        site.command("plan", "close", "--aisle", 10, 0, 10, 0, quiet=True)
        for _ in range(10):
            stage.save(writer, "induct-5")
        time.sleep(3)
        site.kill("induct-5")
        time.sleep(6)
        status, _ = site.apply("--accept", "stranded:induct-5", change="remove", removed="induct-5")
        need(status == 0, "the station could not be removed")
        site.retired.add("induct-5")
    stage.settle()
    warehouse.start_load(writers=3, pause_s=3, extras=False)
    time.sleep(25)


@story("O11")
def radio_key_spreads(stage: Stage) -> None:
    """Under load, through the minute in which two radio keys hold. Some nodes restart, and two miss it."""
    site, warehouse, _ = stage.open(max(stage.size, 3), robots=6)
    warehouse.start_load(writers=5, pause_s=5, extras=False)
    with stage.episode("the radio's key changes"):
        site.kill("robot-0")
        site.pause("robot-1")
        site.command("keys", "rotate", change="keys")
        for nodes in (["robot-2", "induct-0"], ["robot-3"], ["robot-4", "induct-1"]):
            time.sleep(18)
            site.kill(*nodes)
            site.start(*nodes)
        time.sleep(20)
        site.start("robot-0")
        site.resume("robot-1")
    stage.settle()
    time.sleep(15)
