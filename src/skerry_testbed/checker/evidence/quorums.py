"""When a ledger could not commit anything, by what the world did to its replicas (docs/ledger.md).

A replica is *out* while it is stopped, off the wire or short of a working disk, and after a start until it
has had a moment with a recovery quorum. A retirement makes no quorum smaller. Other stations matter only to a
ledger whose members are too few to prove anything by themselves. That waits for every station in service,
and if too few are left to commit, for an operator to accept the loss as well.

Which stations hold a ledger is the stations' own word, but they can't buy an excuse with it: unless the
site's plan has changed, a ledger that has had time to grow to its planned size is judged as if it had.
Likewise, one that has needlessly put over two replicas into another zone is judged as if it had two there.
A mirror that has no belt counts as any induct station does.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from functools import cache, cached_property, partial
from itertools import pairwise

from skerry.model.node_names import NodeId, is_mirror, name_of
from skerry_testbed.checker.evidence.chances import (
    CATCH_UP_S,
    HOSTS_KEPT_APART,
    first_chance,
    when,
)
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.keeper_waits import KeeperWaits
from skerry_testbed.checker.evidence.plan_witnesses import PlanWaits
from skerry_testbed.checker.intervals import Span, common, gaps, union
from skerry_testbed.history import events

Generation = tuple[float, list[tuple[NodeId, ...]]]
"""From when a ledger was on which stations: two groups of them while it moved."""

_GROWING_S = 10.0
_RETIRING_S = 5.0  # from an operator's request until the replicas know of it
_OLD_DISK_S = 60.0  # no fault puts a disk further back
_LOSSES_THAT_MAY_STOP_IT = 3
_ENOUGH_REPLICAS = 5

# By the number of replicas. These are written down a second time on purpose: the checker trusts no node.
TO_COMMIT = {1: 1, 2: 2, 3: 3, 4: 3, 5: 4, 6: 4}
TO_RECOVER = {1: 1, 2: 2, 3: 3, 4: 4, 5: 4, 6: 5}
DISKS_BORNE = {1: 0, 2: 1, 3: 2, 4: 2, 5: 2, 6: 2}


class Quorums:
    def __init__(self, evidence: Evidence, induct: NodeId) -> None:
        self._evidence = evidence
        self._outages = evidence.outages
        self._parcels = evidence.parcels.values()
        self._own = induct
        mirrors_of = evidence.setup.mirrors_of if evidence.setup else {}
        self._stations = list(mirrors_of)
        # On a site that nobody has changed, one dead station must stop no ledger, wherever it has moved.
        changed = evidence.replanned or evidence.retired
        self._all_planned = [{station, *mirrors} for station, mirrors in mirrors_of.items() if changed]
        # From when the site's induct stations were which, each with its host.
        self._plans = evidence.plans or [(0.0, {station: name_of(station) for station in self._stations})]
        self._planned = (induct, *mirrors_of.get(induct, ()))
        self._retired_s = {node: event.t + _RETIRING_S for node, event in evidence.retired.items()}
        write_offs = (event for event in evidence.history.of(events.Retire) if event.accept_loss)
        self._written_off_s = {event.node: event.t + _RETIRING_S for event in write_offs}
        self._moves_of, self._all_moves = evidence.replicas, evidence.replicas.values()
        moves = evidence.replicas.get(induct, ())
        self._generations: list[Generation] = [(-math.inf, [self._planned]), *moves]
        if not evidence.replanned:
            self._generations = list(self._grown(self._generations))
        self._granted_s = {event.node: event.t for event in reversed(evidence.history.of(events.Retired))}
        self._signed_plans, self._ejects = evidence.plans, evidence.floor.eject_ids if evidence.floor else ()
        self._ejects_in_plan, self._ejects_named = evidence.ejects_in_plan, evidence.ejects_named
        self._mirrors_of = evidence.planned_mirrors
        self._zones = {} if evidence.replanned else evidence.first_zones
        self._misplaced = cache(self._find_misplaced)
        self._catching_up = cache(self._find_catching_up)
        groups = [group for _, generation in self._generations for group in generation]
        self.nodes = tuple(dict.fromkeys(node for group in groups for node in group))
        without_quorum = partial(self._too_few, TO_RECOVER)
        self._plan_waits = PlanWaits(
            evidence, {*self.nodes, *self._stations}, self._granted_s, without_quorum
        )

    def unable_to_save(self) -> list[Span]:
        """The station takes a task if it is in service itself, and enough of its mirrors are."""
        own = self._own
        drains = [outage.span for outage in self._outages.of(own) if outage.kind == "drain"]
        unable = [*self._out(own, own), *self._unable_to_commit(own), *self._unable_to_grow()]
        waits = self._plan_waits.for_witnesses(own)
        waits += KeeperWaits(
            self._evidence, own, self._plan_waits.for_ejects(own), self._catching_up(own)
        ).spans()
        return union([*unable, *drains, *self._damaged(), *waits])

    def unable_to_clear(self, eject: NodeId) -> list[Span]:
        """An unloading needs one replica that the eject station can reach, and a quorum that this one can."""
        return common(*([*self._out(asked, eject), *self._unable_to_commit(asked)] for asked in self.nodes))

    def split_spans(self) -> list[Span]:
        """When partitions and cut wires certainly parted the station from a commit quorum."""

        def parted(node: NodeId) -> list[Span]:
            outages = (*self._outages.of(node), *self._outages.of(self._own))
            cuts = [outage.span for outage in outages if outage.kind == "wire_cut" and node != self._own]
            return [*cuts, *self._outages.apart(node, [self._own])]

        def short(t: float, away: set[NodeId]) -> bool:
            groups = [group for group in self._groups_at(t) if self._granted(t).isdisjoint(group)]
            return any(len(set(group) - away) < TO_COMMIT[len(group)] for group in groups)

        changes = [*(t for t, _ in self._generations), *self._granted_s.values()]
        return when(short, {node: parted(node) for node in self.nodes}, changes)

    def was_sealed(self, since: float, until: float) -> bool:
        """A write-off in that time left neither a majority of its replicas, nor one of two."""
        times = (t for t in self._written_off_s.values() if since <= t - _RETIRING_S <= until)
        return any(
            len(set(group) - self._retired(t)) < (1 if len(group) == 2 else len(group) // 2 + 1)
            for t in times
            for group in self._groups_at(t - _RETIRING_S)
        )

    def _unable_to_commit(self, viewer: NodeId) -> list[Span]:
        return self._too_few(TO_COMMIT, lambda node: self._out(node, viewer))

    def _unable_to_grow(self) -> list[Span]:
        """A ledger that is still as a smaller site had it takes no task. It can't move while most of an
        earlier plan's eject stations are away, or too many of the induct stations that are to hold it.
        It has formed a generation since the growth, or else it is still catching up from its restart."""
        own = self._own
        if len(self._plans) == 1 and not self._granted_s:
            return []

        def is_stuck(t: float, away: set[NodeId]) -> bool:
            planned = next((hosts for since, hosts in reversed(self._plans) if since <= t), {})
            hosts = {node: host for node, host in planned.items() if node not in self._granted(t)}
            replicas = self._groups_at(t)[0]
            present = {*replicas, *(hosts.keys() - away)}
            formed_s = max(since for since, _ in self._generations if since <= t)
            had_then = next((hosts for since, hosts in reversed(self._plans) if since <= formed_s), {})
            if not (_falls_short(replicas, hosts) and _falls_short(replicas, had_then)):
                return False
            if min(_size(hosts, present), HOSTS_KEPT_APART) < min(_size(hosts, hosts), HOSTS_KEPT_APART):
                return True
            held = [plan for since, plan in self._ejects_in_plan.get(own, []) if since <= t]
            earlier = [named for since, named in self._ejects_named if since <= t][:-1]
            lasts = {max(named) for named in earlier if named}
            groups = ({eject for eject in held[-1] if eject <= last} for last in lasts if held)
            return any(2 * len(group & away) > len(group) for group in groups)

        nodes = {*self._ejects, *(node for _, hosts in self._plans for node in hosts)}
        changes = [t for t, _ in (*self._plans, *self._generations, *self._ejects_in_plan.get(own, []))]
        changes += self._granted_s.values()
        stuck = when(is_stuck, {node: self._outages.away(node, [own]) for node in nodes}, changes)
        return [(start, end + CATCH_UP_S) for start, end in stuck]

    def _out(self, replica: NodeId, viewer: NodeId) -> list[Span]:
        retired = self._retired_s.get(replica, math.inf) - _RETIRING_S, math.inf
        return [*self._outages.away(replica, [viewer]), *self._catching_up(replica), retired]

    def _find_catching_up(self, replica: NodeId) -> list[Span]:
        def away(node: NodeId) -> list[Span]:
            return [*self._outages.away(node, [replica]), *self._plan_waits.for_ejects(node)]

        restarts = [outage.end for outage in self._outages.of(replica) if outage.kind == "crash"]
        no_quorum = self._too_few(TO_RECOVER, away) if restarts else []
        hindered = [*self._outages.away(replica), *self._plan_waits.for_ejects(replica), *no_quorum]
        # A member that fails in the middle of a recovery makes it begin again, even if enough are left.
        hindered += [(t, t) for node in self.nodes for t, _ in self._outages.away(node, [replica])]
        return [self._founding, *((start, first_chance(hindered, start)) for start in restarts)]

    @cached_property
    def _founding(self) -> Span:
        """A station with a new disk can't tell a new ledger from one that it has forgotten, so it waits
        until all the others in the plan have answered. One may be silent if any earlier ledger had five
        replicas: if the stations of the first plan that had this one are on five hosts, with and without
        the retired. But a ledger that is now planned on fewer than five needs each of those.
        Nor is one spared that `_may_alone_know` of something."""
        own = self._own
        absences = {node: self._outages.away(node, [own]) for _, hosts in self._plans for node in hosts}
        first = next((hosts for _, hosts in self._plans if own in hosts), {})

        def hindered(t: float, away: set[NodeId]) -> bool:
            hosts = next((hosts for since, hosts in reversed(self._plans) if since <= t), {})
            as_old = [host for station, host in hosts.items() if station in first]
            granted = self._granted(t) & hosts.keys()
            left = [host for station, host in hosts.items() if station in first and station not in granted]
            in_service = [host for station, host in hosts.items() if station not in granted]
            silent = (away & hosts.keys()) - self._granted(t - _RETIRING_S)
            cannot_ask = own in away or (bool(first) and own not in hosts)
            # Any station may have taken a retired one's place.
            is_mirror = bool(granted) or not silent.isdisjoint(self._mirrors_of(own, t))
            one_is_spared = all(map(_are_enough, (as_old, left))) and (
                _are_enough(in_service) or not is_mirror
            )
            is_missed = any(self._may_alone_know(node, t) for node in silent)
            return cannot_ask or is_missed or len(silent) > one_is_spared

        changes = [*(since for since, _ in self._plans), *(t + _RETIRING_S for t in self._granted_s.values())]
        changes += [*self._granted_s.values(), *(moves[0][0] for moves in self._all_moves if moves)]
        return 0.0, first_chance([*when(hindered, absences, changes), *self._plan_waits.for_ejects(own)], 0.0)

    def _may_alone_know(self, silent: NodeId, t: float) -> bool:
        """Of this ledger, if its owner was in an earlier plan with three or more shared hosts, unless
        five of those are in service and stations have only been added. Or of a drain, unless three others
        were in the silent station's first plan or have founded their ledgers."""
        plans = [hosts for since, hosts in self._plans if since <= t]
        for old, new in pairwise(plans):
            were_shared = HOSTS_KEPT_APART <= len(set(old.values())) < len(old)
            left = {host for station, host in old.items() if station not in self._granted(t)}
            stays_large = len(left) >= _ENOUGH_REPLICAS and old.items() <= new.items()
            has_belt = not is_mirror(self._own)  # a mirror's own ledger has nothing to lose
            if has_belt and self._own in old and were_shared and old != new and not stays_large:
                return True
        first = next(hosts for hosts in plans if silent in hosts)
        founded = {owner for owner, moves in self._moves_of.items() if moves and moves[0][0] <= t}
        others = plans[-1].keys() - self._granted(t) - {self._own, silent}
        return len(others & {*first, *founded}) < _LOSSES_THAT_MAY_STOP_IT

    def _too_few(self, sizes: Mapping[int, int], out: Callable[[NodeId], list[Span]]) -> list[Span]:
        def counted(t: float, gone: set[NodeId]) -> set[NodeId]:
            if sizes is TO_COMMIT and self._zones:
                return gone - self._misplaced(max(since for since, _ in self._generations if since <= t))
            return gone

        def lacks_replicas(t: float, gone: set[NodeId]) -> bool:
            groups, gone = self._groups_at(t), counted(t, gone)
            useless = gone | self._retired(t) | (self._without_a_say(t) if sizes is TO_RECOVER else set())
            reached = all(len(set(group) - useless) >= sizes[len(group)] for group in groups)
            return not reached or (sizes is TO_RECOVER and self._outgrown(groups[0], gone))

        def short(t: float, gone: set[NodeId]) -> bool:
            if not lacks_replicas(t, gone):
                return False
            groups, retired, gone = self._groups_at(t), self._retired(t), counted(t, gone)
            missed = {node for node in retired if self._written_off_s.get(node, math.inf) > t}
            stranded = any(len(set(group) - missed) < TO_COMMIT[len(group)] for group in groups)
            asked = missed - self._granted(t)
            refused = asked and asked & self._indispensable(t)
            return stranded or bool(gone - (retired - refused))

        changes = [t for moves in (self._generations, *self._all_moves) for t, _ in moves]
        changes += [*self._retired_s.values(), *self._written_off_s.values(), *self._granted_s.values()]
        changes += [t for t, _ in self._signed_plans]
        replicas_out = {node: out(node) for node in self.nodes}
        if (at_most := when(lacks_replicas, replicas_out, changes)) == when(short, replicas_out, changes):
            return at_most  # other stations could only add to it, and a large site has hundreds
        return when(short, {node: out(node) for node in {*self.nodes, *self._stations}}, changes)

    def _without_a_say(self, t: float) -> set[NodeId]:
        """The members that have lost their disks since the generation was formed, if the site's hosts have
        changed since then too. For all they know, the ledger has left them."""
        formed_s = max(since for since, _ in self._generations if since <= t)
        if not any(formed_s < since <= t and old != new for (_, old), (since, new) in pairwise(self._plans)):
            return set()
        losses = (one for node in self.nodes for one in self._outages.of(node) if one.disk != "kept")
        return {loss.node for loss in losses if formed_s < loss.start <= t}

    def _find_misplaced(self, formed_s: float) -> set[NodeId]:
        """A generation's replicas beyond two in another zone than its owner's. There is no cause for those if
        three zones each had two hosts whose stations had never been out, and so can't have been replaced."""
        zones, hosts, groups = self._zones, self._plans[0][1], self._groups_at(formed_s)
        since_s = {node: min(self._outages.away(node, [self._own]), default=(math.inf,))[0] for node in zones}
        sound = {
            (zones[node], hosts[node]) for node in zones if min(since_s[node], since_s[self._own]) > formed_s
        }
        roomy = [zone for zone, count in Counter(zone for zone, _ in sound).items() if count >= 2]
        if len(roomy) < 3 or len(groups) > 1 or self._retired(formed_s + _RETIRING_S):
            return set()
        others = {*zones.values()} - {zones[self._own]}
        return {node for zone in others for node in [one for one in groups[0] if zones[one] == zone][2:]}

    def _indispensable(self, t: float) -> set[NodeId]:
        """Some ledger can't commit without them, so their retirement is refused unless a loss is accepted."""
        latest = (next((to for since, to in reversed(moves) if since <= t), []) for moves in self._all_moves)
        groups = [*(group for generation in latest for group in generation), *self._unfounded(t)]
        return {node for group in groups if TO_COMMIT[len(group)] == len(group) for node in group}

    def _unfounded(self, t: float) -> Iterator[tuple[NodeId, ...]]:
        """A ledger that has not been founded yet is taken to be where the last signed plan puts it."""
        for owner in next((hosts for since, hosts in reversed(self._signed_plans) if since <= t), {}):
            if not any(since <= t for since, _ in self._moves_of.get(owner, ())):
                mirrors = self._mirrors_of(owner, t)
                if mirrors and self._granted(t).isdisjoint({owner, *mirrors}):
                    yield owner, *mirrors

    def _outgrown(self, replicas: tuple[NodeId, ...], gone: set[NodeId]) -> bool:
        """They bear fewer lost disks than the plan's ledgers do, or are scattered over those."""
        size, present = len(self._planned), set(replicas) - gone
        together = max((len(present & planned) for planned in self._all_planned), default=size)
        return DISKS_BORNE[len(replicas)] < DISKS_BORNE[size] or together < TO_COMMIT[size]

    def _grown(self, generations: list[Generation]) -> Iterator[Generation]:
        """Adds the planned stations to any generation that stayed too small while they could be reached."""
        for (since, groups), (until, _) in pairwise([*generations, (math.inf, [])]):
            yield since, groups
            planned = [node for node in self._planned if node not in self._retired_s]
            if len(groups[0]) < len(planned):
                grown = tuple(dict.fromkeys((*groups[0], *planned)))[: len(self._planned)]
                away = [span for node in grown for span in self._outages.away(node, grown)]
                chances = (a + _GROWING_S for a, b in gaps(away, since, until) if b - a > _GROWING_S)
                if (grown_s := next(chances, None)) is not None:
                    yield grown_s, [grown]

    def _retired(self, t: float) -> set[NodeId]:
        return {node for node, since in self._retired_s.items() if since <= t}

    def _granted(self, t: float) -> set[NodeId]:
        """Those whose retirement had been granted by then, and not merely asked for."""
        return {node for node, since in self._granted_s.items() if since <= t}

    def _damaged(self) -> list[Span]:
        """Once too many disks are lost at one time, a ledger may stay shut until an operator comes."""

        def too_many(t: float, lost: set[NodeId]) -> bool:
            lost = lost & {node for group in self._groups_at(t) for node in group}
            planned = next((hosts for since, hosts in reversed(self._plans) if since <= t), {})
            if self._groups_at(t) == [(self._own,)] and len(planned.keys() - self._granted(t)) > 1:
                # Its only disk, before it has moved to the stations that were added.
                return bool(lost) and not self._has_latest_generation(t)
            if len(self._planned) <= _LOSSES_THAT_MAY_STOP_IT:
                return self._own in lost and len(lost) > 1
            return len(lost) >= _LOSSES_THAT_MAY_STOP_IT

        losses = {node: self._disk_lost(node) for node in self.nodes}
        changes = (t for t, _ in (*self._generations, *self._plans))
        starts = [start for start, _ in when(too_many, losses, changes)]
        return [*((start, math.inf) for start in starts), *self._left_alone_unfounded()]

    def _left_alone_unfounded(self) -> Iterator[Span]:
        """Its only mirror was written off before it was founded, so its new disk looks like a lost one.
        A task that it saves shows that it has been founded, or that the loss has been accepted."""
        if len(self._planned) == 2 and (known_s := self._written_off_s.get(self._planned[1])):
            asked_s = known_s - _RETIRING_S
            acks = (one.ack.t for one in self._parcels if one.ack and one.induct == self._own)
            saved_s, moves = min(acks, default=math.inf), self._moves_of.get(self._own, ())
            if asked_s < min([self._founding[1], saved_s, *(t for t, _ in moves)]):
                yield asked_s, saved_s

    def _has_latest_generation(self, t: float) -> bool:
        """Whether the owner's last lost disk came back with a generation from after the growth, and with the
        latest. No added station can then tell that it is old. Any start may have formed a generation."""
        crashes = [one for one in self._outages.of(self._own) if one.kind == "crash" and one.start <= t]
        loss = next((crash for crash in reversed(crashes) if crash.disk != "kept"), None)
        if loss is None or loss.disk == "empty":
            return False
        formed_s = max(since for since, _ in self._generations if since <= loss.start)
        changed_s = max([formed_s, *(crash.end for crash in crashes if crash.end <= loss.start)])
        had_then = next((hosts for since, hosts in reversed(self._plans) if since <= formed_s), {})
        return len(had_then) > 1 and changed_s < loss.start - _OLD_DISK_S

    def _disk_lost(self, replica: NodeId) -> list[Span]:
        """From each loss until the replica has had the chance to catch up, and from its retirement on."""
        losses = [outage.span for outage in self._outages.of(replica) if outage.disk != "kept"]
        ends = {end for _, end in losses}
        catching_up = [span for span in self._catching_up(replica) if span[0] in ends]
        return [*losses, *catching_up, (self._retired_s.get(replica, math.inf) - _RETIRING_S, math.inf)]

    def _groups_at(self, t: float) -> list[tuple[NodeId, ...]]:
        return next(groups for since, groups in reversed(self._generations) if since <= t)


def _are_enough(hosts: list[str]) -> bool:
    """Whether stations on these hosts give a ledger five replicas."""
    return (len(hosts) if len(set(hosts)) < HOSTS_KEPT_APART else len(set(hosts))) >= _ENOUGH_REPLICAS


def _size(hosts: Mapping[NodeId, str], stations: Iterable[NodeId]) -> int:
    """How many replicas a ledger can have on these stations of a site."""
    theirs = [hosts[station] for station in stations if station in hosts]
    return len(theirs if len(set(hosts.values())) < HOSTS_KEPT_APART else set(theirs))


def _falls_short(replicas: tuple[NodeId, ...], hosts: Mapping[NodeId, str]) -> bool:
    """Two disks or two hosts are enough for it to commit, on a site that can do better."""
    if len(replicas) < HOSTS_KEPT_APART:
        return len(replicas) < _size(hosts, hosts)
    on_two_hosts = sum(count for _, count in Counter(map(hosts.get, replicas)).most_common(2))
    return on_two_hosts >= TO_COMMIT[len(replicas)] and len(set(hosts.values())) >= HOSTS_KEPT_APART
