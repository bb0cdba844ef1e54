import math

from hypothesis import given
from hypothesis import strategies as st

from skerry_testbed.checker.evidence.chances import when

TIMES = st.sampled_from([-math.inf, *range(6), math.inf])
SPANS = st.dictionaries(st.integers(0, 3), st.lists(st.tuples(TIMES, TIMES), max_size=4))


@given(SPANS, st.sets(st.integers(0, 3)))
def test_a_node_counts_exactly_while_it_is_within_any_of_its_spans(spans, wanted):
    found = when(lambda t, nodes: nodes == wanted, spans, [2.5])
    for t in (half / 2 for half in range(-1, 13)):
        nodes = {node for node, its in spans.items() if any(a <= t < b for a, b in its)}
        assert any(a <= t < b for a, b in found) == (nodes == wanted)
