"""What people do to a site of real processes, rightly and wrongly."""

import shutil
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import click
import httpx
import pytest
from click.testing import CliRunner

from skerry.admin.plan_draft import read_draft
from skerry.admin.site_folder import SiteFolder
from skerry.cli import skerry as command_line
from skerry.cli.plan_change import SiteChange
from skerry.floors.floor import read_floor
from skerry.runtime.config_files import Bench
from skerry.runtime.drivers.bench_driver import bench_cell
from tests.runtime.bench import FOUR_INDUCTS, MAP, bench, eventually, own_address, skerry


def plan(site, *arguments, status=0):
    done = skerry("plan", *arguments, "--site", site.folder)
    assert done.returncode == status and "Traceback" not in done.stderr, done.stdout + done.stderr
    return done.stdout + done.stderr


def keep_on_todays_plan(site, name):
    """As on a machine of its own, to which nobody copies a later site.plan."""
    shutil.copy(site.folder / "site.plan", site.folder / f"{name}.plan")
    with site.editing(name) as node:
        node["plan"] = f"{name}.plan"


def refusal(site, name):
    """The last words of a node that has stopped itself."""
    assert site.running.pop(name).wait(timeout=90) == 2
    assert "Traceback" not in site.log(name)
    return site.log(name).splitlines()[-1]


def test_a_letter_added_to_the_map_readdresses_no_saved_parcel_and_an_old_robot_catches_up(tmp_path):
    with bench(tmp_path, inducts=1, ejects=2) as site:
        keep_on_todays_plan(site, "robot-0")
        site.start("induct-0", "eject-0", "eject-1")
        site.await_ready()
        assert site.submit("SAVED", "eject-0").status_code == 201
        floor = site.folder / "floor.map"
        floor.write_text(floor.read_text().replace("E........", "E.S......"))  # the first in reading order

        site.kill("induct-0")
        site.start("induct-0")
        site.await_ready()
        assert "edits_not_applied" in site.log("induct-0")
        assert "skerry plan add eject --at 2 0" in plan(site, "apply", "--yes", status=2)

        assert "Added eject-2" in plan(site, "add", "eject", "--at", 2, 0)
        assert "add eject-2 at x=2, y=0" in plan(site, "apply", "--yes")
        site.start("eject-2")
        assert eventually(lambda: site.submit("NEW", "eject-2")).status_code == 201
        site.start("robot-0")
        assert site.await_state("NEW", "delivered")["eject"] == "eject-2"
        assert site.await_state("SAVED", "delivered")["eject"] == "eject-0"
        assert site.insist("GET", "/v1/floor").json()["ejects"]["eject-0"] == {"x": 0, "y": 4}


def test_an_eject_station_is_removed_in_two_steps_and_its_tasks_can_still_be_read(tmp_path):
    with bench(tmp_path, inducts=3, ejects=2) as site:
        site.start(*site.names)
        site.await_ready()
        site.submit("DONE", "eject-1")
        site.await_state("DONE", "delivered")
        files = {path: path.read_bytes() for path in map(site.folder.joinpath, ("site.toml", "floor.map"))}
        signed = (site.folder / "site.plan").read_bytes()
        assert "`skerry plan close eject-1`" in plan(site, "remove", "eject-1", status=2)
        with site.editing("site") as config:
            del config["nodes"]["eject-1"]
        (floor := site.folder / "floor.map").write_text(floor.read_text().replace(".S\n", "..\n"))
        assert "Unsafe: eject-1 still takes tasks" in plan(site, "apply", "--yes", status=1)
        assert (site.folder / "site.plan").read_bytes() == signed
        for path, data in files.items():
            path.write_bytes(data)

        plan(site, "close", "eject-1")
        plan(site, "apply", "--yes")
        assert site.submit("LATE", "eject-1").status_code == 422
        assert site.submit("DONE", "eject-1").status_code == 200
        plan(site, "remove", "eject-1")
        plan(site, "apply", "--yes")
        assert "eject-1 has been removed" in refusal(site, "eject-1")
        for at in site.urls:
            assert site.insist("GET", "/v1/tasks/DONE?induct=induct-0", at).json()["state"] == "delivered"
        assert [task["id"] for task in site.insist("GET", "/v1/tasks").json()["tasks"]] == ["DONE"]
        assert "Added eject-2" in plan(site, "add", "eject", "--at", 8, 4)


