"""Whom a *closed* chute, one that is full or drained, may delay: only parcels that have no other.

A history can't show how a parcel would have fared without that chute. So these are the delays that it can
show, each counted only while no fault could explain it:

    tied up      a robot was loaded with a parcel whose chutes had all been closed for some seconds
    kept         a carrier stayed near a closed chute for a minute, while a parcel aboard had an open one
    passed over  a parcel with an open chute stayed on its belt, while a robot that could take it stood idle
                 in the berth, or took parcels that had come much later
"""

import math
from collections.abc import Iterator, Sequence
from functools import cache, cached_property

import numpy as np
from numpy.typing import NDArray

from skerry.floors.floor import Floor
from skerry.model.node_names import NodeId, name_of
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.evidence.quorums import Quorums
from skerry_testbed.checker.evidence.slack import URGENT_S, Slack
from skerry_testbed.checker.evidence.traffic import traffic_of
from skerry_testbed.checker.intervals import Span, common, gaps
from skerry_testbed.checker.promises.saved import Breach
from skerry_testbed.checker.promises.undeliverable import NOTICE_S, UNDRAIN_S
from skerry_testbed.history.events import Agreed, Drop, Handover, Positions, Submit

_KEPT_S = 60.0
_NEAR_M = 15.0
_DRIVE_S = 20.0  # the most that counts of the way in or out, which takes a slow robot minutes
_STANDS_S = 10.0  # one that has got no further for so long is not driving
_IDLE_S = 30.0
_MUCH_LATER_S = 45.0
_OVERTAKERS = 3
_SPREAD_S = 10.0  # for a plan to get from one running station to another


