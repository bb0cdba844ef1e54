"""What is known of the latest pick or drop, and whether it may be ordered.

A lift is not idempotent. So it is ordered again only on evidence that no earlier order has moved the parcel,
and a pick never on the vehicle's evidence alone:

    the action is         without a load sensor        if the sensor shows no change
    not shown yet         the same order again, once the vehicle has read on and still shows the one before
    FAILED, of a drop     ordered again                ordered again
    FAILED, of a pick     in doubt                     fumbled
    FINISHED              done                         no order at all, until the sensor agrees
    gone without a word   in doubt                     as if FINISHED
    gone in an upset      in doubt                     as if FAILED if the sensor is trusted, else in doubt

An *upset* is whatever may have cut a lift short: a restart, a broken connection, a cancel, a new error or a
person's hand. A sensor is *trusted* if it has shown the last lift promptly, and has ever shown a load. A lift
*in doubt* is not ordered again, and the vehicle visits a reject lane. Its task ends `unconfirmed`, unless the
belt sees the parcel wait. The robot then wants that lift anew. A *fumbled* pick is treated alike, but the
robot first waits in the berth for the belt's word. A drop delivers only by the table in `drops.py`.

After a lift that has ended without FINISHED, `loads` counts only in a state that is proven to have been made
once the sensor has had time (`polling.py`). If no such state comes, the lift is in doubt.

A vehicle may leave its cell in the course of a lift. But it counts as *pushed* if it has moved while it was
stopped, or across a *gap* in its states, which may hide a stop. A drop is *displaced* if the vehicle was
pushed from its chute before the drop was seen to be made. That drop is cancelled, and delivers nothing. It is
ordered again only if `loads` shows the parcel once the sensor has had time at the chute. A drop is in doubt
if the vehicle was pushed but still counts as being at the chute. If the state on which a drop was ordered may
have been old, a later one has to show the load.

A vehicle that starts may say that it is empty before it knows. So where a load is expected, an empty `loads`
counts only once the sensor has had time. A sensor may also lose its load for good in a restart. Unless
`load_sensor` vouches for it, its "empty" then proves no delivery until it has shown a load again.

All of this is about the lift's own load position. The robot watches the others (`transfer/`).
"""

from collections import deque
from contextlib import suppress
from dataclasses import dataclass
from enum import Enum, auto
from math import inf

from skerry.floors.floor import Cell
from skerry.model.ports import Disk, DiskError
from skerry.runtime.drivers.vda5050.chart import Chart, at_m_of
from skerry.runtime.drivers.vda5050.drops import Drop, Step
from skerry.runtime.drivers.vda5050.ids import LIFTS, Kind, unknown_lift
from skerry.runtime.drivers.vda5050.polling import Polling
from skerry.runtime.drivers.vda5050.state import State
from skerry.transfer.deck import Deck
from skerry.transfer.hardware import SENSOR_LAG_S, Aim, Lift

_SETTLE_S = 1.0  # a vehicle may yet begin a lift that it has reported as cancelled, or has only just read
_PROOF_WITHIN_S = 35.0  # a vehicle has to report every 30 s
_REPORT_S = 1.0  # a vehicle may take so long to report what its sensor shows
_BRAKING_M = 0.3  # how far a vehicle may still go once it is held in a lift
_MOST_IN_DOUBT = 3  # with no good pick in between; all the lifts of one parcel count as one
_FINISHED_KEPT = 64
_SENSOR_KEY = "sensor_is_trusted"


class Stage(Enum):
    ORDERED = auto()
    UNDER_WAY = auto()
    FAILED = auto()
    FINISHED = auto()
    GONE = auto()  # without a word
    UPSET = auto()


class Verdict(Enum):
    """On the latest lift, whatever the aim is now."""

    CLEAR = auto()
    WAIT = auto()  # for the sensor, or for the vehicle's word
    CONTRADICTED = auto()  # by the sensor, and that is no longer a lag
    IN_DOUBT = auto()  # said once


