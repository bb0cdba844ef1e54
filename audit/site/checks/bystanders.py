"""Checks that a silent chute or a belt that can't load delays only its own parcels."""

from math import inf

from audit.site.checks.evidence import LIFT_S, SLACK_S, Judge, Task

_SPARE_S = 15.0  # beyond the longest time that a parcel took before the fault
_TURNED_AWAY_S = 50.0  # a belt counts as blocked after 40 s, and robots then have to drive


def _took_s(task: Task) -> float:
    return float(min((drop["t"] for drop in task.chutes), default=inf) - task.saved_by)


def check_bystanders(judge: Judge) -> None:
    episodes = {one["kind"]: one for one in judge.of["episode"]}
    if not (fault := episodes.get("a fault stays where it is")):
        return
    node, tasks = fault["nodes"][0], [task for task in judge.tasks.values() if task.saved]
    limit_s = _SPARE_S + max(_took_s(one) for one in tasks if one.saved_by + _took_s(one) < fault["t0"])
    is_belt = node.startswith("induct")
    for task in tasks:
        t = task.saved_by
        if node not in (task.induct, task.eject):
            if fault["t0"] + _TURNED_AWAY_S * is_belt < t < fault["t"] - limit_s:
                text = f"took {_took_s(task):.0f} s while {node} was out, and the limit is {limit_s:.0f} s"
                judge.case("N7" if is_belt else "N6", _took_s(task) <= limit_s, t + limit_s, text, task.name)
        elif not is_belt:
            first = min(one.saved_by for one in tasks if (one.induct, one.eject) == (task.induct, node))
            due = min(max(first + 6, fault["t0"] + 10), fault["t0"] + 30) + LIFT_S + SLACK_S
            text = f"was loaded {task.picked_at - fault['t0']:.0f} s after its chute fell silent"
            judge.case("N6", not due < task.picked_at < fault["t"], task.picked_at, text, task.name)
