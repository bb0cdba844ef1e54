"""Everything that travels between hosts: radio frames, dock messages and wire messages.

Every receiver of a frame is handed the same `bytes` object, which lets nodes share the work of decoding it.
"""

from collections.abc import Callable, Sequence
from functools import partial
from typing import cast

from skerry.model.node_names import Kind, NodeId, name_of
from skerry.model.ports import DIGEST_AT, DIGEST_END, WIRE_MTU
from skerry.transfer.interlock import MARK, name_of_signal
from skerry_testbed.history import events
from skerry_testbed.sim.failpoints import Failpoints, Port, PowerCut
from skerry_testbed.sim.node_process import Host
from skerry_testbed.sim.timeline import Agenda, Timeline
from skerry_testbed.world.csma import SharedAir
from skerry_testbed.world.csma_native import shared_air
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.radio_model import OVERHEAD_BYTES, RadioModel


class Network:
    def __init__(
        self,
        physics: Physics,
        timeline: Timeline,
        failpoints: Failpoints,
        on_power_cut: Callable[[NodeId, PowerCut], None],
    ) -> None:
        fleet_setup = physics.fleet_setup
        spec, rng = fleet_setup.scenario.radio, fleet_setup.scenario.rng("air")
        self.air: RadioModel | SharedAir[bytes] = (
            shared_air(spec, len(fleet_setup.radios), rng)
            if spec.mac == "csma"
            else RadioModel(fleet_setup, rng)
        )
        self._phase = fleet_setup.scenario.rng("phases").random
        self._sending_at_us: dict[NodeId, int] = {}
        self.wakes: Agenda[Host] = Agenda(timeline)
        self.hosts = {
            node: Host(
                name_of(node),
                fleet_setup.clocks[node].rate,
                timeline,
                self.wakes,
                partial(on_power_cut, node),
            )
            for node in fleet_setup.nodes
        }
        self._radios = [self.hosts[node] for node in fleet_setup.radios]
        self._place = fleet_setup.place
        self._physics = physics
        self._timeline = timeline
        self._failpoints = failpoints
        self._frames: Agenda[tuple[Host, bytes]] = Agenda(timeline)
        self._traffic = events.Traffic(0.0)
        self._traffic_since_s = 0.0
        self.far_side: frozenset[NodeId] = frozenset()
        """While the wire is split, these stations reach only each other."""

    def broadcast(self, sender: NodeId, frame: bytes) -> None:
        air, timeline, traffic = self.air, self._timeline, self._traffic
        frames, ms = self._frames, timeline.ms
        if isinstance(air, SharedAir):
            # Nodes step on whole milliseconds. If they also sent on them, far too many frames would collide.
            if (at_us := self._sending_at_us.get(sender, -1)) < 1000 * ms:
                at_us = self._sending_at_us[sender] = 1000 * ms + int(1000 * self._phase())
            air.offer(self._place[sender], len(frame), at_us, frame)
            self.wakes[ms + 1]  # asking puts that millisecond on the timeline
        else:
            deliveries, radios = air.carry(self._place[sender], len(frame), timeline.now), self._radios
            for receiver, delay_s in deliveries:
                frames[ms + (int(delay_s * 1000.0 + 0.5) or 1)].append((radios[receiver], frame))
            traffic.frames_heard += len(deliveries)
        traffic.frames_sent += 1
        if sender < Kind.INDUCT:
            traffic.robot_tx_bytes += len(frame)
            traffic.robot_air_bytes += len(frame) + OVERHEAD_BYTES
        else:
            traffic.station_tx_bytes += len(frame)

    def beam(self, to: Host, frame: bytes) -> None:
        """The perfect link between a node and the central dispatcher."""
        self._frames[self._timeline.ms + 1].append((to, frame))

    def dock(self, sender: NodeId, to: NodeId, message: bytes) -> None:
        _check_length(message)
        if message.startswith(MARK):
            self._signal(sender, to, message)
        elif self._physics.docked(min(sender, to), max(sender, to), self._timeline.now):
            self._to_dock(to, message, self._failpoints.delays_ms("dock"))

    def _signal(self, sender: NodeId, to: NodeId, signal: bytes) -> None:
        """As on a site, the interlock's signals reach a vehicle wherever it is."""
        failpoints, step = self._failpoints, cast(Port, name_of_signal(signal))
        failpoints.on_signal(sender, to)
        failpoints.touch(sender, step)
        self._to_dock(to, signal, failpoints.signal_delays_ms(min(sender, to)))
        failpoints.touch(sender, step)

    def _to_dock(self, to: NodeId, message: bytes, delays_ms: Sequence[int]) -> None:
        deliver = partial(self.hosts[to].call, lambda node, now: node.on_dock(message, now))
        for delay_ms in delays_ms:
            self._timeline.after(delay_ms, deliver)

    def wire(self, sender: NodeId, to: NodeId, message: bytes) -> None:
        _check_length(message)
        if to < Kind.INDUCT or to not in self.hosts:
            raise ValueError(f"{name_of(to)} is not on the wire")
        active_faults = self._physics.active_faults

        def deliver() -> None:
            if active_faults.wired(to) and (sender in self.far_side) == (to in self.far_side):
                self.hosts[to].call(lambda node, now: node.on_wire(message, now))

        if active_faults.wired(sender):
            for delay_ms in self._failpoints.delays_ms("wire"):
                self._timeline.after(delay_ms, deliver)

    def run(self, ms: int) -> None:
        """Delivers this millisecond's frames, and steps the hosts that they or their timers wake."""
        wakes = self.wakes
        if isinstance(self.air, SharedAir):
            self._advance_shared_air(self.air, ms)
        woken = wakes.pop(ms, None) or []
        for host, frame in self._frames.pop(ms, ()):
            host.inbox.append(frame)
            if not host.waking and frame[DIGEST_AT:DIGEST_END] != host.digest:
                host.waking = True
                (woken if host.rest_ms <= ms else wakes[host.rest_ms]).append(host)
        for host in woken:
            if host.timer_ms <= ms or (host.waking and host.rest_ms <= ms):
                host.step()

    def _advance_shared_air(self, air: SharedAir[bytes], ms: int) -> None:
        """A millisecond stands for the 1,000 µs that follow it, for sending and for receiving alike."""
        radios, frames = self._radios, self._frames
        for frame, end_us, hearers in air.advance(1000 * ms):
            end_ms = end_us / 1000
            for receiver, delay_s in hearers.items():
                due_ms = int(end_ms + delay_s * 1000.0)
                frames[due_ms if due_ms > ms else ms].append((radios[receiver], frame))
            self._traffic.frames_heard += len(hearers)
        if not air.idle:
            self.wakes[ms + 1]

    def traffic(self) -> events.Traffic:
        """Since the last call."""
        traffic, self._traffic = self._traffic, events.Traffic(0.0)
        traffic.over_s, self._traffic_since_s = self._timeline.now - self._traffic_since_s, self._timeline.now
        traffic.lost_to_airtime, traffic.dropped_unsent = self.air.take_losses()
        return traffic


def _check_length(message: bytes) -> None:
    if len(message) > WIRE_MTU:
        raise ValueError(f"a message of {len(message)} bytes, with an MTU of {WIRE_MTU}")
