"""Solid robots that can't drive: when each is taken off the floor, and where it is put back."""

import math
from collections import deque
from collections.abc import Container

from skerry.floors.floor import Cell, Floor
from skerry.model.node_names import NodeId
from skerry_testbed.world.solid_bodies import SolidBodies

_NO_ROOM_S = 1.0  # a robot for which no cell is free is tried again after this long


class Towing:
    def __init__(self, floor: Floor, bodies: SolidBodies, bay_cells: Container[Cell], tow_s: float) -> None:
        self.towed: set[NodeId] = set()
        self._floor = floor
        self._bodies = bodies
        self._bay_cells = bay_cells
        self._tow_s = tow_s
        self._due_s: dict[NodeId, float] = {}  # by robot: when it is to be towed, or put back

    def due_s(self, robot: NodeId) -> float:
        return self._due_s.get(robot, math.inf)

    def on_stopped(self, robot: NodeId, now: float) -> None:
        """A second fault of a robot that is stopped already doesn't put its towing off."""
        if robot in self.towed:
            self._due_s.pop(robot, None)
        else:
            self._due_s.setdefault(robot, now + self._tow_s)

    def on_recovered(self, robot: NodeId, now: float) -> None:
        self._due_s.pop(robot, None)
        if robot in self.towed:
            self._put_back(robot, now)

    def attend(self, robot: NodeId, now: float) -> bool:
        """Does what is due. True if the robot has just been towed."""
        if now < self.due_s(robot):
            return False
        if robot in self.towed:
            self.on_recovered(robot, now)
            return False
        del self._due_s[robot]
        self.towed.add(robot)
        self._bodies.tow(robot, now)
        return True

    def _put_back(self, robot: NodeId, now: float) -> None:
        """On the free cell outside the bays to which the drive would be shortest."""
        origin = self._bodies.cell(robot, now)
        seen, cells = {origin}, deque([origin])
        while cells:
            cell = cells.popleft()
            if (
                cell not in self._bay_cells
                and self._floor.reachable[cell]
                and self._bodies.is_free(cell, now)
            ):
                self.towed.remove(robot)
                self._bodies.put_back(robot, cell, now)
                return
            unseen = [near for near in self._floor.ways_out(cell) if near not in seen]
            seen.update(unseen)
            cells += unseen
        self._due_s[robot] = now + _NO_ROOM_S
