"""A site as it would be deployed: each node is a process, with a folder and a network namespace of its own.

The namespaces hang on one bridge, whose filter cuts cables and radio links. All that is done to the site, and
all that its nodes log of interest, goes into the record. Nothing is imported from Skerry.
"""

import json
import os
import re
import resource
import shutil
import signal
import sqlite3
import subprocess
import sys
import tempfile
import threading
import time
import tomllib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from datetime import datetime
from pathlib import Path
from typing import Any

from msgspec import msgpack

from audit.site.record import Record

MARK = "-mark-"  # in the name of the file by which an induct station notices a copy

Backup = dict[Path, bytes]


SKERRY = [sys.executable, "-B", "-m", "skerry"]
OPERATOR, CLIENTS = "10.77.0.1", "10.77.0.2"
# Left to itself, a bridge takes the lowest address of its ports, so a new machine could cut others off.
_HUB_MAC = "02:00:00:00:00:01"
REAL_TIMERS = {"give_up_s": 270, "grace_s": 120, "overdue_s": 30, "withhold_s": 60}
SHORT_TIMERS = {"give_up_s": 50, "grace_s": 25, "overdue_s": 10, "withhold_s": 20}

SYNCS, WRITES = "fsync,fdatasync", "pwrite64"
REPLICAS = ("induct", "mirror")  # the kinds of node that hold ledgers

_FILTER = """
table bridge audit {
  set cable { type ifname . ifname; }
  set radio { type ifname . ifname; }
  set operator { type ipv4_addr . ipv4_addr; }
  chain output {
    type filter hook output priority 0;
    ip saddr . ip daddr @operator drop
  }
  chain loss {
    type filter hook forward priority 1;
  }
  chain forward {
    type filter hook forward priority 0;
    ip daddr 224.0.0.0/4 iifname . oifname @radio drop
    ip daddr 10.77.0.0/16 iifname . oifname @cable drop
  }
}"""


class SetupFailed(Exception):
    pass


def _run(*command: str, text: str | None = None) -> None:
    subprocess.run(command, input=text, text=True, check=True)


def _is_traced(pid: int) -> bool:
    with suppress(OSError):  # a thread has just ended
        return all(
            "TracerPid:\t0" not in one.read_text() for one in Path(f"/proc/{pid}").glob("task/*/status")
        )
    return False


def rows_of(path: Path) -> list[Any]:
    """What a disk holds, read from a copy."""
    with tempfile.TemporaryDirectory() as folder:
        for part in path.parent.glob(path.name + "*"):
            shutil.copy(part, folder)
        with closing(sqlite3.connect(f"{folder}/{path.name}")) as connection:
            return sorted(connection.execute("SELECT * FROM entries"))


