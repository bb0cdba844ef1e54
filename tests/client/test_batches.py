"""Batches through the API, the client and the command, on a real site whose robot is off."""

import json
import pickle
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from itertools import chain, count

import httpx
import pytest

from skerry.client import Client, Full, Redirection, Refused, Submission, Task, Unknown
from skerry.model.errors import BadInput
from skerry.model.tasks import BATCH_TASKS, STAMP_HEADER
from skerry.runtime.api.middleware import role_for
from tests.client.test_client import metric
from tests.runtime.bench import bench, skerry

QUEUE = 250
_numbers = count()


@pytest.fixture(scope="module")
def site(tmp_path_factory):
    with bench(tmp_path_factory.mktemp("batches"), inducts=2, ejects=2) as site:
        with site.editing("site") as settings:
            settings["induct"]["queue"] = QUEUE
        site.start(*site.urls, "eject-0", "eject-1")
        site.await_ready()
        yield site


@pytest.fixture
def hub(site):
    with Client(site.folder, patience_s=60) as hub:
        yield hub
    with Client(site.folder, patience_s=60) as cleaner:
        cleaner.cancel_many(task for induct in cleaner.inducts for task in cleaner.tasks(induct, open=True))


def new_ids(how_many):
    return [f"P-{next(_numbers)}" for _ in range(how_many)]


def post(site, action, tasks, stamp=None):
    headers = {STAMP_HEADER: stamp} if stamp else {}
    return site.ask("POST", f"/v1/batch/{action}", json={"tasks": tasks}, headers=headers)


def statuses(answer):
    return [one["status"] for one in answer.json()["answers"]]


def stamp_of(site):
    return site.ask("GET", "/healthz").headers[STAMP_HEADER]


def test_each_task_has_its_own_answer_and_a_bad_one_stops_no_other(site, hub):
    saved, other, new, twice, bad = new_ids(5)
    hub.submit_many(Submission(barcode, "induct-0", "eject-0") for barcode in (saved, other))
    tasks = [{"id": barcode, "eject": "eject-0"} for barcode in (saved, other, new, twice, twice, bad)]
    tasks[1]["eject"], tasks[5]["overflow"] = "eject-1", "eject-9"
    answer = post(site, "submit", [*tasks, {"id": "no chute"}, 7])
    assert (answer.status_code, statuses(answer)) == (200, [200, 409, 201, 422, 422, 422, 422, 422])
    answers = answer.json()["answers"]
    assert answers[2]["task"]["uid"] == hub.task(new, "induct-0").uid
    assert [one["detail"].split(":")[0] for one in answers[4:7]] == ["id", "overflow", "eject"]
    assert not hub.find(twice).tasks


def test_a_batch_beyond_its_bounds_changes_nothing(site, hub):
    tasks = [{"id": barcode, "eject": "eject-0"} for barcode in new_ids(BATCH_TASKS + 1)]
    too_many = post(site, "submit", tasks)
    assert too_many.status_code == 422 and "at most 100" in too_many.json()["detail"]
    assert post(site, "submit", [{"id": "x" * 32_000}]).status_code == 413
    assert statuses(post(site, "cancel", [])) == [] == list(hub.tasks("induct-0", open=True))


def test_a_batch_needs_the_role_of_its_single_request():
    assert [role_for("POST", f"/v1/batch/{action}") for action in ("submit", "cancel", "redirect")] == [
        role_for("POST", path) for path in ("/v1/tasks", "/v1/tasks/P/cancel", "/v1/tasks/P/redirect")
    ]


def test_one_stamp_serves_a_whole_batch_and_a_late_copy_undoes_nothing(site, hub):
    barcodes = new_ids(BATCH_TASKS)
    tasks = [{"id": barcode, "eject": "eject-0"} for barcode in barcodes]
    assert statuses(post(site, "submit", tasks, stamp_of(site))) == [201] * BATCH_TASKS
    late = stamp_of(site)
    hub.redirect(barcodes[0], "induct-0", "eject-1")
    assert statuses(post(site, "redirect", tasks[:1], late)) == [412]
    assert statuses(post(site, "redirect", tasks[:1])) == [428]
    assert statuses(post(site, "cancel", [{"id": barcodes[0]}], late)) == [412]
    task = hub.task(barcodes[0], "induct-0")
    assert (task.eject, task.state) == ("eject-1", "waiting")


