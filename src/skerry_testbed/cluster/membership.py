"""What a world server does because there are other machines: it joins them, and notices who is away.

A machine that is out of contact may be dead, paused or only cut off, and nobody can tell which. So each
world server merely treats its nodes as absent, in its own copy of the world and off the record. What really
happened is settled by the machine itself when it is back (a gap in its own heartbeat was a pause), or else by
`history_merge`.

Sending every entry to every machine at once would cost the square of their number. So an entry goes at once
only to those that act on it and, if it must outlive this machine, to two *backups*. All others get it with
the next heartbeat, which is timed to arrive just before they next work out the links.
"""

import math
import time
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from skerry.model.errors import RunFailed
from skerry.model.node_names import NodeId
from skerry_testbed.cluster import event_log
from skerry_testbed.cluster.event_log import HEARTBEAT_S, SILENT_S, Entry, EventLog
from skerry_testbed.cluster.fault_ownership import own_serial
from skerry_testbed.cluster.log_replication import LogReplicator
from skerry_testbed.history.events import Event, Submit
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.shared_memory import PAUSE_S
from skerry_testbed.world import physical_events as facts
from skerry_testbed.world.physical_events import FaultChange
from skerry_testbed.world.scenario import DiskFate

JOIN_S = 600.0

_SETTLE_S = 1.0  # before a run's first moment, or a newcomer's: time enough to have heard every peer
_CLOCK_EVERY_S = 5.0
_BACKUPS = 2
_HEARTBEAT_LEAD_S = 0.03  # before each tick of the links

Waiter = Callable[[str], None]


