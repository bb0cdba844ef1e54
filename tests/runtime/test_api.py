"""The HTTP API of three live stations. No robot runs, so parcels stay on their belts."""

import json
import re
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from tests.runtime.bench import ROOT, bench, eventually, skerry

QUEUE = 24


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with bench(tmp_path_factory.mktemp("api"), inducts=3, ejects=2) as site:
        with site.editing("site") as config:
            config["induct"]["queue"] = QUEUE
        site.start("induct-0", "induct-1", "induct-2", "eject-0", "eject-1")
        site.await_ready()
        yield site


def assert_problem(answer, status, words=""):
    assert (answer.status_code, answer.headers["content-type"]) == (status, "application/problem+json")
    assert answer.json()["status"] == status and words in answer.json()["detail"]


def outcomes(site, after=None, at="induct-0", **query):
    headers = {} if after is None else {"Last-Event-ID": after}
    text = site.insist("GET", "/v1/outcomes", at, params={"follow": False, **query}, headers=headers).text
    events = [dict(line.split(": ", 1) for line in block.splitlines()) for block in text.split("\n\n")]
    return [(event["id"], json.loads(event["data"])["id"]) for event in events if "id" in event]


def submit_and_cancel(site, task):
    assert site.submit(task).status_code == 201
    assert site.insist("POST", f"/v1/tasks/{task}/cancel").json()["state"] == "cancelled"


def requests(site):
    """Saving, repeating, contradicting, reading, and changing the priority."""
    cutoff = "2031-05-06T07:08:09.123+02:00"
    saved = site.submit("a/b c?%", cutoff=cutoff)
    assert (saved.status_code, site.submit("a/b c?%", cutoff=cutoff).status_code) == (201, 200)
    assert_problem(site.submit("a/b c?%", "eject-1", cutoff=cutoff), 409)
    path = saved.headers["location"]
    task = site.insist("GET", path).json()
    assert (task["id"], task["state"], task["cutoff"]) == (
        "a/b c?%",
        "waiting",
        "2031-05-06T05:08:09.123000Z",
    )
    assert (task["robot"], task["overdue"], task["reason"]) == (None, False, None)
    assert site.insist_stamped("PATCH", path, json={"priority": 7}).json()["priority"] == 7
    assert site.submit("a/b c?%", cutoff=cutoff).status_code == 200
    assert_problem(site.insist("GET", "/v1/tasks/unheard-of"), 404)
    assert_problem(site.insist("POST", "/v1/tasks/unheard-of/cancel"), 404)


def bad_input(site):
    for body, where in [
        (b"", "body"),
        (b"{", "body"),
        (b"\xff\xfe", "body"),
        (b"[" * 4000, "body"),
        (b'{"id": "", "eject": "eject-0"}', "body.id"),
        (b'{"id": "x\\n", "eject": "eject-0"}', "body.id"),
        (b'{"id": "\\ud800", "eject": "eject-0"}', "body.id"),
        (b'{"id": "x", "eject": "induct-0"}', "body.eject"),
        (b'{"id": "x", "eject": "eject-99999"}', "body.eject"),
        (b'{"id": "x", "eject": "eject-2"}', "eject"),
        (b'{"id": "x", "eject": "eject-0", "cutoff": 5}', "body.cutoff"),
        (b'{"id": "x", "eject": "eject-0", "cutoff": "2030-01-01T00:00:00"}', "body.cutoff"),
        (b'{"id": "x", "eject": "eject-0", "cutoff": "9999-12-31T23:59:59-23:00"}', "body.cutoff"),
        (b'{"id": "x", "eject": "eject-0", "cuttoff": null}', "body.cuttoff"),
    ]:
        assert_problem(site.insist("POST", "/v1/tasks", content=body), 422, where)
    assert_problem(site.ask("POST", "/v1/tasks", content=bytes(5000)), 413)
    assert_problem(site.ask("POST", "/v1/tasks", content=iter([bytes(3000)] * 2)), 413)
    assert_problem(site.ask("GET", "/v1/tasks", headers={"Padding": "x" * 17_000}), 431)
    assert_problem(site.ask("GET", "/v2"), 404)
    assert_problem(site.ask("PUT", "/v1/tasks"), 405)
    url = httpx.URL(site.urls["induct-0"])
    with socket.create_connection((url.host, url.port)) as raw:
        raw.sendall(b"not HTTP\r\n\r\n")
        assert b"application/problem+json" in raw.recv(1000)


