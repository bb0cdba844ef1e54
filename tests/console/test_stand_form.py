"""A person ends a stand's stop in the console, in headless Chromium, on a site of real processes."""

import re

import pytest
from playwright.sync_api import expect

from tests.console.browser import chromium_page
from tests.runtime.bench import SKERRY, bench, eventually
from tests.runtime.test_sorting_site import HOME
from tests.runtime.test_stopped_stand import stop_a_stand

pytestmark = pytest.mark.full


def test_a_person_names_the_head_of_a_stand_and_then_says_that_it_is_empty(tmp_path):
    with bench(tmp_path, inducts=1, robots=2) as site, chromium_page(90) as page:
        hub = stop_a_stand(site, ["<b>1</b>", "B", "C"])
        hub.client.cancel("C", HOME)
        site.start("robot-0")
        site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
        page.goto(eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1])
        page.fill("#token", site.token)
        page.locator("#alerts").get_by_role("button", name="needs a person").click()
        expect(page.locator("#stand-advice")).to_contain_text("has ended (<b>1</b>)")
        page.click("#stand-empty")
        expect(page.locator("#said")).to_contain_text("B should be the head")
        assert hub.client.task("B", HOME).state == "waiting"

        page.fill("#head", "B")
        page.get_by_role("button", name="Is first").click()
        assert hub.ended("B").state == "delivered"
        expect(page.locator("#stand-advice")).to_contain_text("has ended (C)")
        expect(page.locator("#head")).to_have_value("")
        page.click("#stand-empty")
        expect(page.locator("#stand")).to_be_hidden()
