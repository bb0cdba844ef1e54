"""Every way to strike a story with a few faults, on the real logic.

A story is deterministic, so its *points* (see `site.Point`) can be numbered. It is run once for each fault
at each point, and each of those runs again for each fault at each later point, to the depth asked for.
Messages are lost or held up. The power is cut before and after each write and each act of a belt or chute,
and of any station between two scenes; the disk comes back kept, old or empty.
Meanwhile a client reads at every replica, and what it is told is held against the world.

    python -m tests.induct.explorer DEPTH [JOBS [STORY ...]]
"""

import math
import sys
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from functools import partial
from multiprocessing import Pool
from typing import NamedTuple

from skerry.model.node_names import NodeId
from skerry.model.tasks import OUTCOMES, StatusCode, TaskRequest, TaskResponse
from skerry.robot import RobotConfig
from tests.induct.fake_site import EJECT, FIRST, HOME, OTHER_EJECT, FakeSite
from tests.induct.fakes import DiskFate, Point, PowerCut

TASK = "p"
_SPARE = 1  # a second robot, which only some stories start
_DISKS: tuple[DiskFate, ...] = ("kept", "old", "empty")
_LATE_S = 3.0
_PATIENCE_S = 150.0


class Fault(NamedTuple):
    delay_s: float = 0.0
    disk: DiskFate | None = None


Plan = Mapping[int, Fault]


class Run:
    def __init__(self, plan: Plan, inducts: int = 3, *, all_ledgers: bool = False) -> None:
        self.site = FakeSite(
            inducts,
            robots=2,
            late=[_SPARE],
            queue=2,
            replace_after_s=20.0 if inducts <= 4 else 1.0,
            trip_m=4,
            overdue_s=1.0,
            grace_s=1.0,
            give_up_s=16.0,
            robot_config=RobotConfig(eject_patience_s=20.0),
        )
        self.site.back_up()
        self.site.fate = self._fate
        self.plan = plan
        self._all_ledgers = all_ledgers  # whether messages about other stations' ledgers are struck too
        self.points: list[Point] = []
        self.struck: list[tuple[NodeId, Fault]] = []
        self.acked = False
        self.numbering = False  # a bigger site has too many points, so its story says which part matters
        self.shown_eject: NodeId | None = None  # with the last outcome
        self.told: list[str] = []
        self.is_sealed = False  # one side may then say `unconfirmed` while the other knows better
        self._recent: dict[Point, float] = {}
        self._lost: set[NodeId] = set()

    def _fate(self, point: Point) -> float:
        """Of a stream of messages, such as a robot's repeats, only a burst every few seconds is numbered."""
        if {OTHER_EJECT, _SPARE} & {point.node, point.to} or (point.other_ledger and not self._all_ledgers):
            return 0.0
        if len(self.site.inducts) > 4 and not self.numbering:
            return 0.0
        if point.to is not None:
            since_s = self.site.now - self._recent.get(point, -math.inf)
            self._recent[point] = self.site.now
            if 0.2 < since_s < 1.2:
                return 0.0
        fault = self.plan.get(len(self.points), Fault())
        self.points.append(point)
        if fault.disk is None:
            return fault.delay_s
        disk = fault.disk
        if disk != "kept" and point.node in self.site.inducts:
            disk = disk if self.may_lose(point.node) else "kept"
        self.struck.append((point.node, Fault(disk=disk)))
        raise PowerCut(disk)

    def may_lose(self, replica: NodeId) -> bool:
        """The failure bound: one disk of three or four a story, or two of six, as often as they like."""
        if len(self._lost) < (1 if len(self.site.inducts) <= 4 else 2):
            self._lost.add(replica)
        return replica in self._lost

    def save(self, eject: NodeId = EJECT) -> None:
        for _ in range(30):
            if self.site.submit(TASK, eject) in (StatusCode.SAVED, StatusCode.OK):
                self.acked = True
                self.site.back_up(*(node for node in self.site.hardware if node != HOME))
                return
            self.site.run(0.25)
        raise AssertionError("the task was never saved")

    def watch(self, until: Callable[[], object]) -> None:
        """Reads at one replica after another. Reading is not struck: it changes nothing."""
        site, end = self.site, self.site.now + _PATIENCE_S
        while not until():
            assert site.now < end, f"it never ends: told {self.told}"
            site.run(2.0, until)
            site.fate = lambda point: 0.0 if point.to is not None else self._fate(point)
            for replica in site.inducts:
                answers = site.send(replica, "read", HOME, TASK)
                site.run(0.004)
                for answer in answers:
                    self.hear(answer)
            site.fate = self._fate
        for station in (*site.inducts, EJECT):
            try:
                if site.running(station):
                    self._fate(Point(station, "between scenes"))
            except PowerCut as cut:
                site.crash(station, cut.disk, cut.for_s)

    def hear(self, answer: TaskResponse) -> None:
        assert not (self.acked and answer.code is StatusCode.NOT_FOUND), "a saved task was lost"
        if answer.status is None:
            return
        said = answer.status.reason or answer.status.state.value
        if self.is_sealed:
            final = {*self.told, *[said] * (answer.status.state in OUTCOMES)} - {"unconfirmed"}
            assert len(final) <= 1, f"two outcomes: {final}"
        elif self.told and said != self.told[-1]:
            assert (self.told[-1], said) == ("unconfirmed", "delivered"), f"{self.told[-1]}, then {said}"
        if answer.status.state in OUTCOMES:
            self.told.append(said)
            self.shown_eject = answer.status.task_request.eject
        self.check()

    def check(self) -> None:
        site = self.site
        for said in self.told:
            if said == "unconfirmed":
                is_struck = any(node == EJECT for node, _ in self.struck)
                assert is_struck or self.is_sealed, "unconfirmed, with the evidence at hand"
            else:
                assert (said == "delivered") == bool(site.delivered), f"{said} is untrue"
            assert not (said == "cancelled" and site.handovers), "cancelled, yet picked up"

    def finish(self) -> None:
        self.watch(lambda: self.told and not any(vehicle.deck for vehicle in self.site.vehicles.values()))
        end = self.site.now + 4.0
        self.watch(lambda: self.site.now > end)
        self.check()


