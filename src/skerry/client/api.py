"""The typed calls. Each repeats its request while the result is unknown, for up to `patience_s`.

A call returns its record, or raises `Refused` (the station said no; `Full` and `Gone` are kinds of it)
or `Unknown`.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from datetime import datetime
from functools import partial
from http import HTTPStatus
from pathlib import Path
from typing import NamedTuple, Self
from urllib.parse import urlencode

from skerry.api_schema import Drain, FloorPlan, GoneTask, Task, TaskAndEarlier, TaskPage
from skerry.client.outcome_stream import Outcome, hub_outcomes
from skerry.client.replies import NO_ANSWER, Refused, Reply, Unknown
from skerry.client.sort_plan import Names, SortPlan, route_fields
from skerry.client.status_poller import HubStatus, StatusPoller
from skerry.client.transport import Transport, task_path
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, id_of, is_mirror, kind_of
from skerry.model.task_id import NEWEST

_PAGE = 500
_NOT_READ = range(0)  # a call ended before it had read which attempt was the newest

_Call = tuple[str | int, ...]  # a change's arguments, but for its attempt

ANY_REMOVED = "any station that was removed"
"""Among those that are unanswered, if too few stations say which ledgers they hold."""

Body = Callable[[Sequence[str]], Mapping[str, object] | None]
"""Gives a change's body for a task that has these requirements."""

Among = Sequence[str] | None
"""The only stations that are to be asked, for a caller who knows which are down."""


class _Pair(NamedTuple):
    tasks: list[Task]  # by station, and there the newest attempt first
    unanswered: list[str]  # stations whose ledgers could not be read, and which may have the barcode too


