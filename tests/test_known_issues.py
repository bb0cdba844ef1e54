"""The page of known issues and the tests name the same open bugs."""

import re
from pathlib import Path

TESTS = Path(__file__).parent
SOURCES = [path for path in TESTS.rglob("test_*.py") if path.name != Path(__file__).name]


def test_the_known_issues_are_exactly_the_bugs_that_tests_are_marked_with() -> None:
    page = (TESTS.parent / "docs" / "known-issues.md").read_text()
    described = re.findall(r"^\| (\d+) \|", page, re.MULTILINE)
    marked = {number for path in SOURCES for number in re.findall(r"known_issue\(\s*(\d+)", path.read_text())}
    assert sorted(described, key=int) == sorted(marked, key=int)


def test_no_failure_is_expected_in_any_other_way() -> None:
    assert [path.name for path in SOURCES if "xfail" in path.read_text()] == []


def test_the_readme_names_each_kind_of_open_bug_but_for_the_lesser_faults() -> None:
    section = (TESTS.parent / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    page = (TESTS.parent / "docs" / "known-issues.md").read_text().split("### Lesser faults")[0]
    kinds = re.findall(r"^### (.+)\n\n(?:\w.*\n\n)?\| bug", page, re.MULTILINE)
    assert re.findall(r"^- \*\*(.+?)\.\*\*", section, re.MULTILINE) == kinds


def test_only_marks_of_real_processes_that_lack_processors_are_not_strict() -> None:
    assert [path.name for path in SOURCES if "shows_in=" in path.read_text()] == ["test_few_processors.py"]
