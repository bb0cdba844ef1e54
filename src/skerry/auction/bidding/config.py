"""The settings of bidding. None depends on a floor or a load, and the journal says what each is worth."""

from dataclasses import dataclass

from skerry.model.strategy import TIE_S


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
    list_with_bid: bool = True
    """Whether a new parcel is listed with the bid of the next robot that is bound for its station."""
    backoff: float = 0.04
    """A bid waits for this many round trips of the radio for each second of its cost, so that the best bid is
    mostly heard before the others are made."""
    most_unclaimed: int = 8
    """A station lists no more parcels while this many of its own have no claimant."""
    most_listed: int = 450
    """While a station knows of this many listed parcels, it lists only `most_unclaimed` of its own."""
    large_backlog: int = 15
    pace_s: float = 0.8
    """A station with more parcels than the first still to list may list only one in each such period."""
    hold_down_s: float = 1.0
    """How long a new claim is left in peace, so that a group hears one name at a time."""
    churn_limit: float = 15.0
    """It is a *storm* while more claims than this have changed hands in the last half second."""
    stale_s: float = 4.0
    """Only robots that are bound for a station bid for its parcels if it was last heard longer ago."""
    tie_s: float = TIE_S
    """Parcels whose ranks are this near may leave in any order, so each goes with its own claimant."""
    approach_s: float = 9.0
    """This near to the dock, the station keeps the robots' claims in their order of arrival."""

    def least_margin_s(self, *, halted: bool) -> float:
        return self.halted_margin_s if halted else self.outbid_margin_s
