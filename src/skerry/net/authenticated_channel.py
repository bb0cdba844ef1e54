"""Authentic, fresh messages over a dock link or the wire, with no shared clock and nothing on disk.

A packet names its sender and addressee and ends in a keyed BLAKE2b tag. That stops forgery; tickets stop
replay. The receiver gives each sender a random *ticket*, and accepts each of the sender's counters once
under it. A packet with any other ticket only earns a *challenge* that offers a new one, upon which a
living sender repeats the message, if it is recent. A receiver that restarts has forgotten its
tickets, so nothing recorded earlier is of use.

Every start of a node is a new *incarnation*, a random number, and a ticket is bound to the incarnation that
first used it. So once a message from a new incarnation has been accepted, no straggler from an earlier one
ever is. The ledger's recovery from a lost disk rests on that.

An earlier incarnation that is still running is a second copy of the node. A station never goes back to an
incarnation that it has seen superseded: it tells that copy to stop, and the copy raises `MustStop`. A robot
only reports a second copy of a station, since it may have met the two in the wrong order, and no robot may
stop a station. Nor may one stolen key of an eject station stop any node. So a copy stops at the word of an
induct station, or of two eject stations. If one eject station is all that the site has besides, a copy that
it has *disowned* only serves no client until that station hears it again.

On a site each pair of nodes has a key of its own, so no node can speak as another. The key is also derived
from the plan, so only nodes that hold the same one understand each other.

A packet between two stations also measures their round trip (`round_trips.py`), if it has room.
"""

import struct
from collections.abc import Callable
from hashlib import blake2b
from hmac import compare_digest
from math import inf
from typing import Generic, NamedTuple, TypeVar

from msgspec import DecodeError
from msgspec.msgpack import Decoder, Encoder

from skerry.model.errors import MustStop
from skerry.model.formats import FORMAT
from skerry.model.node_names import Kind, NodeId, name_of
from skerry.model.ports import WIRE_MTU, Link, NodeContext
from skerry.net.round_trips import STAMPS, RoundTrips

M = TypeVar("M")

_HEADER = struct.Struct("<HHBBQQQ")  # sender, addressee, format, kind, incarnation, ticket, counter
_MESSAGE, _CHALLENGE, _SUPERSEDED = range(3)  # the incarnation in the last two kinds is the addressee's
_STAMPED = 0x80  # added to the kind: stamps follow the header
_SUPERSEDED_KEPT = 4
_TAG_BYTES = 16
_WINDOW = 64  # how far a packet may be overtaken
_ALL_SEEN = (1 << 64) - 1
_REPEAT_S = 1.0
_LATE_CHUTES = 5  # fewer may have been paused, which a chute can't tell
_COMPLAIN_EVERY_S = 60.0
_NO_TICKET = 0
_FIRST_INDUCT, _FIRST_EJECT = int(Kind.INDUCT), int(Kind.EJECT)
_encode = Encoder().encode

BODY_BYTES = WIRE_MTU - _HEADER.size - _TAG_BYTES

_Opened = tuple[NodeId, int, bytes] | None
"""The sender, incarnation and body of a packet that is accepted."""


class Received(NamedTuple, Generic[M]):
    sender: NodeId
    incarnation: int
    message: M


class _Peer:
    def __init__(self) -> None:
        self.theirs = _NO_TICKET  # what we show when we send
        self.theirs_since = 0  # the messages after this counter have shown it
        self.ours = _NO_TICKET  # what we accept
        self.offer = _NO_TICKET  # replaces `ours` when it is first shown
        self.incarnation = 0
        self.superseded: tuple[int, ...] = ()  # its earlier incarnations
        self.highest = 0
        self.seen = 0  # bit k: counter `highest - k` has been accepted
        self.mac: blake2b | None = None  # once it has been heard under the present plan

    def is_first_time(self, counter: int) -> bool:
        if counter > self.highest:
            ahead = counter - self.highest
            self.seen = (self.seen & _ALL_SEEN >> ahead) << ahead | 1 if ahead < _WINDOW else 1
            self.highest = counter
            return True
        behind = self.highest - counter
        if behind >= _WINDOW or self.seen >> behind & 1:
            return False
        bit = 1
        self.seen |= bit << behind
        return True


