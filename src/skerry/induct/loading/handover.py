"""The handover of parcels from an induct station's belt to the robots on its dock.

A parcel is in one of two places, and this module moves it between them. It waits in the belt's queue
(`belt_queue.py`) until the auctioneer awards it to a robot in a berth (`berths.py`). From when the belt
accepts the order to load, it belongs to that loading (`loading.py`), which ends in one of these ways:

    moved        the row gets its pickup, and the robot its token
    called off   the parcel goes back into the queue
    withdrawn    likewise
    overtaken    the row has ended, or the parcel has turned up at an eject station

No parcel is handed over twice, since it leaves the queue in the same step in which its loading is ordered,
and comes back only if the vehicle has never been told to lift it, or the belt has withdrawn it unpicked.
"""

from collections.abc import Iterable, Iterator
from functools import partial
from math import inf

from msgspec.structs import replace

from skerry.induct.chutes.states import ChuteStates
from skerry.induct.config import InductConfig
from skerry.induct.loading.belt_head import BeltHead
from skerry.induct.loading.belt_list import correct_belt_list, unaccounted_for
from skerry.induct.loading.belt_queue import BeltQueue
from skerry.induct.loading.berths import Award, Berths
from skerry.induct.loading.filling import Filling, first_trip_of
from skerry.induct.loading.loading import Loading, Stage
from skerry.induct.loading.loadings import Loadings
from skerry.induct.loading.pairing import Pairing
from skerry.induct.loading.parcel import Parcel
from skerry.induct.service.robot_drains import ASK_AGAIN_S, RobotDrains
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import LIFT_MS_MAX, UNWATCHED_LIFT, OutcomeKind, Row
from skerry.model.node_names import NOBODY, NodeId, name_of
from skerry.model.ports import FAULT_CHARS, Belt, Label, NodeContext, Sight, next_poll_s
from skerry.model.requests import BERTHS_BLOCKED
from skerry.model.shell_commands import with_command
from skerry.model.strategy import Auctioneer
from skerry.model.task_id import barcode_of
from skerry.net.dock import Dock, Grant, Ready

_IDLE_S = 30.0
_UNWATCHED_S = 3.0
_LONG_S = 60.0  # a wait this long for a parcel, or for a vehicle that is to come back, is named as a fault
_NAMED_S = 900.0  # a parcel that has ended unseen or wedged is named for so long
_NO_SENSOR = "no sensor saw it arrive: fit one, or set trust_lifts"
_NO_READER = (
    "its stand can't tell which parcel {} would get, and loads nothing. Set load_id_is_barcode if the "
    "vehicle reads barcodes, or run `skerry plan apply --accept blind-stand`"
)
_NOT_PICKED = "its parcel {} could not be picked by {}: free the parcel, or mend that lift"
_WEDGED = "its parcel {} was given up, since two robots could not pick it: take it off the belt"
_OUT_OF_ORDER = "its pick may have got another parcel"


