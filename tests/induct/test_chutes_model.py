"""`chutes.pml` keeps the promises under every interleaving, and needs each of its rules for that."""

import re

import pytest

from tests.induct.test_exploration import spin

pytestmark = pytest.mark.full


@pytest.mark.parametrize(
    "size", ["REQUESTS=2 RESTARTS=2", "GIVE_UP RESTARTS=0", "DRAIN", "ROUNDS RESTARTS=0"]
)
def test_a_parcel_goes_down_one_chute_of_its_route_in_every_state(size, tmp_path):
    report = spin(tmp_path, *size.split(), model_file="chutes.pml")
    assert "errors: 0" in report
    assert not re.search("Search not completed|too small", report)


@pytest.mark.parametrize(
    "option",
    [
        "TRUST_THE_LABEL",
        "SEVERAL_HOLDERS",
        "GRANT_WHILE_CLOSED",
        "GRANT_BEFORE_THE_COMMIT",
        "OPEN_WITHOUT_AN_ACCOUNT",
        "OPEN_BEFORE_THE_CLOSE_COMMITS",
        "USE_A_RELEASED_PERMIT",
        "SPEAK_FOR_EARLIER_INCARNATIONS",
        "GIVE_UP VOID_AT_ONE_CHUTE",
        "DRAIN TRUST_THE_DISK_ABOUT_DRAINS",
        "ROUNDS RESTARTS=0 GRANT_BETWEEN_ROUNDS",
        "ROUNDS RESTARTS=0 CLEAR_WITHOUT_AN_ACCOUNT",
        "ROUNDS RESTARTS=0 CLEAR_BEFORE_THE_CLOSE_COMMITS",
        "ROUNDS RESTARTS=0 SHOW_A_DELIVERY_IN_THE_NEXT_ROUND",
        "SHOW_A_CHANGE_AFTER_A_PERMIT",
        "SHOW_A_REDIRECT_AFTER_A_PERMIT",
    ],
)
def test_each_rule_is_needed_and_each_good_ending_is_reached(option, tmp_path):
    assert "pan:1: assertion violated" in spin(tmp_path, *option.split(), model_file="chutes.pml")
