"""One seed's world: a scenario like any other, on a floor drawn for it.

Each *case* uses only some kinds of fault, so that those happen often enough to overlap. Floors
are small and the nodes' patience is short, so that a minute of virtual time reaches what takes ten at a site.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from random import Random
from typing import Literal

from msgspec.structs import replace

from skerry.floors.floor import Floor, map_text, parse_floor
from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId
from skerry_testbed.fuzz.one_way_floors import has_one_way_floor, with_arrows
from skerry_testbed.sim import ConfigOverrides
from skerry_testbed.world import scenario as specs
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.load_client import LoadClientConfig
from skerry_testbed.world.scenario import DiskFate, FaultKind, FaultSpec, Scenario, Target, When

SHORT_RETENTION_S = 30.0
SMALL_FLOOR = (6, 32), (3, 12)  # its widths and heights
DISK_FATES: tuple[DiskFate, ...] = ("kept", "old", "empty")
SHARE_NOTICED = 1 / 3  # of the disks that are drawn as old, which come back as a "backup"
ABSENCES: tuple[FaultKind, ...] = ("crash", "pause", "wire_cut")

_FAULTS: tuple[tuple[FaultKind, Target], ...] = (
    ("crash", "robot"),
    ("crash", "robot"),
    ("crash", "induct"),
    ("crash", "eject"),
    ("pause", "robot"),
    ("pause", "induct"),
    ("pause", "eject"),
    ("mute", "robot"),
    ("mute", "induct"),
    ("deaf", "robot"),
    ("deaf", "induct"),
    ("split", "robot"),
    ("wire_cut", "induct"),
    ("clock_jump", "robot"),
    ("clock_jump", "induct"),
    ("clock_jump", "eject"),
    ("freeze", "robot"),
)
_ROBOT_WHENS: tuple[When, ...] = ("any", "claiming", "claiming", "carrying", "docked")
_MACS: tuple[Literal["cap", "csma"], ...] = ("cap", "cap", "csma")
_STATION_WHENS: tuple[When, ...] = ("any", "busiest")

# The history states this patience, and the checker holds the stations to it.
HASTY = ConfigOverrides(
    robot={"eject_patience_s": 30.0},
    induct={"overdue_s": 5.0, "grace_s": 10.0, "give_up_s": 28.0, "withhold_s": 12.0},
    client=LoadClientConfig(read_every_s=2.0, retire_after_s=30.0, reread_every_s=5.0),
)


@dataclass(frozen=True)
class Case:
    scenario: Scenario
    floor: Floor
    config: ConfigOverrides
    retires_rashly: bool  # the operator retires a station that is only away for a while
    # The rest is drawn by `harsh_cases`.
    slow_transfers: bool = False
    has_deadline: bool = True  # its tasks have to end within the scenario's `drain_s`
    cross_examined: bool = False  # by an `AnswerWitness` and a `DrainOperator`
    keeps_its_plan: bool = False  # no operator changes the site
    prunes: bool = False  # soon, whatever its faults
    changes_radio_key: bool = False  # with half of the operator's plans
    ages_s: tuple[float, ...] = ()  # by which robots' clocks may be ahead when they start
    sorts: bool = False  # it has a `Rerouter`, and parcels come onto a belt in another order than was asked
    # These are drawn by `zone_cases`.
    mirrors: int = 0
    zones: Mapping[NodeId, str] | None = None
    changes_zones: bool = False  # if it has an operator who changes the site

    def fleet_setup(self) -> FleetSetup:
        return FleetSetup(self.scenario, self.floor, self.mirrors, self.zones)

    @property
    def loses_a_station(self) -> bool:
        return self.retires_rashly or _ends_an_induct(self.scenario)


def draw_case(seed: int, floor: Floor | None = None) -> Case:
    rng = Random(f"case/{seed}")
    floor = floor or draw_floor(rng, *SMALL_FLOOR)
    duration_s = rng.uniform(15, 40)
    robots = rng.choice((1, 2, 3, 3, 4, 4, 5, 6, 8, 12))
    slowest = rng.uniform(1.5, 3)
    cutoff_s = rng.choice(((600, 1800), (0, 60)))
    load = specs.LoadSpec(
        per_hour=rng.uniform(1, 3) * (robots + 2) * 3600 / duration_s,
        induct_zipf=rng.choice((0, 0.5, 2)),
        eject_zipf=rng.choice((0, 1)),
        reshuffle_s=rng.choice((0, 10)),
        cutoff_s=cutoff_s,
    )
    bursts = [
        specs.BurstSpec(at_s=rng.uniform(0, duration_s), tasks=rng.randint(2, robots + 4), cutoff_s=cutoff_s)
        for _ in range(rng.choice((0, 0, 1, 2)))
    ]
    scenario = Scenario(
        name=f"fuzz-{seed}",
        seed=seed,
        duration_s=duration_s,
        drain_s=900,
        floor=specs.FloorSpec(map="drawn"),
        fleet=specs.FleetSpec(robots, (slowest, slowest * rng.choice((1, 1, 2))), rng.choice((0.2, 1, 1, 3))),
        stations=specs.StationsSpec(rng.choice((1, 2, 4, 16))),
        radio=replace(_radio(rng), mac=Random(f"mac/{seed}").choice(_MACS)),
        clocks=specs.ClocksSpec(rng.choice((0, 30, 3600)), rng.choice((0, 500))),
        load=(load,),
        burst=tuple(bursts),
        fault=_faults(rng, duration_s, robots, len(floor.inducts)),
    )
    rash = len(floor.inducts) > 1 and not _ends_an_induct(scenario) and rng.random() < 0.1
    scenario, floor = _equipped(scenario, floor, Random(f"equipment/{seed}"))
    # A station that runs on while no client can reach it could forget an outcome before anybody has read it.
    induct_faults = {fault.kind for fault in scenario.fault if fault.target == "induct"}
    unreachable = rash or not induct_faults.isdisjoint(("pause", "wire_cut"))
    if not unreachable and Random(f"retention/{seed}").random() < 0.3:
        scenario = replace(scenario, stations=replace(scenario.stations, retention_s=SHORT_RETENTION_S))
    if has_one_way_floor(seed):
        floor = with_arrows(floor, Random(f"arrows/{seed}"))
    return Case(scenario, floor, HASTY, rash)


def outage_s(rng: Random) -> float:
    """From a moment, through the length of a lease, to longer than any node's timeout."""
    return rng.uniform(*rng.choice(((0.01, 0.5), (0.5, 5), (0.5, 5), (5, 15), (12, 25), (25, 70))))


