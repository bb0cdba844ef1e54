"""One robot's stay at an eject station's dock, and the request to its ledger that goes with it."""

from dataclasses import dataclass, field
from math import inf

from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import (
    Label,
)
from skerry.net.backoff import Backoff
from skerry.net.dock import PRESENT_S

_FIRST_RETRY_S = 0.1
LAST_RETRY_S = 1.0
_WITHDRAW_S = 1.6  # a ledger that can commit answers sooner, unless it is very slow
LATELY_S = 4.5  # just over the time between a ledger's questions, so that no visit falls between two


@dataclass(slots=True)
class Visit:
    label: Label
    token: str
    number: int
    heard_at: float
    is_blocked: bool  # the chute is, so the request asks only where to send the robot
    avoid: tuple[NodeId, ...] = ()  # chutes that the robot has found silent
    bound_for: NodeId = NOBODY  # its own chute, if it has come only to ask the way
    present_s: float = PRESENT_S  # it ends once its robot has been silent for so long
    turn_at: float = inf  # when its turn came
    ask_at: float = -inf
    asked_at: float = inf  # when the request was first sent
    patience_s: float = _WITHDRAW_S  # the request is withdrawn if it has no answer for this long
    backoff: Backoff = field(default_factory=lambda: Backoff(_FIRST_RETRY_S, LAST_RETRY_S))
    echoed: bool = False  # the robot has answered since the visit began
    permitted: bool = False
    rests_until: float = -inf  # no permit is asked for before this, unless the gate comes clear
    evidence: ParcelEvidence = ParcelEvidence.NONE  # the vehicle's
    loading: int = 0  # the number of the one from which the robot comes
    withdrawn: bool = False  # the request is repeated only to learn when the ledger can commit
    recalled: tuple[int, ...] = ()  # its latest requests that were; a refusal of one still stands
    battery_low: bool = False
    may_charge: bool = False  # before it comes back, or goes on to another chute
    away_s: float = 0.0  # the robot counts as waiting for so long after it has left

    @property
    def lapses_at(self) -> float:
        return self.heard_at + self.present_s

    def counts_as_waiting(self, now: float) -> bool:
        return now < self.heard_at + self.away_s + LATELY_S

    def ask_anew(self, number: int) -> None:
        self.number, self.withdrawn, self.permitted = number, False, False
        self.ask_at, self.asked_at = -inf, inf
        self.backoff = Backoff(_FIRST_RETRY_S, LAST_RETRY_S)
