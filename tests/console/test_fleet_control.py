"""An operator pauses the fleet and sends a robot away, in Chromium and at a terminal, on real processes."""

import json
import re

import pytest
from playwright.sync_api import expect

from skerry.cli.plan_change import SiteChange
from skerry.client import Client, Refused
from tests.admin.test_mirrors_and_zones import run
from tests.console.browser import chromium_page
from tests.runtime.bench import SKERRY, bench, eventually, skerry

pytestmark = pytest.mark.full


@pytest.fixture
def site(tmp_path):
    site = bench(tmp_path, inducts=2, robots=2)
    with site as opened:
        with opened.editing("site") as plan:
            plan["places"] = {"workshop": [4, 1, 4, 1], "aisle": [6, 0, 7, 8]}
        opened.start(*opened.names)
        opened.await_ready()
        yield opened


def test_an_operator_pauses_and_sends_in_the_console(site):
    with chromium_page(60) as page, Client(site.folder, patience_s=60) as hub:
        site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
        page.goto(eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1])
        page.on("dialog", lambda dialog: dialog.accept())
        expect(page.locator("#pause-what option")).to_have_count(3)
        page.click("#pause")
        expect(page.locator("#said")).to_contain_text("needs the fleet's token")
        page.fill("#token", site.token)
        page.click("#pause")
        expect(page.locator("#paused")).to_have_text("Paused: the whole fleet")
        expect(page.locator("#others")).to_contain_text("2 paused")
        page.locator("#alerts").get_by_role("button", name="is paused by an operator").click()
        hub.submit("p", "induct-0", "eject-0")
        page.select_option("#pause-what", "aisle")
        page.click("#pause")
        expect(page.locator("#paused")).to_have_text("Paused: the whole fleet, aisle")
        page.click("#resume")
        expect(page.locator("#paused")).to_have_text("Paused: the whole fleet")
        assert hub.task("p", "induct-0").picked_up_at is None
        page.select_option("#pause-what", "")
        page.click("#resume")
        expect(page.locator("#paused")).to_be_hidden()
        site.await_state("p", "delivered")

        page.fill("#search", "robot-1")
        page.select_option("#send-to", "workshop")
        page.click("#send")
        expect(page.locator("#node-facts")).to_contain_text("sent to workshop")
        expect(page.locator("#node-facts")).to_contain_text("at x=4, y=1")
        page.get_by_role("button", name="Release").click()
        expect(page.locator("#node-facts")).not_to_contain_text("workshop")
        expect(page.locator("#drain")).to_have_text("Drain")


def test_a_place_keeps_its_name_until_it_is_resumed(site):
    def command(*words):
        return skerry(*words, "--site", site.folder)

    with Client(site.folder, patience_s=60) as hub:
        hub.pause("aisle")
        with site.editing("site") as plan:
            plan["places"]["aisle-1"] = plan["places"].pop("aisle")
        refused = command("plan", "apply", "--yes")
        assert refused.returncode == 1 and "the place aisle is paused" in refused.stdout
        hub.resume("aisle")
        eventually(lambda: command("plan", "apply", "--yes").returncode == 0)


def test_a_pause_that_comes_after_the_check_outlasts_its_place_s_name(site, monkeypatch):
    """Bug 3202."""
    with Client(site.folder, patience_s=60) as hub:
        monkeypatch.setattr(SiteChange, "_paused", lambda _: hub.pause("aisle") or ())
        with site.editing("site") as plan:
            plan["places"]["aisle-1"] = plan["places"].pop("aisle")
        assert "3 of 3 stations" in run("plan", "apply", "--yes", "--site", site.folder)
        assert site.insist("GET", "/v1/orders").json()["paused"] == ["aisle"]
        hub.resume("aisle")
        eventually(lambda: {*site.insist("GET", "/v1/orders").json()["places"]} == {"workshop", "aisle-1"})
        with pytest.raises(Refused, match="no longer has the place aisle"):
            hub.pause("aisle")


def test_the_commands_name_a_robot_that_has_not_heard_and_a_pause_outlasts_every_restart(site):
    def command(*words):
        return skerry(*words, "--site", site.folder)

    site.kill("robot-1")
    paused = command("pause", "--wait", 6)
    assert paused.returncode == 3 and "no safety stop" in paused.stdout and "robot-1" in paused.stdout
    assert "robot-1 has not heard the last order" in command("status").stdout
    site.kill(*site.running)
    site.start(*site.names)
    eventually(lambda: "robots: 2 paused" in command("status").stdout)
    status = command("status")
    assert (
        status.returncode == 1
        and "the fleet is paused" in status.stdout
        and "not heard the" not in status.stdout
    )
    resumed = command("resume", "--json", "--wait", 60)
    assert resumed.returncode == 0 and json.loads(resumed.stdout)["heard"] == ["robot-0", "robot-1"]

    assert command("send", "robot-0", "--to", "workshop", "--wait", 60).returncode == 0
    eventually(lambda: "parked in workshop: robot-0" in command("status").stdout)
    assert command("send", "robot-1", "--to", "workshop").returncode == 1
    for bad in (
        ("pause", "attic"),
        ("pause", "a/b"),
        ("pause", ".."),
        ("send", "eject-0", "--to", "workshop"),
    ):
        assert command(*bad).returncode == 2
    with Client(site.folder) as hub, pytest.raises(Refused, match="it has aisle, workshop"):
        hub.send("robot-1", "attic")
    assert command("release", "robot-0", "--wait", 60).returncode == 0
    eventually(lambda: "Nothing is wrong" in command("status").stdout)

    stale = site.ask("GET", "/v1/orders").headers["Skerry-Stamp"]
    assert command("resume", "--wait", 60).returncode == 0
    assert site.ask("PUT", "/v1/fleet/pause", headers={"Skerry-Stamp": stale}).status_code == 412
    assert not site.ask("GET", "/v1/orders").json()["fleet_is_paused"]
