"""The hub's own labels for nodes, in a site's plans and on a running site."""

import json
import re

import httpx
import pytest
from playwright.sync_api import expect

from skerry.admin.plan_review import _to_changing
from skerry.admin.site_edits import write_draft
from skerry.admin.site_folder import SiteFolder
from skerry.cli.plan_change import _by_name
from skerry.client import Client, SortPlan, Submission
from skerry.model.node_names import name_of
from skerry.site_plan import describe
from skerry.site_plan.succession import draft_of, id_of_draft
from tests.admin.test_mirrors_and_zones import run, sign
from tests.console.browser import chromium_page
from tests.runtime.bench import SKERRY, bench, eventually

LABELS = {
    "induct-0": "DOCK-A",
    "induct-1": "DOCK-B",
    "induct-2": "DOCK-C",
    "eject-0": "CH-LEEDS-01",
    "eject-1": "CH-YORK-01",
    "robot-0": "AMR-01",
    "robot-1": "AMR-02",
}


@pytest.fixture
def site(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("SKERRY_SITE", "site")
    with bench(tmp_path, inducts=3, ejects=2, robots=2) as site:
        with site.editing("site") as draft:
            for name, label in LABELS.items():
                draft["nodes"][name]["label"] = label
        yield site


def test_labels_work_wherever_names_do_and_answers_keep_the_names(site, tmp_path):
    site.start(*site.names)
    site.await_ready()
    headers = {"Authorization": f"Bearer {site.token}", "Skerry-Station": "DOCK-A"}
    api = httpx.Client(base_url=site.urls["induct-0"], headers=headers, trust_env=False, timeout=30)
    with api, Client(site.folder, patience_s=60) as hub:
        for robot in ("AMR-01", "amr-02"):
            hub.drain(robot)

        task = api.post(
            "/v1/tasks", json={"id": "P", "eject": "CH-LEEDS-01", "overflow": "ch-york-01"}
        ).json()
        assert (task["induct"], task["eject"], task["overflow"]) == ("induct-0", "eject-0", "eject-1")
        assert hub.submit("P", "DOCK-A", "eject-0", overflow="eject-1").uid == task["uid"]
        assert api.get("/v1/tasks?induct=DOCK-A&eject=CH-LEEDS-01").json()["tasks"][0]["id"] == "P"
        assert api.get("/v1/floor").json()["labels"]["robot-0"] == "AMR-01"
        assert api.get("/v1/station", headers={"Skerry-Station": "DOCK-B"}).status_code == 421
        for wrong in ("CH-HULL-01", "AMR-01", ["eject-0", "CH-LEEDS-01"]):
            assert api.post("/v1/tasks", json={"id": "Q", "eject": wrong}).status_code == 422

        (tmp_path / "wave.csv").write_text("destination,chute\nYORK,CH-YORK-01\n")
        wave = SortPlan("wave.csv", hub.labels)
        assert hub.redirect("P", "DOCK-A", destination="YORK", sort_plan=wave).eject == "eject-1"
        assert hub.submit_many([Submission("B", "DOCK-B", "CH-YORK-01")])[0].induct == "induct-1"
        assert [one.id for one in hub.tasks("DOCK-B", eject="CH-YORK-01")] == ["B"]
        assert "DOCK-B (induct-1) is alive" in run("evacuate", "DOCK-B")
        assert "the loss is accepted" in run("accept-loss", "DOCK-B")
        assert "409: " in run("stand", "DOCK-B", "--stop", 1, "--empty")

        assert "can serve all" in run("sort-plan", "wave.csv")
        (tmp_path / "off.csv").write_text("barcode,induct\nB,DOCK-B\n")
        assert "B (DOCK-B to CH-YORK-01): cancelled" in run("batch", "cancel", "off.csv")
        said = run("submit", "robot-0", "--induct", "dock-c", "--eject", "CH-LEEDS-01")
        assert said.startswith("robot-0 (DOCK-C to CH-LEEDS-01)")
        assert "DOCK-A (induct-0): serving" in run("status", "--induct", "DOCK-A")
        assert "Did you mean AMR-0" in run("drain", "AMR-1")
        assert "eject-0 is no longer full" in run("full", "CH-LEEDS-01", "--undo")

        run("plan", "label", "CH-LEEDS-01", "CH-HULL-01")
        run("plan", "add", "robot", "--at", 1, 1, "--label", "AMR-03")
        assert "give CH-LEEDS-01 (eject-0) the label CH-HULL-01" in run("plan", "apply", "--yes")
        for label in ("CH-LEEDS-01", "CH-HULL-01"):  # this client's endpoints.json is now old
            assert hub.submit("robot-0", "DOCK-C", label).eject == "eject-0"
        assert hub.name_of("AMR-03") == "robot-2"
        hub.drain("AMR-02", on=False)
        eventually(lambda: hub.task("P", "DOCK-A").state == "delivered")
        assert "P (DOCK-A to CH-YORK-01, for YORK): delivered, AMR-02" in run("status", "P")
        assert "DOCK-A (induct-0): version" in run("plan", "status")
        site.kill("robot-0")
        said = run("keys", "revoke", "AMR-01", "--accept", "stranded:AMR-01", "--yes")
        assert "remove AMR-01 (robot-0), for good" in said and "5 of 5 stations run it" in said


@pytest.mark.full
def test_the_console_shows_labels_and_takes_them(site):
    site.start(*(name for name in site.names if not name.startswith("robot")))
    site.await_ready()
    site.submit("P", "CH-LEEDS-01")
    site.spawn("console", [*SKERRY, "console", str(site.folder), "--port", "0"])
    with chromium_page(90) as page:
        page.goto(eventually(lambda: re.search(r"Console: (\S+)", site.log("console")))[1])
        page.fill("#token", site.token)
        expect(page.locator("#stations")).to_contain_text("DOCK-B")
        page.fill("#search", "dock-a")
        expect(page.locator("#node-name")).to_have_text("DOCK-A (induct-0)")
        page.locator("#found").get_by_role("button", name="DOCK-A, waiting").click()
        expect(page.locator("#route")).to_contain_text("DOCK-A to CH-LEEDS-01")
        expect(page.locator("#steps")).to_contain_text("saved at DOCK-A")
        page.fill("#to", "ch-york-01")
        page.press("#to", "Enter")
        expect(page.locator("#said")).to_contain_text("P now goes to CH-YORK-01 (eject-1)")


def test_a_label_goes_on_meaning_its_node_until_another_is_given_it(site):
    folder = SiteFolder(site.folder)
    assert "eject-1 has the label" in run("plan", "label", "CH-LEEDS-01", "ch-york-01")
    run("plan", "label", "CH-LEEDS-01", "CH-HULL-01")
    run("plan", "close", "ch-hull-01")
    first, second = folder.plan().plan, sign(folder)
    assert describe(first, second) == ["close eject-0", "give eject-0 the label CH-HULL-01"]
    assert second.labels.name("ch-leeds-01") == second.labels.name("CH-HULL-01") == "eject-0"
    assert json.loads(folder.endpoints_file.read_text())["former_labels"] == {"CH-LEEDS-01": "eject-0"}
    assert id_of_draft(draft_of(second)) == second.draft_id
    write_draft(folder, folder.plan())
    assert not describe(second, folder.next_plan([folder.plan()]))

    run("plan", "remove", "AMR-01")
    third = sign(folder)
    run("plan", "add", "robot", "--at", 1, 1, "--label", "AMR-01")
    fourth = sign(folder)
    assert [name_of(plan.labels.node("AMR-01")) for plan in (third, fourth)] == ["robot-0", "robot-2"]
    for old, new, risks in ((first, second, []), (third, fourth, ["relabel:AMR-01"])):
        assert [one.risk for one in _to_changing(old, new, (), lambda *_: "", ())] == risks


def test_a_risk_can_be_accepted_by_its_node_s_label(site):
    risks = ("stranded:amr-01", "relabel:AMR-01", "site-stopped")
    assert [_by_name(risk, SiteFolder(site.folder)) for risk in risks] == ["stranded:robot-0", *risks[1:]]


@pytest.mark.parametrize(
    ("label", "said"),
    [("dock-a", "induct-0 and robot-1 both have the label dock-a"), ("robot-7", "taken for a node's name")],
)
def test_a_label_that_could_mean_another_node_is_refused(site, label, said):
    draft = site.folder / "site.toml"
    draft.write_text(draft.read_text().replace("AMR-02", label))
    assert said in run("plan", "diff")
