"""Promise 3 while the radio's key is revoked. `test_agreement.py` has the change of key that revokes none."""

import pytest

from tests.known_issues import known_issue
from tests.sim.test_agreement import KeyedSite, expect_agreement, frozen_fleet, rows_of


@pytest.mark.full
@known_issue(1228, "nodes with the new key don't hear those that have yet to get it")
def test_a_large_fleet_agrees_while_a_revocation_spreads():
    toml = 'seed = 12103\nfleet.robots = 330\nradio.mac = "csma"\n'
    toml += "burst = [{at_s = 4, tasks = 100}, {at_s = 6.05, tasks = 40}]"
    simulation = frozen_fleet(rows_of("hallbrook.map"), toml)
    site = KeyedSite(simulation)
    simulation.start()
    simulation.run_until(6)
    site.apply(site.draft._replace(new_radio_key=True, revokes_radio_key=True))
    expect_agreement(simulation, 15)
