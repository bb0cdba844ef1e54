"""A site whose real vehicles share a floor has traffic control, unless it says that they need none."""

from skerry.admin.site_folder import SiteFolder
from tests.known_issues import expect, known_issue
from tests.runtime.bench import bench, skerry
from tests.vehicles.test_peers import use_a_vehicle


@known_issue(2021, "by default nothing keeps real vehicles apart, so they touch and deadlock")
def test_two_real_vehicles_get_traffic_control(tmp_path):
    with bench(tmp_path, inducts=1, robots=2) as site:
        for number in range(2):
            use_a_vehicle(site, 9, f"robot-{number}", serial_number=f"agv-{number}")
        applied = skerry("plan", "apply", "--site", site.folder, "--yes", "--accept", "site-stopped")
        assert applied.returncode == 0, applied.stderr
        expect(SiteFolder(site.folder).plan().plan.settings.has_scanners, "the plan has no scanners")
