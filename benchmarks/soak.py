"""Judges a long run of real processes against docs/bounds.md. Exits with 1 if it finds anything.

skerry run scenarios/other/soak.toml --out runs/soak && python benchmarks/soak.py runs/soak

Every sample of every node is held against its bounds. Then the last ten minutes are held against the first
ten in which pruning is under way, since a slow leak stays within a bound for a long time.
For a shorter run, give other seconds than 600 after the folder.
"""

import math
import sys
from bisect import bisect_left, bisect_right, insort
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from itertools import accumulate
from pathlib import Path
from statistics import fmean, median

from skerry.induct.requests.request_stamps import SUBJECTS_KEPT
from skerry.induct.saving.recent_writes import BARCODES_KEPT
from skerry.ledger.tombstones import PER_PAGE
from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry_testbed.checker.evidence.parcels import Parcel, parcels_of
from skerry_testbed.checker.metrics.allocation import ParcelMetrics
from skerry_testbed.checker.metrics.run_statistics import Spread
from skerry_testbed.history import History, read_history
from skerry_testbed.history.events import Down, MemorySample, Setup, Start, Up
from skerry_testbed.report.run_record import load_record

STRETCH_S = 600.0
PRUNING_S = 20.0  # a ledger looks for rows to prune every 10 s, and then tells its mirrors

KEPT = {Kind.INDUCT: "ledger.LedgerStorage.rows", Kind.EJECT: "eject.ReceiptStore.entries"}
DIGESTS = [f"induct.Refusals.{table}" for table in ("pages", "page_of", "kept_until", "carried_over")]
PAGES, DIGESTS_A_PAGE = "ledger.TaskIndex.pages", 64
TOMBSTONE_PAGES = "ledger.Tombstones.pages"
WRITTEN_ABOUT, STAMPED = "induct.RecentWrites.answered_at", "induct.Stamps.marked_at"
LAST_SAVED = "induct.Stamps.last_saved"
HANDED_OVER, MOST_HANDED_OVER = "transfer.InterlockedBelt.gone", 4096
_EARNED = {PAGES, TOMBSTONE_PAGES, HANDED_OVER, WRITTEN_ABOUT, STAMPED, LAST_SAVED}  # `_unearned` judges them
PRIVATE_MB = {Kind.ROBOT: 12.0, Kind.INDUCT: 32.0, Kind.EJECT: 8.0}
ROBOT_PSS_MB = 12.0
DISK_BYTES = 1_200_000  # no station of the test bed has the longer log of a site's mirrored stations
ROW_MB, ROW_DISK_BYTES, ENTRY_BLOCKS = 0.002, 1000, 8
COSTS = ("heap_blocks", "private_mb", "pss_mb", "disk_bytes")

Stretch = tuple[float, float]


