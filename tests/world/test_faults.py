import pytest

from skerry.hub.names import Kind
from skerry.hub.ports import Label
from skerry.world.faults import Faults
from skerry.world.load import Load
from skerry.world.physics import Physics
from tests.world.floors import cast_of

ROWS = ["E...E...E.", ".........S"]
ROBOTS = [(9, 0), (0, 0), (4, 0), (5, 1), (2, 1)]
INDUCT = Kind.INDUCT + 0


def run(toml, prepare=lambda physics: None):
    cast = cast_of(ROWS, "duration_s = 100\n" + toml, ROBOTS)
    physics, faults, hits = Physics(cast, lambda fact: None), Faults(cast, Load(cast)), []
    prepare(physics)
    while not faults.over:
        for hit in faults.due(faults.next_s, physics, lambda robot: robot == 3):
            physics.apply(hit)
            hits.append(hit)
    return hits, physics


def test_a_fault_repeats_with_new_victims_and_none_starts_after_the_duration():
    hits, _ = run("[[fault]]\nat_s = 10\nevery_s = 20\nfor_s = 25\n[[fault]]\nat_s = 101")
    assert [hit.t for hit in hits if hit.on] == [10, 30, 50, 70, 90]
    assert [hit.t for hit in hits if not hit.on] == [35, 55, 75, 95, 115]
    assert len({hit.nodes for hit in hits}) > 1
    assert len(run("[[fault]]\nat_s = 10\nevery_s = 20\nuntil_s = 45")[0]) == 2


def test_a_node_that_is_down_is_not_drawn_and_the_shortfall_is_told():
    (first, second), _ = run("[[fault]]\ncount = 3\n[[fault]]\nkind = 'pause'\ncount = 3")
    assert sorted(first.nodes + second.nodes) == [0, 1, 2, 3, 4]
    assert (first.short, second.short, second.endless) == (0, 1, True)


@pytest.mark.parametrize(("when", "victims"), [("claiming", [3]), ("carrying", [1, 2]), ("docked", [2])])
def test_when(when, victims):
    def load_two(physics):
        for robot, induct, at_s in ((1, INDUCT, 0.0), (2, INDUCT + 1, 59.0)):
            physics.admit(Label("A", induct, Kind.EJECT), at_s)
            assert physics.hand_over(induct, "A", robot, "t", at_s)

    (hit,), _ = run(f"[[fault]]\ncount = 5\nwhen = '{when}'", load_two)
    assert sorted(hit.nodes) == victims


def test_busiest_is_the_busiest_that_runs():
    fault = "[[fault]]\ntarget = 'induct'\nwhen = 'busiest'\n"
    hits, physics = run("[[load]]\ninduct_zipf = 1\n" + fault * 2)
    assert [hit.nodes[0] for hit in hits] == Load(physics.cast).busiest(Kind.INDUCT, 60)[:2]


def test_a_split_takes_the_westmost_robots_and_the_stations_west_of_the_last():
    (hit,), _ = run("[[fault]]\nkind = 'split'\ncount = 4")
    assert hit.nodes == (1, 2, 3, 4, INDUCT, INDUCT + 1)


def test_clock_jumps_add_up_and_jump_back():
    jump = "[[fault]]\nkind = 'clock_jump'\ncount = 5\n"
    _, physics = run(f"{jump}by_s = -60\n{jump}by_s = 7\n{jump}by_s = 1000\nfor_s = 1")
    assert (physics.health.jump_s(0), physics.health.jump_s(INDUCT)) == (-53, 0)
