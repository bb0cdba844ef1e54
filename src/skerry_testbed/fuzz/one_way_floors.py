"""Arrows for the fuzzer's floors, so that a drive and the drive back differ.

In each hundred million seeds, those from `FIRST_ONE_WAY_SEED` on have them. The others keep their floors.
"""

from collections.abc import Sequence
from random import Random

import numpy as np

from skerry.floors.floor import Floor, floor_of
from skerry.floors.grid import ARROWS
from skerry.floors.map_file import MARKS, PLAIN, letters_of

FIRST_ONE_WAY_SEED = 60_000_000
_RANGE = 100_000_000


def has_one_way_floor(seed: int) -> bool:
    return seed % _RANGE >= FIRST_ONE_WAY_SEED


def on_one_way_floors(seeds: Sequence[int]) -> list[int]:
    """These seeds, with every third replaced by one of the same kind that has a one-way floor."""
    return [
        seed + FIRST_ONE_WAY_SEED if seed % 3 == 2 and seed % _RANGE + FIRST_ONE_WAY_SEED < _RANGE else seed
        for seed in seeds
    ]


def with_arrows(floor: Floor, rng: Random) -> Floor:
    """Paints single cells, aisles and whole halves of the floor, wherever that cuts no station off. It may
    leave cells that a robot could enter and never leave."""
    letters = letters_of(floor.rows())
    for _ in range(rng.choice((4, 12, 40))):
        across, down = (rng.choice((1, rng.randint(1, most), most)) for most in (floor.width, floor.height))
        x, y = rng.randint(0, floor.width - across), rng.randint(0, floor.height - down)
        painted = letters.copy()
        area = painted[y : y + down, x : x + across]
        area[np.isin(area, [PLAIN, *MARKS])] = rng.choice(ARROWS).encode()
        if not floor_of(painted).cut_off_place():
            letters = painted
    return floor_of(letters, floor.cell_m)
