"""The routes that show the floor, and what this station has heard of robots and eject stations.

Ages are in seconds, so that no reader needs this station's clock. One station has only a part of the picture:
`skerry.client` puts the parts together.
"""

from functools import lru_cache
from hashlib import sha256
from math import inf
from typing import Annotated

import numpy as np
from fastapi import APIRouter, Query
from pydantic import BaseModel, Field

from skerry.induct import InductConfig
from skerry.model.floor import Cell
from skerry.model.node_names import name_of
from skerry.model.ports import NodeContext
from skerry.model.strategy import Strategy
from skerry.model.telemetry import SILENT_AFTER_S, UNRELAYED_SILENT_AFTER_S, Activity
from skerry.runtime.api.bodies import Place
from skerry.runtime.async_station import AsyncStation

Listening = Annotated[float, Field(description="Seconds since this station started. It knows nothing older.")]


class FloorPlan(BaseModel):
    rows: list[str] = Field(description="The map from the top: `.` is floor and `@` is shelving.")
    cell_m: float
    inducts: dict[str, Place]
    ejects: dict[str, Place]
    closed: list[str] = Field(description="Eject stations for which no new task is taken.")
    chargers: list[Place]
    robots: list[str]
    strategy: str
    queue: int = Field(description="How many waiting parcels an induct station holds.")
    version: str = Field(default="", description="It changes whenever any of the rest does.")


class RobotSighting(BaseModel):
    name: str
    age_s: float = Field(description="The report is at least this old.")
    place: Place
    activity: Activity
    loaded: bool
    charge: float | None = Field(description="From 0 to 1. Null without a battery.")
    stamp: int = Field(description="The robot's clock in tenths of a second, modulo 65,536.")
    incarnation: int = Field(description="Two stamps can be compared only if this is the same.")


class RobotList(BaseModel):
    listening_s: Listening
    silent_after_s: float = Field(description="A robot that no station has heard for so long is silent.")
    floor_version: str = Field(description="The `version` of `/v1/floor`.")
    robots: list[RobotSighting]
    drained: list[str] = Field(description="All robots that an operator has drained, heard here or not.")


class EjectSighting(BaseModel):
    name: str
    age_s: float | None = Field(description="Null if nothing has come since this station started.")
    queue: int | None = Field(description="Robots that were waiting to unload.")


class EjectList(BaseModel):
    listening_s: Listening
    silent_after_s: float
    ejects: list[EjectSighting]


def robots_silent_after_s(strategy: Strategy) -> float:
    return SILENT_AFTER_S if strategy.relays_reports else UNRELAYED_SILENT_AFTER_S


def add_fleet_routes(
    router: APIRouter,
    async_station: AsyncStation,
    context: NodeContext,
    strategy: Strategy,
    config: InductConfig,
) -> None:
    def place_of(cell: Cell) -> Place:
        x, y = context.floor.xy(cell)
        return Place(x=x, y=y)

    def floor_plan() -> FloorPlan:
        return floor_under(context.plan_port.binding)

    @lru_cache(maxsize=1)
    def floor_under(plan_digest: bytes) -> FloorPlan:
        floor = context.floor
        letters = np.where(floor.free, ord("."), ord("@")).astype(np.uint8)
        plan = FloorPlan(
            rows=[row.tobytes().decode() for row in letters],
            cell_m=floor.cell_m,
            inducts={name_of(node): place_of(floor.cell_of(node)) for node in floor.induct_ids},
            ejects={name_of(node): place_of(floor.cell_of(node)) for node in floor.eject_ids},
            closed=[name_of(node) for node in sorted(floor.closed)],
            chargers=[place_of(cell) for cell in floor.chargers],
            robots=[name_of(robot) for robot in sorted(context.robots)],
            strategy=strategy.name,
            queue=config.queue,
        )
        plan.version = sha256(plan.model_dump_json().encode()).hexdigest()[:16]
        return plan

    @router.get("/floor")
    async def read_floor() -> FloorPlan:
        """The map and the nodes, as this station's plan has them."""
        return floor_plan()

    @router.get("/robots")
    async def list_robots(
        within_s: Annotated[float | None, Query(ge=0, description="Leave out older sightings.")] = None,
    ) -> RobotList:
        """The robots as this station last heard of them. Another station may have heard more lately."""
        now = async_station.clock()
        since = -inf if within_s is None else now - within_s
        robots = [
            RobotSighting(
                name=name_of(report.robot),
                age_s=round(now - made_by, 2),
                place=place_of(report.cell),
                activity=report.activity,
                loaded=report.loaded,
                charge=report.charge,
                stamp=report.stamp,
                incarnation=report.incarnation,
            )
            for _, (report, made_by) in sorted(async_station.station.telemetry.robots.items())
            if made_by >= since
        ]
        return RobotList(
            listening_s=round(async_station.station.telemetry.listening_s(now), 2),
            silent_after_s=robots_silent_after_s(strategy),
            floor_version=floor_plan().version,
            robots=robots,
            drained=[name_of(robot) for robot in async_station.station.drained_robots()],
        )

    @router.get("/ejects")
    async def list_ejects() -> EjectList:
        """The eject stations that report to this station. Each reports to up to four, in turn."""
        now = async_station.clock()
        ejects = [
            EjectSighting(
                name=name_of(eject),
                age_s=None if sighting is None else round(now - sighting.heard_at, 2),
                queue=None if sighting is None else sighting.queue,
            )
            for eject, sighting in async_station.station.telemetry.ejects.items()
        ]
        listening_s = round(async_station.station.telemetry.listening_s(now), 2)
        return EjectList(listening_s=listening_s, silent_after_s=SILENT_AFTER_S, ejects=ejects)
