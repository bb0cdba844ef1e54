"""The bundle phase: a robot greedily adds the tasks that it can win, each at its best place in the path.

The *bundle* is the order in which tasks were added, and the *path* the order in which they will be fetched.
A task costs what it adds to the sum of the path's pickup times, and the cheaper it is the higher the bid.
Such costs lack the diminishing marginal gain that CBBA needs to converge: a task's eject station may lie
right beside the next task. *Bid warping* restores it: no bid is above an earlier one of the bundle.

Warping also leaves a robot free to choose among the tasks that it can win, and it prefers old ones.
"""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import lru_cache

from skerry.floors.floor import Cell
from skerry.model.ports import NodeContext
from skerry.model.strategy import Availability
from skerry_testbed.baselines.cbba.belief_message import UNCLAIMED, WinningBid
from skerry_testbed.baselines.cbba.beliefs import Beliefs

BUNDLE_LENGTH = 3
TOP_BID = 0xFFFF
BID_PER_S = 10


@dataclass(frozen=True, slots=True)
class Stop:
    beliefs: Beliefs
    epoch: int
    serial: int
    eject_cell: Cell

    @property
    def claim(self) -> WinningBid | None:
        """None once the task has left its station's list."""
        return self.beliefs.claims.get(self.serial) if self.beliefs.epoch == self.epoch else None


class CbbaBundle:
    def __init__(self, context: NodeContext, length: int = BUNDLE_LENGTH) -> None:
        self.added: list[Stop] = []
        self.path: list[Stop] = []
        self._context = context
        self._length = length
        floor = context.floor
        self._steps_from = lru_cache(maxsize=64)(lambda cell: floor.to_inducts[cell].tolist())
        self._loaded_steps = floor.from_inducts.item  # by the chute's cell and the induct station's number

    def release_lost(self, now: float) -> None:
        """Forgets closed tasks. A lost one takes all later ones with it, whose bids counted on it."""
        for stop in [stop for stop in self.added if stop.claim is None]:
            self.added.remove(stop)
            self.path.remove(stop)
        for place, stop in enumerate(self.added):
            if (stop.claim or UNCLAIMED).robot != self._context.me:
                self._context.recorder.count("cbba_outbid")
                self.release_from(place, now)
                return

    def release_from(self, place: int, now: float) -> None:
        for stop in self.added[place:]:
            self.path.remove(stop)
            if (stop.claim or UNCLAIMED).robot == self._context.me:
                self._context.recorder.count("cbba_released")
                stop.beliefs.put(stop.serial, UNCLAIMED, now)
        del self.added[place:]

    def reprice(self, availability: Availability, now: float) -> None:
        """Bids again from where the robot is now, or one that is nearly there could be outbid from afar."""
        bid, before_s = TOP_BID, 0.0
        for place, stop in enumerate(self.added):
            so_far = self.added[: place + 1]
            total_s = sum(self._pickups_s([stop for stop in self.path if stop in so_far], availability))
            bid = _warped(total_s - before_s, bid)
            before_s = total_s
            stop.beliefs.put(stop.serial, WinningBid(bid, self._context.me), now)

    def fill(self, beliefs_by_station: Iterable[Beliefs], availability: Availability, now: float) -> None:
        beliefs_by_station = [beliefs for beliefs in beliefs_by_station if beliefs.listed_tasks]
        while len(self.added) < self._length:
            options = self._winnable(beliefs_by_station, availability, now)
            best = max(options, key=lambda option: option[0], default=None)
            if best is None:
                return
            _, stop, place, claim = best
            self._context.recorder.count("cbba_bid")
            self.added.append(stop)
            self.path.insert(place, stop)
            stop.beliefs.put(stop.serial, claim, now)

    def _winnable(
        self, beliefs_by_station: Sequence[Beliefs], availability: Availability, now: float
    ) -> Iterator[tuple[float, Stop, int, WinningBid]]:
        """Each task that this robot could outbid: its liking for it, its place in the path, the bid."""
        me, ejects = self._context.me, self._context.floor.ejects
        ceiling = (self.added[-1].claim or UNCLAIMED).bid if self.added else TOP_BID
        pickups_s = self._pickups_s(self.path, availability)
        step_s = self._context.floor.cell_m / availability.speed_m_s
        handling_s = 2 * self._context.handling_s
        # When, and how far from each station, the robot would be free before each place in the path.
        gaps = [(availability.free_in_s, self._steps_from(availability.free_cell))]
        for stop, pickup_s in zip(self.path, pickups_s, strict=True):
            loaded_s = self._loaded_steps(stop.eject_cell, stop.beliefs.induct) * step_s
            gaps.append((pickup_s + handling_s + loaded_s, self._steps_from(stop.eject_cell)))
        for beliefs in beliefs_by_station:
            arrivals_s = [free_s + steps[beliefs.induct] * step_s for free_s, steps in gaps]
            at_most = _warped(arrivals_s[0], ceiling)
            for listed, held in zip(beliefs.listed_tasks, beliefs.claims.values(), strict=True):
                if held.bid > at_most or held.robot == me:
                    continue
                cost_s, place = arrivals_s[-1], len(self.path)
                for before, next_stop in enumerate(self.path):
                    if arrivals_s[before] >= cost_s:
                        break
                    chute = ejects[listed.eject]
                    steps = self._loaded_steps(chute, beliefs.induct)
                    steps += self._context.floor.to_inducts.item(chute, next_stop.beliefs.induct)
                    detour_s = handling_s + steps * step_s
                    delay_s = arrivals_s[before] + detour_s - pickups_s[before]
                    inserted_s = arrivals_s[before] + delay_s * (len(self.path) - before)
                    cost_s, place = min((cost_s, place), (inserted_s, before))
                claim = WinningBid(_warped(cost_s, ceiling), me)
                if claim.beats(held):
                    liking = listed.waited_s + now - beliefs.listed_at - cost_s
                    stop = Stop(beliefs, beliefs.epoch, listed.serial, ejects[listed.eject])
                    yield liking, stop, place, claim

    def _pickups_s(self, path: Sequence[Stop], availability: Availability) -> list[float]:
        step_s = self._context.floor.cell_m / availability.speed_m_s
        clock_s, cell = availability.free_in_s, availability.free_cell
        pickups_s = []
        for stop in path:
            clock_s += self._steps_from(cell)[stop.beliefs.induct] * step_s
            pickups_s.append(clock_s)
            cell = stop.eject_cell
            clock_s += 2 * self._context.handling_s + self._loaded_steps(cell, stop.beliefs.induct) * step_s
        return pickups_s


def _warped(cost_s: float, ceiling: int) -> int:
    return max(1, min(ceiling, TOP_BID - round(cost_s * BID_PER_S)))
