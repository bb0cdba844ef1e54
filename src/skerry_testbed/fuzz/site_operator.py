"""An operator who changes the site while it runs, carefully or not.

The case's world holds every node, and the first plan may leave some out. The operator adds those later, and
removes, moves, doubles and replaces nodes, closes chutes and aisles, starts a node with another's disk or as
part of another site, and signs rival plans. It gives each plan to all stations, or only to some. When a node
refuses to run, it takes a while to put that right.
"""

from collections.abc import Callable, Mapping
from functools import partial

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec.structs import replace

from skerry import site_plan
from skerry.model.errors import BadInput, MustStop
from skerry.model.node_names import Kind, NodeId, kind_of, name_of, prefix_of
from skerry.runtime.traffic_nodes import InductInTraffic
from skerry.site_plan import Draft, Member, MemberStatus, Settings, SignedPlan
from skerry.site_plan.signed_plan import Layout
from skerry.site_plan.succession import draft_of
from skerry_testbed.fuzz.disk_loss_limit import DiskLossLimit
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.fuzz.zone_cases import draw_zones
from skerry_testbed.history import events
from skerry_testbed.sim import Failpoints, Simulation
from skerry_testbed.sim.deployment import Machine
from skerry_testbed.sim.disk import MemoryDisk
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.scenario import DiskFate, FaultSpec
from skerry_testbed.world.scenario_site import note_of_signing

_FIRST_FAULT_NUMBER = -1000  # the nemesis' are above it
_REPEAT_PUSH_S = 7
_REFUSALS = {
    "has no": "not yet in its plan",
    "has been removed": "removed",
    "can't listen": "wrong address",
    "from site": "another site's disk",
    "the disk holds": "another node's disk",
    "second copy": "second copy",
    "does not follow": "rival plan file",
}


def changes_the_site(case: Case) -> bool:
    """True of half the cases, by a random stream of its own."""
    return case.scenario.rng("site changes").random() < 0.5


def in_zones(nodes: Mapping[NodeId, Member], zones: Mapping[NodeId, str]) -> dict[NodeId, Member]:
    """Stations that share a host get the zone of the first of them."""
    by_host: dict[str, str] = {}
    return {
        node: replace(one, zone=by_host.setdefault(one.wire.partition(":")[0], zones[node]))
        if node in zones
        else one
        for node, one in nodes.items()
    }


