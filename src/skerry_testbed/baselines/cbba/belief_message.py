"""What neighbours tell each other: all that the sender believes about one induct station's tasks.

The paper's message is the whole state, which at 600 robots fills several frames. Its rules are only sound
if bids and timestamps arrive together, so the state is cut by station, and each message carries the
timestamps of its own bidders. A message then makes sense whichever other messages were lost.
"""

from msgspec import Struct, msgpack

from skerry.model.node_names import NOBODY, NodeId

# The most that each part can take once encoded.
HEAD_BYTES = 32
TASK_BYTES = 19  # with its claim
STAMP_BYTES = 12


class ListedTask(Struct, frozen=True, array_like=True, gc=False):
    serial: int  # unique within the station's epoch
    eject: int  # the N of eject-N
    waited_s: int  # when the list was made


class WinningBid(Struct, frozen=True, array_like=True, gc=False):
    """The paper's y and z for one task."""

    bid: int
    robot: NodeId

    def beats(self, other: "WinningBid") -> bool:
        """A tie goes to the lower bidder's id, so that it doesn't matter who relayed the bid."""
        return (self.bid, other.robot) > (other.bid, self.robot)


UNCLAIMED = WinningBid(0, NOBODY)


class Timestamp(Struct, frozen=True, array_like=True, gc=False):
    """The paper's s for one robot: how recent the sender's news of it is."""

    robot: NodeId
    count: int  # that robot's own counter, so no two clocks are ever compared
    lease_cs: int  # what is left of its lease, in hundredths of a second


class BeliefMessage(Struct, frozen=True, array_like=True, gc=False):
    induct: int  # the N of induct-N
    epoch: int
    version: int  # of the list of tasks, which only the station writes
    listed_tasks: tuple[ListedTask, ...]
    claims: list[WinningBid]  # one for each listed task
    stamps: list[Timestamp]


encode = msgpack.Encoder().encode
decode_messages = msgpack.Decoder(list[BeliefMessage]).decode


def most_tasks(room_bytes: int) -> int:
    """How many tasks a message can list, and still vouch for a different winner of each."""
    return (room_bytes - HEAD_BYTES) // (TASK_BYTES + STAMP_BYTES)
