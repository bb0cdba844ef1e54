"""A site of real processes under load, whose nodes can each run this release or the next."""

import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from itertools import count
from threading import Event

import httpx

from skerry.client import Client
from skerry.model.tasks import STAMP_HEADER
from tests.runtime.bench import ENV, ROOT, SKERRY, Bench, eventually, skerry
from tests.upgrade import next_release

OLD = ROOT / "src"
BELTS = ("induct-0", "induct-1")
TASKS_A_PARCEL = 75


class Hub(Bench):
    """Each host runs from its own bundle, so no command's new site.plan reaches a node's folder."""

    def __init__(self, folder, robots=2):
        super().__init__(folder / "site", 2, 2, robots, zones=["north", "middle", "south"] * 2)
        self.new = next_release.build(folder / "next")
        made = skerry("bundle", "--all", "--site", self.folder, "--out", folder)
        assert made.returncode == 0, made.stderr
        for bundle in folder.glob("*.tar.gz"):
            subprocess.run(["tar", "xf", bundle], cwd=folder, check=True)
        self.files = {path.stem: path for path in folder.glob("skerry-*/site/*.toml")}
        self.stopped_at = {name: [] for name in self.names}
        self.saved_at = {belt: {} for belt in BELTS}

    def command(self, build, *words, status=None, answer=""):
        line, env = [*SKERRY, *words, "--site", str(self.folder)], ENV | {"PYTHONPATH": str(build)}
        done = subprocess.run(
            line, env=env, input=answer, capture_output=True, text=True, timeout=120, check=False
        )
        assert status is None or done.returncode == status, done.stdout + done.stderr
        return done.stdout if "--json" in words else done.stdout + done.stderr

    def progress(self, *words):
        return json.loads(self.command(self.new, "upgrade", "--json", *words, answer="n\n"))

    def stop(self, *names):
        for name in names:
            if process := self.running.pop(name, None):
                self.stopped_at[name].append(time.monotonic())
                process.terminate()
                process.wait()

    def restart(self, build, *names):
        self.stop(*names)
        for name in names:
            self.spawn(name, ["env", f"PYTHONPATH={build}", *SKERRY, "node", str(self.files[name])])

    def upgrade_node_by_node(self, client, restart, *accepted):
        """As the runbook says, with `restart(build, *names)` for each round. `induct-0` goes back once."""
        waiting, has_gone_back = set(self.running), False

        def next_round():
            """A robot that has just been restarted is named until its next report."""
            named = {name for names in self.progress(*accepted)["restart"].values() for name in names}
            return named & waiting

        while waiting:
            drained = {min(robots)} if (robots := {one for one in waiting if "robot" in one}) else set()
            for name in drained:
                client.drain(name)
            now = eventually(next_round)
            restart(self.new, *now)
            waiting -= now
            self.await_ready()
            for name in drained & now:
                client.drain(name, on=False)
            if "induct-0" in now and not has_gone_back:
                self.await_saving()
                eventually(lambda: "restarted now" in self.command(self.new, "upgrade", "induct-0"))
                restart(OLD, "induct-0")
                self.await_saving()
                waiting, has_gone_back = waiting | {"induct-0"}, True
        eventually(lambda: self.running.keys() == set(self.progress(*accepted)["upgraded"]))

    def await_saving(self):
        """Until each belt whose station runs has saved a few more tasks."""
        before = {belt: len(self.saved_at[belt]) for belt in BELTS if belt in self.running}
        eventually(lambda: all(len(self.saved_at[belt]) > saved + 2 for belt, saved in before.items()))

    @contextmanager
    def under_load(self, sound_belts=BELTS):
        """Each belt is given a task every 0.1 s. Most are cancelled at once, so that it doesn't fill.

        At the end, each saved task must have one outcome, which at a sound belt agrees with the answers.
        """
        is_over, wanted = Event(), {}

        def feed(belt):
            with httpx.Client(base_url=self.urls[belt], headers=self.http.headers, trust_env=False) as http:
                for number in count():
                    if is_over.wait(0.1):
                        return
                    with suppress(httpx.TransportError):
                        submit(http, belt, number)

        def submit(http, belt, number):
            barcode = f"{belt}.{number}"
            answer = http.post("/v1/tasks", json={"id": barcode, "eject": f"eject-{number % 2}"})
            if answer.status_code == 201:
                self.saved_at[belt][barcode], wanted[barcode] = time.monotonic(), {"delivered"}
                if number % TASKS_A_PARCEL:
                    wanted[barcode].add("cancelled")
                    stamp = {STAMP_HEADER: answer.headers[STAMP_HEADER]}
                    if http.post(f"/v1/tasks/{barcode}/cancel", headers=stamp).status_code == 200:
                        wanted[barcode] = {"cancelled"}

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
            eventually(lambda: {one.task.id for one in client.outcomes(follow=False)} >= wanted.keys())
            ended = [outcome.task for outcome in client.outcomes(follow=False)]
            assert {one.phase for one in client.status(wait=False).stations} == {"serving"}
        assert len(ended) == len({task.id for task in ended})
        sound = [task for task in ended if task.induct in sound_belts and task.id in wanted]
        assert [task for task in sound if task.state not in wanted[task.id]] == []
        assert {task.state for task in sound} == {"delivered", "cancelled"}
