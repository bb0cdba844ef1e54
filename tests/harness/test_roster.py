"""The order of signals and records is what makes `down` and `up` true."""

import signal

from msgspec.structs import replace

from skerry.harness.nursery import Birth, Signal, Stilled
from skerry.harness.roster import Roster
from skerry.history.events import Down, Up
from skerry.world.facts import Hit
from skerry.world.health import Health

CRASH = Hit(1.0, 0, "crash", (0,), disk="old")
PAUSE = Hit(1.0, 1, "pause", (0,))


def rostered() -> tuple[Roster, Health, list[object]]:
    health, story = Health(), list[object]()
    roster = Roster([0], health, story.append, story.append)
    story.clear()
    return roster, health, story


def test_down_waits_for_the_kernel_and_up_comes_before_the_signal() -> None:
    roster, health, story = rostered()
    health.apply(PAUSE)
    roster.align([0], 1.0)
    assert story == [Signal(0, signal.SIGSTOP)]
    roster.on_stilled(Stilled(0, None), 1.5)
    health.apply(replace(PAUSE, on=False))
    roster.align([0], 2.0)
    assert story[1:] == [Down(0, "pause", t=1.5), Up(0, t=2.0), Signal(0, signal.SIGCONT)]


def test_a_crash_that_ends_before_the_process_has_is_still_a_crash() -> None:
    roster, health, story = rostered()
    for hit in (CRASH, replace(CRASH, on=False)):
        health.apply(hit)
        roster.align([0], 1.0)
    assert roster.on_stilled(Stilled(0, -signal.SIGKILL), 1.5)
    assert story[1:] == [Down(0, "crash", "old", t=1.5), Up(0, t=1.5), Birth(0, "old", 1.5)]


def test_a_death_that_nobody_ordered_is_reported() -> None:
    roster, _, story = rostered()
    assert not roster.on_stilled(Stilled(0, 1), 1.0)
    assert story == [Down(0, "crash", t=1.0)]
