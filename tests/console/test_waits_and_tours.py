"""The console shows a robot's several parcels, and who waits for whom, in headless Chromium."""

import pytest
from playwright.sync_api import expect

from skerry.client import Client
from tests.console.browser import chromium_page
from tests.console.test_page import follow
from tests.console.test_stale_news import open_console
from tests.runtime.bench import bench

pytestmark = pytest.mark.full


def test_a_parcel_names_the_other_on_its_trip_and_a_robot_what_it_waits_for(tmp_path):
    with bench(tmp_path, inducts=2, ejects=2, robots=1) as site, chromium_page(90) as page:
        with site.editing("site") as plan:
            plan["nodes"]["robot-0"]["load_positions"] = 2
        site.start(*(name for name in site.names if name != "robot-0"))
        with Client(site.folder, patience_s=90) as hub:
            for barcode in ("<b>A</b>", "second"):
                hub.submit(barcode, "induct-0", "eject-0")
        site.start("robot-0")
        open_console(site, page)
        follow(page, "second")
        expect(page.locator("#state")).to_have_text("delivered")
        expect(page.locator("#tour")).to_contain_text("of 2 on its robot's trip")
        expect(page.locator("#tour")).to_contain_text("<b>A</b> for eject-0 (delivered)")

        def with_a_wait(route):
            """Stand-in vehicles pass through each other, so this robot's wait has to be made up."""
            answer = route.fetch().json()
            answer["frame"] |= {"waits": [["robot-0", 3]], "notes": {"robot-0": ["waits for robot-9 at x=3"]}}
            route.fulfill(json=answer)

        page.route("**/api/frame*", with_a_wait)
        page.locator("#robot-waits").get_by_role("button", name="robot-0 waits for robot-9").click()
        expect(page.locator("#node-facts")).to_contain_text("waits for robot-9 at x=3")
        page.unroute_all(behavior="ignoreErrors")
