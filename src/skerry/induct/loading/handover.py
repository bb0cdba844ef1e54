"""The handover of parcels from an induct station's belt to the robots on its dock.

*The belt decides whether a parcel can be handed over, not the ledger.* A parcel is offered only after a scan
has shown it, and is off offer from when its loading is ordered. So there is no second handover
whatever the disk forgets, and a handover waits for no disk and no mirror: the ledger is told afterwards. If
that is lost, the next scan shows the parcel gone, and the eject station names the carrier when it arrives.

That is enough in an emulated run. On a real site a scan may be old, a station may have a second copy and a
robot may lie, so the belt holds each loading back until the ledger has committed the carrier. A parcel whose
row has a carrier is never offered, whatever a scan shows.

If that commit takes long, the robot moves on, and may be drained or switched off. So the station *calls the
loading off*, which frees the row of its carrier. Only the sequencer that ordered it may do so, and only while
it still holds it back: nobody else knows that the vehicle has not been told to lift. So its last act before
that is to have the vehicle confirm that it is still there (`_may_start`).

    a parcel that is   becomes      when
    saved              held back    its row is committed, and a scan shows it (`_admit`)
    held back          on offer     it is open, its label is right, and its eject station is not withheld
    on offer           held back    one of those three is no longer true
    on offer           awarded      a berth is free, and the auctioneer pairs it with a robot (`load`)
    awarded            on offer     the robot leaves, or the belt refuses for too long (`_still_stands`)
    awarded            in doubt     the belt orders the loading (`_hand_over`)
    in doubt           in doubt     the belt holds the loading back, until its carrier is committed
    in doubt           held back    that takes too long, or the robot is drained or silent: it is called off
    on offer           held back    until another's call-off is committed
    in doubt           handed over  the belt says so (`_settle`), or the parcel reaches its eject station
    in doubt           held back    the belt says that it has not moved, and never will
    in doubt           unconfirmed  nobody has said either for `give_up_s` in which the ledger could commit
    on the belt        missing      a scan lacks it, after the belt has refused a loading (`_scan_again`)
    missing            held back    a scan shows it again
    on the belt        no_robot     no robot has fetched it for too long (`count_waiting`)
    on the belt        diverted     an outcome is committed, such as a cancellation
"""

from collections.abc import Iterator
from dataclasses import dataclass
from math import inf

from msgspec.structs import replace

from skerry.induct.config import InductConfig
from skerry.induct.service.robot_drains import RobotDrains
from skerry.ledger.replica import Replica
from skerry.model.ledger_rows import EPOCH_SHIFT, GIVEN_UP_ON_THE_BELT, Row
from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import TRANSFER_POLL_S, Belt, Label, NodeContext, Transfer
from skerry.model.strategy import TIE_S, Auctioneer
from skerry.net.dock import PRESENT_S, Dock, Grant

_RETRY_S = 0.01
_TRY_BRIEFLY_S = 0.05  # while another robot is waiting
_TRY_LONG_S = 0.9
_TRY_BLOCKED_S = 5.0
_SWITCH_S = 120.0
_IDLE_S = 30.0
_LEAST_GAP_S = 0.001  # between two arrivals
_COMMIT_S = 3.0  # for a carrier; it doubles with each call-off, so that a slow ledger still loads
_DOUBLINGS_MAX = 6
_CONFIRM_S = 1.0  # for the vehicle, once the carrier is committed; twice that after a call-off
_LONGEST_POLL_S = 1.0  # a longer gap was a pause, in which the vehicle was not asked


@dataclass(slots=True)
class _Parcel:
    arrived_at: float
    eject: NodeId  # on its label
    fresh: bool = False
    rank_s: float | None = None  # while it is on offer
    level: int = 0
    # Since it came, or since a robot fetched a parcel that was ahead of it:
    unvisited_s: float = 0.0  # the time in which no robot was to be expected
    put_off_s: float = 0.0  # and the rest
    missing_s: float | None = None  # for how long scans have lacked it

    def on_pickup(self, rank_s: float) -> None:
        """Of another parcel. If this one was passed over, it was not for lack of robots."""
        is_behind = self.rank_s is not None and self.rank_s >= rank_s
        self.unvisited_s, self.put_off_s = 0.0, 0.0 if is_behind else self.put_off_s + self.unvisited_s


