"""Checks of what `skerry evacuate` lists, against what robots lift and what stations say afterwards."""

from audit.site.checks.evidence import SLACK_S, Judge, Task, acknowledged, in_doubt, name_of, sent
from audit.site.record import Event

_ACTS_FOR_S = 5.0  # a request that got no answer does nothing later than this


def _listed(evacuation: Event, kind: str) -> set[str]:
    return {name_of(one["uid"]) for one in evacuation["answer"].get(kind, ())}


def may_have_cancelled(judge: Judge, task: Task) -> list[Event]:
    """The evacuations that list it as cancelled, and those with no answer while it may have been open."""
    return [
        one
        for one in judge.evacuations
        if task.name in _listed(one, "cancelled")
        or (
            in_doubt(one)
            and one["node"] == task.induct
            and min(map(sent, task.requests), default=0) < one["t"] + _ACTS_FOR_S
            and one["t0"] < task.ended_by
        )
    ]


def check_lists(judge: Judge) -> None:
    robots = sum(node.startswith("robot") for node in judge.of["site"][0]["nodes"])
    for one in filter(acknowledged, judge.evacuations):
        t, cancelled, doubted = one["t"], _listed(one, "cancelled"), _listed(one, "in_doubt")
        for task in judge.tasks.values():
            is_open = any(seen.fresh and not seen.outcome and seen.event["t0"] > t for seen in task.sightings)
            text = (
                f"ended {task.state}, read as open later: {is_open}, lifts at {[x['t'] for x in task.lifts]}"
            )
            if task.name in cancelled:
                ok = not (task.picks or is_open) and {end.task["state"] for end in task.ends} == {"cancelled"}
                judge.case("T1", ok, t, f"listed as cancelled, but {text}", task.name)
            elif task.induct == one["node"] and task.saved_by < one["t0"] < task.ended_by:
                goes_on = is_open or any(lift["t"] > t + SLACK_S for lift in task.picks + task.chutes)
                judge.case("T2", task.name in doubted or not goes_on, t, f"in no list, but {text}", task.name)
        # A robot has one parcel at a time, so no more than that can wait for their lifts with a carrier.
        waiting = sorted(name for name in doubted if judge.tasks[name].picked_at > t)
        judge.case("T2", len(waiting) <= robots, t, f"in doubt, but not lifted: {waiting}", one["node"])


def check_repeats(judge: Judge) -> None:
    """A story notes the exit status that is `due`, and whether the station has stayed away since the last."""
    before: set[str] = set()
    for one in judge.evacuations:
        now = _listed(one, "cancelled")
        if "due" in one:
            text = f"exited with {one['exit']}, and not {one['due']}: {one['answer']}"
            judge.case("T3", one["exit"] == one["due"], one["t"], text, one["node"])
        if one.get("repeat") and acknowledged(one):
            judge.case("T3", before <= now, one["t"], f"a repeat lacks {sorted(before - now)}", one["node"])
        before = now
