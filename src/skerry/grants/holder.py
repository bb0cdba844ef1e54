"""A robot's part in the grants: it says which cells the vehicle may enter without creeping.

A *passage* is one such entry. The navigator begins it with `ask` or `take_main_axis`, and calls `order` just
before it releases the cell. From then on only the vehicle's own word ends the passage, since the order may
still be on its way, and a vehicle drives its base whatever becomes of its robot.

Nothing is stored. After a start the vehicle may have any order, and the plan may be an old one. So no passage
begins until the vehicle has taken an order of this start, and an induct station has confirmed the plan.
"""

from collections import deque
from dataclasses import dataclass
from enum import Enum, auto
from random import Random

from skerry.floors.ground import Cell, Move
from skerry.grants.messages import Ask, Call, Done, Grant, Present, Report, ThisPlan
from skerry.model.node_names import NodeId

MOST_PASSAGES = 16
_MOST_ASKS = _MOST_DONES = 4
_MOST_PRESENTS = 2
_MOST_CALLS = 64  # after a power cut, every owner near which it has driven calls it


class _Stage(Enum):
    ASKED = auto()
    GRANTED = auto()
    ORDERED = auto()


@dataclass(slots=True)
class _Passage:
    stage: _Stage
    ask: Ask | None  # None along a main axis
    order: int = 0
    point: int = 0  # the number, in that order, of the cell's middle


class Holder:
    def __init__(self, me: NodeId, plan: bytes, random: Random) -> None:
        self._me = me
        self._plan = plan
        self._next_number = random.getrandbits(63)
        self._first_order = self.order_id = 1 + random.getrandbits(62)
        """The id of the vehicle's present order. The first one cancels whatever it had before this start."""
        self._has_vehicle = False  # the vehicle has taken an order of this start
        self._reached = 0, 0  # the latest order and point that it has reported
        self._which_plan: int | None = random.getrandbits(64)
        self._passages: dict[int, _Passage] = {}  # by number, the oldest first
        self._dones: deque[Done] = deque(maxlen=_MOST_DONES)  # an owner asks again for one that is dropped
        self._calls: dict[Present, int] = {}  # each with the first number that was given out after it came
        self._answered: deque[Present] = deque(maxlen=_MOST_CALLS)  # if one was lost, it is repeated at once

    @property
    def is_ready(self) -> bool:
        """Until it is, the vehicle has to creep into every cell."""
        return self._has_vehicle and self._which_plan is None

    @property
    def delays_a_call(self) -> bool:
        """A roll call waits for an open passage. If the vehicle is barred, its order should be cancelled."""
        oldest = next(iter(self._passages), self._next_number)
        return any(oldest < first_after for first_after in self._calls.values())

    def ask(self, cell: Cell, way: Move) -> int | None:
        """Begins a passage of a cell that has an owner, and gives its number. None means: creep."""
        if len(self._asks()) >= _MOST_ASKS:
            return None
        return self._begin(_Passage(_Stage.ASKED, Ask(self._next_number, cell, way)))

    def take_main_axis(self) -> int | None:
        """Begins a passage that the present plan allows without a grant. None means: creep."""
        return self._begin(_Passage(_Stage.GRANTED, None))

    def is_granted(self, number: int) -> bool:
        return number in self._passages and self._passages[number].stage is _Stage.GRANTED

    def order(self, number: int, point: int, *, goes_on: bool = False) -> bool:
        """The cell's middle is about to be released, as this point of the present order. Says whether the
        vehicle may enter at full speed. If not, the request is withdrawn, and the vehicle must creep.
        A passage that `goes_on` stays granted for further cells, until it is withdrawn."""
        if not self.is_granted(number):
            self.withdraw(number)
            return False
        passage = self._passages[number]
        passage.order, passage.point = self.order_id, point
        passage.stage = _Stage.GRANTED if goes_on else _Stage.ORDERED
        return True

    def withdraw(self, number: int) -> None:
        """A passage that has been ordered stays open, until the vehicle has made it."""
        if (passage := self._passages.get(number)) is None:
            return
        if (passage.order, passage.point) <= self._reached:
            self._end(number)
        else:
            passage.stage = _Stage.ORDERED

    def new_order(self) -> int:
        """Gives the id for an order that cancels the present one."""
        self.order_id += 1
        return self.order_id

    def on_progress(self, order: int, passed: int) -> None:
        """The vehicle has taken this order, and reached this point of it. The report may be an old one."""
        if not self._first_order <= order <= self.order_id:
            return
        self._has_vehicle, self._reached = True, max(self._reached, (order, passed))
        for number, passage in list(self._passages.items()):
            if passage.stage is _Stage.ORDERED and (passage.order, passage.point) <= (order, passed):
                self._end(number)

    def on_grant(self, grant: Grant) -> None:
        if grant.robot != self._me:
            return
        if (passage := self._passages.get(grant.number)) is not None:
            passage.stage = _Stage.GRANTED if passage.stage is _Stage.ASKED else passage.stage
        elif self._has_vehicle and (done := Done(grant.number, grant.cell)) not in self._dones:
            self._dones.append(done)

    def on_call(self, call: Call) -> None:
        if call.plan == self._plan and self.is_ready and len(self._calls) < _MOST_CALLS:
            answer = Present(call.station, call.nonce)
            self._calls.setdefault(answer, 0 if answer in self._answered else self._next_number)

    def on_this_plan(self, answer: ThisPlan) -> None:
        if (answer.nonce, answer.plan) == (self._which_plan, self._plan):
            self._which_plan = None

    def on_plan(self, plan: bytes) -> None:
        """The robot has adopted a later plan."""
        self._plan = plan
        self._calls.clear()
        for number in list(self._passages):
            self.withdraw(number)

    def take_report(self) -> Report:
        """For the next beacon. It repeats every open `Ask`, but says each `Done` and `Present` only once."""
        oldest = next(iter(self._passages), self._next_number)
        presents = tuple(answer for answer, first_after in self._calls.items() if first_after <= oldest)
        presents = presents[:_MOST_PRESENTS]
        holds = any(one.ask and one.stage is not _Stage.ASKED for one in self._passages.values())
        dones = tuple(self._dones)
        report = Report(self._me, self._plan, self._asks(), dones, presents, self._which_plan, holds)
        self._dones.clear()
        for answer in presents:
            del self._calls[answer]
        self._answered += presents
        return report

    def _asks(self) -> tuple[Ask, ...]:
        return tuple(one.ask for one in self._passages.values() if one.ask and one.stage is _Stage.ASKED)

    def _begin(self, passage: _Passage) -> int | None:
        if not self.is_ready or len(self._passages) >= MOST_PASSAGES:
            return None
        self._passages[number := self._next_number] = passage
        self._next_number += 1
        return number

    def _end(self, number: int) -> None:
        if ask := self._passages.pop(number).ask:
            self._dones.append(Done(number, ask.cell))
