"""A fuzzer that finds nothing may be blind. Each bug here is planted in the real code, and must be caught.

Seeds are tried in order, from one that caught the bug when this was written, until one breaks the expected
promise in the expected way. So the test is quick while seeds keep their meaning, and right when they lose it.
"""

import pytest
from msgspec.structs import replace

from skerry.auction import STRATEGY
from skerry.auction.consensus.claim_table import ClaimTable
from skerry.auction.gossip.broadcast import Gossip
from skerry.induct.loading.handover import HandoverControl
from skerry.induct.requests.request_handler import RequestHandler
from skerry.induct.requests.request_stamps import Stamps
from skerry.induct.saving.intake import Intake
from skerry.ledger.generation_proposer import Proposer
from skerry.ledger.replica import Replica
from skerry.ledger.state_transfer import Snapshot
from skerry.model.node_names import NOBODY, Kind, kind_of
from skerry.model.ports import Sight, Transfer
from skerry.model.tasks import StatusCode, TaskResponse
from skerry.model.write_behind import WriteBehindDisk
from skerry.net.radio.logical_clock import FIRST_TIME_S
from skerry.robot import RobotNode
from skerry.transfer.station_end import StationEnd
from skerry_testbed.fuzz import run_trial
from skerry_testbed.fuzz.transfer_nemesis import FIRST_SEED
from skerry_testbed.sim.http import START_UNIX_S
from tests.ledger.no_keepers import keep_no_checkpoints

MOST_SEEDS = 300


def acknowledging_before_the_write_is_durable(patch):
    submit = Intake.submit

    def eager(self, task_request, *rest):
        answer, task = (
            submit(self, task_request, *rest),
            self._ledger.index.find(task_request.barcode, task_request.attempt),
        )
        return answer or (TaskResponse(StatusCode.SAVED) if task in self._saving else None)

    patch.setattr(Intake, "submit", eager)


def not_waiting_for_the_sync(patch):
    patch.setattr(WriteBehindDisk, "_hold", lambda self, action, may_drop: action())


def a_second_token_after_a_restart(patch):
    """A station that restarts takes each parcel whose loading is in doubt to be still on its belt."""
    open_handover = HandoverControl.open

    def credulous(self, *args):
        self._belt._has_scanner = False
        for label in self._belt.in_doubt():
            if label.task not in self.doubts and (row := self._ledger.rows.get(label.task)):
                self._belt.call_off(label.task)
                self._ledger.write(replace(row, carrier=NOBODY, call_offs=row.call_offs + 1))
        return open_handover(self, *args)

    patch.setattr(HandoverControl, "open", credulous)
    patch.setattr(Sight, "allows_a_lift", True)  # or the belt's sensor would prevent the second pickup


def comparing_wall_clocks(patch):
    """Leases go by each node's wall clock, in place of the beat."""
    start = Gossip.__init__

    class WallClock:
        def __init__(self, wall):
            self.at = lambda now: max(wall() - START_UNIX_S + FIRST_TIME_S, 0.0)
            self.catch_up = lambda heard_s, now: None

    def on_the_wall(self, context, *rest):
        start(self, context, *rest)
        self.clock = WallClock(context.wall)

    patch.setattr(Gossip, "__init__", on_the_wall)


def a_lease_that_never_ends(patch):
    patch.setattr(ClaimTable, "_vouched_for", lambda self, claim: True)


def answering_from_an_old_disk(patch):
    """Whoever proposes a view takes its own disk for the initial state."""
    patch.setattr(Proposer, "_judged", lambda self, state: Snapshot(state.header, self._own_rows().rows))
    keep_no_checkpoints(patch)
    patch.setattr(Replica, "_is_contradicted", lambda self, *_: False)


def a_silent_drop_on_a_full_queue(patch):
    submit = RequestHandler.submit

    def mute(self, task_request, now, reply, stamp, **more):
        submit(
            self,
            task_request,
            now,
            lambda answer: None if answer.code is StatusCode.FULL else reply(answer),
            stamp,
            **more,
        )

    patch.setattr(RequestHandler, "submit", mute)


def patience_that_runs_through_a_split(patch):
    patch.setattr(Replica, "recommit_header", lambda self: True)


def turning_away_a_robot_that_could_wait(patch):
    arrival = RobotNode._arrival
    patch.setattr(RobotNode, "_arrival", lambda *arguments: replace(arrival(*arguments), battery_low=True))


def taking_go_for_the_result(patch, kind):
    result = StationEnd.result

    def hasty(self, task):
        known = result(self, task)  # which sends the `Go`
        if kind_of(self._context.me) is not kind:
            return known
        self.forget(task)
        return Transfer.MOVED

    patch.setattr(StationEnd, "result", hasty)


def a_receipt_as_soon_as_the_drop_is_ordered(patch):
    """Bug 12."""
    taking_go_for_the_result(patch, Kind.EJECT)


def a_pickup_as_soon_as_the_loading_is_ordered(patch):
    """Bug 13."""
    taking_go_for_the_result(patch, Kind.INDUCT)


BUGS = {  # the checker's clauses that give each away, and where to start looking
    acknowledging_before_the_write_is_durable: ({"lost"}, 34),
    not_waiting_for_the_sync: ({"lost", "unconfirmed"}, 37),  # a scanner finds the lost task's parcel
    a_second_token_after_a_restart: ({"twice"}, FIRST_SEED + 24),
    comparing_wall_clocks: ({"steady", "merged"}, 1),
    a_lease_that_never_ends: ({"stale"}, 49),
    answering_from_an_old_disk: ({"lost", "not final"}, 39),
    a_silent_drop_on_a_full_queue: ({"silent"}, 16),
    patience_that_runs_through_a_split: ({"fetchable", "unconfirmed"}, 19),
    turning_away_a_robot_that_could_wait: ({"hasty"}, 17),
    a_receipt_as_soon_as_the_drop_is_ordered: ({"untrue"}, FIRST_SEED + 2),
    a_pickup_as_soon_as_the_loading_is_ordered: ({"fetchable"}, FIRST_SEED + 3),
}


IN_HOT_MODULES = {comparing_wall_clocks, a_lease_that_never_ends}


@pytest.mark.parametrize(
    "plant",
    [pytest.param(plant, marks=[pytest.mark.plain_python] * (plant in IN_HOT_MODULES)) for plant in BUGS],
    ids=lambda plant: plant.__name__,
)
def test_the_fuzzer_catches(plant):
    signs, first = BUGS[plant]
    for seed in range(first, first + MOST_SEEDS):
        with pytest.MonkeyPatch.context() as patch:
            plant(patch)
            clauses = {failure.clause for failure in run_trial(seed, STRATEGY).failures}
        if clauses & signs:
            assert not run_trial(seed, STRATEGY).failures, "that seed fails without the bug too"
            return
    pytest.fail(f"not caught in {MOST_SEEDS} seeds")


LATE_COPIES = {"picked up": 4, "wrong chute": 43, "unasked cancel": 18, "priority undone": 26}


@pytest.mark.parametrize("clause", LATE_COPIES)
def test_the_fuzzer_catches_a_station_that_takes_every_request_for_new(clause):
    for seed in range(LATE_COPIES[clause], LATE_COPIES[clause] + MOST_SEEDS):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Stamps, "admit", lambda self, subject, stamp: True)
            failures = run_trial(seed, STRATEGY, late_copies=True).failures
        if clause in {failure.clause for failure in failures}:
            assert not run_trial(seed, STRATEGY, late_copies=True).failures, "it fails without the bug too"
            return
    pytest.fail(f"not caught in {MOST_SEEDS} seeds")
