"""What the replicas of one ledger say to each other. docs/ledger.md describes the protocol.

Whoever wants something repeats its request, so any of these messages may be lost.
"""

from enum import IntEnum
from typing import NamedTuple

from msgspec import Struct

from skerry.model.ledger_rows import LedgerHeader, Row
from skerry.model.node_names import NodeId

BALLOTS_A_VOLUME = 1 << 48


class Ballot(NamedTuple):
    """Names one attempt to form a generation. The incarnation makes it unique whatever disks forget."""

    number: int = 0
    incarnation: int = 0

    @property
    def volume(self) -> int:
        """The highest part of its number (`ledger/volumes.py`)."""
        return self.number // BALLOTS_A_VOLUME


NO_BALLOT = Ballot()


class Generation(Struct, frozen=True, array_like=True):
    """The stations that hold a ledger. While they change, a *joint* generation names the old ones too."""

    ballot: Ballot
    replicas: tuple[NodeId, ...]  # the first is the sequencer
    previous: tuple[NodeId, ...] = ()

    @property
    def groups(self) -> tuple[tuple[NodeId, ...], ...]:
        """Every quorum has to be reached in each of these."""
        return (self.replicas, self.previous) if self.previous else (self.replicas,)

    @property
    def members(self) -> tuple[NodeId, ...]:
        return tuple(dict.fromkeys(self.replicas + self.previous))


class DiskVersion(NamedTuple):
    """How far a replica's disk has come. One that is behind what others saw of it has gone back in time."""

    generation_number: int = 0
    commits: int = 0


class ReplicaStatus(Struct, frozen=True, array_like=True):
    """What a replica tells the proposer of a new generation about its disk."""

    generation: Generation | None  # the latest that it knows of
    installed: Ballot  # the generation that its rows belong to
    first_promise: Ballot  # its disk knows nothing of the generations before this one
    recovered: bool  # it has installed a generation since it started, so its disk is certainly not old
    version: DiskVersion
    seen: dict[NodeId, DiskVersion]  # of the other replicas
    write_offs_served: int = 0  # how many it knew of when it last worked in a generation
    committed_upto: int = 0  # the serials and cursors in its rows are committed up to this number
    newcomers: frozenset[NodeId] = frozenset()  # a recovery has waited for them to tell of a later generation
    # Its `committed_upto` may then be a migration's guess, and two of three replicas may have been a quorum.
    is_from_earlier_release: bool = False
    is_restored: bool = False  # its disk is a copy, and it has installed no generation since it found that


class Checkpoint(Struct, frozen=True, array_like=True):
    """A committed row, without its salt, and its place among the commits (`ledger/checkpoints.py`)."""

    epoch: int
    highest_number: int  # of the serials and cursors that were committed by then
    ballot: Ballot  # of its generation
    count: int  # rises within a generation; 0 if the row is only the highest of its initial state
    row: Row | None  # None if the commit was the header's
    drain_version: int
    turn: int  # rises when the loss of a later volume is accepted, whose checkpoints would else stay for ever

    def follows(self, other: "Checkpoint | None") -> bool:
        return other is None or self._place() > other._place()

    def _place(self) -> tuple[int, ...]:
        numbers = self.turn, self.ballot.volume, self.epoch, self.highest_number
        return *numbers, self.count > 0, *self.ballot, self.count


Position = tuple[int, int]
"""A row's place in a transfer: its serial and a hash of its task."""


class _Message(Struct, frozen=True, array_like=True):
    pass


class Hello(_Message, frozen=True, tag=50):
    """From a station that has started, or that has had no answer from this one."""


class HelloReply(_Message, frozen=True, tag=51):
    knows_your_ledger: bool
    has_told_you_all: bool = True  # the greeter has echoed every drain and retirement that this one knows of
    has_own_ledger: bool = False
    has_history: bool = False  # and that ledger has not had to begin again from nothing


class _About(_Message, frozen=True):
    owner: NodeId  # the station whose ledger it is


class Poll(_About, frozen=True, tag=52):
    nonce: int = 0
    outside: Ballot = NO_BALLOT  # the sender is outside this generation, and asks the addressee to propose


