from hypothesis import given
from hypothesis import strategies as st

from skerry.model.telemetry import TICK_S, TICKS, Activity, RobotReport, Sighting, latest, unpack_report
from skerry.model.vehicle_faults import VehicleFault


def seen(made_s: float, delay_s: float = 0.0, incarnation: int = 1, origin: int = TICKS - 70) -> Sighting:
    """A report whose cell says when it was truly made. The robot's clock wraps after 7 s."""
    stamp = (origin + int(made_s / TICK_S)) % TICKS
    return Sighting(
        RobotReport(7, stamp, incarnation, None, int(made_s), False, Activity.IDLE), made_s + delay_s
    )


def test_a_report_is_ten_bytes_that_begin_with_the_robot() -> None:
    for activity in set(Activity) - {Activity.BLOCKED, Activity.PAUSED}:  # a report gives those by its fault
        for charge in (None, 0.0, 0.735, 1.0):
            report = RobotReport(0x1234, 65535, 255, charge, 18_000_000, True, activity)
            packed = report.pack()
            assert (len(packed), packed[:2], unpack_report(packed)) == (10, b"\x12\x34", report)


def test_a_vehicles_fault_takes_one_byte_more() -> None:
    for fault in VehicleFault:
        for placed in (True, False):
            report = RobotReport(7, 1, 2, None, 3, False, Activity.IDLE, fault=fault, placed=placed)
            assert (len(report.pack()), unpack_report(report.pack())) == (11, report)
        assert fault.in_words


def test_a_later_releases_level_takes_the_twelfth_byte() -> None:
    for fault in (None, VehicleFault.BLOCKED):
        report = RobotReport(7, 1, 2, None, 3, False, Activity.IDLE, fault=fault, highest_level=2)
        assert (len(report.pack()), unpack_report(report.pack())) == (12, report)


def test_orders_and_a_wait_take_bytes_only_while_there_are_any() -> None:
    plain = RobotReport(7, 1, 2, None, 3, False, Activity.IDLE)
    for report, size in ((plain._replace(orders=0x0102), 14), (plain._replace(waits_at=0), 18)):
        assert (len(report.pack()), unpack_report(report.pack())) == (size, report)


@given(st.binary(max_size=19))
def test_any_bytes_are_a_robot_s_report_or_none(packed: bytes) -> None:
    report = unpack_report(packed)
    assert report is None or (report.robot < 0x8000 and 0 <= (report.charge or 0) <= 1)


def test_a_report_that_arrives_late_does_not_make_a_dead_robot_look_alive() -> None:
    prompt, late = seen(5), seen(10, delay_s=40)
    for both in (latest(prompt, late), latest(late, prompt)):
        assert both.report == late.report
        assert 10 <= both.made_by < 10.2


def test_an_old_report_that_arrives_last_does_not_move_the_robot_back() -> None:
    assert latest(seen(20), seen(5, delay_s=30)) == seen(20)


def test_a_restarted_robot_is_believed_at_once() -> None:
    restarted = seen(30, incarnation=2, origin=TICKS - 500)
    assert latest(seen(5), restarted) == restarted
    same_byte = seen(30, origin=40_000)
    assert latest(seen(5), same_byte) == same_byte


def test_a_sighting_from_hours_ago_never_hides_a_new_one() -> None:
    for hours in range(1, 50):
        assert latest(seen(5), seen(3600 * hours)).report == seen(3600 * hours).report


def test_a_slow_clock_does_not_age_a_robot_that_keeps_reporting() -> None:
    known = seen(0)
    for number in range(1, 20_000):
        known = latest(known, seen(5 * number * 0.999)._replace(made_by=5 * number))
    assert known.made_by > 5 * number - 1


@given(st.lists(st.tuples(st.floats(0, 300), st.floats(0, 300)), min_size=1))
def test_a_sighting_is_never_dated_before_it_was_made(times: list[tuple[float, float]]) -> None:
    known = seen(*times[0])
    for made_s, delay_s in times:
        known = latest(known, seen(made_s, delay_s))
    assert known.made_by >= max(made_s for made_s, _ in times) - TICK_S
