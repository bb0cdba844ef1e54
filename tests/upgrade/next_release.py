"""A copy of this release with the next protocol level, at which it writes what this one can't read."""

import shutil
from pathlib import Path

from skerry import __version__
from skerry.model.formats import PROTOCOL_LEVEL
from tests.runtime.bench import ROOT

RELEASE, LEVEL = "99.0.0", PROTOCOL_LEVEL + 1
MARK = b"\xc1next"  # no MessagePack begins like this

_TURNED = f"[:: -1 if self._plan_port.protocol_level >= {LEVEL} else 1]"
_CODEC = f"""

def _written(data, level):
    return {MARK!r} + data[::-1] if data and level >= {LEVEL} else data


def _read(data):
    return data[{len(MARK)} :][::-1] if data.startswith({MARK!r}) else data
"""

_PATCHES = {
    "__init__.py": {f'"{__version__}"': f'"{RELEASE}"'},
    "model/formats.py": {f"PROTOCOL_LEVEL = {PROTOCOL_LEVEL}": f"PROTOCOL_LEVEL = {LEVEL}"},
    "net/authenticated_channel.py": {
        "self._counter, body)": f"self._counter, body{_TURNED})",
        "decode(opened[2])": f"decode(opened[2]{_TURNED})",
    },
    "site_plan/labelled_disk.py": {
        "\n\nclass PlanChanged": f"{_CODEC}\n\nclass PlanChanged",
        "return {key: value for key, value in stored": "return {key: _read(value) for key, value in stored",
        "            self._disk.commit(": (
            "            level, own = self._label.protocol_level, _BALLOT_KEYS\n"
            "            changes = {k: v if k in own else _written(v, level) for k, v in changes.items()}\n"
            "            self._disk.commit("
        ),
    },
}


def build(folder: Path) -> Path:
    """At the next level, every message on the wire and at a dock, and every stored value, is backwards."""
    package = shutil.copytree(ROOT / "src" / "skerry", folder / "skerry")
    for file, patches in _PATCHES.items():
        text = (package / file).read_text()
        for old, new in patches.items():
            assert text.count(old) == 1, f"{file}: {old}"
            text = text.replace(old, new)
        (package / file).write_text(text)
    return folder
