"""Each task's story, as the client and the world saw it. No node's word is taken for any of it."""

import math
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field, replace
from itertools import chain, pairwise
from operator import attrgetter
from typing import TypeVar

from skerry.model.node_names import NodeId
from skerry.model.tasks import OUTCOMES, StatusCode
from skerry_testbed.checker.intervals import Span
from skerry_testbed.history import History, events

_Value = TypeVar("_Value")
_Redirection = events.Redirect | events.Redirected


@dataclass(slots=True)
class Parcel:
    """Of an event that may be repeated harmlessly, the first is kept."""

    task: str
    induct: NodeId | None = None
    submit: events.Submit | None = None  # None for a task that came from a client that records nothing
    ack: events.Ack | None = None
    refuse: events.Refuse | None = None
    cancel: events.Cancel | None = None
    admit: events.Admit | None = None
    divert: events.Divert | None = None
    knocked_off: events.KnockedOff | None = None
    label: NodeId | None = None  # the eject station on the parcel's last label
    priorities: list[events.Prioritise] = field(default_factory=list)
    priorities_asked: list[events.PriorityAsked] = field(default_factory=list)
    redirects: list[events.Redirect | events.Redirected] = field(default_factory=list)
    agreed: list[events.Agreed] = field(default_factory=list)
    settled: events.Settled | None = None  # the last
    handovers: list[events.Handover] = field(default_factory=list)
    mispicks: list[events.Mispick] = field(default_factory=list)
    drops: list[events.Drop] = field(default_factory=list)
    reads: list[events.OutcomeRead] = field(default_factory=list)

    @property
    def handover(self) -> events.Handover | None:
        return self.handovers[0] if self.handovers else None

    @property
    def left_belt_at(self) -> float:
        """When its lift began, or it was diverted or knocked off."""
        lifted = self.handovers[0].began if self.handovers else math.inf
        return min([lifted, *(event.t for event in (self.divert, self.knocked_off) if event)])

    @property
    def delivery(self) -> events.Drop | None:
        return next(filter(self.is_delivered_by, self.drops), None)

    def is_delivered_by(self, drop: events.Drop) -> bool:
        """An outside client's chutes are known only once its task's outcome has been read."""
        is_unknown = not self.submit or (self.submit.outside and not self.outcomes)
        return drop.at is not None and (is_unknown or drop.at in self.destinations)

    @property
    def destinations(self) -> list[NodeId]:
        """Every chute that it may go down."""
        if not self.submit:
            return []
        if self.submit.outside:
            told = (read.ejects for read in self.outcomes if read.ejects)
            return list(next(told, (self.label or self.submit.eject,)))
        return list(dict.fromkeys(chain(*self._lists)))

    def may_have_had(self, eject: NodeId) -> bool:
        """Whether this chute may ever have been on its list."""
        if not self.submit or self.submit.outside:
            return True
        return eject in chain(self.submit.ejects, *((one.eject, *one.others) for one in self.redirects))

    def lists_with(self, eject: NodeId) -> list[tuple[NodeId, ...]]:
        """Each list of chutes that it may have had in the end, if it was then bound for this one."""
        is_ours = self.submit and not self.submit.outside
        lists = self._lists if is_ours else [tuple(self.destinations)]
        return [ejects for ejects in lists if eject in ejects] or [(eject,)]

    def lists_up_to(self, last: tuple[NodeId, ...]) -> Iterator[tuple[tuple[NodeId, ...], Span]]:
        """Each list of chutes that it may have had, and when, if it had this one in the end."""
        changes = [-math.inf, *(event.t for event in self.redirects)]
        for count, span in enumerate(pairwise(changes)):
            so_far = replace(self, redirects=self.redirects[:count])
            yield from ((ejects, span) for ejects in so_far._lists)
        yield last, (changes[-1], math.inf)

    @property
    def _lists(self) -> list[tuple[NodeId, ...]]:
        submitted = self.submit.ejects if self.submit else ()
        return self._possible(submitted, lambda redirect: (redirect.eject, *redirect.others))

    @property
    def requirements(self) -> list[tuple[str, ...]]:
        """Each set that it may have had in the end."""
        return self._possible(self.submit.requires if self.submit else (), attrgetter("requires"))

    def priority_at(self, t: float) -> int:
        return next((one.priority for one in reversed(self.priorities) if one.t <= t), 0)

    def priorities_within(self, start: float, end: float) -> set[int]:
        """Each that it may have had then: those that were granted, and any that was asked for in vain."""
        granted = [(one.t, one.priority) for one in self.priorities if one.t <= end]
        unclear = {
            asked.priority
            for asked in self.priorities_asked
            if asked.t <= end and not any(t >= asked.t and level == asked.priority for t, level in granted)
        }
        return {self.priority_at(start), *(level for t, level in granted if t > start), *unclear}

    def is_met_by(self, capabilities: Collection[str]) -> bool:
        return any(set(requires).issubset(capabilities) for requires in self.requirements)

    @property
    def unchanged_from(self) -> float:
        """From when it certainly had its `destinations` and requirements. Never, if they are in doubt."""
        if not self.submit or self._lists[1:] or self.requirements[1:]:
            return math.inf
        return self.redirects[-1].t if self.redirects else self.submit.t

    def _possible(self, submitted: _Value, value_in: Callable[[_Redirection], _Value | None]) -> list[_Value]:
        """The last value that was acknowledged, and any that was asked for since with no clear answer."""
        agreed, unclear = [submitted], []
        overlapping = False  # the answers to requests that overlap may come in either order
        asking = 0
        for event in self.redirects:
            if (value := value_in(event)) is None:
                continue
            if isinstance(event, events.Redirect):
                overlapping, asking = asking > 0, asking + 1
                unclear.append(value)
                continue
            asking -= 1
            if event.status not in (0, StatusCode.UNAVAILABLE):
                unclear.remove(value)
            if event.status == StatusCode.OK:
                agreed = [*agreed, value] if overlapping else [value]
                unclear = unclear if overlapping else []  # all were given up before this one was sent
        return agreed + unclear

    @property
    def outcomes(self) -> list[events.OutcomeRead]:
        return [read for read in self.reads if read.state in OUTCOMES]

    @property
    def turned_away(self) -> bool:
        return self.refuse is not None and self.refuse.status == StatusCode.FULL

    def note(self, event: events.Event) -> None:
        match event:
            case events.Submit() if not self.submit:
                self.submit, self.induct = event, event.induct
            case events.TaskKey() if self.induct is None:
                self.induct = event.node
            case events.Admit():
                self.admit, self.induct = self.admit or event, self.induct or event.induct
                self.label = event.eject
            case events.Redirect() | events.Redirected():
                self.redirects.append(event)
            case events.Ack():
                self.ack = self.ack or event
            case events.Refuse():
                self.refuse = self.refuse or event
            case events.Cancel():
                self.cancel = self.cancel or event
            case events.PriorityAsked():
                self.priorities_asked.append(event)
            case events.Prioritise():
                self.priorities.append(event)
            case events.Divert():
                self.divert = self.divert or event
            case events.KnockedOff():
                self.knocked_off = event
            case events.Agreed():
                self.agreed.append(event)
            case events.Settled():
                self.settled = event
            case events.Reopened():
                self.settled = None
            case events.Handover():
                self.handovers.append(event)
            case events.Mispick():
                self.mispicks.append(event)
            case events.Drop():
                self.drops.append(event)
            case events.OutcomeRead():
                self.reads.append(event)


def parcels_of(history: History) -> dict[str, Parcel]:
    parcels: dict[str, Parcel] = {}
    for event in history.events:
        if (task := getattr(event, "task", None)) is not None:
            parcels.setdefault(task, Parcel(task)).note(event)
    return parcels
