"""Checks of drains, of the operator's commands and of the nodes' health."""

import re
from collections import defaultdict
from math import inf
from typing import Any

from audit.site.checks.evidence import (
    Judge,
    acknowledged,
    made_its_plan,
    may_stand,
    sent,
)
from audit.site.record import Event

GROWTH_BYTES = 32e6 + 512 * 20e3  # all that docs/bounds.md allows an induct station and its connections
FROM_OUTSIDE = (-1, -2, -15)  # a node that ended so was sent SIGHUP, SIGINT or SIGTERM by somebody else


def check_drains(judge: Judge) -> None:
    writes = defaultdict(list)
    for event in judge.http:
        if event["op"] == "drain":
            writes[event["node"]].append(event)
    for node, history in writes.items():
        words = [
            (w["at"], "drain" if w["on"] else "undo", "late" if "given_up" in w else w["status"])
            for w in history
            if w["status"] != 412 or "given_up" in w
        ]

        def allowed(began: float, ended: float, history: list[Event] = history) -> set[Any]:
            replaced = any(acknowledged(write) and write["t"] < began for write in history)
            return {write["on"] for write in may_stand(history, began, ended)} | (
                set() if replaced else {False}
            )

        late = [write for write in history if "given_up" in write]
        for settled in judge.of["settled"]:
            looks = [
                one
                for one in judge.http
                if settled["t0"] < one["t0"] < settled["t"]
                and one["status"] == 200
                and (
                    one["op"] == "drained" if node[0] == "r" else one["op"] == "station" and one["at"] == node
                )
            ]
            gone = any(one.get("removed") == node and one["t0"] < settled["t"] for one in judge.of["command"])
            if looks and history[0]["t0"] < settled["t0"] and not gone:
                shown = {
                    node in one["answer"]["drained"] if node[0] == "r" else one["answer"]["drained"]
                    for one in looks
                }
                ok = shown <= allowed(settled["t0"], settled["t"])
                text = f"drained is {shown} on a whole site, after {words[-5:]}"
                if late:
                    judge.case("O2", ok, settled["t"], text, node)
                else:
                    judge.case("O1", ok, settled["t"], text, node)
                    judge.case("B12", ok, settled["t"], text, node)
        for lift in judge.of["lift"]:
            if lift["robot"] == node and lift["action"] == "pick":
                told = max((a for a, _ in judge.calm if a < lift["t"]), default=0)
                judge.case(
                    "O1",
                    False in allowed(told - 3, lift["t"]),
                    lift["t"],
                    f"got a parcel, after {words[-5:]}",
                    node,
                )
        for event in judge.http:
            if (
                event["op"] == "submit"
                and event["at"] == node
                and event["status"]
                and "given_up" not in event
            ):
                first = min(map(sent, judge.tasks[event["task"]].made("submit")))
                if allowed(min(first, event["t0"]), event["t"]) == {True}:
                    judge.case(
                        "O1", event["status"] != 201, event["t"], "took a task while drained", node, event
                    )


def check_barred(judge: Judge) -> None:
    """A robot was drained when no station can have told it to lift, and its station had to hear of it."""
    for bar in judge.of["barred"]:
        picks = [
            one["t"]
            for one in judge.of["lift"]
            if (one["robot"], one["action"]) == (bar["robot"], "pick") and bar["t0"] < one["t"] < bar["t"]
        ]
        text = f"got a parcel at {picks}, though {bar['why']}"
        judge.case(bar.get("promise", "O1"), not picks, bar["t"], text, bar["robot"])


