"""The commands, as real processes."""

import json
import os
import shutil
import signal
import socket
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path

import httpx
import psutil
import pytest

from skerry.model.node_names import NodeId, id_of
from skerry_testbed.history import events, read_history
from skerry_testbed.report import conclude
from tests.process.tiny_floor import Command, all_gone, eventually, loopback_hosts, scenario_in

LOAD = "[[load]]\nper_hour = 3600\n"
FAULTS = """
[[fault]]
at_s = 2
kind = "crash"
target = "induct"
for_s = 1
disk = "old"

[[fault]]
at_s = 2
kind = "pause"
count = 2
for_s = 1
"""


@pytest.mark.parametrize("options", [(), pytest.param(("--strategy", "central"), marks=pytest.mark.full)])
def test_a_run_delivers_every_parcel_through_faults(tmp_path: Path, options: tuple[str, ...]) -> None:
    scenario = scenario_in(tmp_path, "duration_s = 6", LOAD + FAULTS)
    with Command("run", scenario, tmp_path / "out", *options) as run:
        assert run.finish() == 0
    history = read_history(run.out)
    saved = sorted(ack.task for ack in history.of(events.Ack))
    assert saved
    assert saved == sorted(drop.task for drop in history.of(events.Drop) if drop.at)
    assert sorted(down.kind for down in history.of(events.Down)) == ["crash", "pause", "pause"]
    assert len(history.of(events.Up)) == 3
    report = json.loads((run.out / "report.json").read_text())
    assert report["cores"] > 0
    assert report["robot_pss_mb"] > 0
    sample = history.of(events.MemorySample)[0]
    assert any(table.startswith("net.Transceiver.") for table in sample.tables) or options
    assert min(sample.heap_blocks, sample.disk_bytes) > 0
    assert 0 < sample.private_mb <= sample.pss_mb


def test_shared_air_carries_frames(tmp_path: Path) -> None:
    scenario = scenario_in(tmp_path, "duration_s = 6", LOAD + '[radio]\nmac = "csma"\n')
    with Command("run", scenario, tmp_path / "out") as run:
        assert run.finish() == 0
    assert sum(traffic.frames_heard for traffic in read_history(run.out).of(events.Traffic))


def test_up_serves_outsiders_takes_faults_and_leaves_nothing_when_killed(tmp_path: Path) -> None:
    with Command("up", scenario_in(tmp_path), tmp_path / "out") as up:
        assert up.ask("induct-0", "POST", "/v1/tasks", {"id": "a/1", "eject": "eject-1"}).status_code == 201
        eventually(lambda: up.ask("induct-0", "GET", "/v1/tasks/a/1").json()["state"] == "delivered")

        assert httpx.post(up.endpoints["control"] + "/v1/faults", json={}, trust_env=False).status_code == 401
        assert "kind" in up.ask("control", "POST", "/v1/faults", {"kind": "flood"}).json()["detail"]
        cut = up.ask("control", "POST", "/v1/faults", {"kind": "wire_cut", "nodes": ["induct-1"]}).json()
        with pytest.raises(httpx.TransportError):
            up.ask("induct-1", "GET", "/healthz")
        assert up.ask("control", "DELETE", f"/v1/faults/{cut['number']}").status_code == 200
        assert up.ask("induct-1", "GET", "/healthz").status_code == 200

        assert len(up.ask("control", "POST", "/v1/bursts", {"tasks": 2}).json()["tasks"]) == 2
        eventually(lambda: up.ask("control", "GET", "/v1/fleet").json().get("delivered") == 3)

        (victim,) = up.ask("control", "POST", "/v1/faults", {"kind": "pause"}).json()["nodes"]
        family = up.family()
        eventually(lambda: family[victim].status() == psutil.STATUS_STOPPED)
        maps = " ".join(region.path for region in family[victim].memory_maps())
        assert not any(heavy in maps for heavy in ("scipy/", "pydantic", "aiohttp", "matplotlib"))
        up.process.kill()
        eventually(lambda: all_gone(family))


