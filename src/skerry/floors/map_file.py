"""The text of a map: the MovingAI grid format, with the letters that scenarios/FORMAT.md lists."""

from collections.abc import Sequence
from pathlib import Path

import numpy as np

from skerry.floors.grid import ARROWS, Letters
from skerry.model.errors import BadInput
from skerry.model.text_file import read_text

PLAIN, SHELVING, PARKING = b".", b"@", b"P"
INDUCT, EJECT, CHARGER = b"E", b"S", b"C"
MARKS = [letter.encode() for letter in ARROWS] + [PARKING]
"""The letters that are painted on the floor, where no station or charger stands."""

_LETTERS = f".@ESCP{ARROWS}"
_SYNONYMS = {"G": ".", "T": "@", "O": "@", "W": "@"}  # MovingAI's ground, trees, out of bounds and water
_HEADER_LINES = 4
_MOST_MB = 32
_MOST_CELLS = 4_000_000  # every robot keeps several numbers for each


def read_map(path: Path) -> str:
    """A byte that is no text becomes a letter that `map_rows` refuses, with its place."""
    return read_text(path, _MOST_MB, errors="replace")


def map_rows(text: str, source: str) -> list[str]:
    """The rows as they are written, checked against the header. Empty lines count for nothing."""
    if text.lstrip().startswith("{"):
        raise BadInput(f"{source}: looks like JSON. If it is a LIF layout, give it a name that ends in .lif")
    numbered = [(number, line.rstrip()) for number, line in enumerate(text.splitlines(), 1) if line.strip()]
    header = {words[0]: words[1:] for _, line in numbered[:_HEADER_LINES] for words in [line.lower().split()]}
    try:
        height, width = int(header["height"][0]), int(header["width"][0])
    except (KeyError, IndexError, ValueError):
        raise BadInput(f"{source}:1: expected the lines 'type', 'height N', 'width N' and 'map'") from None
    if height * width > _MOST_CELLS:
        raise BadInput(
            f"{source}: has {width:,} by {height:,} cells, expected at most {_MOST_CELLS:,} in all"
        )
    rows = [row for _, row in numbered[_HEADER_LINES:]]
    if len(rows) != height or not rows:
        raise BadInput(f"{source}: has {len(rows)} rows, expected {height} and at least one")
    for line, row in numbered[_HEADER_LINES:]:
        if odd := set(row) - {*_LETTERS, *_SYNONYMS}:
            column, expected = min(map(row.index, odd)), " ".join([*_LETTERS, *_SYNONYMS])
            raise BadInput(f"{source}:{line}:{column + 1}: {row[column]!r}: expected one of {expected}")
        if len(row) != width:
            raise BadInput(f"{source}:{line}: has {len(row)} cells, expected {width}")
    return rows


def letters_of(rows: Sequence[str]) -> Letters:
    """With only one letter for floor, and one for shelving."""
    data = bytearray("".join(rows).translate(str.maketrans(_SYNONYMS)), "ascii")
    return np.frombuffer(data, "S1").reshape(len(rows), -1)


def rows_of(letters: Letters) -> list[str]:
    return [row.tobytes().decode() for row in letters]


def map_text(rows: Sequence[str]) -> str:
    return "\n".join(["type octile", f"height {len(rows)}", f"width {len(rows[0])}", "map", *rows, ""])
