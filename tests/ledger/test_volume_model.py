"""Every history of `volume_model` keeps the promises, and each rule of it is needed."""

import pytest

from tests.ledger.volume_model import Model, explore


@pytest.mark.parametrize(
    "model", [Model(2, 0, 2), Model(3, 1, 2), Model(4, 0), pytest.param(Model(4, 1), marks=pytest.mark.full)]
)
def test_no_two_answers_contradict_each_other_and_a_return_loses_nothing(model):
    states, history = explore(model)
    assert history is None and states > 500


@pytest.mark.parametrize(
    ("model", "fault"),
    [
        (Model(6, 0, bug="ANY_CONTINUE"), "denied and shown"),
        (Model(6, 1, bug="HALF_CONTINUE"), "denied and shown"),
        (Model(4, 1, 2, "COPY_UNCOMMITTED"), "denied and shown"),
        (Model(4, 0, bug="DROP_UNCOMMITTED"), "task is lost"),
        (Model(6, 0, bug="SEND_BEFORE_THE_SYNC"), "task is lost"),
        (Model(4, 0, bug="SAY_404"), "denied and shown"),
        (Model(4, 0, bug="PERMIT_WHILE_SEALED"), "is delivered"),
        (Model(4, 1, 2, "TAKE_ALL_FROM_ANY"), "denied and shown"),
        (Model(4, 0, bug="TAKE_ONLY_WHAT_IS_KNOWN"), "task is lost"),
        (Model(4, 0, bug="TAKE_WITHOUT_CLOSING"), "task is lost"),
        (Model(4, 0, bug="TAKE_OVER_A_TOMBSTONE"), "taken back"),
    ],
)
def test_a_planted_bug_is_caught(model, fault):
    assert fault in explore(model)[1][-1]


@pytest.mark.parametrize("model", [Model(2, 1), Model(3, 2), Model(5, 2), Model(4, 1, bug="OWNERS_DISK_TOO")])
def test_the_limits_are_a_whole_commit_quorum_that_is_gone_and_an_owner_that_loses_its_disk_too(model):
    assert explore(model)[1][-1] == "a saved task is lost"
