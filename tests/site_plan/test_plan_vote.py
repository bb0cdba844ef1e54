"""One version is one plan, however commands interleave, and wherever one is abandoned."""

from functools import partial
from random import Random

import pytest

from skerry.model.node_names import id_of
from skerry.site_plan import LabelledDisk, PlanAcceptor, transfer
from skerry.site_plan.plan_vote import PlanBallot, SignedBallot
from skerry.site_plan.rollout import Electorate, Rollout
from tests.site_plan.sites import KEY, OTHER_KEY, signed
from tests.site_plan.test_labelled_disk import Table

THREE = {"induct_1": 1, "induct_2": 2}
BASE = signed(**THREE)
RIVALS = [signed(BASE, **THREE, eject_2=cell) for cell in (4, 5, 6)]
VOTERS = [id_of(f"induct-{number}") for number in range(3)]


class Station:
    """It stays on the first plan, as if no released plan ever reached it."""

    def __init__(self, node):
        self.node, self.table = node, Table()
        self.restart()

    def restart(self):
        self.acceptor = PlanAcceptor(self.node, LabelledDisk(self.table, BASE.site, self.node))

    def hear(self, rollout, datagram, lose=lambda: False):
        if not lose() and (answer := self.acceptor.answer(transfer.decode(datagram), BASE)) and not lose():
            rollout.answer(transfer.encode(answer), partial(self.hear, rollout, lose=lose))

    def vote_on(self, ballot, key=KEY):
        """Says whether it took the ballot."""
        signed = SignedBallot.sign(ballot, key)
        answer = self.acceptor.answer(transfer.RequestVote(signed.digest), BASE)
        while isinstance(answer, transfer.FetchPiece):
            answer = self.acceptor.answer(transfer.cut(signed.data, answer), BASE)
        return answer is not None and answer.promised == signed.digest


class Command:
    def __init__(self, plan, rng):
        self.rollout, self.agreement = Rollout(BASE), None
        self.steps = self.rollout.agree(plan, [Electorate(VOTERS, 2)], KEY, rng, patience_s=20)

    def step(self, stations, lose=lambda: False):
        try:
            for datagram in () if self.agreement else next(self.steps):
                for station in stations:
                    station.hear(self.rollout, datagram, lose)
        except StopIteration as end:
            self.agreement = end.value

    def finish(self, stations):
        while not self.agreement:
            self.step(stations)
        return self.agreement


@pytest.fixture
def stations():
    return list(map(Station, VOTERS))


def test_commands_that_interleave_under_loss_and_restarts_all_find_the_same_plan():
    winners = set()
    for rng in map(Random, range(150)):
        stations, commands = list(map(Station, VOTERS)), [Command(plan, rng) for plan in RIVALS]
        for _ in range(rng.randint(0, 40)):
            rng.choice(commands).step(rng.sample(stations, 2), lambda rng=rng: rng.random() < 0.05)
            rng.choice(stations).restart()
        (winner,) = {command.finish(rng.sample(stations, 2)).chosen.digest for command in commands}
        winners.add(winner)
    assert winners == {plan.digest for plan in RIVALS}


def test_a_minority_chooses_nothing_and_leaves_nothing_behind(stations):
    assert Command(RIVALS[0], Random(0)).finish(stations[:1]) == (None, False)
    assert Command(RIVALS[1], Random(1)).finish(stations) == (RIVALS[1], True)


def test_the_next_command_completes_one_that_was_abandoned_after_its_plan_was_accepted(stations):
    abandoned = Command(RIVALS[0], Random(0))
    for _ in range(2):
        abandoned.step(stations[:2])
    assert Command(RIVALS[1], Random(1)).finish(stations[1:]) == (RIVALS[0], False)


def test_a_station_whose_disk_fails_does_not_vote(stations):
    stations[0].table.failing = True
    assert Command(RIVALS[0], Random(0)).finish(stations[:2]).chosen is None


def test_a_station_takes_no_ballot_that_is_forged_or_late_or_for_a_plan_that_it_would_refuse(stations):
    station = stations[0]
    assert not station.vote_on(PlanBallot(2, 99, b"a"), key=OTHER_KEY)
    assert not station.vote_on(PlanBallot(1, 99, b"a"))
    assert not station.vote_on(PlanBallot(2, 99, b"a", signed(signed()).body))
    assert station.vote_on(PlanBallot(2, 2, b"a"))
    assert not station.vote_on(PlanBallot(2, 1, b"b", RIVALS[0].body))
