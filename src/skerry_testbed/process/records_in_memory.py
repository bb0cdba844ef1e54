"""Keeps a large run's own records off the disk on which its nodes sync, until the run is over.

On a site each node has a disk to itself, and records no views. In a run, thousands of files of records would
be written back to one disk. Linux lets only a few writes be under way at once, and gives each turn to a
process that may then wait long for a processor. So the nodes' syncs would queue up, and stations stop saving.

The history and the undo logs therefore lie in memory meanwhile, and `RUN/history` is a link. The nodes' own
disks stay where they are.
"""

import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from tempfile import TemporaryDirectory

from skerry_testbed.history.files import FOLDER

MEMORY = Path("/dev/shm")

_PREFIX = "skerry-run-"
_MANY_NODES = 500
_ROOM_A_NODE_BYTES = 2 << 20  # 100,000 views


def suits(nodes: int) -> bool:
    """A container's `MEMORY` is often too small."""
    is_worth_it = nodes >= _MANY_NODES and MEMORY.is_dir()
    return is_worth_it and shutil.disk_usage(MEMORY).free >= nodes * _ROOM_A_NODE_BYTES


@contextmanager
def records_in_memory(run: Path) -> Iterator[Path]:
    """Gives a folder for what need not outlast the run. The history is moved to the run's folder in the end,
    also after a failure."""
    with TemporaryDirectory(prefix=_PREFIX, dir=MEMORY) as scratch:
        history, link = Path(scratch, FOLDER), run / FOLDER
        history.mkdir()
        link.symlink_to(history)
        try:
            yield Path(scratch)
        finally:
            link.unlink()
            shutil.copytree(history, link, copy_function=shutil.copyfile)


def free_leftovers(run: Path) -> None:
    """Of an earlier run in this folder that was killed."""
    scratch = (run / FOLDER).resolve().parent
    if (
        (run / FOLDER).is_symlink()
        and scratch.parent == MEMORY.resolve()
        and scratch.name.startswith(_PREFIX)
    ):
        shutil.rmtree(scratch, ignore_errors=True)
