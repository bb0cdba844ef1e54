"""The order of signals and records is what makes `down` and `up` true."""

import signal

from msgspec.structs import replace

from skerry_testbed.history.events import Down, Up
from skerry_testbed.process.fault_injector import FaultInjector
from skerry_testbed.process.fork_server import ChildStopped, Signal, Spawn
from skerry_testbed.world.active_faults import ActiveFaults
from skerry_testbed.world.physical_events import FaultChange

CRASH = FaultChange(1.0, 0, "crash", (0,), disk="old")
PAUSE = FaultChange(1.0, 1, "pause", (0,))


def rostered() -> tuple[FaultInjector, ActiveFaults, list[object]]:
    health, story = ActiveFaults(), list[object]()
    fault_injector = FaultInjector([0], health, story.append, story.append)
    story.clear()
    return fault_injector, health, story


def test_down_waits_for_the_kernel_and_up_comes_before_the_signal() -> None:
    fault_injector, health, story = rostered()
    health.apply(PAUSE)
    fault_injector.align([0], 1.0)
    assert story == [Signal(0, signal.SIGSTOP)]
    fault_injector.on_stopped(ChildStopped(0, None), 1.5)
    health.apply(replace(PAUSE, on=False))
    fault_injector.align([0], 2.0)
    assert story[1:] == [Down(0, "pause", t=1.5), Up(0, t=2.0), Signal(0, signal.SIGCONT)]


def test_a_crash_that_ends_before_the_process_has_is_still_a_crash() -> None:
    fault_injector, health, story = rostered()
    for change in (CRASH, replace(CRASH, on=False)):
        health.apply(change)
        fault_injector.align([0], 1.0)
    assert fault_injector.on_stopped(ChildStopped(0, -signal.SIGKILL), 1.5)
    assert story[1:] == [Down(0, "crash", "old", t=1.5), Up(0, t=1.5), Spawn(0, "old", 1.5)]


def test_a_death_that_nobody_ordered_is_reported() -> None:
    fault_injector, _, story = rostered()
    assert not fault_injector.on_stopped(ChildStopped(0, 1), 1.0)
    assert story == [Down(0, "crash", t=1.0)]
