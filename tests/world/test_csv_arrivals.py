import pytest

from skerry.model.errors import BadInput
from skerry.model.node_names import name_of
from skerry_testbed.world.load import Load
from tests.world.floors import fleet_setup_of

ROWS = ["E..E", "....", "S..S"]
HEADER = "time,induct,eject,cutoff\n"


def arrivals(tmp_path, text, keys=""):
    path = tmp_path / "day.csv"
    path.write_bytes(text if isinstance(text, bytes) else text.encode())
    fleet_setup = fleet_setup_of(
        ROWS, f'duration_s = 100\nfleet.robots = 1\n[[replay]]\ncsv = "{path}"\n{keys}'
    )
    return [(a.at_s, name_of(a.induct), name_of(a.eject), a.cutoff_s) for a in Load(fleet_setup).arrivals]


def test_rows_are_played_in_time_order_until_the_run_ends(tmp_path):
    text = HEADER + "7.5,induct-1,eject-0,67.5\n\n2,induct-0,eject-1,\n91,induct-0,eject-0,\n"
    assert arrivals(tmp_path, text, "from_s = 10\ncutoff_s = 5") == [
        (12, "induct-0", "eject-1", 5),
        (17.5, "induct-1", "eject-0", 60),
    ]


def test_a_spreadsheet_s_export_with_dates_and_other_columns(tmp_path):
    text = (
        "\ufeffBarcode,Eject,Induct,Time\r\n"
        '"A,1", eject-1 ,induct-0,2030-01-28T07:00:03+01:00\r\n'
        "B,eject-0,induct-1,2030-01-28T06:00:00Z\r\n"
    )
    assert arrivals(tmp_path, text) == [(0, "induct-1", "eject-0", 1800), (3, "induct-0", "eject-1", 1800)]


@pytest.mark.parametrize(
    "text",
    [
        "time,induct,eject,Cut-off\n2.5,induct-0,eject-1,62.5\n",
        "time,induct,eject,cutoff_s\n2.5,induct-0,eject-1,60\n",
        "Time;Induct;Eject;Cut off (s)\n2,5;induct-0;eject-1;60\n;;;\n",
        "\ntime\tinduct\teject\tcutoff\n2.5\tinduct-0\teject-1\t62,5\n  \n",
        "time,induct,eject,cutoff,town\n2.5,induct-0,eject-1,62.5,K\xf6ln\n".encode("cp1252"),
    ],
)
def test_a_file_as_people_save_it_gives_the_clean_file_s_arrivals(tmp_path, text):
    assert arrivals(tmp_path, text) == [(2.5, "induct-0", "eject-1", 60)]


def test_ignored_columns_are_named_if_one_of_them_may_be_the_cutoff(tmp_path, caplog):
    arrivals(tmp_path, "time,induct,eject,due\n1,induct-0,eject-1,60\n")
    assert "each task gets 1800 s. Ignored: due" in caplog.text


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", r"day.csv:1: expected a header that names the column 'time'"),
        ("time,induct\n", r"day.csv:1: expected a header that names the column 'eject'"),
        (HEADER.encode("utf-16"), r"day.csv: expected text in UTF-8, not UTF-16"),
        (
            "time,induct,eject,Shipping cutoff\n",
            r"day.csv:1: 'Shipping cutoff': expected 'cutoff' for a time",
        ),
        ("time,induct,eject,cutof\n", r"day.csv:1: 'cutof': expected 'cutoff' for a time"),
        ("time,induct,eject,cutoff,cutoff_s\n", r"day.csv:1: has 2 columns for the cutoff"),
        ("time,induct,eject,cutoff_s\n1,induct-0,eject-0,2030-01-28T06:00Z\n", r":2: cutoff_s: .* seconds"),
        ("time\tinduct\teject\n1,234\tinduct-0\teject-0\n", r":2: time: '1,234': expected a decimal point"),
        ("time;induct;eject;cutoff_s\n1;induct-0;eject-0;1.800\n", r"'1.800': expected a decimal comma"),
        (HEADER, r"day.csv: has no arrivals"),
        (HEADER + "500,induct-0,eject-0,\n", r"day.csv: the first arrival is at 500 s"),
        (HEADER + "1,induct-0\n", r"day.csv:2: has 2 columns: expected 4"),
        (HEADER + '1,"induct-0,eject-0,\n', r"day.csv:2: unexpected end of data"),
        (HEADER + "noon,induct-0,eject-0,\n", r"day.csv:2: time: 'noon': expected seconds, or a time"),
        (HEADER + "nan,induct-0,eject-0,\n", r"day.csv:2: time: 'nan': expected 0 to"),
        (HEADER + "2030-01-28 06:00,induct-0,eject-0,\n", r"day.csv:2: time: .* with its zone"),
        (HEADER + "1,induct-0,eject-0,\n2030-01-28T06:00Z,induct-0,eject-0,\n", r":3: time: .* first row"),
        (HEADER + "1,eject-0,eject-0,\n", r"day.csv:2: induct: 'eject-0': .* induct-0 to induct-1"),
        (HEADER + "1,induct-0,eject-0,\n500,induct-0,eject-2,\n", r"day.csv:3: eject: 'eject-2'"),
        (HEADER + "9,induct-0,eject-0,8\n", r"day.csv:2: cutoff: '8': expected .* after the row's time"),
    ],
)
def test_a_bad_file_is_refused_with_the_place(tmp_path, text, message):
    with pytest.raises(BadInput, match=message):
        arrivals(tmp_path, text)


def test_a_row_may_have_several_chutes_an_overflow_and_a_requirement(tmp_path):
    (path := tmp_path / "day.csv").write_text(
        "time,induct,eject,Overflow,requires\n"
        "1,induct-0,eject-1 eject-0,,oversize\n2,induct-0,eject-1,eject-0,\n"
    )
    toml = f'duration_s = 100\nfleet.robots = 1\nfleet.oversize_share = 1.0\n[[replay]]\ncsv = "{path}"'
    first, second = Load(fleet_setup_of(ROWS, toml)).arrivals
    assert (list(map(name_of, first.ejects)), first.requires) == (["eject-1", "eject-0"], ("oversize",))
    assert (first.overflow, name_of(second.overflow), second.requires) == (None, "eject-0", ())
