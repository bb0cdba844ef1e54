"""How many living robots the console would flag as silent, and how soon it flags dead ones.

    python benchmarks/telemetry.py sim scenarios/real-peak.toml --seed 1
    python benchmarks/telemetry.py watch runs/peak http://127.0.0.1:7380

`sim` runs a scenario on virtual time, notes every report that reaches a station, and then judges several
designs on the same reports. `watch` reads the frames of a real `skerry console` that shows a `skerry run`,
until that run ends, and judges them against its history. Both count only what follows the first minute.

A robot is living if it has been neither crashed nor paused for 10 s. Muted robots count as living.
"""

import gc
import json
import sys
import time
import urllib.request
from collections import defaultdict
from collections.abc import Callable, Iterable
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

import click
import numpy as np
from msgspec.structs import replace

from skerry.auction.gossip.codec import ITEM_FRAMING_BYTES
from skerry.auction.gossip.status_relay import ReportRelay
from skerry.induct.telemetry import Telemetry
from skerry.model.node_names import Kind, NodeId, id_of, kind_of
from skerry.model.telemetry import SILENT_AFTER_S, Activity, Sighting, latest, unpack_report
from skerry.robot import node as robot_module
from skerry.strategies import DEFAULT, STRATEGIES
from skerry_testbed.history import History, MemoryWriter, events, read_history
from skerry_testbed.sim import Simulation
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import FaultSpec, read_scenario

_FROM_S = 60.0
_BACK_S = 10.0
_ROUND_S = 2


class Look(NamedTuple):
    """One round of the console."""

    t: float
    silent: set[NodeId]
    charging: set[NodeId]
    ages_s: list[float]


class Arrival(NamedTuple):
    t: float
    by_radio: bool
    sighting: Sighting


def judge(looks: Iterable[Look], history: History, robots: int) -> str:
    outages: defaultdict[NodeId, list[list[float]]] = defaultdict(list)
    for event in history.events:
        if isinstance(event, events.Down):
            outages[event.node].append([event.t, inf])
        elif isinstance(event, events.Up):
            outages[event.node][-1][1] = event.t
    looks = [look for look in looks if look.t >= _FROM_S]
    shares, ages_s, on_chargers, flagged_on_chargers, ejects = [], [], 0, 0, 0
    for look in looks:
        away = {node for node, spans in outages.items() if any(a <= look.t < b + _BACK_S for a, b in spans)}
        wrong = {node for node in look.silent - away if kind_of(node) is Kind.ROBOT}
        ejects += len(look.silent - away) - len(wrong)
        shares.append(100 * len(wrong) / (robots - sum(kind_of(node) is Kind.ROBOT for node in away)))
        ages_s += [age_s for robot, age_s in enumerate(look.ages_s) if robot not in away]
        on_chargers += len(look.charging - away)
        flagged_on_chargers += len(wrong & look.charging)
    took_s: defaultdict[Kind, list[float]] = defaultdict(list)
    for node, spans in outages.items():
        for down, up in spans:
            if kind_of(node) is not Kind.INDUCT and min(up, looks[-1].t) - down > 120 and down >= _FROM_S:
                # From when on it stays flagged: a late report must not bring it back to incarnation.
                last = max(
                    look.t for look in looks if look.t < up and (look.t <= down or node not in look.silent)
                )
                took_s[kind_of(node)].append(next((look.t for look in looks if look.t > last), inf) - down)
    p50, p99 = np.percentile(ages_s, [50, 99], method="inverted_cdf")
    dead = "; ".join(
        f"{len(times)} dead {kind.name.lower()}s flagged after {min(times):.0f} to {max(times):.0f} s"
        for kind, times in sorted(took_s.items())
    )
    return (
        f"living robots flagged: mean {np.mean(shares):.3f}%, worst round {max(shares):.2f}%, "
        f"on chargers {flagged_on_chargers} of {on_chargers} sightings; "
        f"age p50 {p50:.0f} s, p99 {p99:.0f} s; living ejects flagged {ejects} times; {dead}"
    )


def looks_of(
    arrivals: list[Arrival], robots: int, until_s: float, limit_s: float, join: Callable[..., Sighting]
) -> Iterable[Look]:
    known: dict[NodeId, Sighting] = {}
    pending = arrivals[::-1]
    for t in range(0, int(until_s), _ROUND_S):
        while pending and pending[-1].t <= t:
            sighting = pending.pop().sighting
            known[sighting.report.robot] = join(known.get(sighting.report.robot, sighting), sighting)
        ages_s = [t - known[robot].made_by if robot in known else t for robot in range(robots)]
        charging = {robot for robot, seen in known.items() if seen.report.activity is Activity.CHARGING}
        yield Look(t, {robot for robot, age_s in enumerate(ages_s) if age_s > limit_s}, charging, ages_s)


