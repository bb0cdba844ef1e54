"""Each of an operator's jobs in headless Chromium, at a desk's width and at a phone's, on a real site.

With SKERRY_SCREENSHOTS set to a folder, each test leaves a picture there.
"""

import os
import re
import time

import pytest
from playwright.sync_api import expect

from skerry.client import Client
from tests.archive.records import DAY, NOON, store, task
from tests.console.browser import chromium_page
from tests.console.hub import REASON, command, hub_with_a_workshop
from tests.console.test_page import follow
from tests.runtime.bench import SKERRY, eventually

pytestmark = pytest.mark.full

SCREENS = {
    "desk": {"viewport": {"width": 1400, "height": 900}},
    "phone": {"viewport": {"width": 360, "height": 740}, "is_mobile": True, "has_touch": True},
}

# Where the middle of a cell is on the canvas, and whether any pixel near it is bright red.
LOOK_AT_A_CELL = """(canvas, [x, y]) => {
  const { clientWidth: width, clientHeight: height } = canvas;
  const scale = Math.min((width - 52) / 15, (height - 52) / 9);
  const at = { x: width / 2 + (x - 7) * scale, y: height / 2 + (y - 4) * scale };
  const { data } = canvas.getContext("2d").getImageData(at.x - 5, at.y - 5, 10, 10);
  return { at, isRed: data.some((red, i) => i % 4 === 0 && red > 180 && data[i + 1] < 120) };
}"""


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with (
        hub_with_a_workshop(tmp_path_factory.mktemp("hub")) as site,
        Client(site.folder, patience_s=90) as site.hub,
    ):
        site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
        site.page_url = eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1]
        yield site


@pytest.fixture(params=SCREENS)
def page(site, request):
    with chromium_page(90, **SCREENS[request.param]) as page:
        page.screen = request.param
        page.on("dialog", lambda dialog: dialog.accept())
        page.goto(f"{site.page_url}#token={site.tokens['maintain']}")
        expect(page.locator("#news")).to_contain_text("4 of 4 induct stations answer")
        expect(page.locator("#alerts li")).to_have_count(0)
        yield page
    site.hub.drain("eject-0", on=False)  # or a test that has failed leaves the next one an alarm


def check_it_fits(page, picture):
    if folder := os.environ.get("SKERRY_SCREENSHOTS"):
        page.screenshot(path=f"{folder}/{picture}-{page.screen}.png", full_page=True)
    assert page.evaluate("document.documentElement.scrollWidth") <= page.viewport_size["width"]
    assert page.locator("aside section").evaluate_all(
        "all => all.every(one => one.scrollWidth <= one.clientWidth)"
    )


def cell(page, x, y):
    return page.locator("#floor").evaluate(LOOK_AT_A_CELL, [x, y])


def test_a_dead_station_is_one_alarm_that_says_what_to_do(site, page):
    site.kill("induct-3")
    try:
        expect(page.locator("#alerts .also")).to_contain_text("mirrors in step")
        expect(page.locator("#alerts button")).to_have_text(
            ["DOOR-4 (induct-3) is down: nothing listens at its address"]
        )
        expect(page.locator("#alerts .remedy")).to_contain_text("restart it")
        expect(page.locator("#alerts .remedy")).to_be_in_viewport()
        page.click("#alerts button")
        expect(page.locator("#node-name")).to_be_in_viewport()
        check_it_fits(page, "alarm")
        wrong = command(site, "status", status=1).partition("What is wrong:\n")[2].splitlines()
        assert [line.partition(":")[0] for line in wrong] == [
            "  DOOR-4 (induct-3) is down",
            "    Also",
            "    To do",
        ]
    finally:
        site.start("induct-3")


def test_a_closed_aisle_and_a_closed_chute_look_closed(page):
    closed_aisle, closed_chute, shelving, open_aisle, open_chute = (7, 2), (10, 8), (6, 2), (7, 5), (4, 8)
    eventually(lambda: cell(page, *closed_aisle)["isRed"] and cell(page, *closed_chute)["isRed"])
    assert not any(cell(page, *one)["isRed"] for one in (shelving, open_aisle, open_chute))
    page.click("#floor", position=cell(page, *closed_chute)["at"])
    expect(page.locator("#node-facts")).to_contain_text("closed")
    expect(page.locator("#node-facts")).to_be_in_viewport()
    page.click("#zoom-in")
    eventually(lambda: cell(page, 7, 0.5)["isRed"])
    check_it_fits(page, "closed")


def test_several_robots_are_drained_to_the_workshop_and_their_reason_stays_text(site, page):
    page.fill("#search", "agv-17")
    page.fill("#reason", REASON)
    page.select_option("#area", "workshop")
    page.fill("#more-robots", "robot-9")
    page.click("#drain")
    expect(page.locator("#said")).to_have_text("There is no robot robot-9. Nothing was changed.")
    expect(page.locator("#said")).to_be_in_viewport()
    page.fill("#more-robots", "robot-2")
    page.click("#drain")
    expect(page.locator("#node-facts li")).to_contain_text(
        ["drained, parked", "in workshop", f"reason: {REASON}"]
    )
    expect(page.locator("img")).to_have_count(0)
    eventually(lambda: [one.area for one in site.hub.status().robots] == [None, "workshop", "workshop"])
    check_it_fits(page, "robots")
    page.get_by_role("button", name="Put back in service").click()
    eventually(lambda: not any(one.drained or one.activity == "drained" for one in site.hub.status().robots))


