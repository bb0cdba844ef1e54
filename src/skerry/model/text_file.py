"""Reads a file that a person has saved: a floor, a config file, a secret, a scenario or a table."""

from pathlib import Path
from typing import Literal

from skerry.model.errors import BadInput, as_bad_input

_MOST_TOML_MB = 32  # a site of the most nodes that names allow needs less than half of it


def read_toml(path: Path) -> str:
    return read_text(path, _MOST_TOML_MB)


def read_text(path: Path, most_mb: int, errors: Literal["strict", "replace"] = "strict") -> str:
    """It is UTF-8, with or without a byte-order mark. Every kind of line end comes back as a newline."""
    most = most_mb * 1_000_000
    try:
        with (
            as_bad_input(f"{path}: can't read it", OSError, briefly=True),
            path.open(encoding="utf-8-sig", errors=errors) as file,
        ):
            text = file.read(most + 1)
    except UnicodeDecodeError as error:
        raise _not_utf_8(path, error) from None
    if "\0" in text:
        raise _not_utf_8(path, None)
    if len(text) > most:
        raise BadInput(f"{path}: is too large: expected at most {most_mb} MB")
    return text


def _not_utf_8(path: Path, error: UnicodeDecodeError | None) -> BadInput:
    remedy = 'Save it as UTF-8, which a spreadsheet calls "CSV UTF-8"'
    if error is None or b"\0" in error.object:
        return BadInput(f"{path}: expected text in UTF-8, not UTF-16, another encoding or binary. {remedy}")
    near = error.object[max(error.start - 20, 0) : error.start + 1].splitlines()[-1]
    return BadInput(
        f"{path}: expected text in UTF-8, but {repr(near)[1:]} is in Windows-1252 or the like. {remedy}"
    )
