"""A site that `skerry init` makes from a LIF layout."""

import pytest

from skerry.admin.site_edits import write_draft
from skerry.admin.site_folder import SiteFolder
from skerry.cli.keys import _first_valid
from skerry.model.errors import BadInput
from skerry.model.node_names import Kind
from skerry.site_plan.succession import (
    cells_left,
    check_acceptable,
    check_succession,
    describe,
    draft_of,
    joins,
    needs_restart,
    successor,
    with_new_radio_key,
)
from tests.known_issues import expect
from tests.lif.layouts import RACETRACK, own, triangle
from tests.runtime.bench import bench, eventually, skerry


def two_belts():
    sketch = triangle()
    sketch.station("C", "pick", "BELT-2")
    sketch.track("B", sketch.node(6 - 3j, "D"), "A")
    return sketch


def succeeds(*arguments):
    done = skerry(*arguments)
    assert done.returncode == 0, done.stdout + done.stderr
    return done.stdout


@pytest.fixture
def folder(tmp_path):
    (tmp_path / "hub.lif").write_text(two_belts().text())
    succeeds("init", tmp_path / "hub.lif", "--out", tmp_path / "site", "--role", "D=charger")
    return SiteFolder(tmp_path / "site")


def next_plan(folder, sketch=None):
    if sketch:
        (folder.path / "floor.lif").write_text(sketch.text())
    return folder.next_plan([folder.plan()])


def test_an_export_in_another_order_changes_nothing(folder):
    sketch = two_belts()
    for kind in ("nodes", "edges", "stations"):
        setattr(sketch, kind, dict(reversed(getattr(sketch, kind).items())))
    assert next_plan(folder, sketch).draft_id == folder.plan().plan.draft_id


def test_an_edit_is_listed_by_ids_and_leaves_every_cell_where_it_was(folder):
    sketch = two_belts()
    del sketch.edges["C-A"]
    sketch.track("C", sketch.node(-9 + 9j, "NEW"), "A")
    own(sketch.edges["A-B"])["maxSpeed"] = 1
    old, new = folder.plan().plan, next_plan(folder, sketch)
    assert describe(old, new) == [
        "open the node 'NEW'",
        "close the edge 'C-A'",
        "open the edges 'C-NEW', 'NEW-A'",
        "change the edge 'A-B'",
    ]
    earlier, later, cells = old.floor(), new.floor(), range(old.layout.width)
    assert list(map(earlier.xy, cells)) == list(map(later.xy, cells))
    (closed,) = (edge for edge in later.tracks.edges if edge.is_gone)
    assert not later.reachable[list(closed.inner)].any() and later.closes_a_way_of(earlier)
    assert later.reachable[earlier.nearest_plain_cell(closed.inner[3], among=later.reachable)]
    with pytest.raises(BadInput, match="edited from another plan"):
        check_succession(new, old)


def test_a_station_can_be_neither_moved_nor_cut_off(folder):
    draft = folder.draft_file.read_text()
    folder.draft_file.write_text(draft.replace('at = "B"', 'at = "D"'))
    with pytest.raises(BadInput, match="it stands at node 'B', not at node 'D'"):
        next_plan(folder)
    for closed in ("A-B", "B"):
        folder.draft_file.write_text(draft.replace("closed = []", f'closed = ["{closed}"]'))
        with pytest.raises(BadInput, match=r"at node '[ABC]' can't be (reached|left)"):
            next_plan(folder)


def test_a_track_is_closed_and_reopened_by_its_id(folder):
    assert "has no node or edge 'X'" in skerry("plan", "close", "--track", "X", "--site", folder.path).stderr
    succeeds("plan", "close", "--track", "D", "--site", folder.path)
    assert describe(folder.plan().plan, next_plan(folder))[:2] == [
        "close the node 'D'",
        "close the edges 'B-D', 'D-A'",
    ]
    succeeds("plan", "reopen", "--track", "D", "--site", folder.path)
    assert describe(folder.plan().plan, next_plan(folder)) == []


def test_a_pulled_plan_is_a_draft_that_changes_nothing(folder):
    (folder.path / "floor.lif").write_text(triangle().text())
    write_draft(folder, folder.plan())
    assert next_plan(folder).draft_id == folder.plan().plan.draft_id


