"""An induct station's `Belt` port, on a conveyor: a list of the parcels that were admitted and have not left.

The list is kept in a file of its own, apart from the station's disk, since replacing a disk moves no parcel.
If the conveyor has a scanner, a parcel counts as being there only while that sees it.

A vehicle's "not moved" is never believed, since a late signal or a lie could still put the parcel aboard. So
a loading that has been ordered stays with its vehicle until it is done, unless the conveyor can withdraw the
parcel (`withdrawal.py`).

A vehicle whose robot has died in a pick may finish it at any time, and with several berths it may then get
another's parcel. Until its robot says that it can't, or is removed, it is a *rival*, and that a parcel has
left the belt does not show which vehicle has it. If a later parcel has left that its own vehicle has not
shown, the rival may have that one. Otherwise the rival is *blameless*, and its load counts as its own parcel.

A file, unlike a belt, can come back old.
So a loading is held back until the station has had its ledger record the carrier. A ledger that has
no mirror may be as old as the file, and no file shows whether it had one. So without a scanner, a start
begins with a roll call of the vehicles.
"""

from collections.abc import Container, Mapping, Sequence
from hashlib import blake2b
from math import inf

from msgspec import Struct, msgpack
from msgspec.structs import replace

from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Disk, DiskError, Label, Link, NodeContext, Sight, Transfer
from skerry.transfer.belt_order import BeltOrder
from skerry.transfer.hardware import Conveyor, monitor_of
from skerry.transfer.interlock import (
    MARK,
    AskClear,
    Clear,
    DeferStop,
    Go,
    MayResume,
    Resume,
    never_defer,
    unseal,
)
from skerry.transfer.roll_call import RollCaller
from skerry.transfer.states import OrderState
from skerry.transfer.station_end import StationEnd
from skerry.transfer.verdict import Verdict

_REMEMBERED = 4096  # parcels handed over, and as many diverted, so that none is admitted again
_RIVALS = ""  # their key in the file, which no task has
_BLAMELESS = "#"  # the key of the blameless rival
_ASK_RIVALS_S = 1.0
_MISSES_MAX = 3  # a parcel that so many picks have left behind is not tried again
_NUMBERS_AHEAD = 4  # an old file may lack so many loadings of a parcel


class _Entry(Struct, frozen=True, array_like=True):
    label: Label
    handover: int = 0  # 0 while it is on the belt; then its place in the order in which parcels left
    robot: NodeId = NOBODY
    hold: bytes | None = None  # while it is in doubt
    serial: int = 0  # of its row; an earlier release noted none
    is_past: bool = False  # only its vehicle has told of this loading, in a roll call or a `Held`
    is_diverted: bool = False
    place: int = 0  # in the order in which parcels came onto the belt; an earlier release noted none
    backlog: int = 0  # of a diversion: how many of those before it the conveyor had yet to make
    is_absent: bool = False  # when a sensor last told
    unused: bytes = b""  # it keeps the later fields in their places
    was_blind: bool = False  # its sensor could not tell as this loading began
    # Of a loading that has ended, which a crash may keep from the ledger.
    evidence: ParcelEvidence = ParcelEvidence.NONE
    loading: int = 0  # the number of its loading in doubt, or else of its next


