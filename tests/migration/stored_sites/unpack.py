"""Unpacks a site that an earlier release has stored."""

import tarfile
from pathlib import Path


def stored_site(version: str, into: Path) -> Path:
    """Returns the site's folder."""
    with tarfile.open(Path(__file__).with_name(f"{version}.tar.xz")) as archive:
        archive.extraction_filter = getattr(tarfile, "data_filter", None)  # Python has it from 3.11.4 on
        archive.extractall(into)
    return into / "site"
