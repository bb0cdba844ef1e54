"""The first half of the link emulator: it collects what the radios here send, and passes it on in batches.

Once a millisecond it hands everything to every shard here, and to each other machine the frames that a radio
there is linked to. What other machines send goes to the shards likewise. It decides nothing about a frame:
loss, delay and airtime are for the receiver's shard, so they work the same from near and from far.

Its datagrams also tell machines whether they are in contact, and how their clocks differ. Each says when it
left, and the shortest time that one in the other direction has lately seemed to take. The two shortest times
add up to a round trip, and half their difference is the clocks' offset, to within half that round trip.
"""

import math
import socket
import struct
import time
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import lru_cache

from skerry.harness.children import await_data
from skerry.harness.machines import Port
from skerry.harness.panel import CONTACT_S, PAUSE_S
from skerry.harness.stage import Stage
from skerry.harness.trunk import PAYLOAD_BYTES, Trunk
from skerry.history import FileWriter, events
from skerry.site.udp import Address
from skerry.world.air import OVERHEAD_BYTES

SENT = struct.Struct("<HH?d")
"""Comes before each frame: its sender's place, its length, whether it is urgent, and when it was sent."""

TICK_S = 0.001
TALLY_S = 5.0
LOST_MS = 60_000.0
"""How late a frame counts as being if the emulator had no room for it."""

_HEAD = struct.Struct("<ddQ??")  # sent at; shortest seeming trip to us; run; we serve; we hear you
_BATCH_BYTES = 60_000
_TRUNK_BYTES = PAYLOAD_BYTES - _HEAD.size
_PEERS_A_TICK = 4  # part-filled datagrams go to this many peers a tick: packets cost more than bytes do
_KEEPALIVE_S = 0.02
_WINDOW_S = 2.0
_DRAIN_LIMIT = 2048
_SO_MEMINFO = 55


class Tally:
    """Records from a thread of its own: a write can wait long for a disk that hundreds of nodes sync."""

    def __init__(self, stage: Stage, name: str) -> None:
        self._stage = stage
        self._name = name
        self._now = stage.panel.true_clock()
        self._thread = ThreadPoolExecutor(1)
        self._writer: FileWriter | None = None
        self._written: Future[None] | None = None

    def record(self, *amounts: events.Event) -> None:
        if self._written and self._written.done():
            self._written.result()
        for amount in amounts:
            amount.t = self._now()
        self._written = self._thread.submit(self._write, amounts)

    def _write(self, amounts: Sequence[events.Event]) -> None:
        self._writer = self._writer or self._stage.writer(self._name)
        for amount in amounts:
            self._writer.write(amount)


class _Peer:
    def __init__(self, machine: int) -> None:
        self.machine = machine
        self.batch = bytearray()
        self.sent_at = self.heard_at = self._window_at = -math.inf
        self._trips_s = [math.inf, math.inf]

    @property
    def trip_s(self) -> float:
        return min(self._trips_s)

    def hear(self, trip_s: float, now: float) -> None:
        # After a silence the peer may have rebooted, and so have another clock.
        if now - self.heard_at > _WINDOW_S:
            self._trips_s = [math.inf, math.inf]
        if now - self._window_at > _WINDOW_S:
            self._window_at, self._trips_s = now, [math.inf, self._trips_s[0]]
        self.heard_at = now
        if trip_s < self._trips_s[0]:
            self._trips_s[0] = trip_s


