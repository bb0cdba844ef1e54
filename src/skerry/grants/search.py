"""How a station reaches robots: through whoever heard them last, or else by asking others to listen for them.

A robot that is not heard is sought at ever more stations, the nearest first, and ever less often.
"""

from collections.abc import Collection, Mapping

from skerry.grants.messages import Answer, Call, Grant
from skerry.grants.relay import SOUGHT_S
from skerry.grants.roll import Send
from skerry.grants.wire import ANSWERS_A_MESSAGE, ROBOTS_A_MESSAGE, Seek, Tell, batched
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import NodeContext

_IN_REACH_S = 2.5
_ROUNDS = (6, 2.0), (24, 8.0), (24, 2.0), (None, 16.0), (None, SOUGHT_S - 10)
"""How many stations are asked in each round, and how long it is until the next. The last one repeats."""
_FIRST_ROUND_OF_A_CALL = 2  # its robots have driven on while the owner was down


class Search:
    def __init__(self, context: NodeContext, send: Send) -> None:
        self._context, self._send = context, send
        self._heard: dict[NodeId, tuple[NodeId, float]] = {}  # by the robot: which station heard it, and when
        self._to_tell: dict[NodeId, list[tuple[NodeId, Answer]]] = {}
        self._rounds: dict[Grant | Call, tuple[int, float]] = {}  # the next of each search, and when
        self._stations: list[NodeId] = []  # the nearest first

    def on_plan(self) -> None:
        self._stations = []

    def on_heard(self, robot: NodeId, by: NodeId, now: float) -> None:
        self._heard[robot] = by, now

    def has_lost(self, robot: NodeId) -> bool:
        return robot not in self._heard

    def tell(self, robot: NodeId, answer: Answer) -> None:
        """A robot that has not been heard lately is not told."""
        if heard := self._heard.get(robot):
            self._to_tell.setdefault(heard[0], []).append((robot, answer))

    def flush(self) -> None:
        if self._to_tell:
            to_tell, self._to_tell = self._to_tell, {}
            for station, answers in to_tell.items():
                for some in batched(answers, ANSWERS_A_MESSAGE):
                    self._send(station, Tell(some))

    def repeat(self, questions: Mapping[Grant | Call, Collection[NodeId]], now: float) -> None:
        """Call it every few seconds, with all the questions that are open and the robots that owe a reply."""
        self._heard = {robot: heard for robot, heard in self._heard.items() if now < heard[1] + _IN_REACH_S}
        rounds, self._rounds = self._rounds, {}
        for question, robots in questions.items():
            by_hearer: dict[NodeId, list[NodeId]] = {}
            for robot in (everybody := sorted(robots)):
                by_hearer.setdefault(self._heard.get(robot, (NOBODY,))[0], []).append(robot)
            if by_hearer.pop(NOBODY, None):
                number, at = rounds.get(question, (_FIRST_ROUND_OF_A_CALL * isinstance(question, Call), now))
                if now >= at:
                    count, gap_s = _ROUNDS[number]
                    number, at = min(number + 1, len(_ROUNDS) - 1), now + gap_s
                    by_hearer |= dict.fromkeys(self._nearest_first()[:count], everybody)
                self._rounds[question] = number, at
            for station, sought in by_hearer.items():
                for some in batched(sought, ROBOTS_A_MESSAGE):
                    self._send(station, Seek(question, some))

    def _nearest_first(self) -> list[NodeId]:
        if not self._stations:
            floor, me = self._context.floor, self._context.me
            self._stations = [*floor.induct_ids, *floor.eject_ids]
            if me in self._stations:
                self._stations.sort(key=lambda one: floor.apart_m(floor.cell_of(me), floor.cell_of(one)))
        return self._stations
