"""Checks of answers that concern several tasks, or none."""

from collections import Counter
from itertools import pairwise
from math import inf

from audit.site.checks.evidence import (
    SLACK_S,
    Judge,
    Task,
    acknowledged,
    may_stand,
    name_of,
    over,
    sent,
    standing,
)
from audit.site.record import Event

_LATE_S = 600  # no copy of a request is taken to be later


def check_newest(judge: Judge) -> None:
    for read in judge.http:
        if read["op"] == "read" and read["newest"] and "state" in read["answer"]:
            task, answer = judge.tasks[read["task"]], read["answer"]
            family = [one for one in judge.family(task) if one.saved_by < read["t0"]]
            if len(family) > 1:
                newest = max(one.attempt for one in family)
                judge.case(
                    "C3",
                    answer["attempt"] >= newest and answer["induct"] == task.induct,
                    read["t"],
                    f"{read['at']} gave attempt {answer['attempt']} after {newest} was saved",
                    task.name,
                    read,
                )


def _was_cut_off_in(judge: Judge, pick: Event, t: float) -> bool:
    """The dock link between that robot and its station was cut before the lift ended, and still is."""
    healed_at = max((one["t"] for one in judge.of["heal"] if one["t"] < t - SLACK_S), default=0)
    return any(
        [pick["robot"], pick["at"]] in cut["pairs"] and healed_at < cut["t"] < pick["t"] + SLACK_S
        for cut in judge.of["cut"]
    )


def _known_to_have_left(judge: Judge, task: Task, t: float) -> bool:
    """Until its station can know that the lift has ended, a parcel may still be on the belt.

    A lift begins anew if its robot is killed while the deck's file still shows it as under way.
    One that had already had the time to end is not forgotten for that.
    """
    if any(one.task["state"] == "picked_up" and one.event["t"] < t - SLACK_S for one in task.sightings):
        return True
    for pick in task.picks:
        if _was_cut_off_in(judge, pick, t) or pick.get("astray"):
            continue
        losses = [one["t"] for one in judge.of["disk"] if one.get("deck") and one["node"] == pick["robot"]]
        until = min([t, *(lost for lost in losses if lost > pick["t"])])
        anew = [one["t"] for one in judge.of["pick_interrupted"] if one["uid"] == pick["uid"]]
        stretches = pairwise([pick["t"], *(kill for kill in anew if pick["t"] < kill < until), until])
        if any(judge.could_tell(pick["robot"], task.induct, *stretch) for stretch in stretches):
            return True
    return False


def check_belts(judge: Judge) -> None:
    queue = judge.rules["queue"]
    for event in judge.http:
        if event["op"] != "submit" or event["status"] not in (201, 429):
            continue
        here = [task for task in judge.tasks.values() if task.induct == event["at"]]
        if event["status"] == 429:
            most = sum(
                bool(task.sightings)
                and min(map(sent, task.requests), default=0) < event["t"]
                and task.ended_by > event["t0"]
                and not _known_to_have_left(judge, task, event["t0"])
                for task in here
            )
            judge.case(
                "C5", most >= queue, event["t"], f"429 with at most {most} on the belt", event["task"], event
            )
            if not (event.get("command") or event.get("in_batch")):
                judge.case(
                    "B8", event["retry_after"], event["t"], "429 with no Retry-After", event["task"], event
                )
        else:
            least = sum(task.saved_by <= event["t"] < task.picked_at - SLACK_S < inf for task in here)
            judge.case(
                "B8", least <= queue, event["t"], f"{least} on a belt for {queue}", event["task"], event
            )
    for filled in judge.of["belt_filled"]:
        tasks = [judge.tasks[name] for name in filled["tasks"]]
        due = sorted(tasks, key=lambda task: -task.made("submit")[0]["body"]["priority"])
        for first, second in pairwise(due):
            judge.case(
                "C27",
                first.picked_at < second.picked_at,
                second.picked_at,
                f"left before {first.name}",
                second.name,
            )


def _asks_for_what_stands(task: Task, late: Event, others: list[Event]) -> bool:
    """A redirect that names no requirements keeps those of an earlier request."""
    body, span, blank = late["body"], (late["t0"], late["t"]), {"requires": None}
    naming = [one for one in others if "requires" in one["body"]]
    kept = [set(one.get("requires", ())) for one in standing(task.made("submit")[0]["body"], naming, *span)]
    is_same = body | blank in [one["body"] | blank for one in may_stand(others, *span)]
    return is_same and ("requires" not in body or set(body["requires"]) in kept)


