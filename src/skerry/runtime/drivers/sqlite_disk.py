"""The disk port on SQLite: one table, a write-ahead log, and a sync before every commit returns.

The file is locked for as long as the node runs, so a second copy of the node can't start on it. A file that
is corrupt is set aside and the node starts empty: the stations' protocol survives an empty disk, but could
not survive one that is half believed.

SQLite reports some failed reads as corruption. So a file is set aside only if every byte of it can be read,
and it then shows the same damage again. Any other failure ends the start, and the node is started again.
A running node that meets damage ends too, so that its next start can judge the file.

SQLite takes a damaged log for one that a crash has cut short, and a file of no bytes for a new one. So each
commit stores its number, and once it is synced, that number is also written to a *count file* beside it.
A file with fewer commits than that has lost some, and is corrupt. The count proves nothing of a file that
an older release has made, whose entries come with no number, so such a file takes no change until it has one.

A power cut can leave a count behind or torn. So the count file holds it twice, in two *slots*. Where a loss
has to be noticed, one slot is synced before the other is written, and two bad slots are corruption too.
That sync may *lag*, so that a commit takes only one. Damage then goes unnoticed only in the commits of the
last seconds before a power cut, and the file passes for an old one, which mirrors elsewhere make up for.

A disk that notices restores (`restore_mark.py`, `start_note.py`) keeps its entries after one, and gains
`DISK_RESTORED`.
"""

import glob
import logging
import os
import sqlite3
import time
import zlib
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import chain
from math import inf
from pathlib import Path

from skerry.model.errors import BadInput, RunFailed
from skerry.model.ports import DISK_IN_USE, DISK_LOST, DISK_RESTORED, DiskError
from skerry.runtime.drivers.restore_mark import RestoreMark, was_written_in_place
from skerry.runtime.drivers.start_note import StartNote

log = logging.getLogger(__name__)

# These are the machine's faults. Any other error in opening a file is taken for damage to the file.
_NOT_THE_FILES_FAULT = (
    sqlite3.SQLITE_BUSY,
    sqlite3.SQLITE_CANTOPEN,
    sqlite3.SQLITE_FULL,
    sqlite3.SQLITE_IOERR,
    sqlite3.SQLITE_LOCKED,
    sqlite3.SQLITE_NOMEM,
    sqlite3.SQLITE_PERM,
)
_WRONG_PATH = (FileExistsError, IsADirectoryError, NotADirectoryError, PermissionError)
_KEPT_ASIDE = 3
_READ_BYTES = 1 << 20
_COMMITS_KEY = "disk/commits"
_MARK_KEY = "disk/mark"
_STARTS_KEY = "disk/starts"
_OWN_KEYS = _COMMITS_KEY, _MARK_KEY, _STARTS_KEY
_NODES_ENTRIES = "entries WHERE key NOT IN (?, ?, ?)"
_COUNT_BYTES = 8
_SLOTS = (0, 4096)  # in blocks of their own, so that one torn write can't spoil both
_PROBE_EVERY_S = 5.0
_COUNT_LAG_S = 5.0  # a sync of the count wears the disk as much as a commit
_SHARE_FOR_COUNTS = 0.05  # of the disk's time
_ENTRIES_A_STATEMENT = 32
# A commit writes whole pages to the log, and a row has under 200 bytes. A file keeps its page size.
_SETUP = """
PRAGMA page_size = 512;
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA cache_size = -256;
PRAGMA wal_autocheckpoint = 1024;
PRAGMA journal_size_limit = 550000;
"""
# Unlike REPLACE, it leaves the pages alone that hold the same bytes as before.
_UPSERT = "INSERT INTO entries VALUES {} ON CONFLICT(key) DO UPDATE SET value=excluded.value,crc=excluded.crc"
# Emptying the log takes three syncs, and a busy ledger would fill a short one in ten commits.
_LONG_LOG = "PRAGMA wal_autocheckpoint = 8192; PRAGMA journal_size_limit = 4500000;"
_TABLE = """entries (
    key TEXT PRIMARY KEY, value BLOB NOT NULL, crc INT NOT NULL
) WITHOUT ROWID"""


