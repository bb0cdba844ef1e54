"""One ledger's part of a station's disk.

Memory leads: a change is made there first and written by the next `flush`. A commit that failed may still
have reached the disk, so nothing is ever taken back; it is written again until it succeeds, and until then
the ledger neither sends nor acknowledges anything.
"""

from collections.abc import Mapping

from msgspec import DecodeError, Struct, msgpack

from skerry.hub.names import NodeId
from skerry.hub.ports import Disk, DiskError, Setting
from skerry.induct.task_index import TaskIndex
from skerry.wire.entries import Head, Mark, Row

_DELETIONS_MAX = 4096


class _Cover(Struct):
    head: Head
    marks: dict[NodeId, Mark]


class Shelf:
    def __init__(self, setting: Setting, disk: Disk, stored: Mapping[str, bytes], owner: NodeId) -> None:
        self._me = setting.me
        self._recorder = setting.recorder
        self._disk = disk
        self._prefix = f"{owner}/"
        self.rows: dict[str, Row] = {}
        self.head = Head()
        self.marks: dict[NodeId, Mark] = {}  # the highest seen of each keeper; ours is what the disk holds
        self.failing = False
        self._unwritten: dict[str, None] = {}  # by task; the empty string is the cover
        self._next_mark: Mark | None = None
        self._read(stored)
        self.index = TaskIndex()
        for row in self.rows.values():
            self.index.add(row)

    @property
    def clean(self) -> bool:
        return not self._unwritten

    @property
    def swamped(self) -> bool:
        """The disk has failed for so long that a list of the rows to delete from it would grow for ever."""
        return self.failing and len(self._unwritten) > len(self.rows) + _DELETIONS_MAX

    @property
    def mark(self) -> Mark:
        return self.marks.get(self._me, Mark())

    def put(self, row: Row) -> None:
        if row.task not in self.rows:
            self.index.add(row)
        self.rows[row.task] = row
        self._unwritten[row.task] = None

    def drop(self, task: str) -> None:
        del self.rows[task]
        self.index.discard(task)
        self._unwritten[task] = None

    def put_head(self, head: Head) -> None:
        self.head = head
        self._unwritten[""] = None

    def saw(self, keeper: NodeId, mark: Mark) -> None:
        """Written with the next change. It only serves to notice losses, so it may lag."""
        if keeper != self._me:
            self.marks[keeper] = max(mark, self.marks.get(keeper, mark))

    def start_from(self, mark: Mark) -> None:
        self._next_mark = mark
        self._unwritten[""] = None

    def flush(self) -> bool:
        if self.clean:
            return True
        mark = self._next_mark or self.mark._replace(commits=self.mark.commits + 1)
        marks = {**self.marks, self._me: mark}
        changes = {
            self._prefix + task: msgpack.encode(self.rows[task]) if task in self.rows else None
            for task in self._unwritten
        }
        changes[self._prefix] = msgpack.encode(_Cover(self.head, marks))
        try:
            self._disk.commit(changes)
        except DiskError:
            self._recorder.count("disk_error")
            self.failing = True
            return False
        self.marks, self._next_mark, self.failing = marks, None, False
        self._unwritten.clear()
        return True

    def _read(self, stored: Mapping[str, bytes]) -> None:
        mine = {
            key[len(self._prefix) :]: value for key, value in stored.items() if key.startswith(self._prefix)
        }
        try:
            self.rows = {task: msgpack.decode(value, type=Row) for task, value in mine.items() if task}
            if "" in mine:
                cover = msgpack.decode(mine[""], type=_Cover)
                self.head, self.marks = cover.head, cover.marks
        except (DecodeError, UnicodeDecodeError):  # as good as an empty disk, and the mirrors will say so
            self._recorder.count("disk_unreadable")
            self.rows = {}
            self._unwritten = dict.fromkeys(mine)
