"""A site whose real vehicles share a floor states their data sheet, unless they steer round each other."""

from pathlib import Path

import pytest
from click.testing import CliRunner

from skerry.admin.plan_draft import read_draft
from skerry.admin.site_edits import add_token, editing, with_real_hardware
from skerry.admin.site_folder import SiteFolder
from skerry.cli import skerry as command
from skerry.floors.floor import map_text
from skerry.model.api_tokens import Role
from skerry.model.errors import BadInput
from skerry.runtime.drivers.declared import why_unfit
from skerry.runtime.drivers.plugins import Port, load_driver
from tests.admin.test_mirrors_and_zones import run
from tests.runtime.bench import bench, eventually, skerry
from tests.vehicles.test_peers import use_a_vehicle
from tests.vehicles.test_shared_site import DATA_SHEET


def with_vehicles(site, equipment, radio=(("eject_radios", False),)):
    """Edits the files, and returns what `skerry plan apply` then says."""
    before = SiteFolder(site.folder).plan()
    for name in site.names:
        if name.startswith("robot"):
            use_a_vehicle(site, 9, name, serial_number=name)
    with editing(SiteFolder(site.folder), unfinished=True) as config:
        config["equipment"] = equipment
        config["radio"].update(radio)
    words = "plan", "apply", "--site", site.folder, "--yes", "--accept", "never-started", "--patience", 0
    done = CliRunner().invoke(command, list(map(str, words)))
    assert (done.exit_code == 0) is (SiteFolder(site.folder).plan() != before), done.output
    return f"{done.output}{done.exception or ''}"


@pytest.mark.parametrize(
    ("robots", "equipment", "expected"),
    [
        (2, DATA_SHEET, True),
        (2, DATA_SHEET | {"traffic": {"line": 2}}, True),
        (2, {"steers_round": True}, False),
        (1, {}, False),
    ],
)
def test_real_vehicles_that_share_a_floor_get_traffic_control(tmp_path, robots, equipment, expected):
    with bench(tmp_path, inducts=1, robots=robots) as site:
        folder, vehicle = SiteFolder(site.folder), load_driver(Port.VEHICLE, "vda5050")
        assert "is for a trial" in why_unfit(vehicle, folder.plan().plan)
        with_vehicles(site, equipment)
        assert not folder.unapplied_edit(folder.plan())
        assert folder.plan().plan.settings.has_scanners is expected
        assert not why_unfit(vehicle, folder.plan().plan)


def test_no_plan_is_signed_with_a_guessed_data_sheet_or_guessed_radios(tmp_path):
    with bench(tmp_path, inducts=1, robots=2) as site:
        before, sheet = SiteFolder(site.folder).plan(), DATA_SHEET["scanner"]
        assert "expected eject_radios under [radio]." in with_vehicles(site, DATA_SHEET, radio=())
        assert "accel_m_s2 under [equipment]; body_m, side_m" in with_vehicles(site, {})
        for key in ("body_m", "front_m", "brake_m_s2", "response_s", "warning_field"):
            partial = DATA_SHEET | {"scanner": {name: sheet[name] for name in sheet.keys() - {key}}}
            assert f"expected {key} under [equipment.scanner]." in with_vehicles(site, partial)
        assert SiteFolder(site.folder).plan().digest == before.digest


@pytest.mark.parametrize(("equipment", "why"), [({}, "for a trial"), ({"real": "vehicles"}, "data sheet")])
def test_a_real_vehicle_does_not_start_under_a_plan_that_was_signed_without_it(tmp_path, equipment, why):
    with bench(tmp_path, inducts=1, robots=2) as site:
        with site.editing("site") as config:
            config["equipment"] = equipment
        use_a_vehicle(site, 9, "robot-0")
        refused = skerry("robot", site.folder / "robot-0.toml")
        assert refused.returncode == 2 and why in refused.stderr


def test_a_curve_that_forbids_rotation_is_refused_for_vehicles_with_scanners(tmp_path):
    with bench(tmp_path, inducts=3, robots=2, floor=Path("scenarios/racetrack.lif").resolve()) as site:
        assert "forbids rotation on the curve" in with_vehicles(site, DATA_SHEET)
        assert not SiteFolder(site.folder).plan().plan.settings.has_scanners


def test_what_is_in_force_already_holds_up_no_other_change(tmp_path):
    """Bug 4263. The last release signed such curves, with a data sheet that it had guessed."""
    with bench(tmp_path, inducts=3, robots=2, floor=Path("scenarios/racetrack.lif").resolve()) as site:
        with site.editing("site") as config:
            config["equipment"] = {"real": "vehicles", "accel_m_s2": 2.0, "traffic": {}, "scanner": {}}
        folder = SiteFolder(site.folder)
        add_token(folder, "night-shift", Role.READ)
        assert "night-shift" in with_real_hardware(folder, read_draft(folder.draft_file)).tokens
        with editing(folder, unfinished=True) as config:
            config["equipment"]["accel_m_s2"] = 1.0
        with pytest.raises(BadInput, match="guesses neither"):
            with_real_hardware(folder, read_draft(folder.draft_file))


def test_a_floor_with_no_room_for_traffic_control_is_refused(tmp_path):
    (floor := tmp_path / "floor.map").write_text(map_text(["E.....S"]))
    with bench(tmp_path, inducts=1, robots=2, floor=floor) as site:
        said = with_vehicles(site, DATA_SHEET)
        assert "induct-0" in said and "steers_round" in said
        assert not SiteFolder(site.folder).plan().plan.settings.equipment.declared


def test_a_real_site_never_becomes_a_trial_again(tmp_path):
    with bench(tmp_path, inducts=1, robots=1) as site:
        with_vehicles(site, {})
        (site.folder / "robot-0.toml").unlink()
        with editing(SiteFolder(site.folder)) as config:
            del config["equipment"]
        assert "No change" in run("plan", "apply", "--site", site.folder, "--yes")


def test_a_trial_has_no_traffic_control(tmp_path):
    with bench(tmp_path, inducts=1, robots=2) as site:
        assert "No change" in run("plan", "apply", "--site", site.folder, "--yes")
        assert not SiteFolder(site.folder).plan().plan.settings.equipment.is_solid


@pytest.mark.full
def test_stand_ins_work_on_a_site_with_traffic_control_and_let_its_crawl_end(tmp_path):
    with bench(tmp_path, inducts=1, robots=2) as site:
        for body_m in (0.7, 0.6):
            with site.editing("site") as config:
                config["equipment"] = {"traffic": {}, "scanner": {"body_m": body_m}}
        folder = SiteFolder(site.folder)
        assert folder.plan().plan.crawls
        site.start(*site.names)
        assert site.submit("P1", "eject-0").status_code == 201
        site.await_state("P1", "delivered")

        def has_ended_the_crawl():
            skerry("plan", "apply", "--site", site.folder, "--yes")
            return not folder.plan().plan.crawls

        eventually(has_ended_the_crawl)
