"""Checks of labels, roles, robots in a workshop, upgrades, a site's files, and alarms."""

from audit.site.checks.evidence import Judge

_REFUSED_S = 2.0
_SPARE = 2  # of a ledger's six replicas


def check_labels_and_roles(judge: Judge) -> None:
    for one in judge.http:
        text = f"{one['op']} at {one['at']} got {one['status']}: {one['answer'].get('detail')}"
        if one.get("labelled") and "expect" not in one:
            judge.case("A6", one["status"] not in (421, 422), one["t"], f"with labels, {text}")
        if "role" in one:
            judge.case("A8", one["status"] not in (401, 403), one["t"], f"as `{one['role']}`, {text}")


def check_workshop(judge: Judge) -> None:
    """`reasons` has the robots that are drained to it, and `shown` what `skerry status` says of each."""
    for look in judge.of["workshop"]:
        spaces = [one.get("space") for one in look["shown"].values()]
        for robot, shown in look["shown"].items():
            ok = not shown.get("drained")
            if reason := look["reasons"].get(robot):
                said = [shown.get(name) for name in ("drained", "area", "reason", "space")]
                ok = said == [True, "workshop", reason, shown.get("place")] and spaces.count(said[-1]) == 1
            judge.case("A7", ok, look["t"], f"was drained for {reason}, and is shown as {shown}", robot)


def check_restarts(judge: Judge) -> None:
    """No station refuses work for over 2 s, from one request to another, but for its own restart."""
    for back in judge.of["gone_back"]:
        judge.case("A11", back["serves"], back["t"], "did not serve on the earlier release", back["node"])
    for episode in judge.of["episode"]:
        if episode["kind"] != "a rolling upgrade":
            continue
        stations = [node for node in judge.of["site"][0]["nodes"] if node.startswith("induct")]
        for start in judge.of["start"]:
            if episode["t0"] < (t := start["t"]) < episode["t"]:
                down = [node for node in stations if judge.out(node, t - 0.001, t, ["dead"])]
                judge.case("A11", len(down) <= _SPARE, t, f"{down} were named, and restarted, at once")
        since: dict[str, float] = {}
        for one in judge.http:
            at, t = one["at"], one["t"]
            if one["op"] not in ("submit", "cancel") or not episode["t0"] < one["t0"] < episode["t"]:
                continue
            began = since.setdefault(at, one["t0"])
            if one["status"] not in (0, 503):
                del since[at]
            if not judge.out(at, began - 10, t, ["dead"]) and not judge.stalled(began, t):
                judge.case("A10", t - began <= _REFUSED_S, t, f"refused work for {t - began:.1f} s", at)


def check_files(judge: Judge) -> None:
    """A story notes which files a command must leave, and which it has left."""
    for one in judge.of["files"]:
        text = f"{one['what']}: expected {one['due']}, and found {one['found']}"
        judge.case(one["promise"], one["found"] == one["due"], one["t"], text)


def check_alarms(judge: Judge) -> None:
    for look in judge.of["alarms"]:
        alarms = look["problems"]
        text = f"while {look['why']}, the alarms were {[(one['kind'], one['node']) for one in alarms]}"
        if "dead" in look:
            ok = [(one["node"], bool(one["remedy"])) for one in alarms] == [(look["dead"], True)]
            judge.case("A13", ok, look["t"], text)
        else:
            all_ = [part for one in alarms for part in (one, *one["also"])]
            named = {one["node"] for one in all_ if one["kind"] == "hardware_fault"}
            judge.case("H2", named == set(look["faulty"]), look["t"], text)
