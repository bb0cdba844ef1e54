"""An eject station's status, which is for display only (`model/telemetry.py`)."""

from skerry.model.node_names import NodeId
from skerry.model.ports import (
    NodeContext,
)
from skerry.model.telemetry import EJECT_STATUS_EVERY_S, collectors_of, unpack_report
from skerry.net.wire.messages import SIGHTINGS_A_MESSAGE, EjectStatus, Wire

_PHASES = 97


class StatusSender:
    """Tells each of this station's collectors in turn that it is alive, and which robots it has seen."""

    def __init__(self, context: NodeContext, wire: Wire) -> None:
        self._wire = wire
        self._collectors = collectors_of(context.me, context.floor.induct_ids)
        self._sent = 0
        self._seen: dict[NodeId, tuple[bytes, float]] = {}
        # Stations that start together do not all report at the same instant.
        self._first_wait_s = EJECT_STATUS_EVERY_S * (1 + context.me % _PHASES) / _PHASES
        self._send_at: float | None = None

    def on_plan(self, context: NodeContext) -> None:
        self._collectors = collectors_of(context.me, context.floor.induct_ids)

    def on_report(self, robot: NodeId, packed: bytes, now: float) -> None:
        report = unpack_report(packed)
        has_room = robot in self._seen or len(self._seen) < SIGHTINGS_A_MESSAGE
        if report is not None and report.robot == robot and has_room:
            self._seen[robot] = packed, now

    def step(self, queue: int, now: float) -> float:
        if self._send_at is None:
            self._send_at = now + self._first_wait_s
        if now >= self._send_at:
            self._send_at = now + EJECT_STATUS_EVERY_S
            sightings = tuple((packed, now - at) for packed, at in self._seen.values())
            collector = self._collectors[self._sent % len(self._collectors)]
            self._wire.send(collector, EjectStatus(queue, sightings))
            self._sent += 1
            self._seen.clear()
        return self._send_at
