"""Corrects a belt's own list of parcels by the ledger when the station starts, since the list may be old."""

from collections.abc import Container, Iterable
from operator import attrgetter

from skerry.ledger.evacuation import was_open_when_evacuated
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import EPOCH_SHIFT, OutcomeKind, Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Belt, Recorder

_LATEST = 64
_IN_LINE_MAX = 2048  # fewer than a belt remembers, or each start would repeat the oldest


def correct_belt_list(belt: Belt, ledger: Replica, followed: Container[str], recorder: Recorder) -> None:
    """`followed` are the tasks whose loadings this incarnation has had in doubt all along."""
    for label in (*belt.scan(), *belt.in_doubt()):
        serial, row = belt.serial_of(label.task), ledger.rows.get(label.task)
        if row is None and serial is not None and serial < ledger.header.horizon:
            recorder.count("belt_listed_a_pruned_task")
            belt.divert(label.task)
    for label, robot in belt.in_doubt().items():
        if label.task not in followed and _ledger_knows_better(belt, ledger, label.task, robot):
            belt.call_off(label.task)
    rows = filter(None, (ledger.rows.get(label.task) for label in belt.scan()))
    belt.close_all_but({row.task for row in rows if row.carrier != NOBODY})
    for row in filter(has_ended_on_the_belt, ledger.rows.values()):
        if row.void and row.carrier != NOBODY and not belt.has_handed_over(row.task):
            belt.beware_of(row.carrier)


def forgotten_diversions(belt: Belt, ledger: Replica, *, is_fifo: bool) -> set[str]:
    """The tasks that have ended on the belt, and whose parcels may be there though its list lacks them.

    A first-in, first-out belt keeps such a parcel until those ahead of it have left. Any other diverts it at
    once, so only the latest can be left, and those that an evacuation has cancelled.
    """
    rows = ledger.rows.values()
    ended = sorted(filter(has_ended_on_the_belt, rows), key=attrgetter("position"))
    if is_fifo:
        last_loaded = max((row.serial for row in rows if row.picked), default=0)
        unsure = [row for row in ended if row.serial > last_loaded][-_IN_LINE_MAX:]
    else:
        unsure = ended[-_LATEST:] + [row for row in ended if was_open_when_evacuated(row, ledger.header)]
    unlisted = {row.task for row in unsure} - {label.task for label in belt.scan()}
    return {task for task in unlisted if not (belt.has_diverted(task) or belt.has_handed_over(task))}


def unaccounted_for(tasks: Iterable[str], belt: Belt | None, ledger: Replica) -> list[str]:
    """Those that wait by the word of a ledger which says `lost`, though the lost history may have loaded
    them. The belt's list may be just as old, so only a scanner shows that a parcel is still there.
    A retired station's ledger has no belt."""
    if not ledger.header.has_gap:
        return []
    seen = belt.scanned() if belt else set()
    return [
        row.task
        for row in filter(None, map(ledger.rows.get, tasks))
        if row.open
        and not (row.picked or row.task in seen)
        and (row.adopted or row.serial >> EPOCH_SHIFT <= ledger.header.doubt_epoch)
    ]


def has_ended_on_the_belt(row: Row) -> bool:
    return not (row.open or row.picked or row.end.kind is OutcomeKind.SUPERSEDED)


def _ledger_knows_better(belt: Belt, ledger: Replica, task: str, robot: NodeId) -> bool:
    """An old list may have a loading that has been called off, or even given to another. Or the belt may
    have needed the roll call to learn of one that the ledger has, which `Loadings.resume` then takes up."""
    if (row := ledger.rows.get(task)) is None:
        return False
    if row.loading > belt.number_of(task) and not belt.had_forgotten(task):
        return True
    is_to_be_resumed = row.open and not row.picked and belt.had_forgotten(task)
    never_started = row.call_offs or row.end.kind is OutcomeKind.CANCELLED  # as by an evacuation
    if not (is_to_be_resumed if row.carrier == robot else never_started):
        return False
    return bool(ledger.peers) and row.serial >> EPOCH_SHIFT > ledger.header.doubt_epoch
