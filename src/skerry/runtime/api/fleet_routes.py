"""The routes that show the floor, and what this station has heard of robots and eject stations.

Ages are in seconds, so that no reader needs this station's clock. One station has only a part of the picture:
`skerry.client` puts the parts together.
"""

from dataclasses import replace
from functools import lru_cache
from hashlib import sha256
from math import inf
from typing import Annotated

import msgspec
from fastapi import APIRouter, Query

from skerry.api_schema import Chute, EjectList, EjectSighting, FloorPlan, RobotList, RobotSighting
from skerry.floors.layout import layout_of
from skerry.floors.layout.text import as_text, lanes_of
from skerry.model.node_names import name_of
from skerry.model.requests import ChuteStatus
from skerry.model.telemetry import SILENT_AFTER_S
from skerry.runtime.api.backend import Backend, GivenBackend
from skerry.runtime.api.order_routes import orders_of
from skerry.runtime.traffic_nodes import InductInTraffic

router = APIRouter()


def _floor_plan(backend: Backend) -> FloorPlan:
    return _floor_under(backend, backend.context.plan_port.binding)


@lru_cache(maxsize=1)
def _floor_under(backend: Backend, plan_digest: bytes) -> FloorPlan:
    """The digest is only the cache's key: a new plan changes the backend's floor in place."""
    floor, equipment = backend.context.floor, backend.context.equipment
    able = {robot: backend.context.capabilities.names_of(robot) for robot in sorted(backend.context.robots)}
    layout = layout_of(floor, equipment) if equipment.is_solid else None
    plan = FloorPlan(
        rows=floor.ground_rows(),
        cell_m=floor.cell_m,
        inducts={name_of(node): backend.place_of(floor.cell_of(node)) for node in floor.induct_ids},
        ejects={name_of(node): backend.place_of(floor.cell_of(node)) for node in floor.eject_ids},
        closed=[name_of(node) for node in sorted(floor.closed)],
        chargers=[backend.place_of(cell) for cell in floor.chargers],
        robots=[name_of(robot) for robot in sorted(backend.context.robots)],
        strategy=backend.strategy.name,
        queue=backend.config.queue,
        version="",
        belt="fifo" if equipment.is_fifo else "any",
        capabilities={name_of(robot): sorted(names) for robot, names in able.items() if names},
        layout=as_text(floor, layout) if layout else [],
        cells=list(map(backend.place_of, range(floor.free.size))) if floor.tracks else [],
        steps=lanes_of(floor, layout.lanes if layout else floor.ground.open),
        mirrors=list(map(name_of, backend.context.mirrors)),
        zones={name_of(node): zone for node, zone in backend.context.plan_port.zones.items()},
        labels=backend.labels().current,
        former_labels=backend.labels().former,
    )
    return replace(plan, version=sha256(msgspec.json.encode(plan)).hexdigest()[:16])


@router.get("/floor")
async def read_floor(backend: GivenBackend) -> FloorPlan:
    """The map and the nodes, as this station's plan has them."""
    return _floor_plan(backend)


@router.get("/robots")
async def list_robots(
    backend: GivenBackend,
    within_s: Annotated[float | None, Query(ge=0, description="Leave out older sightings.")] = None,
    only: Annotated[
        str | None,
        Query(
            pattern="^[0-9a-f]{1,8192}$", description="A hexadecimal number, whose bit N asks for robot-N."
        ),
    ] = None,
) -> RobotList:
    """The robots as this station last heard of them. Another station may have heard more lately."""
    now = backend.now()
    since, wanted = -inf if within_s is None else now - within_s, -1 if only is None else int(only, 16)
    robots = [
        RobotSighting(
            name=name_of(report.robot),
            age_s=round(now - made_by, 2),
            place=backend.place_of(report.cell) if report.placed else None,
            activity=report.shown_activity,
            loaded=report.loaded,
            charge=report.charge,
            stamp=report.stamp,
            incarnation=report.incarnation,
            held_up=report.held_up,
            fault=report.shown_fault,
            highest_level=report.highest_level,
            orders=report.orders,
            waits_at=backend.known_place(report.waits_at),
        )
        for report, made_by in sorted(
            one for one in backend.station.telemetry.robots.values() if one.made_by >= since
        )
        if wanted >> report.robot & 1
    ]
    is_retired = backend.health().phase == "retired"  # it is then told of no drain or undoing
    off = backend.station.traffic.switched_off if isinstance(backend.station, InductInTraffic) else ()
    return RobotList(
        listening_s=round(backend.station.telemetry.listening_s(now), 2),
        silent_after_s=backend.robots_silent_after_s,
        floor_version=_floor_plan(backend).version,
        robots=robots,
        drained=[] if is_retired else [name_of(robot) for robot in backend.station.drained_robots()],
        added_s={name_of(node): round(s, 2) for node, s in backend.station.telemetry.added_s(now).items()},
        drain_versions={name_of(node): one for node, one in backend.station.drain_versions().items()},
        orders=orders_of(backend),
        switched_off=tuple(map(name_of, sorted(off))),
    )


@router.get("/ejects")
async def list_ejects(backend: GivenBackend) -> EjectList:
    """The eject stations that report to this station, all chutes that are full or drained, and deliveries.

    Each eject station reports to up to four stations, in turn.
    """
    now = backend.now()
    ejects = [
        EjectSighting(
            name=name_of(eject),
            age_s=None if sighting is None else round(now - sighting.heard_at, 2),
            queue=None if sighting is None else sighting.queue,
        )
        for eject, sighting in backend.station.telemetry.ejects.items()
    ]
    listening_s = round(backend.station.telemetry.listening_s(now), 2)
    report = backend.station.chute_report(now)
    return EjectList(
        listening_s=listening_s,
        silent_after_s=SILENT_AFTER_S,
        ejects=ejects,
        chutes=tuple(map(_chute, report.chutes)),
        delivered_by_chute={name_of(one): count for one, count in sorted(report.delivered_by_chute.items())},
        delivered_by_destination=dict(report.delivered_by_destination),
    )


def _chute(status: ChuteStatus) -> Chute:
    return Chute(
        name=name_of(status.eject),
        full=status.full,
        drained=status.drained,
        pending=status.pending,
        blocked_s=None if status.blocked_s is None else round(status.blocked_s, 1),
        out_of_service=status.out_of_service,
        fault=status.fault,
        age_s=round(status.age_s, 1),
    )
