"""Changes parcels' routes at the worst instants, and strikes at the nodes that have to agree on that.

It watches where each carrier is driving. Around the instant of its arrival at a chute, or of the end of its
lift there, a client redirects the parcel, or the chute fills or is drained. Often a fault follows within
milliseconds: at the parcel's induct station, a mirror, the old chute, the new one or the carrier.
Or the wire's messages overtake each other just then, so that a mirror's permit races the redirect.
Parcels are also redirected at random times, and so while they wait or are being loaded.

Meanwhile the task is read at several stations, and so is whether a chute's drain is still pending.
"""

from collections import Counter
from functools import partial

from msgspec.structs import replace

from skerry.induct import InductNode
from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.tasks import Redirect
from skerry_testbed.checker.evidence.quorums import TO_COMMIT
from skerry_testbed.fuzz.answer_witness import AnswerWitness
from skerry_testbed.fuzz.nemesis import Nemesis
from skerry_testbed.fuzz.random_scenario import DISK_FATES, Case, outage_s
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of
from skerry_testbed.world.load import Arrival
from skerry_testbed.world.scenario import OVERSIZE, FaultKind, FaultSpec

_LOOK_MS = 250
_AFTER_THE_LOAD_S = 40.0
_AROUND_MS = (-2, 8), (-2, 8), (-50, 300), (-2000, 2000)  # on sound links, a permit takes a few
_CLOSINGS: tuple[FaultKind, ...] = ("full", "drain")


