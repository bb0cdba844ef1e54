"""A first-in, first-out belt, with the real transfer protocol. Its conveyor checks the order."""

from math import inf

import pytest

from skerry.model.equipment import Equipment
from skerry.model.node_names import NOBODY
from skerry.model.ports import UNKNOWN_PARCEL, Label
from skerry.model.task_id import barcode_of
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.runtime.drivers.bare_stand import BareStand
from tests.induct.fake_site import EJECT, OTHER_EJECT, on_time
from tests.induct.fakes import HOME, FakeAuctioneer
from tests.induct.stand_attendant import attend
from tests.known_issues import expect, known_issue
from tests.runtime.transfer_site import MOMENTS, Site

ROBOTS = [0, 1]


class FifoConveyor(BareStand):
    """Its only scanner is at the head. `line` has the barcodes, and a story puts the parcels there itself."""

    def __init__(self, site):
        self.site, self.line, self.labels, self.smudged = site, [], {}, set()
        self.left, self.diverted = [], []

    def admit(self, label):
        self.labels[barcode_of(label.task)] = label

    def scan_head(self):
        while self.line and self.site.places[self.line[0]] != "stand":
            self.left.append(self.line.pop(0))
        assert all(self.site.places[parcel] == "stand" for parcel in self.line), "one overtook the head"
        return [
            UNKNOWN_PARCEL if head in self.smudged else self.labels.get(head, Label(head, NOBODY, NOBODY))
            for head in self.line[:1]
        ]

    def divert(self, task):
        assert [label.task for label in self.scan_head()] == [task], "only the head can be diverted"
        self.diverted.append(self.line.pop(0))


class BlindConveyor(FifoConveyor):
    """It has no scanner, and lets each parcel on when it is admitted."""

    def admit(self, label):
        self.line += [] if barcode_of(label.task) in self.labels else [barcode_of(label.task)]
        super().admit(label)

    def scan_head(self):
        super().scan_head()

    def divert(self, task):
        self.scan_head()
        if barcode_of(task) in self.line:
            assert self.line[0] == barcode_of(task), "only the head can be diverted"
            self.diverted.append(self.line.pop(0))


class FifoSite(Site):
    def __init__(self, monkeypatch, scanner=True, **more):
        self.conveyor = FifoConveyor(self) if scanner else BlindConveyor(self)
        super().__init__(monkeypatch, equipment=Equipment(berths=2, belt="fifo"), late=ROBOTS, **more)
        if not scanner:
            attend(self, self._see_the_head)

    def _see_the_head(self):
        self.conveyor.scan_head()
        return next(iter(self.conveyor.line), None)

    def stand(self, station):
        return self.conveyor if station == HOME else BareStand()

    def put_on(self, parcels, submitted=None):
        self.conveyor.line += () if isinstance(self.conveyor, BlindConveyor) else parcels
        for parcel in parcels if submitted is None else submitted:
            assert self.submit(parcel) is StatusCode.SAVED

    def start_robots(self):
        for robot in ROBOTS:
            self.start(robot)

    def in_the_auction(self):
        ranks = self.auctioneers[HOME].ranks
        return "".join(sorted(ranks, key=ranks.get))


@pytest.fixture
def site(monkeypatch, request):
    return FifoSite(monkeypatch, scanner=getattr(request, "param", "scanner") == "scanner")


with_and_without_a_scanner = pytest.mark.parametrize("site", ["scanner", "blind"], indirect=True)


@pytest.mark.parametrize("submitted", ["abcd", "dcba", "badc"])
def test_parcels_leave_exactly_as_they_stand_whatever_the_order_of_their_requests(site, submitted):
    site.put_on("abcd", submitted)
    site.run(1)
    assert site.in_the_auction()[0] == "a"
    site.start_robots()
    assert site.follow(*"abcd") == ["delivered"] * 4
    assert (site.conveyor.left, site.counts["award_overruled"]) == (list("abcd"), 0)


def test_a_strategy_that_names_another_parcel_than_the_head_is_overruled(site, monkeypatch):
    def name_the_last(self, allowed, now):
        self.named[task := max(self._ranks, key=self._ranks.get)] = 0
        return task, 0

    site.put_on("ab")
    with monkeypatch.context() as patch:
        patch.setattr(FakeAuctioneer, "award_among", name_the_last)
        site.start_robots()
        site.run(10)
    assert (site.conveyor.left, site.read("b")) == ([], "waiting")
    assert 0 < site.counts["award_overruled"] <= 21
    assert site.follow(*"ab") == ["delivered"] * 2


