"""Sites that earlier releases really ran and stored (`stored_sites/make.py`) go on with every task."""

import json
import os
import re
import time

import pytest

from skerry.admin.site_folder import SiteFolder
from skerry.model.formats import FORMAT
from tests.migration.stored_sites.unpack import stored_site
from tests.runtime.bench import Bench, eventually, own_address, running, skerry

CHANGED_BY_A_DELIVERY = ("state", "robot", "last_seen", "picked_up_at", "ended_at", "overdue")


class StoredSite(Bench):
    """It gets other ports, so that two runs of this test don't meet. Its disks keep the plan they had."""

    def __init__(self, version, into):
        folder, (_, base) = SiteFolder(stored_site(version, into)), own_address()
        text = re.sub(r':74(\d\d)"', lambda port: f':{base + int(port[1])}"', folder.draft_file.read_text())
        folder.draft_file.write_text(text)
        applied = skerry("plan", "apply", "--yes", "--accept", "site-stopped", "--site", folder.path)
        assert applied.returncode == 0 and f"sign the plan in format {FORMAT}" in applied.stdout, applied
        self._open(folder.path)


def listed(site):
    pages = [site.insist("GET", "/v1/tasks", at).json() for at in site.urls]
    return {task["uid"]: task for page in pages for task in page["tasks"]}


def differences(stored, task, but=()):
    return {
        field: (was, task[field]) for field, was in stored.items() if was != task[field] and field not in but
    }


def as_if_in_place(site):
    """Unpacked files are copies. The stations' own were written long after they had been made."""
    for file in site.folder.glob("state/*.db"):
        os.utime(file, (later := time.time() + 60, later))


@pytest.mark.full
def test_a_backup_from_before_0_5_0_in_an_empty_folder_says_lost_until_it_is_called_moved(tmp_path):
    """Bug 1127."""
    with running(StoredSite("0.4.0", tmp_path)) as site:
        site.start(*site.urls, "eject-0", "eject-1")
        for at in site.urls:
            eventually(lambda at=at: site.insist("GET", "/v1/station", at).json()["phase"] == "lost")
            assert site.ask("GET", "/v1/tasks/saved-since", at).status_code == 503
            assert site.insist_stamped("POST", "/v1/station/moved", at).is_success
        assert len(listed(site)) == len(json.loads((site.folder / "tasks.json").read_text()))


@pytest.mark.parametrize(
    "version", ["0.1.0", "0.2.0", "0.3.0", pytest.param("0.4.0", marks=pytest.mark.main_job)]
)
def test_every_task_reads_as_before_and_each_open_one_is_delivered_once(tmp_path, version):
    with running(StoredSite(version, tmp_path)) as site:
        stored = {task["uid"]: task for task in json.loads((site.folder / "tasks.json").read_text())}
        assert {task["state"] for task in stored.values()} == {
            "waiting",
            "picked_up",
            "delivered",
            "cancelled",
        }
        as_if_in_place(site)
        site.start(*site.urls, "eject-0", "eject-1")
        site.await_ready()
        assert listed(site).keys() == stored.keys()
        for task in stored.values():
            for at in site.urls:
                path = "/v1/tasks/{id}?induct={induct}&attempt={attempt}".format_map(task)
                assert not differences(task, site.insist("GET", path, at).json(), but=["overdue"])

        site.start("robot-0", "robot-1")
        eventually(
            lambda: {task["state"] for task in listed(site).values()}.isdisjoint(
                ["waiting", "claimed", "picked_up"]
            )
        )
        logs = site.log("robot-0") + site.log("robot-1")
        deeds = [json.loads(line) for line in logs.splitlines() if re.search('"ev": ?"(pick|drop)"', line)]
        for uid, task in listed(site).items():
            expected = {"waiting": ["pick", "drop"], "picked_up": ["drop"]}.get(stored[uid]["state"], [])
            assert [deed["ev"] for deed in deeds if deed["task"] == uid] == expected
            assert not differences(stored[uid], task, but=CHANGED_BY_A_DELIVERY if expected else ())
            assert task["state"] == "delivered" or not expected

        rotated = skerry("keys", "rotate", "--site", site.folder)  # the old ballots hold up no vote
        assert rotated.returncode == 0, rotated
        assert site.submit("NEW").status_code == 201
