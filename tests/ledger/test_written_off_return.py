"""Stations that were written off return amid further faults, and the news comes late or out of order."""

from collections.abc import Callable
from unittest.mock import patch

import pytest

from skerry.induct.membership.take_back import TakeBack
from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.generation_acceptor import Acceptor
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.test_changed_sites import cut, retire
from tests.ledger.test_saved_retirements import losing_service_states
from tests.ledger.write_offs import read

FAR, NEAR = [HOME + number for number in range(4)], HOME + 4
STALE, LEFT = FAR[1], NEAR + 1


def behind_a_cut() -> FakeSite:
    site = FakeSite(6, late=[0])
    assert site.submit("before") is StatusCode.SAVED
    cut(site, FAR)
    return site


def write_off(site: FakeSite) -> None:
    for station in FAR:
        assert retire(site, station, NEAR, accept_loss=True).code is StatusCode.OK
    site.run(10)


def heal(site: FakeSite, at: int = NEAR) -> None:
    site.parted.clear()
    site.run(60)
    assert site.ask(at, "accept_loss").code is StatusCode.OK


def restart_in_turn(site: FakeSite, stations: list[int]) -> None:
    """Each restart takes their ledgers to a later generation."""
    for station in stations * 2:
        site.restart(station)
        site.run(3)


def deaf_at(station: int) -> Callable[..., object]:
    hear = ServiceRegistry.on_service_states
    return lambda registry, *message: registry._me == station or hear(registry, *message)


