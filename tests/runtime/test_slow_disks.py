"""Bug 225. An induct station and a robot's bidder go on during a sync, and every node makes few syncs."""

import asyncio
import json
import sys
import time
from functools import partial
from unittest.mock import Mock

import httpx
import pytest

from skerry.model.node_names import NOBODY, id_of
from skerry.model.ports import LEASE_S
from skerry.model.tasks import StatusCode, TaskRequest
from skerry.runtime.async_station import AsyncStation
from skerry.runtime.drivers import sqlite_disk
from skerry.transfer.deck import read_deck
from tests.induct.fake_site import EJECT, FIRST, SECOND, FakeSite
from tests.induct.fakes import HOME
from tests.known_issues import expect
from tests.runtime.bench import bench, eventually
from tests.runtime.test_event_loop import link
from tests.runtime.test_vehicle_on_chassis import FLOOR, Rig
from tests.runtime.transfer_site import Memory

WITH_A_DISK_THAT_STALLS = """
import os, sys, time
from contextlib import suppress
from skerry.cli import main

stall, sync = sys.argv.pop(1), os.fsync

def slow_sync(*arguments):
    with suppress(FileNotFoundError), open(stall, "r+") as file:
        file.write("stalled")
    while os.path.exists(stall):
        time.sleep(0.01)
    return sync(*arguments)

os.fsync = slow_sync
main()
"""
"""Runs a node whose syncs don't return while a file exists. It writes into that file as it begins to wait."""


@pytest.mark.parametrize("owners", [[HOME], [HOME, FIRST]], ids=["one ledger", "two ledgers"])
def test_the_rows_that_have_queued_up_at_a_mirror_share_one_write(owners):
    site = FakeSite(robots=0)
    site.run(2)
    site.pause(SECOND)
    answers = [site.send(owner, "submit", TaskRequest(name, EJECT)) for owner in owners for name in "ABCDE"]
    site.run(0.02)
    queued, before = site._paused.pop(SECOND), site.hardware[SECOND].commits
    assert len(queued) >= len(answers)
    site.call(SECOND, lambda node, now: [take(node, now) for take in queued])
    assert site.hardware[SECOND].commits == before + 1
    site.run(0.02)
    assert {answer.code for (answer,) in answers} == {StatusCode.SAVED}
    assert sum("#" in key for key in site.hardware[SECOND].table) == len(answers)


def test_a_request_does_not_wait_for_a_slow_step_at_each_turn_of_the_event_loop():
    (radio, _air), steps = link(), []
    runner = AsyncStation(lambda: float(len(steps)))

    def step(now, _frames):
        """It takes a second, and there is always more to do."""
        steps.append(now)
        return now

    async def main():
        runner.start(Mock(step=step), radio, [])
        for _ in range(10):
            await asyncio.sleep(0)
        assert len(steps) == 1
        while len(steps) < 3:
            await asyncio.sleep(0)

    runner.run(asyncio.wait_for(main(), 60))


def test_a_slow_commit_is_not_followed_by_a_probe(tmp_path, monkeypatch):
    clock, syncs = Mock(), []
    clock.monotonic = lambda: 10.0 * len(syncs)
    monkeypatch.setattr(sqlite_disk, "time", clock)
    monkeypatch.setattr(sqlite_disk.os, "fsync", syncs.append)
    disk = sqlite_disk.SqliteDisk(tmp_path / "d", syncs_count=True)
    disk.commit({"a": b"1"})
    before = len(syncs)
    assert disk.is_writable() and len(syncs) == before


def test_a_vehicle_writes_its_cell_only_when_it_stands():
    rig = Rig(memory := Memory())
    goal, before = FLOOR.cell_of(EJECT), len(memory.earlier)
    rig.vehicle.drive(goal)
    assert rig.run(60).cell == read_deck(memory).cell == goal
    assert len(memory.earlier) == before + 1


def test_a_station_whose_sync_does_not_return_answers_503(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        with site.editing("site") as config:
            config.setdefault("induct", {})["answer_s"] = 0.2
        stall, config = tmp_path / "stall", site.folder / "induct-0.toml"
        site.spawn(
            "induct-0", [sys.executable, "-c", WITH_A_DISK_THAT_STALLS, str(stall), "node", str(config)]
        )
        site.start("eject-0")
        eventually(lambda: site.submit("a").is_success)
        stall.touch()
        try:
            status = site.ask(
                "POST", "/v1/tasks", json={"id": "b", "eject": "eject-0"}, timeout=3
            ).status_code
        except httpx.ReadTimeout:
            status = None
        stall.unlink()
        assert status in (None, 503) and site.submit("b").is_success
        assert status, "no answer came in 15 times `answer_s`"


def last_claimant(site):
    views = [line for line in site.log("induct-0").split("\n")[:-1] if '"ev": "view"' in line]
    return json.loads(views[-1])["claimant"] if views else NOBODY


@pytest.mark.full
def test_and_its_view_of_the_claims_keeps_up(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        with site.editing("induct-0") as node:
            node["log_level"] = "debug"
        with site.editing("robot-0") as robot:
            robot["vehicle"] |= {"start": [4, 1], "speed_m_s": 0.05}
        stall, config = tmp_path / "stall", site.folder / "induct-0.toml"
        site.spawn(
            "induct-0", [sys.executable, "-c", WITH_A_DISK_THAT_STALLS, str(stall), "node", str(config)]
        )
        site.start("eject-0", "robot-0")

        claimant = partial(last_claimant, site)
        eventually(lambda: site.submit("a").is_success)
        eventually(lambda: claimant() == id_of("robot-0"))
        stall.touch()
        assert site.ask("POST", "/v1/tasks", json={"id": "b", "eject": "eject-0"}).status_code == 503
        site.kill("robot-0")
        time.sleep(12)  # a lease, and the time to agree
        during_the_sync = claimant()
        stall.unlink()
        eventually(lambda: claimant() == NOBODY)
        assert during_the_sync == NOBODY, "it still names the dead robot"


@pytest.mark.full
def test_a_robot_renews_its_claim_while_its_sync_does_not_return(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        with site.editing("induct-0") as node:
            node["log_level"] = "debug"
        with site.editing("robot-0") as robot:
            robot["vehicle"] |= {"start": [4, 1], "speed_m_s": 0.5}
        stall, config = tmp_path / "stall", site.folder / "robot-0.toml"
        program = WITH_A_DISK_THAT_STALLS.replace("os.fsync", "os.pwrite")  # SQLite makes its only sync
        site.spawn("robot-0", [sys.executable, "-c", program, str(stall), "node", str(config)])
        site.start("induct-0", "eject-0")
        eventually(lambda: site.submit("a").is_success)
        eventually(lambda: last_claimant(site) == id_of("robot-0"))
        stall.touch()
        eventually(stall.read_text)  # it has reached the dock, and writes its cell
        deadline = time.monotonic() + 6 * LEASE_S
        while time.monotonic() < deadline:
            expect(last_claimant(site) == id_of("robot-0"), "its claim has lapsed")
            time.sleep(0.1)
