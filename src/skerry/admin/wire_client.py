"""Runs the steps of a `Rollout` (`site_plan/rollout.py`) over the stations' wire."""

import secrets
import socket
import time
from contextlib import suppress
from functools import cache, partial
from typing import TypeVar

from skerry.model.errors import BadInput
from skerry.model.node_names import NodeId
from skerry.runtime.addresses import resolve
from skerry.runtime.drivers.udp_link import DATAGRAM_BYTES, RECEIVE_BUFFER_BYTES, Address
from skerry.site_plan.challenge import Challenger
from skerry.site_plan.rollout import REPEAT_S, Exchanges, Rollout

T = TypeVar("T")

_LOOK_S = 0.02  # how often it asks whether a round is over


def over_the_wire(rollout: Rollout, step: Exchanges[T]) -> T:
    challenger = Challenger(rollout, secrets.token_bytes(32))
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sock:
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
        sock.settimeout(_LOOK_S)
        while True:
            try:
                datagrams, is_over = next(step)
            except StopIteration as end:
                result: T = end.value
                return result
            for station, its in datagrams.items():
                for address in _addresses(rollout, station):
                    for datagram in its:
                        _send(sock, address, challenger.challenge(datagram))
            repeat_at = time.monotonic() + REPEAT_S
            while (now := time.monotonic()) < repeat_at and not is_over():
                while time.monotonic() < now + _LOOK_S:
                    with suppress(OSError):
                        datagram, source = sock.recvfrom(DATAGRAM_BYTES)
                        challenger.answer(datagram, partial(_send, sock, source))


def _addresses(rollout: Rollout, station: NodeId) -> set[Address]:
    """In all known plans: a station that is being moved listens at its old address until it has the new."""
    members = (signed.plan.nodes[station] for signed in rollout.plans.values() if signed.plan.has(station))
    return set(filter(None, (_resolved(member.wire) for member in members)))


@cache
def _resolved(text: str) -> Address | None:
    with suppress(BadInput):
        return resolve(text)
    return None


def _send(sock: socket.socket, address: Address, datagram: bytes) -> None:
    with suppress(OSError):
        sock.sendto(datagram, address)
