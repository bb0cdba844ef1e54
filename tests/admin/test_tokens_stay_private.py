"""No default gives a token to a client, a network or a proxy that should not have it."""

import json
import shutil

import pytest

from skerry.admin.site_edits import add_token, editing
from skerry.client import Client
from skerry.model.api_tokens import Role, token_hash
from tests.admin.test_commands import site
from tests.admin.test_inventory import CLEAN, SHORT, folder, init
from tests.admin.test_mirrors_and_zones import run

__all__ = ["folder", "init", "site"]


def role_at(where, folder):
    with Client(where) as hub:
        hashed = token_hash(hub.transport.token.encode())
    return {token.sha256: token.role for token in folder.plan().plan.tokens.values()}.get(hashed)


def test_the_clients_file_may_only_submit_and_the_site_s_folder_may_operate(init, folder, tmp_path):
    init(CLEAN)
    assert role_at(shutil.copy(folder.endpoints_file, tmp_path), folder) is Role.SUBMIT
    assert role_at(folder.path, folder) is role_at(folder.endpoints_file, folder) is Role.OPERATE


def test_a_revoked_operator_s_token_does_not_hide_the_one_in_the_clients_file(site):
    token = add_token(site.folder, "new", Role.OPERATE)
    endpoints = json.loads(site.folder.endpoints_file.read_text())
    site.folder.endpoints_file.write_text(json.dumps(endpoints | {"token": token}))
    with editing(site.folder) as draft:
        del draft["tokens"]["operator"]
    assert site.run("plan", "apply", "--yes")[0] == 0
    assert role_at(site.folder.path, site.folder) is Role.OPERATE


@pytest.mark.parametrize("host", ["192.0.2.", "pc"])
def test_a_new_site_beyond_loopback_needs_tls_or_the_accepted_risk(init, folder, host):
    assert "`--accept plain-http`" in init(CLEAN.replace("127.0.0.", host))
    assert not folder.path.exists()
    assert "Wrote" in init(CLEAN.replace("127.0.0.", host), "--accept=plain-http")


def test_a_site_with_tls_gets_no_mirror_without_it(init, folder):
    """Bug 4040."""
    rows = SHORT.format("tls.certificate,tls.private_key").splitlines()
    text = "\n".join(row + ",c.pem,k.pem" * row.startswith("induct") for row in rows) + "\nrobot,localhost"
    assert "unencrypted to mirror-0, mirror-1," in init(text)
    assert "Wrote" in init(text + "\nmirror,127.0.0.4,c.pem,k.pem")


def test_a_station_leaves_loopback_only_with_tls_or_the_accepted_risk(site):
    site.edit("site.toml", 'http = "127.0.0.1', 'http = "192.0.2.1')
    status, said = site.run("plan", "diff", "--accept=stop:induct-0")
    assert status == 1 and "unencrypted to induct-0" in said
    assert site.run("plan", "diff", "--accept=stop:induct-0", "--accept=plain-http")[0] == 0
    site.folder.endpoints_file.write_text(site.folder.endpoints_file.read_text().replace("http:", "https:"))
    assert site.run("plan", "diff", "--accept=stop:induct-0")[0] == 0


@pytest.mark.parametrize("command", ["console", "up"])
def test_a_console_takes_no_tokens_from_beyond_loopback_unasked(init, command):
    init(CLEAN)
    assert "`--accept plain-http`" in run(command, "--listen", "192.0.2.1")
