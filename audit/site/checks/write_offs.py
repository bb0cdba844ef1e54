"""Checks of what follows `retire --accept-loss`: its preview, sealed ledgers, and outcomes that come back."""

import re
from math import inf

from audit.site.checks.evidence import ENDED, UNCONFIRMED, Judge, Task, name_of, sent
from audit.site.record import Event


def _named(command: Event) -> list[str]:
    named = re.search("seals the ledgers of ([^:]*):", command["text"])
    return named[1].split(", ") if named else []


def _seals(judge: Judge, task: Task) -> list[Event]:
    return [command for command in judge.retired.values() if task.induct in _named(command)]


def _in_doubt_from(judge: Judge, task: Task) -> float:
    """When the others lost touch with the first of the stations whose write-off sealed that ledger."""
    return min(
        (
            began
            for command in _seals(judge, task)
            for _, began, ended in judge.outages[command["node"]]
            if began < command["t0"] < ended
        ),
        default=inf,
    )


def was_sealed(judge: Judge, task: Task) -> bool:
    """A write-off sealed its ledger after the task was submitted, and no outcome was told before the cut."""
    return task.ended_by > _in_doubt_from(judge, task) and any(
        min(map(sent, task.made("submit")), default=inf) < judge.settled_after(command["t"])
        and all(one.event["t"] > command["t0"] for one in task.ends if one.outcome == UNCONFIRMED)
        for command in _seals(judge, task)
    )


def check_previews(judge: Judge) -> None:
    for command in judge.of["command"]:
        if "seals" in command:
            ok = command["exit"] == 0 and _named(command) == command["seals"]
            text = f"it should name {command['seals']}, and exited with {command['exit']}: {command['text']}"
            judge.case("O17", ok, command["t"], text)
        if "--dry-run" in command["arguments"]:
            until = min((one["t0"] for one in judge.retired.values() if one["t"] > command["t"]), default=inf)
            for look in judge.http:
                if look["op"] == "station" and command["t"] < look["t0"] and look["t"] < until:
                    ok = command["arguments"][1] not in look["answer"].get("retired", ())
                    judge.case("O17", ok, look["t"], "a dry run retired a station")


def check_seals(judge: Judge) -> None:
    """Once the survivors serve again, each old task has ended for them, and is given to no robot."""
    for sealed in judge.of["sealed"]:
        for task in judge.tasks.values():
            if task.saved_by < _in_doubt_from(judge, task) < inf:
                still_open = [
                    one
                    for one in task.sightings
                    if one.fresh and not one.outcome
                    if one.event["t0"] > sealed["t"] and one.event["at"] not in judge.retired
                ]
                judge.none_of("O16", task, still_open, "its ledger was sealed, but")
                late = [one["t"] for one in task.picks if one["t"] > sealed["t"]]
                judge.case("O16", not late, sealed["t"], f"sealed, and picked up at {late}", task.name)


def check_returns(judge: Judge) -> None:
    """Each outcome that a written-off station told is read at the others, and is in their stream."""
    for returned in judge.of["returned"]:
        for task in judge.tasks.values():
            told = [one for one in task.ends if one.event["at"] in judge.retired]
            if not (told and _seals(judge, task) and judge.complete):
                continue
            wrong = [
                one
                for one in task.made("read")
                if one["t0"] > returned["t"] and one["at"] not in judge.retired and not one["newest"]
                if one["status"] not in (0, 503) and one["answer"].get("state") != told[-1].task["state"]
            ]
            judge.none_of("O18", task, wrong, f"{told[-1]}, and after its return")
            streamed = [one.outcome for one in task.ends if one.event["ev"] == "outcome"]
            text = f"{told[-1]}, and the stream had {streamed}"
            judge.case("O18", streamed[-1:] == [task.ends[-1].outcome], judge.end, text, task.name)


def check_exports(judge: Judge) -> None:
    """A dead station's disk lists each task that it had acknowledged, and what it calls certain is true."""
    for export in judge.of["export"]:
        node, t = export["node"], export["t"]
        ok = export["exit"] == 0 and export["unchanged"]
        judge.case("O19", ok, t, f"exit {export['exit']}, unchanged: {export['unchanged']}", node)
        rows = {name_of(row["uid"]): row for row in export["rows"]}
        for task in judge.tasks.values():
            acknowledged = any(one["status"] == 201 and one["t"] < t for one in task.made("submit"))
            if task.induct == node and acknowledged and judge.is_retained(task, t):
                judge.case("O19", task.name in rows, t, f"is not in the export of {node}", task.name)
        for name, row in rows.items():
            told = {one.outcome for one in judge.tasks[name].ends} if name in judge.tasks else None
            is_claimed = row["certain"] and row["state"] in ENDED and judge.complete
            ok = told is not None and (not is_claimed or (row["state"], row["reason"]) in told)
            judge.case("O19", ok, t, f"{node} exports {row['state']}, and clients were told {told}", name)
