"""No test may depend on speed, so Hypothesis has no deadline.

Nor may a run of `make` depend on chance, so its profile draws fixed examples. Plain pytest draws new ones.
"""

import os

import pytest
from hypothesis import HealthCheck, settings

import skerry
import skerry_testbed
from skerry.compiled import COMPILED, SWITCH
from tests import schedule

settings.register_profile("fresh", deadline=None, suppress_health_check=[HealthCheck.too_slow])
settings.register_profile("repeatable", settings.get_profile("fresh"), derandomize=True)
settings.load_profile("fresh")


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--own-cores", action="store_true", help="Share the cores out among the workers of -n.")
    parser.addoption("--longest-first", action="store_true", help="Start each worker of -n on long tests.")
    parser.addoption(
        "--within",
        type=float,
        metavar="SECONDS",
        help="Run only the tests marked `main_job`, and a cross-section of the rest that takes so long.",
    )


def pytest_configure(config: pytest.Config) -> None:
    if config.getoption("--own-cores") and (worker := os.environ.get("PYTEST_XDIST_WORKER")):
        number, workers = int(worker.removeprefix("gw")), int(os.environ["PYTEST_XDIST_WORKER_COUNT"])
        cores = sorted(os.sched_getaffinity(0))
        os.sched_setaffinity(0, cores[number * len(cores) // workers : (number + 1) * len(cores) // workers])


@pytest.hookimpl(trylast=True)  # after -m and -k
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if (budget_s := config.getoption("--within")) is not None:
        optional = [item for item in items if not item.get_closest_marker("main_job")]
        chosen = schedule.cross_section(schedule.timed(optional), budget_s)
        left_out = set(optional) - {case.item for case in chosen}
        config.hook.pytest_deselected(items=list(left_out))
        items[:] = [item for item in items if item not in left_out]
    if config.getoption("--longest-first"):
        workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", 1))
        items[:] = [case.item for case in schedule.longest_first(schedule.timed(items), workers)]


def pytest_runtest_setup(item: pytest.Item) -> None:
    if item.get_closest_marker("plain_python") and COMPILED in (skerry.BUILD, skerry_testbed.BUILD):
        pytest.skip(f"needs {SWITCH}=0")


def pytest_terminal_summary(terminalreporter: pytest.TerminalReporter) -> None:
    terminalreporter.write_line(f"The product ran as: {skerry.BUILD}. The test bed: {skerry_testbed.BUILD}.")
