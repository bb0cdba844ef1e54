"""The metrics of the work itself: outcomes, belt wait, cutoffs, and the robots and eject stations heard.

Outcomes are counted every second, and the gauges are read when the page is asked for. They cover
the station's own ledger, and those of retired stations that it leads.
A station has heard only some of the robots lately. The hub's figure for a robot is the least silence that any
station reports, as in deploy/alerts.yml.
"""

import sys
from collections.abc import Iterable, Iterator, Mapping

from prometheus_client import CollectorRegistry, Counter, Histogram, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric

from skerry.model.ledger_rows import EPOCH_SHIFT
from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry.model.requests import PAGE_MAX, ChuteReport, ChuteStatus, Query
from skerry.model.tasks import OUTCOMES, State, TaskStatus
from skerry.model.telemetry import SILENT_AFTER_S, Activity
from skerry.runtime.api.backend import Backend

COUNT_EVERY_S = 1.0
_BATCHES_A_PAGE = 4  # bounds how long a page holds up the station; the next page counts the rest


class OperationsMetrics:
    """Counts the tasks that have ended since it was last asked, and reads the gauges from the station."""

    def __init__(self, backend: Backend) -> None:
        self._backend = backend
        self._context = backend.context
        self._started_at: float | None = backend.context.wall()  # None once earlier outcomes are skipped
        self._cursor = 0
        self._with_destinations = False
        self._inherited_cursors: dict[NodeId, int] = {}
        self._registry = registry = CollectorRegistry()
        self._outcomes = Counter("skerry_outcomes", "Tasks that ended.", ["state"], registry=registry)
        missed = "Tasks delivered late, or undeliverable, with a cutoff."
        self._missed = Counter("skerry_missed_cutoffs", missed, registry=registry)
        self._belt_wait_s = Histogram(
            "skerry_belt_wait_seconds",
            "From saving a task to the start of its loading. It is counted when the task ends.",
            buckets=(1, 2, 5, 10, 15, 20, 30, 45, 90, 300),
            registry=registry,
        )
        for state in sorted(OUTCOMES):
            self._outcomes.labels(state)
        registry.register(self)

    def page(self, with_destinations: bool = False) -> bytes:
        """A destination is a client's own text, and may be a person's address."""
        self._with_destinations = with_destinations
        self.count_outcomes()
        return generate_latest(self._registry)

    def count_outcomes(self) -> None:
        """Call it every `COUNT_EVERY_S`, or a task could be pruned before a page is asked for."""
        station, epoch = self._backend.station, None
        inherited = station.requests.inherited()
        for _ in range(_BATCHES_A_PAGE):
            for outcome in station.own_outcomes(self._cursor, PAGE_MAX):
                self._cursor = outcome.cursor
                if self._started_at is not None and epoch is None:  # `health` is too dear for every second
                    epoch = self._backend.health().epoch
                if outcome.cursor >> EPOCH_SHIFT == epoch:  # it may have ended while the station was down
                    self._started_at = None
                self._count_own(outcome.status)
            for owner, held in inherited.items():
                for outcome in held.outcomes(self._inherited_cursors.get(owner, 0), PAGE_MAX):
                    self._inherited_cursors[owner] = outcome.cursor
                    if outcome.cursor >> EPOCH_SHIFT == held.ledger.header.epoch:  # else it was another's
                        self._count(outcome.status)

    def collect(self) -> Iterator[Metric]:
        """Prometheus's client calls this for the gauges."""
        if (health := self._backend.health()).waiting is not None:  # or else it has yet to catch up
            yield from self._open_tasks()
        if health.phase == "retired":  # it hears nothing more of the site, and stale gauges would mute alerts
            return
        yield from self._robots()
        yield from self._ejects()
        station = self._backend.station
        report = station.chute_report(self._backend.now())
        yield from _of_chutes(report, station.telemetry.ejects)
        if self._with_destinations:
            yield _of_destinations(report)
        yield _of_drains(dict.fromkeys(station.telemetry.ejects, 0) | station.drain_versions())

    def _count_own(self, task: TaskStatus) -> None:
        if self._started_at is None or (task.ended_at or task.picked_up_at or 0.0) >= self._started_at:
            self._started_at = None
            self._count(task)

    def _count(self, task: TaskStatus) -> None:
        """A delivery whose time is unknown was after its pickup. It is on time only if it still would be."""
        self._outcomes.labels(task.state).inc()
        if task.saved_at is not None and task.picked_up_at is not None:
            self._belt_wait_s.observe(max(0.0, (task.loading_began_at or task.picked_up_at) - task.saved_at))
        if (cutoff := task.task_request.cutoff) is not None and task.state is not State.CANCELLED:
            ended_by = task.ended_at or self._context.wall()
            self._missed.inc(task.state is State.UNDELIVERABLE or ended_by > cutoff)

    def _open_tasks(self) -> Iterator[GaugeMetricFamily]:
        station, every = self._backend.station, Query(open=True, limit=sys.maxsize)
        tasks = station.own_tasks(every)
        for held in station.requests.inherited().values():
            tasks += held.listed(every)
        wall = self._context.wall()
        waits = [wall - one.saved_at for one in tasks if one.saved_at and one.state is not State.PICKED_UP]
        late = sum(task.task_request.cutoff is not None and task.task_request.cutoff < wall for task in tasks)
        longest_s = max([0, *waits])
        yield GaugeMetricFamily("skerry_longest_wait_seconds", "Of the parcels on the belt.", longest_s)
        yield GaugeMetricFamily("skerry_tasks_past_cutoff", "Open tasks whose cutoff has passed.", late)

    def _robots(self) -> Iterator[GaugeMetricFamily]:
        station, now = self._backend.station, self._backend.now()
        silence = GaugeMetricFamily(
            "skerry_robot_silence_seconds", "Since this station last heard a robot.", labels=["robot"]
        )
        charge = GaugeMetricFamily(
            "skerry_robot_charge", "From 0 to 1, of a robot heard lately and not charging.", labels=["robot"]
        )
        states = GaugeMetricFamily(
            "skerry_robot_report_age_seconds",
            "Of this station's last report of a robot that is not silent. The labels are what it said.",
            labels=["robot", "activity", "loaded", "held_up", "fault"],
        )
        drained, limit_s = set(station.drained_robots()), self._backend.robots_silent_after_s
        for robot, (report, made_by) in sorted(station.telemetry.robots.items()):
            if robot not in drained:
                silence.add_metric([name_of(robot)], round(now - made_by, 1))
                if now - made_by <= limit_s:
                    flags = (str(int(flag)) for flag in (report.loaded, report.held_up))
                    said = [name_of(robot), report.shown_activity, *flags, report.shown_fault or ""]
                    states.add_metric(said, round(now - made_by, 1))
                is_fresh = now - made_by <= SILENT_AFTER_S
                if report.charge is not None and is_fresh and report.activity is not Activity.CHARGING:
                    charge.add_metric([name_of(robot)], report.charge)
        in_service = len(self._context.robots) - len(drained)
        yield GaugeMetricFamily("skerry_robots", "Robots of the site that are not drained.", in_service)
        yield GaugeMetricFamily(
            "skerry_robot_silence_limit_seconds", "A robot is silent after this.", limit_s
        )
        yield from (silence, charge, states)

    def _ejects(self) -> Iterator[GaugeMetricFamily]:
        telemetry, now = self._backend.station.telemetry, self._backend.now()
        silence = GaugeMetricFamily(
            "skerry_eject_silence_seconds",
            "Since this station last heard an open eject station that reports to it, or began to listen.",
            labels=["eject"],
        )
        added_s = telemetry.added_s(now)
        for eject, sighting in telemetry.ejects.items():
            if eject not in self._context.floor.closed:
                listening_s = added_s.get(eject, telemetry.listening_s(now))
                silence_s = listening_s if sighting is None else now - sighting.heard_at
                silence.add_metric([name_of(eject)], round(silence_s, 1))
        yield silence


