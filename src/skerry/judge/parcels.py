"""Each task's story, as the client and the world saw it. No node's word is taken for any of it."""

from dataclasses import dataclass, field

from skerry.history import History
from skerry.history.events import (
    Ack,
    Admit,
    Cancel,
    Divert,
    Drop,
    Event,
    Handover,
    Lot,
    Outcome,
    Refuse,
    Submit,
)
from skerry.hub.names import NodeId
from skerry.hub.orders import OUTCOMES, Verdict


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
    handovers: list[Handover] = field(default_factory=list)
    drops: list[Drop] = field(default_factory=list)
    reads: list[Outcome] = field(default_factory=list)

    @property
    def handover(self) -> Handover | None:
        return self.handovers[0] if self.handovers else None

    @property
    def delivery(self) -> Drop | None:
        """The drop at the eject station that the client asked for."""
        for drop in self.drops:
            if drop.at is not None and (not self.submit or drop.at == self.submit.eject):
                return drop
        return None

    @property
    def outcomes(self) -> list[Outcome]:
        return [read for read in self.reads if read.state in OUTCOMES]

    @property
    def turned_away(self) -> bool:
        return self.refuse is not None and self.refuse.status == Verdict.FULL

    def note(self, event: Event) -> None:
        match event:
            case Submit() if not self.submit:
                self.submit, self.induct = event, event.induct
            case Lot() if self.induct is None:
                self.induct = event.node
            case Admit() if not self.admit:
                self.admit, self.induct = event, self.induct or event.induct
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
            case Outcome():
                self.reads.append(event)


def parcels_of(history: History) -> dict[str, Parcel]:
    parcels: dict[str, Parcel] = {}
    for event in history.events:
        task = getattr(event, "task", None)
        if task is not None:
            if task not in parcels:
                parcels[task] = Parcel(task)
            parcels[task].note(event)
    return parcels
