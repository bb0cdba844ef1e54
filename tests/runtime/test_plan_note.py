"""A robot that loses its disk does not go back to a plan without traffic control."""

from types import SimpleNamespace

from msgspec.structs import replace

from skerry.admin.site_folder import SiteFolder
from skerry.runtime.config_files import RobotFile, read_file
from skerry.runtime.drivers.plugins import Port
from skerry.runtime.launch import NodeProcess
from tests.runtime.bench import bench


def test_a_robot_on_a_new_disk_keeps_the_traffic_control_that_its_plan_file_lacks(tmp_path, monkeypatch):
    real = SimpleNamespace(driver=SimpleNamespace(is_stand_in=False))
    monkeypatch.setattr("skerry.runtime.launch.drivers_of", lambda *_: {Port.VEHICLE: real})
    monkeypatch.setattr("skerry.runtime.launch.log_as", lambda *_: None)
    with bench(tmp_path, inducts=1, robots=1) as site:
        path, plan_file = site.folder / "robot-0.toml", SiteFolder(site.folder).plan_file

        def starts_with_scanners(disk):
            node = replace(read_file(path, RobotFile), disk=tmp_path / disk)
            return NodeProcess(path, node, "robot", None).assemble().signed.plan.settings.has_scanners

        installed = plan_file.read_bytes()
        with site.editing("site") as config:
            config["equipment"] = {"traffic": {}, "scanner": {}}
        adopted = SiteFolder(site.folder).plan()
        plan_file.write_bytes(installed)
        assert not starts_with_scanners("first.sqlite")

        node = replace(read_file(path, RobotFile), disk=tmp_path / "second.sqlite")
        process = NodeProcess(path, node, "robot", None)
        process.disk.keep(adopted)
        assert process.assemble().signed == adopted
        assert starts_with_scanners("empty.sqlite")
