"""Checks of batches, of followers, and of what goes on while some hosts are silent."""

from collections import Counter
from math import inf

from audit.site.checks.evidence import LIFT_S, Judge
from audit.site.record import Event

_NOTICED_S = 5.0  # as for B13
_STREAMED_S = 10.0
_READ_S = 2.0
_PASSED_ON_S = 5.0


def _outages(judge: Judge) -> list[Event]:
    """In these, every ledger can commit and nothing else is wrong."""
    return [one for one in judge.of["episode"] if one["kind"] == "hosts are silent"]


def check_followers(judge: Judge) -> None:
    for one in judge.of["follower_ended"]:
        if one["t"] < judge.end:
            judge.case("T5", False, one["t"], f"`skerry outcomes --follow` exited with {one['exit']}")
    if not (judge.complete and (judge.of["printed"] or judge.of["mirrored"])):
        return
    for task in judge.tasks.values():
        if task.ends:
            last = task.ends[-1].outcome
            printed = Counter(one.outcome for one in task.ends if one.event["ev"] == "printed")
            ok = last in printed and max(printed.values()) == 1
            judge.case("T5", ok, task.ended_by, f"ended {last}, and printed were {dict(printed)}", task.name)
            mirrored = {one.outcome for one in task.ends if one.event["ev"] == "mirrored"}
            judge.case("T6", last in mirrored, task.ended_by, f"the replicas streamed {mirrored}", task.name)


def check_event_ids(judge: Judge) -> None:
    """An id that does not repeat the one before it names the same task at every replica."""
    first: dict[tuple[str, str], str] = {}
    for one in judge.of["outcome"] + judge.of["mirrored"] if judge.of["mirrored"] else ():
        if not one.get("early") and (uid := one["answer"].get("uid")):
            other = first.setdefault((one["answer"]["induct"], one["id"]), uid)
            judge.case(
                "T6", uid == other, one["t"], f"{one['at']} gave it {one['id']}, the id of {other}", uid
            )


def check_batches(judge: Judge) -> None:
    seen = {task.barcode for task in judge.tasks.values() if task.sightings or task.lifts}
    for one in judge.http:
        if one["op"] == "batch" and one["status"] not in (0, 412, 503):
            ids, answers = [row["id"] for row in one["body"]["tasks"]], one["answer"].get("answers", ())
            ok = len(ids) == len(answers) and all(
                (answer["status"] == 422) == (id == one["bad"])
                and (answer["status"] >= 400 or answer["task"]["id"] == id)
                for id, answer in zip(ids, answers, strict=True)
            )
            text = (
                f"{ids}, of which {one['bad']} is bad, got {one['status']}: {[a['status'] for a in answers]}"
            )
            judge.case("T7", ok and one["bad"] not in seen, one["t"], text, one["at"])


def check_outcomes_go_on(judge: Judge) -> None:
    """From the end of a drop, or from the first answer that tells of an outcome."""
    for outage in _outages(judge):
        for task in judge.tasks.values():
            ended = min([task.ended_by, *(drop["t"] + LIFT_S for drop in task.chutes)])
            due = ended + _STREAMED_S
            if task.induct in outage["nodes"] and outage["t0"] < ended and due < outage["t"]:
                t = min((one.event["t"] for one in task.ends if one.event["ev"] == "printed"), default=inf)
                if not judge.stalled(ended, due):
                    judge.case("T4", t <= due, due, f"printed {t - ended:.1f} s after it ended", task.name)


def check_others_go_on(judge: Judge) -> None:
    for outage in _outages(judge):
        for one in judge.http:
            t0, t, op = one["t0"], one["t"], one["op"]
            if (
                op not in ("submit", "read")
                or not outage["t0"] < t0 < t < outage["t"]
                or judge.stalled(t0, t)
            ):
                continue
            text = f"with {outage['nodes']} silent, {op} at {one['at']} got {one['status']} in {t - t0:.1f} s"
            text += f": {one['answer'].get('detail')}"
            if op == "read" and one.get("command"):
                judge.case("T9", one["status"] == 200 and t - t0 <= _READ_S, t, text, one["task"])
            elif one["at"] not in outage["nodes"] and t0 > outage["t0"] + _NOTICED_S:
                is_due = op == "submit" or judge.tasks[one["task"]].saved_by < t0
                if is_due:
                    judge.case(outage["promise"], one["status"] not in (0, 503), t, text, one["task"])


def check_relays(judge: Judge) -> None:
    for episode in judge.of["episode"]:
        if episode["kind"] == "a plan is passed on":
            got = {one["node"]: one["t"] for one in judge.of["adopted"][::-1] if one["t"] > episode["t0"]}
            first = min([episode["t"], *got.values()])
            for node in judge.of["site"][0]["nodes"]:
                if not (node.startswith("robot") or node in episode["nodes"]):
                    late_s = got.get(node, inf) - first
                    text = f"had the plan {late_s:.1f} s after the first station"
                    judge.case("T12", late_s <= _PASSED_ON_S, first + _PASSED_ON_S, text, node)


def check_batches_turned_away(judge: Judge) -> None:
    """A task is still new after a batch about which its station says that it did nothing."""
    for task in judge.tasks.values():
        tries = [one for one in task.made("submit") if one["status"] not in (412, 428)]
        for number, one in enumerate(tries):
            if "overloaded with batches" not in one["answer"].get("detail", ""):
                if number:
                    judge.case("N8", one["status"] != 200, one["t"], "a refused batch saved it", task.name)
                break
