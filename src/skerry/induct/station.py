"""The induct station's node: it routes messages to its parts, and turns them all in one loop.

A parcel's way through it: `submit` (counter, intake) writes a row; the ledger settles it with a mirror; the
bay admits and offers the parcel, and hands it over; a keeper clears its unloading and files its receipt; the
steward publishes the outcome. If no receipt comes, the pursuit finds out why.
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
from skerry.induct.ledger import Ledger
from skerry.induct.notices import NoticeBoard
from skerry.induct.office import Office
from skerry.induct.rules import InductRules
from skerry.induct.shelf import Shelf
from skerry.induct.standstill import Standstill
from skerry.induct.telemetry import Telemetry
from skerry.induct.waits import Waits
from skerry.wire import keepers_of
from skerry.wire import messages as wired
from skerry.wire.entries import Notice, Service
from skerry.wire.messages import open_wire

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
        ledgers = {
            owner: Ledger(setting, channel, Shelf(setting, disk, stored, owner), keepers)
            for owner in sorted(rules.mirrors)
            if setting.me in (keepers := keepers_of(rules.mirrors, owner))
        }
        own = ledgers[setting.me]
        self._bay = Bay(setting, desk, belt, self._dock, own, rules)
        offices = {
            owner: Office(
                setting, channel, ledger, waits, rules, (self._bay, desk) if ledger is own else None
            )
            for owner, ledger in ledgers.items()
        }
        board = NoticeBoard(setting, channel, disk, stored, rules.mirrors)
        super().__init__(setting, rules, channel, offices, board, Fence(own, setting.recorder), waits)
        self._standstill = Standstill(channel, sorted(rules.mirrors.keys() - {setting.me}))
        self._parted: set[NodeId] = set()
        self._greeted: dict[NodeId, None] = {}  # robots that are owed a welcome
        self._part_with_retired()

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        if membership := self._setting.membership:
            frames = membership.step(now, frames, self._setting.floor.cell_of(self._setting.me))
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
        self._stir(now)
        sender, life, content = received
        if sender in self._board.retired:
            self._board.dismiss(sender)
            if not _is_robots_word(content):
                return
        elif not self._condition.retired:
            self._heard(sender, life, now)
        match content:
            case wired.Copy() | wired.RollCall() | wired.Roll() | wired.Fetch() | wired.Fetched():
                for node in _named_as_retired(content):
                    self._board.learn(Notice(node, 1, Service.RETIRED))
                self._part_with_retired()
                if office := self._offices.get(content.owner):
                    office.ledger.on_message(sender, life, content, now)
            case wired.Clear(label) if office := self._offices.get(label.induct):
                office.keeper.clear(sender, life, content, now)
            case wired.Receipt(label, robot) | wired.Rejected(label, robot) if label.induct in self._offices:
                if sender == label.eject or _is_robots_word(content):
                    tell = partial(self._wire.send, sender, wired.Filed(label, robot))
                    self._offices[label.induct].keeper.file(content, now, tell)
            case wired.Filed(label, robot):
                self._dock.send(robot, said.Filed(label.task))
            case wired.Report(owner) if (office := self._offices.get(owner)) and office.pursuit:
                if office.ledger.whole and not self._fence.up:
                    office.pursuit.on_report(sender, life, content, now)
            case wired.Voided(label) if (office := self._offices.get(label.induct)) and office.pursuit:
                if office.ledger.whole:
                    office.pursuit.on_voided(sender, life, content, now)
            case wired.Notices() if kind_of(sender) is Kind.INDUCT:
                self._board.on_notices(sender, content)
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
        offices, own = self._offices.values(), self._own
        return {
            "rows": len(own.ledger.rows),
            "mirrored_rows": sum(len(office.ledger.rows) for office in offices if office is not own),
            "owed_rows": sum(peer.size for office in offices for peer in office.ledger.peers.values()),
            "outcomes": sum(office.steward.size for office in offices if office.steward is not None),
            "trails": sum(office.pursuit.size for office in offices if office.pursuit is not None),
            "intake": 0 if own.intake is None else own.intake.size,
            "parcels": len(self._bay.parcels),
            "robots": len(self._bay.robots),
            "waits": len(self._waits),
            "notices": len(self._board),
            "dock_peers": len(self._dock),
            "wire_peers": len(self._wire),
        }

    def _pass_on(self, word: wired.Receipt | wired.Rejected, now: float) -> None:
        """From a robot at the dock to every keeper of the parcel's ledger, of which this may be one."""
        for keeper in keepers_of(self._rules.mirrors, word.label.induct):
            if keeper != self._setting.me:
                self._wire.send(keeper, word)
            elif not self._condition.retired:
                tell = partial(self._dock.send, word.robot, said.Filed(word.label.task))
                self._offices[word.label.induct].keeper.file(word, now, tell)

    def _heard(self, sender: NodeId, life: int, now: float) -> None:
        self._board.heard(sender, life)
        if sender in self._rules.mirrors:
            self._heard_at[sender] = now
        for office in self._offices.values():
            if office.pursuit:
                office.pursuit.lookout.wire_works(now)
                office.pursuit.on_heard(sender, now)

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
        offices = self._offices.values()
        while True:
            wake = self._fence.step(now)
            self._digest(now)
            if self._condition.serving:
                for robot in list(self._bay.robots):  # it may have been drained while it waited here
                    if self._board.about(robot).service is not Service.IN_SERVICE:
                        self._bay.on_leaving(robot)
                wake = min(wake, self._bay.load(now, standstill=self._standstill.holds(now)))
            else:
                self._bay.call_off(now)
                self._bay.undecided = False
            if not self._fence.up:
                wake = min(wake, *(office.pursue(now, self._standstill.holds(now)) for office in offices))
            wake = min(wake, self._board.step(now))
            self._digest(now)
            wake = min(wake, self._waits.poll(now))
            before = [(office.ledger.whole, office.ledger.settled_head) for office in offices]
            wake = min(wake, *(office.ledger.step(now) for office in offices))
            after = [(office.ledger.whole, office.ledger.settled_head) for office in offices]
            if before == after and not any(office.ledger.news for office in offices):
                return wake

    def _turn_retired(self, now: float) -> float:
        if self._setting.me not in self._parted:
            self._parted.add(self._setting.me)
            self._setting.recorder.count("learned_of_own_retirement")
            self._bay.shut(now)
        return min(self._board.step(now), self._waits.poll(now))

    def _digest(self, now: float) -> None:
        for office in self._offices.values():
            office.digest(now)

    def _part_with_retired(self) -> None:
        for node in sorted(self._board.retired - self._parted - {self._setting.me}):
            self._parted.add(node)
            for office in self._offices.values():
                office.ledger.part_with(node)


def _is_robots_word(message: object) -> bool:
    """A retired station has no say, but a robot may be standing there with the only evidence of a parcel."""
    return isinstance(message, wired.Rejected) or (isinstance(message, wired.Receipt) and message.hearsay)


def _named_as_retired(message: wired.KeeperMessage) -> tuple[NodeId, ...]:
    if isinstance(message, wired.Copy | wired.Roll):
        return message.standing.retired
    return message.retired if isinstance(message, wired.RollCall) else ()
