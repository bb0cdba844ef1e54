"""An induct station as a process: its logic and the routes of its HTTP API in one thread."""

import asyncio
import gc
from functools import partial
from threading import RLock
from typing import NoReturn

from starlette.types import Scope

from skerry.model.errors import RunFailed
from skerry.model.write_behind import PROBE_S
from skerry.runtime.api.app import build_app, warm_up
from skerry.runtime.api.backend import Backend
from skerry.runtime.api.metrics import Metrics
from skerry.runtime.api.middleware import CLIENT_HOST, CLIENT_TOKEN, CLIENT_VOUCHES, shown_hash
from skerry.runtime.api.operations_metrics import COUNT_EVERY_S
from skerry.runtime.assembly import Assembly
from skerry.runtime.async_station import AsyncStation
from skerry.runtime.drivers.interfaces import Clock, Inbox, LinkDriver, RadioDriver, node_clock
from skerry.runtime.event_loop import Feed
from skerry.runtime.server_thread import Incarnation, ServerThread
from skerry.runtime.wire_routes import shares_the_wire
from skerry.site_plan import LabelledDisk, PlanChanged
from skerry.transfer.hardware import Conveyor

_LAST_ANSWERS_S = 0.05
_OBJECTS_A_COLLECTION = 10_000  # at Python's 700, most of what it walks belongs to requests under way


def client_vouches(wire_host: str | None) -> bool:
    """Whether the request that is being served shows that the station's wire works."""
    return CLIENT_VOUCHES.get() and (wire_host is None or shares_the_wire(wire_host, CLIENT_HOST.get()))


class InductProcess:
    """Builds the API first and starts the station afterwards, since building takes a tenth of a second, in
    which a running station would hear nothing."""

    def __init__(self, assembly: Assembly, clock: Clock = node_clock) -> None:
        context, config, tokens = assembly.context, assembly.induct_config, assembly.tokens
        context.recorder = metrics = Metrics(context, config)
        self._assembly = assembly
        self._metrics = metrics
        self._backend = Backend(
            AsyncStation(clock), context, assembly.strategy, config, lambda: assembly.signed.plan.labels
        )
        self.app = build_app(self._backend, metrics, tokens)
        self._tokens, self._tokens_before = tokens, set(tokens.values())
        assembly.on_plan.append(self.on_plan)

    @property
    def incarnation(self) -> Incarnation:
        config = self._backend.config
        return Incarnation(self.app, self._has_token, lambda: config.answer_s, self._metrics.answered)

    def _has_token(self, scope: Scope) -> bool:
        """Any thread may call this, since a plan replaces that set and never changes it."""
        shown = shown_hash(dict(scope["headers"]).get(b"authorization", b""))
        return any(token.sha256 == shown for token in self._tokens_before)

    @property
    def plan_confirmed(self) -> bool:
        return self._backend.station.plan_confirmation.confirmed

    def on_plan(self) -> None:
        """A request that is waiting may have been let in with a token that the new plan revokes."""
        before, self._tokens_before = self._tokens_before, set(self._tokens.values())
        if before - self._tokens_before:
            self._backend.station.give_up_waiting()

    def run(
        self,
        server: ServerThread,
        *,
        radio: RadioDriver,
        conveyor: Conveyor,
        belt_file: LabelledDisk,
        dock: LinkDriver,
        wire: LinkDriver,
        plan_confirmed: bool = False,
        wire_host: str | None = None,
        belt_news: Inbox[bytes] | None = None,
    ) -> NoReturn:
        """`plan_confirmed` is for a restart within the process. `wire_host` is the address of `wire`, unless
        that is emulated."""
        backend = self._backend
        server.attach(self.incarnation)
        if wire_host is not None:
            gc.collect()  # only now is an earlier incarnation garbage, and it must not be frozen again
        self._assembly.disk.lock = RLock()

        async def main() -> None:
            offload = backend.runner.offload
            gc.disable()  # full ledgers are a million objects, and none of them is garbage
            station, disk = self._assembly.induct(radio, dock, wire, conveyor, belt_file, offload)
            if wire_host is not None:  # the test bed's memory sampler can't see frozen objects
                gc.freeze()
            gc.set_threshold(_OBJECTS_A_COLLECTION)
            gc.enable()
            station.requests.client_vouches = partial(client_vouches, wire_host)
            station.requests.denials.client_name = CLIENT_TOKEN.get
            if plan_confirmed:
                station.plan_confirmation.confirm()
            feeds = [Feed(dock, station.on_dock), Feed(wire, station.on_wire)]
            if belt_news:
                feeds.append(Feed(belt_news, station.on_belt))
            backend.runner.start(station, radio, feeds, station.follow_up)
            backend.runner.every(PROBE_S, disk.probe)
            backend.runner.every(COUNT_EVERY_S, self.app.state.operations_metrics.count_outcomes)
            await warm_up(self.app)
            try:
                await asyncio.gather(backend.runner.failure, server.serve_until_cancelled())
            except PlanChanged:  # the process lives on, so those who wait get their 503
                station.give_up_waiting()
                await asyncio.sleep(_LAST_ANSWERS_S)
                raise

        backend.runner.run(main())
        raise RunFailed("the station's HTTP server stopped")
