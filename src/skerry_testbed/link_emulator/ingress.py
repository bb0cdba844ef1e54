"""The first half of the link emulator: once a millisecond it collects what the radios have sent.

It counts the frames, exchanges them with other machines, and hands them to the shards. It decides nothing
about a frame: loss, delay and airtime are for the receiver's shard, so they work the same from near and from
far.

A process that wakes a thousand times a second costs about a tenth of a core before it does anything. So where
one shard is enough, it runs inside this process.
"""

import gc
import math
import time
from collections.abc import Sequence
from contextlib import suppress

from skerry.runtime.drivers.udp_link import Address
from skerry_testbed.history import events
from skerry_testbed.link_emulator.downlink import DATAGRAM_BYTES
from skerry_testbed.link_emulator.node_radio import SENT
from skerry_testbed.link_emulator.radio_forwarding import RadioForwarder
from skerry_testbed.link_emulator.shard import GC_THRESHOLD, TICK_S, RadioShard
from skerry_testbed.link_emulator.traffic_stats import Overflows, TrafficStats
from skerry_testbed.machine.child_process import await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world.radio_model import OVERHEAD_BYTES

_FRAMES_A_TURN = 256  # then what is due goes out, however much more has come


class RadioIngress:
    def __init__(self, run_context: RunContext, shards: RadioShard | Sequence[Address]) -> None:
        self._run_context = run_context
        self._shared_memory = run_context.shared_memory
        self._sock = run_context.emulator_socket
        self._own_shard = shards if isinstance(shards, RadioShard) else None
        self._other_shards = () if isinstance(shards, RadioShard) else shards
        self._transport = RadioForwarder(run_context) if run_context.machines.count > 1 else None
        self._now = run_context.shared_memory.true_clock()
        self._robots, self._radios = len(run_context.fleet_setup.robots), len(run_context.fleet_setup.radios)
        self._record_bytes = SENT.size + run_context.fleet_setup.scenario.radio.mtu
        self._traffic = events.Traffic(0.0)

    def serve(self) -> None:
        gc.set_threshold(GC_THRESHOLD)
        stats, overflows, shard = (
            TrafficStats(self._run_context, "emulator"),
            Overflows(self._sock),
            self._own_shard,
        )
        # Shards in other processes wake on the tick, so their batch is sent half a tick before it.
        phase_s = 0.0 if shard else TICK_S / 2
        while True:
            collected = self.turn()
            now = self._now()
            overflows.after_reading(now, more=collected == _FRAMES_A_TURN)
            if self._shared_memory.serving[0] and (over_s := stats.due_after_s(now)):
                traffic, self._traffic = self._traffic, events.Traffic(0.0)
                traffic.over_s = over_s
                stats.record(traffic, overflows.take(), *(shard.stats(over_s) if shard else ()))
            if collected == _FRAMES_A_TURN:
                continue
            if not (collected or self._transport):
                await_data(self._sock.fileno(), shard.idle_s(now) if shard else 1.0)
                now = self._now()
            time.sleep((phase_s - now) % TICK_S if math.isfinite(now) else TICK_S)

    def turn(self) -> int:
        """Says how many datagrams it took from the radios here."""
        shard = self._own_shard if self._shared_memory.serving[0] else None
        if shard:
            shard.deliver()
        began_s, records = self._now(), self._receive()
        batches = self._count_and_forward(records)
        if self._transport:
            self._transport.flush()
            batches += self._transport.receive()
        if shard:
            shard.accept(b"".join(batches), None if len(records) == _FRAMES_A_TURN else began_s)
            shard.deliver()
        elif batches:
            self._pass_on(batches)
        return len(records)

    def _receive(self) -> list[bytes]:
        receive, most, records = self._sock.recv, self._record_bytes, []
        try:
            for _ in range(_FRAMES_A_TURN):
                records.append(receive(most))
        except BlockingIOError:
            pass
        return records

    def _count_and_forward(self, records: list[bytes]) -> list[bytes]:
        """Gives those of the records that are well formed."""
        traffic, transport, audience, good = self._traffic, self._transport, self._shared_memory.audience, []
        head_bytes = SENT.size
        for record in records:
            if (size := len(record) - head_bytes) < 0:
                continue
            sender = record[0] + 256 * record[1]
            if sender >= self._radios or record[2] + 256 * record[3] != size:
                continue
            good.append(record)
            if sender < self._robots:
                traffic.robot_tx_bytes += size
                traffic.robot_air_bytes += size + OVERHEAD_BYTES
            else:
                traffic.station_tx_bytes += size
            if transport and (machines := audience[sender]):
                transport.forward(record, sender, machines)
        traffic.frames_sent += len(good)
        return good

    def _pass_on(self, batches: list[bytes]) -> None:
        datagrams = [bytearray()]
        for batch in batches:
            if len(datagrams[-1]) + len(batch) > DATAGRAM_BYTES:
                datagrams.append(bytearray())
            datagrams[-1] += batch
        for datagram in datagrams:
            for shard in self._other_shards:
                with suppress(OSError):
                    self._sock.sendto(datagram, shard)