def _equipped(scenario: Scenario, floor: Floor, rng: Random) -> tuple[Scenario, Floor]:
    """Half the cases get bodies, berths or batteries, by a random stream of their own."""
    if rng.random() < 0.5:
        return scenario, floor
    scenario = replace(
        scenario,
        fleet=replace(scenario.fleet, accel_m_s2=rng.choice((0, 0.5, 2)), turn_s=rng.choice((0, 0.5, 1))),
        stations=replace(scenario.stations, berths=rng.randint(1, 3), swap_s=rng.choice((0, 0.1, 1.4, 3))),
    )
    cells = [cell for cell, is_open in enumerate(floor.reachable) if is_open and not floor.station_at(cell)]
    if rng.random() < 0.5 or not cells:
        return scenario, floor
    # Some robots start too low to reach a charger, and some can't outlast a wait at a dead eject station.
    battery = specs.BatterySpec(
        run_s=rng.choice((100, 300, 5400)),
        idle_share=rng.choice((0, 0.2, 1)),
        charge_s=rng.choice((5, 30)),
        plug_s=rng.choice((0, 3)),
        start=rng.choice(((0, 0.3), (0.2, 1))),
    )
    # Any robot may be the last that has not run flat, so none may be left without its radio for ever.
    faults = tuple(
        replace(f, for_s=60) if f.for_s is None and f.kind in ("mute", "deaf", "split") else f
        for f in scenario.fault
    )
    chargers = sorted(rng.sample(cells, min(rng.randint(1, 3), len(cells))))
    floor = Floor(floor.free, floor.inducts, floor.ejects, chargers=chargers)
    return replace(scenario, battery=battery, fault=faults), floor


