"""An operator who drains robots and puts them back, at any station, as `skerry drain` does.

It repeats each request until one station has acknowledged it, and some of them arrive late. Whenever the
stations have had time to spread the news, each must list the robot as the last acknowledged request left it.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from skerry.induct import InductNode
from skerry.model.node_names import NodeId, name_of
from skerry.model.tasks import BARE, NO_STAMP, WRITE_LIFE_S, StatusCode, TaskResponse
from skerry_testbed.fuzz.late_copies import LATE_S
from skerry_testbed.fuzz.random_scenario import Case
from skerry_testbed.fuzz.side_requests import ask
from skerry_testbed.history import events
from skerry_testbed.sim import Simulation
from skerry_testbed.sim.timeline import ms_of

_SPREAD_S = 12.0  # for news to reach every station over the worst wire that is drawn
_GRANT_S = 60.0  # a request must get through in this long, if every station serves; disks fail for 15 s
_PATIENCE_S = 300.0  # a run waits for it no longer than this


@dataclass
class _Wish:
    drained: bool
    since_s: float  # when it was first asked for, plus the waits for held requests; then when acknowledged
    acknowledged: bool = False
    judged: bool = False


class DrainOperator:
    def __init__(self, simulation: Simulation, case: Case, counts: Counter[str], late_copies: bool) -> None:
        self.complaints: list[tuple[str, str]] = []
        self._simulation = simulation
        self._counts = counts
        self._rng = rng = case.scenario.rng("drain operator")
        self._first_stamp = BARE if case.config.client.bare else NO_STAMP
        self._late_share = rng.choice((0, 0.3)) * late_copies
        self._wishes: dict[NodeId, _Wish] = {}
        self._to_come = 0  # requests that are yet to be made, or to arrive
        self._serving: list[InductNode] = []
        self._serving_since_s = 0.0
        robots = simulation.fleet_setup.robots
        self._chosen = rng.sample(robots, min(rng.choice((0, 1, 2, 3)), len(robots)))
        for _ in self._chosen:
            self._later(rng.uniform(0.5, 1) * case.scenario.duration_s, self._begin)

    @property
    def held(self) -> int:
        """What a run still has to wait for."""
        unjudged = sum(not wish.judged for wish in self._wishes.values())
        return self._to_come + unjudged if self._now < _PATIENCE_S else 0

    def watch(self) -> None:
        """Call it every second."""
        simulation, inducts = self._simulation, self._simulation.fleet_setup.ledger_stations
        if simulation.wire_is_split:  # which is when stations can be played off against each other
            self._begin()
        serving = {induct: station for induct in inducts if (station := self._if_serving(induct))}
        if list(serving.values()) != self._serving or simulation.wire_is_split:
            self._serving, self._serving_since_s = list(serving.values()), self._now
        absent = len(inducts) - len(serving)
        for robot, wish in self._wishes.items():
            calm_s = self._now - max(self._serving_since_s, wish.since_s)
            wanted = f"{name_of(robot)} {'drained' if wish.drained else 'in service'}"
            if not wish.acknowledged and not absent and calm_s >= _GRANT_S:
                self._complain("drain refused", f"every station serves, yet none acknowledges {wanted}")
            # Of three stations or more, a quorum is so large that one which is absent hides nothing.
            elif wish.acknowledged and absent <= (len(inducts) > 2) and calm_s >= _SPREAD_S:
                self._counts["drain: judged"] += not wish.judged
                wish.judged = True
                for induct, station in serving.items():
                    if (robot in station.drained_robots()) != wish.drained:
                        story = f"{wanted} was acknowledged at {wish.since_s:.3f} s"
                        self._complain("drain undone", f"{story}, but {name_of(induct)} says otherwise")

    def _begin(self) -> None:
        """On the next of its robots, if any is left. Each ends up in service."""
        if self._chosen:
            rng = self._rng
            self._want(self._chosen.pop(), [*(rng.random() < 0.7 for _ in range(rng.randint(1, 4))), False])

    def _want(self, robot: NodeId, wishes: list[bool]) -> None:
        self._wishes[robot] = _Wish(wishes[0], self._now)
        self._simulation.writer.write(events.Drain(robot, wishes[0]))
        self._send(
            robot, wishes, self._rng.choice(self._simulation.fleet_setup.ledger_stations), self._first_stamp
        )

    def _send(self, robot: NodeId, wishes: list[bool], induct: NodeId, stamp: str) -> None:
        simulation, rng, sent_s = self._simulation, self._rng, self._now
        stamp_of_answer = ""

        def request(station: InductNode, now: float, reply: Callable[[TaskResponse], None]) -> None:
            def stamped(answer: TaskResponse) -> None:
                nonlocal stamp_of_answer
                stamp_of_answer = station.requests.stamps.latest
                reply(answer)

            station.requests.drain_robot(robot, wishes[0], now, stamped, stamp)

        def on_answer(answer: TaskResponse | None) -> None:
            self._counts[f"drain: {int(answer.code) if answer else 0}"] += 1
            if answer and answer.code is StatusCode.OK:
                self._wishes[robot] = _Wish(wishes[0], self._now, acknowledged=True)
                if wishes[1:]:
                    self._later(
                        rng.uniform(0, rng.choice((1, 1, 40))), partial(self._want, robot, wishes[1:])
                    )
            elif answer and answer.code in (StatusCode.STALE, StatusCode.NEEDS_STAMP):
                self._send(robot, wishes, induct, stamp_of_answer)
            else:
                other = rng.choice(simulation.fleet_setup.ledger_stations)
                again = partial(self._send, robot, wishes, other, self._first_stamp)
                self._later(sent_s + WRITE_LIFE_S - self._now, again)

        def on_late_answer(answer: TaskResponse | None) -> None:
            self._counts[f"late copy: drain, {int(answer.code) if answer else 0}"] += 1

        if self._now < _PATIENCE_S / 3 and rng.random() < self._late_share:
            late_s = rng.uniform(*rng.choice(LATE_S))
            self._later(late_s, partial(ask, simulation, induct, request, on_late_answer))
            self._wishes[robot].since_s += WRITE_LIFE_S  # it waits that long, and no station is to blame
            on_answer(None)
        else:
            ask(simulation, induct, request, on_answer)

    def _if_serving(self, induct: NodeId) -> InductNode | None:
        host, wired = self._simulation.hosts[induct], self._simulation.physics.active_faults.wired(induct)
        if host.paused or not wired or not isinstance(host.node, InductNode):
            return None
        return host.node if host.node.requests.health(host.clock()).phase == "serving" else None

    def _later(self, delay_s: float, call: Callable[[], None]) -> None:
        def come() -> None:
            self._to_come -= 1
            call()

        self._to_come += 1
        self._simulation.timeline.after(ms_of(delay_s), come)

    def _complain(self, clause: str, story: str) -> None:
        if not self.complaints:
            self.complaints.append((clause, f"{clause} at {self._now:.3f} s: {story}"))

    @property
    def _now(self) -> float:
        return self._simulation.timeline.now
