"""A node's radio in a run.

Frames go to the emulator one to a datagram, and come back several to a datagram, on one of two sockets. The
node's loop waits on the *waking* socket, and reads the *quiet* one before each step. The driver tells the
emulator through shared memory what a site's driver tells the kernel: which digest the node sleeps through,
and until when it naps.

The emulator numbers the datagrams for each socket, and shows the latest number in shared memory, as a network
card shows the head of its ring. So the driver knows when it has read them all, and spends no system call and
no exception on learning that a socket is empty.
"""

import socket
import struct

from skerry.model.node_names import NodeId
from skerry.runtime.drivers.udp_link import DRAIN_LIMIT, RECEIVE_BUFFER_BYTES, bind_udp
from skerry_testbed.link_emulator.downlink import socket_number, unpack
from skerry_testbed.machine.run_context import LOOPBACK, RunContext
from skerry_testbed.machine.system_calls import receive_datagram, send_datagram

SENT = struct.Struct("<HHd")
"""Comes before each frame: its sender's place, its length, and when it was sent."""

_pack_sent = SENT.pack


class _Receiver:
    def __init__(self, run_context: RunContext, number: int) -> None:
        self.sock = bind_udp(LOOPBACK)
        self.sock.setblocking(False)
        self.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        self._fd = self.sock.fileno()
        self._latest = run_context.shared_memory.radio_serial[number : number + 1]
        self._serial: int = self._latest[0]
        run_context.shared_memory.radio_port[number] = self.sock.getsockname()[1]

    def drain(self) -> list[bytes]:
        frames: list[bytes] = []
        for _ in range(DRAIN_LIMIT):
            if (serial := unpack(receive_datagram(self._fd), frames)) < 0:
                break
            self._serial = serial
            if not self.has_unread():
                break
        return frames

    def has_unread(self) -> bool:
        return bool(self._serial != self._latest[0])


class EmulatedRadio:
    def __init__(self, run_context: RunContext, node: NodeId) -> None:
        self._place = place = run_context.fleet_setup.place[node]
        self._digests = run_context.shared_memory.radio_digest
        self._naps_until_s = run_context.shared_memory.radio_nap_until_s
        self._next_steps_s = run_context.shared_memory.radio_next_step_s
        self._digests[self._place], self._naps_until_s[self._place], self._nap_s = 0, 0.0, 0.0
        self._waking = _Receiver(run_context, socket_number(place, waking=True))
        self._quiet = _Receiver(run_context, socket_number(place, waking=False))
        self.mtu = run_context.fleet_setup.scenario.radio.mtu
        self.kbit_s = run_context.fleet_setup.scenario.radio.kbit_s
        self._clock = run_context.shared_memory.true_clock()
        self._out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self._out.setblocking(False)
        self._out.connect(run_context.emulator_address)
        self._out_fd = self._out.fileno()

    def send(self, frame: bytes) -> None:
        if len(frame) > self.mtu:
            raise ValueError(f"a frame of {len(frame)} bytes, on a radio whose MTU is {self.mtu}")
        send_datagram(self._out_fd, _pack_sent(self._place, len(frame), self._clock()), frame)

    def sleep_through(self, digest: bytes) -> None:
        number = 0
        for byte in digest:
            number = number << 8 | byte
        self._digests[self._place] = 1 + number

    def nap(self, seconds: float) -> None:
        self._nap_s = seconds

    def rest_s(self, woken: bool, next_step_in_s: float) -> float:
        """The emulator keeps the gap and the nap, so the loop need only do so for what is already sent."""
        now, nap_s, self._nap_s = self._clock(), self._nap_s, 0.0
        self._next_steps_s[self._place] = now + next_step_in_s
        if not nap_s:
            return 0.0
        self._naps_until_s[self._place] = now + nap_s
        return nap_s if self._waking.has_unread() else 0.0

    def fileno(self) -> int:
        return self._waking.sock.fileno()

    def drain(self) -> list[bytes]:
        """Tries some socket at least once, so that a stray datagram can't keep the node awake for ever."""
        if not self._quiet.has_unread():
            return self._waking.drain()
        frames = self._quiet.drain()
        return frames + self._waking.drain() if self._waking.has_unread() else frames
