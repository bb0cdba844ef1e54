"""A *blind stand* is a first-in, first-out belt that has no head scanner, and lacks a sensor or a diverter.

Only the order of its parcels shows which one a pick gets. So the next pick waits until the last parcel is
proven to have left. The stand's *line* is its tasks that have no such proof, by serial. The first decides:

    the first task                        the stand
    waits, or is being loaded             goes on
    has a pick that no sensor has shown   waits for its delivery
    has ended, as by a cancel             *stops*, since its parcel may or may not still be there
    was saved while its barcode was open  stops, since one parcel may have been scanned twice

A stop lasts until a person has taken such parcels off, and has named the parcel at the head. That says
nothing about the parcels behind the head, so a task that has ended among those stops the stand in its turn.

The ledger's header keeps the stop, so it outlasts pruning, restarts and a lost disk. A stop is named by the
last serial that it covers. So a person's word never covers a task that has ended since they looked.

Nothing at the stand shows that a person has swapped two parcels. So it loads only a *reader*, which is a
vehicle that checks the barcode of what it has picked, unless the operator has accepted that risk.

A robot may pick as soon as a task is saved. If the parcel is still in a person's hands, a vehicle that is no
reader may get it on the next pick, as another task's. So under that risk, a stand that is filled by hand
saves a task only if its submission says that the parcel is *placed* already.
"""

from math import inf
from operator import attrgetter

from skerry.ledger.replica import Replica
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import EPOCH_SHIFT, LedgerHeader, OutcomeKind, Row
from skerry.model.ports import Belt, NodeContext
from skerry.model.real_hardware import Real
from skerry.model.requests import StandStop
from skerry.model.task_id import barcode_of

_NAMED_MAX = 8


