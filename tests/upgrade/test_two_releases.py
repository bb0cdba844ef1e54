"""A site of real processes goes to the next release under load, by the commands that an operator has."""

import shutil
import signal
import subprocess
from contextlib import closing

import pytest

from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from tests.runtime.bench import ENV, SKERRY, eventually, running
from tests.upgrade.hub import OLD, Hub
from tests.upgrade.next_release import LEVEL, MARK, RELEASE

pytestmark = pytest.mark.full

TOO_OLD = f"has protocol level {LEVEL}"
WITHOUT_THE_ROBOT = ("--accept", "left-behind:robot-2")
KILLED_AFTER_THE_VOTE = """
import os, skerry.cli, skerry.cli.plan_change
skerry.cli.plan_change.SiteChange.save = lambda *_: os.kill(os.getpid(), 9)
skerry.cli.main()
"""


def stops_as_too_old(hub, name):
    return hub.running.pop(name).wait(90) == 2 and TOO_OLD in hub.log(name).splitlines()[-1]


def test_a_site_is_upgraded_under_load_with_one_step_back_and_one_robot_switched_off(tmp_path):
    def restart(build, *names):
        """No station's work may depend on another node's return. So each stays off until that is shown."""
        hub.stop(*names)
        hub.await_saving()
        hub.restart(build, *(name for name in names if name in hub.urls))
        hub.await_ready()
        hub.await_saving()
        hub.restart(build, *(name for name in names if name not in hub.urls))

    with running(Hub(tmp_path, robots=3)) as hub:
        hub.restart(OLD, *set(hub.names) - {"robot-2"})
        with hub.under_load() as client:
            assert "can be restarted now" in hub.command(hub.new, "upgrade", "--yes", status=3)
            hub.upgrade_node_by_node(client, restart, *WITHOUT_THE_ROBOT)

            assert "can be restarted now" in hub.command(OLD, "upgrade", status=3), "it shows the way back"
            assert "robot-2 may not read" in hub.command(hub.new, "upgrade", "--yes", status=1)
            assert not any(MARK in file.read_bytes() for file in tmp_path.glob("skerry-*/site/state/*.db"))
            said = hub.command(hub.new, "upgrade", *WITHOUT_THE_ROBOT, status=0, answer="y\n")
            assert f"now writes protocol level {LEVEL}" in said and f"8 on {RELEASE}" in said
            hub.await_saving()

            hub.restart(OLD, "robot-2", "induct-1")
            assert stops_as_too_old(hub, "robot-2"), "it hears of the level by radio"
            assert stops_as_too_old(hub, "induct-1"), "its disk has the level"
            hub.restart(hub.new, "robot-2", "induct-1")
            eventually(lambda: "no level to raise" in hub.command(hub.new, "upgrade"))
            assert "No change" in hub.command(hub.new, "plan", "diff", status=0)
    for name, suffix in (("induct-0", "db"), ("induct-0", "belt"), ("mirror-0", "db"), ("robot-0", "db")):
        with closing(SqliteDisk(hub.files[name].parent / "state" / f"{name}.{suffix}")) as disk:
            assert any(value.startswith(MARK) for value in disk.load().values()), (name, suffix)


def test_a_raise_outlasts_a_killed_command_a_paused_mirror_and_a_lost_disk(tmp_path):
    with running(Hub(tmp_path)) as hub:
        first_plan = (hub.folder / "site.plan").read_bytes()
        hub.restart(hub.new, *hub.names)
        with hub.under_load(["induct-0"]):  # the other loses its belt's file too, perhaps amid a lift
            eventually(lambda: len(hub.progress()["upgraded"]) == len(hub.names))
            line = [SKERRY[0], "-c", KILLED_AFTER_THE_VOTE, "upgrade", "--yes", "--site", hub.folder]
            killed = subprocess.run(line, env=ENV | {"PYTHONPATH": str(hub.new)}, check=False)
            assert killed.returncode == -signal.SIGKILL
            assert "unchecked-level" in hub.command(hub.new, "keys", "rotate", status=1)

            hub.restart(OLD, "mirror-0")  # its disk holds a vote for a plan that it can't read
            hub.await_ready()
            assert "mirror-0" in hub.command(hub.new, "upgrade", "--yes", status=3)

            hub.running["mirror-0"].send_signal(signal.SIGSTOP)
            hub.command(hub.new, "upgrade", "--yes", status=1)
            hub.command(hub.new, "upgrade", "--yes", "--accept", "left-behind:mirror-0", status=0)
            hub.await_saving()
            hub.running["mirror-0"].send_signal(signal.SIGCONT)

            hub.kill("induct-1")  # its spare computer has the first bundle, and the old release
            shutil.rmtree(hub.files["induct-1"].parent / "state")
            hub.restart(OLD, "induct-1")
            assert stops_as_too_old(hub, "mirror-0") and stops_as_too_old(hub, "induct-1")
            hub.restart(hub.new, "mirror-0", "induct-1")
            hub.await_ready()

            (hub.folder / "site.plan").write_bytes(first_plan)  # as an interrupted raise leaves the folder
            assert TOO_OLD in hub.command(OLD, "keys", "rotate", "--accept", "site-stopped", status=2)
            hub.command(hub.new, "upgrade")
            assert f"site.plan: the site's plan {TOO_OLD}" in hub.command(OLD, "plan", "status", status=2)
