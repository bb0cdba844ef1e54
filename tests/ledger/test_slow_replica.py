"""Bug 536: a station whose disk is slow served, but was long in getting back into its ledgers."""

from collections import Counter
from functools import partial

import pytest

from skerry.model.node_names import NodeId
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.model.write_behind import GatedLink, WriteBehindDisk
from skerry.net.authenticated_channel import Channel
from skerry.net.wire.replication import Replicate
from tests.induct.fake_site import EJECT, HOME, FakeSite

SLOW = HOME + 5
SYNCS_A_COMMIT = 2  # at most: the database and its count file


class SlowDiskSite(FakeSite):
    """Its stations write behind, as on a site. The commits of those that are `slow` take time."""

    def __init__(self, slow=(SLOW,), inducts=6) -> None:
        self.sync_s, self._slow = 0.0, slow
        self._barcodes = map(str, range(10**6))
        super().__init__(inducts, robots=0, queue=1000)
        self.run(2)

    def _gated(self, dock, wire, hardware):
        station = wire.node

        def offload(wait_s, work, done):
            def finish():
                if station in self.nodes and self.nodes[station]._disk is disk:
                    done(work())

            self.at(self.now + wait_s + SYNCS_A_COMMIT * self.sync_s * (station in self._slow), finish)

        disk = WriteBehindDisk(hardware, offload, hardware)
        return GatedLink(dock, disk), GatedLink(wire, disk), disk

    def load(self, seconds: int) -> dict[NodeId, Counter[StatusCode]]:
        """Each station is given a task a second. Returns the answers that have come by the end."""
        sent = []
        for station in self.inducts * seconds:
            sent.append((station, self.send(station, "submit", TaskRequest(next(self._barcodes), EJECT))))
            self.run(1 / len(self.inducts))
        return {
            station: Counter(answer.code for at, answers in sent if at == station for answer in answers)
            for station in self.inducts
        }


@pytest.mark.parametrize("restarted", [SLOW, HOME + 2], ids=["itself", "another"])
def test_a_station_with_a_slow_disk_serves_again_soon_after_a_restart(restarted: NodeId) -> None:
    site = SlowDiskSite()
    site.sync_s = 0.2
    assert all(codes.keys() == {StatusCode.SAVED} for codes in site.load(8).values())
    site.crash(restarted, for_s=1)
    site.load(10)
    answers = site.load(10)
    slow = answers.pop(SLOW)
    assert all(codes.keys() == {StatusCode.SAVED} for codes in answers.values())
    assert slow.keys() == {StatusCode.SAVED}


@pytest.mark.parametrize(("inducts", "least", "most"), [(1, 1, 2), (6, 2, 4)])
def test_a_save_waits_for_the_commits_of_its_own_row_and_for_no_later_ones(inducts, least, most):
    site, took_s = SlowDiskSite(range(HOME, HOME + 6), inducts), []
    site.sync_s = 0.05

    def note(asked_at, answer):
        assert answer.code is StatusCode.SAVED
        took_s.append(site.now - asked_at)

    def submit(barcode, node, now):
        node.requests.submit(TaskRequest(barcode, EJECT), now, node.gated(partial(note, site.now)))

    for number in range(100):
        site.call(HOME, partial(submit, str(number)))
        site.run(0.013)
    site.run(1)
    commit_s = SYNCS_A_COMMIT * site.sync_s
    assert len(took_s) == 100
    assert least * commit_s - 1e-6 <= min(took_s) <= max(took_s) < most * commit_s + 0.02


def test_a_ledger_is_founded_though_its_fetch_takes_a_second() -> None:
    site = FakeSite(3, robots=0, fate=lambda point: 0.4 * (point.what == "wire"))
    site.run(60)
    assert site.submit("p") is StatusCode.SAVED


@pytest.mark.parametrize("commit_s", [0.2, 0.4])
def test_a_site_on_slow_disks_gets_over_a_restart_and_repeats_few_rows(
    monkeypatch: pytest.MonkeyPatch, commit_s: float
) -> None:
    send, sent = Channel.send, []

    def counting(channel, to, message) -> None:
        sent.append(isinstance(message, Replicate))
        send(channel, to, message)

    monkeypatch.setattr(Channel, "send", counting)

    def messages_through_a_restart(commit_s: float) -> tuple[int, int]:
        """A second: those with rows, and all."""
        site = SlowDiskSite(slow=range(HOME, HOME + 6))
        site.sync_s = commit_s / SYNCS_A_COMMIT
        site.load(5)
        sent.clear()
        formed = site.counts["generation_formed"]
        site.crash(HOME + 2, for_s=1)
        site.load(round(3 + 15 * commit_s))
        assert all(codes.keys() == {StatusCode.SAVED} for codes in site.load(5).values())
        seconds = round(8 + 8 * 4 * commit_s)  # eight round trips, with up to two commits at each end
        rest = site.load(seconds - round(8 + 15 * commit_s))
        assert all(codes.keys() == {StatusCode.SAVED} or not commit_s for codes in rest.values())
        assert site.counts["generation_formed"] - formed == 6
        return sum(sent) // seconds, len(sent) // seconds

    for slow, quick in zip(messages_through_a_restart(commit_s), messages_through_a_restart(0), strict=True):
        assert slow <= 1.5 * quick
