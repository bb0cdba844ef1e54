"""The robots at an eject station's dock, and for each an unload permit, an unloading and a receipt.

The ledger lists a request before it can answer it. So a request that stays unanswered is *withdrawn*: the
station records that it will never use that permit, and asks for another once the answer has come.
It does the same when the ledger recalls a permit, when its gate stays shut, and when its chute becomes
blocked. While that is blocked it asks only where each robot is to go, and sends the robot there, or away to
wait.
"""

from collections.abc import Callable
from dataclasses import dataclass
from math import inf

from skerry.eject.berth_queue import BerthQueue
from skerry.eject.chute_state import ChuteCondition
from skerry.eject.receipt_store import ReceiptStore
from skerry.eject.visit import LAST_RETRY_S, LATELY_S, Visit
from skerry.floors import guard
from skerry.ledger.placement import EVERYWHERE
from skerry.model.evidence import ParcelEvidence
from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry.model.permits import UnloadPermits
from skerry.model.ports import LIFT_PATIENCE_S, Chute, Label, NodeContext, Transfer, next_poll_s
from skerry.net import dock as said
from skerry.net.dock import PRESENT_S
from skerry.net.wire import messages as wired

_QUEUE_MAX = 4096
_DOUBTS_MAX = 256
_RECALLS_KEPT = 16
_ASK_AHEAD_S = 0.05  # the unload permit is here when the dock comes free
_TURN_S = 0.3  # a robot that can't be served holds up those behind it for this long
_SHUT_S = 1.0  # a permit is kept no longer at a gate that is not clear, since a crash would leave it in doubt
_SHUT_RETRY_S = 5.0  # the ledger may have another chute for the parcel by then
_ASKS_FOR_A_LOW_BATTERY = 6  # they take 3.5 s, which is within a robot's turn in the berth
_KEPT_WAITING_S = 900.0  # no ledger tells of a doubt whose task had already ended
_AWAY_MAX_S = 1800.0
_DIRECTIONS_S = 3.0  # with none by then, a blocked chute tells the robot to wait, which frees the berth
_RELEASE_S = 0.7  # releases are repeated for so long before a stop, since one may be lost or challenged
_UNREAD_S = 10.0  # a sensor that has not judged a drop by then can't be read
_BACK_WITHIN_S = 60.0  # a robot that was told to wait counts as waiting for so long


@dataclass(slots=True)
class _Doubt:
    robot: NodeId
    number: int  # of the visit whose permit it uses
    usual_until: float  # a drop that goes well is over by then
    needs_the_sensor: bool  # its vehicle's word does not count
    told: bool = False  # the ledger has heard of the doubt, and ends the task
    has_failed: bool = False  # its vehicle has given the drop up

    def may_be_tried(self, now: float) -> bool:
        """Its vehicle may still be in the berth."""
        return now < self.usual_until + LIFT_PATIENCE_S


