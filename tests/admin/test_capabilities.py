"""Operators give robots their capabilities, and a site its kind of belt."""

import pytest
from click.testing import CliRunner

from skerry.admin.site_edits import write_draft
from skerry.admin.site_folder import SiteFolder
from skerry.cli import skerry
from skerry.induct.saving.validation import fault_in_route
from skerry.model.capabilities import check_capability, with_bits
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry.model.tasks import Redirect
from skerry.site_plan import describe
from tests.runtime.bench import MAP


def run(*arguments):
    assert CliRunner().invoke(skerry, list(map(str, arguments)), catch_exceptions=False).exit_code == 0


def test_a_capability_keeps_its_bit_through_changes_of_the_plan(tmp_path):
    run("init", MAP, "--out", tmp_path, "--belt=fifo", "--capability=oversize=0-1", "--capability=heavy=1")
    folder = SiteFolder(tmp_path)
    first = folder.plan()
    assert first.plan.settings.equipment.is_fifo
    assert [first.plan.capabilities().of(robot) for robot in range(3)] == [0b10, 0b11, 0]
    write_draft(folder, first)
    assert describe(first.plan, folder.next_plan([first])) == []

    run("plan", "capability", "heavy", "robot-1", "--undo", "--site", tmp_path)
    run("plan", "capability", "chilled", "robot-2", "--site", tmp_path)
    second = folder.next_plan([first])
    said = ["set robot-1's capabilities to oversize", "set robot-2's capabilities to chilled"]
    assert describe(first.plan, second) == said
    assert [second.capabilities().of(robot) for robot in range(3)] == [0b10, 0b10, 0b100]


def test_a_bit_gets_a_second_name_only_once_all_eight_have_had_one():
    assert with_bits("abcdefgh", "abdefghz") == tuple("abzdefgh")


@pytest.mark.parametrize(
    ("options", "said"),
    [
        (["oversize"], "such as oversize=0-4"),
        (["oversize=1-3"], "robots from 0 to 2"),
        (["oversize=2-1"], "the lower first"),
        (["Over size=1"], "expected a capability's name"),
        ([f"{name}=0" for name in "abcdefghi"], "at most 8 names"),
    ],
)
def test_init_refuses_a_bad_capability_before_it_writes_anything(tmp_path, options, said):
    with pytest.raises(BadInput, match=said):
        run("init", MAP, "--out", tmp_path, *(f"--capability={option}" for option in options))
    assert not any(tmp_path.iterdir())


def test_a_task_can_require_the_longest_name_that_a_robot_can_be_given():
    """Bug 4079."""
    name = check_capability("hazardous-material-2")
    assert fault_in_route(Redirect((Kind.EJECT,), requires=(name,))) is None
    with pytest.raises(BadInput):
        check_capability(name + "x")