def test_the_client_takes_any_number_at_any_stations_and_keeps_their_order(site, hub):
    long = {"destination": "é" * 32, "overflow": "eject-1"}
    wanted = [Submission(one.ljust(64, "x"), "induct-0", "eject-0", **long) for one in new_ids(QUEUE + 20)]
    wanted.insert(1, Submission(*new_ids(1), "induct-1", "eject-0"))
    results = hub.submit_many(wanted)
    tasks = results[: QUEUE + 1]
    assert [(task.id, task.induct) for task in tasks] == [
        (one.barcode, one.induct) for one in wanted[: QUEUE + 1]
    ]
    assert all(isinstance(result, Full) for result in results[QUEUE + 1 :])

    moved = hub.redirect_many(Redirection(task, "eject-1") for task in tasks)
    assert [(task.uid, task.eject) for task in moved] == [(task.uid, "eject-1") for task in tasks]
    assert {task.state for task in hub.cancel_many([*tasks, tasks[-1]])} == {"cancelled"}
    (too_late,) = hub.redirect_many([Redirection(tasks[0], "eject-0")])
    assert isinstance(too_late, Refused) and too_late.status == 409
    assert statuses(post(site, "submit", [{"id": wanted[-1].barcode, "eject": "eject-0"}])) == [428]


def test_an_unknown_station_is_refused_before_anything_is_sent(hub):
    with pytest.raises(BadInput, match="induct-9"):
        hub.submit_many([Submission("first", "induct-0", "eject-0"), Submission("x", "induct-9", "eject-0")])
    assert not hub.find("first").tasks and hub.submit_many([]) == []


def test_a_refusal_after_a_lost_answer_stays_unknown(site, hub, monkeypatch):
    (task,) = hub.submit_many([Submission(*new_ids(1), "induct-0", "eject-0")])
    hasty, request = Client(site.folder, patience_s=0), httpx.Client.request

    def lose_the_answer(*arguments, **more):
        answer = request(*arguments, **more)
        if answer.request.method == "GET" or answer.json()["answers"][0]["status"] == 412:
            return answer
        raise httpx.ReadTimeout("lost")

    with monkeypatch.context() as patch:
        patch.setattr(httpx.Client, "request", lose_the_answer)
        assert isinstance(*hasty.redirect_many([Redirection(task, "eject-1")]), Unknown)
    assert isinstance(*hub.redirect_many([Redirection(task, "eject-0")]), Task)
    hub.cancel_many([task])
    for _ in range(2):
        assert isinstance(*hasty.redirect_many([Redirection(task, "eject-1")]), Unknown)


def test_the_command_reads_a_file_as_a_spreadsheet_saves_it(site, hub, tmp_path):
    a, b, c = new_ids(3)

    def batch(action, text, *options):
        (tmp_path / "tasks.csv").write_bytes(b"\xef\xbb\xbf" + text.replace("\n", " \r\n").encode())
        ran = skerry("batch", action, tmp_path / "tasks.csv", "--site", site.folder, *options)
        return ran.returncode, (ran.stdout + ran.stderr).splitlines()

    text = f"Barcode;Chute;Induct;Priority\n{a};eject-0 eject-1;;3\n{b};Eject-1;induct-1;\n\n"
    status, lines = batch("submit", text, "--induct", "induct-0", "--json")
    assert (status, [json.loads(line)["status"] for line in lines]) == (0, [201, 201])
    assert hub.task(a, "induct-0").priority == 3
    assert batch("redirect", f"id,eject,induct\n{b},eject-0,induct-1\n") == (
        0,
        [f"{b} (induct-1 to eject-0): waiting"],
    )
    assert batch("cancel", f"barcode\n{b}\n{c}\n", "--induct", "induct-1") == (
        1,
        [f"{b} (induct-1 to eject-0): cancelled", f"{c} (induct-1): 404: no such task"],
    )
    for text, words in (
        (f"barcode,attempt\n{a},1\n{c},x\n", "tasks.csv:3: attempt: 'x': expected a whole number"),
        (f"barcode,weight\n{a},1\n", "tasks.csv:1: 'weight': expected a header"),
        (f"barcode\n{a},1\n", "tasks.csv:2: has a cell in a column with no heading"),
    ):
        status, lines = batch("cancel", text, "--induct", "induct-0")
        assert status == 2 and words in lines[0]
    assert hub.task(a, "induct-0").state == "waiting"


def test_a_whole_number_may_have_a_point_unless_it_could_mean_thousands(site, hub, tmp_path):
    """A data frame writes a column that has an empty cell as fractions."""
    a, b = new_ids(2)

    def submit(lines):
        (path := tmp_path / "tasks.csv").write_text(f"barcode,eject,priority,attempt\n{lines}")
        return skerry("batch", "submit", path, "--site", site.folder, "--induct", "induct-0")

    for cell in "2.5", "2.000":
        assert f"attempt: '{cell}': expected a whole number" in submit(f"{a},eject-0,,{cell}\n").stderr
    assert submit(f'{a},eject-0,3.0,\n{b},eject-0,,"2,00"\n').returncode == 0
    tasks = hub.task(a, "induct-0"), hub.task(b, "induct-0")
    assert [(task.priority, task.attempt) for task in tasks] == [(3, 1), (0, 2)]
    hub.cancel_many(tasks)


