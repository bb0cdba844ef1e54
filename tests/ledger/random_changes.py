"""The real replicas through the slow changes of a site's life, which `random_faults.py` leaves no time for.

On a wire that loses datagrams, with ledgers that are mostly idle, an operator retires stations, backs the
site up, adds others while one is off, and replaces disks one after another. Then the power fails, and one
station may come back from the backup. At most one disk is lost at a time, so no saved task may read 404.

    python -m tests.ledger.random_changes FIRST_SEED SEEDS
"""

import math
import sys
from functools import partial
from random import Random

from skerry.model.node_names import NodeId
from skerry.model.requests import Protection
from skerry.model.tasks import StatusCode, TaskRequest, TaskResponse
from tests.induct.fake_site import EJECT
from tests.ledger.test_changed_sites import grow, retire, site_of


class RandomChanges:
    def __init__(self, seed: int) -> None:
        self.rng = rng = Random(seed)
        size, self.added = rng.choice(((2, 0), (2, 3), (5, 3), (5, 5), (5, 5), (6, 0), (6, 5)))
        self.site = site_of(size, room_for=size + self.added, replace_after_s=2.0)
        self.first = list(self.site.inducts)
        loss, wire = rng.choice((0, 0.15)), Random(-seed)  # so that a change of protocol changes no story
        self.site.fate = lambda point: math.inf if point.what == "wire" and wire.random() < loss else 0.0
        self.retired: list[NodeId] = []
        self.saved: list[tuple[NodeId, str]] = []

    def run(self) -> None:
        site, rng = self.site, self.rng
        self._retire(rng.choice((0, 0, rng.randint(0, len(self.first) - 2), len(self.first) - 2)))
        self._save("early")
        site.back_up()
        disk_is_lost = False
        if self.added:
            if rng.random() < 0.8:
                disk_is_lost = rng.random() < (0.7 if self.retired else 0.1)
                site.crash(rng.choice(self._running()), "empty" if disk_is_lost else "kept")
            grow(site, self.added)
            self._save("late")
        if not disk_is_lost:
            self._replace_disks()
        self._cut_the_power(restored=None if disk_is_lost or not self._settle() else self._some_first())
        for owner, barcode in self.saved:
            assert any(site.ask(owner, "read", owner, barcode).code is StatusCode.OK for _ in range(5)), (
                f"{barcode} {self._why_unread(owner, barcode)}"
            )

    def _why_unread(self, owner: NodeId, barcode: str) -> str:
        """A station that suspects a loss refuses to answer, until an operator has accepted that."""
        self.site.ask(owner, "accept_loss")
        self.site.run(5)
        code = self.site.ask(owner, "read", owner, barcode).code
        return "was lost" if code in (StatusCode.NOT_FOUND, StatusCode.GONE) else "can't be read"

    def _retire(self, many: int) -> None:
        for station in self.rng.sample(self.first, many):
            self.site.crash(station)
            of_three = len(self.first) - len(self.retired) == 3  # they commit on all, so it is written off
            tries = (retire(self.site, station, self._running()[0], accept_loss=of_three) for _ in range(3))
            assert any(answer.code is StatusCode.OK for answer in tries)
            self.retired.append(station)
            assert self._settle()

    def _save(self, barcode: str) -> None:
        for station in set(self._running()).intersection(self.first):
            if self.site.ask(station, "submit", TaskRequest(barcode, EJECT)).code is StatusCode.SAVED:
                self.saved.append((station, barcode))
                self.site.ask(station, "cancel", barcode)
        self.site.run(5)

    def _replace_disks(self) -> None:
        stations = [station for station in self._running() if station in self.first]
        for station in self.rng.sample(stations, len(stations)) * self.rng.choice((1, 1, 3)):
            if self._settle():
                self.site.restart(station, "empty")

    def _cut_the_power(self, restored: NodeId | None) -> None:
        """The stations that were added are the likeliest to come back late."""
        site, late_share = self.site, self.rng.choice((0, 1))
        for station in sorted(set(site.inducts) - set(self.retired)):
            is_late = self.rng.random() < (0.3 if station in self.first else late_share)
            site.crash(station, "old" if station == restored else "kept", 8 if is_late else 0.1)
        site.run(4)
        for owner, barcode in self.saved:
            for station in self._running():
                hear = partial(_hear, barcode)
                site.call(station, partial(_read, owner, barcode, hear))
        site.run(12)

    def _settle(self) -> bool:
        """Waits until the running stations have said for a moment that their mirrors are in step."""
        site, calm = self.site, 0
        for _ in range(100):
            site.run(0.1)
            healths = {station: site.get(station, "health") for station in self._running()}
            well = all(one.ready and one.protection is not Protection.DEGRADED for one in healths.values())
            if (calm := calm + 1 if well else 0) == 5:
                for owner, health in healths.items():
                    for mirror in healths.keys() & health.mirrors:
                        assert owner in (one.induct for one in healths[mirror].ledgers), "an empty mirror"
                return True
        return False

    def _running(self) -> list[NodeId]:
        return list(filter(self.site.running, self.site.inducts))

    def _some_first(self) -> NodeId:
        """Often the last, whose ledger has moved furthest."""
        stations = [station for station in self.first if station not in self.retired]
        return self.rng.choice((stations[-1], self.rng.choice(stations)))


def _read(owner: NodeId, barcode: str, hear, station, now: float) -> None:
    station.requests.read(owner, barcode, now, hear)


def _hear(barcode: str, answer: TaskResponse) -> None:
    assert answer.code is not StatusCode.NOT_FOUND, f"{barcode} was lost"


if __name__ == "__main__":
    first, seeds = map(int, sys.argv[1:3])
    for seed in range(first, first + seeds):
        try:
            RandomChanges(seed).run()
        except AssertionError as error:
            print(f"seed {seed}: {error!r}", flush=True)
