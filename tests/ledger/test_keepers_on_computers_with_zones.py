"""A chute runs in the zone of its computer, though the operator has named zones only for induct stations."""

import pytest
from msgspec import structs

from skerry.admin.site_folder import SiteFolder
from skerry.floors.floor import map_text
from skerry.ledger.keepers import planned_keepers
from tests.admin.test_mirrors_and_zones import run
from tests.induct.fake_site import EJECT, HOME, FakeSite
from tests.known_issues import expect, known_issue

BESIDE = (0, 2, 1, 4, 6, 8)  # each chute runs on this induct station's computer


@pytest.mark.parametrize(
    "chutes_have_zones", [True, pytest.param(False, marks=known_issue(4207, "a chute gets no zone"))]
)
def test_the_keepers_of_a_ledger_are_in_three_zones(tmp_path, chutes_have_zones):
    (floor := tmp_path / "twelve.map").write_text(map_text(["E." * 12, "." * 24, "S..." * 6]))
    hosts = (f"--host=127.0.0.{number + 1}=zone-{number // 2}" for number in range(12))
    said = run("init", floor, "--out", tmp_path / "site", "--inducts=12", "--ejects=6", "--robots=1", *hosts)
    assert "would stop only its own belts" in said
    plan = SiteFolder(tmp_path / "site").plan().plan
    nodes, zone_of = dict(plan.nodes), {}
    for eject, number in enumerate(BESIDE, EJECT):
        induct, port = nodes[HOME + number], nodes[eject].wire.partition(":")[2]
        zone_of[eject] = induct.zone
        wire = f"{plan.hosts()[HOME + number]}:{port}"
        nodes[eject] = structs.replace(nodes[eject], wire=wire, zone=induct.zone * chutes_have_zones)
    assert len(set(zone_of.values())) == 5

    site = FakeSite(12, robots=0, chutes="S" * 6)
    site.plan.eject_places = structs.replace(plan, nodes=nodes).eject_places()
    context = site.nodes[HOME]._context
    zones = [sorted(map(zone_of.get, planned_keepers(context, owner))) for owner in site.inducts]
    expect(all(len(set(three)) == 3 for three in zones), zones)
