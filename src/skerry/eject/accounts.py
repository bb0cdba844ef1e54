"""An eject station's answers to the ledgers' questions about their parcels.

Its disk may come back old or empty, and it can't tell. The ledger records which incarnations of this station
got a permit. So when the station says that it never took a parcel, the ledger can tell whether an earlier
incarnation might have (docs/ledger.md).
"""

from math import inf

from skerry.eject.berth_queue import BerthQueue
from skerry.eject.receipt_store import ReceiptStore
from skerry.eject.unloading import Unloading
from skerry.eject.visit import LATELY_S
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import (
    Label,
    NodeContext,
)
from skerry.net.wire import messages as wired
from skerry.net.wire.messages import Wire

_EVERY_REQUEST = 2**63 - 1  # a drop that has been reported by now did not use a later one


class Accounts:
    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        receipts: ReceiptStore,
        unloading: Unloading,
        berth_queue: BerthQueue,
    ) -> None:
        self._context = context
        self._recorder = context.recorder
        self._wire = wire
        self._receipts = receipts
        self._unloading = unloading
        self._berth_queue = berth_queue
        self.lift_late_at = -inf

    def release(self, replica: NodeId, recall: wired.Recall, now: float) -> None:
        label = recall.label
        self._unloading.give_up_permits(label, now)
        self._wire.send(replica, self._unloading.released(label, recall.listed))

    def report(self, sequencer: NodeId, inquiry: wired.Inquiry, state: wired.ChuteState, now: float) -> None:
        waiting = self._unloading.waiting(now)
        waiting |= {(NOBODY, label) for _, label in waiting}
        owner, carriers = inquiry.owner, dict(zip(inquiry.tasks, inquiry.carriers, strict=False))
        present, absent, unseen = [], [], []
        for task in inquiry.tasks:
            label = Label(task, owner, self._context.me)
            if (robot := self._receipts[label].taken_from) is not None:
                self._wire.send(sequencer, self.receipt(label, robot, now))
            elif (carriers.get(task, NOBODY), label) in waiting:
                present.append(task)
            elif self._berth_queue.may_hide_a_robot(now) or self._unloading.may_await_its_turn(label, now):
                unseen.append(task)
            else:
                absent.append(task)
        is_late = now < self.lift_late_at + LATELY_S
        self._wire.send(
            sequencer, wired.Report(owner, tuple(present), tuple(absent), tuple(unseen), is_late, state)
        )

    def void(self, sequencer: NodeId, label: Label, now: float) -> None:
        if (robot := self._receipts[label].taken_from) is not None:
            self._recorder.count("void_met_receipt")
            self._wire.send(sequencer, self.receipt(label, robot, now))
            return
        if self._unloading.is_unloading(label, now):  # the ledger asks again
            return
        for robot in [robot for robot, visit in self._unloading.visits.items() if visit.label == label]:
            self._unloading.end_visit(robot, now)
        if not self._receipts[label].void:
            self._receipts.void(label, now)
            self._recorder.event("void", task=label.task)
        if doubt := self._unloading.doubts.get(label):
            doubt.told = True
        entry, forgotten = self._receipts[label], self._receipts.forgotten
        is_in_doubt = doubt is not None or entry.is_denied
        self._wire.send(sequencer, wired.Voided(label, entry.unused, is_in_doubt, forgotten))

    def account(self, label: Label, now: float) -> wired.Account:
        """A robot's word is to be checked, so this is only what the station knows by itself."""
        entry = self._receipts[label]
        is_unloading = self._unloading.is_unloading(label, now) or self._unloading.may_yet_be_seen(label)
        is_in_doubt = is_unloading or (
            label in self._unloading.doubts and not self._unloading.is_unseen(label)
        )
        if is_in_doubt or (entry.taken_from is not None and not entry.reported_by_robot):
            return wired.Account(label, (), is_unloading)
        return wired.Account(label, (*entry.unused, (self._wire.incarnation, _EVERY_REQUEST)), False)

    def receipt(self, label: Label, robot: NodeId, now: float) -> wired.Receipt:
        entry = self._receipts[label]
        account = self.account(label, now) if entry.reported_by_robot else None
        return wired.Receipt(label, robot, entry.reported_by_robot, entry.taken_at, account, entry.evidence)
