"""The stations of an endpoints.json, and single HTTP requests to them. `transport.py` decides on repeats."""

import json
import re
import ssl
import time
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from http import HTTPStatus
from math import inf
from pathlib import Path
from typing import NamedTuple, TypeVar

import httpx
import msgspec

from skerry.api_schema import Task
from skerry.client.race import Race
from skerry.client.replies import (
    Reply,
    Unknown,
    no_answer,
    reply_of,
)
from skerry.client.threads import side_by_side
from skerry.model.api_tokens import token_hash
from skerry.model.errors import BadInput, as_bad_input
from skerry.model.node_labels import NodeLabels
from skerry.model.tasks import (
    KEEP_ALIVE_HEADER,
    NO_STAMP,
    STAMP_HEADER,
    STATION_HEADER,
    WRITE_LIFE_S,
)
from skerry.model.text_file import read_text

T = TypeVar("T")

ATTEMPT_S = 5.0
STALE_TRIES = 4  # a second try fails only if another write about the same thing has come between
_AT_ONCE = 64
_MOST_MB = 4
_MOST_DRAFT_MB = 64
_NETWORK_ERRORS = (httpx.HTTPError, httpx.InvalidURL, OSError, ValueError)
_NEVER_SENT = (httpx.ConnectError, httpx.ConnectTimeout, httpx.PoolTimeout)


class Endpoints(msgspec.Struct, frozen=True):
    """The file that `skerry up` and `skerry init` write."""

    inducts: dict[str, str]
    token: str
    mirrors: dict[str, str] = {}
    labels: dict[str, str] = {}
    former_labels: dict[str, str] = {}


class Sent(NamedTuple):
    reply: Reply
    has_left: bool  # this computer
    expired_at: float  # until then, a write about a node may still act


