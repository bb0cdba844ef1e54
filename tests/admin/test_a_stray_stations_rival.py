"""Bug 1670: a station that comes back with a rival does not outweigh the site by its higher version."""

import re
import shutil
from unittest.mock import patch

import pytest

from skerry.model.api_tokens import Role
from skerry.model.node_names import id_of
from tests.admin.test_broken_off_commands import change_apart, revoke, start_on
from tests.admin.test_commands import site
from tests.admin.test_unsettled_plans import APPLY

__all__ = ["site"]


def lower_role(folder, token):
    draft = folder / "site.toml"
    draft.write_text(re.sub(rf'(\[tokens\.{token}\][^[]*)"submit"', r'\1"read"', draft.read_text()))


@pytest.fixture(params=["eject-0", "induct-2"])
def before(site, tmp_path, request):
    """The site's plan. Each side has lowered another token's role."""
    site.run("plan", "capability", "big", "robot-1")
    for token in ("wms", "scanner"):
        site.run("token", "add", token, "--role=submit")
    assert site.run(*APPLY)[0] == 0
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    change_apart(site, copy, 1)
    lower_role(copy, "scanner")
    with patch.object(site, "members", {}):
        assert site.run(*APPLY, "--accept=site-stopped", folder=copy)[0] == 3  # no station has it yet
    lower_role(site.folder.path, "wms")
    site.run("plan", "capability", "big", "robot-1", "--undo")
    site.run("plan", "capability", "cold", "robot-1")
    site.edit("site.toml", "queue = 16", "queue = 17")
    assert site.run(*APPLY)[0] == 0
    start_on(site, id_of(request.param), copy)
    return site.folder.plan().plan


def test_a_revocation_builds_on_the_plan_of_most_induct_stations(site, before):
    assert revoke(site, site.folder.path) == {"rival-plans"}
    joined = site.folder.plan().plan
    assert (joined.nodes[1].capabilities, joined.settings) == (("cold",), before.settings)
    assert joined.capability_bits == before.capability_bits


def test_it_keeps_a_role_as_low_as_either_rival_has_it(site, before):
    assert revoke(site, site.folder.path) == {"rival-plans"}
    tokens = site.folder.plan().plan.tokens
    assert tokens["wms"].role == tokens["scanner"].role == Role.READ


def test_a_pull_takes_that_plan_too(site, before):
    assert site.run("plan", "pull")[0] == 0
    assert site.folder.plan().plan == before
