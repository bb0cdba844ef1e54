"""Bug 590: a carrier gets time for the detour that a closed aisle forces on it."""

import pytest
from msgspec.structs import replace

from skerry.model.node_names import Kind
from skerry.model.tasks import StatusCode
from skerry.site_plan.signed_plan import Layout
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.scenario import FaultSpec
from tests.site_plan.test_on_virtual_time import EJECT, Site

WIDTH = 300
ROWS = ["EEE".ljust(WIDTH, "."), ".".rjust(WIDTH, "@"), "S".ljust(WIDTH, ".")]
PASSAGE = WIDTH + 4


class SiteWithAPassage(Site):
    """The world's vehicles ignore plans. So only the plans have the passage, and all go round the shelf."""

    is_open = True

    def __init__(self):
        super().__init__("\n".join(ROWS), config=ConfigOverrides())
        assert self.submit("P", EJECT) is StatusCode.SAVED
        self.run(15)
        assert self.read("P").status.state == "picked_up"

    def sign(self, *without):
        plan, free = super().sign(*without).plan, self.simulation.fleet_setup.floor.free.copy()
        free.flat[PASSAGE] = self.is_open
        layout = replace(plan.layout, free=Layout.pack(free))
        self.plans[-1] = self.deployment.site.sign(replace(plan, layout=layout))
        return self.plans[-1]


def test_a_carrier_that_has_to_go_a_long_way_round_delivers():
    site = SiteWithAPassage()
    site.is_open = False
    site.apply()
    site.run(300)
    assert site.read("P").status.state == "picked_up"
    site.run(400)
    assert site.read("P").status.state == "delivered"


@pytest.mark.parametrize(("closes", "within_s"), [(True, 1500), (False, 290)])
def test_a_dead_carriers_task_still_ends_and_no_other_plan_puts_that_off(closes, within_s):
    site = SiteWithAPassage()
    site.simulation.inject(FaultSpec(kind="crash"), [0])
    site.is_open = not closes
    site.apply()
    site.run(within_s)
    assert site.read("P").status.reason == "carrier_lost"


def test_a_sequencer_that_inherits_a_carried_parcel_allows_for_a_detour():
    """Bug 608. The carrier may be anywhere, though belt and chute have a short way."""
    site = SiteWithAPassage()
    site.simulation.inject(FaultSpec(kind="crash", for_s=1), [Kind.INDUCT])
    site.simulation.inject(FaultSpec(kind="crash"), [0])
    site.run(330)
    assert site.read("P").status.state == "picked_up"
    site.run(1200)
    assert site.read("P").status.reason == "carrier_lost"
