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


def test_a_batch_leaves_as_one_part_and_the_next_begins_after_it():
    """Bug 512. Each part costs some turns of the station's event loop, and each turn may commit many rows."""
    backend, send = Mock(now=lambda: 0.0, task_of=lambda _: "P"), AsyncMock()
    answers = [OutcomeListing(StatusCode.OK, (Mock(cursor=1), Mock(cursor=2))), OutcomeListing(StatusCode.OK)]
    backend.runner.ask_for = AsyncMock(side_effect=answers)

    async def serve():
        response = await outcome_stream.stream_outcomes(backend, Mock(scope={}), follow=False)
        await response.stream_response(send)

    asyncio.run(serve())
    parts = [call.args[0].get("body") for call in send.call_args_list]
    assert b'id: 1\nevent: outcome\ndata: "P"\n\nid: 2\nevent: outcome\ndata: "P"\n\n' in parts
    assert backend.runner.ask_for.call_args.args[1].args[0] == 2
