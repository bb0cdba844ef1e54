"""The handshake that compares two nodes' plans, and brings the one that is behind up to date.

A channel's key is derived from the plan, so a packet from a node on any other plan fails its tag, and comes
here. Nodes that agree never use this module.

    behind (version 3)                        ahead (version 5)
    any packet                  ------>
                                <------       Stamp(5)
    Fetch(offset 0)             ------>
                                <------       Piece, and so on to the end

If the node that is ahead speaks first, it gets `Stamp(3)` and answers with its own. There are no timers: each
datagram answers another, and after a loss the node's next packet resumes the transfer where it stopped.

These datagrams are not authenticated, because the two ends may share no key yet. They need not be: a plan
is believed only for its signature. They go to where a datagram came from, since an old plan may not have
the other's address.
"""

from msgspec import DecodeError, Struct, msgpack

from skerry import __version__
from skerry.hub.errors import BadInput
from skerry.hub.names import NOBODY, NodeId, name_of
from skerry.hub.ports import Datagram, Recorder
from skerry.plan.change import check_succession
from skerry.plan.record import SignedPlan, digest_of

PROTOCOL = 1
"""Of the dock link and the wire. Releases that share it can run side by side."""

_MARK = b"\xff\xffplan"  # a channel's packet begins with its sender, which is never NOBODY
_PIECE_BYTES = 1024
_PLAN_BYTES_MAX = 1 << 21
_DOWNLOADS_MAX = 4
_REMEMBERED_MAX = 4096


class Stamp(Struct, frozen=True, array_like=True, tag=1):
    site: str
    node: NodeId  # NOBODY for an operator's command
    version: int
    digest: bytes
    protocol: int
    release: str
    is_reply: bool


class Fetch(Struct, frozen=True, array_like=True, tag=2):
    digest: bytes
    offset: int


class Piece(Struct, frozen=True, array_like=True, tag=3):
    digest: bytes
    offset: int
    data: bytes
    last: bool


Message = Stamp | Fetch | Piece

_DECODER: msgpack.Decoder[Message] = msgpack.Decoder(Message)


class PlanChanged(Exception):
    """Ends a node's incarnation. Its driver starts the next one with this plan."""

    def __init__(self, plan: SignedPlan) -> None:
        self.plan = plan


class Downloads:
    """Plans that are being fetched, by their digests."""

    def __init__(self) -> None:
        self._partial: dict[bytes, bytearray] = {}

    def resume(self, digest: bytes) -> Fetch:
        if digest not in self._partial and len(self._partial) >= _DOWNLOADS_MAX:
            del self._partial[min(self._partial, key=lambda other: len(self._partial[other]))]
        return Fetch(digest, len(self._partial.setdefault(digest, bytearray())))

    def add(self, piece: Piece) -> Fetch | bytes | None:
        """The next request, or the whole plan, or None for a piece that is of no use."""
        data = self._partial.get(piece.digest)
        if data is None or piece.offset != len(data) or not piece.data:
            return None
        data += piece.data
        if not piece.last and len(data) < _PLAN_BYTES_MAX:
            return Fetch(piece.digest, len(data))
        del self._partial[piece.digest]
        return bytes(data) if digest_of(bytes(data)) == piece.digest else None


class PlanExchange:
    """A node's `Membership` port."""

    def __init__(self, me: NodeId, signed: SignedPlan, recorder: Recorder) -> None:
        self.binding = bytes([PROTOCOL]) + signed.digest
        self.has = signed.plan.has
        self._me = me
        self._signed = signed
        self._recorder = recorder
        self._downloads = Downloads()
        self._refused: set[bytes] = set()
        self._reported: set[str] = set()

    def on_unauthentic(self, packet: bytes) -> bool:
        if not isinstance(packet, Datagram):
            return False
        match decode(packet):
            case Stamp() as stamp:
                self._compare(stamp, packet)
            case Fetch() as fetch:
                if piece := piece_of(self._signed, fetch):
                    packet.reply(encode(piece))
            case Piece() as piece:
                outcome = self._downloads.add(piece)
                if isinstance(outcome, Fetch):
                    packet.reply(encode(outcome))
                elif outcome:
                    self._adopt(outcome)
            case None:
                if not packet.startswith(_MARK):
                    packet.reply(encode(stamp_of(self._signed, self._me, is_reply=False)))
                return False
        return True

    def _compare(self, theirs: Stamp, packet: Datagram) -> None:
        mine = self._signed
        if not theirs.is_reply:
            packet.reply(encode(stamp_of(mine, self._me, is_reply=True)))
        if theirs.site == mine.site and theirs.version > mine.version and theirs.digest not in self._refused:
            packet.reply(encode(self._downloads.resume(theirs.digest)))
        if not 0 <= theirs.node < NOBODY:
            return
        peer = name_of(theirs.node)
        if theirs.site != mine.site:
            difference = f"{peer} belongs to site {theirs.site[:32]}, and this is site {mine.site}"
            self._report(
                "peer_of_other_site", difference, "stop it, or give the two sites separate addresses"
            )
        elif theirs.protocol != PROTOCOL:
            difference = f"{peer} speaks protocol {theirs.protocol}, and this node speaks {PROTOCOL}"
            self._report("peer_of_other_protocol", difference, "run the same release of Skerry on both")
        elif theirs.version == mine.version and theirs.digest != mine.digest:
            difference = f"{peer} holds another plan that is also version {mine.version}"
            self._report("peer_on_rival_plan", difference, "run `skerry plan apply`, to replace both")
        elif theirs.version < mine.version:
            self._recorder.count("peer_on_older_plan")

    def _adopt(self, data: bytes) -> None:
        try:
            signed = SignedPlan.read(data, self._signed.site)
            if signed.version <= self._signed.version:
                raise BadInput(f"is version {signed.version}, no newer than {self._signed.version}")
            check_succession(self._signed.plan, signed.plan)
        except BadInput as error:
            if len(self._refused) < _REMEMBERED_MAX:
                self._refused.add(digest_of(data))
            remedy = "run `skerry plan apply` while this node can be reached"
            self._report("plan_refused", f"a peer's plan: {error}", remedy)
        else:
            self._recorder.count("plan_fetched")
            raise PlanChanged(signed)

    def _report(self, ev: str, difference: str, remedy: str) -> None:
        self._recorder.count(ev)
        if difference not in self._reported and len(self._reported) < _REMEMBERED_MAX:
            self._reported.add(difference)
            self._recorder.event(ev, difference=difference, remedy=remedy)


def stamp_of(signed: SignedPlan, node: NodeId, *, is_reply: bool) -> Stamp:
    return Stamp(signed.site, node, signed.version, signed.digest, PROTOCOL, __version__, is_reply)


def piece_of(signed: SignedPlan, fetch: Fetch) -> Piece | None:
    if fetch.digest != signed.digest or not 0 <= fetch.offset < len(signed.data):
        return None
    end = fetch.offset + _PIECE_BYTES
    return Piece(signed.digest, fetch.offset, signed.data[fetch.offset : end], end >= len(signed.data))


def encode(message: Message) -> bytes:
    return _MARK + msgpack.encode(message)


def decode(datagram: bytes) -> Message | None:
    try:
        return _DECODER.decode(datagram[len(_MARK) :]) if datagram.startswith(_MARK) else None
    except (DecodeError, UnicodeDecodeError):
        return None
