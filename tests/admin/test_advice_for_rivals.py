"""The site's plan has put an eject station on the cell on which a stray plan has an induct station."""

import shutil
from unittest.mock import patch

from skerry.client.transport import Reply, Transport
from skerry.model.node_names import Kind, id_of
from tests.admin.test_broken_off_commands import JOIN, Site, revoke, start_on, wire_up


def test_a_robot_is_revoked_though_a_stray_induct_station_clashes(tmp_path, monkeypatch):
    """Bug 1911."""
    site = wire_up(Site(tmp_path / "site"), monkeypatch)
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange.follow_growth", lambda *_: None)
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    add_induct = ("plan", "add", "induct", "--at", "7", "4", "--host", "127.1.0.9")
    assert site.run(*add_induct, folder=copy)[0] == 0
    with patch.object(site, "members", {}):
        status, said = site.run(
            *JOIN, "--accept=site-stopped", "--accept=old-tokens", "--accept=no-witnesses", folder=copy
        )
    assert status == 0, said
    assert site.run("plan", "add", "eject", "--at", "7", "4", "--host", "127.2.0.9")[0] == 0
    assert site.run(*JOIN, "--accept=old-tokens")[0] == 0
    site.members = site.folder.plan().plan.existing(Kind.INDUCT, Kind.EJECT)
    start_on(site, id_of("eject-1"), site.folder.path)
    start_on(site, id_of("eject-0"), copy)

    unknown = Reply(404, {"detail": "there is no induct station induct-3"})  # as the site's stations answer
    monkeypatch.setattr(Transport, "retire", lambda *_: unknown)
    assert revoke(site, site.folder.path) == {"rival-plans", "stranded:induct-3"}
    joined = site.folder.plan().plan
    assert joined.has(id_of("eject-1")) and not joined.has(id_of("induct-3"))
