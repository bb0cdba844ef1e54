"""A transfer meets a second fault, a stranger or a stolen key. Single faults are in `test_transfers.py`."""

from math import inf
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from skerry.eject import unloading
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.runtime.drivers.bare_stand import BareStand
from skerry.runtime.drivers.vda5050.ids import unknown_lift
from skerry.transfer import InterlockedBelt
from skerry.transfer.deck import Deck
from skerry.transfer.interlock import HOLD_S, Ended, Go, unseal
from tests.induct.fake_site import EJECT, FIRST, OTHER_EJECT, SECOND, on_time
from tests.induct.fakes import HOME
from tests.runtime import transfer_site
from tests.runtime.transfer_site import Site, Socket


def jam(site):
    site.vehicles[site.robot].jammed = True


def revoke(site, robot):
    site.crash(robot)
    for node in site.nodes.values():
        node._context.robots = site.vehicles.keys() - {robot}


@pytest.mark.parametrize("witness", ["lives", "dies"])
def test_a_go_that_outlasts_its_eject_station_gives_a_true_outcome(monkeypatch, witness):
    """The robot shows the parcel to the next incarnation, and only then is it dropped."""
    site = Site(monkeypatch, robots=1)

    def crash(site):
        site.silence(0.01)
        site.at(site.now + 0.001, lambda: site.crash(EJECT, for_s=0.1))
        site.at(site.now + HOLD_S - 0.1, deliver_the_go)
        site.fate = lambda point: inf if point.what == "wire" and point.node == EJECT else 0.0

    def deliver_the_go():
        site.signal(*site.overheard[-1])
        site.at(site.now + 2, lambda: setattr(site, "fate", on_time))
        if witness == "dies":
            site.once(EJECT, "lifted", lambda site: site.kill(site.robot, for_s=inf))

    site.once(EJECT, "before Go", crash)
    site.submit("P")
    said = "delivered" if witness == "lives" else "unconfirmed"
    assert (site.follow("P", for_s=90), site.places["P"]) == ([said], "eject-0")


def test_a_recorded_answer_does_not_keep_a_hold_from_being_renewed(monkeypatch):
    """Bug 118."""
    site, receive, recorded = Site(monkeypatch, robots=1), Socket.receive, []

    def replay_after_each_answer(sock, answer):
        receive(sock, answer)
        said = unseal(answer, site.context(sock.station))[1]
        if isinstance(said, Ended) and sock.station == HOME and not recorded:
            recorded.append(answer)
        if recorded and answer is not recorded[0]:
            receive(sock, recorded[0])

    def drive_off(site):
        site.bidders[site.robot].goal = OTHER_EJECT
        site.vehicles[site.robot].speed_m_s = 1.0
        site.silence(15)

    monkeypatch.setattr(Socket, "receive", replay_after_each_answer)
    site.once(HOME, "before Go", drive_off)
    site.submit("P")
    assert site.follow("P", for_s=90) == ["delivered"]


def test_a_load_that_is_taken_off_a_vehicle_that_died_in_its_drop_is_not_delivered(monkeypatch):
    site = Site(monkeypatch, robots=1)
    site.once(EJECT, "Begun", lambda site: site.kill(site.robot, for_s=5))
    site.submit("P")
    site.run(30, until=lambda: site.when is None)
    site.vehicles[0]._cell, site.places["P"] = site.floor.cell_of(SECOND), "floor"  # towed, and unloaded
    site.vehicles[0]._lift = lambda lift: None  # with VDA 5050, a drop is done once the vehicle is empty
    assert site.follow("P", for_s=90) == ["unconfirmed"]


@pytest.mark.parametrize("station", [HOME, EJECT], ids=["loading", "unloading"])
def test_a_vehicle_without_a_sensor_whose_lift_keeps_failing_leaves_its_berth_too(monkeypatch, station):
    site = Site(monkeypatch, sensor=False)
    site.once(station, "Begun", jam)
    site.submit("P")
    assert site.follow("P", for_s=90) == ["unconfirmed"]
    assert site.vehicles[site.robot].cell != site.floor.cell_of(station)
    site.vehicles[site.robot].jammed = False
    site.restart(site.robot)
    site.submit("Q")
    site.submit("R")
    assert site.follow("Q", "R") == ["delivered"] * 2


def test_a_drop_that_a_vehicle_without_a_sensor_has_given_up_is_never_reported_as_done(monkeypatch):
    site = Site(monkeypatch, sensor=False, robots=1)
    site.once(EJECT, "Begun", jam)
    site.submit("P")
    site.run(90)
    site.vehicles[0].jammed = False
    site.restart(0)
    assert site.follow("P", for_s=120) == ["unconfirmed"]


