"""Requests to a station, and a client that makes them. Each goes into the record with its answer."""

import http.client
import json
import random
import re
import time
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from typing import Any, Protocol
from urllib.parse import quote, urlparse

from audit.site.deployment import CLIENTS, Site

Request = dict[str, Any]  # the arguments of `send`
Chutes = str | list[str]


ENDED = ("delivered", "undeliverable", "cancelled")
UNKNOWN = (0, 503)
NEEDS_STAMP = (412, 428)  # nothing changed, and the request is to be repeated with the answer's stamp
MARK = "PKG"  # in every barcode, so that a leak can be found


def connect(site: Site, station: str, timeout: float) -> http.client.HTTPConnection:
    url = urlparse(site.urls.get(station) or site.mirror_urls[station])
    return http.client.HTTPConnection(
        str(url.hostname), url.port, timeout=timeout, source_address=(CLIENTS, 0)
    )


def with_labels(site: Site, text: str) -> str:
    """Puts one of its labels in the place of each node's name, in either case."""

    def label(name: re.Match[str]) -> str:
        labels = site.labels.get(name[0])
        return random.choice([*labels, *map(str.lower, labels)]) if labels else name[0]

    return re.sub(r"\b(induct|eject|robot)-\d+\b", label, text)


def send(
    site: Site,
    station: str,
    method: str,
    path: str,
    body: Any = None,
    headers: dict[str, str] | None = None,
    token: str | None = None,
    timeout: float = 6,
    op: str | None = None,
    over: http.client.HTTPConnection | None = None,
    **notes: Any,
) -> tuple[int, Any, str | None]:
    """Returns the status (0 if none came), the body and the stamp. It is recorded only if it has an `op`.

    The record has the nodes' names, even if their labels were sent.
    It has a connection to itself, unless it goes `over` one that is to be kept open.
    """
    began, status = site.now(), 0
    answer: Any = {}
    heard: Any = {}
    if token is None and op in site.roles:
        token, notes["role"] = site.tokens[site.roles[op]], site.roles[op]
    auth = {} if token == "" else {"Authorization": f"Bearer {token or site.token}"}
    connection = over or connect(site, station, timeout)
    if connection.sock:
        notes["was_open"] = True
    try:
        payload = body if body is None or isinstance(body, str) else json.dumps(body)
        plain = path, payload or "", (headers or {}).get("Skerry-Station", "")
        target, text, meant = labelled = tuple(with_labels(site, part) for part in plain)
        if labelled != plain:
            notes["labelled"] = True
        named = {"Skerry-Station": meant} if meant else {}
        connection.request(method, target, payload and text, auth | (headers or {}) | named)
        response = connection.getresponse()
        text = response.read().decode()
        status, heard = response.status, response.headers
        try:
            answer = json.loads(text)
        except ValueError:
            answer = {"text": text}
        if notes.get("public"):
            answer = {"bytes": len(text), "barcodes": text.count(MARK)}
    except (OSError, http.client.HTTPException) as error:
        answer = {"error": repr(error)}
    if not (over and status):
        connection.close()
    if op:
        site.record.add(
            "http",
            t0=began,
            at=station,
            op=op,
            method=method,
            path=path[:300],
            body=body[:100] if isinstance(body, str) else body,
            stamp=(headers or {}).get("Skerry-Stamp"),
            status=status,
            answer=answer,
            type=heard.get("Content-Type"),
            retry_after=heard.get("Retry-After"),
            **notes,
        )
    return status, answer, heard.get("Skerry-Stamp")


