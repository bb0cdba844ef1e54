"""A change forgets nothing: nodes adopt a plan while they run. These stories are on virtual time."""

import pytest
from msgspec.structs import replace

from skerry.model.node_names import id_of, name_of
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.model.telemetry import SILENT_AFTER_S
from skerry_testbed.history import events
from skerry_testbed.sim.fleet import ConfigOverrides
from skerry_testbed.world.scenario import FaultSpec
from tests.site_plan.test_on_virtual_time import EJECT, HOME, OTHER_EJECT, Site

LATE_S = 5  # the eject monitor asks every 4 s


def history(site, kind):
    return site.simulation.writer.history().of(kind)


def generations(site):
    return [
        site.simulation.hosts[one].node._own.ledger.generation for one in site.simulation.fleet_setup.inducts
    ]


def silent_ejects(site):
    """As `skerry status` puts the induct stations' reports together."""
    silences = {}
    for induct in site.simulation.fleet_setup.inducts:
        if (host := site.simulation.hosts[induct]).node:
            now, telemetry = host.clock(), host.node.telemetry
            for eject, seen in telemetry.ejects.items():
                silence_s = telemetry.listening_s(now) if seen is None else now - seen.heard_at
                silences.setdefault(eject, []).append((seen is None, silence_s if seen else -silence_s))
    return {eject for eject, told in silences.items() if abs(min(told)[1]) > SILENT_AFTER_S}


def dead_chute_with_a_parcel():
    site = Site("EEE..S.S", config=ConfigOverrides())
    site.simulation.inject(FaultSpec(kind="crash"), [OTHER_EJECT])
    site.run(85)
    assert site.submit("P", OTHER_EJECT) is StatusCode.SAVED
    return site


def test_a_parcel_for_a_dead_chute_stays_held_and_is_given_up_on_time():
    ended_s = []
    for changes in (False, True):
        site = dead_chute_with_a_parcel()
        for second in range(400):
            if changes and second % 50 == 0:
                site.apply()
            site.run(1)
            assert silent_ejects(site) == {OTHER_EJECT} and not history(site, events.Handover)
            if history(site, events.Divert):
                break
        assert site.read("P").status.reason == "eject_down"
        ended_s.append(history(site, events.Divert)[0].t)
    assert ended_s[1] == pytest.approx(ended_s[0], abs=LATE_S)


def test_stations_that_have_restarted_name_a_dead_chute_again():
    site = dead_chute_with_a_parcel()
    site.simulation.inject(FaultSpec(kind="crash", for_s=1), list(site.simulation.fleet_setup.inducts))
    site.run(SILENT_AFTER_S + 5)
    assert silent_ejects(site) == {OTHER_EJECT}


def test_a_robots_patience_at_a_dead_chute_runs_on():
    rejected_s = []
    for changes in (False, True):
        site = Site("EEE" + "." * 20 + "S.S", config=ConfigOverrides())
        assert site.submit("P", EJECT) is StatusCode.SAVED
        site.simulation.inject(FaultSpec(kind="crash"), [EJECT])
        for _ in range(8):
            site.run(50)
            if changes:
                site.apply()
        assert site.deployment.plan_of(0).version >= len(site.plans) - 1
        (drop,) = history(site, events.Drop)
        rejected_s.append(drop.t)
    assert rejected_s[1] == pytest.approx(rejected_s[0], abs=LATE_S)


def test_an_added_chute_restarts_no_node_and_no_ledger_and_takes_parcels_at_once():
    site = Site("EEEEEE..S.S", "eject-1")
    site.run(30)
    before = generations(site)
    site.apply()
    assert site.submit("P", OTHER_EJECT) is StatusCode.SAVED
    site.run(60)
    assert site.read("P").status.state == "delivered"
    assert {down.node for down in history(site, events.Down)} == {OTHER_EJECT}  # until it was in the plan
    assert generations(site) == before


def test_a_site_with_two_dead_induct_stations_goes_on_saving_under_a_new_plan():
    """Four replicas of six can commit, but could not recover from a restart."""
    site = Site("EEEEEE..S")
    site.simulation.inject(FaultSpec(kind="crash"), [HOME + 4, HOME + 5])
    site.run(5)
    site.apply()
    assert site.submit("P", EJECT) is StatusCode.SAVED


def test_a_live_chute_whose_collectors_change_does_not_pass_for_silent():
    added = ["induct-8", "induct-9", "induct-10", "induct-11"]
    site = Site("E" * 12 + ".." + "S" * 14, *added, config=ConfigOverrides())
    site.run(SILENT_AFTER_S + 5)
    site.apply()
    for _ in range(2 * int(SILENT_AFTER_S)):
        site.run(1)
        assert not silent_ejects(site)
    assert site.simulation.hosts[id_of("induct-11")].node.telemetry.ejects


def test_a_carrier_that_is_removed_while_it_waits_for_its_unload_permit_leaves_no_doubt():
    """Found by the fuzzer. The eject station restarted for the plan, and so never noted the unused visit."""
    site = Site("EEE" + "." * 20 + "S.S", robots=2)
    assert site.submit("P", EJECT) is StatusCode.SAVED
    site.run(3.1)
    (handover,) = history(site, events.Handover)
    site.simulation.inject(FaultSpec(kind="crash", for_s=25), [HOME, HOME + 1])
    site.run(20)
    site.apply(name_of(handover.robot))
    site.run(200)
    assert site.read("P").status.reason == "carrier_lost"


def test_a_robot_finishes_its_lift_before_it_restarts_for_a_plan():
    """Bug 4248. The robot gets the plan, with another size of frames, as its pick begins."""
    site = Site("EEE..S.S")
    robot, testbed = site.simulation.hosts[0], site.deployment.site
    site.simulation.hosts[HOME].call(
        lambda station, now: station.requests.submit(TaskRequest("P", EJECT), now, lambda _: None)
    )
    while not robot.node._reported.handling:
        site.run(0.05)
    settings, before = testbed.draft.settings, robot.node
    testbed.draft = testbed.draft._replace(settings=replace(settings, radio=replace(settings.radio, mtu=900)))
    site.apply()
    site.run(2)
    assert robot.node is before
    site.run(3)
    assert robot.node not in (None, before)