class ClusterMembership:
    """This machine's part in a run of several. It talks to the others through its `replicator`."""

    def __init__(self, run_context: RunContext, on_dock: Callable[[NodeId, bytes], None]) -> None:
        self.replicator = LogReplicator(run_context, on_dock)
        self._run_context = run_context
        self._shared_memory = run_context.shared_memory
        self._machines = run_context.machines
        self.rank = run_context.machines.place
        """How many of the machines that are in contact come before this one."""
        self.disk: DiskFate = "kept"
        self.lost_at: float | None = None
        """When its last incarnation ended, if it has rejoined."""
        self._absent: dict[int, FaultChange] = {}
        self.heartbeat_due_s = -math.inf
        self._backups = run_context.machines.peers[:_BACKUPS]
        self._urgent: set[int] = set()
        self._clock_s = self._announced_at = self._grace_s = -math.inf
        self._error_s = 0.0
        self._turned_at = math.inf

    def find_run(self, wait_for: Waiter) -> None:
        for _ in self._rounds(wait_for):
            if run_id := self.replicator.proposed_run():
                self._shared_memory.run_id[0] = run_id
                self.disk = "kept" if self._run_context.clear(keep_run=run_id) else "empty"
                self.replicator.open(EventLog(self._run_context.folder))
                return

    def join(self, wait_for: Waiter) -> list[Entry]:
        """Waits for the run's start or, if that is past, until it has the event log. Returns its entries."""
        shared_memory, replicator = self._shared_memory, self.replicator
        replicator.ready, settled_at = True, time.monotonic() + _SETTLE_S
        for _ in self._rounds(wait_for):
            if math.isnan(shared_memory.origin[0]):
                shared_memory.origin[0], shared_memory.start_unix[0] = replicator.proposed_origin()
            elif (now := time.monotonic()) >= max(
                shared_memory.origin[0], settled_at
            ) and replicator.caught_up():
                break
        entries = self.news()
        last_s = self.replicator.last_own_heartbeat_s()
        self.lost_at = None if last_s is None else last_s + SILENT_S
        now -= shared_memory.origin[0]
        self._grace_s = now + _SETTLE_S if self.lost_at is None else -math.inf
        self.replicator.write(event_log.Heartbeat(now))
        self.replicator.write(event_log.NodeAssignment(now, self._run_context.mine))
        return entries

    def publish(self, entry: Entry) -> None:
        """Writes it, and notes which machines are to have it at the next `push_urgent`."""
        self.replicator.write(entry)
        home = self._run_context.home
        match entry:
            case facts.Trip():
                # A station's machine must know at once that a robot has left it, and its dock link too.
                if (station := self._run_context.fleet_setup.floor.station_at(entry.origin)) is not None:
                    self._urgent.add(home[station])
            case facts.GateOpened():
                self._urgent.update((home[entry.robot], *self._backups))
            case facts.Loaded():  # a station's sensor shows what the robot's machine has done
                self._urgent.update((home[entry.label.induct], *self._backups))
            case facts.Unloaded():
                self._urgent.update((home[entry.at], *self._backups))
            case Submit():  # before its parcel is seen on a belt and taken for an outside client's
                self._urgent.update(self._machines.peers)
            case facts.Admitted() | facts.Diverted() | facts.GateClosed() | Event() | event_log.Synced():
                self._urgent.update(self._backups)
            case _:
                self._urgent.update(self._machines.peers)

    def push_urgent(self) -> None:
        if self._urgent:
            self.replicator.push(self._urgent - {self._machines.place})
            self._urgent.clear()

    def idle(self) -> None:
        self.replicator.listen()
        if time.monotonic() >= self._announced_at + HEARTBEAT_S:
            self._announced_at = time.monotonic()
            self.replicator.announce()

    def leave(self) -> None:
        """Stays a moment, for peers that have missed its last entries."""
        until = time.monotonic() + 3 * HEARTBEAT_S
        while time.monotonic() < until:
            await_data(self.replicator.fileno(), HEARTBEAT_S)
            self.idle()
        self.replicator.announce()
        self.replicator.save()

    def paused_since(self) -> float | None:
        """Call it first in each turn. A pause excuses the nodes, so the emulator must show it too: a world
        server may merely have been busy or waiting for the disk."""
        shared_memory, last, now = self._shared_memory, self._turned_at, time.monotonic()
        self._turned_at = now
        emulator_paused = now - shared_memory.turned_at[0] > PAUSE_S / 2 or shared_memory.woke_at[0] > last
        if now - last > PAUSE_S and emulator_paused:
            return float(last - shared_memory.origin[0] + SILENT_S)
        return None

    def news(self) -> list[Entry]:
        self.replicator.listen()
        return self.replicator.news()

    def absences(self, now: float) -> Iterator[FaultChange]:
        """Fault changes for this machine's own copy of the world, as others lose and regain contact."""
        # Machines don't all start at the same microsecond.
        in_contact = self._shared_memory.in_contact(self._machines.place)
        present = range(self._machines.count) if now < self._grace_s else in_contact
        self.rank = present.index(self._machines.place)
        self._backups = [*present[self.rank + 1 :], *present[: self.rank]][:_BACKUPS]
        for machine in self._machines.peers:
            if machine in present and machine in self._absent:
                yield replace(self._absent.pop(machine), t=now, on=False)
            elif machine not in present and machine not in self._absent:
                nodes = tuple(node for node, home in self._run_context.home.items() if home == machine)
                self._absent[machine] = FaultChange(now, own_serial(), "pause", nodes, endless=True)
                yield self._absent[machine]

    def heartbeat(self, now: float, groups: int) -> float | None:
        """Call it at `heartbeat_due_s`. Every few seconds it returns the clock's greatest error since."""
        self.heartbeat_due_s = now - (now + _HEARTBEAT_LEAD_S) % HEARTBEAT_S + HEARTBEAT_S
        self.replicator.write(event_log.Heartbeat(now))
        self.replicator.announce(groups)
        self._error_s = max(self._error_s, self.replicator.follow_clock())
        if now < self._clock_s:
            return None
        error_s, self._error_s, self._clock_s = self._error_s, 0.0, now + _CLOCK_EVERY_S
        return error_s

    def _rounds(self, wait_for: Waiter) -> Iterator[None]:
        deadline = time.monotonic() + JOIN_S
        while time.monotonic() < deadline:
            self.idle()
            yield
            unheard = ", ".join(map(str, self.replicator.unheard()))
            wait_for(f"machine {unheard}" if unheard else "the other machines")
            await_data(self.replicator.fileno(), 0.005 if self.replicator.ready else HEARTBEAT_S)
        raise RunFailed(
            f"no run to join after {JOIN_S:g} s; not heard: machine {unheard or 'none'}. All machines need "
            "the same version of Skerry, --machines, key, scenario, seed and strategy"
        )
