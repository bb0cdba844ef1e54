"""Stores a small site as an earlier release really writes it, for `test_stored_sites.py`.

    .venv/bin/python tests/migration/stored_sites/make.py COMMIT VERSION

It runs that commit's nodes on loopback, gives them tasks in every state, and kills them. VERSION.tar.xz then
holds the site's folder with its disks, and in `tasks.json` what its stations last listed.
"""

import json
import os
import re
import subprocess
import sys
import tarfile
import tempfile
import time
from pathlib import Path

import httpx

HERE = Path(__file__).parent
INDUCTS, EJECTS, ROBOTS = ["induct-0", "induct-1", "induct-2"], ["eject-0", "eject-1"], ["robot-0", "robot-1"]


class OldSite:
    def __init__(self, commit: str, work: Path) -> None:
        root = HERE.parents[2]
        source = subprocess.check_output(["git", "archive", commit, "src", "scenarios/bench.map"], cwd=root)
        subprocess.run(["tar", "-x", "-C", work], input=source, check=True)
        self.folder, self.running = work / "site", {}
        self.env = os.environ | {"PYTHONPATH": str(work / "src"), "SKERRY_SITE": str(self.folder)}
        self.skerry(
            "init", work / "scenarios/bench.map", "--out", self.folder, "--robots", 2, "--host", "127.83.0.9"
        )
        self.edit("site", "handling_s = 3.0", "handling_s = 0.5")
        for number, name in enumerate(INDUCTS):
            self.edit(
                "site", rf'(\[nodes\.{name}\]\n(?:.+\n)*?wire = ")[0-9.]+', rf"\g<1>127.83.0.{number + 1}"
            )
        for name in ROBOTS:
            self.edit(name, "speed_m_s = 1.5", "speed_m_s = 8.0")
        self.skerry("plan", "apply", "--yes")
        self.endpoints = json.loads((self.folder / "endpoints.json").read_text())

    def edit(self, name: str, pattern: str, replacement: str) -> None:
        path = self.folder / f"{name}.toml"
        path.write_text(re.sub(pattern, replacement, path.read_text()))

    def skerry(self, *words: object) -> None:
        subprocess.run([sys.executable, "-m", "skerry", *map(str, words)], env=self.env, check=True)

    def client(self, code: str) -> None:
        head = f"from skerry.client import Client\nhub = Client('{self.folder}', patience_s=60)\n"
        subprocess.run([sys.executable, "-c", head + code], env=self.env, check=True)

    def start(self, *names: str) -> None:
        for name in names:
            command = [sys.executable, "-m", "skerry", "node", self.folder / f"{name}.toml"]
            self.running[name] = subprocess.Popen(command, env=self.env, stderr=subprocess.DEVNULL)

    def kill(self, *names: str) -> None:
        for name in names:
            self.running[name].kill()
            self.running.pop(name).wait()

    def tasks(self) -> list[dict]:
        headers = {"Authorization": f"Bearer {self.endpoints['token']}"}
        urls = self.endpoints["inducts"].values()
        pages = [httpx.get(f"{url}/v1/tasks", headers=headers, trust_env=False).json() for url in urls]
        return [task for page in pages for task in page["tasks"]]

    def await_state(self, state: str, count: int) -> None:
        for _ in range(300):
            if sum(task["state"] == state for task in self.tasks()) == count:
                return time.sleep(3)  # version 0.1.0 tells of a lift as it begins
            time.sleep(0.3)
        sys.exit(f"{count} tasks did not become {state}")


def give_tasks(site: OldSite) -> None:
    site.start(*INDUCTS, *EJECTS, *ROBOTS)
    site.client("for n, at in enumerate(hub.inducts): hub.submit('DELIVERED', at, f'eject-{n % 2}')")
    site.await_state("delivered", 3)
    site.skerry("keys", "rotate")  # this leaves ballots on the disks
    site.kill("eject-1")
    site.client("hub.submit('CARRIED', 'induct-0', 'eject-1')")
    site.await_state("picked_up", 1)
    site.kill(*ROBOTS)
    site.client(
        "for at in hub.inducts:\n"
        "    for name in ('WAITING', 'REDIRECTED', 'URGENT', 'CANCELLED'): hub.submit(name, at, 'eject-0')\n"
        "    hub.prioritise('URGENT', at, 7)\n"
        "    hub.redirect('REDIRECTED', at, 'eject-1')\n"
        "    hub.cancel('CANCELLED', at)\n"
        "hub.submit('CANCELLED', 'induct-1', 'eject-0', attempt=2)"
    )
    site.await_state("waiting", 10)


def without_owner(member: tarfile.TarInfo) -> tarfile.TarInfo:
    member.uid, member.gid, member.uname, member.gname = 0, 0, "", ""
    return member


def main(commit: str, version: str) -> None:
    with tempfile.TemporaryDirectory() as work:
        site = OldSite(commit, Path(work))
        try:
            give_tasks(site)
            (site.folder / "tasks.json").write_text(json.dumps(site.tasks()))
        finally:
            site.kill(*site.running)
        with tarfile.open(HERE / f"{version}.tar.xz", "w:xz") as archive:
            archive.add(site.folder, "site", filter=without_owner)


if __name__ == "__main__":
    main(*sys.argv[1:])
