"""A finished run's main figures on one line.

    python benchmarks/headline.py runs/peak
    python benchmarks/headline.py runs/peak -- skerry run scenarios/peak.toml --out runs/peak

The second form runs the command first, and gives the processor time of all its processes as the kernel
counted it: start-up, judging and the report included. The first gives what the run recorded of itself, on all
its machines, which leaves those out. It imports nothing of Skerry, so it reads older versions' runs too.
"""

import json
import resource
import subprocess
import sys
from pathlib import Path
from typing import Any

import click
import msgspec


def recorded_cpu_s(run: Path) -> float:
    total_s = 0.0
    for path in (run / "history").rglob("event_log.*.events"):
        data, at = path.read_bytes(), 0
        while (end := at + 4 + int.from_bytes(data[at : at + 4], "little")) <= len(data):
            event = msgspec.msgpack.decode(data[at + 4 : end])
            total_s += event["cpu_s"] if event["ev"] == "usage" else 0.0
            at = end
    return total_s


def number(value: Any, digits: int = 2) -> str:
    return "-" if value is None else f"{float(value):.{digits}f}"


@click.command(help=__doc__)
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("command", nargs=-1)
def main(run: Path, command: tuple[str, ...]) -> None:
    if command:
        if (status := subprocess.call(command, stdout=sys.stderr)) not in (0, 1):
            sys.exit(status)
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        cpu = f"{usage.ru_utime + usage.ru_stime:.0f} s in all"
    else:
        cpu = f"{recorded_cpu_s(run):.0f} s recorded"
    report = json.loads((run / "report.json").read_text())
    broken = [f"{found['promise']} x{found['broken']}" for found in report["promises"] if found["broken"]]
    kinds = ", ".join(f"{kind} {cost['cores']:.2f}" for kind, cost in report["by_kind"].items())
    parts = [
        f"{report['scenario']} seed {report['seed']}, {report['end_s']:.0f} s",
        f"processor {cpu}",
        f"cores {number(report['cores'])} ({kinds})",
        f"robot {number(report['robot_tx_bytes_s'], 0)} B/s",
        f"belt wait p99 {number(report['belt_wait_s']['p99'])} s",
        f"dock bound {number(report['dock_bound_s']['p99'])} s",
        f"allocation p99 {number(report['allocation_s']['p99'])} s",
        f"merge {number(report['merge_time_s'])} s",
        f"lag p99 {number(report['emulator_lag_p99_ms'], 1)} ms",
        f"broken: {', '.join(broken) or 'none'}",
    ]
    click.echo(" | ".join(parts))


if __name__ == "__main__":
    main()
