"""How the sequencer finds out what became of a parcel whose receipt doesn't come.

    carried --late--> overdue --very late, and not at the eject station--> void --Voided--> undeliverable
       ^-----------------' seen waiting there                               `--Receipt--> delivered

The void is committed first, so no clearance is granted after it, and all earlier ones show in the row.
Then the eject station is asked. Its `Voided` speaks for its present life only: if an earlier life was
cleared and left no note that it didn't use the clearance, it may have taken the parcel and lost the receipt,
and the outcome is `unconfirmed`, unless the carrier says that it used the reject lane. It is `unconfirmed`
too when the eject station is gone. Parcels still on the belt for it are then diverted.

Only a ledger that can commit loses patience. While a parcel is late or an eject station is silent, the
sequencer tests that every second, and after a failed test all its patience begins anew.
"""

from collections.abc import Callable, Container
from dataclasses import dataclass
from functools import partial
from math import inf

from msgspec.structs import replace

from skerry.hub.names import NOBODY, NodeId, name_of
from skerry.hub.ports import Label, Setting
from skerry.induct.eject_survey import EjectSurvey
from skerry.induct.lookout import Lookout
from skerry.induct.rules import InductRules
from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer
from skerry.wire.entries import EPOCH_SHIFT, LIVES_MAX, NO_LIFE, Ending, Row, Sighting
from skerry.wire.messages import TASKS_A_MESSAGE, Inquiry, Report, Suspect, Void, Voided, Wire

_TICK_S = 1.0
_STALL_S = 2.5  # a commit that takes longer is not merely held up by loss or by a change of generation
_ASK_AHEAD_S = 10.0  # so that a robot in a long queue is seen there before it counts as overdue
_ABSENT_S = 3.0  # an eject station that has just started or woken has yet to hear who is waiting
_NEW_LIFE_S = 15.0  # one that has restarted needs a handshake with each of them, on a link that may be bad
_ANSWER_COUNTS_S = 4.0  # the time between questions: an answer shows that the station ran for no longer
_RESTARTS_S = 8.0  # added to any wait that is spread over several lives of an eject station
_LOST_S = 8.0  # a silence may begin with questions that the wire lost while the eject station still ran
_WATCHED_S = (
    24.0  # even one that has long been silent is watched closely for this long before a task is ended
)


@dataclass(slots=True)
class _Trail:
    overdue_at: float
    late_at: float  # the end of its trip and its grace, if the fleet never stands still
    void_from: float
    stood_s: float = 0.0
    absent_since: float = inf
    eject_life: int = NO_LIFE
    life_since: float = inf
    answered_at: float = -inf
    answered_s: float = 0.0  # for how long the eject station has been answering, summed over its lives

    def meet(self, eject_life: int, now: float) -> None:
        """The eject station has answered. One that keeps restarting must not put off the outcome for ever."""
        self.answered_s += min(now - self.answered_at, _ANSWER_COUNTS_S)
        self.answered_at = now
        if eject_life != self.eject_life:
            self.eject_life, self.life_since, self.absent_since = eject_life, now, inf

    @property
    def void_at(self) -> float:
        return max(self.late_at + self.stood_s, self.void_from)


