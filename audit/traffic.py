"""Promise 7, no gridlock, from the cells that solid robots held and from where they were each second.

Routes can't be seen from outside. So a robot has *somewhere to go* only while it carries a parcel, or names
itself the claimant of one that is on a belt.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator

import msgspec
import numpy as np
from msgspec import Struct

from audit.chutes import Chutes
from audit.findings import Verdict
from audit.floor import Places
from audit.ground_truth import Truth
from audit.record import Parcel, Record

_STAND_S, _STAND_M = 60.0, 3.0
_BLOCKED_M = 10.0  # a stopped robot so near may block the only way, through those that queue behind it
_OVERLAP = "7 no two hold one cell"


class Hold(Struct):
    t: float
    ev: str
    robot: str
    cell: tuple[float, float]


def check_holds(lines: Iterable[bytes], verdict: Verdict) -> None:
    """The lines are those of `skerry history --holds`."""
    holders: defaultdict[tuple[float, float], set[str]] = defaultdict(set)
    for hold in map(msgspec.json.Decoder(Hold).decode, lines):
        here = holders[hold.cell]
        if hold.ev == "hold":
            here.add(hold.robot)
            is_alone = len(here) == 1
            verdict.expect(_OVERLAP, is_alone, hold.t, "" if is_alone else f"{sorted(here)} at {hold.cell}")
        elif hold.ev == "free":
            here.discard(hold.robot)


def check_traffic(record: Record, truth: Truth, verdict: Verdict) -> None:
    if not (truth.floor.bays and truth.floor.rows):
        return
    stands = _Stands(truth, Chutes(record, truth))
    ends = {one.task: one.status for one in record.exchanges if one.status and one.purpose == "list"}
    for parcel in record.parcels.values():
        for robot, from_s, to_s in _claims(truth, parcel):
            stands.check(verdict, robot, from_s, to_s, None)
        for move in truth.of(parcel.task, "handover"):
            span = move.t, truth.dropped_s(parcel.task)
            stands.check(verdict, move.robot, move.t + move.lift_s, span[1], parcel)
            if end := ends.get(parcel.task):
                outages = [o for node in (move.robot, end.eject) for o in truth.out(node, *span)]
                outages += [o for o in truth.out(parcel.induct, *span) if o.to_s > truth.end_s]
                is_excused = outages or move.robot in truth.flat or end.reason == "chute_full"
                story = f"{parcel.task} on {move.robot} ended {end.reason}, and met no fault"
                verdict.expect("7 not given up for traffic", not end.reason or is_excused, span[1], story)


def _claims(truth: Truth, parcel: Parcel) -> Iterator[tuple[str, float, float]]:
    """Who named itself the parcel's claimant, from when to when."""
    left_s = min((move.t for move in truth.of(parcel.task, "handover", "divert")), default=truth.end_s)
    since: dict[str, float] = {}
    for t, node, named in truth.views.get(parcel.task, ()):
        if node == named:
            since.setdefault(node, t)
        elif node in since:
            yield node, since.pop(node), min(t, left_s)
    yield from ((node, from_s, left_s) for node, from_s in since.items())


class _Stands:
    def __init__(self, truth: Truth, chutes: Chutes) -> None:
        self._truth, self._chutes, floor = truth, chutes, truth.floor
        self._parking = floor.place(floor.parking + floor.cells("C"))
        self._bays = {station: floor.place(cells) for station, cells in floor.bays.items()}
        self._served: defaultdict[str, list[float]] = defaultdict(list)
        for task in truth.moves:
            for move in truth.of(task, "agreed"):
                self._served[move.at].append(move.t)

    def check(self, verdict: Verdict, robot: str, from_s: float, to_s: float, load: Parcel | None) -> None:
        times, places = self._truth.floor.track(robot, from_s, to_s)
        breach = None
        for last, t in enumerate(times.tolist()):
            if (first := int(np.searchsorted(times, t - _STAND_S, "right")) - 1) < 0:
                continue
            seen = places[first : last + 1]
            spot = complex(seen.real.min() + seen.real.max(), seen.imag.min() + seen.imag.max()) / 2
            is_still = np.abs(seen - spot).max() <= _STAND_M
            if is_still and not self._is_excused(robot, times[first], t, seen, load):
                breach = t, f"{robot} stood near x={spot.real}, y={spot.imag}, with {load and load.task}"
                break
        if len(times):
            verdict.expect("7 no long stand", not breach, *(breach or (0.0, "")))

    def _is_excused(self, robot: str, from_s: float, to_s: float, seen: Places, load: Parcel | None) -> bool:
        truth, chutes = self._truth, self._chutes
        rested = seen[1:][seen[1:] == seen[:-1]]
        if truth.is_halted(robot, from_s, to_s) or np.isin(rested, self._parking).any():
            return True
        if load and not any(chutes.is_open(eject, from_s, to_s) for eject in chutes.of(load, from_s)):
            return True
        for station, bay in self._bays.items():
            has_moved_up = any(from_s <= t <= to_s for t in self._served[station])
            if (has_moved_up or not chutes.is_open(station, from_s, to_s)) and np.isin(rested, bay).any():
                return True
        stopped = [
            (node, max(outage.from_s, from_s), min(outage.to_s, to_s))
            for node in truth.outages
            if node.startswith("robot")
            for outage in truth.out(node, from_s, to_s)
        ] + [(node, max(flat_s, from_s), to_s) for node, flat_s in truth.flat.items()]
        return any((np.abs(truth.floor.track(*stop)[1] - seen[-1]) <= _BLOCKED_M).any() for stop in stopped)
