"""Induct stations whose logic goes on while their disks are slow, hang or are full."""

import threading
import time

from audit.site.deployment import SYNCS, WRITES
from audit.site.station_clients import StationClients
from audit.site.stories.stage import Stage, story


@story("D1")
def slow_syncs(stage: Stage) -> None:
    """Under load, the syncs are slow at the busiest station, at all its mirrors, or everywhere."""
    site, warehouse, _ = stage.open(max(stage.size, 2), robots=4)
    warehouse.start_load(writers=5, pause_s=4)
    stations = site.in_service()
    for nodes, sync_s in ((stations[:1], 0.5), (stations[1:], 0.3), (stations, 0.1), (stations[:1], 3.0)):
        with stage.episode("syncs are slow", nodes, sync_s=sync_s), site.slow_disks(nodes, sync_s):
            time.sleep(14)
        stage.settle()


@story("D1")
def one_disk_stops(stage: Stage) -> None:
    """Under load, the busiest station's disk is full, and then hangs. Its mirrors must take the reads."""
    site, warehouse, _ = stage.open(6, robots=4)
    warehouse.start_load(writers=5, pause_s=4)
    time.sleep(8)
    with stage.episode("one disk has stopped", ["induct-0"]):
        site.fill_disk("induct-0", True)
        time.sleep(20)
        site.fill_disk("induct-0", False)
    for calls in (SYNCS, WRITES):
        stage.settle()
        with stage.episode("one disk has stopped", ["induct-0"]):
            site.hang_disks(["induct-0"], calls, 20)
    stage.settle()


@story("D1")
def hanging_disks(stage: Stage) -> None:
    """Under load, the writes of most or all stations hang, and are then lost in a power cut."""
    site, warehouse, _ = stage.open(stage.size, robots=6)
    warehouse.start_load(writers=6, pause_s=3, extras=False)
    dice, stations, end = stage.dice, site.in_service(), site.now() + stage.seconds
    while site.now() < end:
        time.sleep(4)
        nodes = dice.choice([stations, stations, stations[1:] or stations, stations[:-2] or stations])
        with stage.episode("writes hang until a power cut", nodes):
            site.hang_disks(nodes, WRITES, dice.choice([0.5, 2, 4, 8]), then_kill=stations)
            site.start(*stations)
        stage.settle()


@story("D5")
def busy_slow_disks(stage: Stage) -> None:
    """So many tasks are saved and cancelled that each meets others' commits. Queued writes are then lost."""
    site, warehouse, _ = stage.open(6, robots=4)
    StationClients(warehouse).start(batchers=4, pause_s=0.7, cancelled=0.97)
    warehouse.start_load(writers=3, pause_s=4, extras=False)
    dice, stations, end = stage.dice, site.in_service(), site.now() + stage.seconds
    for nodes in (stations[:1], stations[1:]):
        with stage.episode("syncs are slow", nodes, sync_s=0.2), site.slow_disks(nodes, 0.2):
            time.sleep(8)
    while site.now() < end:
        nodes = dice.choice([stations, stations[:1], stations[1:]])
        with stage.episode("writes are slow until a power cut", nodes):
            with site.tampered(nodes, WRITES, f"delay_enter={dice.choice([5, 15, 30])}ms") as tracer:
                time.sleep(dice.uniform(2, 5))
                threading.Timer(1, tracer.kill).start()  # it would keep the dead from being reaped
                site.kill(*stations)
            if dice.random() < 0.5:
                site.replace_disk("induct-0", "empty")
            site.start(*stations)
        stage.settle()
