"""Checks of one task: that it stays saved, and that all that is said about it is true."""

from itertools import takewhile
from math import inf
from operator import itemgetter

from audit.site.checks.evacuations import may_have_cancelled
from audit.site.checks.evidence import (
    LIFT_S,
    ON_BELT,
    SLACK_S,
    UNCONFIRMED,
    Failure,
    Judge,
    Sighting,
    Task,
    acknowledged,
    denies,
    in_doubt,
    loses_deck,
    name_of,
    standing,
    summary,
)
from audit.site.checks.stands import check_doubt
from audit.site.checks.write_offs import was_sealed
from audit.site.record import Event

FINAL = ("robot", "eject", "priority", "cutoff", "saved_at", "loading_began_at", "picked_up_at", "ended_at")


def check_saved(judge: Judge, task: Task) -> None:
    if task.picks:
        picks = [(pick["robot"], pick["t"]) for pick in task.picks]
        judge.case(
            "B3", len(picks) == 1, task.picks[-1]["t"], f"picked up more than once: {picks}", task.name
        )
    if not task.saved:
        return
    last_open = max(
        (one.event["t0"] for one in task.sightings if one.fresh and not one.outcome), default=task.saved_by
    )
    kept_until = last_open + judge.rules["retention_s"] if task.ends else inf
    missing = [one for one in task.requests if denies(one) and task.saved_by < one["t0"]] + [
        one for one in task.tombstones if one["t"] < kept_until
    ]
    if judge.loses_tasks:
        judge.none_of("O6", task, [one for one in missing if one["t"] < judge.accepted_at], "saved, but")
        return
    uids = {one.task["uid"] for one in task.sightings}
    other = [one for one in task.sightings if one.task["uid"] != task.sightings[0].task["uid"]]
    judge.none_of("B1", task, missing + other, f"saved by {task.saved_by:.2f} ({len(uids)} uids), but")
    if judge.complete:
        judge.case("B2", task.ends, judge.end, "has no outcome", task.name)
    if judge.rules["retention_s"] < 3600 and task.ends:
        late = [one for one in task.made("read") if task.ended_by + 15 < one["t0"] and one["t"] < kept_until]
        if late:
            denied = [one for one in late if denies(one) or one in task.tombstones]
            judge.none_of("R2", task, denied, "forgotten early")


def check_tombstones(judge: Judge, task: Task) -> None:
    """A 410 has the task's own outcome and chute, and offers an attempt that is free."""
    if not task.tombstones:
        return

    def is_true(event: Event) -> bool:
        answer = event["answer"]
        saved = [one.attempt for one in judge.family(task) if one.saved_by < event["t0"]]
        outcome = answer["state"], answer["reason"], answer["eject"]
        return outcome == (task.state, task.reason, task.eject) and answer["next_attempt"] > max(
            saved, default=0
        )

    wrong = [one for one in task.tombstones if not is_true(one)]
    judge.none_of("C29", task, wrong, f"ended {task.state}/{task.reason} for {task.eject}, but")
    first = min(one["t"] for one in task.tombstones)
    anew = [one for one in task.made("submit", "conflict") if one["status"] == 201 and one["t0"] > first]
    judge.none_of("C1", task, anew, "was pruned, and saved again")
    back = [one for one in task.sightings if one.fresh and one.event["t0"] > first and not one.outcome]
    judge.none_of("C29", task, back, "was pruned, and is open again")


def check_scans(judge: Judge, task: Task) -> None:
    """No station of these sites has yet dropped a tombstone, so `scanned_at` never makes it refuse."""
    if scanned := [one for one in task.made("submit") if "scanned_at" in one.get("body", ())]:
        wrong = [
            one
            for one in scanned
            if one["answer"].get("reason") == "scanned_too_long_ago"
            or (one["status"] == 422 and "scanned_at" in one["answer"].get("detail", ""))
        ]
        judge.none_of(
            "C30", task, wrong + [one for one in scanned if one["status"] == 201][1:], "scanned, but"
        )


