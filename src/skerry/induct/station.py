"""The induct station's node: it routes messages to its parts, and turns them all in one loop.

A parcel's way through it: `submit` (counter, intake) writes a row; the ledger commits it on its mirrors; the
bay admits and offers the parcel, and hands it over; a replica clears its unloading and files its receipt; the
sequencer publishes the outcome. If no receipt comes, the pursuit finds out why.
"""

from collections.abc import Mapping, Sequence
from functools import partial
from math import inf

from skerry import dock as said
from skerry.dock import open_dock
from skerry.hub.names import Kind, NodeId, kind_of
from skerry.hub.ports import Belt, Disk, Line, Setting
from skerry.hub.strategy import Desk
from skerry.induct.bay import Bay
from skerry.induct.counter import Counter
from skerry.induct.fence import Fence
from skerry.induct.notices import NoticeBoard
from skerry.induct.roles import HeldLedger, Primary
from skerry.induct.rules import InductRules
from skerry.induct.standstill import Standstill
from skerry.induct.telemetry import Telemetry
from skerry.induct.waits import Waits
from skerry.ledger.ledgers import Ledgers
from skerry.ledger.placement import EVERYWHERE
from skerry.wire import messages as wired
from skerry.wire.entries import Notice, Service
from skerry.wire.messages import open_wire
from skerry.wire.replication import LedgerMessage

_ROBOTS_REMEMBERED = 1024
_SLOWEST_M_S = 0.01  # a carrier's deadline comes from its speed; a drained robot gives none


