"""A loading waits for the ledger, or for its vehicle's word, while its station is cut off or down."""

from functools import partial
from itertools import permutations
from math import inf
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from skerry.induct.service.robot_drains import quorum_size, read_size
from skerry.ledger.quorum import LOST_DISKS_BORNE
from skerry.model.ledger_rows import Row
from skerry.model.node_names import NOBODY
from skerry.model.task_routes import Terms
from skerry.model.tasks import StatusCode
from skerry.transfer.interlock import HOLD_S, Ask, Go
from tests.induct.fake_site import EJECT, FIRST
from tests.induct.fakes import HOME, FakeAuctioneer
from tests.known_issues import expect, known_issue
from tests.ledger.no_keepers import keep_no_checkpoints
from tests.ledger.test_saved_retirements import losing_service_states
from tests.runtime.test_vehicle_on_chassis import INDUCT, LABEL, LOAD, ROBOT, Rig
from tests.runtime.transfer_site import MOMENTS, ONLY_IN_A_LOADING, Memory, Site
from tests.transfer.scripted_vehicles import Vehicles


def cut_as_a_robot_agrees(monkeypatch, **more):
    site = Site(monkeypatch, inducts=6, late=[0, 1], **more)
    site.once(HOME, "Held", lambda site: site.cut.add(HOME))
    site.submit("P")
    site.start(0)
    site.run(10, until=lambda: site.when is None)
    return site


def drain(site, robot):
    site.run(10, until=lambda: site.ask(FIRST, "drain_robot", robot, True).code is StatusCode.OK)
    site.call(robot, lambda node, now: node.drain(True, now))


BEFALLS = {
    "is drained": lambda site: drain(site, 0),
    "is switched off": lambda site: site.crash(0),
    "loses its file": lambda site: (site.crash(0, for_s=1), site.vehicles[0].memory.table.clear()),
}


@pytest.mark.parametrize("restart", [False, True], ids=["", "the station restarts"])
@pytest.mark.parametrize("fate", BEFALLS)
def test_a_station_that_cannot_commit_keeps_no_parcel_for_one_robot(monkeypatch, fate, restart):
    """Bugs 350 and 358."""
    site = cut_as_a_robot_agrees(monkeypatch)
    site.run(5)
    BEFALLS[fate](site)
    if restart:
        site.restart(HOME)
    site.run(20)
    site.cut.clear()
    site.run(10)
    site.start(1)
    assert site.follow("P", for_s=60) == ["delivered"]
    assert fate != "is drained" or not site.vehicles[0].lifted


@pytest.mark.parametrize("cut_s", [0.3, 1.5, 15.5])
def test_a_station_loads_no_robot_that_was_drained_while_it_was_cut_off(monkeypatch, cut_s):
    """Bug 1111. The robot has not heard of its drain either, and comes just as the cut heals."""
    site = Site(monkeypatch, inducts=6, late=[0, 1])
    site.submit("P")
    site.run(3)
    site.cut.add(HOME)
    assert site.ask(FIRST, "drain_robot", 0, True).code is StatusCode.OK
    site.run(cut_s)
    site.cut.clear()
    site.start(0)
    site.run(10)
    site.start(1)
    assert (site.follow("P"), site.vehicles[0].lifted) == (["delivered"], set())


def test_nor_after_a_call_off_though_the_first_news_is_lost(monkeypatch):
    """Bug 1111."""
    site = cut_as_a_robot_agrees(monkeypatch)
    site.run(9)
    assert site.ask(FIRST, "drain_robot", 0, True).code is StatusCode.OK
    site.run(15)
    with losing_service_states():
        site.cut.clear()
        site.run(4)
    site.run(10)
    assert not site.vehicles[0].lifted


@pytest.mark.parametrize("silence", ["cut", "pause"])
def test_an_evacuation_binds_no_parcel_to_a_robot_that_was_never_told_to_lift(monkeypatch, silence):
    """Bug 1162. The mirrors have the carrier, and their answers are lost."""
    site = Site(monkeypatch, inducts=6, sensor=False, robots=1)

    def fall_silent(site):
        site.at(site.now + 0.0005, partial(site.cut.add, HOME))
        if silence == "pause":
            site.at(site.now + 0.0005, partial(site.pause, HOME))

    site.once(HOME, "Held", fall_silent)
    site.submit("P")
    site.run(30)
    assert len(site.ask(FIRST, "evacuate", HOME).in_doubt) == 1
    site.restart(0)
    site.cut.clear()
    site.resume(HOME)
    assert site.follow("P", for_s=60) == ["delivered"]


