"""A station goes on saving, whatever becomes of its log or of the files beside its disk."""

import fcntl
import subprocess

import pytest

from skerry.model.errors import RunFailed
from skerry.model.ports import DiskError
from skerry.runtime.drivers.sqlite_disk import SqliteDisk
from tests.known_issues import expect
from tests.runtime.bench import ENV, SKERRY, bench, eventually

BLOCK_BYTES = 4096


@pytest.mark.parametrize("damaged", [False, True])
def test_a_file_that_is_damaged_in_use_is_not_tried_again_for_ever(tmp_path, damaged):
    """A node repeats a commit after a `DiskError`. `RunFailed` ends it, and its next start mends the file."""
    path, entries = tmp_path / "node.db", {f"row-{number:05}": bytes(100) for number in range(10_000)}
    disk = SqliteDisk(path)
    disk.commit(entries)  # more than SQLite's cache holds
    disk.close()
    disk = SqliteDisk(path)
    if damaged:
        with path.open("r+b") as file:
            for offset in range(BLOCK_BYTES, path.stat().st_size - BLOCK_BYTES, 16 * BLOCK_BYTES):
                file.seek(offset)
                file.write(bytes(BLOCK_BYTES))

    def asks_for_a_repeat():
        try:
            disk.commit(dict.fromkeys(entries, b"changed"))
        except RunFailed:
            return False
        except DiskError as error:
            assert "malformed" in str(error)
            return True
        return False

    expect(not all(asks_for_a_repeat() for _ in range(10)), "each repeat fails in the same way")


@pytest.mark.parametrize("left_over", [False, True])
def test_a_new_site_serves_beside_a_file_that_an_earlier_site_set_aside(tmp_path, left_over):
    with bench(tmp_path, inducts=1) as site:
        if left_over:
            (site.folder / "state").mkdir(exist_ok=True)
            (site.folder / "state" / f"induct-0.db.corrupt-{1_700_000_000 * 10**9}").write_bytes(b"damaged")
        site.start("induct-0", "eject-0")

        def phase():
            return {site.ask("GET", "/v1/station").json().get("phase")} & {"serving", "lost"}

        expect(eventually(phase) == {"serving"}, "it says that it has lost tasks")


@pytest.mark.parametrize(
    "log",
    [
        pytest.param(subprocess.DEVNULL, id="read"),
        pytest.param(subprocess.PIPE, id="unread"),
    ],
)
def test_a_station_saves_while_nobody_reads_its_log(tmp_path, log):
    with bench(tmp_path, inducts=1) as site:
        command = [*SKERRY, "node", str(site.folder / "induct-0.toml")]
        station = site.running["induct-0"] = subprocess.Popen(command, env=ENV, stderr=log)
        if station.stderr:
            fcntl.fcntl(station.stderr, fcntl.F_SETPIPE_SZ, BLOCK_BYTES)
        site.start("eject-0")
        site.await_ready()

        def succeeds(method, path, **more):
            """A station that only lacks a processor for a while answers one of these tries."""
            try:
                return eventually(lambda: site.ask(method, path, **more).is_success, within_s=30)
            except AssertionError:
                assert site.ask("GET", "/v1/station").json()["phase"] == "stalled"
                return False

        for number in range(60):
            expect(succeeds("POST", "/v1/tasks", json={"id": str(number), "eject": "eject-0"}), number)
            expect(succeeds("POST", f"/v1/tasks/{number}/cancel"), number)