@dataclass
class _Attempt:
    lift: str
    action_id: str
    picks: bool
    position: int | None  # None if an earlier incarnation has ordered it, and the deck's file doesn't tell
    stage: Stage
    since: float
    since_clock_s: float | None = None  # `since`, by the vehicle's own clock
    shown_before: str = ""  # the id of the order that the vehicle had
    is_sensed: bool = False  # `loads` has borne it out, or can't tell
    is_timed: bool = True  # no upset hides when it ended, and so how long the sensor took
    is_in_doubt: bool = False
    was_pushed: bool = False  # since the vehicle's place was last noted
    was_left_aside: bool = False  # a push since then has ended away from where it began
    was_done: bool = False  # at that time
    is_displaced: bool = False
    stands_since: float = inf  # at the chute
    is_load_undated: bool = False  # the state that showed its load may have been old, and so far none is new
    first_ordered_at: float = -inf  # under this id; a state that shows the id is no older
    ordered_at: float = -inf
    step: Step = Step.UNBEGUN
    is_kept: bool = False  # the last state showed it ended, with a load on its position
    was_let_go: bool = False  # it is a fumbled pick, and the robot has since been told that with another aim
    is_wanted_anew: bool = False  # and has then asked for it again, which only its station's word allows
    was_interrupted: bool = False  # by a cancel, a stop or a restart, or it may have been
    has_failed_by_itself: bool = False  # the vehicle said so before any such interruption


_UNFINISHED = (Stage.FAILED, Stage.UPSET)
_UNFAILED = (None, Stage.ORDERED, Stage.UNDER_WAY)


