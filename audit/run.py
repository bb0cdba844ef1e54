"""Judges a finished `skerry run` or `skerry sim` of vehicles with scanners, without the checker.

    python -m audit.run DIR

It reads only what `skerry history` prints. The exit status is 1 if there is a finding.
"""

import json
import math
import subprocess
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import groupby

from audit.bodies import STAND_S, TOUCH_M, Box, Frame, close_passes, stays
from audit.site.deployment import SKERRY
from audit.site.record import Event


def _history(folder: str, *flags: str) -> Iterator[Event]:
    with subprocess.Popen([*SKERRY, "history", folder, *flags], stdout=subprocess.PIPE) as process:
        assert process.stdout
        yield from map(json.loads, process.stdout)
    if process.returncode:
        sys.exit(2)


def _frames(poses: Iterator[Event]) -> Iterator[Frame]:
    for t, lines in groupby(poses, lambda one: one["t"]):
        yield t, {p["robot"]: Box(complex(p["x"], p["y"]), math.radians(p["heading_deg"])) for p in lines}


def wrong_parcels(events: list[Event]) -> Iterator[str]:
    """Each saved task has one pickup at most, and an outcome that is true."""
    of: defaultdict[tuple[str, str], list[Event]] = defaultdict(list)
    for event in events:
        of[event["ev"], event.get("task", "")].append(event)
    for task in (event["task"] for event in events if event["ev"] == "ack"):
        outcome = (of["outcome", task] or [{}])[-1]
        chutes = [drop["at"] for drop in of["drop", task] if drop["at"] != "reject"]
        if len(of["handover", task]) > 1:
            yield f"{task} was picked up twice"
        if not set(chutes) <= set(of["submit", task][0]["ejects"]):
            yield f"{task} went down {chutes}, which is not its own"
        told = [outcome.get("eject")] * (outcome.get("state") == "delivered")
        if not outcome:
            yield f"{task} has no outcome"
        elif chutes != told and outcome.get("reason") != "unconfirmed":
            yield f"{task} ended {outcome['state']}, and went down {chutes}"


def loaded_stands(events: list[Event], frames: list[Frame]) -> Iterator[tuple[float, float, str]]:
    """For each time between two lifts of a loaded robot that runs: its longest stay, and when that began."""
    aboard: defaultdict[str, set[str]] = defaultdict(set)
    since: dict[str, float] = {}
    down: set[str] = set()
    for event in (one for one in events if one["ev"] in ("handover", "drop", "down", "up", "end")):
        for robot in list(since) if event["ev"] == "end" else [event.get("robot") or event["node"]]:
            began = since.pop(robot, math.inf)
            track = ((t, now[robot].at) for t, now in frames if began <= t <= event["t"] and robot in now)
            if spans := [(ended - start, start, robot) for start, ended in stays(track)]:
                yield max(spans)
            if event["ev"] in ("handover", "drop"):
                (aboard[robot].add if event["ev"] == "handover" else aboard[robot].discard)(event["task"])
            else:
                (down.add if event["ev"] == "down" else down.discard)(robot)
            if aboard[robot] and robot not in down:
                since[robot] = event["t"]


def main(folder: str) -> int:
    events = [event for event in _history(folder) if event["ev"] not in ("view", "groups")]
    frames = list(_frames(_history(folder, "--poses")))
    passes, stands = sorted(close_passes(frames)), sorted(loaded_stands(events, frames))
    counts = Counter(event["ev"] for event in events)
    print(f"{counts['ack']} saved tasks, {counts['drop']} drops, {counts['down']} crashes and pauses")
    print(f"{len(passes)} close passes; the least gap was {min(passes)[0] if passes else math.inf:.3f} m")
    print(f"{len(stands)} loaded legs; the longest stay was {max(stands)[0] if stands else 0:.0f} s")
    findings = [f"{' and '.join(robots)} touched at {t} s" for gap_m, t, robots in passes if gap_m <= TOUCH_M]
    findings += [f"{robot} stood for {s:.0f} s from {t} s" for s, t, robot in stands if s >= STAND_S]
    findings += wrong_parcels(events)
    print("\n".join(findings) or "no finding")
    return int(bool(findings))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
