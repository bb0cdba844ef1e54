"""A parcel that no pick can move is not given to robot after robot (bug 4051)."""

from msgspec.structs import replace

from skerry.model.task_id import barcode_of
from skerry.transfer.hardware import Lift
from tests.drivers import test_blind_hardware
from tests.induct.fakes import HOME
from tests.known_issues import expect, known_issue
from tests.transfer.tracking_site import TrackingSite


def site_where(monkeypatch, fails, **more):
    """`fails` is given the robot and the barcode of each pick. `site.tried` has those that failed."""

    class Vehicle(test_blind_hardware.Vehicle):
        def pursue(self, aim, now):
            pick = (
                (self.robot, barcode_of(aim.task)) if isinstance(aim, Lift) and aim.action == "pick" else None
            )
            self.jammed = bool(pick and fails(*pick))
            if self.jammed:
                tried.add(pick)
            return replace(super().pursue(aim, now), load_id="")

    tried = set()
    monkeypatch.setattr(test_blind_hardware, "Vehicle", Vehicle)
    site = TrackingSite(monkeypatch, load_sensor=True, give_up_s=270.0, **more)
    site.tried = tried
    return site


def test_it_is_given_up_and_named_once_two_robots_have_failed(monkeypatch):
    site = site_where(monkeypatch, lambda robot, parcel: parcel == "W", robots=3)
    site.submit("W")
    site.submit("P")
    site.run(400, until=lambda: site.has_ended("W"))
    assert (site.follow("P"), len(site.tried)) == (["delivered"], 2)
    assert (site.outcome("W"), site.places["W"]) == ("no_robot", "diverted")
    assert site.get(HOME, "health").fault.startswith("its parcel W was given up")


def test_one_broken_lift_costs_no_parcel(monkeypatch):
    site = site_where(monkeypatch, lambda robot, parcel: robot == 0, robots=2, late=[1])
    site.submit("P")
    site.run(150)
    assert site.get(HOME, "health").fault.startswith("its parcel P could not be picked by robot-0")
    site.start(1)
    assert (site.follow("P"), site.get(HOME, "health").fault) == (["delivered"], "")


def test_the_same_robot_gets_the_other_parcels_first_and_then_tries_again(monkeypatch):
    wedged = {"W"}
    site = site_where(monkeypatch, lambda robot, parcel: parcel in wedged, robots=1)
    site.submit("W")
    site.submit("P")
    site.run(150, until=lambda: site.counts["loading_withdrawn"])
    site.restart(0)
    assert site.follow("P", for_s=40) == ["delivered"]
    wedged.clear()
    assert site.follow("W") == ["delivered"]


@known_issue(4295, "one jammed belt puts every robot out of service")
def test_a_belt_at_which_every_pick_fails_leaves_a_robot_for_the_others(monkeypatch):
    site = site_where(monkeypatch, lambda robot, parcel: True, robots=2)
    for parcel in "ABCDE":
        site.submit(parcel)
    faults = [vehicle.driver.fault for vehicle in site.vehicles.values()]
    site.run(600)
    assert {robot for robot, _ in site.tried} == {0, 1}
    expect(not all(fault() for fault in faults), "both robots have given up")
