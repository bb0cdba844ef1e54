"""Every kind of file gives the clean file's result, however an editor or a spreadsheet has saved it."""

import re
from itertools import count

import pytest

from skerry.admin.locations import Location
from skerry.admin.new_site import add_node, write_site
from skerry.admin.site_edits import set_chute_closed
from skerry.admin.site_folder import SiteFolder
from skerry.client import Client, SortPlan
from skerry.floors.floor import map_text, parse_floor, read_floor
from skerry.floors.lif import LifFile, LifOptions
from skerry.model.errors import BadInput
from skerry.runtime.config_files import read_keys, read_secret
from skerry.site_plan import describe
from skerry_testbed.world.csv_arrivals import read_arrivals
from skerry_testbed.world.scenario import ReplaySpec, read_scenario
from tests.lif.layouts import triangle
from tests.runtime.bench import MAP

HABITS = {
    "a byte-order mark": lambda text: "\ufeff" + text,
    "CRLF": lambda text: text.replace("\n", "\r\n"),
    "CRLF converted twice": lambda text: text.replace("\n", "\r\r\n"),
    "trailing spaces": lambda text: text.replace("\n", "  \n"),
    "trailing tabs": lambda text: text.replace("\n", "\t\t\t\t\n"),
    "empty lines": lambda text: "\n" + text.replace("\n", "\n \n"),
    "no last newline": str.rstrip,
}
TABLE_HABITS = {
    "semicolons": lambda text: text.replace(",", ";"),
    "tabs": lambda text: text.replace(",", "\t"),
    "empty rows": lambda text: ",,,\n" + text + ",,,\n",
    "a delimiter after the header": lambda text: text.replace("\n", ",\n", 1),
    "a delimiter after a row": lambda text: text[:-1] + ",\n",
    "capitals": lambda text: text.replace("eject", "Eject"),
    "commas in a heading": lambda text: text.replace(",", ";").replace("note", '"note, a, b, c, d, e"'),
}


def arrivals(path):
    return read_arrivals(ReplaySpec(csv=str(path)), read_floor(MAP), 100)


FILES = {
    "map": (map_text(["E.@", "..S"]), lambda path: read_floor(path).rows()),
    "scenario": ('name = "a"\n[fleet]\nrobots = 3\n', read_scenario),
    "LIF": (triangle().text(), lambda path: LifFile(path, LifOptions()).tracks),
    "keys": (f"{'ab' * 32}\n{'cd' * 32}\n", read_keys),
    "password": ("sesame\n", read_secret),
    "arrivals": ("time,induct,eject,cutoff,note\n1,induct-0,eject-0,60,x\n", arrivals),
    "sort plan": ("destination,eject,note\nYORK,eject-1,x\n", lambda path: dict(SortPlan(path))),
}


@pytest.mark.parametrize(
    ("kind", "habit"),
    [(kind, habit) for kind in FILES for habit in HABITS]
    + [(kind, habit) for kind in ("arrivals", "sort plan") for habit in TABLE_HABITS],
)
def test_a_habit_changes_nothing(tmp_path, kind, habit):
    (text, read), path = FILES[kind], tmp_path / "file"
    path.write_text(text)
    clean = read(path)
    path.write_bytes((HABITS | TABLE_HABITS)[habit](text).encode())
    assert read(path) == clean


@pytest.mark.parametrize("habit", HABITS)
def test_a_site_can_be_changed_again_and_again_after_its_files_were_saved_so(tmp_path, habit):
    write_site(MAP, tmp_path, 1, 0, 0, [Location("127.0.0.1")], count(7400))
    folder = SiteFolder(tmp_path)
    for edit, change in (
        (lambda: add_node(folder, "mirror", None, "127.0.0.2"), "add mirror-0"),
        (lambda: set_chute_closed(folder, "eject-0", True), "close eject-0"),
    ):
        for path in (folder.draft_file, folder.endpoints_file):
            path.write_bytes(HABITS[habit](path.read_text("utf-8-sig")).encode())
        Client(tmp_path).close()
        edit()
        old = folder.plan()
        folder.save(folder.sign(folder.next_plan([old]), old.site))
        assert describe(old.plan, folder.next_plan([folder.plan()])) == [change]


@pytest.mark.parametrize(
    ("encoding", "named"), [("cp1252", r"'K\xd6' is in Windows-1252"), ("utf-16", "UTF-16")]
)
def test_another_encoding_is_named(tmp_path, encoding, named):
    (tmp_path / "a.csv").write_bytes("destination,eject\nKÖLN,eject-1\n".encode(encoding))
    with pytest.raises(BadInput, match=re.escape(named)):
        SortPlan(tmp_path / "a.csv")


def test_a_sort_plan_leaves_no_chute_out_in_silence(tmp_path):
    (path := tmp_path / "a.csv").write_text(
        "Destination,Chute A,Chute (B),Notes\nYORK,eject-1,eject-2,eject-9\n"
    )
    assert SortPlan(path)["YORK"].ejects == ("eject-1", "eject-2")
    for heading in ("Chtue 2", "Spare"):
        path.write_text(f"Destination,Chute,{heading}\nHULL,eject-3,\nYORK,eject-1,eject-2\n")
        with pytest.raises(BadInput, match=f"a.csv:3: 'eject-2' is in the unknown column '{heading}'"):
            SortPlan(path)


def test_a_movingai_map_with_swamp_is_told_that_s_means_a_chute_here():
    with pytest.raises(BadInput, match="S for swamp"):
        parse_floor(map_text(["G.TS", "W.O@"]))
