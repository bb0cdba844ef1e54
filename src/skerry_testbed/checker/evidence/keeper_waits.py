"""For how long a station may wait for its ledger's keepers (docs/ledger.md, "Keepers").

Until they answer, its mirrors look like ones that it has written off (`test_histories_that_look_alike.py`).
Which eject stations are the keepers is the station's own word, but it may name no more than three at a time,
and a new volume counts only after an operator's write-off. The rules are written down a second time on
purpose: the checker trusts no node.
"""

import math
from collections.abc import Iterator

from skerry.model.node_names import NodeId, is_mirror, number_of
from skerry_testbed.checker.evidence.chances import CATCH_UP_S, first_chance
from skerry_testbed.checker.evidence.indexed_history import Evidence, NamedKeepers
from skerry_testbed.checker.intervals import Span
from skerry_testbed.history import events

_KEEPERS = 3


def _is_allowed(groups: list[tuple[NodeId, ...]]) -> bool:
    """A station names two groups while it replaces its keepers, and never more."""
    return len(groups) <= 2 and max(map(len, groups)) <= _KEEPERS


class KeeperWaits:
    """`for_plan` says when the station waited for eject stations to bear out its plan, and `catching_up` when
    it had yet to get its ledger back, each time with its chance to."""

    def __init__(
        self, evidence: Evidence, own: NodeId, for_plan: list[Span], catching_up: list[Span]
    ) -> None:
        self._own = own
        self._outages = outages = evidence.outages
        self._crashes = [outage for outage in outages.of(own) if outage.kind == "crash"]
        self._cannot_ask = [*outages.away(own), *for_plan]
        self._has_no_ledger = [*self._cannot_ask, *((a, b - CATCH_UP_S) for a, b in catching_up)]
        founded_s = min((t for t, _ in evidence.replicas.get(own, ())), default=math.inf)
        not_empty = (one for one in self._crashes if (own, one.start) not in evidence.empty_backups)
        self._starts_with_a_ledger = {
            crash.end for crash in not_empty if crash.disk != "empty" and founded_s <= crash.start
        }
        self._plans = evidence.ejects_in_plan.get(own, [])
        self._confirmations = [
            note.t
            for note in evidence.history.of(events.Note)
            if (note.node, note.what) == (own, "plan_confirmed") and note.fields.get("waives_keepers", True)
        ]
        write_offs = (event.t for event in evidence.history.of(events.Retire) if event.accept_loss)
        self._written_off_s = min(write_offs, default=math.inf)
        ejects = sorted(
            self._plans[0][1] if self._plans else evidence.floor.eject_ids if evidence.floor else ()
        )
        in_turn = {ejects[(number_of(own) + turn) % len(ejects)] for turn in range(_KEEPERS) if ejects}
        said = (one for one in evidence.keepers.get(own, []) if _is_allowed(one.groups))
        self._named = [NamedKeepers(-math.inf, [tuple(in_turn)], 0), *said]  # the first is that of 0.4.0

    def spans(self) -> list[Span]:
        """From each start, and from each new volume, until the keepers or an operator could end the wait."""
        if is_mirror(self._own):
            return []
        openings = list(self._openings())
        starts = [0.0, *(crash.end for crash in self._crashes), *openings]
        waits = []
        for start in sorted(start for start in starts if start < math.inf):
            over_s = min(t for t in (math.inf, *openings, *(one.start for one in self._crashes)) if t > start)
            opened_s = max((t for t in openings if t <= start), default=None)
            vouched_s = self._heard_s(start, most=False)
            if opened_s is not None:
                vouched_s = max(vouched_s, self._heard_s(opened_s, most=True))
            waits.append((start, min(over_s, vouched_s, self._confirmed_s(start))))
        return waits

    def _openings(self) -> Iterator[float]:
        """When it found itself in another volume, or started in a later one on a disk that had gone back."""
        for before, after in zip(self._named, self._named[1:], strict=False):
            if after.volume > before.volume and after.since >= self._written_off_s:
                yield after.since
        for crash in self._crashes:
            if crash.disk != "kept" and crash.end >= self._written_off_s and self._at(crash.end).volume:
                yield crash.end

    def _heard_s(self, start: float, *, most: bool) -> float:
        """When half of each group, or most of it, had had a chance to answer, one after the other."""
        later = [named for named in self._named if named.since > start]
        since, named, back_s = start, self._at(start), first_chance(self._has_no_ledger, start)
        while True:
            heard_s = max(self._group_heard_s(group, since, most=most) for group in named.groups)
            if not later or max(heard_s, back_s) <= later[0].since:
                return heard_s
            named = later.pop(0)
            since = named.since

    def _group_heard_s(self, group: tuple[NodeId, ...], start: float, *, most: bool) -> float:
        """A station asks its keepers as soon as it knows that its ledger exists."""
        unable = self._cannot_ask if start in self._starts_with_a_ledger else self._has_no_ledger

        def heard_s(eject: NodeId) -> float:
            removed = [(t, math.inf) for t, ejects in self._plans if eject not in ejects and t >= start]
            held = next((ejects for t, ejects in reversed(self._plans) if t <= start), [eject])
            if eject not in held:
                return math.inf
            return first_chance([*self._outages.away(eject, [self._own]), *unable, *removed], start)

        needed = len(group) // 2 + 1 if most else (len(group) + 1) // 2
        return sorted(map(heard_s, group))[needed - 1] if group else start

    def _confirmed_s(self, start: float) -> float:
        """A confirmation has to last until the ledger is back, and a new plan ends it."""
        given = ((t, first_chance(self._has_no_ledger, t)) for t in self._confirmations if t >= start)
        lasting = (end for t, end in given if not any(t < since < end for since, _ in self._plans))
        return min(lasting, default=math.inf)

    def _at(self, t: float) -> NamedKeepers:
        return next(named for named in reversed(self._named) if named.since <= t)
