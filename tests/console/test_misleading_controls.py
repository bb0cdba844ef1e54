"""What an operator sees and clicks in the console must not mislead. In Chromium, on real processes."""

import re

import pytest
from playwright.sync_api import expect as await_that

from skerry.admin.site_folder import SiteFolder
from skerry.client import Client
from skerry.model.node_names import id_of
from tests.console.browser import chromium_page
from tests.console.test_page import follow
from tests.console.test_stale_news import open_console
from tests.known_issues import expect, known_issue
from tests.runtime.bench import bench, eventually

pytestmark = pytest.mark.full

LAPTOP = {"width": 1366, "height": 650}
TOP = "element => element.getBoundingClientRect().top"


@pytest.fixture
def site(tmp_path):
    """Its robot has not been started, so parcels wait."""
    with bench(tmp_path, inducts=1, ejects=2, robots=1) as site:
        with site.editing("site") as plan:
            plan["places"] = {"aisle": [6, 0, 7, 8]}
        site.start("induct-0", "eject-0", "eject-1")
        site.await_ready()
        yield site


@pytest.fixture
def hub(site):
    with Client(site.folder, patience_s=90) as hub:
        yield hub


@pytest.fixture
def page(site):
    with chromium_page(90) as page:
        page.set_viewport_size(LAPTOP)
        page.on("dialog", lambda dialog: dialog.accept())
        open_console(site, page)
        await_that(page.locator("#news")).to_contain_text("1 of 1 induct stations answer")
        yield page


def top_once_answered(page, name):
    """Both are read at one instant, since an answer goes away by itself."""
    look = f"element => document.getElementById('said').textContent && [({TOP})(element)]"
    return eventually(lambda: page.locator(name).evaluate(look))[0]


@known_issue(4085, "Resume is about the whole fleet, unless the place is chosen")
def test_resume_does_not_say_that_the_fleet_is_resumed_while_the_only_pause_stays(site, hub, page):
    hub.pause("aisle")
    await_that(page.locator("#paused")).to_have_text("Paused: aisle")
    page.click("#resume")
    said = eventually(page.locator("#said").text_content)
    paused = site.insist("GET", "/v1/orders").json()["paused"]
    expect(not paused or "aisle" in said, said)


@known_issue(4087, "a card's ages stand still while no frame comes")
def test_nothing_looks_current_while_the_console_is_dead(site, page):
    page.fill("#search", "eject-0")
    await_that(page.locator("#node-facts")).to_contain_text(re.compile(r"heard \d s ago"))
    site.kill("console")
    await_that(page.locator("#about")).to_contain_text("no answer from the console")
    page.clock.install()
    page.clock.fast_forward("10:00")
    await_that(page.locator("#news")).to_contain_text(re.compile(r"No news for \d+ min"))
    card = page.locator("#node-facts").inner_text()
    says_live = page.locator("#live.on").is_visible()
    expect(not re.search(r"heard \d+ s ago", card) and not says_live, (card, says_live))


@known_issue(4086, "answers appear at the top of a panel that scrolls")
def test_the_error_of_a_command_is_in_sight(page):
    """The operator has scrolled down the panel, as for the deliveries by chute."""
    page.set_viewport_size(LAPTOP | {"height": 450})
    page.fill("#token", "wrong")
    page.fill("#search", "eject-0")
    page.locator("#drain").evaluate("button => button.scrollIntoView({block: 'start'})")
    assert page.locator("aside").evaluate("panel => panel.scrollTop") > 0
    page.click("#drain")
    top = top_once_answered(page, "#said")
    expect(0 <= top < 450, f"the error is at {top} pixels from the window's top")


@known_issue(4084, "an answer takes room above the buttons")
def test_an_answer_does_not_push_the_buttons_from_under_the_pointer(hub, page):
    hub.submit("p", "induct-0", "eject-0")
    follow(page, "p")
    page.fill("#to", "eject-1")
    # The parcel's story changes its height with its news, so the field above it is measured.
    before = page.locator("#search").evaluate(TOP)
    page.click("#redirect")
    after = top_once_answered(page, "#search")
    expect(after == before, f"everything has moved down by {after - before} pixels")


@known_issue(4088, "the time bar's button says Pause too")
def test_the_only_button_that_says_pause_stops_the_robots(page):
    buttons = page.locator("button:visible", has_text=re.compile("^Pause$"))
    names = buttons.evaluate_all("buttons => buttons.map((button) => button.id)")
    assert "pause" in names
    expect(names == ["pause"], names)


_CARDS_THAT_CLICKS_OPEN = """canvas => {
  const [box, names] = [canvas.getBoundingClientRect(), new Set()];
  for (let clientX = box.left; clientX < box.right; clientX += 6)
    for (let clientY = box.top; clientY < box.bottom; clientY += 6) {
      canvas.dispatchEvent(new MouseEvent("click", { clientX, clientY }));
      names.add(document.getElementById("node-name").textContent);
    }
  return [...names];
}"""


@known_issue(4088, "a station wins every click against a robot on its cell")
def test_some_click_opens_the_card_of_a_robot_at_a_dock(site, page):
    dock = SiteFolder(site.folder).plan().plan.nodes[id_of("induct-0")].cell

    def with_the_robot_at_the_dock(route):
        answer = route.fetch().json()
        answer["frame"]["cells"] = [dock]
        route.fulfill(json=answer)

    page.route("**/api/frame?*", with_the_robot_at_the_dock)
    page.reload()
    await_that(page.locator("#news")).to_contain_text("1 of 1 induct stations answer")
    page.fill("#search", "robot-0")
    await_that(page.locator("#node-facts")).to_contain_text("at x=")
    page.fill("#search", "eject-0")
    opened = page.locator("#floor").evaluate(_CARDS_THAT_CLICKS_OPEN)
    page.unroute_all(behavior="ignoreErrors")
    assert "induct-0" in opened
    expect("robot-0" in opened, opened)