class BlindStand:
    """Every induct station has one, since a new plan can make a blind stand of any belt."""

    def __init__(self, context: NodeContext, belt: Belt, ledger: Replica) -> None:
        self._context = context
        self._belt = belt
        self._ledger = ledger
        self._recorder = context.recorder
        self._line: list[str] | None = None  # None while the belt is no blind stand
        self._changed: set[str] = set()  # since the last review
        self.is_held = False
        """It is stopped, or waits for a delivery, as of the last review."""

    @property
    def takes_only_placed_parcels(self) -> bool:
        is_accepted = self._context.equipment.blind_stands is True
        return is_accepted and self._context.hardware.is_filled_by_hand and self._needs_proofs

    @property
    def needs_a_reader(self) -> bool:
        return self._context.equipment.blind_stands is not True and self._needs_proofs

    @property
    def _needs_proofs(self) -> bool:
        """A site at protocol level 1 goes on as it did, until its operator completes the upgrade."""
        context = self._context
        is_real = context.hardware.real is Real.VEHICLES
        return is_real and context.plan_port.protocol_level > 1 and self._belt.goes_by_order()

    @property
    def stop(self) -> StandStop | None:
        """It names no barcode that has been submitted again, since that parcel has to stay on the stand."""
        if not self._is_stopped:
            return None
        stopped_at, waiting = self._ledger.header.stand_stopped_at, set(self.waiting)
        ended = (barcode_of(row.task) for row in self._rows(self._line or []) if row.serial <= stopped_at)
        to_take_off = dict.fromkeys(barcode for barcode in ended if barcode not in waiting)
        return StandStop(stopped_at, tuple(to_take_off)[:_NAMED_MAX])

    @property
    def waiting(self) -> list[str]:
        """The barcodes that should be on the stand, from the head. It is empty for any other belt."""
        return [barcode_of(row.task) for row in self._waiting_rows()]

    @property
    def head(self) -> str | None:
        """The task for which the next pick would be made."""
        label = self._belt.head()
        return label.task if label else None

    def may_yet_stop_for(self, task: str) -> bool:
        """If so, the task's row must not be pruned."""
        row = self._ledger.rows[task]
        is_ahead = self._line is not None and row.serial > self._ledger.header.stand_stopped_at
        return (is_ahead and not _has_left(row)) or any(_may_repeat(one, row) for one in self._waiting_rows())

    def open(self) -> None:
        """At the start of an epoch, any row may have changed."""
        self._line = None
        self.review()

    def on_change(self, task: str) -> None:
        if self._line is not None:
            self._changed.add(task)

    def review(self) -> None:
        """Works the line out again, and stops the stand if that is due."""
        if not self._belt.goes_by_order():
            self._line, self.is_held = None, False
            return
        header = self._ledger.header
        line = self._rows(list(self._ledger.rows if self._line is None else {*self._line, *self._changed}))
        self._line, self._changed = [row.task for row in line], set()
        first = next(filter(self._is_open, line), None)
        doubted = [row.serial for row in line if row.serial < (first.serial if first else inf)]
        if header.has_gap or header.is_undone:  # a lost history may have had a stop, or other parcels
            doubted.append(min(header.epoch << EPOCH_SHIFT, first.serial - 1 if first else 2**63))
        if first and self._may_be_a_second_scan(first):
            doubted.append(first.serial - 1)
        self._stop_at(max(doubted, default=0))
        is_unsettled = first is not None and (first.picked or self._belt.has_diverted(first.task))
        self.is_held = self._is_stopped or is_unsettled

    def stop_now(self) -> None:
        """For a doubt that no row shows: any parcel that was saved before the head may still be there."""
        rows = self._ledger.rows.values()
        first = min((row.serial for row in rows if row.open and not row.picked), default=None)
        latest = max(self._ledger.header.horizon - 1, 0, *(row.serial for row in rows))
        if self._belt.goes_by_order():
            self._stop_at(latest if first is None else first - 1)

    def end_stop(self) -> None:
        """A person has seen the expected parcel at the head. The stand goes on once that is committed."""
        self._ledger.write_header(LedgerHeader(stand_checked_at=self._ledger.header.stand_stopped_at))
        self._recorder.event("stand_checked", head=self.head)

    @property
    def _is_stopped(self) -> bool:
        checked_at = self._ledger.committed_header.stand_checked_at
        return self._line is not None and self._ledger.header.stand_stopped_at > checked_at

    def _stop_at(self, serial: int) -> None:
        if serial > self._ledger.header.stand_stopped_at:
            self._ledger.write_header(LedgerHeader(stand_stopped_at=serial))
            remedy = "take off the parcels whose tasks have ended, and name the head with `skerry stand`"
            self._recorder.event("stand_stopped", stop=serial, remedy=remedy)

    def _waiting_rows(self) -> list[Row]:
        rows = [] if self._line is None else self._rows(list({*self._line, *self._changed}))
        return [row for row in rows if row.open and not row.picked]

    def _may_be_a_second_scan(self, row: Row) -> bool:
        attempts = self._ledger.index.attempts(barcode_of(row.task)).values()
        return any(_may_repeat(row, self._ledger.rows[task]) for task in attempts)

    def _is_open(self, row: Row) -> bool:
        """A crash may undo an outcome that is not committed, so nobody is asked to take that parcel off."""
        committed = self._ledger.committed.get(row.task)
        return committed is None or committed.open

    def _rows(self, tasks: list[str]) -> list[Row]:
        """Of those tasks, the rows that are in the line."""
        checked_at = self._ledger.committed_header.stand_checked_at
        rows = filter(None, map(self._ledger.rows.get, tasks))
        unproven = (row for row in rows if (row.open or row.serial > checked_at) and not _has_left(row))
        return sorted(unproven, key=attrgetter("serial"))


def _has_left(row: Row) -> bool:
    """Whether a delivery, a sensor or a trusted vehicle has shown that the task's own parcel was picked."""
    if row.end.kind in (OutcomeKind.DELIVERED, OutcomeKind.SUPERSEDED):  # the latter has no parcel of its own
        return True
    is_shown = ParcelEvidence.SEEN in row.evidence or row.picked_up_at > 0
    return row.picked and is_shown and not row.needs_a_sensor


def _may_repeat(row: Row, earlier: Row) -> bool:
    """Whether `earlier` has the same barcode, and had no outcome yet when `row` was saved.

    Serials and cursors come from one counter, so they give that order whatever any clock has done.
    """
    was_there = earlier.serial < row.serial < (earlier.end.cursor or inf)
    return was_there and barcode_of(earlier.task) == barcode_of(row.task)
