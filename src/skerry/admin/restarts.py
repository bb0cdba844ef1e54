"""Which nodes can be restarted now, all at once, without stopping any other. It does no I/O.

The nodes of a *round* are chosen so that the site goes on even if none of them comes back:

1. A ledger has at most one replica in the round, and only while its others are in step and enough to commit.
   That goes by where the ledgers are now. The operator may leave a silent node behind, which is not awaited.
2. A station that restarts finds half of its keepers, and enough witnesses to confirm its plan. Both may be
   eject stations, so none of those goes while a station of an earlier round has yet to come back.
3. At most a quarter of the eject stations, and of the robots, are silent or in the round. No robot in it has
   a parcel.

The nodes of one computer share an installation, so they go together unless that alone would break a rule.
Computers are taken zone by zone, since those of one zone share the fewest ledgers.
"""

from collections.abc import Collection, Iterator, Mapping, Sequence, Set
from itertools import chain, groupby
from typing import NamedTuple

from skerry.api_schema import Ledger
from skerry.client import HubStatus
from skerry.induct.membership.plan_confirmation import inducts_needed
from skerry.ledger.keepers import KEEPERS
from skerry.ledger.placement import Placement
from skerry.ledger.quorum import LOST_DISKS_BORNE, commit_size
from skerry.model.node_names import Kind, NodeId, id_of, in_words, is_mirror, kind_of, name_of
from skerry.model.telemetry import Activity
from skerry.site_plan import SitePlan
from skerry.site_plan.plan_vote import majority

PAUSE = "pause"
"""By accepting this, the operator lets a restart pause the others on a site with no replica to spare."""

ANY_ROBOT_LEFT_BEHIND = "left-behind:robots"

_ROUNDS = 4  # for the eject stations and the robots


class Round(NamedTuple):
    now: Sequence[NodeId]
    later: dict[NodeId, str]  # each with the reason


class _Ledger(NamedTuple):
    replicas: Set[NodeId]
    in_step: Set[NodeId]


def host_of(plan: SitePlan, node: NodeId) -> str:
    return (plan.nodes[node].wire or plan.nodes[node].dock).partition(":")[0]


def is_left_behind(node: NodeId, accepted: Collection[str]) -> bool:
    """Whether the operator lets the upgrade go on while this node is silent."""
    is_robot = kind_of(node) is Kind.ROBOT
    return f"left-behind:{name_of(node)}" in accepted or (is_robot and ANY_ROBOT_LEFT_BEHIND in accepted)


