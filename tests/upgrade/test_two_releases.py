"""A site of real processes goes to the next release under load, by the commands that an operator has."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from threading import Event

import httpx
import pytest

from skerry.client import Client
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from tests.runtime.bench import ENV, ROOT, SKERRY, Bench, eventually, running
from tests.upgrade import next_release
from tests.upgrade.next_release import LEVEL, MARK, RELEASE

OLD = ROOT / "src"
BELTS = ("induct-0", "induct-1")
WITHOUT_THE_ROBOT = ("--accept", "left-behind:robot-2")


def command(site, build, *words, status=None, answer=""):
    line, env = [*SKERRY, *words, "--site", str(site.folder)], ENV | {"PYTHONPATH": str(build)}
    done = subprocess.run(
        line, env=env, input=answer, capture_output=True, text=True, timeout=120, check=False
    )
    print("$ skerry", *words, f"\n{done.stdout}{done.stderr}")
    assert status is None or done.returncode == status
    return done.stdout if "--json" in words else done.stdout + done.stderr


def restart(site, build, *names):
    for name in names:
        if process := site.running.pop(name, None):
            process.terminate()
            process.wait()
        site.spawn(name, ["env", f"PYTHONPATH={build}", *SKERRY, "node", str(site.folder / f"{name}.toml")])


def refusal_of(site, name):
    restart(site, OLD, name)
    assert site.running[name].wait(90) == 2
    del site.running[name]
    return site.log(name).splitlines()[-1]


@contextmanager
def load(site):
    """Gives the barcodes that have been saved. Each belt gets a parcel whenever its last has ended.
    Until then that one is submitted again and again, and a station that had forgotten it would answer 201."""
    saved, is_over = [], Event()

    def feed(induct):
        with httpx.Client(base_url=site.urls[induct], headers=site.http.headers, trust_env=False) as http:
            number = 0
            while not is_over.wait(0.1):
                barcode = f"{induct}.{number}"
                with suppress(httpx.TransportError):
                    answer = http.post("/v1/tasks", json={"id": barcode, "eject": f"eject-{number % 2}"})
                    assert answer.status_code in ((200, 503) if barcode in saved else (200, 201, 503))
                    if answer.is_success:
                        saved.append(barcode)
                        number += answer.json()["ended_at"] is not None

    with ThreadPoolExecutor() as threads:
        feeders = [threads.submit(feed, induct) for induct in BELTS]
        try:
            yield saved
        finally:
            is_over.set()
    for feeder in feeders:
        feeder.result()


@pytest.mark.full
def test_a_site_is_upgraded_under_load_with_one_step_back_and_one_robot_switched_off(tmp_path):
    new = next_release.build(tmp_path / "next")

    def progress():
        return json.loads(command(site, new, "upgrade", "--json", *WITHOUT_THE_ROBOT, answer="n\n"))

    def next_round():
        """A robot that has just been restarted is named until its next report."""
        return {name for names in progress()["restart"].values() for name in names} - upgraded

    def await_more_deliveries():
        before = set(saved)
        eventually(lambda: all(sum(belt in one for one in set(saved) - before) >= 2 for belt in BELTS))

    with running(Bench(tmp_path / "site", 2, 2, 3, zones=["north", "middle", "south"] * 2)) as site:
        (site.folder / "first.plan").write_bytes((site.folder / "site.plan").read_bytes())
        with site.editing("robot-2") as robot:
            robot["plan"] = "first.plan"
        site.start(*(name for name in site.names if name != "robot-2"))
        site.await_ready()
        with load(site) as saved, Client(site.folder, patience_s=90) as client:
            assert "can be restarted now" in command(site, new, "upgrade", "--yes", status=3)
            upgraded, has_gone_back = set(), False
            while upgraded < site.running.keys():
                now = eventually(next_round)
                restart(site, new, *now)
                upgraded |= now
                if "induct-0" in now and not has_gone_back:
                    await_more_deliveries()
                    eventually(lambda: "restarted now" in command(site, new, "upgrade", "induct-0"))
                    restart(site, OLD, "induct-0")
                    upgraded, has_gone_back = upgraded - {"induct-0"}, True
                site.await_ready()
                for name in {"robot-0", "robot-1"} & now:
                    client.drain(name, on=False)
                for name in sorted({"robot-0", "robot-1"} - upgraded)[:1]:
                    client.drain(name)
            eventually(lambda: set(progress()["upgraded"]) == upgraded)

            assert "can be restarted now" in command(site, OLD, "upgrade", status=3), "it shows the way back"
            assert "robot-2 may not read" in command(site, new, "upgrade", "--yes", status=1)
            assert not any(MARK in file.read_bytes() for file in (site.folder / "state").glob("*.db*"))
            said = command(site, new, "upgrade", *WITHOUT_THE_ROBOT, status=0, answer="y\n")
            assert f"now writes protocol level {LEVEL}" in said and f"8 on {RELEASE}" in said
            await_more_deliveries()

            too_old = f"has protocol level {LEVEL}"
            assert too_old in refusal_of(site, "robot-2"), "it hears of the level by radio"
            assert too_old in refusal_of(site, "induct-1")
            restart(site, new, "robot-2", "induct-1")
            eventually(lambda: "plan_changed" in site.log("robot-2"))
            eventually(lambda: "no level to raise" in command(site, new, "upgrade"))
            assert "No change" in command(site, new, "plan", "diff", status=0)
            (site.folder / "first.plan").replace(site.folder / "site.plan")
            assert too_old in command(site, OLD, "keys", "rotate", "--accept", "site-stopped", status=2)
            command(site, new, "upgrade")  # the folder is as an interrupted raise would have left it
            assert f"site.plan: the site's plan {too_old}" in command(site, OLD, "plan", "status", status=2)
        for barcode in set(saved):
            site.await_state(barcode, "delivered", at=barcode.partition(".")[0])
        with Client(site.folder, patience_s=90) as client:
            ended = [outcome.task.id for outcome in client.outcomes(follow=False)]
        assert len(ended) == len(set(ended)) and set(ended) >= set(saved)
    for file in ("induct-0.db", "induct-0.belt", "mirror-0.db", "robot-0.db"):
        with closing(SqliteDisk(site.folder / "state" / file)) as disk:
            assert any(value.startswith(MARK) for value in disk.load().values()), file
