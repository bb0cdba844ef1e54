"""Bug 1681. A ledger that has lost its tail can't know that a task which waits in it was never loaded.

The belt here has no scanner, and its list goes back with the ledger.
"""

import pytest

from skerry.model.tasks import StatusCode
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.runtime.drivers.threaded import ThreadedHardware
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, SECOND
from tests.ledger.no_keepers import keep_no_checkpoints
from tests.ledger.test_changed_sites import retire
from tests.ledger.write_offs import read
from tests.runtime.test_transfers import HANDLING_S, Site


def restored_during_a_trip(monkeypatch, stations, disk, **config):
    """The carrier is paused, so it answers no roll call."""
    site = Site(monkeypatch, inducts=stations, late=[0, 1], **config)
    assert site.submit("P") is StatusCode.SAVED
    site.back_up()
    table = site.belt_memory.table
    site.start(0)
    site.run(HANDLING_S + 3)
    assert site.places["P"] == 0
    site.pause(0)
    for station in site.inducts:
        site.crash(station, disk, for_s=0.1)
    site.belt_memory.table = table
    site.start(1)
    site.run(10)
    assert site.get(HOME, "health").phase == "lost"
    return site


def has_picked(site, robot):
    deck = site.vehicles[robot].driver._file.deck
    return bool(deck.lift or deck.used_holds)


@pytest.mark.parametrize(("stations", "disk"), [(1, "old"), (2, "old"), (6, "old")])
def test_a_parcel_on_its_way_gets_no_second_pickup_and_is_delivered(monkeypatch, stations, disk):
    site = restored_during_a_trip(monkeypatch, stations, disk)
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    told = read(site, HOME, "P")
    site.run(10)
    assert not has_picked(site, 1)
    assert told == "unconfirmed"
    site.resume(0)
    site.run(60)
    assert (read(site, HOME, "P"), site.places["P"]) == ("delivered", "eject-0")
    assert site.submit("Q") is StatusCode.SAVED
    assert site.follow("Q") == ["delivered"]


def test_nor_does_one_that_an_empty_ledger_has_adopted_from_the_old_list(monkeypatch):
    """Its carrier's token was lost with the row."""
    site = restored_during_a_trip(monkeypatch, 1, "empty")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(10)
    site.resume(0)
    site.run(60)
    assert (has_picked(site, 1), read(site, HOME, "P"), site.places["P"]) == (False, "unconfirmed", "reject")


@pytest.mark.parametrize("after_s", [0.0, 0.001, 0.002, 0.004, 0.008])
def test_nor_after_a_crash_in_the_acceptance(monkeypatch, after_s):
    site = restored_during_a_trip(monkeypatch, 2, "old")
    site.send(HOME, "accept_loss")
    site.run(after_s)
    site.restart(HOME)
    site.run(10)
    assert read(site, HOME, "P") in ("UNAVAILABLE", "unconfirmed") and not has_picked(site, 1)


def lost_by_its_disks_alone(monkeypatch):
    keep_no_checkpoints(monkeypatch)
    site = Site(monkeypatch, inducts=4, late=[0, 1])
    assert site.submit("P") is StatusCode.SAVED
    site.run(1)
    site.back_up()
    table = site.belt_memory.table
    site.start(0)
    site.run(HANDLING_S + 3)
    site.pause(0)
    for station in site.inducts:
        site.crash(station, "old" if station == site.inducts[1] else "empty", for_s=0.1)
    site.belt_memory.table = table
    site.start(1)
    site.run(10)
    assert site.get(HOME, "health").phase == "lost"
    return site


def test_nor_if_the_loss_shows_only_in_the_disks(monkeypatch):
    site = lost_by_its_disks_alone(monkeypatch)
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(10)
    assert not has_picked(site, 1)


def test_a_parcel_that_may_have_left_is_neither_cancelled_nor_redirected(monkeypatch):
    """Bug 1935."""
    site = lost_by_its_disks_alone(monkeypatch)
    assert site.ask(HOME, "redirect", "P", OTHER_EJECT).code is StatusCode.UNAVAILABLE
    assert site.ask(HOME, "cancel", "P").code is StatusCode.UNAVAILABLE


@pytest.mark.parametrize("reason", ["eject_down", "no_robot"])
def test_nor_is_it_given_up_as_if_it_were_on_the_belt(monkeypatch, reason):
    """Bug 1935."""
    site = restored_during_a_trip(monkeypatch, 2, "old", no_robot_s=60.0, standstill_max_s=30.0)
    site.crash(EJECT if reason == "eject_down" else 1)
    site.run(120)
    assert site.counts["unconfirmed_ledger_damaged"] + site.counts[reason] == 1
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert read(site, HOME, "P") == "unconfirmed"


