"""Which processes make up one machine's link emulator.

    radios ──▶ ingress ──▶ shards ──▶ (senders, in a storm) ──▶ radios
                  ▲▼
            other machines

Every process that ticks costs about a tenth of a core, and every shard reads every frame. So a hall gets one
shard, which runs inside the ingress process.
"""

import math
import os
import socket
from collections.abc import Callable, Sequence
from functools import partial
from typing import NamedTuple

from skerry.harness.radio_egress import RadioEgress
from skerry.harness.radio_ingress import RadioIngress
from skerry.harness.radio_shard import RadioShard
from skerry.harness.stage import LOOPBACK, Stage
from skerry.harness.trunk import BUFFER_BYTES, roomy
from skerry.site.udp import bind_udp

_RADIOS_A_SHARD = 700
_RADIOS_A_SENDER = 200


class Process(NamedTuple):
    name: str
    body: Callable[[], None]
    sockets: Sequence[socket.socket]  # those that it needs


def emulator_processes(stage: Stage, shards: int | None = None, senders: int | None = None) -> list[Process]:
    """`senders` is for each shard. Both numbers follow from the fleet and the machine unless given."""
    cast, spare_cores = stage.cast, len(os.sched_getaffinity(0)) // 2
    radios = [place for place, node in enumerate(cast.radios) if stage.home[node] == stage.machines.place]
    if cast.scenario.radio.mac == "csma":
        shards = 1  # any sender may delay any other
    shards = shards or max(1, min(math.ceil(len(radios) / _RADIOS_A_SHARD), spare_cores))
    if senders is None:
        senders = min(len(radios) // _RADIOS_A_SENDER, spare_cores) // shards

    processes, addresses = [], []
    for number in range(shards):
        streams = []
        for sender in range(senders):
            ours, theirs = socket.socketpair()
            ours.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, BUFFER_BYTES // 32)
            streams.append(ours)
            processes.append(Process(f"sender-{number}-{sender}", partial(_send, stage, theirs), [theirs]))
        sock = stage.emulator_socket if shards == 1 else roomy(bind_udp(LOOPBACK))
        shard = partial(RadioShard, stage, sock, radios[number::shards], streams)
        if shards == 1:
            return [*processes, Process("emulator", partial(_ingress_with, stage, shard), [sock, *streams])]
        addresses.append(sock.getsockname())
        processes.append(Process(f"shard-{number}", partial(_shard, shard), [sock, *streams]))
    ingress = Process("emulator", lambda: RadioIngress(stage, addresses).serve(), [stage.emulator_socket])
    return [*processes, ingress]


def _ingress_with(stage: Stage, shard: Callable[[], RadioShard]) -> None:
    RadioIngress(stage, shard()).serve()


def _shard(shard: Callable[[], RadioShard]) -> None:
    shard().serve()


def _send(stage: Stage, shard: socket.socket) -> None:
    RadioEgress(stage, roomy(bind_udp(LOOPBACK))).serve(shard)
