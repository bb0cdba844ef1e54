"""A hub's engineer commissions a site, gives its nodes labels, and takes robots to the workshop."""

import json
import random
import tarfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from audit.site.clients import Request, accept_loss_at, drain, retire, send, with_labels
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, need, note_alarms, story

_PARKED_S = 25.0  # to deliver its parcel, drive to its space and report from there


class _LabellingNemesis(Nemesis):
    def changes(self) -> list[Callable[[random.Random], None] | None]:
        return [self.setting, self.drain_robot, self.drain_robot, self.drain_station, None]


def _label(stage: Stage, nodes: list[str], prefix: str) -> None:
    """Clients use each label from when the site is whole, and go on using the earlier ones."""
    site, labels = stage.site, {node: f"{prefix}.{node[0]}_{node[-1]}".upper() for node in nodes}
    with stage.episode("labels"):
        for node, label in labels.items():
            site.command("plan", "label", node, label, promise="A6", expect=[0])
        need(site.apply(change="setting")[0] == 0, "the labels were refused")
    stage.settle()
    for node, label in labels.items():
        site.labels.setdefault(node, []).append(label)


def _overstep_roles(stage: Stage) -> None:
    site = stage.site
    for station in site.in_service():
        parcel, other = stage.warehouse.parcel(station), f"induct-{int(station[-1]) ^ 1}"
        evacuate = retire(station, other) | {"path": f"/v1/nodes/{other}/evacuate"}
        operating = [retire(station, other), evacuate, accept_loss_at(station)]
        too_high: dict[str, list[Request]] = {
            "submit": [parcel.redirect("eject-1") | {"task": None}],
            "redirect": [drain(station, "robot-0", True), drain(station, "eject-0", True), *operating],
            "maintain": operating,
        }
        for role, requests in too_high.items():
            for request in requests:
                notes: Request = {"op": "probe", "promise": "A8", "expect": [403], "token": site.tokens[role]}
                send(site, **request | notes)


def _look_at_workshop(stage: Stage, reasons: dict[str, str]) -> None:
    site, robots = stage.site, stage.site.nodes("robot")[2:]
    texts = (site.command("status", "--json", with_labels(site, one), quiet=True)[1] for one in robots)
    shown = {robot: json.loads(text)["robot"] for robot, text in zip(robots, texts, strict=True)}
    site.record.add("workshop", reasons=reasons, shown=shown)


def _visit_workshop(stage: Stage, nemesis: Nemesis) -> None:
    """Two operators drain robots at once. Then all nodes lose their power, and some their disks."""
    site, reasons = stage.site, {"robot-2": "new wheels", "robot-3": "new wheels", "robot-4": "lüfter"}

    def ask(robots: str, expect: list[int], *options: str) -> None:
        site.command("drain", *with_labels(site, robots).split(), *options, promise="A7", expect=expect)

    ask("robot-5 robot-99", [2], "--to", "workshop")
    with ThreadPoolExecutor() as operators:
        for robots in ("robot-2 robot-3", "robot-4"):
            operators.submit(ask, robots, [0], "--to", "workshop", "--reason", reasons[robots[:7]])
    ask("robot-5", [1, 2], "--to", "workshop")  # which is full
    time.sleep(3)
    began = site.now()
    with stage.episode("power cut"):
        nemesis.power_cut()
    if stage.settle():
        nemesis.lost.clear()
    time.sleep(_PARKED_S)
    _look_at_workshop(stage, reasons)
    for robot in reasons:
        site.record.add("barred", t0=began, robot=robot, why="it was drained", promise="A7")
    ask(" ".join(reasons), [0], "--undo")
    _look_at_workshop(stage, {})


@story()
def maintenance_under_faults(stage: Stage) -> None:
    """Clients name every node by a label, and use the lowest role that will do."""
    site, warehouse, _ = stage.open(6, robots=6, queue=8)
    site.tokens |= {role: site.new_token(role, role) for role in ("redirect", "maintain")}
    site.command("plan", "area", "workshop", "--cells", 8, 2, 10, 2, quiet=True)
    _label(stage, site.nodes(), "hall")
    site.roles = {"redirect": "redirect", "drain": "maintain", "submit": "submit", "cancel": "submit"}
    with stage.episode("one station is down"):
        site.kill("induct-2")
        time.sleep(8)
        note_alarms(stage, "induct-2 was dead", dead="induct-2")
    stage.settle()
    warehouse.start_load(writers=4, readers=1, extras=False)
    _label(stage, ["induct-0", "eject-0"], "new")
    nemesis = _LabellingNemesis(stage)
    _visit_workshop(stage, nemesis)
    nemesis.run()
    _overstep_roles(stage)
    site.command("plan", "label", "eject-1", site.labels["eject-0"][0], quiet=True)
    site.command("plan", "apply", "--yes", promise="A6", expect=[1], undone="relabel:")


_INVENTORY = """name,label,host,zone
induct-0,DOCK-A,10.77.9.1,north
induct-1,DOCK-B,10.77.9.2,south
induct-2,DOCK-C,10.77.9.3,west
eject-0,CH-LEEDS-01,10.77.9.4,north
eject-1,CH-YORK-01,10.77.9.4,
robot-0,AMR-01,10.77.9.11,
"""


@story()
def commissioning(stage: Stage) -> None:
    """The site's nodes run on from their bundles. Other sites are only made, from inventories."""
    site, warehouse, _ = stage.open(3, robots=2)
    secrets = {file.name: file.read_bytes().strip() for file in site.folder.glob("*.key")}
    secrets["api.token"] = site.token.encode()
    site.command("bundle", "--all", "--out", stage.work, promise="A12", expect=[0])
    for node in site.nodes():
        with tarfile.open(stage.work / f"skerry-{site.address(node)}.tar.gz") as bundle:
            files = {
                one.name.split("/")[-1]: file.read() for one in bundle if (file := bundle.extractfile(one))
            }
        found = [name for name, secret in secrets.items() if any(secret in one for one in files.values())]
        site.record.add("files", promise="A12", what="a bundle's secrets", due=[f"{node}.key"], found=found)
        for name in (f"{node}.key", "site.plan"):
            (site.home(node) / name).write_bytes(files[name])
    warehouse.start_load(writers=2, readers=1, extras=False)
    stage.power_cut()

    def init(name: str, inventory: str, promise: str, status: int, words: str = "") -> list[str]:
        (file := stage.work / f"{name}.csv").write_bytes(inventory.encode())
        options = "--inventory", file, "--out", (out := stage.work / name)
        site.command("init", stage.work / "m.map", *options, promise=promise, expect=[status], undone=words)
        tables = (out / "site.toml").read_text().split("[nodes.")[1:] if out.exists() else []
        return [table.partition("public_key")[0] for table in tables]

    clean = init("clean", _INVENTORY, "A12", 0)
    saved = init("saved", "\ufeff" + _INVENTORY.replace(",", " ;").replace("\n", "\r\n") + ";;;\r\n", "H9", 0)
    site.record.add("files", promise="H9", what="a spreadsheet's inventory", due=clean, found=saved)
    bad = init("bad", _INVENTORY.replace("CH-YORK-01", "CH-LEEDS-01"), "A12", 2, "bad.csv:6: column 2")
    site.record.add("files", promise="A12", what="a bad inventory", due=[], found=bad)
