"""A person ends a stand's stop on a site of real processes, by the command, the client and the route."""

import re
import shlex

import pytest

from skerry.client import Refused
from tests.runtime.bench import bench, eventually
from tests.runtime.test_sorting_site import HOME, Hub


def stop_a_stand(site, parcels):
    """The first of them is cancelled."""
    hub = Hub(site, belt="fifo")
    for barcode in parcels:
        hub.client.submit(barcode, HOME, "eject-0")
    hub.client.cancel(parcels[0], HOME)
    return hub


def test_status_says_what_to_do_and_the_stand_goes_on_once_that_is_done(tmp_path):
    with bench(tmp_path, inducts=1, robots=2) as site:
        hub = stop_a_stand(site, "ABC")
        said = hub.run("status", "--induct", HOME, status=1)
        assert "induct-0 needs a person" in said and "has ended (A)" in said
        assert hub.metric("skerry_stand_stopped") == {"": 1}
        command = shlex.split(re.search("`skerry (stand .*) --head BARCODE`", said)[1])
        assert "either --head" in hub.run(*command, status=2)
        assert "A has no task that waits here" in hub.run(*command, "--head", "A", status=1)
        assert "B should be the head" in hub.run(*command, "--empty", status=1)
        stop, path = int(command[-1]), "/v1/station/head"
        assert site.insist("POST", path, json={"stop": stop, "head": "B"}).status_code == 428
        for bad in ({"stop": stop}, {"stop": 2**63, "head": "B"}, {"stop": stop, "head": "B" * 65}):
            assert site.insist("POST", path, json=bad).status_code == 422
        hub.run(*command, "--head", "B")
        assert not hub.metric("skerry_stand_stopped")

        hub.client.cancel("C", HOME)
        site.start("robot-0")
        assert hub.ended("B").state == "delivered"
        stopped = eventually(lambda: hub.client.status(wait=False).stations[0].stand_stop)
        with pytest.raises(Refused, match="C has no task"):
            hub.client.name_head(HOME, stopped.stop, "C")
        hub.client.name_head(HOME, stopped.stop, None)
        assert hub.client.status(wait=False).stations[0].stand_stop is None
