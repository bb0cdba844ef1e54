"""What a station leaves undone: turns that nothing needs, and alarms about chutes that it has yet to ask."""

from collections import Counter

from skerry.induct import InductNode
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.test_slow_replica import SlowDiskSite


def longest_silence_s(site, seconds):
    monitor, longest_s = site.nodes[HOME]._own.overdue_tracker.eject_monitor, 0.0
    for _ in range(seconds):
        site.load(1)
        longest_s = max(longest_s, monitor.silent_s(EJECT))
    return longest_s


def test_a_station_does_not_take_its_own_slow_disk_for_the_silence_of_a_chute():
    """Bug 2680."""
    site = SlowDiskSite(slow=(HOME,))
    site.load(1)
    site.sync_s = 2.4
    assert longest_silence_s(site, 30) == 0


def test_a_station_with_a_slow_disk_still_notices_a_dead_chute():
    site = SlowDiskSite(slow=(HOME,))
    site.load(1)
    site.sync_s = 0.5
    site.crash(EJECT)
    assert longest_silence_s(site, 30) >= 12


def test_a_mirror_takes_rows_without_a_turn(monkeypatch):
    site, turn, turns = FakeSite(6, robots=0, queue=100), InductNode._turn, Counter()
    site.run(6)

    def counted(node, now):
        turns[node] += 1
        turn(node, now)

    monkeypatch.setattr(InductNode, "_turn", counted)
    for number in range(40):
        assert site.submit(str(number)) is StatusCode.SAVED
    site.run(0.1)
    mirror = site.nodes[HOME + 1]
    assert sum(not row.is_page for row in mirror._held[HOME].ledger.committed.values()) == 40
    assert turns[mirror] < 10
