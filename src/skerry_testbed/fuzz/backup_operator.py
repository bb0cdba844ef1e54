"""An operator who rebuilds a site by the runbook, and later restores backups from before that.

It adds and removes induct stations one at a time, and before each change it backs up every station's disk
and plan file. Then it cuts the power, restores as many stations as the failure bound allows, and starts those
ahead of the others. No other induct station's disk is lost in such a case.
"""

from collections.abc import Iterator
from dataclasses import replace as with_fields
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from skerry.induct import InductNode
from skerry.ledger.placement import Placement
from skerry.ledger.quorum import disks_borne
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.requests import Protection
from skerry.site_plan import Member, SignedPlan
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.random_scenario import SHARE_NOTICED, Case
from skerry_testbed.fuzz.site_operator import SiteOperator, changes_the_site
from skerry_testbed.fuzz.transfer_nemesis import FIRST_SEED
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.disk import MemoryDisk
from skerry_testbed.world.scenario import FaultSpec

_MORE_TIME_S = 70.0
_OTHERS_LATE_S = 12.0
_SETTLED_S = 3  # for the others to notice that a replica which they thought in step has restarted

Pauses = Iterator[float]
"""A part of the operator's work. It yields the seconds for which it then waits."""


class Backup(NamedTuple):
    disks: dict[NodeId, MemoryDisk]
    plan_file: SignedPlan


def restores_backups(case: Case) -> bool:
    """True of some of the cases that have no other site operator, by a random stream of its own."""
    suitable = (
        len(case.floor.inducts) + case.mirrors > 2 and not case.loses_a_station and not changes_the_site(case)
    )
    return suitable and case.scenario.rng("backups").random() < 0.5


def with_time_to_rebuild(case: Case) -> Case:
    """The load goes on for longer, at a lower rate."""
    scenario, duration_s = case.scenario, case.scenario.duration_s + _MORE_TIME_S
    load = tuple(replace(part, per_hour=part.per_hour / 2) for part in scenario.load)
    faults = tuple(replace(fault, every_s=0) for fault in scenario.fault)  # or the site would never settle
    return with_fields(case, scenario=replace(scenario, duration_s=duration_s, load=load, fault=faults))