def writes_that_name_another_task(site):
    """The client means another station's task, or another attempt. This one must be left alone."""
    assert site.submit("twice").status_code == 201
    for method, path, body in [
        ("POST", "/v1/tasks/twice/cancel", None),
        ("POST", "/v1/tasks/twice/redirect", {"eject": "eject-1"}),
        ("PATCH", "/v1/tasks/twice", {"priority": 3}),
        ("POST", "/v1/tasks", {"id": "twice", "eject": "eject-0"}),
    ]:
        assert_problem(site.insist(method, f"{path}?induct=induct-1", json=body), 422, "ask induct-1")
        assert_problem(site.insist(method, f"{path}?atempt=2", json=body), 422, "query.atempt")
    assert_problem(site.insist("POST", "/v1/tasks?attempt=2", json=body), 422, "query.attempt")
    assert_problem(site.insist_stamped("POST", "/v1/tasks/twice/cancel", json={"attempt": 2}), 422, "body")
    for method, path in [
        ("PUT", "/v1/nodes/induct-0/drain?"),
        ("DELETE", "/v1/nodes/induct-0/drain?"),
        ("POST", "/v1/nodes/induct-1/retire?"),
        ("POST", "/v1/station/accept-loss?"),
        ("POST", "/v1/station/confirm-plan?version=1&"),
    ]:
        assert_problem(site.insist_stamped(method, f"{path}undo=true"), 422, "query.undo")
        assert_problem(site.insist_stamped(method, path, json={"undo": True}), 422, "body")
    task = site.insist("GET", "/v1/tasks/twice").json()
    assert (task["state"], task["eject"], task["priority"]) == ("waiting", "eject-0", 0)
    assert site.insist("POST", "/v1/tasks/twice/cancel?induct=induct-0&attempt=1").is_success


def tokens(site):
    document = site.ask("GET", "/openapi.json", headers={"Authorization": ""}).json()
    for path, operations in document["paths"].items():
        for method, operation in operations.items():
            assert bool(operation["security"]) == path.startswith("/v1/")
            for wrong in ("", "Bearer", f"Bearer {site.token}x", f"Basic {site.token}"):
                answer = site.ask(method.upper(), path, headers={"Authorization": wrong})
                assert (answer.status_code == 401) == bool(operation["security"])


def a_full_queue_and_its_pages(site):
    names = [f"q{n:02}" for n in range(QUEUE + 6)]
    with ThreadPoolExecutor(len(names)) as pool:
        answers = list(
            pool.map(lambda name: site.submit(name, f"eject-{int(name[1:]) % 2}", "induct-1"), names)
        )
    saved = [name for name, answer in zip(names, answers, strict=True) if answer.is_success]
    assert len(saved) == QUEUE
    for refusal in (answer for answer in answers if not answer.is_success):
        assert_problem(refusal, 429)
        assert int(refusal.headers["retry-after"]) > 0

    listed, after = [], ""
    while after is not None:
        page = site.insist("GET", "/v1/tasks", "induct-1", params={"limit": 5, "after": after}).json()
        listed += [task["id"] for task in page["tasks"]]
        after = page["next"]
    assert listed == saved
    odd = site.insist("GET", "/v1/tasks?state=waiting&eject=eject-1", "induct-1").json()["tasks"]
    assert [task["id"] for task in odd] == [name for name in saved if int(name[1:]) % 2]


def draining(site):
    assert skerry("drain", "induct-0", "--site", site.folder).returncode == 0
    assert_problem(site.ask("POST", "/v1/tasks", json={"id": "d", "eject": "eject-0"}), 503)
    assert_problem(site.ask("GET", "/readyz"), 503)
    assert site.ask("GET", "/healthz").is_success
    assert skerry("drain", "induct-0", "--undo", "--site", site.folder).returncode == 0
    assert site.submit("d").status_code == 201


def outcomes_across_a_lost_disk(site):
    with site.http.stream("GET", site.urls["induct-0"] + "/v1/outcomes") as stream:
        submit_and_cancel(site, "seen")
        cursor = next(line for line in stream.iter_lines() if line.startswith("id: ")).removeprefix("id: ")
    submit_and_cancel(site, "unseen")
    site.kill("induct-0")
    assert site.insist("GET", "/v1/tasks/unseen?induct=induct-0", "induct-1").json()["state"] == "cancelled"
    for file in (site.folder / "state").glob("induct-0.db*"):
        file.unlink()
    site.start("induct-0")
    submit_and_cancel(site, "later")
    events = outcomes(site, cursor)
    assert {"unseen", "later"} <= {task for _, task in events}
    assert outcomes(site, events[-1][0]) == []


def lose_disks(site, *names):
    site.kill(*names)
    for name in names:
        for file in (site.folder / "state").glob(f"{name}.db*"):
            file.unlink()
    site.start(*names)


def two_lost_disks(site):
    """The third has all that was saved."""
    lose_disks(site, "induct-0", "induct-1")
    site.await_ready()
    assert site.insist("GET", "/v1/tasks/later").json()["state"] == "cancelled"
    assert_problem(site.insist("GET", "/v1/tasks/unheard-of"), 404)


