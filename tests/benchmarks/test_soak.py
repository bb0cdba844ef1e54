"""The soak's judge on virtual time, where minutes are cheap. Each leak that is planted must be named."""

import gc
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from benchmarks.soak import DIGESTS, HANDED_OVER, PAGES, TOMBSTONE_PAGES, Soak
from skerry.eject.receipt_store import ReceiptStore
from skerry.induct.saving.refusals import Refusals
from skerry.ledger.sequencer import Sequencer
from skerry.model.ports import NodeContext
from skerry.robot import RobotNode
from skerry.strategies import DEFAULT, STRATEGIES
from skerry_testbed.checker import Evidence, judge
from skerry_testbed.checker.metrics.allocation import ParcelMetrics, parcel_metrics
from skerry_testbed.history import History, MemoryWriter, events
from skerry_testbed.process.memory_sampler import tables
from skerry_testbed.sim.simulation import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import read_scenario
from tests.process.tiny_floor import scenario_in

TABLES = """
[stations]
retention_s = 30

[[fault]]
at_s = 20
target = "induct"
for_s = 2
disk = "empty"
""" + "".join(f"[[burst]]\nat_s = {at_s}\ntasks = 6\n" for at_s in range(0, 300, 5))  # evenly, unlike a load
STRETCH_S = 60


def parts_of(node: object) -> list[Any]:
    """What a process of its own would list: all that the node can reach, short of its ports."""
    parts, unseen = {}, [node]
    while unseen:
        part = unseen.pop()
        module = type(part).__module__
        ours = module.startswith(("skerry.", "skerry_testbed.")) and not module.startswith(
            "skerry_testbed.sim"
        )
        if (
            id(part) not in parts
            and not isinstance(part, NodeContext)
            and (ours or type(part) in (dict, list))
        ):
            parts[id(part)] = part
            unseen += gc.get_referents(part)
    return list(parts.values())


def soaked(folder: Path) -> tuple[History, list[ParcelMetrics]]:
    scenario = read_scenario(scenario_in(folder, "duration_s = 300", TABLES))
    sim = Simulation(FleetSetup(scenario, scenario.read_floor()), STRATEGIES[DEFAULT], MemoryWriter)

    def sample_memory(second: int) -> None:
        for node in sim.fleet_setup.nodes:
            if second % 6 == 0 and (running := sim.hosts[node].node):
                sim.writer.write(events.MemorySample(node, tables(parts_of(running)), 5000, 6.0, 7.0, 20_000))

    sim.run(each_second=sample_memory)
    history = sim.writer.history()
    evidence = Evidence(history)
    assert judge(evidence).kept
    return history, parcel_metrics(evidence)


def found(history: History, parcel_metrics: list[ParcelMetrics]) -> list[str]:
    return [
        ": ".join(finding.split(": ")[:2]) for finding in Soak(history, parcel_metrics, STRETCH_S).findings()
    ]


@pytest.fixture(scope="module")
def sound(tmp_path_factory: pytest.TempPathFactory) -> tuple[History, list[ParcelMetrics]]:
    return soaked(tmp_path_factory.mktemp("sound"))


def test_a_sound_fleet_passes(sound: tuple[History, list[ParcelMetrics]]) -> None:
    assert found(*sound) == []


def test_a_table_that_nobody_declared_and_stations_that_never_prune_are_caught(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    class Hoarder(RobotNode):
        __module__ = RobotNode.__module__

        def __init__(self, *arguments: Any) -> None:
            super().__init__(*arguments)
            self._carried: set[str] = set()

        def on_vehicle(self, state: Any, now: float) -> None:
            super().on_vehicle(state, now)
            self._carried.add(str(state.deck))

    tidy = ReceiptStore.tidy
    monkeypatch.setattr("skerry.runtime.assembly.RobotNode", Hoarder)
    monkeypatch.setattr(Sequencer, "_prune", lambda *_: None)
    monkeypatch.setattr(
        ReceiptStore, "tidy", lambda receipts, now: max(tidy(receipts, now - 1000), now + 0.1)
    )
    assert set(found(*soaked(tmp_path))) >= {
        "robot: robot.Hoarder.carried still grows",
        "induct: finished tasks outstay the retention",
        "induct: ledger.LedgerStorage.rows still grows",
        "eject: finished tasks outstay the retention",
    }


def test_refusals_that_no_task_accounts_for_are_caught(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    step = Refusals.step

    def leaking(refusals: Refusals, now: float) -> None:
        refusals.commit(str(now // 20), now)
        step(refusals, now)

    monkeypatch.setattr(Refusals, "step", leaking)
    assert set(found(*soaked(tmp_path))) >= {f"induct: {table} outgrows its causes" for table in DIGESTS}


@pytest.mark.parametrize(
    ("figure", "size_at", "finding"),
    [
        ("heap_blocks", lambda t: 5000 + 10 * t, "robot: heap_blocks still grows"),
        ("private_mb", lambda t: 6 + t / 200, "robot: private_mb still grows"),
        ("private_mb", lambda t: 12.5, "robot: private_mb is beyond its bound"),
        ("pss_mb", lambda t: 12.5, "robot: pss_mb is beyond its bound"),
        ("disk_bytes", lambda t: 2_000_000, "eject: disk_bytes is beyond its bound"),
        ("disk_bytes", lambda t: 4_000_000, "induct: disk_bytes is beyond its bound"),
        ("tables", lambda t: {"auction.Book.new": 1000}, "robot: auction.Book.new is beyond its bound"),
        ("tables", lambda t: {PAGES: t // 25}, f"induct: {PAGES} outgrows its causes"),
        ("tables", lambda t: {TOMBSTONE_PAGES: t // 25}, f"induct: {TOMBSTONE_PAGES} outgrows its causes"),
        ("tables", lambda t: {HANDED_OVER: 2 * t}, f"induct: {HANDED_OVER} outgrows its causes"),
        ("tables", lambda t: {"induct.Refusals.new": t // 10}, "induct: induct.Refusals.new still grows"),
        ("tables", lambda t: {}, "induct: pruning was not seen"),
    ],
)
def test_memory_and_disk_are_held_to_their_bounds_and_their_level(
    sound: tuple[History, list[ParcelMetrics]],
    monkeypatch: pytest.MonkeyPatch,
    figure: str,
    size_at: Callable[[float], object],
    finding: str,
) -> None:
    for sample in sound[0].of(events.MemorySample):
        monkeypatch.setattr(sample, figure, size_at(sample.t))
    assert finding in found(*sound)


def test_a_belt_that_slows_is_caught(
    sound: tuple[History, list[ParcelMetrics]], monkeypatch: pytest.MonkeyPatch
) -> None:
    for metrics in sound[1]:
        monkeypatch.setattr(metrics, "belt_wait_s", metrics.belt_wait_s + metrics.t / 30)
    assert [finding[:18] for finding in found(*sound)] == ["belt wait: its mea", "belt wait: its p99"]