def test_a_priority_overtakes_nothing_and_passes_to_the_parcels_ahead(site):
    site.put_on("abc")
    before = site.auctioneers[HOME].ranks
    assert site.ask(HOME, "prioritise", "b", 1).code is StatusCode.OK
    site.run(1)
    gains_s = [round(before[parcel] - site.auctioneers[HOME].ranks[parcel]) for parcel in "abc"]
    assert (site.in_the_auction(), gains_s) == ("abc", [600, 600, 0])
    offers = len(site.auctioneers[HOME].offers)
    site.run(10)
    assert len(site.auctioneers[HOME].offers) == offers


@with_and_without_a_scanner
@pytest.mark.parametrize("restarts", [False, True])
def test_a_cancel_holds_at_once_and_the_parcel_is_diverted_when_it_reaches_the_head(site, restarts):
    site.put_on("abcd")
    for parcel in "bc":
        assert site.ask(HOME, "cancel", parcel).code is StatusCode.OK
    if restarts:
        site.restart(HOME)
    site.run(20)
    assert (site.read("b"), site.conveyor.diverted) == ("cancelled", [])
    site.start_robots()
    assert site.follow(*"ad") == ["delivered"] * 2
    assert (site.conveyor.diverted, site.counts["stray_diverted"]) == (["b", "c"], 0)


def test_a_head_whose_request_comes_a_little_late_is_carried(site):
    site.start_robots()
    site.put_on("ab", submitted="b")
    site.run(12)
    assert site.submit("a") is StatusCode.SAVED
    assert site.follow(*"ab") == ["delivered"] * 2
    assert site.conveyor.left == ["a", "b"]


def test_a_head_that_was_refused_is_diverted_after_a_short_wait(monkeypatch):
    site = FifoSite(monkeypatch, queue=1)
    site.put_on("ab", submitted="b")
    assert site.submit("a") is StatusCode.FULL
    site.start_robots()
    site.run(14)
    assert (site.conveyor.diverted, site.conveyor.left) == ([], [])
    site.run(3)
    assert site.conveyor.diverted == ["a"]
    assert site.follow("b") == ["delivered"]


def test_each_head_that_cannot_be_read_has_its_own_wait_and_its_task_ends(site):
    site.conveyor.smudged = {"a", "b"}
    site.put_on("abc")
    site.start_robots()
    site.run(20)
    assert site.conveyor.diverted == ["a"]
    assert site.follow(*"abc", for_s=100) == ["no_robot", "no_robot", "delivered"]


def test_an_emergency_stop_of_some_vehicle_keeps_no_stray_at_the_head(site):
    site.put_on("a", submitted="")
    for _ in range(20):
        site.call(HOME, lambda node, now: setattr(node.telemetry, "stop_reported_at", now))
        site.run(1)
    assert site.nodes[HOME]._handover.hears_of_a_stop and site.conveyor.diverted == ["a"]


@with_and_without_a_scanner
def test_a_head_whose_chute_is_drained_goes_to_its_overflow_or_is_diverted(site):
    assert site.ask(HOME, "drain_chute", EJECT, True).code is StatusCode.OK
    site.put_on("ab", submitted="a")
    assert site.submit("b", overflow=OTHER_EJECT) is StatusCode.SAVED
    site.start_robots()
    site.run(14)
    assert (site.in_the_auction(), site.conveyor.line) == ("b", ["a", "b"])
    assert site.follow(*"ab", for_s=30) == ["chute_full", "delivered"]
    assert (site.conveyor.diverted, site.places["b"]) == (["a"], "eject-1")


def test_a_parcel_that_never_reaches_the_head_draws_no_robot_until_it_does(site):
    site.put_on("", submitted="a")
    site.run(35)
    assert (site.in_the_auction(), site.read("a")) == ("", "waiting")
    site.put_on("a", submitted="")
    site.start_robots()
    assert site.follow("a") == ["delivered"]


def test_gaps_at_the_head_do_not_add_up_against_the_parcels_in_line(site):
    """Bug 1144. Each takes 20 s to roll up."""
    site.put_on("", submitted="abcdef")
    site.start_robots()
    for parcel in "abcdef":
        site.run(20)
        site.put_on(parcel, submitted="")
    assert site.follow(*"abcdef") == ["delivered"] * 6


