"""A plan that changes the rights of vehicles with scanners crawls, until its roll call is complete."""

import pytest
from msgspec import UNSET
from msgspec.structs import asdict, replace

from skerry.admin.plan_review import NEVER_STARTED, objections_to_a_lasting_crawl, review
from skerry.admin.site_edits import write_draft
from skerry.admin.site_folder import SiteFolder
from skerry.api_schema import AwaitedRobot, Station
from skerry.auction import STRATEGY
from skerry.client.site_problems import Trouble, problems_of
from skerry.grants.terms import Terms
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, id_of
from skerry.site_plan import MemberStatus, NodeKeyring, describe, successor, transfer
from skerry.site_plan.rollout import Rollout
from skerry.site_plan.signed_plan import Layout
from skerry.site_plan.succession import draft_of, needs_restart, with_new_radio_key
from skerry_testbed.world.scenario_site import ScenarioSite
from tests.admin.test_capabilities import run
from tests.runtime.bench import MAP
from tests.sim.test_solid_robots import BODY, ROWS
from tests.world.floors import fleet_setup_of

INDUCT, EJECT = id_of("induct-0"), id_of("eject-0")
SETUP = fleet_setup_of(ROWS, f"fleet.robots = 3\n{BODY}radio.eject_radios = true\n[traffic]\n[scanner]")
SITE = ScenarioSite(SETUP, STRATEGY, b"secret")
FIRST = SITE.plan
DRAFT = draft_of(FIRST.plan)


def with_settings(draft=DRAFT, **changes):
    return draft._replace(settings=replace(draft.settings, **changes))


def with_a_shelf():
    free = SETUP.floor.free.copy()
    free[5, 11] = False
    return DRAFT._replace(layout=replace(DRAFT.layout, free=Layout.pack(free)))


NO_EJECT_RADIOS = with_settings(radio=replace(DRAFT.settings.radio, eject_radios=False))
CRAWLING = SITE.sign(successor(NO_EJECT_RADIOS, [FIRST.plan]))


def reviewed(draft, uncalled, plan=CRAWLING, callers_plan=CRAWLING):
    rollout = Rollout(plan)
    rollout.plans[callers_plan.digest] = callers_plan
    for station in plan.plan.existing(Kind.INDUCT, Kind.EJECT):
        stamp = transfer.stamp_of(callers_plan if station == INDUCT else plan, station, is_reply=True)
        if station == INDUCT:
            stamp = transfer.VoterStamp(**asdict(stamp), uncalled=uncalled)
        rollout.answer(transfer.encode(stamp), print)
    return review(draft, rollout, lambda *_: "", ())


def test_a_plan_crawls_if_it_changes_an_owner_the_floor_or_the_vehicles_and_only_then():
    equipment = DRAFT.settings.equipment
    faster = with_settings(equipment=replace(equipment, scanner=replace(equipment.scanner, top_m_s=3.0)))
    assert all(successor(draft, [FIRST.plan]).crawls for draft in (NO_EJECT_RADIOS, with_a_shelf(), faster))
    closed = DRAFT.nodes | {EJECT: replace(DRAFT.nodes[EJECT], status=MemberStatus.CLOSED)}
    harmless = (
        with_settings(handling_s=9.0),
        DRAFT._replace(nodes=closed),
        with_new_radio_key(FIRST.plan, [1]),
    )
    assert not any(successor(draft, [FIRST.plan]).crawls for draft in harmless) and not FIRST.plan.crawls


def test_a_plan_that_turns_traffic_control_on_crawls_unless_no_vehicle_can_have_run():
    def turned_on_after(**changes):
        equipment = replace(
            DRAFT.settings.equipment, traffic=UNSET, scanner=UNSET, real="vehicles", **changes
        )
        old = SITE.sign(successor(with_settings(equipment=equipment), [FIRST.plan]))
        assert not old.plan.crawls
        draft = with_settings(
            draft_of(old.plan), equipment=replace(DRAFT.settings.equipment, real="vehicles")
        )
        assert reviewed(draft, None, old, old).proposed.crawls
        return review(draft, Rollout(old), lambda *_: "", (), new_site=True)

    assert turned_on_after(steers_round=True).objections
    assert not (found := turned_on_after()).objections and not found.proposed.crawls


def test_no_crawl_is_begun_that_would_wait_for_a_removed_robot_or_a_station_that_is_down():
    stations = set(FIRST.plan.existing(Kind.INDUCT, Kind.EJECT))

    def why(draft, running=stations, retired=()):
        new = successor(draft, [FIRST.plan])
        found = objections_to_a_lasting_crawl(FIRST.plan, new, running, lambda: retired, ())
        return " ".join(one.why for one in found)

    shelf, fewer = with_a_shelf(), {node: member for node, member in DRAFT.nodes.items() if node != 1}
    assert "switched-off robot-1" in why(shelf._replace(nodes=fewer))
    assert "induct-0 is down" in why(shelf, stations - {INDUCT})
    assert not why(with_settings(shelf._replace(nodes=fewer), switched_off=("robot-1",)))
    assert not (why(shelf) or why(shelf, stations - {INDUCT}, {INDUCT}) or why(DRAFT._replace(nodes=fewer)))


