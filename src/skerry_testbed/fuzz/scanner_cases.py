"""Vehicles that have only a scanner, for the seeds from 37,100,000 to 37,999,999.

A case is a solid one, on a grid or on tracks. Half of the cases have the usual data sheet. The radio is
anything from perfect to none, and berths may be blocked for a while. On half of the grids the plan changes.
"""

import dataclasses
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from math import inf
from random import Random

from msgspec.structs import replace

from skerry.model.errors import BadInput
from skerry.model.safe_speeds import SafeSpeeds
from skerry.model.scanner import Scanner
from skerry_testbed.checker.evidence.traffic import STAND_S
from skerry_testbed.fuzz.lif_cases import draw_layout
from skerry_testbed.fuzz.random_scenario import Case, outage_s
from skerry_testbed.fuzz.solid_cases import draw_grid, with_solid_robots
from skerry_testbed.history import History, events
from skerry_testbed.world.scenario import FaultSpec, RadioSpec, Scenario

SCANNER_SEEDS = range(37_100_000, 38_000_000)

_FASTEST_M_S = 2.0  # the plain cases' vehicles are faster than real ones
_SLOW_M_S = 1.0
_LEAST_CREEP_M_S = 0.1
_DRAIN_S = 1800.0  # a vehicle whose plan is not confirmed takes five minutes for 50 m


def with_scanner_cases(seeds: Sequence[int], plain: Sequence[int]) -> list[int]:
    """These seeds, and one of this kind for every sixteenth plain one, since each takes long."""
    chosen = (seed for seed in plain if seed % 16 == 13 and 0 <= seed < len(SCANNER_SEEDS))
    return [*seeds, *(SCANNER_SEEDS[seed - seed // 16 % 2] for seed in chosen)]  # odd ones may be replanned


def is_replanned_with_scanners(seed: int, case: Case) -> bool:
    return seed in SCANNER_SEEDS and seed % 2 == 1 and not case.floor.tracks


def may_stand_for_long(scenario: Scenario, history: History, since: float) -> bool:
    """With scanners, the 60 s of promise 7 hold only with the usual radio, or a better one, on every node.
    A fault of the radio excuses only the stands that begin within a minute of it."""
    radio, usual = scenario.radio, RadioSpec()
    losses = radio.loss, radio.edge_loss, radio.fade_share, -radio.range_m
    limits = usual.loss, usual.edge_loss, usual.fade_share, -usual.range_m
    is_weak = not radio.eject_radios or any(loss > most for loss, most in zip(losses, limits, strict=True))
    ends = {end.number: end.t for end in history.of(events.FaultEnd)}
    is_cut = any(
        fault.t - STAND_S <= since <= ends.get(fault.number, inf) + STAND_S
        for fault in history.of(events.Fault)
        if fault.kind in ("mute", "deaf", "split")
    )
    return scenario.scanner is not None and (is_weak or is_cut)


def with_scanners(case: Case, rng: Random) -> Case:
    on_tracks = rng.random() < 0.5
    draw_tracks = partial(draw_layout, top_m_s=_FASTEST_M_S)
    case = with_solid_robots(case, rng, draw_tracks if on_tracks else draw_grid)
    scenario = with_a_data_sheet(case.scenario, rng, None if on_tracks else case.floor.cell_m)
    scenario = _slow_enough(scenario)
    perfect, none = RadioSpec(loss=0, edge_loss=0, fade_share=0), RadioSpec(range_m=0.1)
    poor = RadioSpec(range_m=9, loss=0.3, edge_loss=0.55, fade_share=0.2)
    radio = rng.choice((perfect, RadioSpec(), RadioSpec(), scenario.radio, poor, none))
    blocked = FaultSpec(
        at_s=rng.uniform(0, scenario.duration_s), kind="blocked", target="induct", for_s=outage_s(rng)
    )
    faults = scenario.fault
    if is_replanned_with_scanners(scenario.seed, case):  # a robot that never answers keeps the site crawling
        faults = tuple(replace(fault, for_s=fault.for_s or outage_s(rng)) for fault in faults)
    scenario = replace(
        scenario,
        radio=replace(radio, eject_radios=rng.random() < 0.8),
        fault=(*faults, *[blocked] * (rng.random() < 0.3)),
        drain_s=_DRAIN_S,
    )
    return dataclasses.replace(case, scenario=scenario)


def with_a_data_sheet(scenario: Scenario, rng: Random, grid_m: float | None = None) -> Scenario:
    """One that is accepted at a low top speed, on tracks or on a grid of such cells. Half of the fleets have
    bodies that don't fill their square."""
    scenario = _with_full_squares(scenario, rng, grid_m)
    sheet = scenario.scanner
    assert sheet
    share = scenario.rng("sizes").choice((1, 1, 1, 0.85, 0.5, 0.3))
    return replace(scenario, scanner=replace(sheet, least_body_m=share * sheet.body_m))


def _with_full_squares(scenario: Scenario, rng: Random, grid_m: float | None) -> Scenario:
    usual = Scanner(warning_field=rng.random() < 0.7)
    if rng.random() < 0.5:
        return replace(scenario, scanner=usual)
    while True:
        scanner = replace(
            usual,
            body_m=rng.choice((0.4, 0.6, 0.7, 0.75)),
            side_m=rng.choice((0.05, 0.1, 0.15)),
            front_m=rng.choice((0.2, 0.25, 0.5)),
            response_s=rng.choice((0.05, 0.1, 0.2)),
            brake_m_s2=rng.choice((1.5, 3, 5)),
            restart_s=rng.choice((0, 2, 3)),
            order_s=rng.choice(((0, 0), (0.1, 0.3), (0.05, 1))),
            position_error_m=rng.choice((0, 0.02, 0.03)),
        )
        slow = replace(scenario.fleet, speed_m_s=(_SLOW_M_S, _SLOW_M_S))
        with suppress(BadInput):
            SafeSpeeds.of(replace(scenario, scanner=scanner, fleet=slow).equipment()).check(grid_m)
            return replace(scenario, scanner=scanner)


def _slow_enough(scenario: Scenario) -> Scenario:
    """A vehicle that is too fast for its scanner has to creep so slowly that no site would run it."""
    (slowest_m_s, drawn_m_s), top_m_s = scenario.fleet.speed_m_s, _FASTEST_M_S
    while True:
        fleet = replace(scenario.fleet, speed_m_s=(top_m_s * slowest_m_s / drawn_m_s, top_m_s))
        speeds = SafeSpeeds.of((scenario := replace(scenario, fleet=fleet)).equipment())
        if (speeds.crawl_m_s >= _LEAST_CREEP_M_S and not speeds.is_halved) or top_m_s < _SLOW_M_S:
            return scenario
        top_m_s *= 0.85
