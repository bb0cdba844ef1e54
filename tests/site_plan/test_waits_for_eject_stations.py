"""While a station waits for its eject stations to bear out its plan, the rest of its work goes on."""

from skerry.model.tasks import StatusCode
from skerry.model.write_behind import DISK_FAILING
from skerry_testbed.world.scenario import FaultSpec
from tests.induct.fake_site import FakeSite
from tests.site_plan.test_on_virtual_time import EJECT, HOME, Site

MIRROR, ADDED = HOME + 1, HOME + 4


class SiteOnTwoHosts(Site):
    """Its fifth station has a host of its own."""

    def address_of(self, node):
        return f"shared-{node % 2}:{node}" if HOME <= node < ADDED else super().address_of(node)


def test_a_retired_station_s_tasks_end_though_its_ledger_has_to_stay_where_it_is():
    """Bug 1842."""
    site = SiteOnTwoHosts("EEEEE..S", "induct-4")
    site.simulation.inject(FaultSpec(kind="crash"), [0])
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.simulation.inject(FaultSpec(kind="crash"), [HOME, EJECT])
    site.apply()
    site.run(10)
    answers = []
    site.simulation.hosts[MIRROR].call(lambda node, now: node.requests.retire(HOME, now, answers.append))
    site.run(100)
    assert answers[0].code is StatusCode.OK
    assert site.read("P", MIRROR).status.state == "undeliverable"
    host = site.simulation.hosts[MIRROR]
    assert "start or remove eject-0" in host.node.requests.health(host.clock()).detail


def test_a_station_that_waits_notices_that_its_disk_works_again():
    """Bug 1930. A new plan comes after a failed write, and before the ledger has recovered."""
    site = FakeSite(1)
    site.hardware[HOME].failing = "unwritten"
    site.restart(HOME)
    assert DISK_FAILING in site.get(HOME, "health").detail
    site.cut = set(site.floor.eject_ids)
    site.call(HOME, lambda node, now: node._ledgers.on_plan(site.config.hosts, site.config.replace_after_s))
    site.hardware[HOME].failing = ""
    site.run(5)
    assert "confirm-plan" in site.get(HOME, "health").detail
