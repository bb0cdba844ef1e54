"""Where the parcels are: on a belt, on a deck, or gone. Follows facts, and decides nothing."""

from collections import defaultdict

from skerry.model.node_names import NodeId
from skerry.model.ports import Label
from skerry_testbed.world.physical_events import Admitted, Diverted, LoadingBegan, UnloadingBegan

ParcelFact = Admitted | Diverted | LoadingBegan | UnloadingBegan


class Parcels:
    def __init__(self) -> None:
        self.belts: defaultdict[NodeId, dict[str, Label]] = defaultdict(dict)
        self.labels: dict[tuple[NodeId, str], Label] = {}
        """Of every parcel that has been on a belt, by its station and task."""
        self.handed: set[tuple[NodeId, str]] = set()
        self._seen: set[ParcelFact] = set()
        # Handovers less drops. They have different authors, so a third machine may hear of the drop first.
        self._decks: defaultdict[NodeId, dict[Label, int]] = defaultdict(dict)

    def apply(self, fact: ParcelFact) -> bool:
        """Returns False if it had been applied already."""
        if fact in self._seen:
            return False
        self._seen.add(fact)
        label = fact.label
        match fact:
            case Admitted():
                self.belts[label.induct][label.task] = self.labels[label.induct, label.task] = label
            case Diverted():
                self.belts[label.induct].pop(label.task, None)
            case LoadingBegan():
                self.belts[label.induct].pop(label.task, None)
                self.handed.add((label.induct, label.task))
                self._load(fact.robot, label, +1)
            case UnloadingBegan():
                self._load(fact.robot, label, -1)
        return True

    def knows(self, fact: ParcelFact) -> bool:
        return fact in self._seen

    def deck(self, robot: NodeId) -> Label | None:
        for label, count in self._decks[robot].items():
            if count > 0:
                return label
        return None

    def _load(self, robot: NodeId, label: Label, change: int) -> None:
        deck = self._decks[robot]
        if count := deck.pop(label, 0) + change:
            deck[label] = count
