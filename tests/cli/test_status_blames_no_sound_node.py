"""`skerry status` calls a node silent only if a station has listened for it in vain for 50 s."""

import json

import pytest

from tests.runtime.bench import Bench, bench, eventually, running, skerry

pytestmark = pytest.mark.full


def start_and_listen_for_a_minute(site):
    site.start(*site.names)
    for name in site.urls:
        eventually(lambda at=name: site.ask("GET", "/v1/robots", at).json().get("listening_s", 0) > 55, 180)
    eventually(lambda: skerry("status", "--site", site.folder).returncode == 0)


def called_silent(site):
    problems = json.loads(skerry("status", "--json", "--site", site.folder).stdout)["problems"]
    return [problem["node"] for problem in problems if problem["kind"] in ("robot_silent", "eject_silent")]


def test_a_robot_is_not_silent_as_soon_as_the_only_induct_station_is_down(tmp_path):
    with running(Bench(tmp_path / "site", 1, 1, 1, zones=[""] * 3)) as site:
        assert len(site.urls) > 1, "the site has no mirror"
        start_and_listen_for_a_minute(site)
        site.kill("induct-0")
        assert "robot-0" not in called_silent(site), "it is called silent"


def test_a_node_is_not_silent_as_soon_as_it_is_added(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        start_and_listen_for_a_minute(site)
        for command in (("add", "robot", "--at", 1, 1), ("apply", "--yes")):
            done = skerry("plan", *command, "--site", site.folder)
            assert done.returncode == 0, done.stderr
        assert "robot-1" not in called_silent(site), "it is called silent"