def check_late_copies(judge: Judge) -> None:
    for late in judge.http:
        if "given_up" not in late or not late["status"] or late["op"] in ("drain", "chute_drain", "pause"):
            continue
        task, answer = judge.tasks[late["task"]], late["answer"]
        since = [
            one
            for one in task.requests
            if one["op"] != "read"
            and "given_up" not in one
            and one["status"] in (200, 201, 409, 429)
            and late["given_up"] < one["t0"]
            and one["t"] < late["t0"]
        ]
        if not since:
            continue
        undid = late["status"] == 201 and since[-1]["status"] == 429
        if late["status"] == 200 and late["op"] == "cancel":
            undid = answer["attempt"] != task.attempt
        elif late["status"] == 200 and late["op"] in ("redirect", "priority"):
            others = [one for one in task.made(late["op"]) if "given_up" not in one]
            undid = any(map(acknowledged, may_stand(others, late["t0"], late["t"])))
            undid &= not _asks_for_what_stands(task, late, others)
        judge.case(
            "C17" if late["stamp"] else "C18",
            not undid,
            late["t"],
            f"a {late['op']} that was given up at {late['given_up']:.2f} got {late['status']}, "
            "and undid a later answer",
            task.name,
            late,
        )


def check_denials(judge: Judge) -> None:
    """A late copy saves no task after a station has said that there is none, unless it was sent anew."""
    for late in judge.http:
        if "given_up" not in late or not late["status"] or late["op"] != "submit":
            continue
        task = judge.tasks[late["task"]]
        wanted_until = max(over(one) for one in task.made("submit") if sent(one) < late["t"])
        denials = [
            one
            for one in task.made("read")
            if one["status"] == 404 and wanted_until < one["t0"] and one["t"] < late["t0"]
        ]
        if denials:
            text = f"a late copy was saved after the 404 of {denials[-1]['at']} at {denials[-1]['t']:.2f}"
            promise = "C17" if late["stamp"] else "C18"
            judge.case(promise, late["status"] != 201, late["t"], text, task.name, late)


def _awaits_witnesses(judge: Judge, event: Event) -> bool:
    """A 503 from a station that has just started, and looks at no request until its plan is confirmed."""
    starts = [one["t"] for one in judge.of["start"] if one["node"] == event["at"] and one["t"] < event["t"]]
    return (
        event["status"] == 503
        and "confirm the plan" in event["answer"].get("detail", "")
        and event["t0"] < judge.settled_after(max(starts, default=0))
    )


def check_put_off(judge: Judge) -> None:
    """A 503 only puts a refusal off. The request is repeated, and must then get its own status."""
    probes = [one for one in judge.http if "forbidden" in one and judge.complete]
    refused = {one["forbidden"] for one in probes if one["status"] in one["expect"]}
    put_off = {one["forbidden"]: one for one in probes if one["status"] == 503 and 503 not in one["expect"]}
    for name, one in put_off.items():
        text = f"{one['method']} {one['path'][:50]} at {one['at']} got 503, and never {one['expect']}"
        judge.case(one["promise"], name in refused, one["t"], text)


def _has_lately_said_lost(judge: Judge, event: Event) -> bool:
    return any(
        one["node"] == event["at"] and one["t"] < event["t"] and event["t0"] < one["t"] + _LATE_S
        for one in judge.of["said_lost"]
    )


def check_bare_writes(judge: Judge) -> None:
    """Only a write with no stamp gets 428, and never the first request that names a barcode.

    A station that has said `lost` may have lost a refusal of any barcode, and asks for a stamp for a while.
    """
    for event in judge.http:
        if event["status"] != 428:
            continue
        needless = bool(event["stamp"])
        if event["op"] == "submit" and not _has_lately_said_lost(judge, event):
            barcode = judge.tasks[event["task"]].barcode
            needless |= not any(
                one is not event and one["t0"] < event["t"]
                for task in judge.tasks.values()
                if task.barcode == barcode
                for one in task.requests
            )
        text = f"{event['op']} at {event['at']} got 428, and could be no bare late copy"
        judge.case("C18", not needless, event["t"], text, event.get("task"), event)


