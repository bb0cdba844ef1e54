"""A sort plan's requirements are added to those that a task has when its redirect acts. Bug 1318."""

from skerry.client import Client, Redirection, SortPlan
from tests.runtime.bench import bench


def test_an_old_copy_of_a_task_drops_no_requirement(tmp_path):
    (tmp_path / "plan.csv").write_text("destination,eject,requires\nYORK,eject-0,cold\nHULL,eject-0,wet\n")
    plan = SortPlan(tmp_path / "plan.csv")
    with bench(tmp_path, inducts=1, robots=2) as site, Client(site.folder, patience_s=60) as hub:
        with site.editing("site") as settings:
            settings["nodes"]["robot-0"]["capabilities"] = ["cold", "oversize"]
            settings["nodes"]["robot-1"]["capabilities"] = ["wet"]
        site.start("induct-0", "eject-0")
        task = hub.submit("P", "induct-0", "eject-0")
        hub.redirect("P", "induct-0", "eject-0", requires="oversize")
        york, hull = hub.redirect_many(Redirection(task, destination=one, sort_plan=plan) for one in plan)
        assert (york.requires, hull.status) == (("cold", "oversize"), 422)