def check_submissions(judge: Judge, task: Task) -> None:
    submits = task.made("submit")
    repeats = [one for one in submits if one["t0"] > task.saved_by]
    if task.saved and len(submits) > 1:
        created = [one for one in submits if one["status"] == 201]
        refused = [one for one in repeats if one["status"] in (409, 422, 429)]
        judge.none_of("C1", task, created[1:] + refused, "a repeat was not taken as one")
    if conflicts := [one for one in task.made("conflict") if one["t0"] > task.saved_by]:
        judge.none_of("C2", task, [one for one in conflicts if one["status"] in (200, 201)], "other contents")
    told = [one for one in submits if "given_up" not in one]
    if told and told[-1]["status"] == 429 and not task.saved_by < told[-1]["t0"]:
        judge.none_of(
            "C4", task, task.sightings, f"got 429 at {told[-1]['t']:.2f}, lifted {len(task.picks)} times"
        )
        if task.picks and not task.sightings:
            judge.failures.append(
                Failure("C4", task.picked_at, "got 429, and was picked up", task.name, None)
            )
    if told and told[-1].get("command") and told[-1]["exit"] in (1, 2):
        judge.none_of("C24", task, task.sightings, f"the command exited with {told[-1]['exit']}")


def check_outcome(judge: Judge, task: Task) -> None:
    if not task.ends:
        return
    certain = [one for one in task.ends if one.outcome != UNCONFIRMED]
    first = (certain or task.ends)[0]
    outcomes = [one for one in certain if one.outcome != first.outcome]
    if first.outcome != ("delivered", None) and certain and not was_sealed(judge, task):
        outcomes += [one for one in task.ends if one.outcome == UNCONFIRMED]
    for station in {one.event["at"] for one in certain}:  # a seal excuses no station that goes back itself
        said = [one for one in task.ends if one.fresh and one.event["at"] == station]
        sure_by = min((one.event["t"] for one in said if one.outcome != UNCONFIRMED), default=inf)
        doubted_by = min((one.event["t"] for one in said if one.outcome == UNCONFIRMED), default=inf)
        outcomes += [
            one for one in said if one.outcome == UNCONFIRMED and doubted_by < sure_by < one.event["t0"]
        ]
    delivered_by = min((one.event["t"] for one in task.ends if one.task["state"] == "delivered"), default=inf)
    outcomes += [
        one
        for one in task.sightings
        if one.fresh
        and (
            (not one.outcome and one.event["t0"] > task.ended_by)
            or (one.task["reason"] == "unconfirmed" and one.event["t0"] > delivered_by)
        )
    ]
    was_restored = judge.loses_tasks and not judge.lost_disks(["empty"]) and task.saved_by < judge.accepted_at
    if was_restored:  # accepting the loss ends each task that waits on the restored disks
        outcomes = [
            one for one in outcomes if one.outcome != UNCONFIRMED or one.event["t"] < judge.accepted_at
        ]
    judge.none_of("C8", task, outcomes, f"{first}, and then")
    lifts = [(lift["action"], lift["at"], round(lift["t"], 2)) for lift in task.lifts]
    if task.state == "delivered":
        paused = task.picks and judge.out(
            task.picks[0]["robot"], delivered_by - 1, delivered_by + 1, ["paused"]
        )
        true = [lift["at"] for lift in task.chutes] == [task.eject] and (
            task.chutes[0]["t"] < delivered_by + SLACK_S or paused
        )
        judge.case(
            "C6", true, delivered_by, f"delivered to {task.eject}, but the lifts were {lifts}", task.name
        )
    elif task.state == "undeliverable" and task.reason != "unconfirmed":
        true = not task.chutes and {
            "carrier_lost": bool(task.picks),
            "eject_down": not task.picks,
            "no_robot": not task.picks,
            "induct_retired": True,
            "chute_full": True,
        }.get(task.reason, False)
        judge.case("C7", true, task.ended_by, f"{task.reason}, but the lifts were {lifts}", task.name)


