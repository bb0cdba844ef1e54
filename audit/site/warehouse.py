"""The warehouse system: clients that write, read, follow the stream and send bad requests."""

import http.client
import json
import random
import threading
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any
from urllib.parse import quote

from audit.site.clients import (
    ENDED,
    MARK,
    NEEDS_STAMP,
    UNKNOWN,
    Chutes,
    Parcel,
    Request,
    Writer,
    connect,
    scan_time,
    send,
)
from audit.site.deployment import Site


class Warehouse:
    def __init__(self, site: Site, seed: int) -> None:
        self.site, self.random = site, random.Random(seed)
        self.parcels: list[Parcel] = []
        self._threads: list[threading.Thread] = []
        self.quiet, self.over = threading.Event(), threading.Event()
        self._followed: set[str] = set()
        self._count = 0
        self.readers_away = False  # those of the stream
        self.spawn(self._follow_all)
        self.spawn(self._watch)
        self.spawn(self._feel_stalls)
        self.spawn(self._feel_starvation)

    def spawn(self, work: Callable[..., object], *arguments: Any) -> None:
        def guarded() -> None:
            try:
                work(*arguments)
            except Exception as error:
                self.site.record.add("audit_failed", why=repr(error))
                raise

        self._threads.append(threading.Thread(target=guarded, daemon=True))
        self._threads[-1].start()

    def note(self, parcel: Parcel) -> None:
        if parcel not in self.parcels:
            self.parcels.append(parcel)

    def parcel(self, induct: str, eject: Chutes = "eject-0", odd: bool = False, **terms: Any) -> Parcel:
        self._count += 1
        tail = (
            self.random.choice(["/a/b", " %2F", "?x=1&y", "#1@0", "/cancel", '"\\', "/../", "~" * 50])
            if odd
            else ""
        )
        terms |= {"placed": True} if self.site.has_parcels and not self.site.release else {}
        return Parcel(f"{MARK}{self._count}-{self.random.randrange(9999)}{tail}", induct, eject, **terms)

    def read(
        self, parcel: Parcel, station: str | None = None, newest: bool = False, name_station: bool = True
    ) -> tuple[int, Any]:
        name_station |= station not in (None, parcel.induct)  # or it would ask about that station's own task
        query = [f"induct={parcel.induct}"] * name_station + [f"attempt={parcel.attempt}"] * (not newest)
        status, answer, _ = send(
            self.site,
            station or parcel.induct,
            "GET",
            f"{parcel.path}?{'&'.join(query)}",
            op="read",
            task=parcel.name,
            newest=newest,
        )
        if answer.get("state") and answer["attempt"] == parcel.attempt:
            parcel.saved, parcel.ended = True, answer["state"] in ENDED
        return status, answer

    def read_anywhere(self, parcel: Parcel) -> tuple[int, Any]:
        """At its own station, or where that is down or retired, at whichever other holds its ledger."""
        for station in sorted(self.site.in_service(), key=lambda name: name != parcel.induct):
            if station in self.site.processes and (result := self.read(parcel, station))[0] in (
                200,
                404,
                410,
            ):
                return result
        return 0, {}

    def wait_for(
        self, parcel: Parcel, states: Sequence[str] = ENDED, seconds: float = 40, station: str | None = None
    ) -> bool:
        end = self.site.now() + seconds
        while self.read(parcel, station)[1].get("state") not in states:
            if self.site.now() > end:
                return False
            time.sleep(0.1)
        return True

    def _pages(self, owner: str, station: str, limit: int) -> list[str] | None:
        """The uids on all pages of a list, or None if a page was refused."""
        after = ""
        uids: list[str] = []
        while after is not None:
            path = f"/v1/tasks?induct={owner}&limit={limit}&after={quote(after, safe='')}"
            status, page, _ = send(self.site, station, "GET", path, op="list")
            if status != 200:
                return None
            after, uids = page["next"], uids + [task["uid"] for task in page["tasks"]]
        return uids

    def survey(self, owner: str, station: str) -> None:
        """Asks one station for all the tasks of a ledger, and then for all its outcomes."""
        site, began = self.site, self.site.now()
        if (uids := self._pages(owner, station, 50)) is not None:
            site.record.add("whole_list", t0=began, induct=owner, at=station, uids=uids)
        began = site.now()
        status, answer, _ = send(site, station, "GET", f"/v1/outcomes?induct={owner}&follow=false")
        if status == 200:
            lines = answer["text"].splitlines()
            uids = [json.loads(line[6:])["uid"] for line in lines if line.startswith("data: ")]
            site.record.add("whole_stream", t0=began, induct=owner, at=station, uids=uids)

    # Load

    def start_load(
        self, writers: int = 6, pause_s: float = 8.0, readers: int = 2, extras: bool = True
    ) -> None:
        for number in range(writers):
            self.spawn(self._write, Writer(self, stamped=number % 3 > 0), self.fork(), pause_s)
        for _ in range(readers):
            self.spawn(self._read, self.fork())
        self.spawn(self._survey, self.fork())
        if extras:
            self.spawn(self._misbehave, self.fork())
            self.spawn(self._use_commands, self.fork())

    def fork(self) -> random.Random:
        return random.Random(self.random.random())

    def _ejects(self) -> list[str]:
        return sorted(path.name for path in self.site.work.glob("eject-*") if path.is_dir())

    def _write(self, writer: Writer, dice: random.Random, pause_s: float) -> None:
        settled: list[Parcel] = []
        while not self.quiet.wait(dice.uniform(0.2, 2 * pause_s)):
            stations = self.site.in_service()
            station = dice.choice(stations[:1] * 2 + stations)
            for _ in range(dice.choice([1, 1, 1, 1, 2, 6])):
                terms: dict[str, Any] = {
                    "eject": dice.choice(self._ejects()),
                    "priority": dice.choice([0, 0, 0, 3]),
                    "cutoff": dice.choice([None, None, "2040-01-31T17:00:00Z"]),
                    "scanned_at": scan_time(dice),
                }
                if settled and dice.random() < 0.2:
                    used = settled.pop(dice.randrange(len(settled)))
                    where = used.induct if dice.random() < 0.7 and used.induct in stations else station
                    parcel = Parcel(used.barcode, where, attempt=used.attempt + 1, **terms)
                else:
                    used, parcel = None, self.parcel(station, odd=dice.random() < 0.3, **terms)
                if not self._use(writer, dice, parcel):
                    break
                if used and used.induct == parcel.induct and used.saved:
                    writer.insist(used.submit())
                settled.append(parcel)

    def _use(self, writer: Writer, dice: random.Random, parcel: Parcel) -> bool:
        """Submits a parcel and changes its mind about it. False if an answer stayed unknown."""
        late: list[Callable[[], int]] = []

        def perhaps_lose(request: Request) -> None:
            if dice.random() < 0.4:
                late.append(writer.lose(request))

        self.note(parcel)
        perhaps_lose(parcel.submit())
        status = writer.submit(parcel)
        for _ in range(dice.choice([0, 0, 1, 2, 4]) if parcel.saved else 0):
            time.sleep(dice.choice([0, 0, 0.05, 0.3, 1]))
            request = dice.choice(
                [
                    parcel.submit(),
                    parcel.conflict(),
                    parcel.cancel(),
                    parcel.cancel(),
                    *(parcel.redirect(eject) for eject in self._ejects()),
                    *(parcel.prioritise(dice.randrange(10)) for _ in range(2)),
                ]
            )
            perhaps_lose(request)
            if (status := writer.insist(request)) in (*UNKNOWN, *NEEDS_STAMP):
                break
        for deliver in late:
            self.spawn(
                lambda deliver, wait_s: (self.quiet.wait(wait_s), deliver()), deliver, dice.uniform(0, 12)
            )
        return status not in (*UNKNOWN, *NEEDS_STAMP)

    def _read(self, dice: random.Random) -> None:
        while not self.quiet.wait(0.12):
            if self.parcels:
                parcel = dice.choice(self.parcels[-12:] if dice.random() < 0.7 else self.parcels)
                stations = [dice.choice(self.site.replicas()) for _ in range(2)]
                for station in (parcel.induct, *stations)[dice.randrange(2) :]:
                    if station in self.site.processes:
                        self.read(
                            parcel, station, newest=dice.random() < 0.3, name_station=dice.random() < 0.8
                        )

    def keep_connection(self, station: str) -> None:
        """One more client, which submits, reads and cancels over one connection for as long as that lasts."""

        def use() -> None:
            writer, kept = Writer(self), {"over": connect(self.site, station, 6)}
            while not self.quiet.wait(0.5):
                self.note(parcel := self.parcel(station))
                for request in (parcel.submit(), parcel.look_up(station), parcel.cancel()):
                    writer.insist(request | kept)

        self.spawn(use)

    def _survey(self, dice: random.Random) -> None:
        while not self.quiet.wait(1):
            owner, other = dice.choice(sorted(self.site.urls)), dice.choice(self.site.replicas())
            if (station := dice.choice([owner, other, other])) in self.site.processes:
                self.survey(owner, station)

    def _watch(self) -> None:
        while not self.over.wait(2):
            for parcel in [parcel for parcel in self.parcels if parcel.saved and not parcel.ended]:
                if not self.over.is_set():
                    self.read_anywhere(parcel)

    def _feel_stalls(self) -> None:
        while not self.over.is_set():
            began = self.site.now()
            time.sleep(0.05)
            if self.site.now() - began > 0.4:
                self.site.record.add("stall", t0=began)

    def _feel_starvation(self) -> None:
        """Notes each second of which some node spent half in waiting for a processor."""
        waited_s: dict[int, float] = {}
        while not self.over.is_set():
            began, before, waited_s = self.site.now(), waited_s, {}
            time.sleep(1)
            for process in list(self.site.processes.values()):
                with suppress(OSError):
                    waited_s[process.pid] = (
                        int(Path(f"/proc/{process.pid}/schedstat").read_text().split()[1]) / 1e9
                    )
            if any(seconds - before.get(pid, 0) > 0.5 for pid, seconds in waited_s.items()):
                self.site.record.add("starved", t0=began)

    def _use_commands(self, dice: random.Random) -> None:
        while not self.quiet.wait(dice.uniform(4, 10)):
            parcel = self.parcel(dice.choice(self.site.in_service()), dice.choice(self._ejects()))
            self.note(parcel)
            parcel.saved = self.command(
                parcel.submit(), "submit", parcel.barcode, "--eject", parcel.terms["eject"]
            )
            if parcel.saved and dice.random() < 0.6:
                self.command(parcel.cancel(), "cancel", parcel.barcode, "--attempt", 1)

    def command(self, request: Request, *arguments: Any) -> bool:
        began, station = self.site.now(), request.pop("station")
        code, text = self.site.command(*arguments, "--induct", station, "--json", "--patience", 4, quiet=True)
        try:
            answer = json.loads(text)
        except ValueError:
            answer = {"text": text[-300:]}
        status = 200 if code == 0 else answer.get("status", 0) if code in (1, 2) else 0
        self.site.record.add(
            "http",
            t0=began,
            at=station,
            stamp="its own",
            status=status,
            answer=answer,
            command=True,
            exit=code,
            **request,
        )
        return code == 0

    def _misbehave(self, dice: random.Random) -> None:
        while not self.quiet.wait(0.5):
            if stations := [name for name in self.site.running("induct") if name in self.site.urls]:
                self.probe(dice.choice(stations), dice)

    def probe(self, station: str, dice: random.Random) -> None:
        """One request that must be refused, and is repeated until it is. Its task must never be seen."""
        site, parcel = self.site, self.parcel(station)
        post: Request = {"method": "POST", "path": "/v1/tasks", "body": parcel.terms}
        other = f"induct-{int(station[7:]) ^ 1}"
        operate: list[Request] = [
            {"method": "PUT", "path": "/v1/nodes/robot-0/drain"},
            {"method": "POST", "path": "/v1/station/accept-loss"},
            {"method": "POST", "path": f"{parcel.path}/redirect", "body": {"eject": "eject-0"}},
            {"method": "POST", "path": f"/v1/nodes/{other}/retire?accept_loss=true"},
        ]
        reads: list[Request] = [
            {"method": "GET", "path": f"/v1/{path}"}
            for path in ("tasks", "outcomes?follow=false", "robots", "floor")
        ]
        bad: list[dict[str, Any]] = [
            {"eject": "eject-99"},
            {"eject": "robot-0"},
            {"priority": 10},
            {"attempt": 0},
            {"cutoff": "soon"},
            {"id": "x" * 65},
            {"id": "\u00e9"},
            {"id": ""},
            {"id": None},
            {"attempt": 1e99},
        ]
        unused: list[Request] = [
            post | {"path": "/v1/tasks?priority=9"},
            post | {"body": parcel.terms | {"prioritty": 9}},
            post | {"body": json.dumps(parcel.terms)[:-1] + ', "eject": "eject-0"}'},
            {"method": "GET", "path": "/v1/tasks", "body": {"state": "waiting"}},
            {"method": "GET", "path": f"{parcel.path}?atempt=2"},
            *(
                {"method": "GET", "path": f"/v1/{path}"}
                for path in (
                    "tasks?stat=delivered",
                    "tasks?state=",
                    "tasks?state=waiting&state=delivered",
                    "outcomes?follow=false&folow=true",
                    "robots?within=5",
                    "station?induct=induct-0",
                    "floor?x=1",
                )
            ),
        ]
        choices: list[tuple[str, list[int], Request]] = [
            ("C32", [422], dice.choice(unused)),
            ("C32", [422], dice.choice(unused)),
            (
                "S1",
                [401],
                dice.choice([post, *operate, *reads])
                | {"token": dice.choice(["", "wrong", site.token[:-1]])},
            ),
            ("S2", [403], dice.choice([post, *operate]) | {"token": site.tokens["read"]}),
            ("S2", [403], dice.choice(operate) | {"token": site.tokens["submit"]}),
            ("C19", [421], post | {"headers": {"Skerry-Station": other}}),
            ("C19", [422], post | {"path": f"/v1/tasks?induct={other}"}),
            ("C22", [422], post | {"body": parcel.terms | dice.choice(bad), "may_wait": True}),
            ("C22", [422], post | {"body": dice.choice(["{", "[]", "null", "[" * 2000, "\xff"])}),
            ("R1", [413], post | {"body": json.dumps(parcel.terms) + " " * 5000}),
            ("R1", [431], post | {"headers": {"X-Pad": "x" * 20000}}),
            (
                "S6",
                [200, 503],
                {
                    "method": "GET",
                    "token": "",
                    "public": True,
                    "path": dice.choice(["/metrics", "/healthz", "/readyz", "/openapi.json"]),
                },
            ),
        ]
        promise, statuses, request = dice.choice(choices)
        request |= {"op": "probe", "promise": promise, "expect": statuses, "forbidden": parcel.barcode}

        def is_answered() -> bool:
            status = send(site, station, **request)[0]
            return status in statuses or status not in UNKNOWN

        def repeat() -> None:
            while not self.over.wait(2) and not is_answered():
                pass

        if not is_answered():
            self.spawn(repeat)

    def keep_trying(self, revoked_token: str) -> None:
        """Knocks at every station with a token that has been revoked."""

        def knock(station: str) -> None:
            while not self.over.is_set():
                status = send(self.site, station, "GET", "/healthz", timeout=1)[0]
                if status:
                    parcel = self.parcel(station)
                    requests: list[Request] = [
                        {"method": "GET", "path": "/v1/floor"},
                        {"method": "POST", "path": "/v1/tasks", "body": parcel.terms},
                    ]
                    for request in requests:
                        send(
                            self.site,
                            station,
                            token=revoked_token,
                            op="probe",
                            promise="S3",
                            expect=[401, 503],
                            forbidden=parcel.barcode,
                            **request,
                        )
                time.sleep(1.5 if status else 0.03)

        for station in self.site.in_service():
            self.spawn(knock, station)

    # The stream of outcomes

    def _follow_all(self) -> None:
        while not self.over.wait(0.5):
            for owner in set(self.site.urls) - self._followed:
                self._followed.add(owner)
                self.spawn(self._follow, owner, self.fork())

    def _follow(self, owner: str, dice: random.Random) -> None:
        """Hangs up now and then, and comes back with the last event's id, or the one that a gap names."""
        cursor = "0"
        while not self.over.wait(0.3):
            if self.readers_away:
                continue
            station = dice.choice(self.site.in_service()) if owner in self.site.retired else owner
            connection, id = connect(self.site, station, 2), None
            try:
                connection.request(
                    "GET",
                    f"/v1/outcomes?induct={owner}",
                    headers={"Authorization": f"Bearer {self.site.token}", "Last-Event-ID": cursor},
                )
                response = connection.getresponse()
                if response.status == 410:
                    cursor = self._note_gap(station, json.load(response))
                elif cursor == "0":
                    cursor = response.headers.get("Skerry-Cursor", cursor)
                for line in map(bytes.decode, response if response.status == 200 else ()):
                    if line.startswith("id: "):
                        id = line[4:].strip()
                    elif line.startswith("data: ") and "resume_after" in json.loads(line[6:]):
                        cursor = self._note_gap(station, json.loads(line[6:]))
                    elif line.startswith("data: "):
                        self.site.record.add("outcome", at=station, id=id, answer=json.loads(line[6:]))
                        cursor = id or cursor
                        if dice.random() < 0.1:
                            break
            except (OSError, ValueError, http.client.HTTPException):
                pass
            finally:
                connection.close()

    def _note_gap(self, station: str, problem: dict[str, str]) -> str:
        self.site.record.add("gap", at=station, induct=problem["induct"])
        return problem["resume_after"]

    # The end

    def finish(self) -> None:
        """Waits for every outcome, and reads everything once more."""
        site = self.site
        self.quiet.set()
        time.sleep(3)
        began = progress = site.now()
        left = None
        while site.now() < progress + 2 * site.rules["give_up_s"] + 30:
            still = [
                p
                for p in self.parcels
                if not p.ended and self.read_anywhere(p)[0] not in (404, 410) and not p.ended
            ]
            if not still:
                break
            if left is None or len(still) < left:
                left, progress = len(still), site.now()
            time.sleep(1)
        time.sleep(6)
        site.record.add("last_look", waited_s=round(site.now() - began))
        for parcel in list(self.parcels):
            self.read_anywhere(parcel)
        for owner in sorted(site.urls):
            self._list(owner)
        time.sleep(3)
        self.over.set()

    def _list(self, owner: str) -> None:
        for station in sorted(self.site.in_service(), key=lambda name: name != owner):
            if (uids := self._pages(owner, station, 7)) is not None:
                self.site.record.add("listing", induct=owner, at=station, uids=uids)
                return
