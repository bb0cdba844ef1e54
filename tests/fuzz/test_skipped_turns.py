"""A station that deals with a message without a turn must not have needed one."""

from collections import Counter

import pytest

from skerry.auction import STRATEGY
from skerry.induct import InductNode
from skerry_testbed.fuzz import run_trial


def effects(node):
    ledgers = [(held.ledger.revision, held.ledger.header, held.role) for held in node._held.values()]
    loadings = [(task, loading.stage) for task, loading in node._handover.doubts.items()]
    return node._wire._counter, node._dock._counter, len(node._pending), ledgers, loadings


@pytest.mark.full
@pytest.mark.parametrize("seed", (0, 2, 14, 15))
def test_a_turn_after_a_routine_message_would_do_nothing(monkeypatch, seed):
    take_routine, checked = InductNode._take_routine, Counter()

    def is_idle(node, now):
        before = effects(node)
        node._turn(now)
        return effects(node) == before

    def checking(node, sender, incarnation, content, now):
        if not (is_idle(node, now) and node._was_serving and now < node._due):  # time had made something due
            return False
        if is_taken := take_routine(node, sender, incarnation, content, now):
            node.follow_up(now)
            if now < node._due:
                checked[is_idle(node, now)] += 1
        return is_taken

    monkeypatch.setattr(InductNode, "_take_routine", checking)
    run_trial(seed, STRATEGY)
    assert checked[True] and not checked[False]
