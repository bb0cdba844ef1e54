"""Each part of the rule for grown sites is taken out of the real code, and its story must then go wrong."""

import pytest

from skerry.induct.membership.plan_confirmation import PlanConfirmation
from skerry.ledger import environment, generation_proposer
from skerry.ledger.checkpoints import Checkpoints
from skerry.ledger.witnesses import PlanWitnesses
from skerry.site_plan import labelled_disk
from tests.ledger.no_keepers import keep_no_checkpoints, wait_for_no_keepers
from tests.site_plan import test_grown_sites as stories


def the_wait_to_recover_times_out(patch):
    awaited, since = PlanWitnesses.awaited_to_start, {}

    def for_five_seconds(self):
        now = self._wire.now
        return awaited(self) if now <= 0 or now < since.setdefault(self, now) + 5 else []

    patch.setattr(PlanWitnesses, "awaited_to_start", for_five_seconds)
    patch.setattr(Checkpoints, "awaited", ())
    wait_for_no_keepers(patch)


def the_wait_for_eject_stations_times_out(patch):
    """A station waits for them twice: to recover its ledger, and to believe its clients' tokens."""
    step, since = PlanConfirmation.step, {}

    def confirming_after_five_seconds(self, now):
        if now >= since.setdefault(self, now) + 5:
            self.confirm()
        return step(self, now)

    the_wait_to_recover_times_out(patch)
    patch.setattr(PlanConfirmation, "step", confirming_after_five_seconds)


def test_a_wait_that_times_out(monkeypatch):
    the_wait_to_recover_times_out(monkeypatch)
    with pytest.raises(AssertionError, match="it went on alone"):
        stories.test_an_old_disk_waits_for_the_eject_stations_however_long_they_are_silent()


def test_taking_the_word_of_one_eject_station(monkeypatch):
    def any_one(self, awaited=PlanWitnesses.awaited_to_start):
        return awaited(self) if len(self._unheard) == len(self._context.floor.eject_ids) else []

    monkeypatch.setattr(PlanWitnesses, "awaited_to_start", any_one)
    monkeypatch.setattr(Checkpoints, "awaited", ())
    with pytest.raises(AssertionError, match="it went on alone"):
        stories.test_one_eject_station_of_two_that_has_the_old_plan_too_is_no_proof()


def test_asking_the_same_32_every_time(monkeypatch):
    def in_order(self, ask=PlanWitnesses.ask):
        self._unheard = dict.fromkeys(sorted(self._unheard))
        ask(self)

    monkeypatch.setattr(PlanWitnesses, "ask", in_order)
    monkeypatch.setattr("skerry.induct.membership.plan_confirmation._PINGS_AT_ONCE", 0)  # it asks them too
    with pytest.raises(AssertionError, match="it asked too few"):
        stories.test_eject_stations_beyond_the_32nd_are_asked_and_count(monkeypatch)


def test_moving_before_the_eject_stations_know(monkeypatch):
    monkeypatch.setattr(PlanWitnesses, "awaited_to_move", lambda *_: [])
    with pytest.raises(AssertionError, match="it moved"):
        stories.test_a_ledger_stays_until_half_of_the_earlier_eject_stations_know_of_the_growth(1, ())


def test_adopting_a_growth_in_place(monkeypatch):
    keep_no_checkpoints(monkeypatch)
    monkeypatch.setattr(labelled_disk, "needs_restart", lambda *_: False)
    with pytest.raises(AssertionError, match="it went on alone"):
        stories.test_a_station_that_was_wrongly_let_start_stops_answering_when_the_newer_plan_comes()


def test_ballots_that_ignore_the_plans_version(monkeypatch):
    monkeypatch.setattr(generation_proposer, "BALLOTS_A_PLAN", 0)
    monkeypatch.setattr(environment, "BALLOTS_A_PLAN", 0)  # or every generation would seem out of date
    monkeypatch.setattr("skerry.ledger.replica.has_all_upto", lambda *_: True)  # or the rows would come back
    with pytest.raises(AssertionError, match="the true ledger was deleted"):
        stories.test_a_ledger_that_went_on_under_an_old_plan_never_outranks_the_true_one()
