"""Corrects a belt's own list of parcels by the ledger when the station starts, since the list may be old."""

from collections.abc import Container

from skerry.ledger.evacuation import was_open_when_evacuated
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import EPOCH_SHIFT, OutcomeKind
from skerry.model.node_names import NodeId
from skerry.model.ports import Belt, Recorder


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
    if ledger.header.evacuated_epoch >= max(ledger.header.horizon >> EPOCH_SHIFT, 1):
        _divert_unlisted(belt, ledger)


def _divert_unlisted(belt: Belt, ledger: Replica) -> None:
    """The list may lack a parcel that an evacuation has cancelled, and no open row now puts it back."""
    listed = {label.task for label in (*belt.scan(), *belt.in_doubt())}
    for task, row in ledger.rows.items():
        is_cancelled = not row.open and was_open_when_evacuated(row, ledger.header)
        if is_cancelled and not (task in listed or belt.has_diverted(task)):
            belt.divert(task)


def _ledger_knows_better(belt: Belt, ledger: Replica, task: str, robot: NodeId) -> bool:
    """An old list may have a loading that has been called off, or even given to another. Or the belt may
    have needed the roll call to learn of one that the ledger has, which `Loadings.resume` then takes up."""
    if (row := ledger.rows.get(task)) is None:
        return False
    is_to_be_resumed = row.open and not row.picked and belt.had_forgotten(task)
    never_started = row.call_offs or row.end.kind is OutcomeKind.CANCELLED  # as by an evacuation
    if not (is_to_be_resumed if row.carrier == robot else never_started):
        return False
    return bool(ledger.peers) and row.serial >> EPOCH_SHIFT > ledger.header.doubt_epoch
