"""`skerry init --inventory` and `skerry bundle`. No node runs."""

import json
import os
import re
import shutil
import stat
import subprocess
import tarfile
import tomllib

import pytest

from skerry.admin.examples import EXAMPLES
from skerry.admin.site_edits import write_draft
from skerry.admin.site_folder import SiteFolder
from skerry.model.errors import BadInput
from skerry.model.node_names import id_of, name_of, prefix_of
from skerry.model.real_hardware import Real
from skerry.runtime.config_files import NODE_FILES, read_file
from skerry.runtime.drivers.declared import why_unfit
from skerry.runtime.drivers.plugins import Port, drivers_of, load_driver
from tests.admin.test_mirrors_and_zones import run, sign
from tests.runtime.bench import ROOT

CLEAN = (EXAMPLES / "bench.csv").read_text()
SHORT = (
    "kind,host,{}\ninduct,127.0.0.1\ninduct,127.0.0.2\ninduct,127.0.0.3\neject,127.0.0.4\neject,127.0.0.5\n"
)
VDA = "vehicle.kind,vehicle.broker,vehicle.manufacturer,vehicle.serial_number,vehicle.map_id"
VEHICLE = "robot,127.0.0.9,vda5050,plc.invalid:1883,a,1,hall\n"
PLC = (
    "kind,host,belt.kind,belt.controller,belt.unit,vehicle.kind\n"
    "induct,127.0.0.1,modbus,127.0.0.99:502,1\ninduct,127.0.0.2,Modbus,127.0.0.99:502,2\ninduct,127.0.0.3,none\n"
    "eject,127.0.0.4\neject,127.0.0.5\nrobot,127.0.0.9,,,,bench\n"
)