def test_a_loading_that_the_lost_history_gave_to_another_robot_is_not_resumed(monkeypatch):
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    assert site.submit("P") is StatusCode.SAVED
    site.start(0)
    site.run(5, until=site.hardware[HOME].driver.in_doubt)
    site.pause(0)
    site.back_up()
    table = site.belt_memory.table
    site.run(10)
    site.start(1)
    site.run(20, until=lambda: site.places["P"] == 1)
    assert site.places["P"] == 1
    site.pause(1)
    site.crash(HOME, "old", for_s=0.1)
    site.belt_memory.table = table
    site.resume(0)
    site.run(10)
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(10)
    assert not has_picked(site, 0)


class Scanner(BareStand):
    def __init__(self, site):
        self._site, self._labels, self.is_blind = site, {}, False

    def admit(self, label):
        self._labels[label.task] = label

    def scan(self):
        waiting = (label for task, label in self._labels.items() if self._site.places[task] == "stand")
        return [] if self.is_blind else list(waiting)


def test_a_parcel_that_the_scanner_has_shown_since_the_loss_is_kept_though_one_scan_misses_it(monkeypatch):
    """Bug 1932."""
    scanners = {}
    monkeypatch.setattr(Site, "stand", lambda site, station: scanners.setdefault(station, Scanner(site)))
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    assert site.submit("P") is StatusCode.SAVED
    site.back_up()
    assert site.submit("LOST") is StatusCode.SAVED
    site.crash(HOME, "old", for_s=0.1)
    site.run(10)
    assert site.get(HOME, "health").phase == "lost"
    scanners[HOME].is_blind = True
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    scanners[HOME].is_blind = False
    site.start(0)
    assert site.follow("P", for_s=60) == ["delivered"]


def test_a_scanner_that_has_yet_to_be_read_has_shown_no_parcel(monkeypatch):
    """Bug 1936. The driver's thread takes no turn after the restore."""

    def stand(site, station):
        is_restored = station == HOME and site.places["P"] != "stand"
        return ThreadedHardware(Scanner(site), "belt", clock=lambda: site.now) if is_restored else BareStand()

    monkeypatch.setattr(Site, "stand", stand)
    site = restored_during_a_trip(monkeypatch, 1, "old")
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert read(site, HOME, "P") == "unconfirmed"


@pytest.mark.parametrize("moment", ["before Confirm", "before Go", "Begun", "lifted"])
def test_a_robot_that_was_being_loaded_works_again_once_the_loss_is_accepted(monkeypatch, moment):
    site = Site(monkeypatch, inducts=1, robots=1, late=[0])
    assert site.submit("P") is StatusCode.SAVED
    site.back_up()
    site.once(HOME, moment, lambda site: site.kill(HOME, for_s=0.1, disk="old"))
    site.start(0)
    site.run(60)
    assert site.get(HOME, "health").phase == "lost"
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert site.submit("Q") is StatusCode.SAVED
    assert site.follow("Q", for_s=100) == ["delivered"]
    assert site.read("P") == ("unconfirmed" if site.places["P"] == "stand" else "delivered")


@pytest.mark.parametrize("asked", [FIRST, SECOND])
@pytest.mark.parametrize("after_s", [0, 5])
def test_a_retired_station_s_parcel_on_its_way_does_not_read_waiting_either(monkeypatch, asked, after_s):
    """Bug 1933."""
    site = restored_during_a_trip(monkeypatch, 6, "old")
    site.crash(HOME)
    site.run(5)
    assert retire(site, HOME, FIRST).code is StatusCode.OK
    site.run(after_s)
    assert site.ask(asked, "accept_loss").code is StatusCode.OK
    assert site.read("P", asked) == "unconfirmed"
    site.resume(0)
    assert site.follow("P", for_s=60, at=asked) == ["delivered"]


def test_one_start_on_the_wrong_disk_costs_no_parcel_once_the_right_one_is_back(monkeypatch):
    """Bug 1937."""
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    assert site.submit("P") is StatusCode.SAVED
    site.back_up(HOME)
    last = site.nodes[HOME].requests.stamps.latest
    for disk, phase in (("empty", "lost"), ("old", "serving")):
        site.restart(HOME, disk)
        site.run(10)
        site.nodes[HOME].requests.witness.hear(last)
        read(site, HOME, "P")
        last = site.nodes[HOME].requests.stamps.latest
        assert site.get(HOME, "health").phase == phase
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.start(0)
    assert site.follow("P", for_s=30) == ["delivered"]


def test_a_carrier_that_reaches_its_chute_before_the_acceptance_is_unloaded(monkeypatch):
    site = restored_during_a_trip(monkeypatch, 1, "old")
    site.resume(0)
    site.run(30)
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert (read(site, HOME, "P"), site.places["P"]) == ("delivered", "eject-0")
