"""The person who tends the stands, as a part of the load's client.

The person sees only the parcels on a stand, and what Skerry answers. They come by after a varying time, and
each *round* takes three kinds of request:

    look        has the stand stopped?
    look_up     has the head's task ended? If so, its parcel is taken off, and the next one is looked up
    name_head   if the stand had stopped: this parcel is now at its head, or none is

If Skerry then expects a parcel that is not on the stand, the person cancels its task. A round that gets no
answer is given up. The last request may also *slip*: it is forgotten, sent late, or sent again later.

A parcel lies on its stand at its time of arrival, and is then submitted as placed. A person who needs time
to put it down also submits it as they pick it up, wherever the stand has to refuse that.
"""

import re
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from skerry.model.node_names import NodeId
from skerry.model.ports import Label
from skerry.model.task_id import TaskId, parse_task
from skerry.model.tasks import OUTCOMES, StatusCode, TaskResponse
from skerry_testbed.history import events
from skerry_testbed.world.client_requests import Request, StandStatus
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import Scenario, StandSpec

_TAKE_OFF_S = 1.0, 3.0
_SAY_S = 0.5, 3.0  # from looking at the head until the word is sent
_LATE_S = 5.0, 90.0
_EXPECTED = re.compile(r"(\w+) should be the head")  # in a refusal of the word


@dataclass(frozen=True, slots=True)
class Stands:
    """What a person can see and do at the stands."""

    inducts: Collection[NodeId]
    parcels: Callable[[NodeId], Sequence[Label]]  # from the head
    take_off: Callable[[NodeId, str, float], None]
    keep_in_hand: Callable[[NodeId, str, float], None] = lambda induct, barcode, until_s: None


class Attendant:
    def __init__(
        self,
        stands: Stands,
        scenario: Scenario,
        plan: Callable[[float, Request], None],
        cancel: Callable[[NodeId, str, float], None],
        write: Callable[[events.Event], None],
    ) -> None:
        self._stands = stands
        self._spec = scenario.stand or StandSpec()
        self._rng = scenario.rng("attendant")
        self._plan = plan
        self._cancel = cancel
        self._write = write

    def start(self, now: float) -> None:
        for induct in self._stands.inducts:
            self._come_back(induct, now)

    def expect(self, arrivals: Sequence[Arrival]) -> None:
        for arrival in arrivals if self._spec.put_s and not self._spec.has_only_readers else ():
            early = Request("submit", arrival.induct, arrival.induct, arrival, is_in_hand=True)
            self._plan(max(arrival.at_s - self._spec.put_s, 0.0), early)

    def on_answer(self, request: Request, answer: TaskResponse | None, now: float) -> None:
        if request.arrival:
            self._on_early_answer(request.arrival, answer)
        elif request.verb == "name_head":
            self._on_word(request.induct, answer, now)
        elif isinstance(answer, StandStatus):
            self._write(events.StandSeen(request.induct, stopped=answer.stop is not None))
            self._look_up_the_head(replace(request, stop=answer.stop), now)
        elif request.verb == "look_up" and answer:
            self._on_looked_up(request, answer, now)
        else:
            self._come_back(request.induct, now)

    def _on_early_answer(self, arrival: Arrival, answer: TaskResponse | None) -> None:
        if answer and answer.code in (StatusCode.SAVED, StatusCode.OK):
            self._stands.keep_in_hand(arrival.induct, arrival.barcode, arrival.at_s)

    def _look_up_the_head(self, request: Request, now: float) -> None:
        if head := self._head(request.induct):
            self._plan(now, replace(request, verb="look_up", head=head))
        else:
            self._end_round(replace(request, head=None), now)

    def _on_looked_up(self, request: Request, answer: TaskResponse, now: float) -> None:
        status = answer.status if answer.code is StatusCode.OK else None
        has_no_task = answer.code in (StatusCode.NOT_FOUND, StatusCode.GONE)
        if not (status or has_no_task) or request.head != self._head(request.induct):
            self._come_back(request.induct, now)
        elif status and status.state not in OUTCOMES:
            self._end_round(request, now)
        else:
            self._stands.take_off(request.induct, str(request.head), now)
            self._look_up_the_head(request, now + self._rng.uniform(*_TAKE_OFF_S))

    def _end_round(self, request: Request, now: float) -> None:
        rng = self._rng
        if request.stop is not None:
            soon, late = now + rng.uniform(*_SAY_S), now + rng.uniform(*_LATE_S)
            slips = rng.random() < self._spec.slip_share
            for at_s in rng.choice(((), (late,), (soon, late))) if slips else (soon,):
                self._plan(at_s, replace(request, verb="name_head"))
        self._come_back(request.induct, now)

    def _on_word(self, induct: NodeId, answer: TaskResponse | None, now: float) -> None:
        if answer and answer.code is StatusCode.OK:
            self._write(events.HeadNamed(induct))
        expected = _EXPECTED.search(answer.detail) if answer else None
        if expected and all(_id_of(label).barcode != expected[1] for label in self._stands.parcels(induct)):
            self._cancel(induct, expected[1], now)

    def _come_back(self, induct: NodeId, now: float) -> None:
        self._plan(now + self._rng.uniform(*self._spec.tend_s), Request("look", induct, induct))

    def _head(self, induct: NodeId) -> TaskId | None:
        return next(map(_id_of, self._stands.parcels(induct)), None)


def _id_of(label: Label) -> TaskId:
    task = parse_task(label.task)
    assert task, "a station labels each parcel with its task's id"
    return task
