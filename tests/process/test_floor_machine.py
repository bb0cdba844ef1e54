"""Solid robots, shared air, batteries and chutes that fill, on several machines of real processes."""

import json
from collections.abc import Callable
from pathlib import Path

import pytest

from skerry.floors.floor import map_text
from skerry.model.node_names import id_of
from skerry_testbed.history import events, read_history
from tests.process.tiny_floor import Command, all_gone, eventually, loopback_hosts

pytestmark = pytest.mark.full

ROWS = [
    "." * 22,
    "....E......E......E...",
    *["." * 22] * 6,
    "......S........S......",
    "." * 22,
    "C" + "." * 21,
]
SCENARIO = """
duration_s = 12
floor.map = "room.map"
fleet = { robots = 6, speed_m_s = [5.0, 5.0], handling_s = 0.3 }
traffic = { sense_s = 0.05, line = 3, tow_s = 1 }
battery = { run_s = 3000, charge_s = 100 }
chutes = { holds = 1, empty_s = [1, 1] }
radio.mac = "csma"
load = [{ per_hour = 2000 }]
fault = [{ at_s = 1, kind = "split", count = 2, for_s = 1 }]
"""


def machines_in(folder: Path, before: str = "") -> Callable[[int], Command]:
    (folder / "room.map").write_text(map_text(ROWS))
    (scenario := folder / "room.toml").write_text(SCENARIO)
    (folder / "key").write_text("a key for this test only")
    options = ("--machines", loopback_hosts(3), "--key-file", folder / "key", "--place")
    return lambda place: Command("run", scenario, folder / f"out-{place}", *options, place, before=before)


def test_a_lost_machines_robots_are_towed_and_come_back_to_the_same_floor(tmp_path: Path) -> None:
    machine = machines_in(tmp_path)
    with machine(0) as floor, machine(1) as survivor:
        with machine(2) as doomed:
            eventually(lambda: floor.ask("control", "GET", "/v1/fleet").json().get("saved", 0) >= 2)
            family = doomed.family()
        eventually(lambda: all_gone(family))
        eventually(lambda: read_history(floor.out / "machine-0").of(events.Tow))
        refusal = survivor.ask("control", "POST", "/v1/faults", {"kind": "split", "count": 2})
        with machine(2) as back:
            assert (floor.finish(), survivor.finish(), back.finish()) == (0, 0, 0)

    assert "machine 0, which holds the floor" in refusal.text
    report, history = json.loads((floor.out / "report.json").read_text()), read_history(floor.out)
    lost = {id_of(name) for name in family if name.startswith("robot-")}
    assert {tow.robot for tow in history.of(events.Tow)} == lost
    assert (report["overlaps"], report["promises"][6]["status"]) == (0, "kept")
    assert [fault.kind for fault in history.of(events.Fault)] == ["split", "crash"]
    drops, back_s = history.of(events.Drop), max(up.t for up in history.of(events.Up))
    assert sorted(drop.task for drop in drops) == sorted(ack.task for ack in history.of(events.Ack))
    assert {drop.robot for drop in drops if drop.t > back_s} & lost
    assert any(chute.full for chute in history.of(events.Chute))
    assert not any(drop.into_full for drop in drops)
    assert history.of(events.Battery)[-1].mean != history.of(events.Battery)[0].mean
    assert sum(traffic.frames_heard for traffic in history.of(events.Traffic))


def test_the_run_ends_with_the_floor_machine(tmp_path: Path) -> None:
    machine = machines_in(tmp_path, "import skerry_testbed.cluster.floor_streams as s; s.PATIENCE_S = 3")
    with machine(1) as one, machine(2) as other:
        with machine(0):
            assert one.endpoints and other.endpoints
        assert (one.finish(), other.finish()) == (3, 3)
    assert "machine 0, which holds the floor, has been out of contact" in one.output + other.output
