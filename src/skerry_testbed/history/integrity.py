"""Whether a history is the whole record of a run that worked. Only then can it show that promises were kept.

A reader can't tell a file that was cut from one that a kill left torn. So a run that comes to its end *seals*
its history, with a checksum of each file. A machine whose part of a run has failed leaves a note of why.
"""

import json
import zlib
from pathlib import Path

from skerry_testbed.history.files import FOLDER

SEAL = "checksums.json"

_CHUNK_BYTES = 1 << 20


def seal(run: Path) -> None:
    """Call it once nothing more will be recorded."""
    (run / FOLDER / SEAL).write_text(json.dumps(_checksums(run / FOLDER), indent=1) + "\n")


def note_failure(run: Path, machine: str, reason: str) -> None:
    (run / FOLDER).mkdir(exist_ok=True)
    (run / FOLDER / f"{machine}.failure").write_text(f"{machine}: {reason}", encoding="utf-8")


def flaws(run: Path) -> list[str]:
    """Why this history can't be judged in full. Empty if it can."""
    notes = sorted((run / FOLDER).rglob("*.failure"))
    failures = dict.fromkeys(path.read_text(encoding="utf-8", errors="replace") for path in notes)
    return [*failures, *damage(run)]


def damage(run: Path) -> list[str]:
    """How the files differ from those that were sealed."""
    try:
        sealed = dict(json.loads((run / FOLDER / SEAL).read_bytes()))
    except (OSError, ValueError, TypeError):
        return [f"the run has not finished, or {FOLDER}/{SEAL} is lost"]
    found = _checksums(run / FOLDER)
    changed = sorted(name for name in sealed.keys() | found.keys() if sealed.get(name) != found.get(name))
    return [f"{FOLDER}/{name} is not as the run left it" for name in changed]


def _checksums(folder: Path) -> dict[str, int]:
    paths = sorted(path for path in folder.rglob("*") if path.is_file() and path.name != SEAL)
    return {path.relative_to(folder).as_posix(): _checksum(path) for path in paths}


def _checksum(path: Path) -> int:
    checksum = 0
    with path.open("rb") as file:
        while chunk := file.read(_CHUNK_BYTES):
            checksum = zlib.crc32(chunk, checksum)
    return checksum
