"""How world servers agree on a run and its clock, copy the event log, and pass on dock messages.

An author pushes what it has written to every peer ten times a second, and at once to the few peers that can't
wait for it (`ClusterMembership.publish`). Each also announces to the others the lengths of the streams
that it has, and whoever is behind asks for the rest, from any holder. That one rule repairs a lost datagram,
a healed partition, and a machine that comes back with nothing.

A run begins when all machines hear each other: the first in the list names it, and sets second 0 once all
have their nodes ready. From then on none is special. One that starts while a run is on takes the name and the
clock from whichever peer it hears, and each keeps nudging its clock towards the first machine that it can
reach.
"""

import math
import secrets
import time
from collections.abc import Callable, Iterable
from itertools import pairwise

import msgspec
from msgspec import Struct

from skerry.model.node_names import NodeId
from skerry_testbed.cluster.event_log import HEARTBEAT_S, Entry, EventLog, StreamId, author, new_stream, pack
from skerry_testbed.machine.addresses import Port
from skerry_testbed.machine.peer_transport import PAYLOAD_BYTES, PeerTransport
from skerry_testbed.machine.run_context import RunContext

_CHUNK_BYTES = PAYLOAD_BYTES - 32
_CHUNKS_AN_ASK = 32
_CLAIMANTS_AN_ANNOUNCEMENT = 128
_ASK_AGAIN_S = 0.05
_STALLED_S = 2 * HEARTBEAT_S  # a stream that grew more recently is not asked for: a push is coming
_ANNOUNCEMENTS_A_HEARTBEAT = 8  # in a running fleet of more machines, peers take turns to get one
_MOST_HEARTBEATS_AN_ANNOUNCEMENT = 4
_ANNOUNCEMENT_LASTS_S = 1.0
_SAVE_S = 1.0  # for the copies of other machines' streams
_LEAD_S = 1.0
_NUDGE_S = 0.000_1  # a heartbeat: enough to follow a clock that is 1,000 ppm off


class _Message(Struct, frozen=True, array_like=True, tag=True):
    run_id: int  # 0: none yet


class _Announce(_Message, frozen=True, tag=0):
    ready: bool
    origin: float
    start_unix: float
    lengths: dict[StreamId, int]
    claiming: list[NodeId]  # for faults that aim at claimants
    groups: int  # 0 unless it is one of the machines that work out the whole floor's groups


class _Chunk(_Message, frozen=True, tag=1):
    stream: StreamId
    offset: int
    data: bytes
    more: bool = False  # the last of an answer, and the holder has more


class _Ask(_Message, frozen=True, tag=2):
    stream: StreamId
    offset: int


class _Docked(_Message, frozen=True, tag=3):
    to: NodeId
    message: bytes


_decode = msgspec.msgpack.Decoder(_Announce | _Chunk | _Ask | _Docked).decode


