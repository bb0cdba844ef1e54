"""What each of the API's error statuses means. None is a 500: what the station can't vouch for is a 503."""

from http import HTTPStatus
from typing import Any

from pydantic import BaseModel, Field, TypeAdapter
from starlette.exceptions import HTTPException

from skerry.api_schema import GoneTask
from skerry.http_server import PROBLEM_HEADERS, PROBLEM_MEDIA_TYPE
from skerry.model.tasks import StatusCode
from skerry.runtime.api.middleware import LABELS

_SCHEMAS = "#/components/schemas/"
_MEANINGS = {
    401: "The bearer token is missing or wrong.",
    403: "The token's role does not allow this request.",
    404: "There is no such task.",
    409: "The request contradicts what has already happened.",
    410: "The task is no longer kept, or may have been lost. Nothing was changed, and it is not saved again.",
    412: "This may be a late copy, so nothing was changed. Repeat it with this answer's `Skerry-Stamp`.",
    413: "The request is too long.",
    421: "This is not the station that `Skerry-Station` names. Nothing was changed.",
    422: "The request is wrong. `detail` says where.",
    428: "It has no `Skerry-Stamp`, so nothing was changed. Repeat it with that of this answer.",
    429: "The station's queue is full. The task is not saved, and will never be picked up.",
    503: "Unknown: repeat the request.",
}


class ProblemDetails(BaseModel):
    type: str
    title: str
    status: int
    detail: str


class GapProblem(ProblemDetails):
    induct: str
    resume_after: str = Field(description="The `Last-Event-ID` with which to go on without those outcomes.")


def problem_schemas() -> dict[str, Any]:
    """For the OpenAPI document. What they refer to is there already, for the routes' answers."""
    gone = TypeAdapter(GoneTask).json_schema(ref_template=_SCHEMAS + "{model}", mode="serialization")
    del gone["$defs"]
    return {
        "Problem": ProblemDetails.model_json_schema(),
        "GoneProblem": {"allOf": [{"$ref": _SCHEMAS + "Problem"}, gone]},
        "GapProblem": GapProblem.model_json_schema(),
    }


def require(code: StatusCode, detail: str) -> None:
    """Turns the station's refusal into a problem."""
    if code >= HTTPStatus.BAD_REQUEST:
        raise HTTPException(int(code), explained(code, detail))


def explained(code: StatusCode, detail: str) -> str:
    return LABELS.get().in_text(detail) or _MEANINGS.get(code, "")


def documented(*statuses: int) -> dict[int | str, dict[str, Any]]:
    """A route's problems, for the OpenAPI document."""
    schemas = {410: "GoneProblem"}
    return {
        status: described(status, _MEANINGS[status], schemas.get(status, "Problem")) for status in statuses
    }


def described(status: int, meaning: str, schema: str) -> dict[str, Any]:
    return {
        "description": meaning,
        "content": {PROBLEM_MEDIA_TYPE: {"schema": {"$ref": _SCHEMAS + schema}}},
        "headers": {name: {"schema": {"type": "string"}} for name in PROBLEM_HEADERS.get(status, ())},
    }
