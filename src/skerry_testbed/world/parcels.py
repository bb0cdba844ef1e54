"""Where the parcels are: on a belt, on a deck, or gone. Follows facts, and decides nothing."""

from collections import defaultdict

from skerry.model.node_names import NodeId
from skerry.model.ports import Label
from skerry_testbed.world.physical_events import Admitted, Diverted, Loaded, ParcelFact, Unloaded


class Parcels:
    def __init__(self) -> None:
        self.belts: defaultdict[NodeId, dict[str, Label]] = defaultdict(dict)
        self.labels: dict[tuple[NodeId, str], Label] = {}
        """Of every parcel that has been on a belt, by its station and task."""
        self.passed: set[tuple[NodeId, str]] = set()
        """The station and task of each parcel that has left a belt on a vehicle, or gone down a chute."""
        self._seen: set[ParcelFact] = set()
        # Picks less drops, by position and parcel. A machine that replays the log may come to the drop first.
        self._decks: defaultdict[NodeId, dict[tuple[int, Label], int]] = defaultdict(dict)

    def apply(self, fact: ParcelFact) -> bool:
        """Returns False if it had been applied already."""
        if fact in self._seen:
            return False
        self._seen.add(fact)
        label = fact.label
        match fact:
            case Admitted():
                self.labels[label.induct, label.task] = label
                if (label.induct, label.task) not in self.passed:  # its robot's machine may be heard first
                    self.belts[label.induct][label.task] = label
            case Diverted():
                self.belts[label.induct].pop(label.task, None)
            case Loaded():
                self.belts[label.induct].pop(label.task, None)
                self.passed.add((label.induct, label.task))
                self._load(fact, +1)
            case Unloaded():
                self._load(fact, -1)
                if not fact.rejected:
                    self.passed.add((fact.at, fact.meant or label.task))  # a chute's sensor reads no label
        return True

    def knows(self, fact: ParcelFact) -> bool:
        return fact in self._seen

    def deck(self, robot: NodeId, position: int | None = None) -> Label | None:
        """The parcel on this position, or else any that is aboard."""
        for (at, label), count in self._decks[robot].items():
            if count > 0 and position in (None, at):
                return label
        return None

    def aboard(self, robot: NodeId) -> list[Label]:
        return [label for (_, label), count in self._decks[robot].items() if count > 0]

    def on(self, robot: NodeId, position: int) -> list[Label]:
        return [label for (at, label), count in self._decks[robot].items() if count > 0 and at == position]

    def position_of(self, robot: NodeId, label: Label) -> int:
        return next(at for at, one in self._decks[robot] if one == label)

    def bound_for(self, robot: NodeId, eject: NodeId | None) -> Label | None:
        """The parcel aboard whose label names this chute, or else any."""
        return next((label for label in self.aboard(robot) if label.eject == eject), self.deck(robot))

    def _load(self, fact: Loaded | Unloaded, change: int) -> None:
        deck, key = self._decks[fact.robot], (fact.position, fact.label)
        if count := deck.pop(key, 0) + change:
            deck[key] = count
