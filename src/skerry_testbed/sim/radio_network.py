"""Radio frames between hosts, and the steps that they and the hosts' timers cause.

Every receiver of a frame is handed the same `bytes` object, which lets nodes share the work of checking it.
"""

from collections.abc import Mapping

from skerry.model.node_names import NodeId
from skerry_testbed.history import events
from skerry_testbed.sim.node_process import Host
from skerry_testbed.sim.timeline import Agenda, Timeline
from skerry_testbed.world.csma import SharedAir
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.radio_model import OVERHEAD_BYTES, RadioModel


class RadioNetwork:
    def __init__(
        self, fleet_setup: FleetSetup, hosts: Mapping[NodeId, Host], timeline: Timeline, wakes: Agenda
    ) -> None:
        spec, rng = fleet_setup.scenario.radio, fleet_setup.scenario.rng("air")
        radios = fleet_setup.radios
        self.air = SharedAir(spec, len(radios), rng) if spec.mac == "csma" else RadioModel(fleet_setup, rng)
        self.wakes = wakes
        """The hosts whose timers ring, or whose rest ends."""
        self._frames = Agenda(timeline)  # by turns a host, and a frame that reaches it
        self._phase = fleet_setup.scenario.rng("phases").random
        self._sending_at_us = [-1] * len(radios)
        self._radios = [hosts[node] for node in radios]
        for node in radios:
            hosts[node].answers_to = node
        self._robots = len(fleet_setup.robots)
        self._place = fleet_setup.place
        self._timeline = timeline
        self._count_from(0.0)

    def broadcast(self, sender: NodeId, frame: bytes) -> None:
        place = self._place[sender]
        if isinstance(self.air, SharedAir):
            self._offer(self.air, place, frame)
        else:
            self._carry(self.air, place, frame)
        if place < self._robots:
            self._robot_frames += 1
            self._robot_bytes += len(frame)
        else:
            self._station_frames += 1
            self._station_bytes += len(frame)

    def beam(self, to: Host, frame: bytes) -> None:
        """The perfect link between a node and the central dispatcher."""
        self._deliver_at(self._timeline.ms + 1, to, frame)

    def run(self, ms: int) -> None:
        """Delivers this millisecond's frames, and steps the hosts that they or their timers wake."""
        if isinstance(self.air, SharedAir):
            self._advance_shared_air(self.air, ms)
        woken, due = self.wakes.take(ms), self._frames.take(ms)
        for at in range(0, len(due), 2):
            host = due[at]
            if host.hear(due[at + 1]):
                (woken if host.rest_ms <= ms else self.wakes.at(host.rest_ms)).append(host)
        for host in woken:
            if host.timer_ms <= ms or (host.waking and host.rest_ms <= ms):
                host.step()

    def traffic(self) -> events.Traffic:
        """Since the last call."""
        traffic = events.Traffic(
            self._timeline.now - self._counted_since_s,
            robot_tx_bytes=self._robot_bytes,
            robot_air_bytes=self._robot_bytes + OVERHEAD_BYTES * self._robot_frames,
            station_tx_bytes=self._station_bytes,
            frames_sent=self._robot_frames + self._station_frames,
            frames_heard=self._frames_heard,
        )
        traffic.lost_to_airtime, traffic.dropped_unsent = self.air.take_losses()
        self._count_from(self._timeline.now)
        return traffic

    def _count_from(self, now: float) -> None:
        self._counted_since_s = now
        self._robot_frames = self._robot_bytes = self._station_frames = self._station_bytes = 0
        self._frames_heard = 0

    def _carry(self, air: RadioModel, sender: int, frame: bytes) -> None:
        hearers = air.carry(sender, len(frame), self._timeline.now)
        for place in range(hearers.count):
            delay_ms = int(hearers.delays_s[place] * 1000.0 + 0.5)
            due_ms = self._timeline.ms + max(delay_ms, 1)
            self._deliver_at(due_ms, self._radios[hearers.receivers[place]], frame)
        self._frames_heard += hearers.count

    def _offer(self, air: SharedAir, sender: int, frame: bytes) -> None:
        """Nodes step on whole milliseconds. If they also sent on them, far too many frames would collide."""
        ms, at_us = self._timeline.ms, self._sending_at_us[sender]
        if at_us < 1000 * ms:
            at_us = self._sending_at_us[sender] = 1000 * ms + int(1000 * self._phase())
        air.offer(sender, len(frame), at_us, frame)
        self.wakes.at(ms + 1)

    def _advance_shared_air(self, air: SharedAir, ms: int) -> None:
        """A millisecond stands for the 1,000 µs that follow it, for sending and for receiving alike."""
        while (ended := air.next_ended(1000 * ms)) is not None:
            end_ms = ended.end_us / 1000
            for place in range(ended.count):
                due_ms = int(end_ms + ended.delays_s[place] * 1000.0)
                self._deliver_at(max(due_ms, ms), self._radios[ended.receivers[place]], ended.frame)
            self._frames_heard += ended.count
        if not air.is_idle():
            self.wakes.at(ms + 1)

    def _deliver_at(self, ms: int, to: Host, frame: bytes) -> None:
        due = self._frames.at(ms)
        due.append(to)
        due.append(frame)
