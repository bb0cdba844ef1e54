"""A station that has restarted has forgotten which chutes are dead or full (bug 4057)."""

import pytest

from skerry.model.task_id import barcode_of
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT, FakeSite

STOPS = {
    "dead": lambda site: site.crash(EJECT),
    "full": lambda site: setattr(site.hardware[EJECT], "full", True),
}


@pytest.mark.parametrize("how", STOPS)
@pytest.mark.parametrize("is_saved_before", [True, False])
def test_no_robot_is_loaded_for_a_chute_that_took_nothing_before_the_restart(how, is_saved_before):
    site = FakeSite(late=[0])
    STOPS[how](site)
    site.run(35)
    if is_saved_before:
        site.submit("held")
    site.run(25)
    site.start(0)
    site.restart(HOME)
    site.run(0 if is_saved_before else 1)
    site.submit("held")
    site.submit("free", OTHER_EJECT)
    site.run(1.5)
    assert [barcode_of(task) for _, task, *_ in site.handovers] == ["free"]
    site.run(100)
    assert (site.outcome("held"), len(site.handovers)) == ("waiting", 1)