class InterlockedBelt:
    """Only a handover has to be on the disk before it happens. While the disk is full, all else is noted in
    memory: after a crash, the station would admit or divert the parcel again, or ask for the result again."""

    def __init__(
        self,
        context: NodeContext,
        conveyor: Conveyor,
        dock: Link,
        memory: Disk,
        defer_stop: DeferStop = never_defer,
    ) -> None:
        self._context = context
        self._conveyor = conveyor
        self._monitor = monitor_of(conveyor)
        self._profile = self._monitor.profile
        self._end = StationEnd(context, conveyor, dock, defer_stop)
        self._memory = memory
        stored = dict(memory.load())
        self._blameless = msgpack.decode(stored.pop(_BLAMELESS, msgpack.encode(())), type=set[NodeId])
        self._rivals = msgpack.decode(stored[_RIVALS], type=set[NodeId]) if _RIVALS in stored else set()
        self._rivals_asked_at, self._rivals_nonce = -inf, b""
        self._rival_waits_until = -inf  # for an answer, which a further loading would put off
        entries = [msgpack.decode(value, type=_Entry) for key, value in stored.items() if key != _RIVALS]
        entries.sort(key=lambda entry: (entry.handover, entry.serial))
        self._waiting = {entry.label.task: entry.label for entry in entries if not entry.handover}
        self._serials = {one.label.task: one.serial for one in entries if one.hold or not one.handover}
        places = {one.label.task: one.place for one in entries if one.label.task in self._serials}
        self._line = BeltOrder(context, conveyor, places, max((entry.place for entry in entries), default=0))
        self._gone = {one.label.task: one.robot for one in entries if one.handover and not one.is_diverted}
        self._diverted = dict.fromkeys(one.label.task for one in entries if one.is_diverted)
        self._stored_evidence = {one.label.task: one.evidence for one in entries if one.evidence}
        self._doubts = {entry.label.task: entry for entry in entries if entry.hold}
        for task in self._doubts:
            self._take_up(task)
        self._end.last_sights |= {one.label.task: Sight.ABSENT for one in entries if one.is_absent}
        self._numbers = {one.label.task: one.loading for one in entries if one.loading}
        self._unwritten: dict[str, bytes | None] = {}
        self._handovers = entries[-1].handover if entries else 0
        self._roll_call: RollCaller | None = None
        seen = conveyor.scan()
        self._has_scanner = seen is not None
        self._repeat_diversions(entries)
        for label in seen or ():  # an old file lacks some
            is_known = any(label.task in known for known in (self._gone, self._diverted, self._waiting))
            if not is_known and label.eject != NOBODY:
                self._waiting[label.task], self._serials[label.task] = label, 0
                self._line.admit(label.task)
        for task, entry in self._doubts.items():  # first, since its carrier may soon be at its chute
            conveyor.open(task, entry.robot, "")
        self._monitor.on_listed(sorted(self._waiting.values(), key=lambda one: self._line.places[one.task]))
        # A crash may have come between the conveyor's part and the file's, or the file may be old.
        self._may_be_open = dict.fromkeys(self._waiting)
        if not self._has_scanner and (self._waiting or self._doubts):
            self._roll_call = RollCaller(self._end, sorted(context.robots))

    def _repeat_diversions(self, entries: Sequence[_Entry]) -> None:
        """A crash may have come before the conveyor was told, or before the parcel reached the head."""
        diverted = [entry for entry in entries if entry.is_diverted]
        loaded = [one.place for one in entries if one.handover and not (one.is_diverted or one.hold)]
        last_loaded = max(loaded, default=0)
        behind = [entry for entry in diverted if entry.place > last_loaded]
        unsure = diverted and diverted[-1 - diverted[-1].backlog :]
        for entry in behind if self._context.equipment.is_fifo else unsure:
            self._line.take_off(entry.label.task, entry.place)

    def advance(self, now: float) -> None:
        self._end.now = now
        if self._rivals and now >= self._rivals_asked_at + _ASK_RIVALS_S:
            self._rivals_asked_at, self._rivals_nonce = now, self._end.nonce()
            for robot in sorted(self.rivals()):
                self._end.send(AskClear(self._rivals_nonce), robot)

    def on_signal(self, datagram: bytes, now: float) -> bool:
        if not datagram.startswith(MARK):
            return False
        self.advance(now)
        match unseal(datagram, self._context):
            case robot, MayResume() as question:
                self._on_may_resume(robot, question)
            case robot, Clear(self._rivals_nonce):
                self._note_rivals(self._rivals - {robot})
            case robot, signal:
                (self._roll_call or self._end).on_signal(robot, signal)
        return True

    def _on_may_resume(self, robot: NodeId, question: MayResume) -> None:
        """A file that lacks the parcel may be an empty one, which the ledger has yet to fill."""
        task, order = question.task, self._end.orders.get(question.task)
        is_ordered = self._gone.get(task) == robot and not (order and order.is_withdrawn)
        if is_ordered and order:
            order.end_rest(self._end.now)
            order.stirred_at = self._end.now
            if order.has_a_load:  # with a new nonce, no late `Begun` says that again
                order.has_a_load, order.go = False, replace(order.go, nonce=self._end.nonce())
        elif is_ordered and self._context.equipment.berths > 1:
            is_ordered = robot in self._blameless
            if is_ordered and self._doubts:  # those have yet to show who has their parcels
                self._rival_waits_until = self._end.now + _ASK_RIVALS_S
                return
        if any(task in known for known in (self._gone, self._diverted, self._waiting)):
            must_wait = order is not None and self.sight(task) is Sight.UNREAD
            self._end.send(Resume(question.nonce, is_ordered, order is None, must_wait), robot)

    def is_ready(self) -> bool:
        if self._roll_call and self._roll_call.is_over():
            self._catch_up(self._roll_call.used)
            self._roll_call = None
        return self._roll_call is None

    def _catch_up(self, used: Mapping[NodeId, tuple[bytes, ...]]) -> None:
        """Notes the picks that an old file lacks. A loading that it lists may have gone to another robot."""
        for label, listed in {**dict.fromkeys(self.scan(), NOBODY), **self.in_doubt()}.items():
            task = label.task
            numbers = range(self.number_of(task), self.number_of(task) + _NUMBERS_AHEAD)
            pickers = [
                one for one, holds in used.items() if any(self._name(task, one, n) in holds for n in numbers)
            ]
            if pickers and listed not in pickers:
                # Its task may have ended long ago, so it must not read `picked_up`. Under a hold that no
                # vehicle knows, the loading stays in doubt until the parcel reaches its chute.
                self._end.forget(task)
                self._order(label, pickers[0], self._end.nonce(), is_new=False, is_past=True)

    def close_all_but(self, tasks: Container[str]) -> None:
        for task in [one for one in self._may_be_open if one not in tasks]:
            self._close_if_left_open(task)

    def _close_if_left_open(self, task: str) -> None:
        if task in self._may_be_open:
            del self._may_be_open[task]
            self._conveyor.close(task)

    def admit(self, label: Label, serial: int = 0) -> None:
        if label.task in self._doubts or not (label.task in self._gone or label.task in self._diverted):
            self._conveyor.admit(label)
        self.relist(label, serial)

    def relist(self, label: Label, serial: int) -> None:
        if label.task in self._diverted:
            return
        known = self._serials.get(label.task, 0)
        serial = known or serial
        if (self._waiting.get(label.task), known) != (label, serial) and label.task not in self._gone:
            self._serials[label.task] = serial
            self._line.admit(label.task)
            self._write({label.task: msgpack.encode(self._on_the_belt(label))})
            self._waiting[label.task] = label
        elif (entry := self._doubts.get(label.task)) and entry.label != label:
            self._doubts[label.task] = replace(entry, label=label)
            self._follow(label.task)

    def serial_of(self, task: str) -> int | None:
        """A scanner that has yet to be read shows all that the file lists, however old that is."""
        serial = self._serials.get(task)
        return None if self._has_scanner and not serial else serial

    def divert(self, task: str) -> None:
        place, is_fifo = self._line.places.get(task, 0), self._context.equipment.is_fifo
        if self.still_has(task) or self._end.is_seen_waiting(task):
            self.call_off(task)
        self._close_if_left_open(task)
        if task in self._waiting:
            self._note_diversion(task)
            self._line.take_off(task, place)
            self._context.recorder.event("parcel_diverted", task=task, remedy="take it off the belt")
            return
        if task in self._doubts:
            self._end.forget(task)
            self._note_blameless(set())
            self._end_doubt(task, NOBODY)
        if is_fifo and task not in self._diverted:  # it may stand at the head, and stop all others
            self._line.take_off(task, place)

    def divert_if_missed(self, task: str) -> None:
        """A conveyor does nothing to a parcel that has left. A head scanner would show one that has not, and
        a blind stand waits for proof."""
        is_unscanned = self._context.equipment.is_fifo and self._conveyor.scan_head() is None
        if is_unscanned and not (self.goes_by_order() or task in self._line.places):
            self._line.take_off(task, 0)

    def head(self) -> Label | None:
        in_doubt = (entry.label for entry in self._doubts.values() if not entry.is_past)
        return self._line.head((*in_doubt, *self._waiting.values()), self._diverted)

    def _note_diversion(self, task: str) -> None:
        forgotten = [next(iter(self._diverted))] if len(self._diverted) >= _REMEMBERED else []
        self._handovers += 1
        place = self._line.places.pop(task)
        label = self._waiting.pop(task)
        entry = _Entry(label, self._handovers, is_diverted=True, place=place, backlog=self._monitor.backlog())
        self._write({task: msgpack.encode(entry), **dict.fromkeys(forgotten)})
        self._diverted[task] = None
        self._on_left(task)
        for old in forgotten:
            del self._diverted[old]

    def awaits_diversion(self, task: str) -> bool:
        return self._line.is_to_take_off(task)

    def has_diverted(self, task: str) -> bool:
        return task in self._diverted

    def scan(self) -> Sequence[Label]:
        if not self._has_scanner:
            return list(self._waiting.values())
        seen = {label.task for label in self._conveyor.scan() or ()}
        return [label for task, label in self._waiting.items() if task in seen]

    def has_a_scanner(self) -> bool:
        return self._has_scanner

    def scanned(self) -> set[str]:
        unscanned = self._monitor.unscanned()  # first, since a reading may come at any moment
        return {label.task for label in self.scan()} - unscanned if self._has_scanner else set()

    def unlisted(self) -> set[str]:
        seen = {label.task for label in self._conveyor.scan() or ()}
        return seen.difference(self._gone, self._diverted, self._waiting, self._doubts)

    def has_handed_over(self, task: str) -> bool:
        return task in self._gone

    def had_forgotten(self, task: str) -> bool:
        return task in self._doubts and self._doubts[task].is_past

    def in_doubt(self) -> Mapping[Label, NodeId]:
        return {entry.label: entry.robot for entry in self._doubts.values()}

    def hand_over(self, task: str, robot: NodeId, token: str, number: int = 0) -> bool:
        if self._unwritten and not self._write({}):  # or a vehicle and the conveyor would get ready in vain
            return False
        if self._end.now < self._rival_waits_until:
            return False
        label, name = self._waiting.get(task), self._name(task, robot, number)
        if label is None or not ((held := self._end.hold(task, robot, name=name)) and (hold := held.hold)):
            return False
        if not self._conveyor.is_clear():  # another loading may have begun since this vehicle was asked
            return False
        if label not in self.scan():  # somebody has taken it off the belt
            return False
        if self._context.equipment.is_fifo and not ((head := self.head()) and head.task == task):
            return False
        # A vehicle that has picked this parcel before gives a hold of another name, which starts no lift.
        is_past, self._numbers[task] = hold != name, number
        self._may_be_open.pop(task, None)
        self._conveyor.open(task, robot, token)
        if not self._order(label, robot, hold, is_new=not is_past, is_past=is_past):
            self._conveyor.close(task)
            return False
        self._end.take_berth()
        self._note_rivals(self._rivals - {robot})
        self._follow(task)
        return True

    def _follow(self, task: str) -> None:
        entry = self._doubts[task]
        has_a_rival = self.has_a_sensor() and bool(self.rivals() - {entry.robot})
        go = Go(
            self._end.nonce(),
            entry.hold or b"",
            entry.label,
            task,
            may_withdraw=self._profile.takes_back or self._context.equipment.is_fifo,
            has_a_rival=has_a_rival,
            goes_by_order=self.goes_by_order(),
            loading=entry.loading,
        )
        self._end.follow(entry.robot, go)

    def _name(self, task: str, robot: NodeId, number: int) -> bytes:
        """Of a loading's hold. A vehicle makes no lift twice under one name."""
        key, salt = self._context.keyring.own_key(), number.to_bytes(8)
        return blake2b(robot.to_bytes(2) + task.encode(), key=key, salt=salt, digest_size=8).digest()

    def number_of(self, task: str) -> int:
        return self._numbers.get(task, 0)

    def goes_by_order(self) -> bool:
        is_blind = self._context.equipment.is_fifo and not (self.has_a_sensor() and self._profile.diverts)
        return is_blind and self._conveyor.scan_head() is None

    def _take_up(self, task: str) -> None:
        """An earlier incarnation may have seen the parcel, so a sensor that can't tell now is not blind."""
        self._follow(task)
        if self._doubts[task].was_blind:
            self._end.orders[task].was_blind = True
        elif self.has_a_sensor():
            self._end.last_sights.setdefault(task, Sight.UNPASSED)

    def beware_of(self, robot: NodeId) -> None:
        if self._context.equipment.berths > 1:
            self._note_rivals(self.rivals() | {robot})

    def rivals(self) -> set[NodeId]:
        return {one for one in self._rivals if one in self._context.robots}

    def _note_rivals(self, rivals: set[NodeId]) -> None:
        if rivals != self._rivals:
            self._rivals = rivals
            self._write({_RIVALS: msgpack.encode(sorted(rivals))})

    def _note_blameless(self, robots: set[NodeId]) -> None:
        if robots != self._blameless:
            self._blameless = robots
            self._write({_BLAMELESS: msgpack.encode(sorted(robots))})

    def awaits_answer(self, robot: NodeId) -> bool:
        return self._end.awaits_answer(robot)

    def asks_again_at(self, robot: NodeId) -> float:
        return self._end.asks_again_at(robot)

    def lateness_s(self) -> float:
        return self._end.lateness_s

    def sight(self, task: str) -> Sight:
        sight = self._end.sight(task)
        self._note_sight(task, was_blind=sight is Sight.BLIND)
        return sight

    def _note_sight(self, task: str, *, was_blind: bool) -> None:
        if entry := self._doubts.get(task):
            was_blind = entry.was_blind or (was_blind and self.has_a_sensor())
            if (seen := replace(entry, is_absent=self._is_absent(task), was_blind=was_blind)) != entry:
                self._doubts[task] = seen
                self._write({task: msgpack.encode(seen)})

    def _is_absent(self, task: str) -> bool:
        return self._end.last_sights.get(task, Sight.BLIND).lacks_the_parcel

    def has_a_sensor(self) -> bool:
        return self._profile.has_a_sensor

    def evidence(self, task: str) -> ParcelEvidence:
        return self._stored_evidence.get(task) or self._end.evidence(task)

    def began_a_trip(self, task: str) -> bool:
        return self._end.began_a_trip == task

    def is_unseen(self, task: str) -> bool:
        return task in self._end.orders and self._end.is_unseen(task)

    def confirm(self, task: str) -> bool:
        return self._end.confirm(task)

    def call_off(self, task: str) -> None:
        if self._blameless and self.sight(task) not in (Sight.WAITING, Sight.ABSENT):
            self._note_blameless(set())
        label = self._waiting[task] = self._doubts.pop(task).label
        del self._gone[task]
        if task not in self._may_be_open:  # or the ledger may be about to resume it
            self._conveyor.close(task)
        self._end.forget(task)
        self._write({task: msgpack.encode(self._on_the_belt(label))})

    def can_withdraw(self, task: str) -> bool:
        """If the vehicle shows a load, one of the two sensors is wrong, or that load is another parcel."""
        if (order := self._end.orders.get(task)) is None or self.had_forgotten(task):
            return False
        is_last_try = order.go.goes_by_order or order.go.loading + 1 >= _MISSES_MAX
        is_over = order.is_given_up or (is_last_try and order.state is OrderState.MOVED)
        return order.may_withdraw and not (is_over or ParcelEvidence.SEEN in order.evidence)

    def withdraw(self, task: str) -> bool:
        if not self.can_withdraw(task):
            return False
        order = self._end.orders[task]
        if not order.is_withdrawn and self._end.is_abandoned(order) and self.still_has(task):
            order.is_withdrawn = True
            self._monitor.withdraw(task)
        if not order.is_withdrawn or self.sight(task) is Sight.UNREAD:
            return False
        if self._end.is_abandoned(order) and self.still_has(task):
            if order.state is not OrderState.MOVED:
                self.beware_of(order.robot)
            self._numbers[task] = order.go.loading + 1
            return True
        order.is_withdrawn = order.may_withdraw = False  # it may have been picked at the last moment
        self._conveyor.open(task, order.robot, "")
        return False

    def needs_a_person(self, task: str) -> bool:
        order = self._end.orders.get(task)
        if not (order and order.has_missed and order.was_unread and self.can_withdraw(task)):
            return False
        return order.is_seen_by_a_person or self.sight(task) is Sight.UNPASSED

    def on_seen_by_a_person(self, task: str) -> None:
        self._end.orders[task].is_seen_by_a_person = True

    def hold_of(self, task: str) -> bytes:
        return (entry.hold if (entry := self._doubts.get(task)) else None) or b""

    def resume(self, task: str, robot: NodeId, hold: bytes = b"", number: int = 0) -> bool:
        if label := self._waiting.get(task):
            self._may_be_open.pop(task, None)
            self._numbers[task] = number
            self._order(label, robot, hold or self._name(task, robot, number), is_new=False)
            self._conveyor.open(task, robot, "")
            self._take_up(task)
            if self._conveyor.has_passed(task) is None:  # no record shows that it was ever seen to wait
                self._note_sight(task, was_blind=True)
                self._end.orders[task].was_blind = True
        return label is not None

    def _order(
        self, label: Label, robot: NodeId, hold: bytes, *, is_new: bool, is_past: bool = False
    ) -> bool:
        """Writes a loading down as in doubt. False if it is a new one, and the disk fails."""
        task = label.task
        oldest = next((old for old in self._gone if old not in self._doubts), "")
        forgotten = [oldest] if len(self._gone) >= _REMEMBERED else []
        entry = replace(
            self._on_the_belt(label), handover=self._handovers + 1, robot=robot, hold=hold, is_past=is_past
        )
        if not self._write({task: msgpack.encode(entry), **dict.fromkeys(forgotten)}) and is_new:
            # A failed commit may have been written.
            self._unwritten[task] = msgpack.encode(self._on_the_belt(label))
            return False
        self._handovers += 1
        self._gone[task], self._doubts[task] = robot, entry
        self._waiting.pop(task, None)
        for old in forgotten:
            del self._gone[old]
        return True

    def may_call_back(self, task: str, on: bool) -> None:
        if order := self._end.orders.get(task):  # one that a roll call has told of has none
            order.calls_back = on

    def still_has(self, task: str) -> bool:
        return self._end.verdict(task) is Verdict.NOT_MOVED

    def may_be_picked_in_vain(self, task: str) -> bool:
        order = self._end.orders.get(task)
        return order is not None and order.state is not OrderState.MOVED and self._profile.takes_back

    def fault(self) -> str:
        return self._end.fault()

    def lift_goes_well(self, task: str) -> bool:
        return self._end.rests(task, self.sight)

    def quiet_until(self, task: str) -> float:
        return self._end.quiet_until(task)

    def result(self, task: str) -> Transfer:
        order = self._end.orders.get(task)
        # A station may learn that its belt is a blind stand only after it has taken this loading up.
        if order and not order.go.goes_by_order and self.goes_by_order():
            order.go = replace(order.go, goes_by_order=True, may_withdraw=True)
        if (result := self._end.result(task)) is Transfer.MOVED:
            if order and ParcelEvidence.SEEN not in order.evidence:
                if is_unheard := order.go.may_withdraw and order.state is not OrderState.MOVED:
                    self.beware_of(order.robot)  # somebody else may have taken its parcel
                self._note_blameless({order.robot} & self._rivals if is_unheard else set())
            self._end_doubt(task, self._gone[task], self.evidence(task))
        return result

    def _end_doubt(self, task: str, picker: NodeId, evidence: ParcelEvidence = ParcelEvidence.NONE) -> None:
        self._gone[task] = picker
        self._on_left(task)
        self._conveyor.close(task)
        entry = self._doubts.pop(task)
        gone = _Entry(
            entry.label, entry.handover, picker, place=self._line.places.pop(task), evidence=evidence
        )
        self._write({task: msgpack.encode(gone)})

    def _on_left(self, task: str) -> None:
        del self._serials[task]
        self._end.last_sights.pop(task, None)
        self._numbers.pop(task, None)

    def _on_the_belt(self, label: Label) -> _Entry:
        serial, place = self._serials[label.task], self._line.places[label.task]
        is_absent, number = self._is_absent(label.task), self.number_of(label.task)
        return _Entry(label, serial=serial, place=place, is_absent=is_absent, loading=number)

    def _write(self, changes: Mapping[str, bytes | None]) -> bool:
        was_failing = bool(self._unwritten)
        self._unwritten.update(changes)
        try:
            self._memory.commit(self._unwritten)
        except DiskError as error:
            if not was_failing:
                remedy = "free or replace the disk: no parcel is loaded until then"
                self._context.recorder.event("belt_not_written", why=str(error), remedy=remedy)
            return False
        self._unwritten = {}
        return True
