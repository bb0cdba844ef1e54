"""An *alarm* is one fault as a person should read it: its cause, what to do, and what follows from it.

`causes` decides which problems belong to one alarm. Every problem is in exactly one, so none is lost.
"""

import re
from collections.abc import Iterator, Sequence

from msgspec import Struct

from skerry.client.site_problems import Problem, Trouble

_IN_FULL = 3  # problems of one kind beneath an alarm
_NAMED = 10

_MILD = (
    Trouble.PAUSED,
    Trouble.CHUTE_FULL,
    Trouble.DRAIN_PENDING,
    Trouble.PARCELS_AT_RISK,
    Trouble.PARCELS_BLOCKED,
    Trouble.PARCELS_OVERDUE,
    Trouble.PARCELS_HELD_UP,
    Trouble.ROBOT_ESTOPPED,
    Trouble.ROBOT_LOW,
    Trouble.REPLICA_BEHIND,
    Trouble.NOT_HEARD_YET,
)
_REMEDIES = {
    Trouble.STATION_DOWN: "Check its power and its cable, and restart it.",
    Trouble.STATION_NOT_READY: "See to what it names, and put parcels on other belts meanwhile.",
    Trouble.PAUSED: "End the pause with `skerry resume` when you are ready. No parcel is given up meanwhile.",
    Trouble.ORDER_UNHEARD: "Keep clear of it. If this lasts, bring it within radio range of another robot.",
    Trouble.BERTHS_BLOCKED: "Go to the station, and move whatever stands in its berths or on the way in.",
    Trouble.STAND_STOPPED: "Go to the stand. It loads nothing until you have answered.",
    Trouble.HARDWARE_FAULT: "Do as it says, or check that device and its cable. The log has the details.",
    Trouble.RIVAL_PLAN: "Join the two plans. Until then, the nodes on the other plan do no work here.",
    Trouble.PLAN_CRAWLS: "Finish the change of plan. Until then, vehicles drive very slowly.",
    Trouble.STATION_FULL: "Put parcels on other belts, and check that enough robots are in service.",
    Trouble.PARCELS_UNFETCHED: "Check that robots can reach the belt, and that it is not jammed.",
    Trouble.EJECT_SILENT: "Check its power and its cable, and restart it. Redirect its parcels meanwhile.",
    Trouble.CHUTE_OUT_OF_SERVICE: "Empty it now, and submit again the parcels that were given up.",
    Trouble.ROBOT_BLOCKING: "Move it off the lanes, lines and berths.",
    Trouble.ROBOT_AWAITED: "Find it. Restart it, or switch it and its vehicle off and say so in the plan.",
    Trouble.ROBOT_FLAT: "Take it to a charger.",
    Trouble.ROBOT_SILENT: "Look where it was last seen, and along its way. Restart it if it has stopped.",
    Trouble.VEHICLE_FAULT: "See to what it names. The robot's log has the details.",
    Trouble.CHUTE_FULL: "Empty it, or redirect its parcels.",
    Trouble.DRAIN_PENDING: "Keep clear of the chute. Check that its station runs and can write to its disk.",
    Trouble.PARCELS_AT_RISK: "Raise their priority (`skerry prioritise`), or hold their trucks.",
    Trouble.PARCELS_BLOCKED: "Empty the full chutes, put drained ones back in service, or redirect parcels.",
    Trouble.PARCELS_OVERDUE: "Find the robots that carry them. The console shows where each was last seen.",
    Trouble.PARCELS_HELD_UP: "Empty or mend the chutes at which robots wait, or redirect their parcels.",
    Trouble.ROBOT_ESTOPPED: "Release the stop once that is safe.",
    Trouble.ROBOT_LOW: "Check that the chargers work, and that nothing blocks them.",
    Trouble.REPLICA_BEHIND: "Stop no other station until this clears. If it lasts, check the cables.",
    Trouble.UNDATED_SUBMISSIONS: "Change the program that submits parcels.",
    Trouble.NOT_HEARD_YET: "Start what is off, or look again in a few seconds.",
}
_SYSTEM_ERROR = re.compile(r"no answer: \[Errno -?\d+\] (.*)")


class Alarm(Struct, frozen=True):
    node: str  # empty if the fault is shared by several nodes
    text: str  # goes on from the node's name, or else is a whole sentence
    remedy: str
    causes: tuple[Problem, ...]  # the problems that `text` sums up
    effects: tuple[Problem, ...] = ()  # the problems that follow from those, the worst first

    @property
    def problems(self) -> tuple[Problem, ...]:
        return self.causes + self.effects

    @property
    def is_severe(self) -> bool:
        return any(problem.kind not in _MILD for problem in self.problems)

    def details(self) -> Iterator[str]:
        """The lines beneath the alarm. Each kind of problem gets a few, and then only its nodes' names."""
        by_kind: dict[Trouble, list[Problem]] = {}
        for problem in self.effects if self.node else self.problems:
            by_kind.setdefault(problem.kind, []).append(problem)
        for problems in by_kind.values():
            yield from (f"{one.node} {_briefly(one)}" for one in problems[:_IN_FULL])
            if rest := [one.node for one in problems[_IN_FULL:]]:
                yield f"and so on for {some_of(rest)}"


def alarm_of(cause: Problem, effects: Sequence[Problem]) -> Alarm:
    """For a fault of one node."""
    return Alarm(cause.node, _plainly(cause), remedy_for(cause), (cause,), tuple(effects))


def remedy_for(problem: Problem) -> str:
    if problem.kind is Trouble.STATION_DOWN:
        if "Connection refused" in problem.text:
            return "Its computer answers, but the station doesn't run. Start it, and read its log."
        if not problem.text.startswith("is down: no answer"):
            return "The station may be sound. Check this client's endpoints.json, token and certificates."
    if problem.kind is Trouble.STATION_NOT_READY and "have answered in time" in problem.text:
        return "Check its own cable, and then the stations that it waits for."
    return _REMEDIES[problem.kind]


def some_of(names: Sequence[str]) -> str:
    return ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED:,} more" * (len(names) > _NAMED)


def _briefly(problem: Problem) -> str:
    """Leaves out what protection a station lacks, which follows its reason for taking no task."""
    return problem.text.split("; ")[0] if problem.kind is Trouble.STATION_NOT_READY else _plainly(problem)


def _plainly(problem: Problem) -> str:
    return _SYSTEM_ERROR.sub(lambda error: error[1].lower(), problem.text)
