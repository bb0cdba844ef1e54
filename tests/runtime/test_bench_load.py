"""The file that stands for a bench vehicle's load."""

import shutil

import pytest

from skerry.model.ports import Label
from skerry.runtime.drivers.bench_load import BenchLoad, SensingBench
from skerry.transfer.deck import Deck
from skerry.transfer.deck_checks import was_lost
from skerry.transfer.hardware import Lift
from tests.runtime.test_vehicle_on_chassis import FLOOR, INDUCT

CELL = FLOOR.cell_of(INDUCT)
CARRYING = Deck(Label("P", INDUCT, 0), last_lift="1", was_shown=True)


def start(folder, deck):
    folder.mkdir(exist_ok=True)
    return SensingBench(FLOOR, CELL, 1.0, 0.1, BenchLoad(folder / "robot-0.deck-bench", deck))


def lift(bench, number, action):
    for now in (0.0, 0.2):
        pose = bench.pursue(Lift(number, action, CELL, "reject"), now)
    return pose


def test_it_bears_out_its_decks_file_at_each_start(tmp_path):
    assert lift(start(tmp_path, Deck()), "1", "pick").loaded
    for _ in range(2):
        assert not was_lost(CARRYING, start(tmp_path, CARRYING).pursue(None, 0))


@pytest.mark.parametrize("restored", ["the deck", "over the files", "in place of the files", "but for it"])
def test_a_backup_brings_no_rejected_parcel_back(tmp_path, restored):
    state, backup = tmp_path / "state", tmp_path / "backup"
    bench = start(state, Deck())
    lift(bench, "1", "pick")
    shutil.copytree(state, backup)
    assert lift(bench, "2", "drop").loaded is False
    if restored in ("in place of the files", "but for it"):
        state.rename(tmp_path / "aside")
    if restored in ("over the files", "in place of the files"):
        shutil.copytree(backup, state, dirs_exist_ok=True)
    pose = start(state, CARRYING).pursue(None, 0)
    assert pose.loaded is False and was_lost(CARRYING, pose)


@pytest.mark.parametrize("action", ["pick", "drop"])
def test_a_lift_that_was_begun_before_a_stop_is_not_ordered_again(tmp_path, action):
    lift(start(tmp_path, Deck()), "1", "drop" if action == "pick" else "pick")
    deck = Deck(CARRYING.label, Lift("2", action, CELL, "eject-0"), last_lift="1")
    pose = start(tmp_path, deck).pursue(None, 0)
    assert pose.loaded == (action == "pick") and not was_lost(deck, pose)


def test_the_parcel_on_an_earlier_releases_deck_stays_aboard(tmp_path):
    deck = Deck(CARRYING.label, last_lift="1")
    assert not was_lost(deck, start(tmp_path, deck).pursue(None, 0))
