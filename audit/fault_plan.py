"""What the fleet is put through: uneven load and every kind of fault, then a freeze, then the drain.

Induct stations fail one after another, each in the middle of a surge at its own belt. A disk is taken
only when every ledger is whole again, as the promises demand. Once, all of them lose their power, and one
stays dead for long enough to be replaced as a mirror. Busy chutes are filled and drained, some while paused.
"""

import asyncio
from dataclasses import dataclass
from itertools import cycle
from random import Random

import aiohttp

from audit.answers import RESTART_S
from audit.clients import Clients
from audit.fleet import Endpoints, Fleet
from audit.hall import Hall
from audit.record import Drain, Purpose, Record

_GIVEN_UP_S = 340.0  # by when a station has usually given up on a silent carrier
_FREEZE_S = 60.0  # robots that stand at the docks go on loading for the first 20 s or so
_DEAD_S = 35.0
_POWER_CUT_S = 2.0
_STAMP_EXPIRED_S = 5.0  # an operator waits so long before asking another station
_MISHAPS = [
    ("crash", "old"),
    ("pause", "kept"),
    ("crash", "empty"),
    ("wire_cut", "kept"),
    ("crash", "kept"),
]


@dataclass(frozen=True)
class Plan:
    hall: Hall
    load_s: float
    drain_s: float
    seed: int
    losses: bool  # nodes that never return; a station takes five minutes to give up on them


async def run_plan(endpoints: Endpoints, plan: Plan, record: Record) -> None:
    # A connection for each request, so that no answer is lost to a kept one's being closed.
    connector = aiohttp.TCPConnector(limit=0, force_close=True)
    async with aiohttp.ClientSession(connector=connector) as session:
        fleet = Fleet(session, endpoints, record)
        await fleet.meet()
        try:
            async with asyncio.TaskGroup() as group:
                await FaultPlanRunner(fleet, group, plan).run()
                raise _Over
        except* _Over:
            pass


class _Over(Exception):
    """Ends the clients that are still at work."""


