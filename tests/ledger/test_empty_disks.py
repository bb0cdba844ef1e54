"""An empty disk proves nothing: if every disk of a site is emptied, no saved task is denied or saved again.

Each station's start note makes its new disk say that it takes the place of another.
"""

from random import Random

import pytest

from skerry.model.ports import DISK_IN_USE, DISK_LOST
from skerry.model.requests import Query
from skerry.model.tasks import StatusCode, TaskRequest
from tests.induct.fake_site import EJECT, HOME, FakeSite

_DENIALS = (StatusCode.NOT_FOUND, StatusCode.SAVED)


def empty_every_disk(site: FakeSite, rng: Random) -> None:
    site.hardware[HOME].parcels.clear()
    for node, hardware in site.hardware.items():
        site.crash(node, "empty", for_s=rng.uniform(0, 0.05))
        hardware.table = {DISK_LOST: b""} if node in site.inducts else {}


@pytest.mark.parametrize("stations", [1, 2, 3, 6])
@pytest.mark.parametrize("seed", range(4))
def test_no_station_denies_a_saved_task_whenever_the_disks_are_emptied(stations, seed):
    site, rng = FakeSite(stations, robots=0), Random(seed)
    site.run(1)
    assert site.submit("p") is StatusCode.SAVED
    for _ in range(3):  # the later ones strike while the ledger begins again
        site.run(rng.expovariate(10))
        empty_every_disk(site, rng)
    answers = []
    for _ in range(25):
        site.run(rng.expovariate(50))
        at = rng.choice(site.inducts)
        answers.append(site.send(at, "read", HOME, "p", may_write=rng.random() < 0.5))
        answers.append(site.send(HOME, "submit", TaskRequest("p", EJECT)))
        if rng.random() < 0.1:
            site.crash(rng.choice(site.inducts), for_s=0.1)
    site.run(10)
    assert not [answer for told in answers for answer in told if answer.code in _DENIALS]
    assert site.get(HOME, "health").phase == "lost"
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    assert site.submit("q") is StatusCode.SAVED


def test_nor_do_the_mirrors_of_an_owner_that_dies_before_it_has_judged_its_disk():
    site = FakeSite(6, robots=0)
    site.run(1)
    assert site.submit("p") is StatusCode.SAVED
    empty_every_disk(site, Random(0))
    site.parted = {frozenset((HOME, eject)) for eject in site.floor.eject_ids}
    site.run(10)
    site.crash(HOME)
    assert site.ask(HOME + 1, "read", HOME, "p", may_write=False).code is StatusCode.UNAVAILABLE
    assert site.get(HOME + 1, "page", Query(induct=HOME)).code is StatusCode.UNAVAILABLE


@pytest.mark.parametrize("stations", [1, 2, 3, 6])
def test_empty_disks_say_that_they_are_in_use_once_the_loss_is_accepted_and_no_earlier(stations):
    """Bug 4280."""
    site = FakeSite(stations, robots=0)
    assert site.submit("p") is StatusCode.SAVED
    empty_every_disk(site, Random(0))
    for node in site.inducts:
        site.hardware[node].table[DISK_IN_USE] = b""  # so that its deletion shows
    site.run(10)
    site.restart(HOME)
    site.run(10)
    assert all(DISK_IN_USE in site.hardware[node].table for node in site.inducts)
    assert site.ask(HOME, "accept_loss").code is StatusCode.OK
    site.run(1)
    in_use = {node for node in site.inducts if DISK_IN_USE not in site.hardware[node].table}
    assert in_use == {HOME, *site.nodes[HOME]._own.ledger.peers}
