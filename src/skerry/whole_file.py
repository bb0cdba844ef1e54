"""Replaces a small file as a whole."""

import os
from pathlib import Path

from skerry.model.errors import as_bad_input


def write_file(path: Path, data: bytes, *, secret: bool = False) -> None:
    """All or nothing, so that neither a reader nor a power cut finds half a file."""
    partial = path.with_name(f".{path.name}.partial")
    with as_bad_input(f"{path}: can't write it", OSError, briefly=True):
        partial.touch(mode=0o600 if secret else 0o666)
        partial.write_bytes(data)
        _sync(partial)
        partial.replace(path)
        _sync(path.parent)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
