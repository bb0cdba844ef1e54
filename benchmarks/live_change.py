"""What each kind of change costs a loaded site of real processes: restarts, and the longest refusal of work.

    python benchmarks/live_change.py                     # 600 robots, 40 inducts, 300 ejects: about 32 cores
    python benchmarks/live_change.py --robots 30 --inducts 6 --ejects 8 --per-hour 600

It is a site as `skerry init` writes it, with bench vehicles, changed by the operator's own commands. The
nodes are forked from this process, to save memory and time at the start. Two things stand in for the many
machines of a real site: the robots share cores of their own, and the radios are dealt out among channels, 32
to each. With one channel, this one machine would have to handle every frame 640 times.

Parcels come too seldom to time a short refusal. So each induct station is also probed ten times a second: it
must say that it is ready, and answer 404 for an unknown task, which takes a quorum of its ledger. A change's
*longest refusal* is the longest time between two good probes of one station, so 0.1 s is the least.
Its beginning is counted from the first induct station's adoption of the plan.
"""

import argparse
import http.client
import itertools
import json
import multiprocessing
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from urllib.parse import urlsplit

import numpy as np

import skerry.runtime.induct_process  # noqa: F401  # so that the forked stations share the web framework
from skerry.admin.site_folder import SiteFolder
from skerry.model.node_names import Kind, id_of, kind_of, number_of
from skerry.runtime import launch
from skerry.runtime.drivers.udp_radio import UdpRadio

