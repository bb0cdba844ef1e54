from pathlib import Path

import pytest

from skerry.model.node_names import NOBODY
from skerry_testbed.checker.evidence import views_by_task
from skerry_testbed.history import read_history
from skerry_testbed.history.packed_views import pack_folder
from skerry_testbed.report import record_of
from tests.checker.story import RADIOS, Story


def test_packed_views_judged_in_several_processes_give_the_same_record(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(views_by_task, "_BATCH_ROWS", 16)
    story = Story(queue=99)
    for number in range(12):
        # Every third task is disputed for 7 s.
        task, t = f"task-{number}", 8.0 * number
        story.saved(task, t).view(t + 0.25, RADIOS, 0, task).view(t + 8, RADIOS, NOBODY, task)
        if number % 3 == 0:
            story.view(t + 1, [2], 2, task)
    expected = record_of(read_history(story.save(tmp_path)))
    assert [finding.broken for finding in expected.judgement.findings[2:4]] == [4, 4]

    pack_folder(tmp_path / "history")
    found = record_of(read_history(tmp_path), workers=3)
    assert [(f.judged, f.broken) for f in found.judgement.findings] == [
        (f.judged, f.broken) for f in expected.judgement.findings
    ]
    assert [(v.task, v.clause) for v in found.judgement.violations] == [
        (v.task, v.clause) for v in expected.judgement.violations
    ]
    assert [metrics.allocation_s for metrics in found.parcel_metrics] == pytest.approx(
        [metrics.allocation_s for metrics in expected.parcel_metrics], abs=1e-5
    )
