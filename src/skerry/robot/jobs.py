"""A robot's *job*: the one thing that it is doing now, and where.

The job is worked out afresh from the vehicle's report, and is stored nowhere. So a robot that restarts with
an empty disk simply carries on. Of the jobs that apply, it takes the first in `Purpose`.
"""

from enum import Enum, auto
from math import inf
from typing import NamedTuple

from skerry.floors.floor import Cell
from skerry.model.node_names import NodeId
from skerry.model.ports import Docking, Label, NodeContext, VehicleState
from skerry.net.dock import REPEAT_S
from skerry.robot.course import Course, drop_off
from skerry.robot.drop_reporter import DropReporter
from skerry.robot.dwell import Dwell
from skerry.robot.parking import Parking
from skerry.robot.resume_wait import ResumeWait
from skerry.robot.store import RobotStore


class Purpose(Enum):
    AWAIT_RESUME = auto()  # a paused place bars the way to the job that it would have (`resume_wait.py`)
    DWELL = auto()  # it has just been loaded, and has room for more (`dwell.py`)
    AWAIT_RECEIPT = auto()  # it has been unloaded, and the eject station has yet to store that
    ASK_OUTCOME = auto()  # a chute keeps it waiting, so it asks an induct station (`outcome_trip.py`)
    TOP_UP = auto()  # it has a parcel, and too little charge left for a wait or a detour (`course.py`)
    AWAIT_CHUTE = auto()  # no chute can take its parcel
    DELIVER = auto()  # it has a parcel, and can unload it
    REPORT = auto()  # it is the only witness of a drop (`report_trip.py`)
    CHARGE = auto()  # its bidder has chosen a charger
    STAND_CLEAR = auto()  # its vehicle can't lift
    PARK = auto()  # it is drained, and waits where it can hear that it is wanted again
    COME_INTO_REACH = auto()  # it is to fetch, but would crawl all the way unless a station hears it first
    FETCH = auto()  # its bidder has chosen an induct station
    IDLE = auto()


class Job(NamedTuple):
    purpose: Purpose
    cell: Cell | None = None  # None if anywhere out of the way will do
    station: NodeId | None = None  # the one on that cell, if the job is with a station


class Wishes(NamedTuple):
    """Where the bidder wants the robot to go once it is free."""

    goal: NodeId | None
    charger: Cell | None


class JobChooser:
    def __init__(
        self,
        context: NodeContext,
        store: RobotStore,
        dwell: Dwell,
        drop_reporter: DropReporter,
        parking: Parking,
    ) -> None:
        self._context = context
        self._store = store
        self._dwell = dwell
        self._drop_reporter = drop_reporter
        self._parking = parking
        self._resume_wait = ResumeWait(context)
        self._approached: NodeId | None = None  # it stays the same, even if lanes lead nearer to another
        self.due = inf
        """When to choose again, if nothing happens first."""

    def choose(
        self, state: VehicleState, course: Course | None, asking_at: NodeId | None, wishes: Wishes, now: float
    ) -> Job:
        job, wait = self._first_job(state, course, asking_at, wishes, now), self._resume_wait
        if wait.keeps_from(job.cell, state, now):
            self.due = min(self.due, wait.due)
            return Job(Purpose.AWAIT_RESUME, wait.target)
        return job

    def _first_job(
        self, state: VehicleState, course: Course | None, asking_at: NodeId | None, wishes: Wishes, now: float
    ) -> Job:
        self.due = self._dwell.ends_at
        if self._dwell.station is not None:
            return self._at(Purpose.DWELL, self._dwell.station)
        if label := self._drop_reporter.staying_for:
            return self._at(Purpose.AWAIT_RECEIPT, label.eject)
        if course and asking_at is None and course.needs_charge:
            return Job(Purpose.TOP_UP, course.charger(state, wishes.charger))
        if course and asking_at is None and course.is_waiting:
            return Job(Purpose.AWAIT_CHUTE)
        if state.deck:
            job = self._for_the_parcel(state, state.deck, asking_at)
        else:
            assert asking_at is None, "only a carrier asks about its task"
            job = self._as_a_witness(state, now)
        return job or self._when_free(state, wishes, now)

    def _for_the_parcel(self, state: VehicleState, label: Label, asking_at: NodeId | None) -> Job | None:
        if asking_at is not None:
            return self._at(Purpose.ASK_OUTCOME, asking_at)
        chute = drop_off(self._context.floor, label.eject)
        return self._at(Purpose.DELIVER, chute) if state.can_lift else None

    def _as_a_witness(self, state: VehicleState, now: float) -> Job | None:
        if (trip := self._drop_reporter.trip) is None or state.handling:
            return None
        station, self.due = trip.station(state, now), trip.due
        return None if station is None else self._at(Purpose.REPORT, station)

    def _when_free(self, state: VehicleState, wishes: Wishes, now: float) -> Job:
        if wishes.charger is not None:
            return Job(Purpose.CHARGE, wishes.charger)
        if not state.can_lift:
            return Job(Purpose.STAND_CLEAR)
        assert state.deck is None, "a robot that can unload its parcel does so first"
        if self._store.drained and (spot := self._context.orders.spot) is not None:
            return Job(Purpose.PARK, spot)
        if self._store.drained:
            if now < (until := self._parking.rests_until(now)):
                self.due = min(self.due, until)
                return Job(Purpose.PARK)
            floor = self._context.floor
            if state.docking is Docking.WAITING_FOR_BERTH:  # in the line it can't even ask
                self._parking.on_asked(self._parking.station(floor, state.cell), now)
                self.due = min(self.due, now + REPEAT_S)
            return self._at(Purpose.PARK, self._parking.station(floor, state.cell))
        if wishes.goal is None:
            return Job(Purpose.IDLE)
        if state.crawls_until_near is None:
            return self._at(Purpose.FETCH, wishes.goal)
        if self._approached is None or not self._context.floor.has(self._approached):
            self._approached = state.crawls_until_near
        return self._at(Purpose.COME_INTO_REACH, self._approached)

    def _at(self, purpose: Purpose, station: NodeId) -> Job:
        return Job(purpose, self._context.floor.cell_of(station), station)
