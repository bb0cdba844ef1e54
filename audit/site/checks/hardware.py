"""Checks that each outcome agrees with where the controller's sensors last saw the parcel."""

from audit.site.checks.evidence import Judge, name_of


def check_places(judge: Judge) -> None:
    places = {name_of(one["uid"]): one["place"] for one in judge.of["sensed"]}
    for task in judge.tasks.values() if places and judge.complete else ():
        place = places.get(task.name, "never admitted")
        if task.state == "delivered":
            ok = place == task.eject
        elif task.reason == "unconfirmed":
            continue
        else:
            carried = ["reject", *(pick["robot"] for pick in task.picks)] * bool(task.reason)
            ok = place in ("never admitted", "diverted", *carried)
        judge.case("H3", ok, judge.end, f"ended {task.state}/{task.reason}, and is at: {place}", task.name)