class Restarts:
    """`on_the_wire` are the stations that have answered a survey."""

    def __init__(
        self, plan: SitePlan, on_the_wire: Set[NodeId], status: HubStatus, accepted: Collection[str] = ()
    ) -> None:
        self._plan, self._may_pause = plan, PAUSE in accepted
        self._stations = {id_of(one.name): one for one in status.stations}
        self._robots = {id_of(one.name): one for one in status.robots if one.activity and not one.silent}
        self.retired = {id_of(name) for one in status.stations for name in one.retired}
        self.running = set(filter(plan.has, {*on_the_wire, *self._robots}))
        self._inducts = (self.running & plan.existing(Kind.INDUCT).keys()) - self.retired
        self._ejects = self.running & plan.existing(Kind.EJECT).keys()
        self._catching_up = {node for node, one in self._stations.items() if one.phase == "catching_up"}
        self._ledgers = self._find_ledgers()
        silent = plan.existing(*Kind).keys() - self.running
        self._left_behind = self.retired | {node for node in silent if is_left_behind(node, accepted)}
        self._starting = (plan.hosts().keys() & (silent | self._catching_up)) - self._left_behind
        self._keepers = {
            id_of(ledger.induct): set(map(id_of, ledger.keepers))
            for _, ledger in self._told_ledgers()
            if not is_mirror(
                id_of(ledger.induct)
            )  # a mirror has no tasks of its own, and waits for no keeper
        }
        self._room = {kind: self._room_among(plan.existing(kind).keys() - self._left_behind) for kind in Kind}

    def next_round(self, wanted: Collection[NodeId]) -> Round:
        zones = {host_of(self._plan, node): one.zone for node, one in self._plan.nodes.items() if one.zone}

        def place(node: NodeId) -> tuple[bool, str, str]:
            """Drained robots come first, so that those that were drained for a round stay in it."""
            host, is_drained = host_of(self._plan, node), node in self._robots and self._robots[node].drained
            return not is_drained, zones.get(host, ""), host

        now: dict[Kind, set[NodeId]] = {kind: set() for kind in Kind}
        later: dict[NodeId, str] = {}
        in_turn = sorted(sorted(self.running.intersection(wanted)), key=place)
        computers = [list(nodes) for _, nodes in groupby(in_turn, place)]
        for computer in sorted(
            computers, key=lambda nodes: (*place(nodes[0])[:2], min(set(nodes) & self._inducts or nodes))
        ):
            for nodes in [[node] for node in computer] if self._obstacle(computer, {}) else [computer]:
                must_wait = self._obstacle(nodes, now)
                for node in nodes:
                    if must_wait:
                        why = self._obstacle([node], {}) or self._obstacle([node], now)
                        later[node] = why or "it goes with the other nodes of its computer"
                    else:
                        now[kind_of(node)].add(node)
        return Round(sorted(chain(*now.values())), later)

    def _room_among(self, nodes: Set[NodeId]) -> int:
        return max(len(nodes) // _ROUNDS, 1) - len(nodes - self.running)

    def _told_ledgers(self) -> list[tuple[bool, Ledger]]:
        """What the stations say of ledgers, and whether the first replica says it. Its word comes last."""
        told = (
            (ledger.replicas[0] == station.name, ledger)
            for node, station in self._stations.items()
            for ledger in station.ledgers
            if node in self._inducts
        )
        return sorted(told, key=lambda one: one[0])

    def _find_ledgers(self) -> dict[NodeId, _Ledger]:
        """Only a ledger's first replica knows who is in step. If that runs and doesn't say, nobody counts."""
        placement = Placement(self._plan.hosts(), self._plan.zones())
        found = {node: _Ledger(set(placement.planned(node)), set()) for node in self._inducts}
        for is_by_first, ledger in self._told_ledgers():
            replicas = set(map(id_of, ledger.replicas))
            in_step = set(map(id_of, ledger.in_step)) if is_by_first else set()
            if id_of(ledger.replicas[0]) not in self._inducts:  # its mirrors answer for it
                in_step = replicas - self._catching_up
            found[id_of(ledger.induct)] = _Ledger(replicas, in_step & self._inducts)
        return dict(sorted(found.items()))

    def _obstacle(self, nodes: Collection[NodeId], taken: Mapping[Kind, Set[NodeId]]) -> str:
        """Why these can't be off together with those that are `taken` already. Empty if they can."""
        more = {kind: {node for node in nodes if kind_of(node) is kind} for kind in Kind}
        robots = (self._robots[node] for node in more[Kind.ROBOT])
        if any(robot.loaded or robot.activity is Activity.HANDLING for robot in robots):
            return "it has a parcel: wait, or drain it"
        for kind, words in ((Kind.ROBOT, "robots"), (Kind.EJECT, "eject stations")):
            if more[kind] and len(more[kind]) + len(taken.get(kind, ())) > self._room[kind]:
                return f"enough {words} are in this round, or are not heard"
        if more[Kind.EJECT] and self._starting:
            return f"{in_words(self._starting)} may need it to start, and must be back first"
        inducts, ejects = (more[kind].union(taken.get(kind, ())) for kind in (Kind.INDUCT, Kind.EJECT))
        harm = next(self._harm_to_ledgers(inducts), "") if more[Kind.INDUCT] else ""
        if harm or not inducts:
            return harm
        return self._lack_of_keepers(inducts, ejects) or self._lack_of_witnesses(inducts, ejects)

    def _harm_to_ledgers(self, off: Set[NodeId]) -> Iterator[str]:
        for owner, (replicas, in_step) in self._ledgers.items():
            its, fit = off & replicas, in_step - self._catching_up
            if len(its) > 1:
                yield "it shares a ledger with a station of this round"
            elif its <= self._catching_up - (in_step - {owner}):
                continue  # nobody relies on one that has not come back, and it may have to be rolled back
            elif not in_step:
                yield f"the ledger of {name_of(owner)} is moving, or is not known to be in step"
            elif awaited := replicas - fit - off - self._left_behind:
                yield f"it shares a ledger with {in_words(awaited)}, which must be in step first"
            elif len(fit - off) >= commit_size(len(replicas)):
                continue
            elif fit != replicas:
                yield f"a ledger has no replica to spare without {in_words(replicas - fit)}"
            elif its != {owner} and not self._may_pause:
                yield f"the site has no replica to spare: add mirrors, or `--accept {PAUSE}` of the others"

    def _lack_of_keepers(self, inducts: Set[NodeId], ejects: Set[NodeId]) -> str:
        """While keepers are replaced, two groups are listed as one."""
        for owner in sorted(inducts):
            keepers = self._keepers.get(owner, set())
            off = (keepers - self._ejects) | (keepers & ejects)
            if len(off) > min(len(keepers), KEEPERS) // 2:
                return f"{name_of(owner)} could not start without its keepers, {in_words(off)}"
        return ""

    def _lack_of_witnesses(self, inducts: Set[NodeId], ejects: Set[NodeId]) -> str:
        hosts, all_ejects = self._plan.hosts(), self._plan.existing(Kind.EJECT)
        ejects_agree = len(self._ejects - ejects) >= majority(len(all_ejects))
        needed = inducts_needed(len(hosts.keys() - self.retired) - 1, ejects_agree=ejects_agree)
        needs_ejects = len(set(hosts.values())) <= LOST_DISKS_BORNE
        if len(self._inducts - inducts) >= needed and (ejects_agree or not needs_ejects):
            return ""
        return "too few stations would be left to confirm the plan of one that restarts"
