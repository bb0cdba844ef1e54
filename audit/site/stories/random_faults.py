"""Random faults and changes of the site, under load."""

import random
import signal
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from audit.site.clients import Writer, drain
from audit.site.deployment import REPLICAS, Backup
from audit.site.stories.stage import Stage, story


class Nemesis:
    """One fault at a time, often beside a change of the site. Disks are lost only within the bound."""

    def __init__(self, stage: Stage) -> None:
        self.stage, self.site, self.dice, self.size = stage, stage.site, stage.dice, stage.size
        hosts = len({self.site.machine(node) for node in self.site.nodes(REPLICAS)})  # one replica on each
        self.bound = 0 if hosts == 1 else 1 if hosts < 4 else 2
        self.backups: dict[str, list[Backup]] = {}
        self.lost: set[str] = set()
        self.rekeyed: set[str] = set()
        self.drained: set[str] = set()
        self.writer, self.cells, self.unapplied = Writer(stage.warehouse), list(range(1, 11)), False
        self.closed: str | None = None
        self.risks: list[str] = []  # what `plan apply` must be told to accept, until it has succeeded

    def faults(self) -> list[Callable[[], None]]:
        return [
            self.crash,
            self.crash,
            self.crash_others,
            self.power_cut,
            self.pause,
            self.split,
            self.split,
            self.one_way,
            self.islands,
            self.one_down,
            self.robot_away,
            self.full_disk,
            self.junk,
        ]

    def changes(self) -> list[Callable[[random.Random], None] | None]:
        return [
            self.setting,
            self.rotate,
            self.rekey,
            self.grow,
            self.close_chute,
            self.drain_robot,
            self.drain_robot,
            self.drain_station,
            None,
            None,
            None,
        ]

    def run(self) -> None:
        faults, changes = self.faults(), self.changes()
        end = self.site.now() + self.stage.seconds
        deck: list[Callable[[], None]] = []
        while self.site.now() < end:
            deck = deck or self.dice.sample(faults, len(faults))
            fault = deck.pop()
            change = None if fault in (self.one_down, self.junk) else self.dice.choice(changes)
            side = threading.Timer(
                self.dice.uniform(0, 3), change or (lambda dice: None), [random.Random(self.dice.random())]
            )
            with self.stage.episode(fault.__name__, change=change and change.__name__):
                side.start()
                time.sleep(self.dice.uniform(0, 2))
                fault()
                side.join()
            if self.stage.settle():
                self.lost.clear()
            if self.unapplied:  # the operator repeats a command that did not succeed
                with self.stage.episode("repeat"):
                    self._apply("repeat")
                self.stage.settle()
            time.sleep(self.dice.uniform(1, 3))
        for _ in range(3):  # or a node would be started that no plan has
            if self.unapplied:
                with self.stage.episode("repeat"):
                    self._apply("repeat")
        self.drain_station(self.dice, only_undo=True)

    def _some(self, kind: str, most: int) -> list[str]:
        running = self.site.running(REPLICAS if kind == "induct" else kind)
        nodes = [node for node in running if node not in self.site.retired]
        return self.dice.sample(nodes, min(len(nodes), self.dice.randint(1, most)))

    def _bounce(self, nodes: list[str]) -> None:
        self.site.kill(*nodes, how=self.dice.choice([signal.SIGKILL] * 4 + [signal.SIGTERM]))
        for node in nodes:
            backups = self.backups.setdefault(node, [])
            backups.append(self.site.backup(node))
            is_station = node.startswith(REPLICAS)
            if self.dice.random() < 0.5 and (not is_station or len(self.lost | {node}) <= self.bound):
                self.lost |= {node} if is_station else set()
                kind = self.dice.choice(["old", "old", "empty", "empty", "corrupt"])
                backup = self.dice.choice(backups[:-1] or backups) if kind == "old" else None
                self.site.replace_disk(node, kind, backup, newest_plan=self.dice.random() < 0.5)
        time.sleep(self.dice.uniform(0, 3))
        for node in self.dice.sample(nodes, len(nodes)):
            self.site.start(node)
            time.sleep(self.dice.uniform(0, 0.4))

    def crash(self) -> None:
        self._bounce(self._some("induct", 3))

    def crash_others(self) -> None:
        self._bounce(self._some("eject", 2) + self._some("robot", 3))

    def power_cut(self) -> None:
        self._bounce(self.site.running())

    def pause(self) -> None:
        nodes = self._some("induct", 3) + self._some("eject", 1) + self._some("robot", 2)
        self.site.pause(*nodes)
        time.sleep(self.dice.choice([1, 3, 8, 23]))
        self.site.resume(*nodes)

    def split(self) -> None:
        side = self._some("induct", 3) + self._some("eject", 2)[1:]
        self.site.cut(side, [node for node in self.site.nodes() if node not in side and node[0] != "r"])
        time.sleep(self.dice.choice([2, 6, 12, 24]))
        if self.dice.random() < 0.4:
            self.crash()

    def one_way(self) -> None:
        stations = self.site.running("induct") + self.site.running("eject")
        self.site.cut_one_way(
            [(a, b) for a in stations for b in stations if a != b and self.dice.random() < 0.3]
        )
        time.sleep(self.dice.choice([3, 8, 24]))

    def islands(self) -> None:
        for _ in range(2):
            self.site.split_radio(self._some("induct", 3) + self._some("robot", 3))
            time.sleep(self.dice.choice([3, 7, 13]))
            self.site.heal()
            time.sleep(5.5)

    def one_down(self) -> None:
        nodes = self._some("induct", 1)
        with self.stage.episode("one station is dead", nodes):
            self.site.kill(*nodes)
            time.sleep(14)
        self.site.start(*nodes)

    def robot_away(self) -> None:
        nodes = self._some("robot", 2)
        self.site.kill(*nodes)
        time.sleep(15)
        self.site.start(*nodes)

    def full_disk(self) -> None:
        nodes = self._some("induct", 1) + self._some("eject", 2)[1:]
        for full in (True, False):
            for node in nodes:
                self.site.fill_disk(node, full)
            time.sleep(self.dice.choice([3, 8, 22]) * full)

    def junk(self) -> None:
        """A stranger on the network replays what it has overheard, whole and damaged."""
        heard = []
        with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as tap:
            tap.settimeout(0.2)
            end = self.site.now() + 3
            while self.site.now() < end:
                with suppress(OSError):
                    packet, (_, protocol, *_) = tap.recvfrom(65536)
                    if protocol == 0x800 and packet[9] == 17:
                        heard.append(
                            ((socket.inet_ntoa(packet[16:20]), int.from_bytes(packet[22:24])), packet[28:])
                        )
        heard = self.dice.sample(heard, min(len(heard), 600))
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as out:
            out.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, socket.inet_aton("10.77.0.2"))
            for address, data in heard:
                at = self.dice.randrange(len(data) + 1)
                for forged in (data, data[:at], data[:at] + self.dice.randbytes(len(data) - at)):
                    with suppress(OSError):
                        out.sendto(forged, self.dice.choice([address, address, self.dice.choice(heard)[0]]))
                time.sleep(0.005)
        self.site.record.add("junk", datagrams=3 * len(heard))

    def _apply(self, change: str, **notes: Any) -> None:
        self.unapplied = self.site.apply(*self.risks, change=change, closed=self.closed, **notes)[0] != 0
        if not self.unapplied:
            self.risks.clear()
            self.site.start(*(node for node in self.site.nodes() if not self.site.home(node).exists()))

    def setting(self, dice: random.Random) -> None:
        self.site.edit(r"kbit_s = [0-9.]+", f"kbit_s = {dice.randrange(5000, 7000)}")
        self._apply("setting")

    def rotate(self, dice: random.Random) -> None:
        self.site.command("keys", "rotate", *dice.choice([[], ["--now"]]), "--patience", 6, change="keys")

    def rekey(self, dice: random.Random) -> None:
        node = dice.choice(
            [n for n in self.site.nodes() if n not in self.rekeyed and self.site.home(n).exists()]
        )
        self.rekeyed.add(node)
        self.site.command("keys", "new", node, quiet=True)
        self.site.install(node, plan=False)
        if node.startswith("induct") and len(self.site.urls) <= 3:  # as the runbook says
            self.risks += ["--accept", f"stop:{node}"]
        self._apply("keys")

    def grow(self, dice: random.Random) -> None:
        if self.cells:
            kind = dice.choice(
                ["robot", "eject"] + ["induct"] * 2 * (2 < len(self.site.urls) < self.size + 2)
            )
            self.site.add_node(kind, self.cells.pop(), 2)
            self._apply("grow")

    def close_chute(self, dice: random.Random) -> None:
        self.site.command("plan", "reopen" if self.closed else "close", "eject-2", quiet=True)
        self.closed = None if self.closed else "eject-2"
        self._apply("chute")

    def drain_robot(self, dice: random.Random) -> None:
        robot = dice.choice(["robot-0", "robot-1"])
        request = drain(dice.choice(self.site.in_service()), robot, robot not in self.drained)
        if self.writer.insist(request) == 200:
            self.drained ^= {robot}

    def drain_station(self, dice: random.Random, only_undo: bool = False) -> None:
        station = f"induct-{self.size - 1}"
        if self.size > 1 and (station in self.drained or not only_undo):
            self.writer.insist(drain(station, station, station not in self.drained), 20)
            self.drained ^= {station}


@story()
def random_faults(stage: Stage) -> None:
    _, warehouse, _ = stage.open(stage.size, robots=6, queue=4)
    warehouse.start_load()
    time.sleep(4)
    Nemesis(stage).run()
