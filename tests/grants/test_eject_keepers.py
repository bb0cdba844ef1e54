"""An eject station's receipts share its disk with the rolls that it keeps."""

from skerry.model.node_names import Kind
from tests.grants.site_of_crossings import SiteOfCrossings


def test_an_eject_station_keeps_its_rolls_on_its_disk_after_a_restart():
    site = SiteOfCrossings()
    keeper = site.terms.keepers[-1]
    assert keeper >= Kind.EJECT and site.run(20, site.all_grant)
    site.run(2)

    def rolls():
        return {key for key in site.node(keeper).traffic._ports.disk.load() if key.startswith("traffic/")}

    before = rolls()
    site.suffer("crash", [keeper], 0.2)
    site.run(1)
    assert before and rolls() == before and not site.counts["disk_unreadable"]
