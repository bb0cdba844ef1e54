"""Radio frames between machines.

A frame goes to each other machine on which some radio is linked to its sender. Packets cost more than bytes
do, so frames are packed together. But a hop's delay adds up along a flood, so a frame leaves in the same tick
if it is likely to wake somebody: if its digest differs from that of its sender's last frame, or from the one
last heard from the other machine. Other frames wait for one of those, or for the next keep-alive.

The datagrams also tell machines whether they are in contact, and how their clocks differ. Each says when it
left, and the shortest time that one in the other direction has lately seemed to take. The two shortest times
add up to a round trip, and half their difference is the clocks' offset, to within half that round trip.
A backlog lengthens only one direction, so an earlier measurement is kept for as long as it is the better one.
"""

import math
import struct
import time

from skerry_testbed.machine.addresses import Port
from skerry_testbed.machine.peer_transport import PAYLOAD_BYTES, PeerTransport
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.shared_memory import CONTACT_S, PAUSE_S
from skerry_testbed.world.frame_digest import callee_in, digest_in

KEEPALIVE_S = 0.02

_HEAD = struct.Struct("<ddQ??")  # sent at; shortest seeming trip to us; run; we serve; we hear you
_SENT = struct.Struct("<HHd")  # before each frame: its sender's place, its length, and when it was sent
_RECORDS_BYTES = PAYLOAD_BYTES - _HEAD.size
_WINDOW_S = 2.0
_DRIFT = 0.000_2  # between two machines' clocks, at most


class _Peer:
    def __init__(self, machine: int) -> None:
        self.machine = machine
        self.records = bytearray()
        self.digest = 0  # of a frame in its latest datagram
        self.send_at = self.heard_at = self._window_at = -math.inf
        self._trips_s = [math.inf, math.inf]
        self.offset_s, self.error_s, self.measured_at = 0.0, math.inf, 0.0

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

    def measure(self, their_trip_s: float, now: float) -> None:
        """A measurement that contradicts the one that is kept shows that a clock has changed."""
        offset_s, error_s = (self.trip_s - their_trip_s) / 2, abs(self.trip_s + their_trip_s) / 2
        self.error_s += _DRIFT * (now - self.measured_at)
        self.measured_at = now
        if error_s <= self.error_s or abs(offset_s - self.offset_s) > error_s + self.error_s:
            self.offset_s, self.error_s = offset_s, error_s


class RadioForwarder:
    def __init__(self, run_context: RunContext) -> None:
        self._shared_memory = run_context.shared_memory
        self._peers = {machine: _Peer(machine) for machine in run_context.machines.peers}
        self._transport = PeerTransport(run_context.machines, Port.TRANSPORT, run_context.digest)
        self._place = run_context.fleet_setup.place
        self._last_digests = [0] * len(run_context.fleet_setup.radios)

    def forward(self, sender: int, frame: bytes, sent_s: float, machines: int) -> None:
        """`machines` has one bit for each other machine that is to get this frame."""
        record, digest = _SENT.pack(sender, len(frame), sent_s) + frame, digest_in(frame, 0, len(frame))
        changed, self._last_digests[sender] = digest != self._last_digests[sender], digest
        is_call = callee_in(frame, 0, len(frame)) in self._place
        while machines:
            machine = machines.bit_length() - 1
            machines ^= 1 << machine
            peer = self._peers[machine]
            if peer.records and len(peer.records) + len(record) > _RECORDS_BYTES:
                self._send(peer)
            peer.records += record
            if is_call or changed or digest != peer.digest:
                peer.send_at = -math.inf

    def flush(self) -> None:
        now, shared_memory = time.monotonic(), self._shared_memory
        if now - shared_memory.turned_at[0] > PAUSE_S - CONTACT_S:
            shared_memory.woke_at[0] = now
        shared_memory.turned_at[0] = now
        for peer in self._peers.values():
            if now >= peer.send_at:
                self._send(peer)

    def receive(self) -> list[tuple[int, bytes, float]]:
        """Frames from the machines that are in this run with us, each between its sender and its time."""
        shared_memory, frames = self._shared_memory, []
        for machine, payload in self._transport.drain():
            sent_at, their_trip_s, run_id, serves, hears_us = _HEAD.unpack_from(payload)
            peer, now = self._peers[machine], time.monotonic()
            peer.hear(now - sent_at, now)
            if hears_us and peer.trip_s + their_trip_s < CONTACT_S:
                if now >= peer.measured_at + KEEPALIVE_S:
                    peer.measure(their_trip_s, now)
                    shared_memory.offset_s[machine] = peer.offset_s
                    shared_memory.error_s[machine] = peer.error_s
                if serves and run_id == shared_memory.run_id[0]:
                    shared_memory.heard_at[machine] = now
                    if heard := _frames_in(payload):
                        frames += heard
                        peer.digest = digest_in(heard[0][1], 0, len(heard[0][1]))
        return frames

    def _send(self, peer: _Peer) -> None:
        now, shared_memory = time.monotonic(), self._shared_memory
        peer.send_at = now + KEEPALIVE_S
        head = _HEAD.pack(
            now,
            peer.trip_s,
            shared_memory.run_id[0],
            shared_memory.serving[0],
            now - peer.heard_at < CONTACT_S,
        )
        self._transport.send(peer.machine, head + peer.records)
        peer.records.clear()


def _frames_in(payload: bytes) -> list[tuple[int, bytes, float]]:
    frames, end = [], _HEAD.size
    while end < len(payload):
        sender, size, sent_s = _SENT.unpack_from(payload, end)
        end += _SENT.size + size
        frames.append((sender, payload[end - size : end], sent_s))
    return frames