@pytest.mark.parametrize("station", [HOME, EJECT], ids=["loading", "unloading"])
def test_a_lift_that_was_given_up_is_done_once_the_vehicle_has_been_mended(monkeypatch, station):
    site = Site(monkeypatch, robots=1, give_up_s=120.0)
    site.once(station, "Begun", jam)
    site.submit("P")
    site.run(75)
    assert not site.bidders[0].availability.available
    site.vehicles[0].jammed = False
    site.restart(0)
    assert site.follow("P", for_s=150) == ["delivered"]


def test_a_robot_that_never_lifts_keeps_one_place_on_a_belt_and_only_until_it_is_revoked(monkeypatch):
    """Bug 117."""
    site = Site(monkeypatch, late=[1], queue=2, give_up_s=270.0)
    end = site.vehicles[0].driver.end
    answer = end.answer
    end.answer = lambda station, signal: None if isinstance(signal, Go) else answer(station, signal)
    site.submit("P")
    site.submit("Q")
    site.run(15)
    assert len(site.nodes[HOME]._handover.doubts) == 1 and site.submit("R") is StatusCode.FULL
    revoke(site, 0)
    site.run(5)
    assert site.submit("R") is StatusCode.SAVED
    site.start(1)
    assert site.follow(*"PQ", for_s=20) == ["unconfirmed", "delivered"]
    assert site.follow("R", for_s=20) == ["delivered"]


def test_a_robot_that_fills_a_chute_with_doubts_blocks_it_only_until_it_is_revoked(monkeypatch):
    """Bug 117. It denies each drop to the stand and then reports it, so no ledger asks about the doubts."""
    monkeypatch.setattr(unloading, "_DOUBTS_MAX", 2)
    site = Site(monkeypatch, late=[1])
    site.vehicles[0].denies = [EJECT]
    site.submit("P")
    site.submit("Q")
    assert site.follow("P", "Q") == ["delivered"] * 2
    revoke(site, 0)
    site.start(1)
    site.submit("R")
    assert site.follow("R", for_s=60) == ["delivered"]


def test_a_parcel_that_is_redirected_while_the_belts_file_fails_gets_the_new_label(monkeypatch):
    """Bug 120. The order was written though the write failed, and the station has been killed since."""
    site = Site(monkeypatch, robots=1)

    def fail(site):
        site.belt_memory.failing = "written"
        site.at(site.now + 0.001, lambda: setattr(site.belt_memory, "failing", "unwritten"))

    site.once(HOME, "Held", fail)
    site.submit("P")
    site.run(1)
    assert site.ask(HOME, "redirect", "P", OTHER_EJECT).code is StatusCode.OK
    site.belt_memory.failing = ""
    site.restart(HOME)
    assert (site.follow("P", for_s=90), site.places["P"]) == (["delivered"], "eject-1")


@pytest.mark.parametrize("back", [0, 1], ids=["empty", "old"])
def test_a_loading_that_the_belts_file_has_forgotten_is_still_done(monkeypatch, back):
    """Bug 119."""
    site = Site(monkeypatch, robots=1)
    site.once(HOME, "before Go", lambda site: site.swap(HOME, site.belt_memory, back))
    site.submit("P")
    assert site.follow("P", for_s=60) == ["delivered"]


def test_a_station_learns_the_end_of_a_lift_that_its_belts_file_has_forgotten(monkeypatch):
    """Bug 227. With the chute away, no request for a permit tells it that the parcel has left."""
    site = Site(monkeypatch, robots=1, queue=1)

    def forget(site):
        site.crash(EJECT)
        site.at(site.now + 0.5, site.belt_memory.table.clear)
        site.kill(HOME, for_s=2)

    site.once(HOME, "Begun", forget)
    site.submit("P")
    site.run(10)
    assert (site.read("P"), site.submit("Q", OTHER_EJECT)) == ("picked_up", StatusCode.SAVED)


def test_a_carrier_does_not_take_a_station_for_silent_that_still_orders_its_drop(monkeypatch):
    """Found by the fuzzer: only the interlock's signals were lost, for longer than the robot's patience."""
    site = Site(monkeypatch, robots=1, give_up_s=90.0)
    site.once(EJECT, "before Go", lambda site: site.silence(60))
    site.submit("P")
    assert site.follow("P", for_s=120) == ["delivered"]


def restore(site, table, vehicle_too, disk="kept"):
    """A vehicle that is restarted too forgets its last lift."""
    site.crash(0, disk, for_s=1)
    site.vehicles[0].memory.table = table
    if vehicle_too:
        site.vehicles[0]._last_lift = unknown_lift()


