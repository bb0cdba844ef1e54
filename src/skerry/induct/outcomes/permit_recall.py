"""Takes unused permits back from chutes, so that a parcel can go down another (`model/permits.py`).

A client's redirect of a parcel that is on its way needs that too. The sequencer writes the new route as
*proposed*, which closes the old one: no chute gets a permit meanwhile. Once a value with the proposal and no
holder is committed, no permit for the old route can be used any more, and any replica opens the new one.

A row can release only the permits that it lists, and a release may overtake its request. So each replica
remembers the releases that it has heard, and applies them again whenever the row changes.
"""

from collections.abc import Callable, Generator
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from skerry.ledger.replica import Replica
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.permits import INCARNATIONS_MAX, UnloadPermits
from skerry.model.ports import Label, Recorder
from skerry.net.wire.messages import Recall, Released, Wire

_SILENT_S = 1.0
_ASK_S = 0.1
_LATELY_S = 2.0
_INCARNATIONS_KEPT = 16


class _Release(NamedTuple):
    unused: UnloadPermits = ()
    is_denied: bool = False

    def join(self, later: "_Release") -> "_Release":
        latest = dict(self.unused)
        for incarnation, number in later.unused:
            latest[incarnation] = max(number, latest.pop(incarnation, 0))
        return _Release(tuple(latest.items())[-_INCARNATIONS_KEPT:], self.is_denied or later.is_denied)


class PermitRecall:
    """For one ledger. Its generators must not be resumed once the task's row has gone."""

    def __init__(self, wire: Wire, ledger: Replica, recorder: Recorder) -> None:
        self._wire = wire
        self._ledger = ledger
        self._recorder = recorder
        self._refused_at: dict[Label, float] = {}  # when each has lately kept a permit that it was asked for
        self._releases: dict[str, dict[NodeId, _Release]] = {}  # by task, while that is deliverable

    def on_released(self, released: Released, now: float) -> None:
        label = released.label
        self._refused_at = {old: at for old, at in self._refused_at.items() if now < at + _LATELY_S}
        if self._ledger.recovered and (row := self._ledger.rows.get(label.task)):
            row = self.release(row, label.eject, released.unused, is_denied=released.is_denied)
            asked_about = tuple(permit for permit in row.permits if permit in released.listed)
            if (
                len(released.listed) >= INCARNATIONS_MAX
                or label.eject in replace(row, permits=asked_about).holders
            ):
                self._refused_at[label] = now

    def release(self, row: Row, chute: NodeId, unused: UnloadPermits, *, is_denied: bool) -> Row:
        release = _Release(unused, is_denied)
        if unused and row.deliverable:
            heard = self._releases.setdefault(row.task, {})
            heard[chute] = heard.get(chute, _Release()).join(release)
        return self._apply(row, chute, release)

    def on_change(self, task: str) -> None:
        if task not in self._releases:
            return
        if (row := self._ledger.rows.get(task)) and self._ledger.recovered:
            for chute, release in self._releases[task].items():
                row = self._apply(row, chute, release)
        if not (row and row.deliverable):
            del self._releases[task]

    def _apply(self, row: Row, chute: NodeId, release: _Release) -> Row:
        if (later := row.with_released(chute, release.unused)) != row:
            self._recorder.count("permit_released")
            later = (
                replace(later, evidence=row.evidence | ParcelEvidence.DENIED) if release.is_denied else later
            )
            self._ledger.write(later)
        return later

    def recall(self, task: str, keeper: NodeId = NOBODY) -> Generator[None, None, bool]:
        """Asks every holder but `keeper` to release its permits. False if one of them stays silent."""
        wire, since, ask_at = self._wire, self._wire.now, -inf
        while True:
            holders = sorted(self._ledger.rows[task].holders - {keeper})
            labels = (Label(task, self._ledger.owner, chute) for chute in holders)
            silent = [label for label in labels if self._refused_at.get(label, -inf) <= since]
            if not silent or wire.now >= since + _SILENT_S:
                return not silent
            if wire.now >= ask_at:
                ask_at = wire.now + _ASK_S
                for label in silent:
                    wire.send(label.eject, Recall(label, self._ledger.rows[task].permits))
            yield

    def is_refused(self, row: Row, chute: NodeId) -> bool:
        """For a caller that asks about once a second: the chute is a holder, and has just said so again."""
        if chute not in row.holders:
            return False
        label = Label(row.task, self._ledger.owner, chute)
        self._wire.send(chute, Recall(label, row.permits))
        return self._wire.now < self._refused_at.get(label, -inf) + _LATELY_S

    def open_if_free(self, task: str) -> None:
        row, committed = self._ledger.rows.get(task), self._ledger.committed.get(task)
        if (
            row
            and row.proposed
            and committed
            and committed.proposed == row.proposed
            and committed.is_free_to_change
        ):
            self._recorder.count("parcel_redirected_on_its_way")
            self._ledger.write(row.with_late_route(replace(row.proposed, requires=row.requires)))

    def open_proposed_route(self, task: str) -> Generator[None, None, bool]:
        """Ends once the route is open, or can't be opened. False if a silent holder is the reason."""
        return self._open(task, lambda row: bool(row.proposed) and row.open, self.open_if_free)

    def open_next_round(self, task: str) -> Generator[None, None, bool]:
        """Likewise, for a row whose round of permits is closed."""
        return self._open(task, lambda row: row.is_between_rounds and row.deliverable, self._clear_if_free)

    def _clear_if_free(self, task: str) -> None:
        row, committed = self._ledger.rows[task], self._ledger.committed.get(task)
        if committed and committed.permit_round == row.permit_round and not committed.holders:
            self._recorder.count("permit_round_opened")
            self._ledger.write(row.in_next_round())

    def _open(
        self, task: str, is_closed: Callable[[Row], bool], open_if_free: Callable[[str], None]
    ) -> Generator[None, None, bool]:
        ledger = self._ledger
        ledger.hasten(task)
        while is_closed(row := ledger.rows[task]) and not row.void:
            open_if_free(task)
            if ledger.rows[task].holders:
                has_answered = yield from self.recall(task)
                if ledger.rows[task].holders:
                    return has_answered
            yield
        return True
