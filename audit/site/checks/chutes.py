"""Checks of full and drained chutes, and of what becomes of their parcels."""

from collections import Counter
from functools import reduce
from math import inf

from audit.site.checks.chute_states import BUTTON_S, Chute, Span, common, merged
from audit.site.checks.evidence import LIFT_S, SLACK_S, Judge, Task, acknowledged, may_stand, sent
from audit.site.checks.routes import route_of, routes_of
from audit.site.record import Event

_NEWS_S = 1.0  # by then every station on the wire knows
_REPEATED_S = 7.0  # by then so does one that had missed the news
_SILENCE_OVER_S = 25.0  # a chute that was silent is asked again within this time
_TO_LOAD_S = 2.0  # from a station's offer of a parcel to its robot's lift


def check_chutes(judge: Judge) -> None:
    started = {one["node"] for one in judge.of["start"]}.union(judge.of["site"][0]["nodes"])
    chutes = {name: Chute(judge, name) for name in sorted(started) if name.startswith("eject")}
    for chute in chutes.values():
        _check_pending(judge, chute)
    for look in judge.http:
        if look["op"] == "chutes" and look["status"] == 200:
            _check_counts(judge, look)
            for chute in chutes.values():
                _check_known(judge, chute, look)
    for task in judge.tasks.values():
        if task.sightings and task.made("submit") and route_of(task.sightings[-1].task).chutes <= set(chutes):
            _check_unloadings(judge, task, chutes)
            _check_waiting(judge, task, chutes)
            _check_overflow(judge, task, chutes)
            _check_given_up(judge, task, chutes)


def _check_pending(judge: Judge, chute: Chute) -> None:
    """A chute that has not run with a working disk since it was asked can't have stored the change."""
    for number, change in enumerate(chute.changes):
        is_news = chute.changes[number - 1].stored_by < inf if number else change.on
        if is_news and change.stored_by < inf:
            out_s = judge.out(chute.name, change.asked_at, change.stored_by, ["dead", "paused", "full"])
            text = f"was out since it was asked at {change.asked_at:.2f}, but its drain is not pending"
            judge.case(
                "P4", out_s < change.stored_by - change.asked_at - 1e-6, change.stored_by, text, chute.name
            )


def _check_known(judge: Judge, chute: Chute, look: Event) -> None:
    began, t = look["t0"] - _NEWS_S, look["t"]
    if not judge.is_calm(began - _REPEATED_S, t) or judge.stalled(began, t):
        return
    shown: Event = next((one for one in look["answer"]["chutes"] if one["name"] == chute.name), {})
    text = f"{look['at']} shows it as {shown or 'free'}"
    if chute.presses and not any(one["t0"] < t and began < one["t"] for one in chute.presses):
        is_full = any(a < t < b for a, b in chute.full)
        judge.case("P6", shown.get("full", False) == is_full, t, f"full is {is_full}, but {text}", chute.name)
    if chute.drains:
        allowed = {one["on"] for one in may_stand(chute.drains, began, t)}
        allowed |= set() if any(acknowledged(one) and one["t"] < began for one in chute.drains) else {False}
        is_recent = any(one["t0"] < t and began - _REPEATED_S < one["t"] for one in chute.drains)
        ok = shown.get("drained", False) in allowed and (is_recent or not shown.get("pending"))
        judge.case("P5", ok, t, f"drained is {allowed}, but {text}", chute.name)


def _check_counts(judge: Judge, look: Event) -> None:
    """A station counts from its start, so one that has restarted may count fewer."""
    tasks = [task for task in judge.tasks.values() if task.induct == look["at"] and task.chutes and task.ends]
    is_first_life = sum(one["node"] == look["at"] and one["t"] < look["t"] for one in judge.of["start"]) == 1
    most = [task for task in tasks if task.chutes[0]["t"] < look["t"] + SLACK_S]
    least = [
        task
        for task in tasks
        if is_first_life
        and any(
            one.task["state"] == "delivered" and one.event["at"] == look["at"] and one.event["t"] < look["t0"]
            for one in task.ends
        )
    ]
    for counts, field in (("delivered_by_chute", "eject"), ("delivered_by_destination", "destination")):
        low, high = (Counter(task.ends[-1].task[field] or "" for task in some) for some in (least, most))
        shown = Counter(look["answer"][counts])
        text = f"{counts} lacks {dict(low - shown)}, and has {dict(shown - high)} too many"
        judge.case("P15", low <= shown <= high or not judge.complete, look["t"], text, look["at"])


