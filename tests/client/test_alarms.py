"""One fault makes one alarm, which says what to do. A second fault makes a second."""

from collections import Counter

import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import to_builtins

from skerry.cli.site_status import hub_in_words
from skerry.client import Eject, HubStatus, Place, Problem, Robot, StandStop, Station
from skerry.client.alarms import remedy_for
from skerry.client.causes import alarms_of
from skerry.client.site_problems import Trouble, problems_of
from skerry.model.telemetry import Activity
from skerry.model.vehicle_faults import VehicleFault

NAMES = [f"induct-{number}" for number in range(6)]
REFUSED = "[Errno 111] Connection refused"
ESTOPPED, FLAT = {"activity": Activity.ESTOPPED}, {"activity": Activity.FLAT}
BLOCKED = {"activity": Activity.BLOCKED, "fault": VehicleFault.BLOCKED}
SILENT = {"silent": True, "age_s": 70}


def station(number, lagging=(), awaits=(), **more):
    def names(numbers):
        return ", ".join(NAMES[one] for one in numbers)

    obstacle = f"too few replicas of the ledger have answered in time: waiting for {names(awaits)}"
    detail = [obstacle] * bool(awaits) + [f"replicas that are not in step: {names(lagging)}"] * bool(lagging)
    mirrors = tuple(name for name in NAMES if name != NAMES[number])
    usual = {"phase": "serving", "ready": not awaits, "queue": 16, "detail": "; ".join(detail)}
    return Station(name=NAMES[number], mirrors=mirrors, mirrors_in_step=5 - len(lagging), **usual | more)


def dead(number, why="timed out"):
    return Station(name=NAMES[number], phase="down", detail=f"no answer from {NAMES[number]}: {why}")


def robot(number, **more):
    usual = {"silent": False, "drained": False, "age_s": 1, "place": Place(number, 0)}
    return Robot(name=f"robot-{number}", **usual | {"activity": Activity.IDLE} | more)


def chute(number, **more):
    usual = {"silent": False, "closed": False, "watched": True, "age_s": 1}
    return Eject(name=f"eject-{number}", **usual | more)


def status(stations=(), robots=(), ejects=(), zones=""):
    problems = problems_of(stations, robots, ejects)
    found = alarms_of(problems, stations, robots, ejects, dict(zip(NAMES, zones, strict=False)))
    return HubStatus(list(stations), list(robots), list(ejects), problems, alarms=found)


def alarms(*site, **more):
    """Each one's node or else its text, and how many problems follow from it."""
    return [(one.node or one.text, len(one.effects)) for one in status(*site, **more).alarms]


def printed(*site):
    return hub_in_words(to_builtins(status(*site))).partition("What is wrong:\n")[2].splitlines()


def test_a_dead_station_is_one_alarm_in_plain_words():
    assert printed([dead(0, REFUSED), *(station(number, lagging=[0]) for number in range(1, 6))]) == [
        "  induct-0 is down: connection refused",
        "    To do: Its computer answers, but the station doesn't run. Start it, and read its log.",
        *(f"    - induct-{number} has only 4 of its 5 mirrors in step" for number in (1, 2, 3)),
        "    - and so on for induct-4, induct-5",
    ]


def test_it_explains_neither_another_lagging_mirror_nor_a_failing_disk():
    failing = station(2, ready=False, detail="its disk fails; replicas that are not in step: induct-0")
    stations = [dead(0), station(1, lagging=[0, 3]), failing, station(3, lagging=[0])]
    assert alarms(stations) == [("induct-0", 1), ("induct-2", 0), ("induct-1", 0)]


def test_a_station_that_waits_only_for_the_dead_goes_beneath_them():
    assert alarms([dead(0), station(1, awaits=[0])]) == [("induct-0", 1)]
    assert printed([dead(0), station(1, awaits=[0], lagging=[0])])[-1].endswith("waiting for induct-0")
    assert len(alarms([dead(0), station(1, awaits=[0, 2]), station(2)])) == 2
    assert alarms(
        [station(0, awaits=[], ready=False, detail="waiting for eject-0")], [], [chute(0, **SILENT)]
    ) == [("eject-0", 1)]


def test_a_station_that_is_cut_from_the_others_is_the_cause_of_their_lag():
    (alarm,) = status([station(0, awaits=[1, 2]), station(1, lagging=[0]), station(2, lagging=[0])]).alarms
    assert (alarm.node, len(alarm.effects)) == ("induct-0", 2) and "its own cable" in alarm.remedy


def test_a_wire_that_is_cut_in_halves_is_one_alarm():
    halves = [station(number, awaits=[3, 4, 5] if number < 3 else [0, 1, 2]) for number in range(6)]
    assert alarms(halves) == [("6 stations answer this computer, but wait for each other", 0)]


def test_two_dead_stations_are_two_alarms_unless_they_are_a_whole_zone():
    stations = [dead(0), dead(1), *(station(number, lagging=[0, 1]) for number in range(2, 6))]
    assert alarms(stations, zones="abcabc") == [("induct-0", 4), ("induct-1", 0)]
    assert alarms(stations, zones="aabbcc") == [("No station in zone a can be reached", 4)]


def test_a_cut_switch_takes_in_neither_a_crashed_station_nor_a_chute_that_was_silent_before():
    stations = [dead(0), dead(1), dead(2), dead(3, REFUSED), station(4, awaits=[0, 1, 2])]
    chutes = [chute(number, silent=True, age_s=age_s) for number, age_s in enumerate([61, 55, 64, 900])]
    assert alarms(stations, [], chutes) == [
        ("3 stations can't be reached, and 3 eject stations fell silent together", 1),
        ("induct-3", 0),
        ("eject-3", 0),
    ]


