"""Where each parcel physically is: on a stand, on a deck, down a chute, in a reject lane or on the floor.

A pick gets whatever is first on the vehicle's stand, or what its belt presents, and a drop lets go of
whatever is on that load position.
The hall knows nothing of what a robot meant to lift. On its sites, it alone writes the record's lifts.
"""

import threading
import tomllib
from collections import Counter

from audit.site.clients import Parcel
from audit.site.deployment import Site

_REACH_M = 0.4  # of a vehicle's lift


class Hall:
    def __init__(self, site: Site) -> None:
        self.record, self.lock = site.record, threading.RLock()
        nodes = tomllib.loads((site.folder / "site.toml").read_text())["nodes"]
        self._places = {name: complex(*one["at"]).conjugate() for name, one in nodes.items() if "at" in one}
        self.stands: dict[str, list[Parcel]] = {name: [] for name in site.nodes("induct")}
        self.decks: dict[str, list[list[Parcel]]] = {
            name: [[] for _ in range(site.positions.get(name, 1))] for name in site.nodes("robot")
        }
        self.presented: dict[str, Parcel | None] = {}  # by each belt that has a controller
        self.dropped: Counter[str] = Counter()  # down each chute
        self.picked: set[Parcel] = set()
        self.blocked: set[str] = set()  # stations on whose berth something stands

    def is_barred(self, at: complex, goal: complex) -> bool:
        """A vehicle stops short of a blocked berth, and can only drive away from it."""
        places = [self._places[name] for name in self.blocked]
        return any(abs(place - goal) < _REACH_M and abs(place - at) < 1.1 for place in places)

    def station_at(self, at: complex) -> str:
        return next((name for name, place in self._places.items() if abs(place - at) < _REACH_M), "floor")

    def stand_at(self, at: complex) -> list[Parcel]:
        """The parcel that a pick would get is first. It is empty at a belt that presents none."""
        stand = self.stands.get(station := self.station_at(at), [])
        if station not in self.presented:
            return stand
        stand.sort(key=lambda one: one is not self.presented[station])
        return stand if self.presented[station] in stand else []

    def aboard(self, robot: str) -> list[Parcel]:
        return [parcel for position in self.decks[robot] for parcel in position]

    def pick(self, robot: str, at: complex, position: list[Parcel], astray: bool) -> None:
        """A lift is `astray` if the vehicle makes it at another position than it was told."""
        with self.lock:
            if stand := self.stand_at(at):
                position.append(parcel := stand.pop(0))
                self.picked.add(parcel)
                self._note_lift(
                    robot, "pick", parcel, self.station_at(at), stacked=len(position) > 1, astray=astray
                )
            else:
                self.record.add("mishap", kind="nothing to pick", task=None, at=self.station_at(at))

    def drop(self, robot: str, at: complex, position: list[Parcel], is_reject: bool, astray: bool) -> None:
        if (station := self.station_at(at)) == "floor" and position:
            self.unsettle(robot, "pushed off a chute")
            self.spill(position, "dropped beside the chute")
        with self.lock:
            self.dropped[station] += 0 if is_reject else len(position)
            while position:
                self._note_lift(
                    robot, "drop", position.pop(), "reject" if is_reject else station, astray=astray
                )

    def unsettle(self, robot: str, kind: str) -> None:
        """Something has happened on that deck which puts all its parcels in doubt."""
        for parcel in self.aboard(robot):
            self.record.add("mishap", kind=kind, task=parcel.name, shared=len(self.decks[robot]) > 1)

    def spill(self, parcels: list[Parcel], kind: str) -> None:
        """The first parcel of that stand or deck falls to the floor."""
        with self.lock:
            self.note_mishap(parcels, kind, fell=True)
            del parcels[:1]

    def note_mishap(self, parcels: list[Parcel], kind: str, fell: bool = False) -> None:
        for parcel in parcels[:1]:
            self.record.add("mishap", kind=kind, task=parcel.name, fell=fell)

    def _note_lift(self, robot: str, action: str, parcel: Parcel, at: str, **notes: bool) -> None:
        self.record.add("lift", robot=robot, action=action, uid=f"{parcel.name}/", at=at, **notes)
