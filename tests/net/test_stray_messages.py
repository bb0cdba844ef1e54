"""No sealed message stops a node, whichever nodes and cells it names."""

from contextlib import suppress

import pytest

from skerry.model.errors import MustStop
from skerry.model.node_names import Kind
from tests.net.stray_messages import TYPES, Strays

SPEAKERS = [(link, kind) for link in TYPES for kind in Kind if (link, kind) != ("wire", Kind.ROBOT)]


@pytest.mark.parametrize("seed", range(2))
@pytest.mark.parametrize(("link", "speakers"), SPEAKERS)
def test_every_node_outlives_the_strays(monkeypatch, link, speakers, seed):
    """Except that an induct station is believed if it says that a second copy has taken a ledger over."""
    strays = Strays(monkeypatch, seed)
    with suppress(*[MustStop] * ((link, speakers) == ("wire", Kind.INDUCT))):
        strays.play(link, speakers, 1000)
    assert not (strays.site.counts["dock_forged"] or strays.site.counts["wire_forged"]), "they were not read"
