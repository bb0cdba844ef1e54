"""What an induct station knows of one parcel that is on its belt, or is being loaded."""

from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from skerry.induct.config import InductConfig
from skerry.model.ledger_rows import OutcomeKind
from skerry.model.node_names import NodeId
from skerry.model.ports import Sight

_REST_MAX_S = 8.0
_OTHERS_TRY_S = 120.0  # for so long, a parcel is kept from a robot that has failed to pick it


class Offer(NamedTuple):
    """The terms on which the auctioneer has a parcel. The lowest rank is loaded first."""

    rank_s: float
    level: int  # the priority for which that rank was worked out


@dataclass(slots=True)
class Parcel:
    arrived_at: float
    eject: NodeId  # on its label
    fresh: bool = False  # it was saved in this epoch, and has never been offered
    offer: Offer | None = None  # None while it is held back
    missing_s: float | None = None  # for how long scans have lacked it
    route: int = 0  # the version of the client's wishes for which it was last offered
    requires: tuple[str, ...] = ()
    blocked_by: OutcomeKind | None = None  # why it has nowhere to go, as the outcome that would say so
    blocked_s: float = 0.0
    # Of loadings that were called off as the belt lacked it. Only the next can show that it has come.
    absences: int = 0
    since_absent_s: float = 0.0  # since the first of them
    seen_absent_s: float = 0.0  # from the first to the latest
    rest_s: float = 0.0  # until it is offered again
    turns_to_wait: int = 0  # for so many pickups of others, it stays at the back of the line
    least_rank_s: float = -inf  # which is here
    overtaken: int = 0  # by so many later parcels, while it was on offer
    may_have_left: bool = False  # on a vehicle
    failed_robots: tuple[NodeId, ...] = ()  # those that could not pick it, though the belt saw it wait
    since_failure_s: float = 0.0
    # On a first-in, first-out belt:
    empty_head_s: float = 0.0  # for how long the head has been empty on end, while it was to come
    passed_by: int = 0  # so many parcels in a row that were saved after it have come to the head
    never_came: bool = False
    # Since it came, or since a robot fetched a parcel that was ahead of it:
    unvisited_s: float = 0.0  # the time in which no robot was to be expected
    put_off_s: float = 0.0  # and the rest

    @property
    def is_missing(self) -> bool:
        return self.missing_s is not None

    @property
    def is_wedged(self) -> bool:
        """One robot's failure may be the fault of its lift, but that of a second is laid to the parcel."""
        return len(set(self.failed_robots)) > 1

    def is_kept_from(self, robot: NodeId) -> bool:
        return robot in self.failed_robots and self.since_failure_s < _OTHERS_TRY_S

    def on_failed_pick(self, robot: NodeId) -> None:
        self.failed_robots, self.since_failure_s = (*self.failed_robots[-1:], robot), 0.0

    def on_called_off(self, sight: Sight) -> None:
        if sight.lacks_the_parcel:
            self.absences += 1
            self.rest_s, self.seen_absent_s = min(self.absences, _REST_MAX_S), self.since_absent_s
            self.may_have_left = sight is not Sight.ABSENT
        elif sight is Sight.WAITING:
            self.absences, self.since_absent_s, self.seen_absent_s, self.may_have_left = 0, 0.0, 0.0, False

    def count_blocking(self, by: OutcomeKind | None, tick_s: float) -> None:
        self.blocked_by, self.blocked_s = by, self.blocked_s + tick_s if by and self.blocked_by else 0.0

    def count_absence(self, tick_s: float) -> None:
        if self.missing_s is not None:
            self.missing_s += tick_s
        if self.absences:
            self.since_absent_s += tick_s
        self.since_failure_s += tick_s

    def count_waiting(self, tick_s: float, *, is_put_off: bool) -> None:
        if is_put_off:
            self.put_off_s += tick_s
        else:
            self.unvisited_s += tick_s

    def on_pickup(self, rank_s: float) -> None:
        """Of another parcel. If this one was passed over, it was not for lack of robots."""
        is_behind = self.offer is not None and self.offer.rank_s >= rank_s
        self.unvisited_s, self.put_off_s = 0.0, 0.0 if is_behind else self.put_off_s + self.unvisited_s

    def has_waited_in_vain(self, config: InductConfig) -> bool:
        if self.is_wedged or max(self.missing_s or 0.0, self.seen_absent_s) >= config.give_up_s:
            return True
        return max(self.unvisited_s, self.put_off_s - config.standstill_max_s) >= config.no_robot_s
