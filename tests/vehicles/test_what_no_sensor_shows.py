"""No wrong answer is given where every sensor is missing or lies."""

import pytest

from tests.induct.fake_site import EJECT
from tests.induct.fakes import HOME
from tests.known_issues import expect
from tests.runtime.transfer_site import Site
from tests.transfer.test_sensors_overrule import lift_in_vain
from tests.transfer.tracking_site import TrackingSite
from tests.vehicles import habits
from tests.vehicles.habits import having
from tests.vehicles.test_habits_on_a_site import forget_everything, site_with


def test_a_vehicle_whose_sensor_and_drop_both_fail_takes_no_second_parcel(monkeypatch):
    site = site_with(monkeypatch, having(habits.AlwaysEmpty), "P")
    site.run(20)
    assert site.agv.aboard
    forget_everything(site)
    objection_to, orders = site.agv.objection_to, []

    def refuse_lifts(order):
        orders.append(order["orderId"][:4])
        return "orderError" if orders[-1] in ("pick", "drop") else objection_to(order)

    site.agv.objection_to = refuse_lifts
    site.submit("Q")
    site.run(150)
    assert "drop" in orders
    expect("pick" not in orders, "it was told to pick with a parcel aboard")


def test_a_pick_of_nothing_is_not_delivered_where_no_sensor_can_tell(monkeypatch):
    lift_in_vain(monkeypatch, "pick")
    site = Site(monkeypatch, sensor=False, robots=1, settings={})
    site.submit("P")
    site.run(120)
    expect(site.outcome("P") != "delivered", "it reads delivered, and is on its belt")


FAULTS = {
    "none": (HOME, "Begun", lambda site: None),
    "the belt never hears the vehicle": (HOME, "Begun", lambda site: site.deafen(20)),
    "only the robot tells of the drop": (EJECT, "lifted", lambda site: site.kill(EJECT, for_s=5)),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_a_parcel_that_falls_off_is_not_delivered_where_only_the_belt_has_a_sensor(monkeypatch, fault):
    """Bug 1122."""
    site = TrackingSite(monkeypatch, settings={})
    site.once(*FAULTS[fault])
    site.submit("P")
    site.run(10, until=lambda: site.outcome("P") == "picked_up")
    assert site.places["P"] == 0
    site.places["P"] = "floor"
    site.run(120)
    assert (site.outcome("P"), site.when) == ("unconfirmed", None)
