"""A FastAPI application whose errors are RFC 9457 problems."""

import json
from collections.abc import Iterable, Mapping, Sequence
from http import HTTPMethod, HTTPStatus
from typing import Any

from fastapi import Depends, FastAPI, Request, Response
from fastapi.exceptions import RequestValidationError
from starlette.exceptions import HTTPException
from starlette.requests import ClientDisconnect
from starlette.routing import Match

from skerry.http_server.unused_input import refuse_unused_query
from skerry.model.errors import BadInput

PROBLEM_MEDIA_TYPE = "application/problem+json"
PROBLEM_HEADERS = {
    401: {"WWW-Authenticate": "Bearer"},
    429: {"Retry-After": "3"},  # about the time in which a dock frees one place on the belt
    503: {"Retry-After": "1"},
}
BODY_BYTES = 32_768

_DETAIL_CHARS = 1500  # a refused retirement names stations, a remedy and its cost


def problem(status: int, detail: str, headers: Mapping[str, str] | None = None, **more: object) -> Response:
    title = HTTPStatus(status).phrase
    body = {"type": "about:blank", "title": title, "status": status, "detail": detail[:_DETAIL_CHARS]}
    headers = {**PROBLEM_HEADERS.get(status, {}), **(headers or {})}
    return Response(json.dumps(body | more), status, headers, PROBLEM_MEDIA_TYPE)


class DetailedProblem(HTTPException):
    """A problem that has further members, for programs to read."""

    def __init__(self, status: int, detail: str, more: Mapping[str, Any]) -> None:
        super().__init__(status, detail)
        self.more = more


def new_app(dependencies: Sequence[Any] = (), **options: Any) -> FastAPI:
    """An application that turns an `HTTPException` or bad input into a problem. Its arguments are FastAPI's.

    Each of its routes refuses a query parameter that it would ignore.
    """
    errors = (HTTPException, RequestValidationError, BadInput, ClientDisconnect)
    return FastAPI(
        openapi_url=None,  # its route would ignore a query, and its two viewers load from a CDN
        redirect_slashes=False,
        dependencies=[*dependencies, Depends(refuse_unused_query)],
        exception_handlers=dict.fromkeys(errors, _as_problem),
        **options,
    )


async def read_body(request: Request) -> bytes:
    """Unlike `request.body()`, this bounds what a client can make the server hold."""
    body = b""
    async for chunk in request.stream():
        if len(body := body + chunk) > BODY_BYTES:
            raise HTTPException(413, f"a body may have {BODY_BYTES} bytes at most")
    return body


async def _as_problem(request: Request, error: Exception) -> Response:
    if isinstance(error, DetailedProblem):
        return problem(error.status_code, error.detail, **error.more)
    if isinstance(error, HTTPException) and error.status_code == HTTPStatus.METHOD_NOT_ALLOWED:
        return problem(error.status_code, error.detail, {"Allow": _allowed_methods(request)})
    if isinstance(error, HTTPException):
        # The framework calls a body that isn't UTF-8 a 400. To a client it is bad input like any other.
        return problem(422 if error.status_code == 400 else error.status_code, error.detail, error.headers)
    if isinstance(error, RequestValidationError):
        return problem(422, faults_in_words(error.errors()))
    return problem(422, str(error))


def faults_in_words(faults: Iterable[Mapping[str, Any]]) -> str:
    """Pydantic's errors."""
    places = ((".".join(map(str, fault["loc"])), fault["msg"]) for fault in faults)
    return "; ".join(f"{place}: {what}" if place else what for place, what in places)[:_DETAIL_CHARS]


def _allowed_methods(request: Request) -> str:
    """The framework names only those of the first route that fits the path."""

    def is_allowed(method: str) -> bool:
        scope = {**request.scope, "method": method}
        return any(route.matches(scope)[0] is Match.FULL for route in request.app.routes)

    return ", ".join(filter(is_allowed, HTTPMethod))
