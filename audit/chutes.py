"""Promise 8, the right chute: each drop, held against the clients' requests and against the chutes' states.

A chute is *closed* while it is full or drained. That a parcel goes down one of its own is in `answers.py`.
"""

import math
from collections import defaultdict

import numpy as np

from audit.findings import Verdict
from audit.ground_truth import Line, Truth
from audit.record import Parcel, Record

_TOLD_S = 0.25  # from a sensor to its station's logic
_KEPT_S, _KEPT_M = 60.0, 15.0

Span = tuple[float, float]


class Chutes:
    def __init__(self, record: Record, truth: Truth) -> None:
        self._truth = truth
        self.drained: defaultdict[str, list[Span]] = defaultdict(list)
        self._perhaps_drained: defaultdict[str, list[Span]] = defaultdict(list)
        for drain in record.drains:
            ended_s = math.inf if drain.ended_s is None else drain.ended_s
            self._perhaps_drained[drain.eject].append((drain.asked_s, ended_s))
            if drain.stored_s is not None:
                self.drained[drain.eject].append((drain.stored_s, drain.end_asked_s or math.inf))
        self._redirects = {one.task: one for one in record.exchanges if one.purpose == "redirect"}

    def closed(self, eject: str) -> list[Span]:
        return self._truth.full.get(eject, []) + self.drained[eject]

    def is_open(self, eject: str, from_s: float, to_s: float) -> bool:
        """It could take parcels all that time."""
        spans = self._truth.full.get(eject, []) + self._perhaps_drained[eject]
        return not (self._truth.out(eject, from_s, to_s) or any(a <= to_s and from_s <= b for a, b in spans))

    def of(self, parcel: Parcel, from_s: float) -> tuple[str, ...]:
        """Its chutes from then on. There are none if a redirect leaves that in doubt."""
        redirect = self._redirects.get(parcel.task)
        if not redirect or redirect.code not in (0, 200, 503):
            return parcel.chutes
        return parcel.new_chutes if redirect.code == 200 and redirect.got_s < from_s else ()


def check_chutes(record: Record, truth: Truth, verdict: Verdict) -> None:
    chutes = Chutes(record, truth)
    for one in record.exchanges:
        if one.status and one.status.state == "delivered":
            drops = [drop.at for drop in truth.of(one.task, "drop")]
            story = f"{one.task} is said to be in {one.status.eject}, and was dropped at {drops}"
            verdict.expect("8 the outcome names its one chute", drops == [one.status.eject], one.got_s, story)
    for drain in record.drains:
        if drain.stored_s is not None:
            outages = truth.out(drain.eject, drain.asked_s, drain.asked_s)
            was_away = any(o.from_s < drain.asked_s and drain.stored_s + _TOLD_S < o.to_s for o in outages)
            verdict.expect("8 a drain is pending until stored", not was_away, drain.stored_s, drain.eject)
    for parcel in record.parcels.values():
        for move in truth.of(parcel.task, "handover"):
            _check_delay(truth, chutes, verdict, parcel, move)
            if parcel.requires:
                is_met = set(parcel.requires) <= set(truth.capabilities.get(move.robot, ()))
                verdict.expect("8 requirements are met", is_met, move.t, f"{parcel.task} on {move.robot}")
        for drop in truth.of(parcel.task, "drop"):
            _check_drop(truth, verdict, "8 no unloading at a full chute", drop, truth.full.get(drop.at, []))
            _check_drop(truth, verdict, "8 no unloading at a drained chute", drop, chutes.drained[drop.at])


def _check_drop(truth: Truth, verdict: Verdict, check: str, drop: Line, closed: list[Span]) -> None:
    """An unloading begins when it is agreed. One that a fault has interrupted may be finished."""
    if not closed:
        return
    agreed = [one.t for one in truth.of(drop.task, "agreed") if one.at == drop.at and one.t <= drop.t]
    began = [t for t in agreed if truth.out(drop.at, t, drop.t) or truth.out(drop.robot, t, drop.t)]
    began += agreed[-1:] or [drop.t]
    kept = not all(any(from_s + _TOLD_S < t < to_s for from_s, to_s in closed) for t in began)
    verdict.expect(check, kept, began[-1], f"{drop.task} at {drop.at}")


def _check_delay(truth: Truth, chutes: Chutes, verdict: Verdict, parcel: Parcel, handover: Line) -> None:
    """No carrier stays near a closed chute for a minute, while another is open and it is not near that."""
    floor, robot = truth.floor, handover.robot
    loaded_s, dropped_s = handover.t + handover.lift_s, truth.dropped_s(parcel.task)
    own = chutes.of(parcel, loaded_s)
    for eject in own if len(own) > 1 else ():
        for closed_s, opened_s in chutes.closed(eject):
            times, places = floor.track(robot, max(closed_s, loaded_s), min(opened_s, dropped_s))
            if not len(times):
                continue
            near = {one: np.abs(places - floor.stations[one]) <= _KEPT_M for one in own}
            breach_s = None
            for last, to_s in enumerate(times.tolist()):
                first = int(np.searchsorted(times, to_s - _KEPT_S, "right")) - 1
                if first < 0 or not near[eject][first : last + 1].all():
                    continue
                others = [one for one in own if chutes.is_open(one, times[first], to_s)]
                is_kept = others and not any(near[one][first : last + 1].any() for one in others)
                if is_kept and not truth.is_halted(robot, times[first], to_s):
                    breach_s = to_s
                    break
            story = f"{parcel.task} on {robot} stayed near {eject}, of {own}"
            verdict.expect("8 a closed chute keeps no carrier", breach_s is None, breach_s or 0.0, story)
