"""The times that are kept for one carried parcel, which make up its carrier's lease (`carrier_leases.py`)."""

from dataclasses import dataclass
from math import inf

from skerry.model import ledger_rows
from skerry.model.task_routes import Heading

ASK_AHEAD_S = 10.0  # so that a robot in a long queue is seen there before it counts as overdue
_ABSENT_S = 3.0  # an eject station that has just started or woken has yet to hear who is waiting
_NEW_INCARNATION_S = 15.0  # one that has restarted needs a handshake with each robot, perhaps on a bad link
_ANSWER_COUNTS_S = 4.0  # the time between questions: an answer shows that the station ran for no longer
_LINE_HIDES_S = 15.0  # two answers in a row may be lost
_RESTARTS_S = 8.0  # added to any wait that is spread over several incarnations of an eject station


@dataclass(slots=True)
class CarrierTimer:
    overdue_at: float
    late_at: float  # the end of its trip and its grace, if the fleet never stands still
    void_from: float
    halted_s: float = 0.0
    absent_since: float = inf
    eject_incarnation: int = ledger_rows.NO_INCARNATION
    incarnation_since: float = inf
    answered_at: float = -inf
    answered_s: float = 0.0  # for how long the eject station has been answering, summed over its incarnations
    missed_s: float = 0.0  # for how long the carrier has been late while the ledger could commit
    waited_s: float | None = (
        None  # since its first sighting on its way to this chute, unless that was blocked
    )
    away_s: float = 0.0  # a trip to ask about its task and its grace, once a split has been long enough
    ignored_s: float = 0.0  # since the eject station's last word on this parcel, while it was not silent
    unseen_at: float = -inf
    unseen_s: float = 0.0  # for how long, since it could be voided, the line may have hidden the carrier
    stuck_s: float = 0.0  # the part of that in which a lift was late
    way: tuple[int, Heading] = (0, Heading())  # the route and heading that it is for
    recalled_at: float = inf  # when chutes other than its own were first asked for their permits
    age_s: float | None = None  # since the lease was first renewed
    first_seen_at: float = inf  # on its way to this chute
    held_s: float = 0.0  # from then to its latest sighting
    renewed_until: float = -inf
    reported_until: float = -inf  # by its carrier's status reports
    paused_until: float = -inf  # it may have missed the end of an operator's pause
    ignores_reports: bool = False  # they are about another parcel, or about drives that lead nowhere
    reach_s: float | None = None  # its longest trip to ask the way, which is worked out once it is late

    def renew(self, fresh: "CarrierTimer", *, is_on_time: bool) -> None:
        self.overdue_at = fresh.overdue_at if is_on_time else self.overdue_at
        self.late_at, self.absent_since = fresh.late_at, inf
        self.age_s, self.paused_until = self.age_s or 0.0, -inf
        self.halted_s = self.missed_s = self.unseen_s = self.stuck_s = self.away_s = 0.0
        self.renewed_until = max(self.renewed_until, fresh.void_from)

    def on_sighting(self, now: float) -> None:
        self.first_seen_at, self.ignores_reports = min(self.first_seen_at, now), False
        self.waited_s, self.held_s = self.waited_s or 0.0, now - self.first_seen_at

    def ignore_reports(self) -> None:
        self.reported_until, self.ignores_reports = -inf, True

    def on_another_chute(self) -> None:
        self.waited_s, self.first_seen_at, self.held_s = None, inf, 0.0

    def extend(self, until: float) -> None:
        self.void_from = max(self.void_from, until)

    def was_just_unseen(self, now: float) -> bool:
        return now < self.unseen_at + _LINE_HIDES_S

    def on_answer(self, eject_incarnation: int, now: float) -> None:
        """The eject station has answered. One that keeps restarting must not put off the outcome for ever."""
        self.answered_s += min(now - self.answered_at, _ANSWER_COUNTS_S)
        self.answered_at = now
        if eject_incarnation != self.eject_incarnation:
            self.eject_incarnation, self.incarnation_since, self.absent_since = eject_incarnation, now, inf

    def on_unseen(self, now: float, *, lift_is_late: bool) -> None:
        if now >= self.void_at:
            gap_s = min(now - self.unseen_at, _ANSWER_COUNTS_S)
            self.unseen_s += gap_s
            self.stuck_s += gap_s if lift_is_late else 0.0
        self.unseen_at = now

    def on_absent(self, eject_incarnation: int, now: float) -> bool:
        """The eject station says that the carrier is not there. True if its token is now to be voided."""
        self.on_answer(eject_incarnation, now)
        self.absent_since = min(self.absent_since, now)
        has_listened = now >= max(self.absent_since + _ABSENT_S, self.incarnation_since + _NEW_INCARNATION_S)
        is_sure = has_listened or self.answered_s >= _NEW_INCARNATION_S + _RESTARTS_S
        if is_sure or now < self.void_at:
            self.answered_s = 0.0
        return is_sure and now >= self.void_at

    def has_been_answered_for(self, wait_s: float, now: float) -> bool:
        """By one incarnation of the eject station, or for a little longer by several."""
        return now >= self.incarnation_since + wait_s or self.answered_s >= wait_s + _RESTARTS_S

    def count(self, tick_s: float, now: float, halted_max_s: float, *, halted: bool, commits: bool) -> None:
        if halted and self.halted_s < halted_max_s:
            self.halted_s = min(self.halted_s + tick_s, halted_max_s)
            self.unseen_s = self.stuck_s = 0.0  # the line stands still too
        elif commits and now >= self.overdue_at + self.halted_s:
            self.missed_s += tick_s

    def count_wait(self, tick_s: float, *, has_to_wait: bool) -> None:
        self.age_s = (self.age_s or 0.0) + tick_s
        if self.waited_s is not None and not has_to_wait:
            self.waited_s += tick_s

    @property
    def void_at(self) -> float:
        return max(self.lease_ends_at, self.paused_until)

    @property
    def lease_ends_at(self) -> float:
        """For a carrier that has missed no resume."""
        return max(
            self.late_at + self.halted_s + (self.reach_s or 0.0),
            self.void_from,
            self.renewed_until,
            self.reported_until,
        )