def run_batch(site, folder, action, text):
    (folder / "tasks.csv").write_text(text)
    ran = skerry(
        "batch", action, folder / "tasks.csv", "--site", site.folder, "--induct", "induct-0", "--patience", 60
    )
    return ran.returncode, ran.stdout + ran.stderr


def test_a_barcode_that_somebody_has_looked_up_is_still_saved_in_its_place(site, hub):
    """Bug 1102."""
    hub.submit(*new_ids(1), "induct-0", "eject-0")
    barcodes = new_ids(6)
    for barcode in barcodes[1::3]:
        assert site.insist("GET", f"/v1/tasks/{barcode}").status_code == 404
    tasks = hub.submit_many(Submission(barcode, "induct-0", "eject-0") for barcode in barcodes)
    assert [task.id for task in sorted(tasks, key=lambda task: task.saved_at)] == barcodes


@pytest.mark.parametrize("repeat", [412, 428])
def test_no_task_is_saved_behind_one_that_has_to_be_repeated(site, hub, repeat):
    """Bug 1102."""
    tasks = [{"id": barcode, "eject": "eject-0"} for barcode in new_ids(3)]
    stamp = stamp_of(site) if repeat == 412 else None
    assert site.insist("GET", f"/v1/tasks/{tasks[0]['id']}").status_code == 404
    assert statuses(post(site, "submit", tasks, stamp)) == [repeat] * 3


def test_a_barcode_is_named_twice_though_one_of_the_two_is_faulty(site, hub):
    """Bug 1200."""
    (barcode,) = new_ids(1)
    assert statuses(post(site, "submit", [{"id": barcode, "eject": "eject-0"}, {"id": barcode}])) == [
        422,
        422,
    ]
    assert not hub.find(barcode).tasks


@pytest.mark.parametrize(
    "bad",
    [{"destination": float("nan")}, {"destination": "K\udcf6ln"}, {"priority": 1j}, {"cutoff": datetime.min}],
)
def test_a_value_that_can_t_be_sent_spoils_no_other_task(site, hub, bad):
    """Bugs 1118 and 1197."""
    first, second = new_ids(2)
    refused, saved = hub.submit_many(
        [Submission(first, "induct-0", "eject-0", **bad), Submission(second, "induct-0", "eject-0")]
    )
    assert (refused.status, refused.detail.partition(":")[0], saved.id) == (422, *bad, second)
    assert vars(copy := pickle.loads(pickle.dumps(refused))) == vars(refused) and str(copy) == str(refused)
    with pytest.raises(Refused, match="422"):
        hub.submit(first, "induct-0", "eject-0", **bad)


def test_a_barcode_that_is_no_text_is_refused(hub):
    for call in (hub.cancel, lambda *names: hub.submit(*names, "eject-0")):
        with pytest.raises(Refused, match="422"):
            call("K\udcf6ln", "induct-0")


def test_the_spaces_of_a_barcode_never_lead_the_command_to_another_task(site, hub, tmp_path):
    """Bug 1117."""
    plain, spaced = 'a,"b', 'a,"b '
    hub.submit_many(Submission(one, "induct-0", "eject-0") for one in (plain, spaced, "c", "c "))
    assert run_batch(site, tmp_path, "cancel", 'attempt,barcode\n\n"1", "a,""b " \n')[0] == 0
    status, said = run_batch(site, tmp_path, "cancel", "barcode\nc \n")
    assert status == 2 and "in double quotes" in said
    assert {task.id for task in hub.tasks("induct-0", open=True)} == {plain, "c", "c "}
    status, said = run_batch(site, tmp_path, "submit", "barcode,eject\n4.00638E+12,eject-0\n")
    assert status == 2 and "tasks.csv:2: barcode: '4.00638E+12': a spreadsheet has rounded it" in said


def test_the_command_guesses_no_time(site, hub, tmp_path):
    """Bug 1118."""
    text = "barcode,eject,cutoff\ntimed,eject-0,{}\n"
    for cutoff in ("2040-07-31 17:00:00", "2040-07-31", "0001-01-01T00:00:00Z", "2040-07-31T17:00:00+0175"):
        status, said = run_batch(site, tmp_path, "submit", text.format(cutoff))
        assert status == 2 and f"tasks.csv:2: cutoff: {cutoff!r}: expected" in said
    assert run_batch(site, tmp_path, "submit", text.format("2040-07-31 18:00:00+01:00"))[0] == 0
    assert hub.task("timed", "induct-0").cutoff == datetime(2040, 7, 31, 17, tzinfo=UTC)