class Packets:
    """A channel without its types of message. `name` keys the tags and prefixes the counters. `peers` bounds
    the tickets and messages remembered."""

    def __init__(self, context: NodeContext, link: Link, name: str, peers: int) -> None:
        self._context = context
        self._me = context.me
        self._is_induct = _FIRST_INDUCT <= context.me < _FIRST_EJECT
        self._random = context.random
        self._recorder = context.recorder
        self._link = link
        self._name = name
        self._plan_port = context.plan_port
        self._binding = context.plan_port.binding
        self._key_for = context.key_for
        self._macs: dict[bytes, blake2b] = {}  # by key
        self._room = peers
        self._peers: dict[NodeId, _Peer] = {}
        self._sent: dict[int, tuple[NodeId, bytes, float]] = {}  # by counter: to whom, what and when
        self._gone_over: set[NodeId] = set()  # the stations that have told this copy to stop
        self._counter = 0
        self._complain_at = -inf
        self.incarnation = self._fresh()
        self.now = 0.0
        self.met_at = -inf
        """When the first exchange of tickets with some induct station last got a step further."""
        self.round_trips = RoundTrips(sleeps=not self._is_induct)
        """To the induct stations."""
        self.chute_round_trips = RoundTrips(_LATE_CHUTES) if self._is_induct else self.round_trips
        self.on_disowned: Callable[[], None] = _ignore

    def __len__(self) -> int:
        return len(self._peers)

    def advance(self, now: float) -> None:
        """Sets the time, as `receive` does. A node calls it before it sends of its own accord."""
        self.now = now
        self.round_trips.advance(now)
        self.chute_round_trips.advance(now)

    def on_plan(self) -> None:
        """The keys change. Incarnations and tickets stay, so no peer takes this node for restarted."""
        self._binding = self._plan_port.binding
        self._macs.clear()
        self._gone_over.clear()
        for peer in self._peers.values():
            peer.mac = None

    def _open(self, packet: bytes, now: float) -> _Opened:
        self.advance(now)
        if len(packet) > WIRE_MTU:
            return self._drop("oversized")
        if len(packet) < _HEADER.size + _TAG_BYTES:
            return self._unauthentic(packet, "truncated")
        covered = packet[:-_TAG_BYTES]
        sender, addressee, their_format, kind, incarnation, ticket, counter = _HEADER.unpack_from(covered)
        if not compare_digest(_tag(mac := self._mac_for(sender), covered), packet[-_TAG_BYTES:]):
            return self._unauthentic(packet, "forged")
        if addressee != self._me:
            return self._drop("misaddressed")
        if their_format != FORMAT:
            difference = f"{name_of(sender)} sends format {their_format}, and this node reads format {FORMAT}"
            self._complain("other_format", difference, "run one version of Skerry")
            return self._drop("other_format")
        peer = self._peers.get(sender)
        if (peer is None or peer.mac is None) and not self._plan_port.has(sender):
            return self._drop("not_in_plan")
        body_at = _HEADER.size + STAMPS.size * (kind >= _STAMPED)
        kind, stamps = kind & ~_STAMPED, covered[_HEADER.size : body_at]
        if kind == _CHALLENGE:
            return self._meet_challenge(sender, incarnation, ticket, counter, stamps)
        if kind == _SUPERSEDED:
            return self._stop_if_superseded(sender, incarnation)
        peer = self._peer(sender)
        peer.mac = mac
        if peer.ours == _NO_TICKET and ticket == peer.offer:
            self._on_meeting(sender)
        if incarnation in peer.superseded and self._me >= _FIRST_INDUCT:
            # If that incarnation has ended, as is usual, then nobody heeds this.
            self._emit(sender, _SUPERSEDED, incarnation, _NO_TICKET, counter)
            return self._drop("stale")
        if ticket == peer.offer != _NO_TICKET:
            self._accept_incarnation(sender, peer, incarnation)
        if ticket == _NO_TICKET or ticket != peer.ours or incarnation != peer.incarnation:
            peer.offer = peer.offer or self._fresh()
            self._emit(sender, _CHALLENGE, incarnation, peer.offer, counter)
            return self._drop("unticketed" if ticket == _NO_TICKET else "stale")
        if not peer.is_first_time(counter):
            return self._drop("replayed")
        if counter == peer.highest:
            self._measure(sender, stamps)
        return sender, incarnation, covered[body_at:]

    def _on_meeting(self, peer: NodeId) -> None:
        if _FIRST_INDUCT <= peer < _FIRST_EJECT:
            self.met_at = self.now

    def _measure(self, sender: NodeId, stamps: bytes) -> None:
        if len(stamps) == STAMPS.size and sender >= _FIRST_INDUCT:
            stamp, echo = STAMPS.unpack(stamps)
            self._round_trips_to(sender).on_stamps(sender, stamp, echo)

    def _round_trips_to(self, peer: NodeId) -> RoundTrips:
        return self.chute_round_trips if peer >= _FIRST_EJECT else self.round_trips

    def _unauthentic(self, packet: bytes, why: str) -> _Opened:
        return None if self._plan_port.on_unauthentic(packet) else self._drop(why)

    def _complain(self, ev: str, difference: str, remedy: str) -> None:
        if self.now >= self._complain_at:
            self._complain_at = self.now + _COMPLAIN_EVERY_S
            self._recorder.event(ev, difference=difference, remedy=remedy)

    def _accept_incarnation(self, sender: NodeId, peer: _Peer, incarnation: int) -> None:
        if incarnation in peer.superseded:  # it has answered a challenge that is newer than its successor
            self._recorder.count("second_copy_heard")
            difference = f"two copies of {name_of(sender)} are running"
            self._complain("second_copy", difference, "switch the old one off")
        if peer.incarnation not in (0, incarnation):
            earlier = (other for other in peer.superseded if other != incarnation)
            peer.superseded = (*earlier, peer.incarnation)[-_SUPERSEDED_KEPT:]
        peer.ours, peer.offer, peer.incarnation = peer.offer, _NO_TICKET, incarnation
        peer.highest = peer.seen = 0

    def _stop_if_superseded(self, sender: NodeId, incarnation: int) -> _Opened:
        if incarnation != self.incarnation or sender < _FIRST_INDUCT:
            return self._drop("stale")
        self._gone_over.add(sender)
        if sender >= _FIRST_EJECT and len(self._gone_over) < 2:
            if not self._has_station_besides(sender):
                self.on_disowned()
            difference = f"{name_of(sender)} has gone over to a second copy of {name_of(self._me)}"
            self._complain("second_copy", difference, "switch the old one off, if there is one")
            return self._drop("stale")
        raise MustStop(
            f"a second copy of {name_of(self._me)} is running, and {name_of(sender)} has gone over to it. "
            "Leave this one off; or, if it is the right one, stop the other and start this one again"
        )

    def _has_station_besides(self, other: NodeId) -> bool:
        stations = *self._context.ledger_stations, *self._context.floor.eject_ids
        return any(station not in (self._me, other) for station in stations)

    def _meet_challenge(
        self, sender: NodeId, incarnation: int, offer: int, counter: int, stamps: bytes
    ) -> _Opened:
        peer, sent = self._peer(sender), self._sent.get(counter)
        # A straggler from before the last change of ticket must not cause another, or they never end.
        is_news = incarnation == self.incarnation and peer.theirs_since < counter <= self._counter
        if is_news:  # also if the message has been forgotten, or a busy node could never reach a slow one
            if peer.theirs == _NO_TICKET:
                self._on_meeting(sender)
            peer.theirs, peer.theirs_since = offer, self._counter
            self._measure(sender, stamps)
        if incarnation != self.incarnation or sent is None or sent[0] != sender:
            return None if is_news else self._drop("stale")
        _, body, sent_at = self._sent.pop(counter)
        if self.now < sent_at + _REPEAT_S + self._round_trips_to(sender).longest_s:
            self._transmit(sender, body, sent_at)
        return None

    def _transmit(self, to: NodeId, body: bytes, at: float) -> None:
        self._counter += 1
        ticket = self._peer(to).theirs
        self._sent[self._counter] = to, body, at
        self._sent.pop(self._counter - min(self._room, _WINDOW), None)
        self._emit(to, _MESSAGE, self.incarnation, ticket, self._counter, body)

    def _emit(
        self, to: NodeId, kind: int, incarnation: int, ticket: int, counter: int, body: bytes = b""
    ) -> None:
        if self._me >= _FIRST_INDUCT and to >= _FIRST_INDUCT and len(body) + STAMPS.size <= BODY_BYTES:
            kind, body = kind | _STAMPED, self._round_trips_to(to).stamps_for(to) + body
        covered = _HEADER.pack(self._me, to, FORMAT, kind, incarnation, ticket, counter) + body
        if tag := _tag(self._mac_for(to), covered):
            self._link.send(to, covered + tag)

    def _peer(self, node: NodeId) -> _Peer:
        """Forgetting the least recent peer is safe: it costs that peer one more challenge."""
        peer = self._peers[node] = self._peers.pop(node) if node in self._peers else _Peer()
        if len(self._peers) > self._room:
            del self._peers[next(iter(self._peers))]
        return peer

    def _mac_for(self, node: NodeId) -> blake2b | None:
        """None if this node has no key for that one on this link."""
        peer = self._peers.get(node)
        if peer is not None and peer.mac is not None:
            return peer.mac
        if (secret := self._key_for(self._name, node)) is None:
            return None
        if secret not in self._macs:
            key = blake2b(secret + self._binding, digest_size=32, person=self._name.encode()).digest()
            self._macs[secret] = blake2b(key=key, digest_size=_TAG_BYTES)
        return self._macs[secret]

    def _fresh(self) -> int:
        return self._random.getrandbits(62) + 1

    def _drop(self, why: str) -> _Opened:
        self._recorder.count(f"{self._name}_{why}")
        return None