@click.group()
def main() -> None:
    pass


@main.command()
@click.argument("path", type=click.Path(path_type=Path))
@click.option("--seed", type=int)
@click.option("--duration", default=420.0)
@click.option("--every", default=robot_module.REPORT_EVERY_S, help="Seconds between a robot's reports.")
def sim(path: Path, seed: int | None, duration: float, every: float) -> None:
    gc.set_threshold(100_000, 50, 100)
    robot_module.REPORT_EVERY_S = every
    scenario = read_scenario(path, seed)
    deaths = FaultSpec(at_s=70, count=1, every_s=10, until_s=duration - 130)
    scenario = replace(scenario, duration_s=duration, warmup_s=0, fault=(*scenario.fault, deaths))
    simulation = Simulation(FleetSetup(scenario, scenario.read_floor()), STRATEGIES[DEFAULT], MemoryWriter)
    arrivals: list[Arrival] = []

    def note(_: Telemetry, packed: bytes, made_by: float) -> None:
        caller, t = sys._getframe(1), simulation.timeline.now
        if report := unpack_report(packed):
            sighting = Sighting(report, t - (caller.f_locals["now"] - made_by))
            arrivals.append(Arrival(t, caller.f_code.co_name == "step", sighting))

    def take(relay: ReportRelay, *arguments: Any) -> list[bytes]:
        taken = real_take(relay, *arguments)
        sent_bytes.append(sum(len(report) + ITEM_FRAMING_BYTES for report in taken))
        return taken

    real_take, sent_bytes = ReportRelay.take, []
    Telemetry._learn, ReportRelay.take = note, take
    simulation.run(0)
    history, robots = simulation.writer.history(), scenario.fleet.robots
    by_radio = [arrival for arrival in arrivals if arrival.by_radio]
    designs = {
        "as shipped": (arrivals, SILENT_AFTER_S, latest),
        "docks only": ([arrival for arrival in arrivals if not arrival.by_radio], SILENT_AFTER_S, latest),
        "radio only": (by_radio, SILENT_AFTER_S, latest),
        "dated on arrival": (
            arrivals,
            SILENT_AFTER_S,
            lambda old, new: max(old, new, key=lambda s: s.made_by),
        ),
        "silent after 30 s": (arrivals, 30.0, latest),
        "silent after 40 s": (arrivals, 40.0, latest),
    }
    arrived = len({arrival.sighting.report for arrival in by_radio}) / (robots * duration / every)
    print(f"{scenario.name}, seed {scenario.seed}, a report every {every:g} s: {arrived:.0%} arrive by radio")
    print(f"  a robot sends {sum(sent_bytes) / robots / duration:.1f} bytes of reports a second")
    for name, (chosen, limit_s, join) in designs.items():
        print(f"  {name}: {judge(looks_of(chosen, robots, duration, limit_s, join), history, robots)}")


@main.command()
@click.argument("run", type=click.Path(path_type=Path))
@click.argument("url")
def watch(run: Path, url: str) -> None:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def frame_after(page: str, t: float) -> Any:
        with opener.open(f"{page}/api/frame?after={t}") as answer:
            return json.load(answer)["frame"]

    # The run's own live floor says, to a fifth of a second, when the run began.
    dashboard = json.loads((run / "endpoints.json").read_text())["dashboard"]
    run_s = frame_after(dashboard, frame_after(dashboard, -1)["t"])["t"]
    began, frames = time.time() - run_s, [{"t": 0}]
    while not (run / "report.json").exists():
        try:
            frames.append(frame_after(url, frames[-1]["t"]))
        except OSError:
            time.sleep(1)
    history = read_history(run)
    (start,), (setup,) = history.of(events.Start), history.of(events.Setup)
    looks = [
        Look(
            frame["t"] - began,
            {id_of(node) for node, kind in frame["down"].items() if kind == "silent"},
            {robot for robot, activity in enumerate(frame["activities"]) if activity == "charging"},
            frame["ages_s"],
        )
        for frame in frames[1:]
        if frame["t"] - began < start.duration_s
    ]
    print(judge(looks, history, setup.robots))


if __name__ == "__main__":
    main()