def check_final_fields(judge: Judge, task: Task) -> None:
    """All answers that give one outcome give it with the same robot, chute and times."""
    first: dict[object, Sighting] = {}
    changed, text = [], ""
    for one in task.ends:
        before = first.setdefault(one.outcome, one)
        if fields := [name for name in FINAL if one.task.get(name) != before.task.get(name)]:
            changed.append(one)
            text = (
                text or f"{before}, and then { {n: (before.task.get(n), one.task.get(n)) for n in fields} }"
            )
    if len(task.ends) > 1:
        judge.none_of("C8", task, changed, text)


def check_changes(judge: Judge, task: Task) -> None:
    cancels = [
        one for one in task.made("cancel") if acknowledged(one) or in_doubt(one) or one["status"] == 409
    ]
    cancels += may_have_cancelled(judge, task)
    done = any(acknowledged(one) for one in cancels)
    if cancels or task.state == "cancelled":
        too_late = any(one["status"] == 409 and "given_up" not in one for one in cancels)
        if task.state == "cancelled" or done:
            # A misplaced parcel is lifted in place of another. Its person cancels it once they miss it.
            was_taken = task.chutes if task.name in judge.misplaced else task.picks
            true = cancels and not was_taken and not too_late and task.state == "cancelled"
        else:
            true = not too_late or task.picks or task.state != "delivered"
        got = [one["status"] for one in cancels]
        text = f"ended {task.state}, lifted {len(task.picks)} times, its cancels got {got}"
        judge.case("C9", true, min(task.ended_by, judge.end), text, task.name)
    if not (submits := task.made("submit")):
        return
    terms, writes = submits[0]["body"], task.made("priority")
    wrong = [
        one
        for one in task.sightings
        if one.fresh
        and one.task["priority"]
        not in [body["priority"] for body in standing(terms, writes, one.event["t0"], one.event["t"])]
    ] + [one for one in task.sightings if bool(one.task["cutoff"]) != ("cutoff" in terms)]
    if writes or wrong:
        shown = wrong[0].task["priority"] if wrong else None
        judge.none_of("C11", task, wrong, f"priority is {shown} after {terms['priority']}, {summary(writes)}")


def check_progress(judge: Judge, task: Task) -> None:
    picked = [
        one for one in task.sightings if one.task["state"] == "picked_up" and "given_up" not in one.event
    ]
    if picked:
        carriers = {pick["robot"] for pick in task.picks}
        untrue = [one for one in picked if one.task["robot"] not in carriers]
        back = [
            one
            for one in task.sightings
            if one.fresh and one.task["state"] in ON_BELT and one.event["t0"] > picked[0].event["t"]
        ]
        judge.none_of("C12", task, untrue + back, f"lifted by {sorted(carriers)}; {picked[0]}, and then")


def _may_be_head(judge: Judge, task: Task, t: float) -> bool:
    came = min((one["t0"] for one in task.made("submit")), default=-inf)
    ahead = (one for one in judge.tasks.values() if one.induct == task.induct and one.saved_by < came)
    return judge.is_fifo and all(min(one.picked_at, judge.ended_at(one) - SLACK_S) <= t for one in ahead)


def _nobody_can_know(judge: Judge, task: Task) -> bool:
    """The robot stopped in a transfer of this parcel, and never told the result or came back with no record.

    So it is if it was revoked in that transfer, since its word then counts for nothing.
    The vehicles of these sites read no labels, so their deck's file is their only record of a parcel.
    """
    t = task.ended_by
    transfers = [(one["t"], one["robot"], one["at"]) for one in task.lifts if one["at"] != "reject"]
    transfers += [
        (one["t"], one["robot"], one["station"]) for one in judge.of["transfer"] if one["task"] == task.name
    ]
    if not (transfers := [one for one in transfers if one[0] < t]):
        return False
    began, robot, station = max(transfers)
    was_confirmed = station == task.induct and any(one.task["state"] == "picked_up" for one in task.sightings)
    for command in () if was_confirmed else judge.of["command"]:
        if command.get("revoked") == robot and command["t0"] - LIFT_S - SLACK_S < began < command["t"]:
            return True
    for disk in judge.of["disk"]:
        if loses_deck(disk) and disk["node"] == robot and began < disk["t"] < t:
            return not judge.could_tell(robot, station, began, disk["t"])
    if not task.picks and _stayed_away(judge, robot, station, began, t):
        return True
    away_s = judge.out(robot, began, t, ["dead", "paused"])
    is_lasting = away_s >= judge.rules["give_up_s"] - LIFT_S - SLACK_S
    return is_lasting and not judge.could_tell(robot, station, began, t)


