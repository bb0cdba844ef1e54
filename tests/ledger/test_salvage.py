"""Four stations of six are written off while they run behind a cut. Then the cut heals."""

from collections.abc import Callable
from unittest.mock import patch

import pytest

from skerry.induct.service.service_registry import ServiceRegistry
from skerry.ledger.generation_acceptor import Acceptor
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.induct.fakes import FakeHardware, PowerCut
from tests.ledger.test_changed_sites import cut, retire
from tests.ledger.test_saved_retirements import losing_service_states

FAR, NEAR = [HOME + number for number in range(4)], HOME + 4
STALE, LEFT = FAR[1], NEAR + 1


def read(site: FakeSite, at: int, barcode: str) -> str:
    answer = site.ask(at, "read", HOME, barcode)
    return answer.status.state.value if answer.status else answer.code.name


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


@pytest.mark.parametrize("acknowledged", ["a task", "a cancel"])
def test_writing_off_stations_that_run_behind_a_cut_loses_nothing_once_it_heals(acknowledged: str) -> None:
    site = behind_a_cut()
    if acknowledged == "a task":
        assert site.submit("behind") is StatusCode.SAVED
    else:
        assert site.ask(HOME, "cancel", "before").code is StatusCode.OK
    write_off(site)
    heal(site)
    barcode, outcome = ("behind", "undeliverable") if acknowledged == "a task" else ("before", "cancelled")
    assert read(site, NEAR, barcode) == outcome


def test_the_stream_tells_of_every_task_that_is_taken_back() -> None:
    site = behind_a_cut()
    write_off(site)
    site.run(60)
    assert site.ask(NEAR, "accept_loss").code is StatusCode.OK
    cursor = site.get(NEAR, "outcomes", 0, 100, induct=HOME).outcomes[-1].cursor
    barcodes = ["before", *(f"p{number}" for number in range(40))]
    for barcode in barcodes:
        assert site.submit(barcode) in (StatusCode.SAVED, StatusCode.OK)
        assert site.ask(HOME, "cancel", barcode).code is StatusCode.OK
    heal(site)
    told = [one.status for one in site.get(NEAR, "outcomes", cursor, 100, induct=HOME).outcomes]
    assert {one.task_request.barcode: one.state.value for one in told} == dict.fromkeys(barcodes, "cancelled")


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


def test_a_cancel_that_was_never_committed_is_not_taken_back() -> None:
    site = behind_a_cut()
    cut(site, [HOME])
    assert site.ask(HOME, "cancel", "before").code is StatusCode.UNAVAILABLE
    write_off(site)
    site.parted = {frozenset((HOME, other)) for other in FAR[1:]}  # or they could still commit it
    site.run(60)
    assert site.outcome("before", NEAR) == "unconfirmed"


def test_a_ledger_that_lost_nothing_takes_nothing_back() -> None:
    site = FakeSite(6, robots=0)
    cut(site, [HOME])
    site.send(HOME, "submit", TaskRequest("unsaved", EJECT))
    assert retire(site, HOME, NEAR).code is StatusCode.OK
    site.run(10)
    heal(site)
    assert read(site, NEAR, "unsaved") == "NOT_FOUND"


def test_a_task_that_was_refused_is_not_revived_from_a_mirror_that_was_off() -> None:
    site = FakeSite(6, robots=0, queue=1)
    cut(site, FAR[:2])
    assert site.submit("refused") is StatusCode.UNAVAILABLE
    site.crash(stale := FAR[1])
    site.parted.clear()
    site.restart(HOME, "empty")
    site.run(5)
    assert (site.submit("saved"), site.submit("refused")) == (201, 429)
    cut(site, FAR)
    write_off(site)
    site.start(stale)
    heal(site)
    assert read(site, NEAR, "refused") == "NOT_FOUND"


