"""Chooses the tests that fit into `make test`, and starts the longest first in `make test-full`.

Both go by `durations.json`, which has the mean seconds of a case for each test function that is not trivial.
`make durations` writes it anew from the results of the last `make test-full`. A test that it doesn't name
counts as instant, so a new test is always part of `make test`, unless it is marked `full`.
"""

import json
import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Sequence
from itertools import accumulate, islice
from pathlib import Path
from statistics import fmean
from typing import NamedTuple
from xml.etree import ElementTree

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
_TRIVIAL_S = 0.05
_LONG_S = 20.0
_FULL_S = 60.0  # a guess for a test marked `full` that has not been timed

Durations = dict[str, dict[str, float]]
"""By module or class, and then by function."""


class Case(NamedTuple):
    item: pytest.Item
    module: str
    function: str
    seconds: float


def timed(items: Iterable[pytest.Item]) -> list[Case]:
    durations: Durations = json.loads(DURATIONS.read_text())
    cases = []
    for item in items:
        *owner, function = item.nodeid.partition("[")[0].split("::")
        module = ".".join(owner).replace(".py", "").replace("/", ".")  # as a JUnit file names it
        guess_s = _FULL_S if item.get_closest_marker("full") else 0.0
        cases.append(Case(item, module, function, durations.get(module, {}).get(function, guess_s)))
    return cases


def cross_section(cases: Sequence[Case], budget_s: float) -> list[Case]:
    """Those that fit the budget, in their order. Modules share it evenly, as do the functions of a module."""
    in_turn = _by_time_spent(cases, lambda case: (case.module, case.function))
    in_turn = _by_time_spent(in_turn, lambda case: case.module)
    totals_s = accumulate(case.seconds for case in in_turn)
    chosen = {case for case, total_s in zip(in_turn, totals_s, strict=True) if total_s <= budget_s}
    return [case for case in cases if case in chosen]


def _by_time_spent(cases: Sequence[Case], group: Callable[[Case], Hashable]) -> list[Case]:
    """Sorted by the time that a case's group has taken once that case has run."""
    spent_s, ends_s = Counter[Hashable](), {}
    for case in cases:
        spent_s[group(case)] += case.seconds
        ends_s[case] = spent_s[group(case)]
    return sorted(cases, key=ends_s.__getitem__)


def longest_first(cases: Sequence[Case], workers: int) -> list[Case]:
    """`--dist worksteal` cuts the list into one share for each worker, so each share begins with long cases.

    The short ones keep their order, since those of one module may share a fixture.
    """
    long = sorted((case for case in cases if case.seconds >= _LONG_S), key=lambda case: -case.seconds)
    short = (case for case in cases if case.seconds < _LONG_S)
    ordered: list[Case] = []
    for worker in range(workers):
        share, head = (len(cases) - len(ordered)) // (workers - worker), long[worker::workers]
        ordered += [*head, *islice(short, max(share - len(head), 0))]
    return [*ordered, *short]


def record(results: Iterable[Path]) -> None:
    """Writes the durations anew, from pytest's JUnit files."""
    times_s = defaultdict[tuple[str, str], list[float]](list)
    for case in (case.attrib for path in results for case in ElementTree.parse(path).iter("testcase")):
        times_s[case["classname"], case["name"].partition("[")[0]].append(float(case["time"]))
    durations: Durations = {}
    for (module, function), each_s in sorted(times_s.items()):
        if (mean_s := fmean(each_s)) >= _TRIVIAL_S:
            durations.setdefault(module, {})[function] = round(mean_s, 2)
    DURATIONS.write_text(json.dumps(durations, indent=1) + "\n")


if __name__ == "__main__":
    record(map(Path, sys.argv[1:]))
