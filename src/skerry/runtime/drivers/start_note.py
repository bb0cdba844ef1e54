"""How a station finds out that its disk is not the one on which it last started.

An empty disk looks like a new station's, and the original that a move has left behind looks as it would after
a power cut. Only something outside the disk can tell. So a station that keeps tasks has a *start note* beside
its key, which is in no bundle and no backup of its state. The note and the disk both count its starts.

    the note                     the disk      the disk is
    is missing                   any           taken at its word
    is there                     is empty      in place of one that was lost
    has counted more starts      has entries   an earlier one, and so no better than a backup

A start counts with its first change, which comes only once the disk's label has been checked or is part of
it. The note is written after that commit, so a crash can only leave it behind, which raises no alarm.

A disk in place of a lost one may be a mistake, so it is *on trial*: its start counts only with the first
change that a client can act on (`DISK_IN_USE`). Until then the right disk can come back.
"""

import logging
from contextlib import suppress
from pathlib import Path

from skerry.model.errors import BadInput
from skerry.whole_file import write_file

log = logging.getLogger(__name__)


class StartNote:
    def __init__(self, key_file: Path, name: str, site: str) -> None:
        self._path, self._site = key_file.with_name(f"{name}.started"), site
        self.starts = 0
        """0 if this station has left no note here."""
        with suppress(OSError, ValueError):
            noted_site, starts = self._path.read_text().split()
            self.starts = int(starts) if noted_site == site else 0

    def write(self, starts: int) -> None:
        """A station whose key is in a read-only folder has only its other witnesses."""
        try:
            write_file(self._path, f"{self._site} {starts}\n".encode())
        except BadInput as error:
            remedy = "let the station write beside its key, so that it notices a lost or an earlier disk"
            log.warning("start_note_unwritable", extra={"why": str(error), "remedy": remedy})
