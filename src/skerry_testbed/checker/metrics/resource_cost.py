"""What a run cost: cores, memory, airtime, and how well the emulator kept up.

Rates are means over the measured stretch, from the end of the warm-up to the last arrival, so that neither
the start nor a long, idle drain flatters them. Lag is over the whole run, as the promises are.
"""

from collections import Counter, defaultdict

from msgspec import Struct

from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.history.events import Driven, Lag, Traffic, Usage

LAG_BUDGET_MS = 20.0


class KindCost(Struct, frozen=True):
    processes: int
    cores: float
    pss_mb_each: float | None


class Cost(Struct, frozen=True):
    """None is for what the driver did not measure: virtual time has no processes, and no lag."""

    cores: float | None
    robot_pss_mb: float | None
    robot_tx_bytes_s: float | None  # payload
    frames_sent_s: float | None
    frames_heard: int
    frames_lost_to_airtime: int
    emulator_lag_p99_ms: float | None
    emulator_lag_max_ms: float | None
    emulator_fell_behind: bool
    by_kind: dict[str, KindCost]
    robot_air_bytes_s: float | None = None  # with each frame's overhead, which short frames would hide
    frames_dropped_unsent: int = 0  # by their senders' queues, on shared air


def share(amount: Usage | Traffic | Driven, start: float, end: float) -> float:
    """How much of the stretch that an amount covers lies between two times."""
    if amount.over_s <= 0:
        return float(start <= amount.t <= end)
    return max(0.0, min(amount.t, end) - max(amount.t - amount.over_s, start)) / amount.over_s


def cost(evidence: Evidence, start: float, end: float) -> Cost:
    history = evidence.history
    by_kind = _by_kind(history.of(Usage), start, end)
    traffic = history.of(Traffic)
    sent_bytes_s = air_bytes_s = frames_s = None
    if span_s := _covered_s(traffic, start, end):
        robots = evidence.setup.robots if evidence.setup else evidence.node_indices.robots
        robot_s = span_s * max(robots, 1)
        sent_bytes_s = sum(t.robot_tx_bytes * share(t, start, end) for t in traffic) / robot_s
        air_bytes_s = sum(t.robot_air_bytes * share(t, start, end) for t in traffic) / robot_s or None
        frames_s = sum(t.frames_sent * share(t, start, end) for t in traffic) / span_s
    lags: Counter[float] = Counter()
    for lag in history.of(Lag):
        for ms, count in zip(lag.ms, lag.counts, strict=True):
            lags[ms] += count * (lag.t >= 0)
    p99_ms = _lag_ms(+lags, 0.99)
    return Cost(
        cores=sum(kind.cores for kind in by_kind.values()) if by_kind else None,
        robot_pss_mb=by_kind["robot"].pss_mb_each if "robot" in by_kind else None,
        robot_tx_bytes_s=sent_bytes_s,
        frames_sent_s=frames_s,
        frames_heard=sum(t.frames_heard for t in traffic),
        frames_lost_to_airtime=sum(t.lost_to_airtime for t in traffic),
        emulator_lag_p99_ms=p99_ms,
        emulator_lag_max_ms=max(+lags, default=None),
        emulator_fell_behind=p99_ms is not None and p99_ms > LAG_BUDGET_MS,
        by_kind=by_kind,
        robot_air_bytes_s=air_bytes_s,
        frames_dropped_unsent=sum(t.dropped_unsent for t in traffic),
    )


def _covered_s(amounts: list[Usage] | list[Traffic], start: float, end: float) -> float:
    """From the first to the last moment of the stretch that any of them covers."""
    if not amounts:
        return 0.0
    return max(0.0, min(end, amounts[-1].t) - max(start, min(a.t - a.over_s for a in amounts)))


def _by_kind(usages: list[Usage], start: float, end: float) -> dict[str, KindCost]:
    kinds: defaultdict[str, list[Usage]] = defaultdict(list)
    for usage in usages:
        kinds[usage.kind].append(usage)
    costs = {}
    for kind, samples in sorted(kinds.items()):
        if not (span_s := _covered_s(samples, start, end)):
            continue
        weighed = [sample for sample in samples if sample.pss_mb is not None and sample.processes]
        weighed = [sample for sample in weighed if share(sample, start, end)] or weighed
        processes = sum(sample.processes for sample in weighed)
        costs[kind] = KindCost(
            processes=round(sum(s.processes * s.over_s * share(s, start, end) for s in samples) / span_s),
            cores=sum(sample.cpu_s * share(sample, start, end) for sample in samples) / span_s,
            pss_mb_each=sum(sample.pss_mb or 0 for sample in weighed) / processes if weighed else None,
        )
    return costs


def _lag_ms(lags: Counter[float], quantile: float) -> float | None:
    to_go = quantile * lags.total()
    for ms in sorted(lags):
        to_go -= lags[ms]
        if to_go <= 0:
            return ms
    return None
