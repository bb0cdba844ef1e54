"""Stores the disks of forked ledgers as version 0.2.0 really writes them, for `test_forked_ledgers.py`.

Run it in a checkout of that version, whose own stories it uses:

    .venv/bin/python PATH/make_forks.py

It writes `0.2.0-forks.msgpack.xz` beside itself. Each story there has every station's disk and belt.
"""

import lzma
import sys
from pathlib import Path

from msgspec import msgpack

sys.path.insert(0, ".")

from tests.ledger.test_forks import (
    FAR,
    LEFT,
    NEAR,
    add_stations_behind_the_cut,
    fork,
    heal,
    save,
    set_aside_on_disks,
    write_off,
)

from tests.ledger.test_changed_sites import cut, site_of


def written_off():
    site = site_of(6, room_for=9)
    save(site, FAR[0], "before the cut")
    cut(site, FAR)
    write_off(site, FAR)
    save(site, NEAR[0], "near")
    save(site, NEAR[0], "near and open", cancel=False)
    save(site, LEFT, "before the fork")
    return site


def forked():
    site = written_off()
    fork(site)
    save(site, LEFT, "far")
    save(site, LEFT, "far and open", cancel=False)
    return site


def stop_once_rows_are_set_aside(site):
    site.parted.clear()
    site.run(60, until=lambda: any(key.startswith(f"aside/{LEFT}/") for key in set_aside_on_disks(site)))
    assert set_aside_on_disks(site)
    return site


def healed():
    site = forked()
    heal(site)
    return site


def the_other_side_wins():
    site = written_off()
    add_stations_behind_the_cut(site, 3)
    save(site, LEFT, "far")
    save(site, LEFT, "far and open", cancel=False)
    return stop_once_rows_are_set_aside(site)


STORIES = {
    "written off": written_off,
    "forked": forked,
    "set aside": lambda: stop_once_rows_are_set_aside(forked()),
    "healed": healed,
    "the other side wins": the_other_side_wins,
}

if __name__ == "__main__":
    stored = {}
    for name, story in STORIES.items():
        site = story()
        stored[name] = {
            "plan": [site.plan.version, site.plan.hosts_since, site.plan.sizes],
            "disks": {station: site.hardware[station].table for station in site.inducts},
            "belts": {station: list(site.hardware[station].parcels.values()) for station in site.inducts},
        }
    Path(__file__).with_name("0.2.0-forks.msgpack.xz").write_bytes(lzma.compress(msgpack.encode(stored)))
