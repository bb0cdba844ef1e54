"""The link emulator of a run that has a floor machine, on which one model decides who gets every frame.

    radios ──▶ uplink ══▶ relay ──▶ ingress and air ──▶ relay ══▶ uplink ──▶ shards ──▶ radios
                          └──────── the floor machine ──────┘

The floor machine has one *relay* for each other machine. To the ingress it stands for that machine's radios,
and to the air for a shard. A frame is due as on one machine, counted from when its node sent it. So whatever
the two trips over the network add to the scenario's delay shows as lag.
"""

import gc
import math
import time
from collections.abc import Callable
from functools import partial

from skerry_testbed.cluster.floor_streams import FloorConnection, FloorListener
from skerry_testbed.history import events
from skerry_testbed.link_emulator.air import SLOT_S, Air, rings_for
from skerry_testbed.link_emulator.batch_sieve import BatchSieve
from skerry_testbed.link_emulator.ingress import RadioIngress
from skerry_testbed.link_emulator.radio_forwarding import RadioForwarder
from skerry_testbed.link_emulator.shard import GC_THRESHOLD, RadioShard
from skerry_testbed.link_emulator.traffic_stats import LOST_MS, TrafficStats
from skerry_testbed.machine.addresses import Port
from skerry_testbed.machine.rings import Rings
from skerry_testbed.machine.run_context import RunContext

_RADIOS_A_SHARD = 900

_Sent = tuple[int, bytes, float]  # a frame, between its sender and its time
_Batch = tuple[bytes, float]  # with its stamp


def floor_air_processes(run_context: RunContext) -> dict[str, Callable[[], None]]:
    """This machine's, by their names. Each needs the run's `bell_fds`."""
    if run_context.holds_floor:
        peers = run_context.machines.peers
        batches = rings_for(len(peers))
        relays = {f"relay-{peer}": partial(_relay, run_context, batches, peer) for peer in peers}
        return {**relays, "emulator": lambda: RadioIngress(run_context, Air(run_context, batches)).serve()}
    batches = rings_for(max(1, math.ceil(len(run_context.bells) / _RADIOS_A_SHARD)))

    def serve_shard(number: int) -> None:
        RadioShard(run_context, batches, number).serve()

    shards = {f"shard-{number}": partial(serve_shard, number) for number in range(1, batches.count)}
    return {**shards, "emulator": lambda: _Uplink(run_context, batches).serve()}


def _port_of(machine: int) -> int:
    """Of its relay. The floor machine has no stations, so their ports are free."""
    return Port.STATIONS + machine - 1


def _relay(run_context: RunContext, batches: Rings, machine: int) -> None:
    """While the network has no room, batches stay in their ring. The air counts those that overflow it."""
    gc.set_threshold(GC_THRESHOLD)
    shared_memory, now = run_context.shared_memory, run_context.shared_memory.true_clock()
    listener = FloorListener[_Sent](run_context, _port_of(machine), _Sent)
    sieve = BatchSieve([run_context.home[radio] == machine for radio in run_context.fleet_setup.radios])
    while True:
        began_s = now()
        for sender, frame, sent_s in listener.drain():
            if shared_memory.serving[0]:  # a clock on another machine may be ahead
                shared_memory.outboxes.put(sender, frame, min(sent_s, began_s))
        if not shared_memory.hears(machine):
            batches.take_all(machine - 1)
        elif listener.flush():
            for batch in filter(None, map(sieve.sift, batches.take_all(machine - 1))):
                listener.queue(machine, (batch, batches.stamp))
            listener.flush()
        # Its turns lie between those of the ingress, so that neither waits a whole slot for the other.
        time.sleep((SLOT_S / 2 - now()) % SLOT_S if shared_memory.serving[0] else SLOT_S)


class _Uplink:
    """Takes the place of the ingress on the other machines, and runs the first shard."""

    def __init__(self, run_context: RunContext, batches: Rings) -> None:
        self._run_context = run_context
        self._outboxes = run_context.shared_memory.outboxes
        self._batches = batches
        self._shard = RadioShard(run_context, batches, 0)
        self._keepalives = RadioForwarder(run_context)  # it carries no frames, only contact and the clocks
        self._refused = 0

    def serve(self) -> None:
        gc.set_threshold(GC_THRESHOLD)
        run_context, shared_memory = self._run_context, self._run_context.shared_memory
        stats, now = TrafficStats(run_context, "emulator"), shared_memory.true_clock()
        floor: FloorConnection[_Batch] | None = None
        while True:
            if floor is None and shared_memory.run_id[0]:
                floor = FloorConnection(run_context, _port_of(run_context.machines.place), _Batch)
            if floor and shared_memory.serving[0]:
                self._turn(floor)
                if over_s := stats.due_after_s(now()):
                    stats.record(self._losses(), *self._shard.stats(over_s))
            self._keepalives.flush()
            self._keepalives.receive()
            time.sleep(-now() % SLOT_S if shared_memory.serving[0] else SLOT_S)

    def _turn(self, floor: FloorConnection[_Batch]) -> None:
        """While the network has no room, frames stay in the outboxes. Out of contact they are lost."""
        in_contact, outboxes = floor.check_contact(), self._outboxes
        sender = outboxes.next_unread(0) if floor.flush() or not in_contact else outboxes.count
        while sender < outboxes.count:
            end = outboxes.written[sender]
            while outboxes.read[sender] < end and (frame := outboxes.take(sender)) is not None:
                if in_contact:
                    floor.queue((sender, frame, outboxes.stamp))
            sender = outboxes.next_unread(sender + 1)
        floor.flush()
        for batch, stamp in floor.drain():
            for shard in range(self._batches.count):
                self._batches.put(shard, batch, stamp)
        self._shard.turn()

    def _losses(self) -> events.Lag:
        """Since the last call: the frames and the batches for which a ring had no room."""
        refused = sum(memoryview(self._outboxes.refused)) + sum(memoryview(self._batches.refused))
        lost, self._refused = refused - self._refused, refused
        return events.Lag([LOST_MS], [lost]) if lost else events.Lag([], [])
