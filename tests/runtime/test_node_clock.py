"""The clock that a deployed node runs on."""

import inspect
import time

import pytest

from skerry.runtime.eject_process import run_eject
from skerry.runtime.induct_process import InductProcess
from skerry.runtime.robot_process import run_robot


@pytest.mark.skipif(not hasattr(time, "CLOCK_BOOTTIME"), reason="only Linux has two monotonic clocks")
@pytest.mark.parametrize("process", [run_robot, run_eject, InductProcess])
def test_a_nodes_clock_counts_the_time_for_which_its_computer_was_suspended(process, monkeypatch):
    clock, read = inspect.signature(process).parameters["clock"].default, time.clock_gettime
    before = clock()
    monkeypatch.setattr(time, "clock_gettime", lambda kind: read(kind) + 3600 * (kind == time.CLOCK_BOOTTIME))
    assert clock() >= before + 3600
