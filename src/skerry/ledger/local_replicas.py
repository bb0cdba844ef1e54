"""All the replicas on one station, and how the station finds out which those are.

A disk may be old or empty, so at its start a station greets every other. Each answers with the generations
that name the newcomer, and says whether it knows the newcomer's own ledger. That ledger is founded only if
nobody does: the plan says where a ledger ought to be, never that it doesn't exist. Nor is it founded before
they have passed on their drains and retirements, so a station that has a ledger has caught up with its site.
A ledger that comes back from the mirrors brings none of those, so at every start it waits to be told again.

`witnesses.py` says whose word counts. On one or two hosts, no replica starts without the eject stations'.
"""

from collections.abc import Callable, Mapping, Set
from contextlib import suppress
from math import inf

from skerry.ledger.environment import ReplicaEnvironment
from skerry.ledger.failure_detector import FailureDetector
from skerry.ledger.placement import Hosts, Placement
from skerry.ledger.quorum import can_commit
from skerry.ledger.replica import Replica
from skerry.ledger.storage import LedgerStorage, owners_in
from skerry.ledger.witnesses import PlanWitnesses, is_covered, is_regrouped, one_may_be_silent
from skerry.model.node_names import NodeId, is_mirror
from skerry.model.ports import DISK_RESTORED, Disk, DiskError, NodeContext
from skerry.model.roll_call import RollCall
from skerry.net.wire.messages import Wire
from skerry.net.wire.replication import (
    NO_BALLOT,
    Generation,
    Hello,
    HelloReply,
    KeepCheckpoint,
    KeptCheckpoint,
    LedgerMessage,
    ReplicaStatus,
    Replicate,
    is_answer,
)