def check_answers(judge: Judge) -> None:
    forbidden = {one["forbidden"]: one for one in judge.http if "forbidden" in one}
    acted = {task.barcode for task in judge.tasks.values() if task.sightings or task.lifts} & set(forbidden)
    for event in judge.http:
        status, t = event["status"], event["t"]
        said = f"{event['method']} {event['path'][:50]} at {event['at']} got {status}"
        if event.get("command"):
            judge.case(
                "C24",
                event["exit"] in (0, 1, 2, 3) and not event.get("wrong"),
                t,
                f"the command exited with {event['exit']}: {event['answer']}",
                event["task"],
                event,
            )
            continue
        if status >= 400 and not event.get("in_batch"):
            judge.case(
                "C22",
                status != 500 and "problem+json" in (event["type"] or ""),
                t,
                f"{said}, as {event['type']}",
            )
        if "expect" in event and status:
            saved = (status == 201 and 201 not in event["expect"]) or event.get("forbidden") in acted
            put_off = _awaits_witnesses(judge, event) or (status == 503 and event.get("may_wait"))
            ok = (status in event["expect"] or put_off) and not saved and not event["answer"].get("barcodes")
            judge.case(
                event["promise"],
                ok,
                t,
                f"{said}, and not {event['expect']}" + saved * "; its task exists",
                None,
                event,
            )
        # A node with no descriptors can accept no connection, but must answer on those that it has.
        excuses = ["dead", "paused"] + ["no descriptors"] * (not event.get("was_open"))
        running = not judge.out(event["at"], event["t0"] - 3, t + 1, excuses) and event["at"] in judge.outages
        if running and not judge.stalled(event["t0"], t) and event.get("promise") != "R1":
            judge.case(
                "B9",
                status and t - event["t0"] < 4.5,
                t,
                f"{said} after {t - event['t0']:.1f} s {event['answer'].get('error', '')}",
            )


def check_availability(judge: Judge) -> None:
    drained = {one["node"] for one in judge.http if one["op"] == "drain"} | set(judge.retired)
    dead = [
        one for one in judge.of["episode"] if one["kind"] in ("one station is dead", "two stations are dead")
    ]
    hosts = judge.of["site"][0]["hosts"]
    for event in judge.http:
        if (
            event["op"] not in ("submit", "read")
            or event["at"] in drained
            or judge.stalled(event["t0"], event["t"])
        ):
            continue
        task, said = (
            judge.tasks[event["task"]],
            f"{event['op']} at {event['at']} got {event['status']}: {event['answer'].get('detail')}",
        )
        if any(a < event["t0"] and event["t"] < b for a, b in judge.calm):
            judge.case(
                "C25", event["status"] != 503, event["t"], f"on a whole site, {said}", task.name, event
            )
        if any(
            one["station"] == event["at"] and one["t0"] <= event["t0"] and event["t"] <= one["until"]
            for one in judge.of["could_save"]
        ):
            text = f"it could save, but {said}"
            judge.case("C25", event["status"] != 503, event["t"], text, task.name, event)
        for episode in dead if hosts >= 5 else ():
            if (
                episode["t0"] + 5 < event["t0"]
                and event["t"] < episode["t"]
                and event["at"] not in episode["nodes"]
            ):
                if event["op"] == "submit":
                    judge.case(
                        "B13",
                        event["status"] not in (0, 503),
                        event["t"],
                        f"with {episode['nodes']} dead, {said}",
                        task.name,
                    )
                elif (
                    task.induct in episode["nodes"]
                    and event["status"] != 422
                    and (task.saved_by < event["t0"] or not task.saved)
                ):
                    judge.case(
                        "C16",
                        event["status"] not in (0, 503),
                        event["t"],
                        f"with {episode['nodes']} dead, {said}",
                        task.name,
                    )
    for settled in judge.of["settled"]:
        if settled["judged"]:
            judge.case(
                "C25",
                settled["whole"],
                settled["t"],
                f"not whole long after the faults ended: {settled['trouble']}",
            )


def _skips(judge: Judge, gap: Event, task: Task) -> bool:
    """The follower was told of a gap, which may have held this task's outcome."""
    is_over = task.saved_by < gap["t"] and not judge.is_retained(task, gap["t"])
    is_unread = not any(
        one.event["ev"] == "outcome" and one.outcome == task.ends[-1].outcome for one in task.ends
    )
    return task.induct == gap["induct"] and is_over and is_unread and not _was_passed(judge, task, gap["t"])


def _was_passed(judge: Judge, task: Task, t: float) -> bool:
    """By then the stream had given the outcome of a task that was submitted after this one had ended."""
    ended_by = next(one.event["t"] for one in task.ends if one.outcome == task.ends[-1].outcome)
    return any(
        all(ended_by < submit["t0"] for submit in later.made("submit"))
        for later in judge.tasks.values()
        if later.induct == task.induct and later.made("submit")
        if any(one.event["ev"] == "outcome" and one.event["t"] < t for one in later.ends)
    )


