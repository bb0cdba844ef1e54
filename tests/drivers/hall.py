"""Gives a site of real processes its drivers: plug-ins from other packages, or the controller in plc.py."""

import json
import socket
import sys
import tomllib
from pathlib import Path

from tests.runtime import bench

HERE = Path(__file__).parent
EXAMPLE = bench.ROOT / "examples" / "light_barrier"
OWN = {
    "belts": ["BROKEN", "PRESENTING"],
    "chutes": ["EAGER", "UNTYPED", "UNSTARTABLE", "Cart"],
    "docks": ["DOCK", "EAGER"],
    "radios": ["RADIO", "ECHO"],
    "vehicles": ["CART"],
}


def install_plugins(folder, monkeypatch):
    """Writes what pip would."""
    groups = tomllib.loads((EXAMPLE / "pyproject.toml").read_text())["project"]["entry-points"]
    for port, names in OWN.items():
        groups.setdefault(f"skerry.{port}", {}).update({one.lower(): f"own_drivers:{one}" for one in names})
    (info := folder / "plugin-1.0.dist-info").mkdir()
    (info / "METADATA").write_text("Name: plugin\nVersion: 1.0\n")
    with (info / "entry_points.txt").open("w") as file:
        for group, targets in groups.items():
            print(f"[{group}]", *(f"{name} = {to}" for name, to in targets.items()), sep="\n", file=file)
    monkeypatch.setitem(bench.ENV, "PYTHONPATH", f"{bench.ROOT / 'src'}:{EXAMPLE}:{HERE}:{folder}")


class Controller:
    def __init__(self, site, stations, vehicles, **belt):
        """`stations` gives each one's x and y, as the `vehicles` print them in their logs."""
        self.site, self.address = site, bench.own_address()
        hall = {"address": self.address, "stations": stations, "vehicles": vehicles}
        (site.folder / "hall.json").write_text(json.dumps(hall))
        for unit, name in enumerate(stations, 1):
            table = {"kind": "modbus", "controller": "{}:{}".format(*self.address)}
            table |= {"unit": unit, "first_register": 1000}
            with site.editing(name) as node:
                node |= {"belt": table | belt} if name.startswith("induct") else {"chute": table}

    def start(self):
        def listens():
            with socket.socket() as probe:
                return probe.connect_ex(self.address) == 0

        self.site.spawn("plc", [sys.executable, str(HERE / "plc.py"), str(self.site.folder)])
        bench.eventually(lambda: self.site.check_alive() or listens())

    def places(self):
        """Where each parcel truly is, by its barcode."""
        places = json.loads((self.site.folder / "plc.json").read_text())["place"]
        return {task.rpartition("#")[0]: place for task, place in places.items()}
