"""A dead mirror holds up no restart once it is on furlough, and no furlough costs a right answer."""

import math
from collections import Counter
from collections.abc import Callable
from itertools import combinations
from random import Random

import pytest

from skerry.hub.names import NodeId
from skerry.hub.orders import OUTCOMES, Order, Verdict
from skerry.induct import Query
from skerry.induct.catch_up import CatchUp
from tests.induct.fittings import DiskFate
from tests.induct.hall import EJECT, FIRST, HOME, SECOND, Hall

DISKS: tuple[DiskFate, ...] = ("kept", "old", "empty")


def without_second(hall: Hall) -> Hall:
    hall.back_up()
    hall.cut.add(SECOND)
    assert hall.submit("p") is Verdict.SAVED
    hall.run(7)
    return hall


def restart(hall: Hall, station: NodeId, disk: DiskFate = "kept") -> None:
    hall.restart(station, disk)
    hall.run(1)


@pytest.mark.parametrize("disk", DISKS)
def test_the_other_two_restart_and_lose_their_disks_in_turn(disk: DiskFate) -> None:
    hall = without_second(Hall(late=[0]))
    for station in (HOME, FIRST, HOME):
        restart(hall, station, disk)
    assert (hall.submit("p"), hall.submit("q")) == (Verdict.OK, Verdict.SAVED)
    hall.start(0)
    hall.run(60)
    assert [hall.outcome(task) for task in "pq"] == ["delivered"] * 2
    assert not hall.counts["ledger_damaged"]


@pytest.mark.parametrize("loser", [HOME, FIRST])
def test_they_restart_together(loser: NodeId) -> None:
    hall = without_second(Hall(robots=0))
    for station in (HOME, FIRST):
        hall.crash(station, "empty" if station == loser else "kept", for_s=2)
    hall.run(4)
    assert (hall.submit("p"), hall.submit("q")) == (Verdict.OK, Verdict.SAVED)


@pytest.mark.parametrize("crashed", [False, True])
def test_it_ends_when_the_mirror_is_back_which_then_has_everything(crashed: bool) -> None:
    hall = without_second(Hall(robots=0))
    if crashed:
        restart(hall, SECOND, "empty")
    hall.cut.clear()
    hall.run(3)
    assert hall.get(HOME, "health").mirrors_in_step == 2
    hall.crash(FIRST)
    assert (hall.outcome("p", SECOND), hall.submit("q")) == ("waiting", Verdict.SAVED)


def test_a_mirror_with_only_the_other_left_to_read_gets_time_to(monkeypatch: pytest.MonkeyPatch) -> None:
    """The station, which heard nothing, sent it away again the moment that the other had recalled it."""
    hall = Hall(robots=0)
    hall.submit("p")

    def on_fetched(
        self: CatchUp, peer: NodeId, *page: object, real: Callable[..., None] = CatchUp.on_fetched
    ) -> None:
        if peer != FIRST or hall.now > 15:
            real(self, peer, *page)

    monkeypatch.setattr(CatchUp, "on_fetched", on_fetched)
    hall.restart(SECOND)
    hall.submit("q")
    hall.run(20)
    assert hall.counts["furlough_proposed"]
    assert hall.outcome("q", SECOND) == "waiting"


def test_a_disk_from_the_time_of_a_furlough_does_not_bring_it_back() -> None:
    hall = without_second(Hall(robots=0))
    hall.back_up()
    hall.cut.clear()
    hall.run(3)
    hall.cut = {FIRST}
    assert hall.submit("q") is Verdict.SAVED
    hall.crash(HOME, "old")
    hall.cut = {SECOND}
    hall.start(HOME)
    hall.run(10)
    assert hall.ask(HOME, "read", HOME, "q").verdict is Verdict.UNAVAILABLE


def test_the_price_is_that_its_return_takes_both_of_the_others() -> None:
    hall = without_second(Hall(robots=0))
    hall.cut = {FIRST}
    hall.run(3)
    assert hall.submit("q") is Verdict.UNAVAILABLE
    assert "induct-1" in hall.get(HOME, "health").detail
    assert hall.ask(HOME, "retire", FIRST).verdict is Verdict.OK
    hall.run(2)
    assert hall.submit("q") is Verdict.SAVED


def test_one_mirror_answers_reads_for_a_dead_station_once_the_absent_one_is_back() -> None:
    hall = without_second(Hall(robots=0))
    hall.crash(HOME)
    hall.cut.clear()
    assert hall.outcome("p", FIRST) == "waiting"


def test_an_absent_mirror_that_lives_is_still_a_witness_of_two_losses() -> None:
    hall = without_second(Hall(robots=0))
    hall.back_up()
    hall.cut.clear()
    hall.run(3)
    hall.submit("q")
    hall.run(1)
    hall.crash(HOME, "old", for_s=1)
    hall.crash(FIRST, "old", for_s=1)
    hall.run(3)
    assert hall.get(HOME, "health").phase == "lost"


