"""The identity of a task, which is more than its barcode.

The same barcode can be at two stations at once, and can come round to one station again. A client names a
task by its barcode, its attempt and its station. The station adds a random nonce when it saves the task, so
that the id stays unique even if the client uses that name again after the station has forgotten it:

    PARCEL-7#2@3                the client's name for it: attempt 2 at induct-3
    PARCEL-7#2@3/5f0c2a91d4be   the task's id

The id is what labels, ledgers, docks and strategies pass around, as a string that they never look into.
"""

import re
from typing import NamedTuple

from skerry.model.node_names import Kind, NodeId

NEWEST = 0
"""In a lookup, this stands for the highest attempt that the station has."""

ATTEMPT_MAX = 999_999
NONCE_BYTES = 6
BARCODE_CHARS = 64
ID_CHARS = BARCODE_CHARS + len(f"#{ATTEMPT_MAX}@9999/") + 2 * NONCE_BYTES

_BARCODE = re.compile(rf"[ -~]{{1,{BARCODE_CHARS}}}")
_TASK = re.compile(r"(.+)#([0-9]{1,6})@([0-9]{1,4})(?:/([0-9a-f]+))?")


class TaskId(NamedTuple):
    barcode: str
    attempt: int
    induct: NodeId
    nonce: str = ""  # empty in a client's name for the task

    def __str__(self) -> str:
        return f"{self.name}/{self.nonce}" if self.nonce else self.name

    @property
    def name(self) -> str:
        return f"{self.barcode}#{self.attempt}@{self.induct - Kind.INDUCT}"


def is_barcode(text: str) -> bool:
    return _BARCODE.fullmatch(text) is not None


def parse_task(task: str) -> TaskId | None:
    """The parts of a task's id or name. None for any other string."""
    match = _TASK.fullmatch(task)
    return TaskId(match[1], int(match[2]), Kind.INDUCT + int(match[3]), match[4] or "") if match else None


def barcode_of(task: str) -> str:
    parts = parse_task(task)
    return parts.barcode if parts else task
