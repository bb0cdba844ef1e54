"""The page itself, in headless Chromium."""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from skerry_testbed.history import events, read_history
from tests.console.browser import chromium_page
from tests.lif.layouts import RACETRACK
from tests.process.tiny_floor import PATIENCE_S, Command, eventually, scenario_in

pytestmark = pytest.mark.full

_NO_FADES = "[radio]\nfade_share = 0.0\n"


@pytest.fixture
def page() -> Iterator[Page]:
    with chromium_page(PATIENCE_S) as page:
        yield page


def islands(page: Page) -> list[int]:
    sizes: list[int] = page.eval_on_selector_all(
        "[data-robots]", "all => all.map(one => +one.dataset.robots)"
    )
    return sizes


def orange_pixels(page: Page) -> int:
    """The colour of the second island."""
    count: int = page.evaluate(
        """() => {
            const floor = document.getElementById("floor");
            const { data } = floor.getContext("2d").getImageData(0, 0, floor.width, floor.height);
            return new Uint32Array(data.buffer).filter((pixel) => pixel === 0xff3da6ff).length;
        }"""
    )
    return count


def test_split_a_live_fleet_see_it_merge_and_follow_a_parcel(tmp_path: Path, page: Page) -> None:
    with Command("up", scenario_in(tmp_path, tables=_NO_FADES), tmp_path / "out") as up:
        page.goto(up.endpoints["dashboard"])
        eventually(lambda: islands(page) == [6])
        page.click("#split")
        expect(page.locator("#said")).to_contain_text("needs the fleet's token")
        assert not read_history(up.out).of(events.Fault)

        page.fill("#token", up.endpoints["token"])
        page.click("#split")
        eventually(lambda: islands(page) == [4, 2] and orange_pixels(page))
        page.get_by_role("button", name="End the split").click()
        eventually(lambda: islands(page) == [6] and not orange_pixels(page))

        barcode = "<b>4711</b>"
        assert up.ask("induct-0", "POST", "/v1/tasks", {"id": barcode, "eject": "eject-1"}).status_code == 201
        page.fill("#search", "4711")
        page.get_by_role("button", name=barcode).click()
        expect(page.locator("#state")).to_have_text("delivered")
        expect(page.locator("#steps")).to_contain_text("picked up by robot-")
        expect(page.locator("#steps")).to_contain_text("dropped at eject-1")

        page.click("#burst")
        expect(page.locator("#delivered")).to_contain_text("3 delivered")
        expect(page.locator("#promises .kept", has_text="One pickup")).to_be_visible()
        page.click("#crash")
        eventually(lambda: islands(page) == [5])

        # It only watches.
        up.family()["live"].kill()
        expect(page.locator("#about")).to_contain_text("no answer")
        assert up.ask("induct-1", "POST", "/v1/tasks", {"id": "next", "eject": "eject-0"}).status_code == 201
        eventually(lambda: up.ask("induct-1", "GET", "/v1/tasks/next").json()["state"] == "delivered")


def test_replay_with_the_time_slider(tmp_path: Path, page: Page) -> None:
    tables = '[[burst]]\nat_s = 20\ntasks = 3\n[[fault]]\nat_s = 5\nkind = "split"\ncount = 2\nfor_s = 10\n'
    with Command(
        "sim", scenario_in(tmp_path, "duration_s = 40", _NO_FADES + tables), tmp_path / "out"
    ) as sim:
        assert sim.finish() == 0
    command = [sys.executable, "-m", "skerry", "replay", str(sim.out)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as replay:
        try:
            assert replay.stdout
            page.goto(replay.stdout.readline().split()[-1] + "#t=2")
            eventually(lambda: islands(page) == [6])
            expect(page.locator("#controls")).to_be_hidden()
            page.fill("#slider", "10")
            eventually(lambda: islands(page) == [4, 2])
            expect(page.locator("#delivered")).to_contain_text("0 delivered")
            page.select_option("#speed", "16")
            page.click("#play")
            expect(page.locator("#delivered")).to_contain_text("3 delivered")
        finally:
            replay.terminate()


def test_a_lif_layout_is_drawn_as_its_graph(tmp_path: Path, page: Page) -> None:
    text = f'duration_s = 5\n[floor]\nmap = "{RACETRACK}"\n[fleet]\nrobots = 1\n[traffic]\n'
    (tmp_path / "lif.toml").write_text(text)
    with Command("sim", tmp_path / "lif.toml", tmp_path / "out") as sim:
        assert sim.finish() == 0
    command = [sys.executable, "-m", "skerry", "replay", str(sim.out)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as replay:
        try:
            assert replay.stdout
            page.goto(replay.stdout.readline().split()[-1] + "#t=2")
            eventually(lambda: 1 in islands(page))
            box = page.locator("#floor").bounding_box()
            assert box
            # The layout is 67.8 by 31 cells, and its second belt is 4.5 east and 15 south of the middle.
            scale = min((box["width"] - 52) / 67.8, (box["height"] - 52) / 31)
            page.mouse.move(
                box["x"] + box["width"] / 2 + 4.5 * scale, box["y"] + box["height"] / 2 + 15 * scale
            )
            expect(page.locator("#tip")).to_contain_text("induct-1")
        finally:
            replay.terminate()
