"""Whoever holds one eject station's key can't stop an induct station, however small the site is."""

import pytest

from skerry.model.errors import MustStop
from skerry.net.authenticated_channel import _SUPERSEDED
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.known_issues import BugShows, known_issue
from tests.net.test_stolen_keys import channel_of


@pytest.mark.parametrize(
    "chutes", ["SS", pytest.param("S", marks=known_issue(1167, "a site's only other station is believed"))]
)
def test_a_lone_induct_station_runs_on_when_an_eject_station_calls_it_an_old_copy(chutes):
    site = FakeSite(1, robots=0, late=[EJECT], chutes=chutes)
    channel_of(site, EJECT, "wire")._emit(HOME, _SUPERSEDED, site.nodes[HOME]._wire.incarnation, 0, 0)
    try:
        site.run(1)
    except MustStop as stop:
        raise BugShows(stop) from None
