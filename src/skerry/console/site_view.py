"""The page's source for a real site. Two threads ask the stations in rounds, whether or not a page is open.

One polls the stations, robots and eject stations, and makes a frame of each round. The other reads the
tasks, so that slow reads never delay showing that a node is silent. The last hour's frames are kept, for the
page's slider. Nothing is stored: after a restart the stations' retained outcomes fill the trends again.
"""

import asyncio
import heapq
import logging
import threading
import time
import zlib
from bisect import bisect_right
from collections.abc import Callable, Hashable
from concurrent.futures import Future
from functools import partial
from math import inf
from operator import attrgetter, itemgetter
from pathlib import Path
from typing import TypeVar, cast

from msgspec import msgpack
from msgspec.structs import replace

from skerry.archive import ArchivedTask
from skerry.archive.lookup import with_tour
from skerry.archive.words import tour_in_words
from skerry.client import Client, HubStatus, Place, Task
from skerry.client.site_problems import duration_in_words
from skerry.client.status_poller import StatusPoller
from skerry.client.threads import in_background
from skerry.client.transport import is_heir
from skerry.console.archive_search import ArchiveSearch
from skerry.console.page_model import (
    LISTED,
    FloorView,
    Frame,
    NotYet,
    PageStatus,
    ParcelState,
    ParcelTrace,
    Waiting,
)
from skerry.console.site_frames import TREND_S, WINDOW_S, frame_of, layout_of, steps_of
from skerry.console.tally import Tally, tally_of
from skerry.console.task_poller import TaskEntry, TaskPoller
from skerry.console.trends import NEAR_CUTOFF_S
from skerry.model.node_labels import NodeLabels
from skerry.model.node_names import id_of, is_mirror
from skerry.model.task_id import is_barcode
from skerry.model.tasks import ON_THE_BELT

log = logging.getLogger(__name__)

_ROUND_S = 2.0
_REST_A_STATION_S = 0.02
_STALE_S = 10.0
_LOOK_UP_AGAIN_S = 5.0
_TASKS_A_SECOND = 20_000  # for which an answer about all tasks is kept
_ANSWERS_KEPT = 64

T = TypeVar("T")


