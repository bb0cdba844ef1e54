"""How a robot gets past one that has stopped in the line of a station.

At a bay that is off the road it heads for the nearest berth, since the places just beyond the stopped robot
may be open only by way of a berth. If that berth is taken it steps back into the line, beyond the stopped
robot. If it can't, it waits beside the berth for one turn, and then tries the next.

In a lane it would hold up others by waiting there, so it only joins the line again just beyond that robot.
"""

from collections.abc import Collection, Sequence
from math import inf

from skerry.floors.floor import Cell
from skerry.floors.layout import Bay
from skerry.robot.traffic.driver import Driver
from skerry.robot.traffic.manoeuvres import NEARBY

_NEAR_THE_BERTHS = 2  # places in the line. A robot that passes an unknown place keeps out of the others
_OUT_OF_THE_LINE_S = 30.0


class Passing:
    def __init__(
        self, driver: Driver, bay: Bay, way: Sequence[Cell], stopped: Cell | None, turn_s: float
    ) -> None:
        """`way` is the line and a berth, in the order of driving. `stopped` is None if only the radio has
        told of that robot."""
        self._driver, self._bay, self._stopped, self._turn_s = driver, bay, stopped, turn_s
        self._from = driver.state.cell
        self._beyond = way[-_NEAR_THE_BERTHS - 1 :] if stopped is None else way[way.index(stopped) + 1 :]
        self._untried = list(bay.berths)
        self.waits = False
        """It stands beside a berth for that one's turn."""
        if stopped is None:
            for cell in bay.line[_NEAR_THE_BERTHS:]:
                driver.shun(cell, _OUT_OF_THE_LINE_S)
        else:
            driver.obstacles.take_to_stay(stopped, driver.now)
        if bay.is_off_the_road:
            self._head_for_a_berth()
        else:
            driver.head_for(self._beyond[0], self._beyond, barred=stopped)

    @property
    def is_over(self) -> bool:
        cell = self._driver.state.cell
        if not self._bay.is_off_the_road:
            return cell != self._from
        return cell == self._stopped or cell in self._beyond or cell in self._bay.berths

    @property
    def has_failed(self) -> bool:
        return not self._untried

    def step(self) -> None:
        driver, bay, berth = self._driver, self._bay, self._driver.blocker
        self.waits = False
        if berth is None or berth not in bay.berths or not bay.is_off_the_road:
            driver.get_round()
            return
        # A robot that stands at the head may be the one of which the radio has told.
        is_head_suspect = self._stopped is None and any(map(driver.has_seen, bay.line[:1]))
        if not is_head_suspect and step_into_the_line(driver, self._beyond):
            return
        is_in_its_way = driver.here in bay.exits[bay.berths.index(berth)]
        self.waits = not (is_in_its_way or driver.is_past(driver.blocked_at + self._turn_s))
        if not self.waits:
            # If its way to another berth leads through one that it has tried, there is none left to try.
            self._untried = [one for one in self._untried if one != berth] if berth in self._untried else []
            driver.obstacles.take_to_stay(berth, driver.now)
            if self._untried:
                self._head_for_a_berth()

    def _head_for_a_berth(self) -> None:
        costs_s = self._driver.ways_out(NEARBY, passes_lights=True)
        berth = min(self._untried, key=lambda one: costs_s.get(one, inf))
        self._driver.head_for(berth, (*self._beyond[:-1], berth), barred=self._stopped)


def step_into_the_line(driver: Driver, way: Sequence[Cell]) -> bool:
    """From its side, if a place is free there. `way` is as for `Passing`, or the last part of that."""
    if driver.here not in way and (cell := _free_beside(driver, way[:-1])) is not None:
        driver.move_up((driver.here, *way[way.index(cell) :]))
        return True
    return False


def step_into_a_berth(driver: Driver, bay: Bay) -> bool:
    """From the road, if one is free beside it. A robot on an exit has just made way, or is in the way."""
    if any(driver.here in cells for cells in (bay.cells, *bay.exits)):
        return False
    if (berth := _free_beside(driver, bay.berths)) is not None:
        driver.move_up((driver.here, berth))
    return berth is not None


def _free_beside(driver: Driver, cells: Collection[Cell]) -> Cell | None:
    beside = driver.road_map.floor.ways_out(driver.here)
    return next((cell for cell in beside if cell in cells and not driver.has_seen(cell)), None)
