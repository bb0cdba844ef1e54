"""A plan lets a stand load vehicles that read no barcodes only if the operator accepts that risk."""

import pytest
from msgspec.structs import replace

from skerry.admin.blind_stands import why_a_stand_would_stop
from skerry.admin.upgrade import Progress
from tests.admin.test_commands import site
from tests.admin.test_inventory import SHORT, VDA, VEHICLE, folder, init

__all__ = ["folder", "init", "site"]

APPLY, ACCEPT = ("plan", "apply", "--yes"), "--accept=blind-stand"


def has_blind_stands(folder):
    assert not folder.unapplied_edit(folder.plan())
    return folder.plan().plan.settings.equipment.blind_stands is True


@pytest.fixture
def at_level_1(site, monkeypatch):
    """Every node has been upgraded."""
    first = site.folder.plan()
    site.folder.save(site.folder.sign(replace(first.plan, protocol_level=1), first.site))
    site.start()
    nodes = {"releases": {}, "upgraded": [], "restart": {}, "later": {}, "silent": []}
    found = Progress(release="", highest_level=2, protocol_level=1, **nodes)
    monkeypatch.setattr("skerry.cli.upgrade._survey", lambda *_: found)
    return site


def test_the_word_alone_turns_it_on_and_an_edit_alone_does_not(site):
    unedited = site.folder.draft_file.read_text()
    site.edit("site.toml", "[induct]", "[equipment]\nblind_stands = true\n[induct]")
    status, said = site.run(*APPLY)
    assert status == 1 and "`--accept blind-stand`" in said
    site.folder.draft_file.write_text(unedited)
    assert site.run(*APPLY, ACCEPT)[0] == 0 and has_blind_stands(site.folder)
    assert "No change" in site.run(*APPLY)[1]


@pytest.mark.parametrize("is_accepted", [False, True])
def test_a_new_site_with_stands_names_the_risk_or_has_it(init, folder, is_accepted):
    said = init(SHORT.format(VDA) + VEHICLE, *[ACCEPT] * is_accepted)
    assert ("would load no parcel onto robot-0" not in said) is has_blind_stands(folder) is is_accepted


def test_a_plan_that_the_last_release_must_read_can_t_have_it(at_level_1):
    status, said = at_level_1.run(*APPLY, ACCEPT)
    assert status == 2 and "needs protocol level 2" in said


def test_an_upgrade_stops_no_stand_unasked(at_level_1):
    at_level_1.edit("robot-0.toml", '"bench"', '"vda5050"')
    status, said = at_level_1.run("upgrade", "--yes")
    assert status == 1 and "`--accept blind-stand`" in said
    assert at_level_1.run("upgrade", "--yes", ACCEPT)[0] == 0 and has_blind_stands(at_level_1.folder)


def test_a_real_vehicle_whose_file_is_only_on_its_machine_counts_as_blind(site):
    """Bug 4262."""
    signed = site.folder.plan()
    assert not why_a_stand_would_stop(site.folder, signed)
    settings = replace(
        signed.plan.settings, equipment=replace(signed.plan.settings.equipment, real="vehicles")
    )
    real = site.folder.sign(replace(signed.plan, settings=settings), signed.site)
    assert "would load no parcel onto robot-0" in why_a_stand_would_stop(site.folder, real)
