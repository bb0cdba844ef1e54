"""When a real run was short of processors, and what went wrong meanwhile: one line for each span of time.

python benchmarks/timeline.py runs/season 5 10 20 60
"""

from collections import Counter
from itertools import pairwise
from pathlib import Path

import click

from skerry_testbed.checker import findings, judge
from skerry_testbed.history import events, read_history

KINDS = ("robot", "induct", "eject", "emulator", "world", "harness")


@click.command(help=__doc__)
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("cuts_s", type=float, nargs=-1)
def main(run: Path, cuts_s: tuple[float, ...]) -> None:
    findings.EXAMPLES = 10**6
    history = read_history(run)
    violations, end_s = judge(history).violations, history.of(events.End)[-1].t
    acked_at = {ack.task: ack.t for ack in reversed(history.of(events.Ack))}
    click.echo(f"until: cores ({' '.join(KINDS)}), frames sent/s, saved/submitted, slowest save, broken")
    for from_s, to_s in pairwise((0.0, *(cut for cut in cuts_s if cut < end_s), end_s)):
        cores, frames = [], 0
        for kind in KINDS:
            usages = [
                one
                for one in history.of(events.Usage)
                if one.kind == kind and from_s <= one.t - one.over_s / 2 < to_s
            ]
            cores.append(sum(one.cpu_s for one in usages) / (sum(one.over_s for one in usages) or 1))
        frames = sum(one.frames_sent for one in history.of(events.Traffic) if from_s <= one.t - 0.5 < to_s)
        submits = [one for one in history.of(events.Submit) if from_s <= one.t < to_s]
        saves_s = [acked_at[one.task] - one.t for one in submits if one.task in acked_at]
        broken = Counter(one.promise for one in violations if from_s <= one.t < to_s)
        click.echo(
            f"{to_s:.0f}: {' '.join(f'{one:.2f}' for one in cores)}, {frames / (to_s - from_s):.0f}, "
            f"{len(saves_s)}/{len(submits)}, {max(saves_s, default=0):.2f}, {dict(broken) or '-'}"
        )
    click.echo(" ".join(f"{name}={count}" for name, count in history.counters.most_common(12)))


if __name__ == "__main__":
    main()
