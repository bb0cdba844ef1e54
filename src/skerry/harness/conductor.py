"""The command's own process. It is the world outside the fleet, and sees a run through from start to end.

It only watches and asks: the load goes in over HTTP like anyone's, and what it has to record goes to the
keeper. The run is over by the scenario's drain rule; then every task is read once more, and `End` is recorded
while the nodes still run.
"""

import asyncio
import ctypes
import json
import math
import os
import signal
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

import aiohttp
from aiohttp import web

from skerry.harness import notes
from skerry.harness.annals import Entry, Parting, Synced, pack, unpack
from skerry.harness.children import Channel
from skerry.harness.control import control_app
from skerry.harness.costs import USAGE_S, Costs
from skerry.harness.courier import Courier
from skerry.harness.crew import Crew
from skerry.harness.handing import Handing
from skerry.harness.machines import Port
from skerry.harness.progress import Progress
from skerry.harness.shares import Shares
from skerry.harness.stage import Stage, bind_tcp
from skerry.history import events
from skerry.hub.errors import RunFailed
from skerry.hub.names import name_of
from skerry.world.client import ClientRules
from skerry.world.facts import Hit
from skerry.world.load import Arrival, Load

_TURN_S = 0.1
_READY_S = 60.0
_LAST_READING_S = 60.0
_SYNC_S = 2.0
_CATCH_UP_S = 2.0  # after a pause, before acting on what seems to be overdue


def conduct(stage: Stage, load: Load, crew: Crew, drain_s: float | None) -> bool:
    try:
        return asyncio.run(Conductor(stage, load, crew, drain_s).conduct())
    except BaseExceptionGroup as group:
        error: BaseException = group
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        raise error from None


