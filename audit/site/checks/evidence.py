"""What a record says happened, and the count of the cases that the checks have judged.

A request lasts from `t0` to `t`. One that got 503 or no answer may or may not have taken effect. So may a
late copy, which has `given_up`: its client never saw the answer.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Sequence
from datetime import datetime
from math import inf
from typing import Any, NamedTuple

from audit.site.record import Event

IDS = [
    f"{letter}{n}"
    for letter, count in zip("BCOSRPDTAGNMF", (15, 34, 28, 6, 4, 16, 5, 12, 5, 14, 10, 6, 9), strict=True)
    for n in range(1, count + 1)
]
# A starved machine can break these.
TIMED = {"B5", "B6", "B7", "B9", "B13", "B15", "C25", "O9", "O11", "P6", "D3", "D4", "T4", "T9", "T10", "T12"}
TIMED |= {"A5", "N6", "N7", "M6"}
ENDED = ("delivered", "undeliverable", "cancelled")
UNCONFIRMED = ("undeliverable", "unconfirmed")
ON_BELT = ("waiting", "claimed")


LIFT_S = 1.0  # the `handling_s` of these sites
SLACK_S = 0.5  # between a station's act and a robot's log line about it


class Failure(NamedTuple):
    promise: str
    t: float
    text: str
    subject: str | None  # a task or a node
    event: Event | None
    aside: bool = False  # it was only in the `earlier` of an answer about another attempt


class Sighting(NamedTuple):
    """What one answer, list or event of the stream said about a task."""

    event: Event
    task: dict[str, Any]

    @property
    def outcome(self) -> tuple[str, str | None] | None:
        return (self.task["state"], self.task["reason"]) if self.task["state"] in ENDED else None

    @property
    def fresh(self) -> bool:
        """An event of the stream may be old, and nobody sees the answer to a late copy."""
        return self.event["ev"] == "http" and "given_up" not in self.event

    @property
    def aside(self) -> bool:
        return any(self.task is one for one in self.event["answer"].get("earlier", ()))

    def __str__(self) -> str:
        state = "/".join(filter(None, (self.task["state"], self.task["reason"])))
        where = self.aside * " (under `earlier`)"
        source = self.event.get("op", "the stream")
        return f"{source} at {self.event['at']} said {state}{where} at {self.event['t']:.2f}"


def name_of(uid: str) -> str:
    return uid.rsplit("/", 1)[0]


def acknowledged(event: Event) -> bool:
    return event["status"] in (200, 201, 202) and "given_up" not in event


def denies(event: Event) -> bool:
    """A 404, or a 410 that has no outcome."""
    return bool(event["status"] == 404 or (event["status"] == 410 and not event["answer"].get("state")))


def in_doubt(event: Event) -> bool:
    return event["status"] in (0, 503) or "given_up" in event


def sent(event: Event) -> float:
    return float(event["given_up" if "given_up" in event else "t0"])


def over(event: Event) -> float:
    return float(event["given_up" if "given_up" in event else "t"])


def may_stand(writes: list[Event], began: float, ended: float) -> list[Event]:
    """The writes that a read from `began` to `ended` may show: no acknowledged one has replaced them."""
    replaced_by = max(
        (write["t0"] for write in writes if acknowledged(write) and write["t"] < began), default=-inf
    )
    return [
        write
        for write in writes
        if (acknowledged(write) or in_doubt(write)) and sent(write) < ended and over(write) >= replaced_by
    ]


def standing(first: Event, writes: list[Event], began: float, ended: float) -> list[Event]:
    """The bodies that such a read may show, of those writes and of the submission that came `first`."""
    is_replaced = any(acknowledged(write) and write["t"] < began for write in writes)
    return [write["body"] for write in may_stand(writes, began, ended)] + [first] * (not is_replaced)


def summary(writes: list[Event]) -> list[tuple[Event, object]]:
    return [
        (one["body"], "late" if "given_up" in one else one["status"])
        for one in writes
        if one["status"] != 412
    ]


class Task:
    def __init__(self, name: str) -> None:
        self.name = name
        self.requests: list[Event] = []
        self.sightings: list[Sighting] = []
        self.lifts: list[Event] = []
        self.tombstones: list[Event] = []  # the 410s that told its outcome
        parts = re.fullmatch(r"(.*)#(\d+)@(\d+)", name)
        assert parts
        self.barcode, attempt, station = parts.groups()
        self.attempt, self.induct = int(attempt), f"induct-{station}"

    def made(self, *ops: str) -> list[Event]:
        return [request for request in self.requests if request["op"] in ops]

    def sum_up(self) -> None:
        self.saved_by = min(
            (one.event["t"] for one in self.sightings if "given_up" not in one.event), default=inf
        )
        self.saved = self.saved_by < inf
        self.ends = [one for one in self.sightings if one.outcome]
        self.state: str | None = self.ends[-1].task["state"] if self.ends else None
        self.reason: Any = self.ends[-1].task["reason"] if self.ends else None
        self.ended_by = self.ends[0].event["t"] if self.ends else inf
        self.picks = [lift for lift in self.lifts if lift["action"] == "pick"]
        self.chutes = [lift for lift in self.lifts if lift["action"] == "drop" and lift["at"] != "reject"]
        self.picked_at = self.picks[0]["t"] if self.picks else inf
        self.eject: str = self.sightings[-1].task["eject"] if self.sightings else ""


def loses_deck(event: Event) -> bool:
    return bool(event.get("whole_state") or event.get("deck"))


def made_its_plan(command: Event) -> bool:
    """Exit 0, or an exit 3 that says that the plan is made: a growth, or a revocation that some lack."""
    text = command["text"]
    return bool(
        command["exit"] == 0
        or (command["exit"] == 3 and "Until then" in text and "what was revoked may work until" in text)
        or (command["exit"] == 3 and "the plan is made, but the growth is not done" in text)
    )


class Judge:
    def __init__(self, events: list[Event]) -> None:
        self.judged: Counter[str] = Counter()
        self.failures: list[Failure] = []
        self.of: defaultdict[str, list[Event]] = defaultdict(list)
        self.tasks: dict[str, Task] = {}
        self._families: defaultdict[tuple[str, str], list[Task]] = defaultdict(list)
        self.end = 0.0
        self.events = events
        for event in events:
            self.of[event["ev"]].append(event)
        self.story = self.of["story"][0]
        self.loses_tasks = "O6" in self.story["about"]  # it destroys more disks than Skerry has to bear
        self.complete = bool(self.of["last_look"] and self.of["end"]) and not self.of["audit_failed"]
        if not self.of["site"]:
            return
        self.rules, self.http = self.of["site"][0]["rules"], self.of["http"]
        self.is_fifo = self.of["site"][0].get("belt") == "fifo"
        self.has_parcels = self.of["site"][0].get("has_parcels")
        self.positions: dict[str, int] = self.of["site"][0].get("positions", {})
        self.misplaced = {name for one in self.of["misplaced"] for name in one["tasks"]}
        self.end = self.of["last_look"][0]["t"] if self.of["last_look"] else events[-1]["t"]
        self.retired = {
            one["node"]: one
            for one in self.of["command"]
            if one.get("change") == "retire" and one["exit"] == 0
        }
        acceptances = [one for one in self.http if one["op"] == "accept_loss"] + self.of["word_given"]
        self.accepted_at = min((one["t0"] for one in acceptances), default=inf)
        self.evacuations = [one for one in self.http if one["op"] == "evacuate"]
        self._gather_tasks()
        self._gather_outages()

    def case(
        self,
        promise: str,
        ok: object,
        t: float,
        text: str,
        subject: str | None = None,
        event: Event | None = None,
    ) -> None:
        self.judged[promise] += 1
        if not ok:
            self.failures.append(Failure(promise, t, text, subject, event))

    def none_of(self, promise: str, task: Task, wrong: Sequence[Event | Sighting], text: str) -> None:
        """One case for the task, which fails if there is any wrong event or sighting."""
        self.judged[promise] += 1
        for number, one in enumerate(sorted(wrong, key=lambda one: getattr(one, "aside", False))):
            event = one.event if isinstance(one, Sighting) else one
            said = (
                one if isinstance(one, Sighting) else f"{event['op']} at {event['at']} got {event['status']}"
            )
            event.setdefault("wrong", set()).update(
                {promise, "aside" if getattr(one, "aside", False) else promise}
            )
            if number == 0:
                self.failures.append(
                    Failure(
                        promise, event["t"], f"{text}: {said}", task.name, event, getattr(one, "aside", False)
                    )
                )

    def _gather_tasks(self) -> None:
        def task(name: str) -> Task:
            return self.tasks.get(name) or self.tasks.setdefault(name, Task(name))

        put_down: set[tuple[str, str]] = set()
        forgotten: set[tuple[str, str]] = set()  # an old deck file may name these as still aboard
        for event in self.events:
            event.pop("wrong", None)
            if event.get("deck"):
                forgotten |= {one for one in put_down if one[0] == event["node"]}
            elif event["ev"] == "lift":
                if event["action"] == "drop":
                    if (event["robot"], event["uid"]) in forgotten:
                        continue  # nothing falls from an empty deck
                    put_down.add((event["robot"], event["uid"]))
                task(name_of(event["uid"])).lifts.append(event)
            elif event["ev"] in ("http", "outcome", "mirrored", "printed"):
                if event.get("task"):
                    task(event["task"]).requests.append(event)
                answer = event["answer"]
                if event.get("status") == 410 and answer.get("state"):
                    name = f"{answer['id']}#{answer['attempt']}@{answer['induct'].removeprefix('induct-')}"
                    task(name).tombstones.append(event)
                lists = ("cancelled", "in_doubt") if event.get("op") == "evacuate" else ("earlier", "tasks")
                for seen in (answer, *(one for name in lists for one in answer.get(name, ()))):
                    if "uid" in seen:
                        task(name_of(seen["uid"])).sightings.append(Sighting(event, seen))
        for one in self.tasks.values():
            one.sum_up()
            self._families[one.barcode, one.induct].append(one)

    def _gather_outages(self) -> None:
        """The spans in which each node was dead, paused, cut from some node or most, or had a full disk."""
        self.outages: defaultdict[str, list[tuple[str, float, float]]] = defaultdict(list)
        open_: dict[tuple[str, str], float] = {}
        seen: set[str] = set()

        def begin(node: str, kind: str, t: float) -> None:
            open_.setdefault((node, kind), t)

        def close(node: str, kind: str, t: float) -> None:
            if (node, kind) in open_:
                self.outages[node].append((kind, open_.pop((node, kind)), t))

        for event in self.events:
            ev, node, t = event["ev"], event.get("node", ""), event["t"]
            if ev in ("kill", "exit") or (ev == "start" and node not in seen):
                begin(node, "dead", t if ev != "start" else 0)
                close(node, "paused", t)
                seen.add(node)
            elif ev == "captured":  # somebody runs in its place, so it is not dead until its first start
                seen.add(node)
            elif ev == "started":
                close(node, "dead", t)
            elif ev in ("pause", "resume"):
                (begin if ev == "pause" else close)(node, "paused", t)
            elif ev == "disk" and event["kind"] in ("full", "room"):
                (begin if event["kind"] == "full" else close)(node, "full", t)
            elif ev == "descriptors":
                (begin if event["taken"] else close)(node, "no descriptors", t)
            elif ev == "cut":
                for name in {name for pair in event["pairs"] for name in pair}:
                    begin(name, "cut", t)
                    if (
                        sum(a == name and b.startswith("induct") for a, b in event["pairs"])
                        >= self.of["site"][0]["hosts"] / 2
                    ):
                        begin(name, "cut off", t)
            elif ev == "heal":
                for name, _ in list(open_):
                    close(name, "cut", t)
                    close(name, "cut off", t)
        for node, kind in list(open_):
            close(node, kind, inf)
        self.calm: list[tuple[float, float]] = []
        since = None
        for event in self.events:
            if event["ev"] == "settled":
                since = since or (event["t"] if event["whole"] else None)
            elif event["ev"] in ("unsettled", "kill", "pause", "cut", "exit", "last_look") and since:
                self.calm.append((since, event["t"]))
                since = None

    def out(
        self,
        node: str,
        began: float,
        ended: float,
        kinds: Sequence[str] = ("dead", "paused", "cut off", "full"),
    ) -> float:
        """For how long, within that span, the node was out."""
        total, until = 0.0, began
        for _, a, b in sorted((one for one in self.outages[node] if one[0] in kinds), key=lambda one: one[1]):
            total += max(0, min(b, ended) - max(a, until))
            until = max(until, min(b, ended))
        return total

    def could_tell(self, robot: str, station: str, began: float, ended: float) -> bool:
        """Within that span both ran at once for long enough to finish a lift, and to tell its result."""
        spans = sorted(
            (a, b)
            for node in (robot, station)
            for kind, a, b in self.outages[node]
            if kind in ("dead", "paused")
        )
        together_s, until = 0.0, began
        for a, b in (*spans, (ended, ended)):
            together_s += max(0, min(a, ended) - until)
            until = max(until, b)
        return together_s > LIFT_S + SLACK_S

    def is_retained(self, task: Task, t: float) -> bool:
        """Its station must still hold it at that time."""
        seen_open = (one.event["t0"] for one in task.sightings if one.fresh and not one.outcome)
        return not task.ends or t < max(seen_open, default=task.saved_by) + self.rules["retention_s"]

    def ended_at(self, task: Task) -> float:
        """When a station recorded its first outcome, which a fault may have kept from clients for long."""
        if not (task.ends and (time := task.ends[0].task.get("ended_at"))):
            return float(task.ended_by)
        return float(datetime.fromisoformat(time).timestamp() - self.story["began"])

    def is_calm(self, began: float, ended: float) -> bool:
        """The site was whole throughout."""
        return any(a < began and ended < b for a, b in self.calm)

    def stalled(self, began: float, ended: float) -> bool:
        """The machine was starved then, so a missed deadline proves nothing."""
        return any(stall["t0"] < ended and stall["t"] > began for stall in self.of["stall"])

    def may_be_of_starvation(self, failure: Failure) -> bool:
        """A deadline was missed, or an answer put off, within 10 s after a node had been starved."""
        is_timed = failure.promise in TIMED or (failure.event or {}).get("status") == 503
        return is_timed and any(one["t0"] < failure.t < one["t"] + 10 for one in self.of["starved"])

    def settled_after(self, t: float) -> float:
        return next((one["t"] for one in self.of["settled"] if one["whole"] and one["t0"] >= t), inf)

    def lost_disks(self, kinds: Sequence[str] = ("old", "empty", "corrupt")) -> list[Event]:
        return [one for one in self.of["disk"] if one["kind"] in kinds]

    def was_removed(self, node: str) -> bool:
        return any(node in (one.get("revoked"), one.get("removed")) for one in self.of["command"])

    def family(self, task: Task) -> list[Task]:
        return self._families[task.barcode, task.induct]