class Soak:
    def __init__(
        self, history: History, parcel_metrics: Sequence[ParcelMetrics], stretch_s: float = STRETCH_S
    ) -> None:
        self.history, self.parcel_metrics = history, parcel_metrics
        self.start, self.setup = history.of(Start)[0], history.of(Setup)[0]
        last_s = self.start.duration_s - stretch_s
        begins = [*range(int(self.start.warmup_s), math.ceil(last_s), int(stretch_s)), last_s]
        self.stretches = [(from_s, from_s + stretch_s) for from_s in begins]
        self.snapshots = {
            kind: [s for s in history.of(MemorySample) if kind_of(s.node) is kind] for kind in Kind
        }
        self.inducts = len(self.setup.mirrors_of)
        self.nodes = self.setup.robots + self.inducts + "".join(self.setup.rows).count("S")
        self.spreads = {
            kind: [_spreads(snapshots, stretch) for stretch in self.stretches]
            for kind, snapshots in self.snapshots.items()
        }

    def findings(self) -> list[str]:
        """One for each kind of node and figure: the first."""
        found = dict.fromkeys(self._slowed(), "")
        for kind in Kind:
            for check in (self._exceeded, self._unpruned, self._unearned, self._growing):
                for what, story in check(kind):
                    found.setdefault(f"{kind.name.lower()}: {what}", f": {story}")
        return [what + story for what, story in found.items()]

    def waits(self, stretch: Stretch) -> tuple[float, float, float, float]:
        """The mean and p99 of the belt wait, and of the dock bound."""
        parcel_metrics = [metrics for metrics in self.parcel_metrics if stretch[0] <= metrics.t < stretch[1]]
        waits, bounds = (
            [metrics.belt_wait_s for metrics in parcel_metrics],
            [metrics.dock_bound_s for metrics in parcel_metrics],
        )
        return fmean(waits), Spread.of(waits).p99, fmean(bounds), Spread.of(bounds).p99

    def most_entries(self, table: str, kept: int) -> int:
        """By the package that a table is in, so that a new table has a bound before anybody gives it one."""
        match table.split("."):
            case ["auction" | "baselines", *_]:
                return self.inducts * self.start.queue + self.setup.robots + self.inducts + 512
            case ["net", "Transceiver", *_]:
                return int(self.setup.scenario["radio"]["kbit_s"] * 125 / 76)
            case _ if table == HANDED_OVER:
                return MOST_HANDED_OVER
            case _ if table == WRITTEN_ABOUT:
                return BARCODES_KEPT
            case _ if table in (STAMPED, LAST_SAVED):
                return SUBJECTS_KEPT
            case _:
                return 2 * kept + self.nodes + 512

    def _slowed(self) -> Iterator[str]:
        """Busy stations come and go, so the wait is taken over and above the dock bound."""
        first, last = self.waits(self.stretches[0]), self.waits(self.stretches[-1])
        for place, figure, allowed_s in ((0, "mean", 1.0), (1, "p99", 5.0)):
            was_s, is_s = (waits[place] - waits[place + 2] for waits in (first, last))
            if not is_s <= was_s + allowed_s < math.inf:
                yield f"belt wait: its {figure} went from {was_s:.1f} to {is_s:.1f} s above the dock bound"

    def _exceeded(self, kind: Kind) -> Iterator[tuple[str, str]]:
        kept: defaultdict[NodeId, int] = defaultdict(int)  # the most so far: files and heaps don't shrink
        for snapshot in self.snapshots[kind]:
            rows = kept[snapshot.node] = max(kept[snapshot.node], snapshot.tables.get(KEPT.get(kind, ""), 0))
            bounds = {table: self.most_entries(table, rows) for table in snapshot.tables}
            bounds["private_mb"] = PRIVATE_MB[kind] + rows * ROW_MB
            bounds["disk_bytes"] = DISK_BYTES + rows * ROW_DISK_BYTES
            for figure, size in _figures(snapshot).items():
                if size > bounds.get(figure, math.inf):
                    yield f"{figure} is beyond its bound", f"{_had(snapshot, size)}, of {bounds[figure]:,.0f}"
        for (from_s, _), spreads in zip(self.stretches, self.spreads[kind], strict=True):
            if not spreads:
                yield "not sampled", f"from {from_s:.0f} s"
            elif kind is Kind.ROBOT and (pss_mb := spreads["pss_mb"][0]) > ROBOT_PSS_MB:
                yield "pss_mb is beyond its bound", f"{pss_mb:.1f} on average from {from_s:.0f} s"

    def _unpruned(self, kind: Kind) -> Iterator[tuple[str, str]]:
        """A station may hold the tasks from the oldest that ended within the retention time on, by the
        client's record. The time counts from the last start of whoever prunes, so those are left out."""
        if kind not in KEPT:
            return
        retention_s = self.start.retention_s
        within_s = PRUNING_S + (retention_s if kind is Kind.INDUCT else min(900.0, retention_s * 2 / 3))
        parcels: defaultdict[NodeId, list[Parcel]] = defaultdict(list)
        for parcel in parcels_of(self.history).values():
            if parcel.submit and (parcel.ack or parcel.outcomes):
                parcels[parcel.submit.induct if kind is Kind.INDUCT else parcel.submit.eject].append(parcel)
        tasks = defaultdict(lambda: _Tasks([]), {node: _Tasks(its) for node, its in parcels.items()})
        downs = [
            (down.node, down.t, self._back_at(down)) for down in self.history.of(Down) if down.node in tasks
        ]
        shown = False
        for snapshot in self.snapshots[kind]:
            owners = self._owners_at(snapshot.node)
            if not any(node in owners and t <= snapshot.t < back + within_s for node, t, back in downs):
                most = sum(tasks[owner].since(snapshot.t - within_s, snapshot.t) for owner in owners)
                held = snapshot.tables.get(KEPT[kind], 0) - snapshot.tables.get(TOMBSTONE_PAGES, 0)
                held -= len(owners) * (kind is Kind.INDUCT)  # each ledger has a page for its first epoch
                shown |= 0 < held <= most < sum(tasks[owner].since(-math.inf, snapshot.t) for owner in owners)
                if held > most:
                    yield "finished tasks outstay the retention", f"{_had(snapshot, held)}, of {most:,}"
        if not shown:
            yield "pruning was not seen", f"in {KEPT[kind]}, with retention_s = {retention_s:g}"

    def _unearned(self, kind: Kind) -> Iterator[tuple[str, str]]:
        """Tombstones take weeks to reach their level. So a ledger may have one for each task that it can have
        pruned, and a refusal for each that it has refused, on no more pages than those need. A belt's memory
        takes hours, and may have an entry for each parcel that a vehicle has agreed to load there.
        So does the memory of recent writes, with one for each parcel that was submitted."""
        if kind is not Kind.INDUCT:
            return
        refused: defaultdict[NodeId, list[float]] = defaultdict(list)
        pruned: defaultdict[NodeId, list[float]] = defaultdict(list)
        loaded: defaultdict[NodeId, list[float]] = defaultdict(list)
        submitted: defaultdict[NodeId, list[float]] = defaultdict(list)
        for parcel in parcels_of(self.history).values():
            if submit := parcel.submit:
                insort(submitted[submit.induct], submit.t)
            if submit and parcel.refuse:
                insort(refused[submit.induct], submit.t)
            if submit and parcel.agreed:
                insort(loaded[submit.induct], parcel.agreed[0].t)
            if submit and (parcel.outcomes or not parcel.refuse):
                ends_at = parcel.delivery.t if parcel.delivery else submit.t
                insort(pruned[submit.induct], ends_at + self.start.retention_s)
        for snapshot in self.snapshots[kind]:
            owners = self._owners_at(snapshot.node)
            # One more may stand for the refusals that went with a disk.
            digests = {own: bisect_right(refused[own], snapshot.t) + 1 for own in owners}
            bounds = dict.fromkeys(DIGESTS, digests[snapshot.node])
            tombstones = (bisect_right(pruned[own], snapshot.t) for own in owners)
            bounds[TOMBSTONE_PAGES] = sum(math.ceil(count / PER_PAGE) for count in tombstones)
            bounds[PAGES] = sum(math.ceil(count / DIGESTS_A_PAGE) for count in digests.values())
            bounds[PAGES] += snapshot.tables.get(TOMBSTONE_PAGES, 0)
            bounds[HANDED_OVER] = bisect_right(loaded[snapshot.node], snapshot.t)
            bounds[WRITTEN_ABOUT] = bounds[LAST_SAVED] = bisect_right(submitted[snapshot.node], snapshot.t)
            # A mirror marks the barcodes that clients ask it about, too.
            bounds[STAMPED] = self.nodes + sum(bisect_right(submitted[own], snapshot.t) for own in owners)
            for table, most in bounds.items():
                if (size := snapshot.tables.get(table, 0)) > most:
                    yield f"{table} outgrows its causes", f"{_had(snapshot, size)}, of {most:,}"

    def _owners_at(self, node: NodeId) -> set[NodeId]:
        return {node, *(own for own, its in self.setup.mirrors_of.items() if node in its)}

    def _back_at(self, down: Down) -> float:
        return next((up.t for up in self.history.of(Up) if up.node == down.node and up.t > down.t), math.inf)

    def _growing(self, kind: Kind) -> Iterator[tuple[str, str]]:
        (last_s, end_s), snapshots = self.stretches[-1], self.snapshots[kind]
        level_s = self.start.retention_s + (end_s - last_s) / 2
        early = next((s for s in self.stretches if level_s <= s[0] and s[1] <= last_s), None)
        if early is None:
            yield "too short to show a level", f"tables fill for the first {level_s:.0f} s"
            return
        before, after = _usual(snapshots, early), _usual(snapshots, self.stretches[-1])
        tables, fullest = after.keys() - COSTS, _usual(snapshots, early, max)
        # What tables have gained is judged there, and not again in the heap.
        gained = max(0.0, sum(after[table] - before[table] for table in tables))
        allowed = {
            "heap_blocks": 1.03 * before["heap_blocks"] + 100 + gained * ENTRY_BLOCKS,
            "private_mb": 1.05 * before["private_mb"] + gained * ROW_MB / 2,
        }
        for table in tables - _EARNED:
            package = table.partition(".")[0]
            # A channel remembers its last few hundred peers, which takes hours to fill.
            if not table.startswith("net.Packets."):
                # The claim table keeps a slot for each parcel of the longest queue that a belt has had.
                allowed[table] = 1.2 * fullest[table] + 2 * (self.inducts if package == "auction" else 1)
        for figure, most in sorted(allowed.items()):
            if after[figure] > most:
                story = (
                    f"{before[figure]:,.1f} from {early[0]:.0f} s, {after[figure]:,.1f} from {last_s:.0f} s"
                )
                yield f"{figure} still grows", story


