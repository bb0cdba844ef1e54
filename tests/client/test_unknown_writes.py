"""What the client reports while a try of a write may still be on its way. The stations are scripted."""

import json
import time
from contextlib import closing
from unittest.mock import Mock

import httpx
import pytest
from click.testing import CliRunner

from skerry.cli import skerry
from skerry.cli.plan_change import SiteChange
from skerry.client import Client, Refused, Unknown, outcome_stream
from skerry.client.outcome_stream import ledger_outcomes
from skerry.client.transport import ANY_REMOVED
from skerry.model.errors import BadInput
from skerry.model.node_names import id_of
from skerry.model.tasks import CAUGHT_UP, NOT_SAVED_SO_FAR, STAMP_HEADER

LOST, DOWN = httpx.ReadTimeout("timed out"), httpx.ConnectError("refused")


@pytest.fixture
def answers(monkeypatch):
    """By station: a status, an error, or a function of the request. The others are down."""
    script = {}

    def send(_, request, **__):
        answer = script.get(request.url.host, DOWN)
        answer = answer(request) if callable(answer) else answer
        if isinstance(answer, Exception):
            raise answer
        if isinstance(answer, httpx.Response):
            return answer
        return httpx.Response(answer, json={"detail": "no"}, headers={STAMP_HEADER: "a stamp"})

    monkeypatch.setattr(httpx.Client, "send", send)
    return script


def list_stations(folder, *numbers):
    inducts = {f"induct-{number}": f"http://induct-{number}" for number in numbers}
    (folder / "endpoints.json").write_text(json.dumps({"inducts": inducts, "token": "t"}))


def station(name, *ledgers, **more):
    held = [{"induct": induct, "replicas": replicas} for induct, replicas in ledgers]
    return httpx.Response(200, json={"name": name, "phase": "serving", "ledgers": held, **more})


@pytest.fixture
def hub(tmp_path):
    list_stations(tmp_path, 0, 1, 2, 3)
    return Client(tmp_path, patience_s=0)


@pytest.mark.parametrize("unknown", [LOST, 503])
def test_one_station_s_refusal_does_not_speak_for_a_try_at_another(hub, answers, unknown):
    answers |= {"induct-0": unknown, "induct-1": 409}
    with pytest.raises(Unknown, match="induct-0"):
        hub.retire("induct-3")
    answers["induct-0"] = 409
    with pytest.raises(Refused):
        hub.retire("induct-3")


def test_a_try_that_was_never_sent_leaves_no_doubt(hub, answers):
    answers["induct-1"] = 409
    with pytest.raises(Refused):
        hub.retire("induct-3")


def test_a_repeated_call_remembers_the_tries_of_the_first(hub, answers):
    for now in ({"induct-1": LOST}, {"induct-0": 409, "induct-1": DOWN}, {"induct-3": station("induct-3")}):
        answers |= now
        with pytest.raises(Unknown):
            hub.retire("induct-3")
    answers |= {"induct-1": 409, "induct-3": DOWN}
    with pytest.raises(Refused):
        hub.retire("induct-3")


def test_a_refused_token_says_nothing_of_an_earlier_try(hub, answers):
    for answers["induct-0"] in (LOST, 401):
        with pytest.raises(Unknown):
            hub.submit("P", "induct-0", "eject-0")
    with pytest.raises(Refused, match="401"):
        hub.submit("Q", "induct-0", "eject-0")


@pytest.mark.parametrize("settled_by", ["its own 404", "its retirement"])
def test_a_mirror_s_404_does_not_speak_for_a_submission_that_may_yet_arrive(hub, answers, settled_by):
    replicas = ["induct-0", "induct-1"]

    def mirror(request):
        return station("induct-1", ("induct-0", replicas)) if request.url.path == "/v1/station" else 404

    answers |= {"induct-0": LOST, "induct-1": mirror}
    with pytest.raises(Unknown):
        hub.submit("P", "induct-0", "eject-0")
    with pytest.raises(Unknown):
        hub.task("P", "induct-0")
    assert hub.find("P", ["induct-0"]).unanswered == ["induct-0"]
    with pytest.raises(Refused, match="404"):
        hub.task("Q", "induct-0")

    if settled_by == "its own 404":
        answers["induct-0"] = 404
    else:
        replicas.remove("induct-0")
    with pytest.raises(Refused, match="404"):
        hub.task("P", "induct-0")


