"""Starts one node from its config file, on the drivers in `hardware`."""

import logging
import socket
import ssl
from pathlib import Path
from time import monotonic
from typing import NoReturn

from skerry.hub.errors import BadInput
from skerry.hub.floor import Cell, Floor
from skerry.hub.names import Kind
from skerry.site.config import Bench, EjectFile, InductFile, RobotFile, Tls, read_file, read_token
from skerry.site.disk import SqliteDisk
from skerry.site.eject import run_eject
from skerry.site.hardware.bell import Bell
from skerry.site.hardware.bench import BenchChassis
from skerry.site.hardware.carrier import Carrier, CarrierDock, read_deck
from skerry.site.hardware.chassis import Chassis
from skerry.site.hardware.radio import UdpRadio
from skerry.site.hardware.stand import Stand, StandBelt
from skerry.site.logs import log_as
from skerry.site.plan import Plan, blaming
from skerry.site.robot import run_robot
from skerry.site.udp import Address, UdpLine, bind_udp

log = logging.getLogger(__name__)


def launch_robot(path: Path) -> NoReturn:
    node = read_file(path, RobotFile)
    plan = _plan(path, node, Kind.ROBOT)
    setting, floor, bell = plan.setting, plan.setting.floor, Bell()
    disk, memory = SqliteDisk(node.disk), SqliteDisk(node.deck_memory)
    chassis: Chassis
    with blaming(path, "vehicle"):
        if isinstance(node.vehicle, Bench):
            start, last = _start_cell(floor, *node.vehicle.start), read_deck(memory).cell
            cell = start if last is None else last
            chassis = BenchChassis(floor, cell, node.vehicle.speed_m_s, setting.handling_s)
        else:
            from skerry.site.hardware.mqtt import MqttChassis  # only such a robot pays for the MQTT client

            chassis = MqttChassis(floor, node.vehicle, bell.ring)
    carrier = Carrier(setting, chassis, memory, bell, monotonic)
    dock = CarrierDock(bind_udp(plan.docks[setting.me]), setting, plan.docks, carrier)
    radio = _radio(plan, node.radio_interface)
    log.info("started")
    run_robot(setting, plan.strategy, plan.robot_rules, radio=radio, dock=dock, vehicle=carrier, disk=disk)


def launch_induct(path: Path) -> NoReturn:
    from skerry.site.induct import Api, run_induct  # only an induct station pays for the web framework

    node = read_file(path, InductFile)
    plan = _plan(path, node, Kind.INDUCT)
    setting, me = plan.setting, plan.setting.me
    with blaming(path, "tls"):
        tls = () if node.tls is None else _checked(node.tls)
    token, disk = read_token(node.token_file), SqliteDisk(node.disk)
    api = Api(_listen(plan.https[me]), token, *tls)
    dock = UdpLine(bind_udp(plan.docks[me]), plan.docks)
    wire = UdpLine(bind_udp(plan.wires[me]), plan.wires)
    belt = StandBelt(Stand(setting, plan.docks), SqliteDisk(node.belt_memory))
    radio = _radio(plan, node.radio_interface)
    log.info("started", extra={"url": "{}://{}:{}".format("https" if tls else "http", *plan.https[me])})
    if (mirrors := len(plan.induct_rules.mirrors[me])) < 2:
        lacks = "no task is taken while the mirror is down" if mirrors else "a lost disk loses the ledger"
        log.warning("protection_lacking", extra={"why": f"with fewer than three induct stations, {lacks}"})
    run_induct(
        setting,
        plan.strategy,
        plan.induct_rules,
        api,
        radio=radio,
        belt=belt,
        dock=dock,
        wire=wire,
        disk=disk,
    )


def launch_eject(path: Path) -> NoReturn:
    node = read_file(path, EjectFile)
    plan = _plan(path, node, Kind.EJECT)
    setting, disk = plan.setting, SqliteDisk(node.disk)
    dock = UdpLine(bind_udp(plan.docks[setting.me]), plan.docks)
    wire = UdpLine(bind_udp(plan.wires[setting.me]), plan.wires)
    chute = Stand(setting, plan.docks)
    log.info("started")
    run_eject(setting, plan.eject_rules, chute=chute, dock=dock, wire=wire, disk=disk)


def _plan(path: Path, node: EjectFile, kind: Kind) -> Plan:
    log_as(node.name, node.log_level)
    return Plan(path, node, kind)


def _radio(plan: Plan, interface: str) -> UdpRadio:
    return UdpRadio(plan.channel, interface, plan.site.radio.mtu, plan.site.radio.kbit_s)


def _start_cell(floor: Floor, x: int, y: int) -> Cell:
    cell = y * floor.width + x
    if not (0 <= x < floor.width and 0 <= y < floor.height) or not floor.reachable[cell]:
        raise BadInput(f"start = [{x}, {y}]: expected a floor cell from which the stations can be reached")
    return cell


def _listen(address: Address) -> socket.socket:
    try:
        return socket.create_server(address)
    except OSError as error:
        raise BadInput(f"can't listen on TCP {address[0]}:{address[1]}: {error.strerror}") from None


def _checked(tls: Tls) -> tuple[Path, Path]:
    try:
        ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(tls.certificate, tls.private_key, password="")
    except OSError as error:
        raise BadInput(f"can't use {tls.certificate} with {tls.private_key}: {error}") from None
    return tls.certificate, tls.private_key
