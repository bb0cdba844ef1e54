"""A real Prometheus, started on the files in a site's folder, answers each query of the Grafana dashboard."""

import json
import re
import subprocess

import httpx
import pytest

from skerry.admin.examples import EXAMPLES
from tests.runtime.bench import bench, eventually, own_address

pytestmark = pytest.mark.full


def test_prometheus_scrapes_a_new_site_and_names_its_stations(tmp_path):
    panels = json.loads((EXAMPLES / "grafana.json").read_text())["panels"]
    queries = [target["expr"] for panel in panels for target in panel["targets"]]
    with bench(tmp_path, inducts=2) as site:
        floor = site.folder / "floor.map"
        floor.write_text(floor.read_text().replace("\n.........", "\n....C....", 1))
        with site.editing("site") as config:
            config["equipment"] = {"battery": {}}
            config["nodes"]["induct-1"]["label"] = "DOCK-B"
        site.start(*site.names)
        settings = site.folder / "prometheus.yml"
        subprocess.run(["promtool", "check", "config", settings], check=True)
        settings.write_text(settings.read_text().replace("15s", "1s"))
        address = "{}:{}".format(*own_address())
        options = f"--config.file={settings}", f"--storage.tsdb.path={tmp_path / 'tsdb'}"
        site.spawn("prometheus", ["prometheus", *options, f"--web.listen-address={address}"])
        eventually(lambda: "ready to receive" in site.log("prometheus"))

        def ask(query):
            answer = httpx.get(f"http://{address}/api/v1/query", params={"query": query}, trust_env=False)
            return [one["metric"] for one in answer.raise_for_status().json()["data"]["result"]]

        names = {name for query in queries for name in re.findall(r"skerry_\w+|\w+:\w+", query)}
        eventually(lambda: all(map(ask, names)))
        for query in queries:
            ask(query)
        (state,) = ask("robot:state")
        assert (state["robot"], state["loaded"]) == ("robot-0", "0") and "fault" not in state

        eventually(lambda: len(ask("up == 1")) == len(ask("up")))
        site.kill("induct-1")
        down = eventually(lambda: ask('ALERTS{alertname="StationDown",instance=~"DOCK-B.*"}'))
        assert down[0]["instance"] == "DOCK-B (induct-1)"
