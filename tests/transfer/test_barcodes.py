"""A vehicle's name for its load is a barcode only if its robot's file says so. It then has to match."""

import pytest
from msgspec.structs import replace

from skerry.model.task_id import BARCODE_CHARS
from skerry.net.dock import Ready
from tests.induct.fakes import HOME
from tests.transfer.tracking_site import TrackingSite


class MixedUpSite(TrackingSite):
    """Its belt presents the parcel that `swaps` names for the one that it is asked for."""

    def __init__(
        self,
        monkeypatch,
        name=lambda site, pose: pose.load_id,
        inducts=3,
        chars=BARCODE_CHARS,
        sensors=(),
        **swaps,
    ):
        self.swaps = swaps
        super().__init__(monkeypatch, sensors, load_sensor=True, robots=1, inducts=inducts, settings={})
        vehicle = self.vehicles[0]

        def pursue(aim, now):
            pose = type(vehicle).pursue(vehicle, aim, now)
            return replace(pose, load_id=name(self, pose) if pose.loaded else "", barcode_chars=chars)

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
    assert site.follow(*"PQ", for_s=40) == ["unconfirmed"] * 2
    assert site.places["P"] == site.places["Q"] == "reject"


@pytest.mark.parametrize("strays", [("stray", "another"), ("7", "12"), ("PP", "Q ")])
def test_so_does_each_parcel_with_no_task_from_the_first_on(monkeypatch, strays):
    """Bug 2001."""
    site = MixedUpSite(monkeypatch, **dict(zip("PQ", strays, strict=True)))
    for parcel in "PQR":
        site.submit(parcel)
        site.run(25)
    assert list(map(site.read, "PQR")) == ["unconfirmed", "unconfirmed", "delivered"]
    assert [site.places[one] for one in strays] == ["reject"] * 2


@pytest.mark.parametrize("name", ["", "NOREAD"])
@pytest.mark.parametrize("sensors", [(), ("is_waiting",)])
def test_so_does_one_whose_label_is_not_read(monkeypatch, name, sensors):
    site = MixedUpSite(monkeypatch, lambda site, pose: name, sensors=sensors)
    site.submit("P")
    assert (site.follow("P", for_s=40), site.places["P"]) == (["unconfirmed"], "reject")


def test_a_barcode_may_come_a_few_seconds_after_the_pick(monkeypatch):
    picked_at = []
    site = MixedUpSite(monkeypatch, lambda site, pose: pose.load_id * (site.now > picked_at[0] + 3))
    site.once(HOME, "lifted", lambda site: picked_at.append(site.now))
    site.submit("P")
    assert site.follow("P") == ["delivered"]


def test_a_barcode_is_compared_as_far_as_the_vehicle_reports_it(monkeypatch):
    """Bug 4065."""
    site = MixedUpSite(monkeypatch, lambda site, pose: pose.load_id[:4], chars=4, RRRRRR="RRRS")
    for parcel in (parcels := ("P", "QQQQQQ", "RRRRRR")):
        site.submit(parcel)
    assert site.follow(*parcels, for_s=60) == ["delivered", "delivered", "unconfirmed"]


@pytest.mark.parametrize(
    ("chars", "length", "identifies"), [(0, 1, False), (20, 19, True), (20, 20, False), (64, 64, True)]
)
def test_a_barcode_that_may_have_been_cut_identifies_no_parcel(chars, length, identifies):
    assert Ready(1.0, b"", False, barcode_chars=chars).identifies("7" * length + "#1@0/ab") == identifies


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
    site, parcels = MixedUpSite(monkeypatch, name, chars=0), ("1", "2", "3", "1004", "1005")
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


@pytest.mark.parametrize("is_late", [False, True])
def test_a_parcel_whose_place_a_later_one_took_never_reads_picked_up(monkeypatch, is_late):
    """Bug 2711."""

    def name(site, pose):
        return "" if is_late and not at_the_chute(site, pose) else pose.load_id

    def swap(site):
        site.swaps["P"] = "Q"
        site.at(site.now, lambda: site.submit("Q"))

    site = MixedUpSite(monkeypatch, name)
    site.once(HOME, "Begun", swap)
    site.submit("P")
    said = set()
    for _ in range(150):
        site.run(0.2)
        if status := site.ask(HOME, "read", HOME, "P").status:
            said.add(status.state.value)
    assert (site.places["P"], site.places["Q"]) == ("stand", "reject")
    assert "picked_up" not in said
