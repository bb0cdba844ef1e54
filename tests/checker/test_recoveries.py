"""A 503 is needed while a restarted station can't recover its ledger, and no longer. Bug 1245."""

from msgspec.structs import replace

from skerry.model.node_names import name_of
from skerry_testbed.history.events import Ack, Note, Retire, Retired, Submit
from tests.checker.story import EJECT, INDUCT
from tests.checker.test_undeliverable import FOUR_REPLICAS, NEEDLESS, crashed, refused

STATIONS = OWN, SECOND, THIRD, FOURTH, FIFTH = tuple(range(INDUCT, INDUCT + 5))
FIVE_REPLICAS = replace(FOUR_REPLICAS, mirrors_of={OWN: STATIONS[1:]})
NAMES = list(map(name_of, STATIONS))


def signed(hosts, t):
    return Note(OWN, "plan_signed", {"hosts": dict(zip(NAMES, hosts, strict=True))}, t=t)


def formed(t):
    return Note(OWN, "replicas", {"induct": NAMES[0], "groups": [NAMES]}, t=t)


def test_a_lost_disk_is_no_witness_of_a_generation_from_before_a_change_of_hosts():
    def verdict(*more, hosts="abcdf", disk="old", fifth_is_back_s=900):
        plans = signed("abcde", 0), formed(1), signed(hosts, 40)
        faults = *crashed(FIFTH, 39, fifth_is_back_s), *crashed(SECOND, 41, 42, disk), *crashed(OWN, 41, 61)
        return refused(*plans, *faults, *more, setup=FIVE_REPLICAS)

    assert not verdict()
    assert verdict(hosts="abcde") == verdict(disk="kept") == verdict(fifth_is_back_s=90) == NEEDLESS
    assert verdict(formed(40.5)) == NEEDLESS


def test_a_recovery_begins_again_if_a_member_fails_in_the_middle_of_it():
    def verdict(sixth_fails_s, fifth_fails_s):
        six = replace(FOUR_REPLICAS, rows=["EEEEEES"], mirrors_of={OWN: (*STATIONS[1:], FIFTH + 1)})
        failures = *crashed(FIFTH + 1, sixth_fails_s, 900), *crashed(FIFTH, fifth_fails_s, 900)
        return refused(*crashed(OWN, 60, 61), *failures, setup=six)

    assert not verdict(63, 65)
    assert verdict(50, 65) == verdict(63, 66.1) == verdict(64.1, 65) == NEEDLESS


def test_a_ledger_may_say_lost_if_its_only_mirror_was_written_off_before_it_was_founded():
    def verdict(mirror_dies_s, saved_s=None):
        two = replace(FOUR_REPLICAS, rows=["EES"], mirrors_of={OWN: [SECOND], SECOND: [OWN]})
        write_off = Retire(SECOND, accept_loss=True, t=30), Retired(SECOND, t=31)
        saved = [Submit("b", OWN, EJECT, t=saved_s), Ack("b", t=saved_s)] if saved_s else []
        alone = Note(OWN, "replicas", {"induct": NAMES[0], "groups": [NAMES[:1]]}, t=32)
        return refused(*crashed(SECOND, mirror_dies_s, 900), *write_off, alone, *saved, setup=two) & NEEDLESS

    assert not verdict(0.05)
    assert verdict(10) == NEEDLESS
    assert verdict(2, saved_s=1) == verdict(0.05, saved_s=35) == NEEDLESS
