"""One version is one plan, however commands interleave, and wherever one is abandoned."""

import itertools
from functools import partial
from random import Random

import pytest

from skerry.model.node_names import Kind
from skerry.site_plan import LabelledDisk, PlanAcceptor, transfer
from skerry.site_plan.plan_vote import PlanBallot, SignedBallot, needed_to_catch_up
from skerry.site_plan.rollout import Electorate, Rollout
from tests.site_plan.sites import KEY, OTHER_KEY, signed
from tests.site_plan.test_labelled_disk import Table


def plans_for(voters):
    """The first plan, and three rivals for the second."""
    inducts = {f"induct_{number}": number for number in range(voters)}
    base = signed(**inducts)
    return base, [signed(base, **inducts, eject_2=cell) for cell in (10, 11, 12)]


BASE, RIVALS = plans_for(3)


class Station:
    """It stays on the first plan, as if no released plan ever reached it."""

    def __init__(self, node, base):
        self.node, self.base, self.table, self.rng = node, base, Table(), Random(node)
        self.now, self.reached = 0.0, {}
        self.restart()

    def restart(self, *, empty=False):
        self.table = Table() if empty else self.table
        disk = LabelledDisk(self.table, self.base.site, self.node)
        self.acceptor = PlanAcceptor(self.node, disk, self, self.rng)

    def catch_up(self, stations):
        self.reached = {station.node: station for station in stations}
        for _ in range(4):
            self.now += 1
            self.acceptor.step(self.now, self.base)

    def send(self, to, datagram):
        ends = itertools.cycle((self.reached.get(to), self))
        message = transfer.decode(datagram)
        while message and (station := next(ends)):
            message = station.acceptor.answer(message, self.base)

    def hear(self, rollout, datagram, lose=lambda: False):
        message = None if lose() else self.acceptor.answer(transfer.decode(datagram), self.base)
        if message and not lose():
            rollout.answer(transfer.encode(message), partial(self.hear, rollout, lose=lose))

    def vote_on(self, ballot, key=KEY):
        """Says whether it took the ballot."""
        signed = SignedBallot.sign(ballot, key)
        answer = self.acceptor.answer(transfer.RequestVote(signed.digest), BASE)
        while isinstance(answer, transfer.FetchPiece):
            answer = self.acceptor.answer(transfer.cut(signed.data, answer), BASE)
        return answer is not None and answer.promised == signed.digest


class Command:
    def __init__(self, plan, rng, base=BASE):
        self.rollout, self.agreement = Rollout(base), None
        voters = list(base.plan.existing(Kind.INDUCT))
        self.steps = self.rollout.agree(plan, [Electorate(voters, len(voters) // 2 + 1)], KEY, rng, 20)

    def step(self, stations, lose=lambda: False):
        try:
            datagrams = {} if self.agreement else next(self.steps).datagrams
            for station in stations:
                for datagram in datagrams.get(station.node, ()):
                    station.hear(self.rollout, datagram, lose)
        except StopIteration as end:
            self.agreement = end.value

    def finish(self, stations):
        while not self.agreement:
            self.step(stations)
        return self.agreement


def started(base=BASE):
    stations = [Station(node, base) for node in base.plan.existing(Kind.INDUCT)]
    for station in stations:
        station.catch_up(stations)
    return stations


@pytest.fixture
def stations():
    return started()


def test_commands_that_interleave_under_loss_and_restarts_all_find_the_same_plan():
    winners = set()
    for rng in map(Random, range(150)):
        stations, commands = started(), [Command(plan, rng) for plan in RIVALS]
        for _ in range(rng.randint(0, 40)):
            rng.choice(commands).step(rng.sample(stations, 2), lambda rng=rng: rng.random() < 0.05)
            (station := rng.choice(stations)).restart(empty=rng.random() < 0.5)
            station.catch_up(stations)
        (winner,) = {command.finish(rng.sample(stations, 2)).chosen.digest for command in commands}
        winners.add(winner)
    assert winners == {plan.digest for plan in RIVALS}


def test_a_minority_chooses_nothing_and_leaves_nothing_behind(stations):
    assert Command(RIVALS[0], Random(0)).finish(stations[:1]) == (None, False)
    assert Command(RIVALS[1], Random(1)).finish(stations) == (RIVALS[1], True)


def test_the_next_command_completes_one_that_was_abandoned_after_its_plan_was_accepted(stations):
    abandoned = Command(RIVALS[0], Random(0))
    for _ in range(3):
        abandoned.step(stations[:2])
    assert Command(RIVALS[1], Random(1)).finish(stations[1:]) == (RIVALS[0], False)


def test_a_chosen_plan_outlives_a_power_cut(stations):
    assert Command(RIVALS[0], Random(0)).finish(stations[:2]).chosen == RIVALS[0]
    for station in stations:
        station.restart()
    assert Command(RIVALS[1], Random(1)).finish(stations).chosen == RIVALS[0]


@pytest.mark.parametrize("voters", [3, 4, 5, 6])
def test_a_chosen_plan_outlives_the_disks_of_all_who_chose_it(voters):
    base, (first, second, _) = plans_for(voters)
    stations, needed = started(base), voters // 2 + 1
    assert Command(first, Random(0), base).finish(stations[:needed]).chosen == first
    for station in stations[:needed]:
        station.restart(empty=True)
        station.catch_up(stations)
    assert Command(second, Random(1), base).finish(stations[-needed:]).chosen == first


@pytest.mark.parametrize(("voters", "lost"), [(3, 1), (4, 2), (5, 2), (6, 2)])
def test_stations_that_are_cut_off_from_all_who_remember_make_no_majority(voters, lost):
    base, (first, second, _) = plans_for(voters)
    stations, needed = started(base), voters // 2 + 1
    assert Command(first, Random(0), base).finish(stations[:needed]).chosen == first
    near = stations[needed - lost :]
    for station in near[:lost]:
        station.restart(empty=True)
    for station in near:
        station.catch_up(near)
    assert Command(second, Random(1), base).finish(near).chosen is None


@pytest.mark.parametrize("adopts", [False, True])
def test_catching_up_under_the_first_plan_of_a_site_that_has_grown_does_not_count(adopts):
    lone = signed()
    grown = signed(lone, induct_1=1, induct_2=2)
    first, second = (signed(grown, induct_1=1, induct_2=2, eject_2=cell) for cell in (10, 11))
    restored, _, other = stations = started(grown)
    assert Command(first, Random(0), grown).finish(stations[:2]).chosen == first
    restored.base = lone
    restored.restart(empty=True)
    restored.catch_up([other])
    restored.base = grown if adopts else lone
    assert Command(second, Random(1), grown).finish([restored, other]).chosen is None
    restored.base = grown
    restored.catch_up(stations)
    assert Command(second, Random(2), grown).finish([restored, other]).chosen == first


def test_a_vote_that_is_forgotten_before_the_others_have_voted_does_not_count(stations):
    command = Command(RIVALS[0], Random(0))
    for voter in itertools.cycle(stations[:2]):
        command.step([voter])
        if stations[0].acceptor.answer(transfer.RequestBallots(BASE.site, 1), BASE).accepted:
            break
    command.step(stations[:1])
    stations[0].restart(empty=True)
    stations[0].catch_up(stations)
    first = command.finish(stations[1:2]).chosen
    assert first in (None, Command(RIVALS[1], Random(1)).finish(stations[::2]).chosen)


@pytest.mark.parametrize("voters", [6, 7, 12])
def test_one_dead_station_blocks_no_change_though_all_the_others_have_restarted(voters):
    assert needed_to_catch_up(voters) <= voters - 2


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