@dataclass(slots=True)
class _Waiter:
    speed_m_s: float
    heard_at: float
    failed_at: float = -inf


@dataclass(slots=True)
class _Award:
    task: str
    robot: NodeId
    speed_m_s: float
    at: float


@dataclass(slots=True)
class _Doubt:
    parcel: _Parcel
    robot: NodeId
    speed_m_s: float
    asked_at: float
    rank_s: float = inf  # the parcel's, when it was on offer
    waited_s: float = 0.0  # for the vehicle's word
    put_off_s: float = 0.0  # by an emergency stop or the vehicle's other work, which don't count as waiting
    held: bool = False  # the loading may start once the ledger has its carrier
    call_off_at: float = inf  # if it is still held then
    check_at: float = inf  # from then on, it starts only once a quorum has said that the robot is in service
    check: Iterator[None] | None = None
    lost: bool = False  # only the ledger knows of it, so the belt can't be asked


class HandoverControl:
    """Keeps the belt, the auctioneer's offers and the ledger in agreement, and starts each loading."""

    def __init__(
        self,
        context: NodeContext,
        auctioneer: Auctioneer,
        belt: Belt,
        dock: Dock,
        ledger: Replica,
        drains: RobotDrains,
        config: InductConfig,
    ) -> None:
        self._context = context
        self._recorder = context.recorder
        self._auctioneer = auctioneer
        self._belt = belt
        self._dock = dock
        self._ledger = ledger
        self._drains = drains
        self._config = config
        self._epoch = 0
        self._withheld: set[NodeId] = set()  # eject stations
        self._to_withhold: set[NodeId] = set()  # what that is to become, at the next good moment
        self._switch_by = self._release_by = inf
        self._award: _Award | None = None
        self._called_off: str | None = None  # until that is committed; meanwhile nothing is on offer
        self._silent_at: dict[NodeId, float] = {}  # robots that have failed to confirm, since one last did
        self._berths_free_at = [-inf] * context.equipment.berths  # the soonest first
        self._arrivals: dict[str, float] = {}  # of the parcels from before this epoch
        self._forgotten: set[str] = set()  # tasks whose pickup the belt's record has been found to lack
        self.parcels: dict[str, _Parcel] = {}
        self.doubts: dict[str, _Doubt] = {}  # not among `parcels`, so no client can cancel or change them
        self.robots: dict[NodeId, _Waiter] = {}  # the one that has waited longest comes first
        self.undecided = False  # a berth is free, with robots and parcels, but the auctioneer named no pair
        self.hears_of_a_stop = False  # from a robot that need not be at any dock
        self.on_the_wire = True  # some station has been heard lately

    @property
    def _free_at(self) -> float:
        """When a berth is next free. Loadings overlap, but start one at a time, each with its own award."""
        return self._berths_free_at[0]

    @property
    def is_held(self) -> bool:
        """A loading, or its call-off, waits for the ledger. Meanwhile no other starts."""
        return self._called_off is not None or any(doubt.held for doubt in self.doubts.values())

    def is_idle(self, now: float) -> bool:
        """Nothing has been loaded for a while, so the robots in its berths may stay there for ever."""
        is_recent = now < self._berths_free_at[-1] + _IDLE_S
        return not (is_recent or self.doubts or any(one.rank_s is not None for one in self.parcels.values()))

    @property
    def unfetched(self) -> int:
        """How many parcels have waited for `give_up_s` while the line did not move."""
        return sum(one.unvisited_s + one.put_off_s >= self._config.give_up_s for one in self.parcels.values())

    def open(self, epoch: int, now: float) -> list[Label]:
        """Scans the belt, and returns the parcels that the ledger knows nothing of."""
        self._epoch = epoch
        self._auctioneer.open(epoch, now)
        rows = self._ledger.rows
        for label in (*self._belt.scan(), *self._belt.in_doubt()):
            serial, row = self._belt.serial_of(label.task), rows.get(label.task)
            if row and serial == 0:  # an earlier release has listed it
                self._belt.admit(label, row.serial)
            elif row is None and serial is not None and serial < self._ledger.header.horizon:
                self._recorder.count("belt_listed_a_pruned_task")  # so its list is old
                self._belt.divert(label.task)
        for doubt in self.doubts.values():  # another sequencer may have started it meanwhile
            doubt.call_off_at = doubt.check_at = inf
        for label, robot in self._belt.in_doubt().items():
            if label.task not in self.doubts and self._ledger_knows_better(rows.get(label.task), robot):
                self._belt.call_off(label.task)
        labels = sorted(self._belt.scan(), key=lambda one: self._serial(one.task))
        in_doubt = self._belt.in_doubt()
        self._arrivals = self._recall_arrivals(labels, now)
        for label in labels:
            self.parcels[label.task] = _Parcel(self._arrivals[label.task], label.eject)
        for label, robot in in_doubt.items():
            parcel = _Parcel(self._arrivals.get(label.task, now), label.eject)
            self.doubts.setdefault(label.task, _Doubt(parcel, robot, 0.0, now))
        self._forgotten = {label.task for label in in_doubt if self._belt.had_forgotten(label.task)}
        return [label for label in (*labels, *in_doubt) if label.task not in rows]

    def _serial(self, task: str) -> int:
        row = self._ledger.rows.get(task)
        return row.serial if row else self._belt.serial_of(task) or 0

    def _recall_arrivals(self, labels: list[Label], now: float) -> dict[str, float]:
        """Serials give the order. The wall clock only adds to the waits, so a wrong one can't change that."""
        rows, wall = self._ledger.rows, self._context.wall()
        tasks = [label.task for label in labels]
        tasks += (task for task, row in rows.items() if row.open and not row.picked)
        arrivals, arrived_at = {}, now
        for task in sorted(dict.fromkeys(tasks), key=self._serial)[::-1]:
            saved_at = rows[task].saved_at if task in rows else 0.0
            waited_s = wall - saved_at if saved_at else 0.0
            gap_s = _LEAST_GAP_S if saved_at else self._context.handling_s
            arrivals[task] = arrived_at = min(arrived_at - gap_s, now - waited_s)
        return arrivals

    def _spread(self, rank_s: float) -> float:
        """Stretches time so that no two recalled parcels are tied, since the clock may have been wrong.

        Every rank is stretched alike, so a priority or a cutoff overtakes the same parcels as before.
        """
        added_s, later = 0.0, inf
        for arrived_at in self._arrivals.values():  # the newest first
            if arrived_at < rank_s:
                break
            added_s += max(self._context.handling_s - (later - arrived_at), 0.0)
            later = arrived_at
        return rank_s - added_s

    def is_out_of_date(self, task: str) -> bool:
        """Its row says that it waits, but it was picked up before the station's files went back in time."""
        row = self._ledger.committed.get(task) if task in self._forgotten else None
        return row is not None and row.open and not row.picked

    def _ledger_knows_better(self, row: Row | None, robot: NodeId) -> bool:
        """An old belt file may list a loading that has been called off, or even given to another. Or it may
        have needed the roll call to learn of one that the ledger has, which `_disown` then takes up."""
        if row is None:
            return False
        is_to_be_resumed = row.open and not row.picked and self._belt.had_forgotten(row.task)
        if not (is_to_be_resumed if row.carrier == robot else row.call_offs):
            return False
        return bool(self._ledger.peers) and row.serial >> EPOCH_SHIFT > self._ledger.header.doubt_epoch

    def shut(self, now: float) -> None:
        """The station has been retired: its tasks are somebody else's, and its parcels a person's."""
        for task in self.parcels:
            self._auctioneer.close(task, now)
        for label in (*self._belt.scan(), *self._belt.in_doubt()):
            self._belt.divert(label.task)
        self.parcels.clear()
        self.doubts.clear()
        self._award, self.undecided = None, False

    def on_plan(self, now: float) -> None:
        """The plan may have changed the number of berths, and added or removed a parcel's eject station."""
        berths = self._context.equipment.berths
        self._berths_free_at = ([-inf] * berths + self._berths_free_at)[-berths:]
        for task in list(self.parcels):
            self.on_change(task, now)

    def on_change(self, task: str, now: float, *, in_halt: bool = False) -> None:
        """Brings the belt and the auctioneer into line with a task's row."""
        row, committed = self._ledger.rows.get(task), self._ledger.committed.get(task)
        if row is None:
            return
        if task in self.doubts:
            if row.picked or row.rejected or (committed and not committed.open):
                self._belt.divert(task)
                del self.doubts[task]
                if row.rejected and not row.picked:
                    self._ledger.write(replace(row, picked=True))
            return
        if task not in self.parcels and committed and row.open and not row.picked:
            self._admit(row, now)
        if task in self.parcels and (row.picked or row.carrier != NOBODY):
            self._disown(row, now)
        if (parcel := self.parcels.get(task)) is None:
            return
        # A parcel that is being redirected can't be loaded until its label can say what the ledger says.
        routed = committed is not None and row.open and committed.route == row.route
        if routed and parcel.eject != row.eject:
            self._take_off_offer(task, now)
            self._belt.admit(Label(task, self._context.me, row.eject))
            parcel.eject = row.eject
        in_transition = row.end.kind in GIVEN_UP_ON_THE_BELT or self._is_redirecting(row)
        can_go = parcel.missing_s is None and not self._has_waited_in_vain(parcel) and not self._called_off
        if routed and can_go and row.eject not in self._withheld and self._context.floor.has(row.eject):
            if parcel.rank_s is None or parcel.level != row.level:
                self._offer(row, parcel, now, in_halt=in_halt)
        elif not (committed and committed.open and in_transition):
            # One that is being given up or redirected stays in the views until that is committed, or a robot
            # comes (`load`). So the views of a fleet that stands still change no sooner than the belt does.
            self._take_off_offer(task, now)
        if committed and not committed.open:
            self._belt.divert(task)
            del self.parcels[task]

    def withhold(self, eject: NodeId, on: bool) -> None:
        """A robot sent to a dead eject station is lost to the fleet for minutes, so its parcels wait here.

        It takes effect when a robot is at the dock or a parcel arrives. Until then it matters little, and
        a fleet that stands still is spared a change of its views.
        """
        self._to_withhold = self._to_withhold | {eject} if on else self._to_withhold - {eject}

    def on_ready(self, robot: NodeId, speed_m_s: float, now: float) -> None:
        if waiter := self.robots.get(robot):
            waiter.heard_at = now
        else:
            self._forget_absent(now)
            self.robots[robot] = _Waiter(speed_m_s, now)

    def on_leaving(self, robot: NodeId) -> None:
        self.robots.pop(robot, None)

    def repeat_token(self, robot: NodeId, task: str) -> None:
        if (row := self._ledger.rows.get(task)) and row.carrier == robot and row.deliverable:
            self._recorder.count("token_repeated")
            self._dock.send(robot, Grant(task, row.token(robot)))

    def load(self, now: float, *, halted: bool = False) -> float:
        """Follows the loadings in doubt, starts another if one can start, and says when to look again."""
        for task in list(self.doubts):
            self._settle(task, now, halted=halted)
        self._reopen_if_committed(now, halted=halted)
        self.undecided = False
        wake = inf if self.is_held else self._start_loading(now, halted=halted)
        return min(wake, now + TRANSFER_POLL_S) if self.doubts else wake

    def count_waiting(self, tick_s: float, now: float, *, halted: bool) -> list[str]:
        """Adds to each parcel's wait, and returns those that are to be given up.

        Only a pickup ahead of it renews a parcel's wait. A robot that is in sight, or an emergency stop, does
        not use that wait up, but has a limit of its own: the belt may be jammed, or the robot never come.
        """
        if any(parcel.missing_s is not None for parcel in self.parcels.values()):
            self._scan_again(now)
        self._forget_absent(now)
        is_claimed = any(self._auctioneer.claimant(task) not in (None, NOBODY) for task in self.parcels)
        is_stopped = halted or self.hears_of_a_stop
        is_put_off = is_stopped or is_claimed or bool(self.robots or self.doubts)
        for parcel in (*self.parcels.values(), *(doubt.parcel for doubt in self.doubts.values())):
            if parcel.missing_s is not None and not is_stopped:  # or the conveyor may stand still too
                parcel.missing_s += tick_s
            if is_put_off or parcel.rank_s is None:
                parcel.put_off_s += tick_s
            else:
                parcel.unvisited_s += tick_s
        return [task for task, parcel in self.parcels.items() if self._has_waited_in_vain(parcel)]

    def _has_waited_in_vain(self, parcel: _Parcel) -> bool:
        config = self._config
        if parcel.missing_s is not None and parcel.missing_s >= config.give_up_s:
            return True
        return max(parcel.unvisited_s, parcel.put_off_s - config.standstill_max_s) >= config.no_robot_s

    def _scan_again(self, now: float) -> None:
        """A person may have taken a parcel off the belt, or put it back."""
        seen = {label.task for label in self._belt.scan()}
        for task, parcel in list(self.parcels.items()):
            if (task in seen) != (parcel.missing_s is None):
                self._recorder.count("parcel_found" if task in seen else "parcel_missing")
                parcel.missing_s = None if task in seen else 0.0
                self.on_change(task, now)

    def _start_loading(self, now: float, *, halted: bool) -> float:
        self._switch_if_due(now, halted=halted)
        for task in self.parcels if self.robots or self._award else ():
            if (row := self._ledger.rows.get(task)) and (not row.open or self._is_redirecting(row)):
                self._take_off_offer(task, now)
        if self._award and not self._still_stands(self._award, now):
            self._scan_again(now)
            self._call_off(now)
        if self._award is None:
            if not self.robots or all(parcel.rank_s is None for parcel in self.parcels.values()):
                return inf
            if now < self._free_at:
                return self._free_at
            if not (candidates := self._candidates(now)):
                return inf
            if not halted:
                self._bring_forward(now)
            if (pair := self._auctioneer.award(candidates, now)) is None:
                self._silent_at.clear()  # they give way only to a robot that can be given a parcel
                self.undecided = True
                return inf
            self._award = _Award(*pair, self.robots[pair[1]].speed_m_s, now)
        return self._hand_over(self._award, now)

    def suspend(self, now: float) -> None:
        """Takes the place of `load` while the station is not serving."""
        self._call_off(now)
        self.undecided = False

    def _call_off(self, now: float) -> None:
        if (award := self._award) is None:
            return
        self._award = None
        self._recorder.count("handover_called_off")
        if waiter := self.robots.get(award.robot):
            waiter.failed_at = now
        if (parcel := self.parcels.get(award.task)) and parcel.rank_s is not None:
            self._offer(self._ledger.rows[award.task], parcel, now)

    def _is_redirecting(self, row: Row) -> bool:
        committed = self._ledger.committed.get(row.task)
        return committed is not None and row.open and committed.route != row.route

    def _take_off_offer(self, task: str, now: float) -> None:
        if self.parcels[task].rank_s is not None:
            self.parcels[task].rank_s = None
            self._auctioneer.close(task, now)

    def _switch_if_due(self, now: float, *, halted: bool) -> None:
        if self._withheld == self._to_withhold:
            self._switch_by = self._release_by = inf
        else:
            self._switch_by = now + _SWITCH_S if halted else min(self._switch_by, now + _SWITCH_S)
            self._release_by = min(self._release_by, now + _SWITCH_S)
            is_due = now >= self._switch_by and not self._auctioneer.fleet_halted(now)
            if is_due or (now >= self._free_at and self._candidates(now)):
                self._switch(now)
            elif now >= self._release_by:
                self._switch(now, in_halt=True)

    def _switch(self, now: float, *, in_halt: bool = False) -> None:
        """Puts the calls of `withhold` into effect. A halt may be one vehicle's, so it stops no release."""
        withheld = self._withheld & self._to_withhold if in_halt else self._to_withhold
        changed, self._withheld = self._withheld ^ withheld, withheld
        self._switch_by = self._release_by = inf
        for task in list(self.parcels) if changed else ():
            if (row := self._ledger.rows.get(task)) and row.eject in changed:
                self._recorder.count("parcel_withheld" if row.eject in self._withheld else "parcel_released")
                self.on_change(task, now, in_halt=in_halt)

    def _hand_over(self, award: _Award, now: float) -> float:
        task, robot = award.task, award.robot
        row, parcel = self._ledger.rows[task], self.parcels[task]
        assert parcel.rank_s is not None, "only a parcel on offer is handed over"
        if not self._belt.hand_over(task, robot, row.token(robot)):
            self._recorder.count("belt_refused")
            return now + _RETRY_S
        self._award = None
        self._berths_free_at = [*self._berths_free_at[1:], now + self._context.handling_s]
        self.doubts[task] = _Doubt(self.parcels.pop(task), robot, award.speed_m_s, now, parcel.rank_s)
        if not self._belt.had_forgotten(task):  # a call-off would offer a parcel that has already left
            self.doubts[task].call_off_at = now + _COMMIT_S * 2 ** min(row.call_offs, _DOUBLINGS_MAX)
            self.doubts[task].check_at = now + _COMMIT_S
        elif not self._ledger.peers:  # with mirrors, a lying robot is likelier than an old row
            self._forgotten.add(task)
        parcel.rank_s = None
        del self.robots[robot]
        for waiter in self.robots.values():  # earlier refusals were the dock's fault, not theirs
            waiter.failed_at = -inf
        self._auctioneer.close(task, now)
        self._settle(task, now)
        return max(self._free_at, now)

    def _settle(self, task: str, now: float, *, halted: bool = False) -> None:
        """Asks the belt what has come of a loading, and acts on that."""
        doubt = self.doubts[task]
        gap_s, doubt.asked_at = min(now - doubt.asked_at, _LONGEST_POLL_S), now
        if doubt.held and now >= doubt.call_off_at and self._call_off_loading(task, now):
            return
        if doubt.held and not self._has_committed_carrier(task, doubt, now):
            return
        result = Transfer.IN_DOUBT if doubt.lost else self._belt.result(task)
        if result is Transfer.HELD:
            doubt.held = True
            self._settle(task, now)
            return
        if result in (Transfer.IN_DOUBT, Transfer.PUT_OFF):
            self._count_doubt(doubt, gap_s, is_put_off=halted or result is Transfer.PUT_OFF)
            return
        del self.doubts[task]
        if result is Transfer.NOT_MOVED:
            self._recorder.count("handover_came_to_nothing")
            self.parcels[task] = doubt.parcel
            self.on_change(task, now)
        elif row := self._ledger.rows.get(task):
            for parcel in self.parcels.values():
                parcel.on_pickup(doubt.rank_s)
            self._dock.send(doubt.robot, Grant(task, row.token(doubt.robot)))
            row = replace(row, picked=True, carrier=doubt.robot, speed_m_s=doubt.speed_m_s)
            # A mirror may have told the outcome of a task that has ended, and its times have to stand.
            self._ledger.write(replace(row, picked_up_at=self._context.wall()) if row.open else row)

    def _count_doubt(self, doubt: _Doubt, gap_s: float, *, is_put_off: bool) -> None:
        """A station that is cut off may not hear the vehicle either. One with no mirrors can always commit,
        and can't tell its own dead cable from the others', so for it that excuse has a limit."""
        if not self._ledger.in_touch or self._ledger.disk_failing:
            return
        if (is_put_off or not self.on_the_wire) and doubt.put_off_s < self._config.standstill_max_s:
            doubt.put_off_s += gap_s
        else:
            doubt.waited_s += gap_s

    def _call_off_loading(self, task: str, now: float) -> bool:
        """The next loading waits for its own carrier to be committed, and so for this to be."""
        row, doubt = self._ledger.rows.get(task), self.doubts[task]
        if row is None or row.picked or row.carrier != doubt.robot:
            return False
        self._recorder.count("loading_called_off")
        self._belt.call_off(task)
        self._ledger.write(replace(row, carrier=NOBODY, speed_m_s=0.0, call_offs=row.call_offs + 1))
        self.parcels[task], self._called_off = self.doubts.pop(task).parcel, task
        for waiting in self.parcels:  # or the robots would keep coming back for what they can't be given
            self._take_off_offer(waiting, now)
        return True

    def _reopen_if_committed(self, now: float, *, halted: bool) -> None:
        if self._called_off is None:
            return
        row, committed = self._ledger.rows.get(self._called_off), self._ledger.committed.get(self._called_off)
        if row is None or (committed and committed.call_offs >= row.call_offs):
            self._called_off, in_halt = None, halted or self._auctioneer.fleet_halted(now)
            for task in list(self.parcels):
                self.on_change(task, now, in_halt=in_halt)

    def _has_committed_carrier(self, task: str, doubt: _Doubt, now: float) -> bool:
        """Has the ledger record the robot of a loading that is held back, and then ends that wait."""
        if (row := self._ledger.rows.get(task)) is None:
            return False
        committed = self._ledger.committed.get(task)
        if row.adopted and self._ledger.header.horizon:
            # An old belt file may list a parcel that was carried so long ago that its row has been pruned.
            doubt.held, doubt.lost, doubt.waited_s = False, True, inf
        elif row.carrier == NOBODY:
            self._ledger.write(replace(row, carrier=doubt.robot, speed_m_s=doubt.speed_m_s))
        elif committed and committed.carrier != NOBODY and committed.call_offs == row.call_offs:
            if committed.carrier == doubt.robot and not self._may_start(task, doubt, now):
                return False
            doubt.held, doubt.lost, doubt.call_off_at = False, committed.carrier != doubt.robot, inf
            if committed.eject != doubt.parcel.eject:  # the belt had failed to note a redirection
                self._belt.admit(Label(task, self._context.me, committed.eject))
        return not doubt.held

    def _may_start(self, task: str, doubt: _Doubt, now: float) -> bool:
        """The last checks of a loading that can still be called off."""
        if doubt.call_off_at == inf:
            return True
        is_checked = now < doubt.check_at or self._passes_check(doubt)
        if self._drains.is_drained(doubt.robot):
            doubt.call_off_at = -inf
            return False
        if not is_checked:
            return False
        patience_s = _CONFIRM_S * (2 if self._ledger.rows[task].call_offs else 1)
        doubt.call_off_at = min(doubt.call_off_at, now + patience_s)
        if not self._belt.confirm(task):
            self._silent_at[doubt.robot] = now
            return False
        self._silent_at.clear()
        return True

    def _passes_check(self, doubt: _Doubt) -> bool:
        """After a cut, the ledger may commit before the station hears that the robot has been drained."""
        doubt.check = doubt.check or self._drains.read(doubt.robot)
        return next(doubt.check, "read") is not None

    def _disown(self, row: Row, now: float) -> None:
        """The scan has shown a parcel whose loading had been ordered, so the belt has forgotten that."""
        self._recorder.count("scan_contradicts_ledger")
        self._take_off_offer(row.task, now)
        parcel, in_doubt = self.parcels.pop(row.task), row.open and not row.picked
        resumed = (
            in_doubt and not self._has_waited_in_vain(parcel) and self._belt.resume(row.task, row.carrier)
        )
        if not resumed:
            self._belt.divert(row.task)
        if in_doubt:
            self.doubts[row.task] = _Doubt(parcel, row.carrier, row.speed_m_s, now, lost=not resumed)

    def _still_stands(self, award: _Award, now: float) -> bool:
        """The belt doesn't say whether it is the robot that is gone or the dock that is blocked. So every
        robot gets a brief try, and once all have failed, one at a time gets a long one.

        A robot that goes on speaking while it is refused is there, so the dock is blocked. It then keeps its
        award for longer still: each new award is news that a large floor takes two seconds to agree on.
        """
        parcel = self.parcels.get(award.task)
        if parcel is None or parcel.rank_s is None or award.robot not in self.robots:
            return False
        others = (w for robot, w in self.robots.items() if robot not in (award.robot, *self._silent_at))
        untried = any(w.failed_at == -inf for w in others)
        in_time = now < award.at + (_TRY_BRIEFLY_S if untried else _TRY_LONG_S)
        waiter = self.robots[award.robot]
        if -inf < waiter.failed_at and now < min(award.at + _TRY_BLOCKED_S, waiter.heard_at + PRESENT_S):
            in_time |= not untried or waiter.heard_at > award.at
        return in_time and self._auctioneer.claimant(award.task) == award.robot

    def _candidates(self, now: float) -> list[NodeId]:
        self._forget_absent(now)
        untried = [robot for robot, waiter in self.robots.items() if waiter.failed_at == -inf]
        if untried and self._silent_at:  # or one that agrees and never confirms would get every award
            earliest = min(self._silent_at.get(robot, -inf) for robot in untried)
            return [robot for robot in untried if self._silent_at.get(robot, -inf) == earliest]
        # A robot that has spoken within the last try is still there. One that hasn't gets no other.
        return untried or [
            robot for robot, w in self.robots.items() if w.heard_at > w.failed_at - _TRY_LONG_S / 2
        ]

    def _forget_absent(self, now: float) -> None:
        for robot in [robot for robot, waiter in self.robots.items() if now > waiter.heard_at + PRESENT_S]:
            del self.robots[robot]

    def _admit(self, row: Row, now: float) -> None:
        """The belt ignores a parcel that it has handed over, so the scan tells which kind this one is.

        One that was saved in this epoch has not been handed over. If the scan lacks it, it has yet to come.
        Nor has one whose row would have named its carrier first, if mirrors vouch for that row, or else the
        belt's own record does.
        """
        self._belt.admit(Label(row.task, self._context.me, row.eject), row.serial)
        is_seen = any(label.task == row.task for label in self._belt.scan())
        epoch = row.serial >> EPOCH_SHIFT
        is_undamaged = bool(self._ledger.peers) and epoch > self._ledger.header.doubt_epoch
        is_intact = is_undamaged and row.names_carrier_first
        lacks_carrier = self._context.belts_hold_loadings and row.carrier == NOBODY
        never_left = lacks_carrier and (is_intact or not self._belt.has_handed_over(row.task))
        if (fresh := epoch == self._epoch) or is_seen or never_left:
            self._switch(now)
            arrived_at = self._arrivals.get(row.task, now)
            self.parcels[row.task] = _Parcel(arrived_at, row.eject, fresh, missing_s=None if is_seen else 0.0)
        else:
            self._recorder.count("handover_inferred_from_scan")
            self._ledger.write(replace(row, picked=True))

    def _offer(self, row: Row, parcel: _Parcel, now: float, *, in_halt: bool = False) -> None:
        if self._award and self._award.task == row.task:
            self._award = None
        if parcel.rank_s is None or parcel.level != row.level:
            parcel.level = row.level
            parcel.rank_s = self._rank_s(row, parcel, self._context.wall())
        if in_halt:
            self._auctioneer.offer_in_halt(row.task, row.eject, parcel.rank_s, now)
        else:
            self._auctioneer.offer(row.task, row.eject, parcel.rank_s, now, fresh=parcel.fresh)
        parcel.fresh = False

    def _bring_forward(self, now: float) -> None:
        """Puts a parcel first if its cutoff has drawn near enough since it was offered.

        A new rank voids the bids for a parcel. So it is given only just before an award, and only if it
        changes which parcel is next: the views of a fleet that stands still don't follow the clock.
        """
        rows, wall = self._ledger.rows, self._context.wall()
        offered = {task: one.rank_s for task, one in self.parcels.items() if one.rank_s is not None}
        ranks = {
            task: min(rank_s, self._rank_s(rows[task], self.parcels[task], wall))
            for task, rank_s in offered.items()
            if task in rows and rows[task].terms.cutoff is not None
        }
        if not ranks:
            return
        task, first = min(ranks, key=ranks.__getitem__), min(offered, key=offered.__getitem__)
        due = offered | ranks
        tied = (other for other, rank_s in offered.items() if rank_s <= offered[task] + TIE_S)
        ends_a_tie = due[task] <= due[first] and any(due[task] + TIE_S < due[other] for other in tied)
        if due[task] < due[first] or ends_a_tie:
            self.parcels[task].rank_s = ranks[task]
            self._offer(rows[task], self.parcels[task], now)

    def _rank_s(self, row: Row, parcel: _Parcel, wall: float) -> float:
        lead_s = row.level * self._config.priority_s + self._urgency_s(row, wall)
        return self._spread(parcel.arrived_at - lead_s)

    def _urgency_s(self, row: Row, wall: float) -> float:
        if row.terms.cutoff is None:
            return 0.0
        near_s = self._config.urgent_s - (row.terms.cutoff - wall)
        return min(max(near_s, 0.0), self._config.urgency_max_s)
