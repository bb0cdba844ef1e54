"""A request is refused if a part of it would be ignored, since its client then means something else."""

import json
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from fastapi import Request
from fastapi.dependencies.models import Dependant

from skerry.model.errors import BadInput

_EMPTY_BODIES = (b"", b"{}", b"null")


async def refuse_unused_query(request: Request) -> None:
    """A dependency. It goes by the parameters that the request's route declares."""
    if not (given := request.query_params.multi_items()):
        return
    defaults = _query_defaults(request.scope["route"].dependant)
    for name, value in given:
        if name not in defaults:
            known = f"It has {', '.join(sorted(defaults))}" if defaults else "It has none"
            raise BadInput(f"query.{name}: this request has no such parameter. {known}")
        if not value and defaults[name] != "":
            raise BadInput(f"query.{name}: it is empty. Give it a value, or leave it out")
    _refuse_repeats("query", given)


async def refuse_unused_body_or_query(request: Request) -> None:
    """One dependency, since the framework takes longer to call one than either check does."""
    body = await request.body()
    if request.scope["route"].body_field is not None:
        with suppress(json.JSONDecodeError):  # the framework says what is wrong with it
            json.loads(body, object_pairs_hook=partial(_refuse_repeats, "body"))
    elif b"".join(body.split()) not in _EMPTY_BODIES:
        raise BadInput("body: this request has none; its parameters go in the query")
    await refuse_unused_query(request)


def _query_defaults(dependant: Dependant) -> dict[str, object]:
    defaults = {field.alias: field.default for field in dependant.query_params}
    for inner in dependant.dependencies:
        defaults |= _query_defaults(inner)
    return defaults


def _refuse_repeats(where: str, pairs: Sequence[tuple[str, object]]) -> None:
    if len(dict(pairs)) == len(pairs):
        return
    for name, times in Counter(name for name, _ in pairs).items():
        if times > 1:
            raise BadInput(f"{where}.{name}: it is given {times} times, and takes only one value")
