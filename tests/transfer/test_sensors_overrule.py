"""A whole site on virtual time, in which a chassis says that it has finished a lift that moved nothing."""

import pytest

from skerry.runtime.drivers.bare_stand import BareStand
from tests.runtime import transfer_site
from tests.runtime.transfer_site import Site


class SensingSite(Site):
    """Its chutes have sensors, which see the parcel `lag_s` after it has left the vehicle."""

    lag_s = 0.0

    def stand(self, station):
        gate, left_at = BareStand(), {}

        def has_passed(task):
            if str(self.places["P"]).startswith("eject"):
                left_at.setdefault(task, self.now)
            return task in left_at and self.now >= left_at[task] + self.lag_s

        if station not in self.inducts:
            gate.has_passed = has_passed
        return gate


def lift_in_vain(monkeypatch, action):
    lift = transfer_site.Vehicle._lift
    monkeypatch.setattr(
        transfer_site.Vehicle, "_lift", lambda self, aim: aim.action == action or lift(self, aim)
    )


def outcome(site, for_s):
    """Each read on the way is checked against where the parcel is."""
    site.submit("P")
    return site.follow("P", for_s=for_s)[0]


@pytest.mark.parametrize("action", ["pick", "drop"])
def test_the_load_sensor_overrules_the_chassis(action, monkeypatch):
    lift_in_vain(monkeypatch, action)
    assert outcome(Site(monkeypatch, sensor=True, robots=1), 200) == "unconfirmed"


def test_the_chutes_sensor_overrules_the_robots_report_and_lets_the_robot_go(monkeypatch):
    lift_in_vain(monkeypatch, "drop")
    site = SensingSite(monkeypatch, sensor=False, robots=1)
    assert outcome(site, 25) == "picked_up"
    assert not site.nodes[0]._drop_reporter.has_report
    assert site.follow("P", for_s=100) == ["unconfirmed"]


@pytest.mark.parametrize("lag_s", [0.0, 2.0, 20.0, 90.0])
def test_a_parcel_that_the_chutes_sensor_sees_late_is_delivered(lag_s, monkeypatch):
    site = SensingSite(monkeypatch, sensor=False, robots=1)
    site.lag_s = lag_s
    assert outcome(site, 200) == "delivered"
    assert site.now > lag_s
