"""A robot in false hands, and the pickup tokens that it asks for."""

import random
import socket
import threading
import time
from contextlib import closing
from math import inf, nan
from typing import Any

from audit.site import captured_robot as dock
from audit.site.captured_robot import CapturedRobot, Label, id_of, label_of, read_grant
from audit.site.deployment import rows_of
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, need, story

ENTRIES_MAX = 4096  # of an eject station, by docs/bounds.md


def _overhear_grants(stage: Stage) -> dict[str, str]:
    """Records each token that a station sends, and keeps the result up to date with them, by uid."""
    tokens: dict[str, str] = {}

    def listen() -> None:
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as tap:
            while True:
                packet, (port, protocol, direction, *_) = tap.recvfrom(2048)
                is_from_a_station = port.startswith("induct") and direction != socket.PACKET_OUTGOING
                is_udp = protocol == 0x800 and packet[9] == 17
                if is_from_a_station and is_udp and (grant := read_grant(packet[28:])):
                    tokens[grant["uid"]] = grant["token"]
                    stage.record.add("grant", **grant)

    threading.Thread(target=listen, daemon=True).start()
    return tokens


@story()
def tokens_asked_again(stage: Stage) -> None:
    """A carrier and a rival ask for a token, as its station restarts on each kind of disk."""
    site, warehouse, writer = stage.open(stage.size, robots=2, without=["robot"])
    _overhear_grants(stage)
    with closing(CapturedRobot(site, "robot-0")) as carrier, closing(CapturedRobot(site, "robot-1")) as rival:
        for disk in ("kept", "empty", "old") if stage.size > 1 else ("kept",):
            with stage.episode("a backup"):
                site.kill("induct-0")
                backup = site.backup("induct-0")
                site.start("induct-0")
            stage.settle()
            parcel = stage.save(writer, "induct-0")
            uid = warehouse.read(parcel)[1]["uid"]
            rival.ask("induct-0", dock.GRANT, dock.ASK_TOKEN, uid, seconds=1)
            carrier.pick("induct-0")
            for restarts in (True, False):
                token = carrier.ask("induct-0", dock.GRANT, dock.ASK_TOKEN, uid)
                site.record.add("asked_again", robot=carrier.name, uid=uid, answered=bool(token))
                rival.ask("induct-0", dock.GRANT, dock.ASK_TOKEN, uid, seconds=1.5)
                if restarts:
                    with stage.episode("a restart"):
                        site.kill("induct-0")
                        if disk != "kept":
                            site.replace_disk("induct-0", disk, backup if disk == "old" else None)
                        site.start("induct-0")
                    stage.settle()
            carrier.drop("eject-0")
            need(warehouse.wait_for(parcel), "no delivery")


def _tell_lies(stage: Stage, robot: CapturedRobot, tokens: dict[str, str], over: threading.Event) -> None:
    """About the parcels of other robots, those on the belts, and some that don't exist."""
    dice, stations = random.Random(stage.seed), stage.site.nodes("induct") + stage.site.nodes("eject")
    odd: list[Any] = [0, -1, 2**63 - 1, 2**64 - 1, 1e308, inf, nan, "", "\0", "é" * 80, b"", True, None]
    uids: dict[str, Label] = {}
    while not over.wait(0.05):
        for parcel in [one for one in stage.warehouse.parcels if one.saved and not one.ended][-20:]:
            if parcel.name not in uids and "uid" in (task := stage.warehouse.read(parcel)[1]):
                uids[parcel.name] = label_of(task["uid"], task["induct"], task["eject"])
        if not uids:
            continue
        label = dice.choice(list(uids.values())[-12:])
        if dice.random() < 0.15:
            label = label | {dice.choice(list(label)): dice.choice([*odd, *map(id_of, stations)])}
        own = [node for node in stations if id_of(node) in (label["induct"], label["eject"])]
        station, token = dice.choice(own * 6 + stations), dice.choice(["", tokens.get(label["task"], "")])
        yes_or_no = dice.random() < 0.5
        messages: list[list[Any]] = [
            [dock.DROPPED, label],
            [dock.REJECTED, label],
            [dock.ASK_OUTCOME, label, yes_or_no],
            [dock.ASK_TOKEN, label["task"]],
            [dock.ARRIVED, label, token, 0, dice.randbytes(dice.randrange(30)), False, 1.0, yes_or_no],
            [dock.READY, 3.0, b"", False, dice.randbytes(dice.randrange(30)), 1],
            [dock.LEAVING],
        ]
        message = dice.choice(messages)
        if dice.random() < 0.2:
            message[dice.randrange(len(message))] = dice.choice(odd)
        for _ in range(3):
            robot.say(station, *message)
            if station.startswith("eject"):
                robot.arrive(station, label, token)
            time.sleep(0.01)


