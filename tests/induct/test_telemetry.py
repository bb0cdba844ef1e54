"""What an induct station learns of robots and eject stations, for the console."""

from skerry.model.node_names import NodeId
from skerry.model.telemetry import SILENT_AFTER_S, Activity, RobotReport, unpack_report
from tests.induct.hall import EJECT, HOME, OTHER_EJECT, Hall


def eject_silence_s(hall: Hall, eject: NodeId) -> float:
    ages = [
        hall.now + hall._origins[induct] - sighting.heard_at
        for induct in hall.inducts
        if induct in hall.nodes and (sighting := hall.nodes[induct].telemetry.ejects.get(eject))
    ]
    return min(ages)


def reports(hall: Hall) -> list[RobotReport]:
    tables = [hall.nodes[induct].telemetry.robots for induct in hall.inducts]
    return [table[0].report for table in tables if 0 in table]


def test_a_robot_is_seen_at_both_docks_with_no_radio() -> None:
    hall = Hall()
    hall.run(2)
    (report,) = reports(hall)
    assert (report.cell, report.activity, report.loaded) == (hall.floor.cell_of(HOME), Activity.IDLE, False)
    hall.submit("p")
    hall.run(60, until=lambda: hall.delivered)
    hall.crash(0)
    hall.run(11)
    assert (hall.floor.cell_of(EJECT), True) in [(report.cell, report.loaded) for report in reports(hall)]


def test_a_robot_hands_its_strategy_a_report_while_it_drives_and_the_station_takes_it() -> None:
    hall = Hall(trip_m=200)
    hall.submit("p")
    hall.run(20)
    packed = hall.bidders[0].reported
    report = unpack_report(packed)
    assert report and (report.activity, report.loaded, report.charge) == (Activity.DRIVING, True, None)
    stranger, off_the_map = report._replace(robot=5), report._replace(cell=10**6, stamp=report.stamp ^ 1)
    hall.auctioneers[HOME].reports += [b"junk", packed, stranger.pack(), off_the_map.pack()]
    hall.run(1)
    hall.call(HOME)
    assert [sighting.report for sighting in hall.nodes[HOME].telemetry.robots.values()] == [report]


def test_an_idle_eject_station_is_heard_in_time_while_any_one_of_its_collectors_runs() -> None:
    hall = Hall(inducts=4)
    hall.crash(OTHER_EJECT, for_s=50)
    hall.run(100)
    hall.crash(OTHER_EJECT)
    for induct in hall.inducts[1:]:
        hall.crash(induct)
    for _ in range(100):
        hall.run(1)
        assert eject_silence_s(hall, EJECT) < SILENT_AFTER_S
    assert eject_silence_s(hall, OTHER_EJECT) >= 100
