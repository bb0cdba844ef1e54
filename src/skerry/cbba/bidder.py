"""A robot's part: hear the neighbours, release what was lost, fill the bundle, speak.

The paper says nothing of a robot with an empty bundle. Left where it delivered, it would never hear of a
station that no other robot passes. So it waits at the nearest station, and from there it visits those of
which the gossip has had no word for a while.
"""

from collections.abc import Sequence
from math import inf

from skerry.cbba.bundle import Bundle
from skerry.cbba.peer import Peer
from skerry.hub.floor import Cell
from skerry.hub.names import Kind, NodeId, number_of
from skerry.hub.ports import Radio, Setting
from skerry.hub.strategy import Outlook

_REPRICE_S = 1.0
_SHUN_S = 20.0
_UNHEARD_S = 30.0


class CbbaBidder:
    def __init__(self, setting: Setting, radio: Radio) -> None:
        self.charger: Cell | None = None
        self._setting = setting
        self.peer = Peer(setting, radio)
        self.bundle = Bundle(setting)
        self._floor = setting.floor
        self._outlook: Outlook | None = None
        self._priced_for: Outlook | None = None
        self._reprice_at = -inf
        self._filled_at_changes = -1
        self._shunned_until: dict[int, float] = {}
        self._haunt: int | None = None  # where to wait while the bundle is empty
        self._roam_at = inf

    @property
    def goal(self) -> NodeId | None:
        induct = self.bundle.path[0].book.induct if self.bundle.path else self._haunt
        return None if induct is None else Kind.INDUCT + induct

    def on_plan(self, now: float) -> None:
        if self._floor is not self._setting.floor:
            self.bundle.release_from(0, now)
            self.bundle, self._floor = Bundle(self._setting), self._setting.floor
            self._haunt = self._priced_for = None
            self._filled_at_changes = -1

    def on_outlook(self, outlook: Outlook, now: float) -> None:
        self._outlook = outlook

    def report(self, packed: bytes, now: float) -> None:
        """This strategy carries no status reports."""

    def on_silent_dock(self, induct: NodeId, now: float) -> None:
        self._shunned_until[number_of(induct)] = now + _SHUN_S
        self._haunt = None
        self.bundle.release_lost(now)
        if self.goal == induct:
            self.bundle.release_from(0, now)

    def note(self, now: float) -> bytes:
        return b""

    def on_note(self, note: bytes, now: float) -> None:
        if note:
            self.peer.read(
                Kind.INDUCT, note, now
            )  # no station is ever a winner, so any one will do as sender

    def step(self, now: float, frames: Sequence[bytes]) -> float:
        self.peer.hear(frames, now)
        self.bundle.release_lost(now)
        if self._outlook is not None and self.peer.may_speak(now):  # a bid is no use until it can be said
            self._bid(self._outlook, now)
        return self.peer.speak(now)

    def _bid(self, outlook: Outlook, now: float) -> None:
        if not outlook.available:
            self.bundle.release_from(0, now)
            self._haunt = self._priced_for = None
            return
        if now >= self._reprice_at:
            self._reprice_at = now + _REPRICE_S
            self._filled_at_changes = -1
            self._priced_for = None
            if not outlook.halted:  # a fleet that stands still must not churn
                self._shunned_until = {n: end for n, end in self._shunned_until.items() if end > now}
        if self._priced_for is None or self._priced_for.free_cell != outlook.free_cell != outlook.cell:
            self._priced_for = outlook
            self.bundle.reprice(outlook, now)
        books = [book for book in self.peer.books.values() if book.induct not in self._shunned_until]
        books = [book for book in books if self._floor.has(Kind.INDUCT + book.induct)]
        if self._filled_at_changes != sum(book.changes for book in books):
            self.bundle.fill(books, outlook, now)
            self._filled_at_changes = sum(book.changes for book in books)
        if self.bundle.path or outlook.free_in_s > 0:
            self._haunt = None
        else:
            self._idle(outlook, now)

    def _idle(self, outlook: Outlook, now: float) -> None:
        if self._haunt is not None and now < self._roam_at:
            if outlook.cell != self._setting.floor.inducts[self._haunt]:
                self._roam_at = now + _UNHEARD_S
            return
        steps = self._setting.floor.to_inducts[outlook.cell].tolist()
        existing = map(number_of, self._setting.floor.induct_ids)
        choices = [n for n in existing if n not in self._shunned_until]
        self._roam_at = now + _UNHEARD_S
        if self._haunt is None:
            self._haunt = min(choices, key=steps.__getitem__, default=None)
            return
        books = self.peer.books
        if unheard := [n for n in choices if n not in books or now - books[n].listed_at > _UNHEARD_S]:
            self._setting.recorder.count("cbba_roamed")
            self._haunt = self._setting.random.choices(unheard, [1 / (1 + steps[n]) for n in unheard])[0]
