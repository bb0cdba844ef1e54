"""A floor so small that a parcel is delivered in seconds, and ways to run commands on it."""

import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

import httpx
import psutil

import skerry
from skerry.strategies import DEFAULT, STRATEGIES
from skerry_testbed.machine.addresses import Machines
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import read_scenario

T = TypeVar("T")

MAP = """type octile
height 4
width 10
map
E..E..E..E
..........
..........
.S......S.
"""
FLEET = """
[floor]
map = "corner.map"

[fleet]
robots = 6
speed_m_s = [5.0, 5.0]
handling_s = 0.3
"""
PATIENCE_S = 120.0


def scenario_in(folder: Path, keys: str = "", tables: str = "") -> Path:
    (folder / "corner.map").write_text(MAP)
    (folder / "corner.toml").write_text(f'name = "corner"\n{keys}\n{FLEET}\n{tables}')
    return folder / "corner.toml"


def run_context_in(folder: Path, tables: str = "", machines: Machines | None = None) -> RunContext:
    scenario = read_scenario(scenario_in(folder, tables=tables))
    fleet_setup = FleetSetup(scenario, scenario.read_floor())
    return RunContext(fleet_setup, STRATEGIES[DEFAULT], machines or Machines.alone(), folder, endless=False)


def loopback_hosts(count: int) -> str:
    """Addresses of their own, so that runs side by side don't meet."""
    net = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
    return ",".join(f"{net}.{host + 1}" for host in range(count))


def eventually(probe: Callable[[], T]) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := probe()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return found


class Command:
    def __init__(self, verb: str, scenario: Path, out: Path, *options: object, before: str = "") -> None:
        """`before` is Python that the command's process runs first."""
        program = ["-c", f"{before}; from skerry.cli import main; main()"] if before else ["-m", "skerry"]
        self.out = out
        (out / "endpoints.json").unlink(missing_ok=True)
        self.process = subprocess.Popen(
            [sys.executable, *program, verb, str(scenario), "--out", str(out), *map(str, options)],
            env=os.environ | {"PYTHONPATH": str(Path(skerry.__file__).parents[1])},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        self.output = ""

    def __enter__(self) -> "Command":
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        print(self.output or self.process.communicate()[0])

    @property
    def endpoints(self) -> Any:
        path = self.out / "endpoints.json"
        eventually(lambda: path.exists() or self.process.poll() is not None)
        return json.loads(path.read_text())

    def ask(self, who: str, method: str, path: str, body: object = None) -> httpx.Response:
        endpoints = self.endpoints
        url = endpoints["inducts"].get(who) or endpoints[who]
        headers = {"Authorization": f"Bearer {endpoints['token']}"}
        return httpx.request(method, url + path, json=body, headers=headers, timeout=30, trust_env=False)

    def family(self) -> dict[str, psutil.Process]:
        return {child.name(): child for child in psutil.Process(self.process.pid).children(recursive=True)}

    def finish(self) -> int:
        self.output = self.process.communicate(timeout=10 * PATIENCE_S)[0]
        return self.process.returncode


def all_gone(family: dict[str, psutil.Process]) -> bool:
    def gone(process: psutil.Process) -> bool:
        try:
            return process.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            return True

    return all(map(gone, family.values()))
