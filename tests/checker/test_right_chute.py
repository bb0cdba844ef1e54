"""Each clause of promise 8 has a history that keeps it, and one with a planted violation."""

import pytest
from msgspec.structs import replace

from skerry_testbed.checker import Evidence
from skerry_testbed.checker.metrics.allocation import parcel_metrics
from skerry_testbed.checker.metrics.chute_use import ChuteUse
from skerry_testbed.checker.metrics.run_statistics import figures
from skerry_testbed.history.events import (
    Ack,
    Admit,
    Agreed,
    Apart,
    Chute,
    Divert,
    Down,
    Drain,
    DrainAsked,
    Drop,
    Fault,
    FaultEnd,
    Handover,
    Note,
    OutcomeRead,
    Positions,
    Prioritise,
    Redirect,
    Redirected,
    Refuse,
    Setup,
    Submit,
    Up,
)
from tests.checker.story import EJECT, INDUCT, Story

A, B, C = EJECT, EJECT + 1, EJECT + 2
ROW = "E" + "." * 39 + ("S" + "." * 39) * 3
CELL = {INDUCT: 0, A: 40, B: 80, C: 120}
OVERSIZE = ("oversize",)


class Sorting(Story):
    """Only robot 2 can take an oversize parcel. The run is cut short, so a task needs no outcome."""

    def __init__(self, *events, belt="any"):
        super().__init__(queue=16, end=1000, drained=False, shipped=True)
        self.events[0] = replace(self.events[0], belt=belt, capabilities={2: OVERSIZE})
        self.add(Setup("sorting", 1, "auction", "sim", 3, [ROW], t=0), *events)

    def on_belt(self, task="a", t=1, ejects=(A, B), requires=(), cutoff_s=None):
        submit = Submit(task, INDUCT, ejects[0], cutoff_s, ejects=ejects, requires=requires, t=t)
        return self.add(submit, Ack(task, t=t), Admit(task, INDUCT, ejects[0], t=t))

    def loaded(self, task="a", t=5, robot=0):
        return self.add(Handover(task, robot, task, lift_s=3, t=t + 3))

    def unloaded(self, at, t=20, named=None):
        read = OutcomeRead("a", "delivered", eject=named or at, t=t + 4)
        return self.add(Agreed("a", 0, at, t=t), Drop("a", 0, at, t=t + 3), read)

    def stands(self, station, since, until, loaded):
        samples = (
            Positions.of([0, 1, 2], [CELL[station], 20, 20], [loaded] * 3) for _ in range(since, until)
        )
        return self.add(*(replace(sample, t=t) for t, sample in enumerate(samples, since)))

    def given_up(self, reason, t, task="a"):
        return self.add(OutcomeRead(task, "undeliverable", reason, unseen_s=2, eject=A, t=t))

    def clauses(self, promise=8):
        return {clause for number, clause in self.broken() if number == promise}


def carried(*events):
    return Sorting(*events).on_belt().loaded()


def full(eject, since, until=2000):
    return Chute(eject, True, t=since), Chute(eject, False, t=until)


@pytest.mark.parametrize(("at", "clauses"), [(A, set()), (B, set()), (C, {"wrong chute"})])
def test_any_of_its_chutes_will_do_and_no_other(at, clauses):
    assert carried().unloaded(at).clauses() == clauses


def test_it_goes_down_once():
    assert carried().unloaded(A).add(Drop("a", 0, B, t=50)).clauses() == {"twice"}


def test_every_reading_of_the_outcome_names_the_chute():
    assert carried().unloaded(B, named=A).clauses() == {"misnamed"}
    assert carried(OutcomeRead("a", "delivered", eject=A, t=90)).unloaded(B).clauses() == {"misnamed"}


@pytest.mark.parametrize(("status", "allowed"), [(200, {B, C}), (409, {A, B}), (503, {A, B, C})])
def test_a_redirect_replaces_the_whole_list_unless_its_answer_leaves_that_open(status, allowed):
    redirect = Redirect("a", B, (C,), t=10), Redirected("a", B, status, (C,), t=11)
    assert {at for at in (A, B, C) if not carried(*redirect).unloaded(at).clauses()} == allowed


