"""The figures of docs/promises.md. They cover the tasks that were submitted from `warmup_s` on.

A percentile is the nearest rank, a value that some parcel really had, so infinite waits need no special case.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from statistics import fmean
from typing import Self

import numpy as np
from msgspec import Struct

from skerry.model.node_names import NodeId, name_of
from skerry.model.tasks import State
from skerry_testbed.checker.evidence.contacts import contacts_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.slack import slack_at_delivery_s
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.checker.metrics.allocation import ParcelMetrics
from skerry_testbed.checker.metrics.chute_use import ChuteUse, chute_use
from skerry_testbed.checker.metrics.disagreement import longest_disagreement_s
from skerry_testbed.checker.metrics.merges import Churn, Merge, churn, merges
from skerry_testbed.checker.metrics.resource_cost import share
from skerry_testbed.checker.metrics.traffic_delay import TrafficDelay, traffic_delay
from skerry_testbed.checker.metrics.who_chose import Chooser, shares
from skerry_testbed.history.events import Battery, Driven, Drop, Flat, Poses


class BatteryFigures(Struct, frozen=True):
    """These show whether a belt wait was bought by running the fleet down. Charges run from 0 to 1."""

    flat_robots: int  # in the whole run
    least_charge: float  # likewise
    share_on_chargers: float  # of the fleet, on average between warm-up and duration
    mean_charge_at_warmup: float
    mean_charge_at_duration: float


def battery_figures(evidence: Evidence, start: float, end: float) -> BatteryFigures | None:
    """None if the robots had no batteries. Between two samples the fleet's mean is interpolated."""
    samples = evidence.history.of(Battery)
    if not samples or evidence.setup is None:
        return None
    times = [sample.t for sample in samples]
    at_start, at_end = np.interp([start, end], times, [sample.mean for sample in samples]).tolist()
    charging = [sample.charging for sample in samples if start <= sample.t <= end] or [samples[-1].charging]
    return BatteryFigures(
        flat_robots=len(evidence.history.of(Flat)),
        least_charge=min(sample.least for sample in samples),
        share_on_chargers=fmean(charging) / evidence.setup.robots,
        mean_charge_at_warmup=at_start,
        mean_charge_at_duration=at_end,
    )


