import itertools
import stat
import tomllib

import pytest
import tomli_w

from skerry.hub.errors import BadInput
from skerry.site import launch
from skerry.site.init import write_site
from tests.site.bench import MAP, own_address, skerry


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(launch, "log_as", lambda *_: None)
    monkeypatch.setattr(launch, "run_robot", lambda *_, **__: None)
    host, port = own_address()
    write_site(MAP, tmp_path, 1, 0, 0, host, itertools.count(port))
    return tmp_path


@pytest.mark.parametrize(
    ("file", "key", "value", "complaint"),
    [
        ("robot-0", "colour", "red", "robot-0.toml: contains unknown field `colour`"),
        ("robot-0", "disk", None, "robot-0.toml: missing required field `disk`"),
        ("robot-0", "disk", 7, "robot-0.toml: disk: expected a path"),
        ("robot-0", "disk", "site.key/db", "can't open the node's disk"),
        ("robot-0", "name", "robot-9", "robot-0.toml: name: expected one of the robots"),
        ("robot-0", "name", "eject-0", "robot-0.toml: name: expected one of the robots"),
        ("robot-0", "site", "gone.toml", "gone.toml: can't read it"),
        ("robot-0", "site", "floor.map", "floor.map: not TOML"),
        ("robot-0", "vehicle.speed_m_s", 0, "vehicle.speed_m_s: expected `float` > 0"),
        ("robot-0", "vehicle.start", [3, 2], "vehicle: start = [3, 2]: expected a floor cell"),
        ("robot-0", "vehicle.kind", "horse", "vehicle.kind: invalid value 'horse'"),
        ("site", "key_file", "api.token", "api.token: expected a key of 64 hexadecimal digits"),
        ("site", "strategy", "luck", "site.toml: strategy:"),
        ("site", "induct.queue", 1.5, "site.toml: induct.queue: expected `int`"),
        ("site", "induct.queue", 0, "site.toml: induct.queue: expected `float` > 0"),
        ("site", "eject.patience", 5, "site.toml: eject: contains unknown field `patience`"),
        ("site", "radio.channel", "nowhere", "site.toml: radio.channel: 'nowhere': expected HOST:PORT"),
        ("site", "nodes.eject-1", None, "eject-1 is on the map, but has no addresses"),
        ("site", "nodes.eject-1.wire", None, "nodes.eject-1: missing required field `wire`"),
        ("site", "nodes.eject-1.dock", None, "nodes.eject-1: missing required field `dock`"),
        ("site", "nodes.eject-5", {"dock": "a:1"}, "has no such station"),
    ],
)
def test_a_wrong_config_is_named(folder, file, key, value, complaint):
    path = folder / f"{file}.toml"
    table = document = tomllib.loads(path.read_text())
    *tables, last = key.split(".")
    for name in tables:
        table = table.setdefault(name, {})
    if value is None:
        del table[last]
    else:
        table[last] = value
    path.write_text(tomli_w.dumps(document))
    with pytest.raises(BadInput) as raised:
        launch.launch_robot(folder / "robot-0.toml")
    assert complaint in str(raised.value)


def test_the_command_says_so_without_a_traceback(folder):
    done = skerry("eject", folder / "robot-0.toml")
    assert done.returncode == 2
    assert done.stderr.startswith(f"skerry: {folder / 'robot-0.toml'}: ") and done.stderr.count("\n") == 1


def test_secrets_are_private_and_never_overwritten(folder):
    for name in ("site.key", "api.token", "endpoints.json"):
        assert stat.S_IMODE((folder / name).stat().st_mode) == 0o600
    with pytest.raises(BadInput, match="overwritten"):
        write_site(MAP, folder, 1, 0, 0, "127.0.0.1", itertools.count(7400))
