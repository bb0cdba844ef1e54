"""A chute that can't take parcels, for any reason, counts as full until it has been mended."""

import math

import pytest

from skerry.model.node_names import name_of
from skerry.model.vehicle_faults import VehicleFault
from skerry.transfer.hardware import Lift
from tests.induct.chute_site import FAR, MIDDLE, NEAR, ChuteSite
from tests.induct.fake_site import EJECT, FIRST, HOME
from tests.induct.test_fifo_belt import FifoSite
from tests.runtime import transfer_site


def fault_of(site, chute=NEAR):
    status = site.get(FIRST, "chute", chute)
    assert status.full == bool(status.fault)
    return status.fault


def shut_the_gate(site, is_shut=True):
    site.hardware[NEAR].is_clear = lambda: not is_shut
    site.hardware[NEAR].busy_until = math.inf if is_shut else 0.0
    site.call(NEAR)


def cut_the_dock(site):
    site.fate = lambda point: math.inf if point.what == "dock" and NEAR in (point.node, point.to) else 0.0


def test_parcels_go_round_a_gate_that_is_not_clear_until_it_is():
    """Bug 4052."""
    site = ChuteSite()
    site.sort("carried", NEAR, MIDDLE)
    site.run(5)
    shut_the_gate(site)
    site.run(40)
    assert site.went_down("carried") == MIDDLE and fault_of(site).startswith("its gate is not clear")
    site.sort("waits", NEAR)
    site.sort("free", FAR)
    site.run(60)
    assert (site.went_down("free"), site.outcome("waits")) == (FAR, "waiting")
    shut_the_gate(site, False)
    site.run(60)
    assert (site.went_down("waits"), fault_of(site)) == (NEAR, "")


@pytest.mark.parametrize(("is_stopped", "outcome"), [(False, "chute_full"), (True, "waiting")])
def test_such_a_gate_goes_out_of_service_but_not_in_an_emergency_stop(is_stopped, outcome):
    site = ChuteSite()
    site.vehicles[0].halted = is_stopped
    site.vehicles[0].report()
    shut_the_gate(site)
    site.run(30)
    site.sort("p", NEAR)
    site.run(650)
    assert site.outcome("p") == outcome


def test_no_robot_is_loaded_for_a_chute_whose_dock_link_is_dead():
    """Bug 4224."""
    site = ChuteSite(robots=2)
    cut_the_dock(site)
    site.sort("first", NEAR)
    site.run(120)
    site.sort("second", NEAR)
    site.sort("free", FAR)
    site.run(60)
    assert (site.outcome("second"), site.went_down("free")) == ("waiting", FAR)
    assert "Mend its dock link" in fault_of(site)
    site.heal()
    site.run(70)
    assert (site.went_down("first"), site.went_down("second"), fault_of(site)) == (NEAR, NEAR, "")


def test_such_a_chute_is_tried_again_though_no_carrier_waits_there():
    site = ChuteSite()
    cut_the_dock(site)
    site.run(60)
    site.sort("either", NEAR, MIDDLE)
    site.run(40)
    assert site.went_down("either") == MIDDLE and fault_of(site)
    site.heal()
    site.sort("p", NEAR)
    site.run(150)
    assert site.went_down("p") == NEAR


def test_a_chute_that_was_only_down_is_not_blamed_when_it_is_back():
    site = ChuteSite()
    site.run(60)
    site.sort("p", NEAR, MIDDLE)
    site.run(10)
    site.crash(NEAR)
    site.run(30, until=lambda: site.counts["robot_asked_next_door"])
    site.start(NEAR)
    site.run(20)
    assert fault_of(site) == ""


@pytest.mark.parametrize("idle_s", [60, 62, 64, 66, 68])
def test_a_chute_that_was_only_frozen_is_not_blamed_when_it_goes_on(idle_s):
    """Bug 4473."""
    site = ChuteSite()
    site.run(idle_s)
    site.sort("p", NEAR, MIDDLE)
    site.run(12)
    site.pause(NEAR)
    site.run(30, until=lambda: site.counts["robot_asked_next_door"])
    site.resume(NEAR)
    site.run(20)
    assert (site.went_down("p"), fault_of(site)) == (MIDDLE, "")


def site_where_drops_fail(monkeypatch, fails, kind=transfer_site.Site, **more):
    """`fails` is given the robot and the station of each drop."""

    class Vehicle(transfer_site.Vehicle):
        def pursue(self, aim, now):
            self.jammed = isinstance(aim, Lift) and aim.action == "drop" and fails(self.robot, aim.station)
            return super().pursue(aim, now)

    monkeypatch.setattr(transfer_site, "Vehicle", Vehicle)
    return kind(monkeypatch, give_up_s=270.0, withhold_s=60.0, **more)


def robots_faults(site):
    return [vehicle.driver.fault() for vehicle in site.vehicles.values()]


