"""What robots and eject stations report about themselves, for people to look at. No promise depends on it.

A robot packs a `RobotReport` every few seconds. Its strategy relays that by radio to the nearest induct
station, and the robot also hands it to every station at which it docks. So each induct station has a part of
the picture, and whoever wants all of it asks every station and keeps the `latest` sighting of each robot.

A report can be carried around for a long time before it reaches a station, and no two clocks agree. So the
time of its arrival is only an upper bound on the time at which it was made. The robot's own clock, which is
in the report, tightens that bound: a report stamped 5 s after another was made 5 s after it, however late it
arrives. Without this, a report that arrived late would make a dead robot look alive.
"""

import struct
from collections.abc import Sequence
from enum import StrEnum
from typing import NamedTuple

from skerry.model.cell import Cell
from skerry.model.node_names import Kind, NodeId, number_of
from skerry.model.vehicle_faults import VehicleFault

REPORT_EVERY_S = 6.0
"""A robot reports this often."""

EJECT_STATUS_EVERY_S = 10.0
"""An eject station sends its status this often, to each of its collectors in turn."""

SILENT_AFTER_S = 50.0
"""A robot or an eject station whose last report is older than this is shown as silent."""

UNRELAYED_SILENT_AFTER_S = 600.0
"""The same for a robot under a strategy that relays no reports, which is seen only when it docks."""

LOW_CHARGE = 0.05
"""A robot that has less charge than this, and is not on a charger, is shown as low."""

TICK_S = 0.1
TICKS = 1 << 16
"""A robot's clock counts ticks, and wraps after this many."""

_LAYOUT = struct.Struct(">HHBBI")  # robot, stamp, incarnation, charge; held up, cell, loaded and activity
_CELL_BITS = 27
_UNPLACED, _REAL, _NO_FAULT = 0x80, 0x40, 0x3F  # in the fault's byte
_TAIL = struct.Struct(">BBHi")  # the fault's byte, the highest level, the orders, and the cell that is taken
_USUAL_TAIL = _TAIL.pack(_NO_FAULT, 1, 0, -1)
"""A report that would end in these values leaves them out."""
_FULL_CHARGE = 200
_NO_BATTERY = 255
_LONGEST_DELAY_S = 600.0
_CLOCK_DRIFT = 1e-3
_COLLECTORS = 4  # any one of them hears it every 40 s, which is within `SILENT_AFTER_S`


class Activity(StrEnum):
    IDLE = "idle"
    DRIVING = "driving"
    HANDLING = "handling"  # loading or unloading
    QUEUING = "queuing"  # for a berth or a charger, or to be unloaded
    CHARGING = "charging"
    DRAINED = "drained"  # it stands, and an operator has taken it out of service
    ESTOPPED = "estopped"
    FLAT = "flat"
    BLOCKED = "blocked"  # a report gives this by its fault
    PAUSED = "paused"  # by an operator; a report gives this by its fault too


_ACTIVITIES = tuple(Activity)[:8]  # all the values of three bits
_FAULTS = tuple(VehicleFault)


