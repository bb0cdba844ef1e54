"""A bench vehicle senses its load like any other, and its deck's file comes back old."""

from functools import partial

import pytest

from skerry.model.tasks import StatusCode
from skerry.transfer.deck import read_deck
from tests.induct.fake_site import EJECT
from tests.induct.fakes import HOME
from tests.runtime import transfer_site

PATIENCE_S = 30.0


class Site(transfer_site.Site):
    def __init__(self, monkeypatch, **more):
        super().__init__(monkeypatch, robots=1, give_up_s=120.0, **more)
        assert self.robot_config.eject_patience_s == PATIENCE_S

    def context(self, node):
        context = super().context(node)
        context.wall = lambda: self.now + self.wall_error_s
        return context

    def deck_after(self, seconds):
        self.submit("P")
        self.run(seconds)
        return self.vehicles[0].memory.table

    def restore(self, deck):
        self.crash(0, "empty", for_s=1)
        self.vehicles[0].memory.table = deck

    def reject_at_a_dead_chute(self, deck_after_s):
        """Gives an old file, once the robot has rejected the parcel at a chute that is away."""
        self.crash(EJECT)
        old = self.deck_after(deck_after_s)
        self.run(300, until=lambda: self.places["P"] == "reject")
        self.run(0.3)
        return old


@pytest.mark.parametrize("deck_after_s", [0.5, 3, 25], ids=["picking", "driving", "waiting"])
def test_an_old_file_does_not_make_a_rejected_parcel_read_delivered(monkeypatch, deck_after_s):
    """Bug 179."""
    site = Site(monkeypatch)
    site.restore(site.reject_at_a_dead_chute(deck_after_s))
    site.start(EJECT)
    assert (site.follow("P", for_s=200), site.places["P"]) == (["carrier_lost"], "reject")
    site.submit("Q")
    assert site.follow("Q") == ["delivered"]


def test_an_old_file_does_not_make_a_delivered_parcel_read_carrier_lost(monkeypatch):
    """Bug 179. Neither the chute nor the robot remembers the drop."""
    site = Site(monkeypatch)
    site.once(EJECT, "lifted", lambda site: site.crash(EJECT, for_s=60))
    old = site.deck_after(3)
    site.run(30, until=lambda: site.when is None)
    site.restore(old)
    assert (site.follow("P", for_s=200), site.places["P"]) == (["unconfirmed"], "eject-0")


def test_nor_if_the_robot_is_turned_away(monkeypatch):
    """Bug 179."""
    site = Site(monkeypatch)
    site.once(EJECT, "lifted", lambda site: site.crash(EJECT, for_s=2))
    old = site.deck_after(3)
    site.run(30, until=lambda: site.when is None)
    site.crash(0, "empty")
    site.vehicles[0].memory.table = old
    site.run(300, until=lambda: any(row.void for row in site.nodes[HOME]._own.ledger.committed.values()))
    site.start(0)
    site.run(14)
    deck = read_deck(site.vehicles[0].memory)
    assert (deck.labels, deck.rejected) == ([], None)
    assert (site.follow("P", for_s=200), site.places["P"]) == (["unconfirmed"], "eject-0")


def test_nor_does_a_recent_one_whose_robot_shows_the_parcel_and_then_dies(monkeypatch):
    """Bug 278. What it shows to the restarted station is no evidence that the earlier one took nothing."""
    site = Site(monkeypatch)
    site.once(EJECT, "lifted", lambda site: site.crash(EJECT, for_s=2))
    old = site.deck_after(3)
    site.run(30, until=lambda: site.when is None)
    site.restore(old)
    site.cut.add(EJECT)
    site.run(10)
    site.crash(0)
    site.run(4)
    site.cut.clear()
    assert (site.follow("P", for_s=200), site.places["P"]) == (["unconfirmed"], "eject-0")


def test_a_parcel_that_is_too_new_to_have_been_rejected_is_delivered(monkeypatch):
    site = Site(monkeypatch)
    site.deck_after(3)
    site.crash(0, "empty", for_s=PATIENCE_S - 5)
    assert site.follow("P") == ["delivered"]


def test_a_robot_that_restarts_in_a_long_split_of_the_wire_delivers_its_parcel(monkeypatch):
    """Bugs 274 and 279."""
    site = Site(monkeypatch)
    site.deck_after(3)
    site.cut.update(site.inducts)
    site.run(PATIENCE_S + 10)
    site.crash(0, for_s=1)
    site.run(20)
    site.cut.clear()
    assert site.follow("P", for_s=300) == ["delivered"], "it has rejected the parcel"


def test_a_drop_that_has_begun_is_finished_however_late(monkeypatch):
    site = Site(monkeypatch)
    site.once(EJECT, "Begun", lambda site: site.kill(site.robot, for_s=2 * PATIENCE_S))
    site.submit("P")
    assert site.follow("P") == ["delivered"]


def test_a_clock_that_is_set_back_with_the_file_gives_no_false_outcome(monkeypatch):
    """Bug 228."""
    site = Site(monkeypatch)
    site.restore(site.reject_at_a_dead_chute(3))
    site.wall_error_s = 3 - site.now
    site.start(EJECT)
    site.run(60)
    assert site.places["P"] == "reject"
    assert site.outcome("P") != "delivered", "a rejected parcel reads delivered"


