"""A bundle's install.sh. Its paths are moved into a folder, and the system's commands are stand-ins."""

import shlex
import shutil
import stat
import subprocess
from pathlib import Path

import pytest

from skerry.admin import installing, locations
from skerry.admin.site_folder import SiteFolder
from skerry.model.errors import BadInput
from skerry.model.node_names import id_of
from tests.admin.test_inventory import CLEAN
from tests.admin.test_mirrors_and_zones import run, sign
from tests.runtime.bench import ENV, SKERRY

HOST = "127.0.0.4"
STARTED = ["chown -R skerry STATE", "systemctl daemon-reload", "systemctl enable --now skerry.target"]


class Computer:
    """Its PATH has none of the real commands that could change users or services."""

    def __init__(self, root):
        self.root, self.state = root, root / "var/lib/skerry"
        self.program = self.script("opt/skerry/bin/skerry", f'exec {shlex.join(SKERRY)} "$@"')
        self.script("bin/id", f"[ -e {root}/user ]")
        self.stand_in("useradd", f": > {root}/user")
        self.stand_in("chown")
        self.stand_in("systemctl")
        for name in ("dirname", "install", "cp"):
            (root / "bin" / name).symlink_to(shutil.which(name))

    def script(self, name, text):
        (path := self.root / name).parent.mkdir(parents=True, exist_ok=True)
        path.write_text(f"#!/bin/sh\n{text}\n")
        path.chmod(0o755)
        return path

    def stand_in(self, name, more=""):
        self.script(f"bin/{name}", f'echo {name} "$@" >> {self.root}/calls\n{more}')

    def install(self, bundle):
        """Gives the exit status, what it said, and the commands that it ran."""
        text = (bundle / "install.sh").read_text()
        for folder in ("/opt/", "/var/", "/etc/"):
            text = text.replace(folder, f"$ROOT{folder}")
        (script := bundle / "moved.sh").write_text(text)
        (self.root / "calls").write_text("")
        env = ENV | {"PATH": str(self.root / "bin"), "ROOT": str(self.root), "DESTDIR": ""}
        done = subprocess.run(["/bin/sh", script], env=env, capture_output=True, text=True, check=False)
        calls = (self.root / "calls").read_text().replace(str(self.state), "STATE")
        return done.returncode, done.stdout + done.stderr, calls.splitlines()

    def refusal_of(self, bundle):
        before = self.files()
        status, said, calls = self.install(bundle)
        assert (status, calls, self.files()) == (2, [], before)
        return said

    def files(self):
        paths = (*self.root.glob("var/**/*"), *self.root.glob("etc/**/*"))
        return {path: path.read_bytes() for path in paths if path.is_file()}


@pytest.fixture
def computer(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    run("init", "bench.map", "--inventory", "bench.csv")
    return Computer(tmp_path / "root")


def bundle(out, site="site", host=HOST):
    assert "Wrote" in run("bundle", host, "--site", site, "--out", out)
    subprocess.run(["tar", "xf", f"skerry-{host}.tar.gz"], cwd=out, check=True)
    return Path(out, f"skerry-{host}")


def test_it_makes_the_user_once_starts_the_target_and_keeps_the_disks(computer):
    assert computer.install(bundle("with space"))[::2] == (0, ["useradd --system skerry", *STARTED])
    assert stat.S_IMODE(computer.state.stat().st_mode) == 0o700
    (computer.state / "state").mkdir()
    (disk := computer.state / "state/eject-0.db").write_text("a disk")
    sign(SiteFolder(Path("site")))
    assert computer.install(bundle("second"))[::2] == (0, STARTED)
    assert disk.read_text() == "a disk" and SiteFolder(computer.state).plan().version == 2


def test_it_needs_skerry_and_stops_at_a_command_that_fails(computer):
    computer.stand_in("useradd", "exit 9")
    assert computer.install(first := bundle("first"))[::2] == (9, ["useradd --system skerry"])
    computer.program.unlink()
    assert "Install Skerry first" in computer.refusal_of(first)


def test_it_mends_an_installation_that_was_cut_short(computer):
    computer.install(first := bundle("first"))
    whole = computer.files()
    for name in ("site.plan", "eject-0.key"):
        (computer.state / name).write_text("")
    assert computer.install(first)[0] == 0 and computer.files() == whole


def test_an_older_bundle_takes_neither_a_key_nor_a_plan_away(computer):
    first = bundle("first")
    (folder := SiteFolder(Path("site"))).new_node_key(id_of("eject-0"))
    computer.install(second := bundle("second"))
    assert "eject-0.key has a key that this bundle lacks" in computer.refusal_of(first)
    sign(folder)
    computer.install(bundle("third"))
    assert "has plan version 2, and this bundle only 1" in computer.refusal_of(second)


def test_the_disks_of_a_trial_by_skerry_up_in_the_bundle_replace_none_that_are_in_use(computer):
    computer.install(first := bundle("first"))
    for folder in (computer.state, first / "site"):
        (folder / "state").mkdir()
        (folder / "state/mirror-0.db").write_text(f"the disk in {folder}")
    assert "nodes have run from this bundle" in computer.refusal_of(first)


def test_another_site_s_bundle_overwrites_nothing(computer):
    computer.install(bundle("first"))
    run("init", "bench.map", "--inventory", "bench.csv", "--out", "other")
    assert "belongs to site" in computer.refusal_of(bundle("second", "other"))


def test_a_file_that_was_edited_on_the_computer_is_kept_beside_the_bundle_s(computer):
    computer.install(first := bundle("first"))
    own = computer.state / "eject-0.toml"
    for number in (1, 2):
        own.write_text(edited := f'{own.read_text()}full_file = "button-{number}"\n')
        status, said, _ = computer.install(first)
        assert status == 0 and "systemctl restart skerry@eject-0" in said and "mirror-0" not in said
        assert Path(f"{own}.before-{number}").read_text() == edited


def test_a_real_vehicle_that_was_set_up_on_the_computer_is_not_replaced_by_a_stand_in(computer):
    computer.install(first := bundle("first", host="127.0.0.11"))
    own = computer.state / "robot-0.toml"
    own.write_text(own.read_text().replace("bench", "vda5050"))
    assert "robot-0.toml names real hardware" in computer.refusal_of(first)


def test_another_computer_s_bundle_is_refused(computer, monkeypatch):
    monkeypatch.setattr(installing, "is_this_computer", lambda host: host != HOST)
    with pytest.raises(BadInput, match=f"this bundle is for {HOST}"):
        installing.prepare(SiteFolder(bundle("first") / "site"), SiteFolder(computer.state))


def test_a_host_s_name_that_means_loopback_on_that_host_is_refused(computer, monkeypatch):
    """Debian writes such a line into /etc/hosts."""
    Path("named.csv").write_text(CLEAN.replace("127.0.0.", "pc"))
    run("init", "bench.map", "--inventory", "named.csv", "--out", "named", "--accept=plain-http")
    folders = SiteFolder(bundle("first", "named", "pc4") / "site"), SiteFolder(computer.state)
    monkeypatch.setattr(installing, "is_this_computer", lambda _: True)
    monkeypatch.setattr(locations.socket, "gethostbyname", lambda host: addresses.get(host, "192.0.2.1"))
    addresses = {"pc4": "127.0.1.1"}
    with pytest.raises(BadInput, match=r"pc4 means 127\.0\.1\.1 here.*/etc/hosts"):
        installing.prepare(*folders)
    addresses.clear()
    assert installing.prepare(*folders) == []
