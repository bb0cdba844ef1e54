"""The robot's node: where to drive, and what to say at a dock.

It holds almost no state. The deck says what is to be done: with a parcel on it the robot goes to the eject
station on the label, and with none it goes where its bidder says. So a robot that restarts with an empty
disk simply carries on. `_act` looks at the latest vehicle report and does what is missing; it runs after
each report or dock message, when the bidder's goal changes, and on one timer. Radio frames bypass it.
"""

from collections.abc import Sequence
from math import inf

from msgspec import Struct

from skerry import dock as said
from skerry.dock import REPEAT_S, open_dock
from skerry.hub.floor import Cell
from skerry.hub.names import Kind, NodeId, kind_of
from skerry.hub.ports import Disk, Docking, Label, Line, Setting, Vehicle, VehicleState
from skerry.hub.strategy import Bidder, Outlook
from skerry.hub.telemetry import REPORT_EVERY_S
from skerry.robot.pocket import Pocket
from skerry.robot.stay import SILENT_S, Stay
from skerry.robot.telemetry import Reporter
from skerry.robot.witness import Witness
from skerry.robot.yielding import Yielding

_STATIONS_REMEMBERED = 16
_REORDER_S = 0.5
_OUTWAITING = 1.5
_RESERVE = 0.03  # of a battery, for the line at the berth and the line at a charger


class RobotRules(Struct, kw_only=True, forbid_unknown_fields=True):
    eject_patience_s: float = 270.0
    """How long it waits at an eject station that doesn't answer, before it uses the reject lane."""