class Mast:
    def __init__(self, stage: Stage, shards: Sequence[Address]) -> None:
        self._stage = stage
        self._panel = stage.panel
        self._sock = stage.mast_socket
        self._shards = shards
        self._batch = bytearray()
        self._peers = {machine: _Peer(machine) for machine in stage.machines.peers}
        self._trunk = Trunk(stage.machines, Port.TRUNK, stage.play) if self._peers else None
        self._hold_s = (math.ceil(len(self._peers) / _PEERS_A_TICK) - 0.5) * TICK_S
        self._audience = lru_cache(1 << 16)(self._peers_in)
        self._traffic = events.Traffic(0.0)
        self._drops = 0

    def serve(self) -> None:
        tally, tallied_at = Tally(self._stage, "mast"), 0.0
        while True:
            busy = self.turn()
            now = time.monotonic() - self._panel.origin[0]
            if now >= tallied_at + TALLY_S and self._panel.serving[0]:
                self._traffic.over_s, tallied_at = min(now - tallied_at, 2 * TALLY_S), now
                tally.record(self._traffic)
                self._traffic = events.Traffic(0.0)
                if lost := dropped(self._sock) - self._drops:
                    self._drops += lost
                    tally.record(events.Lag([LOST_MS], [lost]))
            if not (busy or self._trunk):
                await_data(self._sock.fileno(), 1.0)
                now = time.monotonic() - self._panel.origin[0]
            # Half a tick ahead of the shards, so that a batch is there when they wake.
            time.sleep(TICK_S if math.isnan(now) else (TICK_S / 2 - now) % TICK_S)

    def turn(self) -> bool:
        """True if a radio here had sent something."""
        busy = self._collect()
        if self._trunk:
            self._exchange(self._trunk)
        self._pass_on()
        return busy

    def _collect(self) -> bool:
        robots, radios = len(self._stage.cast.robots), len(self._stage.cast.radios)
        receive, audience, traffic = self._sock.recv, self._panel.audience, self._traffic
        most = SENT.size + self._stage.cast.scenario.radio.mtu
        before = traffic.frames_sent
        with suppress(BlockingIOError):
            for _ in range(_DRAIN_LIMIT):
                record = receive(most)
                if len(record) < SENT.size:
                    continue
                sender, length, _, _ = SENT.unpack_from(record)
                if sender >= radios or length != len(record) - SENT.size:
                    continue
                traffic.frames_sent += 1
                if sender < robots:
                    traffic.robot_tx_bytes += length
                    traffic.robot_air_bytes += length + OVERHEAD_BYTES
                else:
                    traffic.station_tx_bytes += length
                self._add(record)
                if machines := audience[sender]:
                    for peer in self._audience(machines):
                        if peer.batch and len(peer.batch) + len(record) > _TRUNK_BYTES:
                            self._send(peer)
                        peer.batch += record
        return traffic.frames_sent > before

    def _add(self, records: bytes) -> None:
        if len(self._batch) + len(records) > _BATCH_BYTES:
            self._pass_on()
        self._batch += records

    def _pass_on(self) -> None:
        if self._batch:
            for shard in self._shards:
                with suppress(OSError):
                    self._sock.sendto(self._batch, shard)
            self._batch.clear()

    def _peers_in(self, machines: int) -> list[_Peer]:
        return [peer for machine, peer in self._peers.items() if machines >> machine & 1]

    def _exchange(self, trunk: Trunk) -> None:
        panel = self._panel
        for machine, payload in trunk.drain():
            sent_at, their_trip_s, run_id, serves, hears_us = _HEAD.unpack_from(payload)
            peer, now = self._peers[machine], time.monotonic()
            peer.hear(now - sent_at, now)
            if hears_us and (round_trip_s := (trip_s := peer.trip_s) + their_trip_s) < CONTACT_S:
                panel.offset_s[machine] = (trip_s - their_trip_s) / 2
                panel.error_s[machine] = abs(round_trip_s) / 2
                if serves and run_id == panel.run_id[0]:
                    panel.heard_at[machine] = now
                    self._add(payload[_HEAD.size :])
        now = time.monotonic()
        if now - panel.turned_at[0] > PAUSE_S - CONTACT_S:
            panel.woke_at[0] = now
        panel.turned_at[0] = now
        for peer in self._peers.values():
            if now - peer.sent_at >= (self._hold_s if peer.batch else _KEEPALIVE_S):
                self._send(peer)

    def _send(self, peer: _Peer) -> None:
        assert self._trunk
        panel = self._panel
        peer.sent_at = now = time.monotonic()
        head = _HEAD.pack(
            now, peer.trip_s, panel.run_id[0], panel.serving[0], now - peer.heard_at < CONTACT_S
        )
        self._trunk.send(peer.machine, head + peer.batch)
        peer.batch.clear()


def dropped(sock: socket.socket) -> int:
    """How many datagrams the kernel has thrown away because this socket's buffer was full."""
    try:
        return memoryview(sock.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, 36)).cast("I")[8]
    except (OSError, IndexError):
        return 0