def check_commands(judge: Judge) -> None:
    surveys = [one for one in judge.of["command"] if "survey" in one]
    changes = [one for one in judge.of["command"] if one.get("change") not in (None, "retire", "rival")]

    def versions(survey: Event) -> dict[str, int]:
        """A node that has a label is shown as `LABEL (name)`."""
        found = re.findall(r"^(?:\S+ \()?([\w-]+)\)?: version (\d+)", survey["text"], re.M)
        return {node: int(version) for node, version in found}

    for survey in surveys:
        newest = int(re.findall(r"is version (\d+)", survey["text"])[0])
        # An eject station speaks only every 10 s, and so may take that long to hear of a newer plan.
        stations = [
            node
            for node in survey["survey"]
            if node[0] == "i"
            or (
                node[0] == "e"
                and not judge.out(node, survey["t0"] - 12, survey["t"], ["dead", "paused", "cut"])
            )
        ]
        behind = [node for node in stations if versions(survey).get(node, 0) < newest]
        if newest > 2 and not judge.stalled(survey["t0"], survey["t"]):
            judge.case("O9", not behind, survey["t"], f"{behind} lack version {newest} on a whole site")
            if any(one["t"] < survey["t0"] for one in judge.of["false_pieces"]):
                judge.case("S4", not behind, survey["t"], f"false pieces keep a plan from {behind}")
    for number, change in enumerate(changes):
        after = next((one for one in surveys if one["t0"] > change["t"]), None)
        proposed = re.search(r"Version (\d+) would", change["text"])
        judge.case(
            "O8", change["exit"] in (0, 1, 3), change["t"], f"exit {change['exit']}: {change['text'][-200:]}"
        )
        says_made = made_its_plan(change)
        if after and proposed and (says_made or change["exit"] == 1):
            made = max(versions(after).values(), default=0) >= int(proposed[1])
            alone = "came first" not in change["text"] and not any(
                one["t0"] < after["t0"] for one in changes[number + 1 :]
            )
            if says_made or alone:
                for promise in ("O8", "B12") if says_made else ("O8",):
                    judge.case(
                        promise,
                        made == says_made,
                        change["t"],
                        f"exit {change['exit']}, and then {versions(after)}",
                    )
        if says_made and change.get("closed"):
            since = judge.settled_after(change["t"])
            until = next(
                (one["t0"] for one in changes[number + 1 :] if not one.get("closed") and "closed" in one), inf
            )
            for task in judge.tasks.values():
                submits = [one for one in task.made("submit") if one["status"] in (200, 201, 422)]
                if submits and submits[0]["body"]["eject"] == change["closed"]:
                    if since < min(map(sent, task.made("submit"))) and submits[0]["t"] < until:
                        judge.case(
                            "O10",
                            submits[0]["status"] == 422,
                            submits[0]["t"],
                            "saved for a closed chute",
                            task.name,
                        )
                    elif task.saved_by < change["t0"] < task.ended_by and task.eject == change["closed"]:
                        judge.case(
                            "O10",
                            task.reason != "eject_down",
                            task.ended_by,
                            "its chute was closed",
                            task.name,
                        )
        if robot := says_made and change.get("revoked"):
            picks = [
                one
                for one in judge.of["lift"]
                if (one["robot"], one["action"]) == (robot, "pick")
                and one["t"] > change["t"]
                and one["at"] not in change["text"].partition("Until then")[2]
            ]
            judge.case("S3", not picks, change["t"], f"{robot} was revoked, and then picked up {picks[:1]}")
    for race in judge.of["two_operators"]:
        won = sorted(eject for eject, status in race["exits"].items() if status == 0)
        ok = 3 in race["exits"].values() or all(closed == won for closed in race["closed"].values())
        judge.case(
            "O8", ok, race["t"], f"the exits were {race['exits']}, and the stations closed {race['closed']}"
        )
    for command in judge.of["command"]:
        if "expect" in command:
            judge.case(
                command.get("promise", "O3"),
                command["exit"] in command["expect"] and command.get("undone", "") in command["text"],
                command["t"],
                f"{command['arguments']}: {command['text']}",
            )
    for station, command in judge.retired.items():
        if "--accept-loss" not in command["arguments"]:
            served = [
                one
                for one in judge.http
                if one["at"] == station
                and one["t0"] > command["t"]
                and one["op"] == "submit"
                and one["status"] == 201
            ]
            judge.case("O4", not served, command["t"], "saved a task after its retirement", station)
    for one in judge.of["serves_after_keys"]:
        judge.case("O11", one["ready"], one["t"], "not ready 5 s after a change of keys", one["node"])
    for one in judge.of["wrong_disk"]:
        judge.case(
            one.get("promise", "O13"),
            one["status"] == 2 and one["unchanged"],
            one["t"],
            f"exit {one['status']}, unchanged: {one['unchanged']}",
        )


