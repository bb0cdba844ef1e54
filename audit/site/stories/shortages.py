"""Nodes that run, on machines that give them too little."""

import time

from audit.site.stories.stage import Stage, story


@story()
def slow_disks(stage: Stage) -> None:
    """Under load, each sync of some nodes takes up to seconds. One of them may be killed in a sync."""
    site, warehouse, _ = stage.open(stage.size, robots=4)
    warehouse.start_load(writers=4, pause_s=4)
    time.sleep(4)
    for sync_s in (0.1, 0.4, 1.0, 3.0):
        others = stage.dice.sample([node for node in site.nodes() if node != "induct-0"], 3)
        with stage.episode("slow disks"), site.slow_disks(["induct-0", *others], sync_s):
            time.sleep(20)
            site.kill(others[0])
        site.start(others[0])
        stage.settle()


@story("O11")
def no_descriptors(stage: Stage) -> None:
    """Under load, some nodes can open no file and accept no connection. Meanwhile the keys may change."""
    site, warehouse, _ = stage.open(stage.size, robots=4)
    warehouse.start_load(writers=4, pause_s=4, extras=False)
    time.sleep(4)
    for keys_change in (False, True, True):
        nodes = [stage.dice.choice(site.nodes(kind)) for kind in ("induct", "eject", "robot")]
        warehouse.keep_connection(nodes[0])
        time.sleep(2)
        with stage.episode("no descriptors", nodes):
            for node in nodes:
                site.take_descriptors(node, True)
            time.sleep(5)
            if keys_change:
                site.command("keys", "rotate", "--now", "--patience", 6, change="keys")
            time.sleep(15)
            for node in nodes:
                site.take_descriptors(node, False)
            site.start(*nodes)
            time.sleep(12)  # an eject station may take that long to hear of a plan
        stage.settle()
