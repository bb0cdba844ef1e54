"""An induct station's settings. Every station of a site has the same. A new plan changes them in place."""

from typing import Annotated

from msgspec import Meta, Struct

from skerry.ledger.placement import Hosts
from skerry.net.dock import LONGEST_DWELL_S


class InductConfig(Struct, kw_only=True, forbid_unknown_fields=True):
    hosts: Hosts
    replace_after_s: float = 20.0
    """A mirror that has left requests unanswered for this long is replaced, until it is back."""
    queue: int = 16
    """Saved tasks that wait on the belt before the station refuses more."""
    answer_s: float = 2.0
    """A client is answered within this time, with 503 if need be."""
    retention_s: float = 3600.0
    """Finished tasks are kept this long ..."""
    rows_max: int = 20_000
    """... or until the ledger is nine tenths of this size. A ledger of this size takes no new task."""

    overdue_s: float = 30.0
    """A parcel is overdue this long after its carrier should have arrived."""
    grace_s: float = 120.0
    """Its token is voided this long after it should have arrived (or a quarter of the trip, if more) ..."""
    give_up_s: float = 270.0
    """... but no sooner than this after the carrier was last seen. An eject silent so long is gone."""
    standstill_max_s: float = 1800.0
    """An emergency stop of the fleet is added to a trip, up to this much."""
    no_robot_s: float = 3600.0
    """A parcel is diverted once no robot has come for it, or for one ahead of it, for this long."""
    withhold_s: float = 60.0
    """Parcels stay on the belt while their eject station is silent. After this long, those on robots are
    overdue, and the head of a first-in, first-out belt is diverted."""
    chute_full_s: float = 600.0
    """A chute that has been full or drained for this long is out of service. Parcels with no other end."""
    blocked_head_s: float = 15.0
    """The head of a first-in, first-out belt is diverted once it has had nowhere to go for this long."""
    dwell_s: Annotated[float, Meta(ge=0, le=LONGEST_DWELL_S / 2)] = 10.0
    """A robot that has a parcel and room for another waits this long for it."""
    slow_m_s: float = 0.5
    """The speed assumed for a carrier when no robot's speed is known."""

    priority_s: float = 600.0
    """Each level of priority counts as having waited this much longer."""
    urgent_s: float = 240.0
    """A parcel with less slack than this is urgent, and goes first on its belt."""
    urgency_max_s: float = 240.0
    """Against other belts, what its slack lacks of that counts as extra waiting, up to this much."""
