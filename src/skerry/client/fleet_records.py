"""A robot and an eject station, as the client puts them together from what all induct stations have heard."""

from msgspec import Struct

from skerry.api_schema import Place
from skerry.model.telemetry import LOW_CHARGE, Activity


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
