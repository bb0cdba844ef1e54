"""When each chute was *closed*, which is full or drained, and when a parcel had nowhere to go.

The world knows exactly when a chute was full. A drain is *certain* from when it is no longer pending until
the client asks for its end. It is *possible* from when it is asked for until its end is no longer pending.
What counts against the nodes goes by the first, and what excuses them by the second.
An outside client records nothing, so in a real run a drain is also possible while its chute says so.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Sequence

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry_testbed.checker.evidence.outages import Outages
from skerry_testbed.checker.intervals import Span, common, union
from skerry_testbed.history import History
from skerry_testbed.history.events import Chute, Drain, DrainAsked, Note


class Chutes:
    def __init__(self, history: History, outages: Outages, *, has_outside_clients: bool) -> None:
        self._outages = outages
        self.full = _spans_of((one.t, one.eject, one.full) for one in history.of(Chute))
        done = [(one.t, one.node, one.on) for one in history.of(Drain) if kind_of(one.node) is Kind.EJECT]
        asked = [(one.t, one.node, one.on) for one in history.of(DrainAsked)]
        self.drained = _spans_of([*done, *(change for change in asked if not change[2])])
        self._possibly_drained = _spans_of([*done, *(change for change in asked if change[2])])
        notes = (note for note in history.of(Note) if has_outside_clients and note.what == "chute_state")
        for eject, spans in _spans_of((note.t, note.node, note.fields["drained"]) for note in notes).items():
            self._possibly_drained.setdefault(eject, []).extend(spans)
        self.any_closed = union(span for eject in {*self.full, *self.drained} for span in self.closed(eject))

    def closed(self, eject: NodeId) -> list[Span]:
        return [*self.full.get(eject, ()), *self.drained.get(eject, ())]

    def possibly_closed(self, eject: NodeId) -> list[Span]:
        """A chute whose controller is silent counts as full."""
        silences = (outage.span for outage in self._outages.of(eject) if outage.kind == "controller_down")
        return [*self.full.get(eject, ()), *self._possibly_drained.get(eject, ()), *silences]

    def unusable(self, eject: NodeId, viewers: Sequence[NodeId] = ()) -> list[Span]:
        """When it was possibly closed, or its station could not answer one of these."""
        return self.possibly_closed(eject) + self._outages.away(eject, viewers)

    def none_usable(self, ejects: Sequence[NodeId], viewers: Sequence[NodeId] = ()) -> list[Span]:
        return common(*(self.unusable(eject, viewers) for eject in ejects)) if ejects else []


def _spans_of(changes: Iterable[tuple[float, NodeId, bool]]) -> dict[NodeId, list[Span]]:
    spans: defaultdict[NodeId, list[Span]] = defaultdict(list)
    since: dict[NodeId, float] = {}
    for t, eject, on in sorted(changes, key=lambda change: change[0]):
        if on:
            since.setdefault(eject, t)
        elif eject in since:
            spans[eject].append((since.pop(eject), t))
    for eject, t in since.items():
        spans[eject].append((t, math.inf))
    return dict(spans)
