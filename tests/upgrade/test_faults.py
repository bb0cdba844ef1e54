"""An upgrade of real processes, each host from its own bundle. With `-s`, it prints each belt's pauses."""

import json
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count, pairwise
from threading import Event

import httpx
import pytest

from skerry.client import Client
from skerry.model.tasks import STAMP_HEADER
from tests.admin.test_mirrors_and_zones import run
from tests.runtime.bench import ENV, SKERRY, Bench, eventually, running
from tests.upgrade import next_release
from tests.upgrade.next_release import LEVEL
from tests.upgrade.test_two_releases import BELTS, OLD, command

KILLED_AFTER_THE_VOTE = """
import os, skerry.cli, skerry.cli.plan_change
skerry.cli.plan_change.SiteChange.save = lambda *_: os.kill(os.getpid(), 9)
skerry.cli.main()
"""


class Hub(Bench):
    """No command's new site.plan reaches a node's folder, as on a real site."""

    def __init__(self, folder):
        super().__init__(folder / "site", 2, 2, 2, zones=["north", "middle", "south"] * 2)
        self.new = next_release.build(folder / "next")
        run("bundle", "--all", "--site", self.folder, "--out", folder)
        for bundle in folder.glob("*.tar.gz"):
            subprocess.run(["tar", "xf", bundle], cwd=folder, check=True)
        self.files = {path.stem: path for path in folder.glob("skerry-*/site/*.toml")}
        self.stopped_at = {name: [] for name in self.names}
        self.saved_at = {belt: {} for belt in BELTS}

    def restart(self, build, *names):
        for name in names:
            if process := self.running.pop(name, None):
                process.terminate()
                process.wait()
                self.stopped_at[name].append(time.monotonic())
            self.spawn(name, ["env", f"PYTHONPATH={build}", *SKERRY, "node", str(self.files[name])])

    def progress(self):
        return json.loads(command(self, self.new, "upgrade", "--json", answer="n\n"))

    def await_saving(self):
        before = {belt: len(saved) for belt, saved in self.saved_at.items()}
        eventually(lambda: all(len(saved) > before[belt] + 5 for belt, saved in self.saved_at.items()))

    @contextmanager
    def under_load(self, sound_belts=BELTS):
        """Each belt is given a task every 0.1 s. Most are cancelled at once, so that it doesn't fill."""
        is_over = Event()

        def feed(belt):
            with httpx.Client(base_url=self.urls[belt], headers=self.http.headers, trust_env=False) as http:
                for number in count():
                    if is_over.wait(0.1):
                        return
                    task = {"id": f"{belt}.{number}", "eject": f"eject-{number % 2}"}
                    with suppress(httpx.TransportError):
                        if (answer := http.post("/v1/tasks", json=task)).status_code == 201:
                            self.saved_at[belt][task["id"]] = time.monotonic()
                            if number % 75:
                                stamp = {STAMP_HEADER: answer.headers[STAMP_HEADER]}
                                http.post(f"/v1/tasks/{task['id']}/cancel", headers=stamp)

        self.await_ready()
        with ThreadPoolExecutor() as threads, Client(self.folder, patience_s=90) as client:
            feeders = threads.map(feed, BELTS)
            try:
                self.await_saving()
                yield client
                self.await_saving()
            finally:
                is_over.set()
            list(feeders)
            saved = {barcode for barcodes in self.saved_at.values() for barcode in barcodes}
            eventually(lambda: {outcome.task.id for outcome in client.outcomes(follow=False)} >= saved)
            ended = [outcome.task for outcome in client.outcomes(follow=False)]
        assert len(ended) == len({task.id for task in ended})
        assert {task.state for task in ended if task.induct in sound_belts} == {"delivered", "cancelled"}
        print(f"Saved {len(saved)} tasks, and delivered {sum(one.state == 'delivered' for one in ended)}.")

    def print_pauses(self):
        for belt, saved in self.saved_at.items():
            pauses = {True: [], False: []}
            for start, end in pairwise(saved.values()):
                pauses[any(start < at < end for at in self.stopped_at[belt])].append(round(end - start, 2))
            print(
                f"Pauses of {belt}: at most {max(pauses[False])} s, and {pauses[True]} at its own restarts."
            )


@pytest.mark.full
def test_no_task_is_lost_as_the_stations_go_forward_node_by_node_and_one_goes_back(tmp_path):
    with running(Hub(tmp_path)) as hub:
        upgraded, has_gone_back = {"robot-0", "robot-1"}, False
        hub.restart(hub.new, *upgraded)
        hub.restart(OLD, *set(hub.names) - upgraded)
        with hub.under_load():
            while len(upgraded) < len(hub.names):
                now = eventually(
                    lambda: {name for some in hub.progress()["restart"].values() for name in some}
                )
                hub.restart(hub.new, *now)
                upgraded |= now
                if "induct-0" in now and not has_gone_back:
                    eventually(lambda: "restarted now" in command(hub, hub.new, "upgrade", "induct-0"))
                    hub.restart(OLD, "induct-0")
                    upgraded, has_gone_back = upgraded - {"induct-0"}, True
            eventually(
                lambda: f"now writes protocol level {LEVEL}" in command(hub, hub.new, "upgrade", "--yes")
            )
        hub.print_pauses()


@pytest.mark.full
def test_a_raise_outlasts_a_killed_command_a_paused_mirror_and_a_lost_disk(tmp_path):
    with running(Hub(tmp_path)) as hub:
        hub.restart(hub.new, *hub.names)
        with hub.under_load(["induct-0"]):  # the other loses its belt's file too, perhaps amid a lift
            eventually(lambda: len(hub.progress()["upgraded"]) == len(hub.names))
            line = [SKERRY[0], "-c", KILLED_AFTER_THE_VOTE, "upgrade", "--yes", "--site", hub.folder]
            killed = subprocess.run(line, env=ENV | {"PYTHONPATH": str(hub.new)}, check=False)
            assert killed.returncode == -signal.SIGKILL

            hub.restart(OLD, "mirror-0")  # its disk holds a vote for a plan that it can't read
            hub.await_ready()
            assert "mirror-0" in command(hub, hub.new, "upgrade", "--yes", status=3)
            assert "unchecked-level" in command(hub, hub.new, "keys", "rotate", status=1)

            hub.running["mirror-0"].send_signal(signal.SIGSTOP)
            command(hub, hub.new, "upgrade", "--yes", status=1)
            command(hub, hub.new, "upgrade", "--yes", "--accept", "left-behind:mirror-0", status=0)
            hub.await_saving()
            hub.running["mirror-0"].send_signal(signal.SIGCONT)

            hub.kill("induct-1")  # its spare computer has the first bundle, and the old release
            shutil.rmtree(hub.files["induct-1"].parent / "state")
            hub.restart(OLD, "induct-1")
            for name in ("mirror-0", "induct-1"):
                assert hub.running[name].wait(90) == 2 and f"has protocol level {LEVEL}" in hub.log(name)
            hub.restart(hub.new, "mirror-0", "induct-1")
            hub.await_ready()
