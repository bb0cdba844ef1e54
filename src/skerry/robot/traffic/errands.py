"""An *errand* is the manoeuvre that a robot's job asks for. A visit to a station has a module of its own."""

from math import inf

from skerry.floors.floor import Cell
from skerry.floors.layout import Block, Mouth
from skerry.model.ports import Docking, NodeContext
from skerry.robot.berth_yielding import Turns
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.gate import Gate, stay_s
from skerry.robot.traffic.manoeuvres import Manoeuvre, Rest

_GOING_IN_S = 4.0
_GAP_S = (1.5, 2.0)  # for which nobody may come out of a door, before one that has backed out tries it again
_RETRY_S = (5.5, 9.0)
_AWAITED_RETRY_FACTOR, _MOST_RETRY_FACTOR = 2, 8
_MOST_RETRY_FACTOR_IN_A_CROWD = 36  # robots that hear no radio can gather at one belt in their hundreds
_AT_A_BOTTLENECK = 1  # is added to that factor
_AT_A_CHARGER_S = (6.0, 12.0)


class Errand(Manoeuvre):
    """To a place that takes one robot. If that lies in a block, the robot first queues before the block."""

    def __init__(self, driver: Driver, context: NodeContext, goal: Cell) -> None:
        super().__init__(driver)
        self.turns = Turns(parking=False, stands=False, asked=False)
        self._gate: Gate | None = None  # before the block in which the goal lies
        self._stay_s = 0.0  # for which a robot keeps that block
        self._let_in_at = -inf
        self._context = context
        self._goal = goal
        self.refusals = 0

    @property
    def has_a_turn(self) -> bool:
        return self._driver.now < self._let_in_at + _GOING_IN_S

    def _wait_outside(self) -> Manoeuvre | None:
        driver, road_map = self._driver, self._driver.road_map
        block, gate, self._gate = road_map.inside.get(self._goal), self._gate, None
        if gate and gate.is_open:
            self._let_in_at = driver.now
            return None
        if block is None or road_map.inside.get(driver.here) is block:
            return None
        driver.head_for(self._goal)
        entry = max((at for at, cell in enumerate(driver.route) if cell in road_map.mouths), default=None)
        if entry is None:
            return None
        self._stay_s = stay_s(driver, driver.route[entry:]) + self._context.handling_s
        self._gate = Gate(driver, road_map.mouths[driver.route[entry]], behind_s=self._stay_s)
        return self._gate

    def after_backing_out(self, block: Block, mouth: Mouth, times: int) -> list[Manoeuvre]:
        """What it does before it tries that block again, the first thing last."""
        driver = self._driver
        if driver.road_map.inside.get(self._goal) is not block:
            return [Gate(driver, mouth, wait_s=driver.random.uniform(*_GAP_S))]
        self._gate = Gate(driver, mouth, behind_s=self._stay_s, refusals=times)
        # A robot may wait in that berth for a parcel.
        return [self._gate, self.try_later()] if driver.blocker == self._goal and times > 1 else [self._gate]

    def try_later(self, *, is_queueing: bool = True) -> Manoeuvre:
        self.refusals += 1
        most = _MOST_RETRY_FACTOR_IN_A_CROWD if self._driver.hold_ups > 1 else _MOST_RETRY_FACTOR
        factor = min(self.refusals**2, _AWAITED_RETRY_FACTOR if self.turns.awaited else most)
        factor += _AT_A_BOTTLENECK * self._driver.road_map.is_near_a_bottleneck[self._driver.here]
        return Rest(self._driver, factor * self._driver.random.uniform(*_RETRY_S), is_queueing=is_queueing)


class Charge(Errand):
    """Onto a charger. It doesn't wait beside a taken one for long, since it may stand in the only way out."""

    _patience_s = 0.0

    @property
    def is_at_its_queue(self) -> bool:
        return self._driver.blocker == self._goal

    def start(self) -> Manoeuvre | None:
        self.is_settled = self.is_queueing = False
        self._patience_s = self._driver.random.uniform(*_AT_A_CHARGER_S)
        if gate := self._wait_outside():
            return gate
        self._driver.head_for(self._goal)
        return None

    def step(self) -> Manoeuvre | None:
        driver = self._driver
        self.is_settled = driver.state.docking is Docking.ON_CHARGER and driver.here == self._goal
        self.is_queueing = driver.blocker == self._goal
        if not self.is_queueing:
            driver.get_round()
        elif driver.is_past(driver.blocked_at + self._patience_s):
            return self.try_later()
        return None
