"""A vehicle's name for its load may be a barcode, or only its own number."""

import pytest
from msgspec.structs import replace

from tests.induct.fakes import HOME
from tests.transfer.tracking_site import TrackingSite


class MixedUpSite(TrackingSite):
    """Its belt has no sensor, and presents the parcel that `swaps` names for the one that it is asked for."""

    def __init__(self, monkeypatch, name=lambda site, pose: pose.load_id, inducts=3, **swaps):
        self.swaps = swaps
        super().__init__(monkeypatch, (), load_sensor=True, robots=1, inducts=inducts, settings={})
        vehicle = self.vehicles[0]

        def pursue(aim, now):
            pose = type(vehicle).pursue(vehicle, aim, now)
            return replace(pose, load_id=name(self, pose) if pose.loaded else "")

        vehicle.pursue = pursue

    @property
    def presented(self):
        return self.swaps.get(self.opened) or super().presented

    @presented.setter
    def presented(self, _):
        """As in its base class."""


def at_the_chute(site, pose):
    return pose.cell in site.floor.ejects


@pytest.mark.parametrize("is_late", [False, True])
def test_another_parcel_of_the_belt_goes_to_a_reject_lane(monkeypatch, is_late):
    def name(site, pose):
        return "" if is_late and not at_the_chute(site, pose) else pose.load_id

    site = MixedUpSite(monkeypatch, name, P="Q", Q="P")
    site.pause(0)
    site.submit("P")
    site.submit("Q")
    site.resume(0)
    site.run(30 * is_late)  # until the barcode comes, the load sensor shows a pickup
    assert site.follow(*"PQ", for_s=30) == ["unconfirmed"] * 2
    assert site.places["P"] == site.places["Q"] == "reject"


def test_so_does_a_parcel_with_no_task_once_the_vehicle_has_reported_a_barcode(monkeypatch):
    site = MixedUpSite(monkeypatch, Q="stray")
    for parcel in "PQR":
        site.submit(parcel)
        site.run(20)
    assert list(map(site.read, "PQR")) == ["delivered", "unconfirmed", "delivered"]
    assert site.places["stray"] == "reject"


@pytest.mark.parametrize(
    "name",
    [
        lambda site, pose: f"load-{pose.load_id}",
        lambda site, pose: str(int(pose.load_id) % 3 + 1),
        lambda site, pose: pose.load_id if at_the_chute(site, pose) else "unread",
    ],
    ids=["a name of its own", "a count that is also a barcode", "a barcode that comes late"],
)
def test_a_vehicles_own_name_for_its_load_costs_no_parcel(monkeypatch, name):
    site, parcels = MixedUpSite(monkeypatch, name), ("1", "2", "3", "1004", "1005")
    for parcel in parcels:
        site.submit(parcel)
    assert site.follow(*parcels) == ["delivered"] * len(parcels)


@pytest.mark.parametrize("outage_s", [0, 60])
def test_so_does_a_parcel_that_was_saved_after_the_pick_had_been_ordered(monkeypatch, outage_s):
    """Bug 2470. In an outage of the belt's station, a mirror is asked for the permit."""

    def swap(site):
        site.swaps["P"] = "Q"
        site.at(site.now, lambda: site.submit("Q"))

    site = MixedUpSite(monkeypatch, inducts=6)
    site.once(HOME, "Begun", swap)
    site.submit("P")
    site.run(10, until=lambda: site.places.get("Q") == 0)
    if outage_s:
        site.run(0.5)
        site.crash(HOME, for_s=outage_s)
    site.run(30)
    assert site.places["Q"] == "reject"
    site.run(outage_s)
    assert site.follow("P", for_s=30) == ["unconfirmed"]


def test_a_parcel_whose_place_a_later_one_took_never_reads_picked_up(monkeypatch):
    """Bug 2711."""

    def swap(site):
        site.swaps["P"] = "Q"
        site.at(site.now, lambda: site.submit("Q"))

    site = MixedUpSite(monkeypatch)
    site.once(HOME, "Begun", swap)
    site.submit("P")
    said = set()
    for _ in range(150):
        site.run(0.2)
        if status := site.ask(HOME, "read", HOME, "P").status:
            said.add(status.state.value)
    assert (site.places["P"], site.places["Q"]) == ("stand", "reject")
    assert "picked_up" not in said
