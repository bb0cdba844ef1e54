"""What the console tells its page of a site of real processes, and whom it lets in. No browser."""

import json
import re
import subprocess
import sys

import httpx

from skerry.client import Client
from tests.runtime.bench import ENV, FOUR_INDUCTS, SKERRY, bench, eventually, skerry


def start_console(site):
    site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
    return viewer(eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1])


def viewer(link):
    """What a browser sends that has opened the console's link."""
    url, _, key = link.partition("#view=")
    return httpx.Client(base_url=f"{url}api/", headers={"Skerry-View-Key": key}, trust_env=False, timeout=30)


def stamped(console, command, headers):
    """What `static/page.js` sends, once its first try has fetched a stamp."""
    first = eventually(
        lambda: (r := console.post("commands", json=command, headers=headers)).status_code != 503 and r
    )
    stamp = first.headers.get("Skerry-Stamp", "none")  # a command that changes nothing needs none
    return console.build_request("POST", "commands", json=command, headers=headers | {"Skerry-Stamp": stamp})


def test_a_console_that_starts_while_a_station_is_down_finds_its_parcels(tmp_path):
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS) as site, Client(site.folder, patience_s=90) as hub:
        reader = skerry("token", "add", "wall", "--role", "read", "--site", site.folder).stdout.strip()
        with site.editing("site"):
            pass  # signs the plan
        site.start("induct-0", "induct-1", "induct-2", "induct-3", "eject-0")
        site.await_ready()
        for induct in ("induct-0", "induct-1"):
            hub.submit("twin", induct, "eject-0")
        hub.cancel("twin", "induct-0")
        hub.submit("twin", "induct-0", "eject-0", attempt=2)
        site.kill("induct-0")
        console = start_console(site)

        def found():
            parcels = console.get("parcels", params={"search": "twin"}).json().get("found", [])
            return len(parcels) == 3 and parcels

        parcels = {(one["induct"], one["attempt"]): one for one in eventually(found)}
        assert [parcels[key]["state"] for key in sorted(parcels)] == ["cancelled", "waiting", "waiting"]
        assert "induct-0 is down" in parcels["induct-0", 2]["note"]
        frame = eventually(
            lambda: (f := console.get("frame").json()["frame"])["queues"] == [1, 1, 0, 0] and f
        )
        assert frame["down"]["induct-0"] == "down" and frame["alerts"][0]["node"] == "induct-0"
        assert console.get("frame", params={"t": 0}).json()["frame"]["t"] == frame["first"]

        # Looking without the link's key needs a token, and a command always does.
        right, wrong = ({"Authorization": f"Bearer {token}"} for token in (site.token, "not-the-token"))
        for via in ({}, {"Host": "rebound.example"}, {"X-Forwarded-For": "10.0.0.7"}):
            afar = via | {"Skerry-View-Key": "a guess" if via else ""}
            answers = [console.get("floor", headers=afar | token).status_code for token in ({}, wrong, right)]
            assert answers == [401, 401, 200]
        cancel = {"command": "cancel", "barcode": "twin", "induct": "induct-1", "attempt": 1}
        assert [console.post("commands", json=cancel, headers=h).status_code for h in ({}, wrong)] == [
            401,
            401,
        ]
        weak = {"Authorization": f"Bearer {reader}", "Skerry-View-Key": ""}
        assert console.get("floor", headers=weak).status_code == 200
        assert console.post("commands", json=cancel, headers=weak).status_code == 403
        for bad in ({"command": "drain", "node": "chute-0", "on": True}, cancel | {"induct": "x"}, []):
            assert console.post("commands", json=bad, headers=right).status_code == 422
        assert console.post("commands", content=bytes(2**20 + 1), headers=right).status_code == 413
        assert "default-src 'self'" in console.get("../").headers["Content-Security-Policy"]
        assert hub.task("twin", "induct-1").state == "waiting"
        eventually(lambda: console.send(stamped(console, cancel, right)).is_success)
        assert hub.task("twin", "induct-1").state == "cancelled"

        (tmp_path / "stale.json").write_text(json.dumps({"inducts": site.urls, "token": "an-old-token"}))
        refused = skerry("console", tmp_path / "stale.json", "--port", 0)
        assert refused.returncode == 2 and "stale.json: token: the stations refuse it" in refused.stderr


def test_the_console_needs_nothing_of_the_test_bed():
    code = "import sys, skerry.cli.console; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], env=ENV, text=True).split()
    packages = {name.split(".")[1] for name in modules if name.startswith("skerry.")}
    assert packages == {
        "api_schema",
        "archive",
        "floors",
        "cli",
        "client",
        "compiled",
        "console",
        "http_server",
        "model",
        "whole_file",
    }
    assert "skerry_testbed" not in modules


def test_a_retired_stations_task_is_changed_at_the_heir(tmp_path):
    """Bug 1188."""
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS) as site, Client(site.folder, patience_s=90) as hub:
        site.start(*site.urls, "eject-0")
        site.await_ready()
        hub.submit("P", "induct-0", "eject-0")
        site.kill("induct-0")
        hub.retire("induct-0")
        console, token = start_console(site), {"Authorization": f"Bearer {site.token}"}
        cancel = {"command": "cancel", "barcode": "P", "induct": "induct-0", "attempt": 1}
        eventually(lambda: console.post("commands", json=cancel, headers=token).status_code == 409)
