"""Bug 1880. Two rivals are each valid, and what they hold together is not."""

import shutil
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from skerry.model.errors import BadInput
from skerry.model.node_names import Kind, id_of
from tests.admin.test_broken_off_commands import JOIN, REVOKE, Site, start_on, wire_up


def add_charger(site):
    rows = (path := site.folder.path / "floor.map").read_text().splitlines()
    row = rows.index("map") + 1 + 4
    rows[row] = f"{rows[row][:7]}C{rows[row][8:]}"
    path.write_text("\n".join(rows) + "\n")


def typing(words):
    def edit(site):
        status, said = site.run("plan", *words.split())
        assert status == 0, said

    return edit


@pytest.mark.parametrize(
    ("edit", "why"),
    [
        (typing("add robot --at 3 1"), "both have the UDP address"),
        (typing("add induct --at 7 4"), "both have the same cell"),
        (add_charger, "a charger and eject-1 both have the same cell"),
        (typing("close --aisle 6 3 8 4"), "eject-1 at x=7, y=4 can't be reached"),
    ],
    ids=["address", "cell", "charger", "aisle"],
)
def test_a_revocation_that_cannot_join_its_rivals_names_a_way_that_works(tmp_path, monkeypatch, edit, why):
    site = wire_up(Site(tmp_path / "site"), monkeypatch)
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange.follow_growth", lambda *_: None)
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    host = ("--host", "127.2.0.9") * ("cell" in why)
    assert site.run("plan", "add", "eject", "--at", "7", "4", *host, folder=copy)[0] == 0
    with patch.object(site, "members", {}):
        assert site.run(*JOIN, "--accept=site-stopped", folder=copy)[0] == 0
    edit(site)
    assert site.run(*JOIN, "--accept=old-tokens")[0] == 0
    site.members = site.folder.plan().plan.existing(Kind.INDUCT, Kind.EJECT)
    for node in site.members.keys() - site.stations.keys():
        start_on(site, node, site.folder.path)
    start_on(site, id_of("eject-0"), copy)
    before = site.folder.plan()
    for command in (REVOKE, ("keys", "rotate")):
        status, said = site.run(*command, "--accept=rival-plans")
        assert (status, site.versions(), site.folder.plan()) == (2, {2}, before), said
        assert why in said and "`skerry plan pull`" in said and "site.toml: " not in said

    for command in (("plan", "pull"), (*JOIN, "--accept=stranded:eject-1"), REVOKE, ("plan", "diff")):
        status, said = site.run(*command)
        assert status == 0, said
    assert site.versions() == {4} and not site.folder.plan().plan.has(id_of("robot-0"))


def test_a_folder_signs_no_plan_in_which_something_is_shared(tmp_path):
    folder = Site(tmp_path / "site").folder
    plan = folder.plan().plan
    twin = replace(plan.nodes[1], public_key=plan.nodes[0].public_key)
    with pytest.raises(BadInput, match="both have the same public_key"):
        folder.sign(replace(plan, nodes={**plan.nodes, 1: twin}), None)
    with pytest.raises(BadInput, match="is the same token as"):
        folder.sign(replace(plan, tokens=dict.fromkeys("ab", next(iter(plan.tokens.values())))), None)