class Spread(Struct, frozen=True):
    count: int
    infinite: int = 0
    p50: float | None = None
    p99: float | None = None
    max: float | None = None

    @classmethod
    def of(cls, values: Iterable[float | None]) -> Self:
        ranked = sorted(value for value in values if value is not None)
        if not ranked:
            return cls(0)
        p50, p99 = (ranked[-(-percent * len(ranked) // 100) - 1] for percent in (50, 99))
        return cls(len(ranked), ranked.count(math.inf), p50, p99, ranked[-1])


class ServiceFigures(Struct, frozen=True):
    """The figures that come from `ParcelMetrics` alone, so that several runs' parcels can be pooled."""

    belt_wait_s: Spread
    worst_station: str | None
    worst_station_p99_s: float | None
    dock_bound_s: Spread
    allocation_s: Spread
    allocation_in_small_groups_s: Spread
    claimant_changes_a_task: float | None
    settled_changes_in_5_s: float | None
    claims_kept: float | None
    submission_to_delivery_s: Spread
    allocation_by_radio_s: Spread = Spread(0)  # without the parcels that went straight to a robot at the dock
    who_chose: dict[Chooser, float] = {}  # shares of the parcels that were picked up
    belt_wait_by_requirement_s: dict[str, Spread] = {}  # if any parcel has one; the others are under "none"
    late_by_s: Spread = Spread(0)  # of the saved parcels that missed their cutoffs
    urgent_parcels: int = 0  # the saved ones that were urgent when they were submitted
    urgent_parcels_late: int = 0

    @classmethod
    def of(cls, parcel_metrics: Sequence[ParcelMetrics]) -> Self:
        stations = by_station(parcel_metrics)
        worst = max(stations, key=lambda induct: stations[induct].p99 or 0.0, default=None)
        in_large_groups = [parcel for parcel in parcel_metrics if not parcel.small_group]
        slacks = [(one.slack_s, one.was_urgent) for one in parcel_metrics if one.slack_s is not None]
        return cls(
            belt_wait_s=Spread.of(parcel.belt_wait_s for parcel in parcel_metrics),
            worst_station=None if worst is None else name_of(worst),
            worst_station_p99_s=None if worst is None else stations[worst].p99,
            dock_bound_s=Spread.of(parcel.dock_bound_s for parcel in parcel_metrics),
            allocation_s=Spread.of(parcel.allocation_s for parcel in in_large_groups),
            allocation_in_small_groups_s=Spread.of(p.allocation_s for p in parcel_metrics if p.small_group),
            claimant_changes_a_task=known_mean(parcel.changes for parcel in parcel_metrics),
            settled_changes_in_5_s=known_mean(parcel.settled_changes for parcel in parcel_metrics),
            claims_kept=known_mean(parcel.kept for parcel in parcel_metrics),
            submission_to_delivery_s=Spread.of(parcel.delivery_s for parcel in parcel_metrics),
            allocation_by_radio_s=Spread.of(p.allocation_s for p in in_large_groups if not p.unheard),
            who_chose=shares(parcel.chosen_by for parcel in parcel_metrics),
            belt_wait_by_requirement_s=_by_requirement(parcel_metrics),
            late_by_s=Spread.of(-slack_s for slack_s, _ in slacks if slack_s < 0),
            urgent_parcels=sum(was_urgent for _, was_urgent in slacks),
            urgent_parcels_late=sum(was_urgent and slack_s < 0 for slack_s, was_urgent in slacks),
        )


class Flow(Struct, frozen=True):
    submitted: int
    saved: int
    refusals: int
    refusals_by_status: dict[str, int]
    delivered: int  # of the saved, as the world saw it
    undeliverables: int
    undeliverables_by_reason: dict[str, int]
    cancelled: int
    missed_cutoffs: int
    share_saved: float | None
    share_delivered: float | None
    deliveries_an_hour: float | None  # drops at eject stations between warm-up and duration
    driven_empty_m: float
    driven_loaded_m: float
    mean_loaded_trip_s: float | None = (
        None  # of the delivered, from the end of loading until unloading starts
    )
    overlaps: int | None = None  # these two are of the whole run, and only of solid robots
    long_stands: int | None = None
    contacts: int | None = None  # these two are of the whole run, and only of vehicles with scanners
    protective_stops: int | None = None
    mean_parcels_a_trip: float | None = None  # of the trips that began between warm-up and duration


class Figures(Struct, frozen=True):
    service: ServiceFigures
    flow: Flow
    churn: Churn
    merges: list[Merge]
    merge_time_s: float | None  # the longest
    batteries: BatteryFigures | None = None
    longest_disagreement_s: float | None = None
    chutes: dict[str, ChuteUse] = {}
    traffic_delay: TrafficDelay | None = None


def measured(evidence: Evidence) -> tuple[float, float]:
    """The stretch over which rates are taken."""
    end = min(evidence.start.duration_s, evidence.end)
    return min(evidence.start.warmup_s, end), end


def figures(evidence: Evidence, parcel_metrics: Sequence[ParcelMetrics]) -> Figures:
    service = ServiceFigures.of([parcel for parcel in parcel_metrics if parcel.t >= evidence.start.warmup_s])
    ended = merges(evidence)
    longest = max((merge.merge_s for merge in ended), default=None)
    span = measured(evidence)
    batteries, disagreement_s = battery_figures(evidence, *span), longest_disagreement_s(evidence)
    return Figures(
        service,
        _flow(evidence),
        churn(evidence, *span),
        ended,
        longest,
        batteries,
        disagreement_s,
        chute_use(evidence, *span),
        traffic_delay(evidence, *span),
    )


def by_station(parcel_metrics: Iterable[ParcelMetrics]) -> dict[NodeId, Spread]:
    waits: defaultdict[NodeId, list[float]] = defaultdict(list)
    for parcel in parcel_metrics:
        waits[parcel.induct].append(parcel.belt_wait_s)
    return {induct: Spread.of(waits[induct]) for induct in sorted(waits)}


def _by_requirement(parcel_metrics: Iterable[ParcelMetrics]) -> dict[str, Spread]:
    waits: defaultdict[tuple[str, ...], list[float]] = defaultdict(list)
    for parcel in parcel_metrics:
        waits[parcel.requires].append(parcel.belt_wait_s)
    return {" and ".join(needs) or "none": Spread.of(waits[needs]) for needs in sorted(waits) if any(waits)}


def _flow(evidence: Evidence) -> Flow:
    start, end = measured(evidence)
    parcels = [p for p in evidence.parcels.values() if p.submit and p.submit.t >= evidence.start.warmup_s]
    saved = [parcel for parcel in parcels if parcel.ack]
    delivered = sum(parcel.delivery is not None for parcel in saved)
    refusals = Counter(str(parcel.refuse.status) for parcel in parcels if parcel.refuse)
    outcomes = [parcel.outcomes[-1] for parcel in parcels if parcel.outcomes]
    reasons = Counter(read.reason or "none" for read in outcomes if read.state == State.UNDELIVERABLE)
    drops = sum(drop.at is not None and start <= drop.t < end for drop in evidence.history.of(Drop))
    driven = [(metres, share(metres, start, math.inf)) for metres in evidence.history.of(Driven)]
    trips_s = [
        p.delivery.t - p.handover.t - evidence.start.handling_s for p in saved if p.handover and p.delivery
    ]
    traffic, contacts = traffic_of(evidence), contacts_of(evidence)
    stops = sum(len(block.protective_stops) for block in evidence.history.of(Poses))
    return Flow(
        submitted=len(parcels),
        saved=len(saved),
        refusals=refusals.total(),
        refusals_by_status=dict(refusals),
        delivered=delivered,
        undeliverables=reasons.total(),
        undeliverables_by_reason=dict(reasons),
        cancelled=sum(read.state == State.CANCELLED for read in outcomes),
        missed_cutoffs=sum((slack_at_delivery_s(parcel, evidence.end) or 0.0) < 0 for parcel in saved),
        share_saved=len(saved) / len(parcels) if parcels else None,
        share_delivered=delivered / len(saved) if saved else None,
        deliveries_an_hour=3600 * drops / (end - start) if end > start else None,
        driven_empty_m=sum(metres.empty_m * part for metres, part in driven),
        driven_loaded_m=sum(metres.loaded_m * part for metres, part in driven),
        mean_loaded_trip_s=known_mean(trips_s),
        overlaps=len(list(traffic.floor_use.overlaps())) if traffic and contacts is None else None,
        long_stands=len(traffic.long_stands) if traffic else None,
        contacts=None if contacts is None else len(contacts),
        protective_stops=None if contacts is None else stops,
        mean_parcels_a_trip=known_mean(
            len(trip) for trip in evidence.loads.trips if start <= trip[0].t < end
        ),
    )


def known_mean(values: Iterable[float | None]) -> float | None:
    known = [value for value in values if value is not None]
    return fmean(known) if known else None
