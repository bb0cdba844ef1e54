"""An owner waits for the keepers that its ledger names. They are spread out, and can be replaced."""

from dataclasses import replace

import pytest
from msgspec import msgpack

from skerry.floors.floor import Floor, parse_floor
from skerry.ledger.keepers import planned_keepers
from skerry.model.node_names import number_of
from skerry.model.tasks import StatusCode
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.ledger.test_changed_sites import cut, retire
from tests.ledger.write_offs import WriteOff

NINE = "S" * 9
FIRST, SECOND = [0, 3, 6], [1, 4, 7]  # the keepers of `HOME`, before and after the first are closed


def ejects(*numbers: int) -> set[int]:
    return {EJECT + number for number in numbers}


def changed(floor: Floor, **statuses: set[int]) -> Floor:
    return Floor(floor.free, floor.inducts, floor.ejects, **statuses)


def replan(site: FakeSite, stations: list[int], **statuses: set[int]) -> None:
    site.floor = changed(site.floor, **statuses)
    for station in stations:
        site.restart(station)
    site.run(10)


def keepers(site: FakeSite, at: int = HOME) -> list[int]:
    return [number_of(eject) for eject in site.nodes[at]._ledgers.replicas[HOME].keepers]


def serves(site: FakeSite, barcode: str = "new") -> bool:
    return site.submit(barcode, EJECT + 1) is StatusCode.SAVED


def planned(count: int, places=None, closed=()) -> list[int]:
    site = FakeSite(1, robots=0)
    floor = parse_floor(f"type octile\nheight 1\nwidth {count + 1}\nmap\nE{'S' * count}")
    site.plan.eject_places = {EJECT + number: place for number, place in enumerate(places or ())}
    context = replace(site.nodes[HOME]._context, floor=changed(floor, closed=ejects(*closed)))
    return [number_of(eject) for eject in planned_keepers(context, HOME)]


def test_keepers_are_open_and_far_apart():
    assert (planned(1), planned(2), planned(4), planned(300)) == ([0], [0, 1], [0, 1, 2], [0, 100, 200])
    assert planned(8, closed=[0, 1]) == [2, 4, 6]
    assert planned(3, closed=[1]) == [0, 2]
    assert planned(2, closed=[0, 1]) == [0, 1]


def test_keepers_share_no_host_or_zone_if_the_plan_has_others():
    assert planned(9, [("", host) for host in "aaaaaaabc"]) == [0, 7, 8]
    assert planned(9, [(zone, str(host)) for host, zone in enumerate("xyzxyzxyz")]) == [0, 4, 8]


@pytest.mark.parametrize("disk", ["kept", "old", "empty"])
def test_every_start_waits_for_half_of_the_keepers_and_names_the_silent(disk):
    site = FakeSite(6, robots=0, chutes=NINE)
    site.run(2)
    site.back_up()
    assert serves(site, "p")
    site.cut = ejects(0, 3)
    site.restart(HOME, disk)
    site.run(20)
    assert not serves(site)
    assert "its keepers, eject-0, eject-3. Start them" in site.get(HOME, "health").detail
    assert site.outcome("p", HOME + 1) == "waiting"
    site.cut = ejects(0, 1, 2, 4)
    site.run(2)
    assert serves(site)


@pytest.mark.parametrize("status", ["closed", "removed"])
def test_keepers_that_leave_are_replaced(status):
    site = FakeSite(6, robots=0, chutes=NINE)
    site.run(2)
    assert serves(site, "p") and keepers(site) == FIRST
    replan(site, site.inducts, **{status: ejects(0)})
    assert keepers(site) == keepers(site, HOME + 1) == [1, 3, 6]
    site.cut = ejects(0, 3)
    site.restart(HOME, "empty")
    site.run(5)
    assert serves(site)


def test_keepers_are_not_replaced_by_silent_ones():
    site = FakeSite(6, robots=0, chutes=NINE)
    site.run(2)
    site.cut = ejects(1, 4)
    replan(site, site.inducts, closed=ejects(*FIRST))
    assert keepers(site) == FIRST and serves(site)
    site.cut.clear()
    site.run(3)
    assert keepers(site) == SECOND


def test_a_start_after_its_keepers_were_removed_waits_for_an_operator_once():
    site = FakeSite(6, robots=0, chutes=NINE)
    site.run(2)
    replan(site, site.inducts, removed=ejects(*FIRST))
    assert not serves(site)
    site.confirm_plan(HOME)
    site.run(3)
    site.restart(HOME)
    site.run(3)
    assert serves(site) and keepers(site) == SECOND