class Ordeal:
    """Keepers are parted, paused and crashed at random, up to the bound, while a client checks every answer.

    The fuzzer does this too, but seldom to two keepers within one furlough.
    """

    def __init__(self, seed: int) -> None:
        self.dice = dice = Random(seed)
        self.hall = hall = Hall(trip_m=4, queue=3, furlough_s=2.0)
        loss, late = dice.choice((0, 0.05, 0.2)), dice.choice((0, 0.05))
        hall.fate = lambda point: (
            0.0
            if point.to not in hall.inducts
            else dice.choices((math.inf, dice.uniform(0, 4), 0.0), (loss, late, 1))[0]
        )
        hall.back_up()
        self.verdicts: dict[str, Verdict] = {}
        self.told: dict[str, str] = {}
        self.behind: NodeId | None = None

    def suffer(self) -> None:
        for _ in range(60):
            self.strike()
            self.work()
            self.hall.run(self.dice.choice((0.002, 0.1, 1, 4, 4)))

    def run(self) -> Counter[str]:
        hall = self.hall
        self.suffer()
        hall.parted.clear()
        hall.fate = lambda point: 0.0
        hall.run(90)
        assert hall.get(HOME, "health").mirrors_in_step == 2
        self.read()
        assert self.saved() <= self.told.keys()
        assert not hall.counts["ledger_damaged"]
        picked = {task for _, task, _, _ in hall.handovers}
        assert not any(self.verdicts[task] is Verdict.FULL for task in picked)
        assert all(
            said == ("delivered" if task in picked else "cancelled") for task, said in self.told.items()
        )
        return hall.counts

    def saved(self) -> set[str]:
        return {task for task, verdict in self.verdicts.items() if verdict in (Verdict.SAVED, Verdict.OK)}

    def strike(self) -> None:
        hall, dice = self.hall, self.dice
        keeper, pairs = dice.choice(hall.inducts), list(map(frozenset, combinations(hall.inducts, 2)))
        if self.behind in hall.nodes and self.has_caught_up(self.behind):
            self.behind = None
        match dice.choice(("crash", "crash", "isolate", "isolate", "part", "heal", "back up", "", "")):
            case "crash" if keeper in hall.nodes:
                disk = dice.choice(DISKS) if self.behind in (None, keeper) else "kept"
                self.behind = self.behind if disk == "kept" else keeper
                hall.crash(keeper, disk, for_s=dice.choice((0.01, 0.01, 1, 6)))
            case "isolate":
                hall.parted = {pair for pair in pairs if keeper in pair}
            case "part":
                hall.parted = {dice.choice(pairs)}
            case "heal":
                hall.parted = set()
            case "back up":
                hall.back_up(keeper)

    def has_caught_up(self, keeper: NodeId) -> bool:
        pages = (self.hall.get(keeper, "page", Query(induct=owner)) for owner in self.hall.inducts)
        return all(page.verdict is Verdict.OK for page in pages)

    def work(self) -> None:
        hall, task = self.hall, f"p{len(self.verdicts)}"
        if self.dice.random() < 0.5:
            answers = hall.send(HOME, "submit", Order(task, EJECT))
            hall.run(0.1, until=lambda: answers)
            self.verdicts[task] = answers[0].verdict if answers else Verdict.UNAVAILABLE
            if self.dice.random() < 0.5:
                hall.send(HOME, "cancel", task)
        self.read()

    def read(self) -> None:
        hall, saved, told = self.hall, self.saved(), dict(self.told)
        reads = [(task, hall.send(at, "read", HOME, task)) for task in self.verdicts for at in hall.inducts]
        hall.run(0.01)
        for task, answers in reads:
            for answer in answers:
                assert task not in saved or answer.verdict is not Verdict.NOT_FOUND, "a saved task was lost"
                if status := answer.status:
                    said = status.reason or status.state.value
                    assert told.get(task, said) == said, "an outcome was taken back"
                    if status.state in OUTCOMES:
                        assert self.told.setdefault(task, said) == said, "an outcome was taken back"


@pytest.mark.parametrize("seeds", [20, pytest.param(300, marks=pytest.mark.full)])
def test_no_ordeal_makes_an_answer_wrong_or_leaves_a_mirror_out(seeds: int) -> None:
    assert sum(Ordeal(seed).run()["caught_up_from_one"] for seed in range(seeds)) >= seeds // 2


def test_the_ordeals_catch_a_start_that_does_without_any_silent_mirror(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    def step(self: CatchUp, now: float, real: Callable[..., float] = CatchUp.step) -> float:
        if self._retry_s >= 0.8 and len(self._peers) == 2 and len(self.rolls) == 1:
            self._excuse(self.awaited[0])
        return real(self, now)

    monkeypatch.setattr(CatchUp, "step", step)
    with pytest.raises(AssertionError, match=r"was lost|taken back"):
        for seed in range(300):
            Ordeal(seed).suffer()
