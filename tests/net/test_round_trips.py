"""Two induct stations whose clocks differ by days, and the waits that one derives from its answers."""

import pytest

from skerry.net.round_trips import STAMPS, RoundTrips

ME, PEER = 1, 2


class Link:
    def __init__(self, mine=None, peer=PEER, now=5.0):
        self.mine, self.theirs, self.peer, self.now = mine or RoundTrips(), RoundTrips(), peer, now
        self.wait(0)

    def wait(self, seconds, paused=None):
        for _ in range(steps := 1 + int(seconds)):
            self.now += seconds / steps
            for end, ahead_s in ((self.mine, 0), (self.theirs, 3e5)):
                if end is not paused:
                    end.advance(self.now + ahead_s)
        if paused:
            self.wait(0)

    def exchange(self, there_s, back_s, held_s=0.0, paused=None):
        question = self.mine.stamps_for(self.peer)
        self.wait(there_s, paused)
        self.theirs.on_stamps(ME, *STAMPS.unpack(question))
        self.wait(held_s)
        answer = self.theirs.stamps_for(ME)
        self.wait(back_s, paused)
        self.mine.on_stamps(self.peer, *STAMPS.unpack(answer))


@pytest.mark.parametrize("now", [5.0, 2**32 / 1000 - 1], ids=["young", "as the stamps wrap"])
def test_a_round_trip_leaves_out_the_time_until_the_peer_next_sends(now):
    link = Link(now=now)
    link.exchange(0.1, 0.3, held_s=3.0)
    assert link.mine.longest_s == pytest.approx(0.4, abs=0.002)
    assert link.mine.repeat_s() == pytest.approx(0.6, abs=0.003)


def test_repeats_are_soon_quick_again_while_timeouts_still_allow_for_a_sync():
    link = Link()
    link.exchange(0.2, 0.2)
    for _ in range(10):
        link.exchange(0.001, 0.001)
    assert link.mine.repeat_s() == 0.05 and link.mine.longest_s > 0.39
    link.wait(100)
    assert link.mine.longest_s < 0.01


def test_a_pause_at_either_end_is_not_measured():
    link = Link()
    link.exchange(15, 0, paused=link.theirs)
    link.exchange(0, 15, paused=link.mine)
    assert link.mine.longest_s == 0


def test_a_station_that_wakes_echoes_no_stamp_of_a_peer_that_has_restarted():
    """Bug 1725."""
    link = Link()
    link.theirs.on_stamps(ME, *STAMPS.unpack(RoundTrips().stamps_for(PEER)))  # by an earlier clock
    link.exchange(3, 0, paused=link.theirs)
    assert link.mine.longest_s == 0


def test_one_late_packet_counts_for_a_second_and_a_run_of_them_for_more():
    link = Link()
    link.exchange(9, 0)
    assert link.mine.longest_s == 1
    for _ in range(5):
        link.exchange(9, 0)
    assert link.mine.longest_s == 4


def test_one_slow_peer_lengthens_only_the_repeats_that_go_to_it():
    quick = Link()
    quick.exchange(0.001, 0.001)
    Link(quick.mine, PEER + 1, quick.now).exchange(0.4, 0.4)
    assert quick.mine.longest_s < 0.01 and quick.mine.repeat_s(peer=PEER) == 0.05
    assert quick.mine.repeat_s(peer=PEER + 1) == pytest.approx(1.2)


def test_a_request_backs_off_only_once_mere_loss_is_unlikely():
    assert [RoundTrips().repeat_s(age_s) for age_s in (0, 1, 1.5, 2, 600)] == [0.05, 0.05, 0.25, 0.5, 0.5]


def test_the_answers_that_one_sync_lets_go_do_not_make_repeats_quick():
    link, answers = Link(), []
    for _ in range(20):
        link.theirs.on_stamps(ME, *STAMPS.unpack(link.mine.stamps_for(PEER)))
        answers.append(link.theirs.stamps_for(ME))
        link.wait(0.05)
    for answer in answers:
        link.mine.on_stamps(PEER, *STAMPS.unpack(answer))
    assert link.mine.repeat_s() == pytest.approx(1.5, abs=0.01)


def test_it_takes_several_late_chutes_to_lengthen_a_wait():
    mine, now, waits_s = RoundTrips(least_peers=3), 5.0, []
    for chute in range(100, 103):
        (link := Link(mine, chute, now)).exchange(0.4, 0.4)
        now = link.now
        waits_s.append(round(mine.recent_s, 1))
    assert waits_s == [0, 0, 0]
    for chute in range(103, 105):
        (link := Link(mine, chute, now)).exchange(0.4, 0.4)
        now = link.now
    assert mine.recent_s == pytest.approx(0.8, abs=0.01)


def test_a_station_that_has_restarted_ignores_the_echo_of_its_earlier_clock():
    link = Link(now=500.0)
    (earlier := RoundTrips()).advance(100.0)
    link.theirs.on_stamps(ME, *STAMPS.unpack(earlier.stamps_for(PEER)))
    link.mine.on_stamps(PEER, *STAMPS.unpack(link.theirs.stamps_for(ME)))
    assert link.mine.longest_s == 0
