"""Holds a message against the vehicle's factsheet. A *breach* is anything in it that the factsheet rules out.

The writer keeps to the factsheet wherever it has a choice. What is left comes from the layout or the robot's
file, and can't be left out without changing what the vehicle is to do, such as opening a door. Such a message
is sent, and if the vehicle refuses it, its breaches are named as the cause.
"""

from collections.abc import Iterator, Mapping, Sized
from typing import Any

from skerry.runtime.drivers.vda5050.factsheet import Factsheet

_Part = Mapping[str, Any]


def of_an_order(order: _Part, sheet: Factsheet) -> Iterator[str]:
    yield from _of_an_id(order["orderId"], sheet)
    for kind in ("node", "edge"):
        yield from _of_an_array(f"order.{kind}s", order[f"{kind}s"], sheet)
        for part in order[f"{kind}s"]:
            yield from _of_an_id(part[f"{kind}Id"], sheet)
            yield from _of_an_array(f"{kind}.actions", part["actions"], sheet)
            for key in ("knotVector", "controlPoints") if "trajectory" in part else ():
                yield from _of_an_array(f"trajectory.{key}", part["trajectory"][key], sheet)
            for action in part["actions"]:
                yield from _of_an_action(action, kind.upper(), sheet)


def of_instant_actions(message: _Part, sheet: Factsheet) -> Iterator[str]:
    """Every vehicle has to take a cancel, whether it lists that or not."""
    for action in message["actions"]:
        if sheet.offers(action["actionType"], "INSTANT"):
            yield from _of_an_action(action, "INSTANT", sheet)


def _of_an_action(action: _Part, scope: str, sheet: Factsheet) -> Iterator[str]:
    kind, parameters = action["actionType"], action.get("actionParameters", ())
    yield from _of_an_id(action["actionId"], sheet)
    yield from _of_an_array("actions.actionsParameters", parameters, sheet)
    longest = sheet.protocol_limits.max_string_lens.enum_len
    for word in (kind, *(one["key"] for one in parameters)):
        if 0 < longest < len(word):
            yield f"its enumLen is {longest}, which is too short for {word}"
    if (entry := sheet.action(kind)) is None or not sheet.offers(kind, scope):
        yield f"it has no {kind} with the scope {scope}"
        return
    if scope != "INSTANT" and entry.blocking_types and action["blockingType"] not in entry.blocking_types:
        yield f"its {kind} can't have the blocking type {action['blockingType']}"
    for one in parameters:
        if (listed := entry.parameter(one["key"])) and not listed.takes(one["value"]):
            yield f"the {listed.key} of its {kind} has to be of the type {listed.value_data_type}"


def _of_an_id(text: str, sheet: Factsheet) -> Iterator[str]:
    lengths = sheet.protocol_limits.max_string_lens
    if 0 < lengths.id_len < len(text) or (lengths.id_numerical_only and not text.isdigit()):
        yield "it doesn't take all of the layout's ids"


def _of_an_array(name: str, array: Sized, sheet: Factsheet) -> Iterator[str]:
    if (most := sheet.most(name, len(array))) < len(array):
        yield f"it takes only {most} {name}, and the site asks for more"
