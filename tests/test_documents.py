"""Every link and path in the documents leads somewhere. The journal is left out: it stays as written."""

import re
from pathlib import Path

import pytest

ROOT = Path(__file__).parent.parent
FOLDERS = ("audit", "benchmarks", "deploy", "docs", "examples", "journal", "scenarios", "src", "tests")
TREE = [*ROOT.iterdir(), *(path for folder in FOLDERS for path in (ROOT / folder).rglob("*"))]
DOCUMENTS = [path for path in TREE if path.suffix == ".md" and not {"journal", "agv"} & set(path.parts)]

LINK = re.compile(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)")
SOURCE_FILE = r"[\w./-]+\.(?:py|pml|c|md|yml|yaml)\b"
FOLDER = r"(?<=`)(?!state/)[a-z_/]+/(?=`)"  # a site's `state/` is not in the repository
FROM_THE_ROOT = rf"(?<![\w/.-])(?:{'|'.join(FOLDERS)})/[\w./@-]*\w(?![\w./-])(?<!NAME.toml)"


def anchors(document: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", document.read_text(), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def dead_ends(text: str, document: Path) -> list[str]:
    """A path outside a link may leave out its first folders, as in `induct/loading/handover.py`."""
    dead = []
    for path, anchor in LINK.findall(text):
        target = document.parent / path if path else document
        if not target.exists() or (anchor and anchor not in anchors(target)):
            dead.append(f"{path}#{anchor}")
    prose = re.sub(r"\[journal/\d+\]|https?://\S+", "", LINK.sub("]", text))
    for path in re.findall(f"{SOURCE_FILE}|{FOLDER}|{FROM_THE_ROOT}", prose):
        if not any(str(found).endswith(f"/{path.strip('/')}") for found in TREE):
            dead.append(path)
    return dead


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: str(path.relative_to(ROOT)))
def test_links_and_paths_exist(document: Path) -> None:
    assert dead_ends(document.read_text(), document) == []


def test_each_kind_of_dead_end_is_found() -> None:
    text = "[a](gone.md) [b](README.md#gone) `induct/gone.py` `gone/` scenarios/gone.toml `induct/node.py`"
    dead = ["gone.md#", "README.md#gone", "induct/gone.py", "gone/", "scenarios/gone.toml"]
    assert dead_ends(text, ROOT / "README.md") == dead
