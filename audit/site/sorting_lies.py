"""The lies about chutes, belts and syncs. `falsify.py` tells them."""

from audit.site.checks.evidence import Judge, Task, acknowledged
from audit.site.falsify import erase, last, lie, lose, requests, tasks


def _redirected_on_its_way(j: Judge) -> Task:
    return last(
        task
        for task in tasks(j, state="delivered")
        if any(
            acknowledged(one) and task.picked_at < one["t0"] < task.chutes[0]["t"]
            for one in task.made("redirect")
        )
    )


@lie("P1")
def an_outcome_names_another_chute_of_the_list(j: Judge) -> None:
    task = last(t for t in tasks(j, state="delivered") if len(t.ends[-1].task.get("ejects", ())) > 1)
    for one in task.ends:
        one.task["eject"] = last(name for name in one.task["ejects"] if name != task.eject)


@lie("P2")
def no_chute_is_ever_emptied(j: Judge) -> None:
    erase(j, [one for one in j.of["chute"] if not one["full"]])


@lie("P3", "P5")
def no_drain_is_ever_undone(j: Judge) -> None:
    erase(j, requests(j, op="chute_drain", on=False))


@lie("P4")
def a_dead_chute_stores_its_drain(j: Judge) -> None:
    for one in requests(j, op="pending", status=200):
        one["answer"]["pending"] = False


@lie("P5")
def a_drain_stays_pending(j: Judge) -> None:
    for look in requests(j, op="chutes", status=200):
        for chute in look["answer"]["chutes"]:
            chute["pending"] = True


@lie("P6")
def stations_hear_of_a_full_chute_two_seconds_late(j: Judge) -> None:
    for one in j.of["chute"]:
        one.update(t0=one["t0"] - 2, t=one["t"] - 2)


@lie("P7", "P8", "P10", "P14", "P16")
def what_is_due_comes_too_late(j: Judge) -> None:
    for due in j.of["due"]:
        due["t"] = j.tasks[due["task"]].saved_by


@lie("P8")
def parcels_are_lifted_while_every_chute_is_full(j: Judge) -> None:
    erase(j, j.of["chute"])
    j.events += [{"t0": 1, "t": 1, "ev": "chute", "node": f"eject-{n}", "full": True} for n in range(4)]


@lie("P9", "P10")
def no_chute_was_ever_blocked(j: Judge) -> None:
    erase(j, j.of["chute"] + requests(j, op="chute_drain"))


@lie("P10")
def a_chute_is_out_of_service_too_soon(j: Judge) -> None:
    j.rules.update(chute_full_s=600, blocked_head_s=600)


@lie("P11")
def a_carrier_ignores_its_redirect(j: Judge) -> None:
    _redirected_on_its_way(j).chutes[0]["at"] = "eject-9"


@lie("P11")
def a_redirect_is_too_late_long_before_the_unloading(j: Judge) -> None:
    for task in tasks(j, state="delivered"):
        for read in [one for one in task.made("read") if one["answer"].get("state") == "picked_up"][1:2]:
            refusal = {"status": 409, "answer": {}, "type": "application/problem+json"}
            j.events.append(read | refusal | {"op": "redirect", "body": {"eject": "eject-9"}})


@lie("P12")
def no_robot_has_what_its_parcel_requires(j: Judge) -> None:
    j.of["site"][0]["capabilities"] = {}


@lie("P12")
def requirements_are_forgotten(j: Judge) -> None:
    last(one for one in requests(j, op="read") if one["answer"].get("requires"))["answer"]["requires"] = ["x"]


@lie("P13")
def the_first_parcel_is_overtaken(j: Judge) -> None:
    last(j.of["lift"][:1])["t"] = j.end
    for task in tasks(j):
        for one in task.ends:
            one.task["ended_at"] = "2040-01-31T17:00:00Z"


@lie("P15")
def a_delivery_is_counted_twice(j: Judge) -> None:
    looks = requests(j, op="chutes", status=200)
    counts = last(filter(None, (look["answer"]["delivered_by_chute"] for look in looks)))
    counts[last(counts)] += 1


@lie("D1")
def a_task_is_lost_with_its_write(j: Judge) -> None:
    lose(last(task for task in tasks(j) if "D1" in j.story["about"]))


@lie("D2")
def tasks_are_acknowledged_before_their_sync(j: Judge) -> None:
    for one in requests(j, op="submit", status=201):
        one["t"] = one["t0"] + 0.005


@lie("D3", "D4")
def every_station_stalls_with_a_disk(j: Judge) -> None:
    for read in requests(j, op="read"):
        read.update(status=503, answer={"phase": "stalled"}, type="application/problem+json")
