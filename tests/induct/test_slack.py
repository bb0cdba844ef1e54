"""The order in which a belt's parcels leave, and the chutes that they get, when cutoffs are near."""

import pytest

from skerry.induct.loading import ranking
from skerry.model.capabilities import Capabilities
from skerry.model.task_id import barcode_of
from tests.induct.fake_site import EJECT, HOME, UNIX_S, FakeSite

HOURS_S = 6 * 3600
FAR = EJECT + 1


def with_a_far_chute(**more):
    return FakeSite(late=[0], chutes="S" + "." * 120 + "S", **more)


def submit(site, task, due_in_s, *eject, **terms):
    site.submit(task, *eject, cutoff=UNIX_S + site.now + due_in_s, **terms)
    site.run(2)


def loaded(site, count):
    site.start(0)
    site.run(300 * count, until=lambda: len(site.handovers) >= count)
    return [barcode_of(task) for _, task, *_ in site.handovers]


@pytest.mark.parametrize("waited_s", [0, 70, 1500])
def test_an_urgent_parcel_goes_first_however_long_the_others_have_waited(waited_s):
    site = FakeSite(late=[0])
    site.submit("no cutoff")
    submit(site, "idle", HOURS_S)
    site.run(waited_s)
    submit(site, "urgent", 100)
    assert loaded(site, 3) == ["urgent", "no cutoff", "idle"]


def test_the_drive_counts_so_a_later_cutoff_at_a_far_chute_goes_first():
    site = with_a_far_chute()
    submit(site, "near", 150)
    submit(site, "far", 170, FAR)
    assert loaded(site, 1) == ["far"]


def test_a_parcel_becomes_urgent_as_it_waits():
    site = FakeSite(late=[0])
    submit(site, "idle", HOURS_S)
    site.run(400)
    submit(site, "due", 700)
    site.run(600)
    assert loaded(site, 1) == ["due"]


@pytest.mark.parametrize("waited_s", [0, 200], ids=["at once", "after it was urgent"])
def test_a_parcel_that_is_too_late_overtakes_none(waited_s):
    site = with_a_far_chute()
    submit(site, "idle", HOURS_S)
    submit(site, "hopeless", 30 + waited_s, FAR)
    site.run(waited_s)
    submit(site, "urgent", 200)
    assert loaded(site, 3) == ["urgent", "idle", "hopeless"]


def test_a_priority_goes_before_a_cutoff():
    site = FakeSite(late=[0])
    submit(site, "idle", HOURS_S)
    submit(site, "urgent", 200)
    submit(site, "wanted", HOURS_S, priority=1)
    submit(site, "both", 230, priority=1)
    assert loaded(site, 4) == ["both", "wanted", "urgent", "idle"]


def test_a_robot_with_a_capability_takes_an_urgent_parcel_that_does_not_need_it():
    site = FakeSite(late=[0], capabilities=Capabilities({"oversize": 1}, {0: ("oversize",)}))
    submit(site, "big", HOURS_S, requires=("oversize",))
    submit(site, "urgent", 100)
    assert loaded(site, 2) == ["urgent", "big"]


@pytest.mark.parametrize("disk", [None, "kept", "empty"])
def test_a_stream_of_urgent_parcels_holds_no_parcel_up_for_ever(monkeypatch, disk):
    """Bug 4060, if its station restarts."""
    monkeypatch.setattr(ranking, "OVERTAKEN_MAX", 3)
    site = FakeSite(late=[0])
    site.submit("idle")
    site.run(300)
    for number in range(4):
        submit(site, f"urgent-{number}", 200)
        order = loaded(site, number + 1)
        if disk and number == 1:
            site.run(3)
            site.restart(HOME, disk)
    assert order == ["urgent-0", "urgent-1", "urgent-2", "idle"]


def test_against_other_belts_a_parcel_seems_to_have_waited_for_what_its_slack_lacks():
    site = FakeSite(late=[0])
    submit(site, "idle", HOURS_S)
    submit(site, "urgent", 100)
    ranks = site.auctioneers[HOME].ranks
    assert site.config.urgent_s - 100 < ranks["idle"] - ranks["urgent"] < site.config.urgent_s - 50


@pytest.mark.parametrize(
    ("due_in_s", "waited_s", "chute"),
    [(HOURS_S, 0, FAR), (100, 0, EJECT), (700, 600, EJECT), (5, 0, FAR)],
    ids=["idle", "urgent", "urgent later", "too late"],
)
def test_an_urgent_parcel_takes_the_nearest_chute_though_it_is_busy(due_in_s, waited_s, chute, monkeypatch):
    site = FakeSite(late=[0], chutes="S" + "." * 30 + "S")
    monkeypatch.setattr(site.nodes[HOME]._chutes, "load_of", lambda chute: 0.9 * (chute == EJECT))
    submit(site, "first", HOURS_S, priority=9)
    submit(site, "it", due_in_s, ejects=(EJECT, FAR))
    site.run(waited_s)
    loaded(site, 2)
    assert site.status("it").task_request.eject == chute
