"""A robot's *dwell*: its stay in a belt's berth, after a pick, for as long as it has room for another parcel.

The station normally ends it. The robot ends it too, so that a station that has died or gone wrong can't keep
the parcels that are aboard. It begins one only for a pick that it has seen, or if it starts half loaded in
the berth, where the station may be about to repeat a pick.
"""

from math import inf

from skerry.floors.floor import Floor
from skerry.model.node_names import NodeId
from skerry.model.ports import VehicleState
from skerry.net.dock import LONGEST_DWELL_S


class Dwell:
    def __init__(self) -> None:
        self.station: NodeId | None = None
        """Where the robot dwells, if it does."""
        self.ends_at = inf
        self._picked: str | None = None  # the task of the pick under way
        self._lacks_room_at: NodeId | None = None  # the station of that pick, if it leaves no room
        self._has_just_started = True

    def on_vehicle(self, floor: Floor, state: VehicleState, now: float) -> None:
        label = next((load.label for load in state.loads if load.is_lifted), None)
        picked = label.task if label else None
        if label and picked != self._picked and floor.station_at(state.cell) == label.induct:
            self.station, self.ends_at = label.induct, inf
        elif self._lacks_room_at is not None and state.room:  # the pick has failed, or its sensor was late
            self.station = self._lacks_room_at
        elif self._has_just_started and state.loads and state.room:
            self.station = state.loads[0].label.induct
        self._picked, self._has_just_started = picked, False
        self._lacks_room_at = (self.station or self._lacks_room_at) if label and not state.room else None
        if self.station is None:
            return
        if not (state.loads and state.room and floor.station_at(state.cell) == self.station):
            self.end()
        elif not state.handling:
            self.ends_at = min(self.ends_at, now + LONGEST_DWELL_S)

    def end(self) -> None:
        self.station, self.ends_at = None, inf