class Found(_Pair):
    """It unpacks as `tasks, unanswered`."""

    gone: Sequence[
        GoneTask
    ] = ()  # for each station that no longer keeps the newest attempt, what is left of it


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
    ) -> Task:
        """Saves a task. After `Unknown`, call it again with the same arguments.

        Give either `eject`, which may be a list, or a `destination` and the `sort_plan` that has it.
        `Gone` says that this attempt was saved long ago, and has ended.
        """
        fields = route_fields(eject, overflow, destination, requires, sort_plan) | {"priority": priority}
        times = {"cutoff": cutoff, "scanned_at": scanned_at}
        when = {name: time.astimezone().isoformat() for name, time in times.items() if time}
        return self.transport.submit(induct, barcode, attempt, fields | when).as_type(Task)

    def task(
        self, barcode: str, induct: str, attempt: int = NEWEST, among: Among = None, uid: str = ""
    ) -> Task:
        """One task as it is now. While its station is down, a replica answers."""
        return self._read(induct, task_path(barcode, attempt, uid=uid), among).as_type(Task)

    def find(
        self, barcode: str, inducts: Sequence[str] | None = None, among: Among = None, attempt: int = NEWEST
    ) -> Found:
        """Every task with this barcode, at every station, removed ones too, or at those named.

        With `attempt`, only at stations that have that one, and none that came after it. A station that is
        away, and has saved no such task so far, counts as unanswered only if none is found elsewhere.
        """

        def read(induct: str) -> Reply:
            return self._read(induct, task_path(barcode, attempt), among, is_search=True)

        replies = self.transport.each(read, self.inducts if inducts is None else inducts)
        found = Found([], [])
        if inducts is None:  # only now, since those reads have waited for stations that were starting
            held = self.transport.held_ledgers(among)
            replies |= self.transport.each(read, [name for name in held.inducts if name not in replies])
            replies = {name: reply for name, reply in replies.items() if name not in held.never_started}
            if not held.are_all:
                found.unanswered.append(ANY_REMOVED)
        is_found = any(reply.ok for reply in replies.values())
        for induct, reply in replies.items():
            if is_found and reply.is_not_saved_so_far:
                continue
            if reply.unknown:
                found.unanswered.append(induct)
            elif reply.status == HTTPStatus.GONE:
                found.gone = (*found.gone, gone := reply.body_as(GoneTask))
                found.tasks.extend(gone.earlier)
            elif reply.status != HTTPStatus.NOT_FOUND:
                found.tasks.extend([reply.as_type(Task), *reply.as_type(TaskAndEarlier).earlier])
        return found

    def tasks(self, induct: str, among: Among = None, **filters: str | bool) -> Iterator[Task]:
        """One station's tasks.

        Filters are `state`, `open`, `eject`, `ejects`, `destination`, `requires`, `robot` and `overdue`.
        """
        after: str | None = ""
        while after is not None:
            query = urlencode({**filters, "limit": _PAGE, "after": after})
            page = self._read(induct, f"/v1/tasks?{query}", among).as_type(TaskPage)
            yield from page.tasks
            after = page.next

    def cancel(self, barcode: str, induct: str, attempt: int = NEWEST) -> Task:
        """If it returns, no robot will ever get the parcel. `Refused` with 409: its loading has begun."""
        return self._change(barcode, induct, attempt, "POST", "/cancel", lambda _: None)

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
        route = partial(route_fields, eject, overflow, destination, requires, sort_plan)
        return self._change(barcode, induct, attempt, "POST", "/redirect", route)

    def prioritise(self, barcode: str, induct: str, priority: int, attempt: int = NEWEST) -> Task:
        return self._change(barcode, induct, attempt, "PATCH", "", lambda _: {"priority": priority})

    def drain(self, node: str, on: bool = True) -> None:
        """Takes a robot, an induct station or a chute out of service, or puts it back.

        It raises `Unknown` if a chute has not stored that in time. It is saved, and the chute will follow.
        """
        if (reply := self.ask_to_drain(node, on)).is_pending:
            raise Unknown(reply.detail)
        reply.as_type(object)

    def ask_to_drain(self, node: str, on: bool) -> Reply:
        """As `drain`, but it returns the stations' reply."""
        if is_mirror(id_of(node)):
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

    def retire(self, induct: str, *, accept_loss: bool = False) -> None:
        """Gives the tasks of an induct station that will never return their outcomes. There is no undo.

        The stations refuse if too few replicas of a ledger answer without it. `accept_loss` overrules that:
        it states that the station is off for good, and accepts the loss of what only it holds.
        """
        self.ask_to_retire(induct, accept_loss=accept_loss).as_type(object)

    def ask_to_retire(self, induct: str, *, accept_loss: bool = False, preview: bool = False) -> Reply:
        """As `retire`, but it returns the stations' reply. A `preview` only says what would be sealed."""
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

    def outcomes(self, cursor: str = "", follow: bool = True) -> Iterator[Outcome]:
        """The outcomes of all stations, from a stored cursor on, or else all that are still retained.

        Some may come twice. Sooner than skip any, it raises `Gap`, which has a cursor to go on from. With
        `follow=False` it ends once it has caught up, and then raises `Unknown` if some station's outcomes
        could not be read.
        """
        return hub_outcomes(self.transport, cursor, follow)

    def _change(self, barcode: str, induct: str, attempt: int, method: str, action: str, body: Body) -> Task:
        """A write names its attempt, or a repeat of it might find a newer one than its first try did.

        The task is read first even if its attempt is given, since only that tells a task that never was from
        one that an earlier try has changed and the station has since forgotten.
        """
        call = (barcode, induct, action, repr(body(())))
        task = self._task_meant(call, barcode, induct, attempt)
        meant = attempt or task.attempt
        tried = self._writes_in_doubt.get((call, meant))
        if tried not in (None, task.uid):
            raise Unknown(
                "an earlier try may have taken effect on a task that has since been forgotten. "
                f"{task.uid} is another task, and was left alone: change it with a new client"
            )
        path = task_path(barcode, meant, action, task.uid)
        reply = self.transport.change(induct, method, path, body(task.requires), was_tried=tried is not None)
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
            task = self.task(barcode, induct, attempt, among=[induct])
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

    def _read(self, induct: str, path: str, among: Among, *, is_search: bool = False) -> Reply:
        ask = partial(self.transport.ask_ledger, induct, path, among, self.transport.stop_at())
        return self.transport.patiently(ask, is_search=is_search)
