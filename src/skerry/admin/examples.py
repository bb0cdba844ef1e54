"""The example maps and inventory, the systemd units and the monitoring files that come with Skerry."""

from pathlib import Path

EXAMPLES = Path(__file__).parents[1] / "examples"
"""In a checkout, most of its files are links into `scenarios/` and `deploy/`."""


def or_example(path: Path) -> Path:
    """A file of the user's comes first, and then the example of that name."""
    is_example = not path.exists() and path.parent == Path() and (EXAMPLES / path).is_file()
    return EXAMPLES / path if is_example else path
