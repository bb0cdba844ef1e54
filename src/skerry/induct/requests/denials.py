"""What an answer of "no such task" entails: no late copy may then save or change that task.

Only a ledger's owner can stop such a copy. So a mirror tells it, and holds the answer back until the owner
agrees. The owner agrees once the refusal is committed, and not while it has a row, even an uncommitted one.

A 404 that has no copy to stop needs no commit, but a silent owner may have written its mirrors off, and
saved the task in a later volume. So it takes the word of the owner, or else of all the ledger's keepers.
"""

from collections.abc import Callable, Iterator
from functools import partial
from itertools import count, repeat
from math import inf

from msgspec.structs import replace

from skerry.induct.pending_requests import PendingRequests, Steps
from skerry.induct.requests.request_stamps import Stamps
from skerry.induct.roles.ledger_roles import HeldLedger
from skerry.ledger.replica import Replica
from skerry.model.node_names import NodeId, name_of
from skerry.model.task_id import TaskId, is_barcode
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.net.wire.messages import AskVolume, SaidUnknown, Wire

_ASK_AGAIN_S = 0.2
_NOT_FOUND = TaskResponse(StatusCode.NOT_FOUND)
_TOO_MANY = TaskResponse(
    StatusCode.UNAVAILABLE,
    detail="this token has had too many refusals and 404s in ten minutes, so the station can record no more",
)


class Denials:
    def __init__(self, wire: Wire, own: HeldLedger, stamps: Stamps, pending: PendingRequests) -> None:
        self._wire = wire
        self._own = own
        self._stamps = stamps
        self._pending = pending
        self._numbers = count()
        self._awaited: set[tuple[NodeId, int]] = set()  # owners and nonces, while their requests wait
        self.client_name: Callable[[], str] = str
        """The name of the token of the request that is arriving. It is empty if that has none."""

    def for_this_client(self) -> Callable[..., TaskResponse | None]:
        """`once_committed`, for the client whose request is arriving."""
        return partial(self.once_committed, client=self.client_name())

    def once_committed(
        self, refusal: TaskResponse, barcode: str, subject: str = "", client: str = ""
    ) -> TaskResponse | None:
        """Of the station's own ledger. Call it until it gives the answer that may be told.

        It stops the stamped copies that are about `barcode`, and the bare ones about `subject`, or else that.
        """
        self._stamps.mark(barcode)
        subject = subject or barcode
        if (refusals := self._own.refusals) is None:
            return None
        if not refusals.has_room(subject, client):
            return _TOO_MANY
        return refusal if refusals.commit(subject, self._wire.now, client) else None

    def may_include(self, subject: str) -> bool:
        return self._own.refusals is None or self._own.refusals.may_include(subject)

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

    def ask_about_volume(self, ledger: Replica) -> Iterator[bool]:
        """Yields whether this mirror is known to be in the ledger's latest volume."""
        nonce, ask_at = self._wire.incarnation ^ next(self._numbers), -inf
        owner, keepers = (ledger.owner, nonce), {(keeper, nonce) for keeper in ledger.keepers}
        self._awaited |= {owner, *keepers}
        try:
            while owner in self._awaited and keepers & self._awaited:
                if self._wire.now >= ask_at:
                    for node, _ in (owner, *(sorted(keepers & self._awaited) if ask_at > -inf else ())):
                        self._wire.send(node, AskVolume(False, nonce, ledger.owner, ledger.installed.volume))
                    ask_at = self._wire.now + _ASK_AGAIN_S
                yield False
            yield from repeat(True)
        finally:
            self._awaited -= {owner, *keepers}

    def on_message(self, sender: NodeId, message: SaidUnknown | AskVolume) -> None:
        if message.is_reply:
            self._awaited.discard((sender, message.nonce))
        elif isinstance(message, AskVolume):
            if self._own.intake is not None and self._own.ledger.installed.volume <= message.volume:
                self._wire.send(sender, replace(message, is_reply=True))
        elif is_barcode(message.barcode):
            self._pending.start(self._agree(sender, message), self._wire.now + _ASK_AGAIN_S)

    def _agree(self, mirror: NodeId, said: SaidUnknown) -> Steps:
        while not (answer := self.once_committed(_NOT_FOUND, said.barcode, client=name_of(mirror))):
            yield
        if answer is _NOT_FOUND and self._own.ledger.index.look_up(said.barcode, said.attempt) is None:
            self._wire.send(mirror, replace(said, is_reply=True))
