"""An induct station's Prometheus metrics.

`Metrics` stands between the logic and its recorder, so whatever the logic counts is exported without being
declared twice. Gauges are read from the station when the page is asked for.
"""

from collections import Counter as Tally
from collections.abc import Mapping

from prometheus_client import (
    CollectorRegistry,
    Counter,
    Gauge,
    Histogram,
    ProcessCollector,
    generate_latest,
)

from skerry.induct import InductConfig
from skerry.model.node_names import prefix_of
from skerry.model.ports import NodeContext
from skerry.model.requests import DRAINED, Health

MEDIA_TYPE = "text/plain; version=0.0.4; charset=utf-8"

_METHODS = frozenset({"GET", "POST", "PUT", "PATCH", "DELETE"})  # bounds the labels
_GAUGES = {
    "ready": "1 if the station can save a task, given room.",
    "drained": "1 if an operator has drained the station.",
    "unfit": "1 if something other than its drain or retirement keeps the station from saving a task.",
    "epoch": "Rises at every start.",
    "queue_limit": "Waiting parcels at which the station refuses.",
    "tasks_overdue": "Carried parcels whose robot has been silent for too long.",
    "tasks_at_risk": "Open tasks that may miss their cutoffs, or have.",
    "tasks_unfetched": "Waiting parcels that no robot has come for, for too long.",
    "tasks_blocked": "Waiting parcels that none of their chutes can take now.",
    "belt_fault": "1 if the belt's driver is stuck, or the dock link is too slow.",
    "stand_stopped": "1 if the stand loads nothing until a person has said which parcel is at its head.",
    "mirrors": "Stations that should hold a copy of this ledger.",
    "mirrors_in_step": "Stations that do.",
    "zones_needed": "Other zones whose loss would now stop this belt.",
    "gets_undated": "1 if the station has had a submission with no date in the last day.",
    "forgetting_ratio": "How much is gone of the time until the station refuses submissions with no date.",
}


class Metrics:
    """A `Recorder` that also counts, and writes the page for Prometheus."""

    def __init__(self, context: NodeContext, config: InductConfig) -> None:
        self._recorder = recorder = context.recorder
        self.view, self.task_key = recorder.view, recorder.task_key
        self.bid, self.event = recorder.bid, recorder.event
        self._uncollected: Tally[str] = Tally()
        self._registry = registry = CollectorRegistry()
        ProcessCollector(registry=registry)
        self._task_counts = counts = CollectorRegistry()  # left out while the station doesn't know them
        of_the_ledger = "tasks_", "stand_"
        self._gauges = {
            key: Gauge(f"skerry_{key}", text, registry=counts if key.startswith(of_the_ledger) else registry)
            for key, text in _GAUGES.items()
        }
        self._waiting = Gauge("skerry_tasks_waiting", "Parcels on the belt.", registry=counts)
        self._carried = Gauge(
            "skerry_tasks_carried", "Parcels picked up that have no outcome yet.", registry=counts
        )
        self._gauges["queue_limit"].set_function(lambda: config.queue)
        self._context = context
        self._about = Gauge(
            "skerry_station_info",
            "Its role, induct or mirror, and its zone.",
            ["role", "zone"],
            registry=registry,
        )
        self._tables = Gauge("skerry_table_entries", "Entries in a table.", ["table"], registry=registry)
        self._events = Counter("skerry_events", "What the logic counted.", ["event"], registry=registry)
        self._answers = Counter(
            "skerry_http_answers",
            "HTTP answers, and tasks that failed in a batch.",
            ["method", "code"],
            registry=registry,
        )
        self._ack_s = Histogram(
            "skerry_ack_seconds",
            "From a task's request to its 201.",
            buckets=(0.002, 0.005, 0.01, 0.025, 0.1, 0.5, 2),
            registry=registry,
        )
        # A series that first appears at 1 shows no increase, so the ones that alerts watch start at 0.
        for code in (429, 503):
            self._answers.labels("POST", code)
        for method in (*sorted(_METHODS), "other"):
            self._answers.labels(method, 401)

    def count(self, counter: str, by: int = 1) -> None:
        self._uncollected[counter] += by
        self._recorder.count(counter, by)

    def answered(self, method: str, code: int, took_s: float) -> None:
        """Any thread may call this, since Prometheus's counters have locks."""
        self._answers.labels(method if method in _METHODS else "other", code).inc()
        if code == 201:
            self._ack_s.observe(took_s)

    def answered_in_batch(self, code: int) -> None:
        """The batch's own 200 stands only for those of its tasks that succeeded."""
        if code >= 400:
            self._answers.labels("POST", code).inc()

    def page(self, health: Health, tables: Mapping[str, int]) -> bytes:
        readings = {
            "ready": health.ready,
            "drained": health.drained,
            "unfit": not (health.ready or health.detail.startswith(DRAINED) or health.phase == "retired"),
            "epoch": health.epoch,
            "tasks_overdue": health.overdue,
            "tasks_at_risk": health.at_risk,
            "tasks_unfetched": health.unfetched,
            "belt_fault": bool(health.fault),
            "stand_stopped": health.stand_stop is not None,
            "tasks_blocked": health.blocked,
            "mirrors": len(health.mirrors),
            "mirrors_in_step": health.mirrors_in_step,
            "zones_needed": len(health.needs_zones),
            "gets_undated": health.gets_undated,
            "forgetting_ratio": health.forgetting,
        }
        for name, reading in readings.items():
            self._gauges[name].set(reading)
        self._about.clear()  # a new plan may have changed the zone
        me = self._context.me
        self._about.labels(prefix_of(me), self._context.plan_port.zones.get(me, "")).set(1)
        for table, entries in tables.items():
            self._tables.labels(table).set(entries)
        for event, times in self._uncollected.items():
            self._events.labels(event).inc(times)
        self._uncollected.clear()
        if health.waiting is None or health.carried is None:
            return generate_latest(self._registry)
        self._waiting.set(health.waiting)
        self._carried.set(health.carried)
        return generate_latest(self._registry) + generate_latest(self._task_counts)
