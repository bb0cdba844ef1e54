"""Who chose a parcel's carrier, in stories where that is known. Robot 0 is loaded at 5 s in each."""

import json
from pathlib import Path

import pytest

from skerry.model.node_names import NOBODY, NodeId
from skerry_testbed.checker.metrics.who_chose import Chooser
from skerry_testbed.history.events import Agreed, Handover
from skerry_testbed.report import conclude, record_of
from tests.checker.story import INDUCT, RADIOS, Story

Change = tuple[float, NodeId, NodeId]  # the time, whose view it is, and the claimant

STORIES: list[tuple[Chooser, list[Change]]] = [
    (Chooser.IN_BERTH, [(5, INDUCT, 0)]),
    (Chooser.IN_BERTH, [(4.99, INDUCT, 0), (5.01, 0, 0)]),  # the robot hears of it while it is loaded
    (Chooser.STANDING_BID, [(1.1, INDUCT, 0), (1.2, 0, 0)]),
    (Chooser.STANDING_BID, [(1.1, 1, 1), (1.2, INDUCT, 1), (3, INDUCT, 0), (3.1, 0, 0)]),  # it reorders
    (Chooser.STANDING_BID, [(1.1, 0, 0), (1.2, INDUCT, 1), (1.3, 0, 1), (3, INDUCT, 0), (3.1, 0, 0)]),
    (Chooser.OWN_BID, [(1.1, 0, 0), (1.2, INDUCT, 0)]),
    (Chooser.OWN_BID, [(1.1, INDUCT, 1), (1.2, 0, 1), (3, 0, 0), (3.1, INDUCT, 0)]),  # it outbids robot 1
    (Chooser.OWN_BID, [(1.1, 0, 0), (1.2, INDUCT, 0), (2, 0, NOBODY), (2.1, 0, 0)]),  # it bids again
    (Chooser.OTHER, [(1.1, 1, 1), (1.2, INDUCT, 1), (1.2, 0, 1), (5, INDUCT, 0), (5.1, 0, 0)]),
]


def tell(story: Story, task: str, changes: list[Change]) -> Story:
    for t, node, claimant in changes:
        story.view(t, [node], claimant, task)
    return story.saved(task).add(Handover(task, 0, f"token-{task}", t=5)).view(5.2, RADIOS, NOBODY, task)


@pytest.mark.parametrize(("chooser", "changes"), STORIES)
def test_the_views_of_station_and_carrier_tell_who_chose(chooser: Chooser, changes: list[Change]) -> None:
    assert record_of(tell(Story(), "a", changes).history()).parcel_metrics[0].chosen_by is chooser


@pytest.mark.parametrize(("chooser", "changes"), STORIES)
def test_nor_does_it_matter_how_long_the_carriers_commit_and_the_lift_take(chooser, changes) -> None:
    story = Story()
    for t, node, claimant in changes:
        story.view(t, [node], claimant, "a")
    story.saved("a").add(Agreed("a", 0, INDUCT, t=5.01)).view(5.2, RADIOS, NOBODY, "a")
    story.add(Handover("a", 0, "token", lift_s=3, t=8.5))
    metrics = record_of(story.history()).parcel_metrics[0]
    assert (metrics.chosen_by, metrics.t + metrics.belt_wait_s) == (chooser, pytest.approx(5.5))


def test_every_report_gives_the_shares_of_the_parcels_that_were_picked_up(
    tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    story = Story(queue=16, drained=False).saved("never fetched")
    for number, (_, changes) in enumerate(STORIES):
        tell(story, str(number), changes)
    conclude(story.save(tmp_path))
    shares = json.loads((tmp_path / "report.json").read_text())["who_chose"]
    assert shares == pytest.approx(
        {"in_berth": 2 / 9, "standing_bid": 3 / 9, "own_bid": 3 / 9, "other": 1 / 9}, abs=1e-6
    )
    for shown in (capsys.readouterr().out, (tmp_path / "report.html").read_text()):
        assert "33.3%" in shown.partition("To a standing bid")[2].partition("To a bid")[0]
