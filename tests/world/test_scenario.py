import re
from pathlib import Path

import msgspec
import pytest

from skerry.model.errors import BadInput
from skerry.model.scanner import Scanner
from skerry_testbed.world.scenario import (
    BatterySpec,
    BurstSpec,
    FaultSpec,
    LoadSpec,
    Scenario,
    TrafficSpec,
    parse_scenario,
    read_scenario,
)

SCENARIOS = Path(__file__).parents[2] / "scenarios"


def test_the_defaults_are_those_that_the_format_shows():
    example = re.search(r"```toml\n(.*?)```", (SCENARIOS / "FORMAT.md").read_text(), re.S)[1]
    defaults = Scenario(
        battery=BatterySpec(),
        traffic=TrafficSpec(),
        scanner=Scanner(),
        load=(LoadSpec(to_s=900),),
        burst=(BurstSpec(),),
        fault=(FaultSpec(for_s=30),),
    )
    assert parse_scenario(example) == defaults


@pytest.mark.parametrize("path", sorted(SCENARIOS.glob("*.toml")), ids=lambda path: path.stem)
def test_shipped_scenarios_load_and_can_be_sent_to_another_process(path):
    scenario = read_scenario(path, seed=7)
    assert scenario.seed == 7
    assert Path(scenario.floor.map).is_file()
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(scenario), type=Scenario) == scenario


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("speed = 1", "speed: unknown key: expected one of name, seed,"),
        ("[radio]\nlos = 1", "radio.los: unknown key: expected one of range_m,"),
        ("[radio]\nloss = 1.5", "radio.loss: expected float <= 1.0"),
        ("stand.tend_s = [9, 1]", "stand.tend_s: expected [soonest, latest]"),
        ("stand = {fail_share = 1, miss_share = 1}", "stand: expected at most 1"),
        ("duration_s = nan", "duration_s: expected float > 0"),
        ("duration_s = inf", "duration_s: expected float <="),
        ("[fleet]\nrobots = 'many'", "fleet.robots: expected int, got str"),
        ("[fleet]\nspeed_m_s = [2, 1]", "fleet.speed_m_s: expected [slowest, fastest]"),
        ("[fleet]\nspeed_m_s = [1]", "fleet.speed_m_s: expected array of length 2"),
        ("warmup_s = 901", "warmup_s: expected at most duration_s (900)"),
        ("[[load]]\n[[load]]\nfrom_s = 9\nto_s = 8", "load[1].to_s: expected at least from_s (9)"),
        ("[[fault]]\nkind = 'fire'", "fault[0].kind: expected one of blocked, clock_jump, crash,"),
        ("[[fault]]\nwhen = 'busiest'", "fault[0].when: expected one of any, claiming,"),
        ("[[fault]]\nkind = 'mute'\ntarget = 'eject'", "fault[0].target: expected robot or induct"),
        ("[[fault]]\nkind = 'pause'\ndisk = 'old'", "fault[0].disk: expected only with a crash"),
        ("[[fault]]\nkind = 'clock_jump'", "fault[0].by_s: expected seconds"),
        ("[traffic]\n[stations]\nswap_s = 1", "stations.swap_s: expected 0 with [traffic]"),
        ("[traffic]\nsense = 1", "traffic.sense: unknown key: expected one of sense_s,"),
        ("[traffic]\nsense_s = 1e-30", "traffic.sense_s: expected 0, or at least 0.001"),
        ("[traffic]\nsight_m = 500", "traffic.sight_m: expected at most 20 cells (20 m)"),
        ("[[fault]]\nnodes = ['robot7']", "fault[0].nodes: expected names such as robot-0 or induct-0 or"),
        (
            "[[fault]]\nkind = 'mute'\nnodes = ['eject-1']",
            "fault[0].nodes: expected names such as robot-0 or",
        ),
        ("[[fault]]\nnodes = ['robot-1']\ncount = 2", "fault[0].nodes: expected neither count nor when"),
        (
            "[[fault]]\nnodes = ['robot-1']\narea = [0, 0, 1, 1]",
            "fault[0].area: expected either nodes or area",
        ),
        ("[[fault]]\narea = [0, 0, 1]", "fault[0].area: expected [x0, y0, x1, y1]"),
        ("[[fault]]\narea = [2, 0, 1, 1]", "fault[0].area: expected [x0, y0, x1, y1]"),
        ("[[fault]]\nkind = 'freeze'\narea = [0, 0, 1, 1]", "fault[0].area: expected none for a freeze"),
        ("name = ", "expected TOML"),
    ],
)
def test_an_error_names_the_file_the_key_and_what_was_expected(text, complaint):
    with pytest.raises(BadInput, match=re.escape(f"mine.toml: {complaint}")):
        parse_scenario(text, "mine.toml")


def test_a_missing_file_is_bad_input(tmp_path):
    with pytest.raises(BadInput, match=r"gone\.toml: can't read"):
        read_scenario(tmp_path / "gone.toml")


def test_a_scenario_may_begin_with_a_byte_order_mark(tmp_path):
    (path := tmp_path / "saved.toml").write_text('name = "saved"\r\n', encoding="utf-8-sig")
    assert read_scenario(path).name == "saved"
