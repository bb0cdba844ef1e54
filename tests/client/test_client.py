"""The client against a site of real processes."""

import json
import re
from datetime import UTC, datetime, timedelta
from itertools import islice

import pytest

from skerry.client import Client, Full, Refused
from skerry.model.errors import BadInput
from tests.runtime.bench import FOUR_INDUCTS, ROOT, bench, eventually, skerry

INDUCTS = ("induct-0", "induct-1", "induct-2", "induct-3")


def cancelled(hub, barcode, induct):
    hub.submit(barcode, induct, "eject-0")
    return hub.cancel(barcode, induct)


def metric(site, name):
    page = site.ask("GET", "/metrics").text
    return float(re.search(rf"^{re.escape(name)} (\S+)$", page, re.MULTILINE)[1])


@pytest.mark.main_job
def test_the_guide_s_examples_and_the_metrics_of_the_work(tmp_path, monkeypatch, capsys):
    with bench(tmp_path, inducts=1, ejects=2) as site:
        site.start(*site.names)
        site.await_ready()
        monkeypatch.chdir(tmp_path)
        names = {"SITE": site.folder}
        for example in re.findall(r"```python\n(.*?)```", (ROOT / "docs/client.md").read_text(), re.DOTALL):
            exec(example, names)
        printed = capsys.readouterr().out
        assert "P-1 delivered None" in printed and "of 1 robots are silent" in printed

        hub = names["hub"]
        task = hub.task("P-1", "induct-0")
        assert task.saved_at <= task.picked_up_at <= task.ended_at
        hub.submit("late", "induct-0", "eject-0", cutoff=datetime.now(UTC) - timedelta(minutes=1))
        assert next(hub.outcomes((tmp_path / "cursor.txt").read_text())).task.id == "late"
        delivered = 'skerry_outcomes_total{state="delivered"}'
        assert metric(site, delivered) == metric(site, "skerry_belt_wait_seconds_count") == 2
        assert metric(site, "skerry_missed_cutoffs_total") == 1
        (robot,) = hub.status().robots
        assert robot.place is not None and not robot.silent

        # What ended before a restart is not counted again.
        site.kill("induct-0")
        site.start("induct-0")
        site.await_ready()
        assert len(list(hub.outcomes(follow=False))) == 2
        assert metric(site, delivered) == 0


def test_one_stream_resumes_across_a_restart_and_a_retirement(tmp_path):
    with bench(tmp_path, inducts=4, floor=FOUR_INDUCTS) as site, Client(site.folder, patience_s=90) as hub:
        site.start(*INDUCTS, "eject-0")
        site.await_ready()
        first = {cancelled(hub, "same/.. ?", induct).uid for induct in INDUCTS}
        seen = list(hub.outcomes(follow=False))
        assert {outcome.task.uid for outcome in seen} == first and len(first) == 4
        rest = sorted(hub.outcomes(seen[1].cursor, False), key=lambda outcome: outcome.task.uid)
        assert [o.task for o in rest] == sorted((o.task for o in seen[2:]), key=lambda task: task.uid)

        stream = hub.outcomes(seen[-1].cursor)
        live = cancelled(hub, "..", "induct-1")
        assert next(stream).task == live
        site.kill("induct-1")
        site.start("induct-1")
        after_restart = cancelled(hub, "b", "induct-1")
        cursor = next(outcome for outcome in stream if outcome.task.uid == after_restart.uid).cursor

        stranded = hub.submit("stranded", "induct-0", "eject-0")
        site.kill("induct-0")
        assert hub.task("stranded", "induct-0").uid == stranded.uid
        assert [task.uid for task in hub.tasks("induct-0", open=True)] == [stranded.uid]
        assert {task.uid for task in hub.find("same/.. ?").tasks} == first
        assert not list(hub.outcomes(cursor, follow=False))
        told = skerry("status", "--site", site.folder)
        assert re.search(r"What is wrong:\n  induct-0 is down", told.stdout), told.stdout + told.stderr

        assert skerry("retire", "induct-0", "--patience", 90, "--site", site.folder).returncode == 0
        for outcomes in (stream, hub.outcomes(cursor)):
            ended = next(outcome.task for outcome in islice(outcomes, 10) if outcome.task.uid == stranded.uid)
            assert ended.state == "undeliverable"
        eventually(lambda: hub.status().stations[0].phase == "retired")
        assert "induct-0" not in [problem.node for problem in hub.status().problems]


def test_refusals_and_bad_input(tmp_path):
    with bench(tmp_path, inducts=1, ejects=2) as site, Client(site.folder, patience_s=90) as hub:
        with site.editing("site") as config:
            config["induct"]["queue"] = 1
        site.start("induct-0", "eject-0", "eject-1")
        hub.submit("a", "induct-0", "eject-0")
        with pytest.raises(Full):
            hub.submit("b", "induct-0", "eject-0")
        with pytest.raises(Refused, match="409"):
            hub.submit("a", "induct-0", "eject-1")
        with pytest.raises(Refused, match="404"):
            hub.task("b", "induct-0")
        assert hub.redirect("a", "induct-0", "eject-1").eject == "eject-1"
        assert hub.prioritise("a", "induct-0", 4).priority == 4
        hub.drain("robot-0")
        status = hub.status()
        assert status.robots[0].drained
        problems = [(one.kind, one.node) for one in status.problems]
        yet_to_report = [("not_heard_yet", eject.name) for eject in status.ejects if eject.age_s is None]
        assert problems == [("station_full", "induct-0"), *yet_to_report]
        assert list(hub.floor().ejects) == ["eject-0", "eject-1"]

        stranger = Client(site.folder, token="wrong-wrong-wrong")
        for call in (stranger.status, lambda: next(stranger.outcomes())):
            with pytest.raises(Refused, match="401"):
                call()
        with pytest.raises(BadInput, match="cursor: 'x'"):
            next(hub.outcomes("0:1,x"))
        with pytest.raises(BadInput, match=r"induct-5: .* has no such induct station"):
            hub.submit("c", "induct-5", "eject-0")
        (tmp_path / "bad.json").write_text(json.dumps({"inducts": site.urls, "token": "two\nlines"}))
        with pytest.raises(BadInput, match=r"bad\.json: token: expected"):
            Client(tmp_path / "bad.json")
