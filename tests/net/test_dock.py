"""A robot that has the key but talks nonsense brings no station down."""

from random import Random
from unittest.mock import Mock

from hypothesis import given
from hypothesis import strategies as st

from skerry.model.ports import Label
from skerry.model.strategy import DOCK_SYNC_BYTES
from skerry.net import dock as said
from tests.contexts import context_of
from tests.induct.fake_site import EJECT, HOME, KEY, FakeSite
from tests.induct.fakes import FakeLink

texts = st.one_of(st.text(max_size=4), st.just("p"), st.integers(1050, 1150).map(lambda size: "x" * size))
nodes = st.one_of(st.sampled_from([HOME, EJECT]), st.integers(-(2**63), 2**63))
labels = st.builds(Label, texts, nodes, nodes)
messages = st.one_of(
    st.builds(said.Ready, st.floats(), st.just(b"bidder"), st.booleans()),
    st.builds(said.Welcome, st.booleans(), st.just(bytes(DOCK_SYNC_BYTES)), nodes, st.booleans()),
    st.builds(said.AskToken, texts),
    st.builds(said.Arrived, labels, texts),
    st.builds(said.Dropped, labels),
    st.just(said.Leaving()),
)


@given(st.sampled_from([HOME, EJECT]), st.lists(messages, min_size=1, max_size=4))
def test_nonsense_crashes_nothing_and_delivers_nothing(station: int, nonsense: list[said.Message]) -> None:
    site = FakeSite(late=[0])
    site.submit("p")
    site.vehicles[0].cell = site.floor.cell_of(station)
    dock = said.open_dock(
        context_of(0, site.floor, 3.0, KEY, Random(0), Mock(), Mock()), FakeLink(site, 0, "dock"), 8
    )
    site.nodes[0] = Mock(on_dock=dock.receive, step=lambda now, frames: now + 60)
    site._origins[0] = -site.now
    site.vehicles[0].busy_until = 60
    for message in nonsense:
        dock.send(station, message)
        site.run(0.1)
    assert not site.counts["dock_stale"]
    assert site.outcome("p") != "delivered"