class _Tasks:
    """Of one station, in the order of their submission."""

    def __init__(self, parcels: list[Parcel]) -> None:
        spans = sorted((p.submit.t, _ended_at(p)) for p in parcels)
        self._submitted = [t for t, _ in spans]
        self._all_ended = list(accumulate((t for _, t in spans), max))

    def since(self, ended_s: float, now: float) -> int:
        """How many have come by now, from the first that had not ended by then."""
        return max(0, bisect_right(self._submitted, now + 1) - bisect_left(self._all_ended, ended_s))


def _ended_at(parcel: Parcel) -> float:
    """When the client first read the outcome that stands."""
    outcomes = parcel.outcomes
    return next((read.t for read in outcomes if read.state == outcomes[-1].state), math.inf)


def _figures(snapshot: MemorySample) -> dict[str, float]:
    return {figure: getattr(snapshot, figure) for figure in COSTS} | snapshot.tables


def _had(snapshot: MemorySample, size: float) -> str:
    return f"{name_of(snapshot.node)} had {size:,.6g} at {snapshot.t:.0f} s"


def _spreads(snapshots: Sequence[MemorySample], stretch: Stretch) -> dict[str, tuple[float, float]]:
    """The mean and the most of each figure."""
    samples = [_figures(snapshot) for snapshot in snapshots if stretch[0] <= snapshot.t < stretch[1]]
    columns = {figure: [sample.get(figure, 0) for sample in samples] for figure in set().union(*samples)}
    return {figure: (fmean(column), max(column)) for figure, column in columns.items()}


