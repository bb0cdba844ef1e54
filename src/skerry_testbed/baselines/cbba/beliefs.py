"""One node's beliefs about one induct station's tasks, and its part of the node's view.

The station numbers its lists of open tasks, and the highest number replaces all others, so a finished task
needs no tombstone. Each listed task has a claim. Each robot that has bid here lately has a timestamp, which
only that robot raises: whenever its claims change, and whenever it speaks while it holds one.

The invariant: a node that names a robot does so as of its timestamp for that robot. The timestamp is also
the lease. When it has not risen for LEASE_S, it is forgotten with the robot's claims. Neighbours' copies
of a lease end a little apart, so a node remembers which timestamp lapsed, and won't take that one again.
"""

from collections.abc import Iterator
from math import inf

from skerry.model.node_names import NOBODY, NodeId
from skerry.model.ports import LEASE_S, NodeContext
from skerry_testbed.baselines.cbba import belief_message
from skerry_testbed.baselines.cbba.belief_message import UNCLAIMED, BeliefMessage, ListedTask, WinningBid
from skerry_testbed.baselines.cbba.conflict_rules import Action, decide

_HOP_S = 0.01  # taken off a lease for its time on the air, so that one passed to and fro can only shrink


def task_key(induct: int, epoch: int, serial: int) -> int:
    """The recorder's name for a task."""
    return induct << 50 | (epoch & 0x3FFFF) << 32 | serial