def test_status_names_a_loading_that_is_stuck(monkeypatch):
    """Bug 1143."""
    site = Site(monkeypatch, robots=1)
    site.once(HOME, "before Go", lambda site: site.kill(0, for_s=20))
    site.submit("P")
    site.run(15)
    assert site.get(HOME, "health").fault == "its loading of P is stuck, and waits for robot-0"
    assert (site.follow("P"), site.get(HOME, "health").fault) == (["delivered"], "")


def test_it_draws_no_robot_away_from_other_stations_with_parcels_that_it_cannot_load(monkeypatch):
    """Bug 381."""
    site = Site(monkeypatch, inducts=6, late=[0, 1])
    site.submit("P")
    site.submit("Q")
    site.cut.add(HOME)
    site.start(0)
    site.run(10)
    assert not site.auctioneers[HOME].ranks
    site.cut.clear()
    assert site.follow("P", "Q") == ["delivered"] * 2


def test_a_station_that_is_paused_before_it_sees_the_commit_loads_no_drained_robot(monkeypatch):
    """Bug 358."""
    site = Site(monkeypatch, inducts=6, late=[0, 1])
    site.once(HOME, "Held", lambda site: site.at(site.now, partial(site.pause, HOME)))
    site.submit("P")
    site.start(0)
    site.run(10)
    drain(site, 0)
    site.resume(HOME)
    site.run(10)
    site.start(1)
    assert (site.follow("P"), site.vehicles[0].lifted) == (["delivered"], set())


@pytest.mark.parametrize("moment", ["Held", *ONLY_IN_A_LOADING])
def test_nor_does_one_that_is_paused_while_it_waits_for_the_vehicle(monkeypatch, moment):
    """Bugs 358 and 507. It wakes in the middle of a step, and finds the answer in its socket."""
    site = Site(monkeypatch, inducts=6, late=[0, 1])

    def pause(site):
        site.pause(HOME)
        site.run(10)
        drain(site, 0)
        site.at(site.now, partial(site.resume, HOME))

    site.once(HOME, moment, pause)
    site.submit("P")
    site.start(0)
    site.run(40)
    site.start(1)
    assert (site.when, site.follow("P"), site.vehicles[0].lifted) == (None, ["delivered"], set())


@pytest.mark.parametrize("robots", [1, 3])
@pytest.mark.parametrize("delay_s", [0.07, 0.3, 0.6, 0.9])
def test_a_slow_dock_link_costs_only_time(monkeypatch, delay_s, robots):
    """Bug 508."""
    site = Site(monkeypatch, robots=robots)
    site.dock_delay_s = delay_s
    for parcel in "PQR":
        site.submit(parcel)
    assert site.follow(*"PQR") == ["delivered"] * 3


def test_so_it_does_for_carriers_that_wait_at_one_chute_together(monkeypatch):
    """Bug 508. The station asks them by turns."""
    site = Site(monkeypatch)
    site.crash(EJECT, for_s=8)
    site.submit("P")
    site.submit("Q")
    site.run(7)
    assert {site.places["P"], site.places["Q"]} == {0, 1}
    site.dock_delay_s = 0.4
    assert site.follow("P", "Q", for_s=30) == ["delivered"] * 2


def test_an_answer_from_a_carriers_earlier_visit_orders_no_unloading(monkeypatch):
    """Bug 541. The robot may have restarted since, and then knows nothing of that hold."""
    site = Site(monkeypatch, robots=1)
    site.submit("P")

    def arrive_again(node, now):
        visit = node._unloading.visits[0]
        node._unloading.end_visit(0, now)
        node._unloading._arrived(0, visit.label, visit.token, now)

    def end_visit(site):
        site.dock_delay_s = 1.7  # for this answer, and then nothing more gets through for a while
        site.at(site.now + 0.001, partial(site.silence, 5))
        site.at(site.now + 0.1, partial(site.call, EJECT, arrive_again))
        site.at(site.now + 3, lambda: ordered.append(dict(site.nodes[EJECT]._unloading.doubts)))
        site.at(site.now + 4, partial(setattr, site, "dock_delay_s", 0.0))

    ordered = []
    site.once(EJECT, "Held", end_visit)
    assert (site.follow("P", for_s=60), ordered) == (["delivered"], [{}])


def test_a_robot_that_is_drained_while_it_is_asked_to_confirm_is_not_loaded(monkeypatch):
    """Bug 543."""
    site = Site(monkeypatch, late=[0, 1])
    site.dock_delay_s = 0.45
    answers = []

    def request(node, now):
        node.requests.drain_robot(0, True, now, answers.append)

    site.once(HOME, "before Confirm", lambda site: site.at(site.now + 0.3, partial(site.call, HOME, request)))
    site.submit("P")
    site.start(0)
    site.run(40)
    assert ([one.code for one in answers], site.vehicles[0].lifted) == ([StatusCode.OK], set())
    site.start(1)
    assert site.follow("P") == ["delivered"]


