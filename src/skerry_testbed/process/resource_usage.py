"""What this machine's processes cost, by kind.

CPU time is read from each process's own CPU clock, to the nanosecond and in about a microsecond, plus what
the fork server recorded for those that have ended. Memory is measured as PSS, which divides each shared page
among its users. That makes the kernel walk a process's pages, so it is taken seldom, and from a sample.
"""

import random
import time
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from skerry.model.node_names import kind_of
from skerry_testbed.history import events
from skerry_testbed.machine.run_context import RunContext

USAGE_S = 5.0
_PSS_EVERY_S = 20.0
_PSS_SAMPLE = 24


class MemoryUse(NamedTuple):
    pss_mb: float
    private_mb: float  # what it has written to, and shares with nobody


class ResourceUsage:
    """Sums CPU time and memory over the processes of each kind."""

    def __init__(self, run_context: RunContext, helpers: Mapping[int, str]) -> None:
        """`helpers`: the kind of each process that is not a node."""
        self._shared_memory = run_context.shared_memory
        self._helpers = helpers
        self._now = run_context.shared_memory.true_clock()
        index_of = run_context.fleet_setup.place
        self._kinds = {index_of[node]: kind_of(node).name.lower() for node in run_context.mine}
        self._at = self._pss_s = self._now()
        self._cpu_s = self._read_cpu()[1]

    def usage(self) -> list[events.Usage]:
        """Since the last call."""
        now, (pids, cpu_s) = self._now(), self._read_cpu()
        measures_memory = now >= self._pss_s
        usages = []
        for kind, spent_s in cpu_s.items():
            # A process that is being reaped is in neither sum for an instant.
            cpu_s[kind] = max(spent_s, self._cpu_s[kind])
            pss_mb = _pss_mb(pids[kind]) if measures_memory else None
            used_s = cpu_s[kind] - self._cpu_s[kind]
            usages.append(events.Usage(now - self._at, kind, len(pids[kind]), used_s, pss_mb, t=now))
        self._at, self._cpu_s = now, cpu_s
        if measures_memory:
            self._pss_s = now + _PSS_EVERY_S - USAGE_S / 2
        return usages

    def _read_cpu(self) -> tuple[defaultdict[str, list[int]], defaultdict[str, float]]:
        pids: defaultdict[str, list[int]] = defaultdict(list)
        cpu_s: defaultdict[str, float] = defaultdict(float)
        for pid, kind in self._helpers.items():
            pids[kind].append(pid)
            cpu_s[kind] += _cpu_s(pid)
        for node_index, kind in self._kinds.items():
            cpu_s[kind] += self._shared_memory.spent_cpu_s[node_index]
            if pid := self._shared_memory.pid[node_index]:
                pids[kind].append(pid)
                cpu_s[kind] += _cpu_s(pid)
        return pids, cpu_s


def _cpu_s(pid: int) -> float:
    try:
        return time.clock_gettime(~pid << 3 | 2)  # what clock_getcpuclockid(3) returns on Linux
    except OSError:
        return 0.0


def _pss_mb(pids: list[int]) -> float | None:
    sizes_mb = []
    for pid in random.sample(pids, min(len(pids), _PSS_SAMPLE)):
        with suppress(OSError, IndexError):
            sizes_mb.append(memory_of(pid).pss_mb)
    return len(pids) * sum(sizes_mb) / len(sizes_mb) if sizes_mb else None


def memory_of(pid: int) -> MemoryUse:
    rollup = Path(f"/proc/{pid}/smaps_rollup").read_bytes()
    sizes_kb = [int(rollup.split(key)[1].split()[0]) for key in (b"Pss:", b"Private_Dirty:")]
    return MemoryUse(*(size_kb * 1024 / 1e6 for size_kb in sizes_kb))
