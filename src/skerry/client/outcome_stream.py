"""One resumable stream of all the hub's outcomes.

Each ledger numbers its own outcomes, so a position in the joined stream is one number for each ledger. A
thread follows each ledger, at its station or, once that is retired, at whichever station has taken it over. A
station that is down holds back only its own outcomes, which come when it is back.
"""

import re
import threading
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from http import HTTPStatus
from queue import Empty, Full, Queue
from typing import NamedTuple

import msgspec

from skerry.api_schema import Task
from skerry.client.transport import HeldLedgers, Refused, Transport, Unknown
from skerry.model.errors import BadInput

_POSITION = re.compile(r"([0-9]{1,4}):([0-9]{1,19})")
_BUFFERED = 1024
_FIRST_RETRY_S = 0.5
_LAST_RETRY_S = 5.0
_RELOAD_S = 5.0
_SURVEY_S = 30.0


class Outcome(NamedTuple):
    task: Task
    cursor: str
    """Store it once the task is dealt with. A stream that is given it goes on after this outcome."""


class _Event(NamedTuple):
    induct: str
    position: int
    task: Task


def ledger_outcomes(
    transport: Transport, induct: str, after: int, *, follow: bool, among: Sequence[str] | None = None
) -> Iterator[tuple[int, Task] | None]:
    """One connection's outcomes of one ledger, each with its position, and None for each keep-alive.

    It raises `Unknown` if no station streams this ledger now, and `Refused` if none ever will.
    """
    path = f"/v1/outcomes?induct={induct}&follow={'true' if follow else 'false'}"
    failure: Refused | Unknown | None = None
    for station in transport.candidates(induct, among):
        connected = False
        try:
            for event in transport.events(station, path, after):
                connected = True
                yield event and (event[0], msgspec.json.decode(event[1], type=Task))
        except (Refused, Unknown) as error:
            status = error.status if isinstance(error, Refused) else None
            if status == HTTPStatus.UNAUTHORIZED and transport.token_is_accepted():
                failure = Unknown(f"{station} does not know this token, and so may lack the newest plan")
            elif connected or status not in (None, HTTPStatus.UNPROCESSABLE_ENTITY):
                raise
            elif not isinstance(failure, Unknown):
                failure = error
        else:
            transport.remember_replica(induct, station)
            return
    raise failure or Unknown("no station answers")


def hub_outcomes(transport: Transport, cursor: str, follow: bool) -> Iterator[Outcome]:
    positions = _parse_cursor(cursor)
    inbox: Queue[_Event | Exception | None] = Queue(_BUFFERED)
    stopped = threading.Event()
    followed: set[str] = set()
    held = HeldLedgers([], are_all=False)
    running, reload_at, survey_at, missed = 0, 0.0, 0.0, []
    surveys_until, is_surveying = time.monotonic() + transport.patience_s, True
    try:
        while follow or running or is_surveying:
            if time.monotonic() >= reload_at:
                reload_at = time.monotonic() + _RELOAD_S
                transport.reload()
                # A station can be added and removed between two copies of the file.
                if not held.are_all or (follow and time.monotonic() >= survey_at):
                    found, survey_at = transport.held_ledgers(), time.monotonic() + _SURVEY_S
                    held = HeldLedgers(found.inducts, held.are_all or found.are_all)
                is_surveying = not held.are_all and time.monotonic() < surveys_until
                for induct in {*transport.inducts, *held.inducts, *positions} - followed:
                    follower = _Follower(transport, induct, positions.setdefault(induct, 0), inbox, stopped)
                    threading.Thread(target=follower.run, args=(follow,), daemon=True).start()
                    followed.add(induct)
                    running += 1
            try:
                event = inbox.get(timeout=_RELOAD_S)
            except Empty:
                continue
            if isinstance(event, _Event):
                positions[event.induct] = event.position
                yield Outcome(event.task, _cursor_of(positions))
                continue
            running -= 1
            if isinstance(event, Unknown):
                missed.append(str(event))
            elif event is not None:
                raise event
        if missed or not held.are_all:
            raise Unknown("; ".join(sorted(missed)) or "too few stations say whether one has been removed")
    finally:
        stopped.set()


@dataclass
class _Follower:
    """Puts one ledger's outcomes into the inbox, and last of all None, or the error that ended it."""

    transport: Transport
    induct: str
    position: int
    inbox: "Queue[_Event | Exception | None]"
    stopped: threading.Event

    @property
    def _is_listed(self) -> bool:
        return self.induct in self.transport.inducts

    def run(self, follow: bool) -> None:
        try:
            self._read(follow)
        except Exception as error:  # the stream's reader raises it
            self._put(error)
        else:
            self._put(None)

    def _read(self, follow: bool) -> None:
        deadline, retry_s = time.monotonic() + self.transport.patience_s, _FIRST_RETRY_S
        while not self.stopped.is_set():
            was_listed = self._is_listed
            try:
                for event in ledger_outcomes(self.transport, self.induct, self.position, follow=follow):
                    retry_s = _FIRST_RETRY_S
                    if event is not None:
                        self.position = event[0]
                        self._put(_Event(self.induct, *event))
                    if self.stopped.is_set():
                        return
                if not follow:
                    return
            except Refused as refusal:
                if (was_listed and self._is_listed) or refusal.status != HTTPStatus.UNPROCESSABLE_ENTITY:
                    raise
                # No station of the file keeps its ledger. It has been removed, or else the file is old.
                while not self._is_listed:
                    if not follow or self.stopped.wait(_RELOAD_S):
                        return
            except Unknown as error:
                if not follow and time.monotonic() >= deadline:
                    if self.induct in self.transport.held_ledgers().never_started:
                        return
                    raise Unknown(f"the outcomes of {self.induct} can't be read now: {error}") from None
            self.stopped.wait(retry_s)
            retry_s = min(2 * retry_s, _LAST_RETRY_S)

    def _put(self, event: _Event | Exception | None) -> None:
        while not self.stopped.is_set():
            with suppress(Full):
                self.inbox.put(event, timeout=1.0)
                return


def _cursor_of(positions: Mapping[str, int]) -> str:
    return ",".join(f"{induct.removeprefix('induct-')}:{at}" for induct, at in sorted(positions.items()))


def _parse_cursor(cursor: str) -> dict[str, int]:
    positions = {}
    for part in cursor.strip().split(",") if cursor.strip() else ():
        if not (match := _POSITION.fullmatch(part)):
            raise BadInput(f"cursor: {part!r}: expected the cursor of an earlier outcome, or an empty one")
        positions[f"induct-{int(match[1])}"] = int(match[2])
    return positions
