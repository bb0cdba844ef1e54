"""Sites of few computers, whose eject stations are their witnesses, or whose stations share disks' fates."""

import time

from audit.site.clients import accept_loss_at
from audit.site.stories.stage import Stage, carried, inducts, need, read_everywhere, story


@story("O7")
def chutes_added_to_a_stopped_site(stage: Stage) -> None:
    site, _, writer = stage.open(min(stage.size, 2), robots=2, ejects=1)
    for x in (4, 8):
        carried(stage, writer, "induct-0")
        with stage.episode("a chute is added"):
            site.kill(*site.running())
            added = site.add_node("eject", x, 4)
            need(site.apply("--accept", "site-stopped", change="setup")[0] == 0, "the chute was refused")
            for node in site.nodes():
                site.install(node)
            site.start(*site.nodes())
        stage.settle()
        writer.submit(stage.warehouse.parcel("induct-0", added))


@story("O12")
def grown_with_a_chute_off(stage: Stage) -> None:
    """One computer becomes five while one chute of two is off. The first station is then restored."""
    site, _, writer = stage.open(1, robots=2, ejects=2)
    with stage.episode("backup"):
        site.kill("induct-0")
        backup = site.backup("induct-0")
    stage.settle()
    with stage.episode("growth, and an old disk"):
        site.kill("eject-1")
        added = [site.add_node("induct", x, 2) for x in (4, 6, 8, 10)]
        need(site.apply(change="grow")[0] == 0, "the growth was refused")
        site.start(*added)
        need(stage.ready(site.in_service(), 40), "the grown site did not become ready")
        time.sleep(10)
        parcel = carried(stage, writer, "induct-0")
        site.kill("induct-0")
        site.replace_disk("induct-0", "old", backup, newest_plan=stage.seed % 2 == 0)
        site.start("induct-0", "eject-1")
        stage.ready(["induct-0"], 20)
        read_everywhere(stage, parcel)
    stage.settle()


def _disks_go_together(stage: Stage, groups: list[list[str]], may_refuse: bool) -> None:
    """Under load, six stations on three computers lose the disks of one group after another."""
    site, warehouse, writer = stage.open(6, robots=6, queue=4, hosts=[0, 0, 1, 1, 2, 2])
    warehouse.start_load()
    with stage.episode("backup"):
        site.kill(*site.in_service())
        backups = {station: site.backup(station) for station in site.in_service()}
    stage.settle()
    end = site.now() + stage.seconds
    while site.now() < end:
        time.sleep(8)
        stations = stage.dice.choice(groups)
        with stage.episode("disks are lost together", stations):
            site.kill(*stage.dice.choice([stations, site.in_service()]))
            for station in stations:
                old, backups[station] = backups[station], site.backup(station)
                kind = stage.dice.choice(["old", "empty", "corrupt"])
                site.replace_disk(station, kind, old if kind == "old" else None)
            site.start(*site.in_service())
            if not stage.ready(site.in_service(), 15) and may_refuse:
                for station, state in stage.states.items():
                    if state.get("phase") == "lost":
                        writer.insist(accept_loss_at(station))
        stage.settle()


@story("B11")
def computer_loses_its_disks(stage: Stage) -> None:
    """No ledger has two replicas on one computer, so this is within the bound."""
    _disks_go_together(stage, [inducts(0, 1), inducts(2, 3), inducts(4, 5)], may_refuse=False)


@story("B11")
def two_disks_of_three(stage: Stage) -> None:
    """A station may then refuse until the loss is accepted, but must not answer wrongly."""
    _disks_go_together(stage, [inducts(0, 2), inducts(0, 4), inducts(2, 4), inducts(1, 3)], may_refuse=True)