class _Corrupt(Exception):
    pass


class DiskLocked(RunFailed):
    """Another process has the file open."""


class SqliteDisk:
    """A node's `Disk`, in one SQLite file."""

    def __init__(
        self,
        path: Path,
        *,
        syncs_count: bool = False,
        count_lags: bool = False,
        notices_restores: bool = False,
        start_note: StartNote | None = None,
    ) -> None:
        """A count that lags is synced by `is_writable`. Only a disk that notices restores takes a note."""
        self._start_note, noted = start_note, start_note.starts if start_note else 0
        self._path, self._syncs_count, self._count_lags = path, syncs_count, count_lags
        self._synced_count, self._sync_count_at = 0, -inf
        self._failing, self._tried_at = False, -inf
        self._is_counting = self._is_on_trial = False
        self._unwritten_note, identity = start_note, None
        self._slots = list(_SLOTS)  # the first may not have been synced
        try:
            path.parent.mkdir(parents=True, exist_ok=True)
            is_in_place = notices_restores and was_written_in_place(path, Path(f"{path}-wal"))
            self._db = _open_or_replace(path)
            if count_lags:
                self._db.executescript(_LONG_LOG)
            self._commits = max(_commits_in(self._db), _read_count(path) or 0)
            self._mark, self._found = None, dict[str, bytes]()  # entries that the file has yet to get
            if notices_restores:
                identity, has_entries = _value_of(self._db, _MARK_KEY), _has_entries(self._db)
                self._mark = RestoreMark(path, identity, _commits_in(self._db), is_in_place=is_in_place)
                starts = int.from_bytes(_value_of(self._db, _STARTS_KEY) or b"")
                self._starts = max(starts, noted)  # before this one
                is_replacement = not has_entries or _value_of(self._db, DISK_LOST) is not None
                self._is_on_trial = noted > 0 and is_replacement
                if has_entries and (self._mark.shows_a_copy or starts < noted):
                    log.warning("disk_restored", extra={"path": str(path)})
                    self._found[DISK_RESTORED] = b""
            if not (start_note and identity):  # another station's disk must not be judged by this note
                with suppress(DiskError):
                    self._begin_counting()
            self.follows_corrupt_file = bool(_files_set_aside(path))
        except (OSError, sqlite3.Error, _Corrupt) as error:
            hint = " (is this node running already?)" if _code_of(error) == sqlite3.SQLITE_BUSY else ""
            failure = DiskLocked if hint else BadInput if isinstance(error, _WRONG_PATH) else RunFailed
            raise failure(f"{path}: can't open the node's disk: {error}{hint}") from None

    def follows_lost_file_of(self, site: str) -> bool:
        """A corrupt file can't say whose it was, so it counts unless its note names another site."""
        has_started_before = self._start_note is not None and self._start_note.starts > 0
        return has_started_before or any(
            _site_of(aside) in ("", site) for aside in _files_set_aside(self._path)
        )

    def disown_files_of_earlier_releases(self) -> None:
        """For a site that none of them has run. Only they set a file aside without even an empty note."""
        for aside in _files_set_aside(self._path):
            with suppress(OSError), Path(f"{aside}-site").open("x") as note:
                note.write("an earlier site\n")

    def note_site(self, site: str) -> None:
        """Notes it beside each corrupt file that has no note yet."""
        for aside in _files_set_aside(self._path):
            if not _site_of(aside):
                with suppress(OSError):
                    Path(f"{aside}-site").write_text(f"{site}\n")

    def load(self) -> Mapping[str, bytes]:
        """A node calls it as it starts, and must not take a read that failed for an empty disk."""
        try:
            entries = self._db.execute(f"SELECT key, value FROM {_NODES_ENTRIES}", _OWN_KEYS)
            return dict(chain(entries, self._found.items()))
        except sqlite3.Error as error:
            raise RunFailed(f"{self._path}: can't read the node's disk: {error}") from None

    def commit(self, changes: Mapping[str, bytes | None]) -> None:
        self._failing, self._tried_at = True, time.monotonic()
        if not self._is_counting:
            self._begin_counting()
        if self._unwritten_note and changes and (DISK_IN_USE in changes or not self._is_on_trial):
            self._write({**changes, _STARTS_KEY: (self._starts + 1).to_bytes(_COUNT_BYTES)})
            self._unwritten_note.write(self._starts + 1)
            self._unwritten_note = None
        else:
            self._write(changes)
        if self._mark and changes:
            self._mark.advance(self._commits)
        try:
            self._write_count(sync=self._syncs_count and not self._count_lags)
        except OSError as error:
            if self._syncs_count:
                raise DiskError(str(error)) from error
        self._failing = False
        self._tried_at = time.monotonic()  # or one slow commit would make the next probe due at once

    def is_writable(self) -> bool:
        """Unless a recent commit has shown it, it tries one that holds only its own number."""
        if time.monotonic() - self._tried_at >= _PROBE_EVERY_S:
            with suppress(DiskError):
                self.commit({})
                self._synced_count += 1  # the loss of this commit would be none
        if self._count_lags and self._synced_count < self._commits and not self._failing:
            self._catch_count_up()
        return not self._failing

    def _catch_count_up(self) -> None:
        if (began_at := time.monotonic()) < self._sync_count_at:
            return
        try:
            self._write_count(sync=True)
        except OSError:
            self._failing = True
        self._sync_count_at = began_at + max(_COUNT_LAG_S, (time.monotonic() - began_at) / _SHARE_FOR_COUNTS)

    def close(self) -> None:
        self._db.close()

    def _begin_counting(self) -> None:
        """With its number only in its log, a file that lost the log would pass for an older release's."""
        try:
            if _is_unnumbered(self._db):
                self._write(self._found)
            if self._mark:
                self._renew_mark(self._mark)
            if self._commits:
                self._db.execute("PRAGMA wal_checkpoint")
            if self._syncs_count:
                _replace_count_file(self._path, _commits_in(self._db))
                if not _has_two_slots(self._db):
                    self._db.executescript("PRAGMA user_version = 1; PRAGMA wal_checkpoint(TRUNCATE);")
        except (OSError, sqlite3.Error) as error:
            raise DiskError(str(error)) from error
        self._is_counting = True

    def _renew_mark(self, mark: RestoreMark) -> None:
        """After a crash at any point, the next start comes to the same verdict as this one."""
        identity = mark.make(_commits_in(self._db), keeps_evidence=bool(self._found))
        _sync_folder(self._path)
        self._write({_MARK_KEY: identity, _STARTS_KEY: self._starts.to_bytes(_COUNT_BYTES), **self._found})
        self._found = {}
        mark.remove_earlier()

    def _write(self, changes: Mapping[str, bytes | None]) -> None:
        self._commits += 1
        db, count = self._db, self._commits.to_bytes(_COUNT_BYTES)
        statements = list(_statements({**changes, _COMMITS_KEY: count}))
        if len(statements) > 1:
            statements = [("BEGIN IMMEDIATE", []), *statements, ("COMMIT", [])]
        try:
            for statement in statements:
                db.execute(*statement)
        except sqlite3.Error as error:
            with suppress(sqlite3.Error):
                db.rollback()
            if _code_of(error) in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
                raise RunFailed(f"{self._path}: the node's disk seems damaged: {error}") from None
            raise DiskError(str(error)) from error

    def _write_count(self, *, sync: bool) -> None:
        """The slots take turns at being first, so that each sync keeps one of them out of danger."""
        descriptor = os.open(_count_file(self._path), os.O_WRONLY | os.O_CREAT, 0o644)
        try:
            os.pwrite(descriptor, _slot(self._commits), self._slots[0])
            if sync:
                os.fsync(descriptor)
                self._synced_count = self._commits
            if sync or not self._syncs_count:
                self._slots.reverse()
                os.pwrite(descriptor, _slot(self._commits), self._slots[0])
        finally:
            os.close(descriptor)


