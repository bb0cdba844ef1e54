"""A real station's metrics give no figure that it doesn't know (bug 1322), and miss no outcome."""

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


def test_an_outcome_is_counted_though_it_is_pruned_before_any_scrape(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        with site.editing("site") as settings:
            settings["induct"]["retention_s"] = 5.0
        site.start("induct-0", "eject-0")
        site.submit("P")
        site.insist_stamped("POST", "/v1/tasks/P/cancel")
        eventually(lambda: site.ask("GET", "/v1/tasks/P").status_code == 410)
        assert 'skerry_outcomes_total{state="cancelled"} 1.0' in site.insist("GET", "/metrics").text
