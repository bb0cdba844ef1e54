"""Sites that version 0.2.0 left with forked ledgers (`stored_sites/make_forks.py`) open with every task."""

import lzma
from pathlib import Path

import pytest
from msgspec import msgpack

from skerry import migration
from skerry.model.ports import Label
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.write_offs import in_a_word

STORED = msgpack.decode(
    lzma.decompress((Path(__file__).with_name("stored_sites") / "0.2.0-forks.msgpack.xz").read_bytes())
)
FAR, NEAR, LEFT = [HOME, HOME + 1, HOME + 2], HOME + 3, HOME + 5


def migrated_site(story):
    stored = STORED[story]
    site = FakeSite(len(stored["disks"]), robots=0, late=list(stored["disks"]))
    site.plan.version, site.plan.hosts_since, site.plan.sizes = stored["plan"]
    for station, disk in stored["disks"].items():
        hardware = site.hardware[station]
        hardware.table = dict(disk)
        hardware.commit(migration.migrate(disk, station, "state", done=0))
        hardware.parcels = {label["task"]: Label(**label) for label in stored["belts"][station]}
    return site


def test_the_stored_disks_have_both_kinds_of_entries():
    keys = [key for disk in STORED["set aside"]["disks"].values() for key in disk]
    assert any("/abandoned/" in key for key in keys) and any(key.startswith("aside/") for key in keys)


@pytest.mark.parametrize("written_off_start", [False, True])
@pytest.mark.parametrize("owner_starts", ["with the others", "last"])
@pytest.mark.parametrize("story", STORED)
def test_every_task_of_either_side_can_be_read(story, owner_starts, written_off_start):
    site = migrated_site(story)
    in_service = [station for station in site.inducts if station not in FAR]
    for station in site.inducts if written_off_start else in_service:
        site.at(
            site.now + 10 * (station == LEFT and owner_starts == "last"), lambda at=station: site.start(at)
        )
    site.run(40)

    def read(owner, barcode):
        return in_a_word(site.ask(NEAR, "read", owner, barcode))

    assert read(HOME, "before the cut") == read(NEAR, "near") == read(LEFT, "before the fork") == "cancelled"
    assert read(NEAR, "near and open") == "waiting"
    if story != "written off":
        assert read(LEFT, "far") == "cancelled"
        assert read(LEFT, "far and open") in ("waiting", "unconfirmed")
    for station in in_service:
        assert site.ask(station, "accept_loss").code is StatusCode.OK
        assert site.ask(station, "submit", TaskRequest("new", EJECT)).code is StatusCode.SAVED
    assert not [
        key for station in site.inducts for key in site.hardware[station].table if key.startswith("aside/")
    ]
