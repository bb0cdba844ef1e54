"""What the audit has found on real nodes, told again on virtual time."""

from tests.archive.records import HOUR, NOON, run, store, task
from tests.induct.fakes import HOME
from tests.runtime.transfer_site import Site


def test_a_lone_station_on_files_from_before_a_call_off_names_no_false_carrier(monkeypatch):
    """The chute's receipt names the true one."""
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


def test_a_trace_warns_of_a_gap_that_may_hide_a_task_of_its_barcode(tmp_path):
    """The second attempt was delivered, and pruned, while the archive was away."""
    path = tmp_path / "archive.db"
    store(path, NOON, task("tote", NOON))
    store(path, NOON + 5 * HOUR, task("tote", NOON + 5 * HOUR, attempt=3), gaps=["induct-0"])
    traced = run(path, "trace", "tote", "--offline")
    assert traced.exit_code == 0 and "attempt 1" in traced.output and "attempt 3" in traced.output
    assert "There is a gap" in traced.output
