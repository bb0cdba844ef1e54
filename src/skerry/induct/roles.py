"""What a station does for one ledger that it holds, its own or another's.

    Recovering --> Mirror <--> TakingOver --> Primary
        ^            |                           |
        '------------'<--------------------------'   the ledger, or its sequencer, has moved

Every replica that has recovered clears unloadings and files receipts. The generation's first replica is also
the sequencer: it commits a new epoch, and is then the primary, which pursues lost parcels. Only the owner has
a bay and an intake. They all react to the ledger's changes, one task at a time.
"""

from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from skerry.hub.errors import MustStop
from skerry.hub.names import NodeId, name_of
from skerry.hub.orders import TaskStatus
from skerry.hub.ports import Label, Setting
from skerry.hub.strategy import Desk
from skerry.induct.bay import Bay
from skerry.induct.intake import Intake
from skerry.induct.keeper import Keeper
from skerry.induct.pursuit import Pursuit
from skerry.induct.rules import InductRules
from skerry.induct.status import status_of
from skerry.induct.waits import Waits
from skerry.ledger.replica import Replica
from skerry.ledger.sequencer import Sequencer
from skerry.wire.messages import Wire


@dataclass(frozen=True, slots=True)
class Recovering:
    """It answers nothing about tasks."""


@dataclass(frozen=True, slots=True)
class Mirror:
    """It answers reads, clears unloadings and files receipts."""


@dataclass(frozen=True, slots=True)
class TakingOver:
    """As a mirror, while its new epoch is being committed."""

    sequencer: Sequencer


@dataclass(frozen=True, slots=True)
class Primary:
    sequencer: Sequencer
    pursuit: Pursuit
    intake: Intake | None  # None if the ledger is that of a retired station


Role = Recovering | Mirror | TakingOver | Primary


class HeldLedger:
    def __init__(
        self,
        setting: Setting,
        wire: Wire,
        ledger: Replica,
        waits: Waits,
        rules: InductRules,
        front: tuple[Bay, Desk] | None,
    ) -> None:
        """`front` is given for the station's own ledger."""
        self._setting = setting
        self._wire = wire
        self._rules = rules
        self._bay = front[0] if front else None
        self._desk = front[1] if front else None
        self.ledger = ledger
        self.keeper = Keeper(setting, wire, ledger, waits)
        self.role: Role = Recovering()

    @property
    def pursuit(self) -> Pursuit | None:
        return self.role.pursuit if isinstance(self.role, Primary) else None

    @property
    def intake(self) -> Intake | None:
        return self.role.intake if isinstance(self.role, Primary) else None

    @property
    def has_work(self) -> bool:
        return self.ledger.has_changes or self._role_is_out_of_date()

    def status(self, task: str) -> TaskStatus:
        claimant = self._desk.claimant(task) if self._desk and self.intake else None
        return status_of(self.ledger, task, self._setting.floor, claimant)

    def on_plan(self) -> None:
        if isinstance(self.role, Primary | TakingOver):
            sequencer = self.role.sequencer
            sequencer.retention_s, sequencer.rows_max = self._rules.retention_s, self._rules.rows_max
        if self.pursuit:
            self.pursuit.on_plan()

    def react(self, now: float) -> None:
        """Takes up the role that the ledger's generation gives this station, and acts on what has changed."""
        while self._role_is_out_of_date():
            self.role = self._next_role(now)
            if isinstance(self.role, Primary):
                rows = self.ledger.rows
                self.ledger.take_changes()
                for task in sorted(rows, key=lambda task: rows[task].serial):
                    self._on_change(self.role, task, now)
        while self.ledger.has_changes:
            changes = self.ledger.take_changes()
            if isinstance(self.role, Primary):
                for task in changes:
                    self._on_change(self.role, task, now)
        if isinstance(self.role, Primary):
            self.role.sequencer.step(now)

    def pursue(self, now: float, halted: bool) -> float:
        return self.role.pursuit.step(now, halted) if isinstance(self.role, Primary) else inf

    def _role_is_out_of_date(self) -> bool:
        ledger, role = self.ledger, self.role
        if isinstance(role, Recovering):
            return ledger.recovered
        if isinstance(role, Mirror):
            return not ledger.recovered or ledger.sequencer == self._setting.me
        return role.sequencer.deposed or (isinstance(role, TakingOver) and role.sequencer.in_office)

    def _next_role(self, now: float) -> Role:
        ledger, rules = self.ledger, self._rules
        match self.role:
            case Mirror() if ledger.recovered:
                life = self._wire.life
                return TakingOver(Sequencer(self._setting, ledger, life, rules.retention_s, rules.rows_max))
            case TakingOver(sequencer) if not sequencer.deposed:
                return self._take_over(sequencer, now)
            case Primary(intake=Intake()) if ledger.recovered:
                raise MustStop(
                    f"another incarnation of {name_of(ledger.owner)} has taken over its ledger. If a second "
                    "copy is running, leave one of them off; otherwise start this one again"
                )
        return Mirror() if ledger.recovered else Recovering()

    def _take_over(self, sequencer: Sequencer, now: float) -> Primary:
        ledger, bay, intake = self.ledger, self._bay, None
        self._setting.recorder.event("epoch", induct=name_of(ledger.owner), epoch=sequencer.epoch)
        if bay:
            for label in bay.open(sequencer.epoch, now):
                self._adopt(sequencer, label)
            intake = Intake(self._setting, ledger, sequencer, bay, self._rules, self.status)
        else:
            self._setting.recorder.count("ledger_inherited")
        belt, withhold = (bay.parcels, bay.withhold) if bay else ({}, _withhold_nothing)
        pursuit = Pursuit(self._setting, self._wire, ledger, sequencer, self._rules, belt, withhold)
        return Primary(sequencer, pursuit, intake)

    def _on_change(self, primary: Primary, task: str, now: float) -> None:
        primary.sequencer.on_news(task)
        if self._bay:
            self._bay.on_news(task, now)
        primary.pursuit.on_news(task, now)

    def _adopt(self, sequencer: Sequencer, label: Label) -> None:
        """A parcel is admitted only after its row is committed. With mirrors, this one proves a gap."""
        self._setting.recorder.count("parcel_adopted")
        sequencer.adopt(label)
        if self.ledger.peers:
            self.ledger.write_head(replace(self.ledger.head, gap_epoch=sequencer.epoch))


def _withhold_nothing(eject: NodeId, on: bool) -> None:
    pass