def test_the_report_of_up_counts_outsiders_tasks_and_tells_their_barcodes_apart(tmp_path: Path) -> None:
    with Command("up", scenario_in(tmp_path, "duration_s = 900\nwarmup_s = 600"), tmp_path / "out") as up:
        for induct, attempt in (("induct-0", 1), ("induct-1", 1), ("induct-0", 2)):
            task = {"id": "X", "eject": "eject-1", "attempt": attempt}
            eventually(lambda at=induct, task=task: up.ask(at, "POST", "/v1/tasks", task).is_success)
        eventually(lambda: up.ask("control", "GET", "/v1/fleet").json().get("delivered") == 3)
        up.process.send_signal(signal.SIGINT)
        assert up.finish() == 0, up.output
    assert conclude(up.out) == 0
    flow = json.loads((up.out / "report.json").read_text())
    assert (flow["submitted"], flow["saved"], flow["delivered"]) == (3, 3, 3)


def test_ctrl_c_ends_a_run_and_every_process(tmp_path: Path) -> None:
    with Command("run", scenario_in(tmp_path), tmp_path / "out") as run:
        assert run.endpoints
        family = run.family()
        run.process.send_signal(signal.SIGINT)
        assert run.finish() == 3
        assert all_gone(family)
    assert not read_history(run.out).of(events.End)[0].drained


def test_a_node_that_dies_by_itself_fails_the_run_with_its_traceback(tmp_path: Path) -> None:
    with Command("run", scenario_in(tmp_path), tmp_path / "out") as run:
        assert run.endpoints
        shutil.rmtree(run.out / "history")
        (run.out / "history").write_text("no longer a folder")
        with suppress(httpx.TransportError):  # a node that opened a new file has failed the run already
            run.ask("control", "POST", "/v1/faults", {"nodes": ["robot-2"], "for_s": 0.1})
        assert run.finish() == 3
    assert "failed: Traceback" in run.output


@pytest.mark.parametrize("limit", ["_HUNG_S", "_SHUTDOWN_S"])
def test_a_world_server_that_hangs_fails_the_run(tmp_path: Path, limit: str) -> None:
    """It is noticed while the fleet runs, or else when it is told to end."""
    modules = "from skerry_testbed.process import coordinator as c, helper_processes as h"
    sooner = f"{modules}; h._SHUTDOWN_S = 0" + "; c._HUNG_S = 5" * (limit == "_HUNG_S")
    with Command("up", scenario_in(tmp_path), tmp_path / "out", before=sooner) as up:
        assert up.endpoints
        up.family()["world-server"].suspend()
        if limit == "_SHUTDOWN_S":
            up.process.send_signal(signal.SIGINT)
        assert up.finish() == 3
    assert "the world server" in up.output
    assert conclude(up.out) == 3


def test_a_node_that_dies_by_itself_fails_the_run_on_the_other_machines_too(tmp_path: Path) -> None:
    machine = machines_in(tmp_path, 2, duration_s=900, load="")
    with machine(0) as judge, machine(1) as failing:
        assert judge.endpoints and failing.endpoints
        robot = min(name for name in failing.family() if name.startswith("robot-"))
        failing.family()[robot].kill()
        assert failing.finish() == 3
        assert judge.finish() == 3
    assert f"NOT JUDGED IN FULL: machine-1: {robot} was ended by SIGKILL" in judge.output


def machines_in(folder: Path, count: int, duration_s: int = 20, load: str = LOAD) -> Callable[[int], Command]:
    scenario, hosts = scenario_in(folder, f"duration_s = {duration_s}", load), loopback_hosts(count)
    (folder / "key").write_text("a key for this test only")
    options = ("--machines", hosts, "--key-file", folder / "key", "--place")
    return lambda place: Command("run", scenario, folder / f"out-{place}", *options, place)


def nodes_in(family: Iterable[str]) -> set[NodeId]:
    return {id_of(name) for name in family if name.startswith(("robot-", "induct-", "eject-"))}


