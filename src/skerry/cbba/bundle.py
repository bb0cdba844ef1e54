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

from skerry.cbba.book import Book
from skerry.cbba.page import UNCLAIMED, Claim
from skerry.hub.floor import Cell
from skerry.hub.ports import Setting
from skerry.hub.strategy import Outlook

BUNDLE_LENGTH = 3
TOP_BID = 0xFFFF
BID_PER_S = 10


@dataclass(frozen=True, slots=True)
class Stop:
    book: Book
    epoch: int
    serial: int
    eject_cell: Cell

    @property
    def claim(self) -> Claim | None:
        """None once the task has left its station's list."""
        return self.book.claims.get(self.serial) if self.book.epoch == self.epoch else None


class Bundle:
    def __init__(self, setting: Setting, length: int = BUNDLE_LENGTH) -> None:
        self.added: list[Stop] = []
        self.path: list[Stop] = []
        self._setting = setting
        self._length = length
        floor = setting.floor
        self._steps_from = lru_cache(maxsize=64)(lambda cell: floor.to_inducts[cell].tolist())

    def release_lost(self, now: float) -> None:
        """Forgets closed tasks. A lost one takes all later ones with it, whose bids counted on it."""
        for stop in [stop for stop in self.added if stop.claim is None]:
            self.added.remove(stop)
            self.path.remove(stop)
        for place, stop in enumerate(self.added):
            if (stop.claim or UNCLAIMED).robot != self._setting.me:
                self._setting.recorder.count("cbba_outbid")
                self.release_from(place, now)
                return

    def release_from(self, place: int, now: float) -> None:
        for stop in self.added[place:]:
            self.path.remove(stop)
            if (stop.claim or UNCLAIMED).robot == self._setting.me:
                self._setting.recorder.count("cbba_released")
                stop.book.put(stop.serial, UNCLAIMED, now)
        del self.added[place:]

    def reprice(self, outlook: Outlook, now: float) -> None:
        """Bids again from where the robot is now, or one that is nearly there could be outbid from afar."""
        bid, before_s = TOP_BID, 0.0
        for place, stop in enumerate(self.added):
            so_far = self.added[: place + 1]
            total_s = sum(self._pickups_s([stop for stop in self.path if stop in so_far], outlook))
            bid = _warped(total_s - before_s, bid)
            before_s = total_s
            stop.book.put(stop.serial, Claim(bid, self._setting.me), now)

    def fill(self, books: Iterable[Book], outlook: Outlook, now: float) -> None:
        books = [book for book in books if book.lots]
        while len(self.added) < self._length:
            best = max(self._winnable(books, outlook, now), key=lambda option: option[0], default=None)
            if best is None:
                return
            _, stop, place, claim = best
            self._setting.recorder.count("cbba_bid")
            self.added.append(stop)
            self.path.insert(place, stop)
            stop.book.put(stop.serial, claim, now)

    def _winnable(
        self, books: Sequence[Book], outlook: Outlook, now: float
    ) -> Iterator[tuple[float, Stop, int, Claim]]:
        """Each task that this robot could outbid: its liking for it, its place in the path, the bid."""
        me, ejects = self._setting.me, self._setting.floor.ejects
        ceiling = (self.added[-1].claim or UNCLAIMED).bid if self.added else TOP_BID
        pickups_s = self._pickups_s(self.path, outlook)
        step_s = self._setting.floor.cell_m / outlook.speed_m_s
        handling_s = 2 * self._setting.handling_s
        # When, and how far from each station, the robot would be free before each place in the path.
        gaps = [(outlook.free_in_s, self._steps_from(outlook.free_cell))]
        for stop, pickup_s in zip(self.path, pickups_s, strict=True):
            steps = self._steps_from(stop.eject_cell)
            gaps.append((pickup_s + handling_s + steps[stop.book.induct] * step_s, steps))
        for book in books:
            arrivals_s = [free_s + steps[book.induct] * step_s for free_s, steps in gaps]
            at_most = _warped(arrivals_s[0], ceiling)
            for lot, held in zip(book.lots, book.claims.values(), strict=True):
                if held.bid > at_most or held.robot == me:
                    continue
                cost_s, place = arrivals_s[-1], len(self.path)
                for before, next_stop in enumerate(self.path):
                    if arrivals_s[before] >= cost_s:
                        break
                    steps_to = self._setting.floor.to_inducts[ejects[lot.eject]].item
                    detour_s = handling_s + (steps_to(book.induct) + steps_to(next_stop.book.induct)) * step_s
                    delay_s = arrivals_s[before] + detour_s - pickups_s[before]
                    inserted_s = arrivals_s[before] + delay_s * (len(self.path) - before)
                    cost_s, place = min((cost_s, place), (inserted_s, before))
                claim = Claim(_warped(cost_s, ceiling), me)
                if claim.beats(held):
                    liking = lot.waited_s + now - book.listed_at - cost_s
                    yield liking, Stop(book, book.epoch, lot.serial, ejects[lot.eject]), place, claim

    def _pickups_s(self, path: Sequence[Stop], outlook: Outlook) -> list[float]:
        step_s = self._setting.floor.cell_m / outlook.speed_m_s
        clock_s, cell = outlook.free_in_s, outlook.free_cell
        pickups_s = []
        for stop in path:
            clock_s += self._steps_from(cell)[stop.book.induct] * step_s
            pickups_s.append(clock_s)
            cell = stop.eject_cell
            clock_s += 2 * self._setting.handling_s + self._steps_from(cell)[stop.book.induct] * step_s
        return pickups_s


def _warped(cost_s: float, ceiling: int) -> int:
    return max(1, min(ceiling, TOP_BID - round(cost_s * BID_PER_S)))
