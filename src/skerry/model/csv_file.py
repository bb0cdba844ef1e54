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


class Table(NamedTuple):
    rows: Iterator[list[str]]  # those that are not blank, the header first, with their cells stripped
    delimiter: str
    line: Callable[[], int]  # on which the latest row ends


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
    text = "\n".join(line.rstrip(blanks) for line in text.split("\n"))
    reader = csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True)

    def stripped() -> Iterator[list[str]]:
        ended_on = 0
        try:
            for cells in reader:
                ended_on = reader.line_num
                yield [cell.strip() for cell in cells]
        except csv.Error as error:  # a quote that is left open shows only many lines later
            raise BadInput(f"{error}: check the quotes from line {ended_on + 1} on") from None

    try:
        yield Table(filter(any, stripped()), delimiter, lambda: reader.line_num)
    except (csv.Error, BadInput) as error:
        raise BadInput(f"{path}:{max(reader.line_num, 1)}: {error}") from None


def letters_of(heading: str) -> str:
    """A column's name counts in any case, and with any spaces or punctuation, as in "Cut-off (s)"."""
    return re.sub(r"[\W_]", "", heading.lower())


def names_in(*texts: str) -> tuple[str, ...]:
    """The names in cells or options, each once. Spaces, commas, semicolons or bars part them."""
    return tuple(dict.fromkeys(re.findall(r"[^\s,;|]+", " ".join(texts).lower())))