def _stayed_away(judge: Judge, robot: str, station: str, began: float, ended: float) -> bool:
    """A fault had interrupted its loading, and before it could come back it was drained until the end."""
    writes = [
        one
        for one in judge.http
        if one["op"] == "drain" and one["node"] == robot and one["t0"] < ended
        if acknowledged(one) or in_doubt(one)
    ]
    if ended - began < judge.rules["give_up_s"] - LIFT_S - SLACK_S:
        return False
    if not (lasting := list(takewhile(itemgetter("on"), sorted(writes, key=itemgetter("t0"), reverse=True)))):
        return False
    was_interrupted = any(judge.out(node, began, began + LIFT_S + SLACK_S) for node in (robot, station))
    return was_interrupted and not judge.could_tell(robot, station, began, max(began, lasting[-1]["t0"]))


def check_reasons(judge: Judge, task: Task) -> None:
    reason, t, give_up_s = (
        task.ends[0].task["reason"] if task.ends else None,
        task.ended_by,
        judge.rules["give_up_s"],
    )
    if reason == "carrier_lost" and not any(lift["at"] == "reject" and lift["t"] < t for lift in task.lifts):
        watched = [
            one for one in task.sightings if one.fresh and not one.outcome and t - 8 < one.event["t0"] < t
        ]
        if watched:
            shown = any(
                one.task["overdue"] and one.task["robot"] and one.task["last_seen"] for one in task.sightings
            )
            judge.case("C13", shown, t, "was given up, and never shown as overdue", task.name)
    since = min(task.picked_at, task.saved_by)
    away_s = judge.out(task.eject, max(t - give_up_s - 40, judge.of["settled"][0]["t"]), t)
    gone = away_s >= give_up_s or judge.was_removed(task.eject)
    if reason == "unconfirmed" and judge.has_parcels:
        check_doubt(judge, task)
    elif reason == "unconfirmed":
        lost = any(one["node"] == task.eject and since < one["t"] < t for one in judge.lost_disks())
        rejected = any(lift["at"] == "reject" and lift["t"] < t for lift in task.lifts)  # by its word alone
        both = (rejected and judge.out(task.eject, task.picked_at, t, ["dead"])) or (
            judge.out(task.eject, since, t, ["dead"])
            and any(judge.out(p["robot"], since, t) for p in task.picks)
        )
        out_s = judge.out(task.eject, since, t)
        text = f"unconfirmed, though {task.eject} kept its disk and was out for {out_s:.0f} s"
        beyond = judge.loses_tasks or any(one.get("beyond_bound") for one in judge.of["episode"])
        if not beyond:
            had_permit = any(one["task"] == task.name for one in judge.of["crashed_with_a_permit"])  # see C34
            is_excused = (
                gone or lost or both or had_permit or was_sealed(judge, task) or _nobody_can_know(judge, task)
            )
            judge.case("C14", is_excused, t, text, task.name)
    elif reason == "eject_down":
        judge.case(
            "C15",
            gone or (_may_be_head(judge, task, t) and away_s >= judge.rules["withhold_s"]),
            t,
            f"eject_down, but {task.eject} was out for {away_s:.0f} s, and took "
            f"{sum(one['at'] == task.eject and t - give_up_s < one['t'] < t for one in judge.of['lift'])} "
            f"parcels in the last {give_up_s} s",
            task.name,
        )
    elif reason == "no_robot":
        alone_s = max(
            (
                t - max(one["t0"], task.requests[0]["t0"])
                for one in judge.of["episode"]
                if one["kind"] == "no robot comes" and task.induct in one["nodes"] and t < one["t"]
            ),
            default=0,
        )
        true = alone_s >= judge.rules.get("no_robot_s", 3600) - SLACK_S
        judge.case("C15", true, t, f"no_robot, but robots were kept away for {alone_s:.0f} s", task.name)
    elif reason == "induct_retired":
        judge.case(
            "C15",
            task.induct in judge.retired or judge.was_removed(task.induct),
            t,
            "induct_retired, but no operator retired it",
            task.name,
        )
    elif reason == "carrier_lost" and task.picks:
        judge.case(
            "C26",
            any(
                judge.out(node, since, t, ["dead", "paused"]) for node in (task.picks[0]["robot"], task.eject)
            )
            or gone
            or judge.was_removed(task.picks[0]["robot"])
            or any(
                (one.get("fell") or one.get("shared")) and one["task"] == task.name
                for one in judge.of["mishap"]
            ),
            t,
            "carrier_lost, though its carrier and its eject station ran throughout",
            task.name,
        )


