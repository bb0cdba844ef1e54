"""`make test` keeps to its budget, and `make test-full` loses no test by changing their order."""

from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st

from tests import schedule
from tests.schedule import Case, cross_section, longest_first


def cases_of(module, function, *seconds):
    return [Case((module, function, number), module, function, one) for number, one in enumerate(seconds)]


def test_modules_and_their_functions_share_the_budget():
    many, other = cases_of("big", "many", *[1] * 50), cases_of("big", "other", 1)
    slow, small = cases_of("small", "slow", 9), cases_of("small", "quick", 2, 0)
    assert cross_section([*many, *other, *slow, *small], 5) == [*many[:2], *other, *small]


@given(st.lists(st.floats(0, 60)), st.integers(1, 8))
def test_a_new_order_has_each_test_once(seconds, workers):
    cases = cases_of("module", "function", *seconds)
    assert Counter(longest_first(cases, workers)) == Counter(cases)


def test_each_workers_share_begins_with_its_longest_tests():
    ordered = longest_first(cases_of("module", "function", 1, 2, 3, 4, 5, 30, 40, 50, 60), 3)
    assert [case.seconds for case in ordered] == [60, 30, 1, 50, 2, 3, 40, 4, 5]


@pytest.mark.parametrize("case", ["a/b.py::c[d]"])
def test_a_test_is_found_under_the_name_that_its_result_has(request, tmp_path, monkeypatch, case):
    name = f'classname="tests.test_schedule" name="{request.node.name}"'
    (results := tmp_path / "results.xml").write_text(f'<testsuite><testcase {name} time="7"/></testsuite>')
    monkeypatch.setattr(schedule, "DURATIONS", tmp_path / "durations.json")
    schedule.record([results])
    assert [case.seconds for case in schedule.timed([request.node])] == [7]
