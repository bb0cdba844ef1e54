"""Sites of few computers, whose eject stations are their witnesses, or whose stations share disks' fates."""

import time
from itertools import product

from audit.site.clients import accept_loss_at, send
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
        site.grow([site.add_node("induct", x, 2) for x in (4, 6, 8, 10)], "--accept", "old-tokens")
        need(stage.ready(site.in_service(), 40), "the grown site did not become ready")
        time.sleep(10)
        parcel = carried(stage, writer, "induct-0")
        site.kill("induct-0")
        site.replace_disk("induct-0", "old", backup, newest_plan=stage.seed % 2 == 0)
        site.start("induct-0", "eject-1")
        stage.ready(["induct-0"], 20)
        read_everywhere(stage, parcel)
    stage.settle()


@story("O12", "O20")
def restored_to_before_its_growth(stage: Stage) -> None:
    """One computer becomes five, but only with its chute running. It loses its disk as soon as that is done.
    Later every computer that the site first had is restored, and the others are off."""
    site, warehouse, writer = stage.open(1, robots=2, ejects=1)
    first = ["induct-0", "eject-0"]
    with stage.episode("backup"):
        site.kill(*first)
        backups = {station: site.backup(station) for station in first}
        site.start(*first)
    stage.settle()
    parcel = carried(stage, writer, "induct-0")
    with stage.episode("growth, and an empty disk"):
        added = [site.add_node("induct", x, 2) for x in (4, 6, 8, 10)]
        site.kill("eject-0")
        site.apply(change="grow", promise="O20", expect=[1])
        site.start("eject-0")
        time.sleep(3)
        old_tokens = [site.token, *site.tokens.values()]
        site.grow(added)
        for station, token in product(site.in_service(), old_tokens):
            send(site, station, "GET", parcel.path, token=token, op="probe", promise="O21", expect=[401])
        site.kill("induct-0")
        site.replace_disk("induct-0", "empty", newest_plan=True)
        site.start("induct-0")
        need(stage.ready(["induct-0"], 40), "the first station did not catch up")
        read_everywhere(stage, parcel)
    stage.settle()
    with stage.episode("the first computers are restored"):
        site.kill(*site.running())
        for station in first:
            site.replace_disk(station, "old", backups[station], newest_plan=False)
        site.start(*first)
        time.sleep(5)
        for _ in range(5):
            send(site, "induct-0", "GET", parcel.path, op="probe", promise="O21", expect=[401, 503])
            time.sleep(1)
        site.start(*site.nodes())
        time.sleep(10)
    stage.settle()
    warehouse.read(parcel)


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
