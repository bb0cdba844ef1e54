"""Table 1 of Choi, Brunet and How (2009), in the paper's letters: k sends to i; m, n are others."""

import pytest

from skerry_testbed.baselines.cbba.belief_message import UNCLAIMED, WinningBid
from skerry_testbed.baselines.cbba.conflict_rules import LEAVE, RESET, TABLE, UPDATE, Action, decide

IDS = {"k": 1, "i": 2, "m": 3, "n": 4}


def action(k_thinks: str, i_thinks: str, *, higher: bool = False, newer: str = "", older: str = "") -> Action:
    """`newer` and `older` are the robots of which k's news is newer, or older, than i's."""
    theirs = WinningBid(60 if higher else 40, IDS[k_thinks]) if k_thinks in IDS else UNCLAIMED
    mine = WinningBid(50, IDS[i_thinks]) if i_thinks in IDS else UNCLAIMED
    their_counts = {robot: 5 + (name in newer) - (name in older) for name, robot in IDS.items()}
    return decide(IDS["k"], theirs, their_counts, IDS["i"], mine, dict.fromkeys(IDS.values(), 5))


def test_the_table_has_the_papers_seventeen_rows() -> None:
    assert len(TABLE) == 17


def test_k_thinks_k_and_i_thinks_i_the_higher_bid_wins() -> None:
    assert action("k", "i", higher=True) is UPDATE
    assert action("k", "i") is LEAVE


@pytest.mark.parametrize("i_thinks", ["k", "none"])
def test_k_thinks_k_and_i_knows_no_rival_update(i_thinks: str) -> None:
    assert action("k", i_thinks) is UPDATE


def test_k_thinks_k_and_i_thinks_m_update_on_a_higher_bid_or_newer_news_of_m() -> None:
    assert action("k", "m", higher=True) is UPDATE
    assert action("k", "m", newer="m") is UPDATE
    assert action("k", "m") is LEAVE


@pytest.mark.parametrize("i_thinks", ["i", "none"])
def test_k_thinks_i_and_i_knows_best_leave(i_thinks: str) -> None:
    assert action("i", i_thinks, higher=True, newer="i") is LEAVE


def test_k_thinks_i_and_i_thinks_k_reset() -> None:
    assert action("i", "k") is RESET


def test_k_thinks_i_and_i_thinks_m_reset_on_newer_news_of_m() -> None:
    assert action("i", "m", newer="m") is RESET
    assert action("i", "m", higher=True) is LEAVE


def test_k_thinks_m_and_i_thinks_i_update_on_newer_news_of_a_higher_bid() -> None:
    assert action("m", "i", higher=True, newer="m") is UPDATE
    assert action("m", "i", higher=True, older="m") is LEAVE
    assert action("m", "i", newer="m") is LEAVE


def test_k_thinks_m_and_i_thinks_k_update_on_newer_news_of_m_else_reset() -> None:
    assert action("m", "k", newer="m") is UPDATE
    assert action("m", "k", older="m") is RESET


@pytest.mark.parametrize("i_thinks", ["m", "none"])
def test_k_thinks_m_and_i_knows_no_rival_update_on_newer_news_of_m(i_thinks: str) -> None:
    assert action("m", i_thinks, newer="m") is UPDATE
    assert action("m", i_thinks, older="m", higher=True) is LEAVE


def test_k_thinks_m_and_i_thinks_n_update_on_newer_news_of_both_or_of_a_higher_bid() -> None:
    assert action("m", "n", newer="mn") is UPDATE
    assert action("m", "n", newer="m", higher=True) is UPDATE
    assert action("m", "n", newer="m") is LEAVE


def test_k_thinks_m_and_i_thinks_n_reset_if_each_knows_that_the_other_is_stale() -> None:
    assert action("m", "n", newer="n", older="m", higher=True) is RESET


@pytest.mark.parametrize("i_thinks", ["i", "none"])
def test_k_thinks_none_and_i_knows_best_leave(i_thinks: str) -> None:
    assert action("none", i_thinks, newer="i") is LEAVE


def test_k_thinks_none_and_i_thinks_k_update() -> None:
    assert action("none", "k") is UPDATE


def test_k_thinks_none_and_i_thinks_m_update_on_newer_news_of_m() -> None:
    assert action("none", "m", newer="m") is UPDATE
    assert action("none", "m") is LEAVE


def test_unlike_the_paper_news_that_is_just_as_recent_is_enough_to_adopt_a_claim() -> None:
    assert action("m", "none") is UPDATE
    assert action("m", "i", higher=True) is UPDATE
    assert action("m", "n", higher=True) is UPDATE
    assert action("m", "n", newer="n") is UPDATE


@pytest.mark.parametrize("relay", [0, 9])
def test_a_tie_goes_to_the_lower_bidder_whoever_relays_it(relay: int) -> None:
    counts = {3: 1, 5: 1, 7: 1}
    assert decide(relay, WinningBid(50, 3), counts, 5, WinningBid(50, 5), counts) is UPDATE
    assert decide(relay, WinningBid(50, 7), counts, 5, WinningBid(50, 5), counts) is LEAVE
