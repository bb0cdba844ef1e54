"""The reference of settings has every key that the code has, with its default."""

import re

from tests.settings_page import PAGE, updated


def test_the_page_is_current() -> None:
    page = PAGE.read_text()
    assert updated(page) == page, "run `python -m tests.settings_page`"


def test_every_setting_has_a_meaning() -> None:
    assert re.findall(r"^\| `(\w+)` .*\| +\|$", PAGE.read_text(), re.MULTILINE) == []


def test_a_table_follows_its_record_and_keeps_its_meanings() -> None:
    mark = "<!-- skerry.model.equipment:BatteryModel without charge_s plug_s -->\n"
    rows = updated(mark + "| `run_s` | 1 |  | Kept. |\n| `gone` | 1 |  | Dropped. |\n").splitlines()[3:]
    assert rows == ["| `run_s` | 5400 |  | Kept. |", "| `idle_share` | 0.2 | 0 to 1 |  |"]
