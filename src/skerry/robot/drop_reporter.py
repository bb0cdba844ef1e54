"""Reports what only the robot may know: that it was unloaded (a *drop*), or that it used the reject lane.

An eject station can't take a parcel and write that down in one step. So a robot stays there until the
station has stored the receipt, and repeats its report at every dock until the ledger has committed it.
If it has to leave before that, it takes the report to a dock before anything else. A rejection gets no such
trip, since no outcome depends on it. A robot that has other parcels aboard stays only briefly, and takes the
report to their chutes.
"""

from math import inf

from skerry.model.node_names import NodeId
from skerry.model.ports import Label, NodeContext, VehicleState
from skerry.net import dock as said
from skerry.net.dock import REPEAT_S, Dock
from skerry.robot.report_trip import ReportTrip
from skerry.robot.store import RobotStore

_STAYING_GAP_S = 0.25  # an eject station that has crashed once may not be back for long
_BRIEF_STAY_S = 1.0  # an eject station that works has stored its receipt by then
_LOADED_STAY_S = 13.0  # a chute's sensor may take 10 s to refute a drop
_TRIP_PATIENCES = 5  # no robot is kept for ever by a ledger that never answers


class DropReporter:
    """Notices drops and rejections in the vehicle's reports, and repeats them to stations."""

    def __init__(self, context: NodeContext, dock: Dock, store: RobotStore, patience_s: float) -> None:
        self._context = context
        self._dock = dock
        self._store = store
        self._patience_s = patience_s
        self._ordered_reject: Label | None = None  # only the vehicle knows whether a take came first
        self._uncommitted_rejects: list[said.Rejected] = []
        self.staying_for: Label | None = None  # the last drop, until its eject station has stored it
        self.trip: ReportTrip | None = None
        self._stay_until = self._brief_until = self._spoke_at = -inf
        self._hearer: NodeId | None = None
        self._lifting_at: NodeId | None = None  # it may be pushed clear before it tells of the lift's end
        self._stored = ""

    @property
    def has_report(self) -> bool:
        return bool(self._store.drops or self._uncommitted_rejects)

    def on_plan(self, patience_s: float) -> None:
        self._patience_s = patience_s
        if self.staying_for and not self._context.floor.has(self.staying_for.eject):
            self._stay_until = -inf

    def on_vehicle(self, before: VehicleState | None, state: VehicleState, now: float) -> None:
        if state.rejected and not (before and before.rejected == state.rejected):
            rejects = [*self._uncommitted_rejects, said.Rejected(state.rejected, state.rejected_loading)]
            self._uncommitted_rejects = rejects[-self._context.positions_of(self._context.me) :]
        if state.deck and not (before and before.deck):  # it may be another loading of the same parcel
            self._ordered_reject = None
        if before is None and self._store.drops:
            self._begin_trip(self._store.drops[-1], state, now)
        gone = before.deck if before and _is_same(before.deck, state.dropped) else None
        station = self._lifting_at or self._context.floor.station_at(state.cell)
        self._lifting_at = station if state.handling else None
        if gone and not _is_same(gone, self._ordered_reject) and station == gone.eject:
            self._store.keep_drop(gone)
            stay_s = min(self._patience_s, _LOADED_STAY_S) if state.deck else self._patience_s
            self.staying_for, self._stay_until = gone, now + stay_s
            self._brief_until = now + _BRIEF_STAY_S
            self._spoke_at = now  # the eject station's own message normally comes before the first reminder
            self._hearer = gone.eject

    def on_reject_ordered(self, label: Label) -> bool:
        """True for the first such order for this parcel."""
        is_first, self._ordered_reject = not _is_same(label, self._ordered_reject), label
        return is_first

    def on_receipt_stored(self, task: str) -> None:
        self._stored = task
        self._end_trip(task)

    def on_receipt_committed(self, task: str) -> None:
        self._store.forget_drop(task)
        self._end_trip(task)
        self._uncommitted_rejects = [one for one in self._uncommitted_rejects if one.label.task != task]

    @property
    def keeps_the_robot(self) -> bool:
        return self.staying_for is not None or (self.trip is not None and not self.trip.is_put_off)

    def keeps_it_from_work(self, now: float) -> bool:
        """Not in the first moments after a drop, or the robot would give up its claims at every chute."""
        return self.keeps_the_robot and (now >= self._brief_until or self.trip is not None)

    def step(self, state: VehicleState, now: float) -> None:
        """Ends a stay or a trip that is over. Had the robot driven on at once, it could be lost too."""
        if self.trip and now >= self.trip.ends_at:
            self.trip = None
        if (label := self.staying_for) is None:
            return
        if label not in self._store.drops or label.task == self._stored:
            self.staying_for = None
        elif now >= self._stay_until:
            self.staying_for = None
            self._begin_trip(label, state, now)

    def speak(self, station: NodeId | None, now: float) -> float:
        """To the station that it stands at, if any. Says when to be called again."""
        gap_s = _STAYING_GAP_S if self.keeps_the_robot else REPEAT_S
        # A robot may be at a dock for less than the time between two reminders, so it speaks as it arrives.
        arrived, self._hearer = station not in (None, self._hearer), station
        if arrived or now >= self._spoke_at + gap_s:
            self._spoke_at = now
            self._store.write_drops()
            if station is not None:
                for label in self._store.drops:
                    self._context.recorder.count("robot_vouched")
                    self._dock.send(station, said.Dropped(label))
                for rejected in self._uncommitted_rejects:
                    self._dock.send(station, rejected)
        return self._spoke_at + gap_s

    def _begin_trip(self, label: Label, state: VehicleState, now: float) -> None:
        self.trip = ReportTrip(self._context, label, state, now + _TRIP_PATIENCES * self._patience_s)

    def _end_trip(self, task: str) -> None:
        if self.trip and self.trip.label.task == task:
            self.trip = None


def _is_same(one: Label | None, other: Label | None) -> bool:
    """Whether they are of one parcel, which may have changed its chute."""
    return one is not None and other is not None and one.task == other.task
