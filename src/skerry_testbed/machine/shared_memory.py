"""The memory that all of one machine's processes share: arrays with one writer each, and the table of links.

It is mapped before the first fork and has no name, so it goes when the last process does. An array is indexed
by node index or by machine. A node's drivers read only their own entries, and its logic reads none.
"""

import math
import mmap
import pickle
import struct
import time
from collections.abc import Callable
from typing import Any

from skerry_testbed.machine.rings import Rings
from skerry_testbed.machine.system_calls import SharedBytes, keep_order
from skerry_testbed.machine.true_clock import TrueClock

CONTACT_S = 0.25
"""A machine that has not been heard for this long is out of contact."""

PAUSE_S = 1.0
"""A machine on which nothing has run for this long was paused."""

_OUTBOX_BYTES, _INBOX_BYTES = 256 << 10, 1 << 20  # about what a site's sockets hold
_LONGEST_FRAME_BYTES = 65_000
_RECORD_BYTES = 256 << 20
_COPIES = 3  # the one that is being read, the latest, and the one that is being written


def _array(code: Any, count: int) -> "memoryview[Any]":
    return memoryview(mmap.mmap(-1, count * struct.calcsize(code))).cast(code)


class SharedMemory:
    """The arrays, grouped by the process that writes them."""

    def __init__(self, nodes: int, radios: int, machines: int) -> None:
        # Written by the world server.
        self.origin = _array("d", 1)  # the monotonic clock at the run's second 0; NaN until that is known
        self.start_unix = _array("d", 1)  # the same on every machine, so that all compute the same cutoffs
        self.run_id = _array("Q", 1)
        self.serving = _array("?", 1)  # this machine has caught up, and its nodes run
        self.unplugged = _array("?", nodes)
        self.chute_full = _array("?", nodes)
        self.jump_s = _array("d", nodes)
        self.parcel_changes = _array("q", nodes)  # how often a parcel has come to a station or left it
        # By the processes that work out the links.
        self.audience = _array("Q", nodes)  # one bit for each other machine on which a radio hears this one
        self.links = SharedRecord()
        self.groups = _array("q", 1)  # how many there are; 0 on a machine that is no witness
        # By the fork servers.
        self.pid = _array("i", nodes)
        self.spent_cpu_s = _array("d", nodes)  # by its earlier incarnations
        # By each node's drivers.
        self.outboxes = Rings(radios, _OUTBOX_BYTES, _LONGEST_FRAME_BYTES)
        self.radio_digest = _array("q", radios)  # of the frames that it sleeps through, as from `digest_in`
        self.radio_nap_until_s = _array("d", radios)  # on the run's clock
        self.bell_heard = _array("q", radios)  # how many of the rings below
        self.claiming = _array("?", nodes)
        # By the link emulator.
        self.inboxes = Rings(radios, _INBOX_BYTES, _LONGEST_FRAME_BYTES)
        self.bell_rung = _array("q", radios)  # how often
        self.ingress_sleeps = _array("B", 1)  # a radio that sends a frame must then ring its bell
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
        return [machine for machine in range(len(self.heard_at)) if self.hears(machine) or machine == me]

    def hears(self, machine: int) -> bool:
        return bool(self.heard_at[machine] > time.monotonic() - CONTACT_S)

    def true_clock(self) -> Callable[[], float]:
        return TrueClock(self.origin).now


class DispatcherLink:
    """The perfect link between each radio and a central dispatcher."""

    def __init__(self, radios: int, bell: int) -> None:
        self.reports, self.orders = (Rings(radios, _OUTBOX_BYTES, _LONGEST_FRAME_BYTES) for _ in range(2))
        self.bell = bell  # the dispatcher's


class SharedRecord:
    """An object that one process replaces and one other reads. The reader uses its arrays where they lie."""

    def __init__(self) -> None:
        self._copies = [memoryview(SharedBytes(_RECORD_BYTES).memory) for _ in range(_COPIES)]
        self._latest = _array("q", 1)  # a serial number times `_COPIES`, plus the copy that holds it
        self._in_use = _array("q", 1)  # likewise

    def post(self, record: object) -> None:
        arrays: list[pickle.PickleBuffer] = []
        parts = [memoryview(pickle.dumps(record, 5, buffer_callback=arrays.append))]
        parts += [array.raw() for array in arrays]
        keep_order()
        free = min({*range(_COPIES)} - {self._latest[0] % _COPIES, self._in_use[0] % _COPIES})
        copy, at = self._copies[free], 8 + 16 * len(parts)
        numbers = copy.cast("q")
        numbers[0] = len(parts)
        for place, part in enumerate(parts):
            numbers[1 + 2 * place], numbers[2 + 2 * place] = at, at + len(part)
            copy[at : at + len(part)] = part
            at += len(part) + -len(part) % 8
        keep_order()
        self._latest[0] = (self._latest[0] // _COPIES + 1) * _COPIES + free

    def news(self) -> Any:
        """The record, or None if it has been read. It is valid until a later call gives the next."""
        if self._latest[0] == self._in_use[0]:
            return None
        while (latest := self._latest[0]) != self._in_use[0]:  # the writer may have taken that copy meanwhile
            self._in_use[0] = latest
            keep_order()
        copy = self._copies[latest % _COPIES]
        numbers = copy.cast("q")
        parts = [copy[numbers[1 + 2 * place] : numbers[2 + 2 * place]] for place in range(numbers[0])]
        return pickle.loads(parts[0], buffers=parts[1:])
