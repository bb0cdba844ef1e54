"""How the commands put tasks into words. Each function takes the JSON form of its record."""

from typing import Any

from msgspec import convert

from skerry.api_schema import TourStop
from skerry.archive.words import tour_in_words
from skerry.model.node_labels import NO_LABELS, NodeLabels
from skerry.model.tasks import OUTCOMES, WRITTEN_OFF, State

_NAMING = ("induct", "eject", "ejects", "overflow", "robot", "unanswered", "away")
_AT_RISK_LISTED = 10


def _labelled(value: Any, labels: NodeLabels, field: str = "") -> Any:
    """With labels in place of names. It goes by the field, since a barcode may look like a name."""
    if isinstance(value, dict):
        return {key: _labelled(inner, labels, key) for key, inner in value.items()}
    if isinstance(value, list | tuple):
        return [_labelled(inner, labels, field) for inner in value]
    return labels.label(value) if value and field in _NAMING else value


def tasks_in_words(body: Any, labels: NodeLabels = NO_LABELS) -> str:
    body = _labelled(body, labels)
    lines = [_task_in_words(task) for task in (body, *body.get("others", ()))]
    lines += all_gone_in_words(body.get("gone", ()))
    lines += [f"{name}: no answer, so it may have one too" for name in body.get("unanswered", ())]
    if away := body.get("away"):
        lines.append(f"{', '.join(away)}: no answer in time, but the mirrors have no such task so far")
    return "\n".join(lines)


def evacuation_in_words(body: Any, labels: NodeLabels = NO_LABELS) -> str:
    body = _labelled(body, labels)
    carried = [task for task in body["in_doubt"] if task["state"] == State.PICKED_UP]
    loading = [task for task in body["in_doubt"] if task["state"] != State.PICKED_UP]
    groups = {
        "Cancelled. Take these off the belt, and submit them at another station": body["cancelled"],
        "In doubt, since their loading may have begun. Leave these where they are": loading,
        "Picked up, and not yet delivered": carried,
    }
    lines = [
        f"{body['induct']} is evacuated: {len(body['cancelled'])} cancelled, {len(body['in_doubt'])} in doubt"
    ]
    for heading, tasks in groups.items():
        lines += [f"{heading}:"] * bool(tasks) + [f"  {_task_in_words(task)}" for task in tasks]
    return "\n".join(lines)


def at_risk_in_words(at_risk: Any, labels: NodeLabels = NO_LABELS) -> list[str]:
    if not at_risk or not at_risk["tasks"]:
        return []
    listed = _labelled(at_risk["tasks"][:_AT_RISK_LISTED], labels)
    lines = ["\nParcels that may miss their cutoffs:", *(f"  {_task_in_words(task)}" for task in listed)]
    if more := at_risk["count"] - len(listed):
        lines.append(f"  and {more:,} more; --json lists the first {len(at_risk['tasks'])}")
    return lines


def _task_in_words(task: Any) -> str:
    place = task["last_seen"]
    seen = place and f"last seen at x={place['x']}, y={place['y']}"
    details = [task["state"], task["reason"], task["robot"], task["overdue"] and "overdue", seen]
    details += [task.get("priority") and f"priority {task['priority']}", _outlook_in_words(task)]
    if tour := convert(task.get("tour", ()), tuple[TourStop, ...]):
        details.append(tour_in_words(task["id"], tour, str))
    attempt = f", attempt {task['attempt']}" if task["attempt"] > 1 else ""
    return f"{task['id']} ({_route_in_words(task)}{attempt}): {', '.join(filter(None, details))}"


def _outlook_in_words(task: Any) -> str:
    if task["state"] in OUTCOMES or not task.get("cutoff"):
        return ""
    expected = f"expected {task['expected_at']}" if task.get("expected_at") else "no time can be told yet"
    return f"{'at risk, ' * task.get('at_risk', False)}cutoff {task['cutoff']}, {expected}"


def _route_in_words(task: Any) -> str:
    """Its other chutes are of no interest once it has ended."""
    is_open, eject = task["state"] not in OUTCOMES, task["eject"]
    others = [other for other in task.get("ejects", ()) if other != eject and is_open]
    overflow, destination, requires = (task.get(field) for field in ("overflow", "destination", "requires"))
    has_overflowed = eject == overflow and eject not in task["ejects"]
    in_place_of = f" in place of {' or '.join(others)}" if others else ""
    chutes = f"its overflow {eject}{in_place_of}" if has_overflowed else " or ".join([eject, *others])
    parts = [
        f"{task['induct']} to {chutes}",
        f"overflow {overflow}" if overflow and is_open and not has_overflowed else "",
        destination and f"for {destination}",
        requires and f"requires {' and '.join(requires)}",
    ]
    return ", ".join(filter(None, parts))


def all_gone_in_words(gone: Any) -> list[str]:
    """A sealed ledger that may have lost tasks answers 410 about every barcode that it has no trace of."""
    unsure = [one for one in gone if one["reason"] == WRITTEN_OFF and not one["next_attempt"]]
    lines = [_gone_in_words(one) for one in gone if one not in unsure]
    if unsure:
        names = ", ".join(one["induct"] for one in unsure)
        lines.append(f"{names}: no trace of this barcode, but tasks may have been lost in a write-off")
    return lines


def _gone_in_words(gone: Any) -> str:
    route = " to ".join(filter(None, (gone["induct"], gone["eject"])))
    attempt = f", attempt {gone['attempt']}" if gone["attempt"] else ""
    details = [
        gone["state"],
        gone["reason"],
        "no longer kept" if gone["state"] else "its outcome is not known",
    ]
    advice = (
        f". If it comes again, submit it with --attempt {again}" if (again := gone["next_attempt"]) else ""
    )
    return f"{gone['id']} ({route}{attempt}): {', '.join(filter(None, details))}{advice}"