@pytest.mark.parametrize("robots", [1, 3])
@pytest.mark.parametrize("delay_s", [1.1, 1.25, 1.4])
def test_even_if_its_round_trip_takes_over_two_seconds(monkeypatch, delay_s, robots):
    """Bug 510."""
    site = Site(monkeypatch, robots=robots)
    site.dock_delay_s = delay_s
    site.submit("P")
    assert site.follow("P", for_s=60) == ["delivered"]


@known_issue(510, "a hold and a ticket last only 3 s, on which the safety of a withdrawal rests")
def test_even_if_its_round_trip_takes_over_three_seconds(monkeypatch):
    site = Site(monkeypatch, robots=1)
    site.dock_delay_s = 1.6
    site.submit("P")
    expect(site.follow("P", for_s=60) == ["delivered"], "the parcel was never loaded")


@pytest.mark.parametrize("silent", [1, 2])
def test_robots_that_agree_and_never_confirm_do_not_starve_a_belt(monkeypatch, silent):
    """Bug 509. The auction names them whenever they are candidates."""
    award = FakeAuctioneer.award
    monkeypatch.setattr(FakeAuctioneer, "award", lambda self, ready, now: award(self, sorted(ready), now))
    site = Site(monkeypatch, robots=silent + 1)
    for robot in range(silent):
        site.vehicles[robot].driver.end._confirms = lambda hold: False
    site.submit("P")
    assert site.follow("P", for_s=60) == ["delivered"]


def test_a_parcel_whose_loading_was_called_off_can_be_cancelled(monkeypatch):
    site = cut_as_a_robot_agrees(monkeypatch)
    site.run(5)
    site.crash(0)
    site.cut.clear()
    site.run(10, until=lambda: site.ask(HOME, "cancel", "P").code is StatusCode.OK)
    site.start(0)
    site.run(20)
    assert (site.read("P"), site.status("P").robot) == ("cancelled", None)


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
@pytest.mark.parametrize("moment", MOMENTS)
def test_files_from_before_a_call_off_give_no_second_pickup(monkeypatch, moment, disk):
    """They still list the first robot's loading, and that robot still has its hold."""
    site = cut_as_a_robot_agrees(monkeypatch)
    site.run(1)
    site.back_up(HOME)
    table = site.belt_memory.table
    site.run(4)
    site.crash(0)
    site.cut.clear()

    def restore(site):
        site.at(site.now + 0.5, partial(setattr, site.belt_memory, "table", table))
        site.at(site.now + 1, partial(site.start, 0))
        site.kill(HOME, for_s=2, disk=disk)

    site.once(HOME, moment, restore)
    site.start(1)
    assert site.follow("P") == ["delivered"]
    site.run(30)
    assert site.when is None and sum(len(vehicle.lifted) for vehicle in site.vehicles.values()) == 2


def test_a_ledger_that_is_slower_than_a_hold_still_loads(monkeypatch):
    site = Site(monkeypatch, robots=1)

    def delay(site):
        site.cut_off(for_s=4)
        site.once(HOME, "Held", delay)

    site.once(HOME, "Held", delay)
    site.submit("P")
    assert site.follow("P", for_s=60) == ["delivered"]


def test_so_does_one_of_whose_six_stations_two_are_down(monkeypatch):
    """Bug 440."""
    site = Site(monkeypatch, inducts=6, robots=1)
    for station in site.inducts[-2:]:
        site.crash(station)

    def delay(site):
        site.cut_off(for_s=4)
        site.once(HOME, "Held", delay)

    site.once(HOME, "Held", delay)
    assert site.submit("P") is StatusCode.SAVED
    assert site.follow("P", for_s=120) == ["delivered"]


@pytest.mark.parametrize("stations", range(1, 40))
def test_its_check_meets_every_drain_on_a_disk_that_was_kept(stations):
    shared = read_size(stations) + quorum_size(stations) - stations
    assert shared == min(stations, LOST_DISKS_BORNE + 1)


CHANGES = pytest.mark.parametrize(
    ("request_", "arguments"), [("cancel", ()), ("prioritise", (5,)), ("redirect", (EJECT + 1,))]
)