def three_lost_disks(site):
    """Even induct-2 can tell, which has no parcel on its belt, and of which no keeper knows anything."""
    lose_disks(site, "induct-0", "induct-1", "induct-2")
    for name in ("induct-0", "induct-1", "induct-2"):
        eventually(lambda name=name: site.ask("GET", "/v1/station", name).json()["phase"] == "lost")
        assert_problem(site.ask("GET", "/v1/tasks/unheard-of", name), 503, "may be missing")
        assert site.insist_stamped("POST", "/v1/station/accept-loss", name).is_success
    site.await_ready()


def a_station_that_never_returns(site):
    orphan = {"id": "orphan", "eject": "eject-0"}  # after the loss, a submission needs a stamp for a while
    assert site.insist_stamped("POST", "/v1/tasks", "induct-2", json=orphan).status_code == 201
    assert_problem(site.insist("GET", "/v1/tasks/orphan"), 404)  # it is another station's task (bug 4011)
    assert_problem(site.insist_stamped("POST", "/v1/nodes/induct-2/retire"), 409)
    refused = skerry("retire", "induct-2", "--site", site.folder)
    assert refused.returncode == 1 and "its API answers" in refused.stderr
    site.kill("induct-2")
    for mirror in ("induct-0", "induct-1"):
        task = site.insist("GET", "/v1/tasks/orphan?induct=induct-2", mirror).json()
        assert (task["induct"], task["state"]) == ("induct-2", "waiting")
    assert_problem(site.insist_stamped("POST", "/v1/nodes/induct-2/retire"), 409, "--accept-loss")
    eventually(lambda: site.insist_stamped("POST", "/v1/nodes/induct-2/retire?accept_loss=true").is_success)
    assert skerry("retire", "induct-2", "--site", site.folder).returncode == 0
    site.await_state("orphan?induct=induct-2", "undeliverable")
    assert [task for _, task in outcomes(site, induct="induct-2")] == ["orphan"]
    told = skerry("status", "orphan", "--json", "--site", site.folder)
    assert json.loads(told.stdout)["state"] == "undeliverable"


def test_a_day_at_three_stations(site):
    """One test, so that parallel workers don't each start the stations."""
    requests(site)
    bad_input(site)
    tokens(site)
    a_full_queue_and_its_pages(site)
    draining(site)
    outcomes_across_a_lost_disk(site)
    writes_that_name_another_task(site)
    two_lost_disks(site)
    three_lost_disks(site)
    a_station_that_never_returns(site)
    assert "request_failed" not in site.log("induct-0")


@pytest.mark.full
def test_promtool_accepts_the_metrics_and_the_alerts(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        floor = site.folder / "floor.map"
        floor.write_text(floor.read_text().replace("\n.........", "\n....C....", 1))
        with site.editing("site") as config:
            config["equipment"] = {"battery": {}}
        site.start("induct-0", "eject-0")
        submit_and_cancel(site, "P")
        site.start("robot-0")
        page = eventually(
            lambda: "\nskerry_robot_charge" in (text := site.ask("GET", "/metrics").text) and text
        )
    assert "skerry_ack_seconds_count 1.0" in page
    subprocess.run(["promtool", "check", "metrics"], input=page.encode(), check=True)
    subprocess.run(["promtool", "test", "rules", "alerts.test.yml"], cwd=ROOT / "deploy", check=True)
    alerts = (ROOT / "deploy" / "alerts.yml").read_text()
    assert all(f"\n{name}" in page for name in re.findall(r"skerry_\w+", alerts))


@pytest.mark.skipif(not shutil.which("openssl"), reason="needs openssl to make a certificate")
def test_tls(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        make = "openssl req -x509 -newkey ed25519 -nodes -keyout key.pem -out cert.pem -subj /CN=induct-0"
        subprocess.run(
            [*make.split(), "-addext", f"subjectAltName=IP:{site.host}"], cwd=site.folder, check=True
        )
        with site.editing("induct-0") as config:
            config["tls"] = {"certificate": "cert.pem", "private_key": "key.pem"}
        endpoints = site.folder / "endpoints.json"
        endpoints.write_text(endpoints.read_text().replace("http:", "https:"))
        site.start("induct-0", "eject-0")
        submit = ("submit", "P", "--induct", "induct-0", "--eject", "eject-0", "--site", site.folder)
        assert skerry(*submit, "--ca", site.folder / "cert.pem", "--patience", 90).returncode == 0
        assert "certificate verify failed" in skerry(*submit, "--patience", 0).stderr
        with pytest.raises(httpx.TransportError):
            site.ask("GET", "/healthz")