class Lifts:
    def __init__(
        self, memory: Disk, deck: Deck, polling: Polling, chart: Chart, *, has_sensor: bool, positions: int
    ) -> None:
        """`deck` is as the robot has found it at its start."""
        self.latest = ""
        """The id of the latest lift that the vehicle has been given, once that has been looked for."""
        self.was_a_pick = bool(deck.labels)
        self._memory, self._polling = memory, polling
        self._inherited = deck.lift
        self._has_sensor, self._positions = has_sensor, positions
        self._stored_trust = memory.load().get(_SENSOR_KEY)
        self._trusts_sensor = has_sensor if self._stored_trust is None else self._stored_trust == b"\1"
        self._attempt: _Attempt | None = None
        self._drop = Drop(deck.lift, was_shown=deck.was_loaded) if deck.lift and deck.lift.delivers else None
        self._driven_at = -inf  # when the vehicle last drove or turned, since that drop has been wanted
        self._finished: deque[str] = deque(maxlen=_FINISHED_KEPT)
        self._doubted = ""  # until the robot has gone on to another lift
        self._previous: State | None = None
        # Where it was when it last was free to move. The robot's own restart is a gap too.
        self._stood_at_m = at_m_of(chart.node(deck.lift.cell)) if deck.lift and deck.lift.delivers else None
        self._is_aside = False  # it is stopped, and has been moved from that place
        self._is_upset = False  # since the previous state
        self._was_away = True  # likewise
        self._back_at = -inf  # from a restart, or from a silence that may have hidden one
        self._may_be_blind = not has_sensor  # it has shown no load since it may have restarted
        self._has_a_lift_to_make = False  # by the latest aim
        self._doubts: set[str] = set()
        self._others: set[str] = set()  # other tools' lifts that it lists
        self._is_meddled_with = False
        self._cancelled: set[str] = set()
        self._settled_at = -inf

    @property
    def is_settling(self) -> bool:
        """An earlier state doesn't prove that a cancelled lift has stayed cancelled."""
        return self._polling.awaits_a_state_from(self._settled_at)

    @property
    def wanted_from(self) -> float:
        """A state that is made at this time or later would end a wait. It is infinite if there is none."""
        times = [self._settled_at, self._sensed_from]
        if self._inherited or self._has_a_lift_to_make:
            times.append(self._back_at + SENSOR_LAG_S)
        if self._has_a_lift_to_make and self._drop and self._drop.is_shown:
            times.append(self._driven_at + SENSOR_LAG_S)
        if (attempt := self._attempt) and attempt.is_displaced:
            times.append(attempt.stands_since + SENSOR_LAG_S)
        return min(filter(self._polling.awaits_a_state_from, times), default=inf)

    @property
    def _sensed_from(self) -> float:
        """A lift that has ended without FINISHED may have moved the parcel, and even moved it back."""
        if (attempt := self._attempt) is None or attempt.stage not in (Stage.FAILED, Stage.GONE, Stage.UPSET):
            return -inf
        return attempt.since + SENSOR_LAG_S

    @property
    def are_untold(self) -> bool:
        """If so it gets no more, or it would go on dropping at a reject lane for ever."""
        return len(self._doubts) >= _MOST_IN_DOUBT

    @property
    def may_hide_a_load(self) -> bool:
        """Whether its sensor may have missed a pick. One that looks new may only have forgotten it."""
        return not self._trusts_sensor

    def fumbled(self, state: State | None) -> str:
        """The latest lift, if it is a pick that has ended unfinished with nothing aboard."""
        attempt = self._attempt
        if not (attempt and state and attempt.stage in _UNFINISHED) or attempt.is_wanted_anew:
            return ""
        return attempt.lift if attempt.picks and not state.has_a_load_on(attempt.position) else ""

    def begun(self, now: float) -> str:
        """The latest lift, if it is running or has finished, so that to pursue it sends no order."""
        if (attempt := self._attempt) is None or attempt.stage in _UNFINISHED:
            return ""
        return "" if attempt.stage is Stage.ORDERED and now >= attempt.since + _SETTLE_S else attempt.lift

    def is_stuck(self, aim: Aim) -> bool:
        """Whether the aim is a drop that has ended with its parcel still aboard."""
        attempt = self._attempt
        is_a_drop = attempt and isinstance(aim, Lift) and aim.delivers and aim.id == attempt.lift
        return bool(attempt and is_a_drop and attempt.step is Step.STUCK)

    def begin_anew(self) -> None:
        self._doubts.clear()

    def on_disorder(self) -> None:
        """Loads have been where no lift has put them. Once that is over, all that is aboard is in doubt."""
        self._is_meddled_with, self._attempt = True, None

    def on_upset(self) -> None:
        self._is_upset = self._was_away = True

    def on_ordered(self, lift: Lift, action_id: str, state: State, now: float) -> None:
        self.latest, self.was_a_pick, self._inherited = lift.id, lift.action == "pick", None
        attempt = _Attempt(lift.id, action_id, self.was_a_pick, lift.position, Stage.ORDERED, now)
        attempt.shown_before = state.order_id
        is_undated = self._polling.made_at < self._polling.read_up_to
        attempt.is_load_undated = is_undated and bool(state.has_a_load_on(lift.position))
        last = self._attempt
        attempt.first_ordered_at = last.first_ordered_at if last and last.action_id == action_id else now
        self._attempt, attempt.ordered_at = attempt, now

    def recall(self, state: State, now: float, *, echoes: bool) -> None:
        """Finds the latest lift of a vehicle that shows no order, from the requests that it still lists.

        They count only if all agree, and it `echoes` new ones: a list that is full may lack the latest.
        """
        named = {request.own_lift for request in state.own(Kind.STATE_REQUEST)} - {""}
        if echoes and len(named) == 1 and not state.order_id:
            self.latest, self._may_be_blind = named.pop(), False
            self._attempt = self._attempt or self._found("", False, Stage.UPSET, now)
        else:
            self.latest = unknown_lift()

    def _found(self, action_id: str, picks: bool, stage: Stage, now: float) -> _Attempt:
        """The latest lift, which an earlier incarnation has ordered."""
        position = None if self._positions > 1 else 0
        if self._inherited and self._inherited.id == self.latest:
            position, picks = self._inherited.position, self._inherited.action == "pick"
        return _Attempt(self.latest, action_id, picks, position, stage, now)

    def on_state(self, state: State, now: float) -> None:
        """It must be shown every state, since a vehicle may say FINISHED only once."""
        if state.is_starting:
            self.on_upset()
            self._may_be_blind = not self._has_sensor
            return
        previous, self._previous = self._previous, state
        has_a_gap = self._was_away or previous is None or state.header_id != previous.header_id + 1
        was_pushed = self._was_pushed(previous, state, has_a_gap=has_a_gap)
        self._note_return(previous, state, now, has_a_gap=has_a_gap)
        is_interrupted = self._is_upset or previous is None or _is_interrupted(previous, state)
        has_new_errors = previous is not None and not {*state.errors} <= {*previous.errors}
        is_upset, self._is_upset = is_interrupted or has_new_errors, False
        if state.own_lift and (previous is None or state.order_id != previous.order_id):
            self.latest = state.own_lift
            is_new = self._attempt is None or self._attempt.action_id != state.order_id
            if is_new and state.own_kind in LIFTS:
                self.was_a_pick = state.own_kind is Kind.PICK
                self._attempt = self._found(state.order_id, self.was_a_pick, Stage.UNDER_WAY, now)
        self._note_actions(state, now)
        if previous and state.own_kind is Kind.DRIVE and _has_driven(previous, state):
            self._driven_at = now
        if attempt := self._attempt:
            attempt.was_pushed |= was_pushed
            attempt.was_left_aside |= was_pushed and not state.is_stopped
            attempt.was_interrupted |= is_interrupted or state.is_held
            has_failed = _status_of(attempt, state) in ("FAILED", "RETRIABLE")
            attempt.has_failed_by_itself |= has_failed and not attempt.was_interrupted
            is_read = self._polling.read_up_to >= attempt.since + _SETTLE_S
            stage = _next_stage(attempt, state, now, is_upset=is_upset, is_read=is_read)
            if stage is not attempt.stage:
                attempt.stage, attempt.since, attempt.since_clock_s = stage, now, state.clock_s
                if attempt.picks and stage is Stage.FINISHED:
                    self._doubts.clear()
            loaded = state.has_a_load_on(attempt.position)
            attempt.is_load_undated &= not (loaded and self._polling.made_at >= attempt.first_ordered_at)
            attempt.step = _next_step(attempt, state, now, has_a_gap=has_a_gap)
            attempt.is_kept = bool(loaded) and stage in (Stage.FINISHED, Stage.GONE)
            if stage in (Stage.FINISHED, Stage.GONE) and not attempt.is_sensed:
                self._sense(attempt, state, now, is_upset=is_upset)
        self._note_the_drop(state)

    def _note_the_drop(self, state: State) -> None:
        if drop := self._drop:
            attempt = self._attempt if self.stage_of(drop.lift) else None
            step = attempt.step if attempt and not attempt.is_load_undated else Step.UNBEGUN
            drop.note(step, state.has_a_load_on(drop.lift.position))

    def _drop_of(self, aim: Aim) -> Drop | None:
        drop = self._drop
        return drop if drop and isinstance(aim, Lift) and drop.lift.id == aim.id else None

    def note_place(self, aim: Aim, cell: Cell, state: State) -> None:
        if not (isinstance(aim, Lift) and aim.delivers):
            return
        if (drop := self._drop_of(aim)) is None:
            drop = self._drop = Drop(aim)
            self._driven_at = -inf  # the robot has waited for the sensor after its own drive
            self._note_the_drop(state)
        if not (attempt := self._attempt) or attempt.lift != aim.id:
            return
        is_done, stands = drop.has_let_go, cell == aim.cell and not state.driving
        attempt.stands_since = min(attempt.stands_since, self._polling.heard_at) if stands else inf
        if cell == aim.cell:
            is_dated = self._polling.made_at >= attempt.stands_since + SENSOR_LAG_S
            attempt.is_displaced &= not (is_dated and state.has_a_load_on(aim.position))
            is_left_aside = attempt.was_left_aside or (self._is_aside and is_done)
            attempt.is_in_doubt |= is_left_aside and not attempt.was_done
        else:
            attempt.is_displaced |= attempt.was_pushed and not attempt.was_done
        attempt.was_pushed, attempt.was_left_aside, attempt.was_done = False, False, is_done

    def is_displaced(self, lift: Lift) -> bool:
        return self._attempt is not None and self._attempt.lift == lift.id and self._attempt.is_displaced

    def verdict(self, aim: Aim, state: State, now: float) -> Verdict:
        """`state` may have the empty `loads` that a vehicle with a sensor means by leaving them out."""
        self._has_a_lift_to_make = isinstance(aim, Lift)
        if self._is_meddled_with and not state.is_lifting:
            self._is_meddled_with, self.latest = False, unknown_lift()
            return Verdict.IN_DOUBT
        if isinstance(aim, Lift) and aim.id != self._doubted:
            self._doubted = ""
        if verdict := self._doubt_of_an_empty_deck(aim, state):
            return verdict
        if (drop := self._drop_of(aim if isinstance(aim, Lift) else self._inherited)) and drop.is_in_doubt:
            is_open = self.stage_of(drop.lift) is Stage.UNDER_WAY
            may_be_starting = is_open and state.loads is None and not state.is_automatic
            sensed_from = max(self._sensed_from, self._back_at + SENSOR_LAG_S)
            if may_be_starting or self._polling.awaits_a_state_from(sensed_from):
                return Verdict.WAIT  # the load may yet be shown again
            return self._give_up(drop.lift.id)
        if (attempt := self._attempt) is None:
            return Verdict.CLEAR
        if self._inherited and (attempt.stage is not Stage.UPSET or self.is_done(self._inherited, state)):
            is_open = attempt.stage is Stage.UNDER_WAY or (bool(drop) and attempt.stage is Stage.FAILED)
            self._inherited = self._inherited if is_open else None
        lift = aim if isinstance(aim, Lift) else self._inherited
        is_the_aim = isinstance(aim, Lift) and aim.id == attempt.lift
        attempt.is_wanted_anew |= is_the_aim and attempt.was_let_go
        verdict = self._weigh(attempt, lift if lift and lift.id == attempt.lift else None, state, now)
        if verdict is Verdict.IN_DOUBT:
            self._doubts.add((lift and lift.task) or attempt.lift)
            return self._give_up(attempt.lift)
        if verdict is Verdict.CLEAR and not is_the_aim and self.fumbled(state):
            attempt.was_let_go |= state.has_a_load_on(attempt.position) is False
        return verdict

    def _give_up(self, lift: str) -> Verdict:
        self._doubted = lift
        self._attempt = self._inherited = self._drop = None
        return Verdict.IN_DOUBT

    def is_done(self, lift: Lift, state: State) -> bool:
        """A sensor that is not trusted doesn't spare the vehicle its drop at a reject lane. Some vehicles
        fail a drop of nothing, and for them a sensor that `load_sensor` vouches for has the last word. A drop
        that was interrupted has not been tried."""
        if lift.delivers:
            return (drop := self._drop_of(lift)) is not None and drop.has_delivered
        stage = self.stage_of(lift)
        if (loaded := state.has_a_load_on(lift.position)) is None:
            return stage is Stage.FINISHED
        if lift.action == "pick":
            return loaded
        was_tried = stage is Stage.FAILED and self._attempt is not None and self._attempt.has_failed_by_itself
        is_spared = not lift.is_forced or (self._has_sensor and was_tried)
        return not loaded and (stage in (Stage.FINISHED, Stage.GONE) or (is_spared and self._trusts_sensor))

    def stage_of(self, lift: Lift) -> Stage | None:
        return self._attempt.stage if self._attempt and self._attempt.lift == lift.id else None

    def watches_the_load(self, lift: Lift) -> bool:
        """Whether this is a drop that the vehicle's own sensor may have to show."""
        return (drop := self._drop_of(lift)) is not None and drop.is_shown

    def may_order(self, lift: Lift) -> bool:
        """Asked only after a verdict of CLEAR, for a lift that is not done."""
        attempt = self._attempt
        if (
            lift.id in self._finished
            or lift.id == self._doubted
            or self.are_untold
            or self.is_displaced(lift)
        ):
            return False
        if self.watches_the_load(lift) and self._polling.read_up_to < self._driven_at + SENSOR_LAG_S:
            return False  # the parcel may have fallen in that move
        if attempt and attempt.stage is Stage.ORDERED:
            return self._polling.read_up_to >= attempt.since + _SETTLE_S
        if attempt is None or attempt.lift != lift.id:
            return True
        return attempt.stage in _UNFINISHED and (lift.action == "drop" or attempt.is_wanted_anew)

    def _was_pushed(self, previous: State | None, state: State, *, has_a_gap: bool) -> bool:
        """A state that has no position is a gap too, and the next that has one is judged."""
        if (at_m := state.at_m) is None:
            return False
        was_free = previous is not None and previous.is_shown_to_be_free and not has_a_gap
        stood_at_m = at_m if was_free or self._stood_at_m is None else self._stood_at_m
        self._stood_at_m = stood_at_m if state.is_stopped else at_m
        was_pushed = abs(at_m - stood_at_m) > _BRAKING_M
        self._is_aside = was_pushed and state.is_stopped
        return was_pushed

    def _note_return(self, previous: State | None, state: State, now: float, *, has_a_gap: bool) -> None:
        has_restarted = previous is not None and (
            _has_restarted(previous, state) or (has_a_gap and _has_forgotten_all(previous, state))
        )
        if has_restarted or self._was_away:
            self._was_away, self._back_at = False, now
        self._may_be_blind = (self._may_be_blind or has_restarted) and not (self._has_sensor or state.loads)

    def _doubt_of_an_empty_deck(self, aim: Aim, state: State) -> Verdict | None:
        """None if the vehicle doesn't say that it is empty, or if that can be weighed as usual."""
        lift = aim if isinstance(aim, Lift) else self._inherited
        if not lift or state.has_a_load_on(lift.position) is not False:
            return None
        if self.stage_of(lift) is Stage.FINISHED:
            return None
        if lift.action == "pick" and self.stage_of(lift) in _UNFAILED and lift is not self._inherited:
            return None
        if self._polling.awaits_a_state_from(sensed_from := self._back_at + SENSOR_LAG_S):
            return Verdict.WAIT
        is_blind = self._polling.made_at < sensed_from or (lift.delivers and self._may_be_blind)
        if state.is_lifting or not is_blind:
            return None
        self._set_trust(False)
        if lift.station == "reject":  # the vehicle then makes that drop, whatever its sensor says
            return None
        return self._give_up(lift.id)

    def _weigh(self, attempt: _Attempt, wanted: Lift | None, state: State, now: float) -> Verdict:
        """`wanted` is the attempt's lift, if the robot still needs to know what came of it."""
        stage, is_late = attempt.stage, now >= attempt.since + SENSOR_LAG_S
        loaded = state.has_a_load_on(attempt.position)
        if attempt.is_in_doubt:
            return Verdict.IN_DOUBT
        if stage in (Stage.FINISHED, Stage.GONE) and not attempt.is_sensed:
            if loaded is not None and loaded != attempt.picks:
                return Verdict.CONTRADICTED if is_late else Verdict.WAIT
            attempt.is_sensed = True
        if state.loads is not None and self._polling.made_at < self._sensed_from:
            return Verdict.WAIT if self._polling.awaits_a_state_from(self._sensed_from) else Verdict.IN_DOUBT
        has_failed_to_pick = stage is Stage.FAILED and attempt.picks  # perhaps with the parcel aboard
        if wanted is None:
            return Verdict.CLEAR
        if stage is Stage.ORDERED and attempt.picks and loaded:  # that load has come in some other way
            return Verdict.IN_DOUBT if is_late and attempt.shown_before else Verdict.WAIT
        if self.is_done(wanted, state):
            return Verdict.CLEAR
        if has_failed_to_pick and state.loads is None:
            return Verdict.WAIT if self.is_settling else Verdict.IN_DOUBT
        if stage is Stage.FAILED and now < attempt.since + _SETTLE_S:
            return (
                Verdict.WAIT
            )  # the robot learns of the failure before any new order, since it may be paused
        if stage in (Stage.GONE, Stage.UPSET) and not is_late:
            return Verdict.WAIT
        is_undone = state.loads is not None and self._trusts_sensor
        is_unknown = stage is Stage.GONE or (stage is Stage.UPSET and not is_undone)
        if is_unknown or attempt.lift in self._finished:
            return Verdict.IN_DOUBT
        if stage is Stage.UPSET and self._polling.echoed_up_to < attempt.ordered_at:
            # The order may still be on its way, and the vehicle would then carry out a second one too.
            return Verdict.WAIT if now < attempt.since + _PROOF_WITHIN_S else Verdict.IN_DOUBT
        return Verdict.CLEAR

    def _note_actions(self, state: State, now: float) -> None:
        own = state.own(*LIFTS)
        finished = {one.own_lift for one in own if one.action_status == "FINISHED"}
        self._finished.extend(finished.difference(self._finished))
        failed = {one.action_id for one in own if one.action_status == "FAILED"}
        if state.own(Kind.CANCEL) and not failed <= self._cancelled:
            self._cancelled, self._settled_at = failed, now + _SETTLE_S
        begun = (one for one in state.actions if one.action_type in LIFTS and one.action_status != "WAITING")
        others = {one.action_id for one in begun if one.own_kind is None}
        is_its_own = state.is_doing(*LIFTS) or (self._attempt and self._attempt.stage is Stage.UNDER_WAY)
        self._is_meddled_with |= not (others <= self._others or is_its_own)
        self._others = others

    def _sense(self, attempt: _Attempt, state: State, now: float, *, is_upset: bool) -> None:
        """Compares `loads` with a lift that has ended. A restart of the vehicle ends a contradiction."""
        is_late, is_listed = now >= attempt.since + SENSOR_LAG_S, state.order_id == attempt.action_id
        if attempt.position is None:
            attempt.is_sensed = True
        elif state.loads is not None or self._has_sensor:
            attempt.is_sensed = bool(state.has_a_load_on(attempt.position)) == attempt.picks
            attempt.is_timed &= not is_upset
            is_proven = self._trusts_sensor or (attempt.picks and attempt.is_timed)
            self._set_trust(attempt.is_sensed and not is_late and is_proven)
            if attempt.picks and attempt.is_sensed:
                self._doubts.clear()
        attempt.is_in_doubt |= is_upset and is_late and not (is_listed or attempt.is_sensed)

    def _set_trust(self, is_trusted: bool) -> None:
        self._trusts_sensor = is_trusted
        if (trust := bytes([is_trusted])) != self._stored_trust:
            with suppress(DiskError):
                self._memory.commit({_SENSOR_KEY: trust})
                self._stored_trust = trust


