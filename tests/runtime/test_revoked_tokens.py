"""A revoked token gets nothing done, at a station with an old plan or with a request that is late."""

import asyncio
import itertools
import shutil
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from starlette.responses import Response

from skerry.induct.pending_requests import PendingRequests
from skerry.model.api_tokens import ApiToken, Role
from skerry.runtime import induct_process
from skerry.runtime.api.middleware import ENDLESS, AccessMiddleware
from tests.runtime.bench import bench, eventually, skerry


def ask(path="/v1/tasks", revoked_during="", doubt=None, host="10.0.0.9"):
    """The status of a POST, and whether its route ran."""
    tokens, sent, ran = {"one": ApiToken.of("secret", Role.OPERATE)}, [], []

    async def receive():
        if revoked_during == "body":
            tokens.clear()
        return {"type": "http.request", "body": b"{}"}

    async def route(scope, receive, send):
        ran.append(True)
        if revoked_during == "route":
            tokens.clear()
        await Response(status_code=201)(scope, receive, send)

    async def send(message):
        sent.append(message)

    metrics = SimpleNamespace(answered=lambda *_: None)
    request = {"method": "POST", "path": path, "headers": [(b"authorization", b"Bearer secret")]}
    scope = {"type": "http", "client": (host, 1), "server": ("10.0.0.1", 80), **request}
    asyncio.run(
        AccessMiddleware(
            route, tokens, metrics, "induct-0", str, float, lambda: doubt and Response(doubt, 503)
        )(scope, receive, send)
    )
    return sent[0]["status"], bool(ran)


@pytest.mark.parametrize(
    ("during", "outcome"), [("", (201, True)), ("body", (401, False)), ("route", (503, True))]
)
def test_a_token_is_checked_again_before_its_request_acts_and_before_it_is_answered(during, outcome):
    assert ask(revoked_during=during) == outcome


@pytest.mark.parametrize("is_endless", [False, True])
def test_an_answer_that_a_revocation_cuts_short_does_not_pass_for_whole(is_endless):
    tokens, sent = {"one": ApiToken.of("secret", Role.READ)}, []

    async def route(scope, _, send):
        scope[ENDLESS] = is_endless
        await send({"type": "http.response.start", "status": 200})
        tokens.clear()
        await send({"type": "http.response.body", "body": b"more", "more_body": True})

    request = {"method": "GET", "path": "/v1/outcomes", "headers": [(b"authorization", b"Bearer secret")]}
    receive, send = AsyncMock(return_value={"type": "http.request"}), AsyncMock(side_effect=sent.append)
    middleware = AccessMiddleware(route, tokens, Mock(), "induct-0", str, float, lambda: None)
    asyncio.run(middleware({"type": "http", **request}, receive, send))
    assert sent[1:] == [{"type": "http.response.body"}] * is_endless


def test_waiting_requests_are_given_up_when_a_plan_revokes_a_token(monkeypatch):
    for part in ("build_app", "Metrics"):
        monkeypatch.setattr(induct_process, part, lambda *_: None)
    tokens, pending, given_up = {"one": ApiToken.of("one", Role.OPERATE)}, PendingRequests(), []
    process = induct_process.InductProcess(Mock(tokens=tokens))
    process._backend.runner.station = SimpleNamespace(give_up_waiting=pending.give_up)
    pending.start(itertools.repeat(None), 2.0, lambda: given_up.append(True))
    tokens["two"] = ApiToken.of("two", Role.SUBMIT)
    process.on_plan()
    assert (len(pending), given_up) == (1, [])
    del tokens["two"]
    process.on_plan()
    assert (len(pending), given_up) == (0, [True])


def test_the_servers_thread_knows_the_tokens_of_the_newest_plan(monkeypatch):
    """Bug 516."""
    for part in ("build_app", "Metrics"):
        monkeypatch.setattr(induct_process, part, Mock())
    tokens = {"one": ApiToken.of("one", Role.READ)}
    process = induct_process.InductProcess(Mock(tokens=tokens))
    process._backend.runner.station, has_token = Mock(), process.incarnation.has_token

    def known():
        shown = (b"Bearer one", b"Bearer two", b"Basic one", b"")
        return [one for one in shown if has_token({"headers": [(b"authorization", one)]})]

    assert known() == [b"Bearer one"]
    tokens["one"] = ApiToken.of("two", Role.READ)
    process.on_plan()
    assert known() == [b"Bearer two"]


def test_only_somebody_on_the_stations_machine_can_confirm_its_plan():
    assert ask("/v1/station/confirm-plan", doubt="why") == ask(doubt="why", host="10.0.0.1") == (503, False)
    assert ask("/v1/station/confirm-plan", doubt="why", host="10.0.0.1") == (201, True)


def test_a_station_with_an_old_disk_and_an_equally_old_peer_takes_no_token(tmp_path):
    with bench(tmp_path, inducts=3) as site:
        token = skerry("token", "add", "former", "--role", "read", "--site", site.folder).stdout.split()[0]
        with site.editing("site"):
            pass
        shutil.copy(site.folder / "site.plan", site.folder / "old.plan")
        site.start(*site.urls, "eject-0")  # on an empty disk, the eject station would be no witness anyway
        site.await_ready()
        site.kill(*site.running)
        with site.editing("site") as config:
            del config["tokens"]["former"]
        for name in ("induct-0", "eject-0"):
            with site.editing(name) as config:
                config["plan"] = "old.plan"

        def status():
            return site.ask("GET", "/v1/floor", headers={"Authorization": f"Bearer {token}"}).status_code

        site.start("induct-0", "eject-0")
        eventually(lambda: "for induct-1, induct-2 to confirm" in site.ask("GET", "/v1/floor").text)
        assert status() == 503
        assert "induct-0: catching_up" in skerry("status", "--site", site.folder).stdout
        assert "induct-0 is alive" in skerry("retire", "induct-0", "--site", site.folder).stderr
        site.start("induct-1")
        assert eventually(lambda: (now := status()) != 503 and now) == 401

        # Alone again, it serves only on the word of an operator who knows the newest version.
        site.kill("induct-0", "induct-1", "eject-0")
        site.start("induct-0")
        assert eventually(status) == 503
        answers = [site.ask("POST", f"/v1/station/confirm-plan?version={version}") for version in range(6)]
        assert sorted(answer.status_code for answer in answers) == [200, *[409] * 5]
        assert (status(), site.ask("GET", "/v1/floor").status_code) == (401, 200)