class HandoverControl:
    """Starts each loading, and acts on how it ends."""

    def __init__(
        self,
        context: NodeContext,
        auctioneer: Auctioneer,
        belt: Belt,
        dock: Dock,
        ledger: Replica,
        drains: RobotDrains,
        chutes: ChuteStates,
        config: InductConfig,
    ) -> None:
        self._context = context
        self._recorder = context.recorder
        self._auctioneer = auctioneer
        self._belt = belt
        self._dock = dock
        self._ledger = ledger
        self._drains = drains
        self._chutes = chutes
        self._counted_at = inf
        self._unseen, self._unseen_at = "", -inf
        self._wedged, self._wedged_at = "", -inf
        self._refused = NOBODY  # the last robot in a berth, if it lacks the reader that the stand needs
        self._config = config
        self._berths = berths = Berths(context, belt)
        self._loadings = loadings = Loadings(context, belt, ledger, drains, berths, config)
        self._queue = BeltQueue(context, auctioneer, belt, ledger, berths, loadings, chutes, config)
        self._head = BeltHead(context, belt, ledger, self._queue, loadings.in_doubt, config)
        self._filling = Filling(context, belt, ledger, berths, loadings, chutes, config)
        self._pairing = Pairing(
            context, auctioneer, self._queue, self._head, berths, self._filling, loadings.in_doubt
        )
        self.needs_another_robot = self._pairing.needs_another_robot
        self._forgotten: set[str] = set()  # tasks whose pickup the belt's record has been found to lack
        self.parcels, self.awaits_diversion = self._queue.parcels, self._queue.awaits_diversion
        self.stand, self.stop_stand = self._queue.stand, self._queue.stand.stop_now
        self.pace, self.waits_s = self._queue.pace, self._queue.waits_s
        self.doubts = loadings.in_doubt
        self.robots = berths.robots
        self.still_has, self.can_withdraw = belt.still_has, belt.can_withdraw
        self.may_be_picked_in_vain = belt.may_be_picked_in_vain
        self.on_seen_by_a_person = belt.on_seen_by_a_person
        self.undecided = False  # a berth is free, with robots and parcels, but the auctioneer named no pair
        self.hears_of_a_stop = False  # from a robot that need not be at any dock
        self.on_the_wire = True  # some station has been heard lately

    @property
    def is_held(self) -> bool:
        """No loading can start before other stations have answered, or a blind stand may go on."""
        return self._queue.is_paused or self._loadings.wait_for_ledger

    def is_idle(self, now: float) -> bool:
        """Nothing has been loaded for a while, so the robots in its berths may stay there for ever."""
        return not (now < self._berths.all_free_at + _IDLE_S or self.doubts or self._queue.has_offers)

    def needs_a_berth(self, now: float) -> bool:
        """A vehicle is coming back for its loading, and no other loading is moving the line up."""
        return now >= self._berths.all_free_at and any(loading.is_put_off for loading in self.doubts.values())

    @property
    def unfetched(self) -> int:
        """How many parcels have waited for `give_up_s` while the line did not move."""
        free = (parcel for parcel in self.parcels.values() if not (parcel.blocked_by or self.stand.is_held))
        return sum(one.unvisited_s + one.put_off_s >= self._config.give_up_s for one in free)

    @property
    def blocked(self) -> int:
        """How many parcels have no chute that can take them."""
        return sum(self._queue.obstacle(task) is not None for task in self.parcels)

    def fault(self) -> str:
        """What holds the belt up, in words that begin with "its"."""
        return (self._belt.fault() or next(self._hold_ups(), ""))[:FAULT_CHARS]

    def _hold_ups(self) -> Iterator[str]:
        if self._refused != NOBODY and self.stand.needs_a_reader:
            yield _NO_READER.format(name_of(self._refused))
        for task, parcel in self.parcels.items():
            if parcel.failed_robots:
                yield _NOT_PICKED.format(barcode_of(task), name_of(parcel.failed_robots[-1]))
        for task, stop in self.asked_of_a_person().items():
            command = f"skerry stand {name_of(self._context.me)} --stop {stop} --head="
            advice = "its sensors can't find a parcel: if you see it on the belt, run "
            yield with_command(advice, command, barcode_of(task), FAULT_CHARS)
        for task, one in self.doubts.items():
            if one.is_stuck(self._context.handling_s) or (one.is_put_off and one.put_off_s >= _LONG_S):
                yield f"its loading of {barcode_of(task)} is stuck, and waits for {name_of(one.robot)}"
        for task, parcel in (self.parcels | {task: one.parcel for task, one in self.doubts.items()}).items():
            if max(parcel.seen_absent_s, parcel.missing_s or 0.0) >= _LONG_S:
                yield f"its belt does not show {barcode_of(task)}, which is saved"
        if self._wedged:
            yield _WEDGED.format(barcode_of(self._wedged))
        if self._unseen:
            rivals = ", ".join(map(name_of, sorted(self._belt.rivals())))
            why = f"{rivals} may still be in a pick" if rivals else _NO_SENSOR
            row = self._ledger.rows.get(self._unseen)
            why = _OUT_OF_ORDER if row and row.is_mistaken else why
            yield f"its parcel {barcode_of(self._unseen)} has ended unconfirmed, since {why}"
        if self._context.orders.fleet_is_paused:  # robots may stand at the dock in vain
            return
        head_waits_for_a_chute = self._head.task and self._queue.obstacle(self._head.task)
        if (robot := self._auctioneer.waiting_in_vain()) is not None and not head_waits_for_a_chute:
            floor = self._context.floor
            if self.robots:
                yield f"its belt does not load {name_of(next(iter(self.robots)))}, and may be jammed"
            else:
                where = floor.place(floor.cell_of(self._context.me))
                yield f"{BERTHS_BLOCKED}: clear the floor at {where} for {name_of(robot)}"

    def asked_of_a_person(self) -> dict[str, int]:
        """The loadings that only a person can put back, each with a number that their word has to name."""
        rows = filter(None, map(self._ledger.rows.get, filter(self._belt.needs_a_person, self.doubts)))
        return {row.task: row.serial + row.loading for row in rows}

    def on_ended_unseen(self, task: str, now: float) -> None:
        self._unseen, self._unseen_at = task, now

    def end_stop(self) -> None:
        """A person has put the stand in order, so the parcels' wait for a robot begins anew."""
        self.stand.end_stop()
        for parcel in self.parcels.values():
            parcel.unvisited_s = parcel.put_off_s = 0.0

    def is_out_of_date(self, task: str) -> bool:
        """Its row says that it waits, but it was picked up before the station's files went back in time."""
        row = self._ledger.committed.get(task) if task in self._forgotten else None
        return row is not None and row.open and not row.picked

    def unaccounted_for(self, tasks: Iterable[str]) -> list[str]:
        """One scan may miss a parcel, and none shows one that is being loaded."""
        unseen = (task for task in tasks if task not in self._queue.scanned_at_start)
        return unaccounted_for(unseen, self._belt, self._ledger)

    def unlisted(self) -> set[str]:
        return self._belt.unlisted()

    def off_the_belt(self) -> set[str]:
        """The loadings in doubt whose lifts have had their time, and whose parcels the belt has seen pass."""
        late = (task for task, one in self.doubts.items() if one.lasted_s >= self._context.handling_s)
        return {task for task in late if self._belt.sight(task) is Sight.PASSED}

    def is_past_recall(self, task: str) -> bool:
        """Its carrier is committed, and its loading can no longer be called off."""
        loading, row = self.doubts.get(task), self._ledger.committed.get(task)
        if loading is None or row is None or loading.stage is Stage.HELD:
            return False
        return row.carrier != NOBODY and row.call_offs == self._ledger.rows[task].call_offs

    def open(self, epoch: int, now: float) -> list[Label]:
        """Scans the belt, and returns the parcels that the ledger knows nothing of."""
        self._auctioneer.open(epoch, now)
        self._loadings.on_new_epoch(epoch)
        correct_belt_list(self._belt, self._ledger, self.doubts, self._recorder)
        labels = self._queue.open(epoch, now)
        self._forgotten = {one.task for one in self._belt.in_doubt() if self._belt.had_forgotten(one.task)}
        return [label for label in labels if label.task not in self._ledger.rows]

    def shut(self, now: float) -> None:
        """The station has been retired: its tasks are somebody else's, and its parcels a person's."""
        self.forget_belt(now)
        for label in (*self._belt.scan(), *self._belt.in_doubt()):
            self._belt.divert(label.task)

    def forget_belt(self, now: float) -> None:
        """Nothing is on offer any more. If the ledger has another volume, `open` scans the belt again."""
        for task in self.parcels:
            self._auctioneer.close(task, now)
        self.parcels.clear()
        self.doubts.clear()
        self._berths.award, self.undecided = None, False

    def on_plan(self, now: float) -> None:
        """The plan may have changed the number of berths, and added or removed a parcel's eject station."""
        self._berths.on_plan()
        self._queue.review(now)

    def on_change(self, task: str, now: float) -> None:
        self._queue.on_change(task, now)

    def withhold(self, eject: NodeId, on: bool) -> None:
        self._queue.withhold(eject, on)

    def on_ready(self, robot: NodeId, ready: Ready, now: float) -> None:
        self._berths.on_ready(robot, ready, now)
        self._refused = robot if self._pairing.lacks_a_reader(robot, self._head.task or "") else NOBODY

    def sends_off(self, robot: NodeId, now: float, *, in_any_case: bool) -> bool:
        """Whether a robot that has a parcel is to leave. If so, it is given no other."""
        if robot not in self.robots:
            return not any(loading.robot == robot for loading in self.doubts.values())
        has_a_parcel = self._pairing.has_a_parcel_for(robot)
        if leaves := in_any_case or self._filling.sends_off(robot, now, has_a_parcel=has_a_parcel):
            self.on_leaving(robot)
        return leaves

    def on_leaving(self, robot: NodeId) -> None:
        self._berths.on_leaving(robot)

    def repeat_token(self, robot: NodeId, task: str) -> None:
        if (row := self._ledger.rows.get(task)) and row.carrier == robot and row.deliverable:
            self._recorder.count("token_repeated")
            self._grant(row, robot)

    def _grant(self, row: Row, robot: NodeId) -> None:
        tour = self._filling.tour_with(row.task, robot)
        grant = Grant(row.task, row.token(robot), len(row.chutes) > 1, row.chutes, row.loading, tour)
        self._dock.send(robot, grant)

    def load(self, now: float, *, halted: bool = False) -> float:
        """Follows the loadings in doubt, starts another if one can start, and says when to look again."""
        if now >= self._unseen_at + _NAMED_S:
            self._unseen = ""
        if now >= self._wedged_at + _NAMED_S:
            self._wedged = ""
        knows_drains = self._drains.catch_up()
        self._loadings.watch_for_a_cut(now)
        # A lost history may have called a loading off, and given its parcel to another robot.
        for loading in () if self._queue.is_undone else list(self.doubts.values()):
            self._follow(loading, now, halted=halted)
        self._queue.review_the_stand(now, halted=halted)
        self._queue.resume_if_due(now, knows_drains=knows_drains, halted=halted)
        self.undecided = False
        is_awaited = bool(self.robots) and self._queue.has_offers
        wake = self._head.watch(now, is_awaited=is_awaited, is_stopped=halted or self.hears_of_a_stop)
        wake = min(wake, self._queue.await_first_answers(now, halted=halted))
        wake = wake if self.is_held else min(wake, self._start_loading(now, halted=halted))
        if not self._queue.is_undone:
            wake = min((wake, *(loading.due for loading in self.doubts.values())))
        return wake if knows_drains else min(wake, now + ASK_AGAIN_S)

    def suspend(self, now: float) -> None:
        """Takes the place of `load` while the station is not serving."""
        self._loadings.watch_for_a_cut(now)
        self._end_award(now)
        self.undecided = False

    def count_waiting(self, tick_s: float, now: float, *, halted: bool) -> dict[str, OutcomeKind]:
        """Adds to each parcel's wait, and returns those that are to be given up, each with its outcome.

        Only a pickup ahead of it renews a parcel's wait. A robot that is in sight, or an emergency stop, does
        not use that wait up, but has a limit of its own: the belt may be jammed, or the robot never come.
        """
        if any(parcel.is_missing for parcel in self.parcels.values()):
            self._queue.scan_again(now)
        self._berths.forget_absent(now)
        claimants = [one for one in map(self._auctioneer.claimant, self.parcels) if one is not None]
        is_stopped = halted or self.hears_of_a_stop
        if not halted:
            self._queue.count_rests(tick_s, now)
        is_put_off, meets = is_stopped or bool(self.doubts), self._context.capabilities.meets
        is_unseen = is_stopped or bool(self._belt.fault())  # the conveyor may stand still, or can't be read
        orders, floor, me = self._context.orders, self._context.floor, self._context.me
        is_unseen |= orders.fleet_is_paused or (floor.has(me) and floor.cell_of(me) in orders.paused_cells)
        for parcel in (*self.parcels.values(), *(loading.parcel for loading in self.doubts.values())):
            is_claimed = any(one != NOBODY and meets(one, parcel.requires) for one in claimants)
            parcel.count_absence(0.0 if is_unseen else tick_s)
            # Any robot that could take it may be standing in a paused place.
            if not (orders.has_a_pause and self._context.capabilities.is_met(parcel.requires)):
                parcel.count_waiting(tick_s, is_put_off=is_put_off or is_claimed or self._is_kept(parcel))
        was_unwatched, self._counted_at = now > self._counted_at + _UNWATCHED_S, now
        head = self.parcels.get(self._head.task or "")
        for task, parcel in self.parcels.items():
            if head and not set(head.requires) <= set(parcel.requires):  # it lacks no robot of its own
                parcel.unvisited_s = parcel.put_off_s = 0.0
            if was_unwatched:  # a chute may have been free meanwhile
                parcel.blocked_by = None
            parcel.count_blocking(self._queue.obstacle(task), tick_s)
        return {task: kind for task, parcel in self.parcels.items() if (kind := self._fate(task, parcel))}

    def _is_kept(self, parcel: Parcel) -> bool:
        """It stays on the belt for another reason than the lack of a robot that could take it."""
        capabilities = self._context.capabilities
        if not parcel.offer:
            return capabilities.is_met(parcel.requires)
        return any(capabilities.meets(robot, parcel.requires) for robot in self.robots)

    def _fate(self, task: str, parcel: Parcel) -> OutcomeKind | None:
        if parcel.has_waited_in_vain(self._config):
            # A diverted parcel had an outcome that this ledger lacks. Only `unconfirmed` contradicts none.
            is_in_doubt = parcel.may_have_left or self._belt.has_diverted(task)
            return OutcomeKind.UNCONFIRMED if is_in_doubt else OutcomeKind.NO_ROBOT
        holds_up_the_rest = task == self._head.task and not self.stand.is_held
        is_in_the_way = holds_up_the_rest and parcel.blocked_s >= self._config.blocked_head_s
        if is_in_the_way and parcel.blocked_by is OutcomeKind.CHUTE_FULL:
            is_in_the_way = self._chutes.confirm_blocked(self._ledger.rows[task])
        return parcel.blocked_by if is_in_the_way else None

    def _start_loading(self, now: float, *, halted: bool) -> float:
        queue, berths = self._queue, self._berths
        queue.withhold_if_due(now, halted=halted or self.hears_of_a_stop)
        if berths.robots or berths.award:
            queue.hold_back_changed(now)
        if berths.award and not self._still_stands(berths.award, now):
            queue.scan_again(now)
            self._end_award(now)
        if berths.award:
            return self._order(berths.award, now)
        if not (berths.robots and queue.has_offers):
            return inf
        if now < (not_before := max(berths.next_free_at, self._pairing.rests_until)):
            return not_before
        if not (candidates := berths.candidates(now, partial(self._pairing.may_load, now))):
            return inf
        if (pair := self._pairing.choose(candidates, now, halted=halted)) is None:
            berths.forgive_silence()  # they give way only to a robot that can be given a parcel
            self.undecided = True
            return inf
        return self._order(berths.make_award(*pair, now), now)

    def _still_stands(self, award: Award, now: float) -> bool:
        is_tried = self._berths.is_still_tried(award, now, partial(self._pairing.may_load, now))
        is_claimant = self._auctioneer.claimant(award.task) == award.robot
        return is_tried and is_claimant and self._pairing.allows(award.task, award.robot)

    def _end_award(self, now: float) -> None:
        if award := self._berths.award:
            self._recorder.count("handover_called_off")
            self._berths.on_award_failed(award, now)
            if self._queue.is_on_offer(award.task):
                self._queue.offer(award.task, now)

    def _order(self, award: Award, now: float) -> float:
        task, robot = award.task, award.robot
        offer, row = self.parcels[task].offer, self._ledger.rows[task]
        assert offer, "only a parcel on offer is handed over"
        if not self._belt.hand_over(task, robot, row.token(robot), row.loading):
            if not self._belt.awaits_answer(robot):
                self._recorder.count("belt_refused")
            due = self._belt.asks_again_at(robot)
            return due if due > now else now + next_poll_s(now - award.at)
        self._berths.on_ordered(award, now)
        trip = self._filling.on_ordered(award)
        loading = self._loadings.begin(award, self._queue.take(task, now), offer.rank_s, trip, now)
        # With mirrors, a lying robot is likelier than an old row.
        if loading.stage is Stage.BOUND and not self._ledger.peers:
            self._forgotten.add(task)
        self._follow(loading, now)
        return inf if self.is_held else max(self._berths.next_free_at, now)

    def _follow(self, loading: Loading, now: float, *, halted: bool = False) -> None:
        is_cut_off = not (self.on_the_wire and self._drains.has_caught_up)
        was_held, was_uncommitted = loading.stage is Stage.HELD, loading.waits_for_ledger
        self._loadings.follow(loading, now, is_excused=halted or is_cut_off)
        if was_uncommitted and not loading.waits_for_ledger:
            loading.lifting_at = now
        if was_held and loading.stage is Stage.LIFTING:
            self._filling.on_lifting(loading)
        elif loading.stage is Stage.MOVED:
            self._renumber_if_left_behind(loading, now)
            self._filling.on_pickup(loading, now)
            self._record_pickup(loading, now)
            self._queue.on_pickup(loading, now)
        elif loading.has_freed_its_parcel:
            self._queue.put_back(loading, now)
            if loading.parcel.is_wedged:
                self._wedged, self._wedged_at = loading.task, now
                self._recorder.event("parcel_wedged", task=loading.task, remedy="take it off the belt")

    def _renumber_if_left_behind(self, loading: Loading, now: float) -> None:
        """A robot that has come back for a parcel, after it has got rid of the others, begins a new trip.

        The trip of the row with more call-offs wins a join, so this counts as one.
        """
        rows = self._ledger.rows
        if (row := rows.get(loading.task)) is None or not (row.trip and row.open):
            return
        is_left_behind = row.trip != first_trip_of(row) and self._belt.began_a_trip(row.task)
        if loading.was_put_off and not is_left_behind:  # below protocol level 2, no vehicle says that
            others = (one for one in rows.values() if (one.carrier, one.trip) == (row.carrier, row.trip))
            is_left_behind = any(one.permits or one.rejected for one in others)
        if is_left_behind:
            trip = self._filling.on_ordered(Award(row.task, loading.robot, loading.speed_m_s, now))
            self._ledger.write(replace(row, trip=trip, call_offs=row.call_offs + 1))

    def _record_pickup(self, loading: Loading, now: float) -> None:
        if (row := self._ledger.rows.get(loading.task)) is None:
            return
        self._grant(row, loading.robot)
        evidence = row.evidence | self._belt.evidence(row.task)
        row = replace(row, picked=True, carrier=loading.robot, speed_m_s=loading.speed_m_s, evidence=evidence)
        # A mirror may have told the outcome of a task that has ended, and its times have to stand.
        if row.open:
            lift_ms = _lift_ms(loading, now) if self._context.plan_port.protocol_level >= 2 else 0
            row = replace(row, picked_up_at=self._context.wall(), lift_ms=lift_ms)
        self._ledger.write(row)


def _lift_ms(loading: Loading, now: float) -> int:
    if loading.is_inherited:
        return UNWATCHED_LIFT
    return 0 if loading.was_put_off else int(min(max(now - loading.lifting_at, 0.0) * 1000, LIFT_MS_MAX))