def _has_restarted(previous: State, state: State) -> bool:
    is_another = state.header_id == previous.header_id and state.order_id != previous.order_id
    return is_another or state.header_id < previous.header_id


def _has_driven(previous: State, state: State) -> bool:
    nodes = [(one.order_id, one.last_node_sequence_id) for one in (previous, state)]
    return previous.driving or state.driving or nodes[0] != nodes[1]


def _has_forgotten_all(previous: State, state: State) -> bool:
    """In a long silence, the count of a restarted vehicle's states can overtake the old one."""
    listed = {one.action_id for one in state.actions}
    return not state.order_id and listed.isdisjoint(one.action_id for one in previous.actions)


def _is_interrupted(previous: State, state: State) -> bool:
    cancels = [
        {one.action_id for one in each.own(Kind.CANCEL) if not one.is_open} for each in (previous, state)
    ]
    was_in_hand = not (previous.is_automatic and state.is_automatic)
    is_cancelled = state.is_doing(Kind.CANCEL) or not cancels[1] <= cancels[0]
    return _has_restarted(previous, state) or is_cancelled or was_in_hand


def _status_of(attempt: _Attempt, state: State) -> str:
    return next((one.action_status for one in state.actions if one.action_id == attempt.action_id), "")


def _next_stage(attempt: _Attempt, state: State, now: float, *, is_upset: bool, is_read: bool) -> Stage:
    statuses = {one.action_id: one.action_status for one in state.own(*LIFTS) if one.own_lift == attempt.lift}
    if attempt.stage is Stage.FINISHED or "FINISHED" in statuses.values():
        return Stage.FINISHED
    if attempt.action_id in statuses:
        return Stage.FAILED if statuses[attempt.action_id] == "FAILED" else Stage.UNDER_WAY
    has_the_order = state.order_id == attempt.action_id != ""
    if attempt.stage is Stage.ORDERED and not has_the_order:
        # A vehicle that shows no order may have forgotten this one too.
        is_unseen = state.order_id == attempt.shown_before != ""
        return Stage.UPSET if not is_unseen and (is_upset or is_read) else Stage.ORDERED
    if attempt.stage not in (Stage.ORDERED, Stage.UNDER_WAY):
        return attempt.stage
    may_list_it_yet = state.driving or (state.is_busy and now < attempt.since + SENSOR_LAG_S)
    if has_the_order and (may_list_it_yet or not state.is_automatic):
        return Stage.UNDER_WAY
    return Stage.UPSET if is_upset else Stage.GONE


