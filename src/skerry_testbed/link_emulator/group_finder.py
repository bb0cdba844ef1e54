"""Works out the groups of a whole floor for a world server, in a process of its own.

On a large floor that takes most of a tick, in compiled loops that no other thread could interrupt.
"""

import socket
from contextlib import suppress
from multiprocessing.connection import Connection

import numpy as np
from numpy.typing import NDArray

from skerry_testbed.world.fleet_setup import FleetSetup
from skerry_testbed.world.radio_links import LinkInputs, Links


class GroupFinder:
    """The world server's end."""

    def __init__(self, sock: socket.socket) -> None:
        self._connection: Connection[LinkInputs, NDArray[np.int32]] = Connection(sock.detach())

    def groups(self, layout: LinkInputs) -> NDArray[np.int32]:
        """As `Mesh.groups`. It waits for the answer."""
        self._connection.send(layout)
        return self._connection.recv()


def find_groups(fleet_setup: FleetSetup, sock: socket.socket) -> None:
    """Answers until the world server goes."""
    links = Links(fleet_setup)
    connection: Connection[NDArray[np.int32], LinkInputs] = Connection(sock.detach())
    with suppress(EOFError, ConnectionError):
        while True:
            connection.send(links.mesh(connection.recv()).groups())
