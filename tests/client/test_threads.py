"""No thread of the client works on after its call was interrupted."""

import threading
from concurrent.futures import wait

import pytest

from skerry.client import threads


def test_an_interruption_waits_for_the_calls_that_have_begun_and_begins_no_other(monkeypatch):
    """Bug 1353."""
    has_begun, is_awaited, done = threading.Event(), threading.Event(), []

    def call(item):
        has_begun.set()
        is_awaited.wait(90)
        done.append(item)

    def interrupted(_):
        monkeypatch.setattr(threads, "wait", lambda workers: (is_awaited.set(), wait(workers)))
        has_begun.wait(90)
        raise KeyboardInterrupt

    monkeypatch.setattr(threads, "wait", interrupted)
    with pytest.raises(KeyboardInterrupt):
        threads.side_by_side(call, ["begun", "waiting"], 1)
    assert done == ["begun"]
