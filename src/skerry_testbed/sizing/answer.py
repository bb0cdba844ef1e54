"""A search's result, in words and as a plot."""

import math
from collections.abc import Iterator

from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator

from skerry_testbed.report.plots import BLUE, GREEN, GREY, RED
from skerry_testbed.sizing.search import Fleet, Search
from skerry_testbed.world.scenario import Scenario

_TOP = 6  # the plot ends at so many times the wanted wait


def lines(search: Search, scenario: Scenario) -> Iterator[str]:
    yield f"{'robots':>6}  {'wait p50':>9}  {'wait p99':>9}  {'deliveries an hour':>18}  {'runs':>4}"
    for fleet in search.fleets:
        waits = f"{_seconds(fleet.wait_s.p50):>9}  {_seconds(fleet.wait_s.p99):>9}"
        figures = (
            f"{fleet.robots:>6}  {waits}  {fleet.deliveries_an_hour:>18,.0f}  {len(fleet.seeds_p99_s):>4}"
        )
        yield f"{figures}  {_remark(fleet, search.wait_s)}".rstrip()
    yield ""
    wanted = f"a belt wait p99 of {search.wait_s:g} s at {scenario.load[0].per_hour:,g} parcels an hour"
    if answer := search.answer:
        seeds = ", ".join(map(_seconds, sorted(answer.seeds_p99_s)))
        yield f"The smallest fleet that holds {wanted} is {answer.robots:,}. Its runs had {seeds}."
        idle = "are in repair" if scenario.battery else "are charging or in repair"
        yield f"Add robots for those that {idle}, and for bursts."
    elif search.dock_bound_s > search.wait_s:
        yield f"No fleet holds {wanted}, since the belts are too few."
        bound = _seconds(search.dock_bound_s)
        yield f"With a robot always ready, the p99 would be {bound}. Add induct stations or berths."
    else:
        yield f"No fleet of up to {search.fleets[-1].robots:,} holds {wanted}."
        yield "Try more berths or load positions. `skerry layout` names the floor's narrow places."


def plot(search: Search, scenario: Scenario) -> Figure:
    """A wait beyond the plot's top is drawn on its edge, in red."""
    figure = Figure((7.5, 4.2), layout="constrained")
    axes, fleets, top = figure.subplots(), search.fleets, _TOP * search.wait_s
    robots = [fleet.robots for fleet in fleets]
    p50, p99 = ([min(getattr(one.wait_s, key) or 0.0, top) for one in fleets] for key in ("p50", "p99"))
    axes.plot(robots, p99, "o-", color=BLUE, ms=4, label="p99")
    axes.plot(robots, p50, "o-", color=GREY, ms=3, label="p50")
    runs = [(fleet.robots, min(wait_s, top)) for fleet in fleets for wait_s in fleet.seeds_p99_s]
    axes.plot(*zip(*runs, strict=True), ".", color=BLUE, alpha=0.35, label="one run's p99")
    if beyond := [size for size, wait_s in zip(robots, p99, strict=True) if wait_s == top]:
        axes.plot(beyond, [top] * len(beyond), "X", color=RED, clip_on=False, label="longer")
    axes.axhline(search.wait_s, color=GREEN, ls="--", lw=1, label="wanted")
    if answer := search.answer:
        axes.axvline(answer.robots, color=GREEN, lw=1, label=f"a fleet of {answer.robots:,}")
    title = f"Belt wait at {scenario.load[0].per_hour:,g} parcels an hour"
    axes.set(title=title, xlabel="robots", ylabel="seconds", ylim=(0, top))
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.legend(loc="upper right")
    return figure


def _remark(fleet: Fleet, wait_s: float) -> str:
    if fleet.given_up:
        return f"parcels given up: {fleet.given_up}"
    if fleet.flat_robots:
        return f"robots run flat: {fleet.flat_robots}"
    return "enough" if fleet.holds(wait_s) else ""


def _seconds(value: float | None) -> str:
    return "unknown" if value is None else "unbounded" if math.isinf(value) else f"{value:.1f} s"
