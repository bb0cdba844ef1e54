"""How a carrier that an eject station keeps holding finds out whether its task has ended.

A station that is cut from the wire gets no unload permit. It can't tell whether the ledger has given it up,
or is only waiting for a split to heal. So the robot drives to an induct station, asks, and comes back. It
uses the reject lane only if the task has an outcome. Otherwise it waits again, then asks the next station.

It first tells the eject station for how long it will be away. That station reports it as waiting meanwhile,
so that a ledger that is back in touch does not take it for lost.
"""

from math import inf

from skerry.ledger.placement import Placement
from skerry.model.node_names import NodeId
from skerry.model.ports import Docking, Label, NodeContext, VehicleState
from skerry.net.dock import REPEAT_S, AskOutcome, Dock, Outcome
from skerry.robot import spare_charge

_NOTICE_S = 3.0  # an eject station that can get a permit again has unloaded the robot by then
_STAY_S = 20.0  # at the induct station
_LINE_SHARE = 0.25  # of its patience: so long it stays where there may be a line for the berths
_DOUBLINGS_MAX = 2  # of that stay, after trips on which it did not get to the head of the line
_DRIVE_MARGIN = 1.5


def stations_to_ask(context: NodeContext, owner: NodeId) -> list[NodeId]:
    """The parcel's own station, and then its mirrors. Without zones, those are among the next by number."""
    plan = context.plan_port
    planned = Placement(plan.hosts(), plan.zones).planned(owner) if plan.zones else ()
    return sorted(context.floor.induct_ids, key=lambda one: (one not in planned, one < owner, one))


class OutcomeTrip:
    """The trips that are made for one parcel."""

    def __init__(self, context: NodeContext, dock: Dock, label: Label) -> None:
        self._context = context
        self._dock = dock
        self.label = label
        self.has_ended = False
        self.away_s = 0.0
        """The notice that it gives the eject station, if it is about to leave."""
        self.station: NodeId | None = None
        """Where it is going, or is asking."""
        self._trips = self._doublings = 0
        self._held_since = self._leave_at = self._turn_back_at = inf
        self._ask_at = -inf

    def on_hold(self, state: VehicleState, patience_s: float, now: float) -> None:
        self._held_since = min(self._held_since, now)
        if self.station is not None or state.held or now < self._held_since + patience_s:
            return
        inducts = stations_to_ask(self._context, self.label.induct)  # every other trip is to the first
        station = inducts[(self._trips // 2 + 1) % len(inducts) if self._trips % 2 else 0]
        travel = self._context.travel
        drive_s = _DRIVE_MARGIN * travel.to_induct_s(state.cell, station, state.speed_m_s)
        round_trip_s = _DRIVE_MARGIN * travel.round_trip_s(state.cell, station, state.speed_m_s)
        stay_s = max(_STAY_S, _LINE_SHARE * patience_s if self._context.equipment.has_lines else 0.0)
        stay_s *= 2**self._doublings
        if not spare_charge.affords_round_trip(self._context, state, round_trip_s, stay_s):
            self._end()
        elif not self.away_s:
            self.away_s, self._leave_at = round_trip_s + 2 * stay_s, now + _NOTICE_S
        elif now >= self._leave_at:
            self.station, self._turn_back_at = station, now + drive_s + stay_s

    def on_outcome(self, station: NodeId, outcome: Outcome) -> bool:
        """True if it answers this trip's question."""
        if is_answer := (station, outcome.task) == (self.station, self.label.task):
            self.has_ended = outcome.has_ended
            self._end()
        return is_answer

    def step(self, state: VehicleState, now: float) -> float:
        """Asks once it has arrived, or turns back. Says when to be called again."""
        if (station := self.station) is None:
            return inf
        if now >= self._turn_back_at or not self._context.floor.has(station):
            if state.docking is Docking.WAITING_FOR_BERTH:
                self._doublings = min(self._doublings + 1, _DOUBLINGS_MAX)
            self._end()
            return inf
        if now >= self._ask_at:
            self._ask_at = now + REPEAT_S
            if state.cell == self._context.floor.cell_of(station):
                self._dock.send(station, AskOutcome(self.label))
        return self._ask_at

    def _end(self) -> None:
        self._trips += 1
        self.station, self.away_s, self._held_since = None, 0.0, inf