class Conductor:
    def __init__(self, stage: Stage, load: Load, crew: Crew, drain_s: float | None) -> None:
        scenario = stage.cast.scenario
        self._stage = stage
        self._crew = crew
        self._place = stage.machines.place
        self._now = stage.panel.true_clock()
        self._cut_short = drain_s is not None and drain_s < scenario.drain_s
        drain_s = scenario.drain_s if drain_s is None else drain_s
        self._deadline_s = math.inf if stage.endless else scenario.duration_s + drain_s
        self._keeper: Channel[notes.ToConductor] = Channel(crew.keeper, notes.ToConductor)
        self._shares = Shares(stage, load, self._publish)
        self._courier = Courier(stage, self._shares.client)
        self._handing = Handing(stage)
        self._progress = Progress(stage)
        self._tidings: notes.Tidings | None = None
        self._asked: deque[asyncio.Future[Hit | None]] = deque()
        self._partings: dict[str, dict[int, Parting]] = {"read": {}, "done": {}, "gather": {}}
        self._present = [self._place]
        self._last_seen = dict.fromkeys(stage.machines.peers, 0.0)
        self._interrupted = self._keeper_gone = False
        self._cores = 0.0

    async def conduct(self) -> bool:
        loop = asyncio.get_running_loop()
        loop.add_reader(self._keeper.fileno(), self._hear_keeper)
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, setattr, self, "_interrupted", True)
        listener = bind_tcp(self._stage.machines.own(Port.CONTROL))
        runner = web.AppRunner(control_app(self._stage, self), access_log=None, shutdown_timeout=0.1)
        await runner.setup()
        try:
            await self._until(lambda: self._tidings is not None)
            if self._interrupted:
                raise RunFailed("interrupted")
            await web.SockSite(runner, listener).start()
            gatherer = await self._run(listener.getsockname()[1])
            loop.remove_reader(self._keeper.fileno())
            while not self._keeper.flush():
                await asyncio.sleep(0.01)
            await asyncio.to_thread(self._crew.stop)
            if gatherer is None and not self._stage.endless:
                raise RunFailed("interrupted")
            for number in (signal.SIGINT, signal.SIGTERM):
                loop.remove_signal_handler(number)
            return gatherer is not None and await self._handing.gather_at(gatherer, self._present)
        finally:
            self._progress.end()
            await runner.cleanup()

    # For the control endpoint.

    def status(self) -> dict[str, object]:
        assert self._tidings
        return {
            "t": round(self._now(), 3),
            "running": self._tidings.running,
            "groups": self._tidings.groups,
            "open": self._shares.open,
            **self._shares.counts,
            "cores": round(self._cores, 2),
            "machines": self._present,
        }

    async def ask_keeper(self, note: notes.Strike | notes.Mend) -> Hit | None:
        answer: asyncio.Future[Hit | None] = asyncio.get_running_loop().create_future()
        self._asked.append(answer)
        self._keeper.send(note)
        return await asyncio.shield(answer)

    def submit(self, arrivals: list[Arrival]) -> None:
        self._shares.add(arrivals)
        self._courier.stir()

    async def receive_history(self, machine: int, request: web.Request) -> None:
        await self._handing.receive(machine, request)

    # The run.

    async def _run(self, control_port: int) -> int | None:
        """Returns the machine that is to gather the histories; None after an interrupt."""
        costs = Costs(self._stage, self._crew.kinds)
        async with asyncio.TaskGroup() as group:
            chores = [self._courier.serve(), self._deal(), self._meter(costs), self._announce(control_port)]
            if self._stage.machines.count > 1:
                chores.append(self._sync())
            tasks = [group.create_task(chore) for chore in chores]
            await self._until(self._time_to_part)
            gatherer = None if self._interrupted else await self._part()
            if self._interrupted and self._stage.machines.count == 1:
                self._publish(events.End(False, t=self._now()))
            for task in tasks:
                task.cancel()
        return None if self._interrupted else gatherer

    def _drained(self) -> bool:
        scenario = self._stage.cast.scenario
        assert self._tidings
        over = not self._stage.endless and self._now() >= scenario.duration_s
        return over and self._shares.settled and self._tidings.quiet

    def _time_to_part(self) -> bool:
        first = self._present[0] == self._place
        return bool(self._partings["read"]) or self._now() >= self._deadline_s or (first and self._drained())

    async def _part(self) -> int:
        read, done, gather = self._partings.values()
        drained = all(p.drained for p in read.values()) if read else self._drained() or not self._cut_short
        self._publish(Parting(self._now(), "read", self._place, drained))
        self._shares.read_all()
        self._courier.stir()
        deadline_s = self._now() + _LAST_READING_S
        await self._until(lambda: self._shares.client.finished or self._now() > deadline_s)
        self._publish(Parting(self._now(), "done", self._place, drained))

        def all_done() -> bool:
            in_time = self._now() < deadline_s + _CATCH_UP_S
            return self._present[0] == self._place and not (in_time and set(self._present) - done.keys())

        await self._until(lambda: bool(gather) or all_done())
        if gather:
            return min(gather)
        self._publish(events.End(drained, t=self._now()))
        self._publish(Parting(self._now(), "gather", self._place, drained))
        return self._place

    async def _until(self, condition: Callable[[], bool]) -> None:
        """Or an interrupt. Meanwhile it keeps watch."""
        while not (self._interrupted or condition()):
            if casualty := self._crew.casualty(within_s=5.0 if self._keeper_gone else 0.0):
                raise RunFailed(casualty)
            if self._keeper_gone:
                raise RunFailed("the keeper has gone")
            self._keeper.flush()
            if self._tidings:
                self._progress.show(self.status())
            await asyncio.sleep(_TURN_S / 2)

    def _publish(self, entry: Entry) -> None:
        self._keeper.send(notes.Told(pack(entry)))

    def _hear_keeper(self) -> None:
        try:
            heard = self._keeper.drain()
        except EOFError:
            self._keeper_gone = True
            asyncio.get_running_loop().remove_reader(self._keeper.fileno())
            return
        for note in heard:
            match note:
                case notes.Told():
                    for entry, _ in unpack(note.entry):
                        if isinstance(entry, Parting):
                            self._partings[entry.step][entry.machine] = entry
                        else:
                            self._shares.learn(entry)
                case notes.Struck():
                    self._asked.popleft().set_result(note.hit)
                case notes.Waiting():
                    self._progress.wait(note.what_for)
                case notes.Tidings():
                    self._tidings = note

    # Chores.

    async def _deal(self) -> None:
        several = self._stage.machines.count > 1
        self._present = list(range(self._stage.machines.count))
        self._last_seen = dict.fromkeys(self._last_seen, self._now())
        last_s = self._now()
        steady_from_s = last_s + _CATCH_UP_S
        while not self._partings["gather"]:
            now = self._now()
            paused = several and now - last_s > _CATCH_UP_S / 2
            last_s = now
            if paused:
                await asyncio.sleep(_CATCH_UP_S)
                last_s = self._now()
                self._last_seen = dict.fromkeys(self._last_seen, last_s)
            if now >= steady_from_s:
                self._present = self._stage.panel.in_contact(self._place)
            self._shares.deal(self._present)
            self._courier.stir()
            self._give_up_on_the_lost()
            await asyncio.sleep(_TURN_S)

    def _give_up_on_the_lost(self) -> None:
        """A machine that stays away is like an endless crash: its stations are retired, if they can be."""
        for machine, seen_s in self._last_seen.items():
            back = machine in self._present
            overdue = self._now() - seen_s > ClientRules().retire_after_s and self._present[0] == self._place
            if (back and seen_s == math.inf) or (overdue and not back):
                nodes = tuple(node for node in self._stage.cast.inducts if self._stage.home[node] == machine)
                hit = Hit(seen_s, -1, "crash", nodes, on=not back, endless=True)
                self._shares.client.apply(hit, presumed=True)
                self._last_seen[machine] = math.inf
            if back:
                self._last_seen[machine] = self._now()

    async def _meter(self, costs: Costs) -> None:
        while True:
            await asyncio.sleep(USAGE_S - (self._now() + _TURN_S) % USAGE_S + _TURN_S)
            usages = await asyncio.to_thread(costs.usage)
            self._cores = sum(usage.cpu_s / usage.over_s for usage in usages)
            for usage in usages:
                self._publish(usage)

    async def _sync(self) -> None:
        """Bounds how much of the nodes' records a loss of power can take, and says how far they are safe."""
        folder = os.open(self._stage.folder, os.O_RDONLY)
        syncfs = ctypes.CDLL(None).syncfs
        while True:
            began_s = self._now()
            if await asyncio.to_thread(syncfs, folder) == 0:
                self._publish(Synced(began_s))
            await asyncio.sleep(_SYNC_S)

    async def _announce(self, control_port: int) -> None:
        stage, deadline = self._stage, time.monotonic() + _READY_S
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=1.0)) as session:
            for induct in stage.cast.inducts:
                while stage.home[induct] == self._place and time.monotonic() < deadline:
                    with suppress(aiohttp.ClientError, TimeoutError):
                        async with session.get(f"{stage.url(induct)}/readyz") as response:
                            if response.ok:
                                break
                    await asyncio.sleep(_TURN_S)
        host = stage.machines.addresses[self._place][0]
        control, dashboard = (f"http://{host}:{port}" for port in (control_port, self._crew.live_port))
        endpoints = {
            "inducts": {name_of(induct): stage.url(induct) for induct in stage.cast.inducts},
            "token": stage.machines.token,
            "dashboard": dashboard,
            "control": control,
        }
        draft = stage.folder / "endpoints.draft"
        draft.touch(0o600)
        draft.write_text(json.dumps(endpoints, indent=2) + "\n")
        self._progress.ready(draft.replace(stage.out / "endpoints.json"), dashboard)
