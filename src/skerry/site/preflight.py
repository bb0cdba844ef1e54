"""Why a plan that is valid may still be unsafe to apply now. Each objection names its remedy.

By itself none of these would cost a task its true outcome, which is why `--force` can overrule them. They
would strand parcels, or keep stations from taking work.
"""

from collections.abc import Collection, Iterator
from urllib.parse import urlencode

from skerry.client import Client
from skerry.hub.names import Kind, NodeId, kind_of, name_of
from skerry.ledger.placement import ENOUGH_REPLICAS
from skerry.plan import SitePlan, Status

_WAITING = ("waiting", "claimed")
_CARRIED = ("picked_up",)


def objections(old: SitePlan, new: SitePlan, running: Collection[NodeId], client: Client) -> Iterator[str]:
    """`running` holds the stations that answer on the wire."""
    if len(old.existing(Kind.INDUCT)) == 2 and len(new.existing(Kind.INDUCT)) >= ENOUGH_REPLICAS:
        yield (
            "until the new induct stations have started, only two know of each ledger, which is too few on a "
            f"site of {ENOUGH_REPLICAS} or more: add one or two, apply, start them, and then add the rest"
        )
    removed = [node for node in old.existing(*Kind) if not new.has(node)]
    if not running:
        for node in removed:
            yield f"no station answers, so {name_of(node)} may still have parcels: start the site first"
        return
    for node in removed:
        yield from _to_removing(node, old, running, client)
    silent = [node for node in old.existing(Kind.INDUCT) if node not in running and new.has(node)]
    for node in silent:
        if old.nodes[node].wire == new.nodes[node].wire:
            yield (
                f"{name_of(node)} does not answer, and every station restarts on a new plan, which may need "
                "its copy of a ledger: start it first or, if it is gone, retire it and remove it too"
            )
    was, now = old.settings, new.settings
    if (was.strategy, was.radio.channel) != (now.strategy, now.radio.channel):
        yield "nodes with different strategies or radio channels can't hear each other: stop the site first"


def _to_removing(node: NodeId, old: SitePlan, running: Collection[NodeId], client: Client) -> Iterator[str]:
    name, inducts = name_of(node), old.existing(Kind.INDUCT)
    match kind_of(node):
        case Kind.ROBOT:
            if task := _open_task(client, inducts, _CARRIED, robot=name):
                yield f"{name} may be carrying a parcel ({task}): `skerry drain {name}`, and wait"
        case Kind.EJECT if old.nodes[node].status is not Status.CLOSED:
            yield f"{name} still takes tasks: put it back, `skerry plan close {name}`, and apply that first"
        case Kind.EJECT:
            if task := _open_task(client, inducts, _WAITING + _CARRIED, eject=name):
                yield f"a parcel may be on its way to {name} ({task}): wait, or redirect it"
        case Kind.INDUCT if node in running:
            yield f"{name} is running: `skerry drain {name}`, wait until its belt is empty, and stop it"
        case Kind.INDUCT:
            if task := _open_task(client, [node], _WAITING):
                yield (
                    f"{name} may have parcels on its belt ({task}): start it, or `skerry retire {name}` "
                    "and wait until they have their outcomes"
                )


def _open_task(client: Client, inducts: Collection[NodeId], states: tuple[str, ...], **filters: str) -> str:
    """Names a task that fits, or says which ledger can't be read. Empty if there is certainly none."""
    for induct in map(name_of, inducts):
        stations = sorted(client.inducts, key=lambda name: name != induct)  # its mirrors can answer too
        for state in states:
            query = urlencode({"induct": induct, "state": state, "limit": 1, **filters})
            reply = client.insist_at_any(stations, "GET", f"/v1/tasks?{query}")
            if not reply.ok:
                return f"the tasks of {induct} can't be read"
            if reply.body["tasks"]:
                return f"{reply.body['tasks'][0]['id']} of {induct}"
    return ""
