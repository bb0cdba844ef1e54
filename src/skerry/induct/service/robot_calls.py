"""Which robots an induct station calls by radio (`net/radio/calls.py`), and when.

It calls only robots whose reports reach it: at once when their state changes, and then at growing gaps. It
goes on for as long as a robot is drained to an area, or doesn't act on its state.
"""

from collections.abc import Mapping
from math import inf
from typing import NamedTuple

from skerry.induct.service.service_registry import ServiceRegistry
from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.node_names import NodeId
from skerry.model.telemetry import REPORT_EVERY_S, Activity, Sighting
from skerry.net.radio.calls import RELAY_GAP_S, ROBOTS_A_CALL, Calls

_LEAST_GAP_S = 1.5 * RELAY_GAP_S
_MOST_GAP_S = 30.0
_HEARD_WITHIN_S = 3 * REPORT_EVERY_S


class _Due(NamedTuple):
    state: ServiceState
    gap_s: float = _LEAST_GAP_S  # it doubles with each call about that state
    at: float = -inf


class RobotCalls:
    def __init__(self, calls: Calls, registry: ServiceRegistry) -> None:
        self._calls = calls
        self._registry = registry
        self._due: dict[NodeId, _Due] = {}  # for each robot that has a state, and has been heard
        self.look_at = -inf

    def look(self, sightings: Mapping[NodeId, Sighting], now: float) -> None:
        """Needs no timer: a station that hears reports is stepped."""
        self.look_at, wanted = now + _LEAST_GAP_S, []
        for state in self._registry.states():
            if (seen := sightings.get(state.node)) and now < seen.made_by + _HEARD_WITHIN_S:
                if (due := self._due.get(state.node)) is None or due.state != state:
                    due = self._due[state.node] = _Due(state)
                if due.gap_s < _MOST_GAP_S or _needs_calls(state, seen.report.activity):
                    wanted.append(due)
        first = sorted(wanted, key=lambda due: due.at)[:ROBOTS_A_CALL]
        if first and now >= first[0].at:
            self._calls.send(due.state for due in first)
            for state, gap_s, at in first:  # one that only comes along keeps its turn, unless it is routine
                if now >= at or gap_s == _MOST_GAP_S:
                    self._due[state.node] = _Due(state, min(2 * gap_s, _MOST_GAP_S), now + gap_s)


def _needs_calls(state: ServiceState, activity: Activity) -> bool:
    if state.service is ServiceMode.IN_SERVICE:
        return activity is Activity.DRAINED
    return state.space is not None or activity is not Activity.DRAINED
