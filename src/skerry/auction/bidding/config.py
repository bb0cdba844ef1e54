"""The settings of bidding. None depends on a floor or a load, and the journal says what each is worth."""

from dataclasses import dataclass

HELD_UP_S = 10.0
"""A bid allows this long for a line, or for whatever has made its robot late. Each bid that falls overdue
costs a record. It is under half of `outbid_margin_s`, or the robot would correct the bid."""


@dataclass(frozen=True, slots=True)
class BiddingConfig:
    bundle: int = 2
    outbid_margin_s: float = 24.0
    halted_margin_s: float = 6.0
    margin_share: float = 0.1
    """A claim is outbid only by the margin, or by this share of its cost if that is more. The margin is wide,
    or robots would leave their own stations bare to save a neighbour's parcel a few seconds."""
    aging: float = 0.3
    """Each second that a parcel has waited is worth this many seconds of driving."""
    backoff: float = 0.04
    """A bid waits for this many round trips of the radio for each second of its cost, so that the best bid is
    mostly heard before the others are made."""
    most_unclaimed: int = 32
    """While a station knows of this many unclaimed parcels, it lists few that it can't tie to a bid."""
    most_listed: int = 450
    """While a station knows of this many listed parcels, it lists only the head of its belt."""
    hold_down_s: float = 1.0
    """How long a new claim is left in peace, so that a group hears one name at a time."""
    churn_limit: float = 15.0
    """It is a *storm* while more claims than this have changed hands in the last half second."""
    stale_s: float = 4.0
    """Only robots that are bound for a station bid for its parcels if it was last heard longer ago."""
    approach_s: float = 9.0
    """This near to the dock, the station keeps the robots' claims in their order of arrival."""

    def least_margin_s(self, *, halted: bool) -> float:
        return self.halted_margin_s if halted else self.outbid_margin_s
