"""No part of a request is silently ignored, on any route of a live station."""

import pytest

from tests.runtime.bench import bench
from tests.runtime.test_api import assert_problem


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with bench(tmp_path_factory.mktemp("unused"), inducts=1) as site:
        site.start("induct-0", "eject-0")
        site.await_ready()
        yield site


def test_every_route_refuses_an_unknown_query_parameter(site):
    paths = site.ask("GET", "/openapi.json").json()["paths"] | {"/openapi.json": ["get"]}
    assert len(paths) > 10
    for path, methods in paths.items():
        for method in methods:
            answer = site.insist(method.upper(), path.format(id="P", name="induct-0") + "?ejcet=eject-1")
            assert_problem(answer, 422, "query.ejcet")


@pytest.mark.parametrize(
    ("path", "words"),
    [
        ("/v1/tasks?state=waiting&state=delivered", "query.state: it is given 2 times"),
        ("/v1/tasks/P?attempt=1&attempt=1", "query.attempt: it is given 2 times"),
        ("/v1/tasks?eject=", "query.eject: it is empty"),
        ("/v1/tasks?overdue", "query.overdue: it is empty"),
        ("/v1/outcomes?follow=false&last_event_id=3", "query.last_event_id"),
    ],
)
def test_so_is_one_that_is_repeated_or_empty(site, path, words):
    assert_problem(site.insist("GET", path), 422, words)


def test_a_method_that_a_route_lacks_is_told_all_that_it_has(site):
    answer = site.ask("PUT", "/v1/tasks/P")
    assert_problem(answer, 405)
    assert answer.headers["allow"] == "GET, PATCH"
    assert site.ask("PUT", "/v1/tasks").headers["allow"] == "GET, POST"
    assert site.ask("POST", "/v1/nodes/eject-0/drain").headers["allow"] == "DELETE, GET, PUT"


def test_an_empty_after_is_the_first_page(site):
    assert site.insist("GET", "/v1/tasks?after=").status_code == 200


@pytest.mark.parametrize(
    ("method", "path", "body", "words"),
    [
        ("POST", "/v1/tasks", '{"id": "P", "eject": "eject-0", "id": "Q"}', "body.id: it is given 2 times"),
        ("POST", "/v1/tasks", '{"id": "P", "eject": "eject-0", "cutof": null}', "body.cutof"),
        ("PATCH", "/v1/tasks/P", '{"priority": 1, "eject": "eject-0"}', "body.eject"),
        ("GET", "/v1/tasks", '{"state": "waiting"}', "body: this request has none"),
    ],
)
def test_so_is_a_part_of_a_body(site, method, path, body, words):
    assert_problem(site.insist(method, path, content=body), 422, words)
    assert not site.insist("GET", "/v1/tasks").json()["tasks"]
