"""The operator's own folder holds a rival of the stations' plan."""

import shutil
from unittest.mock import patch

import pytest

from skerry.site_plan.rollout import Rollout
from tests.admin.test_commands import site
from tests.known_issues import expect, known_issue

__all__ = ["site"]


def copy_with_changes(site, tmp_path, changes):
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    with patch.object(site, "members", {}):
        for _ in range(changes):
            assert site.run("keys", "rotate", "--accept=site-stopped", folder=copy)[0] == 0
    return copy


@pytest.mark.parametrize("changes", [1, pytest.param(3, marks=known_issue(1621, "the join skips a version"))])
def test_a_join_that_is_broken_off_blocks_no_revocation(site, tmp_path, changes):
    copy, agree = copy_with_changes(site, tmp_path, changes), Rollout.agree
    assert site.run("keys", "rotate", "--now")[0] == 0

    def agree_and_die(*arguments):
        yield from agree(*arguments)
        raise KeyboardInterrupt

    with patch.object(Rollout, "agree", agree_and_die):
        assert site.run("plan", "apply", "--yes", "--accept=rival-plans", folder=copy)[0] != 0
    statuses = [site.run("keys", "rotate", "--now")[0] for _ in range(2)]
    expect(0 in statuses, statuses)


@pytest.mark.parametrize("changes", [0, pytest.param(1, marks=known_issue(1625, "it builds on the rival"))])
def test_the_radio_key_can_be_ended_from_that_folder(site, tmp_path, changes):
    copy = copy_with_changes(site, tmp_path, changes)
    assert site.run("keys", "revoke", "robot-1", "--yes")[0] == 0
    status, said = site.run("keys", "rotate", "--now", "--accept=rival-plans", folder=copy)
    expect(status == 0, said)
