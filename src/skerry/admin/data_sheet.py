"""What an operator has to state in `site.toml` before real vehicles may share a floor.

The speeds that keep vehicles apart follow from their data sheet, so none of its values may be a default.
"""

import tomllib
from pathlib import Path

from skerry.model.errors import BadInput
from skerry.model.text_file import read_toml

_SCANNER = (
    *("body_m", "side_m", "front_m", "response_s", "brake_m_s2"),
    *("warning_field", "order_s", "position_error_m"),
)
_NEEDED = {"equipment": ("accel_m_s2",), "equipment.scanner": _SCANNER, "radio": ("eject_radios",)}


def check_data_sheet_is_stated(path: Path) -> None:
    """`path` is a `site.toml` that has been read as a draft."""
    site = tomllib.loads(read_toml(path))
    tables = site | {"equipment.scanner": site.get("equipment", {}).get("scanner", {})}
    lacking = {
        name: [key for key in keys if key not in tables.get(name, {})] for name, keys in _NEEDED.items()
    }
    if lists := [f"{', '.join(keys)} under [{name}]" for name, keys in lacking.items() if keys]:
        raise BadInput(
            f"{path}: real vehicles share this floor, so Skerry guesses neither their data sheet nor whether "
            f"the chutes have radios: expected {'; '.join(lists)}. Vehicles that steer round each other "
            "need only steers_round = true under [equipment]"
        )