class Parcel:
    """A client's name for a task, and the requests that can be made about it."""

    def __init__(
        self,
        barcode: str,
        induct: str,
        eject: Chutes = "eject-0",
        attempt: int = 1,
        priority: int = 0,
        cutoff: str | None = None,
        scanned_at: str | None = None,
        **sorting: Any,
    ) -> None:
        self.barcode, self.induct, self.attempt = barcode, induct, attempt
        self.terms: dict[str, Any] = {"id": barcode, "eject": eject, "attempt": attempt, "priority": priority}
        self.terms |= {"cutoff": cutoff} if cutoff else {}
        self.terms |= {"scanned_at": scanned_at} if scanned_at else {}
        self.terms |= sorting
        self.name, self.path = f"{barcode}#{attempt}@{induct[7:]}", f"/v1/tasks/{quote(barcode, safe='')}"
        self.saved = self.ended = False

    def _write(self, op: str, method: str, path: str, body: Any = None, **notes: Any) -> Request:
        return dict(station=self.induct, method=method, path=path, body=body, op=op, task=self.name, **notes)

    def look_up(self, station: str) -> Request:
        path = f"{self.path}?induct={self.induct}&attempt={self.attempt}"
        return {
            "station": station,
            "method": "GET",
            "path": path,
            "op": "read",
            "task": self.name,
            "newest": False,
        }

    def submit(self) -> Request:
        return self._write("submit", "POST", "/v1/tasks", self.terms)

    def conflict(self) -> Request:
        return self._write(
            "conflict", "POST", "/v1/tasks", self.terms | {"priority": 9 - self.terms["priority"]}
        )

    def cancel(self, name_attempt: bool = True) -> Request:
        return self._write(
            "cancel", "POST", f"{self.path}/cancel" + name_attempt * f"?attempt={self.attempt}"
        )

    def redirect(self, eject: Chutes, **sorting: Any) -> Request:
        return self._write(
            "redirect", "POST", f"{self.path}/redirect?attempt={self.attempt}", {"eject": eject, **sorting}
        )

    def prioritise(self, level: int) -> Request:
        return self._write("priority", "PATCH", f"{self.path}?attempt={self.attempt}", {"priority": level})


def scan_time(dice: random.Random) -> str | None:
    """None, or the time by a scanner's clock, which may be a month behind or nearly a day ahead."""
    error_h = dice.choice([None, None, 0, -720, 23])
    return None if error_h is None else (datetime.now(UTC) + timedelta(hours=error_h)).isoformat()


def drain(station: str, node: str, on: bool) -> Request:
    return {
        "station": station,
        "method": "PUT" if on else "DELETE",
        "path": f"/v1/nodes/{node}/drain",
        "op": "drain",
        "node": node,
        "on": on,
    }


def drain_chute(station: str, eject: str, on: bool) -> Request:
    return drain(station, eject, on) | {"op": "chute_drain"}


def retire(station: str, node: str) -> Request:
    path = f"/v1/nodes/{node}/retire"
    return {"station": station, "method": "POST", "path": path, "op": "retire", "node": node}


def accept_loss_at(station: str) -> Request:
    return {"station": station, "method": "POST", "path": "/v1/station/accept-loss", "op": "accept_loss"}


class Submitted(Protocol):
    """Keeps track of the parcels that writers submit."""

    site: Site

    def note(self, parcel: Parcel) -> None: ...


class Writer:
    """One client, which makes one request at a time. A bare one sends the extra headers only after a 428."""

    def __init__(self, warehouse: Submitted, stamped: bool = True) -> None:
        self.warehouse, self.site, self.stamped = warehouse, warehouse.site, stamped
        self.stamps: dict[str, str] = {}

    def _headers(self, station: str, stamped: bool) -> dict[str, str]:
        headers = {"Skerry-Station": station, "Skerry-Stamp": self.stamps.get(station, "none")}
        return headers if stamped else {}

    def insist(self, request: Request, patience: float = 8) -> int:
        end, station = self.site.now() + patience, request["station"]
        stamped = self.stamped
        while True:
            status, _, stamp = send(self.site, headers=self._headers(station, stamped), **request)
            stamped |= status == 428
            self.stamps[station] = stamp or self.stamps.get(station, "none")
            if status not in (*UNKNOWN, *NEEDS_STAMP) or self.site.now() > end:
                return status
            time.sleep(0 if status in NEEDS_STAMP else 0.4)

    def submit(self, parcel: Parcel, patience: float = 8) -> int:
        self.warehouse.note(parcel)
        status = self.insist(parcel.submit(), patience)
        parcel.saved |= status in (200, 201)
        return status

    def lose(self, request: Request) -> Callable[[], int]:
        """Sends a request that the network holds back, and gives it up. Calling the result delivers it."""
        if self.stamped and request["station"] not in self.stamps:
            self.stamps[request["station"]] = (
                send(self.site, request["station"], "GET", "/healthz")[2] or "none"
            )
        headers, sent = self._headers(request["station"], self.stamped), self.site.now()
        self.site.record.add("held", op=request["op"], task=request.get("task"), at=request["station"])
        time.sleep(0.01)
        return lambda: send(self.site, headers=headers, given_up=sent, **request)[0]