@pytest.mark.parametrize(
    ("since", "until", "clauses"), [(10, 19.9, set()), (19.9, 30, {"full"}), (21, 30, set())]
)
def test_no_unloading_begins_at_a_full_chute_but_one_may_end_there(since, until, clauses):
    assert carried(*full(A, since, until)).unloaded(A).clauses() == clauses


def test_an_old_order_excuses_a_lift_at_a_full_chute_only_after_a_fault():
    story = carried(Agreed("a", 0, A, t=20), *full(A, 22), Drop("a", 0, A, t=40))
    assert story.clauses() == {"full"}
    assert not story.add(Down(0, "crash", t=20), Up(0, t=36)).clauses()


@pytest.mark.parametrize(("t", "clauses"), [(11, set()), (13, {"drained"}), (31, set())])
def test_a_drain_binds_from_when_it_is_no_longer_pending_until_its_end_is_asked_for(t, clauses):
    drain = DrainAsked(A, True, t=10), Drain(A, True, t=12), DrainAsked(A, False, t=30), Drain(A, False, t=32)
    assert carried(*drain).unloaded(A, t).clauses() == clauses


@pytest.mark.parametrize(("robot", "clauses"), [(2, set()), (0, {"requirements"})])
def test_a_robot_is_loaded_only_with_what_it_can_take(robot, clauses):
    assert Sorting().on_belt(requires=OVERSIZE).loaded(robot=robot).clauses() == clauses


def test_a_redirect_may_change_the_requirements():
    redirect = Redirect("a", A, requires=OVERSIZE, t=2), Redirected("a", A, 200, requires=OVERSIZE, t=3)
    assert carried(*redirect).clauses() == {"requirements"}


@pytest.mark.parametrize(("requires", "clauses"), [(("chilled",), set()), (OVERSIZE, {"other answer"})])
def test_422_is_only_for_requirements_that_no_robot_meets(requires, clauses):
    assert (
        Sorting(Submit("a", INDUCT, A, requires=requires, t=1), Refuse("a", 422, t=1)).clauses(6) == clauses
    )


@pytest.mark.parametrize(("belt", "clauses"), [("any", set()), ("fifo", {"order"})])
def test_a_fifo_belt_gives_up_only_its_head(belt, clauses):
    def two():
        return Sorting(belt=belt).on_belt("a", 1).on_belt("b", 2)

    assert two().loaded("b", 5).loaded("a", 6, robot=1).clauses() == clauses
    assert two().add(Divert("b", INDUCT, t=5)).clauses() == clauses
    assert not two().add(Divert("a", INDUCT, t=4)).loaded("b", 5).clauses()


def test_the_order_is_that_on_the_belt_and_not_that_of_the_requests():
    story = Sorting(Submit("b", INDUCT, A, t=0.5), belt="fifo").on_belt("a", 1).on_belt("b", 2)
    assert story.loaded("b").clauses() == {"order"}


def test_a_parcel_with_nowhere_to_go_ties_up_no_robot():
    def loaded_at(t, *events):
        return Sorting(*full(A, 2), *events).on_belt().loaded(t=t).clauses()

    assert loaded_at(20, *full(B, 10)) == {"tied up"}
    assert not loaded_at(20) and not loaded_at(11, *full(B, 10))
    assert not loaded_at(20, *full(B, 10), Down(B, "pause", t=9), Up(B, t=19))


