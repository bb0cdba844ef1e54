"""Requests that reach a real station, or a console, long after they were meant. No robot runs."""

import http.client
import json
from contextlib import closing, suppress

import httpx
import pytest
from click.testing import CliRunner

from skerry.cli import skerry as command_line
from skerry.client import Client, Full, Gone, Refused, Unknown
from skerry.client.transport import task_path
from skerry.ledger.tombstones import PAGE_PREFIX
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from tests.console.test_site_server import stamped, start_console
from tests.runtime.bench import bench, eventually, skerry

HOME = "induct-0"


@pytest.fixture
def site(tmp_path):
    with bench(tmp_path, inducts=1, ejects=2) as site:
        with site.editing("site") as config:
            config["induct"] |= {"queue": 1}
        site.start(HOME, "eject-0", "eject-1")
        site.await_ready()
        yield site


@pytest.fixture
def hub(site):
    with Client(site.folder, patience_s=90) as hub:
        yield hub


def send_bare(site, method, path, body=None):
    """With a token and no other header, as the README's `curl`. Whoever sent it has long stopped waiting."""
    url = httpx.URL(site.urls[HOME])
    with closing(http.client.HTTPConnection(url.host, url.port, timeout=30)) as connection:
        connection.request(method, path, body and json.dumps(body), {"Authorization": f"Bearer {site.token}"})
        assert connection.getresponse().status not in (401, 422, 500)


def test_a_late_copy_of_a_bare_request_undoes_no_answer(site, hub):
    """A proxy has held a copy of each request back. The client's repeats, and later requests, went first."""
    undone = []
    hub.submit("a", HOME, "eject-0")
    hub.redirect("a", HOME, "eject-1")
    hub.redirect("a", HOME, "eject-0")
    send_bare(site, "POST", "/v1/tasks/a/redirect", {"eject": "eject-1"})
    undone += ["a redirect"] * (hub.task("a", HOME).eject != "eject-0")

    hub.prioritise("a", HOME, 9)
    hub.prioritise("a", HOME, 1)
    send_bare(site, "PATCH", "/v1/tasks/a", {"priority": 9})
    undone += ["a priority"] * (hub.task("a", HOME).priority != 1)

    hub.cancel("a", HOME)
    hub.submit("a", HOME, "eject-0", attempt=2)
    with pytest.raises(Full):
        hub.submit("refused", HOME, "eject-0")
    send_bare(site, "POST", "/v1/tasks/a/cancel")
    undone += ["a later attempt"] * (hub.task("a", HOME).state == "cancelled")

    hub.cancel("a", HOME)
    send_bare(site, "POST", "/v1/tasks", {"id": "refused", "eject": "eject-0"})
    undone += ["a 429"] * len(hub.find("refused").tasks)
    assert not undone, undone


def test_a_404_stops_a_bare_submission_only_if_its_token_could_have_sent_one(site):
    reader = skerry("token", "add", "wall", "--role", "read", "--site", site.folder).stdout.strip()
    assert skerry("plan", "apply", "--yes", "--site", site.folder).returncode == 0
    headers = {"Authorization": f"Bearer {reader}"}
    eventually(lambda: site.ask("GET", "/v1/tasks/a", headers=headers).status_code == 404)
    assert site.insist("GET", "/v1/tasks/b").status_code == 404

    def submit(barcode):
        status = site.ask("POST", "/v1/tasks", json={"id": barcode, "eject": "eject-0"}).status_code
        return status != 503 and status

    assert eventually(lambda: submit("b")) == 428
    assert eventually(lambda: submit("a")) in (200, 201)


def test_a_task_of_which_cancel_says_that_there_is_none_is_not_saved_later(site, hub, monkeypatch):
    hub.submit("tote", HOME, "eject-0")
    hub.cancel("tote", HOME)
    send, late = httpx.Client.send, []

    def hold_back(self, request, **more):
        late.append(request)
        raise httpx.ReadTimeout("it is held up on the way")

    with monkeypatch.context() as patch, pytest.raises(Unknown):
        patch.setattr(httpx.Client, "send", hold_back)
        patch.setattr(hub.transport, "patience_s", 0)
        hub.submit("tote", HOME, "eject-0", attempt=2)
    words = ["cancel", "tote", "--induct", HOME, "--attempt", "2", "--site", str(site.folder)]
    done = CliRunner().invoke(command_line, [*words, "--patience", "90"])
    assert done.exit_code == 1 and "404" in done.output, done.output
    send(site.http, late[0])
    assert hub.task("tote", HOME).attempt == 1, "attempt 2 is saved, and will be delivered"


def test_a_late_copy_of_a_redirect_from_the_console_leaves_a_later_one_in_force(site, hub):
    hub.submit("a", HOME, "eject-0")
    console, token = start_console(site), {"Authorization": f"Bearer {site.token}"}

    def redirect(eject):
        command = {"command": "redirect", "barcode": "a", "induct": HOME, "attempt": 1, "eject": eject}
        return stamped(console, command, token)

    late = redirect("eject-1")
    eventually(lambda: console.send(redirect("eject-0")).is_success)
    eventually(lambda: console.send(late).status_code != 503)
    del late.headers["Skerry-Stamp"]  # the page's first try can be late too
    assert eventually(lambda: (status := console.send(late).status_code) != 503 and status) == 428
    assert hub.task("a", HOME).eject == "eject-0", "the parcel goes where the first request said"