class FaultPlanRunner:
    def __init__(self, fleet: Fleet, group: asyncio.TaskGroup, plan: Plan) -> None:
        self._fleet = fleet
        self._group = group
        self._plan = plan
        self._rng = Random(plan.seed)
        self._clients = Clients(fleet, group, plan.hall, Random(self._rng.random()))
        self._load_ends_s = fleet.now() + plan.load_s
        self._faults_end_s = 0.0

    async def run(self) -> None:
        fleet, clients, plan = self._fleet, self._clients, self._plan
        self._group.create_task(fleet.sample_load())
        for induct in clients.inducts:
            self._group.create_task(clients.listen(induct))
        await asyncio.gather(
            clients.arrive(20 * plan.hall.robots, plan.load_s),
            self._disturb_robots(),
            self._disturb_inducts(),
            self._disturb_ejects(),
            self._close_chutes(),
            self._split(),
            self._lose_for_good(),
        )
        await self._freeze()
        deadline_s = self._load_ends_s + plan.drain_s
        while (clients.open or fleet.now() < self._faults_end_s) and fleet.now() < deadline_s:
            await asyncio.sleep(1)
        await clients.read_all()
        await asyncio.sleep(3)  # for the streams

    async def _inject(self, kind: str, for_s: float | None, **details: object) -> None:
        await self._fleet.control("POST", "/v1/faults", {"kind": kind, "for_s": for_s, **details})
        self._faults_end_s = max(self._faults_end_s, self._fleet.now() + (for_s or 0) + 5)

    async def _more_after(self, wait_s: float) -> bool:
        await asyncio.sleep(max(0, min(wait_s, self._load_ends_s - self._fleet.now())))
        return self._fleet.now() < self._load_ends_s - 5

    async def _disturb_robots(self) -> None:
        count, disks = max(1, self._plan.hall.robots // 150), cycle(["empty", "old", "kept"])
        faults = cycle(
            [
                ("crash", "claiming", 20),
                ("crash", "docked", 3),
                ("pause", "claiming", 15),
                ("crash", "carrying", 8),
                ("mute", "claiming", 15),
                ("pause", "docked", 14),
                ("deaf", "claiming", 12),
                ("crash", "docked", 15),
            ]
        )
        while await self._more_after(3):
            kind, when, for_s = next(faults)
            disk = {"disk": next(disks)} if kind == "crash" else {}
            await self._inject(kind, for_s, count=count, when=when, **disk)

    async def _disturb_inducts(self) -> None:
        together = [("crash with a mirror", "kept"), ("power cut", "kept"), ("crash with a mirror", "old")]
        mishaps = cycle([*_MISHAPS, *together, ("mute", "kept"), ("clock_jump", "kept")])
        while await self._more_after(3) and await self._all_whole():
            (kind, disk), induct = next(mishaps), self._rng.choice(self._clients.inducts[:5])
            self._group.create_task(self._clients.surge(induct))
            await asyncio.sleep(self._rng.uniform(0.5, 3))
            for_s = self._rng.choice([1, 6, 14])
            match kind:
                case "crash":
                    await self._inject(kind, for_s, nodes=[induct], disk=disk)
                case "crash with a mirror":
                    mirror = self._fleet.record.mirrors[induct][0]
                    await self._inject("crash", for_s, nodes=[induct, mirror], disk=disk)
                case "power cut":
                    await self._cut_power(dead=induct)
                case "clock_jump":
                    await self._inject(kind, for_s, nodes=[induct], by_s=self._rng.choice([-7200, 7200]))
                case _:
                    await self._inject(kind, for_s, nodes=[induct])
            await asyncio.sleep(for_s)
        if self._plan.losses:
            await self._retire(self._clients.inducts[1])

    async def _cut_power(self, dead: str) -> None:
        others = [induct for induct in self._clients.inducts if induct != dead]
        await self._inject("crash", _DEAD_S, nodes=[dead])
        await self._inject("crash", _POWER_CUT_S, nodes=others)
        await asyncio.sleep(_POWER_CUT_S + RESTART_S + 0.5)
        for induct in others:
            self._clients.start(induct, fickle=False)
        await asyncio.sleep(_DEAD_S - _POWER_CUT_S - RESTART_S)

    async def _all_whole(self) -> bool:
        while await self._more_after(0.5):
            stations = await asyncio.gather(*(self._fleet.get(s, "/v1/station") for s in self._fleet.urls))
            if all(s.get("ready") and s["mirrors_in_step"] == len(s["mirrors"]) for s in stations):
                return True
        return False

    async def _retire(self, induct: str) -> None:
        fleet = self._fleet
        await self._clients.surge(induct)
        await self._inject("crash", None, nodes=[induct])
        await asyncio.sleep(12)
        for mirror in fleet.record.mirrors[induct] * 5:
            if (await fleet.ask("retire", induct, mirror, f"/v1/nodes/{induct}/retire")).code == 200:
                fleet.retired.add(induct)
                return

    async def _disturb_ejects(self) -> None:
        # Each keeps to one mishap, so that a lost disk excuses nothing at the others.
        victims = cycle(zip(self._clients.ejects[1:], _MISHAPS * 2, strict=False))
        while await self._more_after(4):
            eject, (kind, disk) = next(victims)
            for_s = self._rng.choice([1, 5, 15])
            if kind == "crash":
                await self._inject(kind, for_s, nodes=[eject], disk=disk)
            else:
                await self._inject("pause", for_s, nodes=[eject])

    async def _close_chutes(self) -> None:
        busy = self._clients.ejects[:30]
        while await self._more_after(max(5, 200 / self._plan.hall.ejects)):
            await self._inject("full", self._rng.choice([3, 20, 80]), nodes=[self._rng.choice(busy)])
            eject, drains = self._rng.choice(busy), self._fleet.record.drains
            if all(drain.ended_s for drain in drains if drain.eject == eject):
                if self._rng.random() < 0.3:
                    await self._inject("pause", 5, nodes=[eject])
                    await asyncio.sleep(0.5)
                drains.append(Drain(eject, self._fleet.now()))
                self._group.create_task(self._drain(drains[-1], self._rng.choice([3, 20, 80])))

    async def _drain(self, drain: Drain, for_s: float) -> None:
        fleet, path = self._fleet, f"/v1/nodes/{drain.eject}/drain"

        async def insist(purpose: Purpose) -> float:
            while True:
                station = self._rng.choice([name for name in fleet.urls if name not in fleet.retired])
                answer = await fleet.ask(purpose, drain.eject, station, path)
                is_pending = {200: False, 202: True}.get(answer.code)
                while is_pending:
                    await asyncio.sleep(0.2)
                    is_pending = (await fleet.get(station, path)).get("pending")
                if is_pending is False:
                    return fleet.now()
                await asyncio.sleep(_STAMP_EXPIRED_S)

        drain.stored_s = await insist("drain")
        await self._more_after(for_s)
        drain.end_asked_s = fleet.now()
        drain.ended_s = await insist("undrain")

    async def _split(self) -> None:
        for wait, share, length in [(0.15, 3, 0.375), (0.15, 2, 0.15)]:
            await asyncio.sleep(wait * self._plan.load_s)
            await self._inject("split", length * self._plan.load_s, count=self._plan.hall.robots // share)
            await asyncio.sleep(length * self._plan.load_s)

    async def _lose_for_good(self) -> None:
        if self._plan.losses:
            await asyncio.sleep(self._plan.load_s / 8)
            count = max(1, self._plan.hall.robots // 200)
            await self._inject("crash", None, count=count, when="carrying")
            await self._inject("pause", _GIVEN_UP_S, count=count, when="carrying")
            await self._inject("crash", None, nodes=[self._clients.ejects[-1]])
            await self._inject("crash", None, nodes=[self._clients.ejects[12 % self._plan.hall.ejects]])

    async def _freeze(self) -> None:
        """With parcels waiting at every belt, or there would be nothing to agree on."""
        await asyncio.sleep(20)  # a node that comes back changes the groups
        for induct in self._clients.inducts * 5:
            if induct not in self._fleet.retired:
                self._clients.start(induct, fickle=False)
        await asyncio.sleep(1)
        await self._inject("freeze", _FREEZE_S)