def written_off_after_a_refusal() -> FakeSite:
    """Only `STALE`, which is off, has the row of the task that was refused. `LEFT` knows of none of this."""
    site = FakeSite(6, robots=0, queue=1)
    site.run(1)
    cut(site, [LEFT])
    lasting_cut = set(site.parted)
    cut(site, FAR[:2])
    assert site.submit("refused") is StatusCode.UNAVAILABLE
    site.crash(STALE)
    site.parted = lasting_cut
    site.restart(HOME, "empty")
    site.run(5)
    assert (site.submit("saved"), site.submit("refused")) == (201, 429)
    for station in (*FAR, NEAR):
        assert retire(site, station, LEFT, accept_loss=True).code is StatusCode.OK
    return site


@pytest.mark.parametrize("stale_is", ["first", "with the others", "after a restart"])
def test_a_task_that_was_refused_behind_a_cut_is_not_revived(stale_is: str) -> None:
    site = written_off_after_a_refusal()
    if stale_is == "first":
        site.run(10)
        site.parted = {frozenset((one, other)) for one in (STALE, LEFT) for other in site.inducts}
        site.parted.remove(frozenset((STALE, LEFT)))
    elif stale_is == "after a restart":
        heal(site, LEFT)
        site.restart(LEFT)
    site.start(STALE)
    site.run(2 if stale_is == "first" else 0)
    heal(site, LEFT)
    assert [read(site, LEFT, barcode) for barcode in ("refused", "saved")] == ["NOT_FOUND", "undeliverable"]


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
    assert read(site, LEFT, "p") == "undeliverable"


def test_a_task_is_taken_back_however_long_the_cut_has_lasted() -> None:
    site = FakeSite(6, robots=0, retention_s=20.0)
    assert site.submit("before") is StatusCode.SAVED
    cut(site, FAR)
    assert site.submit("behind") is StatusCode.SAVED
    write_off(site)
    site.run(120)
    site.parted.clear()
    site.run(60)
    assert read(site, NEAR, "behind") == "undeliverable"