def test_a_blocked_mouth_takes_no_robot_out_of_service_and_is_tried_again(monkeypatch):
    """Bug 4051."""
    blocked = {name_of(EJECT)}
    site = site_where_drops_fail(monkeypatch, lambda robot, station: station in blocked)
    site.submit("P")
    site.submit("Q")
    site.run(300)
    assert robots_faults(site) == [None, None] and fault_of(site, EJECT).startswith("drops fail there")
    blocked.clear()
    assert site.follow("P", "Q", for_s=330) == ["delivered"] * 2


def test_a_mouth_that_stays_blocked_frees_its_robots_in_the_end(monkeypatch):
    site = site_where_drops_fail(monkeypatch, lambda robot, station: station == name_of(EJECT))
    site.submit("P")
    site.submit("Q")
    site.submit("R", EJECT + 1)
    site.run(1000, until=lambda: site.places["R"] == name_of(EJECT + 1))
    assert [site.places[one] for one in "PQR"] == ["reject", "reject", name_of(EJECT + 1)]
    assert robots_faults(site) == [None, None]


def test_a_parcel_whose_drop_has_failed_goes_to_its_other_chute(monkeypatch):
    site = site_where_drops_fail(monkeypatch, lambda robot, station: station == name_of(EJECT), robots=1)
    site.submit("P", ejects=(EJECT, EJECT + 1))
    assert site.follow("P") == ["delivered"] and site.places["P"] == name_of(EJECT + 1)


@pytest.mark.parametrize("chutes", [(EJECT,), (EJECT, EJECT + 1)])
def test_a_broken_lift_is_laid_to_its_robot_and_leaves_the_chute_in_service(monkeypatch, chutes):
    site = site_where_drops_fail(monkeypatch, lambda robot, station: robot == 0, late=[1])
    site.submit("P", ejects=chutes)
    site.run(400)
    assert site.vehicles[0].driver.fault() is VehicleFault.LIFT_GIVEN_UP and fault_of(site, EJECT) == ""
    site.start(1)
    site.submit("Q")
    assert site.follow("Q") == ["delivered"]


@pytest.mark.parametrize("restarts", [False, True])
def test_a_gate_s_time_counts_only_from_the_end_of_an_emergency_stop(restarts):
    """Bug 4470. The gates may open some time after the vehicles can drive."""
    site = ChuteSite()
    site.vehicles[0].halted = True
    site.vehicles[0].report()
    shut_the_gate(site)
    site.run(30)
    site.sort("p", NEAR)
    site.run(650)
    site.vehicles[0].halted = False
    site.vehicles[0].report()
    if restarts:
        site.restart(HOME)
    site.run(60)
    assert site.outcome("p") == "waiting"
    site.run(600)
    assert site.outcome("p") == "chute_full"


def fifo_site_with_a_shut_gate(monkeypatch, *, is_stopped):
    """The stopped robot is at no dock, so only its reports tell of the stop."""
    site = FifoSite(monkeypatch, give_up_s=270.0, withhold_s=60.0, standstill_max_s=300.0)
    if is_stopped:
        site.call(HOME, lambda node, now: setattr(node.telemetry, "stop_reported_at", now + 1000))
    site.hardware[EJECT].driver.is_clear = lambda: False
    site.put_on(["P"])
    return site


def test_a_belt_s_head_is_diverted_for_a_shut_gate(monkeypatch):
    site = fifo_site_with_a_shut_gate(monkeypatch, is_stopped=False)
    site.run(50)
    assert site.read("P") == "chute_full"


def test_an_emergency_stop_puts_that_diversion_off_by_no_more_than_its_limit(monkeypatch):
    """Bug 4470."""
    site = fifo_site_with_a_shut_gate(monkeypatch, is_stopped=True)
    site.run(300)
    assert site.read("P") == "waiting"
    site.run(50)
    assert site.read("P") == "chute_full"


def test_one_robot_s_failed_drop_diverts_no_head(monkeypatch):
    """Bug 4471."""
    site = site_where_drops_fail(monkeypatch, lambda robot, station: robot == 0, kind=FifoSite)
    site.put_on(["P"])
    site.start(0)
    site.run(120, until=lambda: site.nodes[HOME]._chutes.is_blocked(EJECT))
    site.put_on(["Q"])
    site.run(20)
    assert fault_of(site, EJECT).startswith("drops fail there") and site.read("Q") == "waiting"


def test_a_gate_need_not_be_clear_during_a_slow_drop(monkeypatch):
    """Bug 4472."""
    is_slow = True
    site = site_where_drops_fail(monkeypatch, lambda robot, station: is_slow, kind=FifoSite)
    site.put_on(["P"])
    site.start(0)
    site.run(60, until=lambda: site.nodes[EJECT]._unloading.doubts)
    site.hardware[EJECT].driver.is_clear = lambda: not is_slow
    site.put_on(["Q"])
    site.run(50)
    assert (site.places["P"], fault_of(site, EJECT)) == (0, "")
    is_slow = False
    assert site.follow("P", "Q") == ["delivered"] * 2
