"""The figures: by hand on small stories, and on a whole run against a plain walk through its lines."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable
from itertools import groupby
from pathlib import Path
from typing import Any

import pytest

from skerry.model.node_names import NOBODY
from skerry.strategies import strategy_named
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.metrics.allocation import dock_bounds, parcel_metrics
from skerry_testbed.checker.metrics.merges import Merge
from skerry_testbed.checker.metrics.resource_cost import cost
from skerry_testbed.checker.metrics.run_statistics import Figures, Spread, figures
from skerry_testbed.history import History
from skerry_testbed.history.events import (
    Drop,
    Fault,
    FaultEnd,
    Groups,
    Handover,
    OutcomeRead,
    Refuse,
    Start,
    Submit,
    Usage,
)
from skerry_testbed.history.json_lines import lines
from skerry_testbed.sim import simulate
from skerry_testbed.world.scenario import read_scenario
from tests.checker.story import EJECT, INDUCT, RADIOS, Story


def figures_of(story: Story) -> Figures:
    evidence = Evidence(story.history())
    return figures(evidence, parcel_metrics(evidence))


def test_a_percentile_is_a_value_that_some_parcel_had() -> None:
    assert Spread.of([*range(1, 100), math.inf]) == Spread(100, 1, 50, 99, math.inf)
    assert Spread.of([*range(1, 99), math.inf, math.inf]).p99 == math.inf


def test_refused_and_uncollected_parcels_wait_for_ever_and_the_warm_up_is_left_out() -> None:
    story = Story().without(Start).add(Start(10, 100, 10, 3, 2, t=0))
    story.delivered("early", t=9, wait_s=50).delivered("a", t=10).saved("left", t=11)
    found = figures_of(story.add(Submit("no", INDUCT, EJECT, t=12), Refuse("no", 429, t=12)))
    assert found.service.belt_wait_s == Spread(3, 2, math.inf, math.inf, math.inf)
    assert (found.flow.submitted, found.flow.saved, found.flow.delivered, found.flow.refusals) == (3, 2, 1, 1)
    assert found.flow.deliveries_an_hour == 2 * 3600 / 90


def test_the_dock_bound_serves_arrivals_in_turn_and_refuses_when_full() -> None:
    submits = [Submit(str(number), INDUCT, EJECT, t=t) for number, t in enumerate([0, 1, 1, 2, 3, 20])]
    assert list(dock_bounds(submits, handling_s=3, queue=2).values()) == [0, 2, 5, math.inf, 6, 0]


def test_the_dock_bound_counts_berths_and_swaps() -> None:
    submits = [Submit(str(number), INDUCT, EJECT, t=t) for number, t in enumerate([0, 1, 1, 2, 3, 20])]
    assert list(dock_bounds(submits, 3, queue=16, berths=2, swap_s=1).values()) == [0, 0, 3, 3, 5, 0]


def test_a_placeholder_claim_gains_nothing() -> None:
    service = figures_of(Story().delivered().view(1.1, RADIOS, 1).view(4, RADIOS, 0)).service
    assert service.allocation_in_small_groups_s.max == pytest.approx(0.09)
    assert (service.claims_kept, service.settled_changes_in_5_s) == (0, 1)


def test_a_cutoff_is_missed_by_the_late_and_the_undeliverable() -> None:
    story = Story().add(
        *(Submit(task, INDUCT, EJECT, s, t=0.5) for task, s in zip("abc", (15, 14, 900), strict=True))
    )
    story.delivered("a").delivered("b").saved("c").add(OutcomeRead("c", "undeliverable", "why", t=50))
    assert figures_of(story.add(Drop("c", 0, None, t=60))).flow.missed_cutoffs == 2


def test_what_met_at_a_merge() -> None:
    story = Story(end=60).add(Fault(1, "split", [1, 2], t=5), FaultEnd(1, t=50))
    story.add(Groups.of([[0, INDUCT], [1, 2]], t=5), Groups.of([RADIOS], t=50.1))
    story.view(10, [0, INDUCT], 0).view(10, [1, 2], 1).view(50.5, [1, 2], 0)
    story.view(10, [1, 2], 2, "stale").view(51, [1, 2], NOBODY, "stale").view(50.2, [0], 0, "new")
    found = figures_of(story)
    assert found.merges == [
        Merge(50, 1, True, 4, disputed_tasks=2, conflicting_tasks=1, conflicting_claims=2)
    ]
    assert (found.churn.islands_a_minute, found.churn.merges_a_minute) == (1, 1)


def test_cores_add_up_over_machines_and_leave_out_the_idle_drain() -> None:
    usages = [Usage(100, "robot", 5, cpu_s, 20, t=t) for t, cpu_s in ((100, 50), (100, 150), (200, 1))]
    found = cost(Evidence(Story().add(*usages).history()), 0, 100)
    assert (found.cores, found.robot_pss_mb, found.by_kind["robot"].processes) == (2, 4, 10)


def plainly(printed: Iterable[bytes]) -> dict[str, dict[str, Any]]:
    """Each task's belt wait, allocation time and whether its claim was kept."""
    views: defaultdict[str, dict[str, str | None]] = defaultdict(dict)
    tasks: defaultdict[str, dict[str, Any]] = defaultdict(lambda: {"named": []})
    groups: list[list[str]] = []
    down: set[str] = set()
    # The figures go by the start of a parcel's lift.
    timed = [one | {"t": round(one["t"] + one.get("lift_after_s", 0), 6)} for one in map(json.loads, printed)]
    for t, events in groupby(sorted(timed, key=lambda event: event["t"]), lambda event: event["t"]):
        for event in events:
            match event:
                case {"ev": "groups"}:
                    groups = event["groups"]
                case {"ev": "down", "node": node}:
                    down.add(node)
                    if event["kind"] == "crash":
                        views.pop(node, None)
                case {"ev": "up", "node": node}:
                    down.discard(node)
                case {"ev": "view", "node": node, "task": task}:
                    views[node][task] = event["claimant"]
                    if node.startswith("induct"):
                        tasks[task]["named"].append((t, node, event["claimant"]))
                case {"ev": "submit" | "ack" | "handover" as ev, "task": task}:
                    tasks[task][ev] = event
        for name, task in tasks.items():
            if "ack" in task and "allocation_s" not in task:
                station = task["submit"]["induct"]
                group = {node for group in groups if station in group for node in group} - down
                task["stayed"] = task.get("stayed", group) & group | {station}
                named = {views[node].get(name) for node in task["stayed"]}
                collected = "handover" in task and named <= {None, task["handover"]["robot"]}
                if collected or (len(named) == 1 and named != {None}):
                    task["allocation_s"] = t - task["ack"]["t"]
    for task in tasks.values():
        handover, submit = task["handover"], task["submit"]
        task["belt_wait_s"] = handover["t"] - submit["t"]
        then = [who for t, node, who in task["named"] if node == submit["induct"] and t <= handover["t"] - 2]
        task["kept"] = then[-1:] == [handover["robot"]] if task["belt_wait_s"] > 2 else None
    return tasks