class Induct(Counter):
    def __init__(
        self, setting: Setting, desk: Desk, belt: Belt, dock: Line, wire: Line, disk: Disk, rules: InductRules
    ) -> None:
        self._desk = desk
        self.telemetry = Telemetry(setting, desk)
        self._dock = open_dock(setting, dock, _ROBOTS_REMEMBERED)
        channel, stored, waits = open_wire(setting, wire), disk.load(), Waits()
        ledgers = Ledgers(setting, channel, disk, stored, rules.hosts, rules.replace_after_s)
        self._bay = Bay(setting, desk, belt, self._dock, ledgers.own, rules)
        self._opened = {
            setting.me: HeldLedger(setting, channel, ledgers.own, waits, rules, (self._bay, desk))
        }
        board = NoticeBoard(setting, channel, disk, stored, ledgers.placement)
        fence = Fence(ledgers.own, setting.recorder)
        super().__init__(setting, rules, channel, ledgers, self._opened, board, fence, waits)
        self._retire_removed()
        self._hold_new_ledgers()
        self._standstill = Standstill(setting, channel)
        self._passed_on = 0
        self._parted: set[NodeId] = set()
        self._greeted: dict[NodeId, None] = {}  # robots that are owed a welcome
        self._part_with_retired()

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        if membership := self._setting.membership:
            frames = membership.step(now, frames)
            if membership.adopt(self._setting.floor.cell_of(self._setting.me)):
                self._on_plan(now)
        if now >= self._due:
            self._turn(now)
        wake = self._desk.step(now, frames)
        self.telemetry.step(now)
        if self._bay.undecided:  # what the desk has just heard may have made up its mind
            self._turn(now)
            if not self._bay.undecided:
                wake = self._desk.step(now, ())
        return wake if wake < self._due else self._due

    def on_dock(self, message: bytes, now: float) -> None:
        received = self._dock.receive(message, now)
        if received is None or kind_of(robot := received.sender) is not Kind.ROBOT:
            return
        self._stir(now)
        match received.message:
            case said.Ready(speed_m_s, note, halted) as ready:
                self.telemetry.on_dock_report(robot, ready.status, now)
                self._standstill.on_robot(halted, now)
                if note:
                    self._desk.on_note(note, now)
                if _SLOWEST_M_S <= speed_m_s < inf and self._board.about(robot).service is Service.IN_SERVICE:
                    self._bay.on_ready(robot, speed_m_s, now)
                else:
                    self._bay.on_leaving(robot)
                self._greeted[robot] = None
            case said.Halted():
                self._standstill.on_robot(True, now)
            case said.Leaving():
                self._bay.on_leaving(robot)
            case said.AskToken(task) if self._condition.serving:
                self._bay.repeat_token(robot, task)
            case said.Dropped(label):
                self._pass_on(wired.Receipt(label, robot, hearsay=True), now)
            case said.Rejected(label):
                self._pass_on(wired.Rejected(label, robot), now)

    def on_wire(self, message: bytes, now: float) -> None:
        self._dock.now = now
        received = self._wire.receive(message, now)
        if received is not None and isinstance(received.message, wired.EjectStatus):
            self.telemetry.on_eject_status(received.sender, received.message, now)
            return  # before anything takes it as a sign of life: no decision depends on telemetry
        if received is None or (self._condition.retired and not isinstance(received.message, wired.Filed)):
            return
        sender, life, content = received
        if self._ledgers.answer_probe(sender, content):
            return  # the commonest message changes nothing here, so it needs no turn
        self._stir(now)
        if sender in self._board.retired:
            self._board.dismiss(sender)
            if not _is_robots_word(content):
                return
        elif not self._condition.retired:
            self._heard(sender, life, now)
        match content:
            case _ if isinstance(content, LedgerMessage):
                self._ledgers.on_message(sender, life, content, now)
                self._hold_new_ledgers()
            case wired.Clear(label) if held := self._held.get(label.induct):
                held.keeper.clear(sender, life, content, now)
            case wired.Receipt(label, robot) | wired.Rejected(label, robot) if label.induct in self._held:
                if sender == label.eject or _is_robots_word(content):
                    tell = partial(self._wire.send, sender, wired.Filed(label, robot))
                    self._held[label.induct].keeper.file(content, now, tell)
            case wired.Filed(label, robot):
                self._dock.send(robot, said.Filed(label.task))
            case wired.Report(owner) if (held := self._held.get(owner)) and held.pursuit:
                if not self._fence.up:
                    held.pursuit.on_report(sender, life, content, now)
            case wired.Voided(label) if (held := self._held.get(label.induct)) and held.pursuit:
                held.pursuit.on_voided(sender, life, content, now)
            case wired.Notices() if kind_of(sender) is Kind.INDUCT:
                self._board.on_notices(sender, content)
                for notice in content.notices:  # a client that gave this station up has asked another
                    self.stamps.note(notice.node)
            case wired.AskGenerations(owners):
                self._wire.send(sender, self._census.known_here(owners))
            case wired.KnownGenerations() if kind_of(sender) is Kind.INDUCT:
                self._census.on_report(sender, content, now)
            case wired.Halted() if kind_of(sender) is Kind.EJECT:
                self._standstill.on_robot(True, now)
            case wired.Halted():
                self._standstill.on_word(now)
            case wired.Suspect() if kind_of(sender) is Kind.INDUCT and self._own.pursuit:
                self._own.pursuit.on_suspect(content)
            case wired.Ping(is_reply=False):
                self._wire.send(sender, wired.Ping(is_reply=True))

    def drained_robots(self) -> list[NodeId]:
        return sorted(r for r in self._setting.robots if self._board.about(r).service is Service.DRAINED)

    def tables(self) -> Mapping[str, int]:
        """The number of entries in each table, for the metrics."""
        ledgers, own = self._held.values(), self._own
        return {
            "rows": len(own.ledger.rows),
            "mirrored_rows": sum(len(held.ledger.rows) for held in ledgers if held is not own),
            "owed_rows": sum(held.ledger.backlog for held in ledgers),
            "outcomes": sum(held.role.sequencer.size for held in ledgers if isinstance(held.role, Primary)),
            "trails": sum(held.pursuit.size for held in ledgers if held.pursuit is not None),
            "intake": 0 if own.intake is None else own.intake.size,
            "parcels": len(self._bay.parcels),
            "robots": len(self._bay.robots),
            "waits": len(self._waits),
            "notices": len(self._board),
            "dock_peers": len(self._dock),
            "wire_peers": len(self._wire),
        }

    def _on_plan(self, now: float) -> None:
        self._stir(now)
        self._dock.on_plan()
        self._wire.on_plan()
        self._ledgers.on_plan(self._rules.hosts, self._rules.replace_after_s)
        self._board.on_plan(self._ledgers.placement, self._setting.me)
        self._retire_removed()
        self._hold_new_ledgers()
        for held in self._held.values():
            held.on_plan()
        self.telemetry.on_plan(now)
        self._desk.on_plan(now)
        self._bay.on_plan(now)

    def _retire_removed(self) -> None:
        for removed in self._setting.floor.removed:
            if kind_of(removed) is Kind.INDUCT:
                self._board.learn(Notice(removed, 1, Service.RETIRED))

    def _pass_on(self, word: wired.Receipt | wired.Rejected, now: float) -> None:
        """From a robot at the dock to the replicas of the parcel's ledger, of which this may be one."""
        owner, self._passed_on = word.label.induct, self._passed_on + 1
        for replica in self._ledgers.placement.whom_to_ask(owner, EVERYWHERE + self._passed_on):
            if replica != self._setting.me:
                self._wire.send(replica, word)
        if (held := self._held.get(owner)) and not self._condition.retired:
            held.keeper.file(word, now, partial(self._dock.send, word.robot, said.Filed(word.label.task)))

    def _hold_new_ledgers(self) -> None:
        if len(self._opened) < len(self._ledgers.replicas):
            for owner, ledger in self._ledgers.replicas.items():
                if owner not in self._opened:
                    self._opened[owner] = HeldLedger(
                        self._setting, self._wire, ledger, self._waits, self._rules, None
                    )

    def _heard(self, sender: NodeId, life: int, now: float) -> None:
        self._board.heard(sender, life)
        self._ledgers.on_heard(sender)
        self._heard_at[sender] = now
        for held in self._held.values():
            if held.pursuit:
                held.pursuit.lookout.wire_works(now)
                held.pursuit.on_heard(sender, now)

    def _turn(self, now: float) -> None:
        """Does all that is due. The dock comes before any disk, since belt wait is what counts."""
        self._stir(now)
        self._dock.now = now
        self._part_with_retired()
        self._due = self._turn_retired(now) if self._condition.retired else self._turn_in_service(now)
        for robot in self._greeted:
            notice = self._board.about(robot)
            is_open = self._condition.serving and (not self._condition.drained or bool(self._bay.parcels))
            note = self._desk.note(now) if self._condition.serving else b""
            self._dock.send(
                robot, said.Welcome(is_open, note, notice.version, notice.service is Service.DRAINED)
            )
        self._greeted.clear()

    def _turn_in_service(self, now: float) -> float:
        ledgers = self._held.values()
        while True:
            wake = self._fence.step(now)
            self._react(now)
            if self._condition.serving:
                for robot in list(self._bay.robots):  # it may have been drained while it waited here
                    if self._board.about(robot).service is not Service.IN_SERVICE:
                        self._bay.on_leaving(robot)
                wake = min(wake, self._bay.load(now, standstill=self._standstill.holds(now)))
            else:
                self._bay.call_off(now)
                self._bay.undecided = False
            if not self._fence.up:
                wake = min(wake, *(held.pursue(now, self._standstill.holds(now)) for held in ledgers))
            wake = min(wake, self._board.step(now))
            self._react(now)
            wake = min(wake, self._waits.poll(now))
            wake = min(wake, self._ledgers.step(now))
            if not any(held.has_work for held in ledgers):
                return wake

    def _turn_retired(self, now: float) -> float:
        if self._setting.me not in self._parted:
            self._parted.add(self._setting.me)
            self._setting.recorder.count("learned_of_own_retirement")
            self._bay.shut(now)
        return min(self._board.step(now), self._waits.poll(now))

    def _react(self, now: float) -> None:
        for held in self._held.values():
            held.react(now)

    def _part_with_retired(self) -> None:
        for node in sorted(self._board.retired - self._parted - {self._setting.me}):
            self._parted.add(node)
            self._ledgers.retire(node)
        self._ledgers.write_off(self._board.written_off)


def _is_robots_word(message: object) -> bool:
    """A retired station has no say, but a robot may be standing there with the only evidence of a parcel."""
    return isinstance(message, wired.Rejected) or (isinstance(message, wired.Receipt) and message.hearsay)
