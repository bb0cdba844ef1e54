"""The command's own process. It plays the fleet's clients, and leads a run from its start to its end.

It only watches and asks: the load goes in over HTTP like anyone's, and what it has to record goes to the
world server. The run is over by the scenario's drain rule; then every task is read once more, and `End` is
recorded while the nodes still run.
"""

import asyncio
import ctypes
import json
import math
import os
import signal
import time
from collections import deque
from collections.abc import AsyncIterator, Callable
from contextlib import suppress
from functools import partial

import aiohttp

from skerry.http_server import HttpServer
from skerry.model.errors import RunFailed
from skerry.model.node_names import name_of
from skerry.model.tasks import STAMP_HEADER
from skerry_testbed.cluster.event_log import Entry, ShutdownStep, Synced, pack, unpack
from skerry_testbed.cluster.history_upload import HistoryUpload
from skerry_testbed.cluster.load_sharding import LoadShards
from skerry_testbed.history import events, integrity
from skerry_testbed.machine.addresses import Port
from skerry_testbed.machine.child_process import IpcStream
from skerry_testbed.machine.run_context import RunContext, bind_tcp
from skerry_testbed.process import world_rpc
from skerry_testbed.process.control_api import ControlConnection, control_app
from skerry_testbed.process.helper_processes import Supervisor
from skerry_testbed.process.load_http import HttpSender
from skerry_testbed.process.progress import Progress
from skerry_testbed.process.resource_usage import USAGE_S, ResourceUsage
from skerry_testbed.process.world_rpc import ToCoordinator
from skerry_testbed.world.load import Arrival, Load
from skerry_testbed.world.load_client import LoadClientConfig
from skerry_testbed.world.physical_events import FaultChange

_TURN_S = 0.1
_READY_S = 60.0
_LAST_READING_S = 60.0
_SYNC_S = 2.0
_HUNG_S = 30.0  # a world server that works reports twice a second
_CATCH_UP_S = 2.0  # after a pause, before acting on what seems to be overdue


def coordinate(run_context: RunContext, load: Load, supervisor: Supervisor, drain_s: float | None) -> bool:
    return asyncio.run(Coordinator(run_context, load, supervisor, drain_s).coordinate())