class BackupOperator(SiteOperator):
    def __init__(self, simulation: Simulation, case: Case, bound: DiskLossLimit) -> None:
        self._backups: list[Backup] = []
        self._restores_rng = case.scenario.rng("restored backups")
        # A disk that notices its restore hides bugs of the other guards, so no plain seed has one.
        self._share_noticed = SHARE_NOTICED if case.scenario.seed >= FIRST_SEED else 0
        super().__init__(simulation, case, bound)
        bound.reserve_all()

    def _choose_latecomers(self) -> list[NodeId]:
        inducts = self._simulation.fleet_setup.ledger_stations
        return list(inducts[self._rng.randint(1, len(inducts) - 1) :])

    def _member(self, node: NodeId) -> Member:
        """Each on a host of its own, so that a site which grows also bears more."""
        member, address = super()._member(node), f"host-{node}:1"
        return replace(member, dock=address, wire=member.wire and address)

    def _schedule(self) -> None:
        self._added_at_s = dict.fromkeys(self._not_yet_added, 0.0)  # until then it keeps trying to start
        self._later(1, partial(self._resume, self._work()))

    def _resume(self, work: Pauses) -> None:
        if self._now < self._case.scenario.duration_s and (pause_s := next(work, None)) is not None:
            self._later(pause_s, partial(self._resume, work))

    def _work(self) -> Pauses:
        rng, fleet = self._rng, self._simulation.fleet
        kept = self._inducts()[: rng.choice((1, 2, 2))]
        replaces = rng.random() < 0.7
        for _ in range(rng.randint(2, 6)):
            yield from self._settle()
            disks = {node: fleet.disks[node].copy(node) for node in self._inducts()}
            self._backups.append(Backup(disks, self.plans[-1]))
            # The load's client asks only the mirrors that a station has on the whole site.
            removable = [node for node in disks if node not in kept]
            dispensable = [node for node in removable if not disks.keys().isdisjoint(fleet.mirrors[node])]
            if dispensable and replaces and (not self._not_yet_added or rng.random() < 0.6):
                yield from self._take_out(dispensable[0])
            for node in self._not_yet_added[: rng.choice((1, 1, 2, 5))]:
                self._add(node)
            if self._case.changes_zones and rng.random() < 0.7:
                self._change_zones()
            if not self._not_yet_added and (not replaces or rng.random() < 0.5):
                break
        for node in list(self._not_yet_added):
            self._add(node)
        while True:
            yield rng.uniform(0, 10)
            yield from self._settle()
            self._restore(rng.choice((self._backups[0], rng.choice(self._backups))))

    def _take_out(self, node: NodeId) -> Pauses:
        """It is switched off for good, retired, and only then removed from the plan."""
        simulation = self._simulation
        simulation.client.retire(node, self._now, gone_for_good=True)
        simulation.inject(FaultSpec(kind="crash"), [node])
        del self._nodes[node]
        while any(self._is_replica(node, at) for at in self._inducts()):
            yield 0.5
        self._apply(everywhere=True)
        self._count("replace by the runbook", node)

    def _restore(self, backup: Backup) -> None:
        simulation, rng, inducts = self._simulation, self._rng, self._inducts()
        borne = disks_borne(Placement(self.plans[-1].plan.hosts()).size())
        if not (old := [node for node in inducts if node in backup.disks][:borne]):
            return
        old_plan = rng.random() < 0.5
        if old_plan and len(backup.disks) == len(old):  # only the other kinds of node know better
            running = filter(simulation.physics.active_faults.running, self._nodes)
            others = [node for node in running if node not in inducts]
            simulation.inject(FaultSpec(kind="crash", for_s=_OTHERS_LATE_S), others)
            self._count("restore a whole small site, with the old plan file")
        simulation.inject(FaultSpec(kind="crash", for_s=rng.uniform(0.01, 1)), old)
        ahead = rng.choice((old, [node for node in inducts if node in backup.disks]))
        for node in inducts:
            if node not in old:
                for_s = rng.uniform(0.01, 1) if node in ahead else rng.uniform(5, 15)
                simulation.inject(FaultSpec(kind="crash", for_s=for_s), [node])
        for node in old:
            simulation.fleet.disks[node] = backup.disks[node].copy(node)
            if self._restores_rng.random() < self._share_noticed:
                simulation.fleet.disks[node].notice_restore()
            self._deployment.machines[node].plan_file = backup.plan_file if old_plan else self.plans[-1]
        changes = (
            ("was replaced", backup.disks.keys() - set(inducts) and set(inducts) - backup.disks.keys()),
            ("grew", len(inducts) > len(backup.disks)),
            ("shrank", len(inducts) < len(backup.disks)),
        )
        for change in (change for change, happened in changes if happened):
            self._count(f"restore a backup from before the site {change}")
        self._count(f"restore backups: {len(old)} at once, with the {'old' if old_plan else 'new'} plan file")

    def _settle(self) -> Pauses:
        """Until every ledger has been on all its replicas for a while, under the newest plan."""
        calm_s = 0
        while calm_s < _SETTLED_S:
            yield 1
            calm_s = calm_s + 1 if all(map(self._is_settled, self._inducts())) else 0

    def _is_settled(self, node: NodeId) -> bool:
        host, size = self._simulation.hosts[node], Placement(self.plans[-1].plan.hosts()).size()
        if host.paused or not isinstance(host.node, InductNode):
            return False
        health, signed = host.node.requests.health(host.clock()), self._deployment.plan_of(node)
        if signed is None or signed.digest != self.plans[-1].digest or health.phase != "serving":
            return False
        ledgers = health.ledgers
        return all(len(one.replicas) == size and one.protection is not Protection.DEGRADED for one in ledgers)

    def _is_replica(self, node: NodeId, at: NodeId) -> bool:
        """As far as another station knows. One that is down is taken to say yes."""
        host = self._simulation.hosts[at]
        if host.paused or not isinstance(host.node, InductNode):
            return True
        return any(node in ledger.replicas for ledger in host.node.requests.health(host.clock()).ledgers)

    def _inducts(self) -> list[NodeId]:
        return sorted(node for node in self._nodes if kind_of(node) is Kind.INDUCT)
