"""A node's chassis, conveyor or chute in the test bed. Each passes its calls on to the world's `Hardware`."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.orders import Order
from skerry.model.ports import Label, NodeContext, VehicleRoute
from skerry.model.real_hardware import Real
from skerry.transfer.hardware import Aim, Monitor, Pose, Profile
from skerry_testbed.world import hardware
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.hardware import Answer, Pursue, Report, StationCall
from skerry_testbed.world.scenario import Scenario


def declare_hardware(context: NodeContext, scenario: Scenario) -> None:
    """With stands, a node is told what its launch on a site tells it of real vehicles and of a bare stand."""
    if scenario.stand and kind_of(context.me) is Kind.ROBOT:
        context.hardware.learn(Real.VEHICLES)
    elif scenario.stand and kind_of(context.me) is Kind.INDUCT:
        context.hardware.gives_only_its_head = context.hardware.is_filled_by_hand = True


class EmulatedChassis:
    """It speaks only when its aim changes. The world's reports may come late, but none is lost."""

    def __init__(self, speed_m_s: float, tell: Callable[[Pursue], None]) -> None:
        self.speed_m_s = speed_m_s
        self.latest: Report | None = None
        self._tell = tell
        self._aims_told = 0
        self._aim: Aim | VehicleRoute = None  # the last that it told

    def on_report(self, report: Report) -> None:
        self.latest = report
        if report.aims_heard >= self._aims_told:  # the world forgets the aim of a robot that has been paused
            if report.aim != () or report.aims_heard > self._aims_told:
                self._aim = report.aim
            self._aims_told = report.aims_heard

    def on_plan(self, context: NodeContext) -> None:
        """The world routes over its own floor."""

    def follow(self, route: VehicleRoute, now: float) -> Pose | None:
        return self.pursue(route, now)

    def pursue(self, aim: Aim | VehicleRoute, now: float) -> Pose | None:
        if (report := self.latest) is None:
            return None
        pose, is_current = report.pose, report.aims_heard == self._aims_told
        if is_current and (aim == self._aim or (pose.done and aim in (None, pose.cell))):
            return pose
        if aim != self._aim:
            self._aim, self._aims_told = aim, self._aims_told + 1
            self._tell(Pursue(aim))
        return replace(pose, done=False, to_go_m=None, to_go_s=None)


class OrderedChassis(EmulatedChassis):
    """Of a vehicle that has only a scanner. `pursue` takes a lift on the cell where it stands, or None."""

    def __init__(self, speed_m_s: float, tell: Callable[[Pursue], None]) -> None:
        super().__init__(speed_m_s, tell)
        self.order: Order | None = None
        """The last that it told."""

    @property
    def is_at_rest(self) -> bool:
        """Whether the vehicle has heard all that it was told, and has no order left to carry out."""
        report = self.latest
        is_current = report is not None and report.aims_heard == self._aims_told
        return report is not None and is_current and (report.pose.done or report.aim is not None)

    def release(self, order: Order, aim: Aim, now: float) -> Pose | None:
        if self.latest is None:
            return None
        if order == self.order and self._aim is not None:
            return self.pursue(None, now)
        if order != self.order:
            self.order, self._aim, self._aims_told = order, None, self._aims_told + 1
            self._tell(Pursue(None, order))
        return self.latest.pose if self.is_at_rest else replace(self.latest.pose, done=False)


def chassis_of(fleet_setup: FleetSetup, robot: NodeId, tell: Callable[[Pursue], None]) -> EmulatedChassis:
    """The kind that the scenario asks for."""
    kind = OrderedChassis if fleet_setup.scenario.scanner else EmulatedChassis
    return kind(fleet_setup.speeds_m_s[robot], tell)


class EmulatedConveyor(Monitor):
    """An induct station's conveyor."""

    def __init__(
        self,
        ask: Callable[[StationCall], Answer],
        *,
        tracks: bool = False,
        senses: bool = True,
        diverts: bool = True,
    ) -> None:
        self._ask = ask
        self.profile = Profile(senses or tracks, withdraws=tracks, takes_back=tracks, diverts=diverts)

    def is_clear(self) -> bool:
        return bool(self._ask(hardware.IsClear()).yes)

    def open(self, task: str, robot: NodeId, token: str) -> None:
        self._ask(hardware.OpenGate(task, robot, token))

    def has_passed(self, task: str) -> bool | None:
        return self._ask(hardware.HasPassed(task)).yes

    def is_waiting(self, task: str) -> bool | None:
        return self._ask(hardware.IsWaiting(task)).yes

    def withdraw(self, task: str) -> None:
        self.close(task)

    def admit(self, label: Label) -> None:
        self._ask(hardware.AdmitParcel(label))

    def scan(self) -> Sequence[Label] | None:
        return self._ask(hardware.Scan()).labels

    def scan_head(self) -> Sequence[Label] | None:
        return None if (labels := self.scan()) is None else labels[:1]

    def close(self, task: str) -> None:
        self._ask(hardware.CloseGate(task))

    def divert(self, task: str) -> None:
        self._ask(hardware.DivertParcel(task))


class EmulatedChute(EmulatedConveyor):
    """An eject station's gate. Its sensor is read at every step, so that takes no call."""

    def __init__(self, ask: Callable[[StationCall], Answer], is_full: Callable[[], bool]) -> None:
        super().__init__(ask)
        self.is_full = is_full
