"""The typed calls. Each repeats its request while the result is unknown, for up to `patience_s`.

A call returns its record, or raises `Refused` (the station said no; `Full` and `Gone` are kinds of it)
or `Unknown`.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import datetime
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import Self
from urllib.parse import urlencode

from skerry.api_schema import Drain, Evacuation, FloorPlan, Task, TaskPage
from skerry.client.batches import Batches, Redirection, Submission, change_of
from skerry.client.cutoffs import AtRisk, Raised, at_risk, raise_priority
from skerry.client.orders import HEARD_WITHIN_S, Heard, one_by_one, pause_path, who_has_heard
from skerry.client.outcome_stream import Outcome, hub_outcomes
from skerry.client.replies import NO_ANSWER, Refused, Reply, Unknown
from skerry.client.search import Found, search
from skerry.client.sort_plan import Names, SortPlan, route_fields
from skerry.client.status_poller import HubStatus, StatusPoller
from skerry.client.transport import Transport, task_path
from skerry.model.errors import BadInput
from skerry.model.node_labels import NodeLabels, could_be_label
from skerry.model.node_names import Kind, id_of, is_mirror, kind_of, name_of
from skerry.model.task_id import NEWEST

_PAGE = 500
_NOT_READ = range(0)  # a call ended before it had read which attempt was the newest

_Call = tuple[str | int, ...]  # a change's arguments, but for its attempt

Body = Mapping[str, object] | None

Among = Sequence[str] | None
"""The names of the only stations that are to be asked, for a caller who knows which are down."""


Result = Task | Refused | Unknown
"""For one of many tasks: what a call about it alone would have returned, or raised."""


class Client:
    """A whole hub. `site` is an endpoints.json, or its folder, and `token` replaces that file's. Threads may
    share one."""

    def __init__(
        self,
        site: Path | str,
        ca_file: Path | str | None = None,
        patience_s: float = 10.0,
        token: str | None = None,
    ) -> None:
        self.transport = Transport(site, ca_file, patience_s, token)
        self.batches = Batches(self.transport)
        self._may_mean: dict[_Call, range] = {}  # the attempts, if a call that named none ended `Unknown`
        self._writes_in_doubt: dict[tuple[_Call, int], str] = {}  # by call and attempt, the task's uid

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    @property
    def inducts(self) -> list[str]:
        return self.transport.inducts

    @property
    def labels(self) -> NodeLabels:
        """The nodes' labels, as endpoints.json has them. Every call takes one in place of a name."""
        return self.transport.labels

    def name_of(self, node: str) -> str:
        """The name of the node with this name or label. The stations are asked about one that is unknown."""
        if could_be_label(self.labels.name(node)):
            with suppress(Refused, Unknown):
                floor = self.floor()
                self.transport.labels = NodeLabels(floor.labels, floor.former_labels)
        return name_of(self.labels.node(node))

    def reload(self) -> None:
        """Takes up stations and a token that a new plan has written to the file. A bad file is ignored."""
        self.transport.reload()

    def submit(
        self,
        barcode: str,
        induct: str,
        eject: Names = (),
        *,
        overflow: str | None = None,
        destination: str | None = None,
        requires: Names | None = None,
        sort_plan: SortPlan | None = None,
        cutoff: datetime | None = None,
        priority: int = 0,
        attempt: int = 1,
        scanned_at: datetime | None = None,
        placed: bool = False,
    ) -> Task:
        """Saves a task. After `Unknown`, call it again with the same arguments.

        Give either `eject`, which may be a list, or a `destination` and the `sort_plan` that has it.
        `Gone` says that this attempt was saved long ago, and has ended.
        `placed` says that the parcel already lies on its stand, which a blind stand may require.
        """
        submission = Submission(
            barcode, induct, eject, overflow=overflow, destination=destination, requires=requires,
            sort_plan=sort_plan, cutoff=cutoff, priority=priority, attempt=attempt, scanned_at=scanned_at,
        )  # fmt: skip
        fields = {**submission.write().fields, **({"placed": True} if placed else {})}
        return self.transport.submit(induct, barcode, attempt, fields).as_type(Task)

    def submit_many(self, submissions: Iterable[Submission]) -> list[Result]:
        """Any number, at any stations. The results are in the same order, and none is raised."""
        return _results(self.batches.send("submit", [one.write() for one in submissions]))

    def cancel_many(self, tasks: Iterable[Task]) -> list[Result]:
        """Likewise, for tasks that another call has returned."""
        return _results(self.batches.send("cancel", list(map(change_of, tasks))))

    def redirect_many(self, redirections: Iterable[Redirection]) -> list[Result]:
        return _results(self.batches.send("redirect", [one.write() for one in redirections]))

    def task(
        self, barcode: str, induct: str, attempt: int = NEWEST, among: Among = None, uid: str = ""
    ) -> Task:
        """One task as it is now. While its station is down, a replica answers."""
        path = task_path(barcode, attempt, uid=uid)
        return self.transport.read_ledger(self.labels.name(induct), path, among).as_type(Task)

    def find(
        self, barcode: str, inducts: Sequence[str] | None = None, among: Among = None, attempt: int = NEWEST
    ) -> Found:
        """Every task with this barcode, at every station, removed ones too, or at those named.

        With `attempt`, only at stations that have that one, and none that came after it. A station that is
        away, and has saved no such task so far, counts as unanswered only if none is found elsewhere.
        """
        inducts = inducts and list(map(self.labels.name, inducts))
        return search(self.transport, task_path(barcode, attempt), inducts, among)

    def tasks(self, induct: str, among: Among = None, **filters: str | bool) -> Iterator[Task]:
        """One station's tasks.

        Filters are `state`, `open`, `eject`, `ejects`, `destination`, `requires`, `robot`, `overdue` and
        `at_risk`.
        """
        induct = self.labels.name(induct)
        after: str | None = ""
        while after is not None:
            query = urlencode({**filters, "limit": _PAGE, "after": after})
            page = self.transport.read_ledger(induct, f"/v1/tasks?{query}", among).as_type(TaskPage)
            yield from page.tasks
            after = page.next

    def at_risk(self, limit: int = 100, inducts: Sequence[str] | None = None) -> AtRisk:
        """The open tasks that may miss their cutoffs, or have, at every station or at those named."""
        inducts = None if inducts is None else list(map(self.labels.name, inducts))
        return at_risk(self.transport, inducts, partial(self.tasks, at_risk=True), limit)

    def cancel(self, barcode: str, induct: str, attempt: int = NEWEST) -> Task:
        """If it returns, no robot will ever get the parcel. `Refused` with 409: its loading has begun."""
        return self._change(barcode, induct, attempt, "POST", "/cancel", None)

    def redirect(
        self,
        barcode: str,
        induct: str,
        eject: Names = (),
        attempt: int = NEWEST,
        *,
        overflow: str | None = None,
        destination: str | None = None,
        requires: Names | None = None,
        sort_plan: SortPlan | None = None,
    ) -> Task:
        """Replaces a task's chutes, overflow and destination. It keeps its requirements unless given some."""
        route = route_fields(eject, overflow, destination, requires, sort_plan, is_redirect=True)
        return self._change(barcode, induct, attempt, "POST", "/redirect", route)

    def prioritise(self, barcode: str, induct: str, priority: int, attempt: int = NEWEST) -> Task:
        return self._change(barcode, induct, attempt, "PATCH", "", {"priority": priority})

    def prioritise_destination(self, destination: str, priority: int) -> Raised:
        """Raises to this priority every parcel for that destination that is on any belt now."""
        return raise_priority(
            self.transport, partial(self.tasks, open=True, destination=destination), priority
        )

    def drain(self, node: str, on: bool = True) -> None:
        """Takes a robot, an induct station or a chute out of service, or puts it back.

        It raises `Unknown` if a chute has not stored that in time. It is saved, and the chute will follow.
        """
        if (reply := self.ask_to_drain(node, on)).is_pending:
            raise Unknown(reply.detail)
        reply.as_type(object)

    def ask_to_drain(self, node: str, on: bool) -> Reply:
        """As `drain`, but it returns the stations' reply."""
        if is_mirror(id_of(node := self.name_of(node))):
            raise BadInput(f"{node} has no belt to drain")
        stations = [node] if kind_of(id_of(node)) is Kind.INDUCT else self.transport.stations
        path = f"/v1/nodes/{node}/drain"
        saved = self.transport.insist_at_any(stations, "PUT" if on else "DELETE", path)
        if not saved.is_pending:
            return saved

        def read() -> Reply:
            reply = self.transport.ask(saved.body_as(Drain).induct, "GET", path)
            is_stored = reply.ok and (drain := reply.body_as(Drain)).drained == on and not drain.pending
            return reply if is_stored else Reply.problem(NO_ANSWER, saved.detail)

        return stored if (stored := self.transport.patiently(read)).ok else saved

    def pause(self, place: str | None = None) -> None:
        """Stops the fleet, or the robots in one of the plan's places. This is no safety stop.

        It returns once the order is saved. `who_has_heard` says which robots follow it.
        """
        self._order("PUT", pause_path(place))

    def resume(self, place: str | None = None) -> None:
        """Ends that pause, and no other."""
        self._order("DELETE", pause_path(place))

    def send(self, robots: Names, place: str) -> None:
        """Drains robots, which then park in a place. `Refused` with 409: it has no room for the first one."""
        one_by_one(
            self._robots(robots), lambda one: self._order("PUT", f"/v1/nodes/{one}/place", {"place": place})
        )

    def release(self, robots: Names) -> None:
        """Puts robots back in service, whether they were sent to a place or only drained."""
        one_by_one(self._robots(robots), partial(self.drain, on=False))

    def who_has_heard(self, robots: Names | None = None, wait_s: float = HEARD_WITHIN_S) -> Heard:
        """Waits for these robots, or all, to report that they follow the orders that are now in force."""
        return who_has_heard(self.transport, None if robots is None else self._robots(robots), wait_s)

    def _order(self, method: str, path: str, body: Body = None) -> None:
        self.transport.insist_at_any(self.transport.stations, method, path, body).as_type(object)

    def _robots(self, robots: Names) -> list[str]:
        names = list(map(self.name_of, [robots] if isinstance(robots, str) else robots))
        if others := [name for name in names if kind_of(id_of(name)) is not Kind.ROBOT]:
            raise BadInput(f"{others[0]}: expected a robot")
        return names

    def name_head(self, induct: str, stop: int, barcode: str | None) -> None:
        """Passes on which parcel a person sees at the head of a stopped stand, or None if it is empty.

        `stop` is from the station's `stand_stop` in a `status` that was read before they looked.
        `Refused` with 409 says what they have to do first.
        """
        self.ask_to_name_head(induct, stop, barcode).as_type(object)

    def ask_to_name_head(self, induct: str, stop: int, barcode: str | None) -> Reply:
        """As `name_head`, but it returns the station's reply."""
        self.transport.require_station(induct := self.labels.name(induct))
        seen = {"stop": stop, "head": barcode}
        return self.transport.insist_at_any([induct], "POST", "/v1/station/head", seen)

    def evacuate(self, induct: str) -> Evacuation:
        """Cancels those tasks of a silent induct station that have no carrier, so that their parcels may be
        moved to another belt. The station may return. `Refused` with 409: it answers, or is retired."""
        return self.ask_to_evacuate(induct).as_type(Evacuation)

    def ask_to_evacuate(self, induct: str) -> Reply:
        """As `evacuate`, but it returns the stations' reply."""
        self.transport.require_station(induct := self.labels.name(induct))
        if self.transport.candidates(induct) == [induct]:
            raise BadInput(f"{induct}: only a station that has mirrors can be evacuated")
        return self.transport.evacuate(induct)

    def retire(self, induct: str, *, accept_loss: bool = False) -> None:
        """Gives the tasks of an induct station that will never return their outcomes. There is no undo.

        The stations refuse if too few replicas of a ledger answer without it. `accept_loss` overrules that:
        it states that the station is off for good, and accepts the loss of what only it holds.
        """
        self.ask_to_retire(induct, accept_loss=accept_loss).as_type(object)

    def ask_to_retire(self, induct: str, *, accept_loss: bool = False, preview: bool = False) -> Reply:
        """As `retire`, but it returns the stations' reply. A `preview` only says what would be sealed."""
        induct = self.labels.name(induct)
        others = [name for name in self.transport.stations if name != induct]
        if kind_of(id_of(induct)) is not Kind.INDUCT or not others:
            raise BadInput(f"{induct}: expected an induct station of a site that has another")
        return self.transport.retire(induct, others, accept_loss=accept_loss, preview=preview)

    def floor(self) -> FloorPlan:
        return self.transport.insist_at_any(self.transport.stations, "GET", "/v1/floor").as_type(FloorPlan)

    def status(self, *, wait: bool = True) -> HubStatus:
        """The stations, the robots as last seen, the eject stations, and what is wrong with any of them.

        Unless `wait` is false, it gives nodes that have never been heard the time for their first reports.
        """
        poller = StatusPoller(self.transport)
        if wait:
            poller.ask_until_heard()
        else:
            poller.ask_all()
        if poller.floor is None and poller.refusal is not None:
            raise poller.refusal
        return poller.status()

    def outcomes(
        self, cursor: str = "", follow: bool = True, on_cursor: Callable[[str], object] | None = None
    ) -> Iterator[Outcome]:
        """The outcomes of all stations, from a stored cursor on, or else all that are still retained.

        Each comes once. Sooner than skip any, it raises `Gap`, which has a cursor to go on from. With
        `follow=False` it ends once it has caught up, and then raises `Unknown` if some station's outcomes
        could not be read.

        `on_cursor` is given each cursor that comes with no outcome, such as the one at which a new stream
        begins. It is called by the thread that reads the stream, once all earlier outcomes have been taken.
        """
        return hub_outcomes(self.transport, cursor, follow, on_cursor)

    def _change(self, barcode: str, induct: str, attempt: int, method: str, action: str, body: Body) -> Task:
        """A write names its attempt, or a repeat of it might find a newer one than its first try did.

        The task is read first even if its attempt is given, since only that tells a task that never was from
        one that an earlier try has changed and the station has since forgotten.
        """
        induct = self.labels.name(induct)
        call = (barcode, induct, action, repr(body))
        task = self._task_meant(call, barcode, induct, attempt)
        meant = attempt or task.attempt
        tried = self._writes_in_doubt.get((call, meant))
        if tried not in (None, task.uid):
            raise Unknown(
                "an earlier try may have taken effect on a task that has since been forgotten. "
                f"{task.uid} is another task, and was left alone: change it with a new client"
            )
        path = task_path(barcode, meant, action, task.uid)
        reply = self.transport.change(induct, method, path, body, was_tried=tried is not None)
        if not reply.unknown:
            self._writes_in_doubt.pop((call, meant), None)
            self._settle(call, meant)
        else:
            self._writes_in_doubt[call, meant] = task.uid
            if not attempt:
                self._may_mean[call] = range(meant, meant + 1)
        return reply.as_type(Task)

    def _task_meant(self, call: _Call, barcode: str, induct: str, attempt: int) -> Task:
        try:
            task = self.transport.read_to_change(induct, task_path(barcode, attempt)).as_type(Task)
        except Unknown:
            if not attempt:
                self._may_mean.setdefault(call, _NOT_READ)
            raise
        except Refused as refusal:
            first = attempt or self._may_mean.get(call, _NOT_READ).start
            has_no_task = refusal.status in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE)
            if has_no_task and attempt:
                self._settle(call, attempt)
            if (call, first) in self._writes_in_doubt:
                raise Unknown(f"an earlier try may have taken effect, though {refusal.detail}") from None
            if has_no_task and not attempt:
                self._may_mean.pop(call, None)
            raise
        if attempt:
            return task
        newest = task.attempt
        if self._may_mean.get(call) is _NOT_READ:
            self._may_mean[call] = range(1, newest + 1)
        if self._may_mean.get(call) not in (None, range(newest, newest + 1)):
            raise BadInput(
                f"{barcode}: this call had no clear answer before, and attempt {newest} may have come since: "
                "say which you mean with attempt="
            )
        return task

    def _settle(self, call: _Call, attempt: int) -> None:
        """An answer about any other attempt says nothing of the one that an unanswered call meant."""
        if attempt in self._may_mean.get(call, ()):
            self._may_mean.pop(call, None)


def _results(replies: Iterable[Reply]) -> list[Result]:
    def result_of(reply: Reply) -> Result:
        try:
            return reply.as_type(Task)
        except (Refused, Unknown) as error:
            return error.with_traceback(None)

    return list(map(result_of, replies))
