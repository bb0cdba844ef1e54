"""The load's client against stations that answer by a script."""

from itertools import pairwise

import pytest

from skerry.ledger.placement import planned_mirrors
from skerry.model.node_names import Kind
from skerry.model.tasks import State, StatusCode, TaskRequest, TaskResponse, TaskStatus
from skerry_testbed.history import MemoryWriter, events
from skerry_testbed.world.load import Load
from skerry_testbed.world.load_client import LoadClient, LoadClientConfig
from skerry_testbed.world.physical_events import FaultChange
from tests.world.floors import fleet_setup_of


class Run:
    """One task, submitted at 10 s."""

    def __init__(self):
        fleet_setup = fleet_setup_of(["EEES"], "[[burst]]\ntasks = 1", [(0, 0)])
        load, mirrors = (
            Load(fleet_setup),
            planned_mirrors({induct: str(induct) for induct in fleet_setup.inducts}),
        )
        self.now, self.asked = 0.0, []
        self.home = load.arrivals[0].induct
        self.mirrors = mirrors[self.home]
        self.writer = MemoryWriter(lambda: self.now)
        self.client = LoadClient(load, mirrors, self.writer)

    def until(self, until_s, script):
        while self.client.next_s <= until_s:
            self.now = self.client.next_s
            for request in self.client.due(self.now):
                self.asked.append((self.now, request.verb, request.to))
                self.client.on_answer(request, script(request), self.now)
        self.now = until_s

    def told(self, kind):
        return [event for event in self.writer.events if isinstance(event, kind)]


def status(state, reason=None):
    return TaskResponse(StatusCode.OK, TaskStatus(TaskRequest("P", 0), 0, state, reason=reason))


@pytest.fixture
def saved():
    run = Run()
    run.until(10, lambda request: TaskResponse(StatusCode.SAVED))
    return run


@pytest.mark.parametrize(("answer", "final"), [(None, 0), (TaskResponse(StatusCode.UNAVAILABLE), 503)])
def test_it_repeats_for_30_s_and_then_still_looks_whether_the_task_was_saved(answer, final):
    run = Run()
    run.until(60, lambda request: answer)
    assert [(event.t, event.status) for event in run.told(events.Refuse)] == [(40, final)]
    assert len(run.told(events.Submit)) == 1 and run.client.settled
    run.until(70, lambda request: status(State.PICKED_UP))
    assert not run.client.settled


def test_reading_together_reads_as_often_and_wakes_a_station_once_for_all_its_tasks():
    fleet_setup = fleet_setup_of(["EEES"], "[[load]]\nper_hour = 3600\nto_s = 30", [(0, 0)])
    load, mirrors = (
        Load(fleet_setup),
        planned_mirrors({induct: str(induct) for induct in fleet_setup.inducts}),
    )
    client, times = LoadClient(load, mirrors, MemoryWriter(float), LoadClientConfig(read_together=True)), {}
    while (now := client.next_s) < 60:
        for request in client.due(now):
            times.setdefault(request.arrival, []).append(now)
            client.on_answer(request, status(State.WAITING), now + 0.01)
    assert max(later - earlier for mine in times.values() for earlier, later in pairwise(mine)) < 5.02
    assert len(times) > 20 and min(mine[-1] for mine in times.values()) > 55
    assert len({round(mine[-1], 3) for mine in times.values()}) == len(fleet_setup.inducts)


def test_a_412_is_repeated_at_once_with_its_stamp_and_is_never_the_final_answer():
    run = Run()
    (first,) = run.client.due(10)
    run.client.on_answer(first, TaskResponse(StatusCode.STALE), 10, stamp="fresh")
    (second,) = run.client.due(10)
    assert (first.stamp, second.stamp) == ("none", "fresh")
    run.client.on_answer(second, TaskResponse(StatusCode.STALE), 10)
    run.until(41, lambda request: TaskResponse(StatusCode.STALE))
    assert [event.status for event in run.told(events.Refuse)] == [503]


def test_a_429_is_final():
    run = Run()
    run.until(1000, lambda request: TaskResponse(StatusCode.FULL))
    assert len(run.asked) == 1 and run.client.settled


def test_mirrors_are_asked_in_turn_while_the_station_is_silent(saved):
    answers = {
        saved.mirrors[0]: TaskResponse(StatusCode.NOT_FOUND),
        saved.mirrors[1]: status(State.DELIVERED),
    }
    saved.until(100, lambda request: answers.get(request.to))
    assert [to for _, verb, to in saved.asked if verb == "read"] == [saved.home, *saved.mirrors]
    assert [event.state for event in saved.told(events.OutcomeRead)] == ["delivered"]
    assert saved.client.settled