def _of_drains(versions: Mapping[NodeId, int]) -> Metric:
    meaning = "Rises with each drain or undoing. A station with a lower one has missed the last."
    family = GaugeMetricFamily("skerry_chute_drain_version", meaning, labels=["eject"])
    for eject, version in versions.items():
        if kind_of(eject) is Kind.EJECT:
            family.add_metric([name_of(eject)], version)
    return family


def _of_chutes(report: ChuteReport, reporting: Iterable[NodeId]) -> Iterator[Metric]:
    """A site may have thousands of chutes, so a free one has gauges only where it is `reporting`."""
    full = GaugeMetricFamily("skerry_chute_full", "1 if the chute says that it is full.", labels=["eject"])
    drained = GaugeMetricFamily("skerry_chute_drained", "1 if an operator has drained it.", labels=["eject"])
    blocked = GaugeMetricFamily(
        "skerry_chute_blocked_seconds", "For how long it has been full or drained.", labels=["eject"]
    )
    age = GaugeMetricFamily(
        "skerry_chute_news_age_seconds", "Since it said so to this station.", labels=["eject"]
    )
    chutes = {eject: ChuteStatus(eject=eject) for eject in reporting}
    for chute in (chutes | {chute.eject: chute for chute in report.chutes}).values():
        readings = chute.full, chute.drained, chute.blocked_s, chute.age_s
        for family, reading in zip((full, drained, blocked, age), readings, strict=True):
            family.add_metric([name_of(chute.eject)], round(reading or 0, 1))
    by_chute = CounterMetricFamily("skerry_chute_deliveries", "This station's parcels.", labels=["eject"])
    for eject, count in sorted(report.delivered_by_chute.items()):
        by_chute.add_metric([name_of(eject)], count)
    yield from (full, drained, blocked, age, by_chute)


def _of_destinations(report: ChuteReport) -> Metric:
    by_destination = CounterMetricFamily(
        "skerry_destination_deliveries",
        "This station's parcels. The label is empty for those with none, or beyond the first 1,024 names.",
        labels=["destination"],
    )
    for destination, count in sorted(report.delivered_by_destination.items()):
        by_destination.add_metric([destination], count)
    return by_destination
