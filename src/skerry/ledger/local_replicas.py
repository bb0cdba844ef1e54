"""All the replicas on one station, and how the station finds out which those are.

A disk may be old or empty, so at its start a station greets every other. Each answers with the generations
that name the newcomer, and says whether it knows the newcomer's own ledger. That ledger is founded only if
nobody does: the plan says where a ledger ought to be, never that it doesn't exist.

On a site of only one or two hosts, all the disks and plan files may be from before the site grew, and
nothing on them shows it. So such a station first calls the eject stations, which may have a newer plan.
It founds no ledger until one of them has answered. One that has a ledger waits only briefly, since its tasks
need their outcomes even if every eject station is gone.
"""

from collections.abc import Mapping, Set
from math import inf

from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.failure_detector import FailureDetector
from skerry.ledger.placement import ENOUGH_REPLICAS, Hosts, Placement
from skerry.ledger.quorum import LOST_DISKS_BORNE
from skerry.ledger.replica import Replica
from skerry.ledger.storage import LedgerStorage, owners_in
from skerry.model.node_names import NodeId
from skerry.model.ports import Disk, NodeContext
from skerry.net.wire.messages import Ping, Wire
from skerry.net.wire.replication import Hello, HelloReply, LedgerMessage, Replicate

_GREETINGS_AT_ONCE = 32
_GREET_AGAIN_S = 0.05
_GREET_WHILE_WORKING_S = 0.5  # once its own ledger no longer waits for the answers
_PLAN_CHECK_S = 5.0  # such a station waits this long for eject stations that are silent
_PLAN_RECHECK_S = 1.0  # at least, after a new plan, which may give them other addresses


