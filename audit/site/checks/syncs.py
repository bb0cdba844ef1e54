"""Checks of induct stations whose disks are slow, hang or are full."""

from math import inf

from audit.site.checks.evidence import Judge, acknowledged, sent

_NOTICED_S = 7.0  # a station and its mirrors take so long to notice a disk that has stopped
_BRISK_S = 0.1  # with slower syncs, an answer that waits for them may be given up as `stalled`


def check_acknowledgements(judge: Judge) -> None:
    """A kill loses no write that merely lacks its sync. So an early answer is found by its time."""
    stations = {one["node"] for one in judge.of["start"] if one["node"].startswith(("induct", "mirror"))}
    for slow in judge.of["slow_disks"]:
        for task in judge.tasks.values():
            mirrors = stations - {task.induct}
            if task.induct not in slow["nodes"] and not (mirrors and mirrors <= set(slow["nodes"])):
                continue
            for writes in (task.made("submit"), task.made("cancel")):
                done = next(filter(acknowledged, writes), None)
                if done and slow["t0"] < (asked := min(map(sent, writes))) and done["t"] < slow["t"]:
                    text = f"its {done['op']} took {done['t'] - asked:.3f} s, and a sync {slow['sync_s']} s"
                    judge.case("D2", done["t"] - asked >= slow["sync_s"], done["t"], text, task.name)


def check_answers_go_on(judge: Judge) -> None:
    """In these episodes nothing else is wrong with the site, and its plan stays the same."""
    for episode in judge.of["episode"]:
        if episode["kind"] not in ("syncs are slow", "one disk has stopped"):
            continue
        for one in judge.http:
            t0, t = one["t0"], one["t"]
            if not (episode["t0"] < t0 and t < episode["t"]) or one.get("command") or judge.stalled(t0, t):
                continue
            text = f"{one['op']} at {one['at']} got {one['status']}: {one['answer'].get('detail')}"
            if one["at"] in episode["nodes"]:
                needs_no_disk = one["op"] == "probe" and not one.get("may_wait")
                if one.get("promise") == "R1" or not (
                    needs_no_disk or episode.get("sync_s", inf) <= _BRISK_S
                ):
                    continue
                judge.case(
                    "D3", one["status"] and one["answer"].get("phase") != "stalled", t, text, None, one
                )
            elif episode["kind"] == "one disk has stopped" and t0 > episode["t0"] + _NOTICED_S:
                is_due = one["op"] == "submit" or (
                    one["op"] == "read" and judge.tasks[one["task"]].saved_by < t0
                )
                if is_due and judge.of["site"][0]["hosts"] >= 5:
                    judge.case("D4", one["status"] not in (0, 503), t, text, one["task"], one)
