"""How a change of the plan looks for parcels that it would strand."""

from unittest.mock import Mock
from urllib.parse import parse_qs, urlsplit

from skerry.cli.plan_change import SiteChange
from skerry.client.replies import Reply
from skerry.client.transport import HeldLedgers
from skerry.model.node_names import Kind


def find_task(answer):
    change = SiteChange(Mock())
    change._rollout, change.running = Mock(answering=list), Mock()
    change._transport = Mock(
        stations=[],
        held_ledgers=lambda _: HeldLedgers([], are_all=False),
        insist_at_any=lambda _, __, path: answer(parse_qs(urlsplit(path).query)),
    )
    return change._find_task([Kind.INDUCT + 0], ("waiting", "claimed"), {})


def test_a_parcel_whose_claim_lapses_between_two_requests_is_found():
    states = iter(("claimed", "waiting"))

    def answer(query):
        task = {"id": "P", "state": next(states)}
        return Reply(
            200, {"tasks": [task] if query.get("state") in (None, [task["state"]]) else [], "next": None}
        )

    assert find_task(answer) == "P of induct-0"


def test_a_later_page_that_cannot_be_read_is_not_taken_for_empty():
    first = Reply(200, {"tasks": [{"id": "P", "state": "picked_up"}], "next": "P"})
    assert "can't be read" in find_task(lambda query: Reply.problem(503, "") if "after" in query else first)
