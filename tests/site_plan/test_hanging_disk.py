"""An induct station goes on bidding while its disk hangs, so its logic must make no commit itself."""

import pytest

from skerry_testbed.sim.disk import MemoryDisk, SimSyncs
from tests.known_issues import expect, known_issue
from tests.site_plan.test_on_virtual_time import EJECT, HOME, Site


@pytest.mark.parametrize(
    "gets_a_plan", [False, pytest.param(True, marks=known_issue(2320, "the logic stores a new plan itself"))]
)
def test_a_running_station_leaves_every_commit_to_its_thread(monkeypatch, gets_a_plan):
    offload, commit, in_thread, commits = SimSyncs.offload, MemoryDisk.commit, [], []

    def noting_offload(syncs, wait_s, work, done):
        def noted_work():
            in_thread.append(True)
            fault = work()
            in_thread.pop()
            return fault

        offload(syncs, wait_s, noted_work, done)

    def noting_commit(disk, changes):
        commits.append((disk, bool(in_thread)))
        commit(disk, changes)

    monkeypatch.setattr(SimSyncs, "offload", noting_offload)
    monkeypatch.setattr(MemoryDisk, "commit", noting_commit)
    site = Site("EEE..S.S")
    commits.clear()
    if gets_a_plan:
        site.apply()
    site.submit("P", EJECT)
    by_thread = [is_away for disk, is_away in commits if disk is site.simulation.fleet.disks[HOME]]
    assert any(by_thread)
    expect(all(by_thread), by_thread)
