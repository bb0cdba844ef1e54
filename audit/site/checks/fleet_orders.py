"""Checks of pauses and dispatches, by what the stations show and by what the vehicles physically do."""

from collections import defaultdict
from math import inf

from audit.site.checks.evidence import Judge, acknowledged, in_doubt, may_stand, over, sent
from audit.site.record import Event

_TO_STOP_S = 1.5  # from a robot's hearing of a pause, or its vehicle's entering a paused place, to a stop
_MOMENT_S = 5.0  # for which a robot with a lost disk may drive, once it and a neighbour run


def _writes(judge: Judge) -> dict[str | None, list[Event]]:
    """By place, which is None for the whole fleet."""
    writes = defaultdict(list)
    for one in [one for one in judge.http if one["op"] == "pause"] + judge.of["pause_command"]:
        writes[one["place"]].append(one)
    return writes


def _stands_until(pause: Event, writes: list[Event]) -> float:
    ends = [one for one in writes if not one["on"] and (acknowledged(one) or in_doubt(one))]
    return min((sent(one) for one in ends if over(one) > pause["t0"]), default=inf)


def check_saved(judge: Judge) -> None:
    """On a whole site every station shows the last order that succeeded."""
    for look in (one for one in judge.http if one["op"] == "orders" and one["status"] == 200):
        for place, writes in _writes(judge).items():
            allowed = {one["on"] for one in may_stand(writes, look["t0"], look["t"])}
            if not any(acknowledged(one) and one["t"] < look["t0"] for one in writes):
                allowed.add(False)
            shown = place in look["answer"]["paused"] if place else look["answer"]["fleet_is_paused"]
            text = f"{look['at']} says that the pause of {place or 'the fleet'} is {shown}"
            judge.case("F3", shown in allowed, look["t"], text)


def _is_in(judge: Judge, place: str | None, event: Event) -> bool:
    left, top, right, bottom = judge.of["site"][0]["places"][place] if place else (-inf, -inf, inf, inf)
    return bool(left <= event["x"] <= right and top <= event["y"] <= bottom)


def _may_not_know(judge: Judge, robot: str, heard_at: float, t: float) -> bool:
    if any(one["t0"] < t and heard_at - _TO_STOP_S < one["t"] > t - 3 for one in judge.of["broker_stalled"]):
        return True
    has_forgotten = any(one["node"] == robot and heard_at < one["t"] < t for one in judge.lost_disks())
    others = [node for node in judge.outages if node.startswith("induct")]
    return has_forgotten and (
        judge.out(robot, t - _MOMENT_S, t) > 0 or all(judge.out(node, t - _MOMENT_S, t) for node in others)
    )


def check_standstills(judge: Judge) -> None:
    """Once the command has said that all robots have heard, none drives or begins a lift there."""
    for pause in (one for one in judge.of["pause_command"] if one["on"] and one["exit"] == 0):
        place, heard_at = pause["place"], pause["t"]
        until = _stands_until(pause, _writes(judge)[place])
        for robot in (node for node in judge.of["site"][0]["nodes"] if node.startswith("robot")):
            acts = [
                one
                for one in judge.of["drove"] + judge.of["lift_began"]
                if one["robot"] == robot and heard_at + _TO_STOP_S < one["t"] < until
                if _is_in(judge, place, one) and not _may_not_know(judge, robot, heard_at, one["t"])
            ]
            entered_at = min((one["t"] for one in acts), default=inf)
            wrong = [
                (one["ev"], one["t"])
                for one in acts
                if not place or one["ev"] == "lift_began" or one["t"] > entered_at + _TO_STOP_S
            ]
            text = f"{place or 'the fleet'} was paused by {heard_at:.2f}, but {wrong[:4]}"
            if judge.has_parcels:
                judge.case("F5" if place else "F1", not wrong, wrong[0][1] if wrong else 0, text, robot)
            elif not place:
                lifts = [
                    one["t"]
                    for one in judge.of["lift"]
                    if one["robot"] == robot and heard_at + _TO_STOP_S < one["t"] < until
                    if not judge.out(robot, heard_at - _TO_STOP_S, one["t"] + _TO_STOP_S)
                ]
                judge.case("F1", not lifts, heard_at, f"lifted at {lifts}, in a pause", robot)


def check_nothing_is_given_up(judge: Judge) -> None:
    """No parcel that is still on a belt or a deck ends in a pause, for want of a robot or of its carrier."""
    far = {one["task"] for one in judge.of["out_of_reach"]}
    for place, writes in _writes(judge).items():
        reasons = ["carrier_lost", "no_robot", *([] if place else ["chute_full", "eject_down"])]
        for pause in (one for one in writes if one["on"] and acknowledged(one)):
            began, until = pause["t"] + _TO_STOP_S, _stands_until(pause, writes)
            for task in judge.tasks.values():
                if task.name not in far and task.saved_by < until and began < (ended := judge.ended_at(task)):
                    has_left = any(one["action"] == "drop" and one["t"] < ended for one in task.lifts)
                    is_given_up = ended < until and task.reason in reasons and not has_left
                    judge.case("F4", not is_given_up, ended, f"ended {task.reason} in a pause", task.name)


def check_reach(judge: Judge) -> None:
    """The story has left that task's carrier dead, far from the paused place, for well over `give_up_s`."""
    for one in judge.of["out_of_reach"]:
        has_ended = judge.tasks[one["task"]].ended_by <= one["t"]
        judge.case("F9", has_ended, one["t"], "is still open, for a pause far away", one["task"])


def check_dispatches(judge: Judge) -> None:
    for look in judge.of["dispatched"]:
        cells = [(round(one["x"]), round(one["y"])) for one in look["vehicles"]]
        for one, cell in zip(look["vehicles"], cells, strict=True):
            is_there = _is_in(judge, look["place"], dict(zip("xy", cell, strict=True)))
            is_parked = is_there and cells.count(cell) == 1 and not one["aboard"]
            judge.case("F6", is_parked, look["t"], f"was sent to {look['place']}, and is {one}", one["robot"])


def check_traffic_control(judge: Judge) -> None:
    """With the default plan, a vehicle's orders limit its speed on every edge, and have no horizon."""
    for one in judge.of["order_taken"] if not judge.of["site"][0].get("steers_round", True) else ():
        is_limited = None not in one["speeds"] and one["is_released"]
        judge.case("F7", is_limited, one["t"], f"got an order with the limits {one['speeds']}", one["robot"])
