"""`python -m audit SCENARIO --out DIR`: runs a fleet under load and faults, and checks the record.

Exit status: 0 no finding, 1 a finding, 3 only deadlines were missed, and the machine was starved just then,
4 no finding, but a check had nothing to judge.
"""

import asyncio
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from statistics import fmean

import click

from audit.answers import check_answers
from audit.chutes import check_chutes
from audit.fault_plan import Plan, run_plan
from audit.findings import CHECKS, FLOOR_CHECKS, Finding, Verdict
from audit.fleet import SKERRY, fleet_up
from audit.ground_truth import read_truth
from audit.hall import Hall
from audit.record import Record
from audit.traffic import check_holds, check_traffic
from audit.views import check_views

_STARVED_STALL_S = 0.5
_STARVED_RUNNABLE = 2.0
_SHOWN = 4


@click.command(help=__doc__)
@click.argument("scenario", type=click.Path(exists=True, path_type=Path))
@click.option("--out", required=True, type=click.Path(path_type=Path), metavar="DIR")
@click.option("--load", "load_s", default=240.0, show_default=True, help="Seconds of load and faults.")
@click.option("--drain", "drain_s", default=420.0, show_default=True, help="Seconds to wait for outcomes.")
@click.option("--seed", default=1, show_default=True)
@click.option("--losses/--no-losses", default=True, help="Nodes that never return. They take 6 minutes.")
@click.option("--only", type=click.Choice(["drive", "check"]), help="One half: make the record, or check it.")
def main(
    scenario: Path, out: Path, load_s: float, drain_s: float, seed: int, losses: bool, only: str
) -> None:
    if only != "check":
        record = Record()
        out.mkdir(parents=True, exist_ok=True)
        plan = Plan(Hall.read(scenario), load_s, drain_s, seed, losses)
        try:
            with fleet_up(scenario, out / "fleet", seed) as endpoints:
                asyncio.run(run_plan(endpoints, plan, record))
        finally:
            record.write(out / "record.json")
    if only != "drive":
        sys.exit(_conclude(Record.read(out / "record.json"), out / "fleet"))


def _history(run: Path, *options: str) -> Iterator[bytes]:
    with subprocess.Popen([*SKERRY, "history", run, *options], stdout=subprocess.PIPE) as printer:
        assert printer.stdout
        yield from printer.stdout
    if printer.returncode:
        raise RuntimeError(f"`skerry history` exited with {printer.returncode}")


def _starved(record: Record, finding: Finding) -> bool:
    """The load average trails by a minute, so it is only shown. This goes by the five seconds before."""
    near = [
        sample for sample in record.load_samples if sample.t <= finding.t <= sample.t + sample.stall_s + 5
    ]
    if not (finding.timed and near):
        return False
    stalled = max(sample.stall_s for sample in near) > _STARVED_STALL_S
    return stalled or fmean(sample.runnable for sample in near) > _STARVED_RUNNABLE


def _conclude(record: Record, run: Path) -> int:
    truth, verdict = read_truth(_history(run)), Verdict()
    check_answers(record, truth, verdict)
    check_views(truth, verdict)
    check_chutes(record, truth, verdict)
    check_traffic(record, truth, verdict)
    check_holds(_history(run, "--holds"), verdict)
    print(f"{len(record.parcels):,} parcels in {truth.end_s:.0f} s; {len(record.exchanges):,} answers:")
    print(" ", dict(sorted(Counter(f"{one.purpose} {one.code}" for one in record.exchanges).items())))
    ends = {one.task: one.status for one in record.exchanges if one.status}
    print(" ", dict(Counter(status.reason or status.state for status in ends.values())))
    outages = (
        f"{node.split('-')[0]} {o.kind} {o.disk}" for node in truth.outages for o in truth.outages[node]
    )
    print(" ", dict(sorted(Counter(outages).items())))
    print(
        f"  chutes filled {sum(map(len, truth.full.values()))} times, and were drained {len(record.drains)}"
    )
    loads = sorted(sample.load for sample in record.load_samples)
    stall_s = max(sample.stall_s for sample in record.load_samples)
    print(
        f"load a core: median {loads[len(loads) // 2]:.2f}, most {loads[-1]:.2f}; worst stall {stall_s:.2f} s"
    )
    print(f"\n{'check':40}{'judged':>8}{'broken':>8}{'starved':>8}")
    for check in sorted(CHECKS + FLOOR_CHECKS):
        found = [finding for finding in verdict.findings if finding.check == check]
        broken = [finding for finding in found if not _starved(record, finding)]
        print(f"{check:40}{verdict.judged[check]:8,}{len(broken):8,}{len(found) - len(broken):8,}")
        for finding in (broken or found)[:_SHOWN]:
            print(f"    at {finding.t:.3f} s: {finding.story}")
    if not all(_starved(record, finding) for finding in verdict.findings):
        return 1
    if verdict.findings:
        return 3
    return 4 if verdict.idle else 0


if __name__ == "__main__":
    main()
