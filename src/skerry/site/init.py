"""Writes a new site's files from a map: its keys, `site.toml`, and one file for each node.

As written they run on one machine, with bench vehicles. A real site then edits the addresses in `site.toml`
and each robot's `[vehicle]`, and gives each machine only the files that its node names.
"""

import json
import secrets
import shutil
from collections.abc import Iterator, Mapping
from pathlib import Path

import numpy as np
import tomli_w

from skerry.hub.errors import BadInput
from skerry.hub.floor import read_floor
from skerry.hub.names import CAPACITY, Kind, name_of
from skerry.site.config import address_of

_GROUP = "239.255.83.75"  # administratively scoped (RFC 2365)


def write_site(
    map_path: Path, out: Path, robots: int, inducts: int, ejects: int, host: str, ports: Iterator[int]
) -> list[str]:
    """Returns the nodes' names. Each node's file is `NAME.toml`."""
    floor = read_floor(map_path, inducts=inducts, ejects=ejects)
    if not 0 < robots <= CAPACITY[Kind.ROBOT]:
        raise BadInput(f"--robots {robots}: expected 1 to {CAPACITY[Kind.ROBOT]}")
    if out.exists() and (not out.is_dir() or any(out.iterdir())):
        raise BadInput(f"{out}: expected a new or empty folder, so that no site's keys are overwritten")

    def addresses(*links: str) -> dict[str, str]:
        chosen = {link: f"{host}:{next(ports)}" for link in links}
        for address in chosen.values():
            address_of(address)
        return chosen

    channel = f"{_GROUP}:{next(ports)}"
    nodes: dict[str, dict[str, str]] = {}
    own: dict[str, dict[str, object]] = {}
    for name in _names(Kind.INDUCT, len(floor.inducts)):
        nodes[name] = addresses("http", "dock", "wire")
        own[name] = {
            "belt_memory": f"state/{name}.belt",
            "radio_interface": host,
            "token_file": "api.token",
        }
    for name in _names(Kind.EJECT, len(floor.ejects)):
        nodes[name] = addresses("dock", "wire")
        own[name] = {}
    free = np.flatnonzero(floor.reachable)
    for number, name in enumerate(_names(Kind.ROBOT, robots)):
        nodes[name] = addresses("dock")
        start = floor.xy(int(free[(2 * number + 1) * free.size // (2 * robots)]))
        own[name] = {
            "deck_memory": f"state/{name}.deck",
            "radio_interface": host,
            "vehicle": {"kind": "bench", "start": start, "speed_m_s": 1.5},
        }
    site = {
        "key_file": "site.key",
        "handling_s": 3.0,
        "floor": {"map": "floor.map", "cell_m": 1.0, "inducts": inducts, "ejects": ejects},
        "radio": {"channel": channel, "mtu": 1200, "kbit_s": 6000},
        "induct": {"queue": 16},
        "nodes": nodes,
    }
    token = secrets.token_urlsafe(32)
    urls = {name: f"http://{links['http']}" for name, links in nodes.items() if "http" in links}
    try:
        out.mkdir(parents=True, exist_ok=True)
        shutil.copyfile(map_path, out / "floor.map")
        _write_secret(out / "site.key", secrets.token_hex(32))
        _write_secret(out / "api.token", token)
        _write_secret(out / "endpoints.json", json.dumps({"inducts": urls, "token": token}, indent=2))
        _write_toml(out / "site.toml", site)
        for name, keys in own.items():
            common = {"name": name, "site": "site.toml", "disk": f"state/{name}.db"}
            _write_toml(out / f"{name}.toml", common | keys)
    except OSError as error:
        raise BadInput(f"{out}: can't write the site: {error}") from None
    return list(nodes)


def _names(kind: Kind, count: int) -> Iterator[str]:
    return map(name_of, range(kind, kind + count))


def _write_toml(path: Path, document: Mapping[str, object]) -> None:
    path.write_text(tomli_w.dumps(document), encoding="utf-8")


def _write_secret(path: Path, text: str) -> None:
    path.touch(mode=0o600)
    path.write_text(text + "\n", encoding="ascii")
