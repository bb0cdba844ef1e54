"""A level is raised only on purpose and never lowered, and a release that is too old for it says so."""

import pytest
from msgspec.structs import replace

from skerry.admin.plan_review import objections_to_completing
from skerry.admin.site_folder import SiteFolder
from skerry.ledger.row_table import digest_of
from skerry.model.errors import BadInput
from skerry.model.formats import PROTOCOL_LEVEL, ReleaseTooOld
from skerry.model.ledger_rows import Row
from skerry.model.task_routes import Terms
from skerry.site_plan import SignedPlan, successor, transfer
from skerry.site_plan.rollout import Rollout
from skerry.site_plan.succession import check_acceptable, draft_of
from tests.runtime.bench import bench, eventually, skerry
from tests.site_plan.sites import FIRST, KEY, OTHER_KEY, signed
from tests.site_plan.test_exchange import nodes


def raised(earlier, sign=lambda plan: SignedPlan.sign(plan, KEY)):
    with pytest.MonkeyPatch.context() as later:
        later.setattr("skerry.model.formats.PROTOCOL_LEVEL", PROTOCOL_LEVEL + 1)
        return sign(
            successor(draft_of(earlier.plan)._replace(protocol_level=PROTOCOL_LEVEL + 1), [earlier.plan])
        )


def offer(node, plan):
    pieces = (transfer.piece_of(plan, transfer.FetchPiece(plan.digest, index)) for index in range(99))
    stamp = transfer.PlanStamp(FIRST.site, 1, 99, plan.digest, "", False)
    node.exchange.step(0.0, [transfer.encode(message) for message in (stamp, *filter(None, pieces))])


def test_a_later_releases_ordinary_plan_keeps_the_sites_level(monkeypatch):
    monkeypatch.setattr("skerry.site_plan.succession.PROTOCOL_LEVEL", PROTOCOL_LEVEL + 2)
    for old in (FIRST.plan, raised(FIRST).plan):
        assert successor(draft_of(old), [old]).protocol_level == old.protocol_level


def test_not_even_a_robot_takes_a_rival_plan_that_lowers_its_level():
    with pytest.raises(BadInput, match="would lower the protocol level"):
        check_acceptable(0, raised(FIRST).plan, signed(signed(FIRST)).plan)


def test_a_node_stops_for_its_sites_newer_plan_of_a_higher_level_and_for_no_other():
    (robot,) = nodes(("robot-0", second := signed(FIRST)))
    offer(robot, raised(FIRST))
    offer(robot, raised(second, lambda plan: SignedPlan.sign(plan, OTHER_KEY)))
    assert robot.counts["plan_refused"] == 2
    with pytest.raises(ReleaseTooOld, match="upgrade Skerry on this computer"):
        offer(robot, raised(second))


def test_another_command_does_not_complete_an_abandoned_raise_unasked():
    (objection,) = objections_to_completing(raised(FIRST).plan, Rollout(FIRST), lambda *_: "", ())
    assert "skerry upgrade" in objection.why


def test_a_node_does_not_fall_back_on_its_disks_plan_from_a_plan_file_of_a_higher_level(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        site.start("robot-0")
        eventually(lambda: "started" in site.log("robot-0"))
        site.kill("robot-0")
        folder = SiteFolder(site.folder)
        folder.save(raised(folder.plan(), lambda plan: folder.sign(plan, None)))
        done = skerry("robot", site.folder / "robot-0.toml")
        assert done.returncode == 2 and "site.plan: the site's plan has protocol level" in done.stderr


def test_a_row_of_level_1_has_the_digest_that_the_release_of_that_level_gives_it():
    row = Row("P#1@0/5f0c", Terms(0xA000), 7, b"salt", picked=True, carrier=3, picked_up_at=1.5)
    assert digest_of(row) == 1155993930996524646 != digest_of(replace(row, lift_ms=1))
