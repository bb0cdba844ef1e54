"""One life of a node, from its fork: emulated hardware is plugged into the code that a site deploys.

A node opens its disk and sockets, says hello, and waits for the keeper's leave. So a whole fleet can be made
ready first, and begin together at the run's second 0.
"""

import socket
import time
from functools import cached_property
from random import Random, SystemRandom
from typing import NoReturn

from skerry.harness.disks import FatedDisk
from skerry.harness.drivers import (
    Conveyor,
    EmulatedDock,
    EmulatedVehicle,
    InductRecorder,
    RobotRecorder,
    Tether,
)
from skerry.harness.emulated_radio import EmulatedRadio
from skerry.harness.nursery import Birth
from skerry.harness.stage import Stage, bind_tcp
from skerry.harness.stocktaking import take_stock_regularly
from skerry.history import NodeRecorder, events
from skerry.hub.access import ApiToken, Role
from skerry.hub.names import Kind, kind_of, name_of
from skerry.hub.ports import Recorder, Setting
from skerry.site.eject import run_eject
from skerry.site.logs import log_as
from skerry.site.robot import run_robot
from skerry.site.udp import UdpLine

_UPTIME_S = 1000.0
_BACKLOG = 1024


def live(stage: Stage, birth: Birth) -> NoReturn:
    life = _Life(stage, birth)
    if kind_of(birth.node) is Kind.ROBOT:
        life.as_robot()
    if kind_of(birth.node) is Kind.INDUCT:
        life.as_induct()
    life.as_eject()


class _Life:
    def __init__(self, stage: Stage, birth: Birth) -> None:
        self._stage = stage
        self._node = birth.node
        self._place = stage.cast.place[birth.node]
        name = name_of(birth.node)
        log_as(name, "WARNING")
        self._writer = stage.writer(name)
        if self._node < Kind.EJECT:
            self._writer.create_files()
        self._disk = FatedDisk(
            stage.folder / "disks" / name, self._writer.clock, birth.disk, birth.crashed_at
        )
        stage.panel.claiming[self._place] = False
        self._tether = Tether(stage, birth.node, listens=True, ready=False)

        rate, monotonic = stage.cast.clocks[birth.node].rate, time.monotonic
        zero = monotonic() - Random().uniform(0, _UPTIME_S)
        self._clock = lambda: (monotonic() - zero) * rate

    def as_robot(self) -> NoReturn:
        radio = EmulatedRadio(self._stage, self._node)
        tether = self._tether
        self._await_leave()
        run_robot(
            self._setting(RobotRecorder(self._writer, self._node, self._stage.panel.claiming), Random()),
            self._stage.strategy,
            radio=radio,
            dock=EmulatedDock(tether, alone=False),
            vehicle=EmulatedVehicle(tether),
            disk=self._disk,
            clock=self._clock,
        )

    def as_induct(self) -> NoReturn:
        # Only the induct stations' nursery has loaded the web framework.
        from skerry.site.induct import Api, run_induct

        stage, node = self._stage, self._node
        listener = bind_tcp((stage.machines.listen, stage.http[node][1]))
        listener.listen(_BACKLOG)
        radio, belt = EmulatedRadio(stage, node), Tether(stage, node, listens=False)
        dock = EmulatedDock(self._tether, alone=True)
        unplugged, place = stage.panel.unplugged, self._place
        run_induct(
            self._setting(InductRecorder(self._writer, node, belt.tell), SystemRandom()),
            stage.strategy,
            stage.induct_rules,
            Api(listener, {"operator": ApiToken.of(stage.machines.token, Role.OPERATE)}),
            radio=radio,
            belt=Conveyor(belt),
            dock=dock,
            wire=self._wire,
            disk=self._disk,
            clock=self._clock,
            plugged=lambda: not unplugged[place],
            before_start=self._await_leave,
        )

    def as_eject(self) -> NoReturn:
        chute = Conveyor(Tether(self._stage, self._node, listens=False))
        dock = EmulatedDock(self._tether, alone=True)
        self._await_leave()
        recorder = NodeRecorder(self._writer, self._node)
        run_eject(
            self._setting(recorder, SystemRandom()),
            self._stage.cast.eject_rules(self._stage.induct_rules.hosts),
            chute=chute,
            dock=dock,
            wire=self._wire,
            disk=self._disk,
            clock=self._clock,
        )

    def _await_leave(self) -> None:
        self._tether.say_hello()
        self._tether.wait()
        self._writer.write(events.Life(self._node))
        turn = self._place / len(self._stage.cast.nodes)
        take_stock_regularly(self._node, self._writer, self._disk.home, turn)
        # A station's socket outlives a crash, to keep its port. What came for the dead is lost.
        while self._node in self._stage.wire_fds and self._wire.drain():
            pass

    @cached_property
    def _wire(self) -> UdpLine:
        return UdpLine(socket.socket(fileno=self._stage.wire_fds[self._node]), self._stage.wire)

    def _setting(self, recorder: Recorder, random: Random) -> Setting:
        cast, jump_s, place = self._stage.cast, self._stage.panel.jump_s, self._place
        true, error = self._writer.clock, cast.clocks[self._node]
        start_unix = self._stage.panel.start_unix  # known only once the run begins
        return Setting(
            me=self._node,
            floor=cast.floor,
            handling_s=cast.scenario.fleet.handling_s,
            site_key=self._stage.machines.key("site"),
            random=random,
            wall=lambda: start_unix[0] + error.skew_s + error.rate * true() + jump_s[place],
            recorder=recorder,
            equipment=cast.equipment,
            robots=cast.robots,
        )
