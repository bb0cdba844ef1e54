"""A task's times and places are those of what happened to its parcel."""

import shlex

import pytest

from skerry.model.shell_commands import with_command
from skerry.model.tasks import State
from tests.contexts import FixedPlan
from tests.induct.fake_site import HOME, FakeSite
from tests.runtime.transfer_site import Site


def delivered_task(monkeypatch):
    site = Site(monkeypatch)
    site.submit("P")
    site.run(120, until=lambda: site.status("P").state is State.DELIVERED)
    return site, site.status("P")


def test_a_belt_wait_ends_as_the_lift_begins(monkeypatch):
    """Bug 4019."""
    site, task = delivered_task(monkeypatch)
    lift_s = site.nodes[task.induct]._context.handling_s
    assert lift_s >= 1 and task.picked_up_at - task.loading_began_at == pytest.approx(lift_s, abs=0.3)


def test_a_pickup_that_its_station_has_missed_is_not_dated_by_the_restart(monkeypatch):
    """Bug 4208."""
    site = Site(monkeypatch)
    site.submit("P")
    site.run(60, until=lambda: site.places["P"] != "stand")
    site.crash(HOME, for_s=3)
    site.run(60, until=lambda: site.running(HOME))
    site.run(2)
    assert (site.status("P").state, site.status("P").picked_up_at) == (State.PICKED_UP, None)
    assert site.follow("P") == ["delivered"] and site.status("P").picked_up_at is None


def test_no_start_of_a_lift_is_stored_while_an_earlier_release_may_run(monkeypatch):
    monkeypatch.setattr(FixedPlan, "protocol_level", 1)
    _, task = delivered_task(monkeypatch)
    assert task.picked_up_at and task.loading_began_at is None


def test_a_parcel_that_never_had_a_carrier_has_no_place_where_one_was_seen():
    """Bug 4016."""
    site = FakeSite(robots=0, no_robot_s=30.0, give_up_s=28.0, withhold_s=12.0)
    site.submit("P")
    site.run(200, until=lambda: site.status("P").state is State.UNDELIVERABLE)
    assert (site.status("P").reason, site.status("P").last_seen) == ("no_robot", None)


@pytest.mark.parametrize(
    "barcode", ["P-1", "(00)3401", "P-1;touch RAN", "-7", "it's $HOME", "`id`", "'" * 64]
)
def test_a_barcode_in_a_command_for_a_person_stays_text(barcode):
    """Bug 4041."""
    advice = with_command("run ", "skerry stand --head=", barcode, 120)
    _, command, _ = advice.split("`")
    meant = "BARCODE" if barcode in ("`id`", "'" * 64) else barcode
    words = shlex.shlex(command, posix=True, punctuation_chars=True)
    words.whitespace_split = True
    assert list(words) == ["skerry", "stand", f"--head={meant}"] and len(advice) <= 120
