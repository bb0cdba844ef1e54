"""A station that runs out of epochs has the fleet start its auction afresh, and once must be enough."""

import pytest

from skerry.auction.consensus.claim import LAST_COUNT
from tests.auction.rig import INDUCT
from tests.auction.test_radio_abuse import set_epoch
from tests.auction.test_stories import hall
from tests.known_issues import expect, known_issue

STEP_S = 0.02


@pytest.mark.parametrize(
    "is_docked", [False, pytest.param(True, marks=known_issue(4121, "a dock sync brings the old epoch back"))]
)
def test_the_auction_starts_afresh_only_once(is_docked):
    rig = hall(10, 50, halted=False)
    station, robot = rig.members[INDUCT], rig.members[0]
    set_epoch(rig, LAST_COUNT - 50)
    fresh_starts, before_s = [], 0.0
    while rig.now < 60:
        rig.run(STEP_S)
        if is_docked:
            robot.participant.on_dock_sync(station.participant.dock_sync(station.now), robot.now)
            station.participant.on_dock_sync(robot.participant.dock_sync(robot.now), station.now)
        logical_s = station.participant._gossip.clock.at(station.now)
        if logical_s < before_s:
            fresh_starts.append(round(rig.now))
        before_s = logical_s
    assert fresh_starts
    expect(len(fresh_starts) == 1, fresh_starts)
