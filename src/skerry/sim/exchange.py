"""What HTTP is to a real run: carries one request of the client's to a station, and the answer back."""

from skerry.hub.orders import Answer, Order
from skerry.induct import Induct
from skerry.sim.hazards import Hazards
from skerry.sim.host import Host
from skerry.sim.timeline import Timeline, ms_of
from skerry.world.client import ANSWER_S, Client, Request
from skerry.world.health import Health

START_UNIX_S = 1_800_000_000.0
"""The true wall clock at the start of every simulation."""


class Exchange:
    def __init__(
        self,
        request: Request,
        client: Client,
        host: Host,
        health: Health,
        timeline: Timeline,
        hazards: Hazards,
    ) -> None:
        self._request = request
        self._client = client
        self._host = host
        self._health = health
        self._timeline = timeline
        self._hazards = hazards
        self._replied = False
        self._over = False

    def start(self) -> None:
        if self._host.node is None or not self._health.wired(self._request.to):
            self._timeline.after(1, self._end)
        else:
            self._timeline.after(ms_of(ANSWER_S), self._end)
            self._host.call(self._ask)

    def _ask(self, station: Induct, now: float) -> None:
        request, arrival = self._request, self._request.arrival
        if arrival is None:
            station.retire(request.induct, now, self._reply, request.accept_loss)
        elif request.verb == "submit":
            cutoff = START_UNIX_S + arrival.at_s + arrival.cutoff_s
            station.submit(
                Order(arrival.barcode, arrival.eject, cutoff, attempt=arrival.attempt), now, self._reply
            )
        elif request.verb == "read":
            station.read(request.induct, arrival.barcode, now, self._reply, arrival.attempt)
        elif request.verb == "redirect":
            station.redirect(arrival.barcode, request.eject, now, self._reply, arrival.attempt)
        else:
            station.cancel(arrival.barcode, now, self._reply, arrival.attempt)

    def _reply(self, answer: Answer) -> None:
        if self._replied:
            raise ValueError(f"a second answer to {self._request}")
        self._replied = True
        self._hazards.touch(self._request.to, "client")
        if self._health.wired(self._request.to):
            self._timeline.after(1, lambda: self._end(answer))
        self._hazards.touch(self._request.to, "client")

    def _end(self, answer: Answer | None = None) -> None:
        if not self._over:
            self._over = True
            self._client.on_answer(self._request, answer, self._timeline.now)
