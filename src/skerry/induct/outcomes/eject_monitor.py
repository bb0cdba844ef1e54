"""Measures for how long each eject station has been silent, by asking it while it has open tasks.

Silence proves nothing to a station that is itself cut off or paused. So it is not measured by the clock, but
summed over questions that went unanswered *while somebody else on the wire did answer*. Once it has had
a task, a silent station is also pinged ten times a second, so that no brief return is missed. Only a
silence throughout which the ledger could commit decides an outcome, or a far longer sum of such silences.
A station with no mirrors may hear nobody at all. Its caller says after how long it goes on without a witness.
A question that still waits for this station's own disk has not been asked, so nothing is judged by it.
While most eject stations answer late, each question is given longer, and counts for no more silence.
"""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from math import inf

from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext
from skerry.model.write_behind import Action
from skerry.net.wire.messages import Ping, Suspect, Wire

_QUIET_S = 10.0  # between questions to a station that answers
_URGENT_S = (
    4.0  # to one that doesn't, or that a late parcel is expected at, or that a parcel on the belt is for
)
_ANSWER_S = 0.5
_CALL_GAP_S = 0.1  # the first answer of a new incarnation takes six messages, any of which may be lost
_FIRST_CALLS_GAP_S = 0.5
_NEW_WATCH_GAP_S = 0.2  # or a flood of tasks would set off as many first greetings at once
_REFERENCES = 2
MONITORS = 3
ROUND_S = 20.0


@dataclass(slots=True)
class _Watch:
    asked_at: float = -inf
    judge_at: float = inf  # while an answer is awaited
    is_at_the_gate: bool = False  # the question waits for a sync
    was_held_up: bool = False  # it still did at the last look
    missed: bool = False
    call_at: float = -inf  # when it may next be pinged
    relayed: bool = False  # its last answer came only by way of a mirror
    has_answered_itself: bool = False  # since it was last asked
    silent_s: float = 0.0
    unwitnessed_s: float = 0.0  # the rest of its silence, in which nobody else answered either
    watched_s: float = 0.0  # the last part of that, in which it had open tasks
    probe_only: bool = False  # it has had no task, so one answer ends the watch
    unproven_s: float = 0.0  # the first part of the silence, before it had any task or the ledger worked
    summed_s: float = 0.0  # all those parts of it in which the ledger worked

    @property
    def is_counting(self) -> bool:
        return self.missed and not self.probe_only

    def on_sent(self) -> None:
        self.is_at_the_gate = False


