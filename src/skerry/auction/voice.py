"""All that a robot's plan says to the hall."""

from typing import Protocol

from skerry.auction.entry import Entry
from skerry.auction.notices import Notice
from skerry.hub.names import NodeId


class Voice(Protocol):
    def publish(self, entry: Entry, beat_s: float) -> None: ...

    def post(self, notice: Notice, beat_s: float) -> None: ...

    def answer_roll(self, robot: NodeId, beat_s: float) -> None: ...
