"""Everything that is reported about one run, and its two files.

`report.json` is for other programs. JSON has no infinity, so an infinite figure is "inf" there, and null is
for one that was not measured. `record.msgpack` also has each parcel's metrics, for `skerry compare`.
"""

import json
import math
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec import Struct

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, kind_of
from skerry_testbed.checker import Evidence, Judgement, judge
from skerry_testbed.checker.metrics.allocation import ParcelMetrics, parcel_metrics
from skerry_testbed.checker.metrics.resource_cost import Cost, cost
from skerry_testbed.checker.metrics.run_statistics import Figures, figures, measured
from skerry_testbed.history import History
from skerry_testbed.history.events import Apart, Battery, End, Fault, FaultEnd, Setup, Start

FILE = "record.msgpack"

_SAMPLES = 1500
_APART_S = 1.0


class FaultMark(Struct, frozen=True):
    kind: str
    target: str
    start: float
    end: float | None
    hit: int
    wanted: int


class IslandSample(Struct, frozen=True, array_like=True):
    t: float
    groups: int
    outside_largest: int


class Record(Struct, frozen=True):
    setup: Setup
    start: Start
    end_s: float
    drained: bool
    machines: int
    clock_error_s: float
    judgement: Judgement
    figures: Figures
    cost: Cost
    faults: list[FaultMark]
    counters: dict[str, int]
    parcel_metrics: list[ParcelMetrics]  # those of the warm-up too
    islands: list[IslandSample]
    batteries: list[Battery] = []
    flaws: list[str] = []  # why the run can't be judged in full

    @property
    def promises_kept(self) -> bool | None:
        """None if no promise broke in what there is to judge, but that is not the whole run."""
        return None if self.flaws and self.judgement.kept else self.judgement.kept

    @property
    def measured_parcels(self) -> list[ParcelMetrics]:
        return [parcel for parcel in self.parcel_metrics if parcel.t >= self.start.warmup_s]

    def save(self, run: Path) -> None:
        (run / FILE).write_bytes(msgspec.msgpack.encode(self))
        findings, figures, delay = self.judgement.findings, self.figures, self.figures.traffic_delay
        fields = msgspec.structs.asdict
        report = {
            "scenario": self.setup.name,
            **{key: getattr(self.setup, key) for key in ("seed", "strategy", "driver", "robots")},
            **{key: getattr(self, key) for key in ("end_s", "drained", "machines", "clock_error_s")},
            "promises_kept": self.promises_kept,
            "flaws": self.flaws,
            **fields(self.cost),
            **fields(figures.service),
            **fields(figures.flow),
            **fields(figures.churn),
            **(fields(figures.batteries) if figures.batteries else {}),
            "longest_disagreement_s": figures.longest_disagreement_s,
            "merge_time_s": figures.merge_time_s,
            "merges": figures.merges,
            "chutes": figures.chutes,
            "lost_in_traffic": delay and {key: s for key, s in fields(delay).items() if key != "by_cell_s"},
            "promises": [{"status": finding.status, **fields(finding)} for finding in findings],
            "faults": self.faults,
            "counters": self.counters,
        }
        write_json(run / "report.json", report)


def exit_status(records: Sequence[Record]) -> int:
    verdicts = {record.promises_kept for record in records}
    return 1 if False in verdicts else 3 if None in verdicts else 0


def write_json(path: Path, value: object) -> None:
    path.write_text(json.dumps(_plain(msgspec.to_builtins(value)), indent=1) + "\n")


def _plain(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _plain(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_plain(item) for item in value]
    if isinstance(value, float):
        return round(value, 6) if math.isfinite(value) else str(value)
    return value


def load_record(run: Path) -> Record:
    try:
        return msgspec.msgpack.decode((run / FILE).read_bytes(), type=Record)
    except (OSError, msgspec.DecodeError) as error:
        raise BadInput(f"{run / FILE}: {error}: `skerry check {run}` writes it anew") from None


def record_of(history: History, workers: int = 1, flaws: Sequence[str] = ()) -> Record:
    evidence = Evidence(history, workers)
    is_endless = evidence.setup and evidence.setup.driver == "up"
    if not (history.of(End) or is_endless):
        flaws = [*flaws, "the history stops before the run's end"]
    all_parcel_metrics = parcel_metrics(evidence)
    return Record(
        setup=evidence.setup
        or Setup("unnamed", 0, "unknown", "unknown", evidence.node_indices.robots, [], t=0.0),
        start=evidence.start,
        end_s=evidence.end,
        drained=evidence.drained,
        machines=history.machines,
        clock_error_s=history.clock_error_s,
        judgement=judge(evidence),
        figures=figures(evidence, all_parcel_metrics),
        cost=cost(evidence, *measured(evidence)),
        faults=_fault_marks(history),
        counters=dict(sorted(history.counters.items())),
        parcel_metrics=all_parcel_metrics,
        islands=_island_samples(evidence),
        batteries=list(history.of(Battery)[:: 1 + len(history.of(Battery)) // _SAMPLES]),
        flaws=list(flaws),
    )


def _fault_marks(history: History) -> list[FaultMark]:
    ends = {end.number: end.t for end in history.of(FaultEnd)}
    marks = []
    for fault in history.of(Fault):
        # A split's count is of robots, though stations go with them.
        nodes = [node for node in fault.nodes if fault.kind != "split" or kind_of(node) is Kind.ROBOT]
        kinds = {kind_of(node).name.lower() for node in nodes}
        target = "machine" if len(kinds) > 1 else "".join(kinds)
        marks.append(FaultMark(fault.kind, target, fault.t, ends.get(fault.number), len(nodes), fault.wanted))
    return [*marks, *_times_apart(history)]


def _times_apart(history: History) -> Iterator[FaultMark]:
    """The stretches in which some machine missed another, whether that was down or only cut off."""
    missing, since, missed = 0, 0.0, set[int]()
    for apart in history.of(Apart):
        if not missing:
            since, missed = apart.t, set()
        missed.update(apart.nodes)
        missing += 1 if apart.on else -1
        if not missing and apart.t - since >= _APART_S:
            yield FaultMark("apart", "machines", since, apart.t, len(missed), len(missed))
    if missing:
        yield FaultMark("apart", "machines", since, None, len(missed), len(missed))


def _island_samples(evidence: Evidence) -> list[IslandSample]:
    islands, counts = evidence.islands, evidence.islands.counts()
    samples = []
    for t in np.linspace(0, evidence.end, _SAMPLES, endpoint=False).tolist():
        leaders = islands.leader[interval := islands.at(t)][islands.present[interval]]
        largest = int(np.bincount(leaders).max(initial=0))
        samples.append(IslandSample(t, counts[interval], len(leaders) - largest))
    return samples
