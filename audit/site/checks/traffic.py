"""Checks of contact and of long stands, by the poses of vehicles that have bodies."""

from itertools import groupby
from operator import itemgetter

from audit.bodies import STAND_S, TOUCH_M, Box, close_passes, stays
from audit.site.checks.evidence import Judge


def check_contacts(judge: Judge) -> None:
    frames = (
        (one["t"], {robot: Box(complex(x, y), theta) for robot, (x, y, theta) in one["poses"].items()})
        for one in judge.of["poses"]
    )
    for gap_m, t, robots in close_passes(frames):
        judge.case("N1", gap_m > TOUCH_M, t, f"came within {gap_m:.3f} m of {robots[1]}", robots[0])


def check_stands(judge: Judge) -> None:
    """A loaded vehicle has somewhere to go. Time in a fault or a pause doesn't count against it."""

    def sound_s(began: float, ended: float) -> float:
        faults = (min(one["t"], ended) - max(one["t0"], began) for one in judge.of["episode"])
        return ended - began - sum(seconds for seconds in faults if seconds > 0)

    for robot in judge.of["poses"][0]["poses"] if judge.of["poses"] else ():
        marked = [(robot in one["loaded"], one) for one in judge.of["poses"]]
        for is_loaded, frames in groupby(marked, itemgetter(0)):
            if is_loaded:
                track = ((one["t"], complex(*one["poses"][robot][:2])) for _, one in frames)
                seconds, began = max((sound_s(*stay), stay[0]) for stay in stays(track))
                text = f"was loaded, and got nowhere for {seconds:.0f} s with no fault"
                judge.case("N10", seconds < STAND_S, began + STAND_S, text, robot)
