"""Faults at the moments of loading and unloading."""

import signal
import socket
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from itertools import product
from typing import Any

from msgspec import msgpack

from audit.site.clients import Parcel, Writer
from audit.site.deployment import SetupFailed, Site
from audit.site.stories.stage import Stage, carried, need, story

_SEAL_BYTES = 27  # the mark, the tag and the sender


def _is_signal(packet: bytes, name: str) -> bool:
    """Whether an IP packet holds that signal of the interlock. A `Held` with no hold is a refusal."""
    if not packet[28:].startswith(b"interlock"):
        return False
    kind, _, *rest = msgpack.decode(packet[28 + _SEAL_BYTES :])
    return kind == name and (kind, rest) != ("Held", [None])


def _mid_transfer(stage: Stage, station: str, how: str) -> None:
    """The only robot stops just as it agrees to a transfer, and is soon back with its disk."""
    site, warehouse, writer = stage.open(stage.size, robots=1)
    hit, to = False, socket.inet_aton(site.address(station))
    for _ in range(8):
        parcel, robot = warehouse.parcel("induct-0", "eject-2"), site.processes["robot-0"]
        with (
            stage.episode("a robot stops in a transfer"),
            socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as tap,
            suppress(TimeoutError),
        ):
            tap.bind(("robot-0", 3))
            tap.settimeout(20)
            threading.Thread(target=writer.submit, args=[parcel]).start()
            end = site.now() + 20
            while site.now() < end and not hit:
                packet = tap.recv(2048)
                if packet[16:20] == to and _is_signal(packet, "Held"):
                    robot.send_signal(signal.SIGSTOP)  # the calls below would be too late
                    hit = True
            getattr(site, how)("robot-0")
            time.sleep(4)
            hit &= bool(site.carrying.get("robot-0")) == station.startswith("eject")  # its lift has not begun
            (site.resume if how == "pause" else site.start)("robot-0")
        if hit:
            break
        warehouse.wait_for(parcel, seconds=20)
    need(hit, "the robot never stopped at the right moment")
    stage.settle()
    stage.save(writer, "induct-0")


@story()
def killed_while_unloading(stage: Stage) -> None:
    _mid_transfer(stage, "eject-2", "kill")


@story()
def paused_while_unloading(stage: Stage) -> None:
    _mid_transfer(stage, "eject-2", "pause")


@story()
def killed_while_loading(stage: Stage) -> None:
    _mid_transfer(stage, "induct-0", "kill")


MOMENTS = ("Ask", "Held", "Go", "lift")  # three signals of the interlock, and the middle of the lift


