"""Every error is an RFC 9457 problem. None is a 500: what the station can't vouch for is a 503."""

import json
from collections.abc import Mapping
from http import HTTPStatus
from typing import Any

from fastapi import Request, Response
from fastapi.exceptions import RequestValidationError
from pydantic import BaseModel
from starlette.exceptions import HTTPException

from skerry.model.tasks import StatusCode

MEDIA_TYPE = "application/problem+json"

_DETAIL_CHARS = 500
_HEADERS = {
    401: {"WWW-Authenticate": "Bearer"},
    429: {"Retry-After": "3"},  # about the time in which a dock frees one place
    503: {"Retry-After": "1"},
}
_MEANINGS = {
    401: "The bearer token is missing or wrong.",
    403: "The token's role does not allow this request.",
    404: "There is no such task, or it ended longer ago than the retention time.",
    409: "The request contradicts what has already happened.",
    412: "This may be a late copy, so nothing was changed. Repeat it with this answer's `Skerry-Stamp`.",
    413: "The request is too long.",
    421: "This is not the station that `Skerry-Station` names. Nothing was changed.",
    422: "The request is wrong. `detail` says where.",
    429: "The station's queue is full. The task is not saved, and will never be picked up.",
    503: "Unknown: repeat the request.",
}


class ProblemDetails(BaseModel):
    type: str
    title: str
    status: int
    detail: str


def problem(status: int, detail: str, headers: Mapping[str, str] | None = None) -> Response:
    body = {
        "type": "about:blank",
        "title": HTTPStatus(status).phrase,
        "status": status,
        "detail": detail[:_DETAIL_CHARS] or _MEANINGS.get(status, ""),
    }
    return Response(json.dumps(body), status, {**_HEADERS.get(status, {}), **(headers or {})}, MEDIA_TYPE)


def require(code: StatusCode, detail: str) -> None:
    """Turns the station's refusal into a problem."""
    if code >= HTTPStatus.BAD_REQUEST:
        raise HTTPException(int(code), detail)


def documented(*statuses: int) -> dict[int | str, dict[str, Any]]:
    """A route's problems, for the OpenAPI document."""
    return {
        status: {
            "description": _MEANINGS[status],
            "content": {MEDIA_TYPE: {"schema": {"$ref": "#/components/schemas/Problem"}}},
            "headers": {name: {"schema": {"type": "string"}} for name in _HEADERS.get(status, ())},
        }
        for status in statuses
    }


async def on_refusal(_: Request, error: HTTPException) -> Response:
    # The framework calls a body that isn't UTF-8 a 400. To a client it is bad input like any other.
    status = StatusCode.INVALID if error.status_code == HTTPStatus.BAD_REQUEST else error.status_code
    return problem(int(status), error.detail, error.headers)


async def on_bad_input(_: Request, error: RequestValidationError) -> Response:
    faults = (f"{'.'.join(map(str, fault['loc']))}: {fault['msg']}" for fault in error.errors())
    return problem(422, "; ".join(faults))
