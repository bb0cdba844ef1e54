"""Checks of the archive, of traces and of reports: each is held against what the stations told clients."""

import signal
from collections import Counter, defaultdict
from datetime import datetime
from math import ceil

from audit.site.checks.evidence import ENDED, UNCONFIRMED, Judge, Task, name_of
from audit.site.record import Event

_FIELDS = ("state", "reason", "robot", "induct", "eject", "attempt", "priority", "destination")
_TIMES = {"cutoff": "cutoff_ms", **{f"{step}_at": f"{step}_ms" for step in ("saved", "picked_up", "ended")}}
_COUNTS = ("delivered", "undeliverable", "cancelled", "missed_cutoffs")
_ROUNDED_S = 0.06  # reports give tenths of a second


def _seconds(time: str | None) -> float:
    return datetime.fromisoformat(time).timestamp() if time else 0.0


def _counted_at(told: Event) -> float:
    return _seconds(told.get("ended_at") or told.get("picked_up_at") or told.get("saved_at"))


def _was_told(judge: Judge, uid: str, fields: Event, times: list[float]) -> bool:
    """Some client was given that very outcome. An archive keeps whole milliseconds."""
    task = judge.tasks.get(name_of(uid))
    return any(
        one.task["uid"] == uid
        and all((fields.get(name) or None) == (one.task.get(name) or None) for name in _FIELDS)
        and all(abs(t - _seconds(one.task.get(name))) < 0.0011 for name, t in zip(_TIMES, times, strict=True))
        for one in (task.ends if task else ())
    )


def check_archives(judge: Judge) -> None:
    for one in judge.of["archive_killed"]:
        text = f"`skerry archive` had ended by itself, with {one['status']}"
        judge.case("A1", one["status"] == -signal.SIGKILL, one["t"], text, one["file"])
    for copy in judge.of["archive"] if judge.complete else ():
        _check_copy(judge, copy)


def _check_copy(judge: Judge, copy: Event) -> None:
    t, file, began = copy["t"], copy["file"], judge.story["began"]
    rows: defaultdict[str, list[tuple[str, str | None]]] = defaultdict(list)
    for row in copy["tasks"]:
        uid, times = row["barcode"] + row["uid_tail"], [(row[name] or 0) / 1000 for name in _TIMES.values()]
        rows[name_of(uid)].append((row["state"], row["reason"]))
        ok = len(rows[name_of(uid)]) == 1 and _was_told(judge, uid, row, times)
        judge.case("A1", ok, t, f"{file} has it twice, or as no client was told: {row}", name_of(uid))
    read_to = {one["induct"]: one["read_to_ms"] / 1000 - began for one in copy["stations"]}
    gaps = [
        (one["induct"], one["from_ms"] / 1000 - began, one["to_ms"] / 1000 - began) for one in copy["gaps"]
    ]
    missed = set()
    for task in judge.tasks.values():
        due = max(copy["due"], read_to.get(task.induct, 0))
        if task.ends and task.name not in rows:
            missed.add(task.induct)
        if not (told := {one.outcome for one in task.ends if one.event["t"] < due}):
            continue
        is_there = task.name in rows and told - {UNCONFIRMED} <= set(rows[task.name])
        text = f"ended {told} by {task.ended_by:.2f}, but {file} has {rows.get(task.name)} up to {due:.2f}"
        if is_there or judge.is_retained(task, t):
            judge.case("A1", is_there, t, text, task.name)
        else:
            ended = min(judge.ended_at(task), task.ended_by)
            is_noted = any(at == task.induct and a <= task.ended_by and ended <= b for at, a, b in gaps)
            judge.case("A2", is_noted, t, f"{text}, and its gaps are {gaps}", task.name)
    for induct, *_ in gaps:
        judge.case("A2", induct in missed, t, f"{file} has a gap, though it lacks no outcome", induct)


def check_traces(judge: Judge) -> None:
    """It shows each task of that barcode, or says whom it has not heard, and goes back on no answer."""
    for trace in judge.of["trace"] if judge.complete else ():
        story, t0 = trace["story"], trace["t0"]
        shown = {name_of(one["uid"]): one for one in story.get("tasks", ())}
        gone = {(one["induct"], one["attempt"]): one["state"] for one in story.get("gone", ())}
        wrong = [
            name
            for name, one in shown.items()
            if one["state"] in ENDED
            if not _was_told(judge, one["uid"], one, [_seconds(one.get(time)) for time in _TIMES])
        ]
        is_unsure = trace["exit"] != 1 and any(
            words in warning
            for warning in story.get("warnings", ())
            for words in ("were not asked", "could not be asked", "no answer for")
        )
        gaps = " ".join(one for one in story.get("warnings", ()) if one.startswith("There is a gap"))
        for task in judge.tasks.values():
            if task.barcode == trace["barcode"] and task.saved_by < t0:
                state = shown.get(task.name, {}).get("state") or gone.get((task.induct, task.attempt))
                is_warned = is_unsure or (task.induct in gaps and not judge.is_retained(task, trace["t"]))
                if not (state in ENDED or (state and task.ended_by > t0) or (not state and is_warned)):
                    wrong.append(task.name)
        ok = not wrong and trace["exit"] in ((0,) if shown or gone else (1, 3))
        text = f"exited with {trace['exit']}, and is wrong about {wrong}: {story}"
        judge.case("A3", ok, trace["t"], text, trace["barcode"])