def test_a_saved_task_that_its_station_has_lost_is_recorded(saved):
    saved.until(100, lambda request: TaskResponse(StatusCode.NOT_FOUND))
    assert [event.state for event in saved.told(events.OutcomeRead)] == ["missing"]
    assert not saved.client.settled


def test_unconfirmed_is_read_on_and_the_last_reading_records_whatever_is_said(saved):
    saved.until(30, lambda request: status(State.UNDELIVERABLE, "unconfirmed"))
    saved.until(60, lambda request: status(State.DELIVERED))
    saved.client.read_all(60)
    assert not saved.client.finished
    saved.until(61, lambda request: status(State.WAITING))
    assert [event.state for event in saved.told(events.OutcomeRead)] == [
        "undeliverable",
        "delivered",
        "waiting",
    ]
    assert saved.client.finished


def test_a_station_that_returns_after_all_is_not_retired(saved):
    saved.client.apply(FaultChange(20.0, 0, "crash", (saved.home,), endless=True))
    saved.client.apply(FaultChange(30.0, 0, "crash", (saved.home,), on=False, endless=True))
    saved.until(400, lambda request: None)
    assert not saved.told(events.Retire)


@pytest.mark.parametrize(
    ("presumed", "why", "flags"),
    [
        (False, "use --accept-loss", [False, True]),
        (True, "use --accept-loss", [False]),
        (False, "alive", [False]),
    ],
)
def test_a_loss_is_accepted_only_after_a_refusal_that_asks_for_it_and_of_a_station_known_to_be_gone(
    saved, presumed, why, flags
):
    saved.client.apply(FaultChange(20.0, 0, "crash", (saved.home,), endless=True), presumed=presumed)
    refusal = TaskResponse(StatusCode.CONFLICT, detail=why)
    saved.until(400, lambda request: TaskResponse(StatusCode.OK) if request.accept_loss else refusal)
    assert [event.accept_loss for event in saved.told(events.Retire)] == flags


def test_a_retirement_is_asked_for_again_if_a_station_says_that_its_ledger_waits_for_the_loss(saved):
    def answer(request):
        if request.verb != "retire":
            return TaskResponse(StatusCode.UNAVAILABLE, detail="`skerry retire --accept-loss` lets it go on")
        granted = request.accept_loss or not saved.told(events.Retired)
        return TaskResponse(StatusCode.OK if granted else StatusCode.CONFLICT, detail="--accept-loss")

    saved.client.retire(saved.mirrors[0], 20.0, gone_for_good=True)
    saved.until(100, answer)
    assert [event.accept_loss for event in saved.told(events.Retire)] == [False, True]


def test_only_a_station_that_never_returns_is_retired_after_five_minutes(saved):
    saved.client.apply(FaultChange(20.0, 0, "crash", (saved.mirrors[0],)))
    saved.client.apply(FaultChange(20.0, 1, "crash", (saved.home,), endless=True))
    saved.until(400, lambda request: TaskResponse(StatusCode.OK) if request.to == saved.mirrors[1] else None)
    retires = [(at_s, to) for at_s, verb, to in saved.asked if verb == "retire"]
    assert retires == [(320, saved.mirrors[0]), (321, saved.mirrors[1])]
    assert [event.node for event in saved.told(events.Retire)] == [saved.home]


@pytest.mark.parametrize("is_under_way", [False, True])
def test_a_retirement_that_the_last_reading_has_interrupted_is_asked_for_again(saved, is_under_way):
    """Bug 2010."""
    client = saved.client
    client.retire(saved.home, 11)
    (request,) = (request for request in client.due(11) if request.verb == "retire")
    if not is_under_way:
        client.on_answer(request, None, 11)
    client.read_all(11.5)
    if is_under_way:
        client.on_answer(request, None, 11.6)
    assert "retire" not in [request.verb for request in client.due(20)]
    client.resume(20)
    assert [request.verb for request in client.due(20)] == ["retire"]


def test_a_drain_that_was_pending_at_the_last_reading_is_asked_for_again_once_the_client_resumes():
    run, eject = Run(), int(Kind.EJECT)
    run.client.apply(FaultChange(1.0, 0, "drain", (eject,)))
    run.until(5, lambda request: TaskResponse(StatusCode.PENDING))
    run.client.read_all(5.0)
    run.client.resume(5.0)
    run.until(6, lambda request: TaskResponse(StatusCode.OK))
    assert not run.client.drains.pending
