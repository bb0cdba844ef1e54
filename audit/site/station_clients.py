"""Clients that send batches, read through the Python client, and follow outcomes while stations are down.

Each task of a batch also goes into the record as a request of its own, so that every older check judges it.
"""

import http.client
import json
import random
import subprocess
import sys
import time
from contextlib import closing, suppress
from typing import Any

from audit.site.clients import NEEDS_STAMP, UNKNOWN, Parcel, Request, connect, send
from audit.site.deployment import SKERRY
from audit.site.warehouse import Warehouse

# A user's program, as docs/client.md has it. It runs as a process of its own, and makes a call for each line.
_PROGRAM = """
import json, sys
from msgspec import to_builtins
from skerry.client import Client, Redirection, Refused, Submission, Task, Unknown

hub, tasks = Client(sys.argv[1]), {}
calls = {
    "submit": lambda rows: hub.submit_many([Submission(*row) for row in rows]),
    "cancel": lambda rows: hub.cancel_many([tasks[row[0]] for row in rows]),
    "redirect": lambda rows: hub.redirect_many([Redirection(tasks[row[0]], row[2]) for row in rows]),
    "read": lambda rows: [hub.task(*rows[0][:2], attempt=rows[0][2])],
}

def told(result):
    if isinstance(result, Task):
        tasks[result.id] = result
        return 200, to_builtins(result)
    return result.status if isinstance(result, Refused) else 0, {"detail": str(result)}

for op, rows in map(json.loads, sys.stdin):
    try:
        results = calls[op](rows)
    except (Refused, Unknown) as error:
        results = [error]
    print(json.dumps(list(map(told, results))), flush=True)
"""

Writes = list[tuple[Parcel, Request]]


