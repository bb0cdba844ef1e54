"""When each chute was full or drained, by the record of its button and of the requests about it."""

from collections.abc import Iterable
from itertools import groupby
from math import inf
from operator import itemgetter
from typing import NamedTuple

from audit.site.checks.evidence import Judge, acknowledged, in_doubt
from audit.site.record import Event

Span = tuple[float, float]
BUTTON_S = 0.25  # its file is read so often


class Change(NamedTuple):
    """A drain or its undoing, with all its repeats."""

    on: bool
    asked_at: float
    stored_by: float  # when a station first said that it was no longer pending


def merged(spans: Iterable[Span]) -> list[Span]:
    whole: list[Span] = []
    for a, b in sorted(spans):
        if whole and a <= whole[-1][1]:
            whole[-1] = whole[-1][0], max(b, whole[-1][1])
        elif a < b:
            whole.append((a, b))
    return whole


def common(some: list[Span], others: list[Span]) -> list[Span]:
    return merged((max(a, c), min(b, d)) for a, b in some for c, d in others)


class Chute:
    def __init__(self, judge: Judge, name: str) -> None:
        self.name = name
        self.presses = [one for one in judge.of["chute"] if one["node"] == name]
        answers = [
            one for one in judge.http if one["op"] in ("chute_drain", "pending") and one["node"] == name
        ]
        self.drains = [
            one for one in answers if one["op"] == "chute_drain" and (acknowledged(one) or in_doubt(one))
        ]
        self.changes = self._changes(answers)
        self.full = merged(
            (
                one["t"],
                min((p["t0"] for p in self.presses if not p["full"] and p["t"] > one["t"]), default=inf),
            )
            for one in self.presses
            if one["full"]
        )
        self.drained: list[Span] = []
        perhaps_drained = []
        for number, change in enumerate(self.changes):
            if change.on:
                undoings = [*self.changes[number + 1 :: 2], Change(False, inf, inf)]
                self.drained += merged([(change.stored_by, undoings[0].asked_at)])
                perhaps_drained.append((change.asked_at, min(one.stored_by for one in undoings)))
        self.blocked = merged(self.full + self.drained)
        self.perhaps_blocked = merged([(a, b + BUTTON_S) for a, b in self.full] + perhaps_drained)

    def _changes(self, answers: list[Event]) -> list[Change]:
        wanted = [one for one in self.drains if "given_up" not in one]
        runs = [list(run) for _, run in groupby(wanted, itemgetter("on"))]
        changes = []
        for number, run in enumerate(runs):
            on, until = run[0]["on"], runs[number + 1][0]["t0"] if run is not runs[-1] else inf
            stored = [
                one["t"]
                for one in answers
                if one["status"] == 200 and "given_up" not in one and one["t"] < until
                if (one["answer"]["drained"], one["answer"]["pending"]) == (on, False)
                if any(acknowledged(w) and w["at"] == one["at"] and w["t0"] <= one["t0"] for w in run)
            ]
            changes.append(Change(on, run[0]["t0"], min(stored, default=inf)))
        return changes
