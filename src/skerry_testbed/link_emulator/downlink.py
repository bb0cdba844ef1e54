# cython: infer_types=True
"""The datagrams in which the link emulator gives a radio its frames.

A datagram is a serial number of eight bytes, and then each frame after its length in two. Both are written
with the lowest byte first. A busy hall has half a million frames heard each second, so a frame is copied
straight into its hearer's next datagram, and makes no Python object on the way.
"""

from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.machine.system_calls import copy_bytes

DATAGRAM_BYTES = _DATAGRAM_BYTES = 65_000  # compiled, the private name is a C number
_SERIAL_BYTES = 8


def socket_number(place: int, *, waking: bool) -> int:
    """The index of one of a radio's two sockets in the shared memory's `radio_port` and `radio_serial`."""
    return 2 * place + waking


def unpack(datagram: bytes, frames: list[bytes]) -> int:
    """Adds its frames to the list, and gives its serial; or -1 if it is not the emulator's."""
    at, size = _SERIAL_BYTES, len(datagram)
    while at + 2 <= size:
        at += 2 + datagram[at] + 256 * datagram[at + 1]
    if at != size or datagram[_SERIAL_BYTES - 1]:
        return -1
    serial, end = 0, _SERIAL_BYTES
    for place in range(_SERIAL_BYTES):
        serial = serial << 8 | datagram[_SERIAL_BYTES - 1 - place]
    while end < size:
        at = end + 2
        end = at + datagram[end] + 256 * datagram[end + 1]
        frames.append(datagram[at:end])
    return serial


class Frames:
    """Frames that wait for one radio, each after its length."""

    def __init__(self) -> None:
        self.count = self.size = 0
        self.buffer = bytearray()

    def add(self, frame: bytes) -> None:
        at, size = self.size, len(frame)
        self.count, self.size = self.count + 1, at + 2 + size
        if self.size > len(self.buffer):
            self.buffer += bytes(self.size)
        self.buffer[at], self.buffer[at + 1] = size & 255, size >> 8
        copy_bytes(self.buffer, at + 2, frame, size)


class Downlink:
    """Gathers a batch of datagrams for `send_on_loopback`. Only one process may do so for a radio."""

    def __init__(self, run_context: RunContext) -> None:
        self._ports = run_context.shared_memory.radio_port
        self._serials = run_context.shared_memory.radio_serial
        self.batch = bytearray()
        self.size = self.datagrams = 0

    def begin(self) -> None:
        self.size = self.datagrams = 0

    def pack(self, number: int, frames: Frames) -> None:
        """Takes the frames. `number` is from `socket_number`."""
        while frames.size > _DATAGRAM_BYTES - _SERIAL_BYTES:
            fitting = end = 0
            while end <= _DATAGRAM_BYTES - _SERIAL_BYTES or not fitting:
                fitting, end = end, end + 2 + int.from_bytes(frames.buffer[end : end + 2], "little")
            self._add(number, frames.buffer, fitting)
            del frames.buffer[:fitting]
            frames.size -= fitting
        self._add(number, frames.buffer, frames.size)
        frames.count = frames.size = 0

    def _add(self, number: int, frames: bytearray, frames_bytes: int) -> None:
        if not (port := self._ports[number]):
            return
        self._serials[number] = serial = self._serials[number] + 1
        at, size = self.size, _SERIAL_BYTES + frames_bytes
        self.datagrams, self.size = self.datagrams + 1, at + 4 + size
        if self.size > len(self.batch):
            self.batch += bytes(self.size)
        batch = self.batch
        batch[at], batch[at + 1], batch[at + 2], batch[at + 3] = port & 255, port >> 8, size & 255, size >> 8
        for place in range(_SERIAL_BYTES):
            batch[at + 4 + place] = serial >> 8 * place & 255
        copy_bytes(batch, at + 4 + _SERIAL_BYTES, frames, frames_bytes)