class StationClients:
    def __init__(self, warehouse: Warehouse) -> None:
        self.warehouse, self.site = warehouse, warehouse.site

    def start(self, batchers: int = 1, pause_s: float = 6, cancelled: float = 0.75) -> None:
        """`cancelled` is the share of the batches' tasks that are cancelled again."""
        spawn, fork = self.warehouse.spawn, self.warehouse.fork
        for number in range(batchers + 1):
            spawn(self._write, fork(), None if number else self._program(), pause_s, cancelled)
        spawn(self._read, fork(), self._program())
        self.follow()

    def follow(self) -> None:
        self.warehouse.spawn(self._follow_command, self.warehouse.fork())
        for owner in self.site.in_service():
            self.warehouse.spawn(self._follow_anywhere, owner, self.warehouse.fork())

    def _program(self) -> subprocess.Popen[str]:
        command = [sys.executable, "-B", "-c", _PROGRAM, str(self.site.folder)]
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def _note(
        self, began: float, write: tuple[Parcel, Request], status: int, answer: Any, **notes: Any
    ) -> None:
        parcel, request = write
        parcel.saved |= status in (200, 201)
        fields = {"at": parcel.induct, "stamp": "its own", "status": status, "answer": answer}
        self.site.record.add("http", t0=began, **request, **fields, **notes)

    def _call(self, program: subprocess.Popen[str], writes: Writes) -> None:
        assert program.stdout
        began, op = self.site.now(), writes[0][1]["op"]
        rows = [(p.barcode, p.induct, (one.get("body") or {}).get("eject", p.attempt)) for p, one in writes]
        print(json.dumps([op, rows]), file=program.stdin, flush=True)
        for write, (status, answer) in zip(writes, json.loads(program.stdout.readline()), strict=True):
            notes = {"command": True, "exit": {200: 0, 0: 3}.get(status, 1), "in_batch": op != "read"}
            self._note(began, write, status, answer, **notes)

    def _post(self, writes: Writes, stamps: dict[str, str], dice: random.Random) -> None:
        """Repeats the tasks that docs/integration.md says to repeat. Bad ones are mixed in."""
        station, op, end = writes[0][0].induct, writes[0][1]["op"], self.site.now() + 8
        while writes and (began := self.site.now()) < end:
            rows = [{"id": p.barcode, "attempt": p.attempt, **(one["body"] or {})} for p, one in writes]
            bad = self.warehouse.parcel(station).barcode
            for row in dice.choice([[], [rows[0] | {"id": bad}] * 2, [rows[0] | {"id": bad, "atempt": 1}]]):
                rows.insert(dice.randrange(len(rows) + 1), row)
            ids = [row["id"] for row in rows]
            headers = {"Skerry-Station": station, "Skerry-Stamp": stamps.get(station, "none")}
            request = "POST", f"/v1/batch/{op}", {"tasks": rows}, headers
            status, answer, stamp = send(self.site, station, *request, op="batch", bad=bad)
            stamps[station] = stamp or headers["Skerry-Stamp"]
            answers, sent, writes = dict(zip(ids, answer.get("answers", ()), strict=False)), writes, []
            for write in sent:
                one = answers.get(write[0].barcode, answer | {"status": status})
                self._note(began, write, one["status"], one.get("task") or one, in_batch=True)
                writes += [write] * (one["status"] in (*UNKNOWN, *NEEDS_STAMP))
            time.sleep(0.3 * bool(writes))

    def _write(
        self, dice: random.Random, program: subprocess.Popen[str] | None, pause_s: float, cancelled: float
    ) -> None:
        stamps: dict[str, str] = {}

        def batch(writes: Writes) -> None:
            if writes:
                self._call(program, writes) if program else self._post(writes, stamps, dice)

        stations, ejects = self.site.in_service(), self.site.nodes("eject")
        while not self.warehouse.quiet.wait(dice.uniform(0, 2 * pause_s)):
            some = dice.choices(stations[:1] * len(stations) + stations, k=3 if program else 1)
            count = dice.randint(1, 6)
            parcels = [self.warehouse.parcel(dice.choice(some), dice.choice(ejects)) for _ in range(count)]
            self.warehouse.parcels += parcels
            batch([(p, p.submit()) for p in parcels])
            batch([(p, p.redirect(dice.choice(ejects))) for p in parcels if p.saved and dice.random() < 0.3])
            batch([(p, p.cancel()) for p in parcels if p.saved and dice.random() < cancelled])

    def _read(self, dice: random.Random, program: subprocess.Popen[str]) -> None:
        while not self.warehouse.quiet.wait(0.3):
            if saved := [parcel for parcel in self.warehouse.parcels if parcel.saved]:
                parcel = dice.choice(saved[-30:])
                self._call(program, [(parcel, parcel.look_up(parcel.induct))])

    def _follow_command(self, dice: random.Random) -> None:
        """`skerry outcomes` is killed now and then, and goes on from the last cursor that it gave."""
        command = [*SKERRY, "outcomes", "--follow", "--json", "--site", str(self.site.folder)]
        after: list[str] = []
        while not self.warehouse.over.is_set():
            with subprocess.Popen(command + after, stdout=subprocess.PIPE, text=True) as process:
                assert process.stdout
                self.site.record.add("follower_started")  # its start counts towards T4
                until = self.site.now() + dice.uniform(5, 25)
                for task in map(json.loads, process.stdout):
                    after = [f"--after={task.pop('cursor')}"]
                    self.site.record.add("printed", at="skerry outcomes", answer=task)
                    if self.site.now() > until:
                        process.kill()
                        break
                else:
                    self.site.record.add("follower_ended", exit=process.wait())

    def _follow_anywhere(self, owner: str, dice: random.Random) -> None:
        """Takes one station's stream from replica to replica, by its event ids."""
        cursor = id = "0"
        while not self.warehouse.over.wait(0.3):
            station = dice.choice(self.site.replicas())
            headers = {"Authorization": f"Bearer {self.site.token}", "Last-Event-ID": cursor}
            with (
                closing(connect(self.site, station, 1)) as connection,
                suppress(OSError, ValueError, http.client.HTTPException),
            ):
                connection.request("GET", f"/v1/outcomes?induct={owner}", headers=headers)
                response = connection.getresponse()
                for line in map(bytes.decode, response if response.status == 200 else ()):
                    if line.startswith("id: "):
                        id = line[4:].strip()
                    elif line.startswith("data: "):
                        task, is_early, cursor = json.loads(line[6:]), id == cursor or cursor == "0", id
                        self.site.record.add("mirrored", at=station, id=id, early=is_early, answer=task)
                        if dice.random() < 0.05:
                            break
