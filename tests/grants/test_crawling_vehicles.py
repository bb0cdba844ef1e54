"""What becomes of parcels while vehicles with scanners crawl."""

from msgspec import UNSET

from skerry.model.tasks import State
from skerry_testbed.history import events
from tests.grants.test_sites import publish, with_settings
from tests.sim.sim_site import HOME, SimSite
from tests.world.floors import fleet_setup_of

TOML = "fleet.accel_m_s2 = 2\nfleet.turn_s = 0.5\nradio.eject_radios = true\n[traffic]\n[scanner]"


def hall(length):
    rows = ["." * length] * 8
    rows[1], rows[6] = "..E".ljust(length, "."), "S..".rjust(length, ".")
    site = SimSite(fleet_setup_of(rows, TOML, [(4, 3)]))
    site.setup = site.simulation.fleet_setup
    site.run(8)
    return site, site.simulation.fleet.site.plan


def has_loaded(site):
    return bool(site.simulation.writer.history().of(events.Handover))


def test_a_robot_that_is_started_while_marked_as_switched_off_takes_no_parcel_until_that_is_undone():
    site, first = hall(30)
    site.crash(0, for_s=5)
    marked = publish(site, first, with_settings(first, switched_off=("robot-0",)))
    site.run(10)
    site.save("parcel")
    site.run(90)
    assert not has_loaded(site)
    publish(site, marked, with_settings(marked, switched_off=UNSET))
    assert site.run(90, lambda: site.has_ended("parcel"), step_s=5) and has_loaded(site)


def test_a_parcel_with_a_long_way_is_delivered_during_a_crawl():
    site, first = hall(120)
    publish(site, first, crawls=True)
    site.save("parcel")
    assert site.run(900, lambda: site.has_ended("parcel"), step_s=20) and has_loaded(site)
    status = site.ask(HOME, "read", HOME, "parcel").status
    assert status.state is State.DELIVERED


def test_a_dead_carriers_task_still_ends_in_a_crawl_that_lasts():
    site, first = hall(30)
    publish(site, first, crawls=True)
    site.save("parcel")
    assert site.run(90, lambda: has_loaded(site))
    site.run(10)
    site.crash(0)
    assert site.run(2400, lambda: site.has_ended("parcel"), step_s=100)
