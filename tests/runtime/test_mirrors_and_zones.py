"""Mirrors and zones as an operator uses them: real processes, each on a loopback host, and only commands."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from skerry.client import Client
from skerry.console.site_view import SiteView
from skerry.floors.floor import map_text
from tests.runtime.bench import Bench, eventually, running, skerry


def command(site, *words, status=0):
    done = skerry(*words, "--site", site.folder)
    assert status is None or done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr


def apply(site, *flags, status=0):
    said = command(site, "plan", "apply", "--yes", *flags, status=status)
    site.read_endpoints()
    return said


def await_mirrors(site, induct, are_right):
    def look():
        station = site.ask("GET", "/v1/station", at=induct).json()
        return station.get("protection") not in (None, "degraded") and are_right(set(station["mirrors"]))

    eventually(look)


def test_a_hub_with_one_belt_is_fully_protected_by_mirrors_which_can_be_replaced(tmp_path):
    with running(Bench(tmp_path / "site", 1, 1, 1, zones=[""] * 7)) as site:
        mirrors = {f"mirror-{number}" for number in range(5)}
        assert set(site.names) == {"induct-0", "eject-0", "robot-0", *mirrors}
        site.start(*site.names)
        site.await_ready()
        await_mirrors(site, "induct-0", mirrors.__eq__)
        assert site.ask("GET", "/v1/station").json()["protection"] == "full"
        assert site.submit("first").is_success
        site.await_state("first", "delivered")
        refused = site.submit("misplaced", at="mirror-0")
        assert refused.status_code == 422 and "no belt" in refused.json()["detail"]
        for path, status in (
            *((path, 422) for path in ("tasks", "outcomes", "tasks/first")),
            ("tasks/first?induct=induct-0", 200),
            ("tasks/other?induct=induct-0", 404),
        ):
            assert site.insist("GET", f"/v1/{path}", at="mirror-0").status_code == status
        assert "no belt" in command(site, "drain", "mirror-0", status=2)
        assert (
            'skerry_station_info{role="mirror",zone=""} 1' in site.ask("GET", "/metrics", at="mirror-0").text
        )
        assert "mirror-4: serving, holds the tasks of induct-0\n" in command(site, "status", status=None)

        site.kill("induct-0", "mirror-1")
        assert "delivered" in command(site, "status", "first")
        for file in (site.folder / "state").glob("induct-0.db*"):
            file.unlink()
        site.start("induct-0")
        assert site.submit("first").status_code == 200, "its mirrors have given it the task back"
        assert site.submit("second").is_success
        assert "mirror-1 is down" in command(site, "status", status=1)

        with Client(site.folder) as client:
            view = SiteView("hub", client)
            view.poll_status_once()
            moods = dict(zip(view.layout().mirrors, view.frame(view.latest_t()).mirrors, strict=True))
            assert [name for name, one in moods.items() if one.state == "down"] == ["mirror-1"]

        command(site, "retire", "mirror-1")
        command(site, "plan", "remove", "mirror-1")
        assert "skerry mirror " in command(site, "plan", "add", "mirror", "--host", site.computer(6))
        assert "radio's key" not in apply(site), "a mirror never had the radio's key"
        site.start("mirror-5")
        await_mirrors(site, "induct-0", (mirrors ^ {"mirror-1", "mirror-5"}).__eq__)
        site.await_state("second", "delivered")
        with Client(site.folder) as client:
            assert [outcome.task.id for outcome in client.outcomes(follow=False)] == ["first", "second"]
            assert client.inducts == ["induct-0"] and client.find("nothing") == ([], [])


@pytest.mark.full
def test_a_running_site_with_a_single_copy_grows_by_mirrors(tmp_path):
    with running(Bench(tmp_path / "site", 1, 1, 1, zones=[""])) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        assert site.submit("early").is_success
        old_token, mirrors = site.token, [f"mirror-{number}" for number in range(4)]
        for number in range(1, 5):
            command(site, "plan", "add", "mirror", "--host", site.computer(number))
        assert "Start mirror-0, mirror-1" in apply(site, status=3)
        assert site.token != old_token
        site.start(*mirrors)
        site.await_ready()
        assert "The growth is done" in apply(site)
        site.kill("induct-0")
        assert (
            site.insist("GET", "/v1/tasks/early?induct=induct-0", at="mirror-2").json()["state"] == "waiting"
        )
        assert "early" in command(site, "evacuate", "induct-0")
        assert "cancelled" in command(site, "status", "early")


@pytest.mark.full
def test_once_a_running_site_has_zones_the_loss_of_one_stops_no_other_belt(tmp_path):
    (floor := tmp_path / "nine.map").write_text(map_text(["E." * 9, "." * 18, "S".ljust(18, ".")]))
    with running(Bench(tmp_path / "site", 9, 1, 1, floor, zones=[""] * 10)) as site:
        inducts = [f"induct-{number}" for number in range(9)]
        zones = {"north": inducts[:3], "middle": inducts[3:6], "south": inducts[6:]}
        site.start(*inducts, "eject-0")
        site.await_ready()
        assert all(site.submit("before", at=induct).is_success for induct in inducts)
        command(site, "plan", "zone", "north", *zones["north"])
        assert "every induct station and mirror needs one" in command(site, "plan", "diff", status=2)
        command(site, "plan", "zone", "south", *inducts[3:])
        warning = "Losing zone south would also stop induct-0, induct-1, induct-2."
        assert warning in command(site, "plan", "diff")
        command(site, "plan", "zone", "middle", *zones["middle"])
        assert "Losing any one zone would stop only its own belts." in apply(site)
        for induct in inducts:
            await_mirrors(
                site,
                induct,
                lambda its, me=induct: all(len({me, *its} & set(z)) == 2 for z in zones.values()),
            )
        assert json.loads(command(site, "status", "--json", status=None))["stopped_by_zone"] == {}

        site.kill(*zones["middle"])
        assert all(site.submit("during", at=induct).is_success for induct in zones["north"] + zones["south"])
        with ThreadPoolExecutor() as threads:
            list(threads.map(lambda induct: command(site, "retire", induct), zones["middle"]))
        for induct in zones["middle"]:
            eventually(
                lambda induct=induct: "undeliverable" in command(site, "status", "before", "--induct", induct)
            )
