"""When a stand rightly gave no parcel, because nothing showed which one was at its head.

A stand *stops* until a person has named its head. The history has what that person saw, so a stop counts
from their last look before it until their word was taken. That is the station's own account, so it counts
only if the world shows a cause: a task of that stand was not delivered, or a station had lost its disk.

A stand also waits while a pick that no sensor has shown is on its way to an outcome.
"""

import math
from collections.abc import Iterator, Mapping

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.tasks import State
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.intervals import Span
from skerry_testbed.history import History
from skerry_testbed.history.events import Down, Handover, HeadNamed, Mispick, Note, StandSeen


class Stands:
    def __init__(self, history: History, parcels: Mapping[str, Parcel]) -> None:
        self._history = history
        self._parcels = parcels
        notes = history.of(Note)
        self._inducts = {note.node for note in notes if note.what == "stand"}
        self._blind = {one.node for one in notes if one.what == "sensors" and "load" not in one.fields["has"]}

    def __contains__(self, induct: NodeId) -> bool:
        return induct in self._inducts

    def held(self, induct: NodeId) -> list[Span]:
        """Empty for a belt that is no stand."""
        if induct not in self:
            return []
        parcels = [parcel for parcel in self._parcels.values() if parcel.induct == induct]
        cause_s = self._first_cause_s(parcels)
        stops = [(max(since, cause_s), until) for since, until in self._stops(induct) if cause_s < until]
        return [*stops, *self._unshown_picks(parcels)]

    def _stops(self, induct: NodeId) -> Iterator[Span]:
        """The last span is the time since the person's last look, in which another stop may have begun."""
        clear_s, is_stopped = 0.0, False
        for event in self._history.events:
            if isinstance(event, StandSeen | HeadNamed) and event.induct == induct:
                was_stopped, is_stopped = is_stopped, isinstance(event, StandSeen) and event.stopped
                if was_stopped and not is_stopped:
                    yield clear_s, event.t
                clear_s = clear_s if is_stopped else event.t
        yield clear_s, math.inf

    def _first_cause_s(self, parcels: list[Parcel]) -> float:
        undelivered = (
            one.submit.t
            for one in parcels
            if one.submit and not one.turned_away
            if not (one.outcomes and one.outcomes[0].state == State.DELIVERED)
        )
        crashes = (one for one in self._history.of(Down) if kind_of(one.node) is Kind.INDUCT)
        return min([*undelivered, *(crash.t for crash in crashes if crash.disk != "kept")], default=math.inf)

    def _unshown_picks(self, parcels: list[Parcel]) -> Iterator[Span]:
        for parcel in parcels:
            picks: list[Handover | Mispick] = [*parcel.handovers, *parcel.mispicks]
            ended_s = parcel.outcomes[0].t if parcel.outcomes else math.inf
            yield from ((pick.t, ended_s) for pick in picks if pick.robot in self._blind)
