"""The roll: which robots have lately said that they stand by their claims. One bit renews all of a robot's.

The roll is called every three seconds of the beat, and a robot with claims answers by setting its bit.
Answers travel in *pages* of 256 robots, which merge by OR. So keeping thousands of claims alive costs the
hall a few pages a call, where renewing each claim would cost every node a merge for every claim.

An answer is good until a fixed beat, reckoned from the call, so neither an echo nor a pause can stretch it.
"""

import struct
from collections.abc import Iterable

from skerry.auction.digest import hash_of
from skerry.hub.names import Kind, NodeId

CALL_S = 3.0
CALLS_KEPT = 3
"""An answer is good for this many calls, which is within a lease."""
HALTED_CALLS_KEPT = 2

_PAGE_ROBOTS = 256
_PAGES = int(Kind.INDUCT) // _PAGE_ROBOTS
_LAYOUT = struct.Struct(f">IB{_PAGE_ROBOTS // 8}s")
PAGE_BYTES = _LAYOUT.size
TITLE_BYTES = 5
"""A page begins with its call and its number."""


class Roll:
    def __init__(self) -> None:
        self.pages: dict[bytes, bytes] = {}
        """By title."""
        self.digest = 0
        self.changed_s = 0.0
        self.call = 0
        self._answered: dict[int, int] = {}
        """For each call, a bit for each robot."""
        self._moving = self._halted = 0
        """Those whose answers are still good, for a claim of either kind."""

    def vouches_for(self, robot: NodeId, *, halted: bool) -> bool:
        return bool((self._halted if halted else self._moving) >> robot & 1)

    def good_until_s(self, robot: NodeId, *, halted: bool) -> float:
        kept = HALTED_CALLS_KEPT if halted else CALLS_KEPT
        calls = [call for call, robots in self._answered.items() if robots >> robot & 1]
        return (max(calls) + kept) * CALL_S if calls else 0.0

    def answer(self, robot: NodeId) -> bytes:
        """A page that has this robot's answer to the latest call, to be merged."""
        number, bit = divmod(robot, _PAGE_ROBOTS)
        return _LAYOUT.pack(self.call, number, (1 << bit).to_bytes(_PAGE_ROBOTS // 8))

    def pages_of(self, robot: NodeId) -> Iterable[bytes]:
        return (page for title, page in self.pages.items() if title[-1] == robot // _PAGE_ROBOTS)

    def merge(self, page: bytes, beat_s: float) -> bool:
        """Says whether the page had news."""
        title = page[:TITLE_BYTES]
        held = self.pages.get(title, b"")
        if page == held:
            return False
        call, number, bits = _LAYOUT.unpack(page)
        known, heard = int.from_bytes(held[TITLE_BYTES:]), int.from_bytes(bits)
        if not heard & ~known or not self.call - CALLS_KEPT < call <= self.call or number >= _PAGES:
            return False
        self.pages[title] = page = title + (known | heard).to_bytes(len(bits))
        self.digest ^= _print_of(held) ^ _print_of(page)
        self.changed_s = beat_s
        robots = heard << number * _PAGE_ROBOTS
        self._answered[call] = self._answered.get(call, 0) | robots
        self._count_in(call, robots)
        return True

    def advance(self, beat_s: float) -> bool:
        """Says whether a new call has come, with which the oldest answers end."""
        call = int(beat_s / CALL_S)
        if call <= self.call:
            return False
        self.call, self.changed_s = call, beat_s
        for title in [title for title in self.pages if int.from_bytes(title[:-1]) <= call - CALLS_KEPT]:
            self.digest ^= _print_of(self.pages.pop(title))
        self._answered = {old: robots for old, robots in self._answered.items() if old > call - CALLS_KEPT}
        self._moving = self._halted = 0
        for old, robots in self._answered.items():
            self._count_in(old, robots)
        return True

    def _count_in(self, call: int, robots: int) -> None:
        self._moving |= robots
        if call > self.call - HALTED_CALLS_KEPT:
            self._halted |= robots


def _print_of(page: bytes) -> int:
    return hash_of(page) & 0xFFFF