class EjectMonitor:
    """Asks eject stations whether they are there, and sums up their silences."""

    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        ask: Callable[[NodeId, float], None],
        once_sent: Callable[[Action], None],
    ) -> None:
        """`once_sent` acts when all messages so far have left the station."""
        self._context = context
        self._wire = wire
        self._ask = ask
        self._once_sent = once_sent
        self._watches: dict[NodeId, _Watch] = {}
        self._wire_heard_at = self._call_at = self._new_watch_at = -inf
        self._calls_are_at_the_gate = False

    def __len__(self) -> int:
        return len(self._watches)

    def silent_s(self, eject: NodeId) -> float:
        return self._watches[eject].silent_s if eject in self._watches else 0.0

    def has_just_fallen_silent(self, eject: NodeId) -> bool:
        return self.silent_s(eject) == _URGENT_S

    def has_missed(self, eject: NodeId) -> bool:
        """Whether its last question has gone unanswered."""
        return eject in self._watches and self._watches[eject].missed

    def is_silent(self, eject: NodeId) -> bool:
        """With a witness or without."""
        watch = self._watches.get(eject)
        return watch is not None and watch.silent_s + watch.unwitnessed_s > 0

    def proven_s(self, eject: NodeId) -> float:
        """Leaves out the time before its first task, when it was asked too seldom to rule out mere loss."""
        return self.silent_s(eject) - (self._watches[eject].unproven_s if eject in self._watches else 0.0)

    def summed_s(self, eject: NodeId) -> float:
        """Adds up the silence across failures of the ledger, in which a brief return may have been missed."""
        return self._watches[eject].summed_s if eject in self._watches else 0.0

    def begin_proofs_anew(self) -> None:
        """The wire may be split, so any of them may be running on its other side."""
        for watch in self._watches.values():
            watch.unproven_s = watch.silent_s

    @property
    def is_counting_silence(self) -> bool:
        """Whether a silence is adding up that may decide an outcome, even if only that of a later task."""
        return any(watch.is_counting for watch in self._watches.values())

    def watch(self, eject: NodeId) -> None:
        """Asks it at the next step, and from then on until it answers."""
        self._watches.setdefault(eject, _Watch(probe_only=True))

    def watched_s(self, eject: NodeId) -> float:
        return self._watches[eject].watched_s if eject in self._watches else 0.0

    def wire_works(self, until: float) -> None:
        self._wire_heard_at = max(self._wire_heard_at, until)

    def wire_worked_lately(self, now: float) -> bool:
        """On a wire that works, even an idle station hears an eject station answer a probe once a round."""
        return now < self._wire_heard_at + ROUND_S + _URGENT_S

    def relays_for(self, eject: NodeId, mirrors: Sequence[NodeId]) -> Sequence[NodeId]:
        """Those by way of which to ask it too, since only the path from here may be cut.

        While it has no task that is one at a time, since every station may be asking a dead chute for days.
        """
        watch = self._watches.get(eject)
        if not (watch and mirrors and (watch.missed or watch.relayed)):
            return ()
        return [mirrors[int(watch.silent_s / _URGENT_S) % len(mirrors)]] if watch.probe_only else mirrors

    def heard(self, eject: NodeId, *, relayed: bool) -> bool:
        """True if it had been silent."""
        watch = self._watches.get(eject)
        if watch is None:
            return False
        was_silent, watch.judge_at, watch.missed, watch.silent_s = watch.missed, inf, False, 0.0
        watch.watched_s = watch.unproven_s = watch.summed_s = watch.unwitnessed_s = 0.0
        watch.relayed = relayed and not watch.has_answered_itself
        watch.has_answered_itself |= not relayed
        if watch.probe_only:
            del self._watches[eject]
        return was_silent

    def forget(self, ejects: Iterable[NodeId]) -> None:
        for eject in ejects:
            self._watches.pop(eject, None)

    def woke(self) -> None:
        for watch in self._watches.values():
            watch.judge_at = inf

    def step(
        self,
        now: float,
        wanted: set[NodeId],
        urgent: set[NodeId],
        references: Iterable[NodeId],
        *,
        commits: bool,
        unwitnessed_max_s: float,
    ) -> tuple[list[NodeId], float]:
        """Asks those that are due. Returns those just found silent once more, and when to look again."""
        silent, wake, in_doubt = [], inf, False
        for eject in sorted(wanted - self._watches.keys()):
            if now < self._new_watch_at:
                wake = self._new_watch_at
                break
            self._watches[eject], self._new_watch_at = _Watch(), now + _NEW_WATCH_GAP_S
        for eject, watch in list(self._watches.items()):
            watch.probe_only &= eject not in wanted
            if now >= watch.judge_at and (watch.is_at_the_gate or watch.was_held_up):
                watch.judge_at, watch.was_held_up = now + self._answer_s, watch.is_at_the_gate
            if now >= watch.judge_at:
                if self._wire_heard_at < watch.asked_at and watch.unwitnessed_s < unwitnessed_max_s:
                    watch.unwitnessed_s += _URGENT_S if watch.missed and eject in wanted else 0.0
                elif watch.missed:
                    watch.silent_s += _URGENT_S
                    watch.unproven_s += _URGENT_S if watch.probe_only else 0.0
                    watch.summed_s += _URGENT_S if commits and not watch.probe_only else 0.0
                    watch.watched_s = watch.watched_s + _URGENT_S if eject in wanted else 0.0
                    silent.append(eject)
                watch.judge_at, watch.missed = inf, True
            if watch.judge_at < inf:
                wake = min(wake, watch.judge_at)
                continue
            if now >= watch.asked_at + (_URGENT_S if watch.missed or eject in urgent else _QUIET_S):
                if eject not in wanted and not (watch.missed or watch.probe_only):
                    del self._watches[eject]
                    continue
                watch.asked_at, watch.judge_at, watch.has_answered_itself = now, now + self._answer_s, False
                in_doubt |= watch.missed
                self._ask(eject, now)
                watch.is_at_the_gate, watch.was_held_up = True, False
                self._once_sent(watch.on_sent)
            wake = min(wake, watch.judge_at, watch.asked_at + _URGENT_S if watch.missed else inf)
        wake = min(wake, self._call(now))
        if in_doubt:
            others = (self._context.random.choice(self._context.floor.eject_ids) for _ in range(_REFERENCES))
            for node in (*references, *others):
                self._wire.send(node, Ping())
        return silent, wake

    @property
    def _answer_s(self) -> float:
        return max(_ANSWER_S, 2 * self._wire.chute_round_trips.longest_s)

    def _call(self, now: float) -> float:
        """Pings those whose silence is adding up. One that has missed a single question is mostly late."""
        if not (missing := {eject: watch for eject, watch in self._watches.items() if watch.is_counting}):
            return inf
        if now >= self._call_at and not self._calls_are_at_the_gate:
            self._call_at, self._calls_are_at_the_gate = now + _CALL_GAP_S, True
            for eject, watch in missing.items():
                if now >= watch.call_at:
                    watch.call_at = now if watch.silent_s + watch.unwitnessed_s else now + _FIRST_CALLS_GAP_S
                    self._wire.send(eject, Ping())
            self._once_sent(self._on_calls_sent)
        call_at = max(self._call_at, min(watch.call_at for watch in missing.values()))
        return call_at if call_at > now else now + _CALL_GAP_S

    def _on_calls_sent(self) -> None:
        self._calls_are_at_the_gate = False


