"""A chute in a one-way aisle, where a carrier that left the berth would have to drive a whole round."""

import pytest
from click.testing import CliRunner

from skerry.cli import skerry
from skerry.floors.floor import map_text
from tests.one_way.rings import ring_rows

SCENARIO = """
duration_s = 400
drain_s = 2500
floor.map = "ring.map"
fleet.robots = 8
stations.swap_s = 1.4

[[burst]]
at_s = 1
tasks = 8

[[fault]]
"""


@pytest.mark.parametrize(
    "fault",
    ["kind = 'pause'\ntarget = 'eject'", "kind = 'wire_cut'\ntarget = 'induct'\ncount = 2"],
    ids=["silent chute", "ledger away"],
)
def test_carriers_wait_at_the_chute_and_none_is_given_up(fault, tmp_path):
    (tmp_path / "ring.map").write_text(map_text(ring_rows("E>E>E" + ">" * 200 + "S", around=600)))
    (tmp_path / "s.toml").write_text(SCENARIO + f"at_s = 300\nfor_s = 150\n{fault}")
    done = CliRunner().invoke(skerry, ["sim", str(tmp_path / "s.toml"), "--out", str(tmp_path / "run")])
    assert done.exit_code == 0, done.output
    assert "8 (100% of those saved)" in done.output