def check_refused_retirements(judge: Judge) -> None:
    """A station is not retired from a refusal until somebody asks again.

    While stations are silent a refusal is a 503. A story marks a command as `undone`, with the remedy that it
    must name, if it has to be such a one and no earlier request is in doubt. That counts as a refusal too.
    """
    asked = [one for one in judge.events if "retire" in (one.get("op"), one.get("change"))]
    for refusal in asked:
        if refusal.get("status") == 409 or refusal.get("exit") == 1 or "undone" in refusal:
            node, t = refusal["node"], refusal["t"]
            until = min((one["t0"] for one in asked if one["node"] == node and one["t"] > t), default=inf)
            phases = [
                "retired" if node in one["answer"].get("retired", ()) else one["answer"].get("phase")
                for one in judge.http
                if one["op"] == "station" and t < one["t0"] and one["t"] < until
                if one["at"] == node
                or node in one["answer"].get("retired", ())
                or one["answer"].get("phase") == "serving"
            ]
            if phases:
                promise = refusal.get("promise", "O3")
                judge.case(promise, "retired" not in phases, t, "is retired, though that was refused", node)


def check_nodes(judge: Judge) -> None:
    for number, start in enumerate(judge.of["start"]):
        node = start["node"]
        until = next((one["t"] for one in judge.of["start"][number + 1 :] if one["node"] == node), inf)
        trouble = [
            one
            for one in judge.of["exit"] + judge.of["traceback"]
            if one["node"] == node
            and start["t"] < one["t"] < until
            and not one.get("expected")
            and one.get("status") not in FROM_OUTSIDE
            and not (judge.was_removed(node) and one.get("status") == 2)
        ]
        text = (
            f"{trouble[0]['ev']} {trouble[0].get('status', '')} {trouble[0]['text'][-250:]}"
            if trouble
            else ""
        )
        judge.case("O15", not trouble, trouble[0]["t"] if trouble else 0, text, node)
    for junk in judge.of["junk"]:
        hurt = [
            one["node"] for one in judge.of["exit"] + judge.of["traceback"] if abs(one["t"] - junk["t"]) < 8
        ]
        judge.case("S4", not hurt, junk["t"], f"forged datagrams hurt {hurt}")
    first: dict[int, Event] = {}
    for sample in judge.of["memory"]:
        grown = sample["bytes"] - first.setdefault(sample["pid"], sample)["bytes"]
        judge.case("R3", grown < GROWTH_BYTES, sample["t"], f"grew by {grown >> 20} MB", sample["node"])
    for end in judge.of["end"]:
        for file, size in end["disk_bytes"].items():
            logs = 5.2e6 if file.startswith(("induct", "mirror")) else 1.2e6  # as in bounds.md
            judge.case(
                "R3", size < logs + 1000 * len(judge.tasks) + 50_000, end["t"], f"{file} has {size} bytes"
            )
        for node, _, level, _, lines in end["log_lines"]:
            # The node's minutes begin at other times than the record's.
            judge.case("R4", lines <= 1200, end["t"], f"{lines} lines of {level} in a minute", node)


def check_lost_pairs(judge: Judge) -> None:
    """Two lost disks of a ledger on three computers need no operator."""
    for episode in judge.of["episode"]:
        if episode["kind"] == "disks are lost together":
            lost = {one["node"] for one in judge.of["said_lost"] if episode["t0"] < one["t"] < episode["t"]}
            text = f"{sorted(lost)} said `lost` after {episode['nodes']} had lost their disks"
            judge.case("O28", not lost, episode["t"], text)
