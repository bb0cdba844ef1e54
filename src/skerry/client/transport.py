"""Requests to the induct stations. It keeps a client's side of the contract: it repeats what is unknown.

Every request names its station, and has the last stamp that this station gave (see `request_stamps.py`).
So it acts nowhere else, and a late copy changes nothing once that station has answered a repeat of it.

Until then the write is *in doubt* at that station: it may have acted, or may yet. No other station's refusal
is reported as final meanwhile, and neither is a mirror's "no such task". A robot's drain or a
retirement may be taken to another station, but only once the unanswered copy has expired.
"""

import re
import ssl
import time
from codecs import BOM_UTF8
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from http import HTTPStatus
from math import inf
from pathlib import Path
from typing import NamedTuple, TypeVar
from urllib.parse import quote

import httpx
import msgspec

from skerry.api_schema import Station, Task
from skerry.client.replies import (
    NO_ANSWER,
    TURNED_AWAY,
    Refused,
    Reply,
    Unknown,
    most_telling,
    no_answer,
    not_asked,
    reply_of,
)
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_names import id_of, is_mirror
from skerry.model.task_id import NEWEST
from skerry.model.tasks import (
    NO_STAMP,
    STAMP_HEADER,
    STATION_HEADER,
    WRITE_LIFE_S,
)

T = TypeVar("T")

ATTEMPT_S = 5.0
_SURVEY_S = 2.0
_PAUSE_S = 0.5
_OVERTIME_S = 15.0  # once its patience has ended, a call goes on to further stations for so long
_STALE_TRIES = 4  # a second try fails only if another write about the same thing has come between
_AT_ONCE = 64
_SURE_HOLDERS = 4  # of a ledger with more replicas, so many know of it
_NETWORK_ERRORS = (httpx.HTTPError, httpx.InvalidURL, OSError, ValueError)
_NEVER_SENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)


class Endpoints(msgspec.Struct, frozen=True):
    """The file that `skerry up` and `skerry init` write."""

    inducts: dict[str, str]
    token: str
    mirrors: dict[str, str] = {}


class HeldLedgers(NamedTuple):
    inducts: list[str]  # whose ledgers the stations hold
    are_all: bool  # too few are silent, or catching up, to hold another among themselves
    never_started: Sequence[str] = ()  # retired stations that are known to have no ledger, and so no task


