"""How a ledger's replicas agree on the times that clients are shown for a delivery.

Any replica may record a delivery, and it may lack a time: the station may not have passed on the time of the
pickup, and a carrier's report has no time of the drop. Another replica may have that time, and bring it at
any moment. No join can tell which of two such rows a client has been shown, so the replicas vote.

A delivery that is committed with both times and its cursor, and no vote, needs none: no join replaces those.
For any other, each replica casts the next vote whenever it learns of a committed value of the row in which
the times are not decided.

    round 0   only marks the row, so every committed value with a vote has all times that were told without
    round 1   a replica votes for the times that the marked row has
    later     it votes for the greatest vote of the round before

The times are *decided* in a committed row that has only one vote in some round from 1 on, and a vote in the
next. Committed values form a chain, so all who vote in that next round have seen only that one vote, and no
other times can follow. This is consensus by rounds of adopt-commit. It needs no leader, and takes three
commits unless a missing time arrives in the middle of them.
"""

from typing import NamedTuple


class Times(NamedTuple):
    """Unix times; 0 if not known."""

    picked_up_at: float = 0.0
    ended_at: float = 0.0


class Vote(NamedTuple):
    round: int = 0
    times: Times = Times()


Votes = tuple[Vote, ...]
"""Those of the last two rounds, in order. Equal votes are one, whoever cast them."""


def join_votes(some: Votes, others: Votes) -> Votes:
    if some == others:
        return some
    votes = sorted({*some, *others})
    return tuple(vote for vote in votes if vote.round >= votes[-1].round - 1)


def leading(votes: Votes, recorded: Times) -> Times:
    """The times that the next vote would be for. Once they are decided, these are they."""
    return votes[-1].times if votes and votes[-1].round else recorded


def is_decided(votes: Votes, recorded: Times, cursor: int) -> bool:
    if not votes:
        return all(recorded) and cursor > 0
    return len(votes) == 2 and 0 < votes[0].round < votes[1].round


def with_next_vote(votes: Votes, recorded: Times) -> Votes:
    vote = Vote(votes[-1].round + 1, leading(votes, recorded)) if votes else Vote()
    return join_votes(votes, (vote,))
