"""`skerry upgrade` gives no advice on what it has not seen."""

import json

import pytest

from skerry import __version__
from skerry.admin.upgrade import progress_of
from skerry.client import HubStatus, Robot
from skerry.model.errors import BadInput
from skerry.model.formats import PROTOCOL_LEVEL
from skerry.model.node_names import Kind, name_of
from skerry.site_plan.transfer import PlanStamp
from tests.migration.stored_sites.unpack import stored_site
from tests.runtime.bench import bench, skerry
from tests.site_plan.sites import FIRST

STAMPS = {
    node: PlanStamp(FIRST.site, node, 1, FIRST.digest, __version__, True, highest_level=PROTOCOL_LEVEL)
    for node in FIRST.plan.existing(Kind.INDUCT, Kind.EJECT)
}
ROBOTS = list(map(name_of, FIRST.plan.existing(Kind.ROBOT)))


def unheard(*, silent):
    return HubStatus([], [Robot(name=name, silent=silent, drained=False) for name in ROBOTS], [], [])


def test_no_restart_is_advised_on_a_site_of_an_earlier_format(tmp_path):
    """A restarted node could not talk to the others."""
    stored_site("0.4.0", tmp_path)
    (plan,) = tmp_path.rglob("site.plan")
    done = skerry("upgrade", "--site", plan.parent)
    assert done.returncode == 2 and "Stop every node" in done.stderr


def test_a_node_that_the_site_lacks_is_not_taken_for_a_silent_one():
    with pytest.raises(BadInput, match="has no robot-99"):
        progress_of(FIRST.plan, STAMPS, unheard(silent=True), named=[99])


def test_the_fleet_is_not_left_behind_because_the_stations_have_only_just_begun_to_listen():
    early, late = (
        progress_of(FIRST.plan, STAMPS, unheard(silent=silent), ["left-behind:robots"])
        for silent in (False, True)
    )
    assert (list(early.later), early.silent) == (ROBOTS, [])
    assert (late.later, late.silent) == ({}, ROBOTS)


def test_the_fleet_is_not_left_behind_because_the_operator_reaches_no_api(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        site.start(*site.names)
        site.await_ready()
        closed = {"inducts": {"induct-0": f"http://{site.host}:9"}, "token": site.token}
        (site.folder / "endpoints.json").write_text(json.dumps(closed))
        done = skerry("upgrade", "--site", site.folder, "--yes", "--accept", "left-behind:robots")
        assert done.returncode == 1 and "no station's API answers" in done.stderr
