"""Looks for a barcode in every ledger of a hub.

A mirror can say at once that its ledger lacks a task, but only the station can promise that it will not yet
save one. While stations are down, that promise is waited for only if the barcode is found nowhere, and then
only for as long as a sound station would take. So they delay no search for another's parcel.
"""

import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from http import HTTPStatus
from typing import NamedTuple

from skerry.api_schema import GoneTask, Task, TaskAndEarlier
from skerry.client.replies import Reply
from skerry.client.transport import BRIEF_S, HeldLedgers, Transport
from skerry.model.tasks import NO_WAIT, SHORT_WAIT

ANY_REMOVED = "any station that was removed"
"""Among those that are unanswered, if too few stations say which ledgers they hold."""

_FEW = 8  # so many ledgers may all race at once
_ALL_SLOW_S = 2.0


class _Pair(NamedTuple):
    tasks: list[Task]  # by station, and there the newest attempt first
    unanswered: list[str]  # stations whose ledgers could not be read, and which may have the barcode too


class Found(_Pair):
    """It unpacks as `tasks, unanswered`."""

    gone: Sequence[GoneTask] = ()
    """For each station that no longer keeps the newest attempt, what is left of it."""
    away: Sequence[str] = ()
    """Silent stations that have saved no such task so far, if one was found elsewhere."""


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
    read_briefly = partial(read, wait=NO_WAIT)
    with ThreadPoolExecutor(1) as thread:
        survey = thread.submit(transport.held_ledgers, among, BRIEF_S) if inducts is None else None
        replies = _read_each(transport, read_briefly, transport.inducts if inducts is None else inducts)
    held = HeldLedgers([], are_all=True)
    if survey:
        held = survey.result()
        if not (held.are_all and all(map(_is_read, replies.values()))):
            held = transport.held_ledgers(among)  # those reads have waited for stations that were starting
        replies |= _read_each(transport, read_briefly, [name for name in held.inducts if name not in replies])
        replies = {name: reply for name, reply in replies.items() if name not in held.never_started}
    if held.all_answer or not (is_archived or any(reply.ok for reply in replies.values())):
        late = [name for name, reply in replies.items() if reply.is_not_saved_so_far]
        wait, slow_at = "" if held.all_answer else SHORT_WAIT, time.monotonic() + _ALL_SLOW_S
        replies |= transport.each(
            partial(read, wait=wait, is_patient=lambda: time.monotonic() < slow_at), late
        )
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
        reply = read(induct, is_patient=is_patient if len(inducts) > _FEW else bool)
        took_s.append(time.monotonic() - began)
        return reply

    return transport.each(timed, inducts)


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
        elif reply.status == HTTPStatus.GONE:
            found.gone = (*found.gone, gone := reply.body_as(GoneTask))
            found.tasks.extend(gone.earlier)
        elif reply.status != HTTPStatus.NOT_FOUND:
            found.tasks.extend([reply.as_type(Task), *reply.as_type(TaskAndEarlier).earlier])
    return found
