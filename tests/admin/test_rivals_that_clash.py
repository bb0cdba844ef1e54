"""Bugs 1880 and 1668. Two rivals are each valid, and what they hold together is not."""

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
    ("edit", "own_host"),
    [
        (typing("add robot --at 3 1"), False),
        (typing("add induct --at 7 4"), True),
        (add_charger, True),
        (typing("close --aisle 6 3 8 4"), False),
        (typing("add eject --at 6 4"), True),
    ],
    ids=["address", "cell", "charger", "aisle", "name"],
)
def test_a_revocation_takes_the_site_s_plan_whole_if_its_rival_clashes(tmp_path, monkeypatch, edit, own_host):
    site = wire_up(Site(tmp_path / "site"), monkeypatch)
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange.follow_growth", lambda *_: None)
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    host = ("--host", "127.2.0.9") * own_host
    assert site.run("plan", "add", "eject", "--at", "7", "4", *host, folder=copy)[0] == 0
    with patch.object(site, "members", {}):
        assert site.run(*JOIN, "--accept=site-stopped", folder=copy)[0] == 0
    edit(site)
    assert site.run(*JOIN, "--accept=old-tokens")[0] == 0
    site.members = site.folder.plan().plan.existing(Kind.INDUCT, Kind.EJECT)
    site.members.pop(id_of("eject-1"), None)  # it stops at its removal
    for node in site.members.keys() - site.stations.keys():
        start_on(site, node, site.folder.path)
    start_on(site, id_of("eject-0"), copy)
    signed = site.folder.plan()
    before = signed.plan
    for command in (REVOKE, ("keys", "rotate")):
        status, said = site.run(*command, "--accept=rival-plans")
        assert (status, site.versions(), site.folder.plan()) == (1, {2}, signed), said
        assert "stranded:eject-1" in said
    status, said = site.run(*REVOKE, "--accept=rival-plans", "--accept=stranded:eject-1")
    joined = site.folder.plan().plan
    assert status == 0 and {
        site.stations[node].signed.version for node in site.members if joined.has(node)
    } == {3}, said
    assert joined.layout == before.layout
    assert joined.existing(*Kind).keys() == before.existing(*Kind).keys() - {
        id_of("robot-0"),
        id_of("eject-1"),
    }
    for command in ("pull", "diff"):
        status, said = site.run("plan", command)
        assert status == 0, said


def test_a_folder_signs_no_plan_in_which_something_is_shared(tmp_path):
    folder = Site(tmp_path / "site").folder
    plan = folder.plan().plan
    twin = replace(plan.nodes[1], public_key=plan.nodes[0].public_key)
    with pytest.raises(BadInput, match="both have the same public_key"):
        folder.sign(replace(plan, nodes={**plan.nodes, 1: twin}), None)
    with pytest.raises(BadInput, match="is the same token as"):
        folder.sign(replace(plan, tokens=dict.fromkeys("ab", next(iter(plan.tokens.values())))), None)
