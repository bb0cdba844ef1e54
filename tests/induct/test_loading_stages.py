"""The rules that the table of a loading's stages must keep, whatever is added to it."""

import pytest

from skerry.induct.loading.loading import TRANSITIONS, Event, Loading, Stage
from skerry.induct.loading.parcel import Parcel


def reachable(stage):
    found, fresh = set(), {stage}
    while fresh:
        found |= fresh
        fresh = {after for one in fresh for after in TRANSITIONS.get(one, {}).values()} - found
    return found


def test_a_loading_that_may_have_started_is_never_called_off():
    for stage in (Stage.BOUND, Stage.LIFTING, Stage.LOST):
        assert Stage.CALLED_OFF not in reachable(stage)


def test_only_the_sequencer_that_ordered_a_loading_calls_it_off():
    for moves in TRANSITIONS.values():
        assert Stage.CALLED_OFF not in reachable(moves[Event.NEW_EPOCH])


def test_a_lift_starts_only_once_the_carrier_is_committed():
    ways_in = {
        event
        for stage, moves in TRANSITIONS.items()
        for event, after in moves.items()
        if after is Stage.LIFTING and stage is not after
    }
    assert ways_in == {Event.CARRIER_COMMITTED}


def test_a_parcel_whose_loading_is_lost_never_comes_back():
    assert reachable(Stage.LOST) == {Stage.LOST, Stage.OVERTAKEN}


def test_an_event_that_the_table_lacks_is_refused():
    loading = Loading("P", Parcel(0.0, 1), 0, 1.0, Stage.LIFTING, 0.0)
    with pytest.raises(AssertionError, match="TOO_LATE can't happen to a loading that is LIFTING"):
        loading.on(Event.TOO_LATE)
