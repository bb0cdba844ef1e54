"""Everything that a station does for one ledger, its own or one that it mirrors.

Every keeper clears and files. The first that isn't retired is also the steward and pursues lost parcels.
Only the station itself has a bay and an intake. They all react to the ledger's news, a task at a time.
"""

from math import inf

from msgspec.structs import replace

from skerry.hub.names import NodeId, name_of
from skerry.hub.orders import TaskStatus
from skerry.hub.ports import Label, Setting
from skerry.hub.strategy import Desk
from skerry.induct.bay import Bay
from skerry.induct.intake import Intake
from skerry.induct.keeper import Keeper
from skerry.induct.ledger import Ledger
from skerry.induct.pursuit import Pursuit
from skerry.induct.rules import InductRules
from skerry.induct.status import status_of
from skerry.induct.steward import Steward
from skerry.induct.waits import Waits
from skerry.wire.messages import Wire


class Office:
    def __init__(
        self,
        setting: Setting,
        wire: Wire,
        ledger: Ledger,
        waits: Waits,
        rules: InductRules,
        front: tuple[Bay, Desk] | None,
    ) -> None:
        self._setting = setting
        self._wire = wire
        self._rules = rules
        self._bay = front[0] if front else None
        self._desk = front[1] if front else None
        self.ledger = ledger
        self.keeper = Keeper(setting, wire, ledger, waits)
        self.steward: Steward | None = None
        self.pursuit: Pursuit | None = None  # these two from when the steward's epoch has settled
        self.intake: Intake | None = None

    def status(self, task: str) -> TaskStatus:
        claimant = self._desk.claimant(task) if self._desk and self.intake else None
        return status_of(self.ledger, task, self._setting.floor, claimant)

    def digest(self, now: float) -> None:
        ledger = self.ledger
        if self.steward is None and ledger.whole and ledger.keepers[0] == self._setting.me:
            self.steward = Steward(self._setting, ledger, self._rules)
        if self.steward and self.pursuit is None and self.steward.in_office and ledger.whole:
            self._take_office(self.steward, now)
        while ledger.news:
            news, ledger.news = ledger.news, {}
            if self.steward and self.pursuit:
                for task in news:
                    self.steward.on_news(task)
                    if self._bay:
                        self._bay.on_news(task, now)
                    self.pursuit.on_news(task, now)
        if self.steward and self.pursuit:
            self.steward.step(now)

    def pursue(self, now: float, halted: bool) -> float:
        return self.pursuit.step(now, halted) if self.pursuit and self.ledger.whole else inf

    def _take_office(self, steward: Steward, now: float) -> None:
        ledger, bay = self.ledger, self._bay
        self._setting.recorder.event("epoch", induct=name_of(ledger.owner), epoch=steward.epoch)
        if bay:
            for label in bay.open(steward.epoch, now):
                self._adopt(steward, label)
            self.intake = Intake(self._setting, ledger, steward, bay, self._rules, self.status)
        else:
            self._setting.recorder.count("ledger_inherited")
        belt, withhold = (bay.parcels, bay.withhold) if bay else ({}, _withhold_nothing)
        self.pursuit = Pursuit(self._setting, self._wire, ledger, steward, self._rules, belt, withhold)
        ledger.news = dict.fromkeys(sorted(ledger.rows, key=lambda task: ledger.rows[task].serial))

    def _adopt(self, steward: Steward, label: Label) -> None:
        """A parcel is admitted only after its row has settled. With mirrors, this one proves a gap."""
        self._setting.recorder.count("parcel_adopted")
        steward.adopt(label)
        if self.ledger.peers:
            self.ledger.write_head(replace(self.ledger.head, gap_epoch=steward.epoch))


def _withhold_nothing(eject: NodeId, on: bool) -> None:
    pass
