"""What every story has at hand: a site, its clients, and ways to wait for it."""

import random
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

from audit.site.attendant import attend
from audit.site.clients import Chutes, Parcel, Writer, accept_loss_at, drain, send
from audit.site.deployment import SetupFailed, Site
from audit.site.record import Record
from audit.site.warehouse import Warehouse

Play = Callable[["Stage"], None]


class Story(NamedTuple):
    play: Play
    about: tuple[str, ...]


STORIES: dict[str, Story] = {}


def story(*about: str) -> Callable[[Play], Play]:
    """`about` are the promises that fail if any task of this story is lost or gets a wrong answer."""

    def register(function: Play) -> Play:
        STORIES[function.__name__.replace("_", "-")] = Story(function, about)
        return function

    return register


def inducts(*numbers: int) -> list[str]:
    return [f"induct-{number}" for number in numbers]


def need(condition: object, what: str) -> None:
    if not condition:
        raise SetupFailed(what)


class Stage:
    site: Site  # these two exist once the story has opened its site
    warehouse: Warehouse

    def __init__(
        self, record: Record, work: Path, seed: int, seconds: float, size: int, timers: dict[str, int]
    ) -> None:
        self.record, self.work, self.seed, self.seconds, self.size = record, work, seed, seconds, size
        self.timers, self.dice = timers, random.Random(seed)

    def open(
        self, stations: int, without: Sequence[str] = (), **settings: Any
    ) -> tuple[Site, Warehouse, Writer]:
        settings = self.timers | settings
        self.site = site = Site(self.record, self.work, stations, **settings)
        for node in site.nodes():
            site.install(node)
        site.start(*(node for node in site.nodes() if not node.startswith(tuple(without))))
        self.warehouse = Warehouse(site, self.seed)
        if settings.get("belt") == "fifo":
            self.warehouse.spawn(attend, self.warehouse)
        if "eject" in without:  # the stations come up, but wait for their keepers
            self.ready(site.in_service(), 10)
        else:
            need(self.settle(judged=False), "the new site did not become ready")
        return site, self.warehouse, Writer(self.warehouse)

    def ready(self, stations: list[str], seconds: float, whole: bool = False) -> bool:
        end = self.site.now() + seconds
        while True:
            self.states = {
                name: send(self.site, name, "GET", "/v1/station", timeout=2)[1] for name in stations
            }
            for name, state in self.states.items():
                if state.get("phase") == "lost":
                    self.record.add("said_lost", node=name)
            if all(
                (state.get("ready") or (state.get("drained") and state["phase"] == "serving"))
                and not (whole and any(ledger["protection"] == "degraded" for ledger in state["ledgers"]))
                for state in self.states.values()
            ):
                return True
            if self.site.now() > end:
                return False
            time.sleep(0.3)

    def settle(self, judged: bool = True, seconds: float = 70) -> bool:
        """Ends all cuts, waits until the site is whole, and notes what each station then believes."""
        site, began = self.site, self.site.now()
        site.heal()
        whole = False
        while not whole and site.now() < began + seconds:
            site.start(*site.in_service())  # as systemd would, for one that has stopped by itself
            whole = self.ready(site.in_service(), 5, whole=True)
            if site.now() > began + 15 and any(
                state.get("phase") == "lost" for state in self.states.values()
            ):
                break  # it waits for an operator
        trouble = {name: state.get("detail") or state.get("error") for name, state in self.states.items()}
        if whole:
            time.sleep(2.5)  # for news of drains and plans
            for name in site.in_service():
                send(site, name, "GET", "/v1/robots?within_s=0", op="drained")
                send(site, name, "GET", "/v1/station", op="station")
            site.command(
                "plan", "status", survey=[node for node in site.running() if node not in site.retired]
            )
        self.record.add("settled", t0=began, whole=whole, judged=judged, trouble=None if whole else trouble)
        return whole

    @contextmanager
    def episode(self, kind: str, nodes: Sequence[str] = (), **notes: Any) -> Iterator[None]:
        began = self.site.now()
        self.record.add("unsettled")
        yield
        self.record.add("episode", t0=began, kind=kind, nodes=list(nodes), **notes)

    def save(self, writer: Writer, station: str, eject: Chutes = "eject-0", **terms: Any) -> Parcel:
        parcel = self.warehouse.parcel(station, eject, **terms)
        need(writer.submit(parcel, 20) in (200, 201), f"{station} saved no task")
        return parcel

    def accept_loss(self, writer: Writer, station: str) -> None:
        """As its operator has to, once a station's only copy has gone back."""
        need(send(self.site, station, "GET", "/v1/station")[1].get("phase") == "lost", "no loss was noticed")
        need(writer.insist(accept_loss_at(station), 10) == 200, "the loss could not be accepted")

    def power_cut(self) -> None:
        nodes = self.site.running()
        with self.episode("power cut", nodes):
            self.site.kill(*nodes)
            self.site.start(*nodes)
        self.settle()

    def finish(self) -> None:
        self.warehouse.quiet.set()
        self.site.start(*(node for node in self.site.nodes() if node not in self.site.retired))
        if self.settle():
            for robot in self.site.nodes("robot"):
                station = self.site.in_service()[0]
                if robot in send(self.site, station, "GET", "/v1/robots")[1].get("drained", ()):
                    Writer(self.warehouse).insist(drain(station, robot, False))
        self.warehouse.finish()


def read_everywhere(stage: Stage, parcel: Parcel, **how: Any) -> None:
    for station in stage.site.running("induct"):
        stage.warehouse.read(parcel, station, **how)


def carried(stage: Stage, writer: Writer, station: str) -> Parcel:
    parcel = stage.save(writer, station)
    need(stage.warehouse.wait_for(parcel), "no delivery")
    return parcel
