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
from pathlib import Path
from tempfile import TemporaryDirectory

import psutil
from where_time_goes import watch

FIGURES = (
    "cores",
    "saved",
    "refusals",
    "emulator_lag_p99_ms",
    "frames_sent_s",
    "allocation_s",
    "belt_wait_s",
)


def shortened(scenario: Path, warmup_s: str, duration_s: str) -> str:
    text = re.sub(r"^(warmup|duration)_s = .*\n", "", scenario.read_text(), flags=re.MULTILINE)
    tables = re.split(
        r"^(?=\[)", text.replace('map = "', f'map = "{scenario.resolve().parent}/'), flags=re.MULTILINE
    )
    starts_s = [float(found[1]) if (found := re.search(r"at_s = (\S+)", table)) else 0 for table in tables]
    kept = [table for table, at_s in zip(tables, starts_s, strict=True) if at_s < float(duration_s)]
    return f"warmup_s = {warmup_s}\nduration_s = {duration_s}\n{''.join(kept)}"


def main(scenario: str, seed: str, warmup_s: str, duration_s: str) -> int:
    with TemporaryDirectory() as folder:
        copy, out, began = Path(folder, "short.toml"), Path(folder, "run"), time.monotonic()
        copy.write_text(shortened(Path(scenario), warmup_s, duration_s))
        options = ["--seed", seed, "--drain", "15", "--out", out]
        run = subprocess.Popen([sys.executable, "-m", "skerry", "run", copy, *options], stdout=subprocess.DEVNULL)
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
    return run.returncode


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
