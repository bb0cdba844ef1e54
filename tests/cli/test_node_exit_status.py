"""systemd never restarts a node that exits with 2, so that status is only for what a restart can't cure."""

import errno
import itertools
import os
from pathlib import Path

import pytest

from skerry import cli
from skerry.admin.locations import Location
from skerry.admin.new_site import write_site
from skerry.cli import node
from tests.runtime.bench import MAP, skerry


@pytest.mark.parametrize("command", ["eject", "node"])
@pytest.mark.parametrize(
    ("number", "status"),
    [(errno.EMFILE, 3), (errno.ENOMEM, 3), (errno.EIO, 3), (errno.ENOENT, 2), (errno.EACCES, 2)],
)
def test_a_passing_error_is_not_bad_input(monkeypatch, capsys, command, number, status):
    def fail(*_, **__):
        raise OSError(number, os.strerror(number))

    monkeypatch.setattr("sys.argv", ["skerry", command, "eject-0.toml"])
    monkeypatch.setattr(node.signal, "signal", lambda *_: None)
    with monkeypatch.context() as patch, pytest.raises(SystemExit) as ended:
        patch.setattr(Path, "open", fail)
        cli.main()
    assert ended.value.code == status
    assert f"eject-0.toml: can't read it: {os.strerror(number)}" in capsys.readouterr().err


@pytest.mark.parametrize("name", ["robot-0", "induct-0"])
def test_nor_is_a_radio_interface_that_is_not_there_yet(tmp_path, name):
    """The node's addresses are on that interface too."""
    write_site(
        MAP, tmp_path, 1, 1, 1, [Location("192.0.2.77")], itertools.count(7400), ["single-copy", "plain-http"]
    )
    ended = skerry("node", tmp_path / f"{name}.toml")
    assert (ended.returncode, "can't use the radio" in ended.stderr) == (3, True)
