"""Requests to the induct stations. It keeps a client's side of the contract: it repeats what is unknown.

Every request names its station, and has the last stamp that this station gave (see `request_stamps.py`).
So it acts nowhere else, and a late copy changes nothing once that station has answered a repeat of it.

Until then the write is *in doubt* at that station: it may have acted, or may yet. No other station's refusal
is reported as final meanwhile, and neither is a mirror's "no such task". A drain, a pause, an evacuation or
a retirement may be taken to another station, but only once the unanswered copy has expired. Only reads go to
several stations at once (`race.py`).

A task is changed at its station. Once that is retired, it is changed at the *heir*, which leads its ledger.
"""

import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import suppress
from datetime import timedelta
from functools import partial
from http import HTTPStatus
from math import inf
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

from skerry.api_schema import Ledger, Station
from skerry.client.connections import ATTEMPT_S, Connections, Sent
from skerry.client.hub_time import HubTime
from skerry.client.replies import (
    NO_ANSWER,
    TURNED_AWAY,
    Refused,
    Reply,
    Unknown,
    after_a_doubt,
    most_telling,
    not_asked,
    replies_in_batch,
    reply_to_change,
)
from skerry.model.node_names import id_of, is_mirror
from skerry.model.task_id import NEWEST
from skerry.model.tasks import (
    NO_WAIT,
)

ANY_REMOVED = "any station that was removed"
"""Among those that are unanswered, if too few stations say which ledgers they hold."""

BRIEF_S = 0.3  # for a station whose answer others can do without
_SURVEY_S = 2.0
_BUSY_S = 1.0
_PAUSE_S = 0.5
_OVERTIME_S = 15.0  # once its patience has ended, a call goes on to further stations for so long
_SURE_HOLDERS = 4  # of a ledger with more replicas, so many know of it


class HeldLedgers(NamedTuple):
    inducts: list[str]  # whose ledgers the stations hold
    are_all: bool  # too few are silent, or catching up, to hold another among themselves
    never_started: Sequence[str] = ()  # retired stations that are known to have no ledger, and so no task
    all_answer: bool = False
    replicas: Sequence[Ledger] = ()  # as each station that answers has them
    time: HubTime | None = None  # as the survey ended


