"""Which steps a robot may take. Lanes are strictly one-way, so two robots meet head on only in a block.

A cell is *sound* if lanes lead from it to the stations and back, without passing a charger or a parking cell,
where a robot may stand for hours. Between sound cells a robot keeps to the lanes. It may take any step onto
or off another cell, but never enters one that resting robots could shut in, such as a corner between two
parking cells. So wherever it drives, it has a way out that no resting robot can bar.
"""

import numpy as np

from skerry.floors.layout.road import Mask, Road, Spot, mask


def lawful_steps(road: Road, usual: Mask, resting: Mask, home: Spot) -> Mask:
    """By move and spot. The `usual` steps are the lanes, and those by which a robot joins or leaves a bay."""
    backwards, is_open = road.ground.backwards, _at_both_ends(road, ~resting)
    sound = _reached(road, usual & is_open, home) & _reached(road, backwards(usual & is_open), home)
    allowed = np.stack(list(map(mask, road.allowed)))
    lawful = allowed & (usual | ~(_at_both_ends(road, sound) | _at_both_ends(road, resting)))
    may_be_entered = resting | _reached(road, backwards(lawful & is_open), home)
    return np.asarray(lawful & np.stack([road.ahead(may_be_entered, move) for move in road.moves]))


def _at_both_ends(road: Road, spots: Mask) -> Mask:
    return np.asarray(spots & np.stack([road.ahead(spots, move) for move in road.moves]))


def _reached(road: Road, steps: Mask, start: Spot) -> Mask:
    onward, reached = road.ground.steps.onward, np.zeros(steps.shape[1], np.bool_)
    frontier = np.array([start])
    while frontier.size:
        reached[frontier] = True
        beyond = onward[frontier][steps[:, frontier].T]
        frontier = np.unique(beyond[~reached[beyond]])
    return reached
