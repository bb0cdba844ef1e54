"""How the stream of outcomes ends. Its route is given a station that answers from a script."""

import asyncio
from unittest.mock import AsyncMock, Mock

import pytest

from skerry.model.requests import OutcomeListing
from skerry.model.tasks import StatusCode
from skerry.runtime.api import outcome_stream


@pytest.mark.parametrize(("last", "finished"), [(StatusCode.OK, True), (StatusCode.UNAVAILABLE, False)])
def test_a_stream_that_does_not_follow_is_finished_only_once_it_has_caught_up(last, finished):
    backend, send = Mock(now=lambda: 0.0, task_of=str), AsyncMock()
    answers = [OutcomeListing(StatusCode.OK, (Mock(cursor=1),)), OutcomeListing(last)]
    backend.runner.ask_for = AsyncMock(side_effect=answers)

    async def serve():
        response = await outcome_stream.stream_outcomes(backend, Mock(scope={}), follow=False)
        await response.stream_response(send)

    asyncio.run(serve())
    assert send.call_args.args[0]["more_body"] is not finished
