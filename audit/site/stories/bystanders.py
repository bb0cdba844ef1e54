"""One chute or belt fails while it has many parcels, and the rest of the site goes on under a steady load."""

import time
from collections.abc import Callable

from audit.site.clients import Writer
from audit.site.deployment import REAL_TIMERS
from audit.site.stories.stage import Stage, inducts, story

Action = Callable[[], None]

_BEFORE_S, _GAP_S = 40, 3


def outlast(stage: Stage, node: str, seconds: float, fail: Action, mend: Action) -> None:
    time.sleep(_BEFORE_S)
    with stage.episode("a fault stays where it is", [node]):
        end = stage.site.now() + seconds
        fail()
        time.sleep(max(0, end - stage.site.now()))
    mend()
    stage.settle()


def _pile_up(stage: Stage, stations: list[str], eject: str) -> None:
    writer = Writer(stage.warehouse)
    for _ in range(10):
        for station in stations:
            writer.submit(stage.warehouse.parcel(station, eject))
        time.sleep(4)


def _open(stage: Stage, stations: list[str]) -> None:
    _, warehouse, writer = stage.open(3, (), robots=6, **REAL_TIMERS)

    def feed() -> None:
        dice = warehouse.fork()
        while not warehouse.quiet.wait(_GAP_S):
            writer.submit(warehouse.parcel(dice.choice(stations), dice.choice(["eject-0", "eject-1"])))

    warehouse.spawn(feed)


@story()
def silent_chute(stage: Stage) -> None:
    _open(stage, inducts(0, 1, 2))
    site = stage.site

    def fail() -> None:
        site.pause("eject-2")
        _pile_up(stage, site.in_service(), "eject-2")

    outlast(stage, "eject-2", 80, fail, lambda: site.resume("eject-2"))


@story()
def silent_dock(stage: Stage) -> None:
    """Its station still saves tasks and calls for robots by radio, but can load none."""
    _open(stage, inducts(1, 2))
    site = stage.site

    def fail() -> None:
        site.cut(["induct-0"], site.nodes("robot"))
        _pile_up(stage, ["induct-0"], "eject-0")

    outlast(stage, "induct-0", 150, fail, site.heal)