def test_a_search_goes_on_without_a_dead_station_but_does_not_say_that_there_is_no_task(hub, answers):
    task = {"id": "P", "induct": "induct-2", "eject": "eject-0", "state": "waiting", "attempt": 1, "uid": "P"}
    so_far = httpx.Response(503, json={"detail": NOT_SAVED_SO_FAR})
    answers |= {"induct-1": so_far, "induct-2": 404}
    hub.transport.patience_s = 3600
    assert hub.find("P", ["induct-0", "induct-2"]) == ([], ["induct-0"])
    answers["induct-2"] = httpx.Response(200, json=task)
    found = hub.find("P", ["induct-0", "induct-2"])
    assert (len(found.tasks), found.unanswered) == (1, [])


def test_a_station_that_is_removed_while_a_stream_waits_at_another_does_not_end_it(hub, answers, tmp_path):
    def slow(_):
        list_stations(tmp_path, 0, 2, 3)
        hub.reload()
        return LOST

    answers |= {"induct-0": slow, "induct-2": httpx.Response(200, text=CAUGHT_UP)}
    assert list(ledger_outcomes(hub.transport, "induct-0", 0, follow=False)) == []
    with pytest.raises(BadInput, match="no such induct station"):
        hub.submit("P", "induct-1", "eject-0")


@pytest.mark.parametrize(
    "answer",
    [
        *(httpx.Response(status, json={"detail": "no"}) for status in (500, 502, 504, 408, 307, 202, 429)),
        httpx.Response(429, json={"message": "a gateway's limit"}),
        httpx.Response(429, json={"message": "a gateway's limit"}, headers={STAMP_HEADER: "passed on"}),
    ],
)
def test_only_a_station_s_own_refusal_says_that_nothing_changed(hub, answers, answer, tmp_path):
    answers["induct-0"] = answer
    with pytest.raises(Unknown):
        hub.submit("P", "induct-0", "eject-0")
    words = ["submit", "P", "--induct", "induct-0", "--eject", "eject-0", "--patience", "0"]
    assert CliRunner().invoke(skerry, [*words, "--site", str(tmp_path)]).exit_code == 3


def task(induct, state, attempt=1):
    names = {"id": "P", "uid": f"P#{attempt}@{induct}", "induct": induct, "eject": "eject-0"}
    return {**names, "state": state, "attempt": attempt, "saved_at": f"2027-01-01T00:00:0{induct[-1]}Z"}


def test_a_change_that_may_be_a_repeat_does_not_guess_between_two_attempts(hub, answers, tmp_path):
    newest, cancelled, is_lost = 1, [], True

    def own(request):
        if request.method == "GET":
            asked = int(request.url.params["attempt"]) or newest
            return httpx.Response(200, json=task("induct-0", "waiting", asked))
        cancelled.append(attempt := int(request.url.params["attempt"]))
        return LOST if is_lost else httpx.Response(200, json=task("induct-0", "cancelled", attempt))

    answers["induct-0"] = own
    words = ["cancel", "P", "--induct", "induct-0", "--patience", "0", "--site", str(tmp_path)]
    assert "Repeat it with --induct induct-0 --attempt 1" in CliRunner().invoke(skerry, words).output
    with pytest.raises(Unknown):
        hub.cancel("P", "induct-0")
    newest, is_lost = 2, False
    hub.cancel("P", "induct-0", attempt=3)  # that settles nothing about the first
    cancelled.pop()
    with pytest.raises(BadInput, match="say which"):
        hub.cancel("P", "induct-0")
    assert (hub.cancel("P", "induct-0", attempt=1).attempt, set(cancelled)) == (1, {1})
    assert hub.cancel("P", "induct-0").attempt == 2


def test_a_command_does_not_take_an_ended_task_for_one_that_is_being_carried(answers, tmp_path):
    def holding(name, state):
        found = httpx.Response(200, json=task(name, state))
        return lambda request: station(name) if request.url.path == "/v1/station" else found

    list_stations(tmp_path, 0, 1)
    answers |= {"induct-0": holding("induct-0", "picked_up"), "induct-1": holding("induct-1", "cancelled")}
    done = CliRunner().invoke(skerry, ["cancel", "P", "--patience", "0", "--site", str(tmp_path)])
    assert (done.exit_code, "Name one" in done.output) == (2, True)


