"""The memory that all of one machine's processes share: arrays with one writer each, and the table of links.

It is mapped before the first fork and has no name, so it goes when the last process does. An array is indexed
by node index or by machine. A node's drivers read only their own entries, and its logic reads none.
"""

import math
import mmap
import struct
import time
import zlib
from collections.abc import Callable
from typing import Any

from skerry_testbed.machine.true_clock import TrueClock

CONTACT_S = 0.25
"""A machine that has not been heard for this long is out of contact."""

PAUSE_S = 1.0
"""A machine on which nothing has run for this long was paused."""

_RECORD_BYTES = 64 << 20  # only what is written is ever backed
_RECORD_HEAD = struct.Struct("<QII")


def _array(code: Any, count: int) -> "memoryview[Any]":
    return memoryview(mmap.mmap(-1, count * struct.calcsize(code))).cast(code)


class SharedMemory:
    """The arrays, grouped by the process that writes them."""

    def __init__(self, nodes: int, machines: int) -> None:
        # Written by the world server.
        self.origin = _array("d", 1)  # the monotonic clock at the run's second 0; NaN until that is known
        self.start_unix = _array("d", 1)  # the same on every machine, so that all compute the same cutoffs
        self.run_id = _array("Q", 1)
        self.serving = _array("?", 1)  # this machine has caught up, and its nodes run
        self.unplugged = _array("?", nodes)
        self.chute_full = _array("?", nodes)
        self.jump_s = _array("d", nodes)
        self.audience = _array("Q", nodes)  # one bit for each other machine on which a radio hears this one
        self.links = SharedRecord()
        # By the fork servers.
        self.pid = _array("i", nodes)
        self.spent_cpu_s = _array("d", nodes)  # by its earlier incarnations
        # By each node's drivers.
        self.radio_port = _array("H", 2 * nodes)  # by `socket_number`
        self.radio_digest = _array("q", nodes)  # of the frames that it sleeps through, as from `digest_in`
        self.radio_nap_until_s = _array("d", nodes)  # on the run's clock
        self.radio_next_step_s = _array("d", nodes)  # on the run's clock, if nothing wakes it sooner
        self.claiming = _array("?", nodes)
        # By the link emulator.
        self.radio_serial = _array("Q", 2 * nodes)  # of the latest datagram to each `radio_port`
        # By the link emulator, if there are other machines.
        self.turned_at = _array("d", 1)  # on the monotonic clock
        self.woke_at = _array("d", 1)  # its first turn after a gap of about `PAUSE_S` or more
        self.heard_at = _array("d", machines)  # on the monotonic clock; only while it serves, and hears us
        self.offset_s = _array("d", machines)  # our monotonic clock less theirs
        self.error_s = _array("d", machines)  # what that may be wrong by; infinite until it is measured
        self.origin[0] = math.nan
        for machine in range(machines):
            self.heard_at[machine], self.error_s[machine] = -math.inf, math.inf

    def in_contact(self, me: int) -> list[int]:
        """The machines on this one's side of any partition, itself included, in order."""
        since = time.monotonic() - CONTACT_S
        return [machine for machine, at in enumerate(self.heard_at) if at > since or machine == me]

    def true_clock(self) -> Callable[[], float]:
        return TrueClock(self.origin).now


class SharedRecord:
    """A record that one process replaces and others read, with no lock: a torn read fails its checksum."""

    def __init__(self) -> None:
        self._memory = mmap.mmap(-1, _RECORD_BYTES)
        self._version = 0

    def post(self, record: bytes) -> None:
        self._version += 1
        self._memory[_RECORD_HEAD.size : _RECORD_HEAD.size + len(record)] = record
        _RECORD_HEAD.pack_into(self._memory, 0, self._version, len(record), zlib.crc32(record))

    def news(self) -> bytes | None:
        """The record, if this process has not read it yet."""
        version, length, checksum = _RECORD_HEAD.unpack_from(self._memory)
        if version == self._version:
            return None
        record = self._memory[_RECORD_HEAD.size : _RECORD_HEAD.size + length]
        if zlib.crc32(record) != checksum:
            return None
        self._version = version
        return record