class RobotReport(NamedTuple):
    robot: NodeId
    stamp: int  # the robot's clock, in ticks
    incarnation: int  # one random byte, which changes when the robot restarts and its clock with it
    charge: float | None  # from 0 to 1; None without a battery
    cell: Cell
    loaded: bool
    activity: Activity
    held_up: bool = False  # another robot has just stood in its way for seconds
    fault: VehicleFault | None = None
    placed: bool = True  # False if that fault has kept it from ever knowing its cell
    site_is_real: bool = False  # its vehicle is real, or it knows of another that is
    highest_level: int = 1  # the protocol level up to which its release reads
    orders: int = 0  # the digest of those that it follows (`skerry.fleet_orders`)
    waits_at: Cell | None = None  # the cell that is taken, while it is held up

    @property
    def shown_activity(self) -> Activity:
        """A vehicle that has long been blocked counts as halted, but nobody has to release it."""
        if self.fault is VehicleFault.ORDERED_TO_PAUSE and self.activity is not Activity.FLAT:
            return Activity.PAUSED
        is_blocked = self.fault in (VehicleFault.BLOCKED, VehicleFault.NO_HEADWAY)
        return Activity.BLOCKED if is_blocked and self.activity is not Activity.FLAT else self.activity

    @property
    def shown_fault(self) -> VehicleFault | None:
        return None if self.fault is VehicleFault.ORDERED_TO_PAUSE else self.fault

    def pack(self) -> bytes:
        charge = _NO_BATTERY if self.charge is None else round(_FULL_CHARGE * min(max(self.charge, 0), 1))
        place = self.held_up << _CELL_BITS | self.cell
        state = place << 4 | self.loaded << 3 | _ACTIVITIES.index(self.activity)
        fault = _FAULTS.index(self.fault) | _UNPLACED * (not self.placed) if self.fault else _NO_FAULT
        waits_at = -1 if self.waits_at is None else self.waits_at
        tail = _TAIL.pack(fault | _REAL * self.site_is_real, self.highest_level, self.orders, waits_at)
        tail = b"" if tail == _USUAL_TAIL else tail
        while tail and tail[-1] == _USUAL_TAIL[len(tail) - 1]:
            tail = tail[:-1]
        return _LAYOUT.pack(self.robot, self.stamp, self.incarnation, charge, state) + tail


def unpack_report(packed: bytes) -> RobotReport | None:
    """None if these bytes are no robot's report."""
    if not 0 <= len(packed) - _LAYOUT.size <= len(_USUAL_TAIL):
        return None
    tail = packed[_LAYOUT.size :] + _USUAL_TAIL[len(packed) - _LAYOUT.size :]
    more, highest_level, orders, waits_at = _TAIL.unpack(tail)
    if len(_FAULTS) <= more & _NO_FAULT < _NO_FAULT:
        return None
    robot, stamp, incarnation, level, state = _LAYOUT.unpack_from(packed)
    if robot >= Kind.INDUCT:
        return None
    charge = level / _FULL_CHARGE if level <= _FULL_CHARGE else None
    held_up, cell = divmod(state >> 4, 1 << _CELL_BITS)
    loaded, activity = bool(state & 8), _ACTIVITIES[state & 7]
    fault = None if more & _NO_FAULT == _NO_FAULT else _FAULTS[more & _NO_FAULT]
    taken = None if waits_at < 0 else waits_at
    rest = bool(held_up), fault, not (fault and more & _UNPLACED), bool(more & _REAL), highest_level
    return RobotReport(robot, stamp, incarnation, charge, cell, loaded, activity, *rest, orders, taken)


class Sighting(NamedTuple):
    report: RobotReport
    made_by: float
    """The report was made at or before this time on the observer's clock."""


def latest(one: Sighting, other: Sighting) -> Sighting:
    """The newer of two sightings of a robot, dated as exactly as the two together allow."""
    ticks_apart = (other.report.stamp - one.report.stamp + TICKS // 2) % TICKS - TICKS // 2
    older, newer = (one, other) if ticks_apart >= 0 else (other, one)
    apart_s = abs(ticks_apart) * TICK_S
    same_clock = (
        older.report.incarnation == newer.report.incarnation
        and abs(newer.made_by - older.made_by - apart_s) <= _LONGEST_DELAY_S
    )
    if not same_clock:
        return max(one, other, key=lambda sighting: sighting.made_by)
    implied = older.made_by + apart_s * (1 + _CLOCK_DRIFT) + TICK_S
    return newer if newer.made_by <= implied else Sighting(newer.report, implied)


def collectors_of(eject: NodeId, inducts: Sequence[NodeId]) -> list[NodeId]:
    """The induct stations that get its status. They are spread out, since neighbours may fail together."""
    count = min(_COLLECTORS, len(inducts))
    return [inducts[(number_of(eject) + n * len(inducts) // count) % len(inducts)] for n in range(count)]
