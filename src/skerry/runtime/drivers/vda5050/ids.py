"""The ids of orders and actions. Each begins with its *kind*, so a restarted pilot knows its own.

An order's id ends with that of the latest lift, and so does a request for a state. The vehicle repeats both
in its state, and thus tells its latest lift to a robot whose disk is old.

For a vehicle whose factsheet asks for short or numerical ids, they are digits: one for the kind, a serial,
and a digest of the lift's id.
"""

import re
import secrets
from collections import defaultdict, deque
from collections.abc import Iterable
from enum import StrEnum
from hashlib import blake2b
from typing import NamedTuple

from skerry.transfer.hardware import UNKNOWN_LIFT

FEWEST_DIGITS = 9  # so many fit 32 bits
_MOST_DIGITS = 18
_LONGEST_IN_WORDS = 36
_LIFTS_KEPT = 256


class Kind(StrEnum):
    """In digits, an id has its kind's place in this list, and all from the ninth on share a digit."""

    DRIVE = "to"
    PICK = "pick"
    DROP = "drop"
    STATE_REQUEST = "stateRequest"
    CANCEL = "cancelOrder"
    START_CHARGING = "startCharging"
    STOP_CHARGING = "stopCharging"
    LAYOUT_ACTION = "layoutAction"
    START_NODE = "start"
    EDGE = "edge"
    FACTSHEET_REQUEST = "factsheetRequest"
    CLEAR = "clearInstantActions"


LIFTS = (Kind.PICK, Kind.DROP)
_KINDS = tuple(Kind)
_IN_WORDS = re.compile(rf"({'|'.join(Kind)})-[-0-9a-f]+(?:\.(\w{{1,32}}))?")
_IN_DIGITS = re.compile(rf"[1-9][0-9]{{{FEWEST_DIGITS - 1},{_MOST_DIGITS - 1}}}")


class Meaning(NamedTuple):
    kind: Kind | None  # None: the id is another tool's, or empty
    lift: str = ""


def unknown_lift() -> str:
    return UNKNOWN_LIFT + secrets.token_hex(5)


class Ids:
    def __init__(self, known_lifts: Iterable[str]) -> None:
        self.digits = 0
        """The length of each id, or 0 while they are words."""
        self._longest, self._numerical = 0, False
        self._lifts = deque(known_lifts, _LIFTS_KEPT)
        self._serials: defaultdict[Kind, int] = defaultdict(lambda: secrets.randbits(32))

    def keep_to(self, longest: int, *, numerical: bool) -> None:
        """`longest` is 0 if there is no limit."""
        self._longest, self._numerical = longest, numerical
        in_digits = numerical or 0 < longest < _LONGEST_IN_WORDS
        self.digits = in_digits * (FEWEST_DIGITS if 0 < longest < _MOST_DIGITS else _MOST_DIGITS)

    def allows(self, text: str) -> bool:
        return not 0 < self._longest < len(text) and (text.isdigit() or not self._numerical)

    def new(self, kind: Kind, lift: str = "", about: int | None = None) -> str:
        self._serials[kind] += 1
        if lift and lift not in self._lifts:
            self._lifts.append(lift)
        if not self.digits:
            head = kind if about is None else f"{kind}-{about}"
            return f"{head}-{self._serials[kind] % 16**5:05x}" + (lift and f".{lift}")
        width = self.digits // 2 - 1
        serial = str(self._serials[kind] % 10**width).zfill(width)
        return f"{min(_KINDS.index(kind) + 1, 9)}{serial}{self._digest(lift)}"

    def read(self, text: str) -> Meaning:
        if match := _IN_WORDS.fullmatch(text):
            kind, lift = Kind(match[1]), match[2] or ""
            return Meaning(kind, lift) if lift or kind not in (Kind.DRIVE, *LIFTS) else Meaning(None)
        if len(text) != self.digits or not _IN_DIGITS.fullmatch(text):
            return Meaning(None)
        digest = text[self.digits // 2 :]
        lifts = (lift for lift in ("", *reversed(self._lifts)) if self._digest(lift) == digest)
        return Meaning(_KINDS[int(text[0]) - 1], next(lifts, f"lift{digest}"))

    def _digest(self, lift: str) -> str:
        """A lift that is known only by its digest keeps it."""
        width = self.digits - self.digits // 2
        if not lift or lift.startswith("lift"):
            return lift.removeprefix("lift").zfill(width)[-width:]
        return str(1 + int.from_bytes(blake2b(lift.encode()).digest()) % (10**width - 1)).zfill(width)
