"""What a keeper does because there are other machines: it joins them, and notices who is away.

A machine that is out of contact may be dead, paused or only cut off, and nobody can tell which. So each
keeper merely treats its nodes as absent, in its own copy of the world and off the record. What really
happened is settled by the machine itself when it is back (a gap in its own pulse was a pause), or else by
`gather`.

Sending every entry to every machine at once would cost the square of their number. So an entry goes at once
only to those that act on it and, if it must outlive this machine, to two *backups*. All others get it with
the next pulse, which is timed to arrive just before they next work out the links.
"""

import math
import time
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from skerry.harness.annals import PULSE_S, SILENT_S, Annals, Entry, Pulse, Share, Synced, author
from skerry.harness.children import await_data
from skerry.harness.gossip import Gossip
from skerry.harness.panel import PAUSE_S
from skerry.harness.stage import Stage
from skerry.harness.strikes import own_serial
from skerry.history.events import Event, Submit
from skerry.hub.errors import RunFailed
from skerry.hub.names import NodeId
from skerry.world.facts import Admitted, Diverted, Drop, Handover, Hit, Trip
from skerry.world.scenario import DiskFate

JOIN_S = 600.0

_SETTLE_S = 1.0  # before a run's first moment, or a newcomer's: time enough to have heard every peer
_CLOCK_EVERY_S = 5.0
_BACKUPS = 2
_PULSE_LEAD_S = 0.03  # before each tick of the links

Waiter = Callable[[str], None]


class Company(Gossip):
    def __init__(self, stage: Stage, on_dock: Callable[[NodeId, bytes], None]) -> None:
        super().__init__(stage, on_dock)
        self.rank = stage.machines.place
        """How many of the machines that are in contact come before this one."""
        self.disk: DiskFate = "kept"
        self.lost_at: float | None = None
        """When its last life ended, if it has rejoined."""
        self._absent: dict[int, Hit] = {}
        self.pulse_due_s = -math.inf
        self._backups = stage.machines.peers[:_BACKUPS]
        self._urgent: set[int] = set()
        self._clock_s = self._hailed_at = self._grace_s = -math.inf
        self._error_s = 0.0
        self._turned_at = math.inf

    def find_run(self, wait_for: Waiter) -> None:
        for _ in self._rounds(wait_for):
            if run_id := self.proposed_run():
                self._panel.run_id[0] = run_id
                self.disk = "kept" if self._stage.clear(keep_run=run_id) else "empty"
                self.open(Annals(self._stage.folder))
                return

    def join(self, wait_for: Waiter) -> list[Entry]:
        """Waits for the run's start or, if that is past, until it has the annals. Returns all of them."""
        self.ready = True
        panel, since = self._panel, time.monotonic()
        for _ in self._rounds(wait_for):
            if math.isnan(panel.origin[0]):
                panel.origin[0], panel.start_unix[0] = self.proposed_origin()
            elif (now := time.monotonic()) >= max(panel.origin[0], since + _SETTLE_S) and self.caught_up():
                break
        assert self._annals
        entries = self.news()
        lives = [t for stream, t in self._annals.last_pulse.items() if author(stream) == self._machines.place]
        self.lost_at = max(lives) + SILENT_S if lives else None
        now -= panel.origin[0]
        self._grace_s = now + _SETTLE_S if self.lost_at is None else -math.inf
        self.write(Pulse(now))
        self.write(Share(now, self._stage.mine))
        return entries

    def publish(self, entry: Entry) -> None:
        """Writes it, and notes which machines are to have it at the next `push_urgent`."""
        self.write(entry)
        home = self._stage.home
        match entry:
            case Trip():
                # A station must know at once that a robot has left it, or it would load the robot.
                if (station := self._stage.cast.floor.station_at(entry.origin)) is not None:
                    self._urgent.add(home[station])
            case Handover() | Drop():
                self._urgent.update((home[entry.robot], *self._backups))
            case Submit():  # before its parcel is seen on a belt and taken for an outside client's
                self._urgent.update(self._machines.peers)
            case Admitted() | Diverted() | Event() | Synced():
                self._urgent.update(self._backups)
            case _:
                self._urgent.update(self._machines.peers)

    def push_urgent(self) -> None:
        if self._urgent:
            self.push(self._urgent - {self._machines.place})
            self._urgent.clear()

    def idle(self) -> None:
        self.listen()
        if time.monotonic() >= self._hailed_at + PULSE_S:
            self._hailed_at = time.monotonic()
            self.hail()

    def leave(self) -> None:
        """Stays a moment, for peers that have missed our last words."""
        until = time.monotonic() + 3 * PULSE_S
        while time.monotonic() < until:
            await_data(self.fileno(), PULSE_S)
            self.idle()
        self.hail()
        assert self._annals
        self._annals.save()

    def paused_since(self) -> float | None:
        """Call it first in each turn. A pause excuses the nodes, so it takes two witnesses: a keeper may
        merely have been busy or waiting for the disk, but the emulator does neither."""
        panel, last, now = self._panel, self._turned_at, time.monotonic()
        self._turned_at = now
        if now - last > PAUSE_S and (now - panel.turned_at[0] > PAUSE_S / 2 or panel.woke_at[0] > last):
            return float(last - panel.origin[0] + SILENT_S)
        return None

    def news(self) -> list[Entry]:
        self.listen()
        return super().news()

    def absences(self, now: float) -> Iterator[Hit]:
        """Hits for this machine's own copy of the world, as others lose and regain contact."""
        # Machines don't all start at the same microsecond.
        present = (
            range(self._machines.count)
            if now < self._grace_s
            else self._panel.in_contact(self._machines.place)
        )
        self.rank = present.index(self._machines.place)
        self._backups = [*present[self.rank + 1 :], *present[: self.rank]][:_BACKUPS]
        for machine in self._machines.peers:
            if machine in present and machine in self._absent:
                yield replace(self._absent.pop(machine), t=now, on=False)
            elif machine not in present and machine not in self._absent:
                nodes = tuple(node for node, home in self._stage.home.items() if home == machine)
                self._absent[machine] = Hit(now, own_serial(), "pause", nodes, endless=True)
                yield self._absent[machine]

    def pulse(self, now: float, groups: int) -> float | None:
        """Call it at `pulse_due_s`. Now and then it returns the most by which the true clock has been off."""
        self.pulse_due_s = now - (now + _PULSE_LEAD_S) % PULSE_S + PULSE_S
        self.write(Pulse(now))
        self.hail(groups)
        self._error_s = max(self._error_s, self.follow_clock())
        if now < self._clock_s:
            return None
        error_s, self._error_s, self._clock_s = self._error_s, 0.0, now + _CLOCK_EVERY_S
        return error_s

    def _rounds(self, wait_for: Waiter) -> Iterator[None]:
        deadline = time.monotonic() + JOIN_S
        while time.monotonic() < deadline:
            self.idle()
            yield
            unheard = ", ".join(map(str, self.unheard()))
            wait_for(f"machine {unheard}" if unheard else "the other machines")
            await_data(self.fileno(), 0.005 if self.ready else PULSE_S)
        raise RunFailed(
            f"no run to join after {JOIN_S:g} s; not heard: machine {unheard or 'none'}. All machines need "
            "the same version of Skerry, --machines, key, scenario, seed and strategy"
        )
