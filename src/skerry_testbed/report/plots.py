"""The report's plots. An infinite value is never left out: it is drawn on the plot's edge, in red."""

import io
import math
from collections.abc import Iterable, Mapping, Sequence

import matplotlib
import numpy as np
from matplotlib.axes import Axes
from matplotlib.cm import ScalarMappable
from matplotlib.collections import LineCollection
from matplotlib.colors import ListedColormap, LogNorm
from matplotlib.figure import Figure
from matplotlib.ticker import MaxNLocator, NullLocator

from skerry.floors.layout.text import lanes_of
from skerry.model.node_names import id_of, number_of
from skerry_testbed.checker.metrics.run_statistics import Spread, by_station
from skerry_testbed.checker.metrics.traffic_delay import TrafficDelay
from skerry_testbed.report.run_record import Record

BLUE, ORANGE, GREEN, PURPLE, GREY, RED = "#2563b8", "#dd8418", "#1d9470", "#8456c0", "#7a8494", "#cf2e3c"
SERIES = (BLUE, ORANGE, GREEN, PURPLE, "#0f9bb3", "#a8683a")

_FAULT_COLOURS = {"split": ORANGE, "freeze": "#0f9bb3", "crash": RED, "pause": PURPLE, "wire_cut": GREEN}
_WIDE, _HALF = (11.0, 3.6), (5.4, 3.4)
_MANY_POINTS = 1500
_SLACK_SHOWN_S = 100.0  # on a linear scale

matplotlib.rcParams.update(
    {
        "font.size": 9.5,
        "svg.hashsalt": "skerry",
        "axes.spines.top": False,
        "axes.spines.right": False,
        "axes.edgecolor": "#aab2bf",
        "axes.grid": True,
        "axes.axisbelow": True,
        "axes.titlelocation": "left",
        "axes.titleweight": "bold",
        "axes.titlesize": 11,
        "grid.color": "#e9ecf1",
        "legend.frameon": False,
    }
)


def svg(figure: Figure) -> bytes:
    out = io.BytesIO()
    figure.savefig(out, format="svg", dpi=160, metadata={"Date": None, "Creator": None})
    return out.getvalue()


