from collections import Counter

import pytest

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry.model.ports import Label
from skerry_testbed.world.fault_schedule import FaultSchedule
from skerry_testbed.world.load import Load
from skerry_testbed.world.physical_events import ChuteChanged, FaultChange, Loaded, Unloaded
from skerry_testbed.world.physics import Physics
from tests.world.floors import fleet_setup_of
from tests.world.lifting import drop, reject
from tests.world.test_physics import reports_until

INDUCT, EJECT = Kind.INDUCT + 0, Kind.EJECT + 0
SEVEN_CHUTES = ["E.SSSSSSS"]


def load_of(text):
    return Load(fleet_setup_of(SEVEN_CHUTES, f"fleet.robots = 5\n{text}"))


class Chute:
    """A robot stands at the only chute, and is given one parcel after another."""

    def __init__(self, text):
        self.facts, self.now = [], 0.0
        self.physics = Physics(fleet_setup_of(["E.S"], text, [(2, 0)]), self.facts.append)

    def unload(self, lift=drop):
        self.physics.apply(Loaded(self.now, Label(f"P{self.now}", INDUCT, EJECT), 0, "token"))
        assert lift(self.physics, EJECT, 0, self.now)
        self.wait(4)

    def wait(self, seconds):
        reports_until(self.physics, self.now + seconds, self.now)
        self.now += seconds

    def fill(self):
        count = 0
        while not self.physics.full_chutes:
            self.unload()
            count += 1
        return count

    @property
    def changes(self):
        return [(fact.t, fact.full) for fact in self.facts if isinstance(fact, ChuteChanged)]


def test_a_destination_has_every_dth_chute_and_the_rest_have_no_tasks():
    load = load_of("chutes.per_destination = 3\n[[load]]\neject_zipf = 1")
    counts = Counter(tuple(eject - EJECT for eject in arrival.ejects) for arrival in load.arrivals)
    (busiest, most), (_, fewest) = counts.most_common()
    assert set(counts) == {(0, 2, 4), (1, 3, 5)} and most / fewest == pytest.approx(2, rel=0.15)
    assert tuple(eject - EJECT for eject in load.busiest(Kind.EJECT, 1.0)[:3]) == busiest
    assert {arrival.destination for arrival in load.arrivals} == {"destination-0", "destination-1"}


def test_the_overflow_comes_last_and_no_task_names_it_twice():
    load = load_of('chutes = {per_destination = 3, overflow = "eject-2"}\n[[load]]')
    lists = {tuple(eject - EJECT for eject in arrival.submission().ejects) for arrival in load.arrivals}
    assert lists == {(0, 2, 4), (1, 3, 5, 2)}


def test_oversize_shares_change_no_arrival():
    plain = load_of("[[load]]").arrivals
    mixed = load_of("fleet.oversize_share = 0.4\n[[load]]\noversize_share = 0.1").arrivals
    assert [(one.at_s, one.eject) for one in plain] == [(one.at_s, one.eject) for one in mixed]
    assert sum(one.requires == ("oversize",) for one in mixed) / len(mixed) == pytest.approx(0.1, abs=0.02)
    able = fleet_setup_of(SEVEN_CHUTES, "fleet = {robots = 5, oversize_share = 0.4}").capabilities
    assert list(able.values()) == [("oversize",)] * 2


def test_a_chute_begins_at_a_random_level_and_holds_all_of_its_parcels_once_emptied():
    firsts = set()
    for seed in range(30):
        chute = Chute(f"seed = {seed}\nchutes = {{holds = 4, empty_s = [20, 30]}}")
        firsts.add(chute.fill())
        chute.wait(30)
        (filled_s, _), (emptied_s, is_full) = chute.changes
        assert 20 <= emptied_s - filled_s <= 30 and not is_full
        assert chute.fill() == 4
    assert firsts == {1, 2, 3, 4}


def test_a_drop_into_a_full_chute_is_recorded_and_the_reject_lane_fills_none():
    chute = Chute("chutes.holds = 1")
    chute.unload(reject)
    assert not chute.changes
    chute.unload()
    chute.unload()
    assert [fact.into_full for fact in chute.facts if isinstance(fact, Unloaded)] == [False, False, True]


def test_a_chute_is_full_while_a_fault_or_its_parcels_make_it_so():
    chute = Chute("chutes = {holds = 1, empty_s = [20, 20]}")
    chute.unload()
    chute.physics.apply(FaultChange(10.0, 0, "full", (EJECT,)))
    chute.wait(40)
    chute.physics.apply(FaultChange(50.0, 0, "full", (EJECT,), on=False))
    assert chute.changes == [(3, True), (50, False)]


def test_the_overflow_never_fills():
    chute = Chute('chutes = {holds = 1, overflow = "eject-0"}\nfault = [{kind = "full"}]')
    chute.unload()
    fleet_setup = chute.physics.fleet_setup
    (change,) = FaultSchedule(fleet_setup, Load(fleet_setup)).due(60.0, chute.physics, bool)
    assert not chute.changes and (change.nodes, change.short) == ((), 1)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("chutes.per_destination = 8", "per_destination: expected at most 7"),
        ("chutes.per_destination = 9", "per_destination: expected int <= 8"),
        ("chutes.empty_s = [9, 1]", r"empty_s: expected \[soonest, latest\]"),
        ('chutes.overflow = "induct-0"', "overflow: expected a name such as eject-0"),
        ('chutes.overflow = "eject-7"', "overflow: there is no eject-7"),
        ('chutes.overflow = "eject-1"\nfault = [{kind = "full", nodes = ["eject-1"]}]', "never fills"),
        ('stations.belt = "lifo"', "belt: expected one of any, fifo"),
        ('fault = [{kind = "drain", target = "induct"}]', "target: expected eject for a drain"),
        ("fleet.oversize_share = 1.5", "oversize_share: expected float <= 1"),
    ],
)
def test_bad_keys_are_refused_by_name(text, message):
    with pytest.raises(BadInput, match=message):
        load_of(text)
