"""Whom the console lets look, and what it costs to find out."""

import asyncio
import threading
from types import SimpleNamespace
from unittest.mock import MagicMock

import httpx
from fastapi import FastAPI

from skerry.client import Reply
from skerry.console import site_server
from skerry.console.server import page_application
from skerry.model.node_labels import NO_LABELS


def visitors(ask):
    """No station answers the console's own token, which is "own"."""
    transport = SimpleNamespace(
        stations=["induct-0"], not_silent=[], token="own", ask=lambda *_, token: ask(token)
    )
    return site_server._Visitors(
        None, None, SimpleNamespace(transport=transport), SimpleNamespace(answering=[]), "key"
    )


def test_the_console_s_own_token_outlasts_an_outage_but_not_its_revocation(monkeypatch):
    monkeypatch.setattr(site_server, "_TRUST_S", 0.0)
    running = []
    door = visitors(lambda _: SimpleNamespace(unknown=not running, ok=False))
    assert asyncio.run(door._may_look("own"))
    running.append(True)
    assert not asyncio.run(door._may_look("own"))


def test_a_token_is_shut_out_as_soon_as_the_stations_refuse_it():
    tokens = {"visitor"}
    door = visitors(lambda token: SimpleNamespace(unknown=False, ok=token in tokens))
    assert asyncio.run(door._may_look("visitor"))
    tokens.clear()
    assert not asyncio.run(door._may_look("visitor"))


def test_an_outage_lets_a_revoked_token_in_only_while_no_station_can_say_so():
    answers = [SimpleNamespace(unknown=False, ok=True), unknown := SimpleNamespace(unknown=True, ok=False)]
    door = visitors(lambda _: answers.pop(0))
    assert [asyncio.run(door._may_look("visitor")) for _ in range(3)] == [True] * 3
    door._view.answering = ["induct-0", "induct-1", "induct-2"]
    answers += [unknown, unknown, SimpleNamespace(unknown=False, ok=False)]
    assert not asyncio.run(door._may_look("visitor"))


def test_nor_do_two_dead_stations_pass_for_an_outage_once_the_console_s_own_token_is_revoked():
    door = visitors(lambda _: SimpleNamespace(unknown=False, ok=True))
    assert asyncio.run(door._may_look("visitor"))
    door._transport.stations, door._transport.not_silent = ["induct-0", "induct-1", "induct-2"], ["induct-2"]
    door._transport.ask = lambda station, *_, token: SimpleNamespace(unknown=station != "induct-2", ok=False)
    assert not asyncio.run(door._may_look("visitor"))


def test_made_up_tokens_are_asked_about_one_at_a_time_though_their_senders_leave():
    asked, stations_answer = [], threading.Event()

    def ask(token):
        asked.append(token)
        stations_answer.wait(60)
        return SimpleNamespace(unknown=False, ok=False)

    async def flood(door):
        for number in range(20):
            request = asyncio.create_task(door._may_look(f"made-up-{number}"))
            await asyncio.sleep(0.01)
            request.cancel()
        stations_answer.set()

    asyncio.run(flood(visitors(ask)))
    assert len(asked) == 1


def test_a_visitor_costs_no_descriptor_but_that_of_the_connection(monkeypatch):
    transport = httpx.ASGITransport(page_application(None))

    async def kinds():
        async with httpx.AsyncClient(transport=transport, base_url="http://console") as http:
            await http.get("/")  # which may import modules
            monkeypatch.setattr("builtins.open", None)
            answers = [await http.get(path) for path in ("/", "/static/main.js", "/static/nothing")]
            monkeypatch.undo()
        return [answer.headers["Content-Type"].partition(";")[0] for answer in answers]

    assert asyncio.run(kinds()) == ["text/html", "text/javascript", "application/problem+json"]


def test_a_repeated_redirect_of_a_delivered_parcel_is_not_called_a_cancel(monkeypatch):
    task = {
        "id": "P",
        "induct": "induct-0",
        "eject": "eject-1",
        "state": "delivered",
        "attempt": 1,
        "uid": "P",
    }
    hub = MagicMock()
    hub.__enter__().transport.ask.return_value = Reply(200, task)
    monkeypatch.setattr(site_server, "Client", lambda *_, **__: hub)
    door = site_server._Visitors(None, None, hub, MagicMock(), "key")
    door._view.labels = NO_LABELS
    answer = door._carry_out(site_server._Redirect("P", "induct-0", 1, "eject-1"), "token", "stamp")
    assert b"P is delivered." in answer.body


def test_no_server_uses_the_framework_s_deprecated_settings_for_its_viewers(monkeypatch):
    """Bug 4089. From FastAPI 0.174 on, each of them puts a warning into the log."""
    monkeypatch.setattr("skerry.http_server.application.FastAPI", framework := MagicMock(wraps=FastAPI))
    paths = {getattr(route, "path", "") for route in page_application(None).routes}
    assert not {"docs_url", "redoc_url"} & framework.call_args.kwargs.keys()
    assert not {"/docs", "/redoc", "/openapi.json"} & paths
