"""A site of real processes whose folder is copied, restored, or rolled back as a snapshot would be."""

import subprocess

from skerry.model.tasks import STAMP_HEADER
from tests.runtime.bench import bench, eventually, skerry

NODES = "induct-0", "eject-0"


def restart_after(site, command):
    site.kill(*site.running)
    subprocess.run(command, shell=True, cwd=site.folder, check=True)
    site.start(*NODES)
    eventually(lambda: site.ask("GET", "/v1/station").json().get("waiting") is not None)
    return site.ask("GET", "/v1/station").json()


def test_a_site_that_is_moved_restored_and_rolled_back(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        restart_after(site, "true")
        assert site.submit("P-1").status_code == 201
        status = skerry("status", "--induct", "induct-0", "--site", site.folder)
        assert status.returncode == 0 and "note: induct-0 has had a submission without" in status.stdout

        moved = restart_after(site, "mv state original && cp -a original state && tar cf backup.tar state")
        assert moved["phase"] == "lost" and "`skerry moved induct-0`" in moved["detail"]
        assert skerry("moved", "induct-0", "--site", site.folder).returncode == 0
        site.await_state("P-1", "waiting")
        saved = site.insist_stamped("POST", "/v1/tasks", json={"id": "P-2", "eject": "eject-0"})
        assert saved.status_code == 201

        # The station's whole folder goes back, so its start note can't tell.
        originals = "rm -r state induct-0.started && mv original state"
        assert restart_after(site, originals)["phase"] == "serving"
        shown = site.ask("GET", "/v1/tasks/P-2", headers={STAMP_HEADER: saved.headers[STAMP_HEADER]})
        assert shown.status_code == 503
        assert skerry("moved", "induct-0", "--site", site.folder).returncode == 1

        assert restart_after(site, "tar xf backup.tar")["phase"] == "lost"
        assert skerry("accept-loss", "induct-0", "--site", site.folder).returncode == 0
        assert restart_after(site, "chmod -R go-rwx state")["phase"] == "serving"
