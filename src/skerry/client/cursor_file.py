"""A file in which a reader of outcomes keeps its cursor."""

from pathlib import Path

from skerry.model.text_file import read_text
from skerry.whole_file import write_file

_MOST_MB = 4


class CursorFile:
    """Wherever the program or its computer stops, the file holds the old cursor or the new one."""

    def __init__(self, path: Path | str) -> None:
        self._path = Path(path).resolve()  # a link stays a link

    def read(self) -> str:
        """It is empty for a new reader."""
        return read_text(self._path, _MOST_MB) if self._path.exists() else ""

    def store(self, cursor: str) -> None:
        write_file(self._path, cursor.encode())
