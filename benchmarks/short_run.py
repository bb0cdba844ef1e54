"""What limits a large real run, from its beginning alone.

    python benchmarks/short_run.py SCENARIO SEED WARMUP_S DURATION_S [DRAIN_S]

It runs a copy of the scenario with those times, and a drain of 15 s unless one is given. It prints what each
kind of process takes, what the machine was short of, which promises were broken, and the slowest allocations.
"""

import json
import os
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict, deque
from itertools import pairwise, takewhile
from math import inf
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Thread

import numpy as np
import psutil
from where_time_goes import watch

from skerry.model.node_names import NOBODY
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.metrics.allocation import ParcelMetrics, parcel_metrics
from skerry_testbed.history import History, events, read_history
from skerry_testbed.world.scenario import read_scenario

SPANS = 9
STARTED = "node processes in"  # what a run says at its second 0
FIGURES = (
    "cores",
    "saved",
    "refusals",
    "allocation_s",
    "belt_wait_s",
    "claims_kept",
    "missed_cutoffs",
    "longest_disagreement_s",
)


def shortened(scenario: Path, warmup_s: str, duration_s: str) -> str:
    text = re.sub(r"^((warmup|duration)_s|map) = .*\n", "", scenario.read_text(), flags=re.MULTILINE)
    text = text if "[floor]" in text else f"{text}\n[floor]\n"
    text = text.replace("[floor]", f'[floor]\nmap = "{Path(read_scenario(scenario).floor.map).resolve()}"')
    tables = re.split(r"^(?=\[)", text, flags=re.MULTILINE)
    starts_s = [float(found[1]) if (found := re.search(r"at_s = (\S+)", table)) else 0 for table in tables]
    kept = [table for table, at_s in zip(tables, starts_s, strict=True) if at_s < float(duration_s)]
    return f"warmup_s = {warmup_s}\nduration_s = {duration_s}\n{''.join(kept)}"


def machine_readings() -> dict[str, float]:
    """Totals that only grow: seconds of the processors, seconds for which a task stalled, and writes."""
    times, disks = psutil.cpu_times(), psutil.disk_io_counters()
    stalled_s = {
        f"{what} stall": int(path.read_text().split()[4].removeprefix("total=")) / 1e6
        for what in ("cpu", "io")
        if (path := Path("/proc/pressure", what)).exists()
    }
    return {"steal": times.steal, **stalled_s, "thousand writes": disks.write_count / 1000 if disks else 0}


def watch_machine(readings: list[dict[str, float]], spans: int, every_s: int) -> None:
    readings.append(machine_readings())
    for _ in range(spans):
        time.sleep(every_s)
        readings.append(machine_readings())