class Polled(_About, frozen=True, tag=53):
    """Answers a poll. It is also sent to a replica that is behind, and to refuse a ballot."""

    generation: Generation | None
    promised: Ballot
    busy: bool  # another proposer's change of generation is under way
    nonce: int = 0
    refused: Ballot = NO_BALLOT
    working: bool = False  # the sender works in that generation, which can commit without the addressee


class Prepare(_About, frozen=True, tag=54):
    ballot: Ballot
    incarnation: int  # of the addressee: after a restart it must not take this for a new request
    confirming: bool
    sent_at: float = 0.0  # on the proposer's clock


class Promise(_About, frozen=True, tag=55):
    ballot: Ballot
    confirming: bool
    status: ReplicaStatus
    asked_at: float = 0.0  # echoed


class Install(_About, frozen=True, tag=56):
    """The generation has been formed: fetch its initial state from the sender."""

    generation: Generation


class FetchRows(_About, frozen=True, tag=57):
    """Asks for the rows in a range, unless they are the same as the asker's own."""

    ballot: Ballot
    initial: bool  # the new generation's initial state, and not the addressee's own
    after: Position
    upto: Position
    digest: int
    narrow: bool  # if they differ, only say so
    shorter: tuple[tuple[Position, int], ...] = ()  # or, if one of these ends and digests fits, send the rest


class RowPage(_About, frozen=True, tag=58):
    """All the rows in a range. Without `rows`, it says whether the asker's are the same."""

    ballot: Ballot
    initial: bool
    header: LedgerHeader
    after: Position
    upto: Position
    rows: tuple[Row, ...] | None
    same: bool = False
    more: bool = False  # the next page has been sent as well


class Purpose(IntEnum):
    REQUEST = 0  # the reply is to have the same rows, as they are on the receiver's disk
    REPLY = 1
    COMMITTED = 2  # these values are committed; there is no reply


class Replicate(_About, frozen=True, tag=59):
    """Rows and a header that are on the sender's disk, in one generation."""

    ballot: Ballot
    purpose: Purpose
    version: DiskVersion
    header: LedgerHeader
    rows: tuple[Row, ...]
    probe: int = 0  # echoed
    asks: tuple[str, ...] = ()  # further rows that the reply is to have, if they exist
    # No message has both, and the largest has no byte to spare for another field.
    seen_or_predecessors: dict[NodeId, DiskVersion] | tuple[int, ...] = ()
    committed_upto: int = 0  # every serial and cursor up to this number is committed

    @property
    def seen(self) -> dict[NodeId, DiskVersion]:
        """With commits: how far the other replicas' disks have come."""
        return self.seen_or_predecessors if isinstance(self.seen_or_predecessors, dict) else {}

    @property
    def predecessors(self) -> tuple[int, ...]:
        """With unsaved rows: for each row, a serial or 0 (`ledger/save_order.py`)."""
        return self.seen_or_predecessors if isinstance(self.seen_or_predecessors, tuple) else ()


class Compare(_About, frozen=True, tag=68):
    """Asks a member of the same generation for its present rows, in one round of read repair."""

    round: int
    fetch: FetchRows


class Compared(_About, frozen=True, tag=69):
    round: int
    page: RowPage


class KeepCheckpoint(_About, frozen=True, tag=70):
    """To an eject station: store this unless you have a later one, and say which you have."""

    checkpoint: Checkpoint | None


class KeptCheckpoint(_About, frozen=True, tag=71):
    asker: int  # its incarnation
    checkpoint: Checkpoint | None


ReplicaMessage = (
    Poll | Polled | Prepare | Promise | Install | FetchRows | RowPage | Replicate | Compare | Compared
)
LedgerMessage = Hello | HelloReply | KeepCheckpoint | KeptCheckpoint | ReplicaMessage


def is_answer(message: ReplicaMessage) -> bool:
    """It shows that its sender hears the addressee."""
    if isinstance(message, Replicate):
        return message.purpose is Purpose.REPLY
    return not isinstance(message, Poll | Compare)