class EjectProber:
    """Notices a dead eject station before any parcel for it has come.

    Otherwise every induct station would hand out a parcel or two for one that has been dead for an hour.
    It would cost too much for all to ask all, so each eject station is probed by three induct stations. One
    that gets no answer tells the others, and each then watches for itself.
    """

    def __init__(self, context: NodeContext, wire: Wire, eject_monitor: EjectMonitor) -> None:
        self._wire = wire
        self._eject_monitor = eject_monitor
        self._turn = 0
        self.on_plan(context)

    def on_plan(self, context: NodeContext) -> None:
        inducts = context.floor.induct_ids
        self._others = [induct for induct in inducts if induct != context.me]
        stride = max(len(inducts) // MONITORS, 1)  # neighbours in the list are likely to share a host
        self._monitored: list[NodeId] = [
            eject
            for number, eject in enumerate(context.floor.eject_ids)
            if context.me in (inducts[(number + k * stride) % len(inducts)] for k in range(MONITORS))
        ]
        self.due = -inf if self._monitored else inf

    def step(self, now: float) -> None:
        if now < self.due:
            return
        self.due = now + ROUND_S / len(self._monitored)
        eject = self._monitored[self._turn % len(self._monitored)]
        self._turn += 1
        self._eject_monitor.watch(eject)
        if self._eject_monitor.silent_s(eject):
            self._tell_the_others(eject)

    def on_fallen_silent(self, eject: NodeId) -> None:
        if eject in self._monitored:
            self._tell_the_others(eject)

    def _tell_the_others(self, eject: NodeId) -> None:
        for induct in self._others:
            self._wire.send(induct, Suspect(eject))
