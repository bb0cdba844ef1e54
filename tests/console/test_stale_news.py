"""The console never shows what is stale or unknown as current, and acts only on the parcel on show."""

import re

import pytest
from playwright.sync_api import expect

from skerry.client import Client, Refused, Submission
from tests.archive.records import DAY, NOON, store, task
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
        eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1] + f"&token={site.token}"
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
    expect(page.locator("#rate")).to_have_text("unknown")  # bug 2011
    expect(page.locator("#p50")).to_contain_text("induct-2")
    expect(page.locator("#delivered")).to_contain_text("an unknown number")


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
    open_console(site, page)
    page.evaluate("delete sessionStorage.view")  # which leaves the token alone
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


def test_a_parcel_that_nobody_answers_for_is_marked_in_the_list(site, hub, page):
    """Bug 2061."""
    hub.submit("P", "induct-0", "eject-0")
    open_console(site, page)
    page.fill("#search", "P")
    expect(page.locator("#found .faint")).to_have_text("induct-0, waiting")
    expect(page.locator("#rate")).to_have_text("0")
    site.kill(*INDUCTS)
    expect(page.locator("#found .faint")).to_have_text("induct-0, waiting (old news)")
    expect(page.locator("#waiting")).to_have_text("an unknown number on the belts")


def test_enter_opens_only_the_very_barcode(site, hub, page):
    """Bug 2061."""
    hub.submit("X-10", "induct-0", "eject-0")
    open_console(site, page)
    page.fill("#search", "X-1")
    expect(page.locator("#found li")).to_have_count(1)
    opened = []
    page.on("request", lambda request: "/api/parcel?" in request.url and opened.append(request.url))
    page.press("#search", "Enter")
    for _ in range(3):  # the search that Enter began has long been answered by then
        page.wait_for_event("response", lambda response: "/api/parcel" in response.url)
    assert not opened
    page.fill("#search", "X-10")
    page.press("#search", "Enter")
    expect(page.locator("#story-id")).to_have_text("X-10")


def test_a_console_that_starts_in_an_outage_says_what_the_first_station_waits_for(site, page):
    """Bug 2062."""
    site.kill(*INDUCTS, "eject-0", "eject-1")
    open_console(site, page)
    site.start("induct-1")
    expect(page.locator("#about")).to_contain_text("induct-1 has answered")


def test_an_operators_slips_are_named_plainly(site, hub, page):
    """Bug 2063."""
    hub.submit_many(Submission(barcode, "induct-0", "eject-0") for barcode in ("first", "second"))
    open_console(site, page)
    follow(page, "first")
    page.fill("#to", "ejcet-1")
    page.click("#redirect")
    expect(page.locator("#said")).to_have_text("The site has no chute named 'ejcet-1'.")
    follow(page, "second")
    expect(page.locator("#to")).to_have_value("")
    page.fill("#to", "eject-1")
    page.fill("#token", "wrong")
    page.click("#redirect")
    expect(page.locator("#said")).to_contain_text("not one of the fleet's")
    hub.cancel("first", "induct-0")
    with pytest.raises(Refused, match="the task has ended"):
        hub.redirect("first", "induct-0", "eject-1")


def test_the_search_reaches_the_archive_or_says_why_not(site, page):
    archive = site.folder / "archive.db"
    open_console(site, page)
    page.fill("#search", barcode := "<b>OLD</b>#1@2")
    expect(page.locator("#archive")).to_contain_text("`skerry archive` keeps older parcels")
    archive.write_text("This is no database, but it is long enough to be taken for one.")
    expect(page.locator("#archive")).to_contain_text("can't read this archive")
    archive.unlink()
    store(archive, NOON, task(barcode, NOON - DAY, reason="chute_full"), task(barcode, attempt=2))
    expect(page.locator("#found .faint")).to_have_text(["induct-0, delivered", "induct-0, undeliverable"])
    expect(page.get_by_text("This list may lack older tasks")).to_be_visible()  # it stopped long ago
    page.press("#search", "Enter")
    expect(page.locator("#steps li").last).to_contain_text(re.compile(r"Jun 2025 .*delivered at eject-"))
    expect(page.locator("#note")).to_have_text("This is from the archive.")
    expect(page.locator("#parcel-commands")).to_be_hidden()
    page.fill("#search", "OLD")
    expect(page.locator("#archive")).to_contain_text("needs its whole barcode")