class ChuteDelays:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence
        self._chutes = evidence.chutes
        self._slack = Slack(evidence)
        self._unable = cache(self._find_unable)

    def of(self, parcel: Parcel) -> Iterator[Breach]:
        """It is not judged if the history doesn't show exactly which chutes it had, and which were in use."""
        evidence, submit = self._evidence, parcel.submit
        if not (submit and self._chutes.any_closed) or submit.outside:
            return
        if (since := parcel.unchanged_from) == math.inf:
            return
        yield from self._passed_over(parcel, submit, since)
        if handover := parcel.handover:
            yield from self._tied_up(parcel, submit, handover, since)
            if evidence.floor:
                yield from self._kept(parcel, submit, handover, evidence.floor, max(since, handover.t))

    def may_be_held_back(self, parcel: Parcel, induct: NodeId) -> list[Span]:
        """When a fault, or a chute of the parcel's that was out of use, may have kept it on its belt."""
        unusable = [span for eject in parcel.destinations for span in self._chutes.unusable(eject, [induct])]
        return [*self._faults(induct, parcel.destinations), *_noticed(unusable)]

    def _tied_up(self, parcel: Parcel, submit: Submit, handover: Handover, since: float) -> Iterator[Breach]:
        ordered = max((one.t for one in parcel.agreed if one.t <= handover.began), default=handover.began)
        start, ejects = ordered - NOTICE_S, parcel.destinations
        if start < since or ordered > self._evidence.end:
            return
        if any(gaps(self._chutes.closed(eject), start, ordered) for eject in ejects):
            return
        if not common([(start, ordered)], self._faults(submit.induct, ejects)):
            yield "tied up", ordered, f"loaded onto {name_of(handover.robot)}, though it had nowhere to go"

    def _kept(
        self, parcel: Parcel, submit: Submit, handover: Handover, floor: Floor, start: float
    ) -> Iterator[Breach]:
        robot, ejects = handover.robot, parcel.destinations
        unloadings = (one.t for one in (*parcel.agreed, *parcel.drops) if one.t > handover.t)
        end = min([self._evidence.end, *unloadings])
        if end - start < _KEPT_S:
            return
        aboard = [(parcel, (start, end)), *self._evidence.loads.companions(parcel)]
        stops = list(dict.fromkeys(eject for one, _ in aboard for eject in one.destinations))
        for closed in stops if len(stops) > 1 else ():
            wanted = [span for one, span in aboard if closed in one.destinations]
            for shut in _lasting(common([(start, end)], wanted, self._chutes.closed(closed)), _KEPT_S):
                for stay in _lasting(self._near(robot, closed, floor, shut, stops), _KEPT_S):
                    for t, other in self._needless(submit, robot, ejects, stops, floor, stay):
                        story = (
                            f"{name_of(robot)} waited at {name_of(closed)}, though {name_of(other)} was open"
                        )
                        yield "kept", t, story
                        return

    def _needless(
        self,
        submit: Submit,
        robot: NodeId,
        ejects: Sequence[NodeId],
        stops: Sequence[NodeId],
        floor: Floor,
        stay: Span,
    ) -> Iterator[tuple[float, NodeId]]:
        """Each minute of the stay in which one of its `ejects` was open, and the robot was in no line.

        `stops` has the chutes of all the parcels aboard.
        """
        evidence = self._evidence
        faults = [*self._faults(submit.induct, stops), *_noticed(evidence.outages.away(robot, stops))]
        if traffic := traffic_of(evidence):
            faults += traffic.held_up_by_faults(robot, *stay)
        for other in ejects:
            for since, until in _lasting(gaps([*faults, *self._chutes.unusable(other)], *stay), _KEPT_S):
                at_work = {drop.at for drop in evidence.history.of(Drop) if since + NOTICE_S < drop.t < until}
                waited = since + _KEPT_S / 2, since + _KEPT_S
                if not any(self._near(robot, one, floor, waited) for one in stops if one in at_work):
                    yield since, other

    def _passed_over(self, parcel: Parcel, submit: Submit, since: float) -> Iterator[Breach]:
        evidence = self._evidence
        ends = (parcel.cancel, parcel.divert, *parcel.agreed[:1], *parcel.outcomes[:1])
        end = min([self._evidence.end, parcel.left_belt_at, *(event.t for event in ends if event)])
        if not (parcel.admit and parcel.ack) or end - (start := max(since, parcel.admit.t)) < _IDLE_S:
            return
        if evidence.start.belt == "fifo":
            start = max(start, evidence.belt_order.head_from(parcel))
        unusable = (
            self._chutes.unusable(eject, [submit.induct]) + self._plans_differ(submit.induct, eject)
            for eject in parcel.destinations
        )
        excused = [*common(*map(_noticed, unusable)), *self._unable(submit.induct)]
        excused += _noticed(evidence.stands.held(submit.induct))
        for waited in _lasting(gaps([*excused, *gaps(self._chutes.any_closed)], start, end), _IDLE_S):
            if (robot := self._idle_robot(parcel, submit.induct, *waited)) is not None:
                yield (
                    "passed over",
                    waited[0],
                    f"it had an open chute, and {name_of(robot)} stood idle for it",
                )
                return
            if len(later := self._overtakers(parcel, submit, *waited)) >= _OVERTAKERS:
                yield "passed over", waited[0], f"it had an open chute, and {later[0]} and others went first"
                return

    def _idle_robot(self, parcel: Parcel, induct: NodeId, start: float, end: float) -> NodeId | None:
        evidence = self._evidence
        if not evidence.floor:
            return None
        times, cells, loaded = self._positions
        rows = slice(*times.searchsorted((start, end)))
        is_there = (cells[rows] == evidence.floor.cell_of(induct)) & ~loaded[rows]
        for robot in np.flatnonzero(is_there.any(axis=0)).tolist():
            stands = _lasting(_runs(times[rows], is_there[:, robot]), _IDLE_S)
            if stands and parcel.is_met_by(evidence.start.capabilities.get(robot, ())):
                out = [(outage.start, outage.end + UNDRAIN_S) for outage in evidence.outages.of(robot)]
                if _lasting(common(stands, gaps([*out, *self._loadings(induct)])), _IDLE_S):
                    return int(robot)
        return None

    def _loadings(self, induct: NodeId) -> Iterator[Span]:
        for agreed in self._evidence.history.of(Agreed):
            if agreed.at == induct:
                settled = self._evidence.parcels[agreed.task].settled
                yield agreed.t, settled.t if settled and settled.t >= agreed.t else math.inf

    def _overtakers(self, parcel: Parcel, submit: Submit, start: float, end: float) -> list[str]:
        """Those that no cutoff or priority put first."""
        return [
            other.task
            for other in self._evidence.belt_order.belts[submit.induct]
            if (later := other.submit) and (handover := other.handover) and not later.outside
            if start + NOTICE_S < handover.began < end
            if other.priority_at(handover.began) <= parcel.priority_at(handover.began)
            if later.t >= submit.t + _MUCH_LATER_S and _cutoff(later) >= _cutoff(submit)
            if not self._overtakes_by_slack(other, parcel, handover.began)
            if parcel.is_met_by(self._evidence.start.capabilities.get(handover.robot, ()))
            if set(later.requires) <= set(submit.requires)  # scarce robots may go to those that need them
        ]

    def _overtakes_by_slack(self, other: Parcel, parcel: Parcel, t: float) -> bool:
        """With no sooner cutoff it may still be urgent, while the parcel is too late or has more slack.
        Slack counts only at equal priority."""
        slack, since = self._slack, t - NOTICE_S
        if other.priority_at(t) < parcel.priority_at(t):
            return False
        if not (slack.at_least_s(other, t) < URGENT_S and slack.at_most_s(other, since) >= 0):
            return False
        return slack.in_a_dash_s(parcel, t) < 0 or slack.at_least_s(other, t) < slack.at_most_s(parcel, t)

    def _near(
        self, robot: NodeId, eject: NodeId, floor: Floor, within: Span, others: Sequence[NodeId] = ()
    ) -> list[Span]:
        """When it was near that chute, and no nearer to any of the others."""
        times, cells, _ = self._positions
        rows = slice(*times.searchsorted(within))
        xs, ys = floor.ground.points[:, cells[rows, robot]]
        places = (floor.ground.point(floor.cell_of(one)) for one in (eject, *others))
        away_m = floor.cell_m * np.array([np.hypot(xs - x, ys - y) for x, y in places])
        stays = _runs(times[rows], away_m[0] <= away_m.min(axis=0, initial=_NEAR_M))
        return [_less_slow_drives(stay, times[rows], away_m[0]) for stay in stays]

    def _faults(self, induct: NodeId, ejects: Sequence[NodeId]) -> list[Span]:
        """When the induct station may not have known of these chutes, or could not act on it."""
        away = (span for eject in ejects for span in self._evidence.outages.away(eject, [induct]))
        at_odds = (span for eject in ejects for span in self._plans_differ(induct, eject))
        return [*self._unable(induct), *_noticed([*away, *at_odds])]

    def _find_unable(self, induct: NodeId) -> list[Span]:
        evidence = self._evidence
        retired = [(evidence.retired[induct].t, math.inf)] if induct in evidence.retired else []
        quorums = Quorums(evidence, induct)
        at_odds = (span for replica in quorums.nodes for span in self._plans_differ(induct, replica))
        return _noticed([*quorums.unable_to_save(), *evidence.freezes, *retired, *at_odds])

    def _plans_differ(self, induct: NodeId, other: NodeId) -> list[Span]:
        """Two stations hear each other only if they hold the same plan, which they soon must if both run."""
        evidence, held = self._evidence, self._evidence.plans_held
        differ = (
            common([ours], [theirs])
            for version, ours in held.get(induct, ())
            for other_version, theirs in held.get(other, ())
            if version != other_version
        )
        in_touch = gaps([*evidence.outages.away(other, [induct]), *evidence.outages.away(induct)])
        spans = common([span for spans in differ for span in spans], in_touch)
        return [(start, min(end, start + _SPREAD_S)) for start, end in spans if start < end]

    @cached_property
    def _positions(self) -> tuple[NDArray[np.float64], NDArray[np.int32], NDArray[np.bool_]]:
        """The times of the samples, and for each every robot's cell and whether it was loaded."""
        evidence, samples = self._evidence, self._evidence.history.of(Positions)
        cells = np.zeros((len(samples), evidence.setup.robots if evidence.setup else 0), np.int32)
        loaded = np.zeros(cells.shape, bool)
        for row, sample in enumerate(samples):
            robots, cells_now, loaded_now = sample.arrays()
            cells[row], loaded[row] = cells[row - 1], loaded[row - 1]  # a sample may have only some robots
            cells[row, robots], loaded[row, robots] = cells_now, loaded_now
        return np.array([sample.t for sample in samples]), cells, loaded