class Transport:
    """Sends requests to the stations of an endpoints.json. Its arguments are those of `Client`."""

    def __init__(
        self,
        site: Path | str,
        ca_file: Path | str | None = None,
        patience_s: float = 10.0,
        token: str | None = None,
    ) -> None:
        self.patience_s = patience_s
        self._path = Path(site) / "endpoints.json" if Path(site).is_dir() else Path(site)
        self._given_token = None if token is None else _checked_token(token, "token")
        self._endpoints = self._read_endpoints()
        # It keeps those of removed stations, which a call may have listed.
        self._addresses = self._endpoints.inducts | self._endpoints.mirrors
        with as_bad_input(f"{ca_file}: can't read the certificate", OSError):
            self._tls = ssl.create_default_context(cafile=ca_file)
        self._pools: dict[str, httpx.Client] = {}
        self._replica_that_answered: dict[str, str] = {}
        self._stamps: dict[str, str] = {}
        self._in_doubt: set[tuple[str, str]] = set()  # stations, each with the `_subject` of a write
        self._silent_at: dict[str, float] = {}  # these are asked last, so that others get their turn

    def close(self) -> None:
        for pool in list(self._pools.values()):
            pool.close()

    @property
    def inducts(self) -> list[str]:
        return list(self._endpoints.inducts)

    @property
    def stations(self) -> list[str]:
        """All that can be asked: the induct stations, and then the mirrors, which have no belts."""
        return [*self._endpoints.inducts, *self._endpoints.mirrors]

    @property
    def token(self) -> str:
        return self._given_token or self._endpoints.token

    def reload(self) -> None:
        with suppress(BadInput):
            endpoints = self._read_endpoints()
            self._addresses = self._addresses | endpoints.inducts | endpoints.mirrors
            self._endpoints = endpoints

    def change(
        self, induct: str, method: str, path: str, body: Mapping[str, object] | None, was_tried: bool = False
    ) -> Reply:
        """Repeats a write about a task that has just been read. A 404 then means that it was forgotten.

        The path names the task's `uid`, since its barcode may come again with the same attempt meanwhile.
        A refusal says nothing of an earlier try, but for the 409 to a cancel, which has no body and which
        nothing can replace. `was_tried` says that an earlier call has left one unanswered.
        """
        if induct not in self._endpoints.inducts:
            raise self._no_such_station(induct)

        def send() -> Reply:
            nonlocal was_tried
            reply = self.ask(induct, method, path, body)
            was_tried |= (induct, _subject(path)) in self._in_doubt
            return self.unless_in_doubt(reply, [induct], _subject(path))

        reply = self.patiently(send)
        if reply.status == HTTPStatus.NOT_FOUND:
            return Reply.problem(NO_ANSWER, "it may have taken effect, and the task has since been forgotten")
        is_too_late = reply.status == HTTPStatus.CONFLICT and not body
        if was_tried and not (reply.ok or reply.unknown or is_too_late):
            return Reply.problem(NO_ANSWER, f"an earlier try may have taken effect, though {reply.detail}")
        return reply

    def submit(self, induct: str, barcode: str, attempt: int, fields: Mapping[str, object]) -> Reply:
        """Repeats it while its outcome is unknown."""
        if induct not in self._endpoints.inducts:
            raise self._no_such_station(induct)
        subject, body = _subject(task_path(barcode)), {"id": barcode, "attempt": attempt, **fields}

        def send() -> Reply:
            return self.unless_in_doubt(self.ask(induct, "POST", "/v1/tasks", body), [induct], subject)

        return self.patiently(send)

    def insist_at_any(
        self, inducts: Sequence[str], method: str, path: str, body: Mapping[str, object] | None = None
    ) -> Reply:
        """The first success; else, once all have refused or patience ends, the most telling answer."""
        subject, stop_at = _subject(path, body), self.stop_at()

        def attempt() -> Reply:
            replies, conflict = [], None
            for induct in sorted(inducts, key=lambda induct: self._silent_at.get(induct, -inf)):
                if time.monotonic() > stop_at:
                    replies.append(not_asked(induct))
                    break
                if conflict is None or (induct, subject) in self._in_doubt:
                    replies.append(reply := self.ask(induct, method, path, body))
                    if reply.ok:
                        return reply
                    conflict = reply if reply.status == HTTPStatus.CONFLICT else conflict
            return self.unless_in_doubt(conflict or most_telling(replies), inducts, subject)

        return self.patiently(attempt)

    def retire(
        self, induct: str, others: Sequence[str], *, accept_loss: bool = False, preview: bool = False
    ) -> Reply:
        """The others know only that it is silent on the wire. If it ran, it would go on loading robots."""
        own = self.ask(induct, "GET", "/v1/station") if induct in self.stations else None
        path = f"/v1/nodes/{induct}/retire"
        if own and own.phase not in ("", "retired") and own.body["name"] == induct:
            return self.unless_in_doubt(self._refusal_to_retire(induct), others, path)
        if own and own.status == HTTPStatus.UNAUTHORIZED:  # it may be working beyond a cut, on an older plan
            detail = f"{induct} may be alive, for its API answers: {own.detail}"
            return self.unless_in_doubt(Reply.problem(own.status, detail), others, path)
        if preview:
            return self.insist_at_any(others, "GET", path)
        return self.insist_at_any(others, "POST", path + "?accept_loss=true" * accept_loss)

    def _refusal_to_retire(self, induct: str) -> Reply:
        """It is final only if every station in service says that it holds no grant of an earlier request."""
        replies = self._survey()
        states = {name: reply.body for name, reply in replies.items() if reply.ok and reply.phase}
        retired = {name for state in states.values() for name in state.get("retired", ())}
        why = f"{induct} is alive, for its API answers: drain it, or switch it off"
        if induct in retired:
            return Reply.problem(
                NO_ANSWER, f"{why}. Other stations have retired it, and it has yet to learn that"
            )
        if silent := sorted(replies.keys() - states.keys() - retired - {induct}):
            doubt = "did not answer, so an earlier request that got no clear answer may yet take effect"
            return Reply.problem(NO_ANSWER, f"{why}. Nothing was done, but {', '.join(silent)} {doubt}")
        return Reply.problem(HTTPStatus.CONFLICT, why)

    def unless_in_doubt(self, refusal: Reply, inducts: Sequence[str], subject: str) -> Reply:
        """The refusal, or "unknown" if an earlier write about the subject is in doubt at one of these."""
        doubtful = [induct for induct in inducts if (induct, subject) in self._in_doubt]
        if refusal.unknown or not doubtful:
            return refusal
        detail = f"an earlier try at {', '.join(doubtful)} may still take effect, though {refusal.detail}"
        return Reply.problem(NO_ANSWER, detail)

    def stop_at(self) -> float:
        """When a call that begins now stops trying further stations, however many are silent."""
        return time.monotonic() + self.patience_s + _OVERTIME_S

    def patiently(self, attempt: Callable[[], Reply], *, is_search: bool = False) -> Reply:
        """A search doesn't wait for a station that is away, if its mirror has no such task."""
        deadline = time.monotonic() + self.patience_s
        while (reply := attempt()).unknown and time.monotonic() < deadline:
            if is_search and reply.is_not_saved_so_far:
                break
            time.sleep(_PAUSE_S)
        return reply

    def ask(
        self,
        induct: str,
        method: str,
        path: str,
        body: Mapping[str, object] | None = None,
        timeout_s: float = ATTEMPT_S,
        stamp: str | None = None,
        token: str | None = None,
    ) -> Reply:
        """One attempt. If the station finds its stamp stale, it is sent again at once with the new one.

        A request that is passed on for somebody else has their `stamp`, and only they may repeat it.
        """
        pool, url = self._route(induct, path)
        write, sent, expired_at = (induct, _subject(path, body)), True, 0.0
        try:
            for _ in range(_STALE_TRIES):
                headers = self._headers(induct, token) | {STAMP_HEADER: stamp or self.last_stamp(induct)}
                expired_at = time.monotonic() + WRITE_LIFE_S
                answer = pool.request(method, url, headers=headers, json=body, timeout=timeout_s)
                if STAMP_HEADER in answer.headers:  # the station itself has answered, and is done with it
                    expired_at = 0.0
                self._stamps[induct] = answer.headers.get(STAMP_HEADER, NO_STAMP)
                if stamp or answer.status_code != HTTPStatus.PRECONDITION_FAILED:
                    break
            reply = reply_of(answer)
            if reply.ok and method != "GET" and path.startswith("/v1/tasks"):
                msgspec.convert(reply.body, Task)  # a gateway's own 200 raises, and so counts as no answer
            elif reply.ok and method != "GET" and STAMP_HEADER not in answer.headers:
                raise ValueError("a success with no stamp is not a Skerry station's")
            self._silent_at.pop(induct, None)
        except (*_NETWORK_ERRORS, msgspec.DecodeError) as error:
            reply, sent = no_answer(induct, error), not isinstance(error, _NEVER_SENT)
            self._silent_at[induct] = time.monotonic()
        if method != "GET" and sent and reply.status not in (*TURNED_AWAY, HTTPStatus.PRECONDITION_FAILED):
            (self._in_doubt.add if reply.unknown else self._in_doubt.discard)(write)
            if path.startswith("/v1/nodes/"):
                time.sleep(max(expired_at - time.monotonic(), 0.0))
        return reply

    @property
    def not_silent(self) -> list[str]:
        """The stations but those that left their last request without any answer."""
        return [induct for induct in self.stations if induct not in self._silent_at]

    def last_stamp(self, induct: str) -> str:
        return self._stamps.get(induct, NO_STAMP)

    def ask_ledger(
        self, induct: str, path: str, among: Sequence[str] | None = None, stop_at: float = inf
    ) -> Reply:
        """One attempt to read from a station's ledger: at the station, or else at one that has a replica."""
        path += f"{'&' if '?' in path else '?'}induct={induct}"
        replies, subject = [], _subject(path)
        for station in self.candidates(induct, among):
            if time.monotonic() > stop_at:
                replies.append(not_asked(station))
                break
            replies.append(reply := self.ask(station, "GET", path))
            if reply.is_not_saved_so_far and (induct, subject) not in self._in_doubt:
                return reply
            if reply.is_not_saved_so_far:
                return Reply.problem(NO_ANSWER, f"an earlier try at {induct} may still take effect")
            if reply.status == HTTPStatus.NOT_FOUND and (induct, subject) in self._in_doubt:
                if station != induct and not self._is_retired(induct, station):
                    return self.unless_in_doubt(reply, [induct], subject)
                self._in_doubt.discard((induct, subject))
            if reply.ok or reply.has_no_task:
                self.remember_replica(induct, station)
                return reply
        return most_telling(replies)

    def held_ledgers(self, among: Sequence[str] | None = None) -> HeldLedgers:
        """A station that was removed is no longer among `inducts`, but its tasks go on."""
        stations = []
        for reply in self._survey(among).values():
            with suppress(Refused, Unknown):  # a gateway's own 200 is silence too
                stations.append(reply.as_type(Station))
        retired = {name for station in stations for name in station.retired}
        witnesses = [one for one in stations if one.phase in ("serving", "lost") and one.name not in retired]
        # The site may have grown since this client's file was written.
        replicas = {name for one in witnesses for held in one.ledgers for name in held.replicas}
        silent = {*self.stations, *replicas} - retired - {one.name for one in witnesses}
        # A site's ledgers are all of one size, which goes by its hosts and not by its stations.
        size = min((len({*held.replicas} - retired) for one in witnesses for held in one.ledgers), default=1)
        inducts = {ledger.induct for station in stations for ledger in station.ledgers}
        # A ledger that was founded has a holder, unless its holders were written off or lost their disks.
        is_whole = not silent and all(one.phase == "serving" and not one.written_off for one in witnesses)
        return HeldLedgers(
            sorted(name for name in inducts if not is_mirror(id_of(name))),
            are_all=bool(witnesses) and len(silent) < min(max(size, 1), _SURE_HOLDERS),
            never_started=sorted(retired - inducts) if size > 1 and is_whole else (),
        )

    def token_is_accepted(self) -> bool:
        """By no fewer stations than refuse it. Those that are cut from the wire may not know a new one."""
        statuses = [reply.status for reply in self._survey().values()]
        return statuses.count(HTTPStatus.OK) >= max(statuses.count(HTTPStatus.UNAUTHORIZED), 1)

    def candidates(self, induct: str, among: Sequence[str] | None = None) -> list[str]:
        """The stations that may hold a ledger, the likeliest first: replicas mostly follow their station."""
        ring = self.stations
        start = ring.index(induct) if induct in ring else 0
        likeliest = [induct, self._replica_that_answered.get(induct, induct), *ring[start:], *ring[:start]]
        allowed = set(ring if among is None else among)
        return [station for station in dict.fromkeys(likeliest) if station in allowed]

    def remember_replica(self, induct: str, station: str) -> None:
        if station != induct:
            self._replica_that_answered[induct] = station

    @contextmanager
    def stream(self, station: str, path: str, after: int, silence_s: float) -> Iterator[httpx.Response]:
        """Opens a stream of server-sent events. It raises `Unknown` if that fails, or if it breaks off."""
        pool, url = self._route(station, path)
        headers = self._headers(station) | {"Last-Event-ID": str(after)}
        try:
            with pool.stream(
                "GET", url, headers=headers, timeout=httpx.Timeout(ATTEMPT_S, read=silence_s)
            ) as answer:
                yield answer
        except (*_NETWORK_ERRORS, msgspec.DecodeError) as error:
            raise Unknown(no_answer(station, error).detail) from None

    def each(self, call: Callable[[str], T], inducts: Iterable[str] | None = None) -> dict[str, T]:
        """Calls a function for every station at the same time, so that silent ones delay it only once."""
        names = self.stations if inducts is None else list(inducts)
        with ThreadPoolExecutor(_AT_ONCE) as threads:
            return dict(zip(names, threads.map(call, names), strict=True))

    def _survey(self, among: Sequence[str] | None = None) -> dict[str, Reply]:
        return self.each(lambda station: self.ask(station, "GET", "/v1/station", None, _SURVEY_S), among)

    def _is_retired(self, induct: str, mirror: str) -> bool:
        reply = self.ask(mirror, "GET", "/v1/station")
        ledgers = reply.as_type(Station).ledgers if reply.ok else ()
        return any(ledger.induct == induct and induct not in ledger.replicas for ledger in ledgers)

    def _no_such_station(self, induct: str) -> BadInput:
        return BadInput(f"{induct}: {self._path} has no such induct station")

    def _route(self, induct: str, path: str) -> tuple[httpx.Client, str]:
        if (address := self._addresses.get(induct)) is None:
            raise self._no_such_station(induct)
        if induct not in self._pools:
            # Stations are on the site's own network, and a proxy has no business seeing the token.
            self._pools.setdefault(induct, httpx.Client(verify=self._tls, trust_env=False))
        return self._pools[induct], address + path

    def _headers(self, induct: str, token: str | None = None) -> dict[str, str]:
        shown = self.token if token is None else _checked_token(token, "token")
        return {"Authorization": f"Bearer {shown}", STATION_HEADER: induct}

    def _read_endpoints(self) -> Endpoints:
        expected = f"{self._path}: expected the endpoints.json of `skerry up` or `init`"
        with as_bad_input(expected, OSError, msgspec.DecodeError):
            endpoints = msgspec.json.decode(self._path.read_bytes().removeprefix(BOM_UTF8), type=Endpoints)
        if not endpoints.inducts:
            raise BadInput(f"{self._path}: inducts: expected at least one station")
        _checked_token(endpoints.token, f"{self._path}: token")
        return endpoints


def task_path(barcode: str, attempt: int = NEWEST, action: str = "", uid: str = "") -> str:
    # A barcode that is only dots would be taken for a relative path.
    path = f"/v1/tasks/{quote(barcode, safe='').replace('.', '%2E')}{action}?attempt={attempt}"
    return f"{path}&uid={quote(uid, safe='')}" if uid else path


def _subject(path: str, body: Mapping[str, object] | None = None) -> str:
    """What a request is about: its path without the query. That of a submission is its task's path."""
    return (task_path(str(body["id"])) if body and "id" in body else path).partition("?")[0]


def _checked_token(token: str, source: str) -> str:
    if not re.fullmatch("[!-~]+", token):
        raise BadInput(f"{source}: expected printable ASCII characters, and no spaces")
    return token