def course(
    history: History, parcels: list[ParcelMetrics], readings: list[dict[str, float]], every_s: int
) -> list[str]:
    """From the start on, and for each span: what there was in a second, and the worst of three delays."""
    rows = defaultdict(Counter)
    for usage in history.of(events.Usage):
        if usage.kind in ("robot", "induct"):
            rows[usage.kind][int(usage.t - 1) // every_s] += usage.cpu_s / every_s
    for traffic in history.of(events.Traffic):
        rows["thousand frames"][int(traffic.t - 2.5) // every_s] += traffic.frames_sent / every_s / 1000
        rows["MB"][int(traffic.t - 2.5) // every_s] += traffic.robot_tx_bytes / every_s / 1e6
    for span, (before, after) in enumerate(pairwise(readings)):
        for name in after:
            rows[name][span] = (after[name] - before[name]) / every_s
    saved_at = {ack.task: ack.t for ack in reversed(history.of(events.Ack))}
    worst = [
        *(("lag ms", lag.t - 2.5, max(lag.ms, default=0)) for lag in history.of(events.Lag)),
        *(("allocation s", one.t, one.allocation_s) for one in parcels),
        *(("save s", one.t, saved_at.get(one.task, inf) - one.t) for one in history.of(events.Submit)),
    ]
    for name, t, value in worst:
        rows[name][int(t) // every_s] = max(rows[name][int(t) // every_s], value)
    spans = range(len(readings) - 1)
    return [f"{name}: {' '.join(brief(row[span]) for span in spans)}" for name, row in rows.items()]


def brief(value: float) -> str:
    return f"{value:.0f}" if value >= 100 else f"{round(value, 2):.3g}"


def slow_allocations(evidence: Evidence, parcels: list[ParcelMetrics], rows: int = 3) -> list[str]:
    """A sample of the slowest 2%."""
    parcels = [one for one in parcels if one.t >= evidence.start.warmup_s]
    ranks_s = np.percentile([one.allocation_s for one in parcels], [75, 90, 97], method="inverted_cdf")
    slowest = sorted(parcels, key=lambda one: -one.allocation_s)[: 1 + len(parcels) // 50]
    lines = [
        f"allocation p75, p90 and p97: {' '.join(map(brief, ranks_s))}",
        "saved at: allocated after; named by one node, half, 98% and all; claimants",
    ]
    for one in slowest[:: max(1, len(slowest) // rows)][:rows]:
        saved_at, track = evidence.parcels[one.task].ack.t, evidence.tracks.get(one.task)
        if track is not None and (by_then := track.t <= saved_at + one.allocation_s + 1e-6).any():
            firsts_s = track.t[np.unique(track.node_index[by_then], return_index=True)[1]] - saved_at
            stages = " ".join(map(brief, np.quantile(firsts_s, (0, 0.5, 0.98, 1))))
            claimants = set(track.claimant[by_then].tolist()) - {NOBODY}
            lines.append(f"{saved_at:.0f}: {brief(one.allocation_s)}; {stages}; {len(claimants)}")
    return lines


def verdict(out: Path) -> list[str]:
    report = json.loads((out / "report.json").read_text(), parse_float=lambda text: round(float(text), 2))
    figures = "; ".join(f"{name} {report.get(name)}" for name in FIGURES).translate(
        str.maketrans("", "", "':,")
    )
    broken = [
        f"promise {one['promise']} broken {one['broken']} times from {first['t']:.0f} s "
        f"({', '.join(sorted({found['clause'] for found in one['violations']}))})"
        for one in report["promises"]
        for first in one["violations"][:1]
    ]
    return [figures, *(broken or ["no promise broken"])]


def main(scenario: str, seed: str, warmup_s: str, duration_s: str, drain_s: str = "15") -> int:
    every_s, readings = max(10, int(duration_s) // SPANS), []
    with TemporaryDirectory() as folder:
        copy, out, began = Path(folder, "short.toml"), Path(folder, "run"), time.monotonic()
        copy.write_text(shortened(Path(scenario), warmup_s, duration_s))
        options = ["--seed", seed, "--drain", drain_s, "--out", out]
        command = [sys.executable, "-m", "skerry", "run", copy, *options]
        run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
        said = deque(takewhile(lambda line: STARTED not in line, run.stderr), maxlen=5)
        if run.poll() is not None:
            sys.exit("".join(said))
        Thread(target=said.extend, args=(run.stderr,), daemon=True).start()
        ready, spans = time.monotonic(), int(duration_s) // every_s
        Thread(target=watch_machine, args=(readings, spans, every_s), daemon=True).start()
        time.sleep(float(warmup_s))
        processes = watch(run.pid, float(duration_s) - float(warmup_s), every_s)
        used_gb, watched = psutil.virtual_memory().used / 1e9, time.monotonic()
        print(*processes, f"{ready - began:.0f} s to start, {used_gb:.0f} GB in use", sep="\n", flush=True)
        run.wait()
        print(f"{time.monotonic() - watched:.0f} s to end")
        if not (out / "report.json").exists():
            sys.exit("".join(said))
        print(*verdict(out), sep="\n", flush=True)
        history = read_history(out)
        evidence = Evidence(history, len(os.sched_getaffinity(0)))
        parcels = [
            one for one in parcel_metrics(evidence) if not (one.allocation_s is None or one.small_group)
        ]
        print(f"every {every_s} s", *course(history, parcels, readings, every_s), sep="\n")
        print(*(f"{name} {count}" for name, count in history.counters.most_common(4)), sep=", ")
        print(*slow_allocations(evidence, parcels), sep="\n")
    return run.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