def belt_wait_over_time(record: Record) -> Figure:
    lanes = list(dict.fromkeys(f"{fault.kind} {fault.target}".strip() for fault in record.faults))
    figure = Figure((_WIDE[0], _WIDE[1] + 0.17 * len(lanes)), layout="constrained")
    if lanes:
        axes, below = figure.subplots(2, sharex=True, height_ratios=(_WIDE[1], 0.1 + 0.2 * len(lanes)))
        _fault_lanes(record, lanes, axes, below)
    else:
        axes = below = figure.subplots()
    t = np.array([parcel.t for parcel in record.parcel_metrics])
    waits = np.array([parcel.belt_wait_s for parcel in record.parcel_metrics])
    finite = np.isfinite(waits)
    top = 1.1 * waits[finite].max(initial=1.0)
    many = len(t) > _MANY_POINTS
    size = 5 if many else 14
    axes.scatter(t[finite], waits[finite], size, BLUE, alpha=0.45, lw=0, label="a parcel", rasterized=many)
    if not finite.all():
        label = f"refused or never picked up ({np.count_nonzero(~finite):,})"
        at_the_top = np.full(len(t), top)[~finite]
        axes.scatter(t[~finite], at_the_top, 16, RED, marker="x", lw=0.8, label=label, rasterized=many)
    last = max(min(record.start.duration_s, record.end_s), 1.0)
    if many:
        edges = np.linspace(0, last, min(40, len(t) // 150) + 1)
        bins = np.digitize(t, edges) - 1
        p99 = [min(Spread.of(waits[bins == at].tolist()).p99 or 0.0, top) for at in range(len(edges) - 1)]
        axes.stairs(p99, edges, baseline=None, color="#12294d", label="p99")
    if record.start.warmup_s:
        axes.axvspan(0, record.start.warmup_s, color=GREY, alpha=0.1, lw=0, label="warm-up")
    axes.set(title="Belt wait", ylabel="seconds", xlim=(0, 1.01 * last), ylim=(-0.02 * top, 1.04 * top))
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=4, borderaxespad=0)
    below.set_xlabel("submitted at (s)")
    return figure


def _fault_lanes(record: Record, lanes: list[str], above: Axes, axes: Axes) -> None:
    for fault in record.faults:
        colour, end = _FAULT_COLOURS.get(fault.kind, GREY), fault.end or record.end_s
        lane = lanes.index(f"{fault.kind} {fault.target}".strip())
        axes.barh(lane, end - fault.start, 0.6, fault.start, color=colour, alpha=0.35)
        axes.plot(fault.start, lane, "|", color=colour, ms=8, mew=1.5)
        if fault.kind in ("split", "freeze", "apart"):
            above.axvspan(fault.start, end, color=colour, alpha=0.08, lw=0)
    axes.set_yticks(range(len(lanes)), lanes, fontsize=8)
    axes.set_ylim(len(lanes) - 0.5, -0.5)
    axes.grid(visible=False, axis="y")


def tails(title: str, series: Mapping[str, Iterable[float | None]]) -> Figure:
    """The share of parcels that took longer than each time, on a scale that shows the tail."""
    figure = Figure(_HALF, layout="constrained")
    axes = figure.subplots()
    ranked = {name: sorted(v for v in values if v is not None) for name, values in series.items()}
    ranked = {name: values for name, values in ranked.items() if values}
    longest = [max(filter(math.isfinite, values), default=0.0) for values in ranked.values()]
    right = 1.05 * max([*longest, 0.1])
    if longest and right > 8 * max(min(longest), 1.0):
        axes.set_xscale("symlog", linthresh=1, linscale=0.4)
        axes.xaxis.set_major_formatter("{x:g}")
    for index, (name, values) in enumerate(ranked.items()):
        bound = name == "dock bound"
        x = np.minimum([0.0, *values], right)
        longer = 100 * (1 - np.arange(len(x)) / len(values))
        colour = GREY if bound else SERIES[index % len(SERIES)]
        axes.step(x, longer, "--" if bound else "-", where="post", color=colour, label=name)
        if never := values.count(math.inf):
            axes.plot(right, 100 * never / len(values), "x", color=RED, clip_on=False)
    fewest = 50 / max([100, *map(len, ranked.values())])
    axes.set(title=title, xlabel="seconds", ylabel="share that took longer", yscale="log")
    axes.set(xlim=(0, right), ylim=(fewest, 120))
    axes.yaxis.set_major_formatter("{x:g}%")
    axes.yaxis.set_minor_locator(NullLocator())
    axes.axhline(1, color=GREY, lw=0.6)
    axes.annotate("p99", (1.01, 1), xycoords=("axes fraction", "data"), color=GREY, va="center")
    if ranked:
        axes.legend()
    return figure


def slack_at_delivery(record: Record) -> Figure:
    """Each parcel's time from its delivery to its cutoff, on a scale that shows the minute around zero."""
    figure = Figure(_HALF, layout="constrained")
    axes = figure.subplots()
    known = [(one.t, one.slack_s) for one in record.measured_parcels if one.slack_s is not None]
    t, slack_s = np.array(known).T
    bottom = 1.5 * slack_s[np.isfinite(slack_s)].min(initial=-_SLACK_SHOWN_S / 2)
    kinds = {
        "in time": (slack_s >= 0, BLUE, "o"),
        "late": (np.isfinite(slack_s) & (slack_s < 0), ORANGE, "o"),
        "never": (np.isinf(slack_s), RED, "X"),
    }
    many = len(t) > _MANY_POINTS
    for name, (these, colour, marker) in kinds.items():
        if these.any():
            label, shown_s = f"{name} ({np.count_nonzero(these):,})", np.maximum(slack_s[these], bottom)
            axes.scatter(t[these], shown_s, 10, colour, marker=marker, lw=0, label=label, rasterized=many)
    axes.axhline(0, color=GREY, lw=0.8)
    axes.set_yscale("symlog", linthresh=_SLACK_SHOWN_S)
    axes.yaxis.set_major_formatter("{x:g}")
    axes.set(title="Slack at delivery", xlabel="submitted at (s)", ylabel="seconds before the cutoff")
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=3, borderaxespad=0, columnspacing=0.4)
    return figure


