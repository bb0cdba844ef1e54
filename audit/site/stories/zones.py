"""Sites with zones or with mirrors that have no belt, and plans that stations pass on."""

import random
import threading
import time
from collections.abc import Callable

from audit.site.clients import send
from audit.site.station_clients import StationClients
from audit.site.stories.evacuations import bring_back, evacuate, outage, silence
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, inducts, story


def _load(stage: Stage) -> None:
    StationClients(stage.warehouse).start()
    stage.warehouse.start_load(writers=3, extras=False)


@story()
def zones_go_off(stage: Stage) -> None:
    """Nine stations, of which each three neighbours share a zone. Without zones they would stop others."""
    zones = [inducts(first, first + 1, first + 2) for first in (0, 3, 6)]
    stage.open(9, robots=6, zones=zones)
    _load(stage)
    for zone, how in zip(zones, stage.dice.sample(["lost disk", "pause", "cut"], 3), strict=True):
        outage(stage, zone, how, "T10")


@story("T11")
def lone_station_with_mirrors(stage: Stage) -> None:
    site, warehouse, _ = stage.open(1, robots=4, mirrors=5)
    _load(stage)
    for mirror in site.nodes("mirror"):
        parcel = warehouse.parcel("induct-0")
        request = "POST", "/v1/tasks", parcel.terms
        send(site, mirror, *request, op="probe", promise="T11", expect=[422], forbidden=parcel.barcode)
    with stage.episode("a backup"):
        site.kill("induct-0")
        backup = site.backup("induct-0")
    stage.settle()
    with stage.episode("hosts are silent", pair := stage.dice.sample(site.nodes("mirror"), 2), promise="B13"):
        site.kill(*pair)
        time.sleep(15)
    bring_back(stage, pair)
    outage(stage, ["induct-0", pair[0]], "lost disk", "B13")
    with stage.episode("a restore in a power cut"):
        site.kill(*site.running())
        site.replace_disk("induct-0", "old", backup)
    bring_back(stage, site.nodes())


class _EvacuatingNemesis(Nemesis):
    def faults(self) -> list[Callable[[], None]]:
        usual = [self.crash, self.crash_others, self.power_cut, self.pause, self.split, self.one_way]
        return [*usual, *[self.evacuation] * 5]

    def changes(self) -> list[Callable[[random.Random], None] | None]:
        return [self.setting, self.full_chute, self.full_chute, self.hasty_evacuation, None]

    def evacuation(self) -> None:
        """Other replicas crash as it is made."""
        station = self.dice.choice(self.site.in_service()[:2])
        silence(self.stage, [station], self.dice.choice(["kill", "cut", "cut"]))
        operator = threading.Thread(target=evacuate, args=[self.stage, station])
        operator.start()
        time.sleep(self.dice.uniform(1, 5))
        self._bounce(self._some("induct", 2))
        operator.join()

    def hasty_evacuation(self, dice: random.Random) -> None:
        evacuate(self.stage, dice.choice(self.site.in_service()))

    def full_chute(self, dice: random.Random) -> None:
        self.site.fill_chute(eject := dice.choice(self.site.nodes("eject")), True)
        time.sleep(8)
        self.site.fill_chute(eject, False)


@story()
def evacuations_under_faults(stage: Stage) -> None:
    stage.open(6, robots=6, queue=8)
    _load(stage)
    _EvacuatingNemesis(stage).run()


@story("T11")
def mirrors_under_faults(stage: Stage) -> None:
    zones = [["induct-0", "mirror-0"], ["induct-1", "mirror-1"], ["mirror-2", "mirror-3"]]
    stage.open(2, robots=6, queue=8, mirrors=4, zones=zones)
    _load(stage)
    _EvacuatingNemesis(stage).run()


@story()
def plans_passed_on(stage: Stage) -> None:
    """The operator reaches no eject station, or an induct station that would serve some is dead."""
    site, warehouse, _ = stage.open(6, robots=3, ejects=8)
    warehouse.start_load(writers=2, extras=False)
    for dead, flags in (([], []), (inducts(stage.dice.randrange(6)), []), ([], ["--now"])):
        with stage.episode("a plan is passed on", dead):
            site.kill(*dead) if dead else site.cut_operator(site.nodes("eject"))
            site.command("keys", "rotate", *flags, "--patience", 6, change="keys")
            time.sleep(6)
        stage.settle()
