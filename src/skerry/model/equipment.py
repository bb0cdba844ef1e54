"""What every node knows of the site's vehicles and docks, from their data sheets.

The defaults describe ideal equipment: vehicles that start, stop and turn at once and never run down, and
docks with one berth in which one robot replaces another at once. scenarios/FORMAT.md gives the meanings.
"""

from typing import Annotated, Literal

from msgspec import UNSET, Meta, Struct, UnsetType

from skerry.model.real_hardware import Real
from skerry.model.scanner import ScannerSettings

PUSH_CLEAR_S = 10.0
"""A vehicle that has broken down in a berth is pushed clear after this long."""

MOST_LOAD_POSITIONS = 4
LoadPositions = Annotated[int, Meta(ge=1, le=MOST_LOAD_POSITIONS)]
"""How many parcels a robot can carry. A *position* holds one, and can be loaded and unloaded by itself."""

_SLOWED_BY_TRAFFIC = 1.15

_DETOUR_S = 20.0
"""The drive from a charger that turns out to be taken to another."""
_LONGEST_STAND_S = 400.0
"""At an eject station that has stopped answering, or in the queue for a charger."""
_MOST_ALLOWANCE = 0.15

_Amount = Annotated[float, Meta(ge=0, le=1e7)]
_Positive = Annotated[float, Meta(gt=0, le=1e7)]


class BatteryModel(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """A charge is a share of a full battery, from 0 to 1."""

    run_s: _Positive = 5400  # a full battery lasts this long while driving, turning, loading or unloading
    idle_share: Annotated[float, Meta(ge=0, le=1)] = 0.2  # a vehicle that stands uses this share of that
    charge_s: _Positive = 600  # from empty to full, at an even rate
    plug_s: _Amount = 10  # from arriving on a free charger until charging begins

    def used(self, working_s: float, standing_s: float = 0.0) -> float:
        """The charge that so much work and so much standing take."""
        return (working_s + self.idle_share * standing_s) / self.run_s

    @property
    def allowance(self) -> float:
        """What a robot has in hand for mishaps when it is loaded: enough for a long stand and a detour."""
        return min(_MOST_ALLOWANCE, self.used(_DETOUR_S, _LONGEST_STAND_S))

    @property
    def reserve(self) -> float:
        """The part of the allowance that is kept for the detour, whatever else goes wrong."""
        return min(_MOST_ALLOWANCE, self.used(_DETOUR_S))


class TrafficSettings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    line: Annotated[int, Meta(ge=0, le=1000)] = 8  # cells at an induct station, where the floor has room
    # The top speed of the slowest vehicle. Lights leave it the time to clear a passage. Unset means 1.5.
    slowest_m_s: Annotated[float, Meta(ge=0.01, le=1e7)] | UnsetType = UNSET


class Equipment(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    accel_m_s2: _Amount = 0.0  # speeding up and braking; 0 means at once
    turn_s: _Amount = 0.0  # for a quarter turn, standing
    berths: Annotated[int, Meta(ge=1, le=64)] = 1  # of an induct station; an eject station has one
    swap_s: _Amount = 0.0  # from one robot's leaving a berth until the next can stand in it
    # With a battery model, robots charge. A vehicle with 8 m of range then delivered a parcel that needed 15
    # m, and without one it stopped on the way (journal/47-vehicle-battery.md). It is off because the figures
    # must come from the vehicles' data sheets. Turn it on for any vehicle that can run down.
    battery: BatteryModel | None = None
    # With this, robots keep to lanes, queue and park, without which solid ones lock up within minutes
    # (journal/140-each-robot-routes-itself.md). It is off for stand-ins, which have no bodies. Turn it on for
    # vehicles that share a floor. Unset, it is left out of a plan's encoding.
    traffic: TrafficSettings | UnsetType = UNSET
    # On a first-in, first-out belt only the parcel at the head can be loaded or diverted. Unset means "any".
    belt: Literal["any", "fifo"] | UnsetType = UNSET
    # Which hardware is real. `skerry plan apply` fills this in from the nodes' own files.
    real: Literal["stations", "vehicles"] | UnsetType = UNSET
    # With this and `traffic`, vehicles that have only a scanner share a floor without contact
    # (journal/2500-the-pilot.md). It needs a driver that takes orders, so it is off for stand-ins.
    # Real vehicles that share a floor don't start without it.
    scanner: ScannerSettings | UnsetType = UNSET
    # On, real vehicles need no traffic control, and drive the shortest ways at full speed. It is off because
    # vehicles that only stop for each other then deadlock (journal/2660-the-pilots-orders-in-vda-5050.md).
    # Turn it on only if they steer round each other by themselves.
    steers_round: bool | UnsetType = UNSET
    # On, a blind stand also loads real vehicles that read no barcodes. It is off because parcels that are put
    # on out of order then read `delivered` in each other's chutes (journal/4320-what-a-stand-needs.md). The
    # operator turns it on by accepting the risk `blind-stand`. It needs protocol level 2.
    blind_stands: bool | UnsetType = UNSET

    def needs_scanners_for(self, robots: int) -> bool:
        """Whether so many real vehicles that take orders must have traffic control to keep them apart."""
        return robots > 1 and self.steers_round is not True

    @property
    def declared(self) -> Real:
        return Real.NOTHING if self.real is UNSET else Real[self.real.upper()]

    @property
    def is_fifo(self) -> bool:
        return self.belt == "fifo"

    @property
    def is_solid(self) -> bool:
        return self.traffic is not UNSET

    @property
    def has_lines(self) -> bool:
        """Whether a robot may have to wait for a berth where it has no dock link."""
        return self.swap_s > 0 or self.traffic is not UNSET

    @property
    def has_body(self) -> bool:
        """Whether corners cost time, so that vehicles take the ways with the fewest."""
        return bool(self.accel_m_s2 or self.turn_s)

    @property
    def traffic_factor(self) -> float:
        """By which lanes and other robots make a usual drive longer than the shortest on an empty floor."""
        return _SLOWED_BY_TRAFFIC if self.is_solid else 1.0

    def leg_overhead_s(self, speed_m_s: float) -> float:
        """What a straight leg costs beyond its length: a quarter turn before it, speeding up and braking."""
        return self.turn_s + (speed_m_s / self.accel_m_s2 if self.accel_m_s2 else 0.0)
