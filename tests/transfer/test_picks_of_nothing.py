"""A belt that withdraws a parcel under a pick leaves the vehicle with nothing."""

from math import inf

import pytest

from skerry.net.wire.messages import RejectReport, UnloadRequest
from tests.induct.fake_site import EJECT
from tests.induct.fakes import HOME
from tests.known_issues import expect, known_issue
from tests.runtime.test_transfers_with_two_faults import revoke
from tests.transfer.tracking_site import EVERY_SENSOR, TrackingBelt, TrackingSite


def restart_with_an_old_belt_file(site, moment):
    """The file is from when it listed the parcel as waiting."""
    old = {}

    def strike(site):
        site.at(site.now + 0.1, lambda: setattr(site.belt_memory, "table", old))
        site.kill(HOME, for_s=0.2)

    site.submit("P")
    site.run(1)
    old.update(site.belt_memory.table)
    site.once(HOME, moment, strike)
    site.start(0)


@pytest.mark.parametrize("moment", ["Held", "before Go", "Begun", "lifted"])
def test_a_station_whose_belt_file_is_old_withdraws_no_parcel_that_is_being_picked(monkeypatch, moment):
    """Bug 1720."""
    close, withdrawn = TrackingBelt.close, []

    def note(belt, task):
        withdrawn.append(belt.site.presented)
        close(belt, task)

    monkeypatch.setattr(TrackingBelt, "close", note)
    site = TrackingSite(monkeypatch, late=[0])
    restart_with_an_old_belt_file(site, moment)
    assert site.follow("P") == ["delivered"] and not (moment == "Begun" and "P" in withdrawn)
    site.submit("Q")
    assert site.follow("Q") == ["delivered"]


@pytest.mark.parametrize("berths", [1, 2])
@pytest.mark.parametrize("robots", [1, 2])
def test_a_parcel_that_a_pick_has_missed_is_fetched_again(monkeypatch, robots, berths):
    """Bug 1721. The belt withdraws it by itself, as when its controller restarts."""
    site = TrackingSite(monkeypatch, robots=robots, berths=berths)
    site.once(HOME, "Begun", lambda site: setattr(site, "opened", None))
    site.submit("P")
    assert (site.follow("P", for_s=120), site.places["P"]) == (["delivered"], "eject-0")


def test_one_that_three_picks_have_missed_is_diverted(monkeypatch):
    monkeypatch.setattr(TrackingBelt, "open", lambda *_: None)
    site = TrackingSite(monkeypatch, robots=2)
    site.submit("P")
    assert (site.follow("P", for_s=120), site.places["P"]) == (["no_robot"], "diverted")
    assert site.counts["loading_withdrawn"] == 2


@pytest.mark.parametrize("inducts", [1, 6])
@pytest.mark.parametrize("late", [UnloadRequest, RejectReport])
def test_a_late_message_from_a_missed_pick_counts_for_nothing_in_its_robots_next(monkeypatch, late, inducts):
    """The message is repeated just as that robot begins to pick the parcel again."""
    site, rows = TrackingSite(monkeypatch, robots=1, inducts=inducts), []

    def repeat(site):
        label = site.vehicles[0].driver._file.deck.at(0).label
        message = UnloadRequest(label, 0, "", 999) if late is UnloadRequest else RejectReport(label, 0)
        site.call(EJECT, lambda node, now: [node._wire.send(one, message) for one in site.inducts])
        site.at(site.now + 0.3, lambda: rows.append(site.nodes[HOME]._own.ledger.rows[label.task]))

    def miss(site):
        site.opened = None
        site.at(site.now + 4, lambda: site.once(HOME, "Begun", repeat))

    site.once(HOME, "Begun", miss)
    site.submit("P")
    assert (site.follow("P", for_s=120), site.places["P"]) == (["delivered"], "eject-0")
    assert [(row.picked, row.permits, row.rejected) for row in rows] == [(False, (), False)]


