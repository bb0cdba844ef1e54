"""A hall with a LIF layout, and with belts and chutes whose controller fails beside the nodes."""

import json
import random
import time
from collections.abc import Callable
from pathlib import Path

from audit.site.controller import Controller
from audit.site.stories.random_faults import Nemesis
from audit.site.stories.stage import Stage, inducts, note_alarms, story

_STATIONS = [*inducts(*range(6)), "eject-0", "eject-1", "eject-2"]


def _write_ring(path: Path) -> Path:
    """A one-way ring through all stations, saved with a byte order mark and CRLF."""
    vehicle, nodes, edges = {"vehicleTypeId": "cart"}, [], []
    for number, name in enumerate(_STATIONS):
        action = {"actionType": "pick" if number < 6 else "drop", "blockingType": "HARD"}
        x, y = (1.3 * number, 0) if number < 6 else (3.1 * (8 - number), 2)
        own = [vehicle | {"actions": [action | {"requirementType": "CONDITIONAL"}]}]
        place = {"mapId": "hall", "nodePosition": {"x": x, "y": y}}
        nodes.append({"nodeId": f"at {name}", "vehicleTypeNodeProperties": own, **place})
        ends = {"startNodeId": f"at {_STATIONS[number - 1]}", "endNodeId": f"at {name}"}
        turns = [vehicle | {"rotationAllowed": True}]
        edges.append({"edgeId": f"to {name}", "vehicleTypeEdgeProperties": turns, **ends})
    stations = [{"stationId": name.upper(), "interactionNodeIds": [f"at {name}"]} for name in _STATIONS]
    layout = {"layoutId": "hall", "layoutVersion": "1", "nodes": nodes, "edges": edges, "stations": stations}
    path.write_text(json.dumps({"layouts": [layout]}, indent=1), "utf-8-sig", newline="\r\n")
    return path


class _HardwareNemesis(Nemesis):
    def __init__(self, stage: Stage, controller: Controller) -> None:
        super().__init__(stage)
        self.controller = controller

    def faults(self) -> list[Callable[[], None]]:
        return [self.crash, self.crash_others, self.power_cut, self.pause, self.split, self.controller_is_off]

    def changes(self) -> list[Callable[[random.Random], None] | None]:
        return [self.setting, None, None]

    def controller_is_off(self) -> None:
        for seconds in (0.3, 5, 1):
            self.controller.switch(False)
            time.sleep(seconds)
            self.controller.switch(True)
            time.sleep(self.dice.uniform(1, 4))


@story("H2", "H8")
def controller_under_faults(stage: Stage) -> None:
    controller, layout = Controller(stage.record, _STATIONS), _write_ring(stage.work / "ring.lif")
    site, warehouse, _ = stage.open(6, robots=6, queue=8, layout=layout, drivers=controller.tables())
    site.on_move = controller.move
    with stage.episode("drivers are checked"):
        for node in ("induct-5", "eject-2"):
            site.kill(node)
            site.command("driver", "check", site.home(node) / f"{node}.toml", promise="H1", expect=[0])
            site.start(node)
    stage.settle()
    warehouse.start_load(writers=5, readers=1, extras=False)
    nemesis = _HardwareNemesis(stage, controller)
    time.sleep(15)
    with stage.episode("the controller fails"):
        controller.is_hanging = True
        time.sleep(6)
        note_alarms(stage, "the controller hung", faulty=_STATIONS)
        controller.is_hanging = False
        time.sleep(4)
        nemesis.controller_is_off()
    stage.settle()
    nemesis.run()
