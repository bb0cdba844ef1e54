"""Takes each loading that is in doubt through the stages of `loading.py`, by asking the belt and the ledger.

While the belt holds a loading back, the station has the ledger commit its carrier. Before it lets the lift
start, the belt has to show the parcel, and the vehicle has to confirm that it is still there (`_may_start`).
"""

from math import inf

from msgspec.structs import replace

from skerry.induct.config import InductConfig
from skerry.induct.loading.berths import Award, Berths
from skerry.induct.loading.loading import Event, Loading, Stage
from skerry.induct.loading.parcel import Parcel
from skerry.induct.service.robot_drains import RobotDrains
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import EPOCH_SHIFT, Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import TRANSFER_POLL_S, Belt, Label, NodeContext, Sight, Transfer, next_poll_s

_COMMIT_S = 3.0  # for a carrier; it doubles with each call-off, so that a slow ledger still loads
_DOUBLINGS_MAX = 6
_SHOW_S = 4.0  # for the belt, once the carrier is committed
_CONFIRM_S = 1.0  # for a prompt vehicle, after that; twice that after a call-off
_SENSOR_LAG_S = 10.0
_MAY_YET_PASS = (Sight.UNREAD, Sight.WAITING, Sight.UNPASSED)
_NEWS_S = 5.0  # after a cut, for the drains that the station has missed to reach it
_LONGEST_POLL_S = 1.0  # a longer gap was a pause, unless the station meant to sleep for so long


