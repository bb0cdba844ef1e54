"""Reads CSV as spreadsheets and people save it: with commas, semicolons or tabs, and with stray spaces."""

import csv
import io
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Literal, NamedTuple

from skerry.model.errors import BadInput
from skerry.model.text_file import read_text

_DELIMITERS = ",;\t"
_KEPT_AS_TEXT = re.compile(r'\s*="((?:[^"]|"")*)"\s*')
"""Exports write ="007", so that a spreadsheet keeps the zeros. Everybody who opens the file sees 007."""


class WrittenCell(NamedTuple):
    text: str  # with the spaces at its ends
    is_quoted: bool
    is_formula: bool = False  # it is written as ="007"


class Table(NamedTuple):
    rows: Iterator[list[str]]  # those that are not blank, the header first, with their cells stripped
    delimiter: str
    as_written: Callable[[int], WrittenCell]  # the latest row's cell in this column
    line: Callable[[], int]  # on which the latest row begins


@contextmanager
def reading_csv(path: Path, most_mb: int, errors: Literal["strict", "replace"] = "strict") -> Iterator[Table]:
    """A `csv.Error` or `BadInput` that is raised meanwhile is given the file's name and the current line."""
    text = read_text(path, most_mb, errors)
    if stated := re.match(r"sep=([,;\t|]) *(?=\n)", text):  # a first line that Excel reads
        text, delimiter = text[stated.end() :], stated[1]
    else:
        header = text.lstrip(f"{_DELIMITERS} \n").partition("\n")[0].rstrip()
        delimiter = max(_DELIMITERS, key=re.sub('"[^"]*"', "", header).count)
    blanks = " \t".replace(delimiter, "")
    lines = text.split("\n")
    text = "\n".join(line.rstrip(blanks) for line in lines)
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)
    one_cell = re.compile(f'(?: *"((?:[^"]|"")*)"[{blanks}]*|([^{delimiter}]*))(?:[{delimiter}]|$)')
    lines_before = 0  # the latest row

    def stripped() -> Iterator[list[str]]:
        nonlocal lines_before
        try:
            for cells in reader:
                yield [_as_shown(WrittenCell(cell, False)).text.strip() for cell in cells]
                lines_before = reader.line_num
        except csv.Error as error:  # a quote that is left open shows only many lines later
            raise BadInput(f"{error}: check the quotes from line {lines_before + 1} on") from None

    def as_written(column: int) -> WrittenCell:
        """Python's reader doesn't say which cells had quotes."""
        row = "\n".join(lines[lines_before : reader.line_num])
        quoted, plain = list(one_cell.finditer(row))[column].groups()
        cell = WrittenCell(plain, False) if quoted is None else WrittenCell(quoted.replace('""', '"'), True)
        return _as_shown(cell)

    try:
        yield Table(filter(any, stripped()), delimiter, as_written, lambda: lines_before + 1)
    except (csv.Error, BadInput) as error:
        raise BadInput(f"{path}:{max(reader.line_num, 1)}: {error}") from None


def _as_shown(cell: WrittenCell) -> WrittenCell:
    formula = _KEPT_AS_TEXT.fullmatch(cell.text)
    return WrittenCell(formula[1].replace('""', '"'), True, True) if formula else cell


def letters_of(heading: str) -> str:
    """A column's name counts in any case, and with any spaces or punctuation, as in "Cut-off (s)"."""
    return re.sub(r"[\W_]", "", heading.lower())


def names_in(*texts: str) -> tuple[str, ...]:
    """The names in cells or options, each once. Spaces, commas, semicolons or bars part them."""
    return tuple(dict.fromkeys(re.findall(r"[^\s,;|]+", " ".join(texts).lower())))
