"""One call of the fleet serves the owners that had asked before it began."""

from random import Random
from types import SimpleNamespace

from skerry.grants.fleet_calls import FleetCalls
from skerry.grants.messages import Present, Report
from skerry.grants.wire import FleetCalled, FleetLacks

TERMS = SimpleNamespace(plan=b"plan", robots={0, 1})


def caller():
    sent = []
    return FleetCalls(100, Random(0), lambda *message: sent.append(message)), sent


def answer(calls, call, *robots):
    for robot in robots:
        calls.on_report(Report(robot, TERMS.plan, presents=(Present(call.station, call.nonce),)))


def test_an_owner_that_asks_or_restarts_after_a_call_has_begun_waits_for_the_next():
    calls, sent = caller()
    calls.on_ask(200, 1, 0), calls.on_ask(201, 1, 0)
    (first,) = calls.tidy(TERMS, 1)
    calls.on_ask(202, 1, 2), calls.on_ask(201, 2, 2)
    answer(calls, first, 0, 1)
    calls.on_ask(202, 1, 3), calls.on_ask(201, 2, 3)
    assert sent == [(200, FleetCalled(1)), (201, FleetCalled(1))]
    (second,) = calls.tidy(TERMS, 3)
    answer(calls, first, 0, 1), answer(calls, second, 0)
    assert len(sent) == 2
    answer(calls, second, 1)
    assert sent[2:] == [(201, FleetCalled(2)), (202, FleetCalled(1))] and not calls.tidy(TERMS, 5)


def test_a_long_call_names_whom_it_lacks_and_ends_once_no_owner_asks():
    calls, sent = caller()
    for now in range(31):
        calls.on_ask(200, 1, now)
        answer(calls, *calls.tidy(TERMS, now), 0)
    assert sent == [(200, FleetLacks((1,)))] and not calls.tidy(TERMS, 41)