class Loadings:
    def __init__(
        self,
        context: NodeContext,
        belt: Belt,
        ledger: Replica,
        drains: RobotDrains,
        berths: Berths,
        config: InductConfig,
    ) -> None:
        self._context = context
        self._belt = belt
        self._ledger = ledger
        self._drains = drains
        self._berths = berths
        self._config = config
        self._cut_off_at = -inf
        self._epoch = 0
        self._latest: tuple[Loading, int] | None = None  # of this epoch, with its row's call-offs before it
        self.in_doubt: dict[str, Loading] = {}

    @property
    def wait_for_ledger(self) -> bool:
        return any(loading.waits_for_ledger for loading in self.in_doubt.values())

    def watch_for_a_cut(self, now: float) -> None:
        if self._drains.has_caught_up and not self._ledger.in_touch:
            self._cut_off_at = now

    def begin(self, award: Award, parcel: Parcel, rank_s: float, trip: int, now: float) -> Loading:
        """The belt has just accepted the order."""
        held = (other for other in self.in_doubt.values() if other.stage is Stage.HELD)
        assert not any(held), "one loading at a time can be called off"
        if self._belt.had_forgotten(award.task):  # a call-off would offer a parcel that has already left
            loading = Loading(award.task, parcel, award.robot, award.speed_m_s, Stage.BOUND, now, rank_s)
        else:
            loading = Loading(award.task, parcel, award.robot, award.speed_m_s, Stage.HELD, now, rank_s)
            doublings = min(max(self._ledger.rows[award.task].call_offs - parcel.absences, 0), _DOUBLINGS_MAX)
            loading.call_off_at = now + _COMMIT_S * 2**doublings
            loading.check_at = now if now < self._cut_off_at + _NEWS_S else now + _COMMIT_S
        loading.trip = trip
        self._add(loading)
        self._latest = loading, self._ledger.rows[award.task].call_offs
        return loading

    def take_up(self, task: str, parcel: Parcel, robot: NodeId, now: float) -> None:
        """A loading that the belt has in doubt when the station starts."""
        if task not in self.in_doubt:
            self._add(Loading(task, parcel, robot, 0.0, Stage.BOUND, now, is_inherited=True))

    def resume(self, row: Row, parcel: Parcel, now: float) -> None:
        """A loading that the ledger has, and that the belt has forgotten."""
        is_in_time = not parcel.has_waited_in_vain(self._config)
        resumed = is_in_time and self._belt.resume(row.task, row.carrier, row.hold, row.loading)
        if not resumed:
            self._belt.divert(row.task)
        stage = Stage.BOUND if resumed else Stage.LOST
        self._add(Loading(row.task, parcel, row.carrier, row.speed_m_s, stage, now, is_inherited=True))

    def on_new_epoch(self, epoch: int) -> None:
        if self._latest and self._epoch + 1 == self._ledger.header.evacuated_epoch == epoch - 1:
            self._call_off_after_an_evacuation(*self._latest)
        self._epoch, self._latest = epoch, None
        for loading in self.in_doubt.values():
            self._on(loading, Event.NEW_EPOCH)

    def _call_off_after_an_evacuation(self, loading: Loading, call_offs: int) -> None:
        """That drops a call-off which was not committed. But no other sequencer has been in office, so this
        one still knows that the vehicle was never told to lift."""
        row = self._ledger.rows.get(loading.task)
        is_that_loading = row and (row.carrier, row.call_offs) == (loading.robot, call_offs)
        if row and is_that_loading and row.open and loading.stage in (Stage.HELD, Stage.CALLED_OFF):
            self._free_of_its_carrier(row)

    def _free_of_its_carrier(self, row: Row) -> None:
        freed = replace(row, carrier=NOBODY, speed_m_s=0.0, hold=b"", trip=0)
        self._ledger.write(replace(freed, call_offs=row.call_offs + 1))

    def on_change(self, row: Row) -> None:
        committed = self._ledger.committed.get(row.task)
        is_over = row.picked or (committed is not None and not committed.open)
        was_rejected = row.rejected and not self._belt.is_unseen(row.task)  # or its robot had nothing aboard
        if (is_over or was_rejected) and not self._awaits_a_reading(row):
            loading, evidence = self.in_doubt[row.task], row.evidence | self._belt.evidence(row.task)
            has_left = row.picked or was_rejected
            if (
                not has_left
                and loading.stage is not Stage.HELD
                and self._belt.may_be_picked_in_vain(row.task)
            ):
                self._belt.beware_of(loading.robot)
            self._belt.divert(row.task)
            self._on(loading, Event.ROW_SETTLED)
            if has_left and (carried := replace(row, picked=True, evidence=evidence)) != row:
                self._ledger.write(carried)

    def _awaits_a_reading(self, row: Row) -> bool:
        """Its carrier has got to a chute before the belt's sensor has had time to show the pick."""
        is_wanted = row.picked and row.open and row.needs_a_sensor
        is_in_time = self.in_doubt[row.task].unread_s < _SENSOR_LAG_S
        return is_wanted and is_in_time and self._belt.sight(row.task) in _MAY_YET_PASS

    def follow(self, loading: Loading, now: float, *, is_excused: bool) -> None:
        """Takes a loading as far as it can go now. `is_excused`: the vehicle's silence is not its fault."""
        gap_s = min(now - loading.asked_at, max(loading.due - loading.asked_at, _LONGEST_POLL_S))
        loading.asked_at = now
        self._advance(loading, gap_s, now, is_excused=is_excused)
        if (due := self._belt.quiet_until(loading.task)) > now:
            loading.polled_since = inf
        else:
            loading.polled_since = min(loading.polled_since, now)
            due = now + next_poll_s(now - loading.polled_since)
        if loading.stage is Stage.HELD:
            due = min(due, loading.call_off_at if loading.call_off_at > now else now + TRANSFER_POLL_S)
        loading.due = due

    def _advance(self, loading: Loading, gap_s: float, now: float, *, is_excused: bool) -> None:
        if (row := self._ledger.rows.get(loading.task)) and row.picked and row.needs_a_sensor:
            loading.unread_s += gap_s
            self.on_change(row)
            return
        if loading.stage is Stage.HELD and now >= loading.call_off_at:
            self._call_off(loading, Event.TOO_LATE)
        if loading.waits_for_ledger:
            self._commit_carrier(loading, now)
        if loading.waits_for_ledger or not loading.is_in_doubt:
            return
        if loading.stage is Stage.LIFTING and self._belt.lift_goes_well(loading.task):
            self._count_doubt(loading, gap_s, is_put_off=is_excused)
            self._allow_for_a_late_lift(loading, is_seen_waiting=False)
            return
        result = self._ask_belt(loading) if loading.stage is Stage.LIFTING else Transfer.IN_DOUBT
        loading.is_put_off = result is Transfer.PUT_OFF
        loading.has_failed = result is Transfer.FAILED
        loading.was_put_off |= loading.is_put_off
        if result is Transfer.MOVED:
            self._on(loading, Event.BELT_HAS_MOVED_IT)
        elif result is Transfer.REFUTED and not self._belt.can_withdraw(loading.task):
            loading.waited_s = inf  # its robot must not get as far as a permit
        elif not is_excused and self._may_withdraw(loading) and self._belt.withdraw(loading.task):
            self._context.recorder.count("loading_withdrawn")
            self._call_off(loading, Event.BELT_HAS_WITHDRAWN_IT)
        else:
            is_unread = loading.stage is Stage.LIFTING and self._belt.sight(loading.task) is Sight.UNREAD
            self._count_doubt(loading, gap_s, is_put_off=is_excused or is_unread or loading.is_put_off)
            self._allow_for_a_late_lift(loading, is_seen_waiting=self._belt.still_has(loading.task))

    def _may_withdraw(self, loading: Loading) -> bool:
        ledger, row = self._ledger, self._ledger.rows.get(loading.task)
        is_untouched = row is not None and row.open and not (row.void or row.permits or row.rejected)
        return is_untouched and loading.stage is Stage.LIFTING and ledger.in_touch and not ledger.disk_failing

    def _allow_for_a_late_lift(self, loading: Loading, *, is_seen_waiting: bool) -> None:
        """While the belt sees the parcel wait, nothing is in doubt. So the wait begins anew after that."""
        if is_seen_waiting:
            loading.was_seen_waiting = True
        elif loading.was_seen_waiting and not loading.has_waited_anew:
            loading.waited_s, loading.has_waited_anew = 0.0, True

    def _ask_belt(self, loading: Loading) -> Transfer:
        """A drained robot is not fetched back. Unless it has lifted the parcel, the doubt lasts."""
        self._belt.may_call_back(loading.task, self._drains.is_in_service(loading.robot))
        return self._belt.result(loading.task)

    def _add(self, loading: Loading) -> None:
        assert loading.task not in self.in_doubt, "a parcel has one loading at a time"
        assert loading.parcel.offer is None, "a parcel that is being loaded is not on offer"
        self.in_doubt[loading.task] = loading

    def _on(self, loading: Loading, event: Event) -> None:
        loading.on(event)
        if not loading.is_in_doubt:
            del self.in_doubt[loading.task]

    def _count_doubt(self, loading: Loading, gap_s: float, *, is_put_off: bool) -> None:
        """A station that is cut off may not hear the vehicle either. One with no mirrors can always commit,
        and can't tell its own dead cable from the others', so for it that excuse has a limit."""
        if not self._ledger.in_touch or self._ledger.disk_failing or self._context.orders.has_a_pause:
            return
        limit_s = self._config.standstill_max_s
        if loading.put_off_s >= limit_s and self._belt.still_has(loading.task):  # it would end `no_robot`
            limit_s = self._config.no_robot_s
        if is_put_off and loading.put_off_s < limit_s:
            loading.put_off_s += gap_s
        else:
            loading.waited_s += gap_s

    def _call_off(self, loading: Loading, why: Event) -> None:
        row = self._ledger.rows.get(loading.task)
        if row and not row.picked and row.carrier == loading.robot:
            self._on(loading, why)
            self._context.recorder.count("loading_called_off")
            loading.sight = self._sight_before_any_lift(row)
            self._belt.call_off(loading.task)
            may_have_lifted = why is Event.BELT_HAS_WITHDRAWN_IT
            self._free_of_its_carrier(replace(row, loading=row.loading + 1) if may_have_lifted else row)

    def _sight_before_any_lift(self, row: Row) -> Sight:
        """A parcel that is gone can't have passed, if mirrors vouch that no vehicle has been given it."""
        sight, ledger = self._belt.sight(row.task), self._ledger
        is_intact = ledger.peers and row.serial >> EPOCH_SHIFT > ledger.header.doubt_epoch and not row.adopted
        return Sight.ABSENT if sight is Sight.GONE and is_intact and not self._belt.rivals() else sight

    def _commit_carrier(self, loading: Loading, now: float) -> None:
        """Has the ledger record the robot of a loading that is held back, and then ends that wait."""
        task = loading.task
        if (row := self._ledger.rows.get(task)) is None:
            return
        committed = self._ledger.committed.get(task)
        if row.adopted and self._ledger.header.horizon:
            # An old belt file may list a parcel that was carried so long ago that its row has been pruned.
            self._on(loading, Event.MAY_HAVE_LEFT)
            loading.waited_s = inf
        elif row.carrier == NOBODY:
            # The station may die in the pick, and lose all that it has.
            row = replace(row, was_unseen=self._belt.has_a_sensor(), hold=self._belt.hold_of(task))
            row = replace(row, carrier=loading.robot, speed_m_s=loading.speed_m_s, trip=loading.trip)
            self._ledger.write(row)
        elif committed and committed.carrier != NOBODY and committed.call_offs == row.call_offs:
            if committed.carrier != loading.robot:
                self._on(loading, Event.MAY_HAVE_LEFT)
            elif loading.stage is Stage.BOUND or self._may_start(loading, row, now):
                self._on(loading, Event.CARRIER_COMMITTED)
            else:
                return
            if committed.eject != loading.parcel.eject:  # the belt had failed to note a redirection
                self._belt.admit(Label(task, self._context.me, committed.eject))

    def _may_start(self, loading: Loading, row: Row, now: float) -> bool:
        """The last checks of a loading that can still be called off."""
        is_checked = now < loading.check_at or self._passes_check(loading)
        if self._drains.is_drained(loading.robot):
            loading.call_off_at = -inf
            return False
        if not is_checked:
            return False
        loading.committed_at = min(loading.committed_at, now)
        if not self._belt.sight(loading.task).allows_a_lift:
            loading.call_off_at = loading.committed_at + _SHOW_S
            return False
        loading.shown_at = min(loading.shown_at, now)
        confirm_s = _CONFIRM_S * (2 if row.call_offs else 1)
        loading.call_off_at = loading.shown_at + confirm_s + self._belt.lateness_s()
        if not self._belt.confirm(loading.task):
            self._berths.on_silent(loading.robot, now)
            return False
        self._berths.forgive_silence()
        return True

    def _passes_check(self, loading: Loading) -> bool:
        """After a cut, the ledger may commit before the station hears that the robot has been drained."""
        loading.check = loading.check or self._drains.read(loading.robot)
        return next(loading.check, "read") is not None
