"""How much of a site is known to be real, and which vehicles may therefore be loaded.

A *stand-in* is a vehicle that moves nothing, and a site that has only stand-ins and no other driver is a
*trial*. A stand-in says that it has carried whatever it was given, so it must never be given a real parcel.
The test bed's hardware is neither real nor a stand-in, so it leaves the defaults as they are.
"""

from dataclasses import dataclass
from enum import IntEnum


class Real(IntEnum):
    NOTHING = 0
    STATIONS = 1  # a belt or a chute has a driver, whose controller may be a model that follows a stand-in
    VEHICLES = 2  # a vehicle is real, or a belt's sensor has shown that a stand-in moves nothing

    def allows_a_stand_in(self, *, has_a_sensor: bool) -> bool:
        """Whether a belt may load one."""
        return self is Real.NOTHING or (self is Real.STATIONS and has_a_sensor)


@dataclass(slots=True)
class Hardware:
    """What one node knows of its own hardware and of the site's."""

    real: Real = Real.NOTHING  # it only rises
    is_stand_in: bool = False  # a robot's vehicle
    gives_only_its_head: bool = False  # an induct station's belt, which can't present a chosen parcel
    is_filled_by_hand: bool = False  # that belt neither lets its parcels on, nor sees whether one has come

    def learn(self, real: Real) -> None:
        self.real = max(self.real, real)
