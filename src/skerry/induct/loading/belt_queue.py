"""The parcels that wait on an induct station's belt, and which of them the auctioneer has *on offer*.

The others are *held back*. A parcel is offered only after a scan has shown it, and never if its row has a
carrier, whatever a scan shows. `on_change` works out from the row and the scan where a parcel belongs:

    a parcel that is   becomes      when
    saved              held back    its row is committed, and a scan shows it (`_admit`)
    held back          on offer     it is open, its label is right, its eject station is not withheld, and
                                    some robot of the site has what it requires. After a restart, its eject
                                    station must also have answered (`first_answers.py`)
    on offer           held back    one of those is no longer true, or the whole queue `is_paused`
    on the belt        missing      a scan lacks it, after the belt has refused a loading (`scan_again`)
    missing            held back    a scan shows it again
    being loaded       resting      the belt has not shown it, so the loading is called off (`put_back`)
    resting            held back    a few seconds have passed (`count_rests`)
    on the belt        diverted     an outcome is committed, such as a cancellation
"""

from collections.abc import Iterable, Sequence
from itertools import takewhile
from math import inf
from operator import attrgetter

from msgspec.structs import replace

from skerry.fleet_orders.barred_ways import BarredChutes
from skerry.induct.chutes.states import ChuteStates
from skerry.induct.config import InductConfig
from skerry.induct.loading.belt_list import forgotten_diversions, has_ended_on_the_belt, unaccounted_for
from skerry.induct.loading.berths import Berths
from skerry.induct.loading.blind_stand import BlindStand
from skerry.induct.loading.first_answers import FirstAnswers
from skerry.induct.loading.loading import Loading
from skerry.induct.loading.loadings import Loadings
from skerry.induct.loading.pace import Pace
from skerry.induct.loading.parcel import Offer, Parcel
from skerry.induct.loading.ranking import Ranking
from skerry.induct.loading.withholding import Withholding
from skerry.ledger.replica import Replica
from skerry.model.evidence import ParcelEvidence
from skerry.model.ledger_rows import EPOCH_SHIFT, GIVEN_UP_ON_THE_BELT, OutcomeKind, Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import Belt, Label, NodeContext
from skerry.model.strategy import Auctioneer