@pytest.mark.parametrize("lacks", ["nothing", "a station", "its disk", "the last keeper"])
def test_a_start_does_without_removed_keepers_once_every_other_witness_has_answered(lacks):
    """Bug 4076."""
    site = FakeSite(6, robots=0, chutes=NINE)
    site.run(2)
    site.cut = {"a station": {site.inducts[-1]}, "the last keeper": ejects(0)}.get(lacks, set())
    site.crash(HOME, "empty" if lacks == "its disk" else "kept")
    replan(site, site.inducts[::-1], removed=ejects(3, 6))
    assert serves(site) == (lacks == "nothing")
    assert ("has removed eject-3, eject-6" in site.get(HOME, "health").detail) == (lacks != "nothing")
    site.cut = set()
    site.run(5)
    assert serves(site, "later") == (lacks != "its disk")


def join_the_written_off(story: WriteOff, *, hears: set[int]) -> None:
    site = story.site
    site.crash(HOME, "old", for_s=1)
    site.parted.clear()
    cut(site, [*story.far, HOME])
    site.cut = set(site.floor.eject_ids) - hears
    site.run(15)


@pytest.mark.parametrize("closed", ["before", "after"])
def test_keepers_that_the_written_off_never_had_do_not_vouch_for_them(closed):
    """The plan wants other keepers, which are behind the cut and so know of no write-off."""
    story = WriteOff(owner_is_far=False, chutes=NINE)
    site = story.site
    site.back_up()
    story.cut()
    site.parted |= {frozenset((near, eject)) for near in story.near for eject in ejects(*SECOND)}
    if closed == "before":
        replan(site, story.near, closed=ejects(*FIRST))
    story.write_off()
    if closed == "after":
        replan(site, story.near, closed=ejects(*FIRST))
    assert serves(site, "p")
    join_the_written_off(story, hears=ejects(*SECOND))
    assert not serves(site, "p")


def test_replaced_keepers_still_tell_of_a_write_off():
    story = WriteOff(owner_is_far=False, chutes=NINE)
    site = story.site
    site.back_up()
    story.cut()
    story.write_off()
    floor = site.floor
    replan(site, story.near, closed=ejects(*FIRST))
    assert keepers(site) == SECOND and serves(site, "p")
    site.floor = floor  # the backup has the old plan too
    join_the_written_off(story, hears=ejects(*FIRST))
    assert not serves(site, "p") and site.get(HOME, "health").phase == "lost"


def test_keepers_tell_of_the_write_off_of_a_ledger_that_had_no_rows():
    site = FakeSite(6, robots=0)
    far = site.inducts[2:]
    cut(site, far)
    for station in far:
        assert retire(site, station, accept_loss=True).code is StatusCode.OK
    site.run(10)
    site.parted.clear()
    cut(site, [*far, HOME])
    site.restart(HOME, "empty")
    site.run(10)
    assert not serves(site) and site.get(HOME, "health").phase == "lost"


@pytest.mark.parametrize(("stations", "far"), [(6, 4), (5, 2), (2, 1)], ids=["sealed", "continued", "of two"])
@pytest.mark.parametrize("confirmed", ["never", "earlier", "since"])
def test_a_write_off_counts_once_most_keepers_have_stored_it(stations, far, confirmed):
    story = WriteOff(stations, far, owner_is_far=False, chutes="SSS")
    site = story.site
    assert serves(site, "p")
    if confirmed == "earlier":
        site.confirm_plan(HOME)
    site.cut = ejects(0, 2)
    story.cut()
    story.write_off()
    assert not serves(site) and story.cancel("p") == "UNAVAILABLE"
    assert "its keepers, eject-0, eject-2" in site.get(HOME, "health").detail
    if confirmed == "since":
        site.confirm_plan(HOME)
    else:
        site.cut = ejects(0)
    site.run(3)
    assert serves(site)


def test_a_ledger_of_0_4_0_waits_for_the_keepers_that_it_had_and_then_moves_on():
    site = FakeSite(6, robots=0, chutes=NINE)
    site.run(2)
    assert serves(site, "p")
    for station in site.inducts:
        site.crash(station)
        table = site.hardware[station].table
        for key in [key for key in table if key.removesuffix("/").isdecimal()]:
            metadata = msgpack.decode(table[key])
            table[key] = msgpack.encode(metadata | {"head": metadata["head"][:16]})
    site.cut = ejects(1, 2)
    for station in site.inducts:
        site.start(station)
    site.run(10)
    assert keepers(site) == [0, 1, 2] and not serves(site)
    site.cut = ejects(2)
    site.run(3)
    assert keepers(site) == FIRST and serves(site)