class Site:
    def __init__(
        self,
        record: Record,
        work: Path,
        inducts: int,
        robots: int = 4,
        ejects: int = 3,
        hosts: Sequence[int] | None = None,
        false_clocks: bool = False,
        release: Path | None = None,
        belt: str = "any",
        capabilities: dict[str, range] | None = None,
        mirrors: int = 0,
        zones: Sequence[list[str]] = (),
        vehicles: dict[str, str] | None = None,
        controllers: dict[str, str] | None = None,
        positions: dict[str, int] | None = None,
        places: dict[str, list[int]] | None = None,
        steers_round: bool = True,
        floor: Sequence[str] = (),
        data_sheet: str = "",
        **rules: Any,
    ) -> None:
        """`hosts` gives the machine of each induct station. Any other node has a machine to itself.

        `release` is a folder with another Skerry than the installed one. `capabilities` has robots' numbers.
        `vehicles` has the `[vehicle]` tables of robots that carry real parcels. The hall notes their lifts.
        `controllers` has stations' `[belt]` and `[chute]` tables, and `positions` counts load positions.
        `floor` has the rows of a map of its own, and `data_sheet` the lines of `[equipment]`.
        """
        self.release, self.has_parcels = release, bool(vehicles)
        self.positions = positions or {}
        self.restores_are_copies = False  # or else they are snapshots, which no station can notice
        self.record, self.now, self.work = record, record.now, Path(work)
        self.folder = self.work / "operator"
        self.rules = {"queue": 16, "retention_s": 3600, **rules}
        self.processes: dict[str, subprocess.Popen[str]] = {}
        self.retired: set[str] = set()
        self.starting: set[str] = set()  # they have yet to log that they have started
        self.carrying: defaultdict[str, list[str]] = defaultdict(list)
        self.on_lift: Callable[[str, str, str], None] | None = None
        self.log_lines: Counter[tuple[str, int, str, int]] = Counter()
        self._pumps: dict[str, threading.Thread] = {}
        self._holders: dict[str, subprocess.Popen[bytes]] = {}
        self._rules: list[str] = []
        self._machine = {f"induct-{n}": f"induct-{host}" for n, host in enumerate(hosts or ())}
        self._false_clocks = false_clocks
        self._lock = threading.RLock()
        _run(
            "ip",
            "-batch",
            "-",
            text=(
                "link set lo up\n"
                f"link add name hub address {_HUB_MAC} type bridge mcast_snooping 0\nlink set hub up\n"
                f"address add {OPERATOR}/16 dev hub\naddress add {CLIENTS}/16 dev hub\n"
            ),
        )
        _run("nft", "-f", "-", text=_FILTER)
        width = max(12, 2 * inducts, 4 * ejects)
        rows = [("E." * inducts).ljust(width, "."), *["." * width] * 3, ("S..." * ejects).ljust(width, ".")]
        rows = list(floor) or rows
        (self.work / "m.map").write_text(
            f"type octile\nheight {len(rows)}\nwidth {len(rows[0])}\nmap\n" + "\n".join(rows) + "\n"
        )
        init = [*SKERRY, "init", str(self.work / "m.map"), "--out", str(self.folder), "--robots", str(robots)]
        init += ["--belt", belt] * (belt != "any")
        capabilities = capabilities or {}
        for name, numbers in capabilities.items():
            init += ["--capability", f"{name}={numbers[0]}-{numbers[-1]}"]
        if mirrors:
            for kind, count in zip(REPLICAS, (inducts, mirrors), strict=True):
                init += [f"--host={self.address(f'{kind}-{n}')}" for n in range(count)]
        elif inducts == 1 and not release:
            self.command(*init[len(SKERRY) :], promise="O22", expect=[1, 2], undone="single-copy")
            init += ["--accept", "single-copy"]
        init += ["--accept", "plain-http"] * (bool(mirrors) and not release)
        subprocess.run(init, check=True, capture_output=True, env=self._env())
        for node in self.nodes():
            self.give_address(node)
        for robot, table in (vehicles or {}).items():
            path = self.folder / f"{robot}.toml"
            path.write_text(path.read_text().partition("[vehicle]")[0] + table)
        for station, table in (controllers or {}).items():
            path = self.folder / f"{station}.toml"
            path.write_text(path.read_text() + table)
        for robot, count in self.positions.items():
            self.edit(rf"\[nodes.{robot}\]\n", f"[nodes.{robot}]\nload_positions = {count}\n")
        if places:
            table = "".join(f"{name} = {corners}\n" for name, corners in places.items())
            self.edit(r"\[radio\]", f"[places]\n{table}\n[radio]")
        for number, zone in enumerate(zones):
            self.command("plan", "zone", f"zone-{number}", *zone, quiet=True)
        self.edit(
            "queue = 16\n",
            "".join(f"{name} = {value}\n" for name, value in self.rules.items())
            + f"\n[robot]\neject_patience_s = {self.rules['give_up_s']}\n",
        )
        self.edit("handling_s = 3.0", "handling_s = 1.0")
        if equipment := "steers_round = true\n" if vehicles and steers_round else data_sheet:
            self.edit(r"\[robot\]", f"[equipment]\n{equipment}\n[robot]")
        if "[equipment.scanner]" in data_sheet:
            self.edit(r"\[radio\]\n", "[radio]\neject_radios = false\n")
        self.token = (self.folder / "api.token").read_text().strip()
        self.tokens = {role: self.new_token(role, role) for role in ("read", "submit")}
        self.urls: dict[str, str] = {}
        self.mirror_urls: dict[str, str] = {}
        risks = [
            "site-stopped",
            "never-started",
            "plain-http",
            *["blind-stand"] * (self.has_parcels and not release),
        ]
        if self.apply(*(f"--accept={risk}" for risk in risks), change="setup")[0]:
            raise SetupFailed("the first plan was refused")
        record.add(
            "site",
            nodes=self.nodes(),
            rules=self.rules,
            belt="fifo" if vehicles and not controllers else belt,
            positions=self.positions,
            places=places,
            steers_round=steers_round,
            has_parcels=self.has_parcels,
            capabilities={name: [f"robot-{n}" for n in numbers] for name, numbers in capabilities.items()},
            hosts=len({self.machine(node) for node in self.nodes(REPLICAS)}),
        )

    # The operator's folder and commands

    def nodes(self, kind: str | tuple[str, ...] = "") -> list[str]:
        names = re.findall(r"\[nodes\.(.*)\]", (self.folder / "site.toml").read_text())
        return [name for name in names if name.startswith(kind)]

    def running(self, kind: str | tuple[str, ...] = "") -> list[str]:
        return sorted(name for name in list(self.processes) if name.startswith(kind))

    def in_service(self) -> list[str]:
        return [name for name in sorted(self.urls) if name not in self.retired]

    def replicas(self) -> list[str]:
        """Every induct station that the site has had, and its mirrors without belts."""
        return sorted(self.urls | self.mirror_urls)

    def edit(self, pattern: str, replacement: str, folder: Path | None = None) -> None:
        path = (folder or self.folder) / "site.toml"
        text, count = re.subn(pattern, replacement, path.read_text(), count=1)
        if not count:
            raise SetupFailed(f"site.toml has no {pattern!r}")
        path.write_text(text)

    def give_address(self, node: str) -> None:
        path = self.folder / "site.toml"
        table = re.compile(rf"\[nodes\.{node}\]\n(?:.+\n?)*")
        path.write_text(
            table.sub(lambda m: re.sub(r'"[0-9.]+:', f'"{self.address(node)}:', m[0]), path.read_text())
        )

    def command(
        self, *arguments: Any, folder: Path | None = None, quiet: bool = False, **notes: Any
    ) -> tuple[int | None, str]:
        began, words = self.now(), list(map(str, arguments))
        try:
            done = subprocess.run(
                [*SKERRY, *words],
                capture_output=True,
                text=True,
                timeout=150,
                env={**self._env(), "SKERRY_SITE": str(folder or self.folder)},
            )
            status, text = done.returncode, (done.stdout + done.stderr).strip().replace(str(self.work), "")
        except subprocess.TimeoutExpired:
            status, text = None, "the command hung"
        if not quiet:
            self.record.add("command", t0=began, arguments=words, exit=status, text=text, **notes)
        return status, text

    def apply(
        self, *arguments: Any, change: str, folder: Path | None = None, **notes: Any
    ) -> tuple[int | None, str]:
        result = self.command(
            "plan", "apply", "--yes", "--patience", 6, *arguments, folder=folder, change=change, **notes
        )
        endpoints = json.loads((self.folder / "endpoints.json").read_text())
        self.urls, self.mirror_urls = self.urls | endpoints["inducts"], endpoints.get("mirrors", {})
        return result

    def grow(self, added: Sequence[str], *arguments: Any) -> None:
        """From one or two computers. The command must not call that done before the new stations run."""
        status, text = self.apply(*arguments, change="grow", promise="O20", expect=[3])
        if "the plan is made" not in text:
            raise SetupFailed(f"the growth ended with {status}: {text}")
        if (new := self.folder / "new-tokens.json").exists():
            self.tokens = json.loads(new.read_text())
            self.token = self.tokens.pop("operator")
        self.start(*added)
        if not any(self.apply(change="grow")[0] == 0 for _ in range(6)):
            raise SetupFailed("the growth was never done")

    def add_node(self, kind: str, x: int, y: int) -> str:
        text = self.command("plan", "add", kind, "--at", x, y, quiet=True)[1]
        if not (added := re.search(r"Added (\S+)\.", text)):
            raise SetupFailed(text)
        self.give_address(added[1])
        return added[1]

    def new_token(self, name: str, role: str) -> str:
        return self.command("token", "add", name, "--role", role, quiet=True)[1].split()[0]

    def retire(self, station: str, *flags: str, **notes: Any) -> int | None:
        status, _ = self.command("retire", station, *flags, change="retire", node=station, **notes)
        if status == 0:
            self.retired.add(station)
        return status

    # Machines and processes

    def machine(self, node: str) -> str:
        return self._machine.get(node, node)

    def address(self, node: str) -> str:
        kind, number = self.machine(node).split("-")
        return f"10.77.{1 + ('induct', 'eject', 'robot', 'mirror').index(kind)}.{10 + int(number)}"

    def home(self, node: str) -> Path:
        return self.work / node

    def install(self, node: str, plan: bool = True) -> None:
        """Copies the node's files from the operator's folder, as docs/install.md says."""
        home = self.home(node)
        home.mkdir(exist_ok=True)
        config = (self.folder / f"{node}.toml").read_text().replace("speed_m_s = 1.5", "speed_m_s = 3.0")
        config = re.sub(r'radio_interface = ".*"', f'radio_interface = "{self.address(node)}"', config)
        (home / f"{node}.toml").write_text('log_level = "debug"\n' + config)
        for name in (f"{node}.key", "site.plan")[: 1 + plan]:
            shutil.copy(self.folder / name, home)

    def _namespace(self, node: str) -> list[str]:
        if (machine := self.machine(node)) not in self._holders:
            holder = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            assert holder.stdout
            holder.stdout.readline()
            _run(
                "ip",
                "-batch",
                "-",
                text=(
                    f"link add name {machine} type veth peer name eth0 netns {holder.pid}\n"
                    f"link set dev {machine} master hub up\n"
                ),
            )
            _run(
                "nsenter",
                "-t",
                str(holder.pid),
                "-n",
                "ip",
                "-batch",
                "-",
                text=f"link set lo up\naddress add {self.address(node)}/16 dev eth0\nlink set eth0 up\n",
            )
            self._holders[machine] = holder
        return ["nsenter", "-t", str(self._holders[machine].pid), "-n"]

    def start(self, *nodes: str, may_refuse: bool = False) -> None:
        with self._lock:
            for node in nodes:
                if node in self.processes:
                    continue
                if not self.home(node).exists():
                    self.install(node)
                command = [*self._namespace(node), *SKERRY, "node", str(self.home(node) / f"{node}.toml")]
                self.record.add("start", node=node)
                self.starting.add(node)
                process = subprocess.Popen(
                    command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, env=self._env(node)
                )
                self.processes[node] = process
                self._pumps[node] = threading.Thread(
                    target=self._pump, args=(node, process, may_refuse), daemon=True
                )
                self._pumps[node].start()

    def _env(self, node: str | None = None) -> dict[str, str]:
        if self.release:
            return {**os.environ, "PYTHONPATH": str(self.release)}
        if not (node and self._false_clocks):
            return dict(os.environ)
        if not (link := self.home(node) / "clock").is_symlink():
            link.symlink_to("0")
        folders = [str(Path(__file__).parent / "false_clock"), *filter(None, [os.getenv("PYTHONPATH")])]
        return {**os.environ, "PYTHONPATH": os.pathsep.join(folders), "CLOCK_ERROR": str(link)}

    def set_clock(self, node: str, error_s: float) -> None:
        """On a site with `false_clocks`. The error is the target of a link, since that changes at once."""
        (link := self.home(node) / "clock.new").symlink_to(str(error_s))
        link.replace(self.home(node) / "clock")
        self.record.add("clock", node=node, error_s=error_s)

    def _pump(self, node: str, process: subprocess.Popen[str], may_refuse: bool) -> None:
        last = ""
        assert process.stderr
        with (self.work / f"{node}.log").open("a", buffering=1) as log:
            for last in process.stderr:
                log.write(last)
                self._note(node, last)
        status = process.wait()
        if self.processes.get(node) is process:
            self.processes.pop(node, None)
            self.record.add("exit", node=node, status=status, text=last.strip()[-400:], expected=may_refuse)

    def _note(self, node: str, text: str) -> None:
        try:
            line = json.loads(text)
            t, ev = round(datetime.fromisoformat(line["time"]).timestamp() - self.record.began, 4), line["ev"]
        except (ValueError, KeyError, TypeError):
            if "Traceback" in text:
                self.record.add("traceback", node=node, text=text)
            return
        if line["level"] != "debug":
            self.log_lines[node, self._life(node), line["level"], int(t // 60)] += 1
        if ev in ("pick", "drop"):
            # A robot that distrusts its deck's file names no parcel, and rejects whichever it has.
            uid = line["task"] or next(iter(self.carrying[node]), None)
            self._note_deck(node, ev, uid)
            if uid or self.has_parcels:
                kind = "lift_logged" if self.has_parcels else "lift"
                self.record.add(kind, t=t, robot=node, action=ev, uid=uid or "", at=line["at"])
            if self.on_lift:
                self.on_lift(node, ev, line["task"])
        elif ev == "view":
            self.record.add("view", t=t, node=node, key=line["task_key"], claimant=line["claimant"])
        elif ev == "started":
            self.starting.discard(node)
            self.record.add("started", t=t, node=node, plan=line["plan_version"])
        elif ev == "plan_changed":
            self.record.add("adopted", t=t, node=node, plan=line["plan_version"])
        elif "traceback" in line:
            self.record.add("traceback", t=t, node=node, text=line["traceback"][-1500:])
        elif line["level"] in ("error", "critical"):
            self.record.add("error", t=t, node=node, what=ev, uid=line.get("task"))

    def _note_deck(self, robot: str, action: str, uid: str | None) -> None:
        others = [one for one in self.carrying[robot] if one != uid and self.positions.get(robot, 1) > 1]
        self.carrying[robot] = [*others, uid] if uid and action == "pick" else others

    def _life(self, node: str) -> int:
        return getattr(self.processes.get(node), "pid", 0)

    def kill(self, *nodes: str, how: signal.Signals = signal.SIGKILL) -> None:
        gone = {node: process for node in nodes if (process := self.processes.pop(node, None))}
        began = self.now()
        for process in gone.values():
            process.send_signal(how)
        for node, process in gone.items():
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                self.record.add("exit", node=node, status=None, text=f"ignored signal {how}", expected=False)
                process.kill()
                process.wait()
            self.record.add("kill", t=began, node=node, signal=int(how), dead_by=self.now())
        for node in gone:
            if node.startswith("robot") and not self.has_parcels:
                self._look_at_deck(node, began)

    def _deck(self, robot: str) -> Any:
        rows = {key: value for key, value, *_ in rows_of(self.home(robot) / f"state/{robot}.deck")}
        deck = msgpack.decode(rows["deck"])
        position = (deck["lift"] or {}).get("position", 0)
        return deck | {"label": deck["positions"][position].get("label")}  # that of the lift under way

    def _look_at_deck(self, robot: str, t: float) -> None:
        """A robot that is killed as a lift begins may not have logged it. Its deck's file has the truth."""
        self._pumps[robot].join(5)
        with suppress(sqlite3.Error, KeyError):  # it was killed before it had written one
            deck = self._deck(robot)
            lift, aboard = deck["lift"], self.carrying[robot]
            if self.positions.get(robot, 1) > 1:
                aboard = [uid for uid in aboard if uid == (deck["label"] or {}).get("task")]
            if lift and (lift["action"] == "pick") != bool(aboard):
                uid = aboard[0] if aboard else deck["label"]["task"]
                self._note_deck(robot, lift["action"], uid)
                self.record.add("lift", t=t, robot=robot, action=lift["action"], uid=uid, at=lift["station"])
            if lift and lift["action"] == "pick":
                self.record.add("pick_interrupted", t=t, robot=robot, uid=deck["label"]["task"])

    def _signal(self, ev: str, how: signal.Signals, nodes: Iterable[str]) -> None:
        for node in nodes:
            if process := self.processes.get(node):
                process.send_signal(how)
                self.record.add(ev, node=node)

    def pause(self, *nodes: str) -> None:
        self._signal("pause", signal.SIGSTOP, nodes)

    def resume(self, *nodes: str) -> None:
        self._signal("resume", signal.SIGCONT, nodes)

    def close(self) -> None:
        sizes = {
            path.name: sum(
                part.stat().st_size
                for part in path.parent.glob(path.name + "*")
                if "corrupt" not in part.name
            )
            for path in self.work.glob("*/state/*.db")
        }
        self.kill(*self.running())
        for pump in self._pumps.values():
            pump.join(5)
        self.record.add("end", disk_bytes=sizes, log_lines=[[*key, n] for key, n in self.log_lines.items()])

    def sample_memory(self, node: str) -> None:
        if process := self.processes.get(node):
            kilobytes = re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
            self.record.add("memory", node=node, pid=process.pid, bytes=1024 * int(kilobytes[0]))

    def move(self, node: str, machine: str) -> None:
        """Gives a stopped node another machine, and writes its addresses into site.toml."""
        self._machine[node] = machine
        self.give_address(node)

    def endpoint(self, node: str, link: str) -> tuple[str, int]:
        host, port = tomllib.loads((self.folder / "site.toml").read_text())["nodes"][node][link].split(":")
        return host, int(port)

    # Disks. The files .belt and .deck stand for parcels: see `replace_state` and `replace_record`.

    def export(self, node: str) -> None:
        """Has `skerry export` print the disk of a station that is not running."""
        before = self.backup(node)
        status, text = self.command("export", "--json", self.home(node) / f"state/{node}.db", quiet=True)
        rows = [json.loads(line) for line in text.splitlines() if line.startswith("{")]
        self.record.add("export", node=node, exit=status, rows=rows, unchanged=self.backup(node) == before)

    def _disk_files(self, node: str) -> list[Path]:
        return [
            path
            for suffix in ("", "-wal", "-shm", "-count")
            if (path := self.home(node) / f"state/{node}.db{suffix}").exists()
        ]

    def backup(self, node: str) -> Backup:
        """Of a node that is not running: its disk and its plan file."""
        return self._snapshot([*self._disk_files(node), *self._marks(node), self.home(node) / "site.plan"])

    def _marks(self, node: str) -> list[Path]:
        return list(self.home(node).glob(f"state/{node}.db{MARK}*"))

    def _snapshot(self, files: Iterable[Path]) -> Backup:
        """It keeps a link to the file by which a station notices a copy, so a restore can go unnoticed."""
        backup = {path: path.read_bytes() for path in files}
        for mark in (path for path in backup if MARK in path.name):
            with suppress(FileExistsError):
                (self.work / mark.name).hardlink_to(mark)
        return backup

    def _roll_back(self, node: str, backup: Backup) -> None:
        for mark in self._marks(node):
            mark.unlink()
        if not self.restores_are_copies:  # a snapshot of the whole computer takes its start note back too
            (self.home(node) / f"{node}.started").unlink(missing_ok=True)
        for path, contents in backup.items():
            is_kept = MARK in path.name and not self.restores_are_copies
            path.hardlink_to(self.work / path.name) if is_kept else path.write_bytes(contents)

    def replace_disk(
        self, node: str, kind: str, backup: Backup | None = None, newest_plan: bool = False
    ) -> None:
        """`kind` is old, empty or corrupt. The plan file stays as it was, unless `newest_plan`."""
        for path in self._disk_files(node):
            path.write_bytes(os.urandom(path.stat().st_size)) if kind == "corrupt" else path.unlink()
        self._roll_back(node, backup or {})
        if newest_plan:
            self.install(node)
        is_newest = (self.home(node) / "site.plan").read_bytes() == (self.folder / "site.plan").read_bytes()
        self.record.add("disk", node=node, kind=kind, plan_file="newest" if is_newest else "old")

    def backup_state(self, node: str) -> Backup:
        """Of a node that is not running: every file in its `state` folder."""
        return self._snapshot((self.home(node) / "state").iterdir())

    def replace_state(self, node: str, backup: Backup) -> None:
        for path in self.backup_state(node):
            path.unlink()
        self._roll_back(node, backup)
        self.carrying.pop(node, None)
        self.record.add("disk", node=node, kind="old" if backup else "empty", whole_state=True)

    def _record_files(self, node: str) -> list[Path]:
        """Where it notes its transfers. A chute has no file but its station's disk."""
        suffix = {"robot": "deck", "induct": "belt", "eject": "db"}[node.split("-")[0]]
        return [
            path for path in self.home(node).glob(f"state/{node}.{suffix}*") if "corrupt" not in path.name
        ]

    def backup_record(self, node: str) -> Backup:
        """The node may be running, as it would be under a nightly backup."""
        return {path: path.read_bytes() for path in self._record_files(node)}

    def replace_record(self, node: str, backup: Backup) -> None:
        for path in self._record_files(node):
            path.unlink()
        for path, contents in backup.items():
            path.write_bytes(contents)
        is_robot = node.startswith("robot")
        if is_robot:
            self.carrying[node] = []
            with suppress(sqlite3.Error, KeyError):
                deck = self._deck(node)
                if deck["label"] and (deck["lift"] or {}).get("action") != "drop":
                    self.carrying[node] = [deck["label"]["task"]]
        self.record.add("disk", node=node, kind="old" if backup else "empty", deck=is_robot)

    @contextmanager
    def tampered(self, nodes: list[str], calls: str, how: str) -> Iterator[subprocess.Popen[bytes]]:
        """Has strace delay or fail those system calls, in every thread of the nodes."""
        pids = [self.processes[node].pid for node in nodes]
        options = [f"--trace={calls}", f"--inject={calls}:{how}", *(f"--attach={pid}" for pid in pids)]
        tracer = subprocess.Popen(["strace", "-fqq", "-o", os.devnull, *options], stderr=subprocess.DEVNULL)
        while not all(map(_is_traced, pids)):
            if tracer.poll() is not None:
                raise SetupFailed(f"strace exited with {tracer.returncode}")
            time.sleep(0.1)
        yield tracer
        tracer.terminate()
        tracer.wait()

    @contextmanager
    def slow_disks(self, nodes: list[str], sync_s: float) -> Iterator[None]:
        """Each sync takes that much longer."""
        with self.tampered(nodes, SYNCS, f"delay_exit={round(sync_s * 1e6)}"):
            time.sleep(1)
            began = self.now()
            yield
            self.record.add("slow_disks", t0=began, nodes=nodes, sync_s=sync_s)

    def hang_disks(self, nodes: list[str], calls: str, seconds: float, then_kill: Sequence[str] = ()) -> None:
        """To the checks that is a full disk. A node that is killed while its writes hang loses them."""
        for node in nodes:
            self.record.add("disk", node=node, kind="full", hanging=calls)
        with self.tampered(nodes, calls, "delay_enter=600s") as tracer:
            time.sleep(seconds)
            if then_kill:
                threading.Timer(1, tracer.kill).start()  # it would keep the dead from being reaped
                self.kill(*then_kill)
        for node in nodes:
            self.record.add("disk", node=node, kind="room")

    def fill_chute(self, eject: str, full: bool) -> None:
        """Presses its button, as docs/chutes.md says."""
        began, button = self.now(), self.home(eject) / f"state/{eject}.full"
        button.write_text("1\n") if full else button.unlink(missing_ok=True)
        self.record.add("chute", t0=began, node=eject, full=full)

    def take_descriptors(self, node: str, taken: bool) -> None:
        """It keeps the files and connections that it has, and can open no other."""
        if process := self.processes.get(node):
            usual, most = resource.getrlimit(resource.RLIMIT_NOFILE)
            resource.prlimit(process.pid, resource.RLIMIT_NOFILE, (3 if taken else usual, most))
            self.record.add("descriptors", node=node, taken=taken)

    def fill_disk(self, node: str, full: bool) -> None:
        if process := self.processes.get(node):
            limit = 0 if full else resource.RLIM_INFINITY
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (limit, resource.RLIM_INFINITY))
            self.record.add("disk", node=node, kind="full" if full else "room")

    # Links

    def _drop(self, name: str, elements: list[str]) -> None:
        if elements:
            _run(
                "nft",
                "-f",
                "-",
                text=f"add element bridge audit {name} {{ {', '.join(sorted(set(elements)))} }}",
            )

    def _pairs(self, pairs: Iterable[tuple[str, str]]) -> list[str]:
        return [
            f'"{self.machine(a)}" . "{self.machine(b)}"'
            for a, b in pairs
            if self.machine(a) != self.machine(b)
        ]

    def cut_one_way(self, pairs: Sequence[tuple[str, str]]) -> None:
        self.record.add("cut", pairs=list(pairs))
        self._drop("cable", self._pairs(pairs))

    def cut(self, some: list[str], others: list[str]) -> None:
        """The wire between stations, or the dock link between a robot and a station."""
        self.cut_one_way([pair for a in some for b in others if a != b for pair in ((a, b), (b, a))])

    def lose_datagrams(self, percent: int) -> None:
        """On the wire between induct stations."""
        self.record.add("loss", percent=percent)
        wire = "ip saddr 10.77.1.0/24 ip daddr 10.77.1.0/24 ip protocol udp"
        _run("nft", f"add rule bridge audit loss {wire} numgen random mod 100 < {percent} drop")

    def lose_at_docks(self, percent: int) -> None:
        """All datagrams to and from robots and eject stations, but for the radio's."""
        self.record.add("loss", percent=percent, docks=True)
        for ends in (
            "ip saddr 10.77.2.0/23 ip daddr 10.77.0.0/16",
            "ip saddr 10.77.1.0/24 ip daddr 10.77.2.0/23",
        ):
            share = f"numgen random mod 100 <= {percent - 1}"
            _run("nft", f"add rule bridge audit loss {ends} ip protocol udp {share} drop")

    def cut_operator(self, stations: list[str]) -> None:
        self.record.add("cut", pairs=[["operator", station] for station in stations])
        self._drop("operator", [f"{OPERATOR} . {self.address(station)}" for station in stations])
        # These rules miss datagrams, but make a connection fail at once.
        self._rules += [
            f"pref 10 from {OPERATOR} to {self.address(station)} unreachable" for station in stations
        ]
        _run("ip", "-batch", "-", text="".join(f"rule add {rule}\n" for rule in self._rules))

    def split_radio(self, island: list[str]) -> None:
        machines = set(map(self.machine, island))  # nodes that share a computer share its radio
        island = [node for node in self.nodes() if self.machine(node) in machines]
        others = [node for node in self.nodes() if node not in island]
        self.record.add("island", nodes=sorted(island))
        self._drop("radio", self._pairs([pair for a in island for b in others for pair in ((a, b), (b, a))]))

    def heal(self) -> None:
        sets = ("cable", "radio", "operator")
        _run("nft", "-f", "-", text="".join(f"flush set bridge audit {name}\n" for name in sets))
        _run("nft", "flush chain bridge audit loss")
        while self._rules:
            _run("ip", "rule", "del", *self._rules.pop().split())
        self.record.add("heal")
