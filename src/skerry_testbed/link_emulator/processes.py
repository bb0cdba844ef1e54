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

from skerry.runtime.drivers.udp_link import bind_udp
from skerry_testbed.link_emulator.egress import RadioEgress
from skerry_testbed.link_emulator.ingress import RadioIngress
from skerry_testbed.link_emulator.shard import RadioShard
from skerry_testbed.machine.peer_transport import BUFFER_BYTES, with_large_buffers
from skerry_testbed.machine.run_context import LOOPBACK, RunContext

_RADIOS_A_SHARD = 700
_RADIOS_A_SENDER = 200


class Process(NamedTuple):
    name: str
    body: Callable[[], None]
    sockets: Sequence[socket.socket]  # those that it needs


def emulator_processes(
    run_context: RunContext, shards: int | None = None, senders: int | None = None
) -> list[Process]:
    """`senders` is for each shard. Both numbers follow from the fleet and the machine unless given."""
    fleet_setup, spare_cores = run_context.fleet_setup, len(os.sched_getaffinity(0)) // 2
    radios = [
        place
        for place, node in enumerate(fleet_setup.radios)
        if run_context.home[node] == run_context.machines.place
    ]
    if fleet_setup.scenario.radio.mac == "csma":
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
            processes.append(
                Process(f"sender-{number}-{sender}", partial(_send, run_context, theirs), [theirs])
            )
        sock = run_context.emulator_socket if shards == 1 else with_large_buffers(bind_udp(LOOPBACK))
        shard = partial(RadioShard, run_context, sock, radios[number::shards], streams)
        if shards == 1:
            return [
                *processes,
                Process("emulator", partial(_ingress_with, run_context, shard), [sock, *streams]),
            ]
        addresses.append(sock.getsockname())
        processes.append(Process(f"shard-{number}", partial(_shard, shard), [sock, *streams]))
    ingress = Process(
        "emulator", lambda: RadioIngress(run_context, addresses).serve(), [run_context.emulator_socket]
    )
    return [*processes, ingress]


def _ingress_with(run_context: RunContext, shard: Callable[[], RadioShard]) -> None:
    RadioIngress(run_context, shard()).serve()


def _shard(shard: Callable[[], RadioShard]) -> None:
    shard().serve()


def _send(run_context: RunContext, shard: socket.socket) -> None:
    RadioEgress(run_context, with_large_buffers(bind_udp(LOOPBACK))).serve(shard)
