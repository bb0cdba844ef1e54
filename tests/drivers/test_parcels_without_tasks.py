"""A belt's scanner may show a parcel that has no task yet."""

from skerry.model.node_names import NOBODY
from skerry.model.ports import Label
from skerry.model.tasks import StatusCode, TaskRequest
from tests.drivers.test_blind_hardware import BlindSite, ScanningBelt
from tests.induct.fake_site import EJECT, HOME
from tests.induct.test_tombstones import overwrite_tombstones


class ReadsBarcodes(ScanningBelt):
    def scan(self):
        return super().scan() if self.site.labels else [Label("P", NOBODY, NOBODY)]


def test_such_a_parcel_needs_no_date_and_is_no_sign_of_a_lost_task(monkeypatch):
    site = BlindSite(monkeypatch, ReadsBarcodes)
    site.run(5)
    site.restart(HOME)
    site.run(5)
    for _ in range(2):
        overwrite_tombstones(site, monkeypatch)
    assert site.ask(HOME, "submit", TaskRequest("Q", EJECT)).code is StatusCode.INVALID
    site.submit("P")
    assert site.follow("P", for_s=120) == ["delivered"]
    assert site.ask(HOME, "submit", TaskRequest("P", EJECT, attempt=2)).code is StatusCode.INVALID
