"""The seeds from 200,000,000 on. Bugs are planted as in `test_planted_bugs.py`."""

import pytest

from skerry.auction import STRATEGY
from skerry.induct.quorum_read import Evidence
from skerry.induct.refusals import Refusals
from skerry.induct.request_stamps import Stamps
from skerry.induct.robot_drains import RobotDrains
from skerry.model.requests import TaskListing
from skerry.model.tasks import BARE, TaskResponse
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.harsh_cases import FIRST_HARSH_SEED
from tests.fuzz.test_planted_bugs import MOST_SEEDS


def a_drain_that_one_station_saves(patch):
    """Bug 23."""
    patch.setattr(RobotDrains, "settle", lambda self, robot: iter(()))


def a_bare_write_that_is_taken_for_new(patch):
    """Bug 25."""
    admit = Stamps.admit
    patch.setattr(
        Stamps, "admit", lambda self, what, stamp: admit(self, what, None if stamp == BARE else stamp)
    )
    patch.setattr(Refusals, "may_include", lambda *_: False)


def asking_no_quorum(patch, is_hasty):
    supports = Evidence.supports
    patch.setattr(
        Evidence, "supports", lambda self, answer, now: is_hasty(self, answer) or supports(self, answer, now)
    )


def a_list_that_asks_no_quorum(patch):
    """Bug 5."""
    asking_no_quorum(patch, lambda _, answer: isinstance(answer, TaskListing))


def a_repeat_that_asks_no_quorum(patch):
    """Bug 28."""
    asking_no_quorum(
        patch,
        lambda evidence, answer: (
            isinstance(answer, TaskResponse) and answer.status and not evidence._with_earlier
        ),
    )


def a_mirror_that_asks_no_quorum(patch):
    """Bug 28."""
    asking_no_quorum(
        patch, lambda evidence, answer: evidence._with_earlier and answer.status and not evidence.held.intake
    )


def earlier_attempts_for_which_no_quorum_is_asked(patch):
    """Bug 28."""
    supports = Evidence.supports

    def of_one_attempt(self, answer, now):
        self._with_earlier = False
        return supports(self, answer, now)

    patch.setattr(Evidence, "supports", of_one_attempt)


BUGS = {  # the clauses that give each away, and where to start looking
    a_drain_that_one_station_saves: ({"drain undone"}, 0),
    a_bare_write_that_is_taken_for_new: ({"picked up", "wrong eject", "unasked cancel", "404 undone"}, 0),
    a_list_that_asks_no_quorum: ({"goes back"}, 0),
    a_repeat_that_asks_no_quorum: ({"goes back"}, 0),
    a_mirror_that_asks_no_quorum: ({"goes back"}, 0),
    earlier_attempts_for_which_no_quorum_is_asked: ({"goes back"}, 0),
}


@pytest.mark.parametrize("plant", BUGS, ids=lambda plant: plant.__name__)
def test_the_fuzzer_catches(plant):
    signs, first = BUGS[plant]
    for seed in range(FIRST_HARSH_SEED + first, FIRST_HARSH_SEED + first + MOST_SEEDS):
        with pytest.MonkeyPatch.context() as patch:
            plant(patch)
            clauses = {failure.clause for failure in run_trial(seed, STRATEGY, late_copies=True).failures}
        if clauses & signs:
            assert not run_trial(seed, STRATEGY, late_copies=True).failures, "it fails without the bug too"
            return
    pytest.fail(f"not caught in {MOST_SEEDS} seeds")
