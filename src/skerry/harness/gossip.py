"""How keepers talk: they agree on a run and its clock, copy the annals, and pass dock messages across.

An author pushes what it has written to every peer ten times a second, and at once to the few peers that can't
wait for it (`Company.publish`). Each also hails the others with the lengths of the streams that it has, and
whoever is behind asks for the rest, from any holder. That one rule mends a lost datagram, a healed partition,
and a machine that comes back with nothing.

A run begins when all machines hear each other: the first in the list names it, and sets second 0 once all
have their nodes ready. From then on none is special. One that starts while a run is on takes the name and the
clock from whichever peer it hears, and each keeps nudging its clock towards the first machine that it can
reach.
"""

import math
import secrets
import time
from collections.abc import Callable, Iterable

import msgspec
from msgspec import Struct

from skerry.harness.annals import PULSE_S, Annals, Entry, StreamId, new_stream, pack
from skerry.harness.machines import Port
from skerry.harness.stage import Stage
from skerry.harness.trunk import PAYLOAD_BYTES, Trunk
from skerry.hub.names import NodeId

_CHUNK_BYTES = PAYLOAD_BYTES - 32
_CHUNKS_AN_ASK = 32
_CLAIMANTS_A_HAIL = 128
_ASK_AGAIN_S = 0.05
_STALLED_S = 2 * PULSE_S  # a stream that grew more lately needs no asking for: its author's push is coming
_HAILS_A_PULSE = 8  # in a running fleet of more machines, peers are hailed in turn
_MOST_PULSES_A_HAIL = 4
_HAIL_LASTS_S = 1.0
_SAVE_S = 1.0  # for the copies of other machines' streams
_LEAD_S = 1.0
_NUDGE_S = 0.000_1  # a pulse: enough to follow a clock that is 1,000 ppm off


class _Word(Struct, frozen=True, array_like=True, tag=True):
    run_id: int  # 0: none yet


class _Hail(_Word, frozen=True, tag=0):
    ready: bool
    origin: float
    start_unix: float
    lengths: dict[StreamId, int]
    claiming: list[NodeId]  # for faults that aim at claimants
    groups: int  # 0 unless it is a witness


class _Chunk(_Word, frozen=True, tag=1):
    stream: StreamId
    offset: int
    data: bytes
    more: bool = False  # the last of an answer, and the holder has more


class _Ask(_Word, frozen=True, tag=2):
    stream: StreamId
    offset: int


class _Docked(_Word, frozen=True, tag=3):
    to: NodeId
    message: bytes


_decode = msgspec.msgpack.Decoder(_Hail | _Chunk | _Ask | _Docked).decode


