"""The one table that says whether a parcel has moved. docs/transfers.md explains it.

It takes two facts about a transfer that has been ordered: the vehicle's `Word`, and the `Sight` of the
station's sensors. A pair that the table lacks proves nothing. The station then waits for a better reading or
for the parcel's arrival, and at last ends the task `unconfirmed`, which asks a person to look.

`MOVED` ends the transfer. Whether it is also a pickup or a delivery depends on which sensors have seen the
parcel (`model/evidence.py`).
"""

from enum import Enum, auto
from typing import NamedTuple

from skerry.model.ports import Sight
from skerry.transfer.hardware import STALE_S

_JUST_NOW_S = 1.5  # a vehicle may have taken a parcel that was seen to wait before that


class Reading(NamedTuple):
    """What a station's hardware says of one parcel. None means that it can't tell."""

    has_passed: bool | None
    is_waiting: bool | None
    age_s: float


class Word(Enum):
    NONE = auto()  # it has not said that it has begun, or can no longer get the parcel
    UNUSED = auto()  # its hold has lapsed before any lift
    BEGUN = auto()
    FINISHED = auto()
    DOUBTED = auto()  # it has finished, and a sensor that could have shown the move has not
    GAVE_UP = auto()  # a pick at a blind stand, which may have knocked the parcel off


class Verdict(Enum):
    MOVED = auto()
    NOT_MOVED = auto()
    ASK_A_PERSON = auto()


_YES, _NO = Verdict.MOVED, Verdict.NOT_MOVED
_VERDICTS: dict[Word, dict[Sight, Verdict]] = {
    Word.NONE: {Sight.PASSED: _YES, Sight.WAITING: _NO},
    Word.UNUSED: {Sight.PASSED: _YES, Sight.WAITING: _NO, Sight.ABSENT: _NO},
    Word.BEGUN: {Sight.PASSED: _YES},
    Word.FINISHED: {Sight.PASSED: _YES, Sight.WAITING: _NO, Sight.GONE: _YES, Sight.BLIND: _YES},
    Word.DOUBTED: {Sight.PASSED: _YES, Sight.WAITING: _NO},
    Word.GAVE_UP: {},
}

# By whether the parcel waits, and whether it has passed.
_SIGHTS: dict[tuple[bool | None, bool | None], Sight] = {
    (True, False): Sight.WAITING,
    (True, None): Sight.WAITING,
    (False, False): Sight.ABSENT,
    (False, None): Sight.GONE,
    (None, False): Sight.UNPASSED,
    (None, None): Sight.BLIND,
}


def judge(word: Word, sight: Sight) -> Verdict:
    return _VERDICTS[word].get(sight, Verdict.ASK_A_PERSON)


def sight_of(reading: Reading, last: Sight | None, *, is_withdrawn: bool = False) -> Sight:
    """That a parcel has passed stays true. All else counts only if it was read lately.

    `last` is the latest sight that showed whether the parcel waits. A belt that can no longer tell is not
    blind: an absence stands, and a pick is still to be borne out.
    """
    has_passed, is_waiting, age_s = reading
    if has_passed:
        return Sight.PASSED
    if age_s >= STALE_S:
        return Sight.UNREAD
    if is_waiting and age_s >= _JUST_NOW_S and not is_withdrawn:
        is_waiting = None
    if is_waiting is None and last is not None:
        return Sight.UNPASSED if last is Sight.WAITING else last
    return _SIGHTS[is_waiting, has_passed]
