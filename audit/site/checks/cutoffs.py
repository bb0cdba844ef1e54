"""Checks of the order on a belt, and of the warnings, for parcels with cutoffs.

No trip on these sites takes `_TRIP_S`. A parcel whose cutoff is that near to a limit is not judged.
"""

from datetime import datetime
from math import inf

from audit.site.checks.evidence import Judge, Task, sent

_URGENT_S, _MARGIN_S, _OVERTAKEN_MAX = 240.0, 30.0, 64
_TRIP_S = 15.0
_CHOSEN_S = 2.0  # a parcel is chosen at most so long before its lift begins


def _time(judge: Judge, text: str | None) -> float:
    return float(datetime.fromisoformat(text).timestamp() - judge.story["began"]) if text else inf


def _cutoff(judge: Judge, task: Task) -> float:
    return _time(judge, task.made("submit")[0]["body"].get("cutoff"))


def check_order(judge: Judge) -> None:
    """In these episodes all parcels have one priority, and nothing fails."""
    for episode in judge.of["episode"]:
        if episode["kind"] != "parcels leave by their cutoffs":
            continue
        saved = [task for task in judge.tasks.values() if task.saved]
        for task in saved:
            t, cutoff = task.picked_at, _cutoff(judge, task)
            if not episode["t0"] < t < episode["t"]:
                continue
            others = [one for one in saved if one.induct == task.induct and one is not task]
            later = [one for one in others if sent(one.made("submit")[0]) > task.saved_by]
            overtaken = sum(one.picked_at < t for one in later)
            if overtaken >= _OVERTAKEN_MAX:
                text = f"{overtaken} later parcels went before it"
                judge.case("N3", overtaken == _OVERTAKEN_MAX, t, text, task.name)
                continue
            if 0 < cutoff - t < _TRIP_S:
                continue
            due_by = min(t + _URGENT_S, cutoff - _TRIP_S if cutoff > t else inf)
            for one in others:
                met = one.saved_by < t - _CHOSEN_S and task.saved_by < one.picked_at
                if met and t + _TRIP_S < _cutoff(judge, one) < due_by:
                    text = f"went before {one.name}, which had {_cutoff(judge, one) - t:.0f} s left"
                    judge.case("N2", one.picked_at < t, t, text, task.name)


def check_warnings(judge: Judge) -> None:
    for task in judge.tasks.values() if not judge.of["clock"] else ():
        for one in task.sightings:
            if not (one.fresh and "at_risk" in one.task):
                continue
            cutoff, expected = (_time(judge, one.task[name]) for name in ("cutoff", "expected_at"))
            began, ended, said = one.event["t0"], one.event["t"], one.task["at_risk"]
            if one.outcome:
                ok = not said and expected == inf
            elif expected < inf:  # it is rounded up to a second
                ok = cutoff < expected + _MARGIN_S if said else cutoff >= expected - 1 + _MARGIN_S
                ok &= expected > began - 1
            else:
                ok = cutoff < ended + _URGENT_S + _TRIP_S if said else cutoff > began + _URGENT_S - 1
            text = f"{one}, with at_risk {said}, its cutoff at {cutoff:.0f}, and expected at {expected:.0f}"
            judge.case("N4", ok, ended, text, task.name)