def test_a_repeat_after_the_retention_time_does_not_save_the_parcel_again(tmp_path, monkeypatch):
    with bench(tmp_path, inducts=1) as site:
        with site.editing("site") as config:
            config["induct"]["retention_s"] = 1.0
        site.start(HOME, "eject-0")
        site.await_ready()
        hub, send = Client(site.folder, patience_s=0), httpx.Client.send

        def lose_the_answer(self, request, **more):
            if (answer := send(self, request, **more)).is_success:
                raise httpx.ReadTimeout("the answer was lost")
            return answer

        def is_saved_unawares():
            with monkeypatch.context() as patch, pytest.raises(Unknown):
                patch.setattr(httpx.Client, "send", lose_the_answer)
                hub.submit("a", HOME, "eject-0")
            return site.insist("GET", "/v1/tasks/a").is_success

        eventually(is_saved_unawares)
        assert site.insist("POST", "/v1/tasks/a/cancel").is_success
        eventually(lambda: site.insist("GET", "/v1/tasks/a").status_code == 410)
        hub.transport.patience_s = 30
        with suppress(Refused, Unknown):
            hub.submit("a", HOME, "eject-0")
        assert site.insist("GET", "/v1/tasks/a").status_code == 410, "the ended task is saved anew"


@pytest.mark.parametrize(
    ("setting", "is_new_client"),
    [
        pytest.param({"retention_s": 1.0}, True, id="a new client"),
        pytest.param({"retention_s": 1.0}, False, id="a retention time that has been shortened"),
        pytest.param({"rows_max": 1}, False, id="a ledger at its bound"),
    ],
)
def test_no_repeat_saves_a_forgotten_task_again(site, monkeypatch, setting, is_new_client):
    hub, send = Client(site.folder, patience_s=0), httpx.Client.send

    def lose_the_answer(self, request, **more):
        if (answer := send(self, request, **more)).is_success:
            raise httpx.ReadTimeout("the answer was lost")
        return answer

    def is_saved_unawares():
        with monkeypatch.context() as patch, pytest.raises(Unknown):
            patch.setattr(httpx.Client, "send", lose_the_answer)
            hub.submit("a", HOME, "eject-0")
        return site.insist("GET", "/v1/tasks/a").is_success

    eventually(is_saved_unawares)
    assert site.insist("POST", "/v1/tasks/a/cancel").is_success
    site.kill(*(names := list(site.running)))
    with site.editing("site") as config:
        config["induct"] |= setting
    site.start(*names)
    eventually(lambda: site.insist("GET", "/v1/tasks/a").status_code == 410)
    hub = Client(site.folder) if is_new_client else hub
    hub.transport.patience_s = 30
    with suppress(Refused, Unknown):
        hub.submit("a", HOME, "eject-0")
    assert site.insist("GET", "/v1/tasks/a").status_code == 410, "the ended task is saved anew"


def prune(site, hub, barcode):
    forgotten = hub.submit(barcode, HOME, "eject-0").uid
    hub.cancel(barcode, HOME)
    site.kill(*(names := list(site.running)))
    with site.editing("site") as config:
        config["induct"]["retention_s"] = 1.0
    site.start(*names)
    eventually(lambda: site.insist("GET", task_path(barcode)).status_code == 410)
    return forgotten


def forget_and_submit_again(site, hub, barcode):
    """Returns the uid of a task whose tombstone is gone. The next one has the same attempt, and waits."""
    forgotten = prune(site, hub, barcode)
    stations = [HOME, *(path.stem for path in site.folder.rglob("eject-*.db"))]
    for station in stations:  # the checkpoint goes too, or it would show the page to be lost
        site.kill(station)
        [path] = site.folder.rglob(f"{station}.db")
        with closing(SqliteDisk(path)) as disk:
            disk.commit({key: None for key in disk.load() if PAGE_PREFIX in key or "/checkpoint/" in key})
    site.start(*stations)
    with Client(site.folder, patience_s=90) as scanner:
        assert scanner.submit(barcode, HOME, "eject-0").attempt == 1
    return forgotten


def test_a_write_that_names_a_forgotten_task_leaves_the_barcodes_next_one_alone(site, hub):
    """Bug 547."""
    barcode = "a/b &#+"
    uid = forget_and_submit_again(site, hub, barcode)
    before = hub.task(barcode, HOME)
    writes = (
        ("PATCH", "", {"priority": 5}),
        ("POST", "/redirect", {"eject": "eject-1"}),
        ("POST", "/cancel", None),
    )
    for method, action, body in writes:
        reply = hub.transport.change(HOME, method, task_path(barcode, 1, action, uid), body)
        assert reply.unknown and "forgotten" in reply.detail, reply

    options = ["--induct", HOME, "--site", str(site.folder), "--patience", "90", "--uid"]
    for words in (["cancel", barcode], ["redirect", barcode, "eject-1"]):
        done = CliRunner().invoke(command_line, [*words, *options, uid])
        assert (done.exit_code, "404" in done.output) == (1, True), done.output

    console, token = start_console(site), {"Authorization": f"Bearer {site.token}"}
    command = {"command": "cancel", "barcode": barcode, "induct": HOME, "attempt": 1, "uid": uid}
    assert (
        eventually(
            lambda: (code := console.send(stamped(console, command, token)).status_code) != 503 and code
        )
        == 404
    )

    assert hub.task(barcode, HOME) == before
    assert CliRunner().invoke(command_line, ["cancel", barcode, *options, before.uid]).exit_code == 0


def test_nor_does_a_new_clients_repeat_of_a_cancel(site, hub):
    prune(site, hub, "a")
    hub.submit("a", HOME, "eject-0", attempt=2)
    with Client(site.folder, patience_s=90) as restarted, pytest.raises(Gone):
        restarted.cancel("a", HOME, attempt=1)
    assert hub.task("a", HOME).state == "waiting", "the repeat has cancelled the next task"