class Rerouter:
    def __init__(self, simulation: Simulation, case: Case, nemesis: Nemesis, *, may_split: bool) -> None:
        self._simulation = simulation
        self._nemesis = nemesis
        self._counts: Counter[str] = nemesis.counts
        self._may_split = may_split and not case.loses_a_station
        self._rng = rng = case.scenario.rng("rerouter")
        self._until_s = case.scenario.duration_s + _AFTER_THE_LOAD_S
        self._share, self._struck_share = rng.choice((0.2, 0.7, 0.7)), rng.choice((0, 0.15, 0.4))
        self._trips: set[tuple[str, NodeId]] = set()
        for arrival in simulation.load.arrivals:
            if rng.random() < self._share / 4:
                delay_ms = ms_of(arrival.at_s) + rng.randint(1, rng.choice((200, 3000, 15_000)))
                simulation.timeline.after(delay_ms, partial(self._change, arrival, None))
        simulation.timeline.after(_LOOK_MS, self._look)

    def stop(self) -> None:
        """It changes no more routes, and so fills no more chutes."""
        self._until_s = -1.0

    def _look(self) -> None:
        simulation, rng = self._simulation, self._rng
        physics, now, fleet_setup = simulation.physics, simulation.timeline.now, simulation.fleet_setup
        if now < self._until_s:
            simulation.timeline.after(_LOOK_MS, self._look)
        for drained in sorted(simulation.client.drains.first_pending):
            simulation.hosts[rng.choice(fleet_setup.inducts)].call(partial(self._read_drain, drained))
        for robot in physics.carriers():
            state = physics.state(robot, now)
            eject = fleet_setup.floor.station_at(state.cell if state.goal is None else state.goal)
            label = physics.parcels.bound_for(robot, eject)
            if not (label and eject and eject >= Kind.EJECT) or (label.task, eject) in self._trips:
                continue
            self._trips.add((label.task, eject))
            arrival = replace(Arrival.of(label.task, now, label.induct, eject), nonce="")
            to_go_s = state.to_go_s or state.to_go_m / state.speed_m_s
            if rng.random() < self._share / 2:
                arrival_ms = ms_of(to_go_s) + self._nemesis.report_lag_ms
                simulation.timeline.after(max(arrival_ms - 5, 1), self._nemesis.shake_wire)
                change = partial(self._change, arrival, robot)
                simulation.timeline.after(arrival_ms + rng.randint(1, 200), change)
                continue
            for _ in range(rng.choice((1, 1, 2)) if rng.random() < self._share else 0):
                instant_s = to_go_s + rng.choice((0, 0, 0, fleet_setup.scenario.fleet.handling_s))
                delay_ms = (
                    ms_of(instant_s) + self._nemesis.report_lag_ms + rng.randint(*rng.choice(_AROUND_MS))
                )
                simulation.timeline.after(max(delay_ms, 1), partial(self._change, arrival, robot))

    def _read_drain(self, eject: NodeId, station: InductNode, now: float) -> None:
        status = station.requests.chute(eject, now)
        if status.drained and not status.pending and eject in self._simulation.client.drains.first_pending:
            self._counts["a chute's drain was read as stored, before its answer"] += 1
            self._simulation.writer.write(events.Drain(eject, True))

    def _change(self, arrival: Arrival, carrier: NodeId | None) -> None:
        simulation, rng = self._simulation, self._rng
        if simulation.timeline.now > self._until_s:
            return
        route = self._draw_route()
        if carrier is None or rng.random() < 0.6:
            self._counts[f"rerouted: a redirect{', aimed at a carrier' * (carrier is not None)}"] += 1
            if carrier is not None and self._can_be_outvoted(arrival.induct) and rng.random() < 0.3:
                self._split([arrival.induct], rng.uniform(1, 6))
            simulation.client.redirect(arrival, route, simulation.timeline.now)
        else:
            self._inject("rerouted", FaultSpec(kind=rng.choice(_CLOSINGS)), arrival.eject)
        if isinstance(witness := self._nemesis.witness, AnswerWitness):
            for within_ms in (5, 10, 20, 300, 3000):
                simulation.timeline.after(rng.randint(1, within_ms), partial(witness.ask_about, arrival.task))
        mirrors = simulation.fleet.mirrors[arrival.induct] or [arrival.induct]
        parties = [*[arrival.induct, arrival.eject] * 2, rng.choice(mirrors), route.ejects[0]]
        parties += [] if carrier is None else [carrier]
        for _ in range(rng.choice((1, 1, 2)) if rng.random() < self._struck_share else 0):
            delay_ms = rng.randint(1, rng.choice((4, 12, 12, 300, 3000)))
            simulation.timeline.after(delay_ms, partial(self._strike, rng.choice(parties), arrival))

    def _draw_route(self) -> Redirect:
        rng, fleet_setup = self._rng, self._simulation.fleet_setup
        *ejects, last = rng.sample(fleet_setup.ejects, min(rng.choice((2, 2, 3, 4)), len(fleet_setup.ejects)))
        requires = rng.choice((None, None, None, (), (OVERSIZE,))) if fleet_setup.capabilities else None
        return Redirect(tuple(ejects), last if rng.random() < 0.2 else None, requires=requires)

    def _strike(self, node: NodeId, arrival: Arrival) -> None:
        simulation, rng, kind = self._simulation, self._rng, kind_of(node)
        how = rng.choice(("crash", "crash", "trap", "trap", "pause", "wire_cut", "split"))
        if how == "trap" and kind is not Kind.ROBOT:
            self._nemesis.set_trap((node,), "wire" if rng.random() < 0.5 else "disk")
        elif how == "split" and self._may_split:
            others = set(simulation.fleet_setup.stations) - {arrival.induct, arrival.eject}
            side = [arrival.induct, *(station for station in sorted(others) if rng.random() < 0.5)]
            self._split(side, outage_s(rng))
        elif how == "wire_cut" and kind is Kind.INDUCT:
            self._inject("change of route struck", FaultSpec(kind="wire_cut"), node)
        elif how == "pause":
            self._inject("change of route struck", FaultSpec(kind="pause"), node)
        else:
            self._inject("change of route struck", FaultSpec(kind="crash", disk=rng.choice(DISK_FATES)), node)

    def _can_be_outvoted(self, induct: NodeId) -> bool:
        """Its mirrors can commit a permit without it, while it takes a redirect."""
        mirrors = len(self._simulation.fleet.mirrors[induct])
        return TO_COMMIT[mirrors + 1] <= mirrors

    def _split(self, side: list[NodeId], for_s: float) -> None:
        if self._may_split and not self._simulation.wire_is_split:
            self._counts["change of route struck: wire split"] += 1
            self._simulation.split_wire(side, for_s)

    def _inject(self, purpose: str, fault: FaultSpec, node: NodeId) -> None:
        if self._simulation.physics.active_faults.running(node):
            self._counts[f"{purpose}: {kind_of(node).name.lower()} {fault.kind}"] += 1
            self._simulation.inject(
                replace(fault, for_s=min(outage_s(self._rng), outage_s(self._rng))), [node]
            )
