"""How a ledger knows that stations which were written off have gone on behind a cut, so that it has forked.

A ballot's number has three parts: the plan's version, how many write-offs were known, and a count. The second
never falls from one generation of a ledger to the next. So a generation with a higher ballot and fewer
write-offs than another does not follow from it.

A ledger also keeps a page for each generation that it has abandoned. A ballot that an abandoned member shows
later is judged against all of them. And rows that have such a page are from another side than a ledger that
lacks it.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from msgspec import msgpack

from skerry.model.ledger_rows import EPOCH_SHIFT, Row, page_row

BALLOTS_A_WRITE_OFF = 1 << 16
WRITE_OFFS_A_PLAN = 256
_PREFIX = "abandoned/"


def write_offs_in(ballot_number: int) -> int:
    return ballot_number // BALLOTS_A_WRITE_OFF % WRITE_OFFS_A_PLAN


def has_missed_write_offs(higher: int, lower: int) -> bool:
    """Whether a later plan has lifted the first ballot above the second, of which it knew nothing."""
    return higher > lower and write_offs_in(higher) < write_offs_in(lower)


class Abandonment(NamedTuple):
    """A ledger went on without a commit quorum of a generation, since those members were written off."""

    abandoned: int  # the number of that generation's ballot
    successor: int  # that of the ballot by which it went on
    epoch: int  # the ledger's, at that time
    kept_owner: bool  # the owner was still in service
    write_offs: int  # so many stations had been written off
    last_serial: int = 0  # the highest of its tasks at that time; 0 on the pages of earlier versions

    def was_continued_by(self, ballot_number: int) -> bool:
        """Whether the written-off members have gone on too, if a station has installed this ballot."""
        is_between = self.abandoned < ballot_number < self.successor
        return is_between or has_missed_write_offs(ballot_number, self.successor)

    def precedes(self, row: Row) -> bool:
        """Whether the row was written in a later epoch, on whichever side."""
        return row.serial >> EPOCH_SHIFT > self.epoch

    def as_page(self) -> Row:
        return page_row(f"{_PREFIX}{self.successor}", self.epoch << EPOCH_SHIFT, msgpack.encode(self))


def abandonments(rows: Mapping[str, Row], pages: Iterable[str]) -> list[Abandonment]:
    """All that a ledger has noted, the earliest first."""
    keys = (key for key in pages if key.startswith(_PREFIX))
    return sorted(msgpack.decode(rows[key].salt, type=Abandonment) for key in keys)


class Lineage(NamedTuple):
    """Where a replica's rows come from."""

    ballot_number: int  # of the generation that they belong to
    successor: int = 0  # these two are those of their latest abandonment, if they have had one
    last_serial: int = 0

    def may_have_forked_from(self, ballot_number: int) -> bool:
        """For a replica that knows only the ballot of the generation that goes on."""
        return bool(self.successor) or write_offs_in(self.ballot_number) < write_offs_in(ballot_number)

    def last_serial_shared_with(self, noted: Collection[Abandonment]) -> int | None:
        """If a ledger with these abandonments is on the other side of a fork, the last serial before it."""
        if self.successor and all(one.successor != self.successor for one in noted):
            return self.last_serial
        return next((one.last_serial for one in noted if one.was_continued_by(self.ballot_number)), None)
