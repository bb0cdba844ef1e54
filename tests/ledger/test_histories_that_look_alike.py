"""Why an undated submission is refused (bug 1123), and why no refusal mends the rest of 1125 and 1127.

Each story has two histories. A station's answer is wrong in one, and is what a sound site has to give in the
other. From its start on, the station gets the same input in both: its disk, and every datagram and its time.
"""

from itertools import count

import pytest

from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT, UNIX_S, FakeSite
from tests.induct.test_late_copies import stamp
from tests.induct.test_tombstones import P, await_pruning, end, overwrite_tombstones
from tests.ledger.write_offs import WriteOff

STARTS_AT_S = 100.0


def input_until_it_saves(site: FakeSite, starting: list[int]) -> list[object]:
    """Starts these nodes, among them `HOME`, with the same random numbers in any history."""
    assert site.now < STARTS_AT_S
    site.run(STARTS_AT_S - site.now)
    site.now, site._serial = STARTS_AT_S, count(10**9)
    got: list[object] = [site.hardware[HOME].table, site.hardware[HOME].scan()]
    for node in starting:
        site.start(node)
    station = site.nodes[HOME]
    on_wire = station.on_wire
    station.on_wire = lambda *datagram: got.append(datagram) or on_wire(*datagram)
    site.run(10)
    answer = site.ask(HOME, "submit", P, stamp=stamp(site), scanned_at=UNIX_S + site.now)
    assert answer.code is StatusCode.SAVED
    assert len(got) > 5
    return got


def test_a_forgotten_task_s_repeat_looks_like_a_new_task(monkeypatch):
    def history(forgotten: str) -> list[object]:
        site = FakeSite(robots=0, retention_s=5.0)
        end(site, forgotten)
        await_pruning(site)
        overwrite_tombstones(site, monkeypatch)
        for node in site.hardware:
            site.crash(node)
        return input_until_it_saves(site, list(site.hardware))

    assert history(forgotten="p") == history(forgotten="q")


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_a_write_off_that_a_keeper_has_missed_looks_like_a_dead_station_and_a_dead_chute(disk):
    def history(*, writes_off: bool) -> list[object]:
        story = WriteOff(owner_is_far=False)
        site, near, far = story.site, [*story.near, OTHER_EJECT], [*story.far, EJECT]
        site.back_up()
        site.parted = {frozenset((one, other)) for one in near for other in far}
        if writes_off:
            story.write_off()
            assert site.ask(HOME, "submit", P, stamp=stamp(site)).code is StatusCode.UNAVAILABLE
            site.confirm_plan(HOME)  # in place of the keeper behind the cut, and so at the operator's risk
            end(site, "p")
        for node in near:
            site.crash(node, disk if node == HOME and (writes_off or disk == "empty") else "kept")
        site.parted.clear()
        return input_until_it_saves(site, [HOME])

    assert history(writes_off=True) == history(writes_off=False)


def test_a_write_off_that_the_keepers_have_lost_looks_like_a_replaced_computer():
    def history(*, writes_off: bool) -> list[object]:
        story = WriteOff(owner_is_far=False)
        site = story.site
        site.parted = {frozenset((one, other)) for one in story.near for other in story.far}
        if writes_off:
            story.write_off()
            end(site, "p")
        site.run(STARTS_AT_S - site.now - 1)
        for node in site.hardware:
            site.crash(node, "kept" if node in story.far else "empty")
        site.parted.clear()
        return input_until_it_saves(site, [HOME, *story.far, EJECT, OTHER_EJECT])

    assert history(writes_off=True) == history(writes_off=False)


@pytest.mark.parametrize("stations", [1, 6])
def test_a_site_whose_computers_are_all_installed_anew_looks_like_a_new_one(stations):
    """No start note is left either (`runtime/drivers/start_note.py`)."""

    def history(*, has_run: bool) -> list[object]:
        site = FakeSite(stations, robots=0)
        if has_run:
            end(site, "p")
        for node in site.hardware:
            site.crash(node, "empty")
        return input_until_it_saves(site, list(site.hardware))

    assert history(has_run=True) == history(has_run=False)


@pytest.mark.parametrize("stations", [1, 6])
def test_a_snapshot_of_every_disk_looks_like_a_power_cut(stations):
    def history(*, restores: bool) -> list[object]:
        site = FakeSite(stations, robots=0)
        end(site, "earlier")
        site.run(5)
        site.back_up()
        if restores:
            end(site, "p")
        for node in site.hardware:
            site.crash(node, "old" if restores else "kept")
        return input_until_it_saves(site, list(site.hardware))

    assert history(restores=True) == history(restores=False)
