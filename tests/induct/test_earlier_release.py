"""What the release of commit 17072dd leaves on the disks. It named no carrier before a loading (bug 361)."""

from contextlib import suppress

import pytest
from msgspec import ValidationError, msgpack

from skerry.model.ledger_rows import Row, ServiceMode, ServiceState
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST, HOME, FakeSite
from tests.known_issues import expect, known_issue
from tests.ledger.test_saved_retirements import losing_service_states

EARLIER_FIELDS = 18


def upgraded_after_a_pickup_that_no_row_shows() -> FakeSite:
    """The station is down and has lost its disk, and its mirrors have restarted."""
    site = FakeSite(6, late=[0])
    assert site.submit("p") is StatusCode.SAVED
    site.run(2)
    for mirror in site.inducts[1:]:
        site.crash(mirror)
    site.start(0)
    site.run(10, until=lambda: site.handovers)
    assert site.handovers
    site.crash(HOME, "empty")
    for mirror in site.inducts[1:]:
        table = site.hardware[mirror].table
        for key, value in table.items():
            with suppress(ValidationError):
                assert not msgpack.decode(value, type=Row).picked
                table[key] = msgpack.encode(msgpack.decode(value)[:EARLIER_FIELDS])
        start_with_a_belt_that_holds_loadings(site, mirror)
    return site


def start_with_a_belt_that_holds_loadings(site: FakeSite, station: int) -> None:
    site.start(station)
    site.nodes[station]._context.belts_hold_loadings = True


def test_its_parcel_is_not_taken_to_be_on_the_belt() -> None:
    site = upgraded_after_a_pickup_that_no_row_shows()
    start_with_a_belt_that_holds_loadings(site, HOME)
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


@known_issue(386, "its disk would be the same if the undoing had come first")
def test_an_undoing_that_it_acknowledged_by_itself_outranks_an_earlier_drain() -> None:
    site = FakeSite(6)
    site.run(1)
    site.crash(last := site.inducts[-1])  # to the others, a station of the earlier release is silent
    assert site.ask(HOME, "drain_robot", 0, True).code is StatusCode.OK
    site.hardware[last].commit({"notice/0": msgpack.encode(ServiceState(0, 1, ServiceMode.IN_SERVICE))})
    site.start(last)
    site.run(5)
    expect(site.nodes[last].drained_robots() == [], "the robot is still drained")