def test_the_layout_command_draws_a_graph_and_names_its_nodes(tmp_path):
    assert "node 'BELT-1-dock'" in succeeds("layout", RACETRACK, "--out", tmp_path / "a.svg")
    assert "<title>HUB</title>" in (tmp_path / "a.svg").read_text()


def test_a_running_site_delivers_and_takes_a_new_track_with_a_new_chute(tmp_path):
    (tmp_path / "hub.lif").write_text((sketch := two_belts()).text())
    with bench(tmp_path, inducts=2, floor=tmp_path / "hub.lif") as site:
        site.start(*site.names)
        site.await_ready()
        site.submit("P1")
        site.await_state("P1", "delivered")
        sketch.track("B", sketch.node(15.5 - 2j, "NEW"), "D")
        sketch.station("NEW", "drop", "CHUTE-2")
        del sketch.edges["B-D"]
        (site.folder / "floor.lif").write_text(sketch.text())
        succeeds("plan", "add", "eject", "--node", "CHUTE-2", "--site", site.folder)
        assert "add eject-1 at node 'NEW'" in succeeds("plan", "apply", "--yes", "--site", site.folder)
        site.start("eject-1")
        eventually(lambda: site.submit("P2", "eject-1").is_success)
        site.await_state("P2", "delivered")
        assert site.insist("GET", "/v1/floor").json()["ejects"]["eject-1"] == {"x": 15.5, "y": -2}


def test_rival_plans_that_both_add_a_track_can_be_joined(folder):
    rivals = []
    for name, at in (("WEST", -9 + 9j), ("FAR", -12 + 12j)):
        (sketch := two_belts()).track("C", sketch.node(at, name), "A")
        rivals.append(folder.sign(next_plan(folder, sketch), folder.plan().site))
    try:
        folder.next_plan(rivals)
    except BadInput as refusal:
        expect("edited from another plan" not in str(refusal), refusal)
        raise


def rival_with_a_chute(folder, name, at):
    draft = folder.draft_file.read_text()
    (sketch := two_belts()).track("C", sketch.node(at, name), "A")
    (folder.path / "floor.lif").write_text(sketch.text())
    succeeds("plan", "add", "eject", "--node", name, "--site", folder.path)
    rival = folder.sign(next_plan(folder), folder.plan().site)
    folder.draft_file.write_text(draft)
    return rival


def test_a_name_that_rivals_gave_to_chutes_on_their_own_tracks_has_to_be_removed(folder):
    far, west = (rival_with_a_chute(folder, *one).plan for one in (("FAR", -12 + 12j), ("WEST", -9 + 9j)))
    (chute,) = west.nodes.keys() - folder.plan().plan.nodes.keys()
    assert far.nodes[chute].cell == west.nodes[chute].cell
    with pytest.raises(BadInput, match="a rival plan has it at node 'FAR'"):
        successor(draft_of(west), [far, west])
    joined = successor(with_new_radio_key(west, [chute]), [far, west])
    check_acceptable(Kind.INDUCT, far, joined)
    assert "close the node 'FAR'" in describe(far, joined)
    assert [needs_restart(Kind.INDUCT, old, joined) for old in (far, west)] == [True, False]
    at_far, left = far.nodes[chute].cell, cells_left(far, joined)  # a robot there has to drive off first
    way_out = far.floor().nearest_plain_cell(at_far, among=left)
    assert not left[at_far] and far.floor().xy(way_out) == joined.floor().xy(way_out)
    with pytest.raises(BadInput, match="edited from another plan"):
        successor(with_new_radio_key(west, [chute]), [far])


def test_a_robot_is_revoked_though_rivals_gave_the_same_cells_to_their_own_chutes(folder):
    """Bug 1668."""
    rivals = [rival_with_a_chute(folder, *one).plan for one in (("FAR", -12 + 12j), ("WEST", -9 + 9j))]
    drafts = [with_new_radio_key(rival, [0]) for rival in rivals]
    joined = successor(_first_valid(joins(drafts, rivals), rivals), rivals)
    assert joined.existing(*Kind).keys() == folder.plan().plan.existing(*Kind).keys() - {0}
    for rival in rivals:
        check_acceptable(Kind.INDUCT, rival, joined)
