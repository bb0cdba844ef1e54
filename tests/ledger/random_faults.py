"""The real replicas of eight stations, under far more faults than a whole fleet could bear in the time.

Stations crash, lose their disks (two at a time at most), pause, are parted in pairs, change hosts and are
retired, on a wire that loses and delays. A client saves and cancels tasks at `HOME`, robots fetch them, and
every answer of every replica is held against what happened. At the end all is mended and must work again.

    python -m tests.ledger.random_faults FIRST_SEED SEEDS [JOBS]
"""

import math
import sys
from collections import Counter
from functools import partial
from multiprocessing import Pool
from random import Random

from skerry.model.node_names import NodeId
from skerry.model.requests import Protection
from skerry.model.task_id import barcode_of
from skerry.model.tasks import OUTCOMES, StatusCode, TaskRequest, TaskResponse
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import Point

_STEPS = 120
_LOST_MAX = 2
_HOSTS = ("abcdefgh", "aabcdefb", "aaabcdee", "aaaaaaaa")


class RandomFaults:
    def __init__(self, seed: int) -> None:
        self.rng = rng = Random(seed)
        self.site = FakeSite(
            8, robots=rng.randint(0, 2), trip_m=8, queue=1000, replace_after_s=rng.choice((2, 20))
        )
        self.loss, self.delay_s = rng.choice((0, 0.02, 0.15)), rng.choice((0, 0.01, 0.3))
        self.site.fate = self._fate
        self.submitted = 0
        self.saved: set[str] = set()
        self.told: dict[str, str] = {}
        self.lost: set[NodeId] = set()
        self.retired: set[NodeId] = set()
        self.calm_since = 0.0

    def run(self) -> Counter[str]:
        site, rng = self.site, self.rng
        faults = [self._crash, self._crash, self._lose_disk, self._pause, self._part, self._cut]
        faults = rng.sample([*faults, self._lose_disk, self._replan, self._retire], rng.randint(2, 6))
        for _ in range(_STEPS):
            if rng.random() < 0.25:
                rng.choice(faults)(rng.choice([HOME, *site.inducts]))
                self.calm_since = site.now
            rng.choice((self._submit, self._submit, self._cancel, self._back_up))()
            for _ in range(3):
                self._read(rng.choice(site.inducts), self._some_task())
            site.run(rng.choice((0.002, 0.02, 0.3, 1.5)))
            if site.now > self.calm_since + 3 and self._all_protected():
                self.lost.clear()
        self._end_faults()
        return site.counts + Counter(saved=len(self.saved), outcomes=len(self.told))

    def _fate(self, point: Point) -> float:
        if point.what != "wire":
            return 0.0
        return math.inf if self.rng.random() < self.loss else self.delay_s * self.rng.random() ** 8

    def _a_while_s(self) -> float:
        return self.rng.choice((0.01, 0.3, 3, 8)) * self.rng.random()

    def _crash(self, station: NodeId) -> None:
        for node in self.site.inducts if self.rng.random() < 0.15 else [station]:
            self.site.crash(node, for_s=self._a_while_s())

    def _lose_disk(self, station: NodeId) -> None:
        if len(self.lost | self.retired | {station}) <= _LOST_MAX:
            self.lost.add(station)
            self.site.counts["lost two at once"] += len(self.lost | self.retired) == _LOST_MAX
            self.site.crash(station, self.rng.choice(("old", "empty")), self._a_while_s())

    def _pause(self, station: NodeId) -> None:
        if self.site.running(station):
            self.site.pause(station)
            self.site.at(self.site.now + self._a_while_s(), partial(self.site.resume, station))

    def _part(self, station: NodeId) -> None:
        for other in self.rng.sample(self.site.inducts, self.rng.randint(1, 4)):
            self.site.parted.add(pair := frozenset((station, other)))
            self.site.at(self.site.now + self._a_while_s(), partial(self.site.parted.discard, pair))

    def _cut(self, station: NodeId) -> None:
        self.site.cut.add(station)
        self.site.at(self.site.now + self._a_while_s(), partial(self.site.cut.discard, station))

    def _replan(self, station: NodeId) -> None:
        """Stations hold different plans for a while, which a real site doesn't even allow."""
        self.site.replan("".join(self.rng.sample(self.rng.choice(_HOSTS), 8)))
        self._crash(station)

    def _retire(self, station: NodeId) -> None:
        """It is only cut off, and goes on running."""
        if station != HOME and len(self.lost | self.retired | {station}) <= _LOST_MAX:
            self.retired.add(station)
            self.site.cut.add(station)
            self.site.at(self.site.now + 2 + self._a_while_s(), partial(self.site.cut.discard, station))
            self.site.send(self.rng.choice(self.site.inducts), "retire", station)

    def _back_up(self) -> None:
        self.site.back_up(self.rng.choice(self.site.inducts))

    def _some_task(self) -> str:
        return f"p{max(self.submitted - int(self.rng.expovariate(0.3)), 0)}"

    def _submit(self) -> None:
        self.submitted += 1
        self._ask(HOME, barcode := f"p{self.submitted}", "submit", TaskRequest(barcode, EJECT))

    def _cancel(self) -> None:
        self._ask(HOME, barcode := self._some_task(), "cancel", barcode)

    def _read(self, station: NodeId, barcode: str) -> None:
        self._ask(station, barcode, "read", HOME, barcode)

    def _ask(self, station: NodeId, barcode: str, verb: str, *arguments: object) -> None:
        """An answer is held to all that had been said before it was asked for."""
        hear = partial(self._hear, barcode, barcode in self.saved, self.told.get(barcode))
        self.site.call(station, lambda node, now: getattr(node.requests, verb)(*arguments, now, hear))

    def _hear(self, barcode: str, was_saved: bool, was_told: str | None, answer: TaskResponse) -> None:
        assert not (was_saved and answer.code is StatusCode.NOT_FOUND), f"{barcode} was lost"
        if (status := answer.status) is None:
            return
        self.saved.add(barcode)
        assert was_told in (None, status.state.value), f"{barcode} was {was_told}, and then {status.state}"
        if status.state in OUTCOMES:
            assert self.told.setdefault(barcode, status.state.value) == status.state.value, barcode

    def _all_protected(self) -> bool:
        site = self.site
        stations = [node for node in site.inducts if site.running(node)]
        healths = [health for node in stations if (health := site.get(node, "health")).phase != "retired"]
        ledgers = [ledger for health in healths for ledger in health.ledgers]
        return (
            len(stations) == len(site.inducts)
            and all(health.ready for health in healths)
            and all(ledger.protection is not Protection.DEGRADED for ledger in ledgers)
        )

    def _end_faults(self) -> None:
        site = self.site
        site.run(12)
        self.loss = self.delay_s = 0
        site.run(10)
        assert not site.counts["ledger_damaged"]
        assert self._all_protected(), "it did not recover"
        for barcode in sorted(self.saved):
            self._hear(barcode, True, self.told.get(barcode), answer := site.ask(HOME, "read", HOME, barcode))
            assert answer.code is StatusCode.OK, f"{barcode} can't be read"
        picked = [barcode_of(task) for _, task, _, _ in site.handovers]
        assert len(picked) == len(set(picked)), "picked up twice"
        assert all(self.told.get(barcode) != "cancelled" for barcode in picked), "cancelled, yet picked up"


def undergo(seed: int) -> Counter[str]:
    try:
        return RandomFaults(seed).run()
    except Exception as error:
        error.add_note(f"in seed {seed}")
        raise


def _tally(seed: int) -> Counter[str]:
    try:
        return undergo(seed) + Counter(passed=1)
    except Exception as error:
        print(f"seed {seed}: {error!r}", flush=True)
        return Counter(failed=1)


if __name__ == "__main__":
    first, seeds = map(int, sys.argv[1:3])
    with Pool(int(sys.argv[3]) if sys.argv[3:] else None) as pool:
        print(dict(sum(pool.imap_unordered(_tally, range(first, first + seeds)), Counter())))
