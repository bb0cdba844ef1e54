"""Views at rest: sorted by task key and compressed, so that they are cheap to keep, to send and to look up.

While a run is on, each node appends rows of 21 bytes to a file of its own, since nothing is cheaper. When it
is over, each machine packs its own nodes' rows into a few `.packed` files of about 3 bytes a view, and
removes the rest. The checker then reads the views of a few tasks at a time, from every machine's files.

A packed file is a series of compressed blocks, then an `_Index` in MessagePack, then the index's offset. A
block holds `_BLOCK_ROWS` rows in the order of their task keys and times, with each time as the step from the
one before it, and with the rows' first bytes together, then their second bytes, and so on.

Times are rounded to `TICK_S`. Views of one node that would then share a time are set one tick apart, because
their order matters and the order of the rows no longer tells it.
"""

import os
import struct
import zlib
from collections import Counter
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from skerry.model.errors import as_bad_input
from skerry_testbed.history.files import VIEW, ViewRows, read_counts, read_views

TICK_S = 2.0**-23  # 0.12 µs

_ROW = np.dtype([("step", "<i8"), ("node", "<u2"), ("claimant", "<u2")])
_OFFSET = struct.Struct("<Q")
_BLOCK_ROWS = 4096
_RAW_BYTES_A_FILE = 100 << 20  # packing takes about four times this in memory
_THREADS = 8

TaskKeys = NDArray[np.uint64]


class _Index(Struct):
    replaces: list[str]  # the names of the files that it was made from
    counters: dict[str, int]
    nodes: list[int]
    task_keys: bytes  # each task key that has views, in rising order
    task_key_starts: bytes  # the first row of each, and then the number of rows
    block_starts: list[int]  # the offset of each block, and then that of the index