class Transport(Connections):
    """Sends requests to the stations of an endpoints.json. Its arguments are those of `Client`."""

    def __init__(
        self,
        site: Path | str,
        ca_file: Path | str | None = None,
        patience_s: float = 10.0,
        token: str | None = None,
    ) -> None:
        super().__init__(site, ca_file, token)
        self.patience_s = patience_s
        self._in_doubt: set[tuple[str, str]] = set()  # stations, each with the `_subject` of a write
        self._ever_in_doubt: set[str] = set()  # the subjects of such writes about nodes, answered or not
        self._heirs: dict[str, str] = {}

    def change(
        self, induct: str, method: str, path: str, body: Mapping[str, object] | None, was_tried: bool = False
    ) -> Reply:
        """Repeats a write about a task that has just been read.

        The path names the task's `uid`, since its barcode may come again with the same attempt meanwhile.
        `was_tried` says that an earlier call has left a try unanswered.
        """
        self.require_ledger(induct)

        def send(station: str) -> Reply:
            nonlocal was_tried
            reply = self.ask(station, method, _of_ledger(path, induct), body)
            was_tried |= (station, _subject(path)) in self._in_doubt
            return self.unless_in_doubt(reply, [station], _subject(path))

        last = self.patiently(partial(self._at_station_or_heir, induct, send))
        return reply_to_change(last, is_cancel=not body, was_tried=was_tried)

    def read_to_change(self, induct: str, path: str) -> Reply:
        """Reads a task where it can be changed."""
        self.require_ledger(induct)

        def read(station: str) -> Reply:
            return self._ask_ledger(induct, _of_ledger(path, induct), [station], inf, False, bool)

        return self.patiently(partial(self._at_station_or_heir, induct, read))

    def require_ledger(self, induct: str) -> None:
        """A station that was removed is no longer in the file, but its tasks go on."""

        def look() -> Reply:
            if induct in self.inducts or induct in self._heirs or self._find_heir(induct):
                return Reply(HTTPStatus.OK, {})
            if (held := self.held_ledgers()).are_all and induct not in held.inducts:
                self.require_station(induct)
            return Reply.problem(
                NO_ANSWER, f"{self._no_such_station(induct)}, and none that answers leads its ledger"
            )

        self.patiently(look).as_type(object)

    def _at_station_or_heir(self, induct: str, ask: Callable[[str], Reply]) -> Reply:
        reply = ask(station := self._heirs.get(induct, induct))
        if (
            reply.unknown
            and reply.status != HTTPStatus.PRECONDITION_FAILED
            and self._find_heir(induct)
            and self._heirs[induct] != station
        ):
            return ask(self._heirs[induct])
        return reply

    def _find_heir(self, induct: str) -> bool:
        for name, reply in self._survey([one for one in self.stations if one != induct]).items():
            with suppress(Refused, Unknown):
                if is_heir(reply.as_type(Station), induct):
                    self._heirs[induct] = name
                    return True
        return False

    def submit(self, induct: str, barcode: str, attempt: int, fields: Mapping[str, object]) -> Reply:
        """Repeats it while its outcome is unknown."""
        self.require_station(induct := self.labels.name(induct))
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
            for induct in self._quickest_first(inducts, stop_at):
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

    def _quickest_first(self, stations: Sequence[str], stop_at: float) -> Iterator[str]:
        """A write goes to one station at a time. So a read finds out first which of them answer at all."""
        if len(stations) == 1:
            yield from stations
            return
        silent = []
        in_turn = sorted(stations, key=lambda station: self._silent_at.get(station, -inf))
        probe = partial(self.ask, method="GET", path="/healthz", timeout_s=_SURVEY_S)
        for station, reply in (race := self.race(probe, in_turn, stop_at)):
            if reply.ok:
                yield station
            else:
                silent.append(station)
        yield from sorted((*silent, *race.unasked), key=in_turn.index)

    def evacuate(self, induct: str) -> Reply:
        """The station may be back by the time of a repeat, so a refusal says nothing of an earlier try."""
        path, others = (
            f"/v1/nodes/{induct}/evacuate",
            [one for one in self.candidates(induct) if one != induct],
        )
        reply = self.insist_at_any(others, "POST", path)
        if reply.ok:
            self._ever_in_doubt.discard(path)
        return after_a_doubt(reply) if path in self._ever_in_doubt else reply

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
        if own and own.has_failed_tls:
            refusal = Reply.problem(HTTPStatus.CONFLICT, f"{induct} may be alive, for {own.detail}")
            return self.unless_in_doubt(refusal, others, path)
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
        sent = self._send(induct, method, path, body, timeout_s, stamp, self._headers(induct, token))
        if (
            method != "GET"
            and self._note_doubt(induct, _subject(path, body), sent)
            and path.startswith(("/v1/nodes/", "/v1/fleet/", "/v1/places/"))
        ):
            self._ever_in_doubt.add(_subject(path))
            time.sleep(max(sent.expired_at - time.monotonic(), 0.0))
        return sent.reply

    def ask_batch(
        self, induct: str, action: str, tasks: Sequence[Mapping[str, object]]
    ) -> Iterator[tuple[Reply, bool]]:
        """One attempt. For each task: its reply, and whether such a write was in doubt before, or is now."""
        tries: list[Sent] = []

        def send(station: str) -> Reply:
            tries.append(
                self._send(station, "POST", _of_ledger(f"/v1/batch/{action}", induct), {"tasks": tasks})
            )
            return min(replies_in_batch(tries[-1].reply, len(tasks)), key=lambda reply: reply.unknown)

        send(induct) if action == "submit" else self._at_station_or_heir(induct, send)
        *given_up, sent = tries
        for task, reply in zip(tasks, replies_in_batch(sent.reply, len(tasks)), strict=True):
            subject = _subject(task_path(str(task["id"]), action="" if action == "submit" else f"/{action}"))
            was_in_doubt = (induct, subject) in self._in_doubt or any(one.has_left for one in given_up)
            was_in_doubt |= self._note_doubt(induct, subject, sent._replace(reply=reply))
            yield self.unless_in_doubt(reply, [induct], subject), was_in_doubt

    def _note_doubt(self, induct: str, subject: str, write: Sent) -> bool:
        """Whether this try has left the write in doubt."""
        if not write.has_left or write.reply.status in (*TURNED_AWAY, HTTPStatus.PRECONDITION_FAILED):
            return False
        (self._in_doubt.add if write.reply.unknown else self._in_doubt.discard)((induct, subject))
        return write.reply.unknown

    def read_ledger(
        self,
        induct: str,
        path: str,
        among: Sequence[str] | None,
        is_search: bool = False,
        is_brief: bool = False,
        is_patient: Callable[[], bool] | None = None,
    ) -> Reply:
        """Reads from a station's ledger: at the station, or at one that has a replica if that is quicker.

        If it `is_brief`, a mirror's "no such task so far" is taken once the station has had `BRIEF_S`.
        While it `is_patient`, no replica is asked in place of a station that is only slow.
        """
        path = _of_ledger(path, induct)
        is_patient = is_patient or (bool if is_search else self.patience_with(induct))
        ask = partial(self._ask_ledger, induct, path, among, self.stop_at(), is_brief, is_patient)
        return self.patiently(ask, is_search=is_search)

    def patience_with(self, induct: str) -> Callable[[], bool]:
        """A station that has just answered is busy and not dead. Racing its reads would add to the load."""
        now = time.monotonic()
        until = now + _BUSY_S if now < self._answered_at.get(induct, -inf) + _BUSY_S else -inf
        return lambda: time.monotonic() < until

    def _ask_ledger(
        self,
        induct: str,
        path: str,
        among: Sequence[str] | None,
        stop_at: float,
        is_brief: bool,
        is_patient: Callable[[], bool],
    ) -> Reply:
        def ask(station: str) -> Reply:
            return self._send(
                station, "GET", path, more_headers={"Prefer": NO_WAIT} if is_brief else None
            ).reply

        replies, subject, began = [], _subject(path), time.monotonic()
        race = self.race(ask, self.candidates(induct, among), stop_at, is_patient)
        for station, reply in race:
            own = race.wait_for(induct, began + BRIEF_S) if reply.is_not_saved_so_far else None
            if own and (own.ok or own.has_no_task):
                station, reply = induct, own
            replies.append(reply)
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
        return most_telling([*replies, *map(not_asked, race.unasked)])

    def held_ledgers(self, among: Sequence[str] | None = None, timeout_s: float = _SURVEY_S) -> HeldLedgers:
        """A station that was removed is no longer among `inducts`, but its tasks go on."""
        stations, times = [], []
        replies = self._survey(among, timeout_s)
        for name, reply in replies.items():
            with suppress(Refused, Unknown):  # a gateway's own 200 is silence too
                stations.append(station := reply.as_type(Station))
                if station.time:
                    times.append(station.time + timedelta(seconds=time.monotonic() - self._answered_at[name]))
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
            all_answer=not silent,
            replicas=[ledger for station in stations for ledger in station.ledgers],
            time=HubTime.of(times),
        )

    def all_inducts(self) -> tuple[list[str], list[str]]:
        """The stations that may have tasks, even if the file is old, and a name for any unknown ones."""
        held = self.held_ledgers(None, BRIEF_S)
        held = held if held.are_all else self.held_ledgers()
        inducts = dict.fromkeys([*self.inducts, *held.inducts])
        return [one for one in inducts if one not in held.never_started], [] if held.are_all else [
            ANY_REMOVED
        ]

    def token_is_accepted(self) -> bool:
        """By no fewer stations than refuse it. Those that are cut from the wire may not know a new one."""
        statuses = [reply.status for reply in self._survey().values()]
        return statuses.count(HTTPStatus.OK) >= max(statuses.count(HTTPStatus.UNAUTHORIZED), 1)

    def _survey(self, among: Sequence[str] | None = None, timeout_s: float = _SURVEY_S) -> dict[str, Reply]:
        return self.each(lambda station: self.ask(station, "GET", "/v1/station", None, timeout_s), among)

    def _is_retired(self, induct: str, mirror: str) -> bool:
        reply = self.ask(mirror, "GET", "/v1/station")
        ledgers = reply.as_type(Station).ledgers if reply.ok else ()
        return any(ledger.induct == induct and induct not in ledger.replicas for ledger in ledgers)


def task_path(barcode: str, attempt: int = NEWEST, action: str = "", uid: str = "") -> str:
    # A barcode that is only dots would be taken for a relative path.
    path = f"/v1/tasks/{_quoted(barcode).replace('.', '%2E')}{action}?attempt={attempt}"
    return f"{path}&uid={_quoted(uid)}" if uid else path


def is_heir(station: Station, induct: str) -> bool:
    leads = any(held.induct == induct and held.replicas[:1] == (station.name,) for held in station.ledgers)
    return leads and induct in station.retired and station.name not in station.retired


def _of_ledger(path: str, induct: str) -> str:
    return f"{path}{'&' if '?' in path else '?'}induct={induct}"


def _quoted(text: str) -> str:
    return quote(text, safe="", errors="surrogatepass")  # it is for the station to refuse a bad barcode


def _subject(path: str, body: Mapping[str, object] | None = None) -> str:
    """What a request is about: its path without the query. That of a submission is its task's path."""
    return (task_path(str(body["id"])) if body and "id" in body else path).partition("?")[0]
