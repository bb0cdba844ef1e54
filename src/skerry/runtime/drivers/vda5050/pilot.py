"""Takes one vehicle's messages, has the supervisor steer it, and gives the chassis's pose."""

import logging
from collections.abc import Callable, Collection, Mapping
from itertools import islice
from math import inf

from msgspec.structs import replace

from skerry.floors.floor import Cell, Floor
from skerry.model.orders import Order, Progress
from skerry.model.ports import Disk, Docking, VehicleRoute
from skerry.model.safe_speeds import SafeSpeeds
from skerry.model.task_id import BARCODE_CHARS
from skerry.model.vehicle_faults import VehicleFault
from skerry.runtime.config_files import Vda5050
from skerry.runtime.drivers.vda5050 import diagnosis, dialect
from skerry.runtime.drivers.vda5050.attempts import Attempts
from skerry.runtime.drivers.vda5050.charging import Charging
from skerry.runtime.drivers.vda5050.chart import Chart
from skerry.runtime.drivers.vda5050.diagnosis import Diagnosis, Finding
from skerry.runtime.drivers.vda5050.factsheet import Factsheet
from skerry.runtime.drivers.vda5050.fatal_errors import FatalErrors
from skerry.runtime.drivers.vda5050.fitness import unfitness
from skerry.runtime.drivers.vda5050.headway import Headway
from skerry.runtime.drivers.vda5050.ids import Ids, Kind
from skerry.runtime.drivers.vda5050.lifts import Lifts, Stage, Verdict
from skerry.runtime.drivers.vda5050.polling import Polling
from skerry.runtime.drivers.vda5050.positions import Positions
from skerry.runtime.drivers.vda5050.relay import Relay
from skerry.runtime.drivers.vda5050.state import Connection, State, read_state
from skerry.runtime.drivers.vda5050.supervisor import Supervisor
from skerry.runtime.drivers.vda5050.writer import Body, Topic, Writer
from skerry.transfer.deck import read_deck
from skerry.transfer.hardware import SENSOR_LAG_S, UNKNOWN_LIFT, Aim, Lift, Pose

log = logging.getLogger(__name__)

_ECHO_S = 3.0
_ROUNDING_S = 0.01  # so that rounding can't make a reading too early
_READ_AFTER_S = SENSOR_LAG_S + _ROUNDING_S
_NO_STATE = "no state comes: check the vehicle, and manufacturer, serial_number, version and interface"


