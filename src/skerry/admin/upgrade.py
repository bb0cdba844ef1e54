"""How far a site is on its way to this release, and what is to be done next. It does no I/O."""

from collections import Counter
from collections.abc import Collection, Mapping

from msgspec import Struct

from skerry import __version__
from skerry.admin.plan_review import Objection
from skerry.admin.restarts import ANY_ROBOT_LEFT_BEHIND, Restarts, host_of, is_left_behind
from skerry.client import HubStatus
from skerry.model import formats
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, NodeId, id_of, in_words, name_of
from skerry.site_plan import SitePlan
from skerry.site_plan.transfer import PlanStamp


class Progress(Struct, frozen=True, kw_only=True):
    """What `skerry upgrade --json` prints."""

    release: str  # this command's
    highest_level: int  # that this release reads
    protocol_level: int  # that the site writes
    releases: dict[str, int]  # how many stations run each
    upgraded: list[str]
    restart: dict[str, list[str]]  # by host
    later: dict[str, str]  # each with the reason
    silent: list[str]  # nobody knows their releases


def check_format(plan: SitePlan) -> None:
    """A site's plan gets this format only after the whole site has been upgraded to it."""
    if plan.format < formats.FORMAT:
        raise BadInput(
            "the site's plan has an earlier format, whose nodes can't talk to this release's, so the site "
            "can't be upgraded node by node. Stop every node, install this release everywhere, and start "
            "them. If that is done already, run `skerry plan apply`"
        )


def objections_to_raising(found: Progress, accepted: Collection[str]) -> list[Objection]:
    """Each silent node that the operator has not left behind may run an earlier release."""
    why = f"may not read protocol level {found.highest_level}, and would then stop: start it on this release"
    names = (name for name in found.silent if not is_left_behind(id_of(name), accepted))
    return [Objection(f"{name} {why}", f"left-behind:{name}") for name in names]


def progress_of(
    plan: SitePlan,
    stamps: Mapping[NodeId, PlanStamp],
    status: HubStatus,
    accepted: Collection[str] = (),
    named: Collection[NodeId] = (),
) -> Progress:
    """If nodes are `named`, those are to be restarted, whatever they run. A robot reports only its level."""
    if absent := [node for node in named if not plan.has(node)]:
        raise BadInput(f"plan version {plan.version} has no {in_words(absent)}")
    restarts, level = Restarts(plan, stamps.keys(), status, accepted), formats.PROTOCOL_LEVEL
    upgraded = {
        node for node, one in stamps.items() if (one.release, one.highest_level) == (__version__, level)
    }
    upgraded |= {id_of(robot.name) for robot in status.robots if robot.highest_level == level}
    wanted = set(named) or plan.existing(*Kind).keys() - restarts.retired
    now, later = restarts.next_round(named or wanted - upgraded)
    if ANY_ROBOT_LEFT_BEHIND in accepted:  # which would be the whole fleet, just after the stations' start
        awaited = wanted.intersection(id_of(robot.name) for robot in status.robots if not robot.silent)
        later |= dict.fromkeys(awaited - restarts.running, "its first report may yet come")
    by_host: dict[str, list[str]] = {}
    for node in now:
        by_host.setdefault(host_of(plan, node), []).append(name_of(node))
    return Progress(
        release=__version__,
        highest_level=level,
        protocol_level=plan.protocol_level,
        releases=dict(sorted(Counter(stamp.release for stamp in stamps.values()).items())),
        upgraded=list(map(name_of, sorted(upgraded & restarts.running))),
        restart=by_host,
        later={name_of(node): why for node, why in sorted(later.items())},
        silent=list(map(name_of, sorted(wanted - restarts.running - later.keys()))),
    )
