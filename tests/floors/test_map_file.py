"""Maps as people save them, and maps that can't be used."""

import pytest

from skerry.floors.floor import map_text, parse_floor, read_floor
from skerry.model.errors import BadInput

ROWS = ["E>.S", "P@@.", "..<."]
TEXT = map_text(ROWS)


@pytest.mark.parametrize(
    "data",
    [
        TEXT.encode("utf-8-sig"),
        TEXT.replace("\n", "\r\n").encode(),
        TEXT.replace("\n", "\r").encode(),
        TEXT.replace("\n", " \t\n").encode(),
        f"\n\n{TEXT}\n \n".encode(),
        TEXT.rstrip().encode(),
        TEXT.replace(".", "G").replace("@@", "OW").encode(),
        TEXT.replace("@", "T").encode(),
    ],
)
def test_it_gives_the_clean_files_floor(data, tmp_path):
    (tmp_path / "m.map").write_bytes(data)
    assert read_floor(tmp_path / "m.map").rows() == ROWS


@pytest.mark.parametrize(
    ("data", "message"),
    [
        (TEXT.replace(">", "→").encode(), r"m.map:5:2: '→': expected one of \. @ E S C P \^ < > v"),
        (TEXT.replace(">", "»").encode("cp1252"), "m.map:5:2: .*expected one of"),
        (TEXT.replace("P@", " P@").encode(), "m.map:6:1: ' ': expected one of"),
        (TEXT.replace("P@", "P").encode(), "m.map:6: has 3 cells, expected 4"),
        ("\n".join(ROWS).encode(), "m.map:1: expected the lines 'type'"),
        (TEXT.encode("utf-16"), "m.map: expected text in UTF-8, not UTF-16"),
        (b"", "m.map:1: expected the lines 'type'"),
    ],
)
def test_or_a_message_that_names_the_cause(data, message, tmp_path):
    (tmp_path / "m.map").write_bytes(data)
    with pytest.raises(BadInput, match=message):
        read_floor(tmp_path / "m.map")


def test_tiles_keep_their_arrows_and_parking_cells():
    floor = parse_floor(TEXT, tile=(2, 1))
    assert floor.rows() == [row * 2 for row in ROWS]
    assert list(map(floor.xy, floor.parking)) == [(0, 1), (4, 1)]
    assert floor.ground_rows()[0] == ".>...>.."


@pytest.mark.parametrize(
    ("row", "message"),
    [
        ("E.>S", "eject-0 at x=3, y=0 can't be left: no way leads to induct-0"),
        ("E.<S", "eject-0 at x=3, y=0 can't be reached from induct-0"),
        ("ES>C", "charger-0 at x=3, y=0 can't be left"),
        ("ES@C", "charger-0 at x=3, y=0 can't be reached"),
        ("E>ESS", "induct-0 at x=0, y=0 can't be reached from induct-1"),
        ("E<ESS", "induct-0 at x=0, y=0 can't be left: no way leads to induct-1"),
    ],
)
def test_a_place_that_cannot_be_reached_or_left_is_named(row, message):
    with pytest.raises(BadInput, match=message):
        parse_floor(map_text([row]))


@pytest.mark.parametrize(
    ("text", "said"),
    [
        (map_text(["E" + "." * 66_000 + "S"]), "a way of 65,535 cells or more"),
        ("type octile\nheight 5000\nwidth 5000\nmap\n", "expected at most 4,000,000"),
    ],
    ids=["long", "large"],
)
def test_a_map_that_is_too_large_is_refused(text, said):
    """Bug 4083."""
    with pytest.raises(BadInput, match=said):
        parse_floor(text)
