"""The record of a run: the only thing that the checker, the report and the dashboard ever see.

`events` names what can be recorded, `writer` records it, `reader` makes one history of what every process
on every machine wrote, and `json_lines` prints it. The layout on disk is in `files`,
`packed_views` and `hold_rows`, and
`integrity` says whether all of it is there.
"""

from skerry_testbed.history.reader import History, read_history
from skerry_testbed.history.writer import FileWriter, MemoryWriter, NodeRecorder, Writer

__all__ = ["FileWriter", "History", "MemoryWriter", "NodeRecorder", "Writer", "read_history"]
