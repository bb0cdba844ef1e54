"""A receipt names the true carrier, whatever an old disk says."""

from tests.induct.fakes import HOME
from tests.runtime.transfer_site import Site


def test_a_lone_station_on_files_from_before_a_call_off_names_no_false_carrier(monkeypatch):
    site = Site(monkeypatch, inducts=1, late=[0, 1])
    site.once(HOME, "Held", lambda site: site.pause(0))
    site.submit("P")
    site.start(0)
    site.run(10, until=lambda: site.when is None)
    site.run(0.3)
    site.back_up(HOME)
    table = dict(site.belt_memory.table)
    site.run(5)
    site.start(1)
    assert (site.follow("P"), site.status("P").robot) == (["delivered"], 1)
    site.belt_memory.table = table
    site.restart(HOME, "old")
    site.run(60)
    assert (site.read("P"), site.vehicles[0].lifted) == ("delivered", set())
    assert site.status("P").robot == 1