def _statements(changes: Mapping[str, bytes | None]) -> Iterator[tuple[str, Sequence[object]]]:
    """As few as can be, since a thread that writes has to wait for the interpreter after each."""
    deleted = [key for key, value in changes.items() if value is None]
    kept = [
        (key, value, zlib.crc32(key.encode() + value)) for key, value in changes.items() if value is not None
    ]
    for at in range(0, len(deleted), _ENTRIES_A_STATEMENT):
        keys = deleted[at : at + _ENTRIES_A_STATEMENT]
        yield f"DELETE FROM entries WHERE key IN ({','.join('?' * len(keys))})", keys
    for at in range(0, len(kept), _ENTRIES_A_STATEMENT):
        rows = kept[at : at + _ENTRIES_A_STATEMENT]
        yield _UPSERT.format(",".join(["(?,?,?)"] * len(rows))), list(chain(*rows))


def _open_or_replace(path: Path) -> sqlite3.Connection:
    try:
        return _open(path)
    except _Corrupt as damage:
        why = str(damage)
    except sqlite3.Error as error:
        if _code_of(error) in (sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_READONLY):
            os.close(os.open(path, os.O_RDWR | os.O_CREAT))  # unlike SQLite, this says what is wrong
        raise
    _read_through(path)
    try:
        return _open(path)
    except _Corrupt as damage:
        if str(damage) != why:
            raise
    log.error("disk_corrupt", extra={"why": why, "set_aside": str(_set_aside(path))})
    return _open(path)