class SiteOperator:
    """Signs random changes of the plan, and gives them to the stations."""

    def __init__(self, simulation: Simulation, case: Case, bound: DiskLossLimit) -> None:
        self._simulation, self._case, self._bound = simulation, case, bound
        self._rng = rng = case.scenario.rng("site operator")
        fleet_setup = simulation.fleet_setup
        self._deployment, self._site = simulation.fleet.deployment, simulation.fleet.site
        self._other_key = Ed25519PrivateKey.from_private_bytes(rng.randbytes(32))
        self._settings = self._site.settings
        self._layout = Layout.of(fleet_setup.floor)
        self._keeps_the_floor = case.scenario.traffic is not None  # a solid world can't change its lanes
        self._zones = fleet_setup.zones
        self._addresses = self._faults = 0
        self._own_disks: dict[NodeId, MemoryDisk] = {}  # of nodes that have been given another's
        self._not_yet_added = self._choose_latecomers()
        founders = [node for node in fleet_setup.nodes if node not in self._not_yet_added]
        self._nodes = {node: self._member(node) for node in founders}
        self.plans = [self._sign([])]
        """Every version that it has signed for the site."""
        self._deployment.machines = {node: Machine(self.plans[0], "") for node in fleet_setup.nodes}
        self._deployment.on_refusal = self._on_refusal
        self.counts = self._deployment.counts
        self.complaints: list[tuple[str, str]] = []
        """A clause and a story for each fault that it has seen and the checker can't."""
        for node in self._nodes:
            self._set_up(node)
        bound.begin_with([node for node in self._nodes if kind_of(node) is Kind.INDUCT])
        simulation.writer.write(events.Note(fleet_setup.inducts[0], "replanned", {}))
        self._schedule()

    def watch(self, second: int) -> None:
        """Call it every second."""
        for induct in filter(self._deployment.has_old_copy, self._simulation.fleet_setup.inducts):
            self._bound.allow(induct, "old")  # it has a disk that the new copy will never see
        if second % _REPEAT_PUSH_S == 0:
            self._push(self.plans[-1], [self._rng.choice(self._stations())])
        if self.plans[-1].plan.crawls and len(self._heads()) == 1:
            self._end_the_crawl(self.plans[-1])

    def reopen_the_last_chute(self) -> None:
        """It may have closed that one in order to remove it, and then found that it can't be spared."""
        ejects = [node for node in self._nodes if kind_of(node) is Kind.EJECT]
        if all(self._nodes[eject].status is not MemberStatus.OPEN for eject in ejects):
            self._set_status(ejects[0], MemberStatus.OPEN)

    def might_refuse(self, submit: events.Submit) -> bool:
        """Whether any plan lacked a robot for this task or one of its chutes, or had one of those closed."""
        if any(signed.plan.capabilities().fault_in(submit.requires) for signed in self.plans):
            return True
        members = (signed.plan.nodes.get(eject) for signed in self.plans for eject in submit.ejects)
        return any(member is None or member.status is not MemberStatus.OPEN for member in members)

    def _choose_latecomers(self) -> list[NodeId]:
        fleet_setup, case, rng = self._simulation.fleet_setup, self._case, self._rng
        if self._keeps_the_floor:
            return []
        # A station that is lost for good while it has no mirror takes its tasks with it.
        least = {Kind.ROBOT: 1, Kind.INDUCT: 1 + case.loses_a_station, Kind.EJECT: 1}
        latecomers: list[NodeId] = []
        for kind, nodes in (fleet_setup.of_kind | {Kind.INDUCT: fleet_setup.inducts}).items():
            latecomers += nodes[max(least[kind], len(nodes) - rng.choice((0, 0, 0, 1, 2))) :]
        if (mirrors := fleet_setup.mirrors) and rng.random() < 0.6:
            at = rng.randint(0, len(latecomers))
            latecomers[at:at] = mirrors[rng.randint(case.loses_a_station, len(mirrors)) :]
        return latecomers

    def _schedule(self) -> None:
        rng, duration_s = self._rng, self._case.scenario.duration_s
        # Stations are numbered in turn, so they are added in order.
        times_s = sorted(rng.uniform(0.01, duration_s) for _ in self._not_yet_added)
        self._added_at_s = dict(zip(self._not_yet_added, times_s, strict=True))
        for node, at_s in self._added_at_s.items():
            self._later(at_s, partial(self._add, node))
        on_nodes = (self._remove, self._move, self._double, self._replace, self._swap_disk, self._misplace)
        on_site = (self._close_chute, self._close_aisle, self._remove_charger, self._sign_rivals)
        chosen = rng.sample([*on_nodes, *on_nodes[:4], *on_site], rng.randint(1, 4))
        for _ in range(rng.choice((1, 1, 2, 4, 6))):
            self._later(rng.uniform(0.01, duration_s), partial(self._try, rng.choice(chosen)))
        for _ in range(rng.randint(1, 3) if self._case.changes_zones else 0):
            self._later(rng.uniform(0.01, duration_s), self._change_zones)

    def _try(self, action: Callable[[NodeId], bool]) -> None:
        """On the first of a few running nodes that it suits. Each kind of node is as likely as another."""
        active_faults = self._simulation.physics.active_faults
        for kind in self._rng.choices((Kind.ROBOT, Kind.INDUCT, Kind.INDUCT, Kind.EJECT), k=6):
            node = self._rng.choice([node for node in self._nodes if kind_of(node) is kind])
            signed = self._deployment.plan_of(node)
            undisturbed = signed in self.plans and not self._deployment.has_old_copy(node)
            if active_faults.running(node) and undisturbed and action(node):
                return

    # Changes of the plan.

    def _add(self, node: NodeId) -> None:
        self._not_yet_added.remove(node)
        self._nodes[node] = self._member(node)
        self._apply()
        self._count("add", node)
        self._set_up(node)

    def _remove(self, node: NodeId) -> bool:
        """Careless: at once. Careful: once nothing is on it or bound for it."""
        simulation, kind = self._simulation, kind_of(node)
        if not self._can_spare(node) or (kind is Kind.INDUCT and not self._bound.spend()):
            return False
        careful = self._rng.random() < 0.5
        if careful and kind is Kind.EJECT:
            self._set_status(node, MemberStatus.CLOSED)

        def remove(patience: int) -> None:
            if patience and self._has_parcels(node):
                self._later(1, partial(remove, patience - 1))
            elif self._can_spare(node):
                if kind is Kind.INDUCT:  # removal retires it
                    simulation.client.retire(node, self._now, gone_for_good=True)
                if careful and simulation.physics.active_faults.running(node):
                    simulation.inject(FaultSpec(kind="crash"), [node])
                del self._nodes[node]
                self._outage("removed", [node], None)
                self._apply()
                self._count("remove carefully" if careful else "remove carelessly", node)

        remove(30 if careful else 0)
        return True

    def _move(self, node: NodeId) -> bool:
        """To a new address. Either the machine is moved at once, or the plan runs ahead of it."""
        self._nodes[node] = replace(self._member(node), status=self._nodes[node].status)
        if careful := self._rng.random() < 0.5:
            self._restart(node, self._rng.choice(("kept", "empty")))
        self._apply()
        if careful:
            self._set_up(node)
        else:  # it can't be reached meanwhile, and stops when it learns of the plan
            self._outage("moved", [node], for_s := self._rng.uniform(0.1, 10))
            self._later(for_s, partial(self._reinstall, node))
        self._count("move" if careful else "move in the plan only", node)
        return True

    def _change_zones(self) -> None:
        stations = self._simulation.fleet_setup.ledger_stations
        self._zones = draw_zones(self._rng, stations) if self._rng.random() < 0.8 else {}
        self._apply()
        self._count("deal the zones anew" if self._zones else "do without zones")

    def _close_chute(self, node: NodeId) -> bool:
        if kind_of(node) is not Kind.EJECT or self._nodes[node].status is not MemberStatus.OPEN:
            return False
        self._set_status(node, MemberStatus.CLOSED)
        self._later(self._rng.uniform(0.1, 20), partial(self._set_status, node, MemberStatus.OPEN))
        self._count("close and reopen", node)
        return True

    def _close_aisle(self, _: NodeId) -> bool:
        """The world's vehicles ignore it, so nodes also meet robots that stand on closed cells."""
        floor, rng = self._simulation.fleet_setup.floor, self._rng
        free, x, y = floor.free.copy(), rng.randrange(floor.width), rng.randrange(floor.height)
        free[y : y + rng.randint(1, 3), x : x + rng.randint(1, 8)] = False
        return self._change_layout("close and reopen an aisle", replace(self._layout, free=Layout.pack(free)))

    def _remove_charger(self, _: NodeId) -> bool:
        layout = replace(self._layout, chargers=self._layout.chargers[1:])
        return bool(layout.chargers) and self._change_layout("remove and add a charger", layout)

    def _sign_rivals(self, node: NodeId) -> bool:
        """Two operators apply plans to parts of the site. A third version later replaces both."""
        base, stations, radio = self._heads(), self._stations(), self._settings.radio
        for kbit_s in (radio.kbit_s + 1, radio.kbit_s + 2):
            self.plans.append(self._sign(base, replace(self._settings, radio=replace(radio, kbit_s=kbit_s))))
        for station in stations:
            self._push(self._rng.choice(self.plans[-2:]), [station])
        for_s = self._rng.uniform(0.1, 10)
        self._outage("rival_plans", list(self._nodes), for_s + _REPEAT_PUSH_S)
        self._later(for_s, partial(self._apply, everywhere=True))
        self._count("sign rival plans")
        return True

    # Mistakes and repairs on one machine.

    def _double(self, node: NodeId) -> bool:
        """A replacement is switched on, with an empty disk or a copy, and the old machine is left running."""
        physics, rng = self._simulation.physics, self._rng
        if kind_of(node) is Kind.ROBOT and (self._has_parcels(node) or physics.handling(node, self._now)):
            return False  # the old copy keeps its own vehicle, and the world has only one
        fate: DiskFate = rng.choice(("old", "empty"))
        if self._bound.allow(node, fate) != fate:
            return False
        self._deployment.leave_running(node, self._simulation.fleet.split_off(node))
        self._restart(node, fate)
        if moved := rng.random() < 0.5:
            self._nodes[node] = replace(self._member(node), status=self._nodes[node].status)
            self._apply()
        self._set_up(node)
        self._later(rng.uniform(1, 40), partial(self._deployment.switch_off_old_copy, node))
        self._count("double at a new address" if moved else "double", node)
        return True

    def _replace(self, node: NodeId) -> bool:
        """With a spare from the shelf: an empty disk, and a plan file of any age."""
        self._restart(node, "empty")
        self._deployment.machines[node].plan_file = plan_file = self._rng.choice(self.plans)
        self._count("replace" if plan_file is self.plans[-1] else "replace, on an old plan", node)
        return True

    def _swap_disk(self, node: NodeId) -> bool:
        fleet = self._simulation.fleet
        other = self._rng.choice([other for other in self._nodes if other != node])
        if foreign := self._rng.random() < 0.3:
            disk = self._foreign_disk(node)
        # The other's own disk. The one that it was given may be an old copy of this node's.
        elif not (disk := self._own_disks.get(other, fleet.disks[other]).copy(node)).load():
            return False
        self._restart(node, "kept")
        self._own_disks.setdefault(node, fleet.disks[node])
        fleet.disks[node] = disk
        self._count("give another site's disk" if foreign else "give another node's disk", node)
        return True

    def _misplace(self, node: NodeId) -> bool:
        """Another site's eject station, with all its own files, is plugged in where this one's was."""
        if kind_of(node) is not Kind.EJECT:
            return False
        fleet, for_s = self._simulation.fleet, self._rng.uniform(1, 20)
        self._restart(node, "kept")
        self._own_disks.setdefault(node, fleet.disks[node])
        fleet.disks[node] = self._foreign_disk(node)
        self._deployment.machines[node].plan_file = self._foreign_plan()
        self._outage("other_site", [node], for_s)
        self._later(for_s, partial(self._reinstall, node))
        self._count("plug in another site's", node)
        return True

    def _on_refusal(self, node: NodeId, error: MustStop) -> float | None:
        why = next(why for words, why in _REFUSALS.items() if words in str(error))
        self.counts[f"refused to run: {why}"] += 1
        if node in self._not_yet_added:
            return max(0.01, self._added_at_s[node] - self._now) + self._rng.uniform(0, 3)
        if node not in self._nodes:
            return None
        self._deployment.switch_off_old_copy(node)
        self._set_up(node)
        return self._rng.uniform(0.1, 10)

    def _set_up(self, node: NodeId) -> None:
        """As it should be: its own disk, the newest plan file, and that plan's address."""
        self._deployment.machines[node] = Machine(self.plans[-1], self._nodes[node].dock)
        if node in self._own_disks:
            self._simulation.fleet.disks[node] = self._own_disks.pop(node)

    def _reinstall(self, node: NodeId) -> None:
        if node not in self._nodes:
            return
        if self._simulation.hosts[node].paused:
            self._outage("awaits_operator", [node], 1.0)
            self._later(1.0, partial(self._reinstall, node))
            return
        if self._simulation.physics.active_faults.running(node):
            self._restart(node, "kept")
        self._set_up(node)

    def _restart(self, node: NodeId, disk: DiskFate) -> None:
        for_s = self._rng.uniform(0.01, self._rng.choice((0.1, 5)))
        self._simulation.inject(FaultSpec(kind="crash", for_s=for_s, disk=disk), [node])

    def _foreign_plan(self) -> SignedPlan:
        return SignedPlan.sign(self.plans[-1].plan, self._other_key)

    def _foreign_disk(self, node: NodeId) -> MemoryDisk:
        table = MemoryDisk(node, self._simulation.timeline, Failpoints())
        site_plan.LabelledDisk(table, self._foreign_plan().site, node)
        return table

    # Signing and spreading.

    def _apply(self, *, everywhere: bool = False) -> None:
        self.plans.append(self._sign(self._heads()))
        stations = self._stations()
        if not everywhere and self._rng.random() < 0.5:
            stations = self._rng.sample(stations, self._rng.randint(0, min(2, len(stations))))
            self._count("leave stations on an old plan")
        self._push(self.plans[-1], stations)

    def _end_the_crawl(self, signed: SignedPlan) -> None:
        """As `skerry plan apply` does, on proof. It states that a removed robot is off, once that is true."""
        holders = [
            one for one in signed.plan.existing(Kind.INDUCT) if self._deployment.plan_of(one) == signed
        ]
        nodes = (self._simulation.hosts[one].node for one in reversed(holders))
        said = (node.traffic.plan_waits_for() for node in nodes if isinstance(node, InductInTraffic))
        if (awaited := next((one for one in said if one is not None), None)) is None:
            return
        if not (uncalled := sorted(awaited)):
            ended = replace(site_plan.successor(draft_of(signed.plan), [signed.plan]), crawls=False)
            self._simulation.writer.write(note_of_signing(ended))
            self.plans.append(self._site.sign(ended))
            self._push(self.plans[-1], self._stations())
            self._count("end a crawl")
        elif not any(signed.plan.has(node) or self._deployment.plan_of(node) for node in uncalled):
            off = (*(self._settings.switched_off or ()), *map(name_of, uncalled))
            self._settings = replace(self._settings, switched_off=off)
            self._apply(everywhere=True)

    def _heads(self) -> list[SignedPlan]:
        return [signed for signed in self.plans if signed.version == self.plans[-1].version]

    def _sign(self, earlier: list[SignedPlan], settings: Settings | None = None) -> SignedPlan:
        draft = Draft(self._layout, in_zones(self._nodes, self._zones), settings or self._settings)
        if earlier and self._case.changes_radio_key and self._rng.random() < 0.5:
            draft = draft._replace(new_radio_key=True)
            self._count("change the radio's key")
        plan = site_plan.successor(draft, [signed.plan for signed in earlier])
        self._simulation.writer.write(note_of_signing(plan))
        return self._site.sign(plan)

    def _push(self, signed: SignedPlan, stations: list[NodeId]) -> None:
        for station in filter(self._simulation.physics.active_faults.wired, stations):
            self._deployment.push(station, signed)

    def _set_status(self, eject: NodeId, status: MemberStatus) -> None:
        if eject in self._nodes:
            self._nodes[eject] = replace(self._nodes[eject], status=status)
            self._apply()

    def _change_layout(self, what: str, layout: Layout) -> bool:
        """And later changes it back. False if the plan is refused because a station is cut off."""
        if self._keeps_the_floor:
            return False
        whole = Layout.of(self._simulation.fleet_setup.floor)
        every_station = {node: self._member(node) for node in self._simulation.fleet_setup.nodes}
        try:
            site_plan.successor(Draft(layout, every_station, self._settings), [])
        except BadInput:
            return False

        def lay_out(layout: Layout) -> None:
            self._layout = layout
            self._apply()

        lay_out(layout)
        self._later(self._rng.uniform(0.1, 20), partial(lay_out, whole))
        self._count(what)
        return True

    # What it looks up.

    @property
    def _now(self) -> float:
        return self._simulation.timeline.now

    def _member(self, node: NodeId) -> Member:
        """At an address that nobody has had. Some share a host."""
        self._addresses += 1
        address = f"host-{self._rng.randrange(self._rng.choice((3, 1000)))}:{self._addresses}"
        return self._site.member(node, address)

    def _stations(self) -> list[NodeId]:
        return list(self._simulation.fleet_setup.stations)

    def _can_spare(self, node: NodeId) -> bool:
        """Another of its kind must be left, and one robot must be left that can work."""
        scenario, kind = self._case.scenario, kind_of(node)
        if self._keeps_the_floor:
            return False
        doomed = scenario.battery or any(f.for_s is None and f.target == "robot" for f in scenario.fault)
        others = [other for other in self._nodes if prefix_of(other) == prefix_of(node) and other != node]
        return node in self._nodes and bool(others) and not (kind is Kind.ROBOT and doomed)

    def _has_parcels(self, node: NodeId) -> bool:
        parcels = self._simulation.physics.parcels
        if kind_of(node) is Kind.ROBOT:
            return parcels.deck(node) is not None
        labels = [label for belt in parcels.belts.values() for label in belt.values()]
        labels += [label for robot in self._simulation.fleet_setup.robots for label in parcels.aboard(robot)]
        return any(node in (label.induct, label.eject) for label in labels)

    def _outage(self, kind: str, nodes: list[NodeId], for_s: float | None) -> None:
        """Tells the checker that these nodes are out of service, though their processes may run."""
        self._faults += 1
        number, write = _FIRST_FAULT_NUMBER - self._faults, self._simulation.writer.write
        write(events.Fault(number, kind, nodes))
        if for_s is not None:
            self._later(for_s, partial(write, events.FaultEnd(number)))

    def _later(self, delay_s: float, call: Callable[[], object]) -> None:
        self._simulation.timeline.after(ms_of(delay_s), call)

    def _count(self, what: str, node: NodeId | None = None) -> None:
        whose = "" if node is None else f": {prefix_of(node)}"
        self.counts[f"site operator: {what}{whose}"] += 1
        self._simulation.writer.write(events.Note(self._stations()[0] if node is None else node, what, {}))