class Unloading:
    """`tell_replicas` takes a label, a message for its ledger, and how often that has been sent before."""

    def __init__(
        self,
        context: NodeContext,
        chute: Chute,
        condition: ChuteCondition,
        dock: said.Dock,
        receipts: ReceiptStore,
        berth_queue: BerthQueue,
        tell_replicas: Callable[[Label, wired.Message, int], None],
    ) -> None:
        self._context = context
        self._recorder = context.recorder
        self._chute = chute
        self._condition = condition
        self._dock = dock
        self._receipts = receipts
        self._berth_queue = berth_queue
        self._tell_replicas = tell_replicas
        self.visits: dict[NodeId, Visit] = {}  # in the order of arrival
        self.doubts: dict[Label, _Doubt] = {}  # unloadings that were ordered, and have no result yet
        self._lapsed: dict[NodeId, Visit] = {}  # of robots that have lately fallen silent, or are due back
        self.requests = 0  # the number of this incarnation's latest
        self._free_at = -inf
        self._closed_at = inf

    def step(self, now: float) -> float:
        return min(self._serve(now), self._settle(now))

    def close(self, now: float) -> bool:
        self._closed_at = min(self._closed_at, now)
        for robot in sorted(self.visits, key=lambda robot: self.visits[robot].number):
            self.end_visit(robot, now)
        for label in (unused := self._receipts.with_unused_permits()):
            self._tell_replicas(label, self.released(label), EVERYWHERE)
        if unused and now < self._closed_at + _RELEASE_S:
            return False
        return not any(self.is_unloading(label, now) for label in self.doubts)

    def on_arrived(self, robot: NodeId, arrived: said.Arrived, now: float) -> None:
        if self._closed_at < inf:
            return
        if visit := self._arrived(robot, arrived.label, arrived.token, now, arrived.visit):
            if arrived.visit == visit.number:
                visit.echoed = True
                self._condition.faults.on_answered(now)
            visit.battery_low, visit.avoid = arrived.battery_low, arrived.avoid
            if ParcelEvidence.MISTAKEN in arrived.evidence & ~visit.evidence and visit.backoff.tries:
                self._ask_anew(visit, now)  # the ledger has to hear of that
            visit.evidence = arrived.evidence & ParcelEvidence.OF_A_VEHICLE
            visit.may_charge, visit.bound_for = arrived.may_charge, arrived.bound_for
            visit.loading = arrived.loading
            visit.away_s = min(max(0.0, arrived.away_s), _AWAY_MAX_S)
        elif not arrived.battery_low:
            self._keep_waiting(robot, arrived.label, now)

    def on_answer(self, answer: wired.UnloadPermit | wired.SendOn, now: float) -> None:
        """To a request of this incarnation."""
        is_refusal = isinstance(answer, wired.UnloadPermit) and not answer.granted
        robots = (
            robot
            for robot, visit in self.visits.items()
            if answer.number == visit.number or (is_refusal and answer.number in visit.recalled)
        )
        if (robot := next(robots, None)) is None:
            return
        visit = self.visits[robot]
        if isinstance(answer, wired.SendOn):
            way = said.Directions(visit.label.task, answer.chute, True, visit.is_blocked, answer.must_wait)
            self._send_on(robot, way, now)
        elif not answer.granted:
            self._turn_away(robot, visit.label, "voided_token" if answer.void else "uncleared_parcel", now)
        elif self._condition.knows_drain and not visit.is_blocked:
            self._on_granted(visit, now)

    def give_up_permits(self, label: Label, now: float) -> None:
        """Those that it has asked for so far, but for one that an unloading is using."""
        for visit in sorted(self.visits.values(), key=lambda visit: visit.number):
            if visit.label == label and visit.backoff.tries and not visit.is_blocked:
                visit.recalled = (*visit.recalled, visit.number)[-_RECALLS_KEPT:]
                self._ask_anew(visit, now)
                visit.ask_at = now + _TURN_S  # whoever has recalled the permit has to be first

    def released(self, label: Label, listed: UnloadPermits = ()) -> wired.Released:
        return wired.Released(label, self._receipts[label].unused, listed, self._receipts[label].is_denied)

    def waiting(self, now: float) -> set[tuple[NodeId, Label]]:
        """The robots that are here or are due back, each with its parcel."""
        waiting = {(robot, visit.label) for robot, visit in self.visits.items()}
        waiting |= {(one.robot, label) for label, one in self.doubts.items() if now < one.usual_until}
        lapsed = ((robot, visit) for robot, visit in self._lapsed.items() if robot in self._context.robots)
        waiting |= {(robot, visit.label) for robot, visit in lapsed if visit.counts_as_waiting(now)}
        return waiting

    def _arrived(self, robot: NodeId, label: Label, token: str, now: float, echo: int = 0) -> Visit | None:
        if label in self.doubts:
            return None
        if self._receipts[label].void:
            self._turn_away(robot, label, "voided_token", now)
        elif not (self.has_ledger(label) and self._context.floor.knows(label.eject)):
            # This station's plan may be old. Unanswered, the robot waits long enough for a newer one to come.
            self._recorder.count("label_not_in_plan")
        elif label.eject != self._context.me:
            self._turn_away(robot, label, "stray_parcel", now)
        elif self._condition.faults.is_hopeless(label):
            self._turn_away(robot, label, "drops_failed", now)
        elif not self._receipts[label].is_taken_for(robot):
            visit = self.visits.get(robot)
            silent_s = self._silence_s(robot, label, echo, now)
            # A robot that has been silent for long, and echoes nothing, may have restarted.
            if (
                visit
                and visit.label == label
                and now < (visit.lapses_at if echo else visit.heard_at + PRESENT_S)
            ):
                visit.heard_at = now
            else:
                self.end_visit(robot, now)
                self._chute.ask_afresh(robot)
                self.requests += 1
                visit = Visit(label, token, self.requests, now, self._condition.is_blocked)
                if len(self.visits) < _QUEUE_MAX:
                    self.visits[robot] = visit
            late_s = max(self._chute.lateness_s(), 2 * (silent_s - said.REPEAT_S))
            visit.present_s = min(max(visit.present_s, said.REPEAT_S + late_s), LATELY_S)
            self._dock.send(robot, said.Wait(label.task, visit.number, visit.withdrawn))
            return visit
        return None

    def _silence_s(self, robot: NodeId, label: Label, echo: int, now: float) -> float:
        """For how long a robot that has merely been late had not spoken. The next silence may be as long."""
        last = self.visits.get(robot) or self._lapsed.get(robot)
        if last is None or (last.label, last.number) != (label, echo) or now >= last.heard_at + LATELY_S:
            return 0.0
        return now - last.heard_at

    def _keep_waiting(self, robot: NodeId, label: Label, now: float) -> None:
        """Unanswered, a carrier whose unloading is in doubt would use the reject lane before its time."""
        doubt = self.doubts.get(label)
        if doubt and doubt.robot == robot and not doubt.told and now < doubt.usual_until + _KEPT_WAITING_S:
            self._dock.send(robot, said.Wait(label.task, doubt.number))

    def _serve(self, now: float) -> float:
        """Gives robots their turns in order. It asks for a permit late, so that few go unused."""
        for robot in [robot for robot, visit in self.visits.items() if now >= visit.lapses_at]:
            self._lapse(robot, now)
        if not self.visits:
            return inf
        for visit in sorted(self.visits.values(), key=lambda visit: visit.number):
            if visit.is_blocked != self._condition.is_blocked:
                self._ask_anew(visit, now)
        if self._condition.is_blocked:
            return min(self._ask_the_way(robot, visit, now) for robot, visit in list(self.visits.items()))
        if now < self._free_at - _ASK_AHEAD_S:
            return self._free_at - _ASK_AHEAD_S
        wake = min(visit.lapses_at for visit in self.visits.values())
        for robot, visit in list(self.visits.items()):
            if not visit.echoed:  # its messages may have lain in a buffer since before it died
                continue
            if self._waits_for_the_sensor(visit):  # it is looked at again whenever it speaks
                continue
            visit.turn_at = min(visit.turn_at, now)
            if now < visit.rests_until and not self._chute.is_clear():
                wake = min(wake, now + next_poll_s(now - visit.turn_at))
            elif not visit.permitted:
                wake = min(wake, self._ask(robot, visit, now))
            elif now < self._free_at:
                return self._free_at
            elif self._take(robot, visit.label, now):
                return self._free_at - _ASK_AHEAD_S
            else:
                wake = min(wake, self._takes_again_at(robot, visit, now))
            if now < visit.turn_at + _TURN_S:
                return min(wake, visit.turn_at + _TURN_S)
        return wake

    def _takes_again_at(self, robot: NodeId, visit: Visit, now: float) -> float:
        began_at = max(visit.turn_at, self._free_at)
        if (due := self._chute.asks_again_at(robot)) <= now:
            due = now + next_poll_s(now - began_at)
        return min(due, began_at + _SHUT_S) if now < began_at + _SHUT_S else due

    def _waits_for_the_sensor(self, visit: Visit) -> bool:
        """Nothing else can show its delivery. It asks for no permit meanwhile."""
        can_wait = not (visit.battery_low or visit.backoff.tries)
        return can_wait and ParcelEvidence.UNVOUCHED in visit.evidence and not self._chute.can_tell()

    def _ask(self, robot: NodeId, visit: Visit, now: float) -> float:
        """A ledger that can't commit costs time and no parcel, so it is asked while the robot can wait."""
        visit.asked_at = min(visit.asked_at, now)
        if now >= visit.asked_at + visit.patience_s and not visit.withdrawn:
            visit.withdrawn = True
            self._leave_unused(visit, now)
        if now >= visit.ask_at:
            if visit.battery_low and visit.backoff.tries >= _ASKS_FOR_A_LOW_BATTERY:
                self._turn_away(robot, visit.label, "battery_too_low_to_wait", now)
                return inf
            self._send_request(robot, visit, now)
        return visit.ask_at

    def _ask_the_way(self, robot: NodeId, visit: Visit, now: float) -> float:
        if not visit.echoed:
            return visit.lapses_at
        visit.asked_at = min(visit.asked_at, now)
        if now >= visit.asked_at + _DIRECTIONS_S:
            self._send_on(robot, said.Directions(visit.label.task, self._context.me, by_ledger=False), now)
            return inf
        if now >= visit.ask_at:
            self._send_request(robot, visit, now)
        return min(visit.ask_at, visit.asked_at + _DIRECTIONS_S)

    def _send_request(self, robot: NodeId, visit: Visit, now: float) -> None:
        avoid = (*visit.avoid, self._context.me) if visit.is_blocked else visit.avoid
        asks_drain = not (self._condition.knows_drain or visit.is_blocked)
        request = wired.UnloadRequest(
            visit.label,
            robot,
            visit.token,
            visit.number,
            avoid,
            asks_drain,
            visit.may_charge,
            visit.bound_for,
            self._receipts[visit.label].unused,
            visit.evidence,
            self._receipts[visit.label].is_denied,
            loading=visit.loading,
        )
        self._tell_replicas(visit.label, request, visit.backoff.tries)
        visit.ask_at = now + visit.backoff.count_try()

    def _ask_anew(self, visit: Visit, now: float) -> None:
        self._leave_unused(visit, now)
        self.requests += 1
        visit.ask_anew(self.requests)
        visit.is_blocked = self._condition.is_blocked

    def _send_on(self, robot: NodeId, directions: said.Directions, now: float) -> None:
        visit = self.visits[robot]
        if directions.chute == self._context.me:
            visit.away_s = max(visit.away_s, _BACK_WITHIN_S)
        if visit.may_charge and not directions.by_ledger:  # so the ledger has not heard of that
            context = self._context
            visit.away_s += guard.longest_top_up_s(
                context.floor, context.equipment.battery, len(context.robots)
            )
        self._lapse(robot, now)
        self._dock.send(robot, directions)

    def _lapse(self, robot: NodeId, now: float) -> None:
        self._lapsed = {other: old for other, old in self._lapsed.items() if old.counts_as_waiting(now)}
        self._lapsed[robot] = self.visits[robot]
        self.end_visit(robot, now)

    def _on_granted(self, visit: Visit, now: float) -> None:
        if visit.permitted:
            return
        if visit.withdrawn:
            visit.patience_s = 2 * (now - visit.asked_at)  # or a slow ledger would have nothing unloaded
            self._ask_anew(visit, now)
        else:
            visit.permitted = True

    def _take(self, robot: NodeId, label: Label, now: float) -> bool:
        assert self.visits[robot].permitted, "no parcel is unloaded without a permit"
        assert not self._condition.is_blocked, "nor at a chute that is full or drained"
        has_room = not self._receipts.full and self._make_room_for_doubt()
        if not (has_room and self._chute.take(label.task, robot)):
            if not self._chute.awaits_answer(robot):
                self._on_refused(self.visits[robot], now)
            return False
        self._free_at = now + self._context.handling_s
        self._condition.on_unloading(now)
        visit = self.visits.pop(robot)
        needs_the_sensor = ParcelEvidence.UNVOUCHED in visit.evidence
        self.doubts[label] = _Doubt(robot, visit.number, self._free_at + LATELY_S, needs_the_sensor)
        return True

    def _on_refused(self, visit: Visit, now: float) -> None:
        self._recorder.count("chute_refused")
        if now >= max(visit.turn_at, self._free_at) + _SHUT_S and not self._chute.is_clear():
            self._ask_anew(visit, now)
            visit.rests_until = now + _SHUT_RETRY_S

    def _make_room_for_doubt(self) -> bool:
        """No ledger asks about a task that has ended, so a robot can leave doubts that are never told."""
        if len(self.doubts) >= _DOUBTS_MAX:
            robots = self._context.robots
            spare = (label for label, one in self.doubts.items() if one.told or one.robot not in robots)
            if (oldest := next(spare, None)) is None:
                return False
            self._receipts.forgotten = max(self._receipts.forgotten, self.doubts.pop(oldest).number)
        return True

    def _settle(self, now: float) -> float:
        """Asks the chute about each unloading in doubt, and says when to ask again."""
        wake = inf
        for label, doubt in list(self.doubts.items()):
            if (result := self._chute.result(label.task)) in (Transfer.CALLED_OFF, Transfer.DENIED):
                self._call_off(label, now, is_denied=result is Transfer.DENIED)
                continue
            if result is Transfer.FAILED and not doubt.has_failed:
                doubt.has_failed, wake = True, now
                self._condition.faults.on_drop_failed(doubt.robot, label, now)
            if result is not Transfer.MOVED:
                if doubt.may_be_tried(now):
                    self._berth_queue.heard(now)
                wake = min(wake, self._asks_again_at(label, doubt, now))
                continue
            del self.doubts[label]
            self._condition.faults.on_dropped()
            at, evidence = self._context.wall(), self._chute.evidence(label.task)
            self._receipts.take(
                label, doubt.robot, now, taken_at=at, request=self.requests, evidence=evidence
            )
            self._dock.send(doubt.robot, said.ReceiptStored(label.task))
        return wake

    def _asks_again_at(self, label: Label, doubt: _Doubt, now: float) -> float:
        if now >= doubt.usual_until:
            return now + LAST_RETRY_S
        due = self._chute.quiet_until(label.task)
        return due if due > now else now + next_poll_s(now - doubt.usual_until + LATELY_S)

    def _call_off(self, label: Label, now: float, *, is_denied: bool) -> None:
        """Its permit is free again, so the carrier can be sent on when it next speaks."""
        self._recorder.count("unloading_called_off")
        self._receipts.leave_unused(label, self.doubts.pop(label).number, now, is_denied=is_denied)

    def has_ledger(self, label: Label) -> bool:
        return kind_of(label.induct) is Kind.INDUCT and self._context.floor.knows(label.induct)

    def is_unloading(self, label: Label, now: float) -> bool:
        return label in self.doubts and now < self.doubts[label].usual_until

    def may_await_its_turn(self, label: Label, now: float) -> bool:
        """Its drop has been ordered, and so has another that may be in its way."""
        tried = {one for one, doubt in self.doubts.items() if doubt.may_be_tried(now)}
        return label in tried and len(tried) > 1

    def is_the_only_witness(self, now: float) -> bool:
        """Of a drop that has no receipt yet, which a restart of this station would leave `unconfirmed`."""
        return any(
            self._chute.lacks(label.task) or ParcelEvidence.SEEN in self._chute.evidence(label.task)
            for label, doubt in self.doubts.items()
            if doubt.needs_the_sensor and now < doubt.usual_until + _UNREAD_S
        )

    def is_unseen(self, label: Label) -> bool:
        """Whether the chute's sensor has been watching for this parcel in vain. It overrules the robot."""
        return label in self.doubts and self._chute.lacks(label.task)

    def may_yet_be_seen(self, label: Label) -> bool:
        """Whether the chute's sensor has neither shown nor refuted this drop."""
        return self.is_unseen(label) and not self._chute.lacks(label.task, for_good=True)

    def answer_unseen(self, robot: NodeId, label: Label, now: float) -> None:
        """To the report of a drop that the sensor has not shown. Elsewhere that report would be believed
        whenever this station is cut off, so the robot has to hear here that the sensor refutes it."""
        if self.doubts[label].robot != robot:
            return
        if not self.may_yet_be_seen(label):
            self._dock.send(robot, said.ReceiptCommitted(label.task))
        elif now >= self.doubts[label].usual_until + _UNREAD_S:
            self._dock.send(robot, said.ReceiptStored(label.task))  # it leaves, and keeps its report

    def _turn_away(self, robot: NodeId, label: Label, why: str, now: float) -> None:
        self.end_visit(robot, now)
        self._recorder.count(why)
        self._recorder.event("turned_away", task=label.task, robot=name_of(robot), why=why)
        self._dock.send(robot, said.TurnedAway(label.task))

    def end_visit(self, robot: NodeId, now: float) -> None:
        """Ends a visit without an unloading."""
        if visit := self.visits.pop(robot, None):
            self._leave_unused(visit, now)

    def _leave_unused(self, visit: Visit, now: float) -> None:
        """Records that the permit for a visit's present request will never be used.

        That record covers all earlier visits with the label, so it is not made while one of them goes on.
        """
        if visit.is_blocked or not visit.backoff.tries or visit.label in self.doubts:
            return
        if not any(one.label == visit.label and one.number < visit.number for one in self.visits.values()):
            self._recorder.count("clearance_unused")
            self._receipts.leave_unused(visit.label, visit.number, now)