def test_nor_do_the_gaps_between_cancelled_parcels(monkeypatch):
    """Bug 1762. The belt takes each of them off as soon as it has rolled up."""
    site = FifoSite(monkeypatch, give_up_s=60.0)
    site.put_on("", submitted="abcdefp")
    for parcel in "abcdef":
        assert site.ask(HOME, "cancel", parcel).code is StatusCode.OK
    site.start_robots()
    for parcel in "abcdefp":
        site.run(20)
        site.put_on(parcel, submitted="")
    assert (site.follow("p"), site.conveyor.diverted) == (["delivered"], list("abcdef"))


def test_nor_does_the_time_in_which_the_head_cannot_be_read(site):
    """Bug 1144."""
    site.put_on("", submitted="ab")
    site.hardware[HOME].driver.fault = lambda: "its belt's driver does not answer" * (site.now < 100)
    site.start_robots()
    site.run(100)
    site.put_on("ab", submitted="")
    assert site.follow(*"ab") == ["delivered"] * 2


def keep_three_in_line(site):
    while len(site.conveyor.line) < 3:
        site.put_on([f"later-{len(site.conveyor.line) + len(site.conveyor.left)}"])
    site.run(1)


def test_a_task_whose_parcel_never_comes_ends_though_the_head_is_never_empty(site):
    """Bug 1163."""
    site.put_on("", submitted="a")
    site.start_robots()
    while len(site.conveyor.left) < 17:  # one more than the belt can hold
        assert site.read("a") in ("waiting", "claimed")
        keep_three_in_line(site)
    for _ in range(35):
        keep_three_in_line(site)
    assert site.read("a") == "no_robot"


@known_issue(2780, "it waits for more later parcels than the belt can hold")
def test_such_a_task_ends_within_90_s(site):
    site.put_on("", submitted="a")
    site.start_robots()
    for _ in range(90):
        keep_three_in_line(site)
    assert site.read("a") in ("waiting", "claimed", "no_robot")
    expect(site.read("a") == "no_robot", len(site.conveyor.left))


@pytest.mark.parametrize("first", ["a", ""])
def test_a_parcel_is_not_given_up_behind_a_slow_line_of_later_ones(monkeypatch, first):
    """Bug 1533."""
    site = FifoSite(monkeypatch, give_up_s=60.0)
    site.put_on(first, submitted=f"{first}p")
    site.run(35)
    site.put_on("bcdep", submitted="bcde")
    for parcel in f"{first}bcde":
        site.ask(HOME, "cancel", parcel)
        site.run(25)
    site.start_robots()
    assert site.follow("p") == ["delivered"]


@pytest.mark.parametrize("down_s", [5, 100])
def test_a_parcel_is_not_late_before_its_task_is_saved(monkeypatch, down_s):
    """Bug 1940. Its row is written before the outage, and committed after it. Four others then pass it."""
    site = FifoSite(monkeypatch, give_up_s=60.0)
    site.fate = lambda point: inf if point.what == "wire" and point.to == HOME else 0.0
    assert site.submit("p") is StatusCode.UNAVAILABLE
    site.crash(HOME, for_s=down_s)
    site.fate = on_time
    site.run(down_s + 3)
    assert site.submit("p") is StatusCode.OK
    site.put_on("bcdep", submitted="bcde")
    for parcel in "bcde":
        site.run(25)
        site.ask(HOME, "cancel", parcel)
    site.start_robots()
    (outcome,) = site.follow("p")
    expect(outcome == "delivered", outcome)


def test_one_later_parcel_at_the_head_ends_none_that_stands_behind_it(monkeypatch):
    site = FifoSite(monkeypatch, give_up_s=60.0)
    site.put_on("abc", submitted="ac")
    site.run(40)
    site.submit("b")
    site.ask(HOME, "cancel", "a")
    site.run(200)
    site.start_robots()
    assert site.follow(*"bc") == ["delivered"] * 2


