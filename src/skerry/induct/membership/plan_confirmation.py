"""Whether a station that has just started may believe its plan's API tokens.

Its disk and its plan file may both be from before a revocation, and nothing on them shows it. But a node that
is heard on the wire holds the same plan, and one with a newer plan gives that instead. So the plan is
*confirmed* once so many *witnesses* have been heard that one of them would have had a newer plan.

Each other induct station in service is a witness, and a majority of the eject stations is one more. It takes
as many as a vote on a plan does (`site_plan/plan_vote.py`), and never fewer than two on a site that has two.
Most of the other induct stations and most of the eject stations are always enough, so a zone may be down.
An eject station on a new disk is not heard until its plan has been vouched for (`ledger/witnesses.py`).
"""

from collections.abc import Callable, Set
from math import inf

from skerry.model.node_names import Kind, NodeId, in_words
from skerry.model.ports import NodeContext
from skerry.model.roll_call import RollCall
from skerry.net.wire.messages import Ping, Wire
from skerry.site_plan.plan_vote import majority, needed_to_catch_up

_PINGS_AT_ONCE = 64
_FEW_LACKING = 4  # while more would be, even with the eject stations, those are not asked
_ASK_EVERY_S = 0.1


def inducts_needed(others: int, *, ejects_agree: bool) -> int:
    """How many of the other induct stations in service must be heard."""
    needed = max(needed_to_catch_up(others + 1), 2 if others else 1)
    return min(needed - 1, majority(others)) if ejects_agree else needed


class PlanConfirmation:
    """Once confirmed, a plan stays so while it is this station's: a command that can't replace it says so."""

    def __init__(
        self, context: NodeContext, wire: Wire, retired: Set[NodeId], is_greeting: Callable[[], bool]
    ) -> None:
        self._is_greeting = is_greeting
        self._context = context
        self._wire = wire
        self.retired = retired
        self._heard = {context.me}
        self._roll_calls = [RollCall(context.me, _PINGS_AT_ONCE) for _ in (Kind.INDUCT, Kind.EJECT)]
        self._ask_at = -inf
        self._confirmed = False

    def on_disowned(self) -> None:
        """The only witness says that a second copy has taken this station's place."""
        self._confirmed, self._heard = False, {self._context.me}

    @property
    def confirmed(self) -> bool:
        if not self._confirmed:
            ejects = self._context.floor.eject_ids
            ejects_agree = len(self._heard.intersection(ejects)) >= majority(len(ejects))
            self._confirmed = self._inducts_lacking(ejects_agree=ejects_agree) <= 0
        return self._confirmed

    def _inducts_lacking(self, *, ejects_agree: bool) -> int:
        inducts = self._other_inducts()
        return inducts_needed(len(inducts), ejects_agree=ejects_agree) - len(
            self._heard.intersection(inducts)
        )

    def confirm(self) -> None:
        """On an operator's word, in place of the witnesses'."""
        self._confirmed = True

    def doubt(self) -> str | None:
        """Why no token can be checked yet, if none can."""
        if self.confirmed:
            return None
        return (
            f"catching up: waiting for {in_words(self._unheard())} to confirm the plan. "
            "If they can't be started, or their disks are new, see 'Confirm a plan' in the runbook"
        )

    def on_heard(self, station: NodeId) -> None:
        if not self._confirmed:
            self._heard.add(station)

    def step(self, now: float) -> float:
        """Pings the stations that have not been heard, in turn, unless the answers to the station's greetings
        are about to do as well. It says when it will look again."""
        if now >= self._ask_at and not self.confirmed:
            self._ask_at = now + max(_ASK_EVERY_S, self._wire.round_trips.repeat_s())
            if self._is_greeting():
                return self._ask_at
            is_near = self._inducts_lacking(ejects_agree=True) <= _FEW_LACKING
            ejects = self._context.floor.eject_ids if is_near else ()
            kinds = self._other_inducts(), ejects
            for roll_call, stations in zip(self._roll_calls, kinds, strict=True):
                for station in roll_call.next_round(set(stations) - self._heard):
                    self._wire.send(station, Ping())
        return inf if self._confirmed else self._ask_at

    def _other_inducts(self) -> list[NodeId]:
        inducts = self._context.ledger_stations
        return [node for node in inducts if node != self._context.me and node not in self.retired]

    def _unheard(self) -> list[NodeId]:
        stations = (*self._other_inducts(), *self._context.floor.eject_ids)
        return [station for station in stations if station not in self._heard]