def test_delays_are_judged_except_while_a_plan_spreads_between_the_parcels_own_stations():
    def clauses(taken_at):
        first = [Note(node, "plan_held", {"ejects": ["eject-0"], "version": 1}, t=0) for node in CELL]
        second = [
            replace(one, fields={**one.fields, "version": 2}, t=taken_at.get(one.node, taken_at[INDUCT]))
            for one in first
        ]
        signed = (Note(INDUCT, "plan_signed", {"hosts": {}}, t=t) for t in (0, 1))
        return Sorting(*full(A, 2), *full(B, 2), *signed, *first, *second).on_belt().loaded(t=30).clauses()

    assert not clauses({INDUCT: 23, A: 25}) and not clauses({INDUCT: 25, A: 23})
    for no_cause in ({INDUCT: 1, A: 3}, {INDUCT: 25}, {INDUCT: 23, C: 25}, {INDUCT: 1, A: 500}):
        assert clauses(no_cause) == {"tied up"}


def test_a_carrier_may_wait_at_a_full_chute_only_if_it_has_no_other():
    def waits(until, *events):
        return carried(*full(A, 10), *events).stands(A, 30, until, loaded=True).clauses()

    assert waits(100) == {"kept"}
    assert not waits(80) and not waits(100, *full(B, 50)) and not waits(100, Down(0, "pause", t=50))
    assert not waits(100, Down(INDUCT, "crash", t=50))


@pytest.mark.parametrize(("cells_away", "speed_m_s"), [(0, 0.0), (5, 0.0), (10, 0.0), (0, 0.05), (0, 0.2)])
def test_a_slow_carrier_that_has_set_off_is_not_being_kept(cells_away, speed_m_s):
    slow = Setup("slow", 1, "auction", "sim", 3, [ROW], scenario={"fleet": {"speed_m_s": [0.2, 1.5]}}, t=0)
    clauses = {"kept"} if speed_m_s < 0.2 else set()
    cells = {t: CELL[A] + cells_away + int(speed_m_s * (t - 30)) for t in range(30, 130)}
    samples = (replace(Positions.of([0], [cell], [True]), t=t) for t, cell in cells.items())
    assert carried(*full(A, 10)).without(Setup).add(slow, *samples).clauses() == clauses


def test_a_parcel_with_an_open_chute_is_not_kept_from_an_idle_robot():
    def waits(*ejects, belt="any", requires=()):
        story = Sorting(*full(A, 0), belt=belt).on_belt("first", 0.5, (A,)).on_belt("a", 1, ejects, requires)
        return story.stands(INDUCT, 1, 50, loaded=False).clauses()

    assert waits(A, B) == waits(B) == {"passed over"}
    assert not waits(A) and not waits(B, belt="fifo") and not waits(B, requires=OVERSIZE)


@pytest.mark.parametrize(("ejects", "clauses"), [((A,), set()), ((A, B), {"passed over"})])
def test_nor_do_later_parcels_keep_going_first(ejects, clauses):
    story = Sorting(*full(A, 0)).on_belt(ejects=ejects)
    for t in (50, 60, 70):
        story.on_belt(f"at {t}", t, (C,)).loaded(f"at {t}", t + 1)
    assert story.clauses() == clauses


@pytest.mark.parametrize(
    ("priorities", "is_excused"),
    [
        ([("at 60", 1, 60.5)], True),
        ([("at 60", 1, 62)], False),
        ([("a", 9, 2), ("at 60", 1, 60.5)], False),
        ([("at 60", 5, 60.2), ("at 60", 0, 60.5)], False),
    ],
)
def test_unless_they_had_been_given_a_priority(priorities, is_excused):
    granted = (Prioritise(task, priority, t=t) for task, priority, t in priorities)
    story = Sorting(*full(A, 0), *granted).on_belt(ejects=(A, B))
    for at in (50, 60, 70):
        story.on_belt(f"at {at}", at, (C,)).loaded(f"at {at}", at + 1)
    assert story.clauses() == (set() if is_excused else {"passed over"})


