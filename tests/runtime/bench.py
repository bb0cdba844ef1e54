"""A site on loopback for tests: `skerry init`'s files, and each node started by its own command."""

import json
import os
import random
import subprocess
import sys
import time
import tomllib
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any, TypeVar

import httpx
import tomlkit
from msgspec.structs import replace

from skerry.admin.site_folder import SiteFolder
from skerry.model.node_labels import looks_like_a_name
from skerry.model.tasks import NO_STAMP, STAMP_HEADER
from skerry.runtime.drivers.declared import real_kinds

ROOT = Path(__file__).parents[2]
MAP = ROOT / "scenarios" / "bench.map"
FOUR_INDUCTS = Path(__file__).with_name("four_inducts.map")  # the fewest that go on without one
SKERRY = [sys.executable, "-m", "skerry"]
ENV = os.environ | {"PYTHONPATH": str(ROOT / "src")}
_WITHOUT_A_DOCK_LINK = """
import skerry.cli, skerry.runtime.launch as launch
launch._dock = lambda *_: launch.Unplugged()
skerry.cli.main()
"""

T = TypeVar("T")


def eventually(look: Callable[[], T], within_s: float = 90.0) -> T:
    """The limit only ends a test that has failed: no test here is about speed."""
    deadline = time.monotonic() + within_s
    while True:
        try:
            if seen := look():
                return seen
        except httpx.TransportError as error:
            seen = error
        assert time.monotonic() < deadline, f"still {seen!r} after {within_s} s"
        time.sleep(0.05)


