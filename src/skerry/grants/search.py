"""How a station reaches robots: through whoever heard them last, or else by asking others to listen for them.

A robot that is not heard is sought first at the nearest stations, and later at all, ever less often.
"""

from collections.abc import Collection, Mapping

from skerry.grants.messages import Answer, Call, Grant
from skerry.grants.relay import SOUGHT_S
from skerry.grants.roll import Send
from skerry.grants.wire import ANSWERS_A_MESSAGE, ROBOTS_A_MESSAGE, Seek, Tell, batched
from skerry.model.node_names import NodeId
from skerry.model.ports import NodeContext

_IN_REACH_S = 2.5
_NEAR_STATIONS = 8
_FIRST_GAP_S = 4.0
_LONGEST_GAP_S = SOUGHT_S - 10


class Search:
    def __init__(self, context: NodeContext, send: Send) -> None:
        self._context, self._send = context, send
        self._heard: dict[NodeId, tuple[NodeId, float]] = {}  # by the robot: which station heard it, and when
        self._to_tell: dict[NodeId, list[tuple[NodeId, Answer]]] = {}
        self._far: dict[Grant | Call, tuple[float, float]] = {}  # when to ask all stations, and the last gap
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
        far, self._far = self._far, {}
        for question, robots in questions.items():
            for robot in robots:
                self.tell(robot, question)
            if not (lost := sorted(robot for robot in robots if robot not in self._heard)):
                continue
            first_at = now if isinstance(question, Call) else now + _FIRST_GAP_S  # a holder is seldom far
            far_at, gap_s = far.get(question, (first_at, _FIRST_GAP_S))
            stations = self._nearest_first()
            if now >= far_at:
                gap_s = min(2 * gap_s, _LONGEST_GAP_S)
                far_at = now + gap_s
            else:
                stations = stations[:_NEAR_STATIONS]
            self._far[question] = far_at, gap_s
            for some in batched(lost, ROBOTS_A_MESSAGE):
                for station in stations:
                    self._send(station, Seek(question, some))

    def _nearest_first(self) -> list[NodeId]:
        if not self._stations:
            floor, me = self._context.floor, self._context.me
            self._stations = [*floor.induct_ids, *floor.eject_ids]
            if me in self._stations:
                self._stations.sort(key=lambda one: floor.apart_m(floor.cell_of(me), floor.cell_of(one)))
        return self._stations
