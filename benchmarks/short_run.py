"""What limits a large real run, from its beginning alone.

    python benchmarks/short_run.py SCENARIO SEED WARMUP_S DURATION_S

It runs a copy of the scenario with those two times and a drain of 15 s, and prints what each kind of process
takes, how the emulator kept up, and which promises were broken.
"""

import json
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
from where_time_goes import watch

from skerry_testbed.history import events, read_history
from skerry_testbed.world.scenario import read_scenario

FIGURES = (
    "cores",
    "saved",
    "refusals",
    "emulator_lag_p99_ms",
    "frames_sent_s",
    "allocation_s",
    "belt_wait_s",
    "claims_kept",
)


def shortened(scenario: Path, warmup_s: str, duration_s: str) -> str:
    text = re.sub(r"^((warmup|duration)_s|map) = .*\n", "", scenario.read_text(), flags=re.MULTILINE)
    text = text if "[floor]" in text else f"{text}\n[floor]\n"
    text = text.replace("[floor]", f'[floor]\nmap = "{Path(read_scenario(scenario).floor.map).resolve()}"')
    tables = re.split(r"^(?=\[)", text, flags=re.MULTILINE)
    starts_s = [float(found[1]) if (found := re.search(r"at_s = (\S+)", table)) else 0 for table in tables]
    kept = [table for table, at_s in zip(tables, starts_s, strict=True) if at_s < float(duration_s)]
    return f"warmup_s = {warmup_s}\nduration_s = {duration_s}\n{''.join(kept)}"


def course(out: Path, every_s: int = 10) -> list[str]:
    """From the start on: the cores of robots and of induct stations, frames sent, and the worst lag."""
    history, sums, lags_ms = read_history(out), defaultdict(Counter), defaultdict(float)
    for usage in history.of(events.Usage):
        sums[usage.kind][int(usage.t - 1) // every_s] += usage.cpu_s / every_s
    for traffic in history.of(events.Traffic):
        sums["thousand frames"][int(traffic.t - 2.5) // every_s] += traffic.frames_sent / every_s / 1000
    for lag in history.of(events.Lag):
        span = int(lag.t - 2.5) // every_s
        lags_ms[span] = max([lags_ms[span], *lag.ms])
    rows = {name: sums[name] for name in ("robot", "induct", "thousand frames")} | {"lag ms": lags_ms}
    return [f"{name}: {' '.join(f'{row[span]:.3g}' for span in sorted(row))}" for name, row in rows.items()]


def main(scenario: str, seed: str, warmup_s: str, duration_s: str) -> int:
    with TemporaryDirectory() as folder:
        copy, out, began = Path(folder, "short.toml"), Path(folder, "run"), time.monotonic()
        copy.write_text(shortened(Path(scenario), warmup_s, duration_s))
        options = ["--seed", seed, "--drain", "15", "--out", out]
        run = subprocess.Popen(
            [sys.executable, "-m", "skerry", "run", copy, *options], stdout=subprocess.DEVNULL
        )
        while not (out / "endpoints.json").exists():
            if run.poll() is not None:
                return run.returncode
            time.sleep(0.1)
        ready = time.monotonic()
        time.sleep(float(warmup_s))
        processes = watch(run.pid, float(duration_s) - float(warmup_s))
        used_gb, watched = psutil.virtual_memory().used / 1e9, time.monotonic()
        print(*processes, f"{ready - began:.0f} s to start, {used_gb:.0f} GB in use", sep="\n", flush=True)
        run.wait()
        print(f"{time.monotonic() - watched:.0f} s to end")
        if (out / "report.json").exists():
            report = json.loads((out / "report.json").read_text())
            print(*(f"{name} {report[name]}" for name in FIGURES), sep="; ")
            print(*(f"{one['promise']} {one['status']}" for one in report["promises"]), sep=", ")
            print("every 10 s", *course(out), sep="\n")
    return run.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
