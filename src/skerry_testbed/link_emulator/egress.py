"""The last step of the link emulator: datagrams go to the radios' sockets, and their lag is counted.

A datagram that wakes a process costs its sender 10 to 15 µs in the kernel. In a storm that is more than all
the rest of the emulator, and more than one core. So a shard sends small batches itself, and passes large ones
to *sender* processes, which sleep the rest of the time and keep no state. If they fall behind, the shard
blocks on them, and so goes on to send fewer and fuller datagrams.
"""

import socket
import struct
from collections.abc import Sequence
from itertools import cycle

import msgspec

from skerry_testbed.link_emulator.downlink import Downlink
from skerry_testbed.link_emulator.traffic_stats import LOST_MS, LagHistogram, TrafficStats
from skerry_testbed.machine.child_process import Orphaned, await_data
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import send_on_loopback

_OWN_DATAGRAMS = 48  # these take half a tick. A shard that has several senders is busier, and sends fewer
_LENGTH = struct.Struct("<I")


Due = list[tuple[float, int]]
"""The times at which frames should have gone, each with their number."""

_encode = msgspec.msgpack.Encoder().encode
_decode = msgspec.msgpack.Decoder(tuple[bytes, Due]).decode


class RadioEgress:
    def __init__(
        self, run_context: RunContext, sock: socket.socket, senders: Sequence[socket.socket] = ()
    ) -> None:
        """Each of `senders` is a stream to a process in `serve`."""
        self.lags = LagHistogram()
        self._run_context = run_context
        self._sock = sock
        self._now = run_context.shared_memory.true_clock()
        self._most_own = _OWN_DATAGRAMS // max(len(senders) - 1, 1)
        self._senders = cycle(senders) if senders else None

    def send(self, downlink: Downlink, due: Due) -> None:
        if self._senders and downlink.datagrams > self._most_own:
            body, sender = _encode((memoryview(downlink.batch)[: downlink.size], due)), next(self._senders)
            sender.sendall(_LENGTH.pack(len(body)) + body)
        elif due:
            self._send_here(downlink.batch, downlink.size, due)

    def _send_here(self, batch: bytes | bytearray, size: int, due: Due) -> None:
        if refused := send_on_loopback(self._sock.fileno(), batch, size):
            self.lags.add(LOST_MS, refused)
        now = self._now()
        for due_s, frames in due:
            self.lags.add(1000 * (now - due_s), frames)

    def serve(self, shard: socket.socket) -> None:
        """As a sender process."""
        stats = TrafficStats(self._run_context, "sender")
        while True:
            if await_data(shard.fileno(), 1.0):
                (length,) = _LENGTH.unpack(_read(shard, _LENGTH.size))
                batch, due = _decode(_read(shard, length))
                self._send_here(batch, len(batch), due)
            if stats.due_after_s(self._now()) and (lag := self.lags.take()).counts:
                stats.record(lag)


def _read(stream: socket.socket, length: int) -> bytes:
    data = b""
    while len(data) < length:
        if not (more := stream.recv(length - len(data), socket.MSG_WAITALL)):
            raise Orphaned
        data += more
    return data