class BeltQueue:
    def __init__(
        self,
        context: NodeContext,
        auctioneer: Auctioneer,
        belt: Belt,
        ledger: Replica,
        berths: Berths,
        loadings: Loadings,
        chutes: ChuteStates,
        config: InductConfig,
    ) -> None:
        self._context = context
        self._recorder = context.recorder
        self._auctioneer = auctioneer
        self._belt = belt
        self._ledger = ledger
        self._berths = berths
        self._loadings = loadings
        self._config = config
        self._epoch = 0
        self.stand = BlindStand(context, belt, ledger)
        self.pace = Pace()
        self._ranking = Ranking(context, ledger, config, self.pace)
        self._withholding = Withholding(chutes, BarredChutes(context))
        self.withhold = self._withholding.ask
        self._first_answers = FirstAnswers(chutes)
        self._coming: set[str] = set()  # to a first-in, first-out belt
        self._unlisted: set[str] = set()  # their parcels may be on the belt, though its list lacks them
        self.parcels: dict[str, Parcel] = {}
        self.called_off: str | None = None
        """A task whose call-off is not yet committed. Meanwhile nothing is on offer."""
        self.knows_drains = False
        """Nor is anything until the station has learned which robots were drained before its start."""
        self.is_undone = False  # nor while a lost history may have loaded or cancelled these parcels
        self.scanned_at_start: set[str] = set()
        """The tasks whose parcels a scanner showed as this epoch began. No lost history has loaded them."""

    @property
    def is_paused(self) -> bool:
        return self.called_off is not None or not self.knows_drains or self.is_undone or self.stand.is_held

    @property
    def has_offers(self) -> bool:
        return any(parcel.offer for parcel in self.parcels.values())

    def on_offer(self) -> list[str]:
        """In the order of their ranks."""
        ranks = {task: parcel.offer.rank_s for task, parcel in self.parcels.items() if parcel.offer}
        return sorted(ranks, key=ranks.__getitem__)

    def waits_s(self, now: float) -> dict[str, float]:
        """For how long each parcel is expected to stay on the belt, where that can be told."""
        if self._context.equipment.is_fifo:
            by_arrival = sorted(self.parcels, key=lambda task: self.parcels[task].arrived_at)
            line = list(takewhile(self.is_on_offer, by_arrival))
        else:
            line, _ = self._ranking.in_order(self.parcels)
        first_came_at = min((self.parcels[task].arrived_at for task in line), default=now)
        return self.pace.waits_s(line, first_came_at, self._loadings.in_doubt, now)

    def is_on_offer(self, task: str) -> bool:
        return task in self.parcels and self.parcels[task].offer is not None

    def awaits_diversion(self, task: str) -> bool:
        is_listed = task in self._unlisted or task in self.parcels
        return is_listed or self._belt.awaits_diversion(task) or self.stand.may_yet_stop_for(task)

    def obstacle(self, task: str) -> OutcomeKind | None:
        """Why a parcel has nowhere to go, as the outcome that would say so."""
        if (row := self._ledger.rows.get(task)) is None:
            return None
        return (
            self._withholding.why(row.eject) if self._context.floor.has(row.eject) else OutcomeKind.EJECT_DOWN
        )

    def open(self, epoch: int, now: float) -> Sequence[Label]:
        """Takes in what the belt has at the start of an epoch, and returns it. Serials give the order."""
        self._epoch, self.is_undone = epoch, self._awaits_acceptance(self._ledger.rows)
        self._withholding.forget_silences()
        if epoch > 1:
            self._first_answers.on_restart(now)
        self.stand.open()
        self._unlisted = forgotten_diversions(
            self._belt, self._ledger, is_fifo=self._context.equipment.is_fifo
        )
        picked = (row for row in self._ledger.rows.values() if row.picked)
        self._divert_if_missed(max(picked, key=attrgetter("serial"), default=None))
        labels = sorted(self._belt.scan(), key=lambda one: self._serial(one.task))
        tasks = [label.task for label in labels]
        self.scanned_at_start = self._belt.scanned()
        tasks += (task for task, row in self._ledger.rows.items() if row.open and not row.picked)
        self._ranking.recall_arrivals(sorted(dict.fromkeys(tasks), key=self._serial), now)
        for label in labels:
            self.parcels[label.task] = self._ranking.new_parcel(label.task, label.eject, now)
        for label, robot in (in_doubt := self._belt.in_doubt()).items():
            parcel = self._ranking.new_parcel(label.task, label.eject, now)
            self._loadings.take_up(label.task, parcel, robot, now)
        return [*labels, *in_doubt]

    def on_change(self, task: str, now: float, *, in_halt: bool = False) -> None:
        """Brings the belt and the auctioneer into line with a task's row.

        Rows can be committed in any order, but a first-in, first-out belt admits their parcels by serial. So
        the ledger still has their order if the belt's file comes back old or empty.
        """
        self.stand.on_change(task)
        keeps_order = self._context.equipment.is_fifo or self._context.hardware.gives_only_its_head
        if task in self._coming or (keeps_order and self._is_to_come(task)):
            self._coming.add(task)
            self._unlisted.add(task)
        else:
            self._follow_row(task, now, in_halt=in_halt)
        for first in sorted(self._coming, key=lambda one: (self._serial(one), one)):
            if self._is_to_come(first) and first not in self._ledger.committed:
                break
            self._coming.discard(first)
            self._follow_row(first, now, in_halt=in_halt)

    def _is_to_come(self, task: str) -> bool:
        row, is_here = self._ledger.rows.get(task), task in self.parcels or task in self._loadings.in_doubt
        return row is not None and (row.open or task in self._unlisted) and not (row.picked or is_here)

    def _follow_row(self, task: str, now: float, *, in_halt: bool = False) -> None:
        row, committed = self._ledger.rows.get(task), self._ledger.committed.get(task)
        is_unlisted = task in self._unlisted
        self._unlisted.discard(task)
        if row is None:
            return
        if task in self._loadings.in_doubt:
            self._loadings.on_change(row)
            return
        self._divert_if_missed(row)
        if task not in self.parcels and committed and row.open and not row.picked:
            self._admit(row, now)
        elif task not in self.parcels and is_unlisted and has_ended_on_the_belt(row):
            self._recorder.count("diversion_recalled")
            self._belt.relist(Label(task, self._context.me, row.eject), row.serial)
            self.parcels[task] = Parcel(now, row.eject)
        if task in self.parcels and (row.picked or row.carrier != NOBODY):
            self._disown(row, now)
        if task in self.parcels:
            self._offer_or_hold_back(row, committed, now, in_halt=in_halt)
            if committed and not committed.open:
                self._belt.divert(task)
                del self.parcels[task]

    def _divert_if_missed(self, row: Row | None) -> None:
        if row and row.picked and ParcelEvidence.SEEN not in row.evidence:
            self._belt.divert_if_missed(row.task)

    def review(self, now: float, *, in_halt: bool = False) -> None:
        for task in list(self.parcels):
            self._follow_row(task, now, in_halt=in_halt)

    def scan_again(self, now: float) -> None:
        """A person may have taken a parcel off the belt, or put it back."""
        seen = {label.task for label in self._belt.scan()}
        if self._context.equipment.is_fifo:
            seen -= {task for task, parcel in self.parcels.items() if parcel.never_came}
        for task, parcel in list(self.parcels.items()):
            if (task in seen) == parcel.is_missing:
                self._recorder.count("parcel_found" if task in seen else "parcel_missing")
                parcel.missing_s = None if task in seen else 0.0
                self._follow_row(task, now)

    def withhold_if_due(self, now: float, *, halted: bool) -> None:
        withholding, berths = self._withholding, self._berths
        withholding.set_deadlines(now, halted=halted)
        if not withholding.is_pending:
            return
        is_due = now >= withholding.switch_by and not self._auctioneer.fleet_halted(now)
        if is_due or (now >= berths.next_free_at and berths.candidates(now)):
            self._switch_withholding(now)
        elif withholding.has_releases:
            self._switch_withholding(now, in_halt=True)

    def await_first_answers(self, now: float, *, halted: bool) -> float:
        """Says when to call again."""
        if self._first_answers.step(now):
            self.review(now, in_halt=halted or self._auctioneer.fleet_halted(now))
        return self._first_answers.due

    def hold_back_changed(self, now: float) -> None:
        """A robot has come, so the parcels that are being given up or redirected must go off offer."""
        for task in self.parcels:
            if (row := self._ledger.rows.get(task)) and (not row.open or self._is_redirecting(row)):
                self._hold_back(task, now)

    def next_for(self, robot: NodeId, now: float, *, halted: bool) -> str | None:
        """While any parcel is urgent, the one that this robot in a berth must take. It is ranked first.

        A new rank voids the bids for a parcel. So it is given only here, just before an award: the views of a
        fleet that stands still don't follow the clock.
        """
        self.pace.speed_m_s = self._berths.robots[robot].speed_m_s
        if self._context.equipment.is_fifo:
            return None
        meets = self._context.capabilities.meets
        its_own = {task: parcel for task, parcel in self.parcels.items() if meets(robot, parcel.requires)}
        order, any_urgent = self._ranking.in_order(its_own)
        first = order[0] if any_urgent else None
        for task, rank_s in () if halted else self._ranking.outdated(its_own, first).items():
            self._rank_anew(task, rank_s, now)
        return first

    def keep_in_line(self, head: str | None, now: float) -> None:
        """Makes the ranks follow the order in which parcels stand on a first-in, first-out belt."""
        for task, rank_s in self._ranking.out_of_line(self.parcels, head).items():
            self._rank_anew(task, rank_s, now)

    def _rank_anew(self, task: str, rank_s: float, now: float) -> None:
        parcel = self.parcels[task]
        assert parcel.offer, "only a parcel on offer has a rank"
        parcel.offer = Offer(rank_s, parcel.offer.level)
        self.offer(task, now)

    def offer(self, task: str, now: float, *, in_halt: bool = False) -> None:
        """A parcel that is on offer already keeps its rank, unless its priority has changed."""
        row, parcel = self._ledger.rows[task], self.parcels[task]
        self._berths.on_offered(task)
        if parcel.offer is None or parcel.offer.level != row.level:
            parcel.offer = Offer(self._ranking.rank_s(row, parcel, self._context.wall()), row.level)
        if parcel.requires:
            self._auctioneer.require(task, self._context.capabilities.mask(parcel.requires))
        if in_halt:
            self._auctioneer.offer_in_halt(task, row.eject, parcel.offer.rank_s, now)
        else:
            self._auctioneer.offer(task, row.eject, parcel.offer.rank_s, now, fresh=parcel.fresh)
        parcel.fresh = False

    def take(self, task: str, now: float) -> Parcel:
        """Out of the queue, so that no robot can be given it and no client can change it."""
        self._hold_back(task, now)
        return self.parcels.pop(task)

    def on_pickup(self, loading: Loading, now: float) -> None:
        self._divert_if_missed(self._ledger.rows.get(loading.task))  # before the next loading can start
        self.pace.on_pickup(loading, now)
        for other, parcel in list(self.parcels.items()):
            parcel.on_pickup(loading.rank_s)
            parcel.overtaken += parcel.arrived_at < loading.parcel.arrived_at and parcel.offer is not None
            if parcel.turns_to_wait == 1:
                parcel.least_rank_s = -inf
                self._hold_back(other, now)
                self._follow_row(other, now)
            parcel.turns_to_wait = max(parcel.turns_to_wait - 1, 0)

    def put_back(self, loading: Loading, now: float) -> None:
        """The next loading would wait for its carrier to be committed, and so for this call-off to be."""
        assert loading.has_freed_its_parcel, "the parcel may have left"
        self.parcels[loading.task], self.called_off = loading.parcel, loading.task
        loading.parcel.on_called_off(loading.sight)
        if loading.has_failed:
            loading.parcel.on_failed_pick(loading.robot)
        if loading.sight.lacks_the_parcel:
            self._recorder.count("parcel_absent")
            if not self._context.equipment.is_fifo:
                self._ranking.send_to_the_back(loading.task, self.parcels, now)
        for task in self.parcels:  # or the robots would keep coming back for what they can't be given
            self._hold_back(task, now)

    def count_rests(self, tick_s: float, now: float) -> None:
        for task, parcel in list(self.parcels.items()):
            if parcel.rest_s:
                parcel.rest_s = max(parcel.rest_s - tick_s, 0.0)
                self._follow_row(task, now)

    def review_the_stand(self, now: float, *, halted: bool) -> None:
        """Takes the parcels off offer while a blind stand is held, so that they draw no robots."""
        was_held = self.stand.is_held
        self.stand.review()
        if self.stand.is_held != was_held:
            self.review(now, in_halt=halted or self._auctioneer.fleet_halted(now))

    def resume_if_due(self, now: float, *, knows_drains: bool, halted: bool) -> None:
        if not self.is_paused:
            return
        self.knows_drains = knows_drains
        self.is_undone = self._awaits_acceptance((*self.parcels, *self._loadings.in_doubt))
        if (task := self.called_off) is not None:
            row, committed = self._ledger.rows.get(task), self._ledger.committed.get(task)
            if row is None or (committed and committed.call_offs >= row.call_offs):
                self.called_off = None
        if not self.is_paused:
            self.review(now, in_halt=halted or self._auctioneer.fleet_halted(now))

    def _awaits_acceptance(self, tasks: Iterable[str]) -> bool:
        belt, ledger = self._belt, self._ledger
        return ledger.header.is_undone or (
            not belt.has_a_scanner() and any(unaccounted_for(tasks, belt, ledger))
        )

    def _serial(self, task: str) -> int:
        row = self._ledger.rows.get(task)
        return row.serial if row else self._belt.serial_of(task) or 0

    def _admit(self, row: Row, now: float) -> None:
        """The belt ignores a parcel that it has handed over, so the scan tells which kind this one is.

        One that was saved in this epoch has not been handed over. If the scan lacks it, it has yet to come.
        Nor has one whose row would have named its carrier first, if mirrors vouch for that row, or else the
        belt's own record does. One that the belt has diverted is missing for good.
        """
        self._belt.admit(Label(row.task, self._context.me, row.eject), row.serial)
        is_seen = any(label.task == row.task for label in self._belt.scan())
        epoch = row.serial >> EPOCH_SHIFT
        is_intact = bool(self._ledger.peers) and epoch > self._ledger.header.doubt_epoch
        never_left = row.carrier == NOBODY and (is_intact or not self._belt.has_handed_over(row.task))
        if self._belt.has_diverted(row.task):
            self._recorder.count("ledger_lacks_a_diversion")
            self.parcels[row.task] = Parcel(now, row.eject, missing_s=inf)
        elif (fresh := epoch == self._epoch) or is_seen or never_left:
            self._switch_withholding(now)
            parcel = self.parcels[row.task] = self._ranking.new_parcel(row.task, row.eject, now)
            parcel.fresh, parcel.missing_s = fresh, None if is_seen else 0.0
        else:
            self._recorder.count("handover_inferred_from_scan")
            evidence = row.evidence | self._belt.evidence(row.task)
            self._ledger.write(replace(row, picked=True, evidence=evidence))

    def _disown(self, row: Row, now: float) -> None:
        """The scan has shown a parcel whose loading had been ordered, so the belt has forgotten that."""
        self._recorder.count("scan_contradicts_ledger")
        parcel = self.take(row.task, now)
        if row.open and not row.picked:
            self._loadings.resume(row, parcel, now)
        else:
            self._belt.divert(row.task)

    def _offer_or_hold_back(self, row: Row, committed: Row | None, now: float, *, in_halt: bool) -> None:
        task, parcel = row.task, self.parcels[row.task]
        # A parcel that is being redirected can't be loaded until its label can say what the ledger says.
        routed = committed is not None and row.open and committed.route == row.route
        # The lost row of an adopted parcel may have required anything.
        requires = self._context.capabilities.in_use if row.adopted else row.requires
        if routed and (parcel.route, parcel.requires) != (row.route.version, requires):
            self._hold_back(task, now)
            parcel.route, parcel.requires = row.route.version, requires
        if routed and parcel.eject != row.eject:
            self._belt.admit(Label(task, self._context.me, row.eject))
            parcel.eject = row.eject
        in_transition = row.end.kind in GIVEN_UP_ON_THE_BELT or self._is_redirecting(row)
        is_there = not (parcel.is_missing or parcel.rest_s)
        can_go = is_there and not (parcel.has_waited_in_vain(self._config) or self.is_paused)
        has_chute = row.eject not in self._withholding.ejects and self._context.floor.has(row.eject)
        has_chute = has_chute and not self._first_answers.awaits(row.eject, now)
        if routed and can_go and has_chute and self._context.capabilities.is_met(requires):
            if parcel.offer is None or parcel.offer.level != row.level:
                self.offer(task, now, in_halt=in_halt)
        elif not (committed and committed.open and in_transition):
            # One that is being given up or redirected stays in the views until that is committed, or a robot
            # comes. So the views of a fleet that stands still change no sooner than the belt does.
            self._hold_back(task, now)

    def _hold_back(self, task: str, now: float) -> None:
        if self.parcels[task].offer:
            self.parcels[task].offer = None
            self._auctioneer.close(task, now)

    def _is_redirecting(self, row: Row) -> bool:
        committed = self._ledger.committed.get(row.task)
        return committed is not None and row.open and committed.route != row.route

    def _switch_withholding(self, now: float, *, in_halt: bool = False) -> None:
        changed = self._withholding.switch(releases_only=in_halt)
        for task in list(self.parcels) if changed else ():
            if (row := self._ledger.rows.get(task)) and row.eject in changed:
                is_withheld = row.eject in self._withholding.ejects
                self._recorder.count("parcel_withheld" if is_withheld else "parcel_released")
                self._follow_row(task, now, in_halt=in_halt)