def _has_outlasted_the_lag(attempt: _Attempt, state: State, now: float) -> bool:
    """Whether the load was shown for longer after the lift's end than a sensor lags. It counts as shown until
    a state says otherwise. Queued states arrive all at once, so the vehicle's clock may add to the doubt."""
    ended_s = now - attempt.since
    if attempt.since_clock_s is not None and (clock_s := state.clock_s) is not None:
        ended_s = max(ended_s, clock_s - attempt.since_clock_s)
    if state.has_a_load_on(attempt.position):
        return ended_s >= SENSOR_LAG_S
    return attempt.is_kept and ended_s >= SENSOR_LAG_S + _REPORT_S


def _next_step(attempt: _Attempt, state: State, now: float, *, has_a_gap: bool) -> Step:
    """For the table in `drops.py`. The attempt has this state's stage already."""
    step, loaded = attempt.step, state.has_a_load_on(attempt.position)
    if attempt.stage in (Stage.FINISHED, Stage.GONE):
        if step is Step.STUCK or _has_outlasted_the_lag(attempt, state, now):
            return Step.STUCK
        if attempt.stage is Stage.FINISHED:
            return Step.FINISHED
        has_run = step is Step.UNLISTED or (step is Step.RUNNING and not has_a_gap)
        return Step.UNLISTED if has_run and loaded is not None else Step.FAILED
    status = _status_of(attempt, state)
    if attempt.stage in _UNFINISHED or status == "RETRIABLE":
        return Step.FAILED
    if status == "RUNNING" or (not status and step is Step.RUNNING and not has_a_gap):
        return Step.HELD if state.is_held else Step.RUNNING
    return Step.HELD if status == "PAUSED" else Step.UNBEGUN