class Pilot:
    def __init__(
        self,
        floor: Floor,
        config: Vda5050,
        publish: Callable[[Topic, Body], None],
        memory: Disk,
        *,
        may_move: bool = True,
    ) -> None:
        """`memory` holds the deck's file. The pilot keeps a few entries of its own beside that."""
        self.unheard_why = Finding(VehicleFault.SILENT, _NO_STATE)
        deck = read_deck(memory)
        lifts = [*(hold.hex() for hold, _ in deck.holds), deck.last_lift, deck.lift.id if deck.lift else ""]
        self._config = config
        self._may_move = may_move
        self._has_sensor = config.load_sensor and not config.ignore_loads
        self._writer = writer = Writer(config, Ids(filter(None, lifts)), publish)
        self._chart = Chart(floor, config, writer.ids, memory)
        self._polling = Polling(writer)
        names = config.load_positions
        self._positions = Positions(names, unique_load_ids=config.unique_load_ids)
        self._lifts = Lifts(
            memory, deck, self._polling, self._chart, has_sensor=self._has_sensor, positions=len(names)
        )
        self._charging = Charging(writer, config.empty_percent)
        self._supervisor = Supervisor(self._chart, writer, self._lifts, self._polling, self._charging)
        self._headway = Headway()
        self._diagnosis = Diagnosis()
        self._fatal_errors = FatalErrors(is_version_3=writer.is_version_3)
        self._greetings = Attempts(2.0, most=3)
        self._is_greeted = True
        self._has_factsheet = False
        self._paused: Collection[Cell] = ()
        self._fleet_is_paused = False
        self._obstacles: str | None = None  # once they have been looked for
        self._state: State | None = None
        self._located: tuple[Cell | None] | None = None  # by that state, once that has been worked out
        self._cell: Cell | None = None  # as last reported
        self._rests_at: Cell | None = None  # likewise, if it may have a parcel aboard
        self._is_in_a_closed_aisle = False  # or on the last step out of one
        self._read_at_rest_from = inf
        self._lifted_at = deck.lift.cell if deck.lift else deck.cell
        self._has_worked = bool(deck.holds)
        self._progress: Progress | None = None  # as last reported
        self._is_in_a_lift = deck.lift is not None  # or has been given no other aim since
        self._first_heard_at = inf
        self._unreadable = ""  # as last logged

    @property
    def speed_m_s(self) -> float:
        return self._writer.speed_m_s

    @property
    def form_of_a_cancel(self) -> tuple[int, str]:
        """A last will has to be written again if a factsheet changes this."""
        return self._writer.ids.digits, self._writer.blocking_of(Kind.CANCEL)

    def fault(self) -> VehicleFault | None:
        if self._diagnosis.named:
            return self._diagnosis.named.fault
        if self._supervisor.waits_for_a_resume:
            return VehicleFault.ORDERED_TO_PAUSE
        ignores_turns = any(relay.ignores_turns for relay in self._supervisor.relays)
        return VehicleFault.IGNORES_TURNS if ignores_turns else None

    def cancellation(self) -> Body:
        return self._writer.instant(Kind.CANCEL)

    def on_plan(self, floor: Floor, headings_rad: Mapping[Cell, float] | None = None) -> None:
        if self._supervisor.order and not floor.has_aisles_of(self._chart.floor):
            self._supervisor.order.is_void = True
        self._chart.floor, self._chart.headings_rad = floor, headings_rad or {}
        self._located = self._obstacles = None

    def keep_to(self, speeds: SafeSpeeds) -> None:
        """For a vehicle that has only a scanner. From now on it drives what is given to `release`."""
        self._chart.most_m_s, self._obstacles = speeds.crawl_m_s, None
        self._supervisor.keep_to(speeds)

    def keep_out_of(self, paused: Collection[Cell], *, fleet_is_paused: bool = False) -> None:
        """The cells of the places that an operator has paused."""
        self._fleet_is_paused = fleet_is_paused
        if paused is not self._paused:
            self._paused = paused
            self._supervisor.keep_out_of(frozenset(paused))

    def on_message(self, topic: str, payload: bytes, now: float) -> None:
        try:
            shape = Factsheet if topic == "factsheet" else Connection
            said = read_state(payload, self._writer.ids) if topic == "state" else dialect.read(payload, shape)
        except (ValueError, RecursionError) as error:
            if topic == "state":
                self.unheard_why = Finding(VehicleFault.UNREADABLE, "see vehicle_message_unreadable")
            elif topic == "factsheet" and payload:  # an empty one only clears what the broker has kept
                self._writer.unreadable, self._obstacles = str(error), None
            if str(error) != self._unreadable:
                self._unreadable = str(error)
                log.warning("vehicle_message_unreadable", extra={"topic": topic, "why": str(error)})
            return
        match said:
            case State():
                self._on_state(said, now)
            case Factsheet():
                self._on_factsheet(said)
            case Connection("ONLINE") if self.unheard_why.fault is VehicleFault.OFFLINE:
                self.on_connected()
            case Connection(word) if word != "ONLINE":
                self.on_lost(Finding(VehicleFault.OFFLINE, f"its connectionState is {word}"))

    def on_connected(self) -> None:
        """The broker or the vehicle has come, or come back."""
        self.unheard_why, self._is_greeted = Finding(VehicleFault.SILENT, _NO_STATE), False
        self._greetings.begin_anew()
        self._polling.begin_anew()

    def on_lost(self, why: Finding | None = None) -> None:
        """The vehicle or the broker has gone, so the last state may no longer be true."""
        self._state, self.unheard_why = None, why or self.unheard_why
        self._lifts.on_upset()
        self._supervisor.on_lost()

    def follow(self, route: VehicleRoute, now: float) -> Pose | None:
        return self.pursue(route[-1], now, route)

    def release(self, order: Order, aim: Aim, now: float) -> Pose | None:
        assert self._supervisor.relay
        self._supervisor.relay.take(order)
        return self.pursue(aim, now, is_released=True)

    def pursue(
        self, aim: Aim, now: float, route: VehicleRoute = (), *, is_released: bool = False
    ) -> Pose | None:
        state = None if self._polling.is_silent(now) else self._state
        self._ask(aim, now)
        self._supervisor.must_face_rad = None
        if state and not self._lifts.latest:
            self._recall(state, now)
        cell = self._locate(state) if state and self._lifts.latest else None
        self._headway.watch(self._chart.floor, aim, cell, state, self._supervisor, now)
        if state and cell is not None:
            pose, finding = self._steer(aim, route, cell, state, now, is_released=is_released)
        else:
            pose, finding = self._unsettled(halted=True), self.unheard_why
            pose = pose and replace(pose, is_unheard=state is None)
            if state:
                is_on_the_map = self._chart.has_the_map_of(state)
                finding = diagnosis.of_its_position(state, self._config.map_id, is_on_the_map=is_on_the_map)
        self._diagnosis.note(finding, state, now)
        self._want_a_reading_at_rest(pose, now)
        pose = pose and replace(pose, begun_lift=self._lifts.begun(now))
        if pose and (relay := self._supervisor.relay):
            self._note_progress(relay, aim, cell, now, is_released=is_released)
            progress = self._progress and replace(
                self._progress,
                must_face_rad=self._supervisor.must_face_rad,
                may_rotate_on=relay.may_rotate_on,
            )
            return replace(pose, progress=progress)
        return pose

    def _note_progress(
        self, relay: Relay, aim: Aim, cell: Cell | None, now: float, *, is_released: bool
    ) -> None:
        """A lift may move the vehicle, and its place may be all that shows where the parcel went. So the
        traffic pilot, which would drive it back, is not told of such a move while the lift is open."""
        is_lifting = isinstance(aim, Lift) and not (is_released or self._supervisor.needs_the_pilot)
        self._is_in_a_lift = self._is_in_a_lift if aim is None else is_lifting
        state = self._state
        if state is None or cell is None or self._cell is None or (is_lifting and self._progress):
            return
        if self._is_in_a_closed_aisle:  # an order that the traffic pilot began now would be stale later
            self._progress = replace(relay.progress_on(self._cell, state.theta), is_held=True)
        elif self._is_in_a_lift or not self._may_move:
            self._progress = relay.progress_on(self._cell, state.theta)
        else:
            self._progress = relay.progress(state, now)

    def _want_a_reading_at_rest(self, pose: Pose | None, now: float) -> None:
        """A drop waits for a state that was made once the vehicle had stood for its sensor's lag."""
        if pose and pose.is_unheard:
            return
        cell = pose.cell if pose and pose.done and (pose.loaded or self._lifts.was_a_pick) else None
        if cell != self._rests_at:
            self._rests_at, self._read_at_rest_from = cell, inf if cell is None else now + _READ_AFTER_S

    def _on_state(self, state: State, now: float) -> None:
        self._first_heard_at = min(self._first_heard_at, now)
        if state.order_id.isdigit() and not self._has_factsheet and now < self._first_heard_at + _ECHO_S:
            return  # only its factsheet can show that such an id is this robot's
        if self._config.ignore_loads:
            state.loads = None
        self._positions.place_loads(state)
        state.needs_a_person = self._fatal_errors.need_a_person(state, self._supervisor.refused_at(now), now)
        was_away = self._state is None or self._polling.is_silent(now)
        if state.takes_orders and (was_away or not (self._state and self._state.takes_orders)):
            self._supervisor.begin_anew()
            self._lifts.begin_anew()
        if self._state is None:
            self._greetings.begin_anew()
        self._state = state
        self.unheard_why = Finding(VehicleFault.SILENT, _NO_STATE)
        self._polling.on_state(state, now)
        self._lifts.on_state(state, now)
        if self._supervisor.order:
            self._supervisor.order.on_state(state)
        for relay in self._supervisor.relays:
            relay.on_state(state, now)
        self._diagnosis.note_errors(state)
        self._diagnosis.note_shortfalls(set(self._writer.shortfalls()))
        self._located = None

    def _on_factsheet(self, sheet: Factsheet) -> None:
        self._has_factsheet = True
        if sheet != self._writer.sheet or self._writer.unreadable:
            self._writer.keep_to(sheet)
            self._obstacles = None
            self._supervisor.begin_anew()
            if (order := self._supervisor.order) and not order.is_taken:
                order.is_void = True

    def _find_obstacles(self) -> str:
        """What in the factsheet or the layout rules out any work."""
        floor, writer = self._chart.floor, self._writer
        chutes = [self._chart.stop_at(floor.cell_of(station)) for station in floor.eject_ids]
        relay = self._supervisor.relay
        obstacles = [*writer.obstacles(), *(unfitness(writer, relay.speeds, floor) if relay else ())]
        obstacles += self._positions.obstacles(writer.sheet)
        return "; ".join(obstacles or islice(writer.parameters.confusions(chutes), 1))

    def _locate(self, state: State) -> Cell | None:
        """The cell may be in an aisle that has been closed."""
        if self._located is None:
            order = self._supervisor.order
            has_worked = self._has_worked or bool(order) or not self._lifts.latest.startswith(UNKNOWN_LIFT)
            way_out = self._supervisor.way_out
            relay = way_out.relay if way_out and self._is_in_a_closed_aisle else self._supervisor.relay
            ahead = order.base if order else relay.cells if relay else ()
            self._located = (self._chart.locate(state, ahead, self._lifted_at, has_worked=has_worked),)
        return self._located[0]

    def _ask(self, aim: Aim, now: float) -> None:
        """The first request shows whether the vehicle echoes them."""
        state, polling, latest = self._state, self._polling, self._lifts.latest
        self._is_greeted |= self._has_factsheet and polling.echoes
        if not self._is_greeted and (state is None or state.is_automatic) and self._greetings.take(now):
            if not self._has_factsheet:
                self._writer.send_instant(Kind.FACTSHEET_REQUEST)
            if state and not polling.echoes:
                polling.ask(latest, now)
        is_plugging = state is not None and state.is_doing(Kind.START_CHARGING) and not state.charging
        is_working = is_plugging or (state is not None and state.is_busy) or self._lifts.wanted_from < inf
        polling.wanted_from = min(self._read_at_rest_from, self._lifts.wanted_from + _ROUNDING_S)
        awaits_news = is_working or isinstance(aim, Lift) or self._supervisor.awaits_an_answer(now)
        awaits_news |= any(relay.awaits_an_answer for relay in self._supervisor.relays)
        polling.step(state, latest, now, awaits_news=awaits_news)

    def _recall(self, state: State, now: float) -> None:
        may_yet_tell = now < self._first_heard_at + _ECHO_S and state.own(Kind.STATE_REQUEST)
        if not state.is_starting and (self._polling.echoes or not may_yet_tell):
            self._lifts.recall(state, now, echoes=self._polling.echoes)

    def _steer(
        self, aim: Aim, route: VehicleRoute, cell: Cell, state: State, now: float, *, is_released: bool
    ) -> tuple[Pose | None, Finding | None]:
        # A vehicle that is starting may not know its load yet, and that must not pass for a delivery.
        delivers = isinstance(aim, Lift) and aim.delivers
        presumed_empty = self._has_sensor and state.loads is None and not delivers
        state = replace(state, loads=()) if presumed_empty else state
        is_first, is_open = self._cell is None, self._chart.floor.reachable[cell]
        self._cell = cell if is_open else self._chart.way_out(cell)
        self._is_in_a_closed_aisle = not is_open or self._supervisor.is_leading_out
        self._lifted_at = (
            aim.cell if isinstance(aim, Lift) else self._lifted_at if cell == self._lifted_at else None
        )
        # A robot that chooses the route has to go on steering while another vehicle is in the way.
        halted = not state.takes_orders or (self._headway.is_blocked and not (route or is_released))
        if disorder := self._positions.disorder(state, aim):
            self._lifts.on_disorder()
            pose = self._unsettled(halted=True, stalled=True)
            why = f"{disorder}: take that off" + ", and check load_positions" * bool(
                self._config.load_positions
            )
            return pose and replace(pose, handled_elsewhere=True), Finding(VehicleFault.LOAD_SENSOR, why)
        self._lifts.note_place(aim, cell, state)
        verdict = self._lifts.verdict(aim, state, now)
        if finding := self._what_stops_all_work(verdict):
            if self._may_move:
                self._supervisor.stop(state, now)
            pose = self._unsettled(halted=True, stalled=True)
            # The lift may have moved another position's load, whose task has to learn that.
            shown = self._positions.sensed(state if verdict is Verdict.CONTRADICTED else None)
            is_stuck = self._lifts.is_stuck(aim)
            return pose and replace(pose, positions=shown, handled_elsewhere=is_stuck), finding
        pose = self._unsettled(halted=halted)
        assert pose is not None
        if verdict is not Verdict.CLEAR:
            if is_first and verdict is Verdict.WAIT:  # the deck's file is judged by the first pose
                self._cell = None
                return None, diagnosis.of_its_mode(state)
            has_names = self._config.unique_load_ids or self._config.load_id_is_barcode
            if verdict is Verdict.IN_DOUBT and has_names and isinstance(aim, Lift) and aim.delivers:
                pose = replace(pose, positions=self._positions.named_beside(aim, state))
            return replace(pose, restarted=verdict is Verdict.IN_DOUBT), diagnosis.of_its_mode(state)
        if not self._may_move:
            pose = self._with_its_load(replace(pose, cell=cell, done=not state.driving), aim, state, now)
        elif not self._is_in_a_closed_aisle:
            if is_released:
                done = self._supervisor.pass_on(aim, cell, state, now)
            else:
                done = self._supervisor.steer(aim, route, cell, state, now)
            pose = replace(pose, done=done, charge=self._charging.charge, docking=self._charging.docking)
            pose = replace(pose, halted=pose.halted or self._supervisor.waits_for_a_resume)
            pose = self._with_its_load(pose, aim, state, now, presumed_empty=presumed_empty)
            followed = self._supervisor.order if route[1:] else None
            sight = self._headway.sight(followed, state, self._polling.heard_at)
            pose = replace(pose, sight=sight, is_at_a_door=self._supervisor.is_at_a_door(state))
        elif self._fleet_is_paused or cell in self._paused:  # the way out of a closed aisle is no aim
            self._supervisor.stop(state, now)
        else:
            self._supervisor.lead_out(self._cell, cell, state, now)
        return pose, diagnosis.of_its_mode(state) or self._what_holds_it_up(state, now)

    def _unsettled(self, *, halted: bool, stalled: bool = False) -> Pose | None:
        if self._cell is None:
            return None
        stalled |= self._headway.is_stalled
        last_lift = (self._state and self._state.own_lift) or self._lifts.latest
        pose = Pose(self._cell, False, halted or stalled, self._charging.charge, last_lift=last_lift)
        chars = self._writer.sheet.protocol_limits.max_string_lens.load_id_len or BARCODE_CHARS
        return replace(
            pose,
            fumbled_lift=self._lifts.fumbled(self._state),
            positions=self._positions.sensed(None),
            stalled=stalled,
            unique_load_id=self._config.unique_load_ids,
            load_lag_s=SENSOR_LAG_S,
            barcode_chars=chars if self._config.load_id_is_barcode else 0,
        )

    def _with_its_load(
        self, pose: Pose, aim: Aim, state: State, now: float, *, presumed_empty: bool = False
    ) -> Pose:
        has_forgotten = state.own_kind is None and state.loads is None
        failed = (a.own_lift for a in state.own(Kind.DROP) if a.action_status == "FAILED")
        return replace(
            pose,
            loaded=None if state.loads is None else bool(state.loads),
            presumed_empty=presumed_empty,
            positions=self._positions.sensed(state, presumed_empty=presumed_empty),
            load_lag_s=SENSOR_LAG_S + now - self._polling.read_up_to,
            may_hide_a_load=state.loads is not None and self._lifts.may_hide_a_load,
            load_id="".join(sorted(load.load_id for load in state.loads or ())),
            drove_on=state.own_kind is Kind.DRIVE or (has_forgotten and UNKNOWN_LIFT not in pose.last_lift),
            handled_elsewhere=isinstance(aim, Lift) and self._was_handled_elsewhere(aim, pose.cell, state),
            finished_picks=tuple(a.own_lift for a in state.own(Kind.PICK) if a.action_status == "FINISHED"),
            failed_drop=next(failed, ""),
        )

    def _was_handled_elsewhere(self, lift: Lift, cell: Cell, state: State) -> bool:
        """A vehicle may leave the cell in the course of a lift, or be pushed clear after it."""
        if self._lifts.is_displaced(lift):
            return not state.has_a_load_on(lift.position)
        if cell == lift.cell or not self._lifts.is_done(lift, state):
            return False
        statuses = {one.action_status for one in state.own(Kind(lift.action)) if one.own_lift == lift.id}
        return not (
            statuses & {"RUNNING", "PAUSED"} or self._lifts.stage_of(lift) in (Stage.FINISHED, Stage.GONE)
        )

    def _what_stops_all_work(self, verdict: Verdict) -> Finding | None:
        if verdict is Verdict.CONTRADICTED:
            remedy = "look at its deck, and restart it. If it has no load sensor, set ignore_loads"
            if self._config.load_positions:
                remedy += ". If it has used another position, check load_positions"
            return Finding(
                VehicleFault.LOAD_SENSOR, f"its loads don't show the lift that it has ended: {remedy}"
            )
        if self._lifts.are_untold and verdict is Verdict.CLEAR:
            why = "nothing shows what came of its last lifts: look at its deck, and restart it"
            return Finding(VehicleFault.LIFTS_UNTOLD, why)
        if self._obstacles is None:
            self._obstacles = self._find_obstacles()
        return Finding(VehicleFault.FACTSHEET, self._obstacles) if self._obstacles else None

    def _what_holds_it_up(self, state: State, now: float) -> Finding | None:
        if self._supervisor.is_refused(now):
            shortfalls = "; ".join(self._writer.shortfalls())
            fault = VehicleFault.FACTSHEET if shortfalls else VehicleFault.REFUSES
            return Finding(fault, f"it takes no order, and {shortfalls or diagnosis.errors_of(state)}")
        if self._headway.is_stalled:
            return Finding(VehicleFault.NO_HEADWAY, "it has long got no nearer to its goal")
        if self._headway.is_blocked:
            return Finding(VehicleFault.BLOCKED, "something is in its protective field")
        if self._charging.docking is Docking.WAITING_FOR_CHARGER:
            return Finding(VehicleFault.NOT_CHARGING, diagnosis.errors_of(state))
        return None
