"""A deck's file from when every vehicle had one load position."""

from msgspec import msgpack, to_builtins

from skerry.migration import migrate
from skerry.model.evidence import ParcelEvidence
from skerry.model.ports import Label
from skerry.transfer.deck import Deck, Position
from skerry.transfer.hardware import Lift
from tests.induct.fake_site import EJECT, HOME

LABEL = Label("p#1@0/0442027aa95b", HOME, EJECT)
OF_0_1 = {
    "label": to_builtins(LABEL),
    "lift": {"id": "ab", "action": "drop", "cell": 7, "station": "eject-0"},
    "cell": 7,
    "holds": [[b"hold", True]],
}
FLAGS = {"has_vanished": True, "was_shown": True, "was_missed": True, "needs_showing": True}
OF_0_4 = OF_0_1 | FLAGS | {"load_id": "4711", "doubt": [LABEL.task, 2], "last_lift": "aa", "was_loaded": True}
VEHICLE = {"lift": Lift("ab", "drop", 7, "eject-0"), "cell": 7, "holds": ((b"hold", True),)}


def opened(old):
    return msgpack.decode(migrate({"deck": msgpack.encode(old)}, 0, "deck", 0)["deck"], type=Deck)


def test_the_parcel_is_on_the_first_position_with_all_that_was_known_of_it():
    position = Position(LABEL, "4711", doubt=(LABEL.task, ParcelEvidence.UNVOUCHED), **FLAGS)
    assert opened(OF_0_4) == Deck((position,), last_lift="aa", was_loaded=True, **VEHICLE)


def test_a_file_with_fewer_fields_keeps_its_parcel_too():
    assert opened(OF_0_1) == Deck((Position(LABEL),), **VEHICLE)
