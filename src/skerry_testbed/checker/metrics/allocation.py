"""How one parcel fared: its belt wait, its dock bound, and how soon and how firmly it found a robot."""

import math
from collections import defaultdict
from itertools import pairwise

from msgspec import Struct

from skerry.model.node_names import NOBODY, NodeId
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.evidence.slack import URGENT_S, Slack, slack_at_delivery_s
from skerry_testbed.checker.metrics.who_chose import Chooser, chooser
from skerry_testbed.checker.parallel import parallel_map
from skerry_testbed.history.events import Submit

SMALL_GROUP_ROBOTS = 10
KEPT_S = 2.0
SETTLING_S = 5.0


class ParcelMetrics(Struct):
    """None is for a figure that does not apply to this parcel."""

    task: str
    induct: NodeId
    t: float  # its first submission
    belt_wait_s: float
    dock_bound_s: float
    delivery_s: float
    allocation_s: float | None = None
    small_group: bool = False
    changes: int | None = None  # of the robot that its station named
    settled_changes: int | None = None  # those after allocation and within 5 s of the acknowledgement
    kept: bool | None = None
    unheard: bool = False  # picked up without any robot's ever naming a claimant: there was no auction
    chosen_by: Chooser | None = None
    requires: tuple[str, ...] = ()
    slack_s: float | None = None  # from its delivery to its cutoff; -inf if it has missed that undelivered
    was_urgent: bool = False  # when it was submitted


def parcel_metrics(evidence: Evidence) -> list[ParcelMetrics]:
    """Of every task that was submitted, those of the warm-up too."""
    submitted = [(parcel, parcel.submit) for parcel in evidence.parcels.values() if parcel.submit]
    start, submits = evidence.start, [submit for _, submit in submitted]
    fleet = evidence.setup.scenario.get("fleet", {}) if evidence.setup else {}
    swap_s = start.swap_s / fleet.get("load_positions", 1)  # the parcels of one robot share a swap
    bounds = dock_bounds(submits, start.handling_s, start.queue, start.berths, swap_s)
    every = parallel_map(
        lambda pair: _metrics(evidence, *pair, bounds[pair[0].task]), submitted, evidence.workers
    )
    slack = Slack(evidence)
    for (parcel, submit), metrics in zip(submitted, every, strict=True):
        metrics.slack_s = slack_at_delivery_s(parcel, evidence.end)
        metrics.was_urgent = slack.at_most_s(parcel, submit.t) < URGENT_S
    return every


def dock_bounds(
    submits: list[Submit], handling_s: float, queue: int, berths: int = 1, swap_s: float = 0.0
) -> dict[str, float]:
    """Each station serves its arrivals in turn, in the berth that is free first, with a robot always ready to
    swap in. A full queue still refuses."""
    starts: defaultdict[NodeId, list[float]] = defaultdict(list)
    bounds = {}
    for submit in sorted(submits, key=lambda submit: submit.t):
        earlier = starts[submit.induct]
        if len(earlier) >= queue and earlier[-queue] > submit.t:
            bounds[submit.task] = math.inf
        else:
            free_at = earlier[-berths] + handling_s + swap_s if len(earlier) >= berths else -math.inf
            earlier.append(max(submit.t, free_at))
            bounds[submit.task] = earlier[-1] - submit.t
    return bounds


def _metrics(evidence: Evidence, parcel: Parcel, submit: Submit, dock_bound_s: float) -> ParcelMetrics:
    metrics = ParcelMetrics(parcel.task, submit.induct, submit.t, math.inf, dock_bound_s, math.inf)
    metrics.requires = submit.requires
    if parcel.refuse or not parcel.ack:
        return metrics
    handover, ack = parcel.handover, parcel.ack.t
    picked = handover.began if handover else math.inf
    metrics.belt_wait_s = picked - submit.t
    if delivery := parcel.delivery:
        metrics.delivery_s = delivery.t - submit.t
    if not evidence.radio:
        return metrics  # a central dispatcher makes no claims

    views = evidence.station_views(parcel)
    named = [(t, robot) for t, robot in views if robot != NOBODY and t <= picked + evidence.clock_error_s]
    changed = [t for (_, old), (t, new) in pairwise(named) if old != new]
    metrics.changes = len(changed)
    if handover and metrics.belt_wait_s > KEPT_S:
        metrics.kept = [robot for t, robot in views if t <= picked - KEPT_S][-1:] == [handover.robot]

    track = evidence.tracks.get(parcel.task)
    heard = track is not None and (track.node_index < evidence.node_indices.robots).any()
    metrics.unheard = bool(handover) and not heard
    if handover and track:
        carrier = track.of_node_index(int(evidence.node_indices.node_index[handover.robot]))
        metrics.chosen_by = chooser(views, carrier, handover, parcel.agreed)
    at = allocated(evidence, parcel, submit, ack)
    # A task that was cancelled before it had a robot never needed one.
    if math.isfinite(at) or not parcel.cancel:
        metrics.allocation_s = at - ack
        metrics.settled_changes = sum(at < t <= ack + SETTLING_S for t in changed)
        leaders = evidence.islands.leader[evidence.islands.at(ack)]
        station = evidence.node_indices.node_index[submit.induct]
        fellows = leaders[: evidence.node_indices.robots] == leaders[station]
        metrics.small_group = int(fellows.sum()) < SMALL_GROUP_ROBOTS
    return metrics


def allocated(evidence: Evidence, parcel: Parcel, submit: Submit, ack: float) -> float:
    """The first instant, from the acknowledgement on, at which those who have stayed in the station's group
    all name one robot, or the parcel has been picked up and they name none but its carrier."""
    handover = parcel.handover
    track = evidence.tracks.get(parcel.task)
    if track is None:
        return max(ack, handover.began) if handover else math.inf
    islands, station = evidence.islands, int(evidence.node_indices.node_index[submit.induct])
    for end in evidence.search_ends(ack):
        leaving = islands.leaving(station, islands.at(ack), islands.at(end))
        tally = track.tally_while(leaving, ack, end)
        at = tally.first((tally.claimant >= 0) & (tally.claimant != NOBODY))
        if handover and (picked := max(ack, handover.began)) <= min(at, end):
            tally = track.tally_while(leaving, picked, end, blank=handover.robot)
            at = min(at, tally.first(tally.claimant == NOBODY))
        if math.isfinite(at):
            return at
    return math.inf