def delivery(run: Run) -> None:
    """A second robot stands ready, and would take the parcel if it were offered again."""
    run.site.start(_SPARE)
    run.save()
    run.finish()


def no_witness(run: Run) -> None:
    """The carrier dies as it is unloaded, so it can't vouch for the delivery."""
    site = run.site
    run.save()
    site.run(_PATIENCE_S, until=lambda: site.delivered)
    site.crash(0, "empty")
    run.finish()


def late_carrier(run: Run) -> None:
    """The carrier stops on its way, and goes on once it has been given up on."""
    site = run.site
    run.save()
    run.watch(lambda: site.handovers)
    site.crash(0)
    run.watch(lambda: run.told)
    site.start(0)
    run.finish()


def photo_finish(run: Run) -> None:
    """The carrier is at the eject station's dock in the very moment of the void."""
    site = run.site
    run.save()
    run.watch(lambda: site.handovers)
    site.crash(0)
    site.vehicles[0].cell = site.floor.cell_of(EJECT)
    run.watch(lambda: site.counts["token_voided"] or run.told or site.delivered)
    site.start(0)
    run.finish()


def cancel_race(run: Run) -> None:
    """The robot comes to the dock a moment after the cancellation."""
    site = run.site
    site.crash(0)
    site.run(2.0)
    run.save()
    site.at(site.now + 0.001, lambda: site.start(0))
    run.hear(site.ask(HOME, "cancel", TASK))
    run.finish()


def redirect_race(run: Run) -> None:
    """The robot comes to the dock a moment after the redirection. It goes where the client is told."""
    site = run.site
    site.crash(0)
    site.run(2.0)
    run.save(OTHER_EJECT)
    site.at(site.now + 0.001, lambda: site.start(0))
    answer = site.ask(HOME, "redirect", TASK, EJECT)
    run.watch(lambda: site.vehicles[0].deck)
    label = site.vehicles[0].deck
    assert label.eject == {StatusCode.OK: EJECT, StatusCode.CONFLICT: OTHER_EJECT}.get(
        answer.code, label.eject
    )
    run.finish()
    assert run.shown_eject == label.eject, "the outcome names another chute than the label"


def recalled_permit(run: Run) -> None:
    """The parcel is redirected while its chute has a permit, and the chute's gate comes free just then."""
    site, gate = run.site, run.site.hardware[EJECT]
    gate.busy_until = math.inf
    run.save()
    run.watch(lambda: site.counts["chute_refused"])
    answer = site.ask(HOME, "redirect", TASK, OTHER_EJECT)
    gate.busy_until = 0.0
    run.finish()
    chutes = [chute for chute in (EJECT, OTHER_EJECT) if site.hardware[chute].taken]
    promised = {StatusCode.OK: OTHER_EJECT, StatusCode.CONFLICT: EJECT}.get(answer.code, run.shown_eject)
    assert chutes == [promised] == [run.shown_eject], f"after a {answer.code} it went down {chutes}"


def retirement(run: Run) -> None:
    """The station is cut off and retired. It hands the parcel out all the same."""
    site = run.site
    site.crash(0)
    site.run(2.0)
    run.may_lose(HOME)
    run.save()
    site.run(2.0)
    site.cut.add(HOME)
    while site.ask(FIRST, "retire", HOME).code is not StatusCode.OK:
        site.run(0.25)
    site.start(0)
    run.finish()


def evacuation(run: Run) -> None:
    """The station is cut off and evacuated. It orders a loading all the same, and then the cut heals."""
    site = run.site
    site.crash(0)
    site.run(2.0)
    run.save()
    site.back_up(HOME)
    site.run(2.0)
    site.parted = {frozenset((HOME, other)) for other in site.inducts[1:]}
    site.start(0)
    while (report := site.ask(FIRST, "evacuate", HOME)).code is not StatusCode.OK and site.now < 12.0:
        site.run(0.25)
    if report.code is StatusCode.OK:
        (status,) = report.cancelled + report.in_doubt
        run.hear(TaskResponse(StatusCode.OK, status))
    site.parted.clear()
    run.finish()


