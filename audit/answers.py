"""Promises 1, 2 and 6, and the API's own: each answer that a client got, held against what happened."""

from collections import defaultdict

from audit.findings import Verdict
from audit.ground_truth import Line, Truth
from audit.record import OUTCOMES, UNCONFIRMED, Exchange, Parcel, Record, Status

_STAGE = {"waiting": 0, "claimed": 0, "picked_up": 1, **dict.fromkeys(OUTCOMES, 2)}
_GONE_S = 60.0  # the least silence after which the runbook has an eject station count as out of service
_RECOVERY_S = 5.0  # for a process to start and catch up
RESTART_S = 10.0  # for a station to take tasks again, though one of its mirrors is dead
_BOOKING_S = 0.25  # between the belt and the ledger


def check_answers(record: Record, truth: Truth, verdict: Verdict) -> None:
    about: defaultdict[str, list[Exchange]] = defaultdict(list)
    for exchange in record.exchanges:
        about[exchange.task].append(exchange)
    for parcel in record.parcels.values():
        Case(record, truth, verdict, parcel, about).check()
    tokens: set[str] = set()
    for task in truth.moves:
        for move in truth.of(task, "handover"):
            verdict.expect("2 a token is used once", move.token not in {"", *tokens}, move.t, task)
            tokens.add(move.token)
        for move in truth.of(task, "admit"):
            held = _on_belt(truth, move.induct, move.t, move.t)
            verdict.expect(
                "6 no belt is over its queue", held <= truth.queue, move.t, f"{move.induct}: {held}"
            )


def _known_to_have_left(truth: Truth, induct: str, move: Line) -> float:
    """When the lift ended. If its robot or its station was out then, when the station heard of that."""
    ended_s = move.t + move.lift_s
    if move.ev == "handover" and any(
        truth.out(node, move.t, ended_s + _BOOKING_S) for node in (induct, move.robot)
    ):
        return next((one.t for one in truth.of(move.task, "settled") if one.t > ended_s), ended_s)
    return ended_s


def _on_belt(truth: Truth, induct: str, from_s: float, to_s: float, *, with_lifts: bool = False) -> int:
    """The most parcels that lay there at one instant. One that is being lifted may still hold its place."""
    stays = []
    for task, moves in truth.moves.items():
        if moves and moves[0].ev == "admit" and moves[0].induct == induct:
            left = truth.of(task, "handover", "divert")
            left_s = left[0].t if left else truth.end_s
            if left and with_lifts:
                left_s = _known_to_have_left(truth, induct, left[0])
            stays.append((moves[0].t, left_s))
    instants = [from_s, *(came for came, _ in stays if from_s < came <= to_s)]
    return max(sum(came <= t < left for came, left in stays) for t in instants)