@pytest.mark.parametrize(("priority", "clauses"), [(0, set()), (1, {"passed over"})])
def test_or_are_urgent_at_the_same_priority_while_the_parcel_is_too_late(priority, clauses):
    setup = Setup("due", 1, "auction", "sim", 3, [ROW], scenario={"fleet": {"speed_m_s": [1.5, 1.5]}}, t=0)
    story = Sorting(*full(A, 0), Prioritise("a", priority, t=2)).without(Setup).add(setup)
    story.on_belt(ejects=(A, B), cutoff_s=5)
    for t in (50, 60, 70):
        story.on_belt(f"at {t}", t, (C,), cutoff_s=150).loaded(f"at {t}", t + 1)
    assert story.clauses() == clauses


@pytest.mark.parametrize(
    ("other", "t", "clauses"),
    [
        (full(B, 5), 606, set()),
        ((DrainAsked(B, True, t=5), Drain(B, True, t=6)), 606, set()),
        ((Down(B, "crash", t=300),), 606, set()),
        (full(B, 5), 590, {"given up"}),
        (full(B, 100), 606, {"given up"}),
        ((*full(B, 5, 300), *full(B, 310)), 606, {"given up"}),
        (full(B, 5, 650), 700, {"given up"}),
        ((), 606, {"given up"}),
    ],
)
def test_chute_full_needs_every_chute_out_of_service(other, t, clauses):
    story = Sorting(*full(A, 5), *other).on_belt().given_up("chute_full", t)
    assert story.clauses() == clauses and bool(story.clauses(1)) == bool(clauses)


def test_one_dead_chute_does_not_strand_a_parcel_that_has_another():
    def given_up(*ejects):
        return Sorting(Down(A, "crash", t=2)).on_belt(ejects=ejects).given_up("eject_down", 400).clauses(1)

    assert (given_up(A), given_up(A, B)) == (set(), {"fetchable"})


def test_only_a_blocked_head_is_diverted_early_and_only_after_its_wait():
    def diverted(t, task="a", ejects=(A,), belt="fifo"):
        story = Sorting(*full(A, 5), belt=belt).on_belt("a", 1, ejects).on_belt("b", 2, ejects)
        return story.given_up("chute_full", t, task).clauses()

    assert not diverted(21)
    for hasty in (diverted(15), diverted(21, "b"), diverted(21, ejects=(A, B)), diverted(21, belt="any")):
        assert hasty == {"given up"}


def test_a_redirect_to_another_full_chute_does_not_end_a_heads_wait():
    def diverted(*closed):
        redirect = Redirect("a", A, t=15), Redirected("a", A, 200, t=15.1)
        story = Sorting(*closed, *redirect, belt="fifo").on_belt("a", 1, (B,))
        return story.given_up("chute_full", 21).clauses()

    assert not diverted(*full(B, 5), *full(A, 14))
    assert diverted(*full(B, 12), *full(A, 14)) == diverted(*full(B, 5), *full(A, 17)) == {"given up"}
    assert diverted(*full(A, 5)) == diverted(*full(B, 5)) == {"given up"}


def test_a_silent_controller_makes_a_parcel_the_head_only_if_those_before_it_have_been_given_up():
    def second(silent_until=40):
        silence = Fault(0, "controller_down", [INDUCT], t=10), FaultEnd(0, t=silent_until)
        story = Sorting(*full(A, 5), *silence, belt="fifo").on_belt("a", 1, (A,)).on_belt("b", 2, (A,))
        return story.given_up("chute_full", 30, "b")

    diverted = Divert("a", INDUCT, t=41)
    assert not second().given_up("chute_full", 21).add(diverted).clauses()
    for hasty in (
        second(silent_until=20).given_up("chute_full", 21).add(diverted),
        second().given_up("chute_full", 41).add(diverted),
        second().loaded(t=45),
        second(),
    ):
        assert "given up" in hasty.clauses()


@pytest.mark.parametrize(("t", "clauses"), [(21, {"fetchable"}), (60, {"fetchable"}), (66, set())])
def test_a_head_is_eject_down_only_after_a_minute_of_silence(t, clauses):
    story = Sorting(Down(A, "pause", t=5), belt="fifo").on_belt(ejects=(A,))
    assert story.given_up("eject_down", t).clauses(1) == clauses


