import pytest

from skerry.client import Destination, SortPlan
from skerry.client.sort_plan import route_fields
from skerry.model.errors import BadInput

CLEAN = "destination,eject,overflow\nLEEDS,eject-3 eject-13,eject-0\nKÖLN 2,eject-4,\n"
MEANT = {
    "LEEDS": Destination("LEEDS", ("eject-3", "eject-13"), "eject-0"),
    "KÖLN 2": Destination("KÖLN 2", ("eject-4",)),
}


@pytest.fixture
def read(tmp_path):
    def read(text):
        (path := tmp_path / "wave.csv").write_bytes(text.encode() if isinstance(text, str) else text)
        return SortPlan(path)

    return read


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        "\ufeff" + CLEAN.replace("\n", "\r\n"),
        CLEAN.replace("\n", "\r").strip(),
        CLEAN.replace(",", ";"),
        CLEAN.replace(",", "\t"),
        "sep=;\r\n" + CLEAN.replace(",", ";"),
        "\n" + CLEAN.replace(",", " , ").replace("\n", "\u00a0 \n\n") + ",,\n,,\n",
        CLEAN.replace("\n", ",,\n"),
        CLEAN.replace("eject-4,", "Eject-4"),
        CLEAN.replace("eject-3 eject-13", "eject-3;eject-13"),
        CLEAN.replace("eject-3 eject-13", "eject-3|eject-13"),
        CLEAN.replace("eject-3 eject-13", ' "eject-3, eject-13"'),
        CLEAN.replace("eject-3 eject-13", '"eject-3\neject-13"'),
        CLEAN.replace("eject-0\n", '"eject-0"  \n'),
        "Note,Overflow chute,Chute 1,Chute 2,Dest.\nx,eject-0,eject-3,eject-13,LEEDS\n,,eject-4,,KÖLN 2\n",
        "dest,chute,overflow,Old chute,\nLEEDS,eject-3 eject-13,eject-0,eject-9,a note\nKÖLN 2,eject-4\n",
        "destination,chute,overflow\nLEEDS,eject-3,eject-0\nKÖLN 2,eject-4\nleeds,eject-13,eject-0\n",
    ],
)
def test_a_file_as_people_save_it_means_what_the_clean_one_does(read, text):
    assert dict(read(text)) == MEANT


@pytest.mark.parametrize(
    ("text", "said"),
    [
        ("", ":1: expected a header"),
        ("LEEDS,eject-3\n", ":1: expected a header"),
        ("destination,eject\n", ": has no destinations"),
        (CLEAN.replace("overflow", "overflw"), ":1: 'overflw': expected 'overflow'"),
        (CLEAN.replace("overflow", "Overflow station"), ":1: 'Overflow station': expected 'overflow'"),
        ("dest,chute,Requires (optional)\nYORK,eject-1,oversize\n", ":1: .* expected 'requires'"),
        ("dest,chute,Required capabilities\nYORK,eject-1,oversize\n", ":1: .* expected 'requires'"),
        ("dest,chute,Capability\nYORK,eject-1,oversize\n", ":1: .* expected 'requires'"),
        ("dest,chute,,\nYORK,eject-1,eject-2,eject-3\n", ":2: 'eject-2' is in a column with no heading"),
        ("dest,chute" + ",x" * 255 + "\nYORK,eject-1\n", ":1: has 257 columns: expected at most 256"),
        (CLEAN + ",eject-1\n", ":4: destination: '': expected text"),
        (CLEAN + "x" * 65 + ",eject-1\n", ":4: destination: .* 1 to 64 bytes"),
        (CLEAN + "a\x1b[2J,eject-1\n", r":4: destination: 'a\\x1b"),
        (CLEAN + "YORK,\n", ":4: eject: '': expected an eject station's name"),
        (CLEAN + "YORK,13\n", ":4: eject: '13': expected .* such as eject-13"),
        (CLEAN + "YORK,eject-1,robot-1\n", ":4: overflow: 'robot-1'"),
        (CLEAN + "YORK,eject-1,eject-2,eject-3\n", ":4: has 4 columns"),
        (CLEAN + "leeds,eject-3,eject-1\n", ":4: overflow: leeds has 2"),
        (CLEAN + "".join(f"YORK,eject-{n}\n" for n in range(9)), ":12: eject: YORK has 9"),
        (CLEAN + 'YORK,"eject-1\n', ":4: unexpected end of data"),
        ("destination,eject,requires\nYORK,eject-1,2m!\n", ":2: '2m!': expected a capability"),
        (CLEAN.encode("utf-16"), ": expected text in UTF-8"),
        (CLEAN.encode("cp1252"), ": expected text in UTF-8"),
    ],
)
def test_a_bad_file_is_refused_with_its_line_and_the_cause(read, text, said):
    with pytest.raises(BadInput, match="wave.csv" + said):
        read(text)


def test_a_destination_is_found_in_any_case_and_a_misspelt_one_is_never_guessed(read):
    fields = {"eject": ("eject-3", "eject-13"), "overflow": "eject-0", "destination": "LEEDS"}
    assert route_fields((), None, " leeds", None, read(CLEAN)) == fields
    with pytest.raises(BadInput, match=r"has no destination 'LEEDZ'.*Did you mean 'LEEDS'"):
        route_fields((), None, "LEEDZ", None, read(CLEAN))


def test_the_chutes_come_from_the_caller_or_the_plan_and_never_from_both(read):
    for eject, destination, plan in [
        ("eject-1", "LEEDS", read(CLEAN)),
        ((), None, read(CLEAN)),
        ((), "X", None),
    ]:
        with pytest.raises(BadInput, match="expected a"):
            route_fields(eject, None, destination, None, plan)


def test_a_plans_requirements_never_displace_the_parcels_own(read):
    plan = read("destination,eject,requires\nCOLD,eject-1,Chilled\nDRY,eject-2,\n")
    assert route_fields((), None, "COLD", "oversize", plan)["requires"] == ("chilled", "oversize")
    assert route_fields((), None, "COLD", None, plan, is_redirect=True) == {
        "eject": "eject-1",
        "destination": "COLD",
        "also_requires": ("chilled",),
    }
    assert "requires" not in route_fields((), None, "DRY", None, plan, is_redirect=True)
