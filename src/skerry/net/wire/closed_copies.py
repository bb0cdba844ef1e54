"""Between a station that keeps a closed copy of a ledger, retired or not, and that ledger's sequencer."""

from msgspec import Struct

from skerry.model.node_names import NodeId
from skerry.net.wire.replication import Ballot, FetchRows, ReplicaStatus, RowPage


class _About(Struct, frozen=True, array_like=True):
    owner: NodeId  # the station whose ledger it is


class ClosedOffer(_About, frozen=True, tag=114):
    """The sender has this copy on its disk, and takes no further part in that volume."""

    status: ReplicaStatus
    nonce: int = 0  # of the `AskClosed` that it answers, if any


class AskClosed(_About, frozen=True, tag=115):
    volume: int
    nonce: int


class FetchClosed(_About, frozen=True, tag=116):
    fetch: FetchRows  # its ballot names the copy


class ClosedPage(_About, frozen=True, tag=117):
    page: RowPage


class ClosedTaken(_About, frozen=True, tag=118):
    """The copy need not be offered again."""

    ballot: Ballot


ClosedMessage = ClosedOffer | AskClosed | FetchClosed | ClosedPage | ClosedTaken
