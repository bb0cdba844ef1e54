"""A site whose induct stations are replaced one by one while it works."""

import time

from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, need, story


@story("O4", "O7")
def stations_replaced_in_turn(stage: Stage) -> None:
    """Under load a station is added, and the oldest dies and is retired. Others fail as the ledgers move."""
    site, warehouse, _ = stage.open(max(stage.size, 3), robots=6, queue=4)
    warehouse.start_load(pause_s=5, extras=False)
    nemesis, dice = Nemesis(stage), stage.dice
    nemesis.bound = 0  # the retired station's disk is the one that is lost

    def upset() -> None:
        time.sleep(dice.choice([0, 0.5, 2]))
        dice.choice([nemesis.crash, nemesis.crash, nemesis.power_cut, nemesis.pause, nemesis.split])()

    for x in range(1, 4):
        with stage.episode("a station is added"):
            added = site.add_node("induct", 2 * x, 2)
            need(any(site.apply(change="grow")[0] == 0 for _ in range(3)), f"{added} could not be added")
            site.start(added)
            upset()
        need(stage.settle(), "the site did not take its new station")
        oldest = min(site.in_service(), key=lambda name: int(name[7:]))
        with stage.episode("the oldest station is retired", [oldest]):
            site.kill(oldest)
            time.sleep(4)
            need(any(site.retire(oldest) == 0 for _ in range(3)), f"{oldest} could not be retired")
            upset()
        stage.settle()
        with stage.episode("the retired station leaves the plan"):
            end = site.now() + 2 * site.rules["give_up_s"] + 30
            while site.now() < end and any(
                one.induct == oldest and one.saved and not one.ended for one in warehouse.parcels
            ):
                time.sleep(1)
            site.command("plan", "remove", oldest, quiet=True)
            tries = (site.apply(f"--accept=off:{oldest}", change="remove", removed=oldest) for _ in range(3))
            need(any(status == 0 for status, _ in tries), f"{oldest} could not be removed")
        stage.settle()
