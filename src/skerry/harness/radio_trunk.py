"""Radio frames between machines.

A frame goes to each other machine on which some radio is linked to its sender. Packets cost more than bytes
do, so frames are packed together. But a hop's delay adds up along a flood, so a datagram with an urgent frame
in it leaves in the same tick. Background frames wait for one of those, or for the next keep-alive.

The datagrams also tell machines whether they are in contact, and how their clocks differ. Each says when it
left, and the shortest time that one in the other direction has lately seemed to take. The two shortest times
add up to a round trip, and half their difference is the clocks' offset, to within half that round trip.
"""

import math
import struct
import time

from skerry.harness.machines import Port
from skerry.harness.panel import CONTACT_S, PAUSE_S
from skerry.harness.stage import Stage
from skerry.harness.trunk import PAYLOAD_BYTES, Trunk

KEEPALIVE_S = 0.02

_HEAD = struct.Struct("<ddQ??")  # sent at; shortest seeming trip to us; run; we serve; we hear you
_RECORDS_BYTES = PAYLOAD_BYTES - _HEAD.size
_WINDOW_S = 2.0


class _Peer:
    def __init__(self, machine: int) -> None:
        self.machine = machine
        self.records = bytearray()
        self.send_at = self.heard_at = self._window_at = -math.inf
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


class RadioTrunk:
    def __init__(self, stage: Stage) -> None:
        self._panel = stage.panel
        self._peers = {machine: _Peer(machine) for machine in stage.machines.peers}
        self._trunk = Trunk(stage.machines, Port.TRUNK, stage.play)

    def forward(self, record: bytes, machines: int, urgent: bool) -> None:
        """`machines` has one bit for each other machine that is to get this frame."""
        while machines:
            machine = machines.bit_length() - 1
            machines ^= 1 << machine
            peer = self._peers[machine]
            if peer.records and len(peer.records) + len(record) > _RECORDS_BYTES:
                self._send(peer)
            peer.records += record
            if urgent:
                peer.send_at = -math.inf

    def flush(self) -> None:
        now, panel = time.monotonic(), self._panel
        if now - panel.turned_at[0] > PAUSE_S - CONTACT_S:
            panel.woke_at[0] = now
        panel.turned_at[0] = now
        for peer in self._peers.values():
            if now >= peer.send_at:
                self._send(peer)

    def receive(self) -> list[bytes]:
        """Runs of records from the machines that are in this run with us."""
        panel, batches = self._panel, []
        for machine, payload in self._trunk.drain():
            sent_at, their_trip_s, run_id, serves, hears_us = _HEAD.unpack_from(payload)
            peer, now = self._peers[machine], time.monotonic()
            peer.hear(now - sent_at, now)
            if hears_us and (round_trip_s := (trip_s := peer.trip_s) + their_trip_s) < CONTACT_S:
                panel.offset_s[machine] = (trip_s - their_trip_s) / 2
                panel.error_s[machine] = abs(round_trip_s) / 2
                if serves and run_id == panel.run_id[0]:
                    panel.heard_at[machine] = now
                    if len(payload) > _HEAD.size:
                        batches.append(payload[_HEAD.size :])
        return batches

    def _send(self, peer: _Peer) -> None:
        now, panel = time.monotonic(), self._panel
        peer.send_at = now + KEEPALIVE_S
        head = _HEAD.pack(
            now, peer.trip_s, panel.run_id[0], panel.serving[0], now - peer.heard_at < CONTACT_S
        )
        self._trunk.send(peer.machine, head + peer.records)
        peer.records.clear()