class Gossip:
    def __init__(self, stage: Stage, on_dock: Callable[[NodeId, bytes], None]) -> None:
        self._stage = stage
        self._panel = stage.panel
        self._machines = stage.machines
        self._on_dock = on_dock
        self._robots = [node for node in stage.mine if node in stage.cast.robots]
        self._trunk = Trunk(stage.machines, Port.GOSSIP, stage.play)
        self._hails: dict[int, tuple[float, _Hail]] = {}
        self._asked_at: dict[StreamId, float] = {}
        self._grown: set[StreamId] = set()
        self._docked: list[_Docked] = []
        self._grown_at: dict[StreamId, float] = {}
        self._pushed = dict.fromkeys(stage.machines.peers, 0)
        self._hail_count = 0
        self._saved_at = -math.inf
        self._annals: Annals | None = None
        self.stream = new_stream(stage.machines.place)
        self.ready = False

    def fileno(self) -> int:
        return self._trunk.fileno()

    # Joining.

    def unheard(self) -> list[int]:
        return [peer for peer in self._machines.peers if peer not in self._fresh_hails()]

    def proposed_run(self) -> int:
        """The run to join, or 0 while there is none."""
        run_id = next((hail.run_id for hail in self._fresh_hails().values() if hail.run_id), 0)
        if not run_id and self._machines.place == 0 and not self.unheard():
            return 1 + secrets.randbits(62)
        return run_id

    def open(self, annals: Annals) -> None:
        self._annals = annals
        self._grown.update(annals.streams)

    def proposed_origin(self) -> tuple[float, float]:
        """The run's second 0 on this machine's monotonic clock (NaN while unknown), and in Unix time."""
        hails = {peer: hail for peer, hail in self._fresh_hails().items() if hail.run_id == self._run_id}
        for peer, hail in hails.items():
            if not math.isnan(hail.origin) and math.isfinite(self._panel.error_s[peer]):
                return hail.origin + self._panel.offset_s[peer], hail.start_unix
        fresh = [hail for hail in hails.values() if hail.ready and math.isnan(hail.origin)]
        if self._machines.place == 0 and len(fresh) == len(self._machines.peers):
            return time.monotonic() + _LEAD_S, time.time() + _LEAD_S
        return math.nan, 0.0

    def caught_up(self) -> bool:
        assert self._annals
        hails = [hail for hail in self._fresh_hails().values() if hail.run_id == self._run_id]
        lengths = (pair for hail in hails for pair in hail.lengths.items())
        return bool(hails) and all(self._annals.length(stream) >= length for stream, length in lengths)

    def follow_clock(self) -> float:
        """Nudges the true clock, and says by how much it may differ from that of the machine it follows."""
        panel, hails = self._panel, self._fresh_hails()
        leader = panel.in_contact(self._machines.place)[0]
        if leader not in hails or math.isnan(hails[leader].origin):
            return 0.0
        off_s: float = hails[leader].origin + panel.offset_s[leader] - panel.origin[0]
        panel.origin[0] += max(-_NUDGE_S, min(_NUDGE_S, off_s))
        return float(abs(off_s) + panel.error_s[leader])

    # Talking.

    def write(self, entry: Entry) -> None:
        assert self._annals
        self._annals.extend(self.stream, self._annals.length(self.stream), pack(entry))

    def dock(self, to: NodeId, message: bytes) -> None:
        # First what happened, then what is said about it.
        self.push([self._stage.home[to]])
        self._send(self._stage.home[to], _Docked(self._run_id, to, message))

    def push(self, peers: Iterable[int]) -> None:
        length = self._annals.length(self.stream) if self._annals else 0
        for peer in peers:
            if self._pushed[peer] < length:
                for chunk in self._chunks(self.stream, self._pushed[peer]):
                    self._send(peer, chunk)
                self._pushed[peer] = length

    def hail(self, groups: int = 0) -> None:
        """Call it every `PULSE_S`."""
        panel, peers = self._panel, self._machines.peers
        self.push(peers)
        lengths = self._annals.lengths() if self._annals else {}
        claiming = [robot for robot in self._robots if self._panel.claiming[robot]][:_CLAIMANTS_A_HAIL]
        hail = _Hail(
            self._run_id, self.ready, panel.origin[0], panel.start_unix[0], lengths, claiming, groups
        )
        turns = min(math.ceil(len(peers) / _HAILS_A_PULSE), _MOST_PULSES_A_HAIL) if panel.serving[0] else 1
        self._hail_count += 1
        for peer in peers[self._hail_count % turns :: turns]:
            self._send(peer, hail)
        if self._annals and time.monotonic() < self._saved_at + _SAVE_S:
            self._annals.save([self.stream])
        elif self._annals:
            self._saved_at = time.monotonic()
            self._annals.save()

    def listen(self) -> None:
        for peer, payload in self._trunk.drain():
            word = _decode(payload)
            if isinstance(word, _Hail):
                self._hails[peer] = time.monotonic(), word
            if self._annals and word.run_id == self._run_id:
                self._hear(peer, word, self._annals)

    def news(self) -> list[Entry]:
        """What others have written since the last call."""
        assert self._annals
        grown, self._grown = self._grown, set()
        return self._annals.unread(grown)

    def claims(self, robot: NodeId) -> bool:
        hail = self._hails.get(self._stage.home[robot])
        return hail is not None and robot in hail[1].claiming

    def groups(self) -> int:
        """How many groups the first witness among the peers counts."""
        return next((hail.groups for hail in self._fresh_hails().values() if hail.groups), 0)

    def pass_on_docked(self) -> None:
        """After the news, which they may speak of."""
        for word in self._docked:
            self._on_dock(word.to, word.message)
        self._docked.clear()

    @property
    def _run_id(self) -> int:
        return int(self._panel.run_id[0])

    def _fresh_hails(self) -> dict[int, _Hail]:
        since = time.monotonic() - _HAIL_LASTS_S
        return {peer: hail for peer, (at, hail) in sorted(self._hails.items()) if at > since}

    def _hear(self, peer: int, word: _Word, annals: Annals) -> None:
        match word:
            case _Hail(lengths=lengths):
                stalled_at = time.monotonic() - _STALLED_S
                for stream, length in lengths.items():
                    if annals.length(stream) < length and self._grown_at.get(stream, -math.inf) < stalled_at:
                        self._ask(peer, stream, annals)
            case _Chunk(stream=stream) if stream != self.stream:
                whole = annals.extend(stream, word.offset, word.data)
                self._grown.add(stream)
                if whole:
                    self._grown_at[stream] = time.monotonic()
                if whole and word.more:
                    self._asked_at.pop(stream, None)
                if word.more or not whole:
                    self._ask(peer, stream, annals)
            case _Ask() if word.stream in annals.streams:
                for chunk in self._chunks(word.stream, word.offset):
                    self._send(peer, chunk)
            case _Docked() if self._panel.serving[0]:
                self._docked.append(word)

    def _ask(self, peer: int, stream: StreamId, annals: Annals) -> None:
        if (now := time.monotonic()) - self._asked_at.get(stream, -math.inf) > _ASK_AGAIN_S:
            self._asked_at[stream] = now
            self._send(peer, _Ask(self._run_id, stream, annals.length(stream)))

    def _chunks(self, stream: StreamId, offset: int) -> list[_Chunk]:
        assert self._annals
        data = self._annals.streams[stream]
        end = min(len(data), offset + _CHUNKS_AN_ASK * _CHUNK_BYTES)
        return [
            _Chunk(
                self._run_id,
                stream,
                at,
                bytes(data[at : at + _CHUNK_BYTES]),
                end <= at + _CHUNK_BYTES < len(data),
            )
            for at in range(offset, end, _CHUNK_BYTES)
        ]

    def _send(self, peer: int, word: _Word) -> None:
        self._trunk.send(peer, msgspec.msgpack.encode(word))
