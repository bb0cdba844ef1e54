"""Bug 1156: a vehicle has been pushed clear in its pick, and another has taken the berth."""

from msgspec.structs import replace

from skerry.model.ports import Docking
from tests.induct.fakes import HOME
from tests.runtime.transfer_site import Site


def test_the_other_is_asked_to_make_way_and_the_wait_is_no_jam(monkeypatch):
    site = Site(monkeypatch, robots=1)
    vehicle = site.vehicles[0]

    def wait_in_line(aim, now):
        pose = type(vehicle).pursue(vehicle, None, now)
        return replace(pose, done=aim is None, docking=Docking.WAITING_FOR_BERTH)

    site.once(HOME, "Begun", lambda site: setattr(vehicle, "pursue", wait_in_line))
    site.submit("P")
    site.run(90)
    asks = []
    site.call(HOME, lambda node, now: asks.append(node._handover.needs_a_berth(now)))
    del vehicle.pursue
    assert (asks, site.follow("P", for_s=30)) == ([True], ["delivered"])