@pytest.mark.parametrize("stations", [8, 12])
def test_a_ledger_whose_replicas_were_all_written_off_is_taken_back(stations: int) -> None:
    site, far, heir = FakeSite(stations, robots=0), range(HOME, HOME + 6), HOME + 6
    assert site.submit("before") is StatusCode.SAVED
    cut(site, list(far))
    assert (site.submit("behind"), site.ask(HOME, "cancel", "behind").code) == (201, 200)
    for station in far:
        assert retire(site, station, heir, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.parted.clear()
    site.run(60)
    told = [read(site, heir, barcode) for barcode in ("before", "behind", "other")]
    assert told == ["undeliverable", "cancelled", "UNAVAILABLE"]
    assert len(site.get(heir, "outcomes", 0, 9, induct=HOME).outcomes) == 2


def test_a_ledger_that_lives_on_is_not_begun_again_by_an_heir_that_knows_nothing_of_it() -> None:
    site, heir = FakeSite(12, robots=0), HOME + 1
    assert site.submit("p") is StatusCode.SAVED
    site.crash(HOME)
    assert retire(site, HOME, heir, accept_loss=True).code is StatusCode.OK
    site.run(10)
    others = [HOME + number for number in range(2, 7)]
    cut(site, others)
    site.restart(heir, "empty")
    site.start(HOME)
    site.run(20)
    assert site.nodes[heir]._ledgers.replicas[HOME].generation is None
    site.parted.clear()
    site.run(20)
    assert [read(site, heir, barcode) for barcode in ("p", "other")] == ["undeliverable", "NOT_FOUND"]


def test_a_404_says_so_if_the_ledger_has_lost_tasks() -> None:
    site = behind_a_cut()
    assert site.submit("behind") is StatusCode.SAVED
    write_off(site)
    assert read(site, NEAR, "behind") == "UNAVAILABLE"
    assert site.ask(NEAR, "accept_loss").code is StatusCode.OK
    assert "lost" in site.ask(NEAR, "read", HOME, "behind").detail


def test_a_parcel_that_has_had_a_permit_since_is_not_called_lost() -> None:
    site = FakeSite(6, trip_m=60)
    site.submit("p")
    site.run(5)
    site.crash(0)
    cut(site, FAR)
    site.run(400)
    assert site.outcome("p") == "carrier_lost"
    site.parted |= {frozenset((station, EJECT)) for station in FAR}
    site.restart(EJECT, "empty")
    write_off(site)
    with patch.object(FakeHardware, "take", side_effect=PowerCut("kept", for_s=1)):
        site.start(0)
        site.run(200, until=lambda: not site.running(EJECT))
    assert not site.running(EJECT), "the parcel is not in the chute"
    site.crash(0)
    heal(site)
    site.run(400)
    assert site.outcome("p", NEAR) == "unconfirmed"


def test_a_station_in_service_is_not_told_that_its_tasks_ended_with_its_retirement() -> None:
    site, owner = FakeSite(6, robots=0), NEAR + 1
    assert site.ask(owner, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    cut(site, FAR)
    assert retire(site, owner).code is StatusCode.OK
    site.run(60)
    assert site.ask(HOME, "read", owner, "p").status.reason == "induct_retired"
    write_off(site)
    heal(site)
    assert site.ask(owner, "read", owner, "p").status.state == "waiting"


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


def restart_in_turn(site: FakeSite, stations: list[int]) -> None:
    """Each restart takes their ledgers to a later generation."""
    for station in stations * 2:
        site.restart(station)
        site.run(3)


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


def cancelled_with_the_written_off(far: list[int], *, then_open: bool = False) -> FakeSite:
    """`LEFT` is in service. With a new disk it knows of no retirement, and works with them behind the cut."""
    site = FakeSite(6, robots=0, retention_s=90.0)
    cut(site, far)
    for station in far:
        assert retire(site, station, NEAR, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.parted.clear()
    cut(site, [*far, LEFT])
    site.restart(LEFT, "empty")
    restart_in_turn(site, [LEFT])
    assert site.ask(LEFT, "submit", TaskRequest("p", EJECT)).code is StatusCode.SAVED
    assert site.ask(LEFT, "cancel", "p").code is StatusCode.OK
    if then_open:
        assert site.ask(LEFT, "submit", TaskRequest("open", EJECT)).code is StatusCode.SAVED
    site.run(2)
    site.crash(LEFT)
    return site


def test_a_station_in_service_takes_back_the_outcomes_that_it_saved_with_the_written_off() -> None:
    site = cancelled_with_the_written_off(FAR)
    site.start(LEFT)
    heal(site, LEFT)
    told = [one.status for one in site.get(LEFT, "outcomes", 0, 9, induct=LEFT).outcomes]
    assert [(one.task_request.barcode, one.state) for one in told] == [("p", "cancelled")]
    assert site.ask(NEAR, "read", LEFT, "p").status == told[0]
    site.run(site.config.retention_s + 60)
    assert site.ask(LEFT, "read", LEFT, "p").code is StatusCode.GONE
    assert site.ask(LEFT, "submit", TaskRequest("q", EJECT)).code is StatusCode.SAVED, "the horizon is ahead"


def test_and_says_lost_if_they_no_longer_know_what_was_committed() -> None:
    site = cancelled_with_the_written_off(FAR)
    for station in FAR:
        site.crash(station, for_s=1)
    site.parted.clear()
    site.restart(LEFT, "empty")  # or it would give the task back itself
    site.run(60)
    assert (site.ask(LEFT, "read", LEFT, "p").code, site.get(LEFT, "health").phase) == (503, "lost")
    assert site.ask(LEFT, "accept_loss").code is StatusCode.OK
    site.restart(STALE)
    site.run(30)
    assert site.ask(LEFT, "submit", TaskRequest("q", EJECT)).code is StatusCode.SAVED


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
    assert read(site, heir + 1, "p") == "undeliverable"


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


def deaf_at(station: int) -> Callable[..., object]:
    hear = ServiceRegistry.on_service_states
    return lambda registry, *message: registry._me == station or hear(registry, *message)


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


def test_a_task_that_a_new_disk_has_saved_with_three_written_off_stations_is_not_lost() -> None:
    site = cancelled_with_the_written_off(FAR[:3])
    site.start(LEFT)
    site.parted.clear()
    site.run(60)
    answer = site.ask(LEFT, "read", LEFT, "p")
    assert answer.status and answer.status.state == "cancelled", answer
    assert site.get(LEFT, "health").phase == "serving"


def test_and_its_station_says_lost_if_the_three_have_restarted() -> None:
    site = cancelled_with_the_written_off(FAR[:3])
    for station in FAR[:3]:
        site.crash(station, for_s=1)
    site.parted.clear()
    site.restart(LEFT, "empty")  # or it would give the task back itself
    site.run(60)
    assert (site.ask(LEFT, "read", LEFT, "p").code, site.get(LEFT, "health").phase) == (503, "lost")


@pytest.mark.parametrize("far", [FAR[:3], FAR])
@pytest.mark.parametrize("they_return", [False, True])
def test_a_station_that_has_kept_that_disk_gives_the_task_back_itself(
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
    assert site.get(LEFT, "health").phase == "serving"


def three_written_off_with_an_unsaved_row() -> FakeSite:
    site = FakeSite(6, robots=0)
    site.run(1)
    cut(site, FAR[:3])
    assert site.submit("unsaved") is StatusCode.UNAVAILABLE
    for station in FAR[:3]:
        assert retire(site, station, NEAR, accept_loss=True).code is StatusCode.OK
    site.run(10)
    return site


@pytest.mark.parametrize("restarted", [False, True])
def test_a_task_that_a_written_off_station_has_saved_with_a_new_disk_is_not_lost(restarted: bool) -> None:
    site = three_written_off_with_an_unsaved_row()
    site.parted.clear()
    cut(site, [*FAR[:3], LEFT])
    site.restart(LEFT, "empty")
    site.run(10)
    assert site.submit("p") is StatusCode.SAVED
    site.crash(LEFT, "empty", for_s=5)
    for station in FAR[:3] if restarted else ():
        site.crash(station, for_s=1)
    site.parted.clear()
    site.run(60)
    assert read(site, NEAR, "p") == "undeliverable"


def test_three_written_off_stations_that_have_not_gone_on_mark_no_ledger_and_add_no_task() -> None:
    site = three_written_off_with_an_unsaved_row()
    site.parted.clear()
    site.run(60)
    assert read(site, NEAR, "unsaved") == "NOT_FOUND"
    assert not any(one.header.doubt_epoch for one in site.nodes[NEAR]._ledgers.replicas.values())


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


def test_it_does_say_lost_for_another_task_of_the_same_epoch() -> None:
    site = cancelled_with_the_written_off(FAR, then_open=True)
    site.start(LEFT)
    site.parted.clear()
    site.run(60)
    assert site.ask(LEFT, "read", LEFT, "p").status.state == "cancelled"
    assert site.get(LEFT, "health").phase == "lost"


@pytest.mark.parametrize("parcel", ["on the belt", "gone"])
def test_so_it_does_without_the_disk_that_holds_that_task(parcel: str) -> None:
    site = cancelled_with_the_written_off(FAR, then_open=True)
    if parcel == "gone":
        site.hardware[LEFT].parcels.clear()
    site.parted.clear()
    site.restart(LEFT, "empty")  # or it would give the task back itself
    site.run(60)
    assert site.ask(LEFT, "read", LEFT, "p").status.state == "cancelled"
    assert site.get(LEFT, "health").phase == "lost"


def test_with_that_disk_the_task_keeps_its_time() -> None:
    """Bug 540."""
    site = cancelled_with_the_written_off(FAR, then_open=True)
    site.start(LEFT)
    site.parted.clear()
    site.run(60)
    ended, waiting = (site.ask(LEFT, "read", LEFT, barcode).status for barcode in ("p", "open"))
    assert (ended.state, waiting.state, bool(waiting.saved_at)) == ("cancelled", "waiting", True)