@pytest.fixture
def init(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("SKERRY_SITE", "site")

    def init(text, *more, floor="bench.map"):
        (tmp_path / "nodes.csv").write_bytes(text.encode())
        return run("init", floor, "--inventory", "nodes.csv", *more)

    return init


@pytest.fixture
def folder(tmp_path):
    return SiteFolder(tmp_path / "site")


def own_file(folder, name):
    return tomllib.loads((folder.path / f"{name}.toml").read_text())


def unpacked(path):
    with tarfile.open(path) as tar:
        return {entry.name.partition("/")[2]: tar.extractfile(entry).read() for entry in tar}


@pytest.mark.parametrize(
    "text",
    [
        CLEAN,
        "\ufeff" + CLEAN.replace(",", " ; ").replace("\n", "\r\n\r\n") + ";;;;\r\n",
        CLEAN.replace("name,label,host", "Node,Label,IP address").replace("robot", "Robot"),
        CLEAN.replace("\n", ",Asset no.\n"),
    ],
)
def test_an_inventory_as_people_save_it_gives_hosts_zones_capabilities_and_labels(init, folder, text):
    said = init(text)
    plan = folder.plan().plan
    chute, robot = plan.nodes[id_of("eject-0")], plan.nodes[id_of("robot-1")]
    assert (chute.label, chute.zone, chute.wire.split(":")[0]) == ("CH-LEEDS-01", "north", "127.0.0.4")
    assert (robot.label, robot.capabilities) == ("AMR-02", ("oversize",))
    assert plan.zones()[id_of("mirror-1")] == "south"
    assert own_file(folder, "robot-1")["radio_interface"] == "127.0.0.12"
    assert "gives up" not in said and ("is ignored" in said) == ("Asset" in text)


@pytest.mark.parametrize(
    ("text", "said"),
    [
        ("", ":1: expected a header"),
        ("name,host\n", ": has no robot"),
        (CLEAN.replace("label", "lable"), ":1: column 2 (lable): expected 'label'"),
        (CLEAN.replace("zone", "IP"), ":1: column 4 (IP): column 3 (host) means the same"),
        (CLEAN.replace("0.0.2,", "0.0.256,"), ":3: column 3 (host): '127.0.0.256'"),
        (CLEAN.replace("0.0.2,", "0.0.2:80,"), ":3: column 3 (host): '127.0.0.2:80'"),
        (CLEAN.replace("127.0.0.2,", ","), ":3: column 3 (host): ''"),
        (CLEAN.replace("DOCK-B", "dock-a"), ":3: column 2 (label): dock-a is on line 2 too"),
        (CLEAN.replace("DOCK-B", "DOCK B"), ":3: column 2 (label): 'DOCK B'"),
        (CLEAN.replace("DOCK-B", "Induct-2"), ":3: column 2 (label): 'Induct-2'"),
        (CLEAN.replace("induct-1", "induct-0"), ":3: column 1 (name): induct-0 is on line 2 too"),
        (CLEAN.replace("induct-1", "DOCK-B"), ":3: column 1 (name): 'DOCK-B'"),
        (CLEAN.replace("mirror-2", "mirror-3"), ":9: column 1 (name): stations are numbered in turn"),
        (CLEAN + "eject-2,,127.0.0.9\n", ":12: column 1 (name): the map has only 2 eject"),
        (CLEAN.replace("2,south", "2,"), ":3: column 4 (zone): others have one"),
        (CLEAN.replace("2,south", "2,North"), ":3: column 4 (zone): 'North': expected north"),
        (CLEAN.replace("2,south", "1,south"), ":3: column 4 (zone): 'south': line 2 puts"),
        (CLEAN.replace("2,south,", "2,south,cold"), ":3: column 5 (capabilities): is not for inducts"),
        (CLEAN.replace("oversize", "2m!"), ":11: column 5 (capabilities): '2m!'"),
        (CLEAN.replace("oversize", "a b c d e f g h i"), ":11: column 5 (capabilities): "),
        (CLEAN.replace("oversize", "oversize,cold"), ":11: column 6: 'cold' is under no heading"),
        (SHORT.format("x,y") + "robto,127.0.0.9\n", ":7: column 1 (kind): 'robto'"),
        (SHORT.format("x,y") + "robot,127.0.0.9,1,5\n", ":7: column 4 (y): '5'"),
        (SHORT.format("x,y") + "robot,127.0.0.9,3,2\n", ":7: column 3 (x): the stations can't be reached"),
        (SHORT.format("x,y") + "eject,127.0.0.9,1,1\nrobot,localhost", ":7: column 3 (x): the map has no"),
        (SHORT.format("x,y") + "eject,127.0.0.9,0,4\nrobot,localhost", ":7: column 3 (x): the station at"),
        (SHORT.format("x").replace("eject", "robot", 1), ":6: column 1 (kind): the map has 2 eject"),
        (SHORT.format("belt.kind") + "robot,localhost,modbus", ":7: column 3 (belt.kind): is not for robots"),
        (SHORT.format("vehicel.kind"), ":1: column 3 (vehicel.kind): expected 'vehicle'"),
        (SHORT.format("vehicle.speed_m_s") + "robot,localhost,-1", ":7: column 3 (vehicle.speed_m_s): '-1'"),
        (SHORT.format(VDA) + "robot,localhost,vda", ":7: column 3 (vehicle.kind): 'vda' is not"),
        (SHORT.format(VDA) + "robot,localhost,,localhost:1", ":7: column 4 (vehicle.broker): expected a"),
        (SHORT.format(VDA) + "robot,localhost,vda5050,localhost:1,a", ":7: column 6 (vehicle.serial_number)"),
        (SHORT.format(VDA) + VEHICLE.replace(":1883", ""), ":7: column 4 (vehicle.broker): 'plc.invalid'"),
        (SHORT.format(VDA) + VEHICLE.replace("hall", ""), ":7: column 7 (vehicle.map_id): "),
        (SHORT.format(VDA) + VEHICLE + VEHICLE.replace(".9", ".8"), ":8: column 6 (vehicle.serial_number): "),
        (SHORT.format("vehicle.start") + 'robot,localhost,"[3, 2]"', ":7: column 3 (vehicle.start): "),
        (SHORT.format(VDA) + "robot,localhost\n" + VEHICLE, ":7: column 3 (vehicle.kind): line 8 has a real"),
        (
            SHORT.format(VDA) + VEHICLE + "robot,localhost,bench",
            ":8: column 3 (vehicle.kind): line 7 has a real",
        ),
        (PLC.replace(",none", ""), ":4: column 3 (belt.kind): line 2 has a belt's driver"),
        (PLC.replace("none", "none,localhost:502"), ":4: column 4 (belt.controller): expected nothing"),
        (PLC.replace(",bench", ""), ":7: column 6 (vehicle.kind): line 2 has real hardware"),
        (PLC.replace("bench", "none"), ":7: column 6 (vehicle.kind): 'none' is not a vehicle driver"),
        (PLC.replace(":502,2", ",2"), ":3: column 4 (belt.controller): '127.0.0.99': expected HOST:PORT"),
        (PLC.replace(":502,2", ":502,256"), ":3: column 5 (belt.unit): '256': expected"),
        (
            PLC.replace(":502,2", ":502").replace("127.0.0.99", "plc.invalid"),
            ":3: column 4 (belt.controller): this machine is on line 2 too",
        ),
        (
            SHORT.format("heading").replace(".1\n", ".1,NaN\n") + "robot,localhost",
            ":2: column 3 (heading): 'NaN'",
        ),
        (
            SHORT.format("vehicle.speed_m_s") + 'robot,localhost,"1,500"',
            ":7: column 3 (vehicle.speed_m_s): '1,500'",
        ),
        (SHORT.format("trust_lifts") + "robot,localhost,perhaps", ":7: column 3 (trust_lifts): 'perhaps'"),
        (SHORT.format("Vehicle kind"), ":1: column 3 (Vehicle kind): expected 'vehicle.kind'"),
        (CLEAN.replace("127.0.0.2", "192.0.2.2"), ":3: column 3 (host): 192.0.2.2 and line 2's 127.0.0.1"),
        (CLEAN.replace("DOCK-B", '"DOCK-B'), ":11: unexpected end of data: check the quotes from line 3"),
        pytest.param(
            SHORT.format("vehicle.speed_m_s") + "robot,localhost," + "[" * 5000, ":7: col", id="deep"
        ),
        pytest.param("kind,host\n" + "robot,a\n" * 99_000, ":65538: a site has", id="long"),
    ],
)
def test_a_bad_row_is_refused_with_its_line_and_column_and_nothing_is_written(init, folder, text, said):
    assert f"nodes.csv{said}" in init(text)
    assert not folder.path.exists()


def test_a_site_that_fails_while_it_is_written_leaves_nothing(init, tmp_path, monkeypatch):
    def fail(*_):
        raise BadInput("no room")

    monkeypatch.setattr(SiteFolder, "write_node_file", fail)
    assert "no room" in init(CLEAN, "--out", "new/site")
    assert [path.name for path in tmp_path.iterdir()] == ["nodes.csv"]


def test_a_site_has_a_plan_only_once_it_is_whole_so_that_a_killed_init_leaves_none_to_start(
    init, monkeypatch
):
    def save(folder, _signed):
        raise BadInput(f"{len(list(folder.path.glob('*-*.toml')))} nodes have their files")

    monkeypatch.setattr(SiteFolder, "save", save)
    assert "10 nodes have" in init(CLEAN)


def test_clients_are_sent_to_https_for_each_station_that_has_a_certificate(init, folder):
    init(
        SHORT.format("tls.certificate,tls.private_key").replace(".2\n", ".2,c.pem,k.pem\n")
        + "robot,localhost",
        "--accept=plain-http",
    )
    urls = json.loads(folder.endpoints_file.read_text())["inducts"].values()
    assert [url.partition("://")[0] for url in urls] == ["http", "https", "http"]


@pytest.mark.parametrize(
    ("text", "real", "said"),
    [
        (CLEAN, Real.NOTHING, "This site is a trial"),
        (PLC, Real.STATIONS, "The vehicles are stand-ins"),
        (SHORT.format(VDA) + VEHICLE, Real.VEHICLES, "The vehicles are real"),
    ],
)
def test_the_first_plan_declares_the_hardware_that_is_real(init, folder, text, real, said):
    assert said in init(text)
    plan = folder.plan().plan
    assert (plan.version, plan.settings.equipment.declared) == (1, real)
    assert "belt" not in own_file(folder, "induct-2")


def test_the_manual_s_inventory_makes_a_site(init):
    (text,) = re.findall("```csv\n(.*?)```", (ROOT / "docs" / "install.md").read_text(), re.DOTALL)
    assert "The vehicles are real" in init(text, "--accept=plain-http")


def test_no_bundle_is_made_while_the_plan_takes_a_real_site_for_a_trial(init, folder, tmp_path):
    init(CLEAN)
    with (folder.path / "induct-0.toml").open("a") as file:
        file.write('[belt]\nkind = "modbus"\ncontroller = "localhost:502"\n')
    assert "run `skerry plan apply`" in run("bundle", "AMR-01")
    assert not list(tmp_path.glob("*.gz"))


def test_a_host_s_name_in_other_letters_is_not_taken_for_another_computer(init, folder):
    init(CLEAN.replace("127.0.0.", "PC"), "--accept=plain-http")
    run("plan", "add", "mirror", "--host", "PC1", "--zone", "north")
    assert sign(folder).hosts()[id_of("mirror-3")] == "pc1"


def test_an_option_that_the_inventory_would_overrule_is_refused(init):
    assert "--robots: the inventory says" in init(CLEAN, "--robots", 3)


def test_stations_stand_where_their_rows_say_and_chutes_computers_get_the_mirrors(init, folder):
    said = init(
        "kind,host,x,y\ninduct,127.0.0.1,8,0\nchute,127.0.0.2,8,4\nchute,127.0.0.3,0,4\nrobot,localhost,1,1"
    )
    assert "no row for 2 of the map's 3 induct stations" in said
    plan = folder.plan().plan
    assert [plan.nodes[id_of(name)].cell for name in ("induct-0", "eject-0", "eject-1")] == [8, 44, 36]
    assert list(plan.hosts().values()) == ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
    assert own_file(folder, "robot-0")["vehicle"]["start"] == [1, 1]
    assert not folder.unapplied_edit(folder.plan())


def test_on_a_lif_layout_a_station_is_at_a_node(init, folder):
    run("init", "racetrack.lif", "--out", "whole")
    nodes = tomllib.loads((folder.path.parent / "whole" / "site.toml").read_text())["nodes"]
    rows = f"induct,127.0.0.1,{nodes['induct-1']['at']},90\neject,127.0.0.2,{nodes['eject-1']['at']}\n"
    assert "Wrote 4" in init(f"kind,host,at,heading\n{rows}robot,127.0.0.3\n", floor="racetrack.lif")
    written = tomllib.loads(folder.draft_file.read_text())["nodes"]["induct-0"]
    assert (written["at"], written["heading_deg"]) == (nodes["induct-1"]["at"], 90)


def test_a_driver_s_settings_get_their_types_and_its_files_go_into_the_bundle(init, folder):
    columns = f"{VDA},vehicle.load_sensor,vehicle.origin_m,vehicle.password_file,vehicle.ca_file,trust_lifts"
    init(
        SHORT.format(columns)
        + 'robot,127.0.0.9,vda5050,localhost:1883,acme,12,m,TRUE,"[1, 2.5]",mqtt/pw,../ca,true'
    )
    vehicle = own_file(folder, "robot-0")["vehicle"]
    assert (vehicle["serial_number"], vehicle["load_sensor"], vehicle["origin_m"]) == ("12", True, [1, 2.5])
    assert own_file(folder, "robot-0")["trust_lifts"] is True
    (folder.path / "mqtt").mkdir()
    (folder.path / "mqtt" / "pw").write_text("secret")
    assert "robot-0 needs site/../ca" in run("bundle", "robot-0")
    assert unpacked("skerry-127.0.0.9.tar.gz")["site/mqtt/pw"] == b"secret"


def test_settings_may_be_headed_and_spelled_as_a_spreadsheet_does(init, folder):
    text = PLC.replace("belt.unit", "Belt.First Register").replace(":502,2", ":502,200.0")
    init(text.replace("vehicle.kind", "vehicle.kind,vehicle.speed_m_s").replace("bench", 'bench,"1,25"'))
    assert own_file(folder, "induct-1")["belt"]["first_register"] == 200
    assert own_file(folder, "robot-0")["vehicle"]["speed_m_s"] == 1.25


def test_a_bundle_has_its_own_nodes_and_no_other_secret(init, folder, tmp_path):
    init(CLEAN)
    (folder.path / "state").mkdir()
    (folder.path / "state" / "eject-0.db").write_text("a disk")
    assert "for mirror-0, CH-LEEDS-01 (eject-0)" in (said := run("bundle", "ch-leeds-01"))
    assert "eject-0 has run here" in said and "mirror-0 has" not in said
    files = unpacked(path := tmp_path / "skerry-127.0.0.4.tar.gz")
    own = {f"site/{name}.{suffix}" for name in ("eject-0", "mirror-0") for suffix in ("toml", "key")}
    assert files.keys() == own | {"site/site.plan", "install.sh", "skerry@.service", "skerry.target"}
    assert stat.S_IMODE(path.stat().st_mode) == 0o600
    for secret in (*folder.path.glob("*.key"), folder.token_file):
        assert (secret.read_bytes().strip() in b"".join(files.values())) == (f"site/{secret.name}" in own)


@pytest.mark.parametrize("secret", ["plan.key", "api.token", "endpoints.json", "robot-0.key"])
def test_a_node_s_file_can_t_draw_another_s_secret_into_a_bundle(init, folder, tmp_path, secret):
    init(CLEAN)
    with (folder.path / "induct-0.toml").open("a") as file:
        file.write(f'[tls]\ncertificate = "cert.pem"\nprivate_key = "{secret}"\n')
    assert "which no bundle of it may have" in run("bundle", "127.0.0.1")
    assert not list(tmp_path.glob("*.gz"))


def test_no_bundle_is_made_for_an_unknown_host_or_with_a_wrong_key(init, folder, tmp_path):
    init(CLEAN)
    assert "expected a host of plan version 1" in run("bundle", "127.0.0.1", "127.0.0.99")
    shutil.copy(folder.path / "robot-1.key", folder.path / "robot-0.key")
    assert "lacks the key that the plan has" in run("bundle", "AMR-01")
    assert not list(tmp_path.glob("*.gz"))


def test_a_bundle_s_script_installs_its_files_and_keeps_the_disks(init, tmp_path):
    init(CLEAN)
    assert run("bundle", "--all").count("Wrote") == 8
    subprocess.run(["tar", "xf", "skerry-127.0.0.4.tar.gz"], check=True)
    state = tmp_path / "root/var/lib/skerry"
    (state / "state").mkdir(parents=True)
    (state / "state/eject-0.db").write_text("a disk")
    env = os.environ | {"DESTDIR": str(tmp_path / "root")}
    subprocess.run(["sh", "skerry-127.0.0.4/install.sh"], env=env, check=True)
    assert (state / "state/eject-0.db").read_text() == "a disk"
    assert stat.S_IMODE((state / "eject-0.key").stat().st_mode) == 0o600
    assert "Wants=skerry@eject-0.service" in (tmp_path / "root/etc/systemd/system/skerry.target").read_text()


def test_an_inventory_of_940_nodes_with_real_hardware_needs_no_edit(init, folder):
    header = f"kind,label,host,zone,{VDA},belt.kind,belt.controller,chute.kind,chute.controller,chute.unit"
    rows = [f"induct,IN-{n},127.1.0.{n + 1},hall-{n % 6},,,,,,modbus,127.4.0.{n + 1}:502" for n in range(40)]
    rows += [
        f"eject,CH-{n},127.2.0.{n // 10 + 1},hall-{n // 10 % 6},,,,,,,,modbus,localhost:502,{n % 10}"
        for n in range(300)
    ]
    rows += [
        f"robot,AMR-{n},127.3.{n // 200}.{n % 200 + 1},,vda5050,localhost:1883,a,{n:04},m" for n in range(600)
    ]
    assert "Wrote 940 nodes" in init("\n".join([header, *rows]), floor="hallbrook.map")
    plan = folder.plan().plan
    assert len(plan.labels.current) == 940 and not folder.unapplied_edit(folder.plan())
    for node in plan.nodes:  # as each node reads its own file at its start
        own = read_file(path := folder.path / f"{name_of(node)}.toml", NODE_FILES[prefix_of(node)])
        (driver,) = drivers_of(own, path).values()
        assert driver.kind == ("vda5050" if prefix_of(node) == "robot" else "modbus")
    run("bundle", "AMR-599")
    assert b'serial_number = "0599"' in unpacked("skerry-127.3.2.200.tar.gz")["site/robot-599.toml"]


@pytest.mark.parametrize("steers_round", [False, True])
def test_two_real_vehicles_await_their_data_sheet_unless_they_steer_round_each_other(
    init, folder, steers_round
):
    stations = SHORT.format(VDA + ",belt.kind,chute.kind").splitlines(keepends=True)
    bare = [row[:-1] + (",,,,,,none\n" if "induct" in row else ",,,,,,,none\n") for row in stations[1:]]
    second = VEHICLE.replace("0.9,", "0.10,").replace(",1,", ",2,")
    said = init("".join([stations[0], *bare, VEHICLE, second]), *["--steers-round"] * steers_round)
    assert not folder.plan().plan.settings.has_scanners
    assert ("body_m" in said and "eject_radios" in said) is not steers_round
    assert (not why_unfit(load_driver(Port.VEHICLE, "vda5050"), folder.plan().plan)) is steers_round


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ("'front','back'|", 2),
        ("'front','back','top'|2", 2),
        ("|", 1),
        ("'front'|2", "names of all 2"),
        ("|5", "<= 4"),
    ],
)
def test_a_vehicle_has_as_many_load_positions_as_it_has_names(init, folder, cells, expected):
    names, count = cells.split("|")
    stations = SHORT.format(VDA + ",vehicle.load_positions,load_positions")
    said = init(stations + VEHICLE.replace("\n", f',"[{names}]",{count}\n'))
    if isinstance(expected, str):
        assert expected in said and not folder.path.exists()
    else:
        assert folder.plan().plan.nodes[id_of("robot-0")].load_positions == expected


def test_init_gives_load_positions_and_a_pulled_plan_keeps_them(init, folder):
    run("init", "bench.map", "--robots", 2, "--load-positions", 3, "--capability", "cold=1-1")
    write_draft(folder, folder.plan())
    plan = sign(folder)
    assert plan.load_positions() == {0: 3, 1: 3}
    assert plan.nodes[1].capabilities == ("cold",)
    assert "--load-positions: the inventory says" in init(CLEAN, "--load-positions", 2)
