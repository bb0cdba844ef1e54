"""Tokens and their roles, a node's change of key, and the commands that find a barcode, on a running site."""

import json

import pytest

from tests.runtime.bench import bench, skerry


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with bench(tmp_path_factory.mktemp("access"), inducts=3, ejects=2) as site:
        site.start("induct-0", "induct-1", "induct-2", "eject-0", "eject-1")
        site.await_ready()
        yield site


def command(site, *arguments):
    done = skerry(*arguments, "--site", site.folder)
    return done.returncode, (done.stdout if done.returncode == 0 else done.stderr).strip()


def apply(site, *flags):
    assert command(site, "plan", "apply", "--yes", *flags)[0] == 0
    site.await_ready()


def test_each_role_may_do_its_own_and_no_more_until_it_is_revoked(site):
    tokens = {
        role: command(site, "token", "add", f"a-{role}", "--role", role)[1] for role in ("read", "submit")
    }
    assert not any(token in (site.folder / "site.toml").read_text() for token in tokens.values())
    assert command(site, "token", "add", "a-read", "--role", "operate")[0] == 2
    apply(site)

    def ask(token, method, path, body=None):
        insist = site.insist if path == "/v1/tasks" or method == "GET" else site.insist_stamped
        return insist(method, path, json=body, headers={"Authorization": f"Bearer {token}"})

    requests = [
        ("POST", "/v1/tasks", {"id": "R/cancel", "eject": "eject-0"}),
        ("GET", "/v1/tasks/R/cancel"),
        ("PATCH", "/v1/tasks/R/cancel", {"priority": 1}),
        ("POST", "/v1/tasks/R/cancel/redirect", {"eject": "eject-1"}),
        ("PUT", "/v1/nodes/robot-0/drain"),
        ("POST", "/v1/station/accept-loss"),
        ("POST", "/v1/station/confirm-plan?version=1"),
        ("POST", "/v1/tasks/R/cancel/cancel"),
    ]
    assert [ask(tokens["read"], *one).status_code for one in requests] == [403, 404, *[403] * 6]
    assert [ask(tokens["submit"], *one).status_code for one in requests] == [201, 200, 200, *[403] * 4, 200]
    assert "tokens.a-read: its role is read" in ask(tokens["read"], *requests[0]).json()["detail"]
    assert site.insist(*requests[1]).json()["eject"] == "eject-0"
    assert site.insist(*requests[6]).status_code == 409  # the plan with the tokens is a later one

    with site.editing("site") as config:
        del config["tokens"]["a-read"]
    apply(site)
    refusal = ask(tokens["read"], *requests[1])
    assert (refusal.status_code, "header Authorization" in refusal.json()["detail"]) == (401, True)


def test_a_stations_own_key_is_changed_while_it_runs(site):
    assert site.submit("K").status_code == 201
    before = (site.folder / "site.toml").read_text()
    assert command(site, "keys", "new", "induct-0")[0] == 0
    assert (site.folder / "site.toml").read_text() != before
    apply(site, "--accept=stop:induct-0")  # a site of three needs each of its stations
    assert (site.submit("K").status_code, site.submit("L").status_code) == (200, 201)


def test_a_wrong_name_changes_nothing(site):
    files = {path: path.read_bytes() for path in site.folder.glob("site.*")}
    for arguments in (("revoke", "robot-9"), ("revoke", "induct-1"), ("new", "robot-9")):
        status, complaint = command(site, "keys", *arguments)
        assert (status, arguments[1] in complaint) == (2, True)
    assert command(site, "drain", "robot-999") == (2, "skerry: 422: the site's plan has no robot robot-999")
    assert files == {path: path.read_bytes() for path in files}


def test_the_commands_find_a_barcode_at_every_station_and_never_guess(site):
    for induct in ("induct-0", "induct-2"):
        assert site.submit("T", at=induct).status_code == 201
    status, complaint = command(site, "cancel", "T")
    assert (status, "--induct induct-2 --attempt 1" in complaint) == (2, True)
    assert command(site, "cancel", "T", "--induct", "induct-0")[0] == 0
    assert command(site, "redirect", "T", "eject-1") == (0, "T (induct-2 to eject-1): waiting")
    assert command(site, "submit", "T", "--induct", "induct-0", "--eject", "eject-0", "--attempt", 2)[0] == 0
    assert command(site, "status", "T")[1].splitlines() == [
        "T (induct-0 to eject-0, attempt 2): waiting",
        "T (induct-2 to eject-1): waiting",
        "T (induct-0 to eject-0): cancelled",
    ]
    assert len(json.loads(command(site, "status", "T", "--json")[1])["others"]) == 2