class LogReplicator:
    """Keeps this machine's copy of the event log in step with the other machines'."""

    def __init__(self, run_context: RunContext, on_dock: Callable[[NodeId, bytes], None]) -> None:
        self._run_context = run_context
        self._shared_memory = run_context.shared_memory
        self._machines = run_context.machines
        self._on_dock = on_dock
        self._robots = [node for node in run_context.mine if node in run_context.fleet_setup.robots]
        self._transport = PeerTransport(run_context.machines, Port.GOSSIP, run_context.digest)
        self._announcements: dict[int, tuple[float, _Announce]] = {}
        self._asked_at: dict[StreamId, float] = {}
        self._grown: set[StreamId] = set()
        self._docked: list[_Docked] = []
        self._grown_at: dict[StreamId, float] = {}
        self._pushed = dict.fromkeys(run_context.machines.peers, 0)
        self._announcement_count = 0
        self._saved_at = -math.inf
        self._event_log: EventLog | None = None
        self.stream = new_stream(run_context.machines.place)
        self.ready = False

    def fileno(self) -> int:
        return self._transport.fileno()

    # Joining.

    def unheard(self) -> list[int]:
        return [peer for peer in self._machines.peers if peer not in self._fresh()]

    def proposed_run(self) -> int:
        """The run to join, or 0 while there is none. A floor machine rejoins none: its run has ended."""
        named = (said.run_id for said in self._fresh().values() if said.run_id)
        run_id = 0 if self._run_context.holds_floor else next(named, 0)
        if not run_id and self._machines.place == 0 and not self.unheard():
            return 1 + secrets.randbits(62)
        return run_id

    def open(self, event_log: EventLog) -> None:
        self._event_log = event_log
        self._grown.update(event_log.streams)

    def save(self) -> None:
        assert self._event_log
        self._event_log.save()

    def last_own_heartbeat_s(self) -> float | None:
        """The last heartbeat of any incarnation of this machine, if the log has one."""
        assert self._event_log
        heartbeats = self._event_log.last_heartbeat.items()
        return max((t for stream, t in heartbeats if author(stream) == self._machines.place), default=None)

    def proposed_origin(self) -> tuple[float, float]:
        """The run's second 0 on this machine's monotonic clock (NaN while unknown), and in Unix time."""
        announcements = {peer: said for peer, said in self._fresh().items() if said.run_id == self._run_id}
        for peer, said in announcements.items():
            if not math.isnan(said.origin) and math.isfinite(self._shared_memory.error_s[peer]):
                return said.origin + self._shared_memory.offset_s[peer], said.start_unix
        fresh = [said for said in announcements.values() if said.ready and math.isnan(said.origin)]
        if self._machines.place == 0 and len(fresh) == len(self._machines.peers):
            return time.monotonic() + _LEAD_S, time.time() + _LEAD_S
        return math.nan, 0.0

    def caught_up(self) -> bool:
        assert self._event_log
        announcements = [said for said in self._fresh().values() if said.run_id == self._run_id]
        lengths = (pair for said in announcements for pair in said.lengths.items())
        has_all = all(self._event_log.length(stream) >= length for stream, length in lengths)
        return bool(announcements) and has_all

    def follow_clock(self) -> float:
        """Nudges the true clock, and says by how much it may differ from that of the machine it follows."""
        shared_memory, announcements = self._shared_memory, self._fresh()
        leader = shared_memory.in_contact(self._machines.place)[0]
        if leader not in announcements or math.isnan(announcements[leader].origin):
            return 0.0
        off_s: float = announcements[leader].origin + shared_memory.offset_s[leader] - shared_memory.origin[0]
        shared_memory.origin[0] += max(-_NUDGE_S, min(_NUDGE_S, off_s))
        return float(abs(off_s) + shared_memory.error_s[leader])

    # Talking.

    def write(self, entry: Entry) -> None:
        assert self._event_log
        self._event_log.extend(self.stream, self._event_log.length(self.stream), pack(entry))

    def dock(self, to: NodeId, message: bytes) -> None:
        # First what happened, then what is said about it.
        self.push([self._run_context.home[to]])
        self._send(self._run_context.home[to], _Docked(self._run_id, to, message))

    def push(self, peers: Iterable[int]) -> None:
        length = self._event_log.length(self.stream) if self._event_log else 0
        for peer in peers:
            if self._pushed[peer] < length:
                for chunk in self._chunks(self.stream, self._pushed[peer]):
                    self._send(peer, chunk)
                self._pushed[peer] = length

    def announce(self, groups: int = 0) -> None:
        """Call it every `HEARTBEAT_S`."""
        shared_memory, peers = self._shared_memory, self._machines.peers
        self.push(peers)
        lengths = self._event_log.lengths() if self._event_log else {}
        claiming = [robot for robot in self._robots if shared_memory.claiming[robot]]
        del claiming[_CLAIMANTS_AN_ANNOUNCEMENT:]
        origin, start_unix = shared_memory.origin[0], shared_memory.start_unix[0]
        said = _Announce(self._run_id, self.ready, origin, start_unix, lengths, claiming, groups)
        turns = min(math.ceil(len(peers) / _ANNOUNCEMENTS_A_HEARTBEAT), _MOST_HEARTBEATS_AN_ANNOUNCEMENT)
        turns = turns if shared_memory.serving[0] else 1
        self._announcement_count += 1
        for peer in peers[self._announcement_count % turns :: turns]:
            self._send(peer, said)
        if self._event_log and time.monotonic() < self._saved_at + _SAVE_S:
            self._event_log.save([self.stream])
        elif self._event_log:
            self._saved_at = time.monotonic()
            self._event_log.save()

    def listen(self) -> None:
        for peer, payload in self._transport.drain():
            message = _decode(payload)
            if isinstance(message, _Announce):
                self._announcements[peer] = time.monotonic(), message
            if self._event_log and message.run_id == self._run_id:
                self._hear(peer, message, self._event_log)

    def news(self) -> list[Entry]:
        """What others have written since the last call."""
        assert self._event_log
        grown, self._grown = self._grown, set()
        return self._event_log.unread(grown)

    def claims(self, robot: NodeId) -> bool:
        said = self._announcements.get(self._run_context.home[robot])
        return said is not None and robot in said[1].claiming

    def groups(self) -> int:
        """How many groups there are, by the first peer that counts them."""
        return next((said.groups for said in self._fresh().values() if said.groups), 0)

    def pass_on_docked(self) -> None:
        """Call it after `news`, since a dock message may refer to those entries."""
        for message in self._docked:
            self._on_dock(message.to, message.message)
        self._docked.clear()

    @property
    def _run_id(self) -> int:
        return int(self._shared_memory.run_id[0])

    def _fresh(self) -> dict[int, _Announce]:
        since = time.monotonic() - _ANNOUNCEMENT_LASTS_S
        return {peer: said for peer, (at, said) in sorted(self._announcements.items()) if at > since}

    def _hear(self, peer: int, message: _Message, event_log: EventLog) -> None:
        match message:
            case _Announce(lengths=lengths):
                stalled_at = time.monotonic() - _STALLED_S
                for stream, length in lengths.items():
                    has_stalled = self._grown_at.get(stream, -math.inf) < stalled_at
                    if event_log.length(stream) < length and has_stalled:
                        self._ask(peer, stream, event_log)
            case _Chunk(stream=stream) if stream != self.stream:
                whole = event_log.extend(stream, message.offset, message.data)
                self._grown.add(stream)
                if whole:
                    self._grown_at[stream] = time.monotonic()
                if whole and message.more:
                    self._asked_at.pop(stream, None)
                if message.more or not whole:
                    self._ask(peer, stream, event_log)
            case _Ask() if message.stream in event_log.streams:
                for chunk in self._chunks(message.stream, message.offset):
                    self._send(peer, chunk)
            case _Docked() if self._shared_memory.serving[0]:
                self._docked.append(message)

    def _ask(self, peer: int, stream: StreamId, event_log: EventLog) -> None:
        if (now := time.monotonic()) - self._asked_at.get(stream, -math.inf) > _ASK_AGAIN_S:
            self._asked_at[stream] = now
            self._send(peer, _Ask(self._run_id, stream, event_log.length(stream)))

    def _chunks(self, stream: StreamId, offset: int) -> list[_Chunk]:
        assert self._event_log
        data = self._event_log.streams[stream]
        end = min(len(data), offset + _CHUNKS_AN_ASK * _CHUNK_BYTES)
        return [
            _Chunk(self._run_id, stream, at, bytes(data[at:until]), end <= until < len(data))
            for at, until in pairwise(range(offset, end + _CHUNK_BYTES, _CHUNK_BYTES))
        ]

    def _send(self, peer: int, message: _Message) -> None:
        self._transport.send(peer, msgspec.msgpack.encode(message))
