"""A stand with real processes: the person's looks and words cross real HTTP."""

from pathlib import Path

from skerry_testbed.history import events, read_history
from tests.process.tiny_floor import Command, scenario_in

STANDS = """
[stand]
tend_s = [0.5, 1]
fail_share = 0.5
[[burst]]
at_s = 3
tasks = 6
induct_zipf = 10
"""


def test_a_person_clears_a_stand_after_each_failed_pick(tmp_path: Path) -> None:
    with Command("run", scenario_in(tmp_path, "duration_s = 4", STANDS), tmp_path / "out") as run:
        assert run.finish() == 0
    history = read_history(run.out)
    failed, picked = ([one.task for one in history.of(kind)] for kind in (events.Mispick, events.Handover))
    assert failed and picked and len({*failed, *picked}) == 6
    taken_off = [one.task for one in history.of(events.Divert)]
    assert taken_off in (failed, failed[:-1])  # the run may end before the person is back
    assert history.of(events.HeadNamed)
