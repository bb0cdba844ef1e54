"""The folder of `--out`. A run clears it, so it must be Skerry's own, and no other run's at the moment."""

import fcntl
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from skerry.model.errors import BadInput, as_bad_input

MARK = ".skerry-run"

REPORTS = ("endpoints.json", "report.json", "report.html", "record.msgpack")
RECORDS = ("history", "disks", "event_log")


@contextmanager
def locked(folder: Path, *, shared: bool = False) -> Iterator[None]:
    """Marks a new or empty folder as a run's, and keeps other commands out. The lock ends with the process.

    The machines of one run may be on one host. Their lock on its folder is `shared`, and each locks its own.
    """
    with ExitStack() as stack:
        with as_bad_input(f"{folder}: expected a folder that can be written", OSError, briefly=True):
            folder.mkdir(parents=True, exist_ok=True)
            names = {path.name for path in folder.iterdir() if not _is_harmless(path)}
            if names and not (folder / MARK).exists():
                raise BadInput(
                    f"{folder}: holds {min(names)}, and is not marked as a run's folder, which each run "
                    "clears: expected a new or empty folder"
                )
            mark = stack.enter_context((folder / MARK).open("a"))
        try:
            fcntl.flock(mark, (fcntl.LOCK_SH if shared else fcntl.LOCK_EX) | fcntl.LOCK_NB)
        except BlockingIOError:
            raise BadInput(f"{folder}: another run is using it: wait, or choose another folder") from None
        yield


def clear(folder: Path, names: tuple[str, ...] = (*REPORTS, *RECORDS, "logs")) -> None:
    """Removes what an earlier run left in a folder that is `locked`."""
    for path in (folder / name for name in names):
        with suppress(FileNotFoundError):
            if path.is_dir() and not path.is_symlink():
                shutil.rmtree(path)
            else:
                path.unlink()


def _is_harmless(path: Path) -> bool:
    """An empty disk has `lost+found`, and the folders of a run's machines may be copied in by hand."""
    return path.name == "lost+found" or (path.match("machine-*") and (path / "run-id").exists())
