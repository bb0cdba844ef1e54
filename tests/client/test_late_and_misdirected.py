"""The client, the command line and the console say what their requests were meant for."""

import json

import httpx
import pytest
from click.testing import CliRunner

from skerry.cli import skerry as command_line
from skerry.client import Client, Full, Unknown
from tests.console.test_site_server import start_console
from tests.runtime.bench import FOUR_INDUCTS, bench, eventually, skerry


@pytest.fixture
def writes(monkeypatch):
    """Every write that this process sends, so that a test can deliver it again."""
    sent, send = [], httpx.Client.send

    def record(self, request, **more):
        if request.method != "GET":
            sent.append(request)
        return send(self, request, **more)

    monkeypatch.setattr(httpx.Client, "send", record)
    return sent


def test_copies_of_all_earlier_writes_change_nothing_before_or_after_a_restart(tmp_path, writes):
    with bench(tmp_path, inducts=1, ejects=2) as site, Client(site.folder, patience_s=90) as hub:
        with site.editing("site") as config:
            config["induct"]["queue"] = 2
        site.start("induct-0", "eject-0", "eject-1")
        site.await_ready()

        def command(*words):
            done = CliRunner().invoke(command_line, [*words, "--site", str(site.folder), "--patience", "90"])
            assert done.exit_code == 0, done.output

        command("submit", "a", "--induct", "induct-0", "--eject", "eject-0")
        hub.submit("b", "induct-0", "eject-0")
        with pytest.raises(Full):
            hub.submit("refused", "induct-0", "eject-0")
        hub.cancel("b", "induct-0")
        hub.cancel("a", "induct-0")
        hub.submit("a", "induct-0", "eject-0", attempt=2)
        command("redirect", "a", "eject-1")
        hub.prioritise("a", "induct-0", 9)
        command("drain", "induct-0")
        hub.drain("robot-0")
        late = list(writes)
        hub.redirect("a", "induct-0", "eject-0")
        hub.prioritise("a", "induct-0", 1)
        hub.drain("induct-0", on=False)
        hub.drain("robot-0", on=False)

        def state():
            status = hub.status()
            return list(hub.tasks("induct-0")), status.stations[0].drained, status.robots[0].drained

        before = state()
        for _ in range(2):
            assert 412 in [site.http.send(request).status_code for request in late]
            assert state() == before
            site.kill("induct-0")
            site.start("induct-0")
            site.await_ready()

        hub.task("a", "induct-0")  # any answer brings the new incarnation's stamp
        writes.clear()
        assert hub.submit("refused", "induct-0", "eject-0").state == "waiting"
        assert len(writes) == 1


def test_the_repeat_of_a_cancel_whose_answer_was_lost_ends_no_later_attempt(tmp_path, monkeypatch):
    with bench(tmp_path, inducts=1) as site, Client(site.folder, patience_s=90) as hub:
        site.start("induct-0", "eject-0")
        site.await_ready()
        hub.submit("a", "induct-0", "eject-0")
        send = httpx.Client.send

        def lose_the_answer(self, request, **more):
            answer = send(self, request, **more)
            if request.url.path.endswith("/cancel") and answer.is_success:
                monkeypatch.setattr(httpx.Client, "send", send)
                with Client(site.folder, patience_s=90) as other:
                    other.submit("a", "induct-0", "eject-0", attempt=2)
                raise httpx.ReadTimeout("the answer was lost")
            return answer

        monkeypatch.setattr(httpx.Client, "send", lose_the_answer)
        assert hub.cancel("a", "induct-0").attempt == 1
        newest = hub.task("a", "induct-0")
        assert (newest.attempt, newest.state) == (2, "waiting")


def test_a_removed_station_s_tasks_are_read_and_its_address_serves_nobody_in_its_name(tmp_path):
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS) as site:
        site.start("induct-0", "induct-1", "induct-2", "induct-3", "robot-0", "eject-0")
        site.await_ready()
        site.unplug_dock("eject-0")  # the robot will have nowhere to unload
        site.submit("P", at="induct-2")
        site.await_state("P", "picked_up", at="induct-2")
        site.await_state("P?induct=induct-2", "picked_up")
        site.kill("eject-0", "induct-2")
        assert skerry("plan", "remove", "induct-2", "--site", site.folder).returncode == 0
        done = skerry("plan", "apply", "--yes", "--patience", 60, "--site", site.folder)
        # The plan is made, but the eject station that is off would still believe the removed one's key.
        assert (done.returncode, "may work until eject-0 can" in done.stderr) == (3, True), done
        site.await_ready()

        hub = Client(site.folder, patience_s=90)
        assert "induct-2" not in hub.inducts
        assert [(task.induct, task.state) for task in hub.find("P").tasks] == [("induct-2", "picked_up")]
        told = skerry("status", "P", "--patience", 90, "--site", site.folder)
        assert "P (induct-2 to eject-0): picked_up" in told.stdout
        console = start_console(site)
        (parcel,) = eventually(lambda: console.get("parcels", params={"search": "P"}).json().get("found"))
        assert (parcel["induct"], parcel["state"]) == ("induct-2", "picked_up")
        site.start("eject-0")
        assert next(hub.outcomes()).task.id == "P"

        old = tmp_path / "old.json"
        old.write_text(json.dumps({"inducts": {"induct-2": site.urls["induct-0"]}, "token": site.token}))
        with pytest.raises(Unknown, match="belongs to induct-0, not to induct-2"):
            Client(old, patience_s=0).submit("W", "induct-2", "eject-0")
        assert hub.find("W").tasks == []