class Case:
    """One parcel."""

    def __init__(
        self, record: Record, truth: Truth, verdict: Verdict, parcel: Parcel, about: dict[str, list[Exchange]]
    ) -> None:
        self._truth = truth
        self._verdict = verdict
        self._parcel = parcel
        self._error_s = record.clock_error_s
        self._replicas = [parcel.induct, *record.mirrors[parcel.induct]]
        self._retired = any(one.purpose == "retire" for one in about.get(parcel.induct, ()))
        self._exchanges = sorted(about.get(parcel.task, ()), key=lambda one: one.got_s)
        self._shown = [(one, one.status) for one in self._exchanges if one.status]
        self._handovers = truth.of(parcel.task, "handover")
        self._deliveries = [drop for drop in truth.of(parcel.task, "drop") if drop.at != "reject"]
        self._redirects = [one for one in self._exchanges if one.purpose == "redirect"]
        self._acked_s = min((one.got_s for one in self._exchanges if one.saved), default=truth.end_s)

    def check(self) -> None:
        self._check_moves()
        if self._shown:
            self._check_end()
            self._check_order()
        for exchange in self._exchanges:
            self._check_availability(exchange)
            self._check_code(exchange)
        for exchange, status in self._shown:
            self._check_status(exchange, status)

    def _expect(self, check: str, kept: object, exchange: Exchange, timed: bool = False) -> None:
        story = "" if kept else f"{self._parcel.task} of {self._parcel.induct}: {exchange}"
        self._verdict.expect(check, kept, exchange.got_s, story, timed)

    def _check_moves(self) -> None:
        parcel, expect = self._parcel, self._verdict.expect
        views = [change for change in self._truth.views.get(parcel.task, ()) if change[1] == parcel.induct]
        for move in self._handovers:
            expect("2 one pickup", move is self._handovers[0], move.t, parcel.task)
            # A station takes a parcel out of the auction once a vehicle has agreed to load it.
            agreed = [one.t for one in self._truth.of(parcel.task, "agreed") if one.robot == move.robot]
            chosen_s = max((t for t in agreed if t <= move.t), default=move.t)
            named = [claimant for t, _, claimant in views if t <= chosen_s][-1:]
            named += [
                claimant
                for t, _, claimant in views
                if chosen_s < t <= move.t and claimant not in (None, move.robot)
            ]
            expect("2 to the robot named", named == [move.robot], move.t, f"{parcel.task}: {named}")
        for move in self._deliveries:
            expect(
                "1 at the right eject", move.at in self._destinations(self._truth.end_s), move.t, parcel.task
            )

    def _destinations(self, asked_s: float) -> set[str]:
        """Where the parcel may be bound, for a question that was put at that time."""
        parcel = self._parcel
        if any(one.code == 200 and one.got_s < asked_s for one in self._redirects):
            return set(parcel.new_chutes)
        undecided = any(one.code in (0, 200, 503) for one in self._redirects)
        return {*parcel.chutes, *parcel.new_chutes} if undecided else set(parcel.chutes)

    def _check_end(self) -> None:
        last, status = [pair for pair in self._shown if pair[0].purpose != "stream"][-1]
        self._expect("1 ends in an outcome", status.state in OUTCOMES, last)
        if status.state in OUTCOMES:
            for purpose in ("stream", "list"):
                told = {(s.state, s.reason) for one, s in self._shown if one.purpose == purpose}
                self._expect(f"api the {purpose} misses none", (status.state, status.reason) in told, last)
        if status.reason == "carrier_lost" and not self._retired:
            warned = any(
                s.overdue and s.robot and s.last_seen for _, s in self._shown if s.state == "picked_up"
            )
            self._expect("1 overdue before given up", warned, last)
        created = [one for one in self._exchanges if one.code == 201]
        self._expect("api 201 only once", len(created) <= 1, last)

    def _check_order(self) -> None:
        """An answer is held to all that had been received before it was asked for."""
        finals = [
            (s.state, s.reason) for _, s in self._shown if s.state in OUTCOMES and s.reason != UNCONFIRMED
        ]
        for exchange, status in self._shown:
            earlier = [s for one, s in self._shown if one.got_s < exchange.sent_s]
            if status.state in OUTCOMES and status.reason != UNCONFIRMED:
                self._expect("1 one outcome", (status.state, status.reason) == finals[0], exchange)
            if exchange.purpose == "stream":
                continue
            if ended := [s for s in earlier if s.state in OUTCOMES]:
                final = any(s.reason != UNCONFIRMED for s in ended)
                kept = status.state in OUTCOMES and not (final and status.reason == UNCONFIRMED)
                self._expect("1 an outcome stays", kept, exchange)
            elif any(s.state == "picked_up" for s in earlier):
                self._expect("api picked_up stays", _STAGE[status.state] >= 1, exchange)

    def _check_status(self, exchange: Exchange, status: Status) -> None:
        truth, parcel = self._truth, self._parcel
        by_s = exchange.got_s + self._error_s
        self._expect("api contents stay", status.eject in self._destinations(exchange.sent_s), exchange)
        if exchange.purpose == "redirect":
            kept = all(move.at in parcel.new_chutes for move in self._deliveries)
            self._expect("api a redirect holds", kept, exchange)
        eject_out = truth.out(status.eject, self._exchanges[0].sent_s, by_s)

        def is_gone(eject: str) -> bool:
            outages = truth.out(eject, self._exchanges[0].sent_s, by_s)
            return any(min(o.to_s, by_s) - o.from_s >= _GONE_S for o in outages)

        match status.state:
            case "claimed":
                since_s = exchange.sent_s - truth.lease_s - 2
                dead = any(
                    o.kind == "crash" and o.from_s < since_s and o.to_s > by_s
                    for o in truth.out(status.robot or "", since_s, by_s)
                )
                self._expect("5 no client is shown a dead claimant", not dead, exchange, timed=True)
            case "picked_up":
                carriers = [move.robot for move in self._handovers]
                self._expect("api picked_up is true", status.robot in carriers, exchange)
            case "delivered":
                self._expect("1 delivered is true", any(m.t <= by_s for m in self._deliveries), exchange)
            case "cancelled":
                asked = any(one.purpose == "cancel" and one.sent_s < by_s for one in self._exchanges)
                self._expect("1 cancelled is true", asked and not self._handovers, exchange)
            case "undeliverable":
                if status.reason == UNCONFIRMED:
                    excused = is_gone(status.eject) or any(o.disk != "kept" for o in eject_out)
                    self._expect("1 unconfirmed only without evidence", excused, exchange)
                else:
                    self._expect("1 undeliverable is true", status.reason and not self._deliveries, exchange)
                if not self._handovers:
                    are_gone = all(map(is_gone, {status.eject, *status.ejects}))
                    self._expect("1 not given up while fetchable", are_gone or self._retired, exchange)

    def _check_availability(self, exchange: Exchange) -> None:
        if exchange.purpose in ("stream", "list"):
            return
        from_s, to_s = exchange.sent_s - _RECOVERY_S, exchange.got_s + _BOOKING_S
        out = {replica for replica in self._replicas if self._truth.out(replica, from_s, to_s)}
        if exchange.station not in out:
            self._expect("6 no request is dropped", exchange.code, exchange, timed=True)
        at_mirror = self._parcel.induct in out and exchange.station not in out
        if at_mirror and len(out) <= 2 and exchange.sent_s > self._acked_s:
            self._expect("1 mirrors answer reads", exchange.code == 200, exchange, timed=True)
        if exchange.purpose != "submit" or any(one.code == 429 for one in self._exchanges):
            return
        if not out:
            self._expect("6 no needless 503", exchange.code != 503, exchange, timed=True)
        lately = [k for k in self._replicas if self._truth.out(k, exchange.sent_s - RESTART_S, to_s)]
        if len(lately) == 1 and lately != [self._parcel.induct]:
            self._expect(
                "6 a dead station stops no other", exchange.code not in (0, 503), exchange, timed=True
            )

    def _check_code(self, exchange: Exchange) -> None:
        code, parcel = exchange.code, self._parcel
        if code >= 400:
            self._expect("api errors are problems, none a 500", exchange.is_problem and code != 500, exchange)
        if code in (0, 503):
            return
        known = any(one.got_s < exchange.sent_s for one, _ in self._shown)
        match exchange.purpose:
            case "read" if known:
                self._expect("1 never lost", code == 200, exchange)
            case "submit" if known:
                self._expect("api a repeat is saved", exchange.saved, exchange)
            case "cancel" if code == 409:
                self._expect(
                    "api 409 to a cancel is too late", self._truth.of(parcel.task, "handover"), exchange
                )
            case "conflict" | "no_token" | "bad_input":
                wanted = {"conflict": 409, "no_token": 401, "bad_input": 422}[exchange.purpose]
                self._expect("api 409, 401 and 422", code == wanted, exchange)
        if code == 429:
            held = _on_belt(
                self._truth,
                parcel.induct,
                exchange.sent_s - _BOOKING_S,
                exchange.got_s + self._error_s,
                with_lifts=True,
            )
            self._expect("6 429 only when full", held >= self._truth.queue, exchange)
            self._expect("6 429 has Retry-After", exchange.retry_after, exchange)
            if not any(one.purpose == "submit" and one.sent_s > exchange.got_s for one in self._exchanges):
                self._expect("6 429 is never picked up", not self._handovers, exchange)
