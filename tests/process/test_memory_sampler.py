"""A node's memory sample waits for a moment in which processors are not short."""

import pytest

from skerry_testbed.process.memory_sampler import when_calm


@pytest.mark.parametrize(
    ("short_until_s", "patience_s", "expected"),
    [(0, 20, [1, 61]), (7, 20, [8, 61]), (99, 20, [20, 80]), (99, 0.5, [0, 60])],
)
def test_a_sample_is_put_off_while_the_node_waits_for_processors(short_until_s, patience_s, expected):
    now, samples = 0.0, []

    def counts():
        return 0.3 * min(now, short_until_s), int(30 * now)

    pauses_s = when_calm(lambda: samples.append(now), counts, 60.0, patience_s)
    while now < 100:
        now += next(pauses_s)
    assert samples == expected
