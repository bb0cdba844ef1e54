"""What an answer of "no such task" entails: no late copy may then save or change that task.

Only a ledger's owner can stop such a copy. So a mirror tells it, and for a client with no stamps it holds the
answer back until the owner agrees. The owner doesn't agree while it has a row, even one that is uncommitted.
"""

from collections.abc import Iterator
from itertools import count
from math import inf

from skerry.induct.refusals import Refusals
from skerry.induct.request_stamps import Stamps
from skerry.ledger.replica import Replica
from skerry.model.node_names import NodeId
from skerry.model.task_id import TaskId, is_barcode
from skerry.net.wire.messages import SaidUnknown, Wire

_ASK_AGAIN_S = 0.2


class Denials:
    def __init__(self, wire: Wire, own: Replica, stamps: Stamps, refusals: Refusals) -> None:
        self._wire = wire
        self._own = own
        self._stamps = stamps
        self._refusals = refusals
        self._numbers = count()
        self._awaited: set[tuple[NodeId, int]] = set()  # owners and nonces, while their requests wait

    def note(self, barcode: str) -> None:
        """Of the station's own ledger."""
        self._stamps.mark(barcode)
        self._refusals.add(barcode, self._wire.now)

    def tell_owner(self, task: TaskId) -> Iterator[bool]:
        """Yields whether the owner has agreed."""
        nonce, ask_at = self._wire.incarnation ^ next(self._numbers), -inf
        self._awaited.add(key := (task.induct, nonce))
        try:
            while True:
                if key in self._awaited and self._wire.now >= ask_at:
                    ask_at = self._wire.now + _ASK_AGAIN_S
                    self._wire.send(task.induct, SaidUnknown(False, nonce, task.barcode, task.attempt))
                yield key not in self._awaited
        finally:
            self._awaited.discard(key)

    def on_message(self, sender: NodeId, message: SaidUnknown) -> None:
        if message.is_reply:
            self._awaited.discard((sender, message.nonce))
        elif is_barcode(message.barcode):
            self.note(message.barcode)
            if self._own.recovered and self._own.index.find(message.barcode, message.attempt) is None:
                self._wire.send(sender, SaidUnknown(True, message.nonce, message.barcode, message.attempt))
