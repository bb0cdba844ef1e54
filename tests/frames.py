"""Frames and messages as plain values, for tests to make and to look at."""

from collections.abc import Sequence
from typing import NamedTuple

from skerry.auction.gossip.codec import Draft, Message, shorten
from skerry.auction.gossip.message_format import ADVERTS, HELLO, QUESTION, RECORDS, REPORTS
from skerry.model.node_names import NOBODY
from skerry.net.radio.frame_auth import mac_for


class Opened(NamedTuple):
    sender: int
    greeting: bool
    payload: bytes


def open_frame(frame: bytes, key: bytes = b"key") -> Opened | None:
    if not mac_for(key).is_authentic(frame):
        return None
    return Opened(int.from_bytes(frame[:2]), frame[7] & 1 > 0, frame[8:-8])


class Said(NamedTuple):
    digest: int = 0
    flags: int = 0
    peer: int = NOBODY
    summary: bytes = b""
    hello: bytes = b""
    records: Sequence[bytes] = ()
    reports: Sequence[bytes] = ()
    adverts: Sequence[bytes] = ()


def encode(said: Said) -> bytes:
    draft = Draft(60_000)
    if said.peer != NOBODY or said.summary:
        draft.ask(said.peer, said.summary)
    draft.add(HELLO, said.hello)
    draft.add(RECORDS, shorten(list(said.records)))
    for part, items in ((REPORTS, said.reports), (ADVERTS, said.adverts)):
        for item in items:
            draft.add_item(part, item)
    return draft.finish(said.digest, said.flags)


def decode(payload: bytes) -> Said | None:
    if not (message := Message()).read(payload, 0, len(payload)):
        return None
    return Said(
        message.digest,
        message.flags % QUESTION,
        message.peer,
        message.summary(),
        payload[message.hello_at : message.hello_end],
        message.records(None),
        _items(payload[message.reports_at : message.reports_end]),
        _items(payload[message.adverts_at : message.adverts_end]),
    )


def _items(part: bytes) -> list[bytes]:
    return [part[1 : 1 + part[0]], *_items(part[1 + part[0] :])] if part else []
