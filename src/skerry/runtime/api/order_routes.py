"""The routes that pause and resume the fleet or a place, and send a robot to a place."""

from functools import partial
from typing import Annotated

from fastapi import APIRouter, Path
from pydantic import BaseModel, ConfigDict, Field

from skerry.api_schema import Dispatch, Done, FleetOrders
from skerry.fleet_orders.places import PLACE_PATTERN, place_at
from skerry.fleet_orders.subjects import digest_of
from skerry.model.node_names import id_of, name_of
from skerry.model.tasks import BARE, StatusCode
from skerry.runtime.api.backend import Backend, GivenBackend
from skerry.runtime.api.errors import documented, require
from skerry.runtime.api.request_bodies import RobotName, Stamp

router = APIRouter()

_PATTERN = f"^{PLACE_PATTERN}$"
_PlaceName = Annotated[str, Path(pattern=_PATTERN, examples=["workshop"])]


class NamedPlace(BaseModel):
    model_config = ConfigDict(extra="forbid")

    place: str = Field(pattern=_PATTERN, description="One of the plan's places.", examples=["workshop"])


def orders_of(backend: Backend) -> FleetOrders:
    orders, context = backend.station.requests.orders, backend.context
    pauses = orders.pauses()
    gone = {*context.orders.former_places} - pauses.keys()
    places = {name: area for name, area in context.orders.places.items() if name not in gone}
    sent = [
        Dispatch(
            robot=name_of(state.node),
            place=place_at(state.spot, places, context.floor),
            spot=backend.place_of(state.spot),
            digest=digest_of([*pauses.values(), state]),
        )
        for state in orders.dispatches()
        if context.floor.has_cell(state.spot)
    ]
    return FleetOrders(
        version=sum(state.version for state in orders.place_states().values()),
        fleet_is_paused="" in pauses,
        paused=sorted(filter(None, pauses)),
        sent=sent,
        places=places,
        digest=digest_of(pauses.values()),
    )


def _require_in_plan(backend: Backend, place: str) -> None:
    if place in backend.context.orders.former_places:
        require(StatusCode.INVALID, f"the site's plan no longer has the place {place}")


async def _set_paused(backend: Backend, place: str, on: bool, stamp: str) -> Done:
    if on and place not in orders_of(backend).paused:  # a repeat must not be refused
        _require_in_plan(backend, place)
    answer = await backend.runner.ask(partial(backend.station.requests.pause, place, on, stamp=stamp))
    require(answer.code, answer.detail)
    what = f"the place {place}" if place else "the fleet"
    return Done(detail=f"{what} is paused, which is no safety stop" if on else f"{what} is resumed")


@router.get("/orders")
async def read_orders(backend: GivenBackend) -> FleetOrders:
    """The pauses and dispatches in force, as far as this station knows."""
    return orders_of(backend)


@router.put("/fleet/pause", responses=documented(412, 428))
async def pause_fleet(backend: GivenBackend, stamp: Stamp = BARE) -> Done:
    """Each robot stops once it has heard this, and has finished any lift. This is no safety stop.

    200 says that the order is saved. A robot's `orders` in `GET /v1/robots` says whether it has heard.
    """
    return await _set_paused(backend, "", True, stamp)


@router.delete("/fleet/pause", responses=documented(412, 428))
async def resume_fleet(backend: GivenBackend, stamp: Stamp = BARE) -> Done:
    """Ends the fleet's pause. Paused places stay so."""
    return await _set_paused(backend, "", False, stamp)


@router.put("/places/{name}/pause", responses=documented(412, 428))
async def pause_place(backend: GivenBackend, name: _PlaceName, stamp: Stamp = BARE) -> Done:
    """Robots stop in this place, and at its edge. This is no safety stop."""
    return await _set_paused(backend, name, True, stamp)


@router.delete("/places/{name}/pause", responses=documented(412, 428))
async def resume_place(backend: GivenBackend, name: _PlaceName, stamp: Stamp = BARE) -> Done:
    """Ends that place's pause."""
    return await _set_paused(backend, name, False, stamp)


@router.put("/nodes/{name}/place", responses=documented(409, 412, 428))
async def send_robot(backend: GivenBackend, name: RobotName, to: NamedPlace, stamp: Stamp = BARE) -> Done:
    """Drains a robot, which then parks in this place. `DELETE /v1/nodes/{name}/drain` releases it.

    409: the place has no room left.
    """
    _require_in_plan(backend, to.place)
    answer = await backend.runner.ask(
        partial(backend.station.requests.send, id_of(name), to.place, stamp=stamp)
    )
    require(answer.code, answer.detail)
    return Done(detail=f"{name} is sent to {to.place}, and first delivers what it carries")
