"""The files in which decks, belts and chutes note their transfers come back old or empty."""

import queue
import time
from collections import defaultdict
from itertools import product

from audit.site.deployment import Backup, SetupFailed
from audit.site.stories.stage import Stage, carried, story
from audit.site.stories.transfers import stop_at


@story("B11")
def belt_forgets(stage: Stage) -> None:
    """A station loses its belt's file in a loading. Its robot may restart too, and so miss the order."""
    site, warehouse, writer = stage.open(max(stage.size, 3), robots=1, ejects=1)
    warehouse.start_load(writers=0, extras=False)
    carried(stage, writer, "induct-0")
    old = site.backup_record("induct-0")
    for moment, backup in product(("Held", stage.dice.choice(["Go", "lift"])), (old, {})):
        with stage.episode("a belt's file is lost in a loading", moment=moment):
            if not (parcel := stop_at(stage, writer, "induct-0", moment, ["robot-0"])):
                raise SetupFailed("no transfer began")
            time.sleep(0.3)
            site.kill("induct-0", *["robot-0"] * (moment == "Held"))
            site.replace_record("induct-0", backup)
            site.start("induct-0", "robot-0")
            site.resume("robot-0")
            warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 30)
        stage.settle()


def _watch_lifts(stage: Stage) -> queue.Queue[tuple[str, str]]:
    lifts: queue.Queue[tuple[str, str]] = queue.Queue()
    stage.site.on_lift = lambda robot, action, _: lifts.put((robot, action))
    return lifts


@story("B11")
def belt_forgets_a_lift(stage: Stage) -> None:
    """A station with room for one parcel loses its belt's file in a lift. The chute is away meanwhile."""
    site, warehouse, writer = stage.open(max(stage.size, 2), robots=1, queue=1)
    old, lifts = site.backup_record("induct-0"), _watch_lifts(stage)
    with stage.episode("a belt's file is lost in a lift"):
        stage.save(writer, "induct-0", "eject-2")
        lifts.get(timeout=40)
        time.sleep(0.4)
        site.kill("induct-0", "eject-2")
        site.replace_record("induct-0", old)
        time.sleep(2)
        site.start("induct-0")
        stage.ready(["induct-0"], 20)
        time.sleep(8)
        writer.submit(warehouse.parcel("induct-0"))
        site.start("eject-2")
    stage.settle()


def _deck_on_its_way(stage: Stage, lifts: queue.Queue[tuple[str, str]]) -> Backup:
    while lifts.get(timeout=40)[1] != "pick":
        pass
    time.sleep(1.6)
    return stage.site.backup_record("robot-0")


def _restore_deck(stage: Stage, old: Backup, disk_is_lost: bool) -> None:
    stage.site.kill("robot-0")
    stage.site.replace_record("robot-0", old)
    if disk_is_lost:
        stage.site.replace_disk("robot-0", "empty")
    stage.site.start("eject-2", "robot-0")


@story("B11")
def deck_forgets(stage: Stage) -> None:
    """A chute's station dies as a drop ends. The robot then gets back its deck's file from the way there."""
    site, warehouse, writer = stage.open(min(stage.size, 3), robots=1, ejects=3)
    warehouse.start_load(writers=0, extras=False)
    for disk_is_lost in (False, True):
        lifts = _watch_lifts(stage)
        parcel = stage.save(writer, "induct-0", "eject-2")
        old = _deck_on_its_way(stage, lifts)
        with stage.episode("an old deck file after a drop"):
            lifts.get(timeout=40)
            time.sleep(0.7)
            site.kill("eject-2")
            time.sleep(1)
            _restore_deck(stage, old, disk_is_lost)
            warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 30)
        stage.settle()


@story("B11")
def old_deck_after_reject(stage: Stage) -> None:
    """A chute is away until its parcel has been rejected. The robot then restarts on an earlier deck file."""
    site, warehouse, writer = stage.open(min(stage.size, 3), robots=1, ejects=3)
    warehouse.start_load(writers=0, extras=False)
    for disk_is_lost in (False, True):
        lifts = _watch_lifts(stage)
        with stage.episode("an old deck file after a reject"):
            site.kill("eject-2")
            stage.save(writer, "induct-0", "eject-2")
            old = _deck_on_its_way(stage, lifts)
            lifts.get(timeout=3 * site.rules["give_up_s"])
            time.sleep(stage.dice.uniform(1.1, 1.6))
            _restore_deck(stage, old, disk_is_lost)
            time.sleep(20)
        stage.settle()


@story("B11")
def random_records(stage: Stage) -> None:
    """Under load, one node after another gets back an old file or none, at some moment after a lift."""
    site, warehouse, _ = stage.open(stage.size, robots=4)
    warehouse.start_load(writers=4, pause_s=5, extras=False)
    backups: defaultdict[str, list[Backup]] = defaultdict(list)
    end = site.now() + stage.seconds
    while site.now() < end:
        robot, action = _watch_lifts(stage).get(timeout=2 * site.rules["give_up_s"])
        time.sleep(stage.dice.choice([0, 0.5, 1, 1.2, 3]))
        station = "induct-0" if action == "pick" else stage.dice.choice(site.nodes("eject"))
        node = stage.dice.choice([robot, station])
        with stage.episode("a file is old or empty", [node]):
            site.kill(node)
            backups[node].append(site.backup_record(node))
            site.replace_record(node, stage.dice.choice([{}, *backups[node][-3:]]))
            site.start(node)
            stage.ready(site.in_service(), 20)
            time.sleep(2)
    stage.settle()
