"""The audit's clients: they give up early, repeat requests, and cancel or redirect tasks.

Each parcel has a client of its own, which follows it to its outcome at the station and at its mirrors.
"""

import asyncio
from collections.abc import Sequence
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from random import Random
from urllib.parse import quote

import aiohttp
import msgspec

from audit.fleet import ANSWER_S, Fleet
from audit.hall import Hall
from audit.record import OUTCOMES, Exchange, Parcel, Purpose, Status, reused_name

_PATIENCE_S = 30.0
_READ_EVERY_S = 5.0
_SURGE_TASKS = 30
_REUSED_SHARE = 0.1
_REDIRECTED_SHARE = 0.1


class Clients:
    def __init__(self, fleet: Fleet, group: asyncio.TaskGroup, hall: Hall, rng: Random) -> None:
        self._hall = hall
        self._fleet = fleet
        self._group = group
        self._rng = rng
        self.inducts = rng.sample(list(fleet.urls), len(fleet.urls))  # the busiest first
        self.ejects = [f"eject-{number}" for number in rng.sample(range(hall.ejects), hall.ejects)]
        self.open = 0
        self._reusable: list[Parcel] = []  # first uses of their barcodes that are known to be saved

    async def arrive(self, per_hour: float, for_s: float) -> None:
        until_s = self._fleet.now() + for_s
        while self._fleet.now() < until_s:
            self.start(self._zipf(self.inducts, 0.5))
            await asyncio.sleep(self._rng.expovariate(per_hour / 3600))

    async def surge(self, induct: str) -> None:
        """More than a queue holds, in three seconds."""
        for _ in range(_SURGE_TASKS):
            self.start(induct)
            await asyncio.sleep(self._rng.uniform(0, 0.2))

    def start(self, induct: str, fickle: bool = True) -> None:
        parcels = self._fleet.record.parcels
        task = barcode = self._rng.choice(["A{}", "A{}", "a/{} %2F?#"]).format(len(parcels))
        attempt = 1
        if self._reusable and self._rng.random() < _REUSED_SHARE:
            # Each is used again only once, so that no attempt overtakes one that is still being repeated.
            last = self._reusable.pop(self._rng.randrange(len(self._reusable)))
            barcode = last.barcode
            induct = self._rng.choice([induct, last.induct])
            attempt = last.attempt + 1 if induct == last.induct else 1
            task = reused_name(barcode, attempt, induct)
        cutoff = datetime.now(UTC) + timedelta(seconds=self._rng.uniform(60, 1800))
        eject, redirect_to = self._zipf(self.ejects, 0.6), self._zipf(self.ejects, 0.6)
        if not fickle or redirect_to == eject or self._rng.random() > _REDIRECTED_SHARE:
            redirect_to = ""
        hall = self._hall
        is_oversize = bool(hall.oversize_share) and self._rng.random() < hall.oversize_share / 3
        parcels[task] = Parcel(
            *(task, induct, eject, cutoff.isoformat(), barcode, attempt, redirect_to),
            others=hall.others(eject),
            redirect_others=hall.others(redirect_to) if redirect_to else (),
            requires=("oversize",) * is_oversize,
        )
        self.open += 1
        self._group.create_task(self._follow(parcels[task], Random(self._rng.random()), fickle))

    async def read_all(self) -> None:
        """Once more, when all is over: each task at each of its replicas, and each station's list."""
        await asyncio.gather(*map(self._read_all_of, self.inducts))

    async def listen(self, induct: str) -> None:
        """Follows a station's outcomes through whatever happens to it."""
        fleet, cursor, last_id = self._fleet, "0", "0"
        timeout = aiohttp.ClientTimeout(sock_connect=ANSWER_S, sock_read=20)
        while True:
            station = self._steward(induct)
            url = f"{fleet.urls[station]}/v1/outcomes" + ("" if station == induct else f"?induct={induct}")
            headers, sent_s = {**fleet.headers, "Last-Event-ID": last_id}, fleet.now()
            with suppress(aiohttp.ClientError, TimeoutError):
                async with fleet.session.get(url, headers=headers, timeout=timeout) as response:
                    async for line in response.content:
                        field, _, value = line.decode().partition(": ")
                        if field == "id":
                            cursor = value.strip()
                        elif field == "data" and line.endswith(b"\n"):
                            self._note("stream", station, sent_s, msgspec.json.decode(value, type=Status))
                            last_id = cursor
            await asyncio.sleep(1)

    async def _follow(self, parcel: Parcel, rng: Random, fickle: bool) -> None:
        if fickle and rng.random() < 0.12:
            self._group.create_task(self._cancel(parcel, _second_thought_s(rng)))
        if parcel.redirect_to:
            self._group.create_task(self._redirect(parcel, _second_thought_s(rng)))
        answers = await asyncio.gather(*(self._submit(parcel) for _ in range(1 + (rng.random() < 0.1))))
        refused = all(answer.code == 429 for answer in answers)
        if parcel.task == parcel.barcode and any(answer.saved for answer in answers):
            self._reusable.append(parcel)
        while not refused:
            await asyncio.sleep(rng.uniform(0, 2 * _READ_EVERY_S))
            read = await self._read(parcel, rng.choice(self._replicas(parcel)))
            refused = read.code == 404 and not any(answer.saved for answer in answers)
            if read.status and rng.random() < 0.08:
                await self._meddle(parcel, rng)
            if read.status and read.status.state in OUTCOMES:
                break
        self.open -= 1

    async def _submit(self, parcel: Parcel) -> Exchange:
        until_s = self._fleet.now() + _PATIENCE_S
        while (answer := await self._post("submit", parcel, parcel.chutes)).code in (0, 503):
            if self._fleet.now() > until_s:
                break
            await asyncio.sleep(0.5)
        return answer

    async def _meddle(self, parcel: Parcel, rng: Random) -> None:
        """With a task that is known to be saved."""
        other = next(eject for eject in self.ejects if eject not in parcel.chutes)
        tricks: list[tuple[Purpose, Sequence[str]]] = [("submit", parcel.chutes), ("conflict", [other])] * 3
        tricks += [("no_token", parcel.chutes), ("bad_input", ["eject-9999"])]
        purpose, chutes = rng.choice(tricks)
        await self._post(purpose, parcel, chutes)

    async def _post(self, purpose: Purpose, parcel: Parcel, chutes: Sequence[str]) -> Exchange:
        eject = chutes if len(chutes) > 1 else chutes[0]
        body = {"id": parcel.barcode, "attempt": parcel.attempt, "eject": eject, "cutoff": parcel.cutoff}
        body |= {"requires": parcel.requires} if parcel.requires else {}
        return await self._fleet.ask(purpose, parcel.task, parcel.induct, "/v1/tasks", body)

    async def _cancel(self, parcel: Parcel, wait_s: float) -> None:
        await asyncio.sleep(wait_s)
        await self._fleet.ask("cancel", parcel.task, parcel.induct, _path(parcel, "/cancel"))

    async def _redirect(self, parcel: Parcel, wait_s: float) -> None:
        await asyncio.sleep(wait_s)
        path, body = _path(parcel, "/redirect"), {"eject": parcel.redirect_to}
        await self._fleet.ask("redirect", parcel.task, parcel.induct, path, body)

    async def _read(self, parcel: Parcel, station: str) -> Exchange:
        return await self._fleet.ask("read", parcel.task, station, _path(parcel))

    async def _read_all_of(self, induct: str) -> None:
        fleet = self._fleet
        for parcel in fleet.record.parcels.values():
            if parcel.induct == induct:
                await asyncio.gather(*(self._read(parcel, replica) for replica in self._replicas(parcel)))
        after: str | None = ""
        while after is not None:
            sent_s, station = fleet.now(), self._steward(induct)
            page = await fleet.get(station, "/v1/tasks", {"induct": induct, "after": after, "limit": "7"})
            for status in msgspec.convert(page.get("tasks", []), list[Status]):
                self._note("list", station, sent_s, status)
            after = page.get("next")

    def _note(self, purpose: Purpose, station: str, sent_s: float, status: Status) -> None:
        task = reused_name(status.id, status.attempt, status.induct)
        task = task if task in self._fleet.record.parcels else status.id
        exchange = Exchange(purpose, task, station, sent_s, self._fleet.now(), 200, status)
        self._fleet.record.exchanges.append(exchange)

    def _replicas(self, parcel: Parcel) -> list[str]:
        replicas = [parcel.induct, *self._fleet.record.mirrors[parcel.induct]]
        return [replica for replica in replicas if replica not in self._fleet.retired]

    def _steward(self, induct: str) -> str:
        return self._fleet.record.mirrors[induct][0] if induct in self._fleet.retired else induct

    def _zipf(self, ranked: Sequence[str], power: float) -> str:
        return self._rng.choices(ranked, [1 / rank**power for rank in range(1, len(ranked) + 1)])[0]


def _second_thought_s(rng: Random) -> float:
    """A parcel that finds a robot waiting is loaded within milliseconds."""
    return rng.choice([0.005, 0.03, 1.0, 6.0]) * rng.random()


def _path(parcel: Parcel, verb: str = "") -> str:
    return f"/v1/tasks/{quote(parcel.barcode, safe='')}{verb}?induct={parcel.induct}&attempt={parcel.attempt}"
