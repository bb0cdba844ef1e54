"""The options with which `skerry init` and `skerry layout` read a LIF layout."""

from collections.abc import Callable
from functools import wraps
from typing import Any, cast, get_args

import click

from skerry.floors.lif import LifOptions, Role
from skerry.model.errors import BadInput


def lif_options(command: Callable[..., None]) -> Callable[..., None]:
    """Gives them to the command as `lif`."""

    @click.option("--vehicle-type", default="", help="For LIF: the vehicleTypeId, if the file has several.")
    @click.option("--load-set", default="", help="For LIF: a parcel's load set, if the file names several.")
    @click.option(
        "--role",
        multiple=True,
        metavar="ID=ROLE",
        help="For LIF: make a station or a node an induct, eject, charger, parking or none. It may be "
        "repeated, and ID may be a pattern such as 'CHUTE-*'.",
    )
    @wraps(command)
    def with_options(vehicle_type: str, load_set: str, role: tuple[str, ...], **others: Any) -> None:
        lif = LifOptions(vehicle_type=vehicle_type, load_set=load_set, roles=dict(map(_role, role)))
        command(lif=lif, **others)

    return with_options


def _role(option: str) -> tuple[str, Role]:
    name, _, role = option.rpartition("=")
    if not name or role not in get_args(Role):
        raise BadInput(
            f"--role {option}: expected ID=ROLE, with one of the roles {', '.join(get_args(Role))}"
        )
    return name, cast(Role, role)