@pytest.mark.parametrize("silent_surveys", [1, 1000])
def test_a_removed_station_is_not_missed_because_its_holders_were_silent_for_a_moment(
    answers, tmp_path, monkeypatch, silent_surveys
):
    def holder(request):
        nonlocal silent_surveys
        if request.url.path == "/v1/station":
            silent_surveys -= 1
            return LOST if silent_surveys >= 0 else station("induct-0", ("induct-3", ["induct-0"]))
        if request.url.path != "/v1/outcomes":
            return 404
        event = f"id: 1\ndata: {json.dumps(task('induct-3', 'delivered'))}\n\n"
        return httpx.Response(200, text=event * (request.url.params["induct"] == "induct-3") + CAUGHT_UP)

    monkeypatch.setattr(outcome_stream, "_RELOAD_S", 0.01)
    list_stations(tmp_path, 0)
    answers["induct-0"] = holder
    if silent_surveys == 1:
        assert [one.task.induct for one in Client(tmp_path).outcomes(follow=False)] == ["induct-3"]
        return
    hub = Client(tmp_path, patience_s=0)
    assert hub.find("P") == ([], [ANY_REMOVED])
    with pytest.raises(Unknown, match="removed"):
        list(hub.outcomes(follow=False))


def test_a_station_that_refuses_the_token_is_not_retired_as_dead(hub, answers):
    answers |= {"induct-0": 200, "induct-3": 401}
    with pytest.raises(Refused, match="induct-3 may be alive"):
        hub.retire("induct-3")


@pytest.mark.parametrize(("replicas", "are_all"), [(3, False), (4, True)])
def test_three_silent_stations_may_hold_a_whole_ledger_if_ledgers_are_that_small(
    answers, tmp_path, replicas, are_all
):
    list_stations(tmp_path, *range(6))
    for name in ("induct-0", "induct-1", "induct-2"):
        answers[name] = station(name, (name, [f"induct-{number}" for number in range(replicas)]))
    assert Client(tmp_path).transport.held_ledgers().are_all == are_all


def test_a_request_that_is_too_large_to_be_read_is_refused_though_it_has_no_stamp(hub, answers):
    answers["induct-0"] = httpx.Response(413, json={"detail": "too large"})
    with pytest.raises(Refused, match="413"):
        hub.submit("P", "induct-0", "eject-0")


def test_a_change_of_plan_retires_no_station_whose_api_answers(hub, answers, capsys):
    answers |= {"induct-0": 200, "induct-3": station("induct-3")}
    change = SiteChange(Mock())
    change._transport, change._rollout = (
        hub.transport,
        Mock(answering=lambda: [id_of("induct-0")], heads=list),
    )
    with pytest.raises(SystemExit):
        change._retire("induct-3")
    assert "induct-3 is alive" in capsys.readouterr().err


def test_a_stream_that_a_proxy_has_finished_is_not_taken_for_whole(hub, answers):
    answers["induct-0"] = httpx.Response(200, text="retry: 1000\n\n")
    with pytest.raises(Unknown, match="before it had caught up"):
        list(ledger_outcomes(hub.transport, "induct-0", 0, follow=False))


def test_a_refused_read_says_nothing_of_a_change_that_is_being_repeated(hub, answers):
    found = httpx.Response(200, json=task("induct-0", "waiting"))
    for answers["induct-0"] in (lambda request: found if request.method == "GET" else LOST, 401):
        with pytest.raises(Unknown):
            hub.cancel("P", "induct-0")


def holding(newest, written):
    """A station with so many attempts of the barcode. It notes the attempt of each write."""

    def answer(request):
        attempt = int(request.url.params["attempt"]) or newest
        if request.method == "GET":
            return httpx.Response(200, json=task("induct-0", "waiting", attempt))
        written.append(attempt)
        return httpx.Response(200, json=task("induct-0", "cancelled", attempt))

    return answer


