"""`skerry console` in headless Chromium, on a site of real processes with no emulator."""

import re
import signal
import time
from datetime import UTC, datetime, timedelta

import pytest
from playwright.sync_api import expect

from skerry.client import Client
from tests.console.browser import chromium_page
from tests.runtime.bench import FOUR_INDUCTS, SKERRY, Bench, bench, eventually, running
from tests.runtime.test_sorting_site import FOUR_CHUTES, ODD, Hub

pytestmark = pytest.mark.full

SHOWN_WITHIN_S = 60


def follow(page, barcode):
    page.fill("#search", barcode)
    page.locator("#found").get_by_role("button", name=barcode).click()
    expect(page.locator("#story-id")).to_have_text(barcode)


def test_an_operator_sees_the_dead_follows_a_parcel_and_gives_commands(tmp_path):
    four = bench(tmp_path, inducts=4, floor=FOUR_INDUCTS, ejects=2, robots=2)
    with four as site, chromium_page(90) as page:
        hub = Client(site.folder, patience_s=90)
        site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
        page.goto(eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1])
        expect(page.locator("#about")).to_contain_text("no station has answered yet")
        site.start(*site.names)
        expect(page.locator("#news")).to_contain_text("4 of 4 induct stations answer")
        eventually(
            lambda: all(node.age_s is not None for node in [*hub.status().robots, *hub.status().ejects])
        )
        expect(page.locator("#working")).to_have_text("2")

        site.kill("robot-1", "eject-1")
        killed_at = time.monotonic()

        # Meanwhile, the commands. With its one living robot drained, parcels stay on their belts.
        page.on("dialog", lambda dialog: dialog.accept())
        page.fill("#search", "robot-0")
        page.click("#drain")
        expect(page.locator("#said")).to_contain_text("needs the fleet's token")
        page.fill("#token", site.token)
        page.click("#drain")
        expect(page.locator("#node-facts")).to_contain_text("drained")
        eventually(lambda: hub.status().robots[0].activity == "drained")
        hub.submit("<b>1</b>", "induct-0", "eject-0", cutoff=datetime.now(UTC) + timedelta(minutes=4))
        hub.submit("second", "induct-0", "eject-1")
        expect(page.locator("#at-risk")).to_contain_text("<b>1</b>")
        follow(page, "<b>1</b>")
        page.click("#cancel")
        expect(page.locator("#state")).to_have_text("cancelled")
        follow(page, "second")
        page.fill("#to", "eject-0")
        page.click("#redirect")
        expect(page.locator("#route")).to_contain_text("induct-0 to eject-0")
        assert hub.task("second", "induct-0").eject == "eject-0"

        for problem in ("robot-1 has not been heard", "eject-1 is silent"):
            left_ms = max(1, 1000 * (killed_at + SHOWN_WITHIN_S - time.monotonic()))
            expect(page.locator("#alerts")).to_contain_text(problem, timeout=left_ms)
        expect(page.locator("#alerts li")).to_have_count(2)

        # The parcel is picked up, its station dies, and only then can it be unloaded.
        site.running["eject-0"].send_signal(signal.SIGSTOP)
        page.get_by_role("button", name="Put back in service").click()
        expect(page.locator("#state")).to_have_text("picked up")
        eventually(
            lambda: (
                hub.transport.ask("induct-1", "GET", "/v1/tasks/second?induct=induct-0").body.get("state")
                == "picked_up"
            )
        )
        site.kill("induct-0")
        expect(page.locator("#note")).to_contain_text("induct-0 is down")
        expect(page.locator("#stations .bad")).to_contain_text("induct-0")
        site.running["eject-0"].send_signal(signal.SIGCONT)
        expect(page.locator("#state")).to_have_text("delivered")
        expect(page.locator("#steps")).to_contain_text("picked up by robot-0")
        expect(page.locator("#delivered")).to_contain_text("1 delivered")

        site.kill("induct-1", "induct-2", "induct-3")
        expect(page.locator("#news")).to_contain_text("No news for")
        expect(page.locator("#state")).to_have_text("delivered")
        site.kill("console")
        expect(page.locator("#about")).to_contain_text("no answer from the console")


