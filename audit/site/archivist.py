"""Somebody who keeps two archives of a site, mistreats them, and asks for traces and reports."""

import csv
import json
import random
import resource
import signal
import sqlite3
import subprocess
import threading
import time
from contextlib import closing, suppress
from datetime import UTC, datetime, timedelta
from pathlib import Path

from audit.site.clients import Parcel, Writer
from audit.site.deployment import SKERRY
from audit.site.warehouse import Warehouse

FILES = ("a.db", "a.db", "b.db")  # one for each process: the second stands by for the first
_CAUGHT_UP_S = 15.0


class Archivist:
    def __init__(self, warehouse: Warehouse) -> None:
        self.warehouse, self.site = warehouse, warehouse.site
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._mistreating = threading.Lock()
        self._began = 0

    def start(self) -> None:
        for file in set(FILES):
            self.site.command("archive", "--once", "--archive", self._path(file), promise="A1", expect=[0])
        self._began = int(time.time()) + 1
        self.run(*range(len(FILES)))
        time.sleep(1)
        for work in (self._submit, self._look, self._ask):
            self.warehouse.spawn(work, self.warehouse.fork())

    def finish(self) -> None:
        """Once the load has ended, the archives have to catch up by themselves."""
        warehouse, end = self.warehouse, self.site.now() + 2 * self.site.rules["give_up_s"]
        warehouse.quiet.set()
        with self._mistreating:
            while any(one.saved and not one.ended for one in warehouse.parcels) and self.site.now() < end:
                time.sleep(1)
            due, until = self.site.now(), int(time.time())
            time.sleep(_CAUGHT_UP_S)
            for file, by in (("a.db", "chute"), ("a.db", "destination"), ("b.db", "induct")):
                self.copy(file, due=due)
                self.report(file, by, self._began, until, is_due=True)
            self.report("a.db", None, self._began, until, is_due=True)
            self.kill(*self._processes)

    def run(self, *numbers: int) -> None:
        for number in numbers:
            options = "--site", self.site.folder, "--archive", self._path(FILES[number])
            self._processes[number] = subprocess.Popen(
                ["env", f"SKERRY_TOKEN={self.site.tokens['read']}", *SKERRY, "archive", *options],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )

    def kill(self, *numbers: int) -> None:
        for number in numbers:
            process = self._processes.pop(number)
            process.kill()
            self.site.record.add("archive_killed", file=FILES[number], status=process.wait())

    def mistreat(self, dice: random.Random) -> None:
        """Kills, pauses and full disks, each for less time than stations keep an outcome."""
        while not self.warehouse.quiet.wait(dice.uniform(1, 6)):
            with self._mistreating:
                number, began = dice.choice(sorted(self._processes)), self.site.now()
                process, seconds = self._processes[number], dice.choice([0, 3, 8])
                match fault := dice.choice(["kill", "kill", "pause", "full disk"]):
                    case "kill":
                        self.kill(number)
                        time.sleep(seconds)
                        self.run(number)
                    case "pause":
                        process.send_signal(signal.SIGSTOP)
                        time.sleep(seconds)
                        process.send_signal(signal.SIGCONT)
                    case _:
                        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
                        time.sleep(seconds)
                        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (resource.RLIM_INFINITY,) * 2)
                self.site.record.add("archive_fault", t0=began, file=FILES[number], kind=fault)

    def copy(self, file: str, due: float = 0.0) -> None:
        """Puts its tables into the record. It must have read every station up to the time `due`."""
        began = self.site.now()
        # A paused writer may hold a lock.
        with (
            suppress(*[sqlite3.OperationalError] * (not due)),
            closing(sqlite3.connect(f"{self._path(file).as_uri()}?mode=ro", uri=True)) as db,
        ):
            db.row_factory = sqlite3.Row
            db.execute("BEGIN")
            tables = {
                table: list(map(dict, db.execute(f"SELECT * FROM {table}")))
                for table in ("tasks", "stations", "gaps")
            }
            self.site.record.add("archive", t0=began, file=file, due=due, **tables)

    def report(self, file: str, by: str | None, since: int, until: int, is_due: bool = False) -> None:
        """With no `by`, it asks for the exceptions. The period is in seconds since 1970."""
        began, out = self.site.now(), self._path(f"report-{threading.get_ident()}.csv")
        first, last = (datetime.fromtimestamp(one, UTC).isoformat() for one in (since, until))
        options = ["--by", by] if by else ["--exceptions"]
        out.write_text("")
        options += ["--archive", str(self._path(file)), "--from", first, "--to", last, "--out", str(out)]
        status, text = self.site.command("report", *options, quiet=True)
        lines = list(csv.DictReader(out.read_text("utf-8-sig").splitlines()))
        asked = {"file": file, "by": by, "since": since, "until": until, "is_due": is_due}
        self.site.record.add("report", t0=began, exit=status, text=text, lines=lines, **asked)

    def trace(self, file: str, barcode: str, *options: str) -> None:
        began = self.site.now()
        words = "trace", "--json", "--archive", self._path(file), *options, "--", barcode
        status, text = self.site.command(*words, quiet=True)
        story = json.loads(text.splitlines()[0]) if text.startswith("{") else {"text": text}
        self.site.record.add("trace", t0=began, barcode=barcode, exit=status, story=story)

    def _path(self, file: str) -> Path:
        return self.site.work / file

    def _submit(self, dice: random.Random) -> None:
        """Parcels with cutoffs that some will miss, and with barcodes that a spreadsheet would spoil."""
        writer, site = Writer(self.warehouse), self.site
        while not self.warehouse.quiet.wait(dice.uniform(1, 6)):
            cutoff = datetime.now(UTC) + timedelta(seconds=dice.uniform(2, 20))
            barcode = dice.choice(["00{}", "=1+{}", "-{}", "{}e3", "'{}"]).format(dice.randrange(10**9))
            way = dice.choice(site.in_service()), dice.choice(["eject-0", "eject-1"])
            destination = dice.choice(["LEEDS", "Köln 2", "007"])
            writer.submit(Parcel(barcode, *way, cutoff=cutoff.isoformat(), destination=destination))

    def _look(self, dice: random.Random) -> None:
        while not self.warehouse.quiet.wait(dice.uniform(1, 5)):
            self.copy(dice.choice(FILES))

    def _ask(self, dice: random.Random) -> None:
        while not self.warehouse.quiet.wait(dice.uniform(1, 3)):
            if parcels := self.warehouse.parcels:
                parcel = dice.choice(parcels[-20:] if dice.random() < 0.5 else parcels)
                self.trace(dice.choice(FILES), parcel.barcode, *dice.choice([[], ["--live"]]))
            since, until = sorted(dice.sample(range(self._began, int(time.time()) + 2), 2))
            self.report(dice.choice(FILES), dice.choice(["chute", "induct", "robot", None]), since, until)