@contextmanager
def tapped(machine: str) -> Iterator[socket.socket]:
    """Overhears the IP packets that a machine sends and gets."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as tap:
        tap.bind((machine, 3))
        tap.settimeout(0.2)
        yield tap


def overhear(site: Site, tap: socket.socket, station: str, name: str) -> bytes | None:
    """The next signal of that name to or from the station."""
    address, end = socket.inet_aton(site.address(station)), site.now() + 25
    while site.now() < end:
        with suppress(TimeoutError):
            packet = tap.recv(2048)
            if address in (packet[12:16], packet[16:20]) and _is_signal(packet, name):
                return packet[28:]
    return None


def stop_at(
    stage: Stage, writer: Writer, station: str, moment: str, nodes: list[str], **terms: Any
) -> Parcel | None:
    """Submits a parcel, and pauses the nodes at that moment of its transfer. None if it never came."""
    site, parcel = stage.site, stage.warehouse.parcel("induct-0", "eject-0", **terms)
    processes = [site.processes[node] for node in nodes]
    with tapped("robot-0") as tap:
        threading.Thread(target=writer.submit, args=[parcel]).start()
        heard = overhear(site, tap, station, "Go" if moment == "lift" else moment)
        if heard and moment == "lift":
            time.sleep(stage.dice.uniform(0.1, 1.1))
        for process in processes if heard else ():
            process.send_signal(signal.SIGSTOP)  # the calls below would be too late
    if not heard:
        return None
    site.record.add("transfer", task=parcel.name, robot="robot-0", station=station, moment=moment)
    site.pause(*nodes)
    return parcel


def _at_every_moment(stage: Stage, station: str, kill: bool, moments: Sequence[str] = MOMENTS) -> None:
    """The robot, the station or both stop at each moment of a transfer, and are soon back."""
    site, warehouse, writer = stage.open(min(stage.size, 3), robots=1, ejects=1)
    cases = list(product(moments, (["robot-0"], [station], ["robot-0", station])))
    hits = 0
    for moment, nodes in stage.dice.sample(cases, len(cases)):
        with stage.episode("a fault in a transfer", nodes, moment=moment):
            if not (parcel := stop_at(stage, writer, station, moment, nodes)):
                continue
            hits += 1
            if kill:
                site.kill(*nodes)
                if stage.dice.random() < 0.5 and "robot-0" in nodes:
                    site.replace_disk("robot-0", "empty", newest_plan=True)
            if "induct-0" not in nodes and stage.dice.random() < 0.5:
                writer.insist(parcel.cancel(), 0)
            time.sleep(4)
            (site.start if kill else site.resume)(*nodes)
            warehouse.wait_for(parcel, seconds=15)
            stage.ready(["induct-0"], 20)
    need(hits > len(cases) / 2, "too few transfers began")
    stage.settle()


@story()
def kills_in_loading(stage: Stage) -> None:
    _at_every_moment(stage, "induct-0", kill=True)


@story()
def kills_in_confirming(stage: Stage) -> None:
    """The round trip between the commit of a loading and its `Go`. An unloading has none.

    It is faster than the tap, so a robot that is stopped at `Confirm` has usually answered.
    """
    _at_every_moment(stage, "induct-0", kill=True, moments=("Confirm", "Confirmed"))


@story()
def kills_in_unloading(stage: Stage) -> None:
    _at_every_moment(stage, "eject-0", kill=True)


@story()
def pauses_in_loading(stage: Stage) -> None:
    _at_every_moment(stage, "induct-0", kill=False)


@story()
def pauses_in_unloading(stage: Stage) -> None:
    _at_every_moment(stage, "eject-0", kill=False)


@story()
def changes_in_a_lift(stage: Stage) -> None:
    """A cancel, a redirect and a priority come while the vehicle lifts, or has stopped in its lift."""
    site, warehouse, writer = stage.open(stage.size, robots=1)
    for stopped in ([], ["robot-0"]) * 2:
        with stage.episode("a change in a lift", stopped):
            parcel = stop_at(stage, writer, "induct-0", "lift", stopped)
            need(parcel, "no loading began")
            assert parcel
            changes = [parcel.cancel(), parcel.redirect("eject-1"), parcel.prioritise(7)]
            for request in stage.dice.sample(changes, 3):
                promise, status = ("P11", 200) if request["op"] == "redirect" else ("C33", 409)
                writer.insist(request | {"promise": promise, "expect": [status, 412]}, 3)
            if stopped:
                arguments = parcel.barcode, "--induct", "induct-0", "--json"
                site.command("cancel", *arguments, promise="C33", expect=[1], undone="409")
            site.resume(*stopped)
        warehouse.wait_for(parcel)
    stage.settle()


@story()
def chute_dies_with_a_permit(stage: Stage) -> None:
    """It crashes as it tells the robot to unload. That robot stays away until its task has an outcome."""
    site, warehouse, writer = stage.open(3, robots=1, ejects=1)
    with stage.episode("a fault in a transfer"):
        parcel = stop_at(stage, writer, "eject-0", "Go", ["robot-0", "eject-0"])
        need(parcel, "no unloading began")
        assert parcel
        site.kill("robot-0", "eject-0")
        site.record.add("crashed_with_a_permit", task=parcel.name)
        site.start("eject-0")
        warehouse.wait_for(parcel, seconds=2 * site.rules["give_up_s"])
        site.start("robot-0")
        time.sleep(10)
    stage.settle()


def _robot_forgets(stage: Stage, station: str) -> None:
    """A robot dies in a transfer. It is back with an old `state`, with none, or only after the outcome."""
    site, warehouse, writer = stage.open(min(stage.size, 3), robots=1, ejects=1)
    carried(stage, writer, "induct-0")
    time.sleep(4)
    with stage.episode("backup"):
        site.kill("robot-0")
        old = site.backup_state("robot-0")
        site.start("robot-0")
    for backup, moment in ((old, "lift"), ({}, "Held"), (None, stage.dice.choice(MOMENTS[1:]))):
        with stage.episode("a robot dies in a transfer", moment=moment):
            parcel = stop_at(stage, writer, station, moment, ["robot-0"])
            if not parcel:
                raise SetupFailed("no transfer began")
            site.kill("robot-0")
            if backup is not None:
                site.replace_state("robot-0", backup)
                site.start("robot-0")
            warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 30)
            site.start("robot-0")
    stage.settle()
    stage.save(writer, "induct-0")


@story()
def robot_forgets_loading(stage: Stage) -> None:
    _robot_forgets(stage, "induct-0")


@story()
def robot_forgets_unloading(stage: Stage) -> None:
    _robot_forgets(stage, "eject-0")


def _station_forgets(stage: Stage, station: str) -> None:
    """A station dies at each moment of a transfer, and is back on an old or empty disk."""
    site, warehouse, writer = stage.open(max(stage.size, 3), robots=2, ejects=2, without=["robot-1"])
    with stage.episode("backup"):
        site.kill(station)
        old = site.backup(station)
        site.start(station)
    for moment, kind in product(MOMENTS, ("old", "empty")):
        stage.settle()
        with stage.episode("a station loses its disk in a transfer", [station], moment=moment):
            if not (parcel := stop_at(stage, writer, station, moment, [station])):
                raise SetupFailed("no transfer began")
            site.kill(station)
            site.replace_disk(station, kind, old if kind == "old" else None)
            site.start(station)
            writer.insist(stage.dice.choice([parcel.cancel(), parcel.redirect("eject-1")]), 15)
            warehouse.wait_for(parcel, seconds=20)
    stage.settle()


@story("B11")
def station_forgets_loading(stage: Stage) -> None:
    _station_forgets(stage, "induct-0")


@story("B11")
def station_forgets_unloading(stage: Stage) -> None:
    _station_forgets(stage, "eject-0")


@story("O4")
def retired_in_loading(stage: Stage) -> None:
    """A station and its robot stop in a loading. The station is retired, and only then do both go on."""
    site, warehouse, writer = stage.open(6, robots=1, ejects=1)
    with stage.episode("a station is retired in a loading"):
        moment = MOMENTS[stage.seed % len(MOMENTS)]
        if not (parcel := stop_at(stage, writer, "induct-0", moment, ["induct-0", "robot-0"])):
            raise SetupFailed("no transfer began")
        site.kill("induct-0")
        time.sleep(3)
        need(site.retire("induct-0") == 0, "a dead station could not be retired")
        site.resume("robot-0")
        site.start("induct-0", may_refuse=True)
        warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 30, station="induct-1")
    stage.settle()
    stage.save(writer, "induct-1")


@story("O11")
def keys_in_transfers(stage: Stage) -> None:
    """The keys change while one side of a transfer is paused, so that it wakes on an old plan."""
    site, warehouse, writer = stage.open(6, robots=1, ejects=1)
    for station, moment in product(("induct-0", "eject-0"), MOMENTS):
        node = stage.dice.choice(["robot-0", station])
        with stage.episode("the keys change in a transfer", [node], moment=moment):
            if not (parcel := stop_at(stage, writer, station, moment, [node])):
                raise SetupFailed("no transfer began")
            site.command("keys", "rotate", "--now", "--patience", 3, change="keys")
            site.resume(node)
            warehouse.wait_for(parcel, seconds=25)
    stage.settle()


@story("O14")
def full_disks_in_transfers(stage: Stage) -> None:
    """A disk fills up at each moment of a transfer. Its node is then killed, and starts with room."""
    site, warehouse, writer = stage.open(min(stage.size, 3), robots=1, ejects=1)
    for station, moment in product(("induct-0", "eject-0"), MOMENTS):
        node = stage.dice.choice(["robot-0", station, station])
        with stage.episode("a disk fills up in a transfer", [node], moment=moment):
            if not (parcel := stop_at(stage, writer, station, moment, [node])):
                raise SetupFailed("no transfer began")
            site.fill_disk(node, True)
            site.resume(node)
            warehouse.wait_for(parcel, seconds=5)
            site.kill(node)
            site.start(node)
            site.fill_disk(node, False)
            warehouse.wait_for(parcel, seconds=25)
        stage.settle()


@story("O14")
def robot_with_full_disk(stage: Stage) -> None:
    """The disk of the robot in the berth is full. Another robot has to carry the parcels."""
    site, warehouse, writer = stage.open(1, robots=2, ejects=1, without=["robot-1"])
    carried(stage, writer, "induct-0")
    time.sleep(10)  # it drives back to the dock
    with stage.episode("a robot's disk is full"):
        site.fill_disk("robot-0", True)
        began, parcel = site.now(), stage.save(writer, "induct-0")
        time.sleep(5)
        site.start("robot-1")
        warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 30)
        site.record.add("awaited", t0=began, task=parcel.name, why="another robot's disk was full")
        site.fill_disk("robot-0", False)
        site.kill("robot-1")
        site.start("robot-0")
        warehouse.wait_for(stage.save(writer, "induct-0"))
    stage.settle()
