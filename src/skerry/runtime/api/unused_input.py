"""A write refuses a query or a body that it would ignore, since the client then means something else."""

from typing import Any

from fastapi import Depends, Request

from skerry.model.node_names import name_of
from skerry.model.tasks import StatusCode
from skerry.runtime.api.backend import GivenBackend
from skerry.runtime.api.errors import require

_EMPTY_BODIES = (b"", b"{}", b"null")


def accepting(*parameters: str, has_body: bool = False) -> list[Any]:
    """A route's dependencies. If `induct` is among the parameters, it may only name this station."""

    async def check(backend: GivenBackend, request: Request) -> None:
        me = name_of(backend.context.me)
        for name, value in request.query_params.multi_items():
            if name not in parameters:
                require(StatusCode.INVALID, f"query.{name}: this request has no such parameter")
            elif name == "induct" and value != me:
                require(StatusCode.INVALID, f"query.induct: {me} changes only its own tasks; ask {value}")
        if not has_body and b"".join((await request.body()).split()) not in _EMPTY_BODIES:
            require(StatusCode.INVALID, "body: this request has none; its parameters go in the query")

    return [Depends(check)]
