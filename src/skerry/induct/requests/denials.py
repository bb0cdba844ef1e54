"""What an answer of "no such task" entails: no late copy may then save or change that task.

Only a ledger's owner can stop such a copy. So a mirror tells it, and holds the answer back until the owner
agrees. The owner agrees once the refusal is committed, and not while it has a row, even an uncommitted one.
"""

from collections.abc import Iterator
from itertools import count
from math import inf

from skerry.induct.pending_requests import PendingRequests, Steps
from skerry.induct.requests.request_stamps import Stamps
from skerry.induct.roles.ledger_roles import HeldLedger
from skerry.model.node_names import NodeId
from skerry.model.task_id import TaskId, is_barcode
from skerry.net.wire.messages import SaidUnknown, Wire

_ASK_AGAIN_S = 0.2
_ROUND_TRIPS = 4  # twice what an agreement takes


class Denials:
    def __init__(self, wire: Wire, own: HeldLedger, stamps: Stamps, pending: PendingRequests) -> None:
        self._wire = wire
        self._own = own
        self._stamps = stamps
        self._pending = pending
        self._numbers = count()
        self._awaited: set[tuple[NodeId, int]] = set()  # owners and nonces, while their requests wait

    def note(self, barcode: str, subject: str | None = None) -> bool:
        """Of the station's own ledger. Call it until it says that the refusal may be told."""
        self._stamps.mark(barcode)
        refusals = self._own.refusals
        return refusals is not None and refusals.commit(subject or barcode, self._wire.now)

    def may_include(self, subject: str) -> bool:
        return self._own.refusals is None or self._own.refusals.may_include(subject)

    @property
    def patience_s(self) -> float:
        """For an owner's agreement. It is asked three times, and then has a refusal to commit."""
        return 2.5 * _ASK_AGAIN_S + _ROUND_TRIPS * self._wire.round_trips.longest_s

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
            self._pending.start(self._agree(sender, message), self._wire.now + _ASK_AGAIN_S)

    def _agree(self, mirror: NodeId, said: SaidUnknown) -> Steps:
        while not self.note(said.barcode):
            yield
        if self._own.ledger.index.look_up(said.barcode, said.attempt) is None:
            self._wire.send(mirror, SaidUnknown(True, said.nonce, said.barcode, said.attempt))