def test_an_operator_drains_a_chute_sees_a_full_one_and_counts_deliveries(tmp_path):
    with bench(tmp_path, inducts=2, ejects=4, robots=2, floor=FOUR_CHUTES) as site, chromium_page(90) as page:
        hub = Hub(site)
        site.start("robot-0", "robot-1")
        site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
        page.goto(eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1])
        page.on("dialog", lambda dialog: dialog.accept())
        expect(page.locator("#news")).to_contain_text("2 of 2 induct stations answer")
        page.fill("#token", site.token)
        page.fill("#search", "eject-0")
        page.click("#drain")
        hub.run("full", "eject-1")
        expect(page.locator("#chutes li")).to_have_text(["eject-0 drained", "eject-1 full"])
        expect(page.locator("#alerts")).to_contain_text("eject-1 has been full")

        hub.submit("odd", ODD)
        hub.client.submit("stuck", "induct-0", "eject-1")
        follow(page, "stuck")
        page.fill("#to", "eject-0, eject-3")
        page.click("#redirect")
        expect(page.locator("#steps")).to_contain_text("delivered at eject-3")
        expect(page.locator("#by-destination span")).to_have_text([ODD, "1"])
        expect(page.locator("#by-chute li")).to_have_count(2)
        page.get_by_role("button", name="Put back in service").click()
        expect(page.locator("#chutes li")).to_have_text(["eject-1 full"])


def test_a_mirror_has_a_button_and_a_card_though_it_is_not_on_the_floor(tmp_path):
    with (
        running(Bench(tmp_path / "site", 1, 1, 1, zones=["north", "south"])) as site,
        chromium_page(90) as page,
    ):
        site.start(*site.names)
        site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
        page.goto(eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1])
        page.locator("#stations").get_by_role("button", name="mirror-0").click()
        for fact in ("serving", "has no belt", "in zone south"):
            expect(page.locator("#node-facts")).to_contain_text(fact)
        expect(page.locator("#drain")).to_be_hidden()
        site.kill("mirror-0")
        expect(page.locator("#alerts")).to_contain_text("mirror-0 is down")


def test_an_operator_sees_a_parcel_at_risk_and_raises_it_and_then_its_destination(tmp_path):
    with bench(tmp_path, inducts=2) as site, chromium_page(90) as page:
        site.start("induct-0", "induct-1", "eject-0")
        hub, now = Client(site.folder, patience_s=90), datetime.now(UTC)
        hub.submit("due", "induct-0", "eject-0", destination=ODD, cutoff=now + timedelta(minutes=3))
        hub.submit("same", "induct-1", "eject-0", destination=ODD, cutoff=now + timedelta(hours=6))
        hub.submit("other", "induct-1", "eject-0", destination="elsewhere")
        site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
        page.goto(eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1])
        page.on("dialog", lambda dialog: dialog.accept())

        def priorities():
            return {task.id: task.priority for induct in hub.inducts for task in hub.tasks(induct)}

        expect(page.locator("#at-risk li")).to_have_text([re.compile("due.*delivery time unknown")])
        expect(page.locator("#alerts")).to_contain_text("induct-0 has 1 parcel that may miss a cutoff")
        page.locator("#at-risk").get_by_role("button", name="due").click()
        page.click("#raise")
        expect(page.locator("#said")).to_contain_text("needs the fleet's token")
        page.fill("#token", site.token)
        page.click("#raise")
        expect(page.locator("#route")).to_contain_text("priority 9")
        assert priorities() == {"due": 9, "same": 0, "other": 0}

        expect(page.locator("#at-risk")).not_to_have_class(re.compile("partial"))
        page.click("#raise-all")
        expect(page.locator("#said")).to_have_text(f"Parcels for {ODD} that were raised to priority 9: 1.")
        assert priorities() == {"due": 9, "same": 9, "other": 0}

        site.start("robot-0")
        expect(page.locator("#state")).to_have_text("delivered")
        expect(page.locator("#priority-commands")).to_be_hidden()
        expect(page.locator("#at-risk li")).to_have_count(0)