def test_a_chute_s_card_counts_drains_lists_and_redirects(site, page):
    barcodes = [f"{page.screen}-{number}" for number in range(3)]
    before = len(list(site.hub.tasks("induct-0", state="delivered")))
    page.fill("#search", "CH-LEEDS-01")
    expect(page.locator("#chute-count")).to_have_text("0 delivered in the last hour")
    page.fill("#reason", "cage change")
    page.click("#drain")
    expect(page.locator("#node-facts li")).to_contain_text(["drained", "reason: cage change"])
    for barcode in barcodes:
        site.hub.submit(barcode, "induct-0", "CH-LEEDS-01", destination="LEEDS")
    expect(page.locator("#node-facts")).to_contain_text("3 parcels are bound for it")
    check_it_fits(page, "chute")
    page.fill("#search", "nothing")
    expect(page.locator("#found li")).to_have_count(0)
    page.click("#its-parcels")
    page.locator("#found").get_by_role("button", name=barcodes[0]).click()
    page.click("#cancel")
    expect(page.locator("#node-facts")).to_contain_text("2 parcels are bound for it")
    page.fill("#divert-to", "eject-1")
    page.click("#divert")
    expect(page.locator("#said")).to_have_text("Redirected 2 of 2.")
    assert [site.await_state(one, "delivered")["destination"] for one in barcodes[1:]] == ["LEEDS"] * 2
    page.get_by_role("button", name="Put back in service").click()
    expect(page.locator("#chutes li")).to_have_text(["eject-2 closed"])
    page.fill("#search", "eject-1")
    expect(page.locator("#chute-count b")).to_have_text(str(before + 2))


def test_a_dead_station_s_parcels_keep_no_others_from_being_redirected(site, page):
    site.hub.drain("eject-0")
    page.fill("#search", "eject-0")
    for count, induct in enumerate(("induct-3", "induct-2"), 1):
        site.hub.submit(barcode := f"twin-{page.screen}", induct, "eject-0")
        expect(page.locator("#node-facts")).to_contain_text(f"{count} parcel")
    site.kill("induct-3")
    try:
        expect(page.locator("#news")).to_contain_text("3 of 4")
        page.fill("#divert-to", "eject-1")
        page.click("#divert")
        expect(page.locator("#said")).to_contain_text(re.compile("Trying again.*nothing listens"))
        page.clock.set_fixed_time(time.time() + 3600)
        expect(page.locator("#said")).to_contain_text("Redirected")
        assert page.inner_text("#said").startswith("Redirected 1 of 2.")
        check_it_fits(page, "divert")
        assert site.await_state(barcode, "delivered", at="induct-2")["eject"] == "eject-1"
    finally:
        site.start("induct-3")
        site.hub.cancel(barcode, "induct-3")
        site.hub.drain("eject-0", on=False)


@pytest.mark.parametrize("page", ["desk"], indirect=True)
def test_a_command_whose_result_is_unknown_is_repeated(site, page):
    def answer_once(status, detail):
        page.route(
            "**/api/commands*", lambda route: route.fulfill(status=status, json={"detail": detail}), times=1
        )

    page.fill("#search", "eject-0")
    answer_once(503, "too few replicas")
    page.click("#drain")
    expect(page.locator("#node-facts li")).to_contain_text(["drained"])
    answer_once(403, "revoked")
    answer_once(503, "too few replicas")  # the newest route answers first
    page.get_by_role("button", name="Put back in service").click()
    expect(page.locator("#said")).to_contain_text(re.compile("earlier try may have taken effect.*revoked"))


def test_the_search_reaches_the_archive_or_says_why_not(site, page):
    (archive := site.folder / "archive.db").unlink(missing_ok=True)
    page.fill("#search", barcode := "<b>OLD</b>#1@2")
    expect(page.locator("#archive")).to_contain_text("`skerry archive` keeps older parcels")
    archive.write_text("This is no database, but it is long enough to be taken for one.")
    expect(page.locator("#archive")).to_contain_text("can't read this archive")
    archive.unlink()
    store(archive, NOON, task(barcode, NOON - DAY, reason="chute_full"), task(barcode, attempt=2))
    expect(page.locator("#found .faint")).to_have_text(["induct-0, delivered", "induct-0, undeliverable"])
    expect(page.get_by_text("This list may lack older tasks")).to_be_visible()  # it stopped long ago
    page.press("#search", "Enter")
    expect(page.locator("#steps li").last).to_contain_text(re.compile(r"Jun 2025 .*delivered at CH-LEEDS-01"))
    expect(page.locator("#note")).to_have_text("From the archive.")
    expect(page.locator("#parcel-commands")).to_be_hidden()
    check_it_fits(page, "archive")
    page.fill("#search", "OLD")
    expect(page.locator("#archive")).to_contain_text("needs its whole barcode")


def test_a_parcel_is_redirected_with_a_token_that_can_do_no_more(site, page):
    site.hub.drain("eject-0")
    site.hub.submit(barcode := f"stuck-{page.screen}", "induct-1", "eject-0", destination="LEEDS" * 12)
    page.fill("#token", site.tokens["redirect"])
    page.fill("#search", "robot-0")
    page.click("#drain")
    expect(page.locator("#said")).to_contain_text("this request needs maintain")
    follow(page, barcode)
    page.fill("#to", "eject-1")
    check_it_fits(page, "parcel")
    page.click("#redirect")
    expect(page.locator("#steps")).to_contain_text("delivered at eject-1")
    assert site.hub.task(barcode, "induct-1").destination == "LEEDS" * 12
    site.hub.drain("eject-0", on=False)
