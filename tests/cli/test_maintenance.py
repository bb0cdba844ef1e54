"""Maintenance from a terminal, on a site of real processes."""

import json

import pytest

from skerry.admin.plan_draft import read_draft
from skerry.admin.site_edits import write_draft
from skerry.admin.site_folder import SiteFolder
from skerry.cli.node_status import node_in_words
from skerry.client import Client, Place
from skerry.model.node_labels import NO_LABELS
from tests.console.hub import MAP, REASON, command, hub_with_a_workshop
from tests.runtime.bench import bench, eventually


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with (
        hub_with_a_workshop(tmp_path_factory.mktemp("hub")) as site,
        Client(site.folder, patience_s=90) as site.hub,
    ):
        yield site


def robots(site):
    return site.hub.status(wait=False).robots


def test_robots_go_to_the_workshop_with_a_reason_and_come_back(site):
    token = site.tokens["maintain"]
    said = command(site, "drain", "robot-0", "agv-17", "--to", "Workshop", "--reason", REASON, token=token)
    assert said.splitlines() == [
        f"{one} is drained, and will park in workshop" for one in ("robot-0", "AGV-17 (robot-1)")
    ]
    parked = [(Place(13, 7), "drained"), (Place(14, 7), "drained")]
    eventually(lambda: [(one.place, one.activity) for one in robots(site)[:2]] == parked)
    assert "that area is full" in command(site, "drain", "robot-2", "--to", "workshop", status=1)

    lines = command(site, "status", "AGV-17").splitlines()
    assert lines[0] == f"AGV-17 (robot-1): drained to workshop: {REASON}"
    assert lines[2].endswith("parked at x=14, y=7, empty") and lines[-1] == "Nothing is wrong with it."
    assert f"robot-0, AGV-17 (robot-1) are drained to workshop: {REASON}\n" in command(
        site, "status", status=None
    )
    assert json.loads(command(site, "status", "robot-0", "--json"))["robot"]["reason"] == REASON

    done = json.loads(command(site, "drain", "robot-0,robot-1", "--undo", "--json", token=token))
    assert {name: one["drained"] for name, one in done.items()} == {"robot-0": False, "robot-1": False}
    eventually(lambda: not any(one.activity == "drained" or one.reason for one in robots(site)))


@pytest.mark.parametrize(
    ("words", "why"),
    [
        (["robot-0", "robot-9"], "has no robot-9. Nothing was changed"),
        (["robot-0", "AGV-71"], "Did you mean AGV-17?"),
        (["robot-0", "robot-1", "robot-2", "--to", "workshop"], "has room for 2, not for 3"),
        (["robot-0", "robot-1", "--to", "garage"], "no area 'garage'. It has workshop"),
        (["robot-0", "eject-0", "--to", "workshop"], "only a robot"),
        (["robot-0", "induct-0", "--reason", "belt"], "a robot or a chute"),
        (["robot-0", "--undo", "--reason", "mended"], "neither an area nor a reason"),
        (["robot-0", "--reason", "a\nNothing is wrong.\x1b[2J"], "one line of printable text"),
        (["robot-0", "--reason", "ü" * 61], "at most 120 bytes"),
        (["robot-0", "--reason", "not UTF-8: \udcfc"], "one line of printable text"),
    ],
)
def test_a_bad_drain_changes_nothing(site, words, why):
    assert why in command(site, "drain", *words, status=2)
    assert not any(one.drained for one in robots(site))


def test_a_redirect_needs_neither_the_role_that_drains_nor_the_one_that_retires(site):
    submit, redirect, maintain = site.tokens.values()
    command(site, "drain", "ch-leeds-01", "--reason", "jam", token=maintain)
    site.hub.submit("P/drain", "induct-0", "eject-0")
    told = command(site, "status", "eject-0", status=None)
    assert told.startswith("CH-LEEDS-01 (eject-0): drained: jam\n") and "parcel P/drain: waiting" in told
    assert "needs redirect" in command(site, "redirect", "P/drain", "eject-1", token=submit, status=2)
    command(site, "redirect", "P/drain", "eject-1", token=redirect)
    assert site.await_state("P/drain", "delivered")["eject"] == "eject-1"
    assert "needs maintain" in command(site, "drain", "eject-0", "--undo", token=redirect, status=2)
    for path in ("nodes/induct-1/retire", "nodes/induct-1/evacuate", "station/accept-loss"):
        assert (
            site.ask("POST", f"/v1/{path}", headers={"Authorization": f"Bearer {maintain}"}).status_code
            == 403
        )
    command(site, "drain", "eject-0", "--undo", token=maintain)


def test_a_barcode_that_reads_like_a_node_is_still_found(site):
    assert command(site, "status", "induct-2", status=None).startswith("induct-2: serving")
    site.hub.submit("induct-2", "induct-0", "eject-1")
    assert json.loads(command(site, "status", "induct-2", "--json"))["id"] == "induct-2"
    assert command(site, "status", "--node", "induct-2", status=None).startswith("induct-2: serving")
    assert "no such node" in command(site, "status", "robot-9", status=2)


def test_areas_and_closed_aisles_come_back_from_a_plan_and_bad_areas_are_refused(tmp_path):
    with bench(tmp_path, inducts=2, floor=MAP) as site:
        folder = SiteFolder(site.folder)
        command(site, "plan", "area", "bay.1", "--cells", 1, 4, 3, 6, "--cells", 9, 7, 9, 7)
        command(site, "plan", "close", "--aisle", 6, 2, 8, 3)
        assert "add the area bay.1, from x=1, y=4 to x=9, y=7" in command(site, "plan", "diff", status=None)
        with site.editing("site"):
            pass
        write_draft(folder, signed := folder.plan())
        assert read_draft(folder.draft_file).layout == signed.plan.layout
        assert signed.plan.layout.closed_cells == (37, 52)

        assert "expected x from 0 to 14" in command(
            site, "plan", "area", "b", "--cells", 0, 0, 15, 0, status=2
        )
        assert "expected a name" in command(site, "plan", "area", "<b>", "--cells", 1, 1, 1, 1, status=2)
        for cells, why in (
            ((2, 2, 4, 3), "no robot could park there"),
            ((3, 6, 4, 6), "shares its name or a cell"),
        ):
            command(site, "plan", "area", "bad", "--cells", *cells)
            assert why in command(site, "plan", "diff", status=2)
        command(site, "plan", "area", "bad", "--undo")
        assert read_draft(folder.draft_file).layout == signed.plan.layout


@pytest.mark.parametrize(("activity", "words"), [("driving", "is not on"), ("drained", "stands on")])
def test_a_robot_that_drives_over_its_space_does_not_stand_there(activity, words):
    at = {"x": 14, "y": 7}
    seen = {"age_s": 2, "activity": activity, "place": at, "space": at}
    robot = {"name": "robot-0", "silent": False, "drained": True, **seen}
    node = {"node": "robot-0", "robot": robot, "tasks": [], "unanswered": [], "problems": []}
    assert f"{words} its space" in node_in_words(node, NO_LABELS)