def stations(record: Record) -> Figure:
    figure = Figure(_HALF, layout="constrained")
    axes = figure.subplots()
    spreads = by_station(record.measured_parcels)
    indices = [number_of(induct) for induct in spreads]
    p99 = [spread.p99 or 0.0 for spread in spreads.values()]
    top = _bars(axes, indices, p99, BLUE, 0.8, "p99")
    axes.plot(indices, [min(s.p50 or 0.0, top) for s in spreads.values()], ".", color="#12294d", label="p50")
    axes.set(title="Belt wait at each station", xlabel="induct station", ylabel="seconds")
    axes.xaxis.set_major_locator(MaxNLocator(integer=True))
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=3, borderaxespad=0, columnspacing=0.8)
    return figure


def chutes(record: Record) -> Figure:
    numbers, uses = [number_of(id_of(name)) for name in record.figures.chutes], record.figures.chutes.values()
    full_s, drained_s = [use.full_s for use in uses], [use.drained_s for use in uses]
    rows = 2 if any(full_s) or any(drained_s) else 1
    figure = Figure((_WIDE[0], 1.0 + 1.4 * rows), layout="constrained")
    axes = figure.subplots(rows, sharex=True, squeeze=False)[:, 0]
    axes[0].bar(numbers, [use.deliveries for use in uses], color=BLUE, alpha=0.7)
    axes[0].set(title="Deliveries by chute", ylabel="parcels")
    if rows == 2:
        axes[1].bar(numbers, full_s, color=ORANGE, label="full")
        axes[1].bar(numbers, drained_s, bottom=full_s, color=GREY, label="drained")
        axes[1].set_ylabel("seconds")
        axes[1].legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=2, borderaxespad=0)
    axes[-1].set_xlabel("eject station")
    axes[-1].xaxis.set_major_locator(MaxNLocator(integer=True))
    return figure


def lost_time(record: Record, delay: TrafficDelay) -> Figure:
    """The floor, with each cell coloured by how long robots stood on it in traffic."""
    floor = record.setup.floor()
    height = min(max(0.9 * _WIDE[0] * floor.ground.extent[1] / floor.ground.extent[0], 2.0), _WIDE[0])
    figure = Figure((_WIDE[0], height + 0.7), layout="constrained")
    axes = figure.subplots()
    lost_s = np.zeros(floor.free.shape)
    lost_s.flat[list(delay.by_cell_s)] = list(delay.by_cell_s.values())
    scale, points = LogNorm(1.0, max(lost_s.max(), 10.0)), floor.ground.points
    image: ScalarMappable
    if floor.tracks:
        axes.add_collection(
            LineCollection(points.T[lanes_of(floor, floor.ground.open)].tolist(), colors="#c9ced6")
        )
        lost = np.flatnonzero(lost_s >= 1.0)
        image = axes.scatter(
            points[0, lost], points[1, lost], 14, lost_s[0, lost], cmap="YlOrRd", norm=scale, zorder=3
        )
        axes.set(aspect="equal", xticks=[], yticks=[], ylim=(floor.ground.extent[1], -1))
    else:
        axes.imshow(floor.free, ListedColormap(["#c9ced6", "white"]), vmin=0, vmax=1, interpolation="none")
        image = axes.imshow(np.ma.masked_less(lost_s, 1.0), "YlOrRd", scale, interpolation="none")
    figure.colorbar(image, label="seconds, of all robots", format="{x:g}", shrink=0.8, pad=0.01)
    places = (
        ("induct", floor.inducts, BLUE),
        ("eject", floor.ejects, GREEN),
        ("charger", floor.chargers, PURPLE),
    )
    for name, cells, colour in places:
        if cells:
            xs, ys = points[:, list(cells)]
            axes.scatter(xs, ys, 22, "none", marker="s", edgecolors=colour, lw=0.7, label=name)
    axes.set_title("Where time was lost in traffic")
    axes.grid(visible=False)
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=3, borderaxespad=0)
    return figure