def _noticed(spans: Sequence[Span]) -> list[Span]:
    """Each until every node has had the time to notice its end."""
    return [(start, end + NOTICE_S) for start, end in spans]


def _lasting(spans: Sequence[Span], least_s: float) -> list[Span]:
    return [(start, end) for start, end in spans if end - start >= least_s]


def _runs(times: NDArray[np.float64], holds: NDArray[np.bool_]) -> list[Span]:
    """From the first to the last of each series of samples in which something holds."""
    edges = np.flatnonzero(np.diff(holds, prepend=False, append=False))
    return list(zip(times[edges[::2]].tolist(), times[edges[1::2] - 1].tolist(), strict=True))


def _less_slow_drives(stay: Span, times: NDArray[np.float64], away_m: NDArray[np.float64]) -> Span:
    start, end = stay
    samples = [(t, m) for t, m in zip(times.tolist(), away_m.tolist(), strict=True) if start <= t <= end]
    arrived, left = _end_of_approach(samples), _end_of_approach(samples[::-1])
    return max(start, arrived - _DRIVE_S), min(end, left + _DRIVE_S)


def _end_of_approach(samples: list[tuple[float, float]]) -> float:
    """When the distance stops shrinking. Each sample is a time and a distance."""
    moved_at, least_m = samples[0]
    for t, away_m in samples:
        if away_m > least_m or abs(t - moved_at) > _STANDS_S:
            break
        if away_m < least_m:
            moved_at, least_m = t, away_m
    return moved_at


def _cutoff(submit: Submit) -> float:
    return math.inf if submit.cutoff_s is None else submit.t + submit.cutoff_s
