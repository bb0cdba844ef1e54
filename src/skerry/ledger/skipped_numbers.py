"""The numbers that a ledger has jumped over between its epochs.

Each epoch counts from a random start, far above the numbers before it. This history never commits a number
in between, so one that a client has been shown comes from a history that was lost. A page keeps the latest
jumps. It is written with an epoch's first number, so restarts of an idle station don't fill it.
"""

import struct
from typing import NamedTuple

from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import EPOCH_SHIFT

SKIPPED_NUMBERS = "numbers/skipped"

_JUMPS_KEPT = 32
_JUMP = struct.Struct(">QQ")


class Jump(NamedTuple):
    after: int  # the highest number that the earlier epochs had
    upto: int  # the new epoch's numbers are all higher


def page_with(jump: Jump, ledger: Replica) -> bytes:
    return b"".join(_JUMP.pack(*one) for one in [*_jumps(ledger), jump][-_JUMPS_KEPT:])


def was_skipped(number: int, ledger: Replica) -> bool:
    """A loss or a write-off may have joined two histories, so the jumps before the last one prove nothing."""
    joined_epoch = max(ledger.header.doubt_epoch, ledger.header.volume_epoch)
    return any(
        after < number <= upto and upto >> EPOCH_SHIFT > joined_epoch for after, upto in _jumps(ledger)
    )


def _jumps(ledger: Replica) -> list[Jump]:
    page = row.salt if (row := ledger.rows.get(SKIPPED_NUMBERS)) else b""
    return list(map(Jump._make, _JUMP.iter_unpack(page)))
