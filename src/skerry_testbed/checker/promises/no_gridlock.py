"""Promise 7: solid robots never overlap, never stand long without an excuse, and cost no parcel.

`evidence.traffic` finds the long stands. A robot that drives round a wide circle makes none, but its parcel
is then given up, or the parcels that it never fetches are.
"""

from collections.abc import Iterator

from skerry.model.node_names import NodeId, name_of
from skerry.model.tasks import State
from skerry_testbed.checker.evidence.blockades import immobile
from skerry_testbed.checker.evidence.indexed_history import Evidence
from skerry_testbed.checker.evidence.parcels import Parcel
from skerry_testbed.checker.evidence.traffic import RADIUS_M, Traffic
from skerry_testbed.checker.findings import Finding
from skerry_testbed.checker.intervals import gaps
from skerry_testbed.checker.promises import saved

UNRECORDED_S = 2.0
"""Holds are recorded a second at a time, so a run that is under way, or was killed, lacks its last."""


def check(evidence: Evidence, traffic: Traffic) -> Finding:
    floor, floor_use = traffic.floor, traffic.floor_use
    finding = Finding(7, "No gridlock", {"cells held": len(floor_use)})
    if floor_use.end < evidence.end - UNRECORDED_S:
        finding.not_judged = f"the time after {floor_use.end:.0f} s, for which no holds were recorded"
    for overlap in floor_use.overlaps() if floor_use.are_exclusive else ():
        story = f"{name_of(overlap.intruder)} took {list(floor.xy(overlap.cell))}"
        finding.add("overlap", overlap.t, None, f"{story}, which {name_of(overlap.holder)} held")
    for overlap in floor_use.brushes(floor.ground.touching if floor_use.are_exclusive else {}):
        story = f"{name_of(overlap.intruder)} took {floor.place(overlap.cell)}"
        finding.add(
            "overlap", overlap.t, None, f"{story}, too close to a cell that {name_of(overlap.holder)} held"
        )
    for stand in traffic.long_stands:
        place = floor.place(stand.cell) if floor.tracks else list(floor.xy(stand.cell))
        where = f"within {RADIUS_M:g} m of one spot, at {place}"
        story = f"{name_of(stand.robot)} had somewhere to go, but stayed {where}, until {stand.end:.0f} s"
        finding.add("long stand", stand.start, None, story)
    for parcel in evidence.parcels.values():
        for t, story in _given_up_for_traffic(evidence, traffic, parcel):
            finding.add("given up", t, parcel.task, story)
    return finding


def _given_up_for_traffic(
    evidence: Evidence, traffic: Traffic, parcel: Parcel
) -> Iterator[tuple[float, str]]:
    read = next((read for read in parcel.outcomes if read.state == State.UNDELIVERABLE), None)
    if not (read and parcel.submit):
        return
    if handover := parcel.handover:
        clauses = [clause for clause, _ in saved.unjustified(evidence, parcel, parcel.submit, read)]
        if "hasty" in clauses:
            yield read.t, f"read as {read.words}, though no fault had held up {name_of(handover.robot)}"
    elif read.reason == saved.NO_ROBOT:
        for robot in traffic.floor_use.trails:
            if _never_got_there(evidence, traffic, robot, parcel.submit.induct, (parcel.submit.t, read.t)):
                yield read.t, f"read as {read.words}, while {name_of(robot)} was on its way and never came"
                return


def _never_got_there(
    evidence: Evidence, traffic: Traffic, robot: NodeId, induct: NodeId, waited: tuple[float, float]
) -> bool:
    """It was bound for the station for as long as a carrier may take, and no fault was in its way."""
    bay, patience_s = traffic.layout.bays[induct], evidence.start.give_up_s
    bound = [route[:2] for route in traffic.floor_use.routes(robot) if route.goal in (*bay.berths, *bay.line)]
    bound += [errand.span for errand in traffic.errands.of(robot) if induct in errand.stations]
    there = traffic.floor_use.trails[robot].stands_on(bay.berths)
    excused = [*gaps(bound), *there, *immobile(evidence, robot), *evidence.freezes]
    return any(
        until - since >= patience_s
        for start, end in gaps([*excused, *evidence.outages.away(induct)], *waited)
        if end - start >= patience_s
        for since, until in gaps(traffic.held_up_by_faults(robot, start, end), start, end)
    )
