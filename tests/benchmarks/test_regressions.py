"""What the table against an earlier commit takes for a regression."""

import pytest

from benchmarks.regressions import row


def report(allocation_s=0.5, broken=0):
    return {
        "belt_wait_s": {"p50": 0.0, "p99": 9.0},
        "allocation_s": {"p50": 0.1, "p99": allocation_s},
        "merge_time_s": None,
        "deliveries_an_hour": 12000,
        "robot_tx_bytes_s": 900,
        "promises": [{"broken": broken}],
    }


@pytest.mark.parametrize(
    ("earlier", "now", "is_well"),
    [
        ([report(), report()], [report(0.6), report(0.6)], True),
        ([report(), report()], [report(), report(2.0)], False),
        ([report(0.2), report(0.8)], [report(1.0), report(1.0)], True),
        ([report(0.01)], [report(0.05)], True),
        ([report()], [report("inf")], False),
        ([report()], [report(broken=1)], False),
        ([None], [report()], True),
        ([report()], [None], False),
    ],
)
def test_a_figure_may_move_within_its_noise(earlier, now, is_well):
    assert row(earlier, now)[1] == is_well
