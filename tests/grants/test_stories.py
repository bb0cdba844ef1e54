"""What the random runs don't judge: who goes first, dead holders, and the bounds of the tables."""

from random import Random

from msgspec.structs import replace

from skerry.grants.holder import MOST_PASSAGES, Holder
from skerry.grants.messages import ALONE, Ask, Done, Grant, Report, ThisPlan, Wait
from skerry.grants.owner import KEEPS_ITS_PLACE_S, MOST_AT_A_CROSSING, PASSES_WITHIN_S, Duties, Owner

PLAN, STATION, CELL, EAST, SOUTH = b"plan", 100, 7, 2, 3
ROBOTS = frozenset(range(20))
TERMS = Duties(PLAN, frozenset([CELL]))


def started(robot, seed=0, plan=PLAN):
    holder = Holder(robot, plan, Random(f"{robot}/{seed}"))
    holder.on_progress(holder.order_id, 0)
    holder.on_this_plan(ThisPlan(holder.take_report().which_plan, plan))
    return holder


def called(robots=ROBOTS):
    owner = Owner(STATION, TERMS, ROBOTS, ROBOTS, Random(0))
    for holder in map(started, robots):
        holder.on_call(owner.roll_call.call)
        owner.on_report(holder.take_report(), 0.0)
    return owner


def ask(owner, robot, way, now=0.0, plan=PLAN):
    return granted(owner.on_report(Report(robot, plan, (Ask(1, CELL, way),)), now))


def done(owner, robot, now=0.0):
    return granted(owner.on_report(Report(robot, PLAN, dones=(Done(1, CELL),)), now))


def granted(answers):
    return [robot for robot, answer in answers if isinstance(answer, Grant)]


def test_robots_follow_each_other_until_one_waits_to_come_by_another_way():
    owner = called()
    assert [ask(owner, robot, way) for robot, way in enumerate((EAST, EAST, SOUTH, EAST))] == [
        [0],
        [1],
        [],
        [],
    ]
    assert [done(owner, robot) for robot in (1, 0, 2)] == [[], [2], [3]]


def test_a_dead_holder_costs_only_the_other_ways_their_speed_until_it_restarts():
    owner = called()
    assert (ask(owner, 0, EAST), ask(owner, 1, SOUTH, 3600.0)) == ([0], [])
    later = 3600.0 + KEEPS_ITS_PLACE_S
    assert (ask(owner, 2, EAST, later), done(owner, 2, later)) == ([2], [])
    holder = Holder(0, PLAN, Random(1))
    holder.on_progress(started(0).order_id, 0)  # about an order from before the restart
    holder.on_grant(*owner.open_grants())
    assert holder.take_report().dones == (), "its vehicle may still have the order"
    holder.on_progress(holder.order_id, 0)
    holder.on_grant(*owner.open_grants())
    owner.on_report(holder.take_report(), later)
    assert ask(owner, 1, SOUTH, later) == [1]


def test_a_persons_word_frees_the_crossing_of_a_holder_that_never_returns():
    owner = called()
    ask(owner, 0, EAST)
    owner.on_plan(replace(TERMS, plan=b"removed"))
    assert ask(owner, 1, SOUTH, plan=b"removed") == []
    owner.on_plan(replace(TERMS, plan=b"off", switched_off={0}))
    assert (ask(owner, 0, EAST, plan=b"off"), ask(owner, 1, SOUTH, plan=b"off")) == ([], [1])


def test_an_owner_names_the_robot_that_it_waits_for_and_grants_nothing_meanwhile():
    owner = called(ROBOTS - {5})
    assert owner.roll_call.missing == {5} and ask(owner, 0, EAST, 3600.0) == []


def test_a_robot_is_told_to_wait_only_for_a_holder_that_may_be_passing():
    owner, asking = called(), Report(1, PLAN, (Ask(4, CELL, SOUTH),))
    ask(owner, 0, EAST)
    assert [owner.on_report(asking, now) for now in (1.0, PASSES_WITHIN_S)] == [[(1, Wait(4))], []]


def test_a_robot_is_granted_only_once_it_is_on_the_roll_and_holds_nobody_up_until_then():
    owner = Owner(STATION, TERMS, (), roll := {1}, Random(0))
    assert (ask(owner, 0, EAST), ask(owner, 1, SOUTH), done(owner, 1)) == ([], [1], [])
    roll.add(0)
    assert owner.review(0.1) == [Grant(0, 1, CELL)]


def test_an_owner_ignores_a_request_under_another_plan_and_a_robot_a_call():
    owner, holder = Owner(STATION, TERMS, ROBOTS, ROBOTS, Random(0)), started(0, plan=b"other")
    holder.on_call(owner.roll_call.call)
    assert (holder.take_report().presents, ask(called(), 0, EAST, plan=b"other")) == ((), [])


def test_a_robot_that_never_stops_answers_once_its_older_passages_are_over():
    holder, owner = started(0), Owner(STATION, TERMS, ROBOTS, ROBOTS, Random(0))
    assert holder.order(holder.take_main_axis(), 1)
    holder.on_call(owner.roll_call.call)
    assert holder.order(holder.take_main_axis(), 2) and not holder.take_report().presents
    holder.on_progress(holder.order_id, 1)
    assert holder.take_report().presents
    holder.on_call(owner.roll_call.call)
    assert holder.take_report().presents, "an answer that was lost waits for no later passage"


def test_a_grant_that_comes_after_the_choice_to_creep_is_given_back():
    holder = started(0)
    number = holder.ask(CELL, EAST)
    assert not holder.order(number, 1)
    holder.take_report()
    holder.on_grant(Grant(0, number, CELL))
    assert not holder.is_granted(number) and holder.take_report().dones == (Done(number, CELL),)


def test_a_full_table_makes_a_vehicle_creep():
    holder, owner = started(0), called()
    assert sum(holder.ask(cell, EAST) is not None for cell in range(50)) == 4
    assert sum(holder.take_main_axis() is not None for _ in range(50)) == MOST_PASSAGES - 4
    assert sum(len(ask(owner, robot, EAST)) for robot in sorted(ROBOTS)) == MOST_AT_A_CROSSING
    assert sum(len(done(owner, robot)) for robot in sorted(ROBOTS)) == MOST_AT_A_CROSSING


def test_a_robot_that_asks_to_be_alone_shares_its_crossing_with_none():
    owner = called()
    assert [ask(owner, robot, way) for robot, way in enumerate((ALONE, ALONE, EAST))] == [[0], [], []]
    assert (done(owner, 0), done(owner, 1)) == ([1], [2])


def test_a_passage_that_goes_on_ends_only_once_it_is_withdrawn_and_its_last_cell_is_reached():
    holder = started(0)
    number = holder.ask(CELL, ALONE)
    holder.on_grant(Grant(0, number, CELL))
    assert holder.order(number, 1, goes_on=True)
    holder.on_progress(holder.order_id, 1)
    assert holder.order(number, 2, goes_on=True)
    holder.withdraw(number)
    assert not holder.is_granted(number) and holder.take_report().dones == ()
    holder.on_progress(holder.order_id, 2)
    assert holder.take_report().dones == (Done(number, CELL),)