def _read_through(path: Path) -> None:
    """Raises `OSError` if any part of the file or of its log can't be read."""
    for part in (path, Path(f"{path}-wal")):
        with suppress(FileNotFoundError), part.open("rb") as file:
            for offset in range(0, part.stat().st_size, _READ_BYTES):
                os.pread(file.fileno(), _READ_BYTES, offset)


def _open(path: Path) -> sqlite3.Connection:
    db = sqlite3.connect(path, isolation_level=None, timeout=1.0, check_same_thread=False)
    try:
        db.executescript(_SETUP)
        verdict = _inspect(db)
        if verdict == "ok" and not _is_unnumbered(db):
            found, made = _commits_in(db), _read_count(path)
            if made is None and _has_two_slots(db):
                verdict = "its count file is damaged, so it may have lost commits"
            elif found < (made or 0):
                verdict = f"it holds only {found} of its {made} commits"
    except OSError:
        db.close()
        raise
    except (sqlite3.Error, UnicodeDecodeError, MemoryError) as error:
        db.close()
        if _code_of(error) in _NOT_THE_FILES_FAULT or not os.access(path, os.W_OK):
            raise
        raise _Corrupt(str(error)) from error
    if verdict != "ok":
        db.close()
        raise _Corrupt(verdict)
    return db


def _code_of(error: Exception) -> int:
    return getattr(error, "sqlite_errorcode", 0) & 0xFF