def _exception(told: Event) -> str | None:
    if told["state"] != "delivered":
        return str(told["reason"] or told["state"])
    return "late" if 0 < _seconds(told.get("cutoff")) < _counted_at(told) else None


def _marks(told: Event, report: Event, if_unsure: bool, *, is_replaced: bool = False) -> set[tuple[str, ...]]:
    """Where that outcome counts in the report. A delivery with no time may have missed a cutoff.

    So may a task that was given up, if it `is_replaced` by another.
    """
    kind = _exception(told)
    if if_unsure and not kind and told.get("cutoff") and not told.get("ended_at"):
        kind = "maybe_late"
    if not report["since"] <= _counted_at(told) < report["until"]:
        return set()
    if not report["by"]:
        return {("'" + told["id"], str(told["attempt"]), told["induct"], kind)} if kind else set()
    has_missed = kind == "late"
    if told["state"] == "undeliverable" and (if_unsure or not is_replaced):
        has_missed = 0 < _seconds(told.get("cutoff")) < report["until"]
    counts = [told["state"], *["missed_cutoffs"] * has_missed]
    line = told.get(report["by"].replace("chute", "eject")) or ""
    return {(name, count) for name in (line, "total") for count in counts}


def _reported(report: Event) -> Counter[tuple[str, ...]]:
    lines, by = report["lines"], report["by"]
    if not by:
        return Counter((one["barcode"], one["attempt"], one["induct"], one["exception"]) for one in lines)
    return Counter({(one[by].removeprefix("'"), name): int(one[name]) for one in lines for name in _COUNTS})


def _is_certain(judge: Judge, task: Task, report: Event) -> bool:
    """A client had its only outcome before the period ended, so no late receipt changes it."""
    return task.ended_by + judge.story["began"] < report["until"] and len({e.outcome for e in task.ends}) == 1


def _replaces(later: Event, told: Event, report: Event) -> bool:
    """Whether a task of the same barcode ended later in the period, and had that cutoff or has met it."""
    cutoff = _seconds(told.get("cutoff"))
    has_it = _seconds(later.get("cutoff")) == cutoff and later["state"] != "cancelled"
    has_met_it = later["state"] == "delivered" and 0 < _seconds(later.get("ended_at")) <= cutoff
    is_later = not later.get("ended_at") or _counted_at(told) <= _counted_at(later)
    return is_later and _counted_at(later) < report["until"] and (has_it or has_met_it)


def check_reports(judge: Judge) -> None:
    """No report counts what did not happen, and one that exits with 0 leaves nothing out."""
    uses = defaultdict[str, list[Task]](list)
    for task in judge.tasks.values():
        uses[task.barcode].append(task)
    for report in judge.of["report"] if judge.complete else ():
        least, most = Counter[tuple[str, ...]](), Counter[tuple[str, ...]]()
        for task in judge.tasks.values():
            most.update({mark for one in task.ends for mark in _marks(one.task, report, True)})
            if report["exit"] == 0 and _is_certain(judge, task, report):
                others = (one.task for other in uses[task.barcode] if other is not task for one in other.ends)
                is_replaced = any(_replaces(other, task.ends[0].task, report) for other in others)
                least.update(_marks(task.ends[0].task, report, False, is_replaced=is_replaced))
        said, t, file = _reported(report), report["t"], report["file"]
        has_gaps = any(one["gaps"] for one in judge.of["archive"] if one["file"] == file)
        ok = report["exit"] in ((0,) if report["is_due"] and not has_gaps else (0, 1))
        text = f"a report by {report['by']} exited with {report['exit']}. It lacks {dict(least - said)}"
        judge.case("A4", ok and least <= said <= most, t, f"{text}, and adds {dict(said - most)}", file)
        if report["by"] and all(said["total", state] == most["total", state] for state in ENDED):
            _check_waits(judge, report)


def _check_waits(judge: Judge, report: Event) -> None:
    """Of a report that counts every outcome that any client was given."""
    ends = {(task.name, one.outcome): one.task for task in judge.tasks.values() for one in task.ends}
    waits = sorted(
        _seconds(told.get("loading_began_at") or told["picked_up_at"]) - _seconds(told["saved_at"])
        for told in ends.values()
        if told.get("picked_up_at") and _marks(told, report, False)
    )
    for name, share in (("p50", 0.5), ("p99", 0.99), ("max", 1)) if waits else ():
        said, true = report["lines"][-1][f"belt_wait_{name}_s"], waits[ceil(share * len(waits)) - 1]
        ok = said and abs(float(said) - true) < _ROUNDED_S
        judge.case("A4", ok, report["t"], f"belt wait {name} is {true:.2f} s, and not {said}", report["file"])


def check_nobody_waits(judge: Judge) -> None:
    for fault in judge.of["archive_fault"]:
        for one in judge.http:
            t0, t = one["t0"], one["t"]
            is_drained = "drained" in one["answer"].get("detail", "")
            if one["op"] == "submit" and fault["t0"] < t0 < fault["t"] and judge.is_calm(t0, t):
                text = f"during an archive's {fault['kind']}, it got {one['status']}"
                judge.case("A5", one["status"] not in (0, 503) or is_drained, t, text, one["task"])