class Beliefs:
    def __init__(self, context: NodeContext, induct: int, now: float) -> None:
        self.induct = induct
        self.epoch = 0
        self.version = 0  # 0: the station has never been heard of
        self.listed_tasks: tuple[ListedTask, ...] = ()
        self.claims: dict[int, WinningBid] = {}  # by serial, in the order of `listed_tasks`
        self.listed_at = now
        self.spoken_at = -inf
        self.news = False  # the neighbours have not heard the latest list or winners
        self.changes = 0  # grows with every change that could matter to a bundle
        self._me = context.me
        self._recorder = context.recorder
        self._random = context.random
        self._my_count = 0
        self._counts: dict[NodeId, int] = {}
        self._lease_ends: dict[NodeId, float] = {}
        self._lapsed: dict[NodeId, tuple[int, float]] = {}  # the count, and when
        self._no_expiry_before = inf

    def relist(self, epoch: int, version: int, listed_tasks: tuple[ListedTask, ...], now: float) -> None:
        kept = {listed.serial for listed in listed_tasks} if epoch == self.epoch else set()
        for serial in [serial for serial in self.claims if serial not in kept]:
            self.put(serial, UNCLAIMED, now)
        self.claims = {listed.serial: self.claims.get(listed.serial, UNCLAIMED) for listed in listed_tasks}
        self.epoch, self.version, self.listed_tasks, self.listed_at = epoch, version, listed_tasks, now
        self.news = True
        self.changes += 1

    def put(self, serial: int, claim: WinningBid, now: float) -> None:
        old = self.claims[serial]
        if claim == old:
            return
        self.claims[serial] = claim
        self.changes += 1
        if self._me in (old.robot, claim.robot):
            self._sign(now)
        if claim.robot != old.robot:
            self.news = True
            self._recorder.view(task_key(self.induct, self.epoch, serial), claim.robot)

    def hear(self, sender: NodeId, message: BeliefMessage, now: float) -> None:
        if (message.epoch, message.version) > (self.epoch, self.version):
            self.relist(message.epoch, message.version, message.listed_tasks, now)
        if message.epoch != self.epoch:
            return
        if message.version != self.version or message.claims != list(self.claims.values()):
            self._settle(sender, message, now)
        counts = self._counts
        for stamp in message.stamps:
            if stamp.count > counts.get(stamp.robot, 0):
                self._restamp(stamp, now)

    def message(self, room_bytes: int, now: float) -> bytes:
        """Encoded. If the timestamps don't all fit, the winners' go first and the rest take turns."""
        self.expire(now)
        claims = list(self.claims.values())
        winners = {claim.robot for claim in claims} - {NOBODY}
        if self._me in winners:
            self._sign(now)
        stamps = self._stamps(winners, now)
        message = BeliefMessage(self.induct, self.epoch, self.version, self.listed_tasks, claims, stamps)
        encoded = belief_message.encode(message)
        if others := [robot for robot in self._counts if robot not in winners]:
            room = max(0, (room_bytes - len(encoded) - 2) // belief_message.STAMP_BYTES)
            if len(others) > room:
                self._recorder.count("cbba_page_cut")
                others = self._random.sample(others, room)
            message.stamps.extend(self._stamps(others, now))
            encoded = belief_message.encode(message)
        return encoded

    def expire(self, now: float) -> None:
        if now < self._no_expiry_before:
            return
        silent = {robot for robot, end in self._lease_ends.items() if end <= now}
        self._lapsed = {robot: lapse for robot, lapse in self._lapsed.items() if now < lapse[1] + LEASE_S}
        for robot in silent:
            self._lapsed[robot] = self._counts.pop(robot), now
            del self._lease_ends[robot]
        for serial in [serial for serial, claim in self.claims.items() if claim.robot in silent]:
            self._recorder.count("cbba_lease_ended")
            self.put(serial, UNCLAIMED, now)
        self._no_expiry_before = min(self._lease_ends.values(), default=inf)

    def _settle(self, sender: NodeId, message: BeliefMessage, now: float) -> None:
        their_counts = {stamp.robot: stamp.count for stamp in message.stamps}
        if their_counts.get(sender, inf) < self._counts.get(sender, 0):
            # A later frame overtook this one, or the sender has restarted and counts from 0. The table
            # would believe what it says of itself, so it is heard as a mere relay.
            sender = NOBODY
        for serial, theirs, mine in list(self._disputes(message)):
            if self._has_lapsed(theirs.robot, their_counts.get(theirs.robot, 0)):
                theirs = UNCLAIMED
            action = decide(sender, theirs, their_counts, self._me, mine, self._counts)
            if action is not Action.LEAVE:
                self.put(serial, theirs if action is Action.UPDATE else UNCLAIMED, now)

    def _disputes(self, message: BeliefMessage) -> Iterator[tuple[int, WinningBid, WinningBid]]:
        serials = (listed.serial for listed in message.listed_tasks)
        their_claims = dict(zip(serials, message.claims, strict=True))
        for serial, mine in self.claims.items():
            theirs = their_claims.get(serial, UNCLAIMED)
            if theirs != mine:
                yield serial, theirs, mine

    def _has_lapsed(self, robot: NodeId, count: int) -> bool:
        return robot in self._lapsed and self._lapsed[robot][0] == count

    def _restamp(self, stamp: belief_message.Timestamp, now: float) -> None:
        if stamp.robot != self._me:
            if not self._has_lapsed(stamp.robot, stamp.count):
                self._lease(stamp.robot, stamp.count, now + min(LEASE_S, stamp.lease_cs / 100 - _HOP_S))
        elif stamp.count > self._my_count:
            # From before this robot's restart: counting on from there disowns that incarnation's claims.
            self._recorder.count("cbba_count_resumed")
            self._my_count = stamp.count
            self._sign(now)

    def _sign(self, now: float) -> None:
        self._my_count += 1
        self._lease(self._me, self._my_count, now + LEASE_S)

    def _lease(self, robot: NodeId, count: int, end: float) -> None:
        self._counts[robot] = count
        self._lease_ends[robot] = end
        if end < self._no_expiry_before:
            self._no_expiry_before = end

    def _stamps(self, robots: set[NodeId] | list[NodeId], now: float) -> list[belief_message.Timestamp]:
        counts, ends = self._counts, self._lease_ends
        return [
            belief_message.Timestamp(robot, counts[robot], int((ends[robot] - now) * 100)) for robot in robots
        ]
