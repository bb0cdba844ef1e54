"""Every link and path in the documents leads somewhere, and the generated pages are current.

The journal stays as written, so only its links to the other documents are checked.
"""

import re
from pathlib import Path

import pytest

from docs import generate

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


def test_the_journal_s_links_to_the_documents_lead_somewhere() -> None:
    dead = []
    for entry in (ROOT / "journal").rglob("*.md"):
        links = re.findall(r"\]\((?:\.\./)+(?:docs/|[A-Z]+\.md)[^)]*\)", entry.read_text())
        dead += [(entry.name, link) for link in dead_ends(" ".join(links), entry)]
    assert dead == []


def test_the_pages_that_code_and_units_name_exist() -> None:
    kinds = {".py", ".pml", ".js", ".html", ".toml", ".yml", ".yaml", ".service", ".sh"}
    sources = [path for path in TREE if path.suffix in kinds and path.is_file() and "agv" not in path.parts]
    named = {(path, page) for path in sources for page in re.findall(r"\bdocs/[\w-]+\.md", path.read_text())}
    assert named
    assert [(path.name, page) for path, page in named if not (ROOT / page).exists()] == []


def test_the_index_names_every_page() -> None:
    linked = {path for path, _ in LINK.findall((ROOT / "docs/README.md").read_text())}
    assert {page.name for page in (ROOT / "docs").glob("*.md")} - linked == {"README.md"}


def test_the_generated_pages_are_current() -> None:
    for name, text in generate.pages().items():
        assert (ROOT / "docs" / name).read_text() == text, "run `python -m docs.generate`"


def test_each_kind_of_dead_end_is_found() -> None:
    text = "[a](gone.md) [b](README.md#gone) `induct/gone.py` `gone/` scenarios/gone.toml `induct/node.py`"
    dead = ["gone.md#", "README.md#gone", "induct/gone.py", "gone/", "scenarios/gone.toml"]
    assert dead_ends(text, ROOT / "README.md") == dead