@pytest.mark.parametrize("vehicle", ["answers", "falls silent"])
def test_a_redirect_during_a_lift_is_made_at_once(monkeypatch, vehicle):
    site = Site(monkeypatch, robots=1)
    site.once(HOME, "Begun", lambda site: vehicle == "answers" or site.silence(10))
    site.submit("P")
    site.run(10, until=lambda: site.when is None)
    asked_at, answer = site.now, site.ask(HOME, "redirect", "P", EJECT + 1)
    assert (answer.code, answer.status.picked_up_at) == (StatusCode.OK, None)
    assert site.now < asked_at + 0.5
    site.restart(HOME)
    site.run(1)
    assert site.ask(HOME, "redirect", "P", EJECT + 1).code is StatusCode.OK
    assert (site.follow("P"), site.status("P").task_request.eject) == (["delivered"], EJECT + 1)


@pytest.mark.parametrize(("request_", "arguments"), [("cancel", ()), ("prioritise", (5,))])
@pytest.mark.parametrize("vehicle", ["answers", "falls silent"])
def test_a_change_during_a_lift_is_refused_at_once(monkeypatch, request_, arguments, vehicle):
    """A lift takes longer than a request may, and after a 503 a client can't trust the 409 that follows."""
    site = Site(monkeypatch, robots=1)
    site.once(HOME, "Begun", lambda site: vehicle == "answers" or site.silence(10))
    site.submit("P")
    site.run(10, until=lambda: site.when is None)
    asked_at, answer = site.now, site.ask(HOME, request_, "P", *arguments)
    assert (answer.code, answer.status.picked_up_at) == (StatusCode.CONFLICT, None)
    assert site.now < asked_at + 0.5 and "being loaded" in answer.detail
    site.restart(HOME)
    site.run(1)
    assert site.ask(HOME, request_, "P", *arguments).code is StatusCode.CONFLICT
    assert (site.follow("P"), site.status("P").task_request.eject) == (["delivered"], EJECT)