def _usual(
    snapshots: Sequence[MemorySample], stretch: Stretch, pick: Callable = median
) -> defaultdict[str, float]:
    """The mean, over the nodes, of each one's median: a queue that is full for a moment is no growth."""
    samples: defaultdict[NodeId, list[dict[str, float]]] = defaultdict(list)
    for snapshot in snapshots:
        if stretch[0] <= snapshot.t < stretch[1]:
            samples[snapshot.node].append(_figures(snapshot))
    usual: defaultdict[str, float] = defaultdict(float)
    for its in samples.values():
        for figure in set().union(*its):
            usual[figure] += pick(sample.get(figure, 0) for sample in its) / len(samples)
    return usual


def show(soak: Soak) -> None:
    def row(name: str, cells: Sequence[str]) -> None:
        print(f"{name:36}", *(f"{cell:>18}" for cell in cells))

    row("from", [f"{from_s:.0f} s" for from_s, _ in soak.stretches])
    waits = [soak.waits(stretch) for stretch in soak.stretches]
    row("belt wait, mean / p99", [f"{mean:.2f} / {p99:.1f}" for mean, p99, _, _ in waits])
    row("dock bound, mean / p99", [f"{mean:.2f} / {p99:.1f}" for _, _, mean, p99 in waits])
    for kind, spreads in soak.spreads.items():
        print(f"\n{kind.name.lower()}s, mean / most of {len(soak.snapshots[kind]):,} samples")
        for figure in (*COSTS, *sorted(set().union(*spreads) - set(COSTS))):
            pairs = [spread.get(figure, (0, 0)) for spread in spreads]
            row(figure, [f"{mean:.{1 if most < 1000 else 0}f} / {round(most, 1)}" for mean, most in pairs])


def main(run: Path, stretch_s: float = STRETCH_S) -> int:
    soak = Soak(read_history(run), load_record(run).parcel_metrics, stretch_s)
    show(soak)
    findings = soak.findings()
    print("", *findings or ["Every node stayed within its bounds, and nothing grew or slowed."], sep="\n")
    return 1 if findings else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), *map(float, sys.argv[2:])))
