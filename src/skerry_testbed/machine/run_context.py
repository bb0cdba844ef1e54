"""What a machine decides before its first fork, so that all its processes inherit the same values."""

import hashlib
import os
import resource
import secrets
import socket
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

import msgspec

import skerry
from skerry.model.api_tokens import ApiToken, Role
from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId
from skerry.model.strategy import Strategy
from skerry.runtime.drivers.udp_link import Address, bind_udp
from skerry_testbed.history import FileWriter
from skerry_testbed.machine import run_folder
from skerry_testbed.machine.addresses import (
    FLOOR_MACHINE,
    Machines,
    Port,
    assign_machines,
    folder_of,
    needs_floor_machine,
)
from skerry_testbed.machine.shared_memory import DispatcherLink, SharedMemory
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario_site import ScenarioSite


class RunContext:
    """A run's scenario, folders, addresses and shared memory on this machine."""

    def __init__(
        self, fleet_setup: FleetSetup, strategy: Strategy, machines: Machines, out: Path, *, endless: bool
    ) -> None:
        self.fleet_setup = fleet_setup
        self.strategy = strategy
        self.machines = machines
        self.endless = endless  # `skerry up`
        self.out = out
        self.folder = out if machines.count == 1 else folder_of(out, machines.place)
        self.logs = self.folder / "logs"
        self.undo_logs = self.folder / "disks"
        self.shared_memory = SharedMemory(len(fleet_setup.nodes), len(fleet_setup.radios), machines.count)

        self.has_floor_machine = needs_floor_machine(fleet_setup.scenario, machines.count)
        self.holds_floor = self.has_floor_machine and machines.place == FLOOR_MACHINE
        self.relays = self.has_floor_machine and not self.holds_floor  # its nodes' calls and frames
        self.homes = assign_machines(fleet_setup, machines.count)
        self.home: dict[NodeId, int] = dict(zip(fleet_setup.nodes, self.homes.tolist(), strict=True))
        self.mine = [node for node in fleet_setup.nodes if self.home[node] == machines.place]
        # A run on one machine stands for a site whose stations have hosts of their own.
        one_machine = len(set(self.home.values())) == 1
        hosts = {induct: str(induct if one_machine else self.home[induct]) for induct in fleet_setup.inducts}
        tokens = {"operator": ApiToken.of(machines.token, Role.OPERATE)}
        self.site = ScenarioSite(fleet_setup, strategy, machines.key("site"), hosts=hosts, tokens=tokens)
        self.plan, self.mirrors = self.site.plan, self.site.mirrors
        self.digest = self._digest()  # of what is being run

        _allow_many_files()
        self.world_server_address = f"\0skerry-{secrets.token_hex(8)}"
        self._held: list[socket.socket | BinaryIO] = []
        self.ingress_bell = self._new_bell()
        self.bells = {
            node: self._new_bell() for node in fleet_setup.radios if self.home[node] == machines.place
        }
        self.dispatcher = DispatcherLink(len(fleet_setup.radios), self._new_bell()) if self.central else None
        self._rung_by_radios = [self.ingress_bell, *([self.dispatcher.bell] if self.dispatcher else ())]
        self.bell_fds = [*self._rung_by_radios, *self.bells.values()]
        self.wire: dict[NodeId, Address] = {}
        self.http: dict[NodeId, Address] = {}
        self.wire_fds: dict[NodeId, int] = {}
        self._give_addresses()

    @property
    def central(self) -> bool:
        return self.strategy.name == "central"

    def writer(self, name: str) -> FileWriter:
        return FileWriter(self.folder, name, self.shared_memory.true_clock())

    def clear(self, keep_run: int) -> bool:
        """Removes what an earlier run left in this machine's folder. True if it was that run, and is kept."""
        stamp = self.folder / "run-id"
        kept = stamp.exists() and stamp.read_text() == str(keep_run)
        if not kept:
            run_folder.clear(self.folder, run_folder.RECORDS)
        with stamp.open("w") as file:
            file.write(str(keep_run))
            file.flush()
            os.fsync(file.fileno())
        # The world server writes this anew from the event log.
        for path in (self.folder / "history").glob("event_log.*"):
            path.unlink()
        return kept

    def url(self, induct: NodeId) -> str:
        return "http://{}:{}".format(*self.http[induct])

    def fds_of(self, node: NodeId) -> list[int]:
        """The open files that a node inherits."""
        wire = [self.wire_fds[node]] if node in self.wire_fds else []
        return [*wire, self.bells[node], *self._rung_by_radios] if node in self.bells else wire

    def _new_bell(self) -> int:
        self._held.append(os.fdopen(os.eventfd(0, os.EFD_NONBLOCK), "rb", buffering=0))
        return self._held[-1].fileno()

    def _digest(self) -> bytes:
        fleet_setup = self.fleet_setup
        scenario = msgspec.to_builtins(fleet_setup.scenario)
        del scenario["floor"]["map"]  # the path may differ between machines; the floor may not
        scenario["replay"] = list(fleet_setup.replayed.values())
        floor = fleet_setup.floor.rows()
        packages = (Path(skerry.__file__).parent, Path(__file__).parents[1])
        files = [path for package in packages for path in sorted(package.rglob("*.py"))]
        code = [path.read_bytes() for path in files] if self.machines.count > 1 else []
        run = (code, scenario, floor, self.plan.digest, self.machines.count, self.endless)
        return hashlib.sha256(msgspec.msgpack.encode(run)).digest()

    def _give_addresses(self) -> None:
        """This machine's ports are held for the whole run, so a station finds its own free on restart."""
        machines, offsets = self.machines, [int(Port.STATIONS)] * self.machines.count
        for station in self.fleet_setup.stations:
            home = self.home[station]
            host, wire_port = _, http_port = machines.address(home, offsets[home])
            if home == machines.place:
                sock = bind_udp(machines.own(offsets[home]))
                wire_port = sock.getsockname()[1]
                self.wire_fds[station] = sock.fileno()
                self._held.append(sock)
                if station in self.fleet_setup.inducts:
                    self._held.append(sock := bind_tcp(machines.own(offsets[home])))
                    http_port = sock.getsockname()[1]
            self.wire[station] = host, wire_port
            if station in self.fleet_setup.inducts:
                self.http[station] = host, http_port
            offsets[home] += 1


def bind_tcp(address: Address) -> socket.socket:
    """Bound but not listening: the port is ours, and until somebody listens on it connections are refused."""
    sock = socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    try:
        sock.bind(address)
    except OSError as error:
        sock.close()
        raise BadInput(f"can't listen on TCP {address[0]}:{address[1]}: {error.strerror}") from None
    return sock


def _allow_many_files() -> None:
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    with suppress(ValueError, OSError):
        resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
