"""Spreads orders by radio. Every robot and every induct station has a relay.

A node that learns of a later state passes it on at once, and several times, since links lose frames. It then
repeats each order for as long as that is in force, and the end of one for a few seconds. A repeat is put off
whenever a neighbour has just said the same, as in Trickle (RFC 6206), so a crowd sends little more than one
node does. Whoever hears an earlier state than its own answers with that. So a robot that has missed the end
of a pause learns of it from any passer-by, and a fleet with no order in force sends nothing.

    mark       8 bytes, with which the exchange of plans passes the frame on
    digest     4 bytes that wake every hearer, and 2 that call nobody in particular
    sealed     a list of states, under the radio's key (`net/radio/frame_auth.py`)

A replay does no harm, since the later state wins. Stations take no state from the radio, which any robot can
use. A revocation of the radio's key ranks all that the robots have heard below whatever the stations say.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from math import inf
from typing import NamedTuple

from msgspec import DecodeError, msgpack
from msgspec.structs import replace

from skerry.fleet_orders.subjects import FLEET, is_about_a_place, is_in_force, subject_of
from skerry.model.ledger_rows import ServiceMode, ServiceState
from skerry.model.node_names import NOBODY
from skerry.model.ports import NodeContext, Radio
from skerry.net.radio.frame_auth import OVERHEAD_BYTES, mac_for
from skerry.net.radio.heard import PAYLOAD_AT
from skerry.site_plan.transfer import MARK

_HEAD = MARK + b"\xc1o" + b"halt" + NOBODY.to_bytes(2)
_STATE_BYTES = 22  # at most
_FRAME_GAP_S = 0.03
_END_REPEATED_S = 8.0

_decode = msgpack.Decoder(list[ServiceState]).decode


class _Pace(NamedTuple):
    first_s: float  # the longest wait before news or an answer goes out
    gap_s: float  # the shortest time between two repeats
    longest_s: float  # no neighbour puts a repeat off for longer, since this node may be the only bridge
    sure: int  # for so many times news goes out, whatever the neighbours say


_PAUSE = _Pace(first_s=0.04, gap_s=1.0, longest_s=4.0, sure=8)
_DISPATCH = _Pace(first_s=0.3, gap_s=4.0, longest_s=60.0, sure=1)
_SURE_GAP_S = 0.12


@dataclass(slots=True)
class _Talk:
    at: float  # of the next frame about this subject
    until: float
    sure: int = 0
    latest_at: float = inf


class OrderRelay:
    def __init__(self, context: NodeContext, saved: Callable[[int], ServiceState] | None = None) -> None:
        """A station gives `saved`, which has the state of any subject. A robot goes by what it hears."""
        self.states: dict[int, ServiceState] = {}
        """By subject. The plan bounds this table, since it has no other subjects than the plan's."""
        self.due = inf
        self.has_news = False
        """A state or the plan has changed. Whoever acts on that resets this."""
        self.radio: Radio | None = None
        self.on_later: Callable[[ServiceState, float], object] = lambda state, now: None
        """A station is told of each state of a place that outranks its own."""
        self._context, self._saved = context, saved
        self._talks: dict[int, _Talk] = {}
        self._quiet_until = -inf
        self._places: set[int] = set()
        self._revoked_in = context.site_key_revoked_in
        self.on_plan(-inf)

    def on_plan(self, now: float) -> None:
        context = self._context
        self._places = {FLEET, *map(subject_of, context.orders.places)}
        kept = [state for state in self.states.values() if self.knows(state.node)]
        if self._revoked_in != context.site_key_revoked_in and not self._saved:
            kept = unproven(kept)
        self._revoked_in = context.site_key_revoked_in
        self.states = {state.node: state for state in kept}
        self._talks = {subject: talk for subject, talk in self._talks.items() if subject in self.states}
        if kept:
            self.has_news, self.due = True, now

    def knows(self, subject: int) -> bool:
        return subject in self._places or subject in self._context.robots

    def learn(self, state: ServiceState, now: float) -> None:
        """A station spreads a robot's state only if it begins or ends a dispatch."""
        known = self.states.get(state.node)
        joined = state if known is None else known.join(state)
        if joined == known or joined.service > ServiceMode.DRAINED or not self.knows(state.node):
            return
        if self._saved and not (is_in_force(joined) or state.node in self._talks):
            return
        self.states[state.node], self.has_news, self.due = joined, True, now
        pace, until = _pace_of(joined), inf if is_in_force(joined) else now + _END_REPEATED_S
        self._talks[state.node] = _Talk(now + self._context.random.uniform(0, pace.first_s), until, pace.sure)

    def hear(self, frame: bytes, now: float) -> None:
        sealed = frame[len(_HEAD) :]
        if not frame.startswith(_HEAD) or len(sealed) <= OVERHEAD_BYTES:
            return
        if not mac_for(self._context.site_key).is_authentic(sealed):
            self._context.recorder.count("radio_forged")
            return
        try:
            states = _decode(sealed[PAYLOAD_AT : PAYLOAD_AT - OVERHEAD_BYTES])
        except (DecodeError, RecursionError):
            self._context.recorder.count("order_malformed")
            return
        for state in states:
            if self.knows(state.node):
                self._compare(state, now)

    def step(self, now: float) -> None:
        """Sends at most one frame. Pauses come first, and repeats that are not yet due fill it up."""
        talks = self._talks = {subject: talk for subject, talk in self._talks.items() if now < talk.until}
        if self.radio is None:
            self.due = inf
            return
        if now >= self._quiet_until and any(talk.at <= now for talk in talks.values()):
            in_turn = sorted(talks, key=lambda one: (talks[one].at > now, one < FLEET, talks[one].at))
            room = (self.radio.mtu - len(_HEAD) - OVERHEAD_BYTES - 3) // _STATE_BYTES
            self._send(self.radio, [self.states[subject] for subject in in_turn[:room]], now)
        self.due = max(self._quiet_until, min((talk.at for talk in talks.values()), default=inf))

    def _compare(self, heard: ServiceState, now: float) -> None:
        subject = heard.node
        own = self._saved(subject) if self._saved else self.states.get(subject)
        talk, random = self._talks.get(subject), self._context.random
        if own == heard:
            if talk and not talk.sure:
                talk.at = min(talk.latest_at, now + _pace_of(own).gap_s * random.uniform(1, 2))
        elif own is not None and own.join(heard) == own:
            self.states[subject] = own
            talk = self._talks.setdefault(subject, _Talk(inf, -inf))
            talk.at = min(talk.at, now + random.uniform(0, _pace_of(own).first_s))
            talk.until = inf if is_in_force(own) else now + _END_REPEATED_S
            self.due = min(self.due, talk.at)
        elif not self._saved:
            self.learn(heard, now)
        elif is_about_a_place(heard):
            self.on_later(heard, now)

    def _send(self, radio: Radio, states: Sequence[ServiceState], now: float) -> None:
        self._quiet_until, random = now + _FRAME_GAP_S, self._context.random
        for state in states:
            talk = self._talks[state.node]
            talk.sure = max(0, talk.sure - 1)
            talk.latest_at = now + _pace_of(state).longest_s * random.uniform(0.5, 1)
            talk.at = now + (_SURE_GAP_S if talk.sure else _pace_of(state).gap_s) * random.uniform(1, 2)
        radio.send(_HEAD + mac_for(self._context.site_key).close(NOBODY, 0, msgpack.encode(states)))
        self._context.recorder.count("order_frames")


def unproven(states: Sequence[ServiceState]) -> list[ServiceState]:
    """Orders that were heard under a revoked key stay in force, until a station says anything else."""
    return [replace(state, version=-1) for state in states if is_in_force(state)]


def _pace_of(state: ServiceState) -> _Pace:
    return _PAUSE if is_about_a_place(state) else _DISPATCH
