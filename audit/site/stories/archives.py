"""Archives that are killed, paused and left without room, while the site that they follow fails too."""

import time

from audit.site.archivist import Archivist
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, need, story


@story()
def archives_under_faults(stage: Stage) -> None:
    """In the end a station dies with parcels on its belt, and is retired."""
    site, warehouse, writer = stage.open(6, robots=6, queue=8)
    archivist = Archivist(warehouse)
    archivist.start()
    warehouse.spawn(archivist.mistreat, warehouse.fork())
    warehouse.start_load(writers=4, readers=1, extras=False)
    time.sleep(10)
    Nemesis(stage).run()
    for _ in range(3):
        writer.submit(warehouse.parcel("induct-1"))
    with stage.episode("a retirement"):
        site.kill("induct-1")
        need(site.retire("induct-1") == 0, "a dead station could not be retired")
    stage.settle()
    archivist.finish()


@story()
def archive_away_too_long(stage: Stage) -> None:
    """Stations prune outcomes that one archive has not read. One of them is dead when it returns."""
    site, warehouse, _ = stage.open(6, robots=5, retention_s=30)
    archivist = Archivist(warehouse)
    archivist.start()
    warehouse.start_load(writers=3, readers=1, extras=False)
    time.sleep(15)
    archivist.kill(0, 1)
    time.sleep(60)
    with stage.episode("one station is down"):
        site.kill("induct-0")
        archivist.run(0, 1)
        time.sleep(15)
    stage.settle()
    archivist.finish()