def test_a_change_that_met_an_outage_does_not_guess_between_two_attempts_either(hub, answers):
    with pytest.raises(Unknown):
        hub.cancel("P", "induct-0")
    answers["induct-0"] = holding(2, written := [])
    for _ in range(2):
        with pytest.raises(BadInput, match="say which"):
            hub.cancel("P", "induct-0")
    hub.cancel("P", "induct-0", attempt=1)
    hub.cancel("P", "induct-0")
    assert written == [1, 2]


def test_its_repeat_goes_ahead_if_there_is_only_one_attempt_or_none(hub, answers):
    for barcode in "PQ":
        with pytest.raises(Unknown):
            hub.cancel(barcode, "induct-0")
    answers["induct-0"] = holding(1, [])
    assert hub.cancel("P", "induct-0").state == "cancelled"
    answers["induct-0"] = 404
    with pytest.raises(Refused, match="404"):
        hub.cancel("Q", "induct-0")


@pytest.mark.parametrize("first", [0, 1])
def test_a_change_is_not_refused_because_its_task_has_been_forgotten_since_an_earlier_try(
    hub, answers, first
):
    found = httpx.Response(200, json=task("induct-0", "waiting"))
    answers["induct-0"] = lambda request: found if request.method == "GET" else LOST
    with pytest.raises(Unknown):
        hub.cancel("P", "induct-0", attempt=first)
    answers["induct-0"] = 404
    for _ in range(2):
        with pytest.raises(Unknown):
            hub.cancel("P", "induct-0", attempt=1)
    with pytest.raises(Refused, match="404"):
        hub.cancel("P", "induct-0", attempt=2)


def test_nor_is_it_if_that_happens_within_one_call(hub, answers, tmp_path):
    found = httpx.Response(200, json=task("induct-0", "waiting"))
    answers["induct-0"] = lambda request: found if request.method == "GET" else 404
    with pytest.raises(Unknown, match="forgotten"):
        hub.cancel("P", "induct-0", attempt=1)
    words = ["cancel", "P", "--induct", "induct-0", "--patience", "0", "--site", str(tmp_path)]
    assert CliRunner().invoke(skerry, words).exit_code == 3


def serve_after_retirements(answers, running, ledgers, **more):
    """These stations hold those ledgers, which have no task. They are no mirrors of any other."""
    replicas, owners = ([f"induct-{number}" for number in numbers] for numbers in (running, ledgers))

    def answer(request):
        if request.url.path == "/v1/station":
            return station(request.url.host, *((owner, replicas) for owner in owners), **more)
        if request.url.params["induct"] not in owners:
            return 422
        return httpx.Response(200, text=CAUGHT_UP) if request.url.path == "/v1/outcomes" else 404

    answers |= dict.fromkeys(replicas, answer)


def test_retired_stations_are_not_taken_for_silent_ones_that_may_hide_a_ledger(answers, tmp_path):
    list_stations(tmp_path, *range(6))
    serve_after_retirements(answers, range(3), range(6), retired=["induct-3", "induct-4", "induct-5"])
    hub = Client(tmp_path, patience_s=0)
    assert (hub.find("P"), list(hub.outcomes(follow=False))) == (([], []), [])


def test_a_station_that_was_retired_before_it_ever_started_has_no_task(hub, answers):
    serve_after_retirements(answers, range(3), range(3), retired=["induct-3"])
    assert (hub.find("P"), list(hub.outcomes(follow=False))) == (([], []), [])
    change = SiteChange(Mock())
    change._transport, change.running = hub.transport, Mock()
    change._rollout = Mock(answering=lambda: map(id_of, hub.inducts[:3]))
    assert change._find_task([id_of("induct-3")], ("waiting",), {}) == ""


@pytest.mark.parametrize(("running", "written_off"), [(2, []), (3, ["induct-3"])])
def test_that_is_not_assumed_if_its_holders_may_be_silent_or_written_off(hub, answers, running, written_off):
    serve_after_retirements(answers, range(running), range(3), retired=["induct-3"], written_off=written_off)
    assert "induct-3" in hub.find("P").unanswered


def test_one_station_that_lacks_a_new_token_holds_back_only_its_own_outcomes(hub, answers):
    serve_after_retirements(answers, range(3), range(3))
    answers["induct-3"] = 401
    with pytest.raises(Unknown, match="outcomes of induct-3"):
        list(hub.outcomes(follow=False))
    answers |= {"induct-1": 401, "induct-2": 401}  # it has been revoked, and one station lacks that plan
    with pytest.raises(Refused, match="401"):
        list(hub.outcomes(follow=False))


