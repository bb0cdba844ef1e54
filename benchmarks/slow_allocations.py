"""Where the time of a run's slowest allocations went: a sample of the slowest 3% of its parcels.

python benchmarks/slow_allocations.py runs/season
"""

import os
from pathlib import Path

import click
import numpy as np

from skerry.model.node_names import NOBODY, name_of
from skerry_testbed.checker import Evidence
from skerry_testbed.checker.metrics.allocation import parcel_metrics
from skerry_testbed.history import read_history

LAST_S = 3.0
"""The parcels of a load's last seconds are left out, since a run with no drain ends before they are done."""


@click.command(help=__doc__)
@click.argument("run", type=click.Path(path_type=Path))
@click.option("--rows", default=8, type=click.IntRange(1))
def main(run: Path, rows: int) -> None:
    evidence = Evidence(read_history(run), len(os.sched_getaffinity(0)))
    from_s, to_s = evidence.start.warmup_s, evidence.start.duration_s - LAST_S
    times_s = {
        one.task: one.allocation_s
        for one in parcel_metrics(evidence)
        if one.allocation_s is not None and not one.small_group and from_s <= one.t < to_s
    }
    if not (tasks := sorted(times_s, key=lambda task: -times_s[task])):
        raise click.ClickException("no parcel came after the warm-up")
    ranks = (f"p{rank} {times_s[tasks[len(tasks) * (100 - rank) // 100]]:.2f} s" for rank in (50, 90, 99))
    click.echo(f"{len(tasks)} parcels: {', '.join(ranks)}")
    click.echo("saved at: allocated after; named by one node, half, 98% and all; claimants; last node")
    slowest = tasks[: 1 + len(tasks) * 3 // 100]
    for task in slowest[:: max(1, len(slowest) // rows)][:rows]:
        ack = evidence.parcels[task].ack
        assert ack
        click.echo(f"{ack.t:.0f}: {times_s[task]:.2f}; {spread(evidence, task, ack.t, times_s[task])}")


def spread(evidence: Evidence, task: str, saved_at: float, allocation_s: float) -> str:
    track = evidence.tracks.get(task)
    if track is None or not (until_then := track.t <= saved_at + allocation_s + 1e-6).any():
        return "no node named a claimant"
    nodes, claimants = track.node_index[until_then], set(track.claimant[until_then].tolist()) - {NOBODY}
    firsts_s = track.t[np.unique(nodes, return_index=True)[1]] - saved_at
    shares = " ".join(f"{one:.2f}" for one in np.quantile(firsts_s, (0, 0.5, 0.98, 1)))
    return f"{shares}; {len(claimants)}; {name_of(int(evidence.node_indices.nodes[nodes[-1]]))}"


if __name__ == "__main__":
    main()
