"""Drained robots on whole sites: where they park, and how they hear that they are wanted again."""

import pytest

from skerry.model.ports import Docking
from skerry.model.tasks import StatusCode
from skerry.robot.parking import UNCALLED_S
from skerry_testbed.report import record_of
from tests.sim.sim_site import HOME, SimSite
from tests.world.floors import fleet_setup_of

WIDTH = 40
ROWS = [
    "." * WIDTH,
    ".....E.....E".ljust(WIDTH, "."),
    *["." * WIDTH] * 6,
    ".....S.....S".ljust(WIDTH, "."),
    "." * WIDTH,
    "." * WIDTH,
    ".P" * (WIDTH // 2),
]
BODIES = {"ideal": "", "berths": "stations.swap_s = 1", "solid": "[traffic]"}


def spaces(*xs):
    return tuple((len(ROWS) - 1) * WIDTH + x for x in xs)


WORKSHOP, HALFWAY, FAR = (
    spaces(13, 15),
    spaces(19, 27),
    spaces(35),
)  # a station's radio doesn't reach the last


def site_of(toml="", robots=2):
    fleet_setup = fleet_setup_of(ROWS, toml, [(2 + 2 * robot, 5) for robot in range(robots)])
    fleet_setup.floor.areas = {"workshop": WORKSHOP, "halfway": HALFWAY, "far": FAR}
    fleet_setup.floor.area_at = {
        cell: name for name, cells in fleet_setup.floor.areas.items() for cell in cells
    }
    site = SimSite(fleet_setup)
    site.run(5)
    return site


def drain(site, robot, to=(), on=True):
    answers = []
    site.simulation.hosts[HOME].call(
        lambda node, now: node.requests.drain_robot(robot, on, now, answers.append, spaces=to)
    )
    assert site.run(5, lambda: answers, step_s=0.01)
    return answers[0].code


def cell_of(site, robot):
    return site.physics.state(robot, site.now).cell


def stays(site, robot, cells, for_s):
    assert site.run(
        120, lambda: cell_of(site, robot) in cells and site.physics.state(robot, site.now).goal is None
    )
    return not site.run(for_s, lambda: cell_of(site, robot) not in cells)


@pytest.mark.parametrize("body", BODIES)
def test_a_drained_robot_is_at_a_station_only_for_the_moments_in_which_it_asks(body):
    site, docked = site_of(BODIES[body], robots=1), []
    drain(site, 0)
    site.run(30)
    site.run(
        120, lambda: docked.append(any(site.physics.docked(0, at, site.now) for at in (HOME, HOME + 1))), 0.25
    )
    assert 0 < sum(docked) < len(docked) / 10


@pytest.mark.parametrize("body", BODIES)
def test_robots_stay_on_spaces_of_their_own_through_a_restart_and_come_back_when_called(body):
    site = site_of(BODIES[body], robots=3)
    assert [drain(site, robot, WORKSHOP) for robot in (0, 1, 0, 2)] == [
        *[StatusCode.OK] * 3,
        StatusCode.CONFLICT,
    ]
    assert stays(site, 1, WORKSHOP[1:], 10) and stays(site, 0, WORKSHOP[:1], 10)
    site.crash(0, for_s=5)
    assert stays(site, 0, WORKSHOP[:1], 1.5 * UNCALLED_S)
    assert site.simulation.hosts[HOME].node.drained_robots() == [0, 1]

    drain(site, 2, HALFWAY)
    drain(site, 0, on=False)
    assert site.run(3, lambda: not site.simulation.hosts[0].node.drained)
    site.save("p")
    assert site.run(60, lambda: list(site.physics.carriers()) == [0])
    assert cell_of(site, 1) == WORKSHOP[1]


def test_a_parked_robot_can_be_sent_to_another_area():
    site = site_of(robots=1)
    drain(site, 0, WORKSHOP)
    assert stays(site, 0, WORKSHOP, 60)
    drain(site, 0, HALFWAY)
    assert stays(site, 0, HALFWAY, 60)


def test_other_robots_pass_the_calls_on():
    site = site_of(robots=3)
    drain(site, 0, FAR), drain(site, 1, HALFWAY), drain(site, 2, HALFWAY)
    assert stays(site, 0, FAR, 1.5 * UNCALLED_S)
    drain(site, 0, on=False)
    assert site.run(45, lambda: not site.simulation.hosts[0].node.drained)


@pytest.mark.parametrize("is_deaf", [False, True])
def test_a_robot_that_no_call_reaches_goes_to_ask_now_and_then(is_deaf):
    """On its way it comes within a station's range, where a call may answer it as well as the dock."""
    site, calls = site_of(robots=1), []
    robot = site.simulation.hosts[0].node
    drain(site, 0, FAR)
    assert stays(site, 0, FAR, UNCALLED_S - 30)

    def hear(frame, now, hear=robot._calls.hear):
        if state := None if is_deaf else hear(frame, now):
            calls.append(cell_of(site, 0))
        return state

    robot._calls.hear = hear
    assert site.run(90, lambda: site.physics.docked(0, HOME + 1, site.now) or calls, 0.25)
    assert not set(calls) & set(FAR)
    assert stays(site, 0, FAR, 30)
    drain(site, 0, on=False)
    assert site.run(UNCALLED_S + 60, lambda: not site.simulation.hosts[0].node.drained)


def test_a_spare_robot_that_never_docks_hears_of_its_drain():
    site = site_of("[traffic]\nline = 1", robots=10)
    site.run(90)
    spare = next(robot for robot in range(10) if site.physics.docking(robot) is Docking.NONE)
    drain(site, spare, WORKSHOP)
    assert stays(site, spare, WORKSHOP, 30)


def test_solid_robots_keep_every_promise_while_some_go_to_the_workshop_and_back():
    site, guests = (
        site_of("duration_s = 300\ndrain_s = 300\n[[load]]\nper_hour = 400\n[traffic]", robots=6),
        set(),
    )
    for robots, on in (((0, 1), True), ((0, 1), False), ((2, 3), True)):
        assert [drain(site, robot, WORKSHOP * on, on) for robot in robots] == [StatusCode.OK] * 2
        site.run(110)
        guests.add(tuple(robot for robot in range(6) if cell_of(site, robot) in WORKSHOP))
    assert guests == {(0, 1), (), (2, 3)}
    site.run(100)
    record = record_of(site.simulation.writer.history())
    assert not record.judgement.violations and record.figures.flow.delivered == record.figures.flow.saved > 10


@pytest.mark.parametrize("carries", [False, True])
@pytest.mark.parametrize("body", BODIES)
def test_a_robot_whose_lift_is_broken_drives_to_its_area_and_stays_there_uncalled(body, carries):
    site = site_of(BODIES[body], robots=1)
    site.save("p")
    assert site.run(60, site.physics.carriers, step_s=0.25)
    robot = site.simulation.hosts[0].node
    assert site.run(60, lambda: not robot._state.handling and bool(robot._state.deck) == carries, step_s=0.25)
    robot._vehicle.end.jammed = True
    site.run(20)
    drain(site, 0, FAR)
    assert stays(site, 0, FAR, 1.5 * UNCALLED_S)


@pytest.mark.parametrize("drained_s", [2, 17, 45])
def test_by_radio_a_robot_that_is_put_back_is_being_loaded_within_three_seconds(drained_s):
    site = SimSite(fleet_setup_of(["E...E....S", ".........."], robots=[(0, 0)]))
    site.run(5)
    drain(site, 0)
    site.run(drained_s)
    site.save("p")
    assert not site.run(5, site.physics.carriers)
    drain(site, 0, on=False)
    assert site.run(3, lambda: site.physics.state(0, site.now).handling, step_s=0.1)
