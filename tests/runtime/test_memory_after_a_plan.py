"""An induct station that restarts within its process, for a new plan, lets go of its old ledgers (4124)."""

import re
import signal
import sys

import pytest

from tests.runtime.bench import bench, eventually, skerry

_COUNTING_ITS_STATIONS = """
import gc, os, signal, skerry.cli
from skerry.induct import InductNode

def count(*_):
    gc.collect()
    gc.disable()
    gc.unfreeze()  # no frozen object is listed
    os.write(2, b"stations in memory: %d\\n" % sum(type(one) is InductNode for one in gc.get_objects()))

signal.signal(signal.SIGUSR2, count)
skerry.cli.main()
"""


@pytest.mark.full
def test_only_the_new_station_stays_in_memory(tmp_path):
    with bench(tmp_path, inducts=1) as site:
        file = str(site.folder / "induct-0.toml")
        site.spawn("induct-0", [sys.executable, "-c", _COUNTING_ITS_STATIONS, "induct", file])
        site.start("eject-0")
        site.await_ready()
        with site.editing("site") as plan:
            host, _, port = plan["nodes"]["induct-0"]["dock"].rpartition(":")
            plan["nodes"]["induct-0"]["dock"] = f"{host}:{int(port) + 500}"
        applied = skerry("plan", "apply", "--yes", "--site", site.folder)
        assert applied.returncode in (0, 3), applied.stdout + applied.stderr
        eventually(lambda: site.log("induct-0").count('"ev": "started"') == 2)
        assert site.submit("p").is_success
        site.running["induct-0"].send_signal(signal.SIGUSR2)
        stations = int(eventually(lambda: re.search(r"stations in memory: (\d+)", site.log("induct-0")))[1])
    assert stations == 1
