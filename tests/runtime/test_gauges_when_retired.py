"""A retired station hears nothing of the site, so it gives no figure that could mute an alert. Bug 1351."""

import re

from tests.runtime.bench import bench, eventually


def test_a_retired_station_has_no_gauge_of_a_chute_or_a_robot(tmp_path):
    def gauges():
        return re.findall(
            r"(?m)^skerry_(?:chute|eject|robot)\w+", site.ask("GET", "/metrics", "induct-1").text
        )

    with bench(tmp_path, inducts=2) as site:
        site.start("induct-0", "induct-1", "eject-0")
        site.await_ready()
        assert site.insist_stamped("PUT", "/v1/nodes/eject-0/drain").is_success
        eventually(lambda: "skerry_chute_drained" in gauges())
        site.kill("induct-1")
        eventually(
            lambda: site.insist_stamped("POST", "/v1/nodes/induct-1/retire?accept_loss=true").is_success
        )
        site.start("induct-1")
        eventually(lambda: "retired" in site.ask("GET", "/readyz", "induct-1").text)
        assert gauges() == []
