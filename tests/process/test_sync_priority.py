"""A robot of a run must not hold a turn at the machine's one disk while it waits behind the other robots."""

import os

from tests.process.tiny_floor import Command, scenario_in


def test_a_robots_syncs_go_before_its_logic(tmp_path):
    with Command("run", scenario_in(tmp_path, "duration_s = 600"), tmp_path / "out") as command:
        assert command.endpoints
        robot = command.family()["robot-0"]
        niceness = {thread.id: os.getpriority(os.PRIO_PROCESS, thread.id) for thread in robot.threads()}
        logic, own = niceness.pop(robot.pid), os.getpriority(os.PRIO_PROCESS, 0)
        assert list(niceness.values()) == [own] and logic == min(own + 5, 19)
