"""What a flat battery excuses and what it doesn't, and the figures of the batteries."""

import json
from pathlib import Path

import pytest
from msgspec.structs import replace

from skerry_testbed.history.events import Battery, Down, Flat, OutcomeRead, Setup, Start, Up
from skerry_testbed.report import conclude
from tests.checker.story import Story

SETUP = Setup("three", 1, "auction", "sim", 3, ["ECS"], t=0)


def test_a_parcel_may_stay_on_the_belt_only_if_no_robot_can_drive_any_more() -> None:
    def story() -> Story:
        return Story().add(SETUP, Flat(0, t=5), Flat(1, t=6)).saved()

    assert story().broken() == {(1, "no outcome")}
    assert story().add(Down(2, "crash", t=7), Up(2, t=190)).broken() == {(1, "no outcome")}
    assert not story().add(Down(2, "crash", t=7)).broken()
    assert not story().add(Flat(2, t=7)).broken()


def test_a_flat_carriers_parcel_needs_an_outcome_but_not_a_hasty_one() -> None:
    def story() -> Story:
        return Story().add(SETUP, *(Flat(robot, t=6) for robot in range(3))).picked_up()

    assert story().broken() == {(1, "no outcome")}
    assert story().add(OutcomeRead("a", "undeliverable", "carrier_lost", 1, t=10)).broken() == {(1, "hasty")}
    assert not story().add(OutcomeRead("a", "undeliverable", "carrier_lost", 1, t=40)).broken()


def test_the_report_gives_the_charge_at_the_warm_up_and_at_the_duration(tmp_path: Path) -> None:
    story = Story().add(SETUP, Flat(0, t=150))
    start = story.events[0]
    assert isinstance(start, Start)
    story.events[0] = replace(start, warmup_s=25, duration_s=100)
    for t, mean, charging in ((0, 0.8, 3), (50, 0.6, 1), (100, 0.5, 2), (160, 0.1, 0)):
        story.add(Battery(mean, mean / 2, charging, flat=int(t > 150), t=t))
    assert conclude(story.save(tmp_path)) == 0
    report = json.loads((tmp_path / "report.json").read_text())
    keys = ("flat_robots", "share_on_chargers", "mean_charge_at_warmup", "mean_charge_at_duration")
    assert [report[key] for key in keys] == pytest.approx([1, 0.5, 0.7, 0.5])
    assert 'alt="Batteries"' in (tmp_path / "report.html").read_text()
