"""The console never shows what is stale or unknown as current, and acts only on the parcel on show."""

import re

import pytest
from playwright.sync_api import expect

from skerry.client import Client
from tests.console.browser import chromium_page
from tests.console.test_page import follow
from tests.runtime.bench import FOUR_INDUCTS, NO_STAMP, SKERRY, STAMP_HEADER, bench, eventually

pytestmark = pytest.mark.full

INDUCTS = ("induct-0", "induct-1", "induct-2")


@pytest.fixture
def site(tmp_path):
    """Its robots have not been started, so parcels wait."""
    with bench(tmp_path, inducts=3, floor=FOUR_INDUCTS, ejects=2, robots=2) as site:
        site.start(*INDUCTS, "eject-0", "eject-1")
        site.await_ready()
        yield site


@pytest.fixture
def hub(site):
    with Client(site.folder, patience_s=90) as hub:
        yield hub


@pytest.fixture
def page():
    with chromium_page(60) as page:
        yield page


def open_console(site, page):
    site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
    page.goto(
        eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1] + f"#token={site.token}"
    )


def said_of_empty(page, name):
    return page.locator(name).evaluate("list => getComputedStyle(list, '::before').content").strip('"')


def test_the_buttons_of_a_parcel_go_as_soon_as_another_is_asked_for(site, hub, page):
    hub.submit("first", "induct-0", "eject-0")
    open_console(site, page)
    follow(page, "first")
    page.route("**/api/parcels?*", lambda route: route.abort())
    page.fill("#search", "second")
    assert not page.locator("#cancel").is_visible() and not page.locator("#redirect").is_visible()
    assert said_of_empty(page, "#found") == "Unknown"


def test_nothing_is_called_sound_while_no_station_has_answered(site, page):
    site.kill(*INDUCTS)
    open_console(site, page)
    expect(page.locator("#about")).to_contain_text("no station has answered yet")
    assert [said_of_empty(page, name) for name in ("#alerts", "#overdue")] == ["Unknown", "Unknown"]
    site.start(*INDUCTS, "robot-0", "robot-1")
    eventually(lambda: [said_of_empty(page, name) for name in ("#alerts", "#overdue")] == ["Nothing", "None"])


def test_a_pause_stops_only_the_floor(site, hub, page):
    open_console(site, page)
    expect(page.locator("#news")).to_contain_text("3 of 3 induct stations answer")
    page.click("#play")
    page.fill("#search", "eject-0")
    hub.drain("eject-0")
    expect(page.locator("#drain")).to_have_text("Put back in service")
    site.kill("induct-0")
    expect(page.locator("#alerts")).to_contain_text("induct-0 is down")
    site.kill("console")
    expect(page.locator("#news")).to_contain_text("No news for")
    assert said_of_empty(page, "#overdue") == "Unknown"


def test_a_parcel_is_found_in_a_ledger_that_can_not_be_listed(site, hub, page):
    for barcode in ("cancelled", "wanted"):
        hub.submit(barcode, "induct-2", "eject-0")
    site.kill("induct-0")
    headers = {STAMP_HEADER: NO_STAMP}

    def is_unlisted():
        answer = site.ask("POST", "/v1/tasks/cancelled/cancel?attempt=1", "induct-2", headers=headers)
        headers[STAMP_HEADER] = answer.headers.get(STAMP_HEADER, NO_STAMP)
        return hub.transport.ask("induct-2", "GET", "/v1/tasks?open=true").status == 503

    eventually(is_unlisted)
    open_console(site, page)
    expect(page.locator("#news")).to_contain_text("2 of 3 induct stations answer")
    page.fill("#search", "wanted")
    expect(page.locator("#found")).to_contain_text("induct-2, waiting")


def test_a_search_for_a_chute_lists_all_its_parcels(site, hub, page):
    for number in range(12):
        hub.submit(f"P{number}", INDUCTS[number % 3], "eject-1")
    open_console(site, page)
    expect(page.locator("#news")).to_contain_text("induct stations answer")
    page.fill("#search", "eject-1")
    expect(page.locator("#found li")).to_have_count(12)
    expect(page.locator("#found-count")).to_have_text("12 parcels")


def test_a_redirect_asks_before_it_drops_an_overflow(site, hub, page):
    hub.submit("P", "induct-0", "eject-0", overflow="eject-1")
    asked = []
    page.on("dialog", lambda dialog: (asked.append(dialog.message), dialog.accept()))
    open_console(site, page)
    follow(page, "P")
    page.fill("#to", "eject-1")
    page.click("#redirect")
    expect(page.locator("#route")).to_contain_text("induct-0 to eject-1")
    assert asked == ["Send P to eject-1? It loses its overflow eject-1."]
    assert "eject-1" not in page.locator("#steps").inner_text()


@pytest.mark.parametrize(
    "lose", [lambda route: route.abort(), lambda route: route.fulfill(status=504, body="")]
)
def test_a_command_whose_answer_is_lost_may_have_been_done(site, hub, page, lose):
    hub.submit("P", "induct-0", "eject-0")
    page.on("dialog", lambda dialog: dialog.accept())
    open_console(site, page)
    follow(page, "P")
    page.route("**/api/commands?*", lose)
    page.click("#cancel")
    expect(page.locator("#said")).to_contain_text("may or may not have been done")


def test_a_visitor_whose_token_is_refused_is_asked_for_one(site, page):
    page.set_extra_http_headers({"X-Forwarded-For": "192.0.2.1"})
    open_console(site, page)
    expect(page.locator("#news")).to_contain_text("induct stations answer")
    page.fill("#token", "revoked")
    expect(page.locator("#about")).to_contain_text("enter one of the site's tokens")


def test_drained_robots_do_not_count_as_working(site, hub, page):
    site.start("robot-0", "robot-1")
    for robot in ("robot-0", "robot-1"):
        hub.drain(robot)
    open_console(site, page)
    expect(page.locator("#others")).to_contain_text("2 drained")
    expect(page.locator("#working")).to_have_text("0")
