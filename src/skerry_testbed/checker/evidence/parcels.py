"""Each task's story, as the client and the world saw it. No node's word is taken for any of it."""

from dataclasses import dataclass, field

from skerry.model.node_names import NodeId
from skerry.model.tasks import OUTCOMES, StatusCode
from skerry_testbed.history import History
from skerry_testbed.history.events import (
    Ack,
    Admit,
    Cancel,
    Divert,
    Drop,
    Event,
    Handover,
    OutcomeRead,
    Redirect,
    Redirected,
    Refuse,
    Submit,
    TaskKey,
)


@dataclass(slots=True)
class Parcel:
    """Of an event that may be repeated harmlessly, the first is kept."""

    task: str
    induct: NodeId | None = None
    submit: Submit | None = None  # None for a task that came from a client that records nothing
    ack: Ack | None = None
    refuse: Refuse | None = None
    cancel: Cancel | None = None
    admit: Admit | None = None
    divert: Divert | None = None
    label: NodeId | None = None  # the eject station on the parcel's last label
    redirects: list[Redirect | Redirected] = field(default_factory=list)
    handovers: list[Handover] = field(default_factory=list)
    drops: list[Drop] = field(default_factory=list)
    reads: list[OutcomeRead] = field(default_factory=list)

    @property
    def handover(self) -> Handover | None:
        return self.handovers[0] if self.handovers else None

    @property
    def delivery(self) -> Drop | None:
        """The drop at the eject station that the client asked for."""
        for drop in self.drops:
            if drop.at is not None and (not self.submit or drop.at in self.destinations):
                return drop
        return None

    @property
    def destinations(self) -> list[NodeId]:
        """Where it may go: the last place that was acknowledged, and any since with no clear answer."""
        if not self.submit:
            return []
        if self.submit.outside:  # only its label shows what its client has asked for since
            return [self.label or self.submit.eject]
        agreed, unclear = [self.submit.eject], []
        overlapping = False  # the answers to requests that overlap may come in either order
        asking = 0
        for event in self.redirects:
            if isinstance(event, Redirect):
                overlapping, asking = asking > 0, asking + 1
                unclear.append(event.eject)
                continue
            asking -= 1
            if event.status not in (0, StatusCode.UNAVAILABLE):
                unclear.remove(event.eject)
            if event.status == StatusCode.OK:
                agreed = [*agreed, event.eject] if overlapping else [event.eject]
                unclear = unclear if overlapping else []  # all were given up before this one was sent
        return agreed + unclear

    @property
    def outcomes(self) -> list[OutcomeRead]:
        return [read for read in self.reads if read.state in OUTCOMES]

    @property
    def turned_away(self) -> bool:
        return self.refuse is not None and self.refuse.status == StatusCode.FULL

    def note(self, event: Event) -> None:
        match event:
            case Submit() if not self.submit:
                self.submit, self.induct = event, event.induct
            case TaskKey() if self.induct is None:
                self.induct = event.node
            case Admit():
                self.admit, self.induct = self.admit or event, self.induct or event.induct
                self.label = event.eject
            case Redirect() | Redirected():
                self.redirects.append(event)
            case Ack():
                self.ack = self.ack or event
            case Refuse():
                self.refuse = self.refuse or event
            case Cancel():
                self.cancel = self.cancel or event
            case Divert():
                self.divert = self.divert or event
            case Handover():
                self.handovers.append(event)
            case Drop():
                self.drops.append(event)
            case OutcomeRead():
                self.reads.append(event)


def parcels_of(history: History) -> dict[str, Parcel]:
    parcels: dict[str, Parcel] = {}
    for event in history.events:
        if (task := getattr(event, "task", None)) is not None:
            parcels.setdefault(task, Parcel(task)).note(event)
    return parcels
