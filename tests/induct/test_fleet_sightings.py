"""What an induct station learns of robots and eject stations, for the console."""

from skerry.model.node_names import NodeId
from skerry.model.telemetry import SILENT_AFTER_S, Activity, RobotReport, unpack_report
from tests.induct.fake_site import EJECT, HOME, OTHER_EJECT, FakeSite


def eject_silence_s(site: FakeSite, eject: NodeId) -> float:
    ages = [
        site.now + site._origins[induct] - sighting.heard_at
        for induct in site.inducts
        if induct in site.nodes and (sighting := site.nodes[induct].telemetry.ejects.get(eject))
    ]
    return min(ages)


def reports(site: FakeSite) -> list[RobotReport]:
    tables = [site.nodes[induct].telemetry.robots for induct in site.inducts]
    return [table[0].report for table in tables if 0 in table]


def test_a_robot_is_seen_at_both_docks_with_no_radio() -> None:
    site = FakeSite()
    site.run(2)
    (report,) = reports(site)
    assert (report.cell, report.activity, report.loaded) == (site.floor.cell_of(HOME), Activity.IDLE, False)
    site.submit("p")
    site.run(60, until=lambda: site.delivered)
    site.crash(0)
    site.run(11)
    assert (site.floor.cell_of(EJECT), True) in [(report.cell, report.loaded) for report in reports(site)]


def test_a_robot_hands_its_strategy_a_report_while_it_drives_and_the_station_takes_it() -> None:
    site = FakeSite(trip_m=200)
    site.submit("p")
    site.run(20)
    packed = site.bidders[0].reported
    report = unpack_report(packed)
    assert report and (report.activity, report.loaded, report.charge) == (Activity.DRIVING, True, None)
    stranger, off_the_map = report._replace(robot=5), report._replace(cell=10**6, stamp=report.stamp ^ 1)
    site.auctioneers[HOME].reports += [b"junk", packed, stranger.pack(), off_the_map.pack()]
    site.run(1)
    site.call(HOME)
    assert [sighting.report for sighting in site.nodes[HOME].telemetry.robots.values()] == [report]


def test_an_idle_eject_station_is_heard_in_time_while_any_one_of_its_collectors_runs() -> None:
    site = FakeSite(inducts=4)
    site.crash(OTHER_EJECT, for_s=50)
    site.run(100)
    site.crash(OTHER_EJECT)
    for induct in site.inducts[1:]:
        site.crash(induct)
    for _ in range(100):
        site.run(1)
        assert eject_silence_s(site, EJECT) < SILENT_AFTER_S
    assert eject_silence_s(site, OTHER_EJECT) >= 100
