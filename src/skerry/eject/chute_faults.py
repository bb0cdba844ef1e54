"""Whether a chute can't take parcels for a reason other than its full sensor or a drain.

Such a chute counts as full, so parcels go round it (`chute_state.py`). It returns to service by itself:

    it is blocked when                                      until
    its gate has long not been clear                        the gate is clear
    a vehicle has given a drop up                           a rest is over
    a carrier has found it silent, and has said so nearby   a robot answers it, or a rest is over

Only a robot can show that the last two are mended, so after the *rest* the chute is tried again. Rests grow
while those trials fail. Drops that fail for one robot alone are laid to that robot or to its parcel.
"""

from collections import Counter
from dataclasses import dataclass
from math import inf

from skerry.model.node_names import NodeId
from skerry.model.ports import Chute, Label, NodeContext
from skerry.model.telemetry import EJECT_STATUS_EVERY_S
from skerry.net.wire.messages import DOCK_UNHEARD

_SHUT_S = 20.0  # a slow gate opens sooner
_LOOK_S = 1.0
_PAUSED_S = EJECT_STATUS_EVERY_S + 0.5  # even an idle station wakes sooner, to send its status
_CALL_OFF_S = 25.0  # beyond a lift, for a blocked chute to call a failed drop off and free its permit
_UNANSWERED_S = 60.0  # a carrier's complaint may be this old
_FIRST_REST_S = 120.0  # a carrier that still waits complains again sooner
_LONGEST_REST_S = 300.0
_FORGOTTEN_S = 300.0  # after a rest, without another failure
_TRIES = 3  # of one parcel, if no other robot fails
_PARCELS_KEPT = 16

_SHUT = "its gate is not clear, so no unloading can begin. Look for a jam, an open guard or a stalled vehicle"
_DROPS_FAIL = "drops fail there. Clear its mouth. It is tried again within 5 minutes"
_UNHEARD = f"{DOCK_UNHEARD}. Mend its dock link. It is tried again within 5 minutes"


@dataclass(slots=True)
class _Failures:
    """Those of one kind since the last success."""

    first_at: float = inf
    last_at: float = -inf
    rests_until: float = -inf

    def note(self, now: float) -> None:
        self.first_at = self.first_at if now < self.rests_until + _FORGOTTEN_S else now
        self.last_at = now
        self.rests_until = now + min(max(_FIRST_REST_S, self.lasted_s), _LONGEST_REST_S)

    @property
    def lasted_s(self) -> float:
        return max(0.0, self.last_at - self.first_at)


class ChuteFaults:
    def __init__(self, context: NodeContext, chute: Chute) -> None:
        self._context = context
        self._chute = chute
        self._shut_since = inf
        self._ran_at = self._looked_at = self._answered_at = self._calls_off_until = -inf
        self._drops, self._complaints = _Failures(), _Failures()
        self._failed: tuple[NodeId, float] | None = None  # the last robot since a success, and when
        self._tries: Counter[Label] = Counter()

    def why(self, now: float) -> str:
        """What blocks the chute, with its remedy, or nothing."""
        if now < max(self._drops.rests_until, self._calls_off_until):
            return _DROPS_FAIL
        if now < self._complaints.rests_until:
            return _UNHEARD
        return _SHUT if now >= self._shut_since + _SHUT_S else ""

    def lasted_s(self, now: float) -> float:
        """Parcels are given up by this, so a rest counts only once the next trial has failed."""
        resting = (one.lasted_s for one in (self._drops, self._complaints) if now < one.rests_until)
        return max(0.0, now - self._shut_since - _SHUT_S, *resting)

    def is_hopeless(self, label: Label) -> bool:
        """A drop at the reject lane will show whether its robot is at fault."""
        return self._tries[label] >= _TRIES

    def step(self, now: float) -> float:
        self._notice_a_pause(now)
        if now >= self._looked_at + _LOOK_S or self._shut_since < inf:
            self._looked_at = now
            self._shut_since = inf if self._chute.is_clear() else min(self._shut_since, now)
        ends = self._drops.rests_until, self._complaints.rests_until, self._calls_off_until
        return min((at for at in (*ends, self._shut_since + _SHUT_S) if at > now), default=inf)

    def _notice_a_pause(self, now: float) -> None:
        """A station that has just started, or was paused, could neither answer nor watch its gate."""
        if now > self._ran_at + _PAUSED_S:
            self._answered_at, self._shut_since = now, inf
        self._ran_at = now

    def on_gate_in_use(self, now: float) -> None:
        """A gate need not be clear during a drop, or while an emergency stop holds the vehicle."""
        self._shut_since = now + self._context.handling_s

    def on_answered(self, now: float) -> None:
        """A robot has repeated what the station told it, so the dock link works both ways."""
        self._answered_at, self._complaints = now, _Failures()

    def on_complaint(self, now: float) -> None:
        self._notice_a_pause(now)
        if now >= self._answered_at + _UNANSWERED_S:
            self._complaints.note(now)

    def on_dropped(self) -> None:
        self._drops, self._failed = _Failures(), None

    def on_drop_failed(self, robot: NodeId, label: Label, now: float) -> None:
        self._calls_off_until = now + self._context.handling_s + _CALL_OFF_S
        last, at = self._failed or (robot, now)
        self._failed = robot, now
        if (last != robot and now < at + _FORGOTTEN_S) or now < self._drops.rests_until + _FORGOTTEN_S:
            self._drops.note(now)
            self._tries.clear()
            return
        self._tries[label] += 1
        if len(self._tries) > _PARCELS_KEPT:
            del self._tries[next(iter(self._tries))]