@pytest.mark.parametrize("lists_picks", [False, True])
def test_a_pick_that_was_never_finished_delivers_nothing(monkeypatch, lists_picks):
    """Bug 1820."""
    site = TrackingSite(monkeypatch, robots=1)
    if lists_picks:
        site.list_picks(0)
    site.once(HOME, "Begun", lambda site: (site.places.update(P="a person's hands"), site.kill(0, for_s=25)))
    site.submit("P")
    site.run(90)
    assert site.has_ended("P") and site.places["P"] == "a person's hands"
    assert site.read("P") != "delivered"


@pytest.mark.parametrize(
    ("lists_picks", "counts", "outcome"),
    [(True, False, "delivered"), (False, True, "delivered"), (False, False, "unconfirmed")],
)
def test_one_that_was_finished_reaches_its_chute(monkeypatch, lists_picks, counts, outcome):
    site = TrackingSite(monkeypatch, robots=1, counts=counts)
    if lists_picks:
        site.list_picks(0)
    site.run(70 * counts)
    site.once(HOME, "lifted", lambda site: site.kill(0, for_s=25))
    site.submit("P")
    assert (site.follow("P", for_s=60), site.places["P"]) == ([outcome], "eject-0")


@pytest.mark.parametrize("down_s", [8, 25])
def test_a_parcel_that_was_taken_by_hand_before_a_power_cut_is_not_delivered(monkeypatch, down_s):
    """A fix of bug 1653 must not take this passing for the vehicle's pick."""
    site = TrackingSite(monkeypatch, robots=1)

    def cut_the_power():
        for method in (*EVERY_SENSOR, "open"):
            monkeypatch.setattr(TrackingBelt, method, lambda *_: None)
        site.crash(HOME, for_s=1)

    def strike(site):
        site.places["P"] = "a person's hands"
        site.at(site.now + 4, cut_the_power)
        site.kill(0, for_s=down_s)

    site.once(HOME, "Begun", strike)
    site.submit("P")
    assert site.follow("P", for_s=90) == ["unconfirmed"]


@pytest.mark.parametrize(
    ("berths", "witness"),
    [
        (1, {}),
        (2, {"load_sensor": True}),
        (2, {"counts": True}),
        pytest.param(2, {}, marks=known_issue(1847, "it ends unconfirmed in its chute")),
    ],
)
def test_a_parcel_whose_robot_never_comes_back_for_it_goes_to_another(monkeypatch, berths, witness):
    """Bug 1822."""
    site = TrackingSite(monkeypatch, robots=2, late=[1], berths=berths, **witness)
    site.run(70)  # a chute's counter can't tell at first
    site.once(HOME, "before Go", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    site.run(5)
    site.start(1)
    outcomes = site.follow("P", for_s=90)
    assert outcomes in (["delivered"], ["unconfirmed"]) and site.places["P"] == "eject-0"
    expect(outcomes == ["delivered"], outcomes)


@pytest.mark.parametrize("witness", [{}, {"load_sensor": True}, {"counts": True}])
@pytest.mark.parametrize("back_s", [1, 30, inf])
def test_it_is_not_delivered_if_the_first_vehicle_takes_it_after_all(monkeypatch, witness, back_s):
    site = TrackingSite(monkeypatch, robots=2, late=[1], berths=2, give_up_s=100.0, **witness)
    site.run(70)
    old = site.vehicles[0]

    def take_it(site):
        old._lift(old.driver._file.deck.lift)
        site.at(site.now + back_s, lambda: site.start(0))

    site.once(HOME, "Begun", lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    site.run(5)
    site.once(HOME, "Begun", take_it)
    site.start(1)
    assert site.follow("P", for_s=400) == ["unconfirmed"]
    assert (site.when, site.places["P"]) == (None, 0 if back_s == inf else "reject")


@pytest.mark.parametrize("moment", ["before Go", "Begun"])
def test_a_parcel_whose_robot_is_removed_from_the_plan_goes_to_another(monkeypatch, moment):
    """Bug 2410."""
    site = TrackingSite(monkeypatch, robots=2, late=[1], give_up_s=270.0)
    site.once(HOME, moment, lambda site: site.kill(0, for_s=inf))
    site.submit("P")
    site.run(5)
    revoke(site, 0)
    site.start(1)
    assert (site.follow("P", for_s=120), site.places["P"]) == (["delivered"], "eject-0")
