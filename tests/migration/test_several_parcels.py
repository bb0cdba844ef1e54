"""A robot's disk from when it carried one parcel."""

from unittest.mock import Mock

from msgspec import msgpack

from skerry.migration import STEPS, migrate
from skerry.migration.several_parcels import pocket_lists_its_parcels
from skerry.model.ports import Label
from skerry.robot.store import RobotStore
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT

LABEL, DROPPED = Label("p", HOME, EJECT), Label("q", HOME, EJECT)


def opened(old):
    stored = {"pocket": msgpack.encode(old)}
    stored |= migrate(stored, 0, "state", STEPS.index(pocket_lists_its_parcels))
    return RobotStore(Mock(load=lambda: stored), Mock())


def test_a_carrier_keeps_its_token_its_chute_and_all_else():
    parcel = {"task": "p", "token": "t", "loading": 2, "has_other_chutes": True, "needs_charge": True}
    chutes = {"chute": OTHER_EJECT, "chutes": [EJECT, OTHER_EJECT]}
    store = opened(parcel | chutes | {"drained": True, "notice": 3, "drops": [DROPPED]})
    assert (store.token("p", 2), store.has_other_chutes("p"), store.needs_charge("p")) == ("t", True, True)
    assert (store.chute(LABEL), store.chutes("p")) == (OTHER_EJECT, (EJECT, OTHER_EJECT))
    assert (store.drained, store.service_version, store.drops) == (True, 3, (DROPPED,))


def test_so_does_one_of_the_first_release():
    store = opened({"task": "p", "token": "t", "drained": False})
    assert (store.token("p"), store.chute(LABEL)) == ("t", EJECT)
