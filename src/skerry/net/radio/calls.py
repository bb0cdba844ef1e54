"""A *call* brings robots their service states by radio, since one that is parked is at no dock.

Calls pass any strategy by. Each robot passes on one a second at most, and a call makes only so many hops.
The radio's key guards the whole frame, so that no stranger's is passed on. Every robot has that key, so each
state also has a tag under the key that only the station and that robot share.
A robot follows only a later version than its own, so a call that is lost, late or repeated costs only time.
"""

from collections.abc import Iterable
from hashlib import blake2b
from hmac import compare_digest
from math import inf

from msgspec import DecodeError, Struct, msgpack
from msgspec.structs import replace

from skerry.model.ledger_rows import ServiceState
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import NodeContext, Radio

ROBOTS_A_CALL = 6  # which fit the smallest frame
RELAY_GAP_S = 1.0

_MARK = b"\xff\xffcall"  # it begins with NOBODY, as no strategy's frame does
_TAG_BYTES = 12
_HOPS = 24


class _Call(Struct, frozen=True, array_like=True):
    station: NodeId
    hops_left: int
    tagged_states: list[tuple[ServiceState, bytes]]


class Calls:
    def __init__(self, context: NodeContext, radio: Radio) -> None:
        self._context = context
        self._radio = radio
        self._relayed_at = -inf

    def send(self, states: Iterable[ServiceState]) -> None:
        short = (replace(state, reason="") for state in states)
        tagged = [(state, tag) for state in short if (tag := self._tag_of(state, state.node))]
        self._send(_Call(self._context.me, _HOPS, tagged))

    def opened(self, frame: bytes) -> bytes | None:
        """Its body. A damaged frame, or a stranger's, is counted as any other on the radio is."""
        if compare_digest(frame, self._framed(body := frame[len(_MARK) + _TAG_BYTES :])):
            return body
        self._context.recorder.count("radio_forged")
        return None

    def hear(self, frame: bytes, now: float) -> ServiceState | None:
        """Passes a call on. It returns this robot's state, if the call has that."""
        body, me = self.opened(frame), self._context.me
        if body is None:
            return None
        try:
            call = msgpack.decode(body, type=_Call)
        except (DecodeError, UnicodeDecodeError, RecursionError):
            return None
        if not (self._context.floor.has(call.station) and kind_of(call.station) is Kind.INDUCT):
            return None
        others = [(state, tag) for state, tag in call.tagged_states if state.node != me]
        if others and 0 < call.hops_left <= _HOPS and now >= self._relayed_at + RELAY_GAP_S:
            self._relayed_at = now
            self._send(_Call(call.station, call.hops_left - 1, others))
        for state, tag in call.tagged_states:
            if state.node == me and (own := self._tag_of(state, call.station)) and compare_digest(tag, own):
                return state
        return None

    def _send(self, call: _Call) -> None:
        if len(frame := self._framed(msgpack.encode(call))) <= self._radio.mtu:  # it may be another's making
            self._radio.send(frame)

    def _framed(self, body: bytes) -> bytes:
        return _MARK + _tag(self._context.site_key, body) + body

    def _tag_of(self, state: ServiceState, peer: NodeId) -> bytes | None:
        key = self._context.key_for("call", peer)
        return key and _tag(key, msgpack.encode(state))


def _tag(key: bytes, data: bytes) -> bytes:
    return blake2b(data, key=blake2b(key, person=b"skerry call").digest(), digest_size=_TAG_BYTES).digest()
