"""Checks of sites with real parcels. The other checks judge their outcomes, by the hall's lifts."""

from audit.site.checks.evidence import LIFT_S, SLACK_S, Judge, Task


def check_stops(judge: Judge) -> None:
    """No parcel leaves a stand from when its person sees the stop until they give their word."""
    for stop in judge.of["stand_stopped"]:
        taken = [
            one["uid"]
            for one in judge.of["lift"]
            if one["at"] == stop["station"] and stop["t0"] + LIFT_S + SLACK_S < one["t"] < stop["t"]
        ]
        judge.case("G2", not taken, stop["t"], f"had stopped, but {taken} left it", stop["station"])
    for one in judge.of["missing"]:
        text = f"waits, but is not on its stand: {one['text']}"
        judge.case("G3", one["task"] in judge.misplaced, one["t"], text, one["task"])


def check_doubt(judge: Judge, task: Task) -> None:
    """A task ends `unconfirmed` only after a mishap with its parcel, or a fault of a node that it needed."""
    began, ended = task.saved_by, task.ended_by
    carriers = [pick["robot"] for pick in task.picks] or [one for one in judge.outages if "robot" in one]
    has_cause = (
        task.name in judge.misplaced
        or any(
            one["task"] == task.name or (one.get("at") == task.induct and began < one["t"] < ended)
            for one in judge.of["mishap"]
        )
        or any(judge.out(node, began, ended) for node in (*carriers, task.induct, task.eject))
        or any(one["t0"] < ended and began < one["t"] for one in judge.of["broker_stalled"])
    )
    judge.case("G7", has_cause, task.ended_by, "unconfirmed, though nothing went wrong with it", task.name)
