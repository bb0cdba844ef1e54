"""Brings docs/settings.md up to date with the code: `python -m tests.settings_page`.

Each table of that page follows a comment that names its record. The keys, defaults and ranges come from that
record's fields. The last column is written by hand, and is kept. A new field gets an empty one, to fill in.
"""

import json
import re
from pathlib import Path
from pkgutil import resolve_name

import msgspec
from msgspec import inspect

PAGE = Path(__file__).parent.parent / "docs" / "settings.md"

_TABLE = re.compile(r"^<!-- ([\w.:]+)(?: without ([\w ]+))? -->\n((?:\|.*\n)*)", re.MULTILINE)
_ROW = re.compile(r"^\| `(\w+)` \|.*\| ([^|\n]*) \|$", re.MULTILINE)
_HEAD = "| key | default | values | meaning |\n| --- | --- | --- | --- |\n"
_NO_REAL_LIMIT = 1e7


def updated(page: str) -> str:
    return _TABLE.sub(_table, page)


def _table(old: re.Match[str]) -> str:
    meanings = dict(_ROW.findall(old[3]))
    left_out = (old[2] or "").split()
    rows = [
        f"| `{field.name}` | {_default(field)} | {_values(field.type)} | {meanings.get(field.name, '')} |\n"
        for field in inspect.type_info(resolve_name(old[1])).fields
        if field.name not in left_out
    ]
    return old[0].partition("\n")[0] + "\n" + _HEAD + "".join(rows)


def _default(field: inspect.Field) -> str:
    if field.required:
        return "needed"
    value = field.default if field.default_factory is msgspec.NODEFAULT else field.default_factory()
    if isinstance(value, float):
        return f"{value:g}"
    if isinstance(value, int) or (isinstance(value, str | tuple) and value):
        return json.dumps(value)
    return ""


def _values(kind: inspect.Type) -> str:
    match kind:
        case inspect.UnionType(types=types):
            return "".join(map(_values, types))
        case inspect.LiteralType(values=values):
            return ", ".join(map(json.dumps, values))
        case inspect.IntType() | inspect.FloatType() if kind.le is not None and kind.le < _NO_REAL_LIMIT:
            return f"up to {kind.le:g}" if kind.ge is None else f"{kind.ge:g} to {kind.le:g}"
    return ""


if __name__ == "__main__":
    PAGE.write_text(updated(PAGE.read_text()))