def _ends_an_induct(scenario: Scenario) -> bool:
    return any(f.for_s is None and f.kind in ABSENCES and f.target == "induct" for f in scenario.fault)


def draw_floor(
    rng: Random, widths: tuple[int, int], heights: tuple[int, int], eject_counts: tuple[int, int] = (1, 3)
) -> Floor:
    inducts, ejects = rng.choice((1, 2, 3, 3, 4, 5, 6, 7)), rng.randint(*eject_counts)
    width, height = rng.randint(*widths), rng.randint(*heights)
    while True:
        rows = [["."] * width for _ in range(height)]
        for _ in range(rng.randint(0, 4)):
            x, y = rng.randrange(width), rng.randrange(height)
            across, down = rng.choice(((rng.randint(1, 8), 1), (1, rng.randint(1, 6))))
            for row in rows[y : y + down]:
                row[x : x + across] = "@" * len(row[x : x + across])
        cells = rng.sample(range(width * height), inducts + ejects)
        for cell, letter in zip(cells, "E" * inducts + "S" * ejects, strict=True):
            rows[cell // width][cell % width] = letter
        try:
            return parse_floor(map_text(["".join(row) for row in rows]))
        except BadInput:
            continue  # shelving cut a station off


def _radio(rng: Random) -> specs.RadioSpec:
    # No protocol can keep a deadline over a link that loses everything. The promises are made for 30%.
    loss, edge_loss = rng.choice(((0, 0), (0.05, 0.3), (0.05, 0.3), (0.3, 0.3)))
    return specs.RadioSpec(
        range_m=rng.choice((6, 10, 15, 15, 40)),
        loss=loss,
        edge_loss=edge_loss,
        fade_share=rng.choice((0, 0.1, 0.1, 0.3)),
        fade_s=rng.choice((0.5, 3, 3, 10)),
        delay_ms=rng.choice((1, 2, 10)),
        jitter_ms=rng.choice((0, 2, 30)),
        mtu=rng.choice((400, 1200, 1200)),
        kbit_s=rng.choice((1000, 6000, 6000)),
    )


def _faults(rng: Random, duration_s: float, robots: int, inducts: int) -> tuple[FaultSpec, ...]:
    kinds = rng.sample(_FAULTS, rng.randint(1, 5))
    # One robot must be left to fetch parcels, and a station that never returns needs a mirror to retire it.
    expendable = {"robot": robots - 1, "induct": min(inducts - 1, 1), "eject": 1}
    faults = []
    for _ in range(rng.randint(0, 7)):
        kind, target = rng.choice(kinds)
        count = rng.randint(1, robots if target == "robot" else 3) if rng.random() < 0.4 else 1
        endless = kind != "freeze" and count <= expendable[target] and rng.random() < 0.15
        expendable[target] -= count if endless else 0
        whens = _ROBOT_WHENS if target == "robot" else _STATION_WHENS
        faults.append(
            FaultSpec(
                at_s=rng.uniform(0, duration_s),
                kind=kind,
                target=target,
                count=count,
                when="any" if kind in ("split", "freeze") else rng.choice(whens),
                for_s=None if endless else rng.uniform(1, 30) if kind == "freeze" else outage_s(rng),
                disk=rng.choice(DISK_FATES) if kind == "crash" else "kept",
                every_s=0 if endless or rng.random() < 0.7 else rng.uniform(2, 15),
                by_s=rng.choice((-1, 1)) * rng.choice((5, 3600, 1e7)) if kind == "clock_jump" else None,
            )
        )
    return tuple(faults)
