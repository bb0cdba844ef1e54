"""In `grants.pml` no two vehicles ever cross at full speed, and each rule is needed for that."""

import re
from pathlib import Path

import pytest

from tests.induct.test_exploration import spin

pytestmark = pytest.mark.full

MODEL = Path(__file__).with_name("grants.pml")
ROLL = MODEL.with_name("roll.pml")
NEW_AXIS, NEW_OWNER = "FROM=AXIS_0 TO=AXIS_1", "FROM=OWNER_0 TO=OWNER_1"
ONE_SNAPSHOT = "LOST_DISKS=1 SNAPSHOTS=1 NO_CALLS"
TWO_SNAPSHOTS = "OWN_DISK LOST_DISKS=2 SNAPSHOTS=2 NO_CALLS RESTARTS=1"
CONTACT = "pan:1: assertion violated (((base[me]+"


@pytest.mark.parametrize(
    "size",
    [
        "REQUESTS=2",
        "TOWING RESTARTS=2 OWNER_RESTARTS=2",
        "ROBOTS=3 RESTARTS=0",
        f"{NEW_AXIS} RESTARTS=2 TOWING",
        NEW_OWNER,
        "FROM=OWNER_0 TO=OWNER_0",
        "FROM=OWNER_0 TO=AXIS_1",
        "FROM=AXIS_0 TO=OWNER_0",
        "JOIN",
    ],
)
def test_no_two_vehicles_are_ever_ordered_to_cross_at_full_speed(size, tmp_path):
    report = spin(tmp_path, *size.split(), model_file=MODEL)
    assert "errors: 0" in report
    assert not re.search("Search not completed|too small", report)


@pytest.mark.parametrize(
    "bug",
    [
        # Remedies that rest on time or on a disk.
        "GRANTS_LAPSE",
        "WAIT_OUT_A_RESTART",
        "TRUST_THE_DISK",
        f"{NEW_AXIS} TRUST_THE_PLAN_ON_DISK",
        # The holder's rules.
        "REQUESTS=2 TAKE_ANY_GRANT",
        "END_WHEN_THE_CANCEL_IS_SENT",
        "END_WHEN_THE_VEHICLE_HAS_NO_BASE",
        "NO_CANCEL_AFTER_A_RESTART",
        # The owner's rules.
        "REQUESTS=2 ANY_DONE_OF_THE_HOLDER",
        "FOLLOW_BY_ANY_WAY",
        "ROBOTS=3 REMEMBER_ONLY_THE_LAST_FOLLOWER",
        "FREE_A_REMOVED_ROBOT",
        # Roll calls.
        "ANSWER_WHILE_A_PASSAGE_IS_OPEN",
        "TAKE_OLD_ANSWERS",
        "CALL_ALL_BUT_ONE",
        # Plans.
        f"{NEW_AXIS} CHANGE_IN_ONE_STEP",
        f"{NEW_AXIS} NO_ROLL_CALL_FOR_A_PLAN",
        f"{NEW_AXIS} ANSWER_WHILE_A_PASSAGE_IS_OPEN",
        f"{NEW_AXIS} CALL_THE_ROBOTS_BEFORE_THE_STATIONS",
        f"{NEW_AXIS} RIVAL_WITHOUT_A_VOTE",
        f"{NEW_OWNER} RESTARTS=0 GRANT_UNDER_ANY_PLAN",
        # An owner's roll.
        "GRANT_BEFORE_THE_ROLL_IS_STORED",
        "STRIKE_OFF_A_HOLDER",
        "STRIKE_OFF_AN_UNCALLED_ROBOT",
        "READ_AN_OLD_ROLL",
        "JOIN CALL_ONLY_THE_PLANS_ROBOTS",
        # An assumption: a station runs on one computer at a time.
        "SECOND_COPY",
    ],
)
def test_each_rule_is_needed(bug, tmp_path):
    assert CONTACT in spin(tmp_path, *bug.split(), model_file=MODEL)


@pytest.mark.parametrize(
    "ending",
    [
        "SHOW_FOLLOWING",
        "SHOW_A_GRANT_AFTER_AN_EMPTY_DISK",
        "SHOW_A_GRANT_AFTER_A_DEAD_HOLDER",
        "SHOW_A_GRANT_AFTER_A_DEAD_HOLDER TOWING RESTARTS=0",
        f"{NEW_OWNER} SHOW_A_GRANT_BY_A_NEW_OWNER",
        "SHOW_A_GRANT_WITHOUT_A_SILENT_ROBOT",
    ],
)
def test_each_good_ending_is_reached(ending, tmp_path):
    report = spin(tmp_path, *ending.split(), model_file=MODEL)
    assert "pan:1: assertion violated" in report and CONTACT not in report


@pytest.mark.parametrize("disks", ["LOST_DISKS=3 RESTARTS=1", ONE_SNAPSHOT, TWO_SNAPSHOTS])
def test_a_restarted_owner_inherits_every_robot_that_may_hold_a_grant(disks, tmp_path):
    report = spin(tmp_path, *disks.split(), model_file=ROLL)
    assert "errors: 0" in report
    assert not re.search("Search not completed|too small", report)


@pytest.mark.parametrize(
    "bug",
    [
        f"GRANT_ON_ONE_KEEPERS_WORD {ONE_SNAPSHOT}",
        f"TRUST_TWO_DISKS {ONE_SNAPSHOT}",
        "TRUST_ANY_DISK RESTARTS=1",
        "JOIN_AN_OPEN_CALL RESTARTS=1",
        "TAKE_AN_EARLIER_LIFES_CALL RESTARTS=1",
        f"KEEP_A_ROLL_FOR_AN_EARLIER_LIFE {ONE_SNAPSHOT}",
        f"KEEP_AN_OLDER_SERIAL {ONE_SNAPSHOT}",
        f"GRANT_BEFORE_THE_OWN_DISK_HAS_IT {TWO_SNAPSHOTS}",
        f"DO_WITHOUT_THE_OWN_RECORD {TWO_SNAPSHOTS}",
        "LOST_DISKS=2 SNAPSHOTS=1 NO_CALLS",  # a limit, if the owner's disk goes back unnoticed too
    ],
)
def test_each_rule_of_the_keepers_is_needed(bug, tmp_path):
    assert "pan:1: assertion violated" in spin(tmp_path, *bug.split(), model_file=ROLL)