def _check_unloadings(judge: Judge, task: Task, chutes: dict[str, Chute]) -> None:
    """An unloading that was ordered in time, and that a fault then interrupted, may still be finished."""
    for drop in task.chutes:
        if not (chute := chutes.get(drop["at"])):
            continue
        for promise, spans, late_s in (("P2", chute.full, BUTTON_S), ("P3", chute.drained, 0.0)):
            began = drop["t"] - LIFT_S * bool(judge.has_parcels)  # the hall notes the end of a lift
            since = next((a + late_s for a, b in spans if a + late_s + SLACK_S < began < b), None)
            if spans:
                ok = since is None or _may_have_been_ordered(judge, task, drop, since)
                judge.case(
                    promise, ok, drop["t"], f"went down {chute.name}, blocked since {since}", task.name
                )


def _may_have_been_ordered(judge: Judge, task: Task, drop: Event, by: float) -> bool:
    robot, chute = drop["robot"], drop["at"]
    if task.picked_at > by or any(one["task"] == task.name for one in judge.of["not_ordered"]):
        return False
    return any(
        task.picked_at < began < by + SLACK_S
        and not judge.could_tell(robot, chute, began, max(began, by - LIFT_S))
        for node in (robot, chute)
        for kind, began, _ in judge.outages[node]
        if kind in ("dead", "paused")
    )


def _check_waiting(judge: Judge, task: Task, chutes: dict[str, Chute]) -> None:
    """On a whole site, a parcel with nowhere to go is neither claimed nor lifted."""
    names = {name for route in routes_of(task, 0, inf) for name in route.chutes if name in chutes}
    for since, until in reduce(common, (chutes[name].blocked for name in names), [(0.0, inf)]):
        a = max(since + _NEWS_S + _TO_LOAD_S, min(map(sent, task.made("submit"))))
        b = min(until, task.picked_at, task.ended_by)
        if a < b and judge.is_calm(a - _REPEATED_S - _TO_LOAD_S, b) and not judge.stalled(since, a):
            claims = [
                one
                for one in task.sightings
                if one.fresh and one.task["state"] == "claimed" and a < one.event["t0"] and one.event["t"] < b
            ]
            text = f"had no chute since {since:.2f}, but was lifted at {task.picked_at}"
            text += f", and {claims[0]}" if claims else ""
            judge.case("P8", task.picked_at > b and not claims, b, text, task.name)


def _perhaps_closed(judge: Judge, task: Task, chute: Chute) -> list[Span]:
    """When it may have been blocked, or have seemed silent to the task's station or its carrier."""
    nodes = (chute.name, task.induct, *(pick["robot"] for pick in task.picks))
    faults = [(a, b + _SILENCE_OVER_S) for node in nodes for _, a, b in judge.outages[node] if a > 0]
    return merged(chute.perhaps_blocked + faults)


def _check_overflow(judge: Judge, task: Task, chutes: dict[str, Chute]) -> None:
    route = route_of(task.sightings[-1].task)
    if task.chutes and (drop := task.chutes[0])["at"] in route.chutes - route.ejects:
        came = min(map(sent, task.made("submit"))) - _NEWS_S
        free = [
            name
            for name in sorted(route.ejects)
            if not common(_perhaps_closed(judge, task, chutes[name]), [(came, drop["t"])])
        ]
        judge.case("P9", not free, drop["t"], f"went to its overflow, though {free} never closed", task.name)


def _check_given_up(judge: Judge, task: Task, chutes: dict[str, Chute]) -> None:
    """`chute_full` needs each of its chutes closed for long enough until lately, and one of them blocked."""
    if task.reason != "chute_full":
        return
    is_head = judge.is_fifo and not task.picks
    limit_s = judge.rules.get("blocked_head_s", 15) if is_head else judge.rules.get("chute_full_s", 600)
    t, own = judge.ended_at(task), [chutes[name] for name in sorted(route_of(task.ends[-1].task).chutes)]
    came = min(map(sent, task.made("submit")))
    lately = t - _REPEATED_S if judge.is_calm(came, t) else came - _NEWS_S
    usable = [
        chute.name
        for chute in own
        if not any(
            min(b, t) - a > limit_s - _NEWS_S and b > lately for a, b in _perhaps_closed(judge, task, chute)
        )
    ]
    ok = not usable and any(common(chute.perhaps_blocked, [(lately, t)]) for chute in own)
    judge.case(
        "P10", ok, t, f"chute_full, but {usable or 'its chutes'} had not been so for {limit_s} s", task.name
    )