class LocalReplicas:
    """Opens the station's replicas, passes them their messages, and decides when to found its own ledger."""

    def __init__(
        self,
        context: NodeContext,
        wire: Wire,
        disk: Disk,
        stored: Mapping[str, bytes],
        hosts: Hosts,
        replace_after_s: float,
    ) -> None:
        self.placement = Placement(hosts)
        detector = FailureDetector(wire, replace_after_s)
        self._env = ReplicaEnvironment(context, wire, self.placement, detector, set(), set())
        self._disk = disk
        self._replicas: dict[NodeId, Replica] = {}
        self.replicas: Mapping[NodeId, Replica] = self._replicas
        """By owner. Some hold only a promise, or the generation to which their ledger has moved."""
        for owner in sorted(owners_in(stored) | self._planned_here() | {context.me}):
            self._open(owner, stored)
        self.own = self._replicas[context.me]
        self._silent_since: dict[NodeId, float] = {}  # of eject stations; a new plan does not reset it
        self._begin_greeting()

    def on_plan(self, hosts: Hosts, replace_after_s: float) -> None:
        """It greets every station again, since the last plan may have lacked some that hold its ledgers."""
        self.placement.on_plan(hosts)
        self._env.detector.replace_after_s = replace_after_s
        for owner in sorted(self._planned_here() - self._replicas.keys()):
            self._open(owner, {})
        for replica in self._replicas.values():
            replica.on_plan()
        self._begin_greeting()

    def _planned_here(self) -> set[NodeId]:
        return {owner for owner in self.placement.hosts if self._env.me in self.placement.planned(owner)}

    def _begin_greeting(self) -> None:
        others = self.placement.ring_from(self._env.me)[1:]
        # Those that have not answered the greeting, the nearest in the ring first.
        self._awaited = dict.fromkeys(node for node in others if node not in self._env.retired)
        self._plan_witnesses: set[NodeId] = set()
        self._founding_witnesses: set[NodeId] = set()  # one of these has to answer before a founding
        self._recheck_ends = inf
        self._greeted_back: set[NodeId] = set()
        self._greet_at = -inf
        self._consider_checking_plan()
        self._consider_founding()

    @property
    def awaited(self) -> list[NodeId]:
        """Stations that have yet to say whether they hold this station's ledger."""
        return sorted({*self._awaited, *self._plan_witnesses, *self._founding_witnesses})

    @property
    def disk_failing(self) -> bool:
        return any(replica.disk_failing for replica in self._replicas.values())

    def belongs_here(self, owner: NodeId) -> bool:
        """Whether this station holds that ledger, or is about to, so that clients may look for it here."""
        env, replica = self._env, self._replicas.get(owner)
        if replica is None:
            return False
        if owner == env.me or replica.is_member:
            return True
        if replica.generation:
            return env.me in env.wanted_replicas(owner, replica.generation.replicas)
        others = set(self.placement.planned(owner)) - {env.me}
        return env.me in self.placement.planned(owner) and others <= self._awaited.keys()

    def retire(self, station: NodeId) -> None:
        env = self._env
        env.retired.add(station)
        env.detector.clear(station)
        self._awaited.pop(station, None)
        self._consider_checking_plan()
        self._consider_founding()
        for replica in self._replicas.values():
            replica.on_retired()

    def write_off(self, stations: Set[NodeId]) -> None:
        """These are retired already."""
        if not stations <= self._env.written_off:
            self._env.written_off.update(stations)
            for replica in self._replicas.values():
                replica.on_retired()

    def on_heard(self, station: NodeId) -> None:
        """Whoever is heard on the wire holds the same plan."""
        self._silent_since.pop(station, None)
        if station in self._plan_witnesses or station in self._founding_witnesses:
            self._plan_witnesses.discard(station)
            self._founding_witnesses.clear()
            self._consider_founding()

    def answer_probe(self, sender: NodeId, message: object) -> bool:
        """True if the message was a mere question, and has been answered. Otherwise nothing is done."""
        if not isinstance(message, Replicate) or sender in self._env.retired:
            return False
        replica = self._replicas.get(message.owner)
        return replica is not None and replica.answer_probe(sender, message)

    def on_message(self, sender: NodeId, incarnation: int, message: LedgerMessage, now: float) -> None:
        env = self._env
        if sender not in self.placement.hosts:
            return
        if isinstance(message, Hello):
            self._on_hello(sender)
        elif isinstance(message, HelloReply):
            env.detector.clear(sender)
            if self.own.generation or not message.knows_your_ledger:
                self._awaited.pop(sender, None)
                self._consider_founding()
        elif env.context.floor.knows(owner := message.owner):
            env.detector.clear(sender)
            (self._replicas.get(owner) or self._open(owner, {})).on_message(sender, incarnation, message, now)

    def step(self, now: float) -> float:
        if (self._awaited or self._plan_witnesses or self._founding_witnesses) and now >= self._greet_at:
            self._greet(now)
        if self._plan_witnesses:
            return self._greet_at
        wake = min(replica.step(now) for replica in self._replicas.values())
        revision, wake = self._env.detector.revision, min(wake, self._env.detector.step(now))
        if self._env.detector.revision != revision:
            return now
        return min(wake, self._greet_at) if self._awaited or self._founding_witnesses else wake

    def _on_hello(self, sender: NodeId) -> None:
        """A station whose disk is failing is of no use as a replica, so it stays silent and is replaced."""
        if self.disk_failing:
            return
        wire, theirs = self._env.wire, self._replicas.get(sender)
        for replica in self._replicas.values():
            replica.on_greeting(sender)
        wire.send(sender, HelloReply(theirs is not None and theirs.generation is not None))
        if sender in self._awaited and sender not in self._greeted_back:
            self._greeted_back.add(sender)  # it has only just started: no need to wait for the timer
            wire.send(sender, Hello())

    def _greet(self, now: float) -> None:
        self._recheck_ends = min(self._recheck_ends, now + _PLAN_RECHECK_S)
        since = max((self._silent_since.setdefault(node, now) for node in self._plan_witnesses), default=inf)
        if self.own.generation:
            self._founding_witnesses.clear()
        if now >= max(since + _PLAN_CHECK_S, self._recheck_ends):
            self._plan_witnesses.clear()
            self._consider_founding()
        for eject in sorted(self._plan_witnesses | self._founding_witnesses):
            self._env.wire.send(eject, Ping())
        many = len(self._awaited) > _GREETINGS_AT_ONCE
        for station in list(self._awaited)[:_GREETINGS_AT_ONCE]:
            self._awaited[station] = self._awaited.pop(station)
            self._env.wire.send(station, Hello())
            self._env.detector.expect(station, now)
        self._greet_at = now + (_GREET_WHILE_WORKING_S if self.own.recovered and not many else _GREET_AGAIN_S)

    def _consider_checking_plan(self) -> None:
        context = self._env.context
        hosts = {self.placement.hosts[station] for station in self._env.in_service()}
        if not self.own.recovered and context.plan_port.can_change and len(hosts) <= LOST_DISKS_BORNE:
            self._plan_witnesses = set(context.floor.eject_ids[:_GREETINGS_AT_ONCE])
            self._founding_witnesses = set(self._plan_witnesses)
            self._recheck_ends, self._greet_at = inf, -inf

    def _consider_founding(self) -> None:
        if self.own.generation or self._plan_witnesses or self._founding_witnesses:
            return
        if not self._awaited or (len(self._awaited) == 1 and self._one_may_be_silent()):
            self.own.allow_founding()

    def _one_may_be_silent(self) -> bool:
        """Four disks know of a ledger on five or six. If two are lost, one other may still be silent.

        Stations that were added after this one don't count: its ledger may be from before their time.
        """
        context, hosts = self._env.context, self.placement.hosts
        as_old = context.plan_port.inducts_as_old_as(context.me)
        placement = Placement({station: hosts[station] for station in hosts if station in as_old})
        return placement.size() >= ENOUGH_REPLICAS

    def _open(self, owner: NodeId, stored: Mapping[str, bytes]) -> Replica:
        storage = LedgerStorage(self._env.context.recorder, self._disk, stored, owner)
        replica = self._replicas[owner] = Replica(self._env, owner, storage)
        return replica
