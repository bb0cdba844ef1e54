"""What physically happened, and what each node believed, from the lines that `skerry history` prints."""

import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

import msgspec
from msgspec import Struct

from audit.floor import Floor


class Line(Struct):
    t: float
    ev: str
    node: str = ""
    task: str = ""
    claimant: str | None = None
    robot: str = ""
    token: str = ""
    at: str = ""
    induct: str = ""
    kind: str = ""
    disk: str = "kept"
    number: int = 0
    nodes: list[str] = []
    groups: list[list[str]] = []
    on: bool = False
    lift_after_s: float = 0.0
    lift_s: float = 0.0
    lease_s: float = 0.0
    queue: int = 0
    capabilities: dict[str, list[str]] = {}
    eject: str | None = None
    full: bool = False
    rows: list[str] = []
    cell_m: float = 1.0
    cells: list[int] = []
    bays: dict[str, dict[str, list[int]]] = {}
    parking: list[int] = []


@dataclass
class Outage:
    kind: str  # "crash", "pause" or "wire_cut"
    from_s: float
    to_s: float = math.inf
    disk: str = "kept"


Change = tuple[float, str, str | None]
"""From then on, this node names that claimant."""


@dataclass
class Truth:
    lease_s: float = 0.0
    queue: int = 0
    end_s: float = 0.0
    moves: defaultdict[str, list[Line]] = field(default_factory=lambda: defaultdict(list))  # by task
    views: defaultdict[str, list[Change]] = field(default_factory=lambda: defaultdict(list))  # by task
    outages: defaultdict[str, list[Outage]] = field(default_factory=lambda: defaultdict(list))  # by node
    groups: list[tuple[float, list[list[str]]]] = field(default_factory=list)
    freezes: list[Outage] = field(default_factory=list)
    full: dict[str, list[tuple[float, float]]] = field(default_factory=dict)  # by chute, from when to when
    flat: dict[str, float] = field(default_factory=dict)  # when a robot's battery ran out
    capabilities: dict[str, list[str]] = field(default_factory=dict)
    floor: Floor = field(default_factory=Floor)

    def of(self, task: str, *kinds: str) -> list[Line]:
        return [move for move in self.moves.get(task, ()) if move.ev in kinds]

    def out(self, node: str, from_s: float, to_s: float) -> list[Outage]:
        return [o for o in self.outages.get(node, ()) if o.from_s <= to_s and o.to_s >= from_s]

    def dropped_s(self, task: str) -> float:
        return min((drop.t for drop in self.of(task, "drop")), default=self.end_s)

    def is_halted(self, robot: str, from_s: float, to_s: float) -> bool:
        """At some time between the two, it could not drive."""
        is_frozen = any(one.from_s <= to_s and one.to_s >= from_s for one in self.freezes)
        return is_frozen or bool(self.out(robot, from_s, to_s)) or self.flat.get(robot, math.inf) <= to_s


def read_truth(lines: Iterable[bytes]) -> Truth:
    truth = Truth()
    held: defaultdict[str, set[str]] = defaultdict(set)
    cuts: dict[int, list[Outage]] = {}
    for line in map(msgspec.json.Decoder(Line).decode, lines):
        match line.ev:
            case "view":
                truth.views[line.task].append((line.t, line.node, line.claimant))
                (held[line.node].add if line.claimant else held[line.node].discard)(line.task)
            case "start":
                truth.lease_s, truth.queue = line.lease_s, line.queue
                truth.capabilities = line.capabilities
            case "setup":
                truth.floor.rows, truth.floor.cell_m = line.rows, line.cell_m
            case "layout":
                truth.floor.bays = {name: bay["berths"] + bay["line"] for name, bay in line.bays.items()}
                truth.floor.parking = line.parking
            case "positions":
                truth.floor.samples.append((line.t, line.cells))
            case "flat":
                truth.flat[line.node] = line.t
            case "chute" if line.full:
                truth.full.setdefault(str(line.eject), []).append((line.t, math.inf))
            case "chute" if spans := truth.full.get(str(line.eject)):
                spans[-1] = spans[-1][0], line.t
            case "admit" | "divert" | "agreed" | "handover" | "settled" | "drop":
                line.t += line.lift_after_s  # a parcel stays where it is until its lift
                truth.moves[line.task].append(line)
            case "groups":
                truth.groups.append((line.t, line.groups))
            case "down":
                truth.outages[line.node].append(Outage(line.kind, line.t, disk=line.disk))
                for task in held.pop(line.node, ()) if line.kind == "crash" else ():
                    truth.views[task].append((line.t, line.node, None))
            case "up":
                for outage in truth.outages[line.node]:
                    if outage.kind != "wire_cut":
                        outage.to_s = min(outage.to_s, line.t)
            case "fault" if line.kind == "wire_cut":
                cuts[line.number] = [Outage(line.kind, line.t) for _ in line.nodes]
                for node, outage in zip(line.nodes, cuts[line.number], strict=True):
                    truth.outages[node].append(outage)
            case "fault_end":
                for outage in cuts.pop(line.number, ()):
                    outage.to_s = line.t
            case "freeze" if line.on:
                truth.freezes.append(Outage("freeze", line.t))
            case "freeze":
                truth.freezes[-1].to_s = line.t
            case "end":
                truth.end_s = line.t
                return truth
    raise RuntimeError("the history has no end")