def test_only_the_head_is_diverted_for_a_silent_chute_and_each_parcel_waits_only_once(monkeypatch):
    site = FifoSite(monkeypatch, give_up_s=270.0)
    site.crash(OTHER_EJECT)
    site.put_on("abcd", submitted="a")
    for parcel in "bc":
        assert site.submit(parcel, OTHER_EJECT) is StatusCode.SAVED
    site.run(40)
    assert site.submit("d") is StatusCode.SAVED
    site.run(20)
    assert (site.read("b"), site.in_the_auction()) == ("waiting", "ad")
    site.start_robots()
    site.run(12)
    assert (site.conveyor.diverted, site.conveyor.left) == (["b", "c"], ["a", "d"])
    assert site.read("b") == site.read("c") == "eject_down"


def test_a_silence_behind_a_split_of_the_wire_ends_no_head(monkeypatch):
    """The chute runs on the far side of a split, and restarts in half a minute as that heals."""
    site = FifoSite(monkeypatch, give_up_s=270.0, withhold_s=60.0)
    site.put_on("a", submitted="")
    assert site.submit("a", OTHER_EJECT) is StatusCode.SAVED
    far = *site.inducts[1:], OTHER_EJECT
    site.parted = {frozenset((one, other)) for one in (HOME, EJECT) for other in far}
    site.run(70)
    site.crash(OTHER_EJECT, for_s=35)
    site.parted.clear()
    site.run(60)
    site.start_robots()
    site.run(60)
    assert site.read("a") == "delivered"


def test_another_stations_word_that_its_chute_is_silent_ends_no_head(monkeypatch):
    """Bug 820. That station's own path to the chute is cut, and the chute then restarts in half a minute."""
    site = FifoSite(monkeypatch, give_up_s=270.0, withhold_s=60.0)
    site.parted.add(frozenset((HOME + 1, OTHER_EJECT)))
    site.run(100)
    site.put_on("a", submitted="")
    assert site.submit("a", OTHER_EJECT) is StatusCode.SAVED
    site.crash(OTHER_EJECT, for_s=35)
    site.run(60)
    site.start_robots()
    site.run(60)
    assert site.read("a") == "delivered"


@with_and_without_a_scanner
@pytest.mark.parametrize("victim", ["station", "robot"])
@pytest.mark.parametrize("for_s", [2, 100])
@pytest.mark.parametrize("moment", MOMENTS)
def test_no_crash_in_a_loading_lets_a_parcel_pass_the_head_or_stops_the_belt(site, moment, for_s, victim):
    site.put_on("abc")
    site.once(HOME, moment, lambda site: site.kill(getattr(site, victim), for_s=for_s))
    site.start_robots()
    first, *others = site.follow(*"abc", for_s=150)
    assert site.when is None
    assert first in ("delivered", "unconfirmed", "carrier_lost") and others == ["delivered"] * 2
    assert not site.conveyor.line


def test_other_robots_make_way_for_one_whose_loading_of_the_head_was_interrupted(site):
    site.put_on("ab")
    site.once(HOME, "before Go", lambda site: site.kill(site.robot, for_s=20))
    site.start_robots()
    site.run(10)
    makes_way = site.nodes[HOME]._handover.needs_another_robot
    assert makes_way(1 - site.robot) and not makes_way(site.robot)


def test_rows_that_commit_out_of_order_keep_theirs_through_the_loss_of_the_belts_file(monkeypatch):
    site = FifoSite(monkeypatch, scanner=False)
    site.fate = lambda point: 0.02 if point.what == "wire" and point.to == HOME else 0.0
    site.send(HOME, "submit", TaskRequest("a", EJECT))
    site.run(0.002)
    site.fate = on_time
    assert site.submit("b") is StatusCode.SAVED
    assert "a" not in map(barcode_of, site.nodes[HOME]._own.ledger.committed)
    site.run(1)
    site.crash(HOME, "empty", for_s=1)
    site.belt_memory.table = {}
    site.run(5)
    site.start_robots()
    assert site.follow(*"ab") == ["delivered"] * 2
    assert site.conveyor.left == ["a", "b"]


def test_without_a_scanner_parcels_leave_in_the_order_in_which_they_were_saved(monkeypatch):
    site = FifoSite(monkeypatch, scanner=False)
    for parcel, priority in zip("cab", (0, 0, 9), strict=True):
        assert site.submit(parcel, priority=priority) is StatusCode.SAVED
    site.restart(HOME)
    site.start_robots()
    for count in (1, 2, 3):
        site.run(60, until=lambda count=count: sum(site.places[one] != "stand" for one in "abc") == count)
        assert {one for one in "abc" if site.places[one] != "stand"} == set("cab"[:count])