def test_a_new_robot_delivers_to_an_eject_station_that_has_never_heard_of_it(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        for name in ("induct-0", "eject-0"):
            keep_on_todays_plan(site, name)
        plan(site, "add", "robot", "--at", 1, 1)
        site.start("robot-1")
        assert "has no robot-1. Add it with" in refusal(site, "robot-1")
        plan(site, "apply", "--yes")  # while every station is off
        site.start("induct-0", "eject-0", "robot-1")
        site.await_ready()
        site.submit("P")
        assert site.await_state("P", "delivered")["robot"] == "robot-1"


def test_a_station_that_is_moved_leaves_no_second_copy_behind(tmp_path):
    with bench(tmp_path, inducts=3) as site:
        site.start(*site.names)
        site.await_ready()
        site.submit("BEFORE")
        site.await_state("BEFORE", "delivered")
        old = site.running["induct-0"]
        old.send_signal(signal.SIGSTOP)  # as if it had lost its cable
        with site.editing("site") as config:
            table = config["nodes"]["induct-0"]
            for link in ("dock", "wire", "http"):
                table[link] = table[link].replace(site.host, own_address()[0])
        assert "move induct-0's wire address" in plan(site, "apply", "--yes")
        with site.editing("induct-0") as node:
            node["disk"], node["belt_memory"] = "spare/induct-0.db", "spare/induct-0.belt"
        site.running["old"], site.urls["induct-0"] = old, f"http://{table['http']}"
        site.start("induct-0")
        site.await_ready()

        old.send_signal(signal.SIGCONT)
        assert site.running.pop("old").wait(timeout=90) == 2
        assert "is another copy of this node running?" in site.log("induct-0")
        assert site.submit("BEFORE").json()["state"] == "delivered"
        site.submit("AFTER")
        site.await_state("AFTER", "delivered")


def test_a_loading_in_doubt_outlasts_a_plan_that_restarts_its_station(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        with site.editing("site") as config:
            config["handling_s"] = 3.0
        site.start(*site.names)
        site.submit("P")
        eventually(lambda: '"pick"' in site.log("robot-0"))
        site.running["robot-0"].send_signal(signal.SIGSTOP)
        with site.editing("site") as config:
            config["handling_s"] = 0.3
            table = config["nodes"]["induct-0"]
            table["dock"] = table["dock"].replace(site.host, own_address()[0])
        plan(site, "apply", "--yes", "--accept", "stop:induct-0")
        eventually(lambda: "restarting_for_plan" in site.log("induct-0"))
        site.await_ready()
        site.running["robot-0"].send_signal(signal.SIGCONT)
        assert site.await_state("P", "delivered", "undeliverable")["state"] == "delivered"
        assert site.log("robot-0").count('"pick"') == 1


def test_a_node_refuses_the_disk_of_another_node_or_site(tmp_path):
    with bench(tmp_path / "a", inducts=1, ejects=2) as site, bench(tmp_path / "b", inducts=1) as other:
        for each in (site, other):
            each.start("eject-0")
            eventually(lambda each=each: "started" in each.log("eject-0"))
            each.kill("eject-0")
        for disk, words in (
            (site.folder / "state/eject-0.db", "holds the state of eject-0, not the state of eject-1"),
            (other.folder / "state/eject-0.db", "the disk is from site"),
        ):
            with site.editing("eject-1") as node:
                node["disk"] = str(disk)
            site.start("eject-1")
            assert words in (said := refusal(site, "eject-1")) and str(disk) in said


def test_edits_keep_the_operators_comments_and_an_old_plan_file_takes_no_version_back(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        draft, first = site.folder / "site.toml", (site.folder / "site.plan").read_bytes()
        draft.write_text("# the north hall\n" + draft.read_text())
        site.start("induct-0", "eject-0")
        site.await_ready()
        plan(site, "close", "--aisle", 3, 1, 5, 1)
        assert "close 3 cells within x=3 to 5, y=1 to 1" in plan(site, "diff")
        assert (site.folder / "site.plan").read_bytes() == first
        plan(site, "apply", "--yes")

        (site.folder / "site.plan").write_bytes(first)
        plan(site, "reopen", "--aisle", 3, 1, 5, 1)
        said = plan(site, "apply", "--yes")
        assert "Version 4 would:\n  open 3 cells" in said
        assert "eject-0: version 4, Skerry" in plan(site, "status")
        assert draft.read_text().startswith("# the north hall\n")


@pytest.mark.full
def test_no_node_is_removed_while_a_parcel_depends_on_it_unless_that_is_accepted(tmp_path):
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS, ejects=2) as site:
        with site.editing("robot-0") as robot:
            robot["vehicle"] |= {"start": [0, 0], "speed_m_s": 0.02}
        site.start(*site.names)
        site.await_ready()
        site.submit("CARRIED", "eject-1")
        site.await_state("CARRIED", "picked_up")
        site.submit("WAITING", "eject-0", at="induct-2")
        plan(site, "close", "eject-1")
        plan(site, "apply", "--yes")
        for name in ("robot-0", "eject-1", "induct-2"):
            plan(site, "remove", name)
        said = plan(site, "diff", status=1)
        assert "robot-0 may be carrying a parcel (CARRIED of induct-0)" in said
        assert "on its way to eject-1 (CARRIED of induct-0)" in said and "induct-2 is running" in said

        site.kill("induct-2", "eject-1", "robot-0")
        assert "induct-2 may have parcels on its belt (WAITING of induct-2)" in plan(site, "diff", status=1)
        accepted = [f"--accept=stranded:{name}" for name in ("robot-0", "eject-1", "induct-2")]
        plan(site, "apply", "--yes", *accepted[:2], status=1)
        assert "induct-2 is retired" in plan(site, "apply", "--yes", *accepted)

        def outcome():
            return site.ask("GET", "/v1/tasks/WAITING?induct=induct-2").json().get("reason")

        assert eventually(outcome) == "induct_retired"


def test_a_site_of_two_induct_stations_grows_to_five_only_in_two_steps(tmp_path):
    with bench(tmp_path, inducts=2) as site:
        for x in (1, 2):
            plan(site, "add", "induct", "--at", x, 1)
        plan(site, "diff")
        plan(site, "add", "induct", "--at", 3, 1)
        assert "add one or two, apply, start them" in plan(site, "apply", "--yes", status=1)


def test_a_station_keeps_its_epoch_and_its_connections_through_a_new_plan_and_a_new_key(tmp_path):
    with bench(tmp_path, inducts=3) as site:
        site.start(*site.names)
        site.await_ready()
        with site.http.stream("GET", site.urls["induct-0"] + "/v1/outcomes") as stream:
            before = site.insist("GET", "/v1/station").json()
            site.submit("P")
            plan(site, "close", "--aisle", 3, 1, 5, 1)
            with site.editing("site") as config:
                config["induct"]["queue"] = 3
            plan(site, "apply", "--yes")
            assert skerry("keys", "rotate", "--site", site.folder).returncode == 0
            site.submit("Q")
            outcomes = (line for line in stream.iter_lines() if line.startswith("data:"))
            assert all('"delivered"' in next(outcomes) for _ in "PQ")
        after, floor = (site.insist("GET", path).json() for path in ("/v1/station", "/v1/floor"))
        assert (after["epoch"], after["queue"], floor["queue"]) == (before["epoch"], 3, 3)
        assert floor["rows"][1][3:6] == "@@@"
        assert [site.log(name).count('"started"') for name in site.names] == [1] * len(site.names)


def test_a_stream_ends_when_its_token_is_revoked(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        token = skerry("token", "add", "leaked", "--role", "read", "--site", site.folder).stdout.strip()
        plan(site, "apply", "--yes")
        site.start("induct-0", "eject-0")
        site.await_ready()
        headers = {"Authorization": f"Bearer {token}"}
        with site.http.stream("GET", site.urls["induct-0"] + "/v1/outcomes", headers=headers) as stream:
            with site.editing("site") as config:
                del config["tokens"]["leaked"]
            plan(site, "apply", "--yes")
            site.submit("SECRET")
            site.insist("POST", "/v1/tasks/SECRET/cancel")
            assert stream.status_code == 200
            assert not any("SECRET" in line for line in stream.iter_lines())
        assert "Traceback" not in site.log("induct-0") and '"error"' not in site.log("induct-0")


def test_requests_that_a_new_address_cuts_off_lose_their_connections_and_leave_no_traceback(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        with site.editing("site") as config:
            table = config["nodes"]["induct-0"]
            table["dock"] = table["dock"].replace(site.host, own_address()[0])
        address = httpx.URL(site.urls["induct-0"])
        with (
            socket.create_connection((address.host, address.port), timeout=90) as slow,
            site.http.stream("GET", site.urls["induct-0"] + "/v1/outcomes") as stream,
        ):
            head = ["POST /v1/tasks HTTP/1.1", "Host: a", f"Authorization: Bearer {site.token}"]
            slow.sendall("\r\n".join([*head, "Content-Length: 9", "", ""]).encode())
            plan(site, "apply", "--yes", "--accept", "stop:induct-0")
            with pytest.raises(httpx.TransportError):
                stream.read()
            with suppress(ConnectionResetError):
                assert slow.recv(100) == b""
        site.await_ready()
        assert "Traceback" not in site.log("induct-0") and '"error"' not in site.log("induct-0")


def test_a_request_that_waits_gets_its_503_before_the_station_restarts_for_a_plan(tmp_path):
    with bench(tmp_path, inducts=2) as site, ThreadPoolExecutor() as threads:
        with site.editing("site") as config:
            config["induct"]["answer_s"] = 600.0
        site.start("induct-0", "induct-1", "eject-0")
        site.await_ready()
        site.kill("induct-1")
        waiting = threads.submit(
            site.ask, "POST", "/v1/tasks", json={"id": "P", "eject": "eject-0"}, timeout=90
        )
        with site.editing("site") as config:
            config["radio"]["mtu"] = 1000
        accepted = ("--accept", "off:induct-1", "--accept", "stop:induct-0")
        skerry("plan", "apply", "--yes", *accepted, "--site", site.folder)
        assert waiting.result().status_code == 503


def test_so_does_a_request_that_is_still_on_its_way(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        with site.editing("site") as config:
            config["radio"]["mtu"] = 1000
        address, answer = httpx.URL(site.urls["induct-0"]), b""
        with socket.create_connection((address.host, address.port), timeout=90) as slow:
            slow.sendall(b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
            while b"alive" not in answer:
                answer += slow.recv(1000)
            plan(site, "apply", "--yes", "--accept", "stop:induct-0")
            answer = b""
            with suppress(ConnectionError):
                slow.sendall(b"GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
                answer = slow.recv(1000)
        assert answer, "it got no answer"


def test_no_request_is_reset_or_refused_while_a_station_restarts_for_plans(tmp_path):
    """Bug 367. One client keeps its connection, and the other makes a new one for each request."""
    with bench(tmp_path, inducts=1) as site, ThreadPoolExecutor() as threads:
        site.start("induct-0", "eject-0")
        site.await_ready()
        done = threading.Event()

        def keep_asking(connection):
            statuses = set()
            with httpx.Client(headers=site.http.headers, trust_env=False, timeout=90) as client:
                while not done.wait(0.002):
                    url = site.urls["induct-0"] + "/v1/tasks"
                    statuses.add(client.get(url, headers={"Connection": connection}).status_code)
            return statuses

        clients = [threads.submit(keep_asking, connection) for connection in ("keep-alive", "close")]
        try:
            for mtu in (1000, 1100):
                with site.editing("site") as config:
                    config["radio"]["mtu"] = mtu
                plan(site, "apply", "--yes", "--accept", "stop:induct-0")
                site.await_ready()
        finally:
            done.set()
        assert all({200} <= client.result() <= {200, 503} for client in clients)
        assert site.log("induct-0").count("restarting_for_plan") == 2


def test_a_station_whose_api_moves_serves_only_at_the_new_address(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        first, second = site.urls["induct-0"], "http://{}:{}".format(*own_address())
        for old, new in ((first, second), (second, first)):
            with site.editing("site") as config:
                config["nodes"]["induct-0"]["http"] = new.removeprefix("http://")
            plan(site, "apply", "--yes", "--accept", "stop:induct-0")
            site.urls["induct-0"] = new
            site.await_ready()
            with pytest.raises(httpx.ConnectError):
                httpx.get(old + "/healthz", trust_env=False)


def test_a_bench_robot_with_no_disk_starts_though_a_plan_has_closed_its_first_cell():
    floor = read_floor(MAP)
    assert floor.reachable[bench_cell(floor, Bench(start=(3, 2)), None, plan_version=2)]


def test_and_it_delivers_a_parcel(tmp_path):
    """Bug 366, on real processes."""
    with bench(tmp_path, inducts=1) as site:
        with site.editing("robot-0") as robot:
            robot["vehicle"]["start"] = [4, 1]
        site.start("induct-0", "eject-0")
        site.await_ready()
        plan(site, "close", "--aisle", 3, 1, 5, 1)
        plan(site, "apply", "--yes")
        site.start("robot-0")
        site.submit("P")
        assert site.await_state("P", "delivered")["robot"] == "robot-0"


def move_the_api_ports(site):
    with site.editing("site") as config:
        for name in site.urls:
            host, _, port = config["nodes"][name]["http"].partition(":")
            config["nodes"][name]["http"] = f"{host}:{int(port) + 1000}"


def test_an_abandoned_plan_is_completed_only_if_it_is_still_safe(tmp_path):
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS) as site:
        site.start(*site.names)
        site.await_ready()
        move_the_api_ports(site)
        folder = SiteFolder(site.folder)
        draft = read_draft(folder.draft_file)._replace(edited_from=folder.edited_from())
        SiteChange(folder, patience_s=90).decide(draft, None)  # chosen, and never published
        site.kill("induct-2")

        refused = skerry("keys", "rotate", "--site", site.folder)
        assert refused.returncode == 1 and "--accept stop:induct-0" in refused.stdout, refused.stderr
        assert "induct-0: version 2," in plan(site, "status")
        assert site.submit("P").status_code == 201

        site.start("induct-2")
        site.await_ready()
        assert "another command came first" in skerry("keys", "rotate", "--site", site.folder).stderr


def test_a_plan_is_checked_again_once_the_operator_has_said_yes(tmp_path, monkeypatch):
    with bench(tmp_path, inducts=3) as site:
        site.start(*site.names)
        site.await_ready()
        move_the_api_ports(site)
        monkeypatch.setattr(click, "confirm", lambda *_, **__: site.kill("induct-2"))
        done = CliRunner().invoke(command_line, ["plan", "apply", "--site", str(site.folder)])
        assert done.exit_code == 1 and "--accept stop:induct-0" in done.output, done.output
        assert "induct-0: version 2," in plan(site, "status")
