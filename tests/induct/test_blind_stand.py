"""A stand with no controller stops until a person has named its head. Each pick is checked against that."""

from math import inf

import pytest

from skerry.model.equipment import Equipment
from skerry.model.task_id import barcode_of
from skerry.model.tasks import NO_STAMP, StatusCode
from skerry.runtime.drivers.bare_stand import BareStand
from tests.induct.fake_site import EJECT, FIRST, OTHER_EJECT, on_time
from tests.induct.fakes import HOME
from tests.induct.stand_attendant import stop_of
from tests.runtime.transfer_site import Site
from tests.transfer import tracking_site


class StandSite(Site):
    """`line` has the barcodes that are on the stand, and only a pick or a story takes one off."""

    def __init__(self, monkeypatch, parcels="", **more):
        self.line = []
        more.setdefault("equipment", Equipment(belt="fifo"))
        super().__init__(monkeypatch, late=[0, 1], **more)
        self.put_on(parcels)

    def moment(self, station, name, robot, running):
        if (station, name) == (HOME, "lifted"):
            assert self.vehicles[robot].load == self.line.pop(0), "the pick has got another parcel"
        super().moment(station, name, robot, running)

    def put_on(self, parcels, **more):
        for parcel in parcels:
            assert self.submit(parcel, **more) is StatusCode.SAVED
            self.line.append(parcel)

    def cancel(self, parcels):
        for parcel in parcels:
            assert self.ask(HOME, "cancel", parcel).code is StatusCode.OK

    def say(self, head, stop=None, **more):
        return self.ask(HOME, "name_head", stop or stop_of(self).stop, head, **more)

    def take_off_and_say(self, parcels):
        self.line = [one for one in self.line if one not in parcels]
        assert self.say(next(iter(self.line), None)).code is StatusCode.OK


@pytest.fixture
def stopped(monkeypatch):
    site = StandSite(monkeypatch, "abc")
    site.cancel("a")
    site.start(0)
    site.run(5)
    return site


def test_a_cancelled_head_is_not_picked_for_the_next(stopped):
    """Bug 2003."""
    stopped.run(60)
    assert (stopped.line, stop_of(stopped).after) == (list("abc"), ("a",))
    assert not stopped.auctioneers[HOME].ranks, "its parcels draw robots"
    stopped.take_off_and_say("a")
    assert (stopped.follow(*"bc"), stop_of(stopped)) == (["delivered"] * 2, None)


def test_a_diverted_head_is_not_picked_and_those_behind_it_are_not_diverted_in_the_stop(monkeypatch):
    """Bug 2003."""
    site = StandSite(monkeypatch)
    site.ask(HOME, "drain_chute", EJECT, True)
    site.put_on("ab")
    site.put_on("c", eject=OTHER_EJECT)
    site.start(0)
    assert site.follow(*"abc", for_s=90) == ["chute_full", "waiting", "waiting"]
    site.ask(HOME, "drain_chute", EJECT, False)
    site.take_off_and_say("a")
    assert site.follow(*"bc") == ["delivered"] * 2


def test_each_cancel_stops_the_stand_only_once_the_parcels_ahead_have_left(monkeypatch):
    site = StandSite(monkeypatch, "abcdef")
    site.cancel("bcf")
    assert stop_of(site) is None
    site.start(0)
    for ahead, ended in [("a", "bc"), ("de", "f")]:
        assert site.follow(*ahead) == ["delivered"] * len(ahead)
        site.run(20)
        assert stop_of(site).after == tuple(ended)
        site.take_off_and_say(ended)
    site.put_on("g")
    assert site.follow("g") == ["delivered"]


@pytest.mark.parametrize(
    ("head", "advice"),
    [("a", "a has no task"), ("x", "x has no task"), ("c", "b should be"), (None, "b should be")],
)
def test_a_word_that_skerry_does_not_expect_changes_nothing_and_gets_advice(stopped, head, advice):
    before, answer = stop_of(stopped), stopped.say(head)
    assert (answer.code, answer.status.task_request.barcode) == (StatusCode.CONFLICT, "b")
    assert answer.detail.startswith(advice)
    assert (stopped.follow(*"bc", for_s=20), stop_of(stopped)) == (["waiting"] * 2, before)


def test_the_stand_goes_on_without_a_parcel_that_is_gone_once_that_is_cancelled(stopped):
    stopped.cancel("b")
    stopped.take_off_and_say("ab")
    assert stopped.follow("c") == ["delivered"]


def test_a_barcode_that_has_come_again_has_the_place_of_its_new_attempt(stopped):
    assert stopped.submit("a", attempt=2) is StatusCode.SAVED
    assert stopped.say("a").detail.startswith("b should be")
    stopped.line = list("bca")
    assert stopped.say("b").code is StatusCode.OK
    assert stopped.follow(*"bca") == ["delivered"] * 3


