"""Asks the vehicle for its state, and tells from the answers whether it is silent and how much it has read.

A vehicle has to report each event, and every 30 s. Requests only bring news sooner. A vehicle *echoes* one by
listing it in its state, where it stays until the next order (version 2) or until it is cleared (version 3).
So the wait between requests doubles with every few that are listed, until the vehicle's own reports come
first. Its state then stops growing.

A stalled link delivers old states, so a state counts as no newer than the one before it without proof. The
only proof is an echo: a state that shows a request or an order was made after that was sent. A timestamp is
none, since the vehicle's clock may jump.
"""

from math import inf

from skerry.runtime.drivers.vda5050.attempts import Attempts
from skerry.runtime.drivers.vda5050.ids import Kind
from skerry.runtime.drivers.vda5050.state import State
from skerry.runtime.drivers.vda5050.writer import Writer

_BUSY_S = 0.4
_IDLE_S = 2.0
_OWN_REPORTS_S = 30.0
_ANSWER_S = 3.0
_READ_WITHIN_S = 2.0  # is assumed of a vehicle that doesn't echo
_ECHO_WITHIN_S = 10.0
_FEW = 8
_DOUBLINGS = 8  # they take the wait of a busy vehicle beyond its own reports
_IDS_KEPT = 64


class Polling:
    def __init__(self, writer: Writer) -> None:
        self.heard_at = -inf
        self.made_at = -inf
        """The latest state is proven to have been made no sooner than this."""
        self.echoed_up_to = -inf
        """When the latest request or order was sent that the vehicle has shown."""
        self.echoes = False
        self.read_up_to = -inf
        """The latest state is taken to allow for all that was sent before this time. This is no proof."""
        self.wanted_from = inf
        """A state is needed that the vehicle has made no sooner than this."""
        self._writer = writer
        self._sent_at: dict[str, float] = {}  # by the id of a request or an order
        self._lists_requests = False  # of any kind
        self._listed = 0
        self._asked_at = self._prodded_at = -inf
        self._unanswered_since = inf
        self._unanswered = Attempts(0.5, most=240, longest_wait_s=15.0)
        self._clearing = Attempts(1.0)

    @property
    def is_cluttered(self) -> bool:
        """Only a vehicle that never reports by itself gets so far. An order empties its list."""
        return self._listed > self._few * _DOUBLINGS

    def begin_anew(self) -> None:
        self._unanswered.begin_anew()
        self._clearing.begin_anew()

    def on_sent(self, its_id: str, now: float) -> None:
        self._sent_at.setdefault(its_id, now)
        if len(self._sent_at) > _IDS_KEPT:
            del self._sent_at[next(iter(self._sent_at))]

    def on_state(self, state: State, now: float) -> None:
        listed = state.own(Kind.STATE_REQUEST)
        self.echoes |= any(one.action_id in self._sent_at for one in listed)
        shown = (state.order_id, *(one.action_id for one in state.actions))
        self.echoed_up_to = max(self.echoed_up_to, *(self._sent_at.get(one, -inf) for one in shown))
        # The first state counts as new, since every wait begins after it has come.
        self.made_at = max(now if self.heard_at == -inf else self.made_at, self.echoed_up_to)
        self._lists_requests |= bool(listed or state.own(Kind.FACTSHEET_REQUEST))
        read_within_s = _ECHO_WITHIN_S if self.echoes else _READ_WITHIN_S
        overdue_s = self._overdue_s if self._lists_requests else 0.0  # no wait would bring a proof
        assumed = min(max(self.made_at, now - overdue_s), now - read_within_s)
        self.read_up_to = max(self.read_up_to, assumed, self.echoed_up_to)
        self.heard_at, self._listed, self._unanswered_since = now, len(listed), inf
        self._unanswered.begin_anew()

    def awaits_a_state_from(self, time: float) -> bool:
        """The wait also ends if the states that come have long proven nothing."""
        within_s = _OWN_REPORTS_S + 5.0 if self._lists_requests else _ECHO_WITHIN_S
        return self.made_at < time and self.heard_at < time + within_s

    def is_silent(self, now: float) -> bool:
        timing = self._writer.sheet.protocol_limits.timing
        is_unanswered = self.echoes and now >= self._unanswered_since + timing.min_state_interval + _ANSWER_S
        return is_unanswered or now >= self.heard_at + self._overdue_s + _ANSWER_S

    def step(self, state: State | None, last_lift: str, now: float, *, awaits_news: bool) -> None:
        """`state` is the last that was heard, even if the vehicle has been silent since."""
        if state and not state.is_automatic:
            return
        if state:
            self._clear(state, last_lift, now)
        is_wanted = self.read_up_to < self.wanted_from <= now
        wait_s = _BUSY_S if awaits_news or is_wanted else _IDLE_S if self.echoes else inf
        wait_s = (
            min(wait_s * 2 ** min(self._listed // self._few, _DOUBLINGS), self._overdue_s) if state else 0.0
        )
        least_s = self._writer.sheet.protocol_limits.timing.min_state_interval
        names_the_lift = state is None or any(
            one.own_lift == last_lift for one in state.own(Kind.STATE_REQUEST)
        )
        since = self._asked_at if self.echoes and not names_the_lift else self.heard_at
        is_due = now >= since + wait_s or (is_wanted and self._asked_at < self.wanted_from)
        if is_due and now >= self._asked_at + least_s and self._unanswered.take(now):
            self.ask(last_lift, now)
        is_ignored = is_wanted and not self.echoes and self.made_at < self.wanted_from
        if is_ignored and self._prodded_at < self.wanted_from <= now - _READ_WITHIN_S:
            self._prodded_at = now
            if request := self._writer.send_instant(Kind.FACTSHEET_REQUEST):  # to list it is an event
                self.on_sent(request, now)

    def announce(self, lift: str, state: State, now: float) -> None:
        """Has the vehicle list this lift in place of the last."""
        if self.echoes:
            self._clear(state, lift, now)
            self.ask(lift, now)

    def ask(self, last_lift: str, now: float) -> None:
        self._asked_at = now
        if request := self._writer.send_instant(Kind.STATE_REQUEST, last_lift):
            self._unanswered_since = min(self._unanswered_since, now)
            self.on_sent(request, now)

    @property
    def _few(self) -> int:
        arrays = "state.actionStates", "state.instantActionStates"
        room = min(self._writer.sheet.most(array, _FEW * (_DOUBLINGS + 2)) for array in arrays)
        return max(1, room // (_DOUBLINGS + 2))

    @property
    def _overdue_s(self) -> float:
        return max(_OWN_REPORTS_S, self._writer.sheet.protocol_limits.timing.default_state_interval) + _IDLE_S

    def _clear(self, state: State, last_lift: str, now: float) -> None:
        """Requests that name an earlier lift go too, since a restarted robot needs all to agree."""
        self._clearing.want(last_lift)
        ended = [action for action in state.instant_action_states if not action.is_open]
        if len(ended) < max(self._few, 3) and all(action.own_lift in ("", last_lift) for action in ended):
            self._clearing.begin_anew()
        elif last_lift and self._clearing.take(now) and self._writer.send_instant(Kind.CLEAR):
            self.ask(last_lift, now)
