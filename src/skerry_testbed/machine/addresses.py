"""The machines of a fleet: where each listens, which nodes it runs, and the keys that they share.

Everything here follows from the command line and the scenario, so machines agree on it without a message.

Robots are dealt out in strips, by where they start: neighbours then tend to share a machine, and a frame has
fewer machines to go to, until roaming mixes them. Stations are dealt out in turn instead. A station talks
mostly to robots, which come from anywhere, so a region would save little; and this way a lost machine closes
a station here and there rather than a whole region.

Some scenarios need a *floor machine*, which decides all that happens on the floor and in the air. It is the
first, and runs no nodes.
"""

import hashlib
import secrets
import socket
from dataclasses import dataclass
from enum import IntEnum
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skerry.model.errors import BadInput, as_bad_input
from skerry.runtime.drivers.udp_link import Address
from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.scenario import Scenario

MOST_MACHINES = 64
DEFAULT_PORT = 7400
FLOOR_MACHINE = 0
_SHORTEST_KEY = 16


class Port(IntEnum):
    """Offsets from a machine's own port."""

    TRANSPORT = 0  # UDP
    GOSSIP = 1  # UDP; on a floor machine also TCP
    CONTROL = 2  # TCP
    STATIONS = 3  # and on, one for each of its stations: UDP for the wire, TCP for an induct station's API


@dataclass(frozen=True)
class Machines:
    """The addresses and the shared secret of a run's machines, as seen from one of them."""

    place: int  # this machine's index, as `--place` gives it
    addresses: tuple[Address, ...]  # a port of 0 lets the system pick, which only a lone machine can
    listen: str
    secret: bytes

    @classmethod
    def alone(cls, listen: str = "127.0.0.1") -> "Machines":
        host = "127.0.0.1" if listen == "0.0.0.0" else listen
        return cls(0, ((host, 0),), listen, secrets.token_bytes(32))

    @classmethod
    def among(cls, peers: str, place: int, key_file: Path, listen: str | None) -> "Machines":
        addresses = tuple(_resolve(peer.strip()) for peer in peers.split(","))
        if not 2 <= len(set(addresses)) == len(addresses) <= MOST_MACHINES:
            raise BadInput(f"--machines: expected 2 to {MOST_MACHINES} different HOST[:PORT], with commas")
        if not 0 <= place < len(addresses):
            raise BadInput(f"--place: expected 0 to {len(addresses) - 1}, this machine's place in --machines")
        with as_bad_input(f"{key_file}: can't read the key", OSError, briefly=True):
            secret = key_file.read_bytes().strip()
        if len(secret) < _SHORTEST_KEY:
            raise BadInput(f"{key_file}: expected a key of at least {_SHORTEST_KEY} bytes")
        return cls(place, addresses, listen or addresses[place][0], secret)

    @property
    def count(self) -> int:
        return len(self.addresses)

    @property
    def peers(self) -> list[int]:
        return [machine for machine in range(self.count) if machine != self.place]

    def address(self, machine: int, offset: int) -> Address:
        host, port = self.addresses[machine]
        return host, port and port + offset

    def own(self, offset: int) -> Address:
        return self.listen, self.address(self.place, offset)[1]

    def key(self, purpose: str) -> bytes:
        secret = hashlib.sha256(self.secret).digest()
        return hashlib.blake2b(purpose.encode(), key=secret, digest_size=32).digest()

    @property
    def token(self) -> str:
        return self.key("token").hex()[:32]


def needs_floor_machine(scenario: Scenario, machines: int) -> bool:
    """Whether robots contend for something that their machines could not each decide for themselves."""
    has_places = scenario.traffic or scenario.battery or scenario.stations.swap_s or scenario.chutes.holds
    return machines > 1 and bool(has_places or scenario.radio.mac == "csma")


def assign_machines(fleet_setup: FleetSetup, machines: int) -> NDArray[np.uint8]:
    """The machine of each node, by node index."""
    robots, first = len(fleet_setup.robots), int(needs_floor_machine(fleet_setup.scenario, machines))
    homes = np.empty(len(fleet_setup.nodes), np.uint8)
    eastward = np.argsort(fleet_setup.floor.ground.points[0, fleet_setup.start_cells], kind="stable")
    homes[eastward] = first + np.arange(robots) * (machines - first) // robots
    homes[robots:] = first + np.arange(len(homes) - robots) % (machines - first)
    return homes


def folder_of(run: Path, machine: int) -> Path:
    return run / f"machine-{machine}"


def _resolve(peer: str) -> Address:
    host, _, port = peer.partition(":")
    if port and not (port.isdigit() and 0 < int(port) < 60_000):
        raise BadInput(f"--machines: {peer!r}: expected HOST or HOST:PORT, with a port below 60000")
    try:
        return socket.gethostbyname(host), int(port or DEFAULT_PORT)
    except (OSError, UnicodeError):
        raise BadInput(f"--machines: can't find the host {host!r}") from None
