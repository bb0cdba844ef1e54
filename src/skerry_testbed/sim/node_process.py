"""The stand-in for one node's process: its clock, its socket buffers, and the loop that steps it.

It steps a node as the real loop does: when the node asked to be woken, after any other call, and when a frame
comes that it does not sleep through, unless it is resting. Every step gets all the frames that have come.
What comes for a paused node waits in its buffers; what comes for a crashed one is lost.
"""

import math
import traceback
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Protocol

from skerry.model.errors import RunFailed
from skerry.model.ports import RADIO_GAP_S
from skerry_testbed.sim.failpoints import PowerCut
from skerry_testbed.sim.timeline import NEVER_MS, Agenda, Timeline, ms_of
from skerry_testbed.world.frame_digest import callee_in, digest_in

_GAP_MS = round(RADIO_GAP_S * 1000)
_BUFFER_MESSAGES = 2000
_NO_FRAMES: Sequence[bytes] = ()

Call = Callable[[Any, float], object]
"""A call on a node, given the node and the time on its clock."""


class Steps(Protocol):
    def step(self, now: float, frames: Sequence[bytes]) -> float: ...


class NodeFailed(RunFailed):
    """A node's logic raised an exception, which is this one's cause."""


class Host:
    def __init__(
        self,
        name: str,
        rate: float,
        timeline: Timeline,
        wakes: Agenda,
        on_power_cut: Callable[[PowerCut], None],
    ) -> None:
        self.name = name
        self.node: Steps | None = None
        self.paused = False
        self.inbox: list[bytes] = []
        self.waking = False  # the inbox has a frame that wakes it
        self._digest = 0  # frames with this don't wake it; as from `digest_in`
        self.answers_to = -2  # the callee of the frames that wake it all the same
        self.rest_ms = 0  # frames don't wake it before this
        self.timer_ms = NEVER_MS
        self.twin: Host | None = None  # a second copy of the node, which hears the same frames
        self.on_exit: Callable[[Exception], PowerCut | None] | None = None  # may make a crash of an exception
        self._rate = rate
        self._origin_s = 0.0
        self._wake_s = math.nan  # what `timer_ms` was worked out from
        self._timeline = timeline
        self._wakes = wakes
        self._on_power_cut = on_power_cut
        self._backlog: list[Call] = []

    def boot(self, build: Callable[[], Steps], clock_s: float) -> None:
        """Starts a new incarnation, whose monotonic clock reads `clock_s`."""
        self.crash()
        self._origin_s = clock_s - self._timeline.now * self._rate
        try:
            self.node = build()
        except (PowerCut, Exception) as error:
            self._fail(error)
        self.step()

    def age(self, seconds: float) -> None:
        """Puts its monotonic clock forward, and with that its logical clock."""
        self._origin_s += seconds
        self._wake_s = math.nan
        self.step()

    def split_off(self) -> "Host":
        """Another host, on which this one's node goes on running."""
        self.twin = twin = Host(
            f"{self.name}'s old copy", self._rate, self._timeline, self._wakes, lambda _: twin.crash()
        )
        twin.node, twin._origin_s, self.node = self.node, self._origin_s, None
        twin.step()
        return twin

    def clock(self) -> float:
        return self._origin_s + self._timeline.now * self._rate

    def crash(self) -> None:
        self.node, self._wake_s = None, math.nan
        self.timer_ms = NEVER_MS
        self._digest, self.waking = 0, False
        self.inbox.clear()
        self._backlog.clear()

    def resume(self) -> None:
        self.paused = False
        backlog, self._backlog = self._backlog, []
        for call in backlog:
            self.call(call)
        self.step()

    def call(self, call: Call) -> None:
        if self.paused:
            if len(self._backlog) < _BUFFER_MESSAGES:
                self._backlog.append(call)
        elif self.node:
            try:
                call(self.node, self.clock())
            except (PowerCut, Exception) as error:
                self._fail(error)
            self.step()

    def nap(self, seconds: float) -> None:
        self.rest_ms = self._timeline.ms + round(seconds * 1000)

    def sleep_through(self, digest: bytes) -> None:
        self._digest = 1 + int.from_bytes(digest)

    def hear(self, frame: bytes) -> bool:
        """True if this is the first frame in its inbox that wakes the node."""
        self.inbox.append(frame)
        if self.waking:
            return False
        size = len(frame)
        self.waking = (
            digest_in(frame, 0, size) != self._digest or callee_in(frame, 0, size) == self.answers_to
        )
        return self.waking

    def step(self) -> None:
        node = self.node
        if node is None or self.paused:
            return
        timeline = self._timeline
        ms = timeline.ms
        frames = _NO_FRAMES
        if self.inbox:
            frames, self.inbox = self.inbox, []
            if self.waking and self.rest_ms <= ms:
                self.rest_ms = ms + _GAP_MS
            self.waking = False
        if self.twin is not None and frames:
            self.twin.inbox.extend(frames)
            self.twin.step()
        try:
            wake_s = node.step(self._origin_s + timeline.now * self._rate, frames)
        except (PowerCut, Exception) as error:
            self._fail(error)
            return
        # Most steps leave the timer as it was.
        if wake_s != self._wake_s or self.timer_ms <= ms:
            self._wake_s = wake_s
            timer_ms = ms_of((wake_s - self._origin_s) / self._rate)
            self.timer_ms = timer_ms = timer_ms if timer_ms > ms else ms + 1
            if timer_ms != NEVER_MS:
                self._wakes.at(timer_ms).append(self)

    def _fail(self, error: PowerCut | Exception) -> None:
        if cut := error if isinstance(error, PowerCut) else self.on_exit and self.on_exit(error):
            self._on_power_cut(cut)
            return
        where = traceback.extract_tb(error.__traceback__)[-1]
        place = "/".join(Path(where.filename).parts[-2:])
        raise NodeFailed(
            f"{self.name} failed at {self._timeline.now:.3f} s, in {place}:{where.lineno}: {error!r}"
        ) from error