def test_a_stopped_stand_explains_its_own_full_belt_only():
    stations = [station(0, stand_stop=StandStop(stop=1), waiting=16, unfetched=16), station(1, waiting=16)]
    assert alarms(stations) == [("induct-0", 2), ("induct-1", 0)]


def test_a_stuck_chute_explains_the_belts_that_it_blocks_unless_another_may_block_them():
    stations = [station(0, blocked=16, waiting=16), station(1, blocked=2, held_up=1)]
    stuck = chute(0, full=True, fault="its driver is stuck")
    assert alarms(stations, [], [stuck, chute(1)]) == [("eject-0", 5)]
    assert alarms(stations, [], [stuck, chute(1, drained=True)])[0] == ("eject-0", 1)


def test_an_alarm_is_as_severe_as_the_worst_that_it_holds():
    for waiting, severe in ((15, False), (16, True)):
        (alarm,) = status([station(0, blocked=15, waiting=waiting)], [], [chute(0, full=True)]).alarms
        assert alarm.is_severe == severe


def test_a_flat_carrier_explains_the_robots_behind_it_and_one_overdue_parcel():
    robots = [robot(0, loaded=True, **FLAT), robot(1, held_up=True)]
    assert alarms([station(0, overdue=1)], robots) == [("robot-0", 2)]
    assert alarms([station(0, overdue=2)], robots) == [("robot-0", 1), ("induct-0", 0)]


@pytest.mark.parametrize("fault", [ESTOPPED, SILENT, {"fault": VehicleFault.BROKER}, BLOCKED])
def test_a_stopped_fleet_is_one_alarm_and_a_flat_robot_in_it_is_another(fault):
    robots = [robot(0, **FLAT), *(robot(number, loaded=True, **fault) for number in range(1, 600))]
    stations = [station(0, overdue=3, unfetched=16, waiting=16), station(1, overdue=1)]
    (fleet, effects), flat = alarms(stations, robots)
    assert fleet.startswith("599 ") and effects == 4 and flat == ("robot-0", 0)


@pytest.mark.parametrize("fault", [ESTOPPED, SILENT, FLAT, {"fault": VehicleFault.FATAL_ERROR}, BLOCKED])
def test_a_few_robots_far_apart_have_an_alarm_each(fault):
    robots = [robot(number, **fault if number % 10 == 0 else {}) for number in range(30)]
    assert [node for node, _ in alarms([], robots)] == ["robot-0", "robot-10", "robot-20"]


def test_a_vehicle_that_ignores_theta_is_named_though_its_robot_has_halted_it():
    """Its robot halts it, which reads as an emergency stop. Nobody could release that."""
    stiff = {"fault": VehicleFault.IGNORES_TURNS}
    problems = problems_of([], [robot(0, **stiff), robot(9, **stiff, **ESTOPPED)], [])
    assert {one.node: one.kind for one in problems} == {
        "robot-0": Trouble.VEHICLE_FAULT,
        "robot-9": Trouble.VEHICLE_FAULT,
    }


def test_a_long_list_is_cut_short_but_not_of_what_lies_beneath_an_alarm():
    robots = [robot(number, loaded=number == 29, **FLAT) for number in range(30)] + [robot(30)]
    lines = printed([station(0, overdue=1)], robots)
    assert "    - induct-0 has 1 overdue parcel" in lines
    assert lines[-1] == "  and 19 more of the kind robot_flat; --json lists them all"


@pytest.mark.parametrize("kind", Trouble)
def test_every_kind_says_what_to_do(kind):
    assert remedy_for(Problem(kind, "induct-0", "")).endswith(".")


def some(*choices):
    return st.lists(st.sampled_from(choices), max_size=3).map(
        lambda all: {k: v for one in all for k, v in one.items()}
    )


OTHERS = st.lists(st.integers(0, 5), max_size=3, unique=True)
OF_A_BELT = some(
    {"waiting": 16}, {"blocked": 9}, {"overdue": 1}, {"unfetched": 1}, {"held_up": 1}, {"fault": "x"}
)
OF_A_ROBOT = some(
    ESTOPPED,
    FLAT,
    SILENT,
    BLOCKED,
    {"fault": VehicleFault.TLS},
    {"loaded": True},
    {"held_up": True},
    {"drained": True},
)
OF_A_CHUTE = some(
    SILENT, {"full": True}, {"fault": "x"}, {"pending": True}, {"drained": True}, {"age_s": None}
)


@given(
    st.lists(st.none() | st.tuples(OTHERS, OTHERS, OF_A_BELT), max_size=6),
    st.lists(OF_A_ROBOT, max_size=6),
    st.lists(OF_A_CHUTE, max_size=4),
    st.text("ab", max_size=6),
)
def test_every_problem_is_in_exactly_one_alarm(belts, robots, chutes, zones):
    stations = [station(n, one[0], one[1], **one[2]) if one else dead(n) for n, one in enumerate(belts)]
    robots = [robot(number, **more) for number, more in enumerate(robots)]
    hub = status(stations, robots, [chute(number, **more) for number, more in enumerate(chutes)], zones)
    assert Counter(one for alarm in hub.alarms for one in alarm.problems) == Counter(hub.problems)
