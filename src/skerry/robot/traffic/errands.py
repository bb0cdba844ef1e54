"""An *errand* is the manoeuvre that a robot's job asks for. A visit to a station has a module of its own."""

from skerry.floors.floor import Cell
from skerry.model.ports import Docking, NodeContext
from skerry.robot.berth_yielding import Turns
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.manoeuvres import Manoeuvre
from skerry.robot.traffic.rests import Rest

_RETRY_S = (5.5, 9.0)
_AWAITED_RETRY_FACTOR, _MOST_RETRY_FACTOR = 2, 8
_MOST_RETRY_FACTOR_IN_A_CROWD = 36  # robots that hear no radio can gather at one belt in their hundreds
_AT_A_BOTTLENECK = 1  # is added to that factor
_AT_A_CHARGER_S, _LONGER_IF_LOW_S = (6.0, 12.0), 25.0
_MANY_WAYS_OUT = 3


class Errand(Manoeuvre):
    """To a place that takes one robot."""

    def __init__(self, driver: Driver, context: NodeContext, goal: Cell) -> None:
        super().__init__(driver)
        self.turns = Turns(parking=False, stands=False, asked=False)
        self._context = context
        self._goal = goal
        self.refusals = 0

    def try_later(self, *, is_queueing: bool = True) -> Manoeuvre:
        self.refusals += 1
        most = _MOST_RETRY_FACTOR_IN_A_CROWD if self._driver.hold_ups > 1 else _MOST_RETRY_FACTOR
        factor = min(self.refusals**2, _AWAITED_RETRY_FACTOR if self.turns.awaited else most)
        factor += _AT_A_BOTTLENECK * self._driver.road_map.is_near_a_bottleneck[self._driver.here]
        return Rest(self._driver, factor * self._driver.random.uniform(*_RETRY_S), is_queueing=is_queueing)


class Charge(Errand):
    """Onto a charger. It doesn't wait beside a taken one for long, since it may stand in the only way out.

    One that is nearly flat keeps its place if the charger has other ways out, since nobody keeps it a turn.
    """

    _patience_s = 0.0

    def start(self) -> Manoeuvre | None:
        self.is_settled = self.is_queueing = False
        self._patience_s = self._driver.random.uniform(*_AT_A_CHARGER_S)
        self._driver.head_for(self._goal)
        return None

    def step(self) -> Manoeuvre | None:
        driver = self._driver
        self.is_settled = driver.state.docking is Docking.ON_CHARGER and driver.here == self._goal
        self.is_queueing = driver.blocker == self._goal
        if not self.is_queueing:
            driver.get_round()
            return None
        battery, ways_out = self._context.equipment.battery, driver.road_map.floor.ways_out(self._goal)
        is_low = battery is not None and driver.state.charge < battery.allowance
        self.is_settled = is_low and len(ways_out) >= _MANY_WAYS_OUT
        if driver.is_past(driver.blocked_at + self._patience_s + _LONGER_IF_LOW_S * self.is_settled):
            return self.try_later()
        return None
