"""Every file that a person saves is refused quickly, and in the same words, if it is no UTF-8 text."""

import pytest

from skerry.floors.floor import read_floor
from skerry.model.errors import BadInput
from skerry.runtime.config_files import EjectFile, read_file
from skerry_testbed.world.scenario import read_scenario

READERS = pytest.mark.parametrize(
    "read",
    [read_floor, read_scenario, lambda path: read_file(path, EjectFile)],
    ids=["map", "scenario", "node"],
)


@READERS
@pytest.mark.parametrize("encoding", ["utf-16", "utf-16-le", "utf-32"])
def test_another_encoding_is_named(read, encoding, tmp_path):
    (path := tmp_path / "saved").write_text("name = 'a'\n", encoding)
    with pytest.raises(BadInput, match="saved: expected text in UTF-8, not UTF-16"):
        read(path)


@READERS
def test_a_file_that_is_far_too_large_is_not_parsed(read, tmp_path):
    (path := tmp_path / "saved").write_bytes(b"#" * 33_000_000)
    with pytest.raises(BadInput, match="saved: is too large: expected at most 32 MB"):
        read(path)