@pytest.mark.parametrize("vehicle_too", [False, True])
@pytest.mark.parametrize("sensor", [True, False])
def test_an_old_deck_file_does_not_make_a_rejected_parcel_read_delivered(monkeypatch, sensor, vehicle_too):
    """Bug 179. The file is from the middle of a drop that was given up."""
    site = Site(monkeypatch, sensor=sensor, robots=1)
    vehicle = site.vehicles[0]
    site.once(EJECT, "Begun", jam)
    site.submit("P")
    site.run(20)
    old = vehicle.memory.table
    site.run(70)
    site.crash(EJECT)
    vehicle.jammed = False
    site.restart(0)
    site.run(300, until=lambda: site.places["P"] == "reject")
    site.run(0.5)
    restore(site, old, vehicle_too)
    site.run(2)
    site.start(EJECT)
    site.run(120)
    assert site.places["P"] == "reject"
    assert site.outcome("P") == "unconfirmed"


@pytest.mark.parametrize("vehicle_too", [False, True])
def test_nor_does_one_from_the_way_to_the_chute(monkeypatch, vehicle_too):
    """Bug 179. With no sensor, the vehicle would drop from an empty deck."""
    site = Site(monkeypatch, sensor=False, robots=1)

    def crash(site):
        site.silence(0.01)
        site.at(site.now + 0.001, lambda: site.crash(EJECT, for_s=60))

    site.once(EJECT, "before Go", crash)
    site.submit("P")
    site.run(5)
    old = site.vehicles[0].memory.table
    site.run(300, until=lambda: site.places["P"] == "reject")
    site.run(0.5)
    restore(site, old, vehicle_too)
    assert site.follow("P", for_s=120) == ["unconfirmed"]


@pytest.mark.parametrize("vehicle_too", [False, True])
def test_an_old_deck_file_does_not_make_a_delivered_parcel_read_carrier_lost(monkeypatch, vehicle_too):
    """Bug 179. With no sensor, the robot would report its second unloading, of nothing, as a reject."""
    site = Site(monkeypatch, sensor=False, robots=1, give_up_s=120.0)
    site.once(EJECT, "lifted", lambda site: site.crash(EJECT, for_s=60))
    site.submit("P")
    site.run(5)
    old = site.vehicles[0].memory.table
    site.run(30, until=lambda: site.when is None)
    site.run(2)
    restore(site, old, vehicle_too, disk="empty")
    assert (site.follow("P", for_s=200), site.places["P"]) == (["unconfirmed"], "eject-0")


@pytest.mark.parametrize("vehicle_too", [False, True])
def test_an_old_deck_file_is_not_believed_because_a_later_load_has_the_same_name(monkeypatch, vehicle_too):
    """Bug 238. The vehicle names its load by a tote, or by a barcode that has come again."""
    site = Site(monkeypatch, robots=1)
    pursue = site.vehicles[0].pursue
    site.vehicles[0].pursue = lambda *args: replace(pose := pursue(*args), load_id="tote" * pose.loaded)
    site.submit("P")
    site.run(5)
    old = site.vehicles[0].memory.table
    site.crash(EJECT, for_s=70)
    assert (site.follow("P", for_s=80), site.places["P"]) == (["unconfirmed"], "reject")
    site.submit("Q", OTHER_EJECT)
    site.run(30, until=lambda: site.places["Q"] == 0)
    restore(site, old, vehicle_too)
    site.run(60)
    assert (site.outcome("P"), site.places["Q"]) == ("unconfirmed", "reject")


def test_a_drop_from_before_a_restart_goes_on_only_if_its_station_still_orders_it(monkeypatch):
    """Bug 179. The file may be old, and the task may have ended since."""
    site = Site(monkeypatch, robots=1)
    site.once(EJECT, "Begun", lambda site: site.kill(EJECT, for_s=inf))
    site.submit("P")
    site.run(30, until=lambda: site.when is None)
    site.restart(0)
    site.run(10)
    assert site.places["P"] == 0
    site.start(EJECT)
    assert site.follow("P") == ["delivered"]


def test_a_vehicle_without_a_sensor_that_has_lost_its_deck_file_gets_no_second_load(monkeypatch):
    site = Site(monkeypatch, sensor=False, robots=1)
    site.submit("P")
    site.run(5)
    restore(site, {}, vehicle_too=False)
    site.submit("Q")
    assert (site.follow("Q"), site.places["P"]) == (["delivered"], "reject")


