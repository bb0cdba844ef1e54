"""For how long a station that has started may wait for others to bear out its plan (docs/plan.md).

The rules are written down a second time on purpose: the checker trusts no node.
"""

import math
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Set
from functools import cache
from itertools import pairwise

from skerry.model.node_names import NodeId
from skerry_testbed.checker.evidence.chances import (
    CATCH_UP_S,
    HOSTS_KEPT_APART,
    first_chance,
    first_gap,
    first_gaps,
    when,
)
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.intervals import Span, union

WithoutQuorum = Callable[[Callable[[NodeId], list[Span]]], list[Span]]
"""Given when each replica was away, when too few were left to recover a ledger."""


class PlanWaits:
    """`granted_s` says when each retirement was granted."""

    def __init__(
        self,
        evidence: Evidence,
        stations: Set[NodeId],
        granted_s: Mapping[NodeId, float],
        without_quorum: WithoutQuorum,
    ) -> None:
        self._outages = evidence.outages
        self._stations = stations
        self._granted_s = granted_s
        self._without_quorum = without_quorum
        self._signed_plans, self._ejects = evidence.plans, evidence.floor.eject_ids if evidence.floor else ()
        self._ejects_in_plan, self._confirmations = evidence.ejects_in_plan, evidence.plan_confirmations
        self._starts_on_new_disks, self._epochs = evidence.starts_on_new_disks, evidence.epochs
        self._recoveries = cache(self._find_recoveries)
        self._first_new_s = cache(self._find_first_new_s)
        self.for_ejects = cache(self._find_plan_checks)

    def _find_plan_checks(self, station: NodeId) -> list[Span]:
        """On one or two hosts, a station that starts waits until it has reached most of its plan's eject
        stations, or an operator has confirmed that plan since. A new plan meanwhile makes it ask again,
        and a retirement may leave it on two hosts before it has recovered.
        Most of the eject stations of that plan, or of an earlier one, must also have been vouched for."""
        held = self._ejects_in_plan.get(station) or [(0.0, list(self._ejects))]
        shrunk = self._while_recovering(station, self._granted_s.values())
        starts = sorted([held[0][0], *self._restarts(station), *shrunk]) if self._signed_plans else []

        def asked(t: float) -> list[NodeId]:
            """The eject stations whose word it needs, if it needs any."""
            hosts = next((hosts for since, hosts in reversed(self._signed_plans) if since <= t), {})
            since, ejects = next((plan for plan in reversed(held) if plan[0] <= t), held[0])
            few_hosts = len({hosts[node] for node in hosts.keys() - self._granted(t)}) < HOSTS_KEPT_APART
            since = max([since, *(start for start in starts if start <= t)])
            return ejects if few_hosts and not any(since <= at <= t for at in confirmations) else []

        def too_few_answer(t: float, silent: set[NodeId]) -> bool:
            return bool(ejects := asked(t)) and 2 * len(silent.intersection(ejects)) >= len(ejects)

        def too_few_know(t: float, useless: set[NodeId]) -> bool:
            plans = (plan for its in self._ejects_in_plan.values() for plan in its)
            ejects, lasts = asked(t), {max(earlier) for since, earlier in plans if since <= t}
            groups = [set(ejects), *({eject for eject in ejects if eject <= last} for last in lasts)]
            return bool(ejects) and all(2 * len(group & useless) >= len(group) for group in groups if group)

        confirmations = self._confirmations.get(station, [])
        changes = [*(t for t, _ in (*held, *self._signed_plans)), *confirmations, *self._granted_s.values()]
        if not starts or not any(map(asked, (*starts, *changes))):
            return []
        absences = {eject: self._outages.away(eject, [station]) for eject in self._ejects}

        def end_of_wait(start: float) -> float:
            """The eject stations need not be there at the same time."""
            asks = [start, *(since for since, _ in held if since > start)]
            waiting = [*waits, (start, math.inf)]
            useless = {e: [*away, *self._unvouched(e, station, waiting)] for e, away in absences.items()}
            hindered: list[Span] = []
            for too_few, spans in ((too_few_answer, absences), (too_few_know, useless)):
                unheard = {eject: [(t, first_gap(away, t)) for t in asks] for eject, away in spans.items()}
                hindered += when(too_few, unheard, changes)
            return first_gap(hindered, start)

        waits: list[Span] = []
        for start in starts:
            if (end := end_of_wait(start)) > start:
                waits.append((start, end))
        return waits

    def _find_recoveries(
        self, station: NodeId, waiter: NodeId | None = None, waits: tuple[Span, ...] = ()
    ) -> list[Span]:
        """From each restart until it could have its ledger back, if it did not wait for any eject station.
        The `waiter` is no use to it as a replica during its `waits`."""
        outages = self._outages
        crashes = union(outage.span for outage in outages.of(station) if outage.kind == "crash")
        if not (restarts := [end for _, end in crashes]):  # a start that fails at once is none
            return []
        no_quorum = self._without_quorum(
            lambda node: [*outages.away(node, [station]), *(waits if node == waiter else ())]
        )
        return list(zip(restarts, first_gaps([*outages.away(station), *no_quorum], restarts), strict=True))

    def _restarts(self, station: NodeId) -> list[float]:
        """A new plan counts as one, if it comes before the station has recovered."""
        renewed = self._while_recovering(station, (t for t, _ in self._ejects_in_plan.get(station, [])))
        return sorted(renewed.union(start for start, _ in self._recoveries(station)))

    def _while_recovering(self, station: NodeId, times: Iterable[float]) -> set[float]:
        spans = self._recoveries(station)
        return {t for t in times if any(start < t < end + CATCH_UP_S for start, end in spans)}

    def for_witnesses(self, own: NodeId) -> list[Span]:
        """From each start until the station has had the chance to hear enough witnesses of its plan, one
        after the other, or an operator has confirmed that."""
        outages = self._outages
        held = self._ejects_in_plan.get(own) or [(0.0, list(self._ejects))]
        waits = self.for_ejects(own)
        stations = {node for _, hosts in self._signed_plans for node in hosts}
        useless = {node: outages.away(node, [own]) for node in (*stations, *self._ejects)}
        for eject in self._ejects:
            useless[eject] += self._unvouched(eject, own, waits)
        changes = [*(t for t, _ in (*held, *self._signed_plans)), *self._granted_s.values()]

        def end_of_wait(start: float) -> float:
            heard_s = {n: first_chance([*its, *outages.away(own)], start) for n, its in useless.items()}
            confirmed_s = min((t for t in self._confirmations.get(own, []) if t >= start), default=math.inf)
            for t in sorted(t for t in {*heard_s.values(), *changes} if start <= t < confirmed_s):
                hosts = next(hosts for since, hosts in reversed(self._signed_plans) if since <= t)
                ejects = next((plan for plan in reversed(held) if plan[0] <= t), held[0])[1]
                heard = {node for node, since in heard_s.items() if since <= t}
                if _are_enough(hosts.keys() - self._granted(t) - {own}, ejects, heard):
                    return t
            return confirmed_s

        crashes = (outage for outage in outages.of(own) if outage.kind == "crash")
        starts = [held[0][0], *(crash.end for crash in crashes)] if self._signed_plans else []
        return [(start, end_of_wait(start)) for start in starts]

    def _unvouched(self, eject: NodeId, station: NodeId, waiting: list[Span]) -> list[Span]:
        """From when an eject station was new, until it has had a moment with a station that serves.

        That is this one unless it is `waiting`, or another that has not started since any was new.
        """
        outages, stations = self._outages, frozenset({*self._stations, station})

        def chance(node: NodeId, since: float) -> float:
            starts = (start for start in self._restarts(node) if start > self._first_new_s(stations))
            waits = waiting if node == station else [(start, math.inf) for start in starts]
            recoveries = self._recoveries(node, station, () if node == station else tuple(waiting))
            away = [*outages.away(eject, [node]), *outages.away(node), *recoveries, *self._in_vain(node)]
            return first_gap([*away, *waits, *self._behind(node, eject)], since)

        return [(t, min(chance(node, t) for node in stations)) for t in self._new_at(eject, [station])]

    def _in_vain(self, station: NodeId) -> Iterator[Span]:
        """From each confirmation to the next crash, if the station was never in office in that incarnation.
        It may have had to wait for a mirror that nobody had confirmed, and so has vouched for nobody."""
        crashes = [outage for outage in self._outages.of(station) if outage.kind == "crash"]
        for t in self._confirmations.get(station, []):
            started = max((crash.end for crash in crashes if crash.end <= t), default=0.0)
            crashed = min((crash.start for crash in crashes if crash.start >= t), default=t)
            if not any(started <= at <= crashed for at in self._epochs.get(station, [])):
                yield t, crashed

    def _find_first_new_s(self, stations: frozenset[NodeId]) -> float:
        return min((t for eject in self._ejects for t in self._new_at(eject, stations)), default=math.inf)

    def _behind(self, station: NodeId, eject: NodeId) -> Iterator[Span]:
        """From when a plan was signed, with which the eject station then started, until the station took
        one. Only nodes that hold the same plan understand each other."""
        for signed_s, _ in self._signed_plans[1:]:
            if any(outage.kind == "crash" for outage in self._outages.during(eject, signed_s, signed_s)):
                taken = (t for t, _ in self._ejects_in_plan.get(station, []) if t >= signed_s)
                yield signed_s, min(taken, default=signed_s)

    def _new_at(self, eject: NodeId, stations: Iterable[NodeId]) -> Iterator[float]:
        """When it came into their plans, or lost its disk. An old disk counts only if the station says that
        it is from when it was new, the next time that it runs."""
        for station in stations:
            for (_, before), (t, after) in pairwise(self._ejects_in_plan.get(station, [])):
                if eject in after and eject not in before:
                    yield t
        outages = self._outages.of(eject)
        yield from (outage.start for outage in outages if outage.disk == "empty")
        for t in self._starts_on_new_disks.get(eject, []):
            crashes = [outage for outage in outages if outage.kind == "crash" and outage.start <= t]
            down_since = max((start for start, _ in union(crash.span for crash in crashes)), default=t)
            gone_back = (crash.start for crash in crashes if crash.disk in ("old", "backup"))
            yield from (start for start in gone_back if start >= down_since)

    def _granted(self, t: float) -> set[NodeId]:
        return {node for node, since in self._granted_s.items() if since <= t}


def _are_enough(others: Set[NodeId], ejects: Collection[NodeId], heard: Set[NodeId]) -> bool:
    """Each of the `others` induct stations in service is one witness, and most of the `ejects` are one.

    Most of both kinds are always enough.
    """
    stations = len(others) + 1
    disks_lost = max(2, stations // 3)
    needed = max(min(len(others), (stations - 1) // 2 + disks_lost), 2 if others else 1)
    inducts, most_ejects = len(others & heard), 2 * len(heard & set(ejects)) > len(ejects)
    return inducts + most_ejects >= needed or (most_ejects and 2 * inducts > len(others))
