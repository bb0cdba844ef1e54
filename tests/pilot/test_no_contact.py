"""Pilots keep vehicles apart whatever their navigators ask for, and whatever the radio loses."""

from random import Random

import pytest

from skerry.model.safe_speeds import SafeSpeeds
from skerry_testbed.sim.pilots_alone import RADIOS, PilotedFleet
from tests.pilot.wandering import Wanderers, drawn
from tests.world.floors import fleet_setup_of, open_rows


def crowd():
    toml = "fleet.robots = 40\nfleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\n[traffic]\n[scanner]\n"
    return Wanderers(PilotedFleet(fleet_setup_of(open_rows(22, 22), toml), RADIOS["none"]))


def test_vehicles_with_no_radio_never_touch():
    wanderers = crowd()
    assert wanderers.run(120) == []
    assert min(vehicle.driven_m for vehicle in wanderers.fleet.bodies.vehicles) > 10
    assert wanderers.run(60) == []
    assert min(vehicle.driven_m for vehicle in wanderers.fleet.bodies.vehicles) > 20


def test_a_doubled_creep_speed_gives_contacts(monkeypatch):
    safe = SafeSpeeds.creep

    def doubled(speeds, *angle):
        creep = safe(speeds, *angle)
        return creep._replace(limit_m_s=2 * creep.limit_m_s)

    monkeypatch.setattr(SafeSpeeds, "creep", doubled)
    wanderers = crowd()
    assert any(wanderers.run(120) for _ in range(10))


@pytest.mark.full
@pytest.mark.parametrize(("seed", "on_tracks"), [(18, False), (3, True), (29, True), (45, True)])
def test_turns_and_bends_hit_no_vehicle_that_backs_up_or_creeps(seed, on_tracks):
    assert Wanderers(drawn(seed, on_tracks=on_tracks)).run(80) == []


def test_on_tracks_a_turn_in_parts_hits_no_vehicle_that_backs_up():
    assert Wanderers(drawn(1, on_tracks=True)).run(60) == []


@pytest.mark.full
@pytest.mark.parametrize("on_tracks", [False, True], ids=["grids", "tracks"])
def test_no_data_sheet_and_no_floor_lets_vehicles_touch(on_tracks):
    walks = {
        seed: Wanderers(drawn(seed, on_tracks=on_tracks), has_people=seed % 2) for seed in range(1000, 1030)
    }
    assert [seed for seed, walk in walks.items() if walk.run(120)] == []


def test_a_vehicle_that_is_put_down_askew_late_on_a_long_step_turns_as_on_its_nearest_cell():
    wanderers = Wanderers(drawn(100613, on_tracks=True), has_people=True)
    wanderers.rng, wanderers.people = Random(100613), Random(-100613)
    assert wanderers.run(25) == []
