"""What version 0.1.0 leaves on the disks. It named no carrier before a loading (bug 361)."""

from contextlib import suppress

import pytest
from msgspec import ValidationError, msgpack

from skerry.migration.from_0_1 import rows_that_named_no_carrier_first
from skerry.migration.old_disk import OldDisk
from skerry.model.ledger_rows import Row, ServiceMode, ServiceState
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, FakeSite
from tests.ledger.no_keepers import keep_no_checkpoints
from tests.ledger.test_saved_retirements import losing_service_states

EARLIER_FIELDS = 18


def migrate_rows(table: dict[str, bytes], station: int) -> dict[str, bytes]:
    rows_that_named_no_carrier_first(disk := OldDisk(station, "state", dict(table)))
    return disk.entries


def upgraded_after_a_pickup_that_no_row_shows() -> FakeSite:
    """The station is down and has lost its disk, and its mirrors have restarted."""
    site = FakeSite(6, late=[0])
    assert site.submit("p") is StatusCode.SAVED
    site.run(2)
    before_the_loading = {mirror: site.hardware[mirror].table for mirror in site.inducts[1:]}
    site.start(0)
    site.run(10, until=lambda: site.handovers)
    assert site.handovers
    site.crash(HOME, "empty")
    for mirror in site.inducts[1:]:
        site.crash(mirror)
        table = site.hardware[mirror].table = before_the_loading[mirror]
        for key, value in table.items():
            with suppress(ValidationError):
                assert not msgpack.decode(value, type=Row).picked
                table[key] = msgpack.encode(msgpack.decode(value)[:EARLIER_FIELDS])
        site.hardware[mirror].commit(migrate_rows(table, mirror))
        site.start(mirror)
    return site


def test_its_parcel_is_not_taken_to_be_on_the_belt(monkeypatch) -> None:
    keep_no_checkpoints(monkeypatch)  # nor did that release
    site = upgraded_after_a_pickup_that_no_row_shows()
    site.start(HOME)
    site.run(3)
    assert site.outcome("p") == "picked_up"
    assert site.ask(HOME, "cancel", "p").code is StatusCode.CONFLICT
    site.run(60)
    assert site.outcome("p") == "delivered"


def test_a_mirror_permits_the_unloading_of_its_parcel() -> None:
    site = upgraded_after_a_pickup_that_no_row_shows()
    site.run(60)
    assert (site.outcome("p", FIRST), site.rejected) == ("delivered", [])


@pytest.mark.parametrize("inducts", [2, 3, 6])
def test_a_station_that_it_drained_takes_no_task_on_a_new_disk(inducts: int) -> None:
    """Bug 576. It kept a station's drain among the service states, and not in the ledger."""
    site = FakeSite(inducts)
    site.run(1)
    site.crash(HOME)
    site.hardware[HOME].commit({f"notice/{HOME}": msgpack.encode(ServiceState(HOME, 1, ServiceMode.DRAINED))})
    site.start(HOME)
    site.run(5)
    with losing_service_states():
        site.restart(HOME, "empty")
        site.run(3)
        assert site.submit("p") is StatusCode.UNAVAILABLE
    site.run(2)
    health = site.get(HOME, "health")
    assert (health.phase, health.drained) == ("serving", True)