class Channel(Packets, Generic[M]):
    def __init__(self, context: NodeContext, link: Link, name: str, decoder: Decoder[M], peers: int) -> None:
        Packets.__init__(self, context, link, name, peers)
        self._decoder = decoder
        self.is_needless: Callable[[NodeId, M, bytes], bool] | None = None
        """Given the addressee, a message and its encoding. One for which it is true is not sent."""

    def send(self, to: NodeId, message: M) -> None:
        body = _encode(message)
        if self.is_needless and self.is_needless(to, message, body):
            return
        if len(body) <= BODY_BYTES:
            Packets._transmit(self, to, body, self.now)
        else:  # only by quoting an absurd message from somebody who has the key
            Packets._drop(self, "unsendable")

    def receive(self, packet: bytes, now: float) -> Received[M] | None:
        """The message, if it is authentic, meant for this node, and has not been accepted before."""
        if (opened := Packets._open(self, packet, now)) is None:
            return None
        try:
            return tuple.__new__(Received, (opened[0], opened[1], self._decoder.decode(opened[2])))
        except (DecodeError, UnicodeDecodeError, RecursionError):
            Packets._drop(self, "malformed")
            return None


def _ignore() -> None:
    pass


def _tag(mac: blake2b | None, covered: bytes) -> bytes:
    """Empty without a key."""
    if mac is None:
        return b""
    state = mac.copy()
    state.update(covered)
    return state.digest()
