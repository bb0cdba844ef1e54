"""A `Robot` or an `Eject` is put together from what all the induct stations have heard of it."""

from msgspec import Struct

from skerry.api_schema import Place
from skerry.model.telemetry import LOW_CHARGE, Activity
from skerry.model.vehicle_faults import VehicleFault


class Robot(Struct, frozen=True, kw_only=True):
    """As last seen. For a robot that no running station has heard, `age_s` and what follows are None."""

    name: str
    silent: bool
    drained: bool
    age_s: float | None = None
    place: Place | None = None
    activity: Activity | None = None
    loaded: bool = False
    charge: float | None = None  # from 0 to 1; None without a battery
    held_up: bool = False  # another robot had just stood in its way for seconds
    fault: VehicleFault | None = None  # what keeps its vehicle from working
    highest_level: int | None = None  # the protocol level up to which its release reads
    reason: str = ""  # for its drain
    area: str | None = None  # to which it is drained
    space: Place | None = None  # where it is to park in that area

    @property
    def low(self) -> bool:
        return self.charge is not None and self.charge < LOW_CHARGE and self.activity is not Activity.CHARGING


class Eject(Struct, frozen=True, kw_only=True):
    name: str
    silent: bool
    closed: bool
    watched: bool  # False while none of the induct stations that it reports to answers
    age_s: float | None = None  # since it was last heard
    queue: int = 0  # robots that were waiting to unload
    full: bool = False
    drained: bool = False
    pending: bool = False  # it has yet to store that drain, or the undoing of one
    blocked_s: float | None = None  # for how long it has been full or drained
    out_of_service: bool = False  # that has lasted so long that parcels with no other chute are given up
    fault: str = ""  # of its driver or its dock link
    delivered: int = 0  # as counted by the induct stations, each since its start
    reason: str = ""  # for its drain

    @property
    def condition(self) -> str:
        """In words. Empty if it is neither full, drained nor pending."""
        pending = "drain pending" if self.drained else "return to service pending"
        words = ["full" * self.full, pending if self.pending else "drained" * self.drained]
        return ", ".join(filter(None, words))
