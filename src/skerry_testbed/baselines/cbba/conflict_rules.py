"""Table 1 of the paper: what a receiver does about one task, on hearing a neighbour's belief.

A row is chosen by whom the sender names and whom the receiver names. Its action may then depend on which
of the two has the more recent news of those robots, and on which bid is higher.

One thing differs from the paper. There every timestamp grows in every round, so a tie lasts one round.
Here a robot that has left the group stamps nothing more, and a tie would last until its lease ends. So, as
in ACBBA, news that is just as recent is good enough to adopt a claim. To drop one it must be newer.
"""

from collections.abc import Callable, Mapping
from enum import Enum
from typing import NamedTuple

from skerry.model.node_names import NOBODY, NodeId
from skerry_testbed.baselines.cbba.belief_message import WinningBid


class Action(Enum):
    UPDATE = "take the sender's bid and winner"
    RESET = "name nobody"
    LEAVE = "change nothing"


class Who(Enum):
    SENDER = "k"
    RECEIVER = "i"
    THIRD = "m"
    FOURTH = "n"  # a third robot, but not the one that the sender names
    NOBODY = "none"


class Recency(NamedTuple):
    outbids: bool  # the sender's claim beats the receiver's
    current: bool  # the sender's news of the robot that it names is at least as recent as the receiver's
    overtaken: bool  # the sender has newer news of the robot that the receiver names


Rule = Callable[[Recency], Action]
UPDATE, RESET, LEAVE = Action.UPDATE, Action.RESET, Action.LEAVE


def _between_two_others(e: Recency) -> Action:
    if e.current and (e.overtaken or e.outbids):
        return UPDATE
    return RESET if e.overtaken else LEAVE


TABLE: Mapping[tuple[Who, Who], Rule] = {
    # (whom the sender names, whom the receiver names)
    (Who.SENDER, Who.RECEIVER): lambda e: UPDATE if e.outbids else LEAVE,
    (Who.SENDER, Who.SENDER): lambda e: UPDATE,
    (Who.SENDER, Who.THIRD): lambda e: UPDATE if e.overtaken or e.outbids else LEAVE,
    (Who.SENDER, Who.NOBODY): lambda e: UPDATE,
    (Who.RECEIVER, Who.RECEIVER): lambda e: LEAVE,
    (Who.RECEIVER, Who.SENDER): lambda e: RESET,
    (Who.RECEIVER, Who.THIRD): lambda e: RESET if e.overtaken else LEAVE,
    (Who.RECEIVER, Who.NOBODY): lambda e: LEAVE,
    (Who.THIRD, Who.RECEIVER): lambda e: UPDATE if e.current and e.outbids else LEAVE,
    (Who.THIRD, Who.SENDER): lambda e: UPDATE if e.current else RESET,
    (Who.THIRD, Who.THIRD): lambda e: UPDATE if e.overtaken else LEAVE,
    (Who.THIRD, Who.FOURTH): _between_two_others,
    (Who.THIRD, Who.NOBODY): lambda e: UPDATE if e.current else LEAVE,
    (Who.NOBODY, Who.RECEIVER): lambda e: LEAVE,
    (Who.NOBODY, Who.SENDER): lambda e: UPDATE,
    (Who.NOBODY, Who.THIRD): lambda e: UPDATE if e.overtaken else LEAVE,
    (Who.NOBODY, Who.NOBODY): lambda e: LEAVE,
}


def decide(
    sender: NodeId,
    theirs: WinningBid,
    their_counts: Mapping[NodeId, int],
    receiver: NodeId,
    mine: WinningBid,
    my_counts: Mapping[NodeId, int],
) -> Action:
    roles = {sender: Who.SENDER, receiver: Who.RECEIVER, NOBODY: Who.NOBODY}
    they_name = roles.setdefault(theirs.robot, Who.THIRD)
    i_name = roles.get(mine.robot, Who.FOURTH if they_name is Who.THIRD else Who.THIRD)
    evidence = Recency(
        outbids=theirs.beats(mine),
        current=their_counts.get(theirs.robot, 0) >= my_counts.get(theirs.robot, 0),
        overtaken=their_counts.get(mine.robot, 0) > my_counts.get(mine.robot, 0),
    )
    return TABLE[they_name, i_name](evidence)