def refusal(run: Run) -> None:
    """A task races others for the last place. If it gets a 429 in the end, it is never picked up."""
    site = run.site
    site.crash(0)
    site.run(2.0)
    while site.submit("filler") is StatusCode.UNAVAILABLE:
        site.run(0.25)
    site.back_up()
    codes = {TASK: StatusCode.UNAVAILABLE, "rival": StatusCode.UNAVAILABLE}
    for task_request in ([TASK, "rival"], *[["rival", TASK]] * 10):
        for task in task_request:
            if codes[task] is StatusCode.UNAVAILABLE:
                codes[task] = site.ask(HOME, "submit", TaskRequest(task, EJECT)).code
    site.run(5.0)
    refused = {task for task, code in codes.items() if code is StatusCode.FULL}
    assert len(refused) == 1 and StatusCode.UNAVAILABLE not in codes.values(), codes
    assert codes.keys() & site.hardware[HOME].belt.keys() == codes.keys() - refused


def change_of_replicas(run: Run) -> None:
    """Of seven stations, a mirror is cut off and replaced. Later it is back, and the owner's disk is gone."""
    site = run.site
    site.crash(0)
    site.run(2.0)
    site.cut.add(FIRST)
    run.may_lose(HOME)
    run.save()
    run.numbering = True
    run.hear(site.ask(HOME, "cancel", TASK))
    site.run(20.0, until=lambda: site.counts["ledger_moved"])
    run.numbering = False
    site.run(1.0)
    site.crash(HOME, "old", for_s=1.0)
    site.cut.clear()
    site.start(0)
    run.finish()


def write_off(run: Run) -> None:
    """Three of four stations, the owner among them, are written off behind a cut. They deliver the parcel."""
    site, left = run.site, run.site.inducts[-1]
    run.may_lose(left)
    run.is_sealed = True
    site.crash(0)
    site.run(2.0)
    run.save()
    site.run(2.0)
    site.parted = {frozenset((left, other)) for other in site.inducts[:-1]}
    for station in site.inducts[:-1]:
        while site.ask(left, "retire", station, accept_loss=True).code is not StatusCode.OK:
            site.run(0.25)
    site.start(0)
    end = site.now + 12.0
    run.watch(lambda: site.now > end)
    site.parted.clear()
    run.finish()


Story = Callable[[Run], None]
STORIES: tuple[Story, ...] = (
    delivery,
    no_witness,
    late_carrier,
    photo_finish,
    cancel_race,
    redirect_race,
    recalled_permit,
    retirement,
    refusal,
)
_INDUCTS: dict[Story, int] = {
    change_of_replicas: 7,
    retirement: 4,
    evacuation: 4,
    write_off: 4,
}  # three can't go on without one


def faults_at(point: Point) -> list[Fault]:
    if point.to is None:
        return [Fault(disk=disk) for disk in _DISKS]
    return [Fault(math.inf), Fault(_LATE_S)]


def explore(
    story: Story, depth: int, plan: Plan | None = None, *, all_ledgers: bool = False, inducts: int = 3
) -> Iterator[Run]:
    """Every run with `plan`'s faults and up to `depth` more after them. Raises if a promise is broken."""
    run = Run(plan := plan or {}, _INDUCTS.get(story, inducts), all_ledgers=all_ledgers)
    try:
        story(run)
    except AssertionError as error:
        faults = [(run.points[number], fault) for number, fault in plan.items() if number < len(run.points)]
        error.add_note(f"in {story.__name__} with the plan {plan}: {faults}")
        raise
    yield run
    for number in range(max(plan, default=-1) + 1, len(run.points) if depth else 0):
        for fault in faults_at(run.points[number]):
            further = {**plan, number: fault}
            yield from explore(story, depth - 1, further, all_ledgers=all_ledgers, inducts=inducts)


def _branch(story: Story, depth: int, plan: Plan, **site) -> Counter[str]:
    return Counter(run.told[-1] if run.told else "refused" for run in explore(story, depth, plan, **site))


def explore_in_parallel(
    story: Story, depth: int, jobs: int | None = None, *, every: int = 1, **site
) -> Counter[str]:
    """How the runs with one fault or more ended. Raises if a promise is broken.

    The first fault strikes one point in `every`. `site` holds the keywords of `explore`.
    """
    points = next(explore(story, 0, **site)).points
    plans = [
        {number: fault} for number in range(0, len(points), every) for fault in faults_at(points[number])
    ]
    with Pool(jobs) as pool:
        return sum(pool.map(partial(_branch, story, depth - 1, **site), plans, chunksize=1), Counter())


if __name__ == "__main__":
    for story in [globals()[name] for name in sys.argv[3:]] or (
        *STORIES,
        change_of_replicas,
        write_off,
        evacuation,
    ):
        ends = explore_in_parallel(story, int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else None)
        points = len(next(explore(story, 0)).points)
        print(f"{story.__name__}: {points} points, {ends.total():,} runs, {dict(ends)}", flush=True)
