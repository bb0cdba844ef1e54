# cython: infer_types=True
"""The first part of the link emulator: once a millisecond it collects what the radios have sent.

It counts the frames, exchanges them with other machines, and offers them to the `Air`. Loss, delay and
airtime are decided on the receiver's machine, so they work the same from near and from far.
"""

import gc
import math
import time

from skerry_testbed.history import events
from skerry_testbed.link_emulator.air import SLOT_S, Air
from skerry_testbed.link_emulator.radio_forwarding import RadioForwarder
from skerry_testbed.link_emulator.shard import GC_THRESHOLD, RadioShard
from skerry_testbed.link_emulator.traffic_stats import LOST_MS, TrafficStats
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import hear_bell
from skerry_testbed.world.radio_model import OVERHEAD_BYTES

_SLOW_TURN_S = 0.05


class RadioIngress:
    def __init__(self, run_context: RunContext, air: Air, shard: RadioShard | None = None) -> None:
        """`shard` is given if it is the only one, and has no process of its own."""
        self._run_context = run_context
        self._shared_memory = run_context.shared_memory
        self._outboxes = run_context.shared_memory.outboxes
        self._air = air
        self._shard = shard
        self._transport = RadioForwarder(run_context) if run_context.machines.count > 1 else None
        self._now = run_context.shared_memory.true_clock()
        self._robots = len(run_context.fleet_setup.robots)
        self._robot_frames = self._robot_bytes = self._station_frames = self._station_bytes = 0
        self._shed = self._refused = 0

    def serve(self) -> None:
        gc.set_threshold(GC_THRESHOLD)
        stats, slow_turns = TrafficStats(self._run_context, "emulator"), 0
        while True:
            began_s, collected = self._now(), self.turn()
            now = self._now()
            slow_turns = (
                slow_turns + 1 if self._shared_memory.serving[0] and now - began_s >= _SLOW_TURN_S else 0
            )
            if slow_turns > 1:
                slow_turns = 0
                self._shed_backlog()
            if self._shared_memory.serving[0] and (over_s := stats.due_after_s(now)):
                stats.record(*self.stats(over_s), *(self._shard.stats(over_s) if self._shard else ()))
            if collected or self._transport or not self._air.is_idle():
                self._shared_memory.ingress_sleeps[0] = False
            elif self._shared_memory.ingress_sleeps[0]:
                await_data(self._run_context.ingress_bell, self._shard.idle_s(now) if self._shard else 1.0)
                hear_bell(self._run_context.ingress_bell)
                now = self._now()
            else:  # it takes one more turn first, which finds the frames of radios that have not seen this
                self._shared_memory.ingress_sleeps[0] = True
            if not math.isfinite(now):
                time.sleep(SLOT_S)
            elif not collected or now - began_s < SLOT_S:
                time.sleep(-now % SLOT_S)

    def turn(self) -> int:
        """Says how many frames it took from the radios here. Until the machine serves, all are lost."""
        serving = self._shared_memory.serving[0]
        if serving and self._shard is not None:
            self._shard.turn()
        self._air.follow_links()
        began_s = self._now()
        collected = self._collect(serving)
        if self._transport:
            self._transport.flush()
            for sender, frame, sent_s in self._transport.receive():
                if serving:  # a clock on another machine may be ahead
                    self._air.offer(sender, frame, min(sent_s, self._now()))
        if serving:
            self._air.carry(began_s)
            if self._shard is not None:
                self._shard.turn()
        return collected

    def _collect(self, serving: bool) -> int:
        outboxes, audience, collected = self._outboxes, self._shared_memory.audience, 0
        sender = outboxes.next_unread(0)
        while sender < outboxes.count:
            end = outboxes.written[sender]
            while outboxes.read[sender] < end and (frame := outboxes.take(sender)) is not None:
                collected += 1
                if sender < self._robots:
                    self._robot_frames += 1
                    self._robot_bytes += len(frame)
                else:
                    self._station_frames += 1
                    self._station_bytes += len(frame)
                if self._transport is not None and (machines := audience[sender]):
                    self._transport.forward(sender, frame, outboxes.stamp, machines)
                if serving:
                    self._air.offer(sender, frame, outboxes.stamp)
            sender = outboxes.next_unread(sender + 1)
        return collected

    def _shed_backlog(self) -> None:
        """An emulator that stays behind has to lose frames. If it kept them all, they would soon come too
        late to be believed, and the nodes would ask each other again for ever."""
        for sender in range(self._outboxes.count):
            self._shed += len(self._outboxes.take_all(sender))

    def stats(self, over_s: float) -> tuple[events.Traffic, events.Lag]:
        """Since the last call. The lag is that of the frames for which it had no time or no room."""
        traffic = events.Traffic(
            over_s,
            robot_tx_bytes=self._robot_bytes,
            robot_air_bytes=self._robot_bytes + OVERHEAD_BYTES * self._robot_frames,
            station_tx_bytes=self._station_bytes,
            frames_sent=self._robot_frames + self._station_frames,
        )
        traffic.lost_to_airtime, traffic.dropped_unsent = self._air.model.take_losses()
        refused = sum(memoryview(self._outboxes.refused))
        lost = self._shed + self._air.lost + refused - self._refused
        self._robot_frames = self._robot_bytes = self._station_frames = self._station_bytes = 0
        self._shed, self._air.lost, self._refused = 0, 0, refused
        return traffic, events.Lag([LOST_MS], [lost]) if lost else events.Lag([], [])