def test_the_refusals_in_a_batch_are_counted_for_the_alerts(site, hub):
    """Bug 1190."""
    refusals = 'skerry_http_answers_total{code="429",method="POST"}'
    before = metric(site, refusals)
    results = hub.submit_many(Submission(one, "induct-0", "eject-0") for one in new_ids(QUEUE + 3))
    assert metric(site, refusals) - before >= sum(isinstance(one, Full) for one in results) == 3
    assert metric(site, 'skerry_http_answers_total{code="401",method="GET"}') == 0


def test_the_command_takes_what_leaves_nothing_to_guess(site, hub, tmp_path):
    """Bug 1354."""
    text = (
        'barcode,eject,cutoff\n"7E+12",eject-0,2040-07-31 18:00:00+01\nz,eject-0,2040-07-31T13:30:00-0330\n'
    )
    assert run_batch(site, tmp_path, "submit", text)[0] == 0
    assert {hub.task(one, "induct-0").cutoff for one in ("7E+12", "z")} == {
        datetime(2040, 7, 31, 17, tzinfo=UTC)
    }


@pytest.mark.parametrize("barcode", ["3.40123451234568E+017", "3.40123451234568e+17"])
def test_a_rounded_barcode_is_refused_however_its_exponent_is_written(site, tmp_path, barcode):
    """Bug 1519."""
    status, said = run_batch(site, tmp_path, "submit", f"barcode,eject\n{barcode},eject-0\n")
    assert status == 2 and "a spreadsheet has rounded it" in said


def test_a_rounded_barcode_is_refused_though_its_decimal_comma_has_it_quoted(site, tmp_path):
    status, said = run_batch(site, tmp_path, "submit", 'barcode,eject\n"4,00638E+12",eject-0\n')
    assert status == 2 and "a spreadsheet has rounded it" in said


def test_a_cell_that_keeps_its_zeros_by_a_formula_is_read_as_it_is_shown(site, hub, tmp_path):
    """Bug 2006."""
    text = 'barcode,eject,destination\n="0034",eject-0,="01"\n"=""0035""",eject-0,"=""02"""\n=A1,eject-0,=B\n'
    assert run_batch(site, tmp_path, "submit", text)[0] == 0
    assert [hub.task(one, "induct-0").destination for one in ("0034", "0035", "=A1")] == ["01", "02", "=B"]
    assert run_batch(site, tmp_path, "cancel", 'barcode\n="0034"\n')[0] == 0
    assert hub.task("0034", "induct-0").state == "cancelled"


def test_a_flood_of_batches_waits_in_line_and_every_task_is_decided(site, hub):
    """Bug 2043. No task is begun and then given up for want of room."""
    details = set()

    def client(_):
        tasks, decided = [{"id": barcode, "eject": "eject-0"} for barcode in new_ids(100)], []
        stamp = stamp_of(site)
        while tasks:
            answer = post(site, "submit", tasks, stamp)
            stamp = answer.headers.get(STAMP_HEADER, stamp)
            if answer.status_code != 503:
                details.update(one.get("detail") or "" for one in answer.json()["answers"])
                decided += [status for status in statuses(answer) if status not in (412, 503)]
                tasks = [task for task, one in zip(tasks, statuses(answer), strict=True) if one in (412, 503)]
        return decided

    with ThreadPoolExecutor(20) as clients:
        decided = Counter(chain.from_iterable(clients.map(client, range(20))))
    assert (decided[201] + decided[200], decided[429]) == (QUEUE, 2000 - QUEUE)
    assert not [detail for detail in details if "overloaded" in detail]


def test_the_apostrophe_that_a_report_puts_before_a_barcode_is_refused(site, tmp_path):
    """Bug 4021."""
    (barcode,) = new_ids(1)
    for cell in (f"'{barcode}", f'"\'{barcode}"'):
        status, said = run_batch(site, tmp_path, "submit", f"barcode,eject\n{cell},eject-0\n")
        assert status == 2 and "apostrophe" in said
    to_leeds = f"barcode,eject,destination\n{barcode},eject-0,'10-LEEDS\n"  # bug 4264
    status, said = run_batch(site, tmp_path, "submit", to_leeds)
    assert status == 2 and "destination" in said and "apostrophe" in said
    status, said = run_batch(site, tmp_path, "cancel", f'barcode\n="\'{barcode}"\n')
    assert status == 1 and "404" in said
