"""A station that runs out of epochs has the fleet start its auction afresh, and once must be enough."""

import pytest

from skerry.auction.consensus.claim import LAST_COUNT
from tests.auction.rig import INDUCT
from tests.auction.test_radio_abuse import set_epoch
from tests.auction.test_stories import hall

STEP_S = 0.02


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("dock_steps", [None, 0, 1, 3, 25])
def test_the_auction_starts_afresh_only_once(dock_steps, seed):
    """Bug 4121. What is written on the dock link is read `dock_steps` later, or no robot is at the dock."""
    rig = hall(10, 50, halted=False, seed=seed)
    station, robot = rig.members[INDUCT], rig.members[0]
    set_epoch(rig, LAST_COUNT - 50)
    fresh_starts, before_s = [], 0.0
    on_the_link = {station: [], robot: []}
    while rig.now < 60:
        rig.run(STEP_S)
        for writer, reader in [] if dock_steps is None else [(station, robot), (robot, station)]:
            on_the_link[writer].append(writer.participant.dock_sync(writer.now))
            if len(on_the_link[writer]) > dock_steps:
                reader.participant.on_dock_sync(on_the_link[writer].pop(0), reader.now)
        logical_s = station.participant._gossip.clock.at(station.now)
        if logical_s < before_s:
            fresh_starts.append(round(rig.now))
        before_s = logical_s
    assert len(fresh_starts) == 1
