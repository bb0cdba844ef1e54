"""A change of plan exits with 0 only when it is done, and otherwise names the true cause."""

import re
import ssl
import tomllib

import httpx
import pytest

from skerry.admin import plan_review
from skerry.cli.plan_change import SiteChange
from skerry.client import Client, Refused
from skerry.model.node_names import id_of
from tests.admin.test_commands import site
from tests.client.test_unknown_writes import answers, list_stations
from tests.runtime.bench import ROOT

__all__ = ["answers", "site"]

APPLY = ("plan", "apply", "--yes", "--patience", "1")
FIND_TASK = SiteChange._find_task  # which the site's fixture replaces
GROWN = [f"induct-{number}" for number in range(4)]


def with_its_ledger_moved(request):
    name = request.headers["Skerry-Station"]
    ledger = {"induct": name, "replicas": [name, *{*GROWN} - {name}], "protection": "reduced"}
    return httpx.Response(200, json={"name": name, "phase": "serving", "ledgers": [ledger]})


def failed_tls(kind):
    error = httpx.ConnectError("certificate has expired")
    error.__cause__ = kind()
    return error


def test_a_second_plan_does_not_end_a_growth(site, answers, monkeypatch):
    """Bug 1181."""
    site.run("plan", "add", "induct", "--at", "1", "1")
    assert (site.run(*APPLY)[0], site.run("keys", "rotate", "--accept=off:induct-3")[0]) == (3, 0)
    status, said = site.run(*APPLY)
    assert status == 3 and "the growth is not done" in said
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange._answering", lambda _: GROWN)
    answers["127.0.0.1"] = with_its_ledger_moved
    status, said = site.run(*APPLY)
    assert status == 0 and "The growth is done" in said
    answers.clear()  # from now on, a silent station is merely down
    assert site.run(*APPLY)[0] == 0


def test_a_growth_goes_on_with_the_successor_of_the_token_in_the_environment(site, answers, monkeypatch):
    monkeypatch.setenv("SKERRY_TOKEN", old := site.folder.token_file.read_text().strip())
    monkeypatch.setattr("skerry.cli.plan_change.SiteChange._answering", lambda _: GROWN)
    answers["127.0.0.1"] = lambda sent: (
        401 if old in sent.headers["Authorization"] else with_its_ledger_moved(sent)
    )
    site.run("plan", "add", "induct", "--at", "1", "1")
    assert site.run(*APPLY)[0] == 0


def test_a_revocation_uses_the_token_in_the_environment_and_names_a_bad_token_or_certificate(
    site, answers, monkeypatch
):
    """Bug 1194."""

    def by_token(request):
        is_known = request.headers["Authorization"] == "Bearer mine"
        return httpx.Response(200, json={"tasks": [], "next": None}) if is_known else 401

    monkeypatch.setattr(SiteChange, "_find_task", FIND_TASK)
    revoke = "keys", "revoke", "robot-1", "--yes", "--patience", "1"
    for answers["127.0.0.1"], cause in (
        (failed_tls(ssl.SSLCertVerificationError), "expired"),
        (by_token, "token"),
    ):
        status, said = site.run(*revoke)
        assert status == 2 and cause in said and "may be carrying" not in said
    monkeypatch.setenv("SKERRY_TOKEN", "mine")
    assert site.run(*revoke)[0] == 0


@pytest.mark.parametrize("kind", [ssl.SSLCertVerificationError, ssl.SSLError])
def test_a_station_whose_tls_fails_is_not_retired_as_dead(answers, tmp_path, kind):
    """Bug 1182."""
    list_stations(tmp_path, 0, 1)
    answers |= {"induct-0": 200, "induct-1": failed_tls(kind)}
    with pytest.raises(Refused, match=r"409: induct-1 may be alive.*expired"):
        Client(tmp_path, patience_s=0).retire("induct-1")
    answers["induct-1"] = failed_tls(ssl.SSLEOFError)
    Client(tmp_path, patience_s=0).retire("induct-1")


def test_a_plan_that_is_too_large_to_travel_is_refused(site, monkeypatch):
    """Bug 1160."""
    monkeypatch.setattr(plan_review, "PIECES_MAX", 1, raising=False)
    before = site.versions()
    site.run("token", "add", "reader", "--role", "read")
    status, said = site.run(*APPLY)
    assert (status, "raise radio.mtu" in said, site.versions()) == (1, True, before)


def test_a_plan_whose_channel_no_radio_can_join_is_refused(site):
    site.edit("site.toml", 'channel = "239.', 'channel = "139.')
    status, said = site.run(*APPLY, "--accept", "radio-change")
    assert status == 2 and "expected a multicast group" in said


@pytest.mark.parametrize(("radio", "afterwards"), [("127.0.0.1", "127.0.0.9"), ("127.5.5.5", "127.5.5.5")])
def test_a_node_s_radio_moves_with_it_unless_it_has_an_address_of_its_own(site, radio, afterwards):
    """Bug 1187."""
    own, draft = site.folder.path / "robot-1.toml", site.folder.draft_file
    own.write_text(own.read_text().replace("127.0.0.1", radio))
    dock = site.folder.plan().plan.nodes[id_of("robot-1")].dock
    draft.write_text(draft.read_text().replace(dock, "127.0.0.9:7000"))
    assert site.run(*APPLY)[0] == 0
    assert tomllib.loads(own.read_text())["radio_interface"] == afterwards


def test_an_induct_station_can_be_added_after_the_last_was_removed(site):
    """Bug 1201."""
    assert [site.run("plan", "remove", name)[0] for name in GROWN[:3]] == [0, 0, 0]
    assert "expected a vacant floor cell" in site.run("plan", "add", "induct", "--at", "99", "1")[1]
    assert site.run("plan", "add", "induct", "--at", "1", "1")[0] == 0
    assert "add induct-3" in site.run("plan", "diff")[1]


def test_the_manual_s_tls_files_replace_none_of_a_site_s(site):
    """Bug 1186."""
    example = re.search(r"```toml\n(\[tls\].*?)```", (ROOT / "docs/integration.md").read_text(), re.DOTALL)[1]
    assert not any((site.folder.path / name).exists() for name in tomllib.loads(example)["tls"].values())


def test_an_upgrade_uses_the_token_in_the_environment(site, answers, monkeypatch):
    """Bug 4081."""
    shown = set()
    monkeypatch.setenv("SKERRY_TOKEN", "the-new-one")
    answers["127.0.0.1"] = lambda request: (
        shown.add(request.headers["Authorization"]) or httpx.Response(401, json={})
    )
    site.run("upgrade")
    assert shown == {"Bearer the-new-one"}


def test_a_revocation_that_waits_for_a_station_that_is_gone_says_to_remove_it(site, monkeypatch):
    """Bug 4077."""
    del site.members[id_of("induct-2")]
    status, said = site.revoke()
    assert status == 3 and "`skerry plan remove`" in said
    monkeypatch.setattr(SiteChange, "_retire", lambda *_: None)
    site.run("plan", "remove", "induct-2")
    assert site.run(*APPLY)[0] == 0