_GREETINGS_AT_ONCE = 32
_GREET_WHILE_WORKING_S = 0.5  # once its own ledger no longer waits for the answers
_ASK_WHO_HAS_FOUNDED_S = 1.0
_FEW_STATIONS = 16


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
        has_told_all: Callable[[NodeId], bool],
    ) -> None:
        """`has_told_all` says whether a station has echoed the drains and retirements that this one has."""
        self._has_told_all = has_told_all
        self.placement = Placement(hosts, context.plan_port.zones)
        detector = FailureDetector(wire, replace_after_s)
        retired: set[NodeId] = set()
        witnesses = PlanWitnesses(context, wire, self.placement, retired)
        self._env = ReplicaEnvironment(context, wire, self.placement, detector, witnesses, retired, set())
        self._disk = disk
        self._storages: dict[NodeId, LedgerStorage] = {}
        self._replicas: dict[NodeId, Replica] = {}
        self.replicas: Mapping[NodeId, Replica] = self._replicas
        """By owner. Some hold only a promise, or the generation to which their ledger has moved."""
        for owner in sorted(owners_in(stored) | self._planned_here() | {context.me}):
            self._open(owner, stored)
        self.own = self._replicas[context.me]
        if DISK_RESTORED in stored and all(storage.flush() for storage in self._storages.values()):
            with suppress(DiskError):  # the next start would then doubt the disk again
                disk.commit({DISK_RESTORED: None})
        self._env.told_by.add(context.me)
        self.told_by = self._env.told_by
        """The stations that have passed on all their drains and retirements since this one started."""
        self.told_by_founded = {context.me}
        """Those of them that had a ledger of their own when they said so."""
        self._answered_at: float | None = None  # when a greeting was last answered, or the first was sent
        self._has_caught_up = False
        self._begin_greeting()
        self._ungreeted = set(self._awaited)

    def on_plan(self, hosts: Hosts, replace_after_s: float) -> None:
        """It greets every station again, since the last plan may have lacked some that hold its ledgers."""
        self.placement.on_plan(hosts, self._env.context.plan_port.zones)
        self._env.plan_witnesses.on_plan()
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
        self._roll_call = RollCall(self._env.me, _GREETINGS_AT_ONCE)
        self._awaited = dict.fromkeys(node for node in others if node not in self._env.retired)
        self._greeted_at: dict[NodeId, float] = {}
        self._greeted_back: set[NodeId] = set()
        self._founded: set[NodeId] = set()  # those that have answered, and have ledgers of their own
        self._greet_at = self._ask_who_has_founded_at = -inf
        self._consider_founding()

    @property
    def awaited(self) -> list[NodeId]:
        """Stations that have yet to say whether they hold this station's ledger."""
        return sorted(self._awaited)

    @property
    def unaware_of_its_start(self) -> set[NodeId]:
        """Stations that may still count this one as a mirror that is in step. The silent may be off."""
        return (self._ungreeted & self._awaited.keys()) - self._env.detector.silent

    @property
    def awaited_to_start(self) -> list[NodeId]:
        """Eject stations that have yet to show that they have no newer plan."""
        return [] if self.own.recovered else self._env.plan_witnesses.awaited_to_start()

    @property
    def can_vouch(self) -> bool:
        """For its plan, to an eject station on a new disk. A new site has no other way to get witnesses."""
        return self.own.recovered or self._nobody_knows_own_ledger()

    @property
    def is_listening(self) -> bool:
        """For news of a later plan. Its ledgers recover meanwhile, but the station serves nobody."""
        now = self._env.wire.now
        return now < self._env.plan_witnesses.listens_until(now)

    def is_greeting_a_large_site(self) -> bool:
        """Its first greetings are still being answered. Whoever else must hear many stations uses those
        answers, and does not yet ask for itself, since each such exchange costs the square of the site.

        While stations are late, long passes between the first tickets and the first answer.
        """
        env = self._env
        if len(self.placement.hosts) <= _FEW_STATIONS or not self._awaited or self._answered_at is None:
            return False
        return env.wire.now < max(self._answered_at, env.wire.met_at) + 2 * env.detector.silent_s

    @property
    def disk_failing(self) -> bool:
        return any(replica.disk_failing for replica in self._replicas.values())

    def has_caught_up(self) -> bool:
        """Whether it has been told the drains and retirements since it started. Once true, this stays so.

        It takes a commit quorum of its own ledger, without which the station could not begin to serve anyway.
        """
        if not self._has_caught_up and self.own.recovered and self.own.generation:
            self._has_caught_up = can_commit(self.own.generation, self.told_by)
        return self._has_caught_up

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

    def newcomers_awaited(self, owner: NodeId, generation: Generation, heard: Set[NodeId]) -> Set[NodeId]:
        """Stations without which the ledger can't restart here. It is sealed if all are written off."""
        is_waiting = owner in self._replicas and not self._replicas[owner].recovered
        return self._env.newcomers(owner, generation, heard) if is_waiting else frozenset()

    def retire(self, station: NodeId) -> None:
        env = self._env
        env.retired.add(station)
        env.detector.clear(station)
        self._awaited.pop(station, None)
        self._consider_founding()
        for replica in self._replicas.values():
            replica.on_retired()

    def write_off(self, stations: Set[NodeId]) -> None:
        """These are retired already."""
        if not stations <= self._env.written_off:
            self._env.written_off.update(stations)
            for replica in self._replicas.values():
                replica.on_written_off()
            self._inherit_lost_ledgers()

    def _inherit_lost_ledgers(self) -> None:
        """After a write-off, nobody can take a missing ledger for one that never existed. So each retired
        station's begins again if no copy is left: sealed, unless it is known to have had no task."""
        env = self._env
        if self._awaited:
            return
        if self.own.has_history:
            env.with_history.add(env.me)
        for owner in sorted(env.retired) if env.written_off else ():
            if not is_mirror(owner):
                self._allow_inheriting(owner, Generation(NO_BALLOT, (min(env.written_off),)))

    def _allow_inheriting(self, owner: NodeId, former: Generation) -> None:
        if self._env.inherits(owner, former):
            (self._replicas.get(owner) or self._open(owner, {})).allow_inheriting(former)

    def note_write_offs_on_disk(self) -> None:
        """Call it at the start, once `write_off` has been given those that the disk knows of."""
        for storage in self._storages.values():
            metadata = storage.metadata
            if metadata.write_offs_served is None and metadata.installed != NO_BALLOT:
                storage.serve_with(len(self._env.written_off))  # an earlier release kept no such note
                storage.flush()

    def on_closed_offer(self, sender: NodeId, owner: NodeId, status: ReplicaStatus) -> None:
        """A former replica offers its rows. If the ledger has none left in service, it has to begin again."""
        self._allow_inheriting(owner, Generation(status.installed, (sender,)))

    def close(self) -> bool:
        """Takes the place of `step` once this station is retired. False while its disk fails."""
        for replica in self._replicas.values():
            replica.close()
        return all(storage.flush() for storage in self._storages.values())

    def on_heard(self, station: NodeId, *, disk_is_new: bool) -> None:
        if self._env.plan_witnesses.on_heard(station, disk_is_new=disk_is_new):
            self._consider_founding()

    def confirm_plan(self) -> None:
        """An operator's word that this plan is the newest, in place of the eject stations'."""
        self._env.plan_witnesses.confirmed_by_operator = True
        self._consider_founding()

    def waive_keepers(self) -> None:
        """An operator's word that this station knows of every write-off, in place of the silent keepers'."""
        self._env.plan_witnesses.keepers_waived_by_operator = True
        self.own.waive_keepers()

    def answer_probe(self, sender: NodeId, message: object) -> bool:
        """True if the message was a mere question, and has been answered. Otherwise nothing is done."""
        if not isinstance(message, Replicate) or sender in self._env.retired:
            return False
        replica = self._replicas.get(message.owner)
        return replica is not None and replica.answer_probe(sender, message)

    def on_message(self, sender: NodeId, incarnation: int, message: LedgerMessage, now: float) -> None:
        env = self._env
        if isinstance(message, KeptCheckpoint) and message.owner in self._replicas:
            self._replicas[message.owner].on_checkpoint_kept(sender, incarnation, message)
        if sender not in self.placement.hosts or isinstance(message, KeepCheckpoint | KeptCheckpoint):
            return
        if isinstance(message, Hello):
            self._on_hello(sender)
        elif isinstance(message, HelloReply):
            env.detector.clear(sender)
            self._ungreeted.discard(sender)
            (env.with_history.add if message.has_history else env.with_history.discard)(sender)
            if message.has_told_you_all:
                self._answered_at = now if sender not in self.told_by else self._answered_at
                self.told_by.add(sender)
                self.own.on_told()
                if message.has_own_ledger:
                    self.told_by_founded.add(sender)
            is_told = message.has_told_you_all or self.has_caught_up()
            if is_told and (self.own.generation or not message.knows_your_ledger):
                self._awaited.pop(sender, None)
                if message.has_own_ledger:
                    self._founded.add(sender)
                self._consider_founding()
        elif (owner := message.owner) in self.placement.hosts or owner in env.context.removed_stations:
            if is_answer(message):
                env.detector.clear(sender)
            else:
                env.detector.on_request(sender, now)
            (self._replicas.get(owner) or self._open(owner, {})).on_message(sender, incarnation, message, now)

    def acknowledge(self, now: float) -> None:
        """Answers the rows that have come since the last call. They share one write: a group commit."""
        owing = [replica for replica in self._replicas.values() if replica.owes_answers]
        storages = (self._storages[replica.owner] for replica in owing)
        if len(unwritten := [one for one in storages if not (one.clean or one.failing)]) > 1:
            unwritten[0].flush(*unwritten[1:])
        for replica in owing:
            replica.acknowledge(now)

    def step(self, now: float) -> float:
        listens_until = self._env.plan_witnesses.listens_until(now)
        awaited_to_start = self.awaited_to_start
        if (self._awaited or awaited_to_start) and now >= self._greet_at:
            self._greet(now)
        if awaited_to_start:
            for storage in self._storages.values():  # or a disk that has failed once would seem to for good
                if storage.failing:
                    storage.flush()
            return self._greet_at
        wake = min(replica.step(now) for replica in self._replicas.values())
        revision, wake = self._env.detector.revision, min(wake, self._env.detector.step(now))
        if self.own.recovered and now < listens_until:
            wake = min(wake, listens_until)
        if self._env.detector.revision != revision:
            return now
        return min(wake, self._greet_at) if self._awaited else wake

    def _on_hello(self, sender: NodeId) -> None:
        """A station whose disk is failing is of no use as a replica, so it stays silent and is replaced."""
        if self.disk_failing:
            return
        wire, theirs = self._env.wire, self._replicas.get(sender)
        for replica in self._replicas.values():
            replica.on_greeting(sender)
        knows_theirs = theirs is not None and theirs.generation is not None
        about_own = bool(self.own.generation), self.own.has_history
        wire.send(sender, HelloReply(knows_theirs, self._has_told_all(sender), *about_own))
        if sender in self._awaited and sender not in self._greeted_back:
            self._greeted_back.add(sender)  # it has only just started: no need to wait for the timer
            if not self.is_greeting_a_large_site():
                self._greeted_at.pop(sender, None)
            self._say_hello(sender)

    def _say_hello(self, station: NodeId) -> None:
        """Unless the answer to the last greeting may be on its way. With its challenges, that takes three
        round trips."""
        wire = self._env.wire
        if wire.now >= self._greeted_at.get(station, -inf) + 3 * wire.round_trips.recent_s:
            self._greeted_at[station] = wire.now
            wire.send(station, Hello())

    def _greet(self, now: float) -> None:
        if self.awaited_to_start:
            self._env.plan_witnesses.ask()
        if self._answered_at is None:
            self._answered_at = now
        many = len(self._awaited) > _GREETINGS_AT_ONCE
        for station in self._roll_call.next_round(self._awaited):
            self._say_hello(station)
            self._env.detector.expect(station, now)
        least_s = _GREET_WHILE_WORKING_S if self.own.recovered and not many else 0.0
        self._greet_at = now + max(least_s, self._env.wire.round_trips.repeat_s())
        if not self.own.generation and len(self._awaited) == 1 and now >= self._ask_who_has_founded_at:
            self._ask_who_has_founded_at = now + _ASK_WHO_HAS_FOUNDED_S
            self._ask_who_has_founded(*self._awaited)

    def _ask_who_has_founded(self, silent: NodeId) -> None:
        """Those that had no ledger when they answered may have one by now, and so cover the silent one."""
        answered = self._env.in_service() - {self._env.me, silent}
        if not is_covered(self._env.context.plan_port, silent, answered, self._founded):
            for station in sorted(answered - self._founded):
                self._env.wire.send(station, Hello())

    def _consider_founding(self) -> None:
        if self._nobody_knows_own_ledger() and not self.awaited_to_start:
            self.own.allow_founding()
        self._inherit_lost_ledgers()

    def _nobody_knows_own_ledger(self) -> bool:
        if self.own.generation or len(self._awaited) > 1:
            return False
        return all(map(self._can_do_without, self._awaited))

    def _can_do_without(self, silent: NodeId) -> bool:
        env, plan = self._env, self._env.context.plan_port
        return (
            one_may_be_silent(self.placement.hosts, plan.inducts_as_old_as(env.me), env.retired)
            and not is_regrouped(plan, self.placement.hosts, env.me, env.retired)
            and is_covered(plan, silent, env.in_service() - {env.me, silent}, self._founded)
        )

    def _open(self, owner: NodeId, stored: Mapping[str, bytes]) -> Replica:
        storage = self._storages[owner] = LedgerStorage(self._env.context.recorder, self._disk, stored, owner)
        storage.neighbours = self._storages.values()
        replica = self._replicas[owner] = Replica(self._env, owner, storage)
        return replica
