"""How the stream of outcomes ends. Its route is given a station that answers from a script."""

import asyncio
from functools import partial
from itertools import count
from unittest.mock import AsyncMock, MagicMock, Mock

import httpx
import pytest

from skerry.client.outcome_stream import LedgerGap, ledger_outcomes
from skerry.client.race import Race
from skerry.model.node_names import id_of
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


@pytest.mark.parametrize("follow", [True, False])
def test_a_follower_that_falls_behind_in_mid_stream_is_told_how_to_go_on(follow):
    """It has had no event, so the stream goes by the cursor at which it began."""
    backend, send = Mock(now=count(step=10).__next__, context=Mock(me=id_of("induct-0"))), AsyncMock()
    first = OutcomeListing(StatusCode.OK, () if follow else (Mock(cursor=7),), first_cursor=7)
    backend.runner.ask_for = AsyncMock(side_effect=[first, OutcomeListing(StatusCode.GONE, first_cursor=9)])
    backend.task_of = str

    async def serve():
        response = await outcome_stream.stream_outcomes(backend, Mock(scope={}), follow=follow)
        await response.stream_response(send)

    asyncio.run(serve())
    assert backend.runner.ask_for.call_args.args[1].args[0] == 7
    body = b"".join(call.args[0].get("body", b"") for call in send.call_args_list)
    transport = MagicMock(candidates=lambda *_: ["induct-0"], race=partial(Race, silent=()))
    transport.stream.return_value.__enter__.return_value = httpx.Response(
        200, content=body.split(b"\n\n")[-2] + b"\n\n"
    )
    with pytest.raises(LedgerGap) as gap:
        list(ledger_outcomes(transport, "induct-0", 7, follow=follow))
    assert (gap.value.status, gap.value.position) == (410, 9)