def test_a_new_top_speed_is_refused_on_a_running_site():
    equipment = DRAFT.settings.equipment
    slower = with_settings(equipment=replace(equipment, scanner=replace(equipment.scanner, top_m_s=0.5)))
    assert [one.risk for one in reviewed(slower, None, FIRST, FIRST).objections] == ["top-speed"]


def test_a_data_sheet_that_would_be_ignored_or_misread_is_refused():
    equipment = DRAFT.settings.equipment
    for complaint, changes in (
        (r"expected \[equipment.traffic\]", {"traffic": UNSET}),
        ("scanner.order_s", {"scanner": replace(equipment.scanner, order_s=(0.3, 0.1))}),
    ):
        with pytest.raises(BadInput, match=complaint):
            successor(with_settings(equipment=replace(equipment, **changes)), [FIRST.plan])


def test_a_robot_restarts_for_a_rival_plan_which_may_have_the_old_rights():
    rival = successor(with_settings(handling_s=9.0), [FIRST.plan], least_version=5)
    assert not rival.crawls and needs_restart(0, CRAWLING.plan, rival)
    assert not needs_restart(0, FIRST.plan, rival) and not needs_restart(0, FIRST.plan, CRAWLING.plan)


def test_a_plan_that_crawls_gives_no_rights():
    floor = SETUP.floor
    first, crawling = (Terms.of(signed, floor) for signed in (FIRST, CRAWLING))
    steps = [(cell, cell + 1) for cell in range(floor.width - 1)]
    assert first.cells_of and any(first.crossings.has_right_of_way(floor, *step) for step in steps)
    assert crawling.crawls and not crawling.cells_of
    assert not any(crawling.crossings.has_right_of_way(floor, *step) for step in steps)


def test_only_a_complete_roll_call_of_the_last_plan_ends_a_crawl():
    same = draft_of(CRAWLING.plan)
    found = reviewed(same, uncalled=())
    assert not found.proposed.crawls and found.changes == ["let the vehicles drive at full speed again"]
    assert reviewed(same, uncalled=(2,)).proposed is reviewed(same, uncalled=None).proposed is None
    assert reviewed(with_settings(same, handling_s=9.0), uncalled=()).proposed.crawls
    later = SITE.sign(successor(with_settings(same, handling_s=9.0), [CRAWLING.plan]))
    assert later.plan.crawls and reviewed(draft_of(later.plan), uncalled=(), plan=later).proposed is None


def test_a_site_that_only_looks_new_needs_a_persons_word_to_change_rights_at_once():
    def on_a_new_site(*accepted):
        return review(NO_EJECT_RADIOS, Rollout(FIRST), lambda *_: "", accepted, new_site=True)

    assert on_a_new_site().objections and on_a_new_site("site-stopped").proposed.crawls
    assert not (found := on_a_new_site(NEVER_STARTED)).objections and not found.proposed.crawls


def test_a_removed_robot_is_called_until_it_is_said_to_be_switched_off():
    removed = SITE.sign(successor(with_new_radio_key(FIRST.plan, [1]), [FIRST.plan]))
    off = with_settings(draft_of(removed.plan), switched_off=("robot-1",))
    called = [
        Terms.of(signed, SETUP.floor).robots
        for signed in (removed, SITE.sign(successor(off, [removed.plan])))
    ]
    assert called == [{0, 1, 2}, {0, 2}]


def test_an_eject_station_has_the_traffic_key_and_not_the_radios():
    robot, eject = (NodeKeyring(node, [SITE.secret_of(node)], FIRST.plan) for node in (0, EJECT))
    assert robot.traffic_key() == eject.traffic_key() != robot.radio_key() != eject.radio_key() == b""


def test_the_command_marks_robots_as_switched_off(tmp_path):
    run("init", MAP, "--out", tmp_path)
    folder = SiteFolder(tmp_path)
    first = folder.plan()
    run("plan", "switched-off", "robot-2", "robot-1", "--site", tmp_path)
    second = folder.sign(folder.next_plan([first]), first.site)
    assert second.plan.settings.switched_off == ("robot-1", "robot-2")
    write_draft(folder, second)
    assert describe(second.plan, folder.next_plan([second])) == []
    run("plan", "switched-off", "robot-1", "robot-2", "--undo", "--site", tmp_path)
    assert folder.next_plan([second]).settings == first.plan.settings
    for name in "induct-0", "robot-77":
        with pytest.raises(BadInput, match=name):
            run("plan", "switched-off", name, "--site", tmp_path)


def test_the_status_names_the_robots_that_are_awaited_with_the_remedy():
    awaited = (AwaitedRobot(robot="robot-7", owners=("eject-2",)),)
    keepers = [
        Station(name="induct-0", phase="serving", ready=True, awaited=awaited, crawl_waits_for=("robot-3",)),
        Station(name="induct-1", phase="serving", ready=True, awaited=awaited),
    ]
    crawl, robot = problems_of(keepers, [], [])
    assert (crawl.kind, robot.kind, robot.node) == (Trouble.PLAN_CRAWLS, Trouble.ROBOT_AWAITED, "robot-7")
    assert "robot-3" in crawl.text and "eject-2" in robot.text
    assert all("skerry plan switched-off" in problem.text for problem in (crawl, robot))
