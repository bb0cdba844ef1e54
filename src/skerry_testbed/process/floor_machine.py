"""The two kinds of world server in a run that has a floor machine.

Solid bodies, berths, chargers, chutes and shared air each need one place that decides for all robots at once.
So the first machine holds the whole physics, and runs no nodes. Every other machine passes its nodes' calls
on, and hands them what comes back, in order. It follows the event log only for the faults and the parcels.

The floor machine takes a machine that is out of contact as paused: its vehicles stop, and are towed in time.
Nothing can take the floor machine's place, so the run ends with it.
"""

import socket
from typing import Any

import msgspec
from msgspec import Raw, Struct
from msgspec.structs import replace

from skerry.model.node_names import NodeId
from skerry_testbed.cluster.floor_streams import FloorConnection, FloorListener
from skerry_testbed.machine.addresses import Port
from skerry_testbed.machine.run_context import RunContext
from skerry_testbed.process import world_rpc
from skerry_testbed.process.world_rpc_server import LATER
from skerry_testbed.process.world_server import WorldServer, station_of
from skerry_testbed.world.hardware import StationCall
from skerry_testbed.world.load import Load
from skerry_testbed.world.physical_events import ChuteChanged, Fact, FaultChange, ParcelFact
from skerry_testbed.world.physics import Physics
from skerry_testbed.world.solid_physics import physics_of

_encode = msgspec.msgpack.Encoder().encode


class _Message(Struct, frozen=True, array_like=True):
    pass


class _Told(_Message, frozen=True, tag=0):
    """A report or a dock message."""

    node: NodeId
    message: Raw


class _Answered(_Message, frozen=True, tag=1):
    """The answer to the oldest of the machine's calls that still waits for one."""

    answer: Raw


class _Sensed(_Message, frozen=True, tag=2):
    """A station's sensors show something new. It goes before any other message that could tell of that."""

    station: NodeId
    full: bool


_ToFloor = tuple[NodeId, world_rpc.Call]
_FromFloor = _Told | _Answered | _Sensed


class FloorServer(WorldServer):
    """Runs the physics, the faults' schedule and the links for the nodes of all machines."""

    def __init__(self, run_context: RunContext, *others: Any) -> None:
        super().__init__(run_context, *others)
        self._home = run_context.home
        self._listener = FloorListener[_ToFloor](run_context, Port.GOSSIP, _ToFloor)
        self._poll.register(self._listener)

    def _new_physics(self) -> Physics:
        return physics_of(self._run_context.fleet_setup, self._decided)

    def _serve_calls(self, ready: set[int]) -> None:
        for node, call in self._listener.drain() if self._listener.fileno() in ready else ():
            if isinstance(call, world_rpc.Connect):
                self._greet(node)
            elif (answer := self._serve(node, call)) is not None:
                self._listener.queue(self._home[node], _Answered(Raw(_encode(answer))))

    def _do_what_is_due(self) -> None:
        super()._do_what_is_due()
        self._listener.flush()

    def _greet(self, node: NodeId) -> None:
        super()._greet(node)
        if node in self._physics.full_chutes:
            self._listener.queue(self._home[node], _Sensed(node, full=True))

    def _tell(self, node: NodeId, message: object) -> None:
        self._listener.queue(self._home[node], _Told(node, Raw(_encode(message))))

    def _send_docked(self, to: NodeId, message: bytes) -> None:
        self._pass_docked(to, message)

    def _decided(self, fact: Fact) -> None:
        if isinstance(fact, ChuteChanged | ParcelFact):
            station = fact.eject if isinstance(fact, ChuteChanged) else station_of(fact)
            self._listener.queue(self._home[station], _Sensed(station, station in self._physics.full_chutes))
        super()._decided(fact)

    def _apply(self, fact: Fact) -> None:
        """A machine that is back says when its outage began. What its vehicles did since then stands."""
        super()._apply(replace(fact, t=self._now()) if isinstance(fact, FaultChange) else fact)


class RelayServer(WorldServer):
    """Starts and stops this machine's nodes, and stands between them and the floor machine."""

    def __init__(self, run_context: RunContext, *others: Any) -> None:
        super().__init__(run_context, *others)
        self._floor = FloorConnection[_FromFloor](run_context, Port.GOSSIP, _FromFloor)
        self._poll.register(self._floor)

    def _new_physics(self) -> Physics:
        return Physics(self._run_context.fleet_setup, self._decided, mine=())

    def _serve_calls(self, ready: set[int]) -> None:
        for message in self._floor.drain() if self._floor.fileno() in ready else ():
            if isinstance(message, _Told):
                self._rpc.tell(message.node, message.message)
            elif isinstance(message, _Answered):
                self._rpc.answer_oldest(message.answer)
            else:
                place = self._run_context.fleet_setup.place[message.station]
                self._shared_memory.chute_full[place] = message.full
                self._shared_memory.parcel_changes[place] += 1
        super()._serve_calls(ready)

    def _do_what_is_due(self) -> None:
        self._floor.flush()
        super()._do_what_is_due()

    def _tick(self, now: float) -> None:
        self._floor.check_contact()

    def _greet(self, node: NodeId) -> None:
        self._floor.queue((node, world_rpc.Connect(node, listens=True)))

    def _serve(self, node: NodeId, call: world_rpc.Call) -> object:
        if isinstance(call, world_rpc.NameTask):
            return super()._serve(node, call)
        self._floor.queue((node, call))
        return LATER if isinstance(call, StationCall) else None

    @property
    def _rank(self) -> int:
        """It is never the first, which would inject the scenario's faults."""
        return self._run_context.machines.place


def world_server_for(
    run_context: RunContext,
    load: Load,
    coordinator: socket.socket,
    fork_servers: dict[str, socket.socket],
    link_processes: list[socket.socket],
) -> WorldServer:
    """The kind that this machine needs."""
    kind = FloorServer if run_context.holds_floor else RelayServer if run_context.relays else WorldServer
    return kind(run_context, load, coordinator, fork_servers, link_processes)
