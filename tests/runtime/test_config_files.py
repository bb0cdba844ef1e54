import itertools
import stat
import tomllib

import pytest
import tomlkit

from skerry.admin.locations import Location
from skerry.admin.new_site import write_site
from skerry.cli.plan import plan
from skerry.model.errors import BadInput
from skerry.runtime import launch
from tests.runtime.bench import MAP, own_address, skerry


@pytest.fixture
def folder(tmp_path, monkeypatch):
    monkeypatch.setattr(launch, "log_as", lambda *_: None)
    monkeypatch.setattr(launch, "run_robot", lambda *_, **__: pytest.fail("it started"))
    monkeypatch.setattr("skerry.site_plan.rollout.SURVEY_S", 0.0)
    host, port = own_address()
    write_site(MAP, tmp_path, 1, 0, 0, [Location(host)], itertools.count(port))
    return tmp_path


@pytest.mark.parametrize(
    ("file", "key", "value", "complaint"),
    [
        ("robot-0", "colour", "red", "robot-0.toml: contains unknown field `colour`"),
        ("robot-0", "disk", None, "robot-0.toml: missing required field `disk`"),
        ("robot-0", "disk", 7, "robot-0.toml: disk: expected a path"),
        ("robot-0", "disk", "plan.key/db", "can't open the node's disk"),
        ("robot-0", "name", "robot-9", "plan version 1 has no robot-9. Add it with"),
        ("robot-0", "name", "eject-0", "robot-0.toml: name: expected one of the robots"),
        ("robot-0", "plan", "gone.toml", "gone.toml: can't read it"),
        ("robot-0", "plan", "floor.map", "floor.map: not a site plan"),
        ("robot-0", "site_id", "0" * 24, "site.plan: is a plan of site"),
        ("robot-0", "vehicle.speed_m_s", 0, "vehicle.speed_m_s: expected `float` > 0"),
        ("robot-0", "vehicle.start", [3, 2], "vehicle: start = [3, 2]: expected a floor cell"),
        ("robot-0", "vehicle.kind", "horse", "vehicle.kind: 'horse' is not a vehicle driver"),
        ("robot-0", "key_file", "api.token", "api.token: expected a key of 64 hexadecimal digits"),
        (
            "robot-0",
            "key_file",
            "eject-0.key",
            "eject-0.key: holds no key that fits the public_key of robot-0",
        ),
        ("site", "nodes.robot-0.public_key", None, "nodes.robot-0: public_key: expected the 64 hexadecimal"),
        ("site", "nodes.robot-0.public_key", "0" * 64, "that `skerry keys new robot-0` writes"),
        ("site", "tokens.operator.role", "king", "site.toml: tokens.operator.role: invalid enum value"),
        ("site", "tokens.operator.sha256", "a token", "site.toml: tokens.operator.sha256: expected"),
        ("site", "strategy", "luck", "site.toml: strategy:"),
        ("site", "induct.queue", 1.5, "site.toml: induct.queue: expected `int`"),
        ("site", "induct.queue", 0, "site.toml: induct.queue: expected `float` > 0"),
        ("site", "eject.patience", 5, "site.toml: eject: contains unknown field `patience`"),
        ("site", "radio.channel", "nowhere", "site.toml: radio.channel: 'nowhere': expected HOST:PORT"),
        ("site", "nodes.eject-1", None, "and no station is `at` it. Name it with `skerry plan add eject"),
        ("site", "nodes.eject-1.wire", None, "nodes.eject-1: missing required field `wire`"),
        ("site", "nodes.eject-1.dock", None, "nodes.eject-1: missing required field `dock`"),
        ("site", "nodes.eject-5", {"dock": "a:1", "wire": "a:2", "at": [1, 1]}, "the map has no S at [1, 1]"),
        ("site", "nodes.eject-1.at", [99, 0], "nodes.eject-1: [99, 0]: expected x from 0 to"),
        ("site", "nodes.robot-0.closed", True, "nodes.robot-0: `closed` is not for robots"),
        ("site", "nodes.robot-1", {"dock": "nowhere"}, "nodes.robot-1: 'nowhere': expected HOST:PORT"),
        ("site", "nodes.lorry-1", {"dock": "a:1"}, "nodes.lorry-1: 'lorry-1' is not a node's name"),
        ("site", "floor.closed", [[0, 0, 0, 99]], "floor.closed: [0, 99]: expected x from 0 to"),
        ("site", "floor.closed", [[5, 0, 5, 4]], "can't be reached from induct-0. Leave a way open"),
        ("site", "floor.cell_m", 2.0, "site.toml: floor: the map was"),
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
    path.write_text(tomlkit.dumps(document))
    before = (folder / "site.plan").read_bytes()
    with pytest.raises(BadInput) as raised:
        if file == "site":
            plan(["apply", "--yes", "--site", str(folder)], standalone_mode=False)
        else:
            launch.launch_robot(folder / "robot-0.toml")
    assert complaint in str(raised.value)
    assert (folder / "site.plan").read_bytes() == before


def test_the_command_says_so_without_a_traceback(folder):
    done = skerry("eject", folder / "robot-0.toml")
    assert done.returncode == 2
    assert done.stderr.startswith(f"skerry: {folder / 'robot-0.toml'}: ") and done.stderr.count("\n") == 1


def test_secrets_are_private_and_never_overwritten(folder):
    for name in ("plan.key", "robot-0.key", "api.token", "endpoints.json"):
        assert stat.S_IMODE((folder / name).stat().st_mode) == 0o600
    with pytest.raises(BadInput, match="overwritten"):
        write_site(MAP, folder, 1, 0, 0, [Location("127.0.0.1")], itertools.count(7400))
