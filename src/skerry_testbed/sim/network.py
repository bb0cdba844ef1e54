"""Everything that travels between hosts: radio frames, dock messages and wire messages."""

from collections.abc import Callable, Sequence
from functools import partial
from typing import cast

from skerry.model.node_names import Kind, NodeId, name_of
from skerry.model.ports import WIRE_MTU
from skerry.transfer.interlock import MARK, name_of_signal
from skerry_testbed.sim.failpoints import Failpoints, Port, PowerCut
from skerry_testbed.sim.node_process import Host
from skerry_testbed.sim.processors import Processors, QueuedHost
from skerry_testbed.sim.radio_network import RadioNetwork
from skerry_testbed.sim.timeline import Agenda, Timeline
from skerry_testbed.world.physics import Physics


class Network(RadioNetwork):
    def __init__(
        self,
        physics: Physics,
        timeline: Timeline,
        failpoints: Failpoints,
        on_power_cut: Callable[[NodeId, PowerCut], None],
        processors: Processors | None = None,
    ) -> None:
        fleet_setup, wakes = physics.fleet_setup, Agenda(timeline)

        def host_of(node: NodeId) -> Host:
            rest = fleet_setup.clocks[node].rate, timeline, wakes, partial(on_power_cut, node)
            return QueuedHost(processors, node, *rest) if processors else Host(name_of(node), *rest)

        self.hosts = {node: host_of(node) for node in fleet_setup.nodes}
        super().__init__(fleet_setup, self.hosts, timeline, wakes)
        self._physics = physics
        self._failpoints = failpoints
        self.far_side: frozenset[NodeId] = frozenset()
        """While the wire is split, these stations reach only each other."""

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

        if active_faults.wired(sender) and not self._failpoints.is_cut(sender, to):
            for delay_ms in self._failpoints.delays_ms("wire"):
                self._timeline.after(delay_ms, deliver)


def _check_length(message: bytes) -> None:
    if len(message) > WIRE_MTU:
        raise ValueError(f"a message of {len(message)} bytes, with an MTU of {WIRE_MTU}")
