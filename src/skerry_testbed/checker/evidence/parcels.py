"""Each task's story, as the client and the world saw it. No node's word is taken for any of it."""

from dataclasses import dataclass, field

from skerry.model.node_names import NodeId
from skerry.model.tasks import OUTCOMES, StatusCode
from skerry_testbed.history import History, events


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
    label: NodeId | None = None  # the eject station on the parcel's last label
    redirects: list[events.Redirect | events.Redirected] = field(default_factory=list)
    agreed: list[events.Agreed] = field(default_factory=list)
    settled: events.Settled | None = None  # the last
    handovers: list[events.Handover] = field(default_factory=list)
    drops: list[events.Drop] = field(default_factory=list)
    reads: list[events.OutcomeRead] = field(default_factory=list)

    @property
    def handover(self) -> events.Handover | None:
        return self.handovers[0] if self.handovers else None

    @property
    def delivery(self) -> events.Drop | None:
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
            if isinstance(event, events.Redirect):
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
            case events.Divert():
                self.divert = self.divert or event
            case events.Agreed():
                self.agreed.append(event)
            case events.Settled():
                self.settled = event
            case events.Reopened():
                self.settled = None
            case events.Handover():
                self.handovers.append(event)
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