class PackedViews:
    def __init__(self, path: Path) -> None:
        self._path = path
        with as_bad_input(f"{path}: damaged", OSError, ValueError, msgspec.DecodeError):
            with path.open("rb") as file:
                file.seek(-_OFFSET.size, os.SEEK_END)
                file.seek(*_OFFSET.unpack(file.read()))
                data = file.read()[: -_OFFSET.size]
            index = msgspec.msgpack.decode(data, type=_Index)
        self.replaces = index.replaces
        self.counters = Counter(index.counters)
        self.nodes = index.nodes
        self.task_keys: TaskKeys = np.frombuffer(index.task_keys, "<u8")
        self._task_key_starts = np.frombuffer(index.task_key_starts, "<i8")
        self._block_starts = index.block_starts

    def __len__(self) -> int:
        return int(self._task_key_starts[-1])

    def read(self, task_keys: TaskKeys) -> ViewRows:
        """All views of these task keys, in the order of their task keys and times."""
        chosen = np.flatnonzero(np.isin(self.task_keys, task_keys))
        starts, counts = self._task_key_starts[chosen], np.diff(self._task_key_starts)[chosen]
        rows = np.repeat(starts - (counts.cumsum() - counts), counts) + np.arange(counts.sum())
        views = np.empty(len(rows), VIEW)
        if len(rows):
            wanted = np.bincount(rows // _BLOCK_ROWS) > 0
            stored = np.concatenate(list(self._blocks(np.flatnonzero(wanted).tolist())))
            stored = stored.take(rows - _BLOCK_ROWS * (~wanted).cumsum()[rows // _BLOCK_ROWS])
            views["t"], views["task_key"] = stored["step"] * TICK_S, np.repeat(self.task_keys[chosen], counts)
            views["node"], views["claimant"], views["whole"] = stored["node"], stored["claimant"], True
        return views

    def _blocks(self, numbers: Sequence[int]) -> Iterator[NDArray[np.void]]:
        """With the steps summed, so that they are times in ticks."""
        with self._path.open("rb") as file:
            for number in numbers:
                start, end = self._block_starts[number : number + 2]
                with as_bad_input(f"{self._path}: damaged at byte {start}", zlib.error):
                    data = zlib.decompress(os.pread(file.fileno(), end - start, start))
                block = np.frombuffer(data, np.uint8).reshape(_ROW.itemsize, -1).T.ravel().view(_ROW).copy()
                block["step"] = block["step"].cumsum()
                yield block


def open_packed(folder: Path) -> list[PackedViews]:
    return [PackedViews(path) for path in sorted(folder.glob("*.packed"))]


def unpacked_files(folder: Path, suffix: str, packed: Sequence[PackedViews]) -> list[Path]:
    """Packing may have been interrupted before it removed the files that it had replaced."""
    replaced = {name for file in packed for name in file.replaces}
    return [path for path in sorted(folder.glob(f"*{suffix}")) if path.name not in replaced]


def pack_folder(folder: Path) -> None:
    """Packs the views and counters of one machine, whose nodes have all ended."""
    packed = open_packed(folder)
    batches, size = [unpacked_files(folder, ".counts", packed)], 0
    for path in unpacked_files(folder, ".views", packed):
        if size > _RAW_BYTES_A_FILE:
            batches.append([])
            size = 0
        batches[-1].append(path)
        size += path.stat().st_size
    # NumPy's sorts and zlib both release the interpreter's lock.
    with ThreadPoolExecutor(min(_THREADS, len(os.sched_getaffinity(0)))) as threads:
        list(threads.map(_pack, filter(None, batches)))


def _pack(sources: Sequence[Path]) -> None:
    counters: Counter[str] = Counter()
    files = [np.empty(0, VIEW)]
    for path in sources:
        if path.suffix == ".counts":
            counters.update(read_counts(path))
        else:
            views = _before_any_hole(read_views(path))
            files.append(views.take(views["t"].argsort(kind="stable")))
    task_keys, rows = _sorted_rows(files)
    firsts = np.flatnonzero(np.concatenate(([True], task_keys[1:] != task_keys[:-1]))[: len(task_keys)])
    draft = sources[0].with_name(f"{sources[0].name}.draft")
    with draft.open("wb") as file:
        block_starts = [0]
        for first in range(0, len(rows), _BLOCK_ROWS):
            block = rows[first : first + _BLOCK_ROWS]
            block["step"] = np.diff(block["step"], prepend=0)
            file.write(zlib.compress(block.view(np.uint8).reshape(len(block), -1).T.tobytes(), 1))
            block_starts.append(file.tell())
        index = _Index(
            [path.name for path in sources],
            dict(counters),
            np.flatnonzero(np.bincount(rows["node"])).tolist(),
            task_keys[firsts].astype("<u8").tobytes(),
            np.append(firsts, len(rows)).astype("<i8").tobytes(),
            block_starts,
        )
        file.write(msgspec.msgpack.encode(index) + _OFFSET.pack(block_starts[-1]))
        file.flush()
        os.fsync(file.fileno())
    draft.replace(draft.with_suffix(".packed"))
    for path in sources:
        path.unlink()


def _before_any_hole(views: ViewRows) -> ViewRows:
    """A loss of power can leave holes in a mapped file. What follows the first is unwitnessed anyway."""
    return views if views["whole"].all() else views[: views["whole"].argmin()]


def _sorted_rows(files: Sequence[ViewRows]) -> tuple[TaskKeys, NDArray[np.void]]:
    """The rows' task keys, and the rows with their times in ticks."""
    ticks = np.concatenate([_rising_ticks(views["t"]) for views in files])
    task_keys = np.concatenate([views["task_key"] for views in files])
    order = ticks.argsort()
    order = order[task_keys[order].argsort(kind="stable")]
    rows = np.empty(len(order), _ROW)
    rows["step"] = ticks[order]
    for column in ("node", "claimant"):
        rows[column] = np.concatenate([views[column] for views in files])[order]
    return task_keys[order], rows


def _rising_ticks(times: NDArray[np.float64]) -> NDArray[np.int64]:
    indices = np.arange(len(times))
    ticks: NDArray[np.int64] = np.maximum.accumulate(np.rint(times / TICK_S).astype(np.int64) - indices)
    return ticks + indices