class Connections:
    """It remembers each station's last stamp, and which stations were silent."""

    def __init__(self, site: Path | str, ca_file: Path | str | None, token: str | None) -> None:
        self._path = Path(site) / "endpoints.json" if Path(site).is_dir() else Path(site)
        self._given_token = None if token is None else _checked_token(token, "token")
        self._endpoints = self._read_endpoints()
        self.labels = NodeLabels(self._endpoints.labels, self._endpoints.former_labels)
        # It keeps those of removed stations, which a call may have listed.
        self._addresses = self._endpoints.inducts | self._endpoints.mirrors
        with as_bad_input(f"{ca_file}: can't read the certificate", OSError):
            self._tls = ssl.create_default_context(cafile=ca_file)
        self._pools: dict[str, httpx.Client] = {}
        self._replica_that_answered: dict[str, str] = {}
        self._stamps: dict[str, str] = {}
        self._answered_at: dict[str, float] = {}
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
            self._endpoints, self.labels = endpoints, NodeLabels(endpoints.labels, endpoints.former_labels)

    def _send(
        self,
        induct: str,
        method: str,
        path: str,
        body: Mapping[str, object] | None = None,
        timeout_s: float = ATTEMPT_S,
        stamp: str | None = None,
        more_headers: Mapping[str, str] | None = None,
    ) -> Sent:
        if body and (refusal := refusal_to_send(body)):
            return Sent(refusal, False, 0.0)
        pool, url = self._route(induct, path)
        headers, expired_at = {**self._headers(induct), **(more_headers or {})}, 0.0
        try:
            for _ in range(STALE_TRIES):
                headers[STAMP_HEADER] = stamp or self.last_stamp(induct)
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
        except (*_NETWORK_ERRORS, msgspec.DecodeError) as error:
            self._silent_at[induct] = time.monotonic()
            return Sent(no_answer(induct, error), not isinstance(error, _NEVER_SENT), expired_at)
        self._silent_at.pop(induct, None)
        self._answered_at[induct] = time.monotonic()
        return Sent(reply, True, expired_at)

    @property
    def not_silent(self) -> list[str]:
        """The stations but those that left their last request without any answer."""
        return [induct for induct in self.stations if induct not in self._silent_at]

    def last_stamp(self, induct: str) -> str:
        return self._stamps.get(induct, NO_STAMP)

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
        headers = self._headers(station) | {
            "Last-Event-ID": str(after),
            KEEP_ALIVE_HEADER: f"{silence_s / 3:.1f}",
        }
        try:
            with pool.stream(
                "GET", url, headers=headers, timeout=httpx.Timeout(ATTEMPT_S, read=silence_s)
            ) as answer:
                self._silent_at.pop(station, None)
                yield answer
        except (*_NETWORK_ERRORS, msgspec.DecodeError) as error:
            self._silent_at[station] = time.monotonic()
            raise Unknown(no_answer(station, error).detail) from None

    def race(
        self,
        read: Callable[[str], T],
        stations: Iterable[str],
        stop_at: float = inf,
        is_patient: Callable[[], bool] = bool,
    ) -> Race[T]:
        return Race(read, stations, self._silent_at, stop_at, is_patient)

    def each(self, call: Callable[[str], T], inducts: Iterable[str] | None = None) -> dict[str, T]:
        """Calls a function for every station at the same time, so that silent ones delay it only once."""
        names = self.stations if inducts is None else list(inducts)
        return dict(zip(names, side_by_side(call, names, _AT_ONCE), strict=True))

    def require_station(self, induct: str) -> None:
        if induct not in self._endpoints.inducts:
            raise self._no_such_station(induct)

    def _no_such_station(self, induct: str) -> BadInput:
        return BadInput(f"{self.labels.both(induct)}: {self._path} has no such induct station")

    def _route(self, induct: str, path: str) -> tuple[httpx.Client, str]:
        if (address := self._addresses.get(induct)) is None:
            raise self._no_such_station(induct)
        if induct not in self._pools:
            # Stations are on the site's own network, and a proxy has no business seeing the token.
            self._pools.setdefault(induct, httpx.Client(verify=self._tls, trust_env=False))
        return self._pools[induct], address.rstrip("/") + path

    def _headers(self, induct: str, token: str | None = None) -> dict[str, str]:
        shown = self.token if token is None else _checked_token(token, "token")
        return {"Authorization": f"Bearer {shown}", STATION_HEADER: induct}

    def _read_endpoints(self) -> Endpoints:
        expected = f"{self._path}: expected the endpoints.json of `skerry up` or `init`"
        with as_bad_input(expected, OSError, msgspec.DecodeError):
            self._path.stat()  # a missing file gets that hint too
            text = read_text(self._path, _MOST_MB)
            endpoints = msgspec.json.decode(text, type=Endpoints)
        if not endpoints.inducts:
            raise BadInput(f"{self._path}: inducts: expected at least one station")
        _checked_token(endpoints.token, f"{self._path}: token")
        return msgspec.structs.replace(endpoints, token=_operators_token(self._path) or endpoints.token)


def _operators_token(endpoints: Path) -> str:
    """Only the site's own folder has it. A token that `site.toml` no longer lists has been replaced."""
    with suppress(BadInput):
        if endpoints.name == "endpoints.json" and (path := endpoints.with_name("api.token")).is_file():
            token = _checked_token(read_text(path, _MOST_MB).strip(), str(path))
            if token_hash(token.encode()) in read_text(endpoints.with_name("site.toml"), _MOST_DRAFT_MB):
                return token
    return ""


def refusal_to_send(fields: Mapping[str, object]) -> Reply | None:
    """A 422 for a value that JSON can't hold, such as NaN or bytes that are not UTF-8. No repeat can work."""
    for name, value in fields.items():
        try:
            json.dumps(value, ensure_ascii=False, allow_nan=False).encode()
        except (TypeError, ValueError):
            detail = f"{name}: {value!a:.80}: expected valid text, or another value that JSON can hold"
            return Reply.problem(HTTPStatus.UNPROCESSABLE_ENTITY, detail)
    return None


def _checked_token(token: str, source: str) -> str:
    if not re.fullmatch("[!-~]+", token):
        raise BadInput(f"{source}: expected printable ASCII characters, and no spaces")
    return token