@pytest.mark.parametrize("disk", ["empty", pytest.param("kept", marks=pytest.mark.full)])
def test_one_of_two_machines_is_killed_and_rejoins(tmp_path: Path, disk: str) -> None:
    machine = machines_in(tmp_path, 2)
    with machine(1) as survivor:
        # The machine that began the run, and would have gathered it, is the one to go.
        with machine(0) as doomed:
            eventually(lambda: survivor.ask("control", "GET", "/v1/fleet").json().get("saved", 0) >= 4)
            family = doomed.family()
        eventually(lambda: all_gone(family))
        eventually(lambda: survivor.ask("control", "GET", "/v1/fleet").json()["machines"] == [1])
        if disk == "empty":
            shutil.rmtree(doomed.out)
        with machine(0) as back:
            assert (back.finish(), survivor.finish()) == (0, 0)

    history = read_history(back.out)
    lost = nodes_in(family)
    assert {(down.node, down.disk) for down in history.of(events.Down)} == {(node, disk) for node in lost}
    assert {up.node for up in history.of(events.Up)} == lost
    assert history.of(events.Unwitnessed)
    assert {sample.node in lost for sample in history.of(events.MemorySample)} == {True, False}
    faults = json.loads((back.out / "report.json").read_text())["faults"]
    assert {(fault["kind"], fault["target"]) for fault in faults} == {
        ("crash", "machine"),
        ("apart", "machines"),
    }
    assert lost in [set(apart.nodes) for apart in history.of(events.Apart)]
    assert 0 < history.clock_error_s < 0.25
    picked = [handover.task for handover in history.of(events.Handover)]
    assert sorted(picked) == sorted({ack.task for ack in history.of(events.Ack)})
    assert sorted(picked) == sorted(drop.task for drop in history.of(events.Drop))
    assert {drop.robot for drop in history.of(events.Drop) if drop.t > history.of(events.Up)[0].t} & lost


@pytest.mark.full
def test_a_paused_machine_says_so_but_a_stalled_world_server_does_not(tmp_path: Path) -> None:
    machine = machines_in(tmp_path, 3)
    with machine(0) as first, machine(1) as paused, machine(2) as stalled:
        eventually(lambda: first.ask("control", "GET", "/v1/fleet").json().get("saved", 0) >= 2)
        family = paused.family()
        victims = [psutil.Process(paused.process.pid), *family.values(), stalled.family()["world-server"]]
        for process in victims:
            process.suspend()
        time.sleep(1.5)
        victims.pop().resume()
        time.sleep(1.5)
        for process in victims:
            process.resume()
        assert (first.finish(), paused.finish(), stalled.finish()) == (0, 0, 0)
    downs = read_history(first.out).of(events.Down)
    assert {(down.node, down.kind) for down in downs} == {(node, "pause") for node in nodes_in(family)}


def test_a_machine_hands_in_a_history_of_any_size(tmp_path: Path) -> None:
    """Bug 614."""
    machine = machines_in(tmp_path, 2, duration_s=8)
    with machine(0) as first, machine(1) as second:
        eventually(lambda: first.ask("control", "GET", "/v1/fleet").json().get("saved", 0) >= 1)
        for place, one in enumerate((first, second)):
            (one.out / f"machine-{place}/history/padding").write_bytes(os.urandom(2_000_000))
        assert (first.finish(), second.finish()) == (0, 0)


def test_but_a_strangers_upload_is_cut_off(tmp_path: Path) -> None:
    """Bug 617."""
    with Command("up", scenario_in(tmp_path), tmp_path / "out") as fleet:
        url = httpx.URL(fleet.endpoints["control"])
        with socket.create_connection((url.host, url.port or 80), timeout=30) as stranger:
            head = b"PUT /v1/histories/1 HTTP/1.1\r\nHost: x\r\nContent-Length: 9000000\r\n\r\n"
            with suppress(ConnectionError):
                stranger.sendall(head + bytes(100_000))
                while stranger.recv(4096):
                    pass
