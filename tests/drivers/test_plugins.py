"""Drivers from other packages, chosen by name in a real site's files."""

import tempfile
import threading
from pathlib import Path

import pytest

from skerry.cli.driver import _run
from tests.drivers.hall import EXAMPLE, install_plugins
from tests.runtime.bench import bench, eventually, skerry


@pytest.fixture
def site(tmp_path, monkeypatch):
    install_plugins(tmp_path, monkeypatch)
    with bench(tmp_path, inducts=1) as site, tempfile.TemporaryDirectory() as short:
        site.sockets = Path(short)  # the path of a Unix socket has at most 107 bytes
        yield site


def write(path, text):
    path.with_suffix(".new").write_text(text)
    path.with_suffix(".new").replace(path)


def test_a_site_delivers_on_its_own_chute_dock_radio_and_vehicle(site):
    assert sum(len(file.read_text().splitlines()) for file in EXAMPLE.glob("*.*")) < 60
    tables = {
        "chute": {"kind": "light-barrier", "count": "count", "covered": "covered"},
        "dock": {"kind": "dock", "folder": str(site.sockets / "dock")},
        "radio": {"kind": "radio", "folder": str(site.sockets / "radio")},
        "vehicle": {"kind": "cart"},
    }
    ports = {"eject-0": "chute dock", "induct-0": "dock radio", "robot-0": "dock radio vehicle"}
    write(site.folder / "count", "41\n")
    write(site.folder / "covered", "0\n")
    for name in site.names:
        with site.editing(name) as node:
            node |= {port: tables[port] for port in ports[name].split()}
            node |= {"trust_lifts": True} if name == "robot-0" else {}
        checked = skerry("driver", "check", site.folder / f"{name}.toml", *["--move"] * (name == "robot-0"))
        assert checked.stdout.count("Passed.") == len(ports[name].split()), checked.stdout + checked.stderr
    site.start(*site.names)
    site.submit("P")
    eventually(lambda: '"station": "eject-0"' in site.log("robot-0"))
    assert site.await_state("P", "picked_up", "delivered")["state"] == "picked_up"
    write(site.folder / "count", "42\n")
    site.await_state("P", "delivered")
    assert "running already" in skerry("driver", "check", site.folder / "eject-0.toml").stderr

    (site.folder / "covered").unlink()
    named = "eject-0 has a fault: its chute's driver fails: [Errno 2]"
    eventually(lambda: named in skerry("status", "--site", site.folder).stdout)


@pytest.mark.parametrize(
    ("name", "port", "table", "status", "message"),
    [
        ("eject-0", "chute", {"kind": "modbsu"}, 2, "chute.kind: 'modbsu' is not a chute driver: expected"),
        ("eject-0", "chute", {}, 2, "chute.kind: expected the name of a driver"),
        ("eject-0", "chute", {"kind": "cart"}, 2, "own_drivers:Cart: expected a "),
        ("eject-0", "chute", {"kind": "eager", "pin": 4}, 2, "chute: contains unknown field `pin`"),
        ("eject-0", "chute", {"kind": "eager"}, 1, "FAILED: `has_passed` is true"),
        ("eject-0", "chute", {"kind": "untyped"}, 1, "FAILED: is_full gave '0'"),
        ("eject-0", "chute", {"kind": "unstartable"}, 1, "failed to start: KeyError('port')"),
        ("eject-0", "dock", {"kind": "eager"}, 1, "lacks send, fileno, drain"),
        ("induct-0", "belt", {"kind": "broken"}, 1, "by zero"),
        ("induct-0", "radio", {"kind": "echo", "folder": ""}, 1, "FAILED: it hears itself"),
    ],
)
def test_the_check_names_what_is_wrong_with_a_driver(site, name, port, table, status, message):
    with site.editing(name) as node:
        node[port] = {key: value or str(site.sockets) for key, value in table.items()}
    done = skerry("driver", "check", site.folder / f"{name}.toml")
    assert (done.returncode, message in done.stdout + done.stderr) == (status, True), done


def test_the_check_outlives_a_driver_that_hangs():
    released = threading.Event()
    assert "has not returned" in _run(iter(released.wait, True), 0.1)
    released.set()