def test_a_captured_robot_cannot_tell_a_lone_station_that_it_has_parcels_that_it_was_never_offered(
    monkeypatch,
):
    """Bug 233. It has heard their ids on the radio, and could then show their labels at a chute."""
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    site.submit("P")
    site.submit("Q")
    site.start(0)
    site.vehicles[0].memory.failing = "unwritten"  # so it agrees to no loading
    its_own = InterlockedBelt(site.context(0), BareStand(), Mock(), transfer_site.Memory())
    holds = tuple((its_own._name(label.task, 0, 0), True) for label in site.hardware[HOME].scan())
    site.vehicles[0].driver._file.deck = Deck(holds=holds)
    site.restart(HOME)
    site.start(1)
    assert site.follow("P", "Q", for_s=60) == ["delivered"] * 2


def test_a_hold_that_is_asked_for_again_after_a_restart_is_renewed_like_any_other(monkeypatch):
    """Bug 236. Its first answer was lost, so nothing had been ordered. The vehicle has no load sensor."""
    site = Site(monkeypatch, sensor=False, robots=1)

    def restart(site):
        site.deafen(1)
        site.at(site.now + 0.001, lambda: site.crash(0, for_s=2))
        site.once(HOME, "before Go", lambda site: site.silence(HOLD_S + 1))

    site.once(HOME, "Held", restart)
    site.submit("P")
    assert site.follow("P", for_s=60) == ["delivered"]


@pytest.mark.parametrize("moment", ["on the belt", "in doubt"])
def test_an_old_belt_file_brings_no_pruned_task_back(monkeypatch, moment):
    """Bug 351. The barcode has been used again since."""
    site = Site(monkeypatch, robots=1, retention_s=5.0)
    site.submit("P")
    assert site.follow("P") == ["delivered"]
    tables = [table for table in site.belt_memory.earlier if table]
    site.run(40)
    assert site.ask(HOME, "read", HOME, "P").code is StatusCode.GONE
    site.crash(0)
    again = site.ask(HOME, "submit", TaskRequest("P", OTHER_EJECT, attempt=2)).status
    site.crash(HOME, for_s=2)
    site.belt_memory.table = tables[moment == "in doubt"]
    site.run(10)
    assert (site.status("P").task, site.status("P").state) == (again.task, "waiting")
    assert site.submit("Q") is StatusCode.SAVED


def test_a_parcel_that_is_newer_than_all_that_was_pruned_still_shows_that_its_row_was_lost(monkeypatch):
    site = Site(monkeypatch, robots=1, retention_s=5.0)
    site.submit("P")
    site.run(60)
    site.crash(0)
    backups = {node: dict(site.hardware[node].table) for node in site.floor.induct_ids}
    site.submit("Q")
    for node, table in backups.items():
        site.crash(node, for_s=1)
        site.hardware[node].table = table
    site.run(10)
    # It looks the same if the mirrors have been written off, and Q is a later volume's to decide.
    assert (site.read("Q"), site.submit("R")) == ("unconfirmed", StatusCode.UNAVAILABLE)
    assert not site.hardware[HOME].scan() and site.counts["parcel_adopted"] == 1


def push_clear_in_a_later_pick(monkeypatch):
    """The only vehicle agrees to load P, hears no order for it, and dies as it has picked Q elsewhere."""
    site = Site(monkeypatch, robots=1)
    site.once(HOME, "before Go", lambda site: site.unheard.add(HOME))
    site.submit("P")
    site.run(2)
    site.fetch_from_another_belt("Q")
    site.once(HOME, "lifted", lambda site: site.kill(0, for_s=2))
    site.run(15, until=lambda: site.when is None)
    assert (site.places["P"], site.places["Q"]) == ("stand", 0)
    site.vehicles[0]._cell = site.floor.beside(site.floor.cell_of(FIRST))
    return site


def test_a_vehicle_that_is_pushed_clear_in_one_lift_still_does_another_that_it_had_agreed_to(monkeypatch):
    """Bug 301."""
    site = push_clear_in_a_later_pick(monkeypatch)
    assert site.follow("P", for_s=60) == ["delivered"]
    assert site.places["Q"] == "reject"


def test_but_not_a_second_time_if_its_file_from_that_lift_comes_back(monkeypatch):
    site = push_clear_in_a_later_pick(monkeypatch)
    old = site.vehicles[0].memory.table
    site.once(HOME, "Begun", lambda site: site.deafen(1000))
    site.run(60, until=lambda: site.places["P"] == 0)
    assert site.places["P"] == 0
    restore(site, old, vehicle_too=False)
    site.deaf_until = 0.0
    assert site.follow("P", for_s=100) == ["unconfirmed"]  # a second pickup would have raised
