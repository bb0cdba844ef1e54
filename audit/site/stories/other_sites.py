"""Random faults on sites that are built or set otherwise, and a fleet that all but stands still."""

import random
import re
import time

from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, need, story

LEASE_S = 10


@story()
def shared_hosts(stage: Stage) -> None:
    """Two induct stations to a computer."""
    stations = max(stage.size, 6)
    _, warehouse, _ = stage.open(stations, robots=6, queue=4, hosts=[n // 2 for n in range(stations)])
    warehouse.start_load()
    Nemesis(stage).run()


@story()
def several_berths(stage: Stage) -> None:
    """Loadings overlap."""
    site, warehouse, _ = stage.open(stage.size, robots=10, queue=8)
    with stage.episode("a change"):
        site.edit(r"\[robot\]", "[equipment]\nberths = 3\n\n[robot]")
        need(site.apply(change="setting")[0] == 0, "the berths were refused")
    stage.settle()
    warehouse.start_load(pause_s=4)
    Nemesis(stage).run()


@story()
def lossy_docks(stage: Stage) -> None:
    """The dock link, the interlock and the eject stations' wire lose datagrams, as nodes fail."""
    site, warehouse, _ = stage.open(stage.size, robots=6, queue=4)
    warehouse.start_load()
    nemesis, end = Nemesis(stage), site.now() + stage.seconds
    while site.now() < end:
        with stage.episode("loss at the docks"):
            site.lose_at_docks(stage.dice.choice([10, 25, 40]))
            time.sleep(8)
            stage.dice.choice([nemesis.crash, nemesis.crash_others, nemesis.power_cut, nemesis.pause])()
            time.sleep(12)
        if stage.settle():
            nemesis.lost.clear()


class _Tinkerer(Nemesis):
    """Every change is of a setting that restarts nodes, or that makes robots bid again."""

    aisle_is_closed = False

    def setting(self, dice: random.Random) -> None:
        if dice.random() < 0.5:
            self.site.edit(r"mtu = \d+", f"mtu = {dice.randrange(600, 1200)}")
        else:
            verb = "reopen" if self.aisle_is_closed else "close"
            self.site.command("plan", verb, "--aisle", 3, 1, 5, 1, quiet=True)
            self.aisle_is_closed ^= True
        super().setting(dice)

    rotate = rekey = drain_robot = setting


@story()
def settings_that_restart(stage: Stage) -> None:
    _, warehouse, _ = stage.open(stage.size, robots=6, queue=4)
    warehouse.start_load()
    _Tinkerer(stage).run()


@story()
def crawling_fleet(stage: Stage) -> None:
    """A third of the robots rejoin the others after 90 s. They take 100 s a cell, and get no parcel."""
    site, _, writer = stage.open(stage.size, robots=18, without=["robot"])
    robots, stations = site.nodes("robot"), site.in_service()

    def stand_still(seconds: float) -> None:
        time.sleep(LEASE_S + 2)
        began = site.now()
        time.sleep(seconds)
        site.record.add("standstill", t0=began, nodes=robots + stations)

    for number, robot in enumerate(robots):
        config = site.home(robot) / f"{robot}.toml"
        crawls = config.read_text().replace("speed_m_s = 3.0", "speed_m_s = 0.01")
        config.write_text(re.sub(r"start = .*", f"start = [{number % 12}, 3]", crawls))
    with stage.episode("robots crawl"):
        site.start(*robots)
        time.sleep(10)
        site.split_radio(robots[::3] + stations[::3])
        for number in range(12):
            stage.save(writer, stations[number % len(stations)], f"eject-{number % 3}")
        time.sleep(90)
        site.heal()
        stand_still(30)
        site.kill(*robots)
        for robot in robots:
            site.install(robot)
        site.start(*robots)
