"""Checks of which robot gets a parcel, and of the order on first-in, first-out belts."""

from audit.site.checks.evidence import SLACK_S, Judge, Task, sent, standing


def check_requirements(judge: Judge, task: Task) -> None:
    terms = task.made("submit")[0]["body"]
    writes = [one for one in task.made("redirect") if "requires" in one["body"]]
    if not (writes or terms.get("requires")):
        return

    def allowed(began: float, ended: float) -> list[set[str]]:
        return [set(body.get("requires", ())) for body in standing(terms, writes, began, ended)]

    wrong = [
        one
        for one in task.sightings
        if one.fresh and set(one.task["requires"]) not in allowed(one.event["t0"], one.event["t"])
    ]
    judge.none_of("P12", task, wrong, "it is shown with other requirements")
    for pick in task.picks:
        has = {
            name for name, robots in judge.of["site"][0]["capabilities"].items() if pick["robot"] in robots
        }
        final = [set(one.task["requires"]) for one in task.ends]
        ok = any(map(has.issuperset, allowed(pick["t"], pick["t"]))) and all(map(has.issuperset, final))
        judge.case("P12", ok, pick["t"], f"lifted by {pick['robot']}, which has only {has}", task.name)


def check_order(judge: Judge) -> None:
    """No parcel is lifted while one that was saved before it was first submitted is still on its belt."""
    tasks = [task for task in judge.tasks.values() if task.made("submit") and judge.is_fifo]
    tasks = [task for task in tasks if task.name not in judge.misplaced]
    for task in tasks:
        came = min(map(sent, task.made("submit")))
        if task.picks and (
            ahead := [one for one in tasks if one.induct == task.induct and one.saved_by < came]
        ):
            passed = [
                one.name
                for one in ahead
                if min(one.picked_at, judge.ended_at(one) - SLACK_S) > task.picked_at
            ]
            judge.case("P13", not passed, task.picked_at, f"overtook {passed}", task.name)
