"""The operator's own folder holds a rival of the stations' plan."""

import shutil
from unittest.mock import patch

import pytest

from skerry.model.node_names import Kind
from skerry.site_plan.rollout import Rollout
from tests.admin.test_commands import site

__all__ = ["site"]

REVOKE = ("keys", "revoke", "--yes")


def copy_with_changes(site, tmp_path, changes):
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    with patch.object(site, "members", {}):
        for _ in range(changes):
            assert site.run("keys", "rotate", "--accept=site-stopped", folder=copy)[0] == 0
    return copy


@pytest.mark.parametrize("changes", [1, 3])
def test_a_join_that_is_broken_off_blocks_no_revocation(site, tmp_path, changes):
    copy, agree = copy_with_changes(site, tmp_path, changes), Rollout.agree
    assert site.run("keys", "rotate", "--now")[0] == 0

    def agree_and_die(*arguments):
        yield from agree(*arguments)
        raise KeyboardInterrupt

    with patch.object(Rollout, "agree", agree_and_die):
        assert site.run("plan", "apply", "--yes", "--accept=rival-plans", folder=copy)[0] != 0
    statuses = [site.run("keys", "rotate", "--now")[0] for _ in range(2)]
    assert 0 in statuses


@pytest.mark.parametrize("changes", [0, 1])
def test_the_radio_key_can_be_ended_from_that_folder(site, tmp_path, changes):
    copy = copy_with_changes(site, tmp_path, changes)
    assert site.run("keys", "revoke", "robot-1", "--yes")[0] == 0
    status, said = site.run("keys", "rotate", "--now", "--accept=rival-plans", folder=copy)
    assert status == 0, said


def test_a_revocation_from_that_folder_does_not_forget_what_only_the_rival_has_revoked(site, tmp_path):
    copy = copy_with_changes(site, tmp_path, 0)
    with patch.object(site, "members", {}):
        site.run(*REVOKE, "robot-1", "--accept=site-stopped", "--accept=stranded:robot-1", folder=copy)
    assert site.run("keys", "rotate")[0] == 0
    status, said = site.run(*REVOKE, "robot-0", folder=copy)
    assert status == 0 and "holds a rival" in said and "site.plan" not in said
    assert [*site.stations[Kind.INDUCT].signed.plan.existing(Kind.ROBOT)] == [1]
    assert site.run("plan", "apply", "--yes", folder=copy)[0] == 1
    assert site.run("plan", "apply", "--yes", "--accept=rival-plans", folder=copy)[0] == 0
    assert not site.stations[Kind.INDUCT].signed.plan.existing(Kind.ROBOT)
