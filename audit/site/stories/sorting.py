"""A hub that sorts under load, on both kinds of belt, with and without random faults."""

import random
import time
from collections.abc import Callable

from audit.site.deployment import SYNCS, WRITES
from audit.site.sorting_load import CAPABILITIES, SortingLoad
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, story


class _SortingNemesis(Nemesis):
    def faults(self) -> list[Callable[[], None]]:
        often = [self.crash_others, self.pause, self.split]
        disks = [self.full_disk, self.slow_syncs, self.hanging_disks]
        return [*often, *often, *disks, self.crash, self.power_cut, self.one_way, self.one_down]

    def changes(self) -> list[Callable[[random.Random], None] | None]:
        return [self.setting, self.rotate, self.drain_robot, *[None] * 6]

    def slow_syncs(self) -> None:
        with self.site.slow_disks(self._some("induct", 4), self.dice.choice([0.05, 0.2, 0.6])):
            time.sleep(10)

    def hanging_disks(self) -> None:
        nodes = self._some("induct", 4)
        killed = [node for node in nodes if self.dice.random() < 0.6]
        self.site.hang_disks(nodes, self.dice.choice([SYNCS, WRITES]), self.dice.choice([1, 4, 9]), killed)
        self.site.start(*killed)


def _sort(stage: Stage, belt: str, has_faults: bool) -> None:
    settings = {"queue": 8, "chute_full_s": 20, "blocked_head_s": 5}
    stage.open(stage.size, (), robots=6, ejects=4, belt=belt, capabilities=CAPABILITIES, **settings)
    load = SortingLoad(stage.warehouse)
    load.start()
    time.sleep(8)
    _SortingNemesis(stage).run() if has_faults else time.sleep(stage.seconds / 2)
    time.sleep(12)  # for the stations to show what they know of the chutes
    load.stop()


@story()
def sorting(stage: Stage) -> None:
    _sort(stage, "any", has_faults=False)


@story()
def fifo(stage: Stage) -> None:
    _sort(stage, "fifo", has_faults=False)


@story()
def sorting_under_faults(stage: Stage) -> None:
    _sort(stage, "any", has_faults=True)


@story()
def fifo_under_faults(stage: Stage) -> None:
    _sort(stage, "fifo", has_faults=True)