@pytest.mark.parametrize("belt", ["any", "fifo"])
def test_a_full_chute_is_not_called_dead_nor_a_dead_one_full(belt):
    def allowed(*events):
        def story():
            return Sorting(*events, belt=belt).on_belt(ejects=(A,))

        return {why for why in ("chute_full", "eject_down") if not story().given_up(why, 700).clauses(1)}

    assert allowed(*full(A, 5)) == {"chute_full"}
    assert allowed(*full(A, 5, 6), Down(A, "crash", t=50)) == {"eject_down"}
    assert allowed(*full(A, 5, 60), Down(A, "crash", t=50)) == {"chute_full", "eject_down"}


@pytest.mark.parametrize(("until", "clauses"), [(2000, set()), (12, {"hasty"})])
def test_a_low_battery_excuses_a_rejection_only_if_the_chute_was_closed_then(until, clauses):
    story = carried(*full(A, 10, until), *full(B, 10, until), Drop("a", 0, None, charge=0.01, t=200))
    battery = {"battery": {"idle_share": 0.1, "plug_s": 10, "run_s": 5400}}
    story = story.without(Setup).add(Setup("sorting", 1, "auction", "sim", 3, [ROW], scenario=battery, t=0))
    assert story.given_up("carrier_lost", 500).clauses(1) == clauses


def test_waiting_for_a_full_chute_is_no_lost_carrier():
    story = carried(*full(A, 10), *full(B, 10)).given_up("carrier_lost", 500)
    assert (story.clauses(), story.clauses(1)) == ({"given up"}, {"hasty"})


def test_another_chutes_outage_holds_up_only_a_carrier_that_came_to_it():
    story = carried(Down(B, "pause", t=10), Up(B, t=400)).given_up("carrier_lost", 700)
    assert story.clauses(1) == {"hasty"}
    assert not story.stands(B, 40, 350, loaded=True).clauses(1)


@pytest.mark.parametrize("chute", [A, B])
def test_a_carrier_that_waits_at_a_chute_behind_a_split_is_held_up(chute):
    story = carried(Apart([chute], True, t=10), Apart([chute], False, t=400)).given_up("carrier_lost", 700)
    assert not story.stands(chute, 40, 350, loaded=True).clauses(1)


def test_a_split_holds_up_no_carrier_that_never_came_to_the_chute_behind_it():
    story = carried(Apart([B], True, t=10), Apart([B], False, t=400)).given_up("carrier_lost", 700)
    assert story.clauses(1) == {"hasty"}


def test_a_chute_that_was_never_its_own_holds_up_no_carrier():
    story = carried(Down(C, "pause", t=10), Up(C, t=400)).stands(C, 450, 451, loaded=True)
    assert story.given_up("carrier_lost", 700).clauses(1) == {"hasty"}


def test_a_carrier_cannot_make_up_for_a_crash_in_the_act_at_a_chute_that_is_out_of_service():
    story = carried(Down(A, "crash", t=40), Up(A, t=50)).given_up("unconfirmed", 660)
    assert story.stands(A, 39, 42, loaded=True).clauses(1) == {"unconfirmed"}
    assert not story.add(*full(A, 45)).clauses(1)
    assert story.without(Positions).clauses(1) == {"unconfirmed"}


def test_figures_go_by_chute_and_by_requirement():
    story = carried(*full(A, 10, 40), Drain(C, True, t=900)).unloaded(B)
    evidence = Evidence(story.on_belt("big", 1, requires=OVERSIZE).loaded("big", 10, robot=2).history())
    found = figures(evidence, parcel_metrics(evidence))
    uses = ChuteUse(0, 0, 1, 30, 0), ChuteUse(1, 0, 0, 0, 0), ChuteUse(0, 0, 0, 0, 100)
    assert found.chutes == dict(zip(("eject-0", "eject-1", "eject-2"), uses, strict=True))
    waits = found.service.belt_wait_by_requirement_s
    assert {needs: spread.p99 for needs, spread in waits.items()} == {"none": 4, "oversize": 9}
