"""A client of the stations' HTTP API that keeps its side of the contract: it repeats what is unknown."""

import json
import ssl
import time
from collections.abc import Mapping
from http import HTTPStatus
from http.client import HTTPException
from pathlib import Path
from typing import Any, NamedTuple
from urllib.error import HTTPError
from urllib.request import HTTPSHandler, ProxyHandler, Request, build_opener

import msgspec

from skerry.hub.errors import BadInput

NO_ANSWER = 0

_ATTEMPT_S = 5.0
_PAUSE_S = 0.5


class Endpoints(msgspec.Struct, frozen=True):
    """The file that `skerry up` and `skerry init` write."""

    inducts: dict[str, str]
    token: str


class Reply(NamedTuple):
    status: int
    body: Any  # the answer's JSON; a problem, for an error

    @property
    def ok(self) -> bool:
        return self.status in (HTTPStatus.OK, HTTPStatus.CREATED)

    @property
    def unknown(self) -> bool:
        return self.status in (NO_ANSWER, HTTPStatus.SERVICE_UNAVAILABLE)


class Client:
    def __init__(self, path: Path, ca_file: Path | None, patience_s: float) -> None:
        path = path / "endpoints.json" if path.is_dir() else path
        try:
            self._endpoints = msgspec.json.decode(path.read_bytes(), type=Endpoints)
        except (OSError, ValueError) as error:
            raise BadInput(f"{path}: expected the endpoints.json of `skerry up` or `init`: {error}") from None
        try:
            tls = ssl.create_default_context(cafile=ca_file)
        except OSError as error:
            raise BadInput(f"{ca_file}: can't read the certificate: {error}") from None
        # Stations are on the site's own network, and a proxy has no business seeing the token.
        self._opener = build_opener(ProxyHandler({}), HTTPSHandler(context=tls))
        self._path = path
        self._patience_s = patience_s

    @property
    def inducts(self) -> list[str]:
        return list(self._endpoints.inducts)

    def insist(self, induct: str, method: str, path: str, body: Mapping[str, object] | None = None) -> Reply:
        """Repeats a request while its outcome is unknown, for as long as its patience lasts."""
        return self.insist_at_any([induct], method, path, body)

    def insist_at_any(
        self, inducts: list[str], method: str, path: str, body: Mapping[str, object] | None = None
    ) -> Reply:
        """The first success; else, once all have refused or patience ends, the most telling answer."""
        deadline = time.monotonic() + self._patience_s
        while True:
            replies = []
            for induct in inducts:
                replies.append(reply := self.ask(induct, method, path, body))
                if reply.ok or reply.status == HTTPStatus.CONFLICT:
                    return reply
            unknown = [reply for reply in replies if reply.unknown]
            if not unknown:
                return min(replies, key=lambda reply: reply.status)
            if time.monotonic() >= deadline:
                return max(unknown, key=lambda reply: reply.status)
            time.sleep(_PAUSE_S)

    def ask(self, induct: str, method: str, path: str, body: Mapping[str, object] | None = None) -> Reply:
        if induct not in self._endpoints.inducts:
            raise BadInput(f"{induct}: {self._path} has no such induct station")
        headers = {"Authorization": f"Bearer {self._endpoints.token}", "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        try:
            request = Request(self._endpoints.inducts[induct] + path, data, headers, method=method)
            try:
                answer = self._opener.open(request, timeout=_ATTEMPT_S)
            except HTTPError as refusal:
                answer = refusal
            with answer:
                return Reply(answer.status, json.load(answer))
        except (OSError, HTTPException, ValueError) as error:
            return Reply(NO_ANSWER, {"status": NO_ANSWER, "detail": f"no answer from {induct}: {error}"})
