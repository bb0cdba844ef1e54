"""Promises that are made up of others."""

import re

from audit.site.checks.evidence import (
    Failure,
    Judge,
    made_its_plan,
)

ABOUT_PARCELS = {"B1", "B2", "B3", "C1", "C4", "C6", "C7", "C8", "C9", "C10", "P1"}
ABOUT_FATES = {"B1", "B2", "B3", "C6", "C7", "C9"}
ABOUT_ANSWERS = ABOUT_PARCELS | {
    "C2",
    "C3",
    "C5",
    "C11",
    "C12",
    "C17",
    "C18",
    "C20",
    "C21",
    "C29",
    "C30",
    "O1",
    "O2",
    "P2",
    "P3",
    "P10",
    "P11",
    "P12",
    "T1",
}


def check_derived(judge: Judge) -> None:
    first: dict[tuple[str | None, str], Failure] = {}
    for failure in list(judge.failures):
        first.setdefault((failure.subject, failure.promise), failure)

    def follow(promise: str, subject: str, among: set[str]) -> None:
        found = [first[subject, other] for other in sorted(among) if (subject, other) in first]
        found = [one for one in found if promise == "B10" or not one.aside]
        judge.case(
            promise,
            not found,
            found[0].t if found else 0,
            f"see {', '.join(one.promise for one in found)}",
            subject,
        )

    changes = [
        one
        for one in judge.of["command"]
        if one.get("change") not in (None, "setup", "retire") and made_its_plan(one)
    ]
    for task in judge.tasks.values():
        if not task.requests or judge.loses_tasks:
            continue
        follow("B10", task.name, ABOUT_ANSWERS)
        if any(one.get("in_batch") for one in task.requests):
            follow("T8", task.name, ABOUT_ANSWERS)
        if not task.saved:
            continue
        for promise in judge.story["about"]:
            follow(promise, task.name, ABOUT_PARCELS)
        if judge.of["captured"]:
            follow("S5", task.name, ABOUT_FATES)
        if any(task.saved_by < one["t"] and one["t0"] < task.ended_by for one in changes):
            follow("O7", task.name, ABOUT_PARCELS)
        if re.search(r"[^A-Z0-9-]", task.barcode):
            follow("C23", task.name, {"B1", "B2"})
        restarted = any(
            one["node"] == task.induct and task.ended_by < one["t"] < judge.end for one in judge.of["kill"]
        )
        if restarted and judge.complete and judge.rules["retention_s"] >= 3600:
            state, reason = task.ends[0].task["state"], task.ends[0].task["reason"]
            lost = [
                one
                for one in task.made("read")
                if one["t0"] > judge.end
                and one["status"] in (200, 404, 410)
                and one["answer"].get("state") != state
                and reason != "unconfirmed"
            ]
            judge.none_of("B12", task, lost, f"{task.ends[0]}, and in the end")
    for node in {one["node"] for one in judge.http if one["op"] == "drain"}:
        follow("B10", node, ABOUT_ANSWERS)
    wrong = {id(failure.event) for failure in judge.failures if failure.promise in (*ABOUT_ANSWERS, "S3")}
    for event in judge.http:
        if event["status"] in (0, 412, 428, 503) or not (event.get("task") or event.get("promise") == "S3"):
            continue
        is_right = id(event) not in wrong and not event.get("wrong", set()) & ABOUT_ANSWERS
        text = f"{event['op']} at {event['at']} got {event['status']} {event['answer'].get('state', '')}"
        text += " (under `earlier`)" * ("aside" in event.get("wrong", ()))
        subject = event.get("task")
        if (
            event["op"] == "read"
            and event["at"] != judge.tasks[event["task"]].induct
            and not judge.loses_tasks
        ):
            judge.case(
                "C16", is_right, event["t"], f"a mirror contradicts an earlier answer: {text}", subject
            )
        for disk in judge.of["disk"]:
            if disk["node"] == event["at"] and disk["t"] < event["t0"] < judge.settled_after(disk["t"]):
                promise = {"old": "B11", "empty": "B11", "corrupt": "O14", "full": "O14"}.get(disk["kind"])
                if promise:
                    judge.case(
                        promise,
                        is_right,
                        event["t"],
                        f"on a disk that is {disk['kind']} ({disk.get('plan_file')} plan file), {text}",
                        subject,
                    )
                    break
