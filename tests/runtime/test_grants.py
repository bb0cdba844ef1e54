"""Grants on a site of real stations. The test plays the robot, with the product's own port and holder."""

import time
from contextlib import closing
from random import Random
from types import SimpleNamespace

import pytest

from skerry.admin.site_folder import SiteFolder
from skerry.floors.floor import map_text
from skerry.grants.beacons import Beacons
from skerry.grants.holder import Holder
from skerry.grants.messages import Call, Grant, ThisPlan
from skerry.grants.terms import Terms
from skerry.model.node_names import Kind
from skerry.runtime.config_files import address_of, read_keys
from skerry.runtime.drivers.udp_radio import UdpRadio
from skerry.site_plan import NodeKeyring
from tests.runtime.bench import bench, eventually, skerry
from tests.sim.test_solid_robots import ROWS

pytestmark = pytest.mark.full


class Robot:
    def __init__(self, site, me=0):
        self.folder, self.me = SiteFolder(site.folder), me
        settings = self.folder.plan().plan.settings.radio
        self.radio = UdpRadio(address_of(settings.channel), site.host, settings.mtu, settings.kbit_s)
        context = SimpleNamespace(me=me, recorder=SimpleNamespace(count=print))
        self.port = Beacons(context, *self.terms_and_key(), self.radio)
        self.holder = Holder(me, self.port.terms.plan, Random(me))
        self.holder.on_progress(self.holder.order_id, 0)

    def terms_and_key(self):
        signed = self.folder.plan()
        keyring = NodeKeyring(self.me, read_keys(self.folder.path / f"robot-{self.me}.key"), signed.plan)
        return Terms.of(signed, signed.plan.floor()), keyring.traffic_key()

    def adopt(self):
        self.port.on_plan(*self.terms_and_key())
        self.holder.on_plan(self.port.terms.plan)

    def step(self):
        holder, now = self.holder, time.monotonic()
        self.port.sift(self.radio.drain(), now)
        for answer in self.port.take_answers():
            takers = {Grant: holder.on_grant, Call: holder.on_call, ThisPlan: holder.on_this_plan}
            takers.get(type(answer), print)(answer)
        self.port.send(b"", holder.take_report(), now)
        self.port.flush(now)

    def until(self, look):
        return eventually(lambda: self.step() or look())

    def pass_a_crossing_of(self, kind, meanwhile=bool):
        cell = next(cell for cell, owner in self.port.terms.crossings.owners.items() if owner >= kind)
        self.until(lambda: self.holder.is_ready)
        is_granted = False
        while not is_granted:  # like a pilot, it gives up a request that holds up a roll call
            number, holder = self.holder.ask(cell, 0), self.holder
            self.until(lambda n=number, h=holder: meanwhile() or h.is_granted(n) or h.delays_a_call)
            is_granted = holder.is_granted(number)
            holder.withdraw(number)
            self.step()

    def close(self):
        self.radio.close()


def test_an_eject_station_grants_and_a_change_of_owners_waits_for_every_robot(tmp_path):
    (floor := tmp_path / "hall.map").write_text(map_text(ROWS))
    with bench(tmp_path, inducts=2, ejects=2, robots=2, floor=floor) as site:
        with site.editing("site") as settings:
            settings["radio"]["eject_radios"] = True
            settings["equipment"] = {"traffic": {}, "scanner": {}, "accel_m_s2": 2.0}
        site.start(*(name for name in site.names if not name.startswith("robot")))
        site.await_ready()

        def apply(patience_s):
            return skerry("plan", "apply", "--yes", "--site", site.folder, "--patience", patience_s)

        with closing(Robot(site)) as robot:
            with closing(Robot(site, 1)) as other:  # a new site grants once all robots have answered
                robot.pass_a_crossing_of(Kind.EJECT, meanwhile=other.step)

            with site.editing("site") as settings:
                settings["radio"]["reach_m"] = 4.0
            assert "crawl" in (applied := apply(3)).stderr and applied.returncode == 3
            robot.adopt()
            robot.until(lambda: site.ask("GET", "/v1/station").json()["crawl_waits_for"] == ["robot-1"])
            assert "waits for robot-1" in skerry("status", "--site", site.folder).stdout
            assert "robot-1 did not answer" in apply(1).stderr

            assert skerry("plan", "switched-off", "robot-1", "--site", site.folder).returncode == 0
            assert apply(1).returncode == 3, "robot-0 has yet to answer for this plan"
            robot.adopt()
            robot.until(lambda: site.ask("GET", "/v1/station").json()["crawl_waits_for"] == [])
            assert "full speed" in (applied := apply(20)).stdout and applied.returncode == 0
            robot.adopt()
            robot.pass_a_crossing_of(Kind.EJECT)