def test_a_short_restart_after_a_wait_for_the_chute_costs_no_parcel(monkeypatch):
    """Bug 274."""
    site = Site(monkeypatch)
    site.crash(EJECT, for_s=PATIENCE_S - 4)
    site.deck_after(PATIENCE_S - 5)
    assert site.places["P"] == 0
    site.crash(0, for_s=8)
    assert site.follow("P") == ["delivered"], "the parcel went to a reject lane"


def stall_before_the_drop(site):
    """The chute's station is paused with an unloading that it has ordered, and that has not begun."""

    def stall(site):
        site.silence(1)
        site.at(site.now, partial(site.pause, EJECT))

    site.once(EJECT, "before Go", stall)
    site.submit("P")
    site.run(30, until=lambda: site.when is None)
    return site.vehicles[0].memory.table


def test_a_permit_does_not_keep_a_robot_at_a_dead_chute(monkeypatch):
    """Bug 368. Its wait has nothing to do with pruning, which every restart of the station puts off."""
    site = Site(monkeypatch)
    stall_before_the_drop(site)
    site.crash(EJECT)
    assert (site.follow("P", for_s=250), site.places["P"]) == (["unconfirmed"], "reject")


def test_nor_after_its_ledger_has_been_written_off(monkeypatch):
    """Bug 369. Such a ledger is never pruned."""
    site = Site(monkeypatch, retention_s=20.0)
    stall_before_the_drop(site)
    *dead, last = site.inducts
    for node in (EJECT, *dead):
        site.crash(node)
    site.run(8)
    for node in dead:
        assert site.ask(last, "retire", node, accept_loss=True).code is StatusCode.OK
    assert (site.follow("P", for_s=400, at=last), site.places["P"]) == (["unconfirmed"], "reject")


@pytest.mark.parametrize("back", [0, 1], ids=["agreed", "not yet agreed"])
def test_an_order_from_before_the_reject_unloads_nothing(monkeypatch, back):
    """The order needs no new permit, so it would unload a rejected parcel that an old file brings back."""
    site = Site(monkeypatch)
    agreed = stall_before_the_drop(site)
    old = site.vehicles[0].memory.earlier[-1] if back else agreed
    assert (site.follow("P", for_s=250), site.places["P"]) == (["unconfirmed"], "reject")
    site.restore(old)
    site.run(10)
    site.cut.add(EJECT)  # so that it can't turn the robot away first
    site.resume(EJECT)
    site.run(10)
    site.cut.clear()
    assert site.follow("P", for_s=60) == ["unconfirmed"]
    site.submit("Q")
    assert site.follow("Q") == ["delivered"]


def test_nor_does_a_station_that_was_paused_as_it_was_about_to_use_its_permit(monkeypatch):
    site = Site(monkeypatch)

    def pause_within_the_step(site):
        old = site.vehicles[0].memory.table
        site.pause(EJECT)
        assert (site.follow("P", for_s=250), site.places["P"]) == (["unconfirmed"], "reject")
        site.restore(old)
        site.run(10)
        site.at(site.now, partial(site.resume, EJECT))

    site.once(EJECT, "before Ask", pause_within_the_step)
    site.submit("P")
    site.run(30, until=lambda: site.when is None)
    assert site.follow("P", for_s=60) == ["unconfirmed"]


def test_a_true_receipt_that_comes_after_the_void_corrects_the_outcome(monkeypatch):
    """The chute has stored the receipt, and is away. An old file has the robot reject what it has dropped."""
    site = Site(monkeypatch)
    site.once(EJECT, "Begun", lambda site: site.cut.add(EJECT))
    old = site.deck_after(3)
    site.run(30, until=lambda: site.places["P"] == "eject-0")
    site.run(0.3)
    site.crash(EJECT)
    site.restore(old)
    assert site.follow("P", for_s=250) == ["unconfirmed"]
    assert read_deck(site.vehicles[0].memory).labels == []
    site.cut.clear()
    site.start(EJECT)
    assert site.follow("P") == ["delivered"]


def test_a_robot_that_restarts_after_it_has_agreed_is_unloaded_under_a_new_permit(monkeypatch):
    site = Site(monkeypatch)
    site.once(EJECT, "before Go", lambda site: site.kill(0, for_s=2))
    site.submit("P")
    assert site.follow("P", for_s=20) == ["delivered"]


@pytest.mark.parametrize("moment", ["before Go", "Begun", "lifted"])
@pytest.mark.parametrize("back", [1, 2, 3])
def test_a_drop_that_an_old_file_does_not_know_holds_no_robot_up(monkeypatch, moment, back):
    """Or the robot would wait for as long as the station has its doubt."""
    site = Site(monkeypatch)
    site.once(EJECT, moment, lambda site: site.swap(0, site.vehicles[0].memory, back))
    site.submit("P")
    assert site.follow("P", for_s=300) == ["unconfirmed"]
    site.submit("Q")
    assert site.follow("Q") == ["delivered"]
