"""Checks of the nodes' views of who claims each task."""

from collections import defaultdict

from audit.site.checks.evidence import (
    Judge,
)

NOBODY, UNLISTED = 0xFFFF, 1 << 56


def check_views(judge: Judge) -> None:
    """Within a group that doesn't change, for how long the members' views of one task differ."""
    if judge.of["false_bids"]:  # the exception to S5
        return
    views: defaultdict[str, dict[int, int]] = defaultdict(dict)
    up: set[str] = set()
    paused: set[str] = set()
    island: set[str] | None = None
    groups: list[set[str]] = []
    since, merged = 0.0, False
    differ: dict[tuple[int, int], float] = {}  # by the group's number and the task's key, since when
    named: set[tuple[int, int]] = set()
    dead_at: dict[str, float | None] = {}
    leases: list[tuple[float, str, float]] = []
    changes = [
        (one["t0"], one["t"] + 6) for one in judge.of["command"] if one.get("change") not in (None, "setup")
    ]
    longest: defaultdict[tuple[int, int], tuple[float, float]] = defaultdict(lambda: (0, 0))  # and its end

    def disagree(group: set[str], key: int) -> bool:
        return len({views[node].get(key, NOBODY) for node in group}) > 1

    def note(t: float, key: int) -> None:
        for number, group in enumerate(groups):
            if any(key in views[node] for node in group):
                named.add((number, key))
            if disagree(group, key):
                differ.setdefault((number, key), t)
            elif (number, key) in differ:
                longest[number, key] = max(longest[number, key], (t - differ.pop((number, key)), t))

    def regroup(t: float, is_merge: bool) -> None:
        nonlocal groups, since, merged
        for which, began in differ.items():
            longest[which] = max(longest[which], (t - began, t))
        rekeyed = " (while a plan was spreading)" * any(a < t and since < b for a, b in changes)
        for which in named if not judge.stalled(since, t) else ():
            lasted_s, until = longest[which]
            text = f"a group of {len(groups[which[0]])}, unchanged from {since:.2f} to {t:.2f}, "
            text += f"disagreed for {lasted_s:.1f} s{rekeyed}"
            if t - since > 2:
                judge.case("B5", lasted_s <= 2, until, text)
            if merged and t - since > 5:
                judge.case("B6", lasted_s <= 5, until, text)
        members = up - paused
        groups = [members] if island is None else [members & island, members - island]
        since, merged = t, is_merge
        for table in (differ, named, longest):
            table.clear()
        for key in {key for node in members for key in views[node]}:
            note(t, key)

    for event in judge.events:
        ev, node, t = event["ev"], event.get("node") or "", event["t"]
        while leases and leases[0][0] < t:
            due, robot, killed = leases.pop(0)
            if dead_at.get(robot) == killed and not judge.stalled(killed, due):
                naming = [
                    n
                    for n in up - paused
                    if not judge.out(n, due - 2, due, ["dead", "paused"])
                    and int(robot[6:]) in views[n].values()
                ]
                judge.case(
                    "B7", not naming, due, f"is still named by {naming}, 12 s after it was killed", robot
                )
        if ev == "view" and not event["key"] & UNLISTED:
            views[node][event["key"]] = event["claimant"]
            if event["claimant"] == NOBODY:
                del views[node][event["key"]]
            note(t, event["key"])
        elif ev in ("started", "kill", "exit", "pause", "resume") and node.startswith(("induct", "robot")):
            if ev in ("pause", "resume"):
                (paused.add if ev == "pause" else paused.discard)(node)
            else:
                member = ev == "started" and not any(
                    node == n and c["t0"] < t for n, c in judge.retired.items()
                )
                (up.add if member else up.discard)(node)
                views[node].clear()
                paused.discard(node)
                dead_at[node] = None if ev == "started" else t
                if ev == "kill" and node[0] == "r":
                    leases.append((event["dead_by"] + 12, node, t))
            regroup(t, ev in ("started", "resume"))
        elif ev == "island" or (ev == "heal" and island is not None):
            island = set(event["nodes"]) if ev == "island" else None
            regroup(t, ev == "heal")
        elif ev == "command" and event.get("revoked"):
            up.discard(event["revoked"])
            regroup(t, False)
        elif ev == "last_look":
            regroup(t, False)
            break
    for task in judge.tasks.values():
        for one in task.sightings:
            if one.fresh and one.task["state"] == "claimed":
                t0, robot = one.event["t0"], one.task["robot"]
                judge.case(
                    "B7",
                    judge.out(robot, t0 - 12.5, t0, ["dead"]) < 12.49,
                    t0,
                    f"{one}, by {robot}, long dead",
                    task.name,
                )


def check_standstills(judge: Judge) -> None:
    """While a fleet stands still and nothing else happens, all views are the same, and none changes."""
    for still in judge.of["standstill"]:
        views: dict[str, dict[int, int]] = {node: {} for node in still["nodes"]}
        changes = 0
        for one in judge.of["view"]:
            if one["t"] < still["t"] and one["node"] in views and not one["key"] & UNLISTED:
                changes += one["t"] > still["t0"]
                views[one["node"]][one["key"]] = one["claimant"]
        claims = {frozenset(one for one in view.items() if one[1] != NOBODY) for view in views.values()}
        if any(claims) and not judge.stalled(still["t0"] - 12, still["t"]):
            text = f"views changed {changes} times from {still['t0']:.2f}, and ended as {len(claims)} kinds"
            judge.case("B15", not changes and len(claims) == 1, still["t"], text)
