"""A station with an empty disk joins the written-off, and finds a parcel of the new volume on its belt."""

import pytest

from tests.induct.fake_site import EJECT, HOME
from tests.ledger.write_offs import ROBOT, WriteOff


@pytest.mark.parametrize("then", ["a robot comes", "a client cancels", "its eject station dies"])
def test_the_old_volume_decides_nothing_about_it(then: str) -> None:
    story = WriteOff(6, 3, owner_is_far=False, retention_s=30)
    site = story.site
    story.cut()
    story.write_off()
    story.accept_loss()
    assert story.save("p") == "waiting"
    story.new_disk_joins_the_written_off(HOME)
    assert site.counts["parcel_adopted"]
    if then == "a robot comes":
        site.start(ROBOT)
    elif then == "a client cancels":
        story.cancel("p")
    else:
        site.crash(EJECT, for_s=330)
    site.run(400)  # an outcome would be pruned by now, and only rows are taken back
    assert (story.ask(HOME, "read", "p"), site.handovers) == ("unconfirmed", [])
    site.start(ROBOT)
    story.heal(100)
    story.read("p")
    story.check()


def test_nor_does_the_new_volume_load_it_once_it_has_been_diverted() -> None:
    story = WriteOff(6, 3, owner_is_far=False, retention_s=30)
    site = story.site
    story.cut()
    story.write_off()
    story.accept_loss()
    assert story.save("p") == "waiting"
    story.new_disk_joins_the_written_off(HOME)
    site.run(400)
    assert not site.hardware[HOME].parcels
    site.start(ROBOT)
    story.heal(100)
    assert not site.handovers, "a robot was told to pick a parcel that had been diverted"
    assert site.counts["ledger_lacks_a_diversion"]
    assert story.read("p") == "unconfirmed"
