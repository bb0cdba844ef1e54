"""A day on a site of real processes, under load throughout, by the runbook's own commands.

The truth about each parcel comes from the vehicles' logs of their lifts, which no station reads.
"""

import itertools
import json
import re
import shlex
import threading
import time
from collections import defaultdict
from contextlib import contextmanager, suppress

import httpx
import pytest

from skerry.client import Client
from tests.runtime.bench import ROOT, bench, eventually, own_address, skerry
from tests.runtime.test_site import examples

FLOOR = (
    "type octile\nheight 5\nwidth 11\nmap\nE.E.E.E.E.E\n...........\n..@@@@@@@..\n...........\nS.........S\n"
)
REFUSES_AT_MOST_S = 10.0
KILLED, REVOKED = "induct-3", "robot-1"


def follow(site, heading, **renamed):
    """Runs the examples under a heading of docs/changes.md. The test stands in for systemd."""
    page = (ROOT / "docs" / "changes.md").read_text()
    section = re.search(rf"^#+ {heading}\n(.*?)(?=^#+ |\Z)", page, re.DOTALL | re.MULTILINE)[1]
    for name, other in renamed.items():
        section = section.replace(name.replace("_", "-"), other)
    steps = list(examples(section))
    assert steps
    for command, pattern in steps:
        program, *arguments = shlex.split(command, comments=True)
        if program == "systemctl":
            name = arguments[1].partition("@")[2]
            if arguments[0] == "restart":
                site.running[name].terminate()
                site.running.pop(name).wait()
            site.start(name)
        elif arguments[0] != "status":
            assert says(site, arguments, pattern), command
        elif arguments[-1].startswith("induct"):
            eventually(lambda a=arguments, p=pattern: says(site, a, p))


def says(site, arguments, pattern):
    done = skerry(*arguments, "--site", site.folder)
    print(f"$ skerry {shlex.join(arguments)}\n{done.stdout}{done.stderr}")
    return done.returncode == 0 and re.fullmatch(pattern, done.stdout.strip(), re.DOTALL)


class Load:
    """One client for each induct station, which repeats each request until it has an answer."""

    def __init__(self, site):
        self.ejects = ["eject-0", "eject-1"]
        self.saved, self.refused = {}, []
        self.longest_refusal_s = dict.fromkeys(site.urls, 0.0)
        self.dead = set()
        self._site, self._stopping = site, threading.Event()

    @contextmanager
    def running(self):
        threads = [threading.Thread(target=self._submit_to, args=[induct]) for induct in self._site.urls]
        for thread in threads:
            thread.start()
        try:
            yield
        finally:
            self._stopping.set()
            for thread in threads:
                thread.join()

    def _submit_to(self, induct):
        """Between tasks it asks whether the station would take one, so that no refusal goes unseen."""
        for turn in itertools.count():
            if self._stopping.wait(0.25) or induct in self.dead:
                return
            if turn % 16:
                self._insist(induct, "GET", "/readyz")
                continue
            task, eject = f"{induct}-P{turn}", self.ejects[turn // 16 % len(self.ejects)]
            status = self._insist(induct, "POST", "/v1/tasks", json={"id": task, "eject": eject})
            if status in (200, 201):
                self.saved[task] = induct, eject
            elif status != 503:
                self.refused.append((task, eject, status))

    def _insist(self, induct, method, path, **more):
        began, status = time.monotonic(), 503
        while induct not in self.dead and time.monotonic() < began + 6 * REFUSES_AT_MOST_S:
            with suppress(httpx.TransportError):
                status = self._site.http.request(method, self._site.urls[induct] + path, **more).status_code
            if status != 503:
                break
            time.sleep(0.1)
        self.longest_refusal_s[induct] = max(self.longest_refusal_s[induct], time.monotonic() - began)
        return status


def lifts(site):
    """By barcode, each lift as (action, station, robot)."""
    found = defaultdict(list)
    for path in site.folder.glob("robot-*.log"):
        for line in (json.loads(line) for line in path.read_text().splitlines() if line.startswith("{")):
            if line["ev"] in ("pick", "drop"):
                found[line["task"].partition("#")[0]].append((line["ev"], line["at"], line["node"]))
    return found


def used_to_deliver(site):
    drops = (
        lift for its in lifts(site).values() for lift in its if lift[0] == "drop" and lift[1] != "reject"
    )
    return {name for _, *names in drops for name in names}


@pytest.mark.full
def test_a_day_of_changes_loses_no_task_and_stops_no_station(tmp_path):
    (tmp_path / "hall.map").write_text(FLOOR)
    with bench(tmp_path, inducts=6, ejects=2, robots=4, floor=tmp_path / "hall.map") as site:
        with site.editing("site") as config:
            config["induct"] |= {"queue": 64, "overdue_s": 10, "grace_s": 20, "give_up_s": 40}
            for name in site.urls:  # each on a host of its own
                config["nodes"][name]["wire"] = "{}:{}".format(*own_address())
        site.start(*site.names)
        site.await_ready()
        load = Load(site)
        with load.running():
            follow(site, "Add a robot")
            follow(site, "Add a chute")
            load.ejects.append("eject-2")
            follow(site, "Close an aisle")
            revoked = site.running.pop(REVOKED)
            try:
                follow(site, "Revoke a robot", robot_7=REVOKED)
                assert revoked.wait(timeout=90) == 2
            finally:
                revoked.kill()
            follow(site, "Change the keys")
            follow(site, "Close a chute")
            for name in list(site.running):
                follow(site, "Upgrade node by node", induct_0=name)
            eventually(lambda: {"robot-4", "eject-2"} <= used_to_deliver(site))
            load.dead.add(KILLED)
            site.kill(KILLED)
            count = len(load.saved)
            eventually(lambda: len(load.saved) >= count + 5)
            assert skerry("retire", KILLED, "--patience", 60, "--site", site.folder).returncode == 0

        client = Client(site.folder, patience_s=60)

        def outcomes():
            tasks = {task.id: task for induct in site.urls for task in client.tasks(induct)}
            assert not load.saved.keys() - tasks.keys(), "saved tasks were lost"
            return all(task.ended for task in tasks.values()) and tasks

        tasks, truth = eventually(outcomes, within_s=180), lifts(site)
        print(len(tasks), "tasks; longest refusals:", load.longest_refusal_s)
        for barcode, task in tasks.items():
            assert (task.induct, task.eject) == load.saved.get(barcode, (KILLED, task.eject))
            picks = [lift for lift in truth[barcode] if lift[0] == "pick"]
            assert len(picks) <= 1
            if task.state == "delivered":
                assert truth[barcode] == [("pick", task.induct, task.robot), ("drop", task.eject, task.robot)]
            else:
                assert task.reason == "unconfirmed" or not any(
                    at == task.eject for _, at, _ in truth[barcode]
                )
                assert task.induct == KILLED or task.robot == REVOKED
        assert all(refusal[1:] == ("eject-0", 422) and not truth[refusal[0]] for refusal in load.refused)
        delivered = [task for task in tasks.values() if task.state == "delivered"]
        assert {task.eject for task in delivered} == set(load.ejects)
        assert max(load.longest_refusal_s.values()) < REFUSES_AT_MOST_S
        assert any(task.robot == "robot-4" for task in delivered)
        assert not [name for name in site.running if "Traceback" in site.log(name)]