def islands(record: Record) -> Figure:
    figure = Figure(_HALF, layout="constrained")
    axes = figure.subplots()
    t = [sample.t for sample in record.islands]
    outside = [sample.outside_largest for sample in record.islands]
    label = "nodes outside the largest"
    axes.fill_between(t, outside, step="post", color=ORANGE, alpha=0.5, lw=0, label=label)
    groups = [sample.groups for sample in record.islands]
    axes.step(t, groups, where="post", color=BLUE, lw=0.7, label="groups")
    axes.set(title="Islands", xlabel="seconds", xlim=(0, max(record.end_s, 1.0)), ylim=(0, None))
    axes.yaxis.set_major_locator(MaxNLocator(integer=True))
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=2, borderaxespad=0, columnspacing=0.8)
    return figure


def batteries(record: Record) -> Figure:
    figure = Figure((_WIDE[0], 2.6), layout="constrained")
    axes = figure.subplots()
    samples, robots = record.batteries, record.setup.robots
    t = [sample.t for sample in samples]
    charging = [sample.charging / robots for sample in samples]
    axes.fill_between(t, charging, step="post", color=GREEN, alpha=0.4, lw=0, label="robots on chargers")
    axes.plot(t, [sample.mean for sample in samples], color=BLUE, label="mean charge")
    axes.plot(t, [sample.least for sample in samples], color=ORANGE, lw=0.8, label="least charge")
    if samples[-1].flat:
        flat = [sample.flat / robots for sample in samples]
        axes.step(t, flat, where="post", color=RED, label="flat robots")
    if record.start.warmup_s:
        axes.axvspan(0, record.start.warmup_s, color=GREY, alpha=0.1, lw=0)
    last = max(min(record.start.duration_s, record.end_s), 1.0)
    axes.set(title="Batteries", xlabel="seconds", xlim=(0, 1.01 * last), ylim=(0, 1))
    axes.yaxis.set_major_formatter("{x:.0%}")
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=4, borderaxespad=0)
    return figure


def pooled_bars(title: str, pooled: Mapping[str, float], seeds: Mapping[str, Sequence[float]]) -> Figure:
    """A bar for each pool, and on it a dot for each of its runs."""
    figure = Figure(_HALF, layout="constrained")
    axes = figure.subplots()
    colours = [GREY if name == "dock bound" else SERIES[at % len(SERIES)] for at, name in enumerate(pooled)]
    dots = [(at, value) for at, name in enumerate(pooled) for value in seeds[name]]
    top = _bars(axes, range(len(pooled)), list(pooled.values()), colours, 0.6, "", [v for _, v in dots])
    axes.plot([at for at, _ in dots], [min(v, top) for _, v in dots], ".", color="#12294d", label="one run")
    labels = [f"{name}\n{'infinite' if math.isinf(v) else f'{v:.3g} s'}" for name, v in pooled.items()]
    axes.set_xticks(range(len(pooled)), labels)
    axes.set(title=title, ylabel="seconds")
    axes.grid(visible=False, axis="x")
    axes.legend(loc="lower right", bbox_to_anchor=(1, 1), ncols=2, borderaxespad=0)
    return figure


def _bars(
    axes: Axes,
    indices: Sequence[int],
    values: Sequence[float],
    colour: str | Sequence[str],
    width: float,
    label: str,
    also: Sequence[float] = (),
) -> float:
    """Gives the height at which the infinite are drawn."""
    top = 1.15 * max([0.1, *filter(math.isfinite, [*values, *also])])
    heights = [value if math.isfinite(value) else 0 for value in values]
    axes.bar(indices, heights, width, color=colour, alpha=0.7, label=label)
    if never := [index for index, value in zip(indices, values, strict=True) if math.isinf(value)]:
        axes.bar(never, top, width, color="none", edgecolor=RED, hatch="////", lw=0.5, label="infinite")
    axes.set_ylim(0, 1.02 * top)
    return top
