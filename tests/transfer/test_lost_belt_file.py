"""What a client was told holds without the belt's file, since the ledger has it too."""

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import FIRST
from tests.induct.fakes import HOME
from tests.induct.test_fifo_belt import FifoSite
from tests.transfer.tracking_site import TrackingSite


def cancel_in_mid_belt(site):
    site.put_on("abcde")
    for parcel in "bde":
        assert site.ask(HOME, "cancel", parcel).code is StatusCode.OK


@pytest.mark.parametrize("scanner", [False, True])
@pytest.mark.parametrize("writes_back", range(9))
def test_cancelled_parcels_are_diverted_in_their_turn(monkeypatch, writes_back, scanner):
    """Bug 1105."""
    site = FifoSite(monkeypatch, scanner)
    cancel_in_mid_belt(site)
    site._running = None
    site.swap(HOME, site.belt_memory, writes_back)
    site.run(5)
    site.start_robots()
    assert site.follow(*"ac") == ["delivered"] * 2
    assert (site.conveyor.left, site.conveyor.diverted) == (list("ac"), list("bde"))


def test_their_rows_are_kept_until_then(monkeypatch):
    site = FifoSite(monkeypatch, scanner=False, retention_s=5.0)
    cancel_in_mid_belt(site)
    site.run(60)
    site.crash(HOME, "empty", for_s=1)
    site.belt_memory.table = {}
    site.run(5)
    site.start_robots()
    site.run(60)
    assert (site.conveyor.left, site.conveyor.diverted) == (list("ac"), list("bde"))
    assert site.ask(HOME, "read", HOME, "b").code is StatusCode.GONE


@pytest.mark.parametrize("how", ["cancelled", "evacuated"])
def test_any_other_belt_diverts_them_at_once(monkeypatch, how):
    """Bug 1164."""
    site = TrackingSite(monkeypatch, inducts=6, late=[0])
    site.submit("P")
    if how == "cancelled":
        site.hangs_until = site.now + 10
        assert site.ask(HOME, "cancel", "P").code is StatusCode.OK
    site.crash(HOME, "empty")
    site.belt_memory.table = {}
    del site.threads[HOME]
    site.run(30)
    if how == "evacuated":
        assert any(site.ask(FIRST, "evacuate", HOME).code is StatusCode.OK for _ in range(10))
    site.start(HOME)
    site.run(10)
    assert (site.outcome("P"), site.places["P"]) == ("cancelled", "diverted")
