"""The file that stands for a bench vehicle's load."""

import shutil

import pytest

from skerry.model.ports import Label
from skerry.runtime.drivers.bench_load import BenchLoad, SensingBench
from skerry.transfer.deck import Deck
from skerry.transfer.deck_checks import lost_positions
from skerry.transfer.hardware import Lift
from tests.runtime.test_vehicle_on_chassis import FLOOR, INDUCT
from tests.transfer.decks import deck_with

CELL = FLOOR.cell_of(INDUCT)
CARRYING = deck_with(Label("P", INDUCT, 0), last_lift="1", was_shown=True)


def start(folder, deck):
    folder.mkdir(exist_ok=True)
    return SensingBench(FLOOR, CELL, 1.0, 0.1, BenchLoad(folder / "robot-0.deck-bench", deck))


def lift(bench, number, action):
    for now in (0.0, 0.2):
        pose = bench.pursue(Lift(number, action, CELL, "reject"), now)
    return pose


def test_it_bears_out_its_decks_file_at_each_start(tmp_path):
    assert lift(start(tmp_path, Deck()), "1", "pick").sensor(0).loaded
    for _ in range(2):
        assert not lost_positions(CARRYING, start(tmp_path, CARRYING).pursue(None, 0))


@pytest.mark.parametrize("restored", ["the deck", "over the files", "in place of the files", "but for it"])
def test_a_backup_brings_no_rejected_parcel_back(tmp_path, restored):
    state, backup = tmp_path / "state", tmp_path / "backup"
    bench = start(state, Deck())
    lift(bench, "1", "pick")
    shutil.copytree(state, backup)
    assert lift(bench, "2", "drop").sensor(0).loaded is False
    if restored in ("in place of the files", "but for it"):
        state.rename(tmp_path / "aside")
    if restored in ("over the files", "in place of the files"):
        shutil.copytree(backup, state, dirs_exist_ok=True)
    pose = start(state, CARRYING).pursue(None, 0)
    assert pose.sensor(0).loaded is False and lost_positions(CARRYING, pose)


@pytest.mark.parametrize("action", ["pick", "drop"])
def test_a_lift_that_was_begun_before_a_stop_is_not_ordered_again(tmp_path, action):
    lift(start(tmp_path, Deck()), "1", "drop" if action == "pick" else "pick")
    deck = deck_with(CARRYING.at(0).label, Lift("2", action, CELL, "eject-0"), last_lift="1")
    pose = start(tmp_path, deck).pursue(None, 0)
    assert pose.sensor(0).loaded == (action == "pick") and not lost_positions(deck, pose)


def test_the_parcel_on_an_earlier_releases_deck_stays_aboard(tmp_path):
    deck = deck_with(CARRYING.at(0).label, last_lift="1")
    assert not lost_positions(deck, start(tmp_path, deck).pursue(None, 0))