class Pursuit:
    def __init__(
        self,
        setting: Setting,
        wire: Wire,
        ledger: Replica,
        sequencer: Sequencer,
        rules: InductRules,
        belt: Container[str],
        withhold: Callable[[NodeId, bool], None],
    ) -> None:
        self._setting = setting
        self._recorder = setting.recorder
        self._wire = wire
        self._ledger = ledger
        self._sequencer = sequencer
        self._rules = rules
        self._belt = belt
        self._withhold = withhold
        self._open: dict[str, None] = {}
        self._trails: dict[str, _Trail] = {}  # for those that have left the belt, or whose station is retired
        self._due = self._ticked_at = -inf
        self._tested_at = inf  # when the last test of the ledger began; infinite while none is needed
        self.lookout = Lookout(setting, wire, self._ask)
        self._survey = EjectSurvey(setting, wire, self.lookout) if ledger.owner == setting.me else None

    @property
    def size(self) -> int:
        return len(self._trails)

    def open_rows(self) -> list[Row]:
        rows = self._ledger.rows
        return [rows[task] for task in self._open if task in rows and rows[task].open]

    def on_news(self, task: str, now: float) -> None:
        row = self._ledger.rows.get(task)
        if row is None or not row.open:
            self._open.pop(task, None)
            self._trails.pop(task, None)
            return
        self._open[task] = None
        if task not in self._trails and (row.picked or self._ledger.owner != self._setting.me):
            self._trails[task] = self._first_trail(row, now)
        if self._is_void(task):
            self._wire.send(row.eject, Void(self._label(row)))

    def step(self, now: float, halted: bool) -> float:
        if self._survey:
            self._survey.step(now)
        if not self._open and not self.lookout:
            return self._survey.due if self._survey else inf
        if now < self._due:
            return self._due
        stood_s, self._ticked_at = min(now - self._ticked_at, _TICK_S) if halted else 0.0, now
        for stopped in self._trails.values():
            stopped.stood_s = min(stopped.stood_s + stood_s, self._rules.standstill_max_s)
        rows = self.open_rows()
        for row in rows:
            trail = self._trails.get(row.task)
            stranded = self.lookout.silent_s(row.eject) >= self._rules.withhold_s
            if trail and row.picked and not row.sighting.overdue and (now >= trail.overdue_at or stranded):
                self._recorder.count("overdue")
                self._recorder.event("overdue", task=row.task, robot=_name(row.carrier))
                self._sight(row, overdue=True, at_eject=row.sighting.at_eject)
        wanted = {row.eject for row in rows}
        keen = {row.eject for row in rows if self._is_late(row, now)}
        silent, wake = self.lookout.step(now, wanted, keen, self._ledger.peers)
        self._test_ledger(now, needed=bool(keen) or self.lookout.misses_any(wanted))
        for eject in silent:
            self._on_silence(eject, rows)
        self._due = min(wake, now + _TICK_S)
        return self._due

    def on_plan(self) -> None:
        """Every deadline stands, and so does what the lookout knows of eject stations that still exist."""
        self.lookout.forget(self._setting.floor.removed - {row.eject for row in self.open_rows()})
        if self._survey:
            self._survey.on_plan(self._setting)

    def on_suspect(self, suspect: Suspect) -> None:
        if self._setting.floor.has(suspect.eject):
            self.lookout.watch(suspect.eject, suspect.silent_s)

    def on_heard(self, eject: NodeId, now: float) -> None:
        if self.lookout.heard(eject):
            self._ask(eject, now)  # it may not be back for long
            self._withhold(eject, False)
            for row in self.open_rows():
                if row.eject == eject and row.task in self._trails:
                    self._trails[row.task].absent_since = inf

    def on_report(self, eject: NodeId, life: int, report: Report, now: float) -> None:
        for task in (*report.present, *report.absent):
            row, trail = self._ledger.rows.get(task), self._trails.get(task)
            if not (row and trail and row.open and row.eject == eject) or row.void:
                continue
            if task in report.present:
                self._recorder.count("carrier_seen_waiting")
                self._trails[task] = self._trail(0.0, now)
                if row.sighting.overdue or not row.sighting.at_eject:
                    self._sight(row, overdue=False, at_eject=True)
                continue
            trail.meet(life, now)
            trail.absent_since = min(trail.absent_since, now)
            if now < trail.void_at:
                trail.answered_s = 0.0
            elif now >= max(trail.absent_since + _ABSENT_S, trail.life_since + _NEW_LIFE_S) or (
                trail.answered_s >= _NEW_LIFE_S + _RESTARTS_S
            ):
                trail.answered_s = 0.0
                self._recorder.count("token_voided")
                self._ledger.write(replace(row, void=True))

    def on_voided(self, eject: NodeId, life: int, voided: Voided, now: float) -> None:
        row = self._ledger.rows.get(voided.label.task)
        if not (row and row.open and row.eject == eject and self._is_void(row.task)):
            return
        unused = dict(voided.unused)
        unaccounted = any(other != life and unused.get(other, 0) < number for other, number in row.cleared)
        if (unaccounted or len(row.cleared) >= LIVES_MAX) and not row.rejected:
            if trail := self._trails.get(row.task):
                # A carrier that gave up just before this life began is still on its way to a dock.
                trail.meet(life, now)
                wait_s = self._drive_s(row) + self._rules.overdue_s
                if now < trail.life_since + wait_s and trail.answered_s < wait_s + _RESTARTS_S:
                    return
            self._end(row, Ending.UNCONFIRMED, "unconfirmed_eject_restarted")
        elif row.serial >> EPOCH_SHIFT <= self._ledger.head.doubt_epoch:
            self._end(row, Ending.UNCONFIRMED, "unconfirmed_ledger_damaged")
        elif row.picked:
            self._end(row, Ending.CARRIER_LOST, "carrier_lost")
        else:
            self._end(row, Ending.INDUCT_RETIRED, "induct_retired")

    def _test_ledger(self, now: float, *, needed: bool) -> None:
        if now > self._tested_at + _STALL_S:  # also after a pause of this station
            self._recorder.count("pursuit_waited_for_ledger")
            self.lookout.begin_proofs_anew()
            for trail in self._trails.values():
                trail.void_from = now + self._rules.give_up_s
        if not needed:
            self._tested_at = inf
        elif self._tested_at == inf or (now >= self._tested_at + _TICK_S and self._ledger.recommit_head()):
            self._tested_at = now

    def _on_silence(self, eject: NodeId, rows: list[Row]) -> None:
        silent_s = self.lookout.proven_s(eject)
        if self.lookout.suspected_s(eject) >= self._rules.withhold_s:
            self._withhold(eject, True)
        if silent_s >= self._rules.give_up_s + _LOST_S and self.lookout.watched_s(eject) >= _WATCHED_S:
            for row in rows:
                if row.eject != eject:
                    continue
                if row.task in self._belt:
                    self._end(row, Ending.EJECT_DOWN, "eject_down")
                elif row.task in self._trails and (row.sighting.overdue or not row.picked):
                    self._end(row, Ending.UNCONFIRMED, "unconfirmed_eject_gone")

    def _ask(self, eject: NodeId, now: float) -> None:
        late = [row for row in self.open_rows() if row.eject == eject and self._is_late(row, now)]
        tasks = [row.task for row in late if not self._is_void(row.task)]
        for first in range(0, max(1, len(tasks)), TASKS_A_MESSAGE):
            self._wire.send(eject, Inquiry(self._ledger.owner, tuple(tasks[first : first + TASKS_A_MESSAGE])))
        for row in late:
            if self._is_void(row.task):
                self._wire.send(eject, Void(self._label(row)))

    def _first_trail(self, row: Row, now: float) -> _Trail:
        if not row.picked:  # on the belt of a retired station, as far as is known
            return _Trail(now, -inf, now)
        # Overdue says nothing of how long an earlier life waited: a silent eject station makes it so early.
        return self._trail(0.0 if row.sighting.at_eject else self._drive_s(row), now)

    def _drive_s(self, row: Row) -> float:
        floor = self._setting.floor
        if not floor.has(row.eject):
            return 0.0
        speeds = (other.speed_m_s for other in self._ledger.rows.values() if other.speed_m_s)
        speed_m_s = row.speed_m_s or min(speeds, default=self._rules.slow_m_s)
        trip_s = partial(self._setting.travel.induct_s, floor.cell_of(row.eject), speed_m_s=speed_m_s)
        # The floor has no distances for a station that has been removed, so allow for a long way.
        owner = self._ledger.owner
        return trip_s(owner) if floor.has(owner) else 2 * max(map(trip_s, floor.induct_ids))

    def _trail(self, drive_s: float, now: float) -> _Trail:
        rules = self._rules
        trip_s = drive_s + 2 * self._setting.handling_s
        overdue_s = trip_s + rules.overdue_s
        late_s = max(trip_s + max(rules.grace_s, trip_s / 4), overdue_s + _ASK_AHEAD_S)
        return _Trail(now + overdue_s, now + late_s, now + rules.give_up_s)

    def _is_late(self, row: Row, now: float) -> bool:
        trail = self._trails.get(row.task)
        return trail is not None and (row.void or now >= trail.overdue_at - _ASK_AHEAD_S)

    def _is_void(self, task: str) -> bool:
        return task in self._ledger.committed and self._ledger.committed[task].void

    def _sight(self, row: Row, *, overdue: bool, at_eject: bool) -> None:
        self._ledger.write(replace(row, sighting=Sighting(row.sighting.version + 1, overdue, at_eject)))

    def _end(self, row: Row, ending: Ending, counter: str) -> None:
        self._recorder.count(counter)
        self._sequencer.end(row.task, ending)

    def _label(self, row: Row) -> Label:
        return Label(row.task, self._ledger.owner, row.eject)


def _name(robot: NodeId) -> str | None:
    return None if robot == NOBODY else name_of(robot)