def check_ends(judge: Judge) -> None:
    if not judge.complete or judge.loses_tasks:
        return
    for gap in judge.of["gap"]:
        is_true = any(_skips(judge, gap, task) for task in judge.tasks.values())
        judge.case(
            "C31", is_true, gap["t"], "a gap in the stream, though no outcome was missed", gap["induct"]
        )
    for follower in judge.of["followed"]:  # the Python client, from a cursor that was taken at `since`
        for task in judge.tasks.values():
            if follower["since"] < task.saved_by and task.ended_by < follower["t0"]:
                got = task.name in map(name_of, follower["uids"])
                ok = follower["exit"] == 0 and (got or (task.induct in follower["gaps"] and task.tombstones))
                text = f"the client skipped it, with gaps at {follower['gaps']}: {follower['error']}"
                judge.case("C31", ok, follower["t"], text, task.name)
    listed = {one["induct"]: one["uids"] for one in judge.of["listing"]}
    for task in judge.tasks.values():
        if task.ends:
            streamed = [one.outcome for one in task.ends if one.event["ev"] == "outcome"]
            judge.case(
                "C20",
                streamed[-1:] == [task.ends[-1].outcome]
                or any(_skips(judge, gap, task) for gap in judge.of["gap"]),
                judge.end,
                f"ended {task.state}, and the stream had {streamed}",
                task.name,
            )
        if task.saved and judge.rules["retention_s"] >= 3600:
            times = [name_of(uid) for uid in listed.get(task.induct, ())].count(task.name)
            asked = task.requests or any(one.get("forbidden") == task.barcode for one in judge.http)
            judge.case("C21", times == 1 and asked, judge.end, f"is listed {times} times", task.name)


def check_episodes(judge: Judge) -> None:
    for episode in judge.of["episode"]:
        for task in judge.tasks.values():
            if (
                not task.saved
                or not judge.complete
                or task.ended_by < episode["t0"]
                or task.state == "cancelled"
            ):
                continue
            lasted_s = episode["t"] - episode["t0"]
            text = f"ended {task.state}/{task.reason} after {episode['kind']} ({lasted_s:.0f} s)"
            if episode["kind"] == "a long split":
                judge.case("C26", task.state == "delivered", task.ended_by, text, task.name)
            elif episode["kind"] == "an eject station is away":
                brief = episode["t"] - episode["t0"] < judge.rules["give_up_s"] - 5
                starting_s = judge.out(task.eject, episode["t"], episode["t"] + 10, ["dead"])
                is_later = task.saved_by > episode["t"] + starting_s  # it is back once it runs
                spared = brief or task.eject not in episode["nodes"] or is_later
                judge.case(
                    "C28", task.state == "delivered" if spared else task.ends, task.ended_by, text, task.name
                )


def check_surveys(judge: Judge) -> None:
    """A whole list has each task that was saved before it began, and a whole stream each outcome."""
    for promise, kind in (("C21", "whole_list"), ("C20", "whole_stream")):
        for survey in judge.of[kind]:
            times = Counter(name_of(uid) for uid in survey["uids"])
            wrong = [
                task.name
                for task in judge.tasks.values()
                if task.induct == survey["induct"]
                and (task.saved_by if kind == "whole_list" else task.ended_by) < survey["t0"]
                and (times[task.name] != 1 if kind == "whole_list" else not times[task.name])
                and judge.is_retained(task, survey["t"])
            ]
            text = f"the {kind.replace('_', ' ')} at {survey['at']} is wrong about {len(wrong)} tasks"
            judge.case(promise, not wrong, survey["t"], text, wrong[0] if wrong else None)


def check_awaited(judge: Judge) -> None:
    """One node was out, and the others had ample time to deliver a parcel without it."""
    for wait in judge.of["awaited"]:
        task = judge.tasks[wait["task"]]
        delivered = task.state == "delivered" and task.ended_by <= wait["t"]
        text = f"not delivered in {wait['t'] - wait['t0']:.0f} s, while {wait['why']}"
        judge.case("B13", delivered, wait["t"], text, task.name)
    for due in judge.of["due"]:
        task, ends = judge.tasks[due["task"]], due.get("ends")
        ok = task.ended_by <= due["t"] and (not ends or ends in (task.state, task.reason))
        text = f"not {ends or 'ended'} in {due['t'] - due['t0']:.0f} s, while {due['why']}"
        judge.case(due["promise"], ok, due["t"], f"{text}; it ended {task.state}/{task.reason}", task.name)


def check_unserved(judge: Judge) -> None:
    """`skerry status` names a station whose belt no robot has visited for `give_up_s`."""
    for belt in judge.of["unserved"]:
        shown = belt["exit"] == 1 and set(belt["problems"]) - set(belt["problems_before"])
        text = f"no robot came for {belt['t'] - belt['t0']:.0f} s, and its problems are {belt['problems']}"
        judge.case("B2", shown, belt["t"], text, belt["station"])


def check_all_clear(judge: Judge) -> None:
    """`skerry status` names each robot and eject station that has never run, and ends with 1."""
    for look in judge.of["status"]:
        started = {one["node"] for one in judge.of["start"] if one["t"] < look["t"]}
        for node in judge.of["site"][0]["nodes"]:
            kinds = [one["kind"] for one in look["problems"] if one["node"] == node]
            if node not in started:
                text = f"has never run, but status exited with {look['exit']} and listed {kinds}"
                judge.case("O23", look["exit"] == 1 and kinds, look["t"], text, node)