def test_replicas_that_the_clients_file_lacks_may_hold_a_retired_stations_ledger(answers, tmp_path):
    """Bug 528."""
    list_stations(tmp_path, 0, 1, 2)
    serve_after_retirements(answers, [0, 1, *range(3, 7)], [0, 1], retired=["induct-2"])
    assert Client(tmp_path, patience_s=0).find("P") == ([], [ANY_REMOVED, "induct-2"])


def answering_writes(*replies, **fields):
    """A station with one waiting task. Its writes get these replies in turn."""
    found, left = httpx.Response(200, json=task("induct-0", "waiting") | fields), iter(replies)
    return lambda request: found if request.method == "GET" else next(left)


FOREIGN = httpx.Response(200, json={"detail": "a gateway's own page"})


@pytest.mark.parametrize("attempt", [0, 1])
@pytest.mark.parametrize("unclear", [LOST, FOREIGN], ids=["lost", "foreign"])
def test_a_repeat_leaves_alone_a_new_task_that_has_its_forgotten_tasks_number(hub, answers, attempt, unclear):
    """Bugs 529 and 533."""
    answers["induct-0"] = answering_writes(unclear, uid="the forgotten one")
    with pytest.raises(Unknown):
        hub.cancel("P", "induct-0", attempt)
    answers["induct-0"] = holding(1, written := [])
    for _ in range(2):
        with pytest.raises(Unknown, match="forgotten"):
            hub.cancel("P", "induct-0", attempt)
    assert written == []


@pytest.mark.parametrize("words", [["cancel", "P"], ["submit", "P", "--eject", "eject-0"]])
def test_a_command_does_not_take_a_gateways_200_for_a_stations(hub, answers, tmp_path, words):
    """Bug 533."""
    answers["induct-0"] = answering_writes(FOREIGN)
    options = ["--induct", "induct-0", "--patience", "0", "--site", str(tmp_path)]
    assert CliRunner().invoke(skerry, [*words, *options]).exit_code == 3


@pytest.mark.parametrize("words", [["cancel", "P"], ["redirect", "P", "eject-1"]])
def test_a_command_that_could_read_nothing_says_that_its_repeat_needs_the_attempt(
    hub, answers, tmp_path, words
):
    """Bug 530."""
    done = CliRunner().invoke(skerry, [*words, "--patience", "0", "--site", str(tmp_path)])
    assert (done.exit_code, "--attempt" in done.output) == (3, True)


@pytest.mark.parametrize("within_one_call", [False, True])
def test_a_409_does_not_say_that_an_earlier_try_of_a_redirect_changed_nothing(hub, answers, within_one_call):
    """Bug 531. Somebody else may have replaced it before the pickup."""
    hub.transport.patience_s = 60 * within_one_call
    answers["induct-0"] = answering_writes(LOST, 409, 409, 409, 409)
    for _ in range(3):
        with pytest.raises(Unknown):
            hub.redirect("P", "induct-0", "eject-1")
    with pytest.raises(Refused, match="409"):
        hub.redirect("P", "induct-0", "eject-2")


def test_a_409_does_say_so_of_a_cancel_since_nothing_can_replace_one(hub, answers):
    answers["induct-0"] = answering_writes(LOST, 409)
    with pytest.raises(Unknown):
        hub.cancel("P", "induct-0")
    with pytest.raises(Refused, match="409"):
        hub.cancel("P", "induct-0")


def test_nor_does_a_422_say_it_of_a_redirect(hub, answers):
    """Bug 546. Somebody may have replaced it, and then closed that eject station."""
    answers["induct-0"] = answering_writes(LOST, 422)
    for _ in range(2):
        with pytest.raises(Unknown):
            hub.redirect("P", "induct-0", "eject-1")


def test_a_command_that_could_read_nothing_also_asks_for_the_station(hub, answers, tmp_path):
    """Bug 545. Each station counts a barcode's attempts for itself."""
    done = CliRunner().invoke(skerry, ["cancel", "P", "--patience", "0", "--site", str(tmp_path)])
    assert (done.exit_code, "--induct and --attempt" in done.output) == (3, True)


