import pytest

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry.model.ports import Label
from skerry_testbed.world.fault_schedule import FaultSchedule
from skerry_testbed.world.load import Load
from skerry_testbed.world.physics import Physics
from tests.world.floors import fleet_setup_of
from tests.world.lifting import pick

ROWS = ["E...E...E.", ".........S"]
ROBOTS = [(9, 0), (0, 0), (4, 0), (5, 1), (2, 1)]
INDUCT = Kind.INDUCT + 0


def run(toml, prepare=lambda physics: None):
    fleet_setup = fleet_setup_of(ROWS, "duration_s = 100\n" + toml, ROBOTS)
    physics, faults, changes = (
        Physics(fleet_setup, lambda fact: None),
        FaultSchedule(fleet_setup, Load(fleet_setup)),
        [],
    )
    prepare(physics)
    while not faults.over:
        for change in faults.due(faults.next_s, physics, lambda robot: robot == 3):
            physics.apply(change)
            changes.append(change)
    return changes, physics


def test_a_fault_repeats_with_new_victims_and_none_starts_after_the_duration():
    changes, _ = run("[[fault]]\nat_s = 10\nevery_s = 20\nfor_s = 25\n[[fault]]\nat_s = 101")
    assert [change.t for change in changes if change.on] == [10, 30, 50, 70, 90]
    assert [change.t for change in changes if not change.on] == [35, 55, 75, 95, 115]
    assert len({change.nodes for change in changes}) > 1
    assert len(run("[[fault]]\nat_s = 10\nevery_s = 20\nuntil_s = 45")[0]) == 2


def test_a_node_that_is_down_is_not_drawn_and_the_shortfall_is_told():
    (first, second), _ = run("[[fault]]\ncount = 3\n[[fault]]\nkind = 'pause'\ncount = 3")
    assert sorted(first.nodes + second.nodes) == [0, 1, 2, 3, 4]
    assert (first.short, second.short, second.endless) == (0, 1, True)


@pytest.mark.parametrize(("when", "victims"), [("claiming", [3]), ("carrying", [1]), ("docked", [2])])
def test_when(when, victims):
    def load_two(physics):
        for robot, induct, at_s in ((1, INDUCT, 0.0), (2, INDUCT + 1, 59.0)):
            physics.admit(Label("A", induct, Kind.EJECT), at_s)
            assert pick(physics, induct, "A", robot, at_s)

    (change,), _ = run(f"[[fault]]\ncount = 5\nwhen = '{when}'", load_two)
    assert sorted(change.nodes) == victims


def test_busiest_is_the_busiest_that_runs():
    fault = "[[fault]]\ntarget = 'induct'\nwhen = 'busiest'\n"
    changes, physics = run("[[load]]\ninduct_zipf = 1\n" + fault * 2)
    assert [change.nodes[0] for change in changes] == Load(physics.fleet_setup).busiest(Kind.INDUCT, 60)[:2]


def test_a_split_takes_the_westmost_robots_and_the_stations_west_of_the_last():
    (change,), _ = run("[[fault]]\nkind = 'split'\ncount = 4")
    assert change.nodes == (1, 2, 3, 4, INDUCT, INDUCT + 1)


def test_clock_jumps_add_up_and_jump_back():
    jump = "[[fault]]\nkind = 'clock_jump'\ncount = 5\n"
    _, physics = run(f"{jump}by_s = -60\n{jump}by_s = 7\n{jump}by_s = 1000\nfor_s = 1")
    assert (physics.active_faults.jump_s(0), physics.active_faults.jump_s(INDUCT)) == (-53, 0)


@pytest.mark.parametrize(
    ("keys", "nodes"),
    [
        ("nodes = ['robot-3', 'induct-1', 'eject-0', 'robot-3']", (3, INDUCT + 1, Kind.EJECT)),
        ("area = [2, 0, 5, 1]", (2, 3, 4)),
        ("area = [0, 1, 99, 99]\nkind = 'split'", (3, 4)),
        ("area = [4, 0, 8, 0]\ntarget = 'induct'", (INDUCT + 1, INDUCT + 2)),
        ("area = [6, 0, 8, 1]", ()),
    ],
)
def test_a_fault_hits_the_nodes_that_it_names_or_those_in_its_area(keys, nodes):
    (change,), _ = run(f"[[fault]]\n{keys}")
    assert (change.nodes, change.short) == (nodes, 0)


def test_a_named_node_that_is_down_already_is_not_hit_again():
    changes, _ = run("[[fault]]\nnodes = ['robot-1']\n[[fault]]\nnodes = ['robot-1', 'robot-2']\nat_s = 70")
    assert [(change.nodes, change.short) for change in changes] == [((1,), 0), ((2,), 1)]


def test_a_name_that_the_run_lacks_is_refused_before_it_starts():
    with pytest.raises(BadInput, match="there is no robot-5: expected at most robot-4"):
        fleet_setup_of(ROWS, "[[fault]]\nnodes = ['robot-5']", ROBOTS)