def test_nobody_is_told_to_take_off_a_parcel_that_has_been_submitted_again(monkeypatch):
    """Bug 2300."""
    site = StandSite(monkeypatch, "abc")
    site.cancel("b")
    site.line.remove("b")
    site.put_on("b", attempt=2)
    site.put_on("d")
    site.start(0)
    assert site.follow("a") == ["delivered"]
    site.take_off_and_say(stop_of(site).after)
    assert site.follow(*"cbd") == ["delivered"] * 3


def test_a_parcel_that_is_first_too_early_is_told_its_place(stopped):
    """Bug 2300. If b were only put in front of it, the pick for c would get it."""
    assert stopped.submit("a", attempt=2) is StatusCode.SAVED
    stopped.put_on("d")
    assert stopped.say("a").detail.endswith("a belongs right behind c")


@pytest.mark.parametrize("retention_s", [3600.0, 1.0])
def test_the_second_task_of_a_parcel_that_was_scanned_twice_stops_the_stand(monkeypatch, retention_s):
    """Bug 2301. The pick for that task would get c."""
    site = StandSite(monkeypatch, "ab", retention_s=retention_s)
    assert site.submit("a", attempt=2) is StatusCode.SAVED
    site.put_on("c")
    site.start(0)
    site.run(60, lambda: site.places["a"] == "eject-0")
    site.crash(0, for_s=40)
    site.run(100)
    assert site.say("c").detail.startswith("a should be the head")
    site.cancel("a")
    site.take_off_and_say("")
    assert site.follow("c") == ["delivered"]


def test_a_word_does_not_cover_a_task_that_has_ended_since_the_person_looked(monkeypatch):
    site = StandSite(monkeypatch, "a")
    site.cancel("a")
    site.line, seen = [], stop_of(site).stop
    site.put_on("b")
    site.cancel("b")
    assert site.say(None, seen).code is StatusCode.CONFLICT
    assert stop_of(site).after == ("a", "b")


def test_a_repeated_word_ends_no_later_stop(monkeypatch):
    site = StandSite(monkeypatch, "a")
    site.cancel("a")
    first = stop_of(site).stop
    site.take_off_and_say("a")
    site.put_on("b")
    site.cancel("b")
    answer = site.say(None, first)
    assert (answer.code, stop_of(site).after) == (StatusCode.OK, ("b",))
    assert "has stopped anew" in answer.detail, "bug 2302"


def test_a_late_copy_of_a_word_that_was_refused_changes_nothing(monkeypatch):
    site = StandSite(monkeypatch, "ab")
    site.cancel("a")
    stamp = site.nodes[HOME].requests.stamps.latest
    assert site.say("c", stamp=stamp).code is StatusCode.CONFLICT
    assert [site.say("b", stamp=one).code for one in (stamp, NO_STAMP)] == [StatusCode.STALE] * 2
    assert site.say("b", stamp=site.nodes[HOME].requests.stamps.latest).code is StatusCode.OK


def test_a_stand_that_has_not_stopped_takes_no_word(monkeypatch):
    assert StandSite(monkeypatch, "a").say("a", stop=2**62).code is StatusCode.CONFLICT


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
@pytest.mark.parametrize("cancelled", ["a", "b"])
def test_the_stop_and_the_word_outlast_pruning_and_a_restart(monkeypatch, disk, cancelled):
    def restart():
        site.crash(HOME, disk, for_s=1)
        site.belt_memory.table = site.belt_memory.table if disk == "kept" else {}
        site.run(10)

    site = StandSite(monkeypatch, "abc", retention_s=5.0)
    site.cancel(cancelled)
    site.run(40)
    restart()
    site.start(0)
    site.run(60)
    assert (site.line[0], site.ask(HOME, "read", HOME, cancelled).code) == (cancelled, StatusCode.GONE)
    site.crash(0, for_s=15)
    site.take_off_and_say(cancelled)
    restart()
    assert (site.follow("c"), stop_of(site)) == (["delivered"], None)


def test_neither_a_cancel_nor_a_word_counts_before_it_is_committed(monkeypatch):
    def lose_acknowledgements(point):
        return inf if point.what == "wire" and point.to == HOME else 0.0

    site = StandSite(monkeypatch, "ab")
    site.fate = lose_acknowledgements
    assert (site.ask(HOME, "cancel", "a").code, stop_of(site)) == (StatusCode.UNAVAILABLE, None)
    site.fate = on_time
    site.run(10)
    site.fate = lose_acknowledgements
    assert site.say("b").code is StatusCode.UNAVAILABLE
    assert stop_of(site).after == ("a",)


def test_an_evacuation_stops_the_stand(monkeypatch):
    site = StandSite(monkeypatch, "a", inducts=6)
    site.crash(HOME)
    site.run(30)
    assert any(site.ask(FIRST, "evacuate", HOME).code is StatusCode.OK for _ in range(10))
    site.start(HOME)
    site.run(10)
    assert stop_of(site).after == ("a",)


def test_a_ledger_that_has_lost_its_tasks_stops_the_stand(monkeypatch):
    site = StandSite(monkeypatch, "a")
    site.run(10)
    for station in site.inducts:
        site.crash(station, "empty", for_s=1)
    site.belt_memory.table = {}
    site.run(30)
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.put_on("b")
    site.start(0)
    assert site.follow("b", for_s=30) == ["waiting"]
    site.take_off_and_say("a")
    assert site.follow("b") == ["delivered"]