def check_permits(judge: Judge) -> None:
    """A chute that has long had no answer can't be taking the parcel, so its crash excuses nothing.

    One that crashed with a permit may have taken it, whatever the robot says.
    """
    for one in judge.of["crashed_with_a_permit"]:
        task = judge.tasks[one["task"]]
        ok = task.ends and all(end.outcome in (UNCONFIRMED, ("delivered", None)) for end in task.ends)
        text = f"ended {task.state}/{task.reason}, though {task.eject} crashed with a permit"
        judge.case("C34", ok or not judge.complete, one["t"], text, task.name)
    for one in judge.of["never_permitted"]:
        task = judge.tasks[one["task"]]
        reasons = {end.task["reason"] for end in task.ends}
        text = f"unconfirmed, though {task.eject} kept its disk and never had a permit"
        judge.case("C14", "unconfirmed" not in reasons, task.ended_by, text, task.name)


def check_decks(judge: Judge) -> None:
    """A robot picks a parcel up only with a position free, and puts down only what it has picked up."""
    aboard: dict[str, list[str]] = {}
    for event in judge.events:
        if loses_deck(event) and not judge.has_parcels:
            aboard.pop(event["node"], None)  # the deck's file stands for the parcel
        elif event.get("fell"):
            aboard = {
                robot: [uid for uid in uids if name_of(uid) != event["task"]]
                for robot, uids in aboard.items()
            }
        elif event["ev"] == "lift":
            robot, uid, is_pick = event["robot"], event["uid"], event["action"] == "pick"
            uids = aboard.setdefault(robot, [])
            if uids and (uid in uids or not is_pick or len(uids) >= judge.positions.get(robot, 1)):
                last = uids.pop(uids.index(uid) if uid in uids else 0)
                text = f"{robot} was said to carry it, but its next lift was of {uid}"
                judge.case("C12", uid == last, event["t"], text, name_of(last))
            uids += [uid] * is_pick


def check_tokens(judge: Judge) -> None:
    """All grants of a task give one token to one robot, which lifts it. No other task has that token."""
    grants: dict[str, list[Event]] = {}
    for grant in judge.of["grant"]:
        grants.setdefault(grant["uid"], []).append(grant)
    first_task: dict[str, str] = {}
    for uid, some in grants.items():
        given = {(one["robot"], one["token"]) for one in some}
        lifted_by = {one["robot"] for one in judge.of["lift"] if one["uid"] == uid}
        is_own = all(first_task.setdefault(token, uid) == uid for _, token in given)
        ok = len(given) == 1 and is_own and lifted_by <= {some[0]["robot"]}
        text = f"its grants were {sorted(given)}, and it was lifted by {sorted(lifted_by)}"
        judge.case("B4", ok, some[-1]["t"], text, name_of(uid))
    for ask in judge.of["asked_again"]:
        text = f"{ask['robot']} asked again, and got no token"
        judge.case("B4", ask["answered"], ask["t"], text, name_of(ask["uid"]))