class Robot:
    def __init__(
        self,
        setting: Setting,
        bidder: Bidder,
        vehicle: Vehicle,
        dock: Line,
        disk: Disk,
        rules: RobotRules | None = None,
    ) -> None:
        self._setting = setting
        self._membership = setting.membership
        self._read_setting()
        self._yielding = Yielding(setting.floor)
        self._recorder = setting.recorder
        self._bidder = bidder
        self._vehicle = vehicle
        self._dock = open_dock(setting, dock, _STATIONS_REMEMBERED)
        self._pocket = Pocket(disk, setting.recorder)
        self._rules = rules or RobotRules()
        self._witness = Witness(
            self._floor, self._recorder, self._dock, self._pocket, self._rules.eject_patience_s
        )
        self._state: VehicleState | None = None
        self._goal: NodeId | None = None  # the bidder's, when last looked at
        self._charger: Cell | None = None  # likewise
        self._due = inf
        self._order: tuple[Cell, float] | None = None  # the last drive order, and when it was given
        self._stay: Stay | None = None
        self._handled_at = -inf  # when the current loading or unloading will be over
        self._say_halted_at = -inf
        self._reporter = Reporter(setting, self._dock.life)
        self._report_at = -inf

    def _read_setting(self) -> None:
        setting = self._setting
        self._floor = setting.floor
        self._travel = setting.travel
        self._handling_s = setting.handling_s
        self._battery = setting.equipment.battery
        self._swaps = setting.equipment.swap_s > 0

    def _on_plan(self, now: float) -> None:
        """Its stay, and so its patience with a station that doesn't answer, goes on while that exists."""
        if self._floor is not self._setting.floor:
            self._yielding = Yielding(self._setting.floor)
        self._read_setting()
        if self._stay and not self._floor.has(self._stay.station):
            self._stay = None
        self._dock.on_plan()
        self._witness.on_plan(self._floor, self._rules.eject_patience_s)
        self._bidder.on_plan(now)
        self._tell_outlook(now)
        self._due = now

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        if self._membership:
            frames = self._membership.step(now, frames)
            if self._membership.adopt(self._state.cell if self._state else None):
                self._on_plan(now)
        if now >= self._report_at:
            self._report_at = now + REPORT_EVERY_S
            if status := self._status(now):
                self._bidder.report(status, now)
        wake = min(self._bidder.step(now, frames), self._report_at)
        if now < self._due and self._bidder.goal == self._goal and self._bidder.charger == self._charger:
            return wake if wake < self._due else self._due
        self._goal, self._charger = self._bidder.goal, self._bidder.charger
        self._due, self._dock.now = inf, now
        if self._state is not None and self._act(self._state, now):
            wake = min(self._bidder.step(now, ()), self._report_at)
            if self._bidder.goal != self._goal or self._bidder.charger != self._charger:
                return now
        return min(wake, self._due)

    def on_vehicle(self, state: VehicleState, now: float) -> None:
        before, self._state = self._state, state
        if state.handling and not (before and before.handling):
            self._handled_at = now + self._handling_s
        if before is None and state.deck:
            self._recorder.count("robot_started_loaded")
        self._witness.on_vehicle(before, state, now)
        self._tell_outlook(now)
        self._due = now

    def on_dock(self, message: bytes, now: float) -> None:
        received = self._dock.receive(message, now)
        if received is None and self._stay and self._stay.task is not None:
            self._stay.hurry(now)
            self._due = now
        if received is None or kind_of(received.sender) is Kind.ROBOT:
            return
        stay = self._stay if self._stay and self._stay.station == received.sender else None
        match received.message:
            case said.Welcome() as welcome:
                self._welcomed(welcome, stay, now)
            case said.Grant(task, token):
                self._pocket.keep_token(task, token)
            case said.Hold(task, visit) if stay and stay.task == task:
                was_silent = stay.silent_s >= SILENT_S
                stay.held_by(received.life, now)
                if visit != stay.visit and self._state and self._state.deck:
                    stay.visit = visit
                    self._dock.send(stay.station, self._arrival(stay, self._state.deck, outlasted=0))
                if was_silent:
                    self._tell_outlook(now)
            case said.TurnedAway(task) if stay and stay.task == task:
                stay.turn_away(now)
            case said.Noted(task):
                self._witness.on_noted(task)
            case said.Filed(task):
                self._witness.on_filed(task)
        self._due = now

    def on_wire(self, message: bytes, now: float) -> None:
        """No robot is on the wire."""

    def drain(self, on: bool, now: float) -> None:
        """Out of service: it finishes the parcel that it has and takes no other. Survives a restart."""
        self._pocket.set_drained(on)
        self._tell_outlook(now)
        self._due = now

    @property
    def drained(self) -> bool:
        return self._pocket.drained

    def _act(self, state: VehicleState, now: float) -> bool:
        """Does what is due and sets the timer. True if the bidder was called, and so needs a step."""
        if self._witness.release(now) and not state.handling:
            self._tell_outlook(now)  # it has been unavailable; the timer brings the bidder's next step
            self._due = now
        station = self._destination(state)
        stays = state.charge > 0 and self._steer(state, station, now)
        linked = state.goal is None and state.docking is not Docking.WAITING_FOR_BERTH
        here = self._station_at(state.cell) if linked else None
        if state.halted:
            self._say_halted(state, now)
        if self._witness.has_word:
            hearer = self._station_at(state.cell) if state.handling else here
            self._due = min(self._due, self._witness.speak(hearer, now))
        if state.deck and state.handling and self._pocket.token(state.deck.task) == "":
            self._ask_token(state.deck, now)
        wanted = stays and not state.handling
        if here is None or not wanted or (state.deck is None and kind_of(here) is not Kind.INDUCT):
            self._leave(state)
            return False
        task = state.deck.task if state.deck else None
        if not self._stay or (self._stay.station, self._stay.task) != (here, task):
            self._stay = Stay(here, task, now)
        elif self._stay.interrupted:  # it must find the station silent once more before it gives up
            patience_s = self._patience_s(self._stay)
            self._stay.resume(now, min(patience_s / 4, patience_s - SILENT_S - self._stay.silent_s))
        stay, spoke = self._stay, now >= self._stay.due
        if spoke and state.deck:
            self._wait_to_unload(stay, state.deck, now)
        elif spoke:
            self._wait_to_load(stay, state, now)
        self._due = min(self._due, stay.due)
        return spoke

    def _destination(self, state: VehicleState) -> NodeId | None:
        if state.deck:
            return self._drop_off(state.deck)
        if self._witness.staying_for:
            return self._witness.staying_for.eject
        if self._charger is not None:
            return None
        if self._pocket.drained:  # it parks where it can hear that it is wanted again
            return Kind.INDUCT + int(self._floor.to_inducts[state.cell].argmin())
        return self._goal

    def _steer(self, state: VehicleState, station: NodeId | None, now: float) -> bool:
        """Gives the vehicle its order. True if the robot means to stay on the cell where it is."""
        target = self._charger if station is None else self._floor.cell_of(station)
        parking = self._pocket.drained and station is not None and kind_of(station) is Kind.INDUCT
        if (aside := self._yielding.steer(state, target, now, parking=parking)) is not None:
            target = aside
        self._due = min(self._due, self._yielding.due)
        if target is not None:
            self._drive(state, target, now)
        elif self._order is not None:
            self._order = None
            self._vehicle.drive(state.cell)
        return aside is None and target in (state.cell, None)

    def _drop_off(self, label: Label) -> NodeId:
        """Where a parcel is to go. If this robot's plan lacks its eject station, another will either give
        the robot a newer plan, or send the parcel to its reject lane."""
        return label.eject if self._floor.has(label.eject) else self._floor.eject_ids[0]

    def _drive(self, state: VehicleState, cell: Cell, now: float) -> None:
        """Orders until the vehicle's reports agree, since a pause clears its goal."""
        ordered, at = self._order or (cell, -inf)
        if ordered == cell and (state.cell if state.goal is None else state.goal) == cell:
            return
        if ordered != cell or now >= at + _REORDER_S:
            self._order, at = (cell, now), now
            self._vehicle.drive(cell)
        self._due = min(self._due, at + _REORDER_S)

    def _station_at(self, cell: Cell) -> NodeId | None:
        if self._stay and self._floor.cell_of(self._stay.station) == cell:
            return self._stay.station
        return self._floor.station_at(cell)

    def _leave(self, state: VehicleState) -> None:
        if self._stay and self._stay.task is None and state.deck is None:
            self._dock.send(self._stay.station, said.Leaving())
        if self._swaps and self._stay and state.deck and self._stay.task == state.deck.task:
            self._stay.interrupted = True
        else:
            self._stay = None

    def _wait_to_load(self, stay: Stay, state: VehicleState, now: float) -> None:
        if stay.silent_s >= SILENT_S and not self._pocket.drained:
            self._recorder.count("robot_silent_dock")
            self._bidder.on_silent_dock(stay.station, now)
            stay.answered()
        # A drained robot goes on asking, with no speed, so that it hears when it is put back.
        speed_m_s = 0.0 if self._pocket.drained else state.speed_m_s
        self._dock.send(
            stay.station, said.Ready(speed_m_s, self._bidder.note(now), state.halted, self._status(now))
        )
        stay.spoke(now)

    def _patience_s(self, stay: Stay) -> float:
        # A station that answered may have been cleared to unload it, and the parcel on the deck is the best
        # proof that it didn't. So the robot tries to outwait the ledger.
        return self._rules.eject_patience_s * (_OUTWAITING if stay.was_answered else 1)

    def _wait_to_unload(self, stay: Stay, label: Label, now: float) -> None:
        if stay.turned_away or stay.silent_s >= self._patience_s(stay):
            if self._witness.ordered_reject != label:
                self._recorder.count("robot_turned_away" if stay.turned_away else "robot_gave_up_waiting")
            self._witness.ordered_reject = label
            self._vehicle.reject(label.task)
        else:
            self._dock.send(stay.station, self._arrival(stay, label, stay.outlasted))
        stay.spoke(now)
        if SILENT_S <= stay.silent_s <= SILENT_S + REPEAT_S:
            self._tell_outlook(now)

    def _arrival(self, stay: Stay, label: Label, outlasted: int) -> said.Arrived:
        token, status = self._pocket.token(label.task), self._status(self._dock.now)
        return said.Arrived(label, token, outlasted, stay.visit, status, self._battery_is_low())

    def _battery_is_low(self) -> bool:
        """Whether little more is left than it takes to plug in at the nearest charger."""
        if self._battery is None or (state := self._state) is None:
            return False
        drive_s = min(self._travel.to_chargers_s(state.cell, state.speed_m_s).tolist(), default=0.0)
        return state.charge <= self._battery.used(drive_s, self._battery.plug_s) + _RESERVE

    def _status(self, now: float) -> bytes:
        return b"" if self._state is None else self._reporter.packed(self._state, self.drained, now)

    def _ask_token(self, label: Label, now: float) -> None:
        """The grant is normally here within moments of the parcel. It is asked for again half way."""
        ask_at = self._handled_at - self._handling_s / 2
        if now < ask_at:
            self._due = min(self._due, ask_at)
        elif self._state and self._floor.station_at(self._state.cell) == label.induct:
            self._dock.send(label.induct, said.AskToken(label.task))

    def _say_halted(self, state: VehicleState, now: float) -> None:
        if (station := self._station_at(state.cell)) is not None:
            if now >= self._say_halted_at:
                self._say_halted_at = now + REPEAT_S
                self._dock.send(station, said.Halted())
            self._due = min(self._due, self._say_halted_at)

    def _welcomed(self, welcome: said.Welcome, stay: Stay | None, now: float) -> None:
        if welcome.note:
            self._bidder.on_note(welcome.note, now)
        if stay and welcome.open:
            stay.answered()
        if self._pocket.heed(welcome.notice, welcome.drained):
            self._tell_outlook(now)

    def _tell_outlook(self, now: float) -> None:
        if (state := self._state) is None:
            return
        free_cell, free_in_s = state.cell, 0.0
        if state.deck:
            free_cell = self._floor.cell_of(self._drop_off(state.deck))
            if state.goal == free_cell or state.cell == free_cell or not self._floor.has(state.deck.induct):
                to_go_s = state.to_go_m / state.speed_m_s if state.to_go_s is None else state.to_go_s
            else:  # the vehicle has no route yet
                to_go_s = self._travel.induct_s(free_cell, state.deck.induct, state.speed_m_s)
            free_in_s = max(0.0, self._handled_at - now) + to_go_s + self._handling_s
        stuck = state.deck is not None and self._stay is not None and self._stay.silent_s >= SILENT_S
        stuck = stuck or (self._witness.staying_for is not None and not state.handling)
        available = not (stuck or self._pocket.drained) and state.charge > 0
        outlook = Outlook(
            state.cell,
            state.speed_m_s,
            free_cell,
            free_in_s,
            state.halted,
            available,
            state.charge,
            state.docking,
            None if state.goal is None or state.to_go_s is None else (state.goal, state.to_go_s),
        )
        self._bidder.on_outlook(outlook, now)
