import resource
import signal
import subprocess
import sys

import pytest

from skerry.hub.errors import BadInput
from skerry.hub.ports import DiskError
from skerry.site.disk import SqliteDisk
from tests.site.bench import ENV


def test_a_commit_survives_a_kill(tmp_path):
    script = f"""
import os, pathlib
from skerry.site.disk import SqliteDisk
disk = SqliteDisk(pathlib.Path({str(tmp_path / "d")!r}))
disk.commit({{"a": b"1", "b": b"2"}})
disk.commit({{"a": None, "b": b"3", "c": b""}})
os.kill(os.getpid(), 9)
"""
    assert subprocess.run([sys.executable, "-c", script], env=ENV).returncode == -signal.SIGKILL
    assert SqliteDisk(tmp_path / "d").load() == {"b": b"3", "c": b""}


def test_commits_are_synced(tmp_path):
    db = SqliteDisk(tmp_path / "d")._db
    assert db.execute("PRAGMA journal_mode").fetchone() == ("wal",)
    assert db.execute("PRAGMA synchronous").fetchone() == (2,)


def test_a_full_disk_writes_nothing_and_recovers(tmp_path):
    disk = SqliteDisk(tmp_path / "d")
    disk.commit({"a": b"1"})
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (100_000, limits[1]))
    try:
        with pytest.raises(DiskError):
            disk.commit({"a": b"2", "big": bytes(200_000)})
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert disk.load() == {"a": b"1"}
    disk.commit({"a": b"3"})
    assert disk.load() == {"a": b"3"}


@pytest.mark.parametrize("offset", [0, 4096, 3 * 4096])
def test_a_corrupt_file_is_set_aside_and_counts_as_empty(tmp_path, caplog, offset):
    disk = SqliteDisk(tmp_path / "d")
    disk.commit({f"key-{n}": bytes(100) for n in range(200)})
    disk.close()
    with (tmp_path / "d").open("r+b") as file:
        file.seek(offset)
        file.write(b"\xff" * 200)

    assert SqliteDisk(tmp_path / "d").load() == {}
    assert len(list(tmp_path.glob("d.corrupt-*[0-9]"))) == 1
    assert [(record.levelname, record.message) for record in caplog.records] == [("ERROR", "disk_corrupt")]


def test_a_changed_value_is_not_believed(tmp_path):
    disk = SqliteDisk(tmp_path / "d")
    disk.commit({"a": b"state=waiting"})
    disk.close()
    (tmp_path / "d").write_bytes((tmp_path / "d").read_bytes().replace(b"waiting", b"wanting"))
    assert SqliteDisk(tmp_path / "d").load() == {}


def test_two_nodes_cannot_share_a_disk(tmp_path):
    SqliteDisk(tmp_path / "d").close()
    first = SqliteDisk(tmp_path / "d")
    with pytest.raises(BadInput, match="running already"):
        SqliteDisk(tmp_path / "d")
    first.close()


def test_only_the_last_few_corrupt_files_are_kept(tmp_path):
    for number in range(6):
        (tmp_path / "d").write_bytes(bytes([number + 1]) * 5000)
        SqliteDisk(tmp_path / "d").close()
    assert [path.read_bytes()[0] for path in sorted(tmp_path.glob("d.corrupt-*[0-9]"))] == [4, 5, 6]


def test_the_write_ahead_log_shrinks_again_after_a_large_commit(tmp_path):
    disk = SqliteDisk(tmp_path / "d")
    disk.commit({f"key-{n}": bytes(200) for n in range(20_000)})
    disk.commit({"a": b"1"})
    assert (tmp_path / "d-wal").stat().st_size <= 1_100_000
