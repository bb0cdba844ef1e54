"""Every interleaving of a withdrawn loading, with no bound on any delay. See `transfer/withdrawal.py`.

The *old* vehicle has begun its pick, and its robot has then stopped. The vehicle may go on by itself for as
long as it stands in the berth. The *new* one gets the parcel next. The belt gives what it presents to any
vehicle that lifts, and no vehicle has a load sensor.
"""

from typing import NamedTuple

import pytest

RULES = frozenset({"read again", "one berth", "ask first"})


class State(NamedTuple):
    station: str = "ordered"
    carrier: str = "old"
    parcel: str = "belt"
    is_presented: bool = True
    old: str = "stopped"
    in_berth: frozenset = frozenset({"old"})


def steps_of_the_station(state, rules):
    match state.station:
        case "ordered" if state.parcel == "belt" and state.old != "cleared":  # it has just spoken
            yield state._replace(station="withdrawing")
        case "withdrawing":
            yield state._replace(station="withdrawn", is_presented=False)
        case "withdrawn" if state.parcel == "belt" or "read again" not in rules:
            yield state._replace(station="free", carrier="nobody")
        case "free" if "new" in state.in_berth:
            yield state._replace(station="ordered anew", carrier="new", is_presented=True)


def steps_of_the_vehicles(state, rules):
    for vehicle in ("old", "new"):
        yield state._replace(in_berth=state.in_berth - {vehicle})  # it drives off, or is pushed clear
        may_drive = vehicle == "new" or state.old == "cleared"
        if may_drive and not (state.in_berth and "one berth" in rules):
            yield state._replace(in_berth=state.in_berth | {vehicle})
    if state.old == "stopped":
        may_go_on = state.station == "ordered" or "ask first" not in rules
        yield state._replace(old="cleared" if may_go_on else "done")
    if state.old == "cleared":
        yield state._replace(old="stopped")
    if state.old != "done" and "old" in state.in_berth:
        yield lifted(state, "old")._replace(old="done")
    if state.station == "ordered anew" and "new" in state.in_berth:
        yield lifted(state, "new")


def lifted(state, vehicle):
    return state._replace(parcel=vehicle) if state.is_presented and state.parcel == "belt" else state


def reachable(rules, start=None):
    found, fresh = set(), {start or State()}
    while fresh:
        found |= fresh
        steps = (steps_of_the_station, steps_of_the_vehicles)
        fresh = {after for state in fresh for step in steps for after in step(state, rules)} - found
    return found


def is_true(state):
    return state.parcel in ("belt", state.carrier)


def test_only_the_carrier_that_the_ledger_names_gets_the_parcel():
    assert all(map(is_true, reachable(RULES)))


def test_no_state_leaves_the_parcel_on_the_belt_for_good():
    assert all(any(later.parcel != "belt" for later in reachable(RULES, state)) for state in reachable(RULES))


@pytest.mark.parametrize("rule", sorted(RULES))
def test_each_rule_is_needed(rule):
    assert not all(map(is_true, reachable(RULES - {rule})))
