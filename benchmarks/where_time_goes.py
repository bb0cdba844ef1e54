"""Where the time of a real run goes, for its parcels, its robots and its processes.

    python benchmarks/where_time_goes.py SCENARIO SEED [DRAIN_S]

The phases cover the parcels that were submitted after the warm-up, and at least `SETTLE_S` before the run's
end, so that a short drain leaves no slow one out. The processes are read from /proc between the warm-up and
the last arrival. "Kernel" is mostly sending and receiving, and "disk" samples the blocked threads.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from contextlib import suppress
from math import inf, nan
from pathlib import Path
from statistics import fmean
from tempfile import TemporaryDirectory

import numpy as np
import psutil

from skerry_testbed.checker import Evidence
from skerry_testbed.checker.evidence.blockades import immobile
from skerry_testbed.checker.evidence.outages import STOPS
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.checker.intervals import covered_s
from skerry_testbed.checker.metrics.allocation import ParcelMetrics, parcel_metrics
from skerry_testbed.history import events
from skerry_testbed.history.hold_rows import Change, rows_of
from skerry_testbed.history.reader import read_history
from skerry_testbed.world.scenario import read_scenario

SETTLE_S = 300
SAMPLE_S = 10
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def read_processes(root: int, blocked_in: Counter[str]) -> dict[int, tuple[str, np.ndarray]]:
    """Each one's kind, its seconds as user, in the kernel and queued, whether a thread is blocked, and when
    that was read. Reading thousands of processes takes seconds. It counts where blocked threads wait."""
    found = {}
    for process in [psutil.Process(root), *psutil.Process(root).children(recursive=True)]:
        with suppress(OSError):
            threads = list(Path(f"/proc/{process.pid}/task").iterdir())
            name, _, rest = Path(f"/proc/{process.pid}/stat").read_text().partition("(")[2].rpartition(") ")
            user_s, kernel_s = (int(ticks) / TICKS_A_SECOND for ticks in rest.split()[11:13])
            queued_s = sum(int((one / "schedstat").read_text().split()[1]) for one in threads) / 1e9
            waits = [(one / "wchan").read_text() for one in threads if ") D " in (one / "stat").read_text()]
            kind = re.sub(r"-?\d+$", "", name)
            blocked_in.update(f"{kind} {where}" for where in waits)
            found[process.pid] = kind, np.array([user_s, kernel_s, queued_s, bool(waits), time.monotonic()])
    return found


def watch(root: int, for_s: float, every_s: float = SAMPLE_S) -> list[str]:
    blocked_in, blocked = Counter[str](), defaultdict(list)
    began, first = time.monotonic(), read_processes(root, blocked_in)
    last = first
    while time.monotonic() + every_s < began + for_s:
        time.sleep(every_s)
        last = read_processes(root, blocked_in)
        for kind, readings in last.values():
            blocked[kind].append(readings[3])
    shares = defaultdict(list)
    for pid in first.keys() & last.keys() if last is not first else ():
        grown = last[pid][1] - first[pid][1]
        shares[last[pid][0]].append(grown[:3] / grown[4])
    lines = ["kind: processes; cores; % user/kernel/queued/disk; % busy p50/p90/max"]
    for kind, rows in sorted(shares.items()):
        busy = np.array(rows)[:, :2].sum(axis=1)
        if busy.sum() > 0.2:
            means = "/".join(f"{100 * share:.2g}" for share in (*np.mean(rows, axis=0), fmean(blocked[kind])))
            spread = "/".join(f"{100 * share:.1f}" for share in np.percentile(busy, [50, 90, 100]))
            lines.append(f"{kind}: {len(rows)}; {busy.sum():.2f}; {means}; {spread}")
    return [*lines, "blocked: " + ", ".join(f"{where} {n}" for where, n in blocked_in.most_common(4))]


def spread_of(name: str, values: list[float]) -> str:
    ranks = np.percentile(values or [nan], [50, 90, 99, 100], method="inverted_cdf")
    return f"{name}: {'/'.join(f'{value:.3g}' for value in ranks)}"


def phases(evidence: Evidence, cohort: list[ParcelMetrics]) -> list[str]:
    """A limit has the fastest vehicle on the shortest way, with no turn, no traffic and no wait."""
    floor, handling_s = evidence.floor, evidence.start.handling_s
    speed_m_s = evidence.setup.scenario["fleet"]["speed_m_s"][1]
    parcels = [evidence.parcels[one.task] for one in cohort]

    def drive_s(parcel, chutes) -> float:
        return min(floor.from_induct_m(parcel.induct, floor.cell_of(one)) for one in chutes) / speed_m_s

    least_trips = [drive_s(one, one.destinations) for one in parcels]
    carried = [one for one in parcels if one.handover]
    columns = {
        "save": [one.ack.t - one.submit.t if one.ack else inf for one in parcels],
        "allocation": [one.allocation_s for one in cohort if one.allocation_s is not None],
        "belt wait": [one.belt_wait_s for one in cohort],
        " its dock bound": [one.dock_bound_s for one in cohort],
        "loaded trip": [
            one.delivery.t - one.handover.t - handling_s if one.delivery else inf for one in carried
        ],
        " shortest to that chute": [drive_s(one, [one.delivery.at]) for one in carried if one.delivery],
        " shortest to any": least_trips,
        "whole": [one.delivery_s for one in cohort],
        " its limit": [
            one.dock_bound_s + trip_s + 2 * handling_s
            for one, trip_s in zip(cohort, least_trips, strict=True)
        ],
    }
    return [f"{len(cohort)} parcels, s p50/p90/p99/max", *(spread_of(*column) for column in columns.items())]


def robots(evidence: Evidence, report: dict) -> str:
    start, end = evidence.start.warmup_s, evidence.start.duration_s
    spans = [
        (one.handover.began, one.drops[0].t if one.drops else inf)
        for one in evidence.parcels.values()
        if one.handover
    ]
    loaded = sum(max(0, min(to, end) - max(since, start)) for since, to in spans)
    loaded /= (end - start) * evidence.setup.robots
    charging = report.get("share_on_chargers", 0)  # a fleet without batteries has none
    return f"robots: {loaded:.0%} loaded, {charging:.0%} charging, {1 - loaded - charging:.0%} empty"


def motion(evidence: Evidence, report: dict) -> list[str]:
    """What solid robots did. Driving includes turning, and a robot with no route is parked or charges."""
    if (traffic := traffic_of(evidence)) is None:
        return []
    span, errands = (evidence.start.warmup_s, evidence.start.duration_s), traffic.errands
    spent_s = defaultdict(float, report["lost_in_traffic"])
    for robot in traffic.floor_use.trails:
        so_far = []  # each moment counts under the first name that covers it
        for name, spans in (
            ("lifting", errands.handling[robot]),
            ("stopped by a fault", [*immobile(evidence, robot), *evidence.freezes]),
            ("with no route", errands.at_ease(robot)),
        ):
            spent_s[name] += covered_s([*so_far, *spans], *span) - covered_s(so_far, *span)
            so_far += spans
    all_s = (span[1] - span[0]) * evidence.setup.robots
    spent_s["driving"] = all_s - sum(spent_s.values())
    names = {"at_inducts_s": "standing at belts", "at_ejects_s": "at chutes", "elsewhere_s": "elsewhere"}
    return [", ".join(f"{s / all_s:.1%} {names.get(name, name)}" for name, s in spent_s.items())]


def stops_in_bays(evidence: Evidence) -> list[tuple[int, float, float]]:
    """The station in whose berths or line a solid robot was crashed or paused, and from when to when."""
    history = evidence.history
    if not (layouts := history.of(events.Layout)):
        return []
    bay_at = {cell: station for station, bay in layouts[0].bays.items() for cell in (*bay.berths, *bay.line)}
    rows, stops = rows_of(history.of(events.Holds)), []
    held = rows[rows["change"] == Change.HOLD]
    for robot in {down.node for down in history.of(events.Down)}:
        own = held[held["robot"] == robot]
        for outage in evidence.outages.during(robot, 0, evidence.end):
            cells = own["cell"][own["t"] < outage.end]
            if outage.kind in STOPS and len(cells) and cells[-1] in bay_at:
                stops.append((bay_at[cells[-1]], outage.start, outage.end))
    return stops


def slowest_waits(evidence: Evidence, cohort: list[ParcelMetrics]) -> str:
    lifted = [one for one in cohort if one.belt_wait_s < inf]
    slowest = sorted(lifted, key=lambda one: -one.belt_wait_s)[: len(lifted) // 100 + 1]
    stops, ahead, behind_a_fault = stops_in_bays(evidence), [], 0
    for one in slowest:
        until = one.t + one.belt_wait_s
        lifts = (other.handover for other in evidence.parcels.values() if other.induct == one.induct)
        ahead.append(sum(bool(lift and one.t < lift.began < until - 1e-3) for lift in lifts))
        behind_a_fault += any(at == one.induct and since < until and one.t < to for at, since, to in stops)
    return (
        f"{len(cohort) - len(lifted)} refused or never lifted; "
        f"slowest {len(slowest)} waits: at {len({one.induct for one in slowest})} belts, "
        f"{behind_a_fault} behind a stopped robot, {fmean(ahead):.1f} lifts ahead, a lift every "
        f"{sum(one.belt_wait_s for one in slowest) / max(sum(ahead), 1):.1f} s, "
        f"dock bound {fmean(one.dock_bound_s for one in slowest):.1f} s"
    )


def main(scenario: str, seed: str, drain_s: str = str(SETTLE_S)) -> int:
    settings = read_scenario(Path(scenario))
    with TemporaryDirectory() as folder:
        out = Path(folder, "run")
        options = ["--seed", seed, "--drain", drain_s, "--out", str(out)]
        run = subprocess.Popen([sys.executable, "-m", "skerry", "run", scenario, *options])
        while not (out / "endpoints.json").exists():
            if run.poll() is not None:
                return run.returncode
            time.sleep(0.1)
        time.sleep(settings.warmup_s)
        processes = watch(run.pid, settings.duration_s - settings.warmup_s)
        run.wait()
        evidence = Evidence(read_history(out), len(os.sched_getaffinity(0)))
        report = json.loads((out / "report.json").read_text())
    until = evidence.end - SETTLE_S if not evidence.drained else inf
    cohort = [one for one in parcel_metrics(evidence) if evidence.start.warmup_s <= one.t <= until]
    print(f"\nseed {seed}, exit {run.returncode}, {report['cores']:.1f} cores", flush=True)
    print(
        *phases(evidence, cohort),
        slowest_waits(evidence, cohort),
        robots(evidence, report),
        *motion(evidence, report),
        *processes,
        sep="\n",
    )
    return run.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
