"""A station that doesn't know its tasks gives no figure for them. Bug 1322."""

import re

from tests.runtime.bench import bench, eventually


def test_no_gauge_of_tasks_says_0_before_the_station_has_caught_up(tmp_path):
    def gauges():
        page = eventually(lambda: (answer := site.ask("GET", "/metrics")).is_success and answer.text)
        return re.findall(r"(?m)^skerry_(?:tasks|longest)_\w+", page)

    with bench(tmp_path, inducts=2) as site:
        site.start("induct-0", "eject-0")
        assert gauges() == []
        site.start("induct-1")
        eventually(lambda: len(gauges()) >= 7)
