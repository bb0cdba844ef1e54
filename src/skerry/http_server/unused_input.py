"""A request is refused if a part of it would be ignored, since its client then means something else."""

import json
from collections import Counter
from collections.abc import Iterable
from contextlib import suppress

from fastapi import Request
from fastapi.dependencies.models import Dependant

from skerry.model.errors import BadInput

_EMPTY_BODIES = (b"", b"{}", b"null")


async def refuse_unused_query(request: Request) -> None:
    """A dependency. It goes by the parameters that the request's route declares."""
    defaults = _query_defaults(request.scope["route"].dependant)
    given = request.query_params.multi_items()
    for name, value in given:
        if name not in defaults:
            known = f"It has {', '.join(sorted(defaults))}" if defaults else "It has none"
            raise BadInput(f"query.{name}: this request has no such parameter. {known}")
        if not value and defaults[name] != "":
            raise BadInput(f"query.{name}: it is empty. Give it a value, or leave it out")
    _refuse_repeats("query", (name for name, _ in given))


async def refuse_unused_body(request: Request) -> None:
    """A dependency, for an application whose routes declare their bodies, and whose bodies are bounded."""
    body = await request.body()
    if request.scope["route"].body_field is None:
        if b"".join(body.split()) not in _EMPTY_BODIES:
            raise BadInput("body: this request has none; its parameters go in the query")
        return
    with suppress(json.JSONDecodeError):  # the framework says what is wrong with it
        json.loads(body, object_pairs_hook=lambda pairs: _refuse_repeats("body", (name for name, _ in pairs)))


def _query_defaults(dependant: Dependant) -> dict[str, object]:
    defaults = {field.alias: field.default for field in dependant.query_params}
    for inner in dependant.dependencies:
        defaults |= _query_defaults(inner)
    return defaults


def _refuse_repeats(where: str, names: Iterable[str]) -> None:
    for name, times in Counter(names).items():
        if times > 1:
            raise BadInput(f"{where}.{name}: it is given {times} times, and takes only one value")
