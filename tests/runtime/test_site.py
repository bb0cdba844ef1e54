"""A whole site with no emulator: each node from its own command, on the plain UDP radio."""

import json
import re
import shlex
import shutil
import subprocess
import time
from contextlib import suppress

import pytest
from msgspec import msgpack

from skerry.admin.disk_export import _entries_of
from skerry.model.errors import BadInput
from skerry.transfer.belt import _Entry
from tests.runtime.bench import ENV, ROOT, SKERRY, bench, eventually, skerry

# The guide has no examples of these requests. They go on from its last one.
AFTER_THE_GUIDE = """```console
$ curl -s "$URL/v1/tasks?state=cancelled&after=P-1" -H "Authorization: Bearer $TOKEN"
{"tasks":[{"id":"P-2",...},{"id":"P-2",...}],"next":null}
$ curl -s $URL/v1/station -H "Authorization: Bearer $TOKEN"
{"name":"induct-0","ready":true,..."protection":"none",..."mirrors":[],...}
$ curl -s $URL/v1/robots -H "Authorization: Bearer $TOKEN"
{"listening_s":..."robots":[{"name":"robot-0","age_s":...,"place":{...},"activity":...}],"drained":[],\
"added_s":{},"drain_versions":{...},"switched_off":[]}
$ curl -s $URL/v1/ejects -H "Authorization: Bearer $TOKEN"
{"listening_s":..."ejects":[{"name":"eject-0","age_s":...},{"name":"eject-1",...}],"chutes":[],...}
$ skerry status | grep ^robots:
robots: 1 ...
$ curl -s $URL/metrics | grep ^skerry_tasks_waiting
skerry_tasks_waiting 0.0
$ curl -s $URL/v1/batch/submit -H "Authorization: Bearer $TOKEN" \
    -d '{"tasks": [{"id": "P-1", "eject": "eject-1", "scanned_at": "2027-01-31T16:00:00Z", \
    "cutoff": "2040-01-31T17:00:00Z"}, {"id": "P-4"}]}'
{"answers":[{"status":200,..."task":{"id":"P-1",...},{"status":422,"detail":"eject: Field required",...}]}
```"""


def examples(page):
    """Each `$ command` of the page's console blocks, and a pattern for its output: `...` is any text."""
    for block in re.findall(r"```console\n(.*?)```", page.replace("\\\n", ""), re.DOTALL):
        for example in re.split(r"^\$ ", block, flags=re.MULTILINE)[1:]:
            command, _, output = example.partition("\n")
            yield command, ".*".join(re.escape(part.strip()) for part in output.split("..."))


def follow_the_guide(site):
    env = ENV | {"URL": site.urls["induct-0"], "TOKEN": site.token, "SKERRY_SITE": str(site.folder)}
    env |= {"no_proxy": site.host}
    program = f'skerry() {{ {shlex.join(SKERRY)} "$@"; }}; '
    guide = list(examples((ROOT / "docs" / "integration.md").read_text()))
    assert len(guide) > 10
    for command, pattern in (*guide, *examples(AFTER_THE_GUIDE)):
        if node := re.fullmatch(r"skerry \w+ \S+/(\S+)\.toml &", command):
            site.start(node[1])
            continue
        done = subprocess.run(["bash", "-c", program + command], env=env, capture_output=True, timeout=120)
        output = (done.stdout + done.stderr).decode().replace("\r", "").strip()
        assert re.fullmatch(pattern, output, re.DOTALL), f"$ {command}\n{output}"


@pytest.mark.main_job
def test_two_stations_and_three_robots_deliver_parcels(tmp_path):
    with bench(tmp_path, inducts=2, ejects=2, robots=3) as site:
        site.start(*site.names)
        site.await_ready()
        sent = skerry("submit", "P1", "--induct", "induct-1", "--eject", "eject-1", "--site", site.folder)
        assert sent.returncode == 0, sent.stderr
        assert site.submit("P2").status_code == 201
        assert site.await_state("P1", "delivered", at="induct-1")["robot"].startswith("robot-")
        site.await_state("P2", "delivered")
        assert skerry("cancel", "P1", "--site", site.folder).returncode == 1
        for name in site.names:
            lines = [json.loads(line) for line in site.log(name).splitlines()]
            assert lines and all(line["node"] == name and line["level"] != "error" for line in lines)


@pytest.mark.skipif(not shutil.which("curl"), reason="the guide's examples need curl")
def test_the_integration_guide_and_the_runbook_are_true(tmp_path):
    with bench(tmp_path, inducts=1, ejects=2) as site:
        site.start("induct-0", "eject-0", "eject-1")
        site.await_ready()
        follow_the_guide(site)

        # The runbook: a drained robot gets no parcel, and a saved one outlives a change of keys.
        time.sleep(3)  # it is back on the dock, where the station already counts on it
        assert site.insist_stamped("PUT", "/v1/nodes/robot-0/drain").is_success
        assert site.submit("P-4").status_code == 201
        time.sleep(3)
        assert site.insist("GET", "/v1/tasks/P-4").json()["state"] in ("waiting", "claimed")
        site.kill(*site.names)
        assert skerry("keys", "rotate", "--accept=site-stopped", "--site", site.folder).returncode == 0
        site.start(*site.names)
        assert skerry("drain", "robot-0", "--undo", "--patience", 90, "--site", site.folder).returncode == 0
        site.await_state("P-4", "delivered")


def has_a_diversion(belt_file):
    with suppress(BadInput):  # it was copied in the middle of a write
        entries = [value for task, value in _entries_of(belt_file).items() if task.startswith("A#")]
        return any(msgpack.decode(value, type=_Entry).is_diverted for value in entries)
    return False


def test_a_lone_station_says_that_its_corrupt_file_has_lost_tasks(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        site.start("induct-0", "eject-0")
        eventually(lambda: site.submit("A").is_success)
        assert site.insist("POST", "/v1/tasks/A/cancel").is_success
        eventually(lambda: has_a_diversion(site.folder / "state/induct-0.belt"))  # or it is still on the belt
        site.kill("induct-0")
        (site.folder / "state/induct-0.db-wal").unlink()
        (site.folder / "state/induct-0.db").write_bytes(b"\xff" * 5000)
        site.start("induct-0")
        eventually(lambda: site.ask("GET", "/v1/station").json()["phase"] != "catching_up")
        assert site.ask("GET", "/v1/station").json()["phase"] == "lost"
        assert site.ask("GET", "/v1/tasks/A").status_code == 503