def _inspect(db: sqlite3.Connection) -> str:
    """What is wrong with the file, or "ok". SQLite checks its structure, but not what is in it."""
    if not db.execute("PRAGMA schema_version").fetchone()[0]:
        db.execute(f"CREATE TABLE {_TABLE}")
    if db.execute("SELECT sql FROM sqlite_schema").fetchall() != [(f"CREATE TABLE {_TABLE}",)]:
        return "it does not hold the expected table"
    if (verdict := db.execute("PRAGMA integrity_check(1)").fetchone()[0]) != "ok":
        return str(verdict)
    for key, value, crc in db.execute("SELECT key, value, crc FROM entries"):
        well_typed = isinstance(key, str) and isinstance(value, bytes)
        if not well_typed or crc != zlib.crc32(key.encode() + value):
            return "an entry fails its checksum"
    # A damaged header can make the file read-only. This write never reaches the disk, which may be full.
    db.executescript("BEGIN; REPLACE INTO entries VALUES ('', x'', 0); ROLLBACK;")
    return "ok"


def _commits_in(db: sqlite3.Connection) -> int:
    return int.from_bytes(_value_of(db, _COMMITS_KEY) or b"")


def _value_of(db: sqlite3.Connection, key: str) -> bytes | None:
    row = db.execute("SELECT value FROM entries WHERE key = ?", (key,)).fetchone()
    return row[0] if row else None


def _has_entries(db: sqlite3.Connection) -> bool:
    return db.execute(f"SELECT 1 FROM {_NODES_ENTRIES}", _OWN_KEYS).fetchone() is not None


def _is_unnumbered(db: sqlite3.Connection) -> bool:
    return not _commits_in(db) and _has_entries(db)


def _has_two_slots(db: sqlite3.Connection) -> bool:
    """Its count is synced so that one slot is always good. An earlier release could leave none."""
    return bool(db.execute("PRAGMA user_version").fetchone()[0])


def _count_file(path: Path) -> Path:
    return Path(f"{path}-count")


def _slot(commits: int) -> bytes:
    count = commits.to_bytes(_COUNT_BYTES)
    return count + zlib.crc32(count).to_bytes(4)


def _read_count(path: Path) -> int | None:
    """None if both slots are bad. With no count file, as an older release leaves it, the count is 0."""
    try:
        data = _count_file(path).read_bytes()
    except FileNotFoundError:
        return 0
    counts = {offset: int.from_bytes(data[offset : offset + _COUNT_BYTES]) for offset in _SLOTS}
    return max((n for offset, n in counts.items() if data.startswith(_slot(n), offset)), default=None)


def _replace_count_file(path: Path, commits: int) -> None:
    """In one step, so that no power cut leaves a new count file with two bad slots."""
    draft = Path(f"{path}-count.new")
    with draft.open("wb") as file:
        for offset in _SLOTS:
            file.seek(offset)
            file.write(_slot(commits))
        file.flush()
        os.fsync(file.fileno())
    draft.rename(_count_file(path))
    _sync_folder(path)


def _sync_folder(path: Path) -> None:
    folder = os.open(path.parent, os.O_RDONLY)
    try:
        os.fsync(folder)
    finally:
        os.close(folder)


def _files_set_aside(path: Path) -> list[Path]:
    return sorted(path.parent.glob(f"{glob.escape(path.name)}.corrupt-*[0-9]"))


def _site_of(aside: Path) -> str:
    """Empty if its note is missing or torn."""
    with suppress(OSError, UnicodeDecodeError):
        if (note := Path(f"{aside}-site").read_text()).endswith("\n"):
            return note.strip()
    return ""


def _set_aside(path: Path) -> Path:
    for old in _files_set_aside(path)[: 1 - _KEPT_ASIDE]:
        for suffix in ("-wal", "", "-site"):
            Path(f"{old}{suffix}").unlink(missing_ok=True)
    aside = path.with_name(f"{path.name}.corrupt-{time.time_ns()}")
    Path(f"{aside}-site").touch()
    # The log goes last: without it the file might pass for sound. Beside a new file, SQLite ignores it.
    path.rename(aside)
    with suppress(FileNotFoundError):
        Path(f"{path}-wal").rename(f"{aside}-wal")
    _count_file(path).unlink(missing_ok=True)  # SQLite syncs the folder when it makes the new file's log
    return aside