class SiteView:
    """Keeps the last hour of a site's frames and tasks, and answers the page from them."""

    def __init__(self, name: str, client: Client, archive: Path | None = None) -> None:
        self._archive = ArchiveSearch(archive)
        self._name = name
        self._client = client
        # Unix time that never jumps, so that frames stay in order.
        self._origin = time.time() - time.monotonic()
        self.poller = StatusPoller(client.transport, self._now)
        self.tasks = TaskPoller(client, self._now)
        self._status = HubStatus([], [], [], [])
        self._carried_to: dict[str | None, Place | None] = {}  # where each loaded robot was last seen
        self._layout: FloorView | None = None
        self._frames: list[tuple[float, bytes]] = []  # replaced whole, so that readers need no lock
        self._answers: dict[Hashable, tuple[float, object]] = {}  # likewise
        self._looked_up = ("", -inf)
        self._looking: Future[None] | None = None

    @property
    def answering(self) -> list[str]:
        return [station.name for station in self._status.stations if station.answers]

    @property
    def labels(self) -> NodeLabels:
        """The stations' own, since the console's endpoints.json may be old."""
        floor = self.poller.floor
        return NodeLabels(floor.labels, floor.former_labels) if floor else self._client.labels

    @property
    def fittest(self) -> str:
        """The station to ask for what any can do."""
        ready = [station.name for station in self._status.stations if station.ready]
        return (ready or self.answering or self._client.inducts)[0]

    def leader_of(self, induct: str) -> str:
        """The station that changes its tasks: itself, or its heir once it is retired."""
        return next((one.name for one in self._status.stations if is_heir(one, induct)), induct)

    @property
    def _ledgers(self) -> list[str]:
        """The site's stations, and those that were removed but whose tasks the others still hold."""
        held = [ledger.induct for station in self._status.stations for ledger in station.ledgers]
        return [name for name in dict.fromkeys([*self._client.inducts, *held]) if not is_mirror(id_of(name))]

    @property
    def _unread(self) -> list[str]:
        """The stations of which the table may lack tasks. One that nobody holds and is retired has none."""
        stations, now = self._status.stations, self._now()
        held = {ledger.induct for station in stations for ledger in station.ledgers}
        gone = {station.name for station in stations if station.phase == "retired"} - held
        unlisted = (
            [name for name in self.poller.floor.inducts if name not in held] if self.poller.floor else []
        )
        names = [name for name in dict.fromkeys([*self._ledgers, *unlisted]) if name not in gone]
        return [name for name in names if now - self.tasks.whole_at.get(name, -inf) > _STALE_S]

    def start(self) -> None:
        """The tasks of a large site are read less often, which leaves time for the frames."""
        rest_s = min(len(self._client.inducts) * _REST_A_STATION_S, _STALE_S / 3)
        for chore in ((self.poll_status_once, 0.0), (self.read_tasks_once, rest_s)):
            threading.Thread(target=_repeat, args=chore, daemon=True).start()

    def poll_status_once(self) -> None:
        self._client.reload()
        self.poller.ask_all()
        self._status = status = self.poller.status()
        self._carried_to = {robot.name: robot.place for robot in status.robots if robot.loaded}
        if (floor := self.poller.floor) is None:
            return
        for station in status.stations:
            if station.time is not None:
                offset_s = self.poller.answered_at[station.name] - station.time.timestamp()
                self.tasks.clock_offsets_s[station.name] = offset_s
        kept = self._frames
        if self._layout is None or self._layout.version != floor.version:
            self._layout, kept = layout_of(self._name, floor), []
        now = self._now()
        age_s = now - max(self.poller.answered_at.values())
        unread = self._unread  # before the entries, which another thread adds to
        frame = frame_of(now, floor, status, self.tasks.table.open_entries(), self._tally(), unread, age_s)
        kept = kept[bisect_right(kept, now - TREND_S, key=itemgetter(0)) :]
        self._frames = [*kept, (now, zlib.compress(msgpack.encode(frame), 1))]

    def read_tasks_once(self) -> None:
        self.tasks.read_all(self._ledgers, self.answering)
        self.tasks.table.prune(self._now() - TREND_S - WINDOW_S, self._ledgers)

    # What the page asks. Parcels are always shown as they are now.

    def layout(self) -> FloorView:
        if self._layout is None or not self._frames:
            if up := next((one for one in self._status.stations if one.phase != "down"), None):
                raise NotYet(f"{up.name} has answered, but can't show the site yet: {up.detail}")
            details = [station.detail for station in self._status.stations]
            raise NotYet(f"no station has answered yet ({details[0]})" if details else "asking the stations")
        return self._layout

    def latest_t(self) -> float:
        self.layout()
        return self._frames[-1][0]

    def frame(self, t: float) -> Frame:
        self.layout()
        frames = self._frames
        _, packed = frames[max(0, bisect_right(frames, t, key=itemgetter(0)) - 1)]
        frame = msgpack.decode(zlib.decompress(packed), type=Frame)
        return replace(frame, first=frames[0][0], last=frames[-1][0])

    async def status(self, t: float) -> PageStatus:
        silent, tally = self._unread, self._tally()
        unended = sorted(self.tasks.table.open_entries(), key=attrgetter("saved"))
        near = (one for one in unended if one.task.at_risk or _cutoff_in_s(one) < NEAR_CUTOFF_S)
        urgent = [one for one in near if not one.task.overdue]
        troubles = [
            *[entry for entry in unended if entry.task.overdue][:LISTED],
            *heapq.nsmallest(LISTED, urgent, key=_need_of_help),
            *tally.failed,
        ]
        return PageStatus(
            troubles=[self._state_of(entry) for entry in troubles],
            silent=silent,
            by_chute=tally.by_chute,
            by_destination=tally.by_destination,
            archive=self._archive.trouble,
            archive_warning=self._archive.warning,
        )

    async def search(self, text: str, t: float, limit: int) -> list[ParcelState]:
        """By part of a barcode, a node or a destination. An exact barcode comes first, then the newest.

        The archive is searched only for a whole barcode.
        """
        self._look_up(text)
        archived = await asyncio.to_thread(self._archive.find, text)
        wanted, node = text.lower(), self.labels.name(text)

        def is_named(task: Task) -> bool:
            is_its_destination = task.destination is not None and task.destination.lower() == wanted
            return node in (task.robot, task.induct, task.eject, *task.ejects) or is_its_destination

        def rank(entry: TaskEntry) -> tuple[bool, bool, float]:
            """Of a node's parcels, those that are still on a belt come first."""
            on_belt = entry.task.state in ON_THE_BELT
            return entry.task.id == text, on_belt and is_named(entry.task), entry.saved

        def best_matches() -> list[str]:
            entries = self.tasks.table.entries()
            if not text:
                return [one.task.uid for one in heapq.nlargest(limit, entries, key=attrgetter("saved"))]
            matches = (one for one in entries if wanted in one.task.id.lower() or is_named(one.task))
            return [one.task.uid for one in heapq.nlargest(limit, matches, key=rank)]

        matches = filter(None, map(self.tasks.table.get, self._recent(("search", text), best_matches)))
        forgotten = [entry for entry in archived if self.tasks.table.get(entry.task.uid) is None]
        found = heapq.nlargest(limit, [*matches, *forgotten], key=rank)
        return [self._state_of(entry) for entry in found]

    async def trace(self, task: str, t: float) -> ParcelTrace | None:
        entry = self.tasks.table.get(task) or await asyncio.to_thread(self._archive.get, task)
        if entry is None:
            return None
        others = (one.task for one in self.tasks.table.entries() if one.task.trip == entry.task.trip)
        tour = with_tour(entry.task, others).tour
        company = f"It is {tour_in_words(entry.task.id, tour, self.labels.label)}." if tour else ""
        return ParcelTrace(self._state_of(entry), list(steps_of(entry, self.labels)), company)

    async def on_belts(self, destination: str) -> Waiting:
        tasks = (entry for entry in self.tasks.table.open_entries() if entry.task.destination == destination)
        return Waiting([self._state_of(one) for one in tasks if one.task.state in ON_THE_BELT], self._unread)

    def _tally(self) -> Tally:
        return self._recent("tally", lambda: tally_of(self.tasks.table.entries(), self._now() - TREND_S))

    def _recent(self, question: Hashable, go_through_all: Callable[[], T]) -> T:
        """On a large site an answer is used again for a few seconds, however many pages are open."""
        now, kept_s = self._now(), len(self.tasks.table) // _TASKS_A_SECOND
        answers = {key: one for key, one in self._answers.items() if now < one[0] + kept_s}
        if question not in answers:
            answers = dict(list(answers.items())[-_ANSWERS_KEPT:]) | {question: (now, go_through_all())}
            self._answers = answers
        return cast(T, answers[question][1])

    def _look_up(self, barcode: str) -> None:
        """Asks the replicas of unread ledgers. No search waits for that, since the page searches again."""
        (last, at), unread = self._looked_up, self._unread
        is_due = barcode != last or self._now() > at + _LOOK_UP_AGAIN_S
        if unread and is_barcode(barcode) and is_due and (self._looking is None or self._looking.done()):
            self._looked_up = barcode, self._now()
            self._looking = in_background(partial(self.tasks.look_up, barcode, unread, self.answering))

    def _state_of(self, entry: TaskEntry) -> ParcelState:
        task, cutoff_in_s = entry.task, _cutoff_in_s(entry)
        return ParcelState(
            id=task.uid,
            barcode=task.id,
            attempt=task.attempt,
            state=task.state,
            induct=task.induct,
            eject=task.eject,
            robot=task.robot,
            overdue=task.overdue,
            last_seen=self._carried_to.get(task.robot, task.last_seen) if task.overdue else task.last_seen,
            reason=task.reason,
            cutoff_in_s=None if cutoff_in_s == inf else round(cutoff_in_s),
            expected_in_s=round(task.expected_at.timestamp() - time.time()) if task.expected_at else None,
            at_risk=task.at_risk,
            priority=task.priority,
            note=self._provenance(entry),
            is_stale=self._is_stale(entry),
            ejects=task.ejects,
            overflow=task.overflow,
            destination=task.destination,
            requires=task.requires,
        )

    def _provenance(self, entry: TaskEntry) -> str:
        induct = entry.task.induct
        if isinstance(entry.task, ArchivedTask):
            return "This is from the archive."
        if self._is_stale(entry):
            age = duration_in_words(self._now() - entry.read)
            return f"No station answers for {induct}. This is {age} old."
        return "" if induct in self.answering else f"{induct} is down. This is from a replica of its ledger."

    def _is_stale(self, entry: TaskEntry) -> bool:
        return not entry.task.ended and self._now() - entry.read > _STALE_S

    def _now(self) -> float:
        return self._origin + time.monotonic()


def _cutoff_in_s(entry: TaskEntry) -> float:
    task = entry.task
    return inf if task.ended or task.cutoff is None else task.cutoff.timestamp() - time.time()


def _need_of_help(entry: TaskEntry) -> tuple[bool, bool, float]:
    """Those at risk come first, and of those, the ones whose cutoff has yet to pass."""
    cutoff_in_s = _cutoff_in_s(entry)
    return not entry.task.at_risk, cutoff_in_s < 0, cutoff_in_s


def _repeat(round_of_reads: Callable[[], None], rest_s: float) -> None:
    while True:
        began = time.monotonic()
        try:
            round_of_reads()
        except Exception:  # the page says that its news is old, and the next round may succeed
            if threading.main_thread().is_alive():
                log.exception("a round of questions to the stations failed")
        time.sleep(max(_ROUND_S / 4, rest_s, began + _ROUND_S - time.monotonic()))