LAUNCH = {Kind.ROBOT: launch.launch_robot, Kind.INDUCT: launch.launch_induct, Kind.EJECT: launch.launch_eject}
RADIOS_A_CHANNEL = 32
CORES = sorted(os.sched_getaffinity(0))
OTHER_CORES, ROBOT_CORES = CORES[: 1 + len(CORES) * 3 // 8], CORES[len(CORES) * 3 // 8 + 1 :] or CORES
PROBE_EVERY_S = 0.1
START_PATIENCE_S = 120
INDUCT_ZIPF = 0.4  # as in scenarios/peak.toml


class LiveSite:
    def __init__(self, folder: Path, channels: int) -> None:
        self.folder = folder
        self.channels = channels
        self.nodes: dict[str, multiprocessing.process.BaseProcess] = {}
        self.failures: list[str] = []

    def command(self, *words: object) -> None:
        command = [sys.executable, "-m", "skerry", *map(str, words)]
        env = os.environ | {"SKERRY_SITE": str(self.folder)}
        done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
        if done.returncode:
            said = (done.stdout + done.stderr)[-200:]
            self.failures.append(f"`{' '.join(command[2:])}` exits with {done.returncode}: {said}")

    def apply(self, *edit: object) -> None:
        self.command(*edit)
        self.command("plan", "apply", "--yes")

    def start(self, name: str, method: str = "fork") -> None:
        self.nodes[name] = multiprocessing.get_context(method).Process(
            target=run_node, args=(self.folder, name, self.channels)
        )
        self.nodes[name].start()

    def kill(self, *names: str) -> None:
        for name in names:
            self.nodes[name].kill()
        for name in names:
            self.nodes.pop(name).join()

    def logged(self, event: str) -> Counter[str]:
        logs = self.folder.glob("*.log")
        return Counter({log.stem: log.read_text().count(f'"ev": "{event}"') for log in logs})

    def adopted_at(self) -> list[float]:
        """When each induct station adopted the newest plan, on the monotonic clock, the earliest first."""
        lines = (line for log in self.folder.glob("induct-*.log") for line in log.read_text().splitlines())
        adoptions = [json.loads(line) for line in lines if '"plan_changed"' in line]
        newest = max((one["plan_version"] for one in adoptions), default=0)
        times = [datetime.fromisoformat(one["time"]) for one in adoptions if one["plan_version"] == newest]
        return sorted(at.timestamp() - time.time() + time.monotonic() for at in times)


def run_node(folder: Path, name: str, channels: int) -> None:
    os.dup2(os.open(folder / f"{name}.log", os.O_WRONLY | os.O_CREAT | os.O_APPEND), 2)
    node = id_of(name)
    offset = number_of(node) % channels
    launch.UdpRadio = lambda channel, *rest: UdpRadio((channel[0], channel[1] + 5000 + offset), *rest)
    os.sched_setaffinity(0, ROBOT_CORES if kind_of(node) is Kind.ROBOT else OTHER_CORES)
    LAUNCH[kind_of(node)](folder / f"{name}.toml")


class StationClient:
    """One induct station's parcels and probes, each in a thread of its own."""

    def __init__(self, name: str, url: str, token: str) -> None:
        self._unknown = f"/v1/tasks/none?induct={name}"
        self._address = urlsplit(url).netloc
        self._headers = {"Authorization": f"Bearer {token}"}
        self.good_at: list[float] = []
        self.answers: list[tuple[float, float, int]] = []  # a parcel's first try, its answer, the status

    def probe(self) -> None:
        line = http.client.HTTPConnection(self._address, timeout=5)
        while True:
            began = time.monotonic()
            if self._ask(line, "GET", "/readyz") == 200 and self._ask(line, "GET", self._unknown) == 404:
                self.good_at.append(time.monotonic())
            time.sleep(max(0.0, began + PROBE_EVERY_S - time.monotonic()))

    def submit(self, per_s: float, ejects: int, rng: random.Random) -> None:
        line = http.client.HTTPConnection(self._address, timeout=5)
        for number in itertools.count():
            time.sleep(rng.expovariate(per_s))
            began, task = time.monotonic(), {"id": f"P{number}", "eject": f"eject-{rng.randrange(ejects)}"}
            while (status := self._ask(line, "POST", "/v1/tasks", json.dumps(task))) in (0, 503):
                time.sleep(0.02)
            self.answers.append((began, time.monotonic(), status))

    def longest_refusal(self, since: float, until: float) -> tuple[float, float]:
        """Its length and its beginning."""
        times = [since, *(at for at in self.good_at if since < at < until), until]
        return max((end - began, began) for began, end in itertools.pairwise(times))

    def _ask(self, line: http.client.HTTPConnection, method: str, path: str, body: str | None = None) -> int:
        with suppress(OSError, http.client.HTTPException):
            line.request(method, path, body, self._headers)
            (answer := line.getresponse()).read()
            return answer.status
        line.close()
        return 0


def changes_of(site: LiveSite, inducts: int) -> dict[str, Callable[[], object]]:
    floor = SiteFolder(site.folder).plan().plan.floor()
    vacant = [c for c in np.flatnonzero(floor.reachable).tolist() if floor.station_at(c) is None]
    aisle, place = floor.xy(vacant[len(vacant) // 2]), floor.xy(vacant[len(vacant) // 3])
    added = f"induct-{inducts}"

    def add() -> None:
        site.apply("plan", "add", "induct", "--at", *place)
        site.start(added, "spawn")  # this process has threads by now

    def remove() -> None:
        site.kill(added)
        site.apply("plan", "remove", added)

    return {
        "nothing": lambda: None,
        "add a token": lambda: site.apply("token", "add", "reader", "--role", "read"),
        "close an aisle": lambda: site.apply("plan", "close", "--aisle", *aisle, *aisle),
        "add a station": add,
        "rotate keys": lambda: site.command("keys", "rotate"),
        "remove a station": remove,
        "revoke a robot": lambda: site.command("keys", "revoke", "robot-0", *unasked("robot-0")),
    }


def unasked(robot: str) -> list[str]:
    """What it takes to revoke a robot that may be loaded. Older commits, for comparison, take nothing."""
    usage = subprocess.check_output([sys.executable, "-m", "skerry", "keys", "revoke", "--help"])
    return ["--yes", "--accept", f"stranded:{robot}"] if b"--accept" in usage else []


def measure(site: LiveSite, arguments: argparse.Namespace) -> None:
    endpoints = json.loads((site.folder / "endpoints.json").read_text())
    clients = [StationClient(name, url, endpoints["token"]) for name, url in endpoints["inducts"].items()]
    for client in clients:
        threading.Thread(target=client.probe, daemon=True).start()
    deadline = time.monotonic() + START_PATIENCE_S
    while site.logged("started").total() < len(site.nodes) or not all(one.good_at for one in clients):
        assert time.monotonic() < deadline, "the site has not started"
        time.sleep(1)
    shares = 1 / np.arange(1, len(clients) + 1) ** INDUCT_ZIPF
    for number, (client, share) in enumerate(zip(clients, shares / shares.sum(), strict=True)):
        load = (share * arguments.per_hour / 3600, arguments.ejects, random.Random(number))
        threading.Thread(target=client.submit, args=load, daemon=True).start()
    time.sleep(arguments.warmup_s)
    worst_s, stations = 0.0, arguments.inducts + arguments.ejects
    for name, change in changes_of(site, arguments.inducts).items():
        starts, plans, since = site.logged("started"), site.logged("plan_changed"), time.monotonic()
        change()
        time.sleep(arguments.watch_s)
        until = time.monotonic()
        restarted = [node for node in site.logged("started") - starts if node in starts]
        robots = sum(node.startswith("robot") for node in restarted)
        adopted = Counter(kind_of(id_of(node)) for node in site.logged("plan_changed") - plans)
        if name != "nothing" and adopted[Kind.INDUCT] + adopted[Kind.EJECT] < stations:
            site.failures.append(f"{name}: not every station has adopted it")
        refusal_s, refused_at = max(client.longest_refusal(since, until) for client in clients)
        adopted_at = site.adopted_at() or [since]
        answers = [one for client in clients for one in client.answers if since < one[1] < until]
        worst_s = max(worst_s, refusal_s)
        print(
            f"{name}: {len(restarted) - robots} stations and {robots} robots restarted; longest refusal "
            f"{refusal_s:.2f} s, from {refused_at - adopted_at[0]:+.1f} s; "
            f"{len(answers)} parcels, {sum(one[2] >= 300 for one in answers)} refused, "
            f"slowest {max((end - began for began, end, _ in answers), default=0):.2f} s; "
            f"inducts differed for {adopted_at[-1] - adopted_at[0]:.2f} s; "
            f"{adopted[Kind.ROBOT]} robots have the plan",
            flush=True,
        )
    ended = [name for name, node in site.nodes.items() if not node.is_alive()]
    print(
        f"{site.logged('pick').total()} pickups; ended: {ended[:5]}; longest refusal of all {worst_s:.2f} s"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--map", type=Path, default=Path("scenarios/hallbrook.map"))
    sizes = {"robots": 600, "inducts": 40, "ejects": 300, "per-hour": 12_000, "warmup-s": 20, "watch-s": 5}
    for option, default in sizes.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--disks", type=Path, help="Where the site's folder goes. All its nodes sync there.")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.disks) as scratch:
        site = LiveSite(
            Path(scratch) / "site", max(1, (arguments.robots + arguments.inducts) // RADIOS_A_CHANNEL)
        )
        counts = (f"--{kind}={getattr(arguments, kind)}" for kind in ("robots", "inducts", "ejects"))
        host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
        port = random.randint(10_000, 25_000)
        site.command("init", arguments.map, "--out", site.folder, "--host", host, "--port", port, *counts)
        try:
            for path in sorted(site.folder.glob("*-*.toml")):
                site.start(path.stem)
            os.sched_setaffinity(0, OTHER_CORES)
            measure(site, arguments)
        finally:
            site.kill(*site.nodes)
            print(*site.failures, sep="\n")
    sys.exit(bool(site.failures))


if __name__ == "__main__":
    main()
