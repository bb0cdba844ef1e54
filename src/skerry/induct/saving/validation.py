"""What can be wrong with a submission or a redirect. Each function gives the detail of a 422, or None."""

from collections.abc import Iterable
from math import isfinite

from skerry.floors.floor import Floor
from skerry.model.node_names import Kind, NodeId, kind_of, name_of
from skerry.model.ports import NodeContext
from skerry.model.task_id import ATTEMPT_MAX, is_barcode
from skerry.model.tasks import (
    DESTINATION_BYTES,
    EJECTS_MAX,
    REQUIREMENT_BYTES,
    REQUIRES_MAX,
    Redirect,
    TaskRequest,
)

PRIORITIES = range(10)
_LEVEL_1_BYTES = 16  # of a requirement; 0.5.0 refuses even the repeat of a task with a longer one
_NO_SUCH_CHUTE = "{}: the site's plan has no eject station {}"


def fault_in(task_request: TaskRequest) -> str | None:
    """What is wrong with a request, if no station could ever have saved it.

    An eject station that this plan lacks is no such fault: until it has caught up, its plan may be old.
    """
    if not is_barcode(task_request.barcode):
        return "id: expected 1 to 64 printable ASCII characters"
    if not 1 <= task_request.attempt <= ATTEMPT_MAX:
        return f"attempt: expected 1 to {ATTEMPT_MAX}"
    if fault := fault_in_route(task_request.route):
        return fault
    if task_request.cutoff is not None and not isfinite(task_request.cutoff):
        return "cutoff: expected a time"
    return None if task_request.priority in PRIORITIES else "priority: expected 0 to 9"


def fault_in_route(route: Redirect) -> str | None:
    """Likewise."""
    if not 1 <= len(route.ejects) <= EJECTS_MAX:
        return f"eject: expected 1 to {EJECTS_MAX} eject stations"
    for chute in route.chutes:
        if kind_of(chute) is not Kind.EJECT:
            return _NO_SUCH_CHUTE.format(_field_of(chute, route), name_of(chute))
        if route.ejects.count(chute) > 1:
            return f"eject: {name_of(chute)} is listed twice"
    if not _is_text(route.destination, DESTINATION_BYTES):
        return f"destination: expected printable text of at most {DESTINATION_BYTES} bytes"
    requires = set(route.requires or ())
    if len(requires) > REQUIRES_MAX or not all(one and _is_text(one, REQUIREMENT_BYTES) for one in requires):
        return f"requires: expected at most {REQUIRES_MAX} names of 1 to {REQUIREMENT_BYTES} bytes"
    return None


def fault_by_plan(route: Redirect, context: NodeContext) -> str | None:
    """Why no new parcel can be sent that way. A task that was saved earlier can still be repeated."""
    requires = route.requires or ()
    if context.plan_port.protocol_level < 2 and not all(_is_text(one, _LEVEL_1_BYTES) for one in requires):
        return f"requires: a name can have only {_LEVEL_1_BYTES} bytes until `skerry upgrade` has been run"
    return fault_in_chutes(route, route.chutes, context.floor) or context.capabilities.fault_in(requires)


def fault_in_chutes(route: Redirect, chutes: Iterable[NodeId], floor: Floor) -> str | None:
    """In these of the route's chutes."""
    for chute in chutes:
        if not floor.has(chute):
            return _NO_SUCH_CHUTE.format(_field_of(chute, route), name_of(chute))
        if chute in floor.closed:
            return f"{_field_of(chute, route)}: {name_of(chute)} is closed"
    return None


def _field_of(chute: NodeId, route: Redirect) -> str:
    return "eject" if chute in route.ejects else "overflow"


def _is_text(text: str, most_bytes: int) -> bool:
    return text.isprintable() and len(text.encode()) <= most_bytes
