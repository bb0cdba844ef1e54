"""Looks for a barcode in every ledger of a hub.

A mirror can say at once that its ledger lacks a task, but only the station can promise that it will not yet
save one. While stations are down, that promise is waited for only if the barcode is found nowhere. So they
delay no search for another's parcel.
"""

import time
from collections.abc import Callable, Sequence
from functools import partial
from http import HTTPStatus
from typing import NamedTuple

from msgspec import Struct

from skerry.api_schema import GoneTask, Task, TaskAndEarlier
from skerry.client.replies import NO_ANSWER, Reply
from skerry.client.threads import in_background
from skerry.client.transport import ANY_REMOVED, BRIEF_S, HeldLedgers, Transport, task_path
from skerry.model.tasks import EARLIER_MAX

_FEW = 8  # the reads of so many ledgers may all race at once
_ALL_SLOW_S = 2.0


class _Earlier(Struct):
    earlier: tuple[Task, ...] = ()


class _Pair(NamedTuple):
    tasks: list[Task]  # by station, and there the newest attempt first
    unanswered: list[str]  # stations whose ledgers could not be read, and which may have the barcode too


class Found(_Pair):
    """It unpacks as `tasks, unanswered`."""

    gone: Sequence[GoneTask] = ()
    """For each station that no longer keeps the newest attempt, what is left of it."""
    away: Sequence[str] = ()
    """Silent stations that have saved no such task so far, if one was found elsewhere."""
    why_unanswered: str = ""
    """What was said about the first of the `unanswered`."""


def search(
    transport: Transport,
    path: str,
    inducts: Sequence[str] | None = None,
    among: Sequence[str] | None = None,
    *,
    is_archived: bool = False,
) -> Found:
    """A barcode that `is_archived` has been found elsewhere already."""
    read = partial(transport.read_ledger, path=path, among=among, is_search=True)
    read_briefly = partial(read, is_brief=True)
    survey = in_background(partial(transport.held_ledgers, among, BRIEF_S)) if inducts is None else None
    replies = _read_each(transport, read_briefly, transport.inducts if inducts is None else inducts)
    held = HeldLedgers([], are_all=True)
    if survey:
        held = survey.result()
        if not (held.are_all and all(map(_is_read, replies.values()))):
            held = transport.held_ledgers(among)  # those reads have waited for stations that were starting
        replies |= _read_each(transport, read_briefly, [name for name in held.inducts if name not in replies])
        replies = {name: reply for name, reply in replies.items() if name not in held.never_started}
    if held.all_answer or not (is_archived or any(reply.ok for reply in replies.values())):
        unsure = [name for name, reply in replies.items() if reply.is_not_saved_so_far]
        replies |= _read_each(transport, read, unsure)
    replies = {name: _with_all_earlier(transport, name, reply, among) for name, reply in replies.items()}
    return _found_in(replies, are_all=held.are_all, is_archived=is_archived)


def _read_each(transport: Transport, read: Callable[..., Reply], inducts: Sequence[str]) -> dict[str, Reply]:
    """Of many stations, one counts as slow only once it has taken twice as long as half of them did.

    Otherwise a busy hub, or a busy client, would bring every station in for every ledger.
    """
    began, took_s, half = time.monotonic(), list[float](), len(inducts) // 2

    def is_patient() -> bool:
        limit_s = 2 * took_s[half - 1] if len(took_s) >= half else _ALL_SLOW_S
        return time.monotonic() < began + limit_s

    def timed(induct: str) -> Reply:
        reply = read(induct, is_patient=is_patient if len(inducts) > _FEW else None)
        took_s.append(time.monotonic() - began)
        return reply

    return transport.each(timed, inducts)


def _with_all_earlier(transport: Transport, induct: str, reply: Reply, among: Sequence[str] | None) -> Reply:
    """An answer lists only so many earlier attempts. A read of the lowest of those lists the next ones."""
    if not (reply.ok or reply.status == HTTPStatus.GONE):
        return reply
    page = reply.body_as(_Earlier).earlier
    while len(page) >= EARLIER_MAX:
        more = transport.read_ledger(induct, task_path(page[-1].id, page[-1].attempt), among)
        if not (more.ok or more.status == HTTPStatus.GONE):
            return Reply.problem(NO_ANSWER, more.detail)
        page = more.body_as(_Earlier).earlier
        reply.body["earlier"] += more.body["earlier"]
    return reply


def _is_read(reply: Reply) -> bool:
    return reply.ok or reply.has_no_task or reply.is_not_saved_so_far


def _found_in(replies: dict[str, Reply], *, are_all: bool, is_archived: bool) -> Found:
    found = Found([], [] if are_all else [ANY_REMOVED])
    is_found = is_archived or any(reply.ok for reply in replies.values())
    for induct, reply in replies.items():
        if is_found and reply.is_not_saved_so_far:
            found.away = (*found.away, induct)
        elif reply.unknown:
            found.unanswered.append(induct)
            found.why_unanswered = found.why_unanswered or reply.detail
        elif reply.status == HTTPStatus.GONE:
            found.gone = (*found.gone, gone := reply.body_as(GoneTask))
            found.tasks.extend(gone.earlier)
        elif reply.status != HTTPStatus.NOT_FOUND:
            found.tasks.extend([reply.as_type(Task), *reply.as_type(TaskAndEarlier).earlier])
    return found