def test_a_call_that_outlasts_its_task_leaves_the_next_one_alone(hub, answers):
    """Bug 547."""
    hub.transport.patience_s, written = 60, []

    def later(request):
        names_another = request.url.params.get("uid") not in (None, task("induct-0", "waiting")["uid"])
        return 404 if names_another else holding(1, written)(request)

    def first(request):
        if request.method == "GET":
            return httpx.Response(200, json=task("induct-0", "waiting") | {"uid": "the forgotten one"})
        answers["induct-0"] = later
        return LOST

    answers["induct-0"] = first
    with pytest.raises(Unknown, match="forgotten"):
        hub.cancel("P", "induct-0", 1)
    assert not written, "it cancelled the new task"


def test_a_command_names_the_uid_in_its_write_and_in_its_advice(hub, answers, tmp_path):
    """Bug 547."""
    named, own = [], answering_writes(LOST)
    answers["induct-0"] = lambda request: named.append(request.url.params.get("uid")) or own(request)
    words = ["cancel", "P", "--induct", "induct-0", "--patience", "0", "--site", str(tmp_path)]
    assert "--attempt 1 --uid 'P#1@induct-0'" in CliRunner().invoke(skerry, words).output
    assert named[-1] == "P#1@induct-0"


def test_a_gateways_200_is_not_taken_for_a_drain_or_a_retirement(hub, answers, monkeypatch):
    """Bug 561."""
    monkeypatch.setattr("skerry.client.connections.WRITE_LIFE_S", 0.0)
    answers["induct-0"] = FOREIGN
    with pytest.raises(Unknown):
        hub.drain("robot-0")
    with pytest.raises(Unknown):
        hub.retire("induct-3")


@pytest.mark.parametrize("command", [["cancel", "P"], ["redirect", "P", "eject-1"]])
def test_a_command_that_names_only_the_attempt_is_asked_for_the_station_too(hub, answers, tmp_path, command):
    """Bug 580."""
    done = CliRunner().invoke(skerry, [*command, "--attempt", "1", "--patience", "0", "--site", tmp_path])
    assert (done.exit_code, "--induct and --attempt" in done.output) == (3, True)


def test_no_refusal_says_that_an_earlier_try_of_a_redirect_changed_nothing(hub, answers):
    """Bug 581. The token's role is lowered after the station has refused a repeat."""
    answers["induct-0"] = answering_writes(LOST, 422, 403)
    for _ in range(3):
        with pytest.raises(Unknown):
            hub.redirect("P", "induct-0", "eject-1")


def test_a_stream_follows_a_station_that_its_file_names_only_later(answers, tmp_path, monkeypatch):
    """Bug 582. No station of the old file keeps that ledger, just as if its station had been removed."""
    monkeypatch.setattr(outcome_stream, "_RELOAD_S", 0.01)
    asked, deadline = [], time.monotonic() + 10

    def old(request):
        if request.url.path == "/v1/station":
            return station("induct-0", ("induct-0", ["induct-0"]))
        if request.url.params["induct"] == "induct-1":
            asked.append(time.monotonic())
            return 422
        if asked and time.monotonic() > asked[0] + 0.2:
            list_stations(tmp_path, 0, 1)
        return httpx.Response(200, text="") if time.monotonic() < deadline else 403

    event = f"id: 1\nevent: outcome\ndata: {json.dumps(task('induct-1', 'delivered'))}\n\n"
    answers |= {"induct-0": old, "induct-1": lambda _: httpx.Response(200, text=event)}
    list_stations(tmp_path, 0)
    with closing(Client(tmp_path).outcomes("1:0")) as stream:
        assert next(stream).task.induct == "induct-1"


def test_another_attempts_answer_settles_nothing_about_a_cancel(hub, answers):
    """Bug 602."""
    writes = iter([LOST, 409, 403])

    def own(request):
        attempt = int(request.url.params["attempt"])
        read = httpx.Response(200, json=task("induct-0", "waiting", attempt))
        return read if request.method == "GET" else next(writes)

    answers["induct-0"] = own
    for attempt, error in ((1, Unknown), (2, Refused), (1, Unknown)):
        with pytest.raises(error):
            hub.cancel("P", "induct-0", attempt)


