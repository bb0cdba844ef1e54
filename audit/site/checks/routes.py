"""Checks that a parcel is bound for, and goes down, only a chute that its client has named."""

from math import inf
from typing import NamedTuple

from audit.site.checks.evidence import LIFT_S, SLACK_S, Judge, Task, standing, summary
from audit.site.record import Event


class Route(NamedTuple):
    ejects: frozenset[str]
    overflow: str | None
    destination: str | None

    @property
    def chutes(self) -> frozenset[str]:
        return self.ejects | {self.overflow} if self.overflow else self.ejects


def route_of(fields: Event) -> Route:
    """Of a request's body, or of an answer."""
    ejects = fields.get("ejects") or fields["eject"]
    listed = frozenset([ejects] if isinstance(ejects, str) else ejects)
    return Route(listed, fields.get("overflow"), fields.get("destination"))


def routes_of(task: Task, began: float, ended: float) -> list[Route]:
    """Those that may have been in force at some time in that span."""
    return list(map(route_of, standing(task.made("submit")[0]["body"], task.made("redirect"), began, ended)))


def check_route(judge: Judge, task: Task) -> None:
    writes = task.made("redirect")
    wrong = [
        one
        for one in task.sightings
        if one.task["eject"] not in route_of(one.task).chutes
        or (one.fresh and route_of(one.task) not in routes_of(task, one.event["t0"], one.event["t"]))
    ]
    drops = [lift["at"] for lift in task.chutes]
    is_astray = any(lift.get("astray") for lift in task.chutes) and task.reason == "unconfirmed"  # see M5
    is_its_own = (
        not drops or is_astray or any(drops[0] in route.chutes for route in routes_of(task, inf, inf))
    )
    wrong += [] if is_its_own else task.sightings[-1:]
    shown = wrong and (wrong[0].task["eject"], route_of(wrong[0].task))
    text = f"shown as {shown} and dropped at {drops}, after {summary(task.made('submit')[:1] + writes)}"
    if writes or wrong:
        judge.none_of("C10", task, wrong, text)
    if any(task.picked_at < one["t"] and one["t0"] < task.ended_by for one in writes):
        judge.none_of("P11", task, wrong, text)
    if drops:
        named = {one.task["eject"] for one in task.ends if one.task["state"] == "delivered"}
        ok = is_its_own and len(drops) == 1 and named <= set(drops)
        judge.case("P1", ok, task.chutes[-1]["t"], f"its outcome names {named}; {text}", task.name)


def check_too_late(judge: Judge, task: Task) -> None:
    """A carried parcel's redirect gets 409 only if its unloading has begun, or after a fault may have."""
    carried_by = min(
        (one.event["t"] for one in task.sightings if one.task["state"] == "picked_up"), default=inf
    )
    for one in task.made("redirect") if task.picks and task.chutes else ():
        if one["status"] == 409 and one["t0"] > carried_by and "requires" not in one["body"]:
            drop, until = task.chutes[0], one["t"] + LIFT_S + SLACK_S
            faults = ("dead", "paused", "full")
            in_doubt = any(
                judge.out(node, task.picked_at, until, faults) for node in (drop["robot"], drop["at"])
            )
            text = f"a redirect got 409, but the parcel was unloaded only at {drop['t']:.2f}"
            judge.case("P11", drop["t"] < until or in_doubt, one["t"], text, task.name, one)
