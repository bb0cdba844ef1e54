"""`skerry up SITE` for tests, on the example inventory."""

import subprocess
from contextlib import contextmanager
from pathlib import Path

from tests.runtime.bench import eventually, own_address


def own_inventory(example: Path, copy: Path) -> int:
    """Moves it to loopback addresses of its own, and makes its robots fast. Returns a first port."""
    host, port = own_address()
    header, *rows = example.read_text().replace("127.0.0", host.rpartition(".")[0]).splitlines()
    rows = [row + ",8" * row.startswith("robot") for row in rows]
    copy.write_text("\n".join([f"{header},vehicle.speed_m_s", *rows]))
    return port


@contextmanager
def running(command, log: Path, until: str, **options):
    with log.open("w") as out, subprocess.Popen(command, stdout=out, stderr=out, **options) as up:
        try:
            eventually(lambda: until in log.read_text() or up.poll() is not None)
            assert up.poll() is None, log.read_text()
            yield up
        finally:
            up.kill()
