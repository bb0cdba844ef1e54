"""Reads a file that a person has saved: a map, a config file, a scenario or recorded arrivals."""

from pathlib import Path
from typing import Literal

from skerry.model.errors import BadInput, as_bad_input

_MOST_TOML_MB = 32  # a site of the most nodes that names allow needs less than half of it


def read_toml(path: Path) -> str:
    return read_text(path, _MOST_TOML_MB)


def read_text(path: Path, most_mb: int, errors: Literal["strict", "replace"] = "strict") -> str:
    """It is UTF-8, with or without a byte-order mark. Every kind of line end comes back as a newline."""
    most = most_mb * 1_000_000
    not_utf_8 = BadInput(f"{path}: expected text in UTF-8, not UTF-16, another encoding or binary")
    try:
        with (
            as_bad_input(f"{path}: can't read it", OSError, briefly=True),
            path.open(encoding="utf-8-sig", errors=errors) as file,
        ):
            text = file.read(most + 1)
    except UnicodeDecodeError:
        raise not_utf_8 from None
    if "\0" in text:
        raise not_utf_8
    if len(text) > most:
        raise BadInput(f"{path}: is too large: expected at most {most_mb} MB")
    return text
