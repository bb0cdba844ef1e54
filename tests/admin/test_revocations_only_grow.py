"""Whatever the order of votes, plans that were signed apart, and joins, no chosen revocation is lost."""

import re
import shutil
from contextlib import nullcontext
from random import Random
from unittest.mock import patch

import pytest

from skerry.admin.site_folder import SiteFolder
from skerry.cli.plan_change import SiteChange
from skerry.model import formats
from skerry.model.node_names import Kind, name_of
from skerry.site_plan import exchange, rollout, signed_plan, succession, transfer
from skerry.site_plan.plan_vote import SignedBallot
from skerry.site_plan.rollout import Rollout
from skerry.site_plan.signed_plan import read_body
from tests.admin.test_broken_off_commands import JOIN, REVOKE, change_apart, killed_after, revoke, start_on
from tests.admin.test_commands import Site, site, wire_up
from tests.admin.test_unsettled_plans import dying_after_the_vote

__all__ = ["site"]

ROBOTS = range(6)


def gossip(site, rng):
    """One station hears another's stamp, and fetches its plan if that follows from its own."""
    one, other = rng.sample(list(site.stations.values()), 2)
    one.send(other.node, one.exchange.stamp)


def revoked_by_a_majority(site):
    """The robots that a ballot has removed which two of the three voters hold."""
    voters = (station for node, station in site.stations.items() if node < Kind.EJECT)
    held = [SignedBallot.read(one.acceptor._disk.ballots[1], one.signed.site) for one in voters]
    ballots = [signed.ballot for signed in held if signed]
    plans = [read_body(ballot.body) for ballot in ballots if ballots.count(ballot) > 1]
    return {robot for plan in plans for robot in ROBOTS if not plan.has(robot)}


def as_advised(site, *words, folder):
    """Repeats the command, and accepts each risk that it names."""
    risks = set()
    for _ in range(6):
        status, said = site.run(*words, *(f"--accept={risk}" for risk in risks), folder=folder)
        if status == 0:
            return
        risks |= {*re.findall(r"`--accept (\S+)`", said)}
    raise AssertionError(said)


@pytest.mark.parametrize("seed", range(24))
def test_any_order_of_votes_offline_plans_and_joins_keeps_every_chosen_revocation(
    tmp_path, monkeypatch, seed
):
    rng, site = Random(seed), wire_up(Site(tmp_path / "site", ejects=2, robots=len(ROBOTS)), monkeypatch)
    folders = [site.folder.path, *(shutil.copytree(site.folder.path, tmp_path / name) for name in "ab")]
    chosen = set()
    for robot in ROBOTS[:-1]:
        folder = rng.choice(folders)
        if rng.random() < 0.6:
            with patch.object(site, "members", {}):
                assert site.run("keys", "rotate", "--accept=site-stopped", folder=folder)[0] in (0, 3)
            if rng.random() < 0.5:
                start_on(site, Kind.EJECT + rng.randrange(2), folder)
        for _ in range(rng.randrange(6)):
            gossip(site, rng)
        death = rng.choice([dying_after_the_vote(), killed_after(site, rng.randint(1, 9)), nullcontext()])
        with death:
            words = "keys", "revoke", name_of(robot), "--yes", "--patience=4", "--accept=rival-plans"
            site.run(*words, folder=rng.choice(folders))
        chosen |= revoked_by_a_majority(site)
    as_advised(
        site, "keys", "revoke", name_of(ROBOTS[-1]), "--yes", "--patience=4", folder=rng.choice(folders)
    )
    for station in site.stations.values():
        assert not any(map(station.signed.plan.has, [*chosen, ROBOTS[-1]])), name_of(station.node)


def test_a_revocation_that_is_chosen_after_the_survey_is_not_overtaken_either(site, tmp_path):
    copy = shutil.copytree(site.folder.path, tmp_path / "copy")
    change_apart(site, copy, 1)
    agree = SiteChange._agree

    def after_another_command(*arguments):
        with patch.object(SiteChange, "_agree", agree), dying_after_the_vote():
            site.run(*REVOKE)
        return agree(*arguments)

    with patch.object(SiteChange, "_agree", after_another_command):
        assert site.run("keys", "rotate", folder=copy)[0] == 1
    as_advised(site, "keys", "rotate", folder=copy)
    assert not SiteFolder(copy).plan().plan.has(0)


def test_a_revocation_that_has_lost_its_vote_does_not_come_back(site):
    lone = {Kind.INDUCT: site.members[Kind.INDUCT]}
    with patch.object(site, "members", lone), dying_after_the_vote():
        site.run(*REVOKE, "--accept=off:induct-1", "--accept=off:induct-2")
    with patch.object(site, "members", {n: site.members[n] for n in site.members.keys() - lone.keys()}):
        assert site.run("keys", "rotate")[0] == 0
    site.stations[Kind.INDUCT].send(Kind.INDUCT + 1, site.stations[Kind.INDUCT].exchange.stamp)
    assert site.versions() == {2} and "No change" in site.run(*JOIN)[1]
    assert site.run("keys", "rotate")[0] == 0 and site.folder.plan().plan.has(0)


def test_a_raise_that_was_never_released_bars_the_way_back_and_no_revocation(site):
    """Bug 4042. The stations go back all the same."""
    level, draft = formats.PROTOCOL_LEVEL + 1, succession.draft_of(site.folder.plan().plan)
    with pytest.MonkeyPatch.context() as later_release, dying_after_the_vote():
        for module in (formats, exchange, rollout, signed_plan):
            later_release.setattr(module, "PROTOCOL_LEVEL", level, raising=False)
        with pytest.raises(KeyboardInterrupt):
            SiteChange(site.folder, patience_s=4).decide(draft._replace(protocol_level=level), None)
        status, said = site.run("upgrade", "induct-0")
        assert status == 1 and "no node can go back" in said
    assert revoke(site, site.folder.path) == set()
    assert site.folder.plan().plan.protocol_level == level - 1


@pytest.mark.parametrize("pieces", [1000, 1], ids=["slow", "broken"])
def test_an_old_folder_waits_for_a_plan_that_is_still_coming(tmp_path, monkeypatch, pieces):
    """Bug 4244. One piece comes in each round, and the plan has more than a survey has rounds."""
    site = wire_up(Site(tmp_path / "site", robots=40), monkeypatch)
    old = shutil.copytree(site.folder.path, tmp_path / "old")
    site.edit("site.toml", "mtu = 1200", "mtu = 256")
    assert site.run(*JOIN)[0] == 0
    answer, came_at = Rollout.answer, {}

    def slowly(rollout, datagram, reply):
        if isinstance(piece := transfer.decode(datagram), transfer.Piece) and piece.index not in came_at:
            if site.now in came_at.values() or piece.index >= pieces:
                return
            came_at[piece.index] = site.now
        answer(rollout, datagram, reply)

    monkeypatch.setattr(Rollout, "answer", slowly)
    status, said = site.run(*REVOKE, "--accept=site-stopped", "--accept=stranded:robot-0", folder=old)
    assert (status, site.versions(), SiteFolder(old).plan().version) == ((1, {2}, 1), (0, {3}, 3))[
        pieces > 1
    ], said
    assert pieces == 1 or len(came_at) > rollout.SURVEY_S / rollout.REPEAT_S