def hold_against_the_lines(history: History) -> None:
    expected = plainly(lines(history))
    found = parcel_metrics(Evidence(history))
    assert len(found) == len(expected) > 0
    for metrics in found:
        for figure in ("belt_wait_s", "allocation_s", "kept"):
            assert getattr(metrics, figure) == pytest.approx(expected[metrics.task][figure], abs=1e-5), (
                metrics
            )


def test_a_whole_run_s_figures_are_those_that_its_printed_history_gives() -> None:
    scenario = read_scenario(Path(__file__).parents[2] / "scenarios/small.toml")
    hold_against_the_lines(simulate(scenario, strategy_named("cbba"), None))


def test_a_parcel_that_no_robot_heard_of_is_also_counted_apart() -> None:
    story = Story().delivered().add(Groups.of([[*range(10), INDUCT]], t=0.5)).view(1.1, range(10), 0)
    story.saved("b", t=50).view(50.01, [INDUCT], 1, "b").add(Handover("b", 1, "token-b", t=50.01))
    service = figures_of(story).service
    assert (service.allocation_s.count, service.allocation_s.p50) == (2, pytest.approx(0))
    assert (service.allocation_by_radio_s.count, service.allocation_by_radio_s.p50) == (
        1,
        pytest.approx(0.09),
    )
