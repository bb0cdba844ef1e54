"""Bug 2710. A belt counts as blocked only after 40 s, and its parcels hold a robot each until then."""

from skerry_testbed.world.scenario import FaultSpec
from tests.known_issues import expect, known_issue
from tests.sim.sim_site import HOME
from tests.sim.test_a_fault_stays_where_it_is import loaded, two_belts


def wait_at_the_open_belt_s(is_blocked):
    site = two_belts([2, 4, 6, 8], apart=10)
    site.run(5)
    if is_blocked:
        site.simulation.inject(FaultSpec(kind="blocked", target="induct"), [HOME])
    for number in range(4):
        site.save(f"other-{number}")
    site.run(20)
    site.save("open", at=HOME + 1)
    return next(seconds for seconds in range(1, 120) if site.run(1, lambda: loaded(site, "open")))


@known_issue(2710, "a belt that has just been blocked holds every robot")
def test_a_blocked_belt_does_not_delay_the_parcels_of_another():
    usual_s, wait_s = wait_at_the_open_belt_s(False), wait_at_the_open_belt_s(True)
    expect(wait_s <= usual_s + 5, f"the parcel waited {wait_s} s, and not {usual_s} s")
