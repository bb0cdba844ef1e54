"""What a run's lost, paused and partitioned machines cost the induct stations that stayed up.

    python benchmarks/machine_faults.py runs/peak

A station *stayed up* if the history never has it down. The *split* is the time in which two running machines
were out of contact for over a second. A station *refuses work* from a submission until it acknowledges it or
the client gives up, and through any series of refusals with no acknowledgement between them.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from pathlib import Path

import click

from skerry.model.node_names import NodeId, name_of
from skerry_testbed.checker.evidence.outages import STOPS, Outages
from skerry_testbed.checker.intervals import Span, gaps, union
from skerry_testbed.checker.metrics.allocation import ParcelMetrics
from skerry_testbed.checker.metrics.run_statistics import Spread
from skerry_testbed.history import History, read_history
from skerry_testbed.history.events import Ack, Apart, Refuse, Submit
from skerry_testbed.report.run_record import load_record

_SHORTEST_SPLIT_S = 1.0


def splits(history: History, outages: Outages) -> Iterator[Span]:
    since: dict[tuple[NodeId, NodeId], float] = {}
    for apart in (one for one in history.of(Apart) if one.missed_by):  # a floor machine has no nodes
        pair = apart.nodes[-1], apart.missed_by[-1]
        if apart.on:
            since[pair] = apart.t
        elif (start := since.pop(pair, math.inf)) < apart.t - _SHORTEST_SPLIT_S:
            middle = (start + apart.t) / 2
            if not any(o.kind in STOPS for node in pair for o in outages.during(node, middle, middle)):
                yield start, apart.t


def refusing(history: History) -> dict[NodeId, list[Span]]:
    submits = {submit.task: submit for submit in history.of(Submit)}
    spans: defaultdict[NodeId, list[Span]] = defaultdict(list)
    first_refused: dict[NodeId, float] = {}
    for answer in history.events:
        if isinstance(answer, Ack | Refuse) and (submit := submits.get(answer.task)):
            spans[submit.induct].append((first_refused.get(submit.induct, submit.t), answer.t))
            if isinstance(answer, Ack):
                spans[submit.induct][-1] = submit.t, answer.t
                first_refused.pop(submit.induct, None)
            else:
                first_refused.setdefault(submit.induct, submit.t)
    return {induct: union(found) for induct, found in spans.items()}


def belt_wait(parcel_metrics: Sequence[ParcelMetrics]) -> str:
    everyone = Spread.of(metrics.belt_wait_s for metrics in parcel_metrics)
    fetched = Spread.of(metrics.belt_wait_s for metrics in parcel_metrics if metrics.belt_wait_s < math.inf)
    return (
        f"p99 {everyone.p99 or 0:.1f} s of {everyone.count} tasks;"
        f" {fetched.p99 or 0:.1f} s without the {everyone.infinite} that were refused or never picked up"
    )


@click.command(help=__doc__)
@click.argument("run", type=click.Path(path_type=Path))
def main(run: Path) -> None:
    history, record = read_history(run), load_record(run)
    outages = Outages(history)
    split = union(splits(history, outages))
    submits = {submit.task: submit for submit in history.of(Submit)}
    inducts = {submit.induct for submit in submits.values()}
    stayed = {induct for induct in inducts if not any(o.kind in STOPS for o in outages.of(induct))}

    def is_clear(start: float, end: float) -> bool:
        return not any(a < end and start < b for a, b in split)

    refusals = [(refusal, submits[refusal.task]) for refusal in history.of(Refuse)]
    theirs = [(refusal, submit) for refusal, submit in refusals if submit.induct in stayed]
    outside = [(refusal, submit) for refusal, submit in theirs if is_clear(submit.t, refusal.t)]
    stretches = [
        (end - start, start, induct)
        for induct, spans in refusing(history).items()
        if induct in stayed
        for span in spans
        for start, end in gaps(split, *span)
    ]
    longest_s, began, induct = max(stretches)
    parcel_metrics = [metrics for metrics in record.measured_parcels if metrics.induct in stayed]

    click.echo(f"{len(submits)} tasks; {len(stayed)} of {len(inducts)} induct stations stayed up")
    click.echo(f"split: {', '.join(f'{start:.0f} to {end:.0f} s' for start, end in split) or 'none'}")
    for title, found in (
        ("all", refusals),
        ("at those that stayed up", theirs),
        ("outside the split", outside),
    ):
        click.echo(f"refusals, {title}: {len(found)} {dict(Counter(refusal.status for refusal, _ in found))}")
    click.echo(f"belt wait at those that stayed up: {belt_wait(parcel_metrics)}")
    click.echo(f"  submitted before the split: {belt_wait([f for f in parcel_metrics if is_clear(0, f.t)])}")
    click.echo(f"longest refusing outside the split: {longest_s:.1f} s, {name_of(induct)} from {began:.0f} s")
    click.echo(f"promises broken: {[found.promise for found in record.judgement.findings if found.broken]}")


if __name__ == "__main__":
    main()
