"""One fault makes one alarm, which says what to do. A second fault makes a second."""

import httpx
import pytest

from skerry.client import Eject, Place, Robot, Station
from skerry.client.alarms import Trouble, problem
from skerry.client.replies import no_answer
from skerry.client.site_problems import problems_of
from skerry.model.telemetry import Activity
from skerry.model.vehicle_faults import VehicleFault

NAMES = [f"induct-{number}" for number in range(6)]


def station(number, behind=0, **more):
    mirrors = tuple(name for name in NAMES if name != NAMES[number])
    usual = {
        "phase": "serving",
        "ready": True,
        "queue": 16,
        "mirrors": mirrors,
        "mirrors_in_step": 5 - behind,
    }
    return Station(name=NAMES[number], **usual | more)


def dead(number):
    refused = no_answer(NAMES[number], httpx.ConnectError("[Errno 111] Connection refused"))
    return Station(name=NAMES[number], phase="down", detail=refused.detail)


def robot(number, **more):
    usual = {
        "silent": False,
        "drained": False,
        "age_s": 1,
        "place": Place(number, 0),
        "activity": Activity.IDLE,
    }
    return Robot(name=f"robot-{number}", **usual | more)


def chute(number, **more):
    return Eject(
        name=f"eject-{number}", **{"silent": False, "closed": False, "watched": True, "age_s": 1} | more
    )


def alarms(stations=(), robots=(), ejects=(), **more):
    return [(one.kind, one.node, len(one.also)) for one in problems_of(stations, robots, ejects, **more)]


def test_a_dead_station_makes_one_alarm_in_plain_words():
    (alarm,) = problems_of([dead(0), *(station(number, behind=1) for number in range(1, 6))], [], [])
    assert f"{alarm.node} {alarm.text}" == "induct-0 is down: nothing listens at its address"
    assert "restart it" in alarm.remedy and "`skerry evacuate induct-0`" in alarm.remedy
    assert alarm.also_in_words() == [
        "induct-1 has only 4 of its 5 mirrors in step. Likewise induct-2, induct-3, induct-4 and 1 more"
    ]


def test_it_explains_neither_a_second_lagging_mirror_nor_a_failing_disk():
    stations = [dead(0), station(1, behind=3), station(2, ready=False, detail="its disk fails")]
    assert [kind for kind, *_ in alarms(stations)] == ["station_down", "station_not_ready", "replica_behind"]


def test_stations_that_wait_for_a_dead_or_cut_off_one_are_part_of_its_alarm():
    waiting = [station(number, ready=False, waits_for=("induct-2",)) for number in (0, 1)]
    assert alarms([*waiting, dead(2)]) == [("station_down", "induct-2", 2)]
    cut_off = station(2, ready=False, waits_for=("induct-0", "induct-1"))
    assert alarms([*waiting, cut_off]) == [("station_not_ready", "induct-2", 2)]
    assert len(alarms([waiting[0], station(2, ready=False, waits_for=("induct-0",))])) == 2


def test_two_dead_stations_are_two_alarms_unless_they_are_a_whole_zone():
    stations = [dead(0), dead(1), *(station(number, behind=2) for number in range(2, 6))]
    assert [node for _, node, _ in alarms(stations, zones=dict(zip(NAMES, "abcabc", strict=True)))] == NAMES[
        :2
    ]
    (alarm,) = problems_of(stations, [], [], zones=dict(zip(NAMES, "aabbcc", strict=True)))
    assert "zone a" in alarm.remedy and all(map(alarm.concerns, NAMES))


def test_a_stuck_chute_explains_its_fullness_and_the_belts_that_it_blocks():
    stations = [station(0, blocked=16, waiting=16), station(1, blocked=2)]
    stuck = chute(0, full=True, fault="its driver is stuck")
    assert alarms(stations, ejects=[stuck, chute(1)]) == [("hardware_fault", "eject-0", 4)]
    assert len(alarms(stations, ejects=[stuck, chute(1, drained=True)])) == 2


def test_an_alarm_is_as_severe_as_the_worst_that_it_explains():
    severe = [
        problems_of([station(0, blocked=1, waiting=n)], [], [chute(0, full=True)])[0].is_severe
        for n in (1, 16)
    ]
    assert severe == [False, True]


def test_a_flat_carrier_explains_the_jam_behind_it_and_its_overdue_parcel():
    robots = [robot(0, activity=Activity.FLAT, loaded=True), robot(1, held_up=True)]
    assert alarms([station(0, overdue=1)], robots) == [("robot_flat", "robot-0", 2)]


@pytest.mark.parametrize("fault", [{"activity": Activity.ESTOPPED}, {"fault": VehicleFault.BROKER}])
def test_what_stops_a_whole_fleet_is_one_alarm(fault):
    robots = [robot(number, loaded=True, **fault) for number in range(600)]
    assert [more for *_, more in alarms([station(0, overdue=3), station(1, overdue=1)], robots)] == [601]


@pytest.mark.parametrize("kind", Trouble)
def test_every_kind_says_what_to_do(kind):
    assert problem(kind, "induct-0", "").remedy.endswith(".")
