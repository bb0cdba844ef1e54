"""A site whose real vehicles share a floor has traffic control, unless it says that they need none."""

import pytest

from skerry.admin.site_folder import SiteFolder
from skerry.floors.floor import map_text
from skerry.model.scanner import ScannerSettings
from skerry.runtime.config_files import EjectFile, InductFile, RobotFile, read_file
from skerry.runtime.launch import NodeProcess
from tests.runtime.bench import bench, eventually, skerry
from tests.vehicles.test_peers import use_a_vehicle


def has_traffic_control(path):
    folder = SiteFolder(path)
    assert not folder.unapplied_edit(folder.plan())
    return folder.plan().plan.settings.has_scanners


@pytest.mark.parametrize(
    ("robots", "equipment", "expected"),
    [(2, {}, True), (2, {"traffic": {"line": 2}}, True), (2, {"steers_round": True}, False), (1, {}, False)],
)
def test_real_vehicles_that_share_a_floor_get_traffic_control(tmp_path, robots, equipment, expected):
    with bench(tmp_path, inducts=1, robots=robots) as site:
        assert not SiteFolder(site.folder).plan().plan.settings.has_scanners
        for number in range(robots):
            use_a_vehicle(site, 9, f"robot-{number}", serial_number=f"agv-{number}")
        with site.editing("site") as config:
            config["equipment"] = equipment
        applied = skerry("plan", "apply", "--site", site.folder, "--yes", "--accept", "site-stopped")
        assert applied.returncode == 0, applied.stderr
        assert has_traffic_control(site.folder) is expected


def assembled(site, name):
    path, prefix = site.folder / f"{name}.toml", name.partition("-")[0]
    shape = {"robot": RobotFile, "induct": InductFile, "eject": EjectFile}[prefix]
    return NodeProcess(path, read_file(path, shape), prefix, None).assemble()


@pytest.mark.parametrize("name", ["robot-0", "induct-0", "eject-0"])
def test_a_node_adds_the_traffic_control_that_its_plan_lacks(tmp_path, name):
    """An earlier release signed such plans, and so does an operator who names the vehicles afterwards."""
    with bench(tmp_path, inducts=1, robots=2) as site:
        use_a_vehicle(site, 9, "robot-0")
        assembly = assembled(site, name)
        assert not assembly.signed.plan.settings.has_scanners
        assert assembly.context.equipment.is_solid
        assert assembly.context.equipment.scanner == ScannerSettings(warning_field=False)


def test_on_a_floor_with_no_room_for_it_only_the_robots_refuse_to_start(tmp_path):
    (floor := tmp_path / "floor.map").write_text(map_text(["E.....S"]))
    with bench(tmp_path, inducts=1, robots=2, floor=floor) as site:
        use_a_vehicle(site, 9, "robot-0")
        assert not assembled(site, "induct-0").context.equipment.is_solid
        for command in (("robot", site.folder / "robot-0.toml"), ("plan", "apply", "--site", site.folder)):
            refused = skerry(*command)
            assert refused.returncode and "induct-0" in refused.stderr and "steers_round" in refused.stderr


def test_a_trial_has_no_traffic_control(tmp_path):
    with bench(tmp_path, inducts=1, robots=2) as site:
        assert not assembled(site, "robot-0").context.equipment.is_solid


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