class Coordinator:
    """Submits the load, serves the control endpoint, and ends the run together with the other machines."""

    def __init__(
        self, run_context: RunContext, load: Load, supervisor: Supervisor, drain_s: float | None
    ) -> None:
        scenario = run_context.fleet_setup.scenario
        self._run_context = run_context
        self._supervisor = supervisor
        self._machine_index = run_context.machines.place
        self._now = run_context.shared_memory.true_clock()
        self._cut_short = drain_s is not None and drain_s < scenario.drain_s
        drain_s = scenario.drain_s if drain_s is None else drain_s
        self._deadline_s = math.inf if run_context.endless else scenario.duration_s + drain_s
        self._world_server: IpcStream[ToCoordinator] = IpcStream(supervisor.world_server, ToCoordinator)
        self._load_shards = LoadShards(run_context, load, self._publish)
        self._http_sender = HttpSender(run_context, self._load_shards.client)
        self._upload = HistoryUpload(run_context)
        self._progress = Progress(run_context)
        self._fleet_status: world_rpc.FleetStatus | None = None
        self._asked: deque[asyncio.Future[FaultChange | None]] = deque()
        self._shutdown_steps: dict[str, dict[int, ShutdownStep]] = {"read": {}, "done": {}, "gather": {}}
        self._present = [self._machine_index]
        self._last_seen = dict.fromkeys(run_context.machines.peers, 0.0)
        self._interrupted = self._world_server_gone = False
        self._cores = 0.0
        self._unheard_s = 0.0  # counted in turns, so that a pause of the whole machine adds nothing

    async def coordinate(self) -> bool:
        loop = asyncio.get_running_loop()
        loop.add_reader(self._world_server.fileno(), self._hear_world_server)
        for number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(number, setattr, self, "_interrupted", True)
        listener = bind_tcp(self._run_context.machines.own(Port.CONTROL))
        connection = partial(ControlConnection, self._run_context.machines.token)
        server = HttpServer(control_app(self._run_context, self), listener, connection)
        try:
            await self._until(lambda: self._fleet_status is not None)
            if self._interrupted:
                raise RunFailed("interrupted")
            listener.listen()
            self._serving = asyncio.create_task(server.serve_until_cancelled())  # it ends with the event loop
            try:
                gatherer = await self._run(listener.getsockname()[1])
                await self._stop()
            except Exception as error:
                while isinstance(error, ExceptionGroup):
                    error = error.exceptions[0]
                await self._upload.report_failure(str(error) or repr(error))
                raise error from None
            if gatherer is None and not self._run_context.endless:
                raise RunFailed("interrupted")
            for number in (signal.SIGINT, signal.SIGTERM):
                loop.remove_signal_handler(number)
            if gatherer is None:
                integrity.seal(self._run_context.folder)
                return False
            return await self._upload.gather_at(gatherer, self._present)
        finally:
            self._progress.end()

    # For the control endpoint.

    def status(self) -> dict[str, object]:
        assert self._fleet_status
        return {
            "t": round(self._now(), 3),
            "running": self._fleet_status.running,
            "groups": self._fleet_status.groups,
            "open": self._load_shards.open,
            **self._load_shards.counts,
            "cores": round(self._cores, 2),
            "machines": self._present,
        }

    async def ask_world_server(
        self, message: world_rpc.InjectFault | world_rpc.EndFault
    ) -> FaultChange | None:
        answer: asyncio.Future[FaultChange | None] = asyncio.get_running_loop().create_future()
        self._asked.append(answer)
        self._world_server.send(message)
        return await asyncio.shield(answer)

    def submit(self, arrivals: list[Arrival]) -> None:
        self._load_shards.add(arrivals)
        self._http_sender.wake_up()

    async def receive_history(self, machine: int, archive: AsyncIterator[bytes]) -> None:
        await self._upload.receive(machine, archive)

    def note_failure(self, machine: int, reason: str) -> None:
        self._progress.say(f"machine {machine} has failed, and with it the run: {reason}")
        self._upload.note_failure(machine, reason)
        if not self._run_context.endless:  # what follows would be blamed on the fleet
            self._cut_short, self._deadline_s = True, self._now()

    # The run.

    async def _run(self, control_port: int) -> int | None:
        """Returns the machine that is to gather the histories; None after an interrupt."""
        usage = ResourceUsage(self._run_context, self._supervisor.kinds)
        async with asyncio.TaskGroup() as group:
            coroutines = [self._http_sender.serve(), self._share_load(), self._record_usage(usage)]
            if self._run_context.machines.count > 1:
                coroutines.append(self._sync())
            tasks = [group.create_task(each) for each in (*coroutines, self._announce(control_port))]
            await self._until(self._time_to_shut_down)
            gatherer = None if self._interrupted else await self._shut_down()
            if self._interrupted and self._run_context.machines.count == 1:
                self._publish(events.End(False, t=self._now()))
            for task in tasks:
                task.cancel()
        return None if self._interrupted else gatherer

    async def _stop(self) -> None:
        asyncio.get_running_loop().remove_reader(self._world_server.fileno())
        while not self._world_server.flush():
            await self._wait_a_turn()
        if failure := await asyncio.to_thread(self._supervisor.stop):
            raise RunFailed(failure)

    @property
    def _leads(self) -> bool:
        """The first of the machines that are in contact decides for them all."""
        return self._present[0] == self._machine_index

    def _drained(self) -> bool:
        scenario = self._run_context.fleet_setup.scenario
        assert self._fleet_status
        over = not self._run_context.endless and self._now() >= scenario.duration_s
        return over and self._load_shards.settled and self._fleet_status.quiet

    def _time_to_shut_down(self) -> bool:
        begun_elsewhere = bool(self._shutdown_steps["read"])
        return begun_elsewhere or self._now() >= self._deadline_s or (self._leads and self._drained())

    async def _shut_down(self) -> int:
        read, done, gather = self._shutdown_steps.values()
        drained = all(p.drained for p in read.values()) if read else self._drained() or not self._cut_short
        self._publish(ShutdownStep(self._now(), "read", self._machine_index, drained))
        self._load_shards.read_all()
        self._http_sender.wake_up()
        deadline_s = self._now() + _LAST_READING_S
        await self._until(lambda: self._load_shards.client.finished or self._now() > deadline_s)
        self._publish(ShutdownStep(self._now(), "done", self._machine_index, drained))

        def all_done() -> bool:
            in_time = self._now() < deadline_s + _CATCH_UP_S
            return self._leads and not (in_time and set(self._present) - done.keys())

        await self._until(lambda: bool(gather) or all_done())
        if gather:
            return min(gather)
        self._publish(events.End(drained, t=self._now()))
        self._publish(ShutdownStep(self._now(), "gather", self._machine_index, drained))
        return self._machine_index

    async def _until(self, condition: Callable[[], bool]) -> None:
        """Waits for the condition or an interrupt, and raises if a process fails meanwhile."""
        while not (self._interrupted or condition()):
            if failed_child := self._supervisor.failed_child(5.0 if self._world_server_gone else 0.0):
                raise RunFailed(failed_child)
            if self._world_server_gone:
                raise RunFailed("the world server has gone")
            self._world_server.flush()
            if self._fleet_status:
                self._progress.show(self.status())
            await self._wait_a_turn()

    async def _wait_a_turn(self) -> None:
        await asyncio.sleep(_TURN_S / 2)
        if self._fleet_status:
            self._unheard_s += _TURN_S / 2
        if self._unheard_s > _HUNG_S:
            raise RunFailed(f"the world server has not answered for {_HUNG_S:g} s")

    def _publish(self, entry: Entry) -> None:
        self._world_server.send(world_rpc.Logged(pack(entry)))

    def _hear_world_server(self) -> None:
        try:
            heard = self._world_server.drain()
        except EOFError:
            self._world_server_gone = True
            asyncio.get_running_loop().remove_reader(self._world_server.fileno())
            return
        for message in heard:
            match message:
                case world_rpc.Logged():
                    for entry, _ in unpack(message.entry):
                        if isinstance(entry, ShutdownStep):
                            self._shutdown_steps[entry.step][entry.machine] = entry
                        else:
                            self._load_shards.learn(entry)
                case world_rpc.FaultApplied():
                    self._asked.popleft().set_result(message.change)
                case world_rpc.Waiting():
                    self._progress.wait(message.what_for)
                case world_rpc.FleetStatus():
                    self._fleet_status, self._unheard_s = message, 0.0

    # Tasks that run throughout.

    async def _share_load(self) -> None:
        several = self._run_context.machines.count > 1
        self._present = list(range(self._run_context.machines.count))
        self._last_seen = dict.fromkeys(self._last_seen, self._now())
        last_s = self._now()
        steady_from_s = last_s + _CATCH_UP_S
        while not self._shutdown_steps["gather"]:
            now = self._now()
            paused = several and now - last_s > _CATCH_UP_S / 2
            last_s = now
            if paused:
                await asyncio.sleep(_CATCH_UP_S)
                last_s = self._now()
                self._last_seen = dict.fromkeys(self._last_seen, last_s)
            if now >= steady_from_s:
                self._present = self._run_context.shared_memory.in_contact(self._machine_index)
            self._load_shards.deal(self._present)
            self._http_sender.wake_up()
            self._give_up_on_the_lost()
            await asyncio.sleep(_TURN_S)

    def _give_up_on_the_lost(self) -> None:
        """A machine that stays away is like an endless crash: its stations are retired, if they can be."""
        inducts, home = self._run_context.fleet_setup.inducts, self._run_context.home
        for machine, seen_s in self._last_seen.items():
            back = machine in self._present
            overdue = self._now() - seen_s > LoadClientConfig().retire_after_s and self._leads
            if (back and seen_s == math.inf) or (overdue and not back):
                nodes = tuple(node for node in inducts if home[node] == machine)
                change = FaultChange(seen_s, -1, "crash", nodes, on=not back, endless=True)
                self._load_shards.client.apply(change, presumed=True)
                self._last_seen[machine] = math.inf
            if back:
                self._last_seen[machine] = self._now()

    async def _record_usage(self, resource_usage: ResourceUsage) -> None:
        while True:
            await asyncio.sleep(USAGE_S - (self._now() + _TURN_S) % USAGE_S + _TURN_S)
            usages = await asyncio.to_thread(resource_usage.usage)
            self._cores = sum(usage.cpu_s / usage.over_s for usage in usages)
            for usage in usages:
                self._publish(usage)

    async def _sync(self) -> None:
        """Bounds how much of the nodes' records a loss of power can take, and says how far they are safe."""
        folder = os.open(self._run_context.folder, os.O_RDONLY)
        syncfs = ctypes.CDLL(None).syncfs
        while True:
            began_s = self._now()
            if await asyncio.to_thread(syncfs, folder) == 0:
                self._publish(Synced(began_s))
            await asyncio.sleep(_SYNC_S)

    async def _announce(self, control_port: int) -> None:
        run_context, deadline = self._run_context, time.monotonic() + _READY_S
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout(total=1.0)) as session:
            for induct in run_context.fleet_setup.inducts:
                while run_context.home[induct] == self._machine_index and time.monotonic() < deadline:
                    with suppress(aiohttp.ClientError, TimeoutError):
                        async with session.get(f"{run_context.url(induct)}/readyz") as response:
                            if response.ok:
                                self._load_shards.client.note_stamp(induct, response.headers[STAMP_HEADER])
                                break
                    await asyncio.sleep(_TURN_S)
        host = run_context.machines.addresses[self._machine_index][0]
        dashboard = f"http://{host}:{self._supervisor.dashboard_port}"
        inducts = {name_of(induct): run_context.url(induct) for induct in run_context.fleet_setup.inducts}
        token, control = run_context.machines.token, f"http://{host}:{control_port}"
        endpoints = {"inducts": inducts, "token": token, "dashboard": dashboard, "control": control}
        draft = run_context.folder / "endpoints.draft"
        draft.touch(0o600)
        draft.write_text(json.dumps(endpoints, indent=2) + "\n")
        self._progress.ready(draft.replace(run_context.out / "endpoints.json"), dashboard)
