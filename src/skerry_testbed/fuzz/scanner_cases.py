"""Vehicles that have only a scanner, for the seeds from 37,000,000 to 37,999,999.

A case is a solid one, on a grid or on tracks. Half of the cases have the usual data sheet. The radio is
anything from perfect to none, and berths may be blocked for a while.
"""

from random import Random

from msgspec.structs import replace

from skerry.model.scanner import Scanner
from skerry_testbed.world.scenario import Scenario


def with_a_data_sheet(scenario: Scenario, rng: Random) -> Scenario:
    scanner = Scanner(warning_field=rng.random() < 0.7)
    if rng.random() < 0.5:
        scanner = replace(
            scanner,
            body_m=rng.choice((0.4, 0.6, 0.7, 0.75)),
            side_m=rng.choice((0.05, 0.1, 0.15)),
            front_m=rng.choice((0.2, 0.25, 0.5)),
            response_s=rng.choice((0.05, 0.1, 0.2)),
            brake_m_s2=rng.choice((1.5, 3, 5)),
            restart_s=rng.choice((0, 2, 3)),
            order_s=rng.choice(((0, 0), (0.1, 0.3), (0.05, 1))),
            position_error_m=rng.choice((0, 0.02, 0.03)),
        )
    return replace(scenario, scanner=scanner)