def test_a_doubt_that_no_row_shows_stops_the_stand(monkeypatch):
    site = StandSite(monkeypatch, "a")
    site.call(HOME, lambda node, now: node._handover.stop_stand())
    site.start(0)
    assert site.follow("a", for_s=30) == ["waiting"]
    site.take_off_and_say("")
    assert site.follow("a") == ["delivered"]


def test_tasks_end_if_nobody_comes(monkeypatch):
    site = StandSite(monkeypatch, "ab", no_robot_s=40.0, standstill_max_s=20.0)
    site.cancel("a")
    site.start(0)
    assert site.follow("b", for_s=55) == ["waiting"]
    assert (site.follow("b", for_s=10), stop_of(site).after) == (["no_robot"], ("a", "b"))


def test_a_word_at_the_last_moment_gives_them_their_whole_wait_again(monkeypatch):
    site = StandSite(monkeypatch, "ab", no_robot_s=40.0, standstill_max_s=20.0)
    site.cancel("a")
    site.run(55)
    site.ask(HOME, "drain_chute", EJECT, True)
    site.take_off_and_say("a")
    site.run(8)
    site.ask(HOME, "drain_chute", EJECT, False)
    site.start(0)
    assert site.follow("b") == ["delivered"]


def test_a_pick_that_no_sensor_has_shown_holds_the_next_until_its_task_has_ended(monkeypatch):
    site = StandSite(monkeypatch, "ab", sensor=False, settings={})
    site.start(0)
    site.start(1)
    assert site.follow(*"ab", for_s=90) == ["unconfirmed", "waiting"]
    assert (site.line, stop_of(site).after) == (["b"], ("a",))


class CountingSite(StandSite):
    """Only its chutes have a sensor."""

    def stand(self, station):
        gate = BareStand()
        if station not in self.inducts:
            gate.has_passed = lambda task: str(self.places[barcode_of(task)]).startswith("eject")
        return gate


def test_a_delivery_shows_such_a_pick_and_the_stand_goes_on_with_nobody(monkeypatch):
    site = CountingSite(monkeypatch, "abc", sensor=False, settings={})
    site.start(0)
    assert (site.follow(*"abc"), stop_of(site)) == (["delivered"] * 3, None)


def test_a_cancel_behind_such_a_pick_is_not_pruned_before_it_has_stopped_the_stand(monkeypatch):
    site = CountingSite(monkeypatch, "abc", sensor=False, settings={}, retention_s=1.0, give_up_s=100.0)
    site.cancel("b")
    site.start(0)
    site.run(60, lambda: site.places["a"] == 0)
    site.run(2)
    site.pause(0)
    site.run(40)
    site.resume(0)
    site.run(60)
    assert (site.places["a"], site.line, bool(stop_of(site))) == ("eject-0", list("bc"), True)


@pytest.mark.parametrize("diverts", [False, True])
def test_a_sensor_spares_the_stop_only_if_the_belt_diverts_too(monkeypatch, diverts):
    monkeypatch.setattr(tracking_site, "ORDERS", ("is_clear", "open", "close", *["divert"] * diverts))
    site = tracking_site.TrackingSite(
        monkeypatch, load_sensor=True, equipment=Equipment(belt="fifo"), late=[0, 1]
    )
    for parcel in "ab":
        site.submit(parcel)
    assert site.ask(HOME, "cancel", "a").code is StatusCode.OK
    site.start(0)
    site.run(60)
    assert (site.read("b"), bool(stop_of(site))) == (("delivered", False) if diverts else ("waiting", True))


def test_a_pick_that_is_cut_short_is_not_repeated_though_no_driver_reports_a_failure(monkeypatch):
    site = StandSite(monkeypatch, "ab")
    site.once(HOME, "Begun", lambda site: site.kill(site.robot, for_s=2))
    site.start(0)
    assert site.follow(*"ab", for_s=20) == ["unconfirmed", "waiting"]
    assert (site.line, stop_of(site).after) == (list("ab"), ("a",))


@pytest.mark.parametrize("step_s", [-3600, 3600])
@pytest.mark.parametrize("comes_again", [False, True])
def test_no_step_of_the_clock_decides_whether_a_barcode_was_scanned_twice(monkeypatch, step_s, comes_again):
    """Bug 4005. A parcel that comes again after its delivery is no reason for a stop."""
    site = StandSite(monkeypatch, "a")
    if not comes_again:
        assert site.submit("a", attempt=2) is StatusCode.SAVED
        site.wall_error_s = step_s
    site.start(0)
    site.run(60, lambda: site.places["a"] == "eject-0")
    site.run(2)
    site.crash(0)
    if comes_again:
        site.wall_error_s = step_s
        site.put_on("a", attempt=2)
    site.run(2)
    assert bool(stop_of(site)) != comes_again
