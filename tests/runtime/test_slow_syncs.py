"""Bug 225. A robot's bidder goes on while its disk syncs."""

import threading
from unittest.mock import Mock

import pytest

from skerry.model.ports import DiskError
from skerry.runtime.slow_syncs import BidderBesideSyncs, DiskOnThread, SyncThread
from skerry.site_plan.transfer import MARK
from tests.auction.rig import INDUCT, Rig


def test_its_view_keeps_up_and_another_robot_takes_its_parcel_over():
    rig = Rig()
    rig.station()
    rig.robot(0, 1, halted=False)
    member = rig.members[0]

    def drain():
        frames, member.inbox = member.inbox, []
        return frames

    bidder = BidderBesideSyncs(member.participant, Mock(drain=drain), lambda: member.now, wake := Mock())
    member.participant = bidder
    rig.place(0, 1, halted=False)
    rig.robot(1, 20, halted=False)
    rig.run(2)
    rig.offer("a")
    rig.run(2)
    assert rig.agreed() == {"a": 0}
    member.running, agreed_at = False, rig.now
    for _ in range(1200):
        rig.run(0.05)
        bidder.step_during_sync()
        agreed_at = rig.now if rig.view(0) == rig.view(1) == rig.view(INDUCT) else agreed_at
        assert rig.now < agreed_at + 2
    assert rig.view(0) == {"a": 1}
    bidder.on_synced()
    wake.assert_called_once()


def test_its_time_does_not_go_back_after_a_sync():
    bidder = BidderBesideSyncs(inner := Mock(), Mock(drain=list), lambda: 5.0, Mock())
    bidder.step_during_sync()
    bidder.step(4.0, [])
    bidder.step(6.0, [])
    assert [call.args[0] for call in inner.step.call_args_list] == [5.0, 5.0, 6.0]


def test_frames_about_plans_wait_for_the_end_of_a_sync():
    """Bug 1593."""
    radio = Mock(drain=Mock(side_effect=[[MARK + b"piece", b"bid"], [b"later"], []]))
    bidder = BidderBesideSyncs(inner := Mock(), radio, lambda: 5.0, Mock())
    bidder.step_during_sync()
    inner.step.assert_called_once_with(5.0, [b"bid"])
    assert [bidder.radio.drain(), bidder.radio.drain()] == [[MARK + b"piece", b"later"], []]


def test_a_commit_returns_only_with_its_result():
    stepped, syncs = threading.Event(), SyncThread()
    syncs.bidder = Mock(step_during_sync=stepped.set)

    def commit(_changes):
        assert stepped.wait(60)
        raise DiskError("full")

    with pytest.raises(DiskError, match="full"):
        DiskOnThread(Mock(commit=commit), syncs).commit({})
    syncs.bidder.on_synced.assert_called_once()
