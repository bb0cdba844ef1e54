"""One fault is one alarm, in `skerry status` and in headless Chromium, on a site of real processes."""

import json
import signal

import pytest
from playwright.sync_api import expect

from tests.console.browser import chromium_page
from tests.console.test_stale_news import open_console
from tests.runtime.bench import FOUR_INDUCTS, bench, skerry

pytestmark = pytest.mark.full

INDUCTS = [f"induct-{number}" for number in range(4)]


def test_a_dead_station_and_then_a_cut_switch_are_one_alarm_each(tmp_path):
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS, robots=1) as site, chromium_page(90) as page:
        site.start(*site.names)
        site.await_ready()
        open_console(site, page)
        alarms = page.locator("#alerts li")
        expect(page.locator("#news")).to_contain_text("4 of 4 induct stations answer")

        site.kill("induct-0")
        expect(alarms.locator(".details p")).to_have_text(
            [f"{one} has only 2 of its 3 mirrors in step" for one in INDUCTS[1:]]
        )
        expect(alarms.get_by_role("button")).to_have_text(["induct-0 is down: connection refused"])
        expect(alarms.locator(".remedy")).to_contain_text("Start it")
        alarms.get_by_role("button").click()
        expect(page.locator("#node-name")).to_have_text("induct-0")
        told = skerry("status", "--json", "--site", site.folder)
        answer = json.loads(told.stdout)
        assert told.returncode == 1 and [one["node"] for one in answer["problems"]] == INDUCTS
        assert [one["node"] for one in answer["alarms"]] == ["induct-0"]
        told = skerry("status", "--induct", "induct-1", "--site", site.folder)
        assert told.returncode == 1 and "  induct-0 is down: connection refused\n" in told.stdout

        site.start("induct-0")
        expect(alarms).to_have_count(0)
        for name in INDUCTS[:3]:  # like a station behind a cut switch, a frozen one never answers
            site.running[name].send_signal(signal.SIGSTOP)
        expect(alarms.locator(".details")).to_contain_text(["induct-3 takes no task"])
        expect(alarms.get_by_role("button")).to_have_text(["3 stations can't be reached"])
        for name in INDUCTS[:3]:
            site.running[name].send_signal(signal.SIGCONT)
        expect(alarms).to_have_count(0)