@CHANGES
def test_a_change_waits_while_the_loading_can_be_called_off(monkeypatch, request_, arguments):
    """Bug 449. The 503 does not blame the replicas."""
    site = Site(monkeypatch, robots=1, answer_s=0.5)
    site.once(HOME, "Held", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    site.run(10, until=lambda: site.when is None)
    answer = site.ask(HOME, request_, "P", *arguments)
    assert (answer.code, "being loaded" in answer.detail) == (StatusCode.UNAVAILABLE, True)
    site.run(2)
    assert site.ask(HOME, request_, "P", *arguments).code is StatusCode.OK


@CHANGES
def test_a_station_that_is_cut_off_during_a_lift_blames_the_replicas(monkeypatch, request_, arguments):
    site = Site(monkeypatch, robots=1)
    site.once(HOME, "Begun", lambda site: site.silence(inf))
    site.submit("P")
    site.run(10, until=lambda: site.when is None)
    site.cut.update(set(site.inducts) - {HOME})
    site.run(10)
    assert "too few replicas" in site.ask(HOME, request_, "P", *arguments).detail


def test_rows_agree_on_the_carrier_that_came_after_a_call_off():
    first = Row("P", Terms(EJECT), 1, b"", carrier=0, speed_m_s=2.0)
    called_off = replace(first, carrier=NOBODY, speed_m_s=0.0, call_offs=1)
    second = replace(called_off, carrier=1, speed_m_s=1.0)
    assert first.join(called_off) == called_off.join(first) == called_off
    assert {a.join(b).join(c) for a, b, c in permutations((first, called_off, second))} == {second}


def test_a_vehicle_keeps_an_unused_hold_however_many_parcels_it_carries_meanwhile():
    """Bug 350. Its station may be down, and can't call a loading off after a restart."""
    rig = Rig(Memory())
    hold = rig.ask(LOAD).hold
    rig.run(4)
    for number in range(200):
        other = rig.ask(Ask(b"%d" % number, INDUCT, ROBOT, "Q", loading=True)).hold
        rig.tell(Go(b"go", other, LABEL))
        rig.run(2)
        rig.vehicle._file.deck = replace(rig.vehicle._file.deck, positions=())
    assert len(rig.vehicle._file.deck.used_holds) == 64
    answer = rig.tell(Go(b"late", hold, LABEL, "P"))
    assert answer and answer.will_come


@pytest.mark.parametrize("station", ["restarts", "hears nothing"])
def test_a_vehicle_with_no_sensor_on_an_old_file_picks_no_parcel_again(monkeypatch, station):
    """Bug 352. The station doesn't know, or no longer knows, that the lift had begun."""
    site = Site(monkeypatch, sensor=False, robots=1)
    vehicle, tables = site.vehicles[0], []
    site.once(HOME, "before Go", lambda site: (tables.append(vehicle.memory.table), site.deafen(5)))
    site.submit("P")
    site.run(5, until=lambda: site.places["P"] == 0)
    if station == "restarts":
        site.crash(HOME, for_s=2)
    site.crash(0, for_s=2)
    vehicle.memory.table, vehicle.lifted = tables[0], set()
    assert (site.follow("P", for_s=60), site.places["P"], len(vehicle.lifted)) == (
        ["unconfirmed"],
        "reject",
        1,
    )


@pytest.mark.parametrize("inducts", [1, 3, 6])
@pytest.mark.parametrize("moment", ["Held", "before Confirm"])
@pytest.mark.parametrize("away_s", [0.3, 4, inf])
def test_one_that_is_killed_while_its_loading_is_held_loses_no_parcel(monkeypatch, inducts, moment, away_s):
    """Bug 382."""
    site = Site(monkeypatch, inducts=inducts, sensor=False, late=[1])
    site.once(HOME, moment, lambda site: site.kill(site.robot, for_s=away_s))
    site.submit("P")
    site.run(10)
    site.start(1)
    assert (site.when, site.follow("P", for_s=60)) == (None, ["delivered"])


def test_nor_does_one_that_restarts_during_a_longer_hold(monkeypatch):
    """Bug 382. Its hold has lapsed by then, so nothing puts a planned stop off."""
    site = Site(monkeypatch, inducts=6, sensor=False, robots=1, late=[0])
    site.submit("P")
    ledger = site.nodes[HOME]._own.ledger
    ledger.write(replace(ledger.rows[task_of(site)], call_offs=4))
    site.run(1)
    site.once(HOME, "Held", lambda site: site.cut_off(for_s=12))
    site.start(0)
    site.run(10, until=lambda: site.when is None)
    site.run(5)
    site.restart(0)
    assert site.follow("P", for_s=35) == ["delivered"]


def test_a_vehicle_that_has_picked_the_parcel_before_has_no_loading_called_off(monkeypatch):
    """Bug 382. Its station has forgotten that pick, and would give the parcel to another robot."""
    keep_no_checkpoints(monkeypatch)
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    site.submit("P")
    site.back_up(HOME)
    table = site.belt_memory.table
    site.start(0)
    assert site.follow("P") == ["delivered"]
    site.crash(0)
    site.belt_memory.table = table
    site.restart(HOME, "old")
    site.once(HOME, "Held", lambda site: (site.kill(0, for_s=inf), site.at(site.now, partial(site.start, 1))))
    site.start(0)
    site.run(90)
    assert (site.when, site.vehicles[1].lifted) == (None, set())


def test_one_that_is_killed_just_before_its_pick_cannot_say_that_it_has_not_made_it(monkeypatch):
    """Its sound file looks just like one from before a pick whose `Begun` was lost."""
    site = Site(monkeypatch, sensor=False, robots=1)
    site.once(HOME, "before Go", lambda site: site.kill(site.robot, for_s=2))
    site.submit("P")
    assert (site.follow("P", for_s=60), site.places["P"]) == (["unconfirmed"], "stand")


@pytest.mark.parametrize(("inducts", "cut"), [(1, 1), (2, 1), (3, 1), (6, 1), (6, 3)])
def test_a_cable_that_is_pulled_during_a_lift_gives_no_parcel_up(monkeypatch, inducts, cut):
    """Bug 353."""
    site = Site(monkeypatch, inducts=inducts, robots=1, give_up_s=40.0)
    site.robot_config.eject_patience_s = 300.0
    site.once(HOME, "Begun", lambda site: (site.cut.update(range(HOME, HOME + cut)), site.silence(inf)))
    site.submit("P")
    site.run(100)
    assert site.nodes[HOME]._own.ledger.rows[task_of(site)].open
    site.cut.clear()
    site.silent_until = 0.0
    assert site.follow("P") == ["delivered"]


def task_of(site):
    [task] = (task for task, row in site.nodes[HOME]._own.ledger.rows.items() if not row.is_page)
    return task


@pytest.mark.parametrize("inducts", [1, 3])
def test_but_a_doubt_still_ends_if_the_cable_keeps_failing(monkeypatch, inducts):
    site = Site(monkeypatch, inducts=inducts, robots=1)
    site.once(HOME, "Begun", lambda site: site.kill(site.robot, for_s=inf))
    site.submit("P")
    for _ in range(5):
        site.cut.add(HOME)
        site.run(30)
        site.cut.clear()
        site.run(10)
    assert site.read("P") == "unconfirmed"


def test_and_at_a_lone_station_that_never_hears_another(monkeypatch):
    site = Site(monkeypatch, inducts=1, robots=1, standstill_max_s=50.0)
    site.once(HOME, "Begun", lambda site: (site.cut.add(HOME), site.silence(inf)))
    site.submit("P")
    site.run(90)
    assert not site.nodes[HOME]._own.ledger.committed[task_of(site)].open


def drained_in_an_interrupted_loading(monkeypatch, who_knows):
    """The station is killed before its first `Go`, which it can't know once it is back."""
    site = Site(monkeypatch, inducts=6, robots=1, give_up_s=60.0)
    site.once(HOME, "before Go", lambda site: site.kill(HOME, for_s=20))
    site.submit("P")
    site.run(5)
    if who_knows == "the robot":
        site.call(0, lambda node, now: node.drain(True, now))
    else:
        site.nodes[0]._store.heed = lambda *_: False
        site.run(10, until=lambda: site.ask(FIRST, "drain_robot", 0, True).code is StatusCode.OK)
    return site


@pytest.mark.parametrize("who_knows", ["the stations", "the robot"])
def test_a_robot_that_is_drained_while_its_station_is_down_is_not_loaded(monkeypatch, who_knows):
    """Bug 380. No other robot may have that parcel, so its task ends after `give_up_s`."""
    site = drained_in_an_interrupted_loading(monkeypatch, who_knows)
    site.run(90)
    assert (site.read("P"), site.vehicles[0].lifted) == ("unconfirmed", set())


@pytest.mark.parametrize("who_knows", ["the stations", "the robot"])
def test_but_it_comes_back_for_that_parcel_if_its_drain_is_undone_in_time(monkeypatch, who_knows):
    site = drained_in_an_interrupted_loading(monkeypatch, who_knows)
    site.run(40)
    assert site.ask(FIRST, "drain_robot", 0, False).code is StatusCode.OK
    assert site.follow("P") == ["delivered"]


def test_a_robot_that_is_drained_in_its_lift_delivers_that_parcel(monkeypatch):
    site = Site(monkeypatch, inducts=6, robots=1)
    site.once(HOME, "Begun", lambda site: site.kill(HOME, for_s=20))
    site.submit("P")
    site.run(1)
    drain(site, 0)
    assert (site.when, site.follow("P")) == (None, ["delivered"])


def test_a_vehicle_that_knows_of_its_drain_confirms_no_loading_so_another_gets_the_parcel(monkeypatch):
    site = cut_as_a_robot_agrees(monkeypatch)
    site.call(0, lambda node, now: node.drain(True, now))
    site.cut.clear()
    site.run(5)
    site.start(1)
    assert (site.follow("P"), site.vehicles[0].lifted) == (["delivered"], set())


@pytest.mark.parametrize("belt_disk", ["works", "is full"])
@pytest.mark.parametrize("listed", ["as held", "as waiting"])
def test_a_lone_station_on_files_from_before_a_call_off_orders_no_second_pickup(
    monkeypatch, listed, belt_disk
):
    """Bug 425. The first robot still has its hold, and the second remembers the pick."""
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    site.submit("P")
    site.back_up(HOME)
    table, disk = site.belt_memory.table, site.hardware[HOME]
    site.once(HOME, "Held", lambda site: setattr(disk, "failing", "unwritten"))
    site.start(0)
    site.run(10, until=lambda: site.when is None)
    table = site.belt_memory.table if listed == "as held" else table
    site.run(4)
    site.crash(0)
    disk.failing = ""
    site.start(1)
    assert site.follow("P") == ["delivered"]
    site.start(0)
    site.run(5)
    site.belt_memory.table = table
    if belt_disk == "is full":
        site.fail(site.belt_memory, "unwritten")
    site.restart(HOME, "old")
    site.crash(1)
    site.run(60)
    assert not site.vehicles[0].lifted and site.read("P") in ("delivered", "unconfirmed")


def test_a_captured_robot_cannot_take_a_loading_from_the_robot_that_has_made_it():
    """Bug 425. It knows its hold for a parcel whose loading was called off."""
    link = Vehicles()
    belt = link.belt(memory := Memory())
    belt.admit(LABEL)
    assert link.hand_over(belt, LABEL.task, 1)
    link.used = {robot: (belt._name(LABEL.task, robot, 0),) for robot in range(3)}
    assert link.belt(memory).in_doubt() == {LABEL: 1}


@pytest.mark.parametrize("news", ["comes first", "comes late"])
def test_a_robot_that_is_drained_during_a_longer_hold_is_not_loaded(monkeypatch, news):
    """Bug 426. The ledger may commit after a cut before the drain has spread to the station."""
    site = Site(monkeypatch, inducts=6, late=[0, 1])
    site.submit("P")
    ledger = site.nodes[HOME]._own.ledger
    ledger.write(replace(ledger.rows[task_of(site)], call_offs=4))
    site.run(1)
    site.once(HOME, "Held", lambda site: site.cut.add(HOME))
    site.start(0)
    site.run(10, until=lambda: site.when is None)
    drain(site, 0)
    site.run(10)
    if news == "comes late":
        monkeypatch.setattr(site.nodes[HOME]._registry, "on_service_states", lambda *_: None)
    site.cut.clear()
    site.run(10)
    site.start(1)
    assert (site.follow("P"), site.vehicles[0].lifted) == (["delivered"], set())


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("inducts", [2, 3, 6])
def test_a_station_whose_disk_lacks_a_drain_does_not_load_that_robot(monkeypatch, inducts, disk):
    """Bug 575. The robot has not heard of its drain either."""
    site = Site(monkeypatch, inducts=inducts, late=[0, 1])
    assert site.submit("P") is StatusCode.SAVED
    site.back_up(HOME)
    assert site.ask(FIRST, "drain_robot", 0, True).code is StatusCode.OK
    site.run(2)
    with losing_service_states():
        site.restart(HOME, disk)
        site.start(0)
        site.run(10)
        assert not site.vehicles[0].lifted
        assert "pass on the drains" in site.get(HOME, "health").detail
    site.start(1)
    assert (site.follow("P"), site.vehicles[0].lifted) == (["delivered"], set())


@pytest.mark.parametrize(("inducts", "down"), [(4, [1]), (6, [1, 2]), (16, [1, 2, *range(6, 16)])])
def test_after_a_start_it_saves_with_a_commit_quorum_and_loads_with_a_read(monkeypatch, inducts, down):
    site = Site(monkeypatch, inducts=inducts, late=[0, 1])
    site.run(1)
    assert site.ask(FIRST, "drain_robot", 0, True).code is StatusCode.OK
    site.run(2)
    for number in down:
        site.crash(HOME + number)
    site.restart(HOME)
    site.run(5)
    assert site.submit("P") is StatusCode.SAVED
    site.start(1)
    for number in down[inducts - read_size(inducts) :]:
        site.run(5)
        assert not site.vehicles[1].lifted
        site.start(HOME + number)
    assert site.follow("P") == ["delivered"]


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
@pytest.mark.parametrize("fate", ["is drained", "is switched off"])
def test_an_old_belt_file_revives_no_loading_whose_call_off_is_committed(monkeypatch, fate, disk):
    """Bug 427."""
    site = cut_as_a_robot_agrees(monkeypatch)
    site.run(1)
    site.back_up(HOME)
    table = site.belt_memory.table
    site.run(4)
    BEFALLS[fate](site)
    site.run(5)
    site.cut.clear()
    site.run(10)
    site.belt_memory.table = table
    site.restart(HOME, disk)
    site.run(10)
    site.start(1)
    assert (site.follow("P", for_s=60), site.vehicles[0].lifted) == (["delivered"], set())


def test_no_other_robot_fetches_a_parcel_whose_robot_is_kept_at_a_chute_with_another(monkeypatch):
    """Only the first vehicle's word says that it has not lifted this one."""
    site = Site(monkeypatch, late=[1], standstill_max_s=20.0)
    site.robot_config.eject_patience_s = 300.0
    site.once(HOME, "before Go", lambda site: site.silence(HOLD_S + 1))
    site.submit("P")
    site.run(HOLD_S + 0.9)
    site.fetch_from_another_belt("Q")
    site.crash(EJECT, for_s=70)
    site.run(10)
    assert site.places["Q"] == 0 and site.read("P") == "waiting"
    site.start(1)
    assert (site.follow("P"), site.vehicles[1].lifted) == (["unconfirmed"], set())


@pytest.mark.parametrize(
    "then",
    [
        "its robot is drained",
        "the ledger is slow",
        "the belt's disk is full",
    ],
)
def test_a_pickup_that_only_a_vehicles_held_has_shown_is_not_forgotten_again(monkeypatch, then):
    """Bug 560. The carrier was off when the restored station called the roll."""
    keep_no_checkpoints(monkeypatch)
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    site.submit("P")
    site.back_up(HOME)
    table = site.belt_memory.table
    site.start(0)
    assert site.follow("P") == ["delivered"]
    site.crash(0)
    site.belt_memory.table = table
    site.restart(HOME, "old")

    def request(node, now):
        node.requests.drain_robot(0, True, now, lambda answer: None)

    def strike(site):
        if then == "its robot is drained":  # the drain and the carrier are then saved together
            site.hardware[HOME].failing = "unwritten"
            site.at(site.now + 0.5, partial(setattr, site.hardware[HOME], "failing", ""))
        if "drained" in then:
            site.at(site.now, partial(site.call, HOME, request))
        else:
            site.fail(site.hardware[HOME] if then == "the ledger is slow" else site.belt_memory, "unwritten")
        site.at(site.now + 1, partial(site.crash, 0))
        site.at(site.now + 1, partial(site.start, 1))

    site.once(HOME, "Held", strike)
    site.start(0)
    until = site.now + 90
    while site.now < until:
        site.run(0.1)
        told = site.running(1) and site.vehicles[1].driver._file.deck.lift
        assert not told, "a second robot has begun to pick it"
        if 0 in site.hardware[HOME].driver.in_doubt().values():
            assert site.read("P") != "waiting", "the station knows that the parcel has left"
    assert (site.when, site.read("P")) == (None, "delivered")


@pytest.mark.parametrize("inducts", [1, 3, 6])
@pytest.mark.parametrize("moment", ["Held", "before Confirm"])
def test_a_bench_robot_whose_disk_has_filled_confirms_no_loading(monkeypatch, inducts, moment):
    """Bug 382. After its restart it could not say that it never made the pick."""
    site = Site(monkeypatch, inducts=inducts, sensor=False, robots=1)

    def fill(site):
        site.fail(site.vehicles[0].memory, "unwritten")
        site.at(site.now + 5, partial(site.crash, 0, for_s=4))

    site.once(HOME, moment, fill)
    site.submit("P")
    assert (site.follow("P", for_s=60), site.when) == (["delivered"], None)


def test_a_vehicle_syncs_once_however_often_it_is_asked_to_confirm_a_hold():
    """Bug 382. The station repeats its question faster than a slow disk syncs."""
    rig = Rig(memory := Mock(wraps=Memory()))
    for nonce in (b"first", b"after a call-off"):
        hold = rig.ask(replace(LOAD, nonce=nonce, hold=b"its name")).hold
        before = memory.commit.call_count
        assert all(rig.vehicle.end._confirms(hold) for _ in range(40))
        assert memory.commit.call_count == before + 1
        rig.run(HOLD_S + 1)


@pytest.mark.parametrize("sync_s", [2.2, 4.4])
def test_a_vehicle_whose_disk_is_slow_confirms_with_no_further_sync(sync_s):
    """Bug 604. The station would have called the loading off meanwhile, every time."""
    rig = Rig(memory := Mock(wraps=Memory()))
    memory.commit.side_effect = lambda changes: setattr(rig, "now", rig.now + sync_s)
    hold = rig.ask(replace(LOAD, hold=b"its name")).hold
    asked_at = rig.now
    rig.vehicle.step(rig.now)
    assert (rig.vehicle.end._confirms(hold), rig.now) == (True, asked_at)


def test_a_station_on_a_new_disk_loads_no_robot_whose_drain_its_mirrors_have_missed(monkeypatch):
    """Bug 574. It hears of the drain only as the others come back, and their first tries are lost."""
    site = Site(monkeypatch, inducts=8, hosts="abcabcab", late=[0, 1])
    assert site.submit("P") is StatusCode.SAVED
    replicas = site.nodes[HOME]._own.ledger.generation.replicas
    others = [station for station in site.inducts if station not in replicas]
    for mirror in replicas[1:]:
        site.crash(mirror)
    assert site.ask(others[0], "drain_robot", 0, True).code is StatusCode.OK
    for station in others:
        site.crash(station)
    site.restart(HOME, "empty")
    for node in (*replicas[1:], 0):
        site.start(node)
    site.run(30)
    assert not site.vehicles[0].lifted and not site.auctioneers[HOME].ranks
    assert site.submit("Q") is StatusCode.SAVED
    with losing_service_states():
        for station in others:
            site.start(station)
        site.run(10)
    site.start(1)
    assert (site.follow("P", "Q"), site.vehicles[0].lifted) == (["delivered"] * 2, set())


def order_of_pickups(monkeypatch, delay_s):
    site = Site(monkeypatch, berths=2, robots=1, late=[0])
    site.dock_delay_s = delay_s
    for task in "PQR":
        site.submit(task)
        site.run(2.5)
    site.start(0)
    site.run(200)
    assert [site.read(task) for task in "PQR"] == ["delivered"] * 3
    return sorted("PQR", key=lambda task: site.status(task).picked_up_at)


def test_a_slow_dock_link_keeps_the_order_of_parcels(monkeypatch):
    orders = ["".join(order_of_pickups(monkeypatch, delay_s)) for delay_s in (0.8, 0.85, 0.9)]
    expect(set(orders) == {"PQR"}, orders)
