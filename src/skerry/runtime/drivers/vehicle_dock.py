"""A robot's end of the dock link, over UDP. It stands in for a link that is short by physics.

Messages pass only to and from the station on whose cell the vehicle is. The interlock's signals pass wherever
it is, so that a station can learn what became of a transfer from a vehicle that has driven off.

Unlike a short link, this one has addresses, and a station may have a newer one than the robot's plan says.
So a robot that gets no answer shows its plan's `stamp` to the other stations.
"""

import secrets
import select
import socket
from collections.abc import Mapping

from skerry.model.node_names import Kind, NodeId, kind_of
from skerry.model.ports import NodeContext
from skerry.runtime.drivers.interfaces import Clock, Inbox
from skerry.runtime.drivers.udp_link import Address, UdpInbox
from skerry.transfer import ChassisVehicle
from skerry.transfer.interlock import HOLD_S, MARK

_UNANSWERED_MAX = 3
_WAIT_S = 0.1


class VehicleDock(UdpInbox):
    vehicle: ChassisVehicle  # it is built on this link, and set before the first use

    def __init__(
        self, sock: socket.socket, context: NodeContext, docks: Mapping[NodeId, Address], stamp: bytes
    ) -> None:
        super().__init__(sock)
        self._context = context
        self._unanswered = 0
        self.on_plan(docks, stamp)

    def on_plan(self, docks: Mapping[NodeId, Address], stamp: bytes) -> None:
        self._stamp = stamp
        self._docks = docks  # it may gain an address at any time

    def send(self, to: NodeId, message: bytes) -> None:
        if to == self._station():
            self._send(message, self._docks[to])
            self._unanswered += 1
            if self._unanswered > _UNANSWERED_MAX:
                stations = [node for node in list(self._docks) if kind_of(node) is not Kind.ROBOT]
                self._send(self._stamp, self._docks[secrets.choice(stations)])

    def drain(self) -> list[bytes]:
        is_docked = self._station() is not None
        datagrams = [one for one in super().drain() if is_docked or one.startswith(MARK)]
        if not all(one.startswith(MARK) for one in datagrams):
            self._unanswered = 0
        return datagrams

    def _station(self) -> NodeId | None:
        cell = self.vehicle.cell
        station = None if cell is None else self._context.station_at(cell)
        return station if station in self._docks else None


def finish_transfer(dock: Inbox[bytes], vehicle: ChassisVehicle, clock: Clock) -> None:
    """Before this incarnation ends for a new plan, since the next may not trust an unused hold."""
    give_up_at = clock() + HOLD_S  # a hold can be renewed for as long as the vehicle is away
    while (hold := vehicle.end.hold) and clock() < min(hold.until, give_up_at):
        select.select([dock], [], [], _WAIT_S)
        for datagram in dock.drain():
            vehicle.on_signal(datagram, clock())
