"""Each node records what it holds: every table's size, its heap, its memory and its disk. It does so once a
minute, or less often in a large fleet.

No table has to be declared, so none can be forgotten. The fork server's heap is frozen, so the garbage
collector lists just the objects made since the fork; of those that are of our own classes, every container is
counted. Whatever else grows, in a library or a module, shows in the heap's blocks. docs/bounds.md has the
limits.
"""

import gc
import os
import signal
import sys
from collections import Counter, OrderedDict, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path
from types import FunctionType, GetSetDescriptorType
from typing import Any

from skerry.model.flat import FlatTable
from skerry.model.node_names import NodeId
from skerry_testbed.history import Writer, events
from skerry_testbed.process.resource_usage import memory_of

EVERY_S = 60.0
_SAMPLES_A_SECOND = 5  # on a machine, at most: each takes about 10 ms
_LOOK_S, _CALM_WAIT_S, _PATIENCE_A_NODE_S = 1.0, 0.003, 0.02
_SCHEDSTAT = Path("/proc/self/schedstat")

_OURS = ("skerry.", "skerry_testbed.")
_CONTAINERS = frozenset(
    {dict, defaultdict, OrderedDict, Counter, set, frozenset, list, deque, tuple, bytearray, FlatTable}
)
_GROWING = _CONTAINERS - {tuple, frozenset}


def sample_memory_regularly(node: NodeId, writer: Writer, disk: Path, place: int, nodes: int) -> None:
    """On a timer's signal, so that no node's loop knows of it. The machine's nodes take turns."""
    every_s = max(EVERY_S, nodes / _SAMPLES_A_SECOND)
    inherited = sys.getallocatedblocks()

    def sample_memory() -> None:
        sizes, memory = tables(gc.get_objects()), memory_of(os.getpid())
        blocks = sys.getallocatedblocks() - inherited
        disk_bytes = sum(entry.stat().st_size for entry in os.scandir(disk))
        writer.write(events.MemorySample(node, sizes, blocks, memory.private_mb, memory.pss_mb, disk_bytes))

    pauses_s = when_calm(sample_memory, _scheduler_counts, every_s, nodes * _PATIENCE_A_NODE_S)
    signal.signal(signal.SIGALRM, lambda *_: signal.setitimer(signal.ITIMER_REAL, next(pauses_s)))
    signal.siginterrupt(signal.SIGALRM, False)
    signal.setitimer(signal.ITIMER_REAL, 1 + place / nodes * every_s)


def when_calm(
    sample: Callable[[], None], counts: Callable[[], tuple[float, int]], every_s: float, patience_s: float
) -> Iterator[float]:
    """Yields the pauses between its looks. While processors are short, the scheduler makes a node that has
    taken a sample wait for up to a second, which a promise would be blamed for. So it puts the sample off."""
    while True:
        put_off_s = 0.0
        while put_off_s + _LOOK_S <= patience_s:
            before = counts()
            yield _LOOK_S
            put_off_s, (waited_s, turns) = put_off_s + _LOOK_S, counts()
            if waited_s - before[0] <= _CALM_WAIT_S * (turns - before[1]):
                break
        sample()
        yield every_s - put_off_s


def _scheduler_counts() -> tuple[float, int]:
    """How long this process has waited for a processor, and how often it has had one, where Linux says."""
    waited_ns, turns = map(int, _SCHEDSTAT.read_bytes().split()[1:]) if _SCHEDSTAT.exists() else (0, 0)
    return waited_ns / 1e9, turns


def learn_classes(kind: type = object) -> None:
    """For a fork server. A node that did this itself would copy every page that holds a class or its code."""
    subclasses: list[type] = type.__subclasses__(kind)
    for subclass in subclasses:
        _attributes(subclass)
        learn_classes(subclass)


def tables(objects: Iterable[Any]) -> dict[str, int]:
    """Entries by "module.Class.attribute", over all instances, with those of the containers inside."""
    sizes: dict[str, int] = {}
    for owner in objects:
        kind: type = type(owner)
        for attribute, name in _attributes(kind):
            if type(table := getattr(owner, attribute, None)) in _CONTAINERS and table:
                sizes[name] = sizes.get(name, 0) + _entries(table)
    return sizes


def _entries(table: Any) -> int:
    if isinstance(table, FlatTable):
        return table.count
    values = table.values() if isinstance(table, dict) else table
    if type(next(iter(values), None)) not in _GROWING:
        return len(table)
    return sum(_entries(inner) or 1 if type(inner) in _GROWING else 1 for inner in values)


@cache
def _attributes(kind: type) -> tuple[tuple[str, str], ...]:
    """The names that its `__init__` uses, or that a compiled class shows. `vars` would do for the former,
    but it slows an object down for good."""
    found: dict[str, str] = {}
    for base in kind.__mro__:
        # Cython puts a class of its own, `memoryview`, into the modules that it compiles.
        if str(base.__module__).startswith(_OURS) and "memoryview" not in base.__name__:
            names = [name for name, member in vars(base).items() if type(member) is GetSetDescriptorType]
            if type(init := vars(base).get("__init__")) is FunctionType:
                names += init.__code__.co_names
            owner = f"{base.__module__.split('.')[1]}.{base.__name__}"
            found |= {
                name: f"{owner}.{name.lstrip('_')}"
                for name in names
                if not name.startswith("__") and not isinstance(getattr(kind, name, None), property)
            }
    return tuple(found.items())
