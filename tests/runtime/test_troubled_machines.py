"""Nodes on a machine whose name service, disk or files fail."""

import re
import resource
import sys
import time

from skerry.model.telemetry import EJECT_STATUS_EVERY_S
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from tests.runtime.bench import ROOT, bench, eventually, skerry

WITH_A_NAME_SERVICE = """
import pathlib, socket, sys
from skerry.cli import main

hosts = pathlib.Path(sys.argv.pop(1))

def through_the_file(look_up):
    def patched(host, *more, **options):
        if host == "chute" and not hosts.exists():
            raise socket.gaierror(socket.EAI_AGAIN, "Temporary failure in name resolution")
        return look_up(hosts.read_text() if host == "chute" else host, *more, **options)
    return patched

socket.gethostbyname = through_the_file(socket.gethostbyname)
socket.getaddrinfo = through_the_file(socket.getaddrinfo)
main()
"""
"""Runs a node for which the name `chute` has the address in a file, and none while that file is missing."""


def start_with_names(site, name, hosts):
    config = site.folder / f"{name}.toml"
    site.spawn(name, [sys.executable, "-c", WITH_A_NAME_SERVICE, str(hosts), "node", str(config)])


def name_the_chute(site):
    with site.editing("site") as config:
        eject = config["nodes"]["eject-0"]
        eject["wire"] = eject["wire"].replace(site.host, "chute")


def comes_true(look, within_s):
    deadline = time.monotonic() + within_s
    while not (seen := look()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return seen


def test_an_eject_station_is_reached_once_its_name_can_be_looked_up(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        name_the_chute(site)
        (working := tmp_path / "working").write_text(site.host)
        start_with_names(site, "eject-0", working)
        start_with_names(site, "induct-0", late := tmp_path / "late")
        eventually(lambda: "peer_unresolved" in site.log("induct-0") and "started" in site.log("eject-0"))
        late.write_text(site.host)
        eventually(lambda: site.ask("GET", "/healthz").is_success)

        def is_heard():
            ejects = site.ask("GET", "/v1/ejects").json().get("ejects", ())
            return any(eject["age_s"] is not None for eject in ejects)

        assert comes_true(is_heard, 1.5 * EJECT_STATUS_EVERY_S), "induct-0 has never heard eject-0"


def test_a_robot_is_loaded_at_a_station_whose_name_could_not_be_looked_up_at_its_start(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        with site.editing("site") as config:
            induct = config["nodes"]["induct-0"]
            induct["dock"] = induct["dock"].replace(site.host, "chute")
        (working := tmp_path / "working").write_text(site.host)
        for name in ("induct-0", "eject-0"):
            start_with_names(site, name, working)
        start_with_names(site, "robot-0", late := tmp_path / "late")
        eventually(lambda: "started" in site.log("robot-0"))
        assert "peer_unresolved" in site.log("robot-0")
        late.hardlink_to(working)
        site.await_ready()
        assert site.submit("a").is_success
        site.await_state("a", "picked_up", "delivered")


def test_a_failed_lookup_of_its_own_name_does_not_stop_a_node_for_good(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        name_the_chute(site)
        start_with_names(site, "eject-0", tmp_path / "missing")
        eventually(lambda: "chute" in site.log("eject-0"))
        status = comes_true(site.running["eject-0"].poll, 30)
        site.kill("eject-0")
        assert status != 2, site.log("eject-0")


def test_a_node_runs_on_the_plan_on_its_disk_if_its_plan_file_is_damaged(tmp_path):
    with bench(tmp_path, inducts=1) as site:

        def starts():
            return site.log("eject-0").count('"started"')

        site.start("eject-0")
        eventually(starts)
        site.kill("eject-0")
        (site.folder / "site.plan").write_bytes(b"")
        site.start("eject-0")
        eventually(lambda: starts() == 2 or site.running["eject-0"].poll() is not None)
        site.kill("eject-0")
        assert starts() == 2, site.log("eject-0")


def test_a_node_that_can_open_no_file_adopts_a_new_plan(tmp_path):
    """Bug 226."""
    with bench(tmp_path, inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        chute = site.running["eject-0"]
        resource.prlimit(chute.pid, resource.RLIMIT_NOFILE, (3, 3))
        with site.editing("site") as config:
            config["handling_s"] = 0.4
        assert skerry("plan", "apply", "--yes", "--site", site.folder).returncode == 0
        eventually(lambda: "plan_changed" in site.log("eject-0") or chute.poll())
        site.check_alive()


def test_a_small_sites_damaged_plan_file_revives_no_token(tmp_path):
    """The file was all that knew of the revocation, so the station's witnesses have the old plan too."""
    with bench(tmp_path, inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        site.kill("induct-0", "eject-0")
        with site.editing("site") as config:
            config["tokens"] = {}
        (site.folder / "site.plan").write_bytes(b"")
        site.start("induct-0", "eject-0")
        station = site.running["induct-0"]
        eventually(lambda: station.poll() or site.http.get(site.urls["induct-0"] + "/v1/floor").is_success)
        site.kill("induct-0")
        assert station.returncode == 2 and "site.plan" in site.log("induct-0").splitlines()[-1]


def test_sigterm_stops_a_station_whose_disk_is_full(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        assert site.submit("a").is_success
        station, room_for_its_log = site.running["induct-0"], len(site.log("induct-0")) + 8000
        resource.prlimit(station.pid, resource.RLIMIT_FSIZE, (room_for_its_log, room_for_its_log))
        site.start("robot-0")
        eventually(lambda: "disk_not_written" in site.log("induct-0"))
        station.terminate()
        has_stopped = comes_true(lambda: station.poll() is not None, 10)
        site.kill("induct-0")
        assert has_stopped, "it still runs 10 s after SIGTERM"


def test_a_robots_files_stay_within_the_documented_bound(tmp_path):
    bound_mb = re.search(r"^\| robot \|.*\| ([\d.]+) MB \|$", (ROOT / "docs/bounds.md").read_text(), re.M)[1]
    disks = [SqliteDisk(tmp_path / name) for name in ("robot-0.db", "robot-0.deck")]
    for number in range(300):
        for disk in disks:
            disk.commit({"key": number.to_bytes(2)})
    size_mb = sum(path.stat().st_size for path in tmp_path.iterdir()) / 1e6
    for disk in disks:
        disk.close()
    assert size_mb <= float(bound_mb), f"{size_mb:.1f} MB"
