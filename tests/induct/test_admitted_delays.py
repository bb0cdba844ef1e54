"""Cases of bug 1168 that do happen. Each test holds what is still promised in its case."""

import math
from random import Random

from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, FIRST, HOME, FakeSite
from tests.induct.test_overdue import loaded
from tests.ledger.test_zones import give_zones
from tests.runtime.transfer_site import Site
from tests.vehicles import habits
from tests.vehicles.test_habits_on_a_site import site_with


def split(site, side):
    others = {*site.inducts, *site.floor.eject_ids} - {*side}
    site.parted = {frozenset((one, other)) for one in side for other in others}


def test_six_zones_that_split_in_halves_refuse_openly_and_save_again_once_they_are_joined():
    site = FakeSite(6, robots=0)
    give_zones(site, "abcdef")

    def answers():
        return {site.ask(station, "submit", TaskRequest("p", EJECT)).code for station in site.inducts}

    split(site, site.inducts[:3])
    assert answers() == {StatusCode.UNAVAILABLE}
    site.parted.clear()
    site.run(5)
    assert answers() <= {StatusCode.SAVED, StatusCode.OK}


def test_a_lost_carrier_s_parcel_gets_its_outcome_once_its_dead_station_is_retired():
    site = loaded(inducts=6)
    site.run(4)
    site.crash(0)
    site.crash(HOME)
    site.run(600)
    assert site.outcome("p", FIRST) == "picked_up"
    assert site.ask(FIRST, "retire", HOME).code is StatusCode.OK
    site.run(400)
    assert site.outcome("p", FIRST) == "carrier_lost"


def test_a_forgetful_vehicle_that_loses_every_second_order_is_named_and_its_parcel_ends(monkeypatch):
    kind = habits.having(habits.LosesMessages, habits.ForgetsEndedOrders)
    site = site_with(monkeypatch, kind, "P")
    site.config.standstill_max_s = 60.0
    assert site.follow("P", for_s=400) == ["unconfirmed"]
    assert (site.places["P"], site.wired.pilot.fault()) == ("stand", "lifts_untold")


def test_a_chute_whose_return_a_short_cut_hid_was_out_of_reach_for_the_whole_patience():
    site = FakeSite(robots=0)
    site.run(2)
    site.submit("p")
    site.crash(EJECT)
    site.run(250)
    site.cut.add(HOME)
    site.start(EJECT)
    site.run(2)
    site.crash(EJECT)
    site.cut.clear()
    site.run(site.config.give_up_s - 252)
    assert site.outcome("p") == "waiting"
    site.run(300)
    assert site.outcome("p") == "eject_down"


def test_a_site_on_a_slow_and_lossy_wire_starts_within_six_seconds():
    for rng in map(Random, range(10)):

        def fate(point, rng=rng):
            return 0.0 if point.what != "wire" else math.inf if rng.random() < 0.2 else rng.uniform(0, 0.1)

        site = FakeSite(6, robots=0, fate=fate)
        site.run(6)
        assert {site.get(station, "health").phase for station in site.inducts} == {"serving"}


def test_a_parcel_whose_lift_has_ended_unheard_keeps_its_place_only_until_that_is_heard(monkeypatch):
    site = Site(monkeypatch, sensor=False, robots=1, queue=1)

    def strike(_):
        site.silence(15)
        site.fate = lambda point: math.inf if point.what == "dock" and site.now < site.silent_until else 0.0
        site.kill(HOME, for_s=1)

    site.once(HOME, "Begun", strike)
    site.submit("P")
    site.run(10)
    assert (site.places["P"] != "stand", site.submit("Q")) == (True, StatusCode.FULL)
    assert site.follow("P") == ["delivered"] and site.submit("R") is StatusCode.SAVED


def test_the_old_mirrors_answer_every_read_while_a_lost_zone_s_are_replaced():
    site = FakeSite(9, robots=0, queue=1000)
    give_zones(site, "aaabbbccc")
    for number in range(900):
        site.send(HOME, "submit", TaskRequest(f"p{number}", EJECT))
        site.run(0.01)
    old = {HOME, *site.get(HOME, "health").mirrors}
    split(site, site.inducts[6:])
    site.run(5)
    site.fate = lambda point: 0.1 * (point.what == "wire")
    reads = []
    for _ in range(160):
        reads += [(station, site.send(station, "read", HOME, "p1")) for station in site.inducts[:6]]
        site.run(0.2)
    site.run(3)
    assert {answer.code for station, (answer,) in reads if station in old} == {StatusCode.OK}
    assert {answer.code for station, (answer,) in reads if station not in old} == {422, 503, 200}
