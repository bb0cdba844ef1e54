"""The simulation's stand-in for HTTP: it carries a client's request to a station, and the answer back."""

from dataclasses import dataclass
from functools import partial

from skerry.induct import InductNode
from skerry.model.requests import Reply
from skerry.model.tasks import StatusCode, TaskResponse
from skerry_testbed.sim.failpoints import Failpoints
from skerry_testbed.sim.node_process import Host
from skerry_testbed.sim.timeline import Timeline, ms_of
from skerry_testbed.world.active_faults import ActiveFaults
from skerry_testbed.world.client_requests import Request, StandStatus
from skerry_testbed.world.load_client import ANSWER_S, LoadClient

START_UNIX_S = 1_800_000_000.0
"""The true wall clock at the start of every simulation."""


@dataclass
class SimHttp:
    request: Request
    client: LoadClient
    host: Host
    active_faults: ActiveFaults
    timeline: Timeline
    failpoints: Failpoints
    _replied: bool = False
    _over: bool = False
    _sent_s: float = 0.0

    def start(self) -> None:
        self._sent_s = self.timeline.now
        if self.host.node is None or not self.active_faults.wired(self.request.to):
            self.timeline.after(1, self._end)
        else:
            self.timeline.after(ms_of(ANSWER_S), self._end)
            if not self.failpoints.holds_back(self.request):
                self.host.call(self._ask)

    def _ask(self, station: InductNode, now: float) -> None:
        if doubt := station.plan_confirmation.doubt():  # the API can't check the client's token yet
            self._reply(station, TaskResponse(StatusCode.UNAVAILABLE, detail=doubt))
        else:
            deliver(self.request, partial(self._reply, station), station, now)

    def _reply(self, station: InductNode, answer: TaskResponse) -> None:
        if self._replied:
            raise ValueError(f"a second answer to {self.request}")
        self._replied = True
        self.failpoints.touch(self.request.to, "client")
        if self.active_faults.wired(self.request.to):
            self.timeline.after(1, partial(self._end, answer, station.requests.stamps.latest))
        self.failpoints.touch(self.request.to, "client")

    def _end(self, answer: TaskResponse | None = None, stamp: str | None = None) -> None:
        if not self._over:
            self._over = True
            self.failpoints.on_answer(self.request, answer, self._sent_s)
            self.client.on_answer(self.request, answer, self.timeline.now, stamp=stamp)


def deliver(request: Request, reply: Reply, station: InductNode, now: float) -> None:
    arrival, stamp, reply = request.arrival, request.stamp, station.gated(reply)
    station.requests.witness.hear(stamp or "")
    if request.verb == "drain":
        station.requests.drain_chute(request.eject, request.on, now, reply, stamp)
    elif request.verb == "look":
        stop = station.requests.health(now).stand_stop
        reply(StandStatus(StatusCode.OK, stop=stop.stop if stop else None))
    elif request.verb == "look_up" and (head := request.head):
        station.requests.read(request.induct, head.barcode, now, reply, head.attempt, stamp)
    elif request.stop is not None:
        barcode = request.head.barcode if request.head else None
        station.requests.name_head(request.stop, barcode, now, reply, stamp)
    elif arrival is None:
        station.requests.retire(request.induct, now, reply, request.accept_loss, stamp)
    elif request.verb == "submit":
        task_request, scanned_at = arrival.task_request(START_UNIX_S), START_UNIX_S + arrival.at_s
        station.requests.submit(
            task_request, now, reply, stamp, scanned_at=scanned_at, placed=not request.is_in_hand
        )
    elif request.verb == "read":
        station.requests.read(request.induct, arrival.barcode, now, reply, arrival.attempt, stamp)
    elif request.route:
        station.requests.redirect(arrival.barcode, request.route, now, reply, arrival.attempt, stamp)
    else:
        station.requests.cancel(arrival.barcode, now, reply, arrival.attempt, stamp)