def test_a_stream_follows_a_station_that_no_copy_of_its_file_names(answers, tmp_path, monkeypatch):
    """Bug 603. It was added and removed between two copies."""
    monkeypatch.setattr(outcome_stream, "_RELOAD_S", 0.01)
    monkeypatch.setattr(outcome_stream, "_SURVEY_S", 0.05, raising=False)
    ledgers, deadline = [("induct-0", ["induct-0"])], time.monotonic() + 10
    event = f"id: 1\nevent: outcome\ndata: {json.dumps(task('induct-1', 'delivered'))}\n\n"

    def own(request):
        if request.url.path == "/v1/station":
            answer = station("induct-0", *ledgers)
            ledgers[1:] = [("induct-1", ["induct-0"])]
            return answer
        text = event if request.url.params["induct"] == "induct-1" else ""
        return httpx.Response(200, text=text) if time.monotonic() < deadline else 403

    answers["induct-0"] = own
    list_stations(tmp_path, 0)
    with closing(Client(tmp_path).outcomes()) as stream:
        assert next(stream).task.induct == "induct-1"


def test_a_gateways_200_counts_as_silence_in_a_survey(hub, answers):
    """Bug 610. It ended a running stream for all stations."""
    answers["induct-0"] = station("induct-0", ("induct-0", ["induct-0"]))
    answers["induct-3"] = httpx.Response(200, json={"status": "maintenance"})
    assert hub.transport.held_ledgers()[:2] == (["induct-0"], False)


@pytest.mark.parametrize(
    ("other", "error"), [({"retired": []}, Refused), ({"retired": ["induct-0"]}, Unknown), (None, Unknown)]
)
def test_a_station_whose_api_answers_is_refused_only_if_no_other_can_hold_a_grant(hub, answers, other, error):
    for name in hub.inducts:
        answers[name] = httpx.Response(200, json={"name": name, "phase": "serving", "retired": []})
    answers["induct-1"] = httpx.Response(200, json={"phase": "serving", **other}) if other else DOWN
    with pytest.raises(error, match="induct-0 is alive"):
        hub.retire("induct-0")


def test_a_slash_after_an_address_changes_nothing_and_a_wrong_path_denies_no_task(tmp_path, answers):
    """Bug 4012."""

    def route(request):
        detail = "no such task" if request.url.path == "/v1/tasks/P" else "Not Found"
        return httpx.Response(404, json={"detail": detail}, headers={STAMP_HEADER: "a stamp"})

    answers["induct-0"] = route
    for end, error, words in (
        ("/", Refused, "no such task"),
        ("/v1", Unknown, "check the station's address"),
    ):
        endpoints = {"inducts": {"induct-0": f"http://induct-0{end}"}, "token": "t"}
        (tmp_path / "endpoints.json").write_text(json.dumps(endpoints))
        with pytest.raises(error, match=words):
            Client(tmp_path, patience_s=0).task("P", "induct-0")


def test_a_call_about_every_belt_names_a_station_that_the_file_lacks(tmp_path, answers):
    """Bug 4020."""

    def answer(request):
        if request.url.path == "/v1/station":
            return station(
                "induct-0", *((name, ["induct-0", "induct-1"]) for name in ("induct-0", "induct-1"))
            )
        is_own = request.url.params["induct"] == "induct-0"
        return httpx.Response(200, json={"tasks": [], "next": None}) if is_own else 503

    list_stations(tmp_path, 0)
    answers["induct-0"], hub = answer, Client(tmp_path, patience_s=0)
    assert hub.at_risk().unanswered == hub.prioritise_destination("LEEDS", 9).unanswered == ["induct-1"]


@pytest.mark.parametrize("call", [lambda hub, robots: hub.send(robots, "workshop"), Client.release])
def test_an_order_for_several_robots_is_refused_only_if_it_has_changed_none(hub, answers, call):
    """Bug 4222."""

    def answer(request):
        done = httpx.Response(200, json={"detail": "done"}, headers={STAMP_HEADER: "a stamp"})
        return 422 if "robot-9" in request.url.path else done

    answers |= dict.fromkeys(hub.inducts, answer)
    with pytest.raises(Refused):
        call(hub, ["robot-9", "robot-0"])
    with pytest.raises(Unknown, match="done only for robot-0"):
        call(hub, ["robot-0", "robot-9"])