def skerry(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [*SKERRY, *map(str, arguments)]
    return subprocess.run(command, env=ENV, capture_output=True, text=True, timeout=120, check=False)


def own_address() -> tuple[str, int]:
    """A loopback address to itself, and a port below those that the system hands out."""
    rng = random.SystemRandom()
    return "127." + ".".join(str(rng.randint(1, 254)) for _ in range(3)), rng.randint(10_000, 30_000)


class Bench:
    def __init__(
        self,
        folder: Path,
        inducts: int,
        ejects: int,
        robots: int,
        floor: Path = MAP,
        zones: Sequence[str] = (),
    ) -> None:
        """`zones` has one for each computer, or "" for none. By default there is one computer."""
        self.host, port = own_address()
        hosts = [f"{self.computer(number)}={zone}".rstrip("=") for number, zone in enumerate(zones)]
        made = skerry(
            *("init", floor, "--out", folder, "--port", port),
            *(f"--host={host}" for host in hosts or [self.host]),
            *("--inducts", inducts, "--ejects", ejects, "--robots", robots),
            *("--accept", "single-copy") * (inducts == 1),
            *("--accept", "plain-http") * (not self.host.startswith("127.")),
        )
        assert made.returncode == 0, made.stderr
        self._open(folder)
        with self.editing("site") as site:
            site["handling_s"] = 0.3
            self.names = list(site["nodes"])
        for number in range(robots):
            with self.editing(f"robot-{number}") as robot:
                robot["vehicle"]["speed_m_s"] = 8.0

    def computer(self, number: int) -> str:
        return f"{self.host.rpartition('.')[0]}.{number + 1}"

    def _open(self, folder: Path) -> None:
        self.folder = folder
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.http = httpx.Client(trust_env=False, timeout=30)
        self.read_endpoints()

    def read_endpoints(self) -> None:
        endpoints = json.loads((self.folder / "endpoints.json").read_text())
        self.urls: dict[str, str] = endpoints["inducts"] | endpoints.get("mirrors", {})
        self.token = (self.folder / "api.token").read_text().strip()
        self.http.headers["Authorization"] = f"Bearer {self.token}"

    @property
    def _runs_a_node(self) -> bool:
        return any(map(looks_like_a_name, self.running))

    @contextmanager
    def editing(self, name: str) -> Iterator[dict[str, Any]]:
        path = self.folder / f"{name}.toml"
        document = tomllib.loads(path.read_text())
        yield document
        path.write_text(tomlkit.dumps(document))
        if (
            name == "site" and not self._runs_a_node
        ):  # what `skerry plan apply` does for a site that is stopped
            folder = SiteFolder(self.folder)
            plan = folder.next_plan([last := folder.plan()])
            crawls = plan.crawls and last.plan.settings.has_scanners  # no vehicle has run on a new site
            folder.save(folder.sign(replace(plan, crawls=crawls), None))

    def declare_vehicles(self) -> None:
        """As `skerry plan apply` does for a stopped site whose robots' files name real vehicles, with
        `--accept blind-stand`."""
        signed = SiteFolder(self.folder).plan()
        if (
            real_kinds(self.folder, signed.site, "robot-*.toml")
            and signed.plan.settings.equipment.real != "vehicles"
        ):
            with self.editing("site") as site:
                site.setdefault("equipment", {}).update(real="vehicles", blind_stands=True)

    def start(self, *names: str) -> None:
        if not self._runs_a_node and (self.folder / "site.plan").stat().st_size:  # a test may have damaged it
            self.declare_vehicles()
        for name in names:
            self.spawn(name, [*SKERRY, name.partition("-")[0], str(self.folder / f"{name}.toml")])

    def spawn(self, name: str, command: list[str]) -> None:
        with (self.folder / f"{name}.log").open("ab") as log:
            self.running[name] = subprocess.Popen(command, env=ENV, stdout=log, stderr=log)

    def kill(self, *names: str) -> None:
        for name in names:
            process = self.running.pop(name)
            process.kill()
            process.wait()

    def unplug_dock(self, eject: str) -> None:
        """Restarts an eject station so that it hears no robot, and a parcel for it stays on its carrier.

        A dead station would not do: its parcels stay on their belts once it has been silent for 4.5 s.
        """
        self.kill(eject)
        file = str(self.folder / f"{eject}.toml")
        self.spawn(eject, [sys.executable, "-c", _WITHOUT_A_DOCK_LINK, "eject", file])

    def log(self, name: str) -> str:
        return (self.folder / f"{name}.log").read_text()

    def await_ready(self) -> None:
        for name in self.urls.keys() & self.running.keys():
            eventually(lambda name=name: self.ask("GET", "/readyz", at=name).is_success)

    def ask(self, method: str, path: str, at: str = "induct-0", **more: Any) -> httpx.Response:
        self.check_alive()
        return self.http.request(method, self.urls[at] + path, **more)

    def insist(self, method: str, path: str, at: str = "induct-0", **more: Any) -> httpx.Response:
        """As a client must: repeats while the answer is 503."""
        return eventually(lambda: (r := self.ask(method, path, at, **more)).status_code != 503 and r)

    def insist_stamped(self, method: str, path: str, at: str = "induct-0", **more: Any) -> httpx.Response:
        """For a write that needs a stamp. It also repeats after a 412, with the stamp of that answer."""
        headers = {**more.pop("headers", {}), STAMP_HEADER: NO_STAMP}

        def attempt() -> httpx.Response | None:
            answer = self.insist(method, path, at, headers=headers, **more)
            if answer.status_code != 412:
                return answer
            headers[STAMP_HEADER] = answer.headers[STAMP_HEADER]
            return None

        return eventually(attempt)

    def submit(self, task: str, eject: str = "eject-0", at: str = "induct-0", **more: Any) -> httpx.Response:
        return self.insist("POST", "/v1/tasks", at, json={"id": task, "eject": eject, "placed": True, **more})

    def await_state(self, task: str, *states: str, at: str = "induct-0") -> dict[str, Any]:
        def look() -> dict[str, Any] | None:
            body = self.ask("GET", f"/v1/tasks/{task}", at).json()
            return body if body.get("state") in states else None

        return eventually(look)

    def check_alive(self) -> None:
        for name, process in self.running.items():
            assert process.poll() is None, f"{name} ended:\n{self.log(name)}"


def bench(
    folder: Path, *, inducts: int, ejects: int = 1, robots: int = 1, floor: Path = MAP
) -> AbstractContextManager[Bench]:
    return running(Bench(folder / "site", inducts, ejects, robots, floor))


@contextmanager
def running(site: Bench) -> Iterator[Bench]:
    try:
        yield site
        site.check_alive()
    finally:
        site.kill(*site.running)
        site.http.close()
        for log in sorted(site.folder.glob("*.log")):
            print(f"--- {log.name}\n{log.read_text()[-3000:]}")