@story()
def false_robot(stage: Stage) -> None:
    """It lies at every dock, under load, while stations and true robots fail."""
    site, warehouse, _ = stage.open(stage.size, robots=5, without=["robot-4"])
    tokens, over, nemesis = _overhear_grants(stage), threading.Event(), Nemesis(stage)
    with closing(CapturedRobot(site, "robot-4")) as robot:
        liar = threading.Thread(target=_tell_lies, args=(stage, robot, tokens, over), daemon=True)
        liar.start()
        warehouse.start_load(extras=False)
        end = site.now() + stage.seconds
        while site.now() < end:
            time.sleep(4)
            fault = stage.dice.choice([nemesis.crash, nemesis.crash_others, nemesis.pause, nemesis.split])
            with stage.episode(fault.__name__):
                fault()
            if stage.settle():
                nemesis.lost.clear()
        answers = {dock.WELCOME, dock.HOLD, dock.RECEIPT_COMMITTED, dock.OUTCOME}
        need(liar.is_alive() and answers <= {one[0] for _, one in robot.heard}, "some lies were never heard")
        over.set()
        liar.join()


@story()
def false_bids(stage: Stage) -> None:
    """It sends stations their own word of the auction back with a few bytes changed, until it is revoked."""
    site, warehouse, _ = stage.open(stage.size, robots=5, without=["robot-4"])
    dice, stations = stage.dice, site.in_service()
    warehouse.start_load(extras=False)
    with stage.episode("false bids"), closing(CapturedRobot(site, "robot-4")) as robot:
        site.record.add("false_bids")
        end = site.now() + min(stage.seconds, 60)
        while site.now() < end:
            words = [heard[2] for _, heard in robot.heard[-20:] if heard[0] == dock.WELCOME and heard[2]]
            word = bytearray(dice.choice(words or [b""]))
            for _ in range(dice.choice([1, 2, 5]) * bool(word)):
                word[dice.randrange(len(word))] = dice.choice([0, 1, 0x80, 0xA0, 0xFF, dice.randrange(256)])
            robot.say(dice.choice(stations), dock.READY, 0.0, bytes(word), False)
            time.sleep(0.01)
        need(words, "no station told it of the auction")
        risk = ("--accept", "stranded:robot-4")
        site.command("keys", "revoke", "robot-4", "--yes", *risk, change="keys", revoked="robot-4")
    stage.settle()
    time.sleep(15)


def _fill_the_store(robot: CapturedRobot, eject: str) -> None:
    """Each visit that has asked for a permit leaves an entry on the eject station's disk."""
    disk = robot.site.home(eject) / f"state/{eject}.db"
    for number in range(3 * ENTRIES_MAX):
        if number > ENTRIES_MAX and number % 100 == 0 and len(rows_of(disk)) >= ENTRIES_MAX:
            return
        label = label_of(f"none-{number}", "induct-0", eject)
        for _ in range(2):  # the second message echoes the visit, and only then is a permit asked for
            since = len(robot.heard)
            for attempt in range(1000):
                if attempt % 50 == 0:
                    robot.arrive(eject, label)
                time.sleep(0.001)
                if any(heard[:2] == [dock.HOLD, label["task"]] for _, heard in robot.heard[since:]):
                    break


def _drop_while_the_owner_is_down(stage: Stage, *, lies: bool) -> None:
    site, warehouse, writer = stage.open(max(stage.size, 5), robots=1, without=["robot"])
    with closing(CapturedRobot(site, "robot-0")) as robot:
        parcel = stage.save(writer, "induct-0")
        label = robot.pick("induct-0")
        need(warehouse.wait_for(parcel, ["picked_up"]), "no pickup")
        with stage.episode("a restart"):
            site.kill("induct-0")
            robot.drop("eject-0")
            for _ in range(200):
                if lies:
                    robot.say("eject-0", dock.REJECTED, label)
                time.sleep(0.01)
            is_heard = any(heard[0] == dock.RECEIPT_COMMITTED for _, heard in robot.heard)
            need(is_heard or not lies, "its report was not heard")
            _fill_the_store(robot, "eject-0")
            need(
                len(rows_of(site.home("eject-0") / "state/eject-0.db")) >= ENTRIES_MAX, "the flood left room"
            )
            site.start("induct-0")
        stage.settle()


@story()
def false_rejection(stage: Stage) -> None:
    """It says that it rejected a parcel as that goes down the chute, and floods the eject station."""
    _drop_while_the_owner_is_down(stage, lies=True)


@story()
def false_visits(stage: Stage) -> None:
    """The flood alone."""
    _drop_while_the_owner_is_down(stage, lies=False)


@story()
def false_rejection_after_a_crash(stage: Stage) -> None:
    """The eject station crashes as it takes a parcel, and the robot then says that it rejected that."""
    site, warehouse, writer = stage.open(stage.size, robots=1, without=["robot"])
    with closing(CapturedRobot(site, "robot-0")) as robot:
        parcel = stage.save(writer, "induct-0")
        label = robot.pick("induct-0")
        need(warehouse.wait_for(parcel, ["picked_up"]), "no pickup")
        robot.drop("eject-0")
        with stage.episode("a restart"):
            site.kill("eject-0")
            site.start("eject-0")
        site.record.add("crashed_with_a_permit", task=parcel.name)
        stage.settle()
        need(robot.ask("eject-0", dock.RECEIPT_COMMITTED, dock.REJECTED, label), "its report was not heard")
