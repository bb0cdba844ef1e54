"""A ledger can't commit just when a loading, an unloading or a delivery's times need it to."""

import threading
import time

from audit.site.clients import Parcel, send
from audit.site.deployment import SetupFailed
from audit.site.stories.stage import Stage, need, story
from audit.site.stories.transfers import stop_at


def _others(stage: Stage, *nodes: str) -> list[str]:
    return [node for node in stage.site.nodes() if node not in nodes and not node.startswith("robot")]


def _watch(stage: Stage, parcel: Parcel, seconds: float) -> None:
    """Reads it at every station at once, since one that can't answer takes its time."""
    end = stage.site.now() + seconds

    def read(station: str) -> None:
        while stage.site.now() < end:
            stage.warehouse.read(parcel, station)
            time.sleep(0.03)

    readers = [threading.Thread(target=read, args=[name]) for name in stage.site.in_service()]
    for reader in readers:
        reader.start()
    for reader in readers:
        reader.join()


@story("B11")
def loadings_called_off(stage: Stage) -> None:
    """A station hears no mirror as a robot agrees to load. It may restart, and a client changes its mind."""
    site, warehouse, writer = stage.open(max(stage.size, 3), robots=2, ejects=2, without=["robot-1"])
    dice, called_off, end = stage.dice, False, site.now() + stage.seconds
    while site.now() < end:
        with stage.episode("a loading is called off"):
            if not (parcel := stop_at(stage, writer, "induct-0", "Ask", ["induct-0"])):
                raise SetupFailed("no transfer began")
            mirrors = [node for node in site.nodes("induct") if node != "induct-0"]
            if dice.random() < 0.5:
                site.cut(["induct-0"], mirrors)
            else:
                site.cut_one_way([(mirror, "induct-0") for mirror in mirrors])
            site.resume("induct-0")
            change = dice.choice([parcel.cancel(), parcel.redirect("eject-1"), parcel.prioritise(2)])
            client = threading.Timer(dice.uniform(0, 4), writer.insist, [change, 15])
            client.start()
            _watch(stage, parcel, 1)
            time.sleep(dice.uniform(0.5, 3))
            called_off |= "loading_called_off" in send(site, "induct-0", "GET", "/metrics")[1].get("text", "")
            if (disk := dice.choice([None, None, "kept", "empty"])) is not None:
                site.kill("induct-0")
                if disk == "empty":
                    site.replace_disk("induct-0", disk)
                site.start("induct-0")
            site.heal()
            client.join()
            warehouse.wait_for(parcel, seconds=site.rules["give_up_s"] + 30)
        stage.settle()
    need(called_off, "no loading was called off")


@story()
def times_in_doubt(stage: Stage) -> None:
    """Only the carrier can report a drop at first. The chute's time comes as the replicas vote, and fail."""
    site, warehouse, writer = stage.open(max(stage.size, 3), robots=1, ejects=1)
    dice, lacked_a_time, end = stage.dice, False, site.now() + stage.seconds
    warehouse.start_load(writers=0, readers=0, extras=False)

    def fail() -> None:
        time.sleep(dice.uniform(0.8, 4))
        some = dice.sample(site.nodes("induct"), dice.randint(1, 2))
        site.heal()
        if dice.random() < 0.5:
            site.cut([*some, "eject-0"], _others(stage, *some, "eject-0"))
            time.sleep(2)
            site.heal()
        else:
            site.kill(*some)
            site.start(*some)

    while site.now() < end:
        with stage.episode("a receipt is held up"):
            if not (parcel := stop_at(stage, writer, "eject-0", "Go", [])):
                raise SetupFailed("no transfer began")
            site.cut(["eject-0"], site.nodes("induct"))
            faults = threading.Thread(target=fail)
            faults.start()
            _watch(stage, parcel, 8)
            faults.join()
        stage.settle()
        _watch(stage, parcel, 0.2)
        lacked_a_time |= warehouse.read(parcel)[1].get("ended_at", 0) is None
    need(lacked_a_time, "the carrier never reported first")
