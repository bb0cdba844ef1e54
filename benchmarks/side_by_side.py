"""Real runs of several checkouts at the same time, so that all meet the same host.

    python benchmarks/side_by_side.py SCENARIO WARMUP_S DURATION_S DRAIN_S CHECKOUT:SEED:CORES...

Each checkout has its own `.venv`, and runs the same shortened copy of the scenario. CORES is as for
`taskset`, such as 0-15. It prints each run's figures and broken promises, and the machine's steal.
"""

import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from short_run import machine_readings, shortened, verdict


def main(scenario: str, warmup_s: str, duration_s: str, drain_s: str, *runs: str) -> None:
    before = machine_readings()
    with TemporaryDirectory() as folder:
        copy, started = Path(folder, "short.toml"), []
        copy.write_text(shortened(Path(scenario), warmup_s, duration_s))
        for number, run in enumerate(runs):
            (checkout, seed, cores), out = run.split(":"), Path(folder, str(number))
            command = ["taskset", "-c", cores, Path(checkout, ".venv/bin/skerry"), "run", copy]
            command += ["--seed", seed, "--drain", drain_s, "--out", out]
            with out.with_suffix(".log").open("w") as log:
                started.append((run, out, subprocess.Popen(command, stdout=log, stderr=log)))
        for run, out, process in started:
            process.wait()
            has_ended = (out / "report.json").exists()
            lines = verdict(out) if has_ended else out.with_suffix(".log").read_text().splitlines()[-3:]
            print(run, *lines, sep="; ", flush=True)
    print(f"steal {machine_readings()['steal'] - before['steal']:.0f} s")


if __name__ == "__main__":
    main(*sys.argv[1:])