def cancelled_with_the_written_off(far: list[int]) -> FakeSite:
    """`LEFT` is in service. With a new disk it knows of no retirement, and works with them behind the cut."""
    site = FakeSite(6, robots=0, retention_s=90.0)
    cut(site, far)
    for station in far:
        assert retire(site, station, NEAR, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.parted.clear()
    cut(site, [*far, LEFT])
    site.parted |= {frozenset((LEFT, eject)) for eject in site.floor.eject_ids}
    site.restart(LEFT, "empty")
    restart_in_turn(site, [LEFT])
    site.confirm_plan(LEFT)  # in place of its keepers, which know of the write-off
    assert site.ask(LEFT, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    assert site.ask(LEFT, "cancel", "p").code is StatusCode.OK
    site.run(2)
    site.crash(LEFT)
    return site


def test_stations_that_have_restarted_give_back_their_tasks_and_deliveries() -> None:
    site = behind_a_cut()
    site.start(0)
    site.run(30)
    site.crash(0)
    assert (site.outcome("before"), site.submit("behind")) == ("delivered", StatusCode.SAVED)
    for station in FAR:
        site.crash(station)
    write_off(site)
    site.run(60)
    for station in FAR:
        site.start(station)
    heal(site)
    assert [site.outcome(barcode, NEAR) for barcode in ("before", "behind")] == ["delivered", "unconfirmed"]


def test_an_outcome_comes_back_over_a_lossy_wire_though_every_station_lost_power_just_after_it() -> None:
    """No disk knows it to be committed, so it takes a quorum. Half of that is unheard in each two seconds."""
    site = behind_a_cut()
    write_off(site)
    assert site.ask(HOME, "cancel", "before").code is StatusCode.OK
    for station in FAR:
        site.crash(station)
    site.parted.clear()
    on_offer = TakeBack.on_offer

    def lossy(self, sender, incarnation, offer, now, *, retired):
        if not offer.nonce or (sender + int(now / 2)) % 2:
            on_offer(self, sender, incarnation, offer, now, retired=retired)

    with patch.object(TakeBack, "on_offer", lossy):
        for station in FAR:
            site.start(station)
            site.run(3)
        heal(site)
    assert read(site, NEAR, "before") == "cancelled"


def test_a_station_with_a_later_epoch_that_dies_half_way_keeps_no_saved_task_out() -> None:
    site = FakeSite(6, robots=0)
    site.run(1)
    cut(site, [LEFT])
    assert site.submit("p") is StatusCode.SAVED
    site.run(1)
    site.crash(STALE)
    site.restart(HOME)
    assert site.submit("later") is StatusCode.SAVED
    for station in (*FAR, NEAR):
        assert retire(site, station, LEFT, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.parted.clear()
    site.start(STALE)
    site.run(3)
    for station in {*FAR, NEAR} - {STALE}:
        site.crash(station)
    heal(site, LEFT)
    assert read(site, LEFT, "p") == "unconfirmed"


def test_a_task_is_taken_back_however_long_the_cut_has_lasted() -> None:
    site = FakeSite(6, robots=0, retention_s=20.0)
    assert site.submit("before") is StatusCode.SAVED
    cut(site, FAR)
    assert site.submit("behind") is StatusCode.SAVED
    write_off(site)
    site.run(120)
    site.parted.clear()
    site.run(60)
    assert read(site, NEAR, "behind") == "unconfirmed"


@pytest.mark.parametrize("owner_returns", [True, False])
def test_stations_that_hear_of_the_new_generation_before_their_retirement_keep_their_rows(
    owner_returns: bool,
) -> None:
    """They hear of it from a station that has a new disk, and so doesn't know that they are retired."""
    site = behind_a_cut()
    assert site.submit("behind") is StatusCode.SAVED
    assert site.ask(HOME, "cancel", "behind").code is StatusCode.OK
    site.run(1)
    if not owner_returns:
        site.crash(HOME)
    write_off(site)
    site.parted.clear()
    with losing_service_states():
        site.restart(NEAR + 1, "empty")
    heal(site)
    assert read(site, NEAR, "behind") == "cancelled"


def test_a_new_disk_that_joins_the_written_off_stations_costs_a_station_in_service_no_task() -> None:
    site, owner = FakeSite(6, robots=0), LEFT
    site.run(1)
    cut(site, FAR)
    restart_in_turn(site, FAR)
    write_off(site)
    site.restart(owner)
    assert site.ask(owner, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    assert site.ask(owner, "cancel", "p").code is StatusCode.OK
    site.parted.clear()
    cut(site, [owner])
    site.restart(NEAR, "empty")
    site.run(10)
    site.restart(owner)
    site.parted.clear()
    site.run(60)
    answer = site.ask(owner, "read", owner, "p")
    assert answer.status and answer.status.state == "cancelled", answer


def test_a_ledger_that_has_begun_again_is_not_dropped_for_the_generation_of_a_latecomer() -> None:
    """A station with a new disk hears of that generation before it hears of the retirements."""
    site, far, heir = FakeSite(12, robots=0), [HOME + number for number in range(6)], HOME + 6
    site.run(1)
    restart_in_turn(site, [HOME])
    site.crash(STALE)
    assert (site.submit("p"), site.ask(HOME, "cancel", "p").code) == (201, 200)
    cut(site, far)
    for station in far:
        assert retire(site, station, heir, accept_loss=True).code is StatusCode.OK
    heal(site, heir)
    assert read(site, heir, "p") == "cancelled"
    with losing_service_states():
        site.start(STALE)
        site.restart(heir + 1, "empty")
    site.run(60)
    assert read(site, heir, "p") == "cancelled"


@pytest.mark.parametrize(("stations", "gone", "off_s"), [(12, 6, 600), (9, 5, 1)])
def test_a_ledger_knows_of_its_loss_though_the_only_station_that_had_marked_it_fails(
    stations: int, gone: int, off_s: float
) -> None:
    """The others have heard of its generation, but have not fetched the rows and the header."""
    site, far, heir = FakeSite(stations, robots=0), [HOME + number for number in range(gone)], HOME + gone
    site.run(1)
    site.back_up()
    assert site.submit("p") is StatusCode.SAVED
    cut(site, far)
    for station in far[:-1]:
        assert retire(site, station, heir, accept_loss=True).code is StatusCode.OK
    site.run(10)
    on_install, replicas = Acceptor.on_install, site.nodes[heir + 1]._ledgers.replicas
    with patch.object(Acceptor, "on_install", lambda it, *more: it._owner == HOME or on_install(it, *more)):
        site.send(heir, "retire", far[-1], accept_loss=True)
        site.run(10, until=lambda: far[-1] in site.nodes[heir + 1]._registry.written_off)
        site.parted.clear()
        site.run(10, until=lambda: HOME in replicas and replicas[HOME].is_member)
        site.crash(heir, "old", off_s)
    site.run(90)
    assert read(site, heir + 1, "p") == "unconfirmed"


def test_rows_are_offered_until_the_sequencer_has_heard_of_the_write_off() -> None:
    """With a new disk, it has only the answers to a request of its own, which tell of plain retirements."""
    site = behind_a_cut()
    assert (site.submit("behind"), site.ask(HOME, "cancel", "behind").code) == (201, 200)
    write_off(site)
    assert site.ask(NEAR, "accept_loss").code is StatusCode.OK
    with patch.object(ServiceRegistry, "on_service_states", deaf_at(NEAR)):
        site.restart(NEAR, "empty")
        site.run(5)
        retire(site, HOME, NEAR)
        assert HOME in site.nodes[NEAR]._registry.retired
        site.parted.clear()
        site.run(8)
    site.run(60)
    assert read(site, NEAR, "behind") == "cancelled"


def test_a_task_that_is_taken_back_does_not_replace_one_that_has_been_saved_since() -> None:
    site = cancelled_with_the_written_off(FAR)
    site.parted.clear()
    cut(site, FAR)
    site.restart(LEFT, "empty")  # or it would give the task back itself
    site.run(20)
    saved = site.ask(LEFT, "submit", TaskRequest("p", EJECT))
    assert saved.code is StatusCode.SAVED
    heal(site, LEFT)
    assert site.ask(LEFT, "read", LEFT, "p").status == saved.status
    assert "p" in site.hardware[LEFT].belt


@pytest.mark.parametrize("far", [FAR[:3], FAR])
@pytest.mark.parametrize("they_return", [False, True])
def test_a_station_that_has_kept_its_new_disk_gives_the_task_back_itself(
    far: list[int], they_return: bool
) -> None:
    site = cancelled_with_the_written_off(far)
    for station in far:
        site.crash(station, for_s=1 if they_return else 1000)
    site.start(LEFT)
    site.parted.clear()
    site.run(60)
    answer = site.ask(LEFT, "submit", TaskRequest("p", EJECT))
    assert (answer.code, answer.status.state) == (StatusCode.OK, "cancelled")
    assert site.get(LEFT, "health").phase == "lost"


@pytest.mark.parametrize("stale_was", ["running", "off"])
def test_a_ledger_that_has_taken_all_back_does_not_say_lost_when_the_written_off_restart(
    stale_was: str,
) -> None:
    site = cancelled_with_the_written_off(FAR)
    if stale_was == "off":
        site.crash(STALE)
    site.start(LEFT)
    heal(site, LEFT)
    site.run(site.config.retention_s + 60)
    assert site.get(LEFT, "health").phase == "serving"
    if stale_was == "off":
        site.restart(LEFT)
        site.start(STALE)
    else:
        site.restart(STALE)
    site.run(30)
    assert site.get(LEFT, "health").phase == "serving"
